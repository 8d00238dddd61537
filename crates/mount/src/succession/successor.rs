//! The new process's side.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    os::fd::{AsFd, IntoRawFd, OwnedFd},
    sync::Arc,
    time::Duration,
};

use rankfs_client::Client;
use rankfs_fuse::{Connection, ReplyWrite, Session, Standby};
use rankfs_proto::snapshot::SnapshotId;
use tokio::time::timeout;

use super::{Baton, ClientsTerms, Estate, Greeting, Listener, OpenRequests, Parts, Report, channel::Channel};
use crate::{
    Error, Mount, Options,
    dispatch::Filesystem,
    fuse::{attach::Tripwire, readers::spawn_blocking},
    helper::Helper,
    kernel_cache::{Kernel, SpillFile},
    predecessors::SignOfLife,
};

/// So that the first large read after the pause need not wait for a connection too.
const PATIENCE_WITH_THE_DATA_POOL: Duration = Duration::from_secs(5);

/// The process whose mount this one is to take over.
pub struct Predecessor {
    greeting: Greeting,
    files: BTreeMap<String, OwnedFd>,
}

/// Standard output leads to the predecessor.
fn channel() -> io::Result<Channel> {
    Ok(Channel::new(io::stdout().as_fd().try_clone_to_owned()?.into()))
}

impl Predecessor {
    pub fn meet() -> io::Result<Predecessor> {
        // As for a new mount, this must outlast the device if the process is killed.
        _ = File::open("/proc/self/ns/mnt")?.into_raw_fd();
        let mut channel = channel()?;
        let greeting: Greeting = channel.receive()?;
        let files = greeting.files.iter().cloned().zip(channel.receive_files()?).collect();
        Ok(Predecessor { greeting, files })
    }

    /// The one that the client must be set to see. Its name may have gone to another.
    pub fn snapshot(&self) -> Option<SnapshotId> {
        self.greeting.client.snapshot
    }

    /// For any failure before the mount has been taken over. The process must then exit, and not close its client.
    pub fn tell_of_failure(why: String) {
        _ = channel().and_then(|mut channel| channel.send(&Report::Failed(why)));
    }
}

impl Mount {
    /// The client must have had no call.
    pub async fn take_over(
        client: Client,
        predecessor: Predecessor,
        options: &Options,
    ) -> Result<Mount, Error> {
        let Predecessor { greeting, mut files } = predecessor;
        let Greeting {
            client: terms,
            traits,
            entry,
            agreed,
            tripwire,
            helpers_secret,
            spills_in,
            sign_of_life,
            files: _,
        } = greeting;
        let mut file = |name: &str| {
            files.remove(name).ok_or_else(|| io::Error::other(format!("it lacks the descriptor {name:?}")))
        };
        crate::check_sight(options)?;
        if ClientsTerms::of(&client) != terms {
            let why =
                "the cluster's folder now leads to another file system or credential than the mount has";
            return Err(io::Error::other(why).into());
        }
        client.prove_data_pool(!traits.is_read_only).await.map_err(Error::DataPool)?;
        _ = timeout(PATIENCE_WITH_THE_DATA_POOL, client.connect_to_data_pool()).await;

        let spill = spills_in.map(|dir| file("spill").map(|it| (dir.into(), it.into()))).transpose()?;
        let kernel =
            Kernel::with(traits.root, Helper::new(entry.path.clone(), helpers_secret), SpillFile(spill));
        let (shared, keeper) = crate::assemble(client, kernel, options, traits)?;
        let connection = Connection::resume(file("connection")?, agreed)?;
        let session = Session::new(connection, Filesystem(shared.clone()), options.staffing());
        let (tripwire, tripwires_session) =
            tripwire.map(|it| Tripwire::inherit(&mut file, it, &shared)).transpose()?.unzip();
        let (baton, listener) = (Baton::open(file("baton")?)?, Listener::inherit(file("listener")?, &entry)?);
        let sign_of_life = sign_of_life
            .map(|path| file("sign of life").map(|it| SignOfLife { path: path.into(), locked: it.into() }));
        let estate = Estate {
            shared,
            traits,
            entry,
            baton: Arc::new(baton),
            tripwire,
            sign_of_life: sign_of_life.transpose()?,
            listener: Some(listener),
        };
        if let Some(name) = files.keys().next() {
            return Err(io::Error::other(format!("it does not know the descriptor {name:?}")).into());
        }
        // From here on nothing may need a new thread.
        let session = estate.connect(session, &keeper, options)?;

        let mut channel = channel()?;
        channel.send(&Report::Ready {
            build: options.succession.as_ref().map_or("", |it| it.build).to_owned(),
        })?;
        let receiving = spawn_blocking(move || channel.receive_parts().map(|it| (it, channel)));
        let (parts, mut channel) = receiving.await.map_err(io::Error::from)??;
        estate.inherit(parts)?;
        _ = channel.send(&Report::HasTakenOver);
        // Nothing reads it any more.
        _ = File::options().write(true).open("/dev/null").map(rustix::stdio::dup2_stdout);
        tripwires_session.into_iter().for_each(Standby::begin);
        // Its predecessor may have been waiting for an earlier mount of this path to end.
        _ = crate::predecessors::evict_the_dead(&estate.shared.client, &estate.entry);
        Ok(Mount { session, estate, succession: options.succession.clone(), start: None })
    }
}

impl Estate {
    /// Loading starts tasks, which must not run before the baton has been taken. So this does not yield.
    fn inherit(&self, mut parts: Parts) -> io::Result<()> {
        let (mount, mut requests) = (&self.shared, OpenRequests::default());
        mount.client.freeze();
        self.pass(&mut parts);
        parts.pass("open requests", || (), |it| requests = it);
        parts.check_all_loaded()?;
        if !self.baton.take() {
            return Err(io::Error::other("the old process has given up waiting, or has died"));
        }
        mount.clients().iter().for_each(Client::thaw);
        let OpenRequests { own, tripwires, canary } = requests;
        canary
            .into_iter()
            .for_each(|write| mount.canary.hold(ReplyWrite::inherited(mount.gate().connection(), write)));
        for (intake, requests) in self.intakes().zip([own, tripwires]) {
            intake.gate.inherit(requests.into_iter().map(Vec::from).collect());
        }
        Ok(())
    }
}
