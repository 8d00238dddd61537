//! The FUSE mount.
//!
//! [`fuse`] attaches the mount to the device, which `rankfs_fuse` reads. [`dispatch`] hands each request to its operation, and
//! [`serve`] runs that without blocking a thread. The operations are in [`live`], [`sealed`] and [`snapshots`], and work through the client library.
//! [`cached`] repeats answers that still hold.
//!
//! A request does not say all about its caller, so [`callers`] looks in `/proc`.
//!
//! The kernel keeps things of its own that other clients can make wrong. Every workaround for that is in [`kernel_cache`].
//!
//! Once an eviction has robbed the client of something, the mount [stops](stop). If its process dies, the [`keeper`] ends it safely.
//! It can also be handed to a new process while its jobs run, which is [`succession`].

mod cached;
mod convert;
mod dispatch;
mod fuse;
mod groups;
mod handles;
mod keeper;
mod live;
mod options;
mod outsiders;
mod predecessors;
mod quotas;
mod rate_limits;
mod sealed;
mod serve;
mod snapshots;
mod stop;
mod succession;
mod whereabouts;

use std::{
    io,
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use fuse::table::{Mounted, is_in_a_mount, is_mounted, mounted, unmount};
pub use keeper::{KEEPER_COMMAND, run_keeper};
pub use kernel_cache::{HELPER_COMMAND, parts::is_saving, run_helper};
pub use options::Options;
pub use quotas::quotas;
use rankfs_callers as callers;
use rankfs_client::Client;
use rankfs_fuse::{Session, Standby};
use rankfs_kernel_cache::{self as kernel_cache, helper};
use rankfs_proto::{
    Caller, Core, Errno, Handle, Kind,
    access::{READ, WRITE},
};
pub use sealed::control::{remove_sealed, seal, seal_report};
use serde::{Deserialize, Serialize};
pub use stop::{State, state};
pub use succession::{Predecessor, Replaced, Succession, WAITER_COMMAND, Wish, replace, run_waiter};
use tokio::sync::oneshot;
pub use whereabouts::{Whereabouts, whereabouts};

use crate::{
    callers::kills,
    dispatch::Filesystem,
    fuse::{
        attach::{self, Attached, Tripwire},
        table,
    },
    helper::Helper,
    keeper::Keeper,
    kernel_cache::{Kernel, SpillFile},
    serve::Shared,
    succession::{Baton, Estate, Intake, Listener},
};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot mount the directory {0:?} of the file system: {1}")]
    Root(String, rankfs_client::Error),
    #[error("cannot mount, as large files could not be used: {0}")]
    DataPool(rankfs_client::Error),
    #[error("{0:?} is not the top of a sealed tree: see `rankfs seal --help`")]
    NotSealed(String),
    #[error("not every user may reach {0:?}, so its mount cannot be for all: give -o noallow_other")]
    PrivateWay(String),
    #[error("cannot mount on {}: {}. It must be a directory that you may write to, FUSE (fuse3) must be installed, and you must be allowed to open /dev/fuse", .0.display(), .1.to_string().trim())]
    Mount(PathBuf, io::Error),
    #[error(
        "cannot mount, as /proc is not that of this PID namespace, and no other could be made: {0}. Mount one, as `unshare --mount-proc` does"
    )]
    ForeignProc(io::Error),
    #[error(
        "cannot mount, as the mount could not trace the programs that use it: {0}. Only snapshots and sealed trees can do without that"
    )]
    Blind(&'static callers::Blindness),
    #[error("cannot enter the root cgroup, as -o root_cgroup asks: {0}")]
    RootCgroup(io::Error),
    #[error("cannot start the process that keeps the mount safe if this one dies: {0}")]
    Keeper(io::Error),
    #[error("cannot start the mount's helper process: {0}")]
    Helper(io::Error),
    #[error("the connection to the kernel failed: {0}")]
    Session(io::Error),
    #[error(transparent)]
    TakingOver(#[from] io::Error),
    #[error("some changes were lost before they were safe: {0}")]
    Lost(Errno),
}

/// A mounted file system. Requests wait until [`Mount::serve`]. The program must also have a [`HELPER_COMMAND`]
/// and a [`KEEPER_COMMAND`].
pub struct Mount {
    session: ReadySession,
    estate: Estate,
    succession: Option<Succession>,
    /// None if it has been taken over, and so is fit for use already.
    start: Option<Start>,
}

struct ReadySession {
    standby: Standby,
    ended: oneshot::Receiver<io::Result<()>>,
}

/// What is settled as a mount is made. Its successors keep to that, whatever they would have chosen.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Traits {
    root: Handle,
    is_read_only: bool,
    kernel_checks_acls: bool,
    kernel_decides: bool,
    guards_access: bool,
}

struct Start {
    accepts_unsaved_syncs: bool,
    /// What it does, and why, if the kernel tells it of neither `syncfs` nor `umount`.
    fallback: Option<String>,
}

impl Mount {
    pub async fn new(client: Client, path: &Path, options: &Options) -> Result<Mount, Error> {
        check_sight(options)?;
        if options.root_cgroup {
            rankfs_fuse::enter_root_cgroup().map_err(Error::RootCgroup)?;
        }
        let no_root = |error| Error::Root(options.root.clone(), error);
        let top = if options.sealed { Some(sealed::own_mount_top(&client, options).await?) } else { None };
        let root = match &top {
            Some(top) => top.handle,
            None => directory(&client, &options.root).await.map_err(no_root)?,
        };
        // The kernel would let root read everything, which a credential that squashes root must not.
        let root_reads_all = client.may(&Caller::root(), READ, &Core::new(Kind::File, 0)).is_ok();
        // The kernel answers `access` by itself, so it must know.
        let writing = client.may(&Caller::root(), WRITE, &Core::new(Kind::Directory, 0o777));
        let is_read_only = options.is_read_only() || writing == Err(Errno::ReadOnly);
        client.prove_data_pool(!is_read_only).await.map_err(Error::DataPool)?;
        let traits = Traits {
            root,
            is_read_only,
            kernel_checks_acls: options.kernel_checks_acls(top.as_ref().map(|top| &top.core)),
            kernel_decides: options.sealed && root_reads_all,
            guards_access: !(is_read_only && root_reads_all) && callers::can_trace(),
        };
        let kernel =
            Kernel::with(root, Helper::new(path.to_owned(), Helper::new_secret()), SpillFile::open());
        let (shared, keeper) = assemble(client, kernel, options, traits)?;
        if let Some(top) = top {
            shared.seal_root(top).await.map_err(|errno| no_root(errno.into()))?;
        }
        if callers::has_a_private_pid_namespace() && !shared.sealed.kernel_decides {
            tracing::info!("{}", outsiders::REFUSAL);
        }
        shared.kernel.note_read_only(is_read_only);
        let config = options.config(is_read_only);
        // Before the mount is there, since nothing answers it yet.
        let path = &path.canonicalize().map_err(|error| Error::Mount(path.to_owned(), error))?;
        let baton = Arc::new(Baton::new().map_err(Error::Keeper)?);
        let mut fallback = None;
        let accepts_unsaved_syncs = options.accepts_unsaved_syncs();
        let if_not_told = |mut why: String| {
            if !options.accepts_unsaved_stores() {
                shared.page_cache.refuse_stores();
                why += ". For the same reason, writable shared mappings give ENODEV";
            }
            fallback = Some(fall_back(&shared, accepts_unsaved_syncs, why));
        };
        let filesystem = Filesystem(shared.clone());
        let Attached { connection, tripwire } = attach::attach(&filesystem, path, &config, if_not_told)
            .map_err(|error| Error::Mount(path.to_owned(), error))?;
        let session = Session::new(connection, filesystem, options.staffing());
        let entry = table::top_at(path).map_err(|error| Error::Mount(path.to_owned(), error))?;
        let sign_of_life = predecessors::evict_the_dead(&shared.client, &entry)
            .and_then(|stem| predecessors::show_life(&shared.client, &entry, &stem))
            .inspect_err(|error| {
                tracing::info!("if this mount is killed, its locks will stay for 45 s: {error}")
            });
        let listener = options.succession.as_ref().and_then(|_| {
            Listener::bind(&entry)
                .inspect_err(|error| tracing::info!("this mount cannot be replaced: {error}"))
                .ok()
        });
        let estate =
            Estate { shared, traits, entry, baton, tripwire, sign_of_life: sign_of_life.ok(), listener };
        let session = estate.connect(session, &keeper, options)?;
        if let Err(error) = estate.entry.set_read_ahead(kernel_cache::READ_AHEAD_BYTES) {
            tracing::debug!("the kernel will read ahead only a little: {error}");
        }
        let start = Some(Start { accepts_unsaved_syncs, fallback });
        Ok(Mount { session, estate, succession: options.succession.clone(), start })
    }

    /// Its line in the machine's table of mounts.
    pub fn entry(&self) -> Mounted {
        self.estate.entry.clone()
    }

    /// Serves until it is unmounted, then makes all changes safe, however long that takes, and closes the client. Where the kernel
    /// [tells](attach) of the unmount, that ends only afterwards, unless it is killed.
    ///
    /// Calls `on_ready` once it is fit for use, with how it has had to fall back, if it has.
    pub async fn serve(self, on_ready: impl FnOnce(Option<String>) + Send + 'static) -> Result<(), Error> {
        let Mount { session, estate, succession, start } = self;
        let Estate { shared, entry, tripwire, .. } = &estate;
        let (needs_canary, mount) = (tripwire.is_some(), shared.clone());
        let starting = tokio::spawn(async move {
            let Some(Start { accepts_unsaved_syncs, mut fallback }) = start else { return };
            if needs_canary && let Err(why) = mount.place_canary().await {
                fallback = Some(fall_back(&mount, accepts_unsaved_syncs, why));
            }
            on_ready(fallback);
        });
        let path = entry.path.clone();
        let (tell, unmounting) = oneshot::channel();
        *shared.on_unmount.lock() = Some(tell);
        let serving = async {
            session.standby.begin();
            let served = session.ended.await;
            shared.on_unmount.lock().take();
            served
        };
        let closing = async {
            let kernel_waits = unmounting.await;
            if let Some(tripwire) = tripwire {
                tripwire.disarm().await;
            }
            shared.outwait_mappers().await;
            let letting_go = async {
                kills::until_unmounters_are_dying(&path).await;
                tracing::warn!("the unmount was killed: this process goes on until all changes are safe");
                drop(kernel_waits);
                std::future::pending().await
            };
            tokio::select! {
                closed = shared.close() => closed,
                never = letting_go => never,
            }
        };
        let being_replaced = async {
            _ = starting.await;
            estate.await_successor(succession.as_ref()).await
        };
        let (served, closed) = tokio::select! {
            ended = async { tokio::join!(serving, closing) } => ended,
            never = being_replaced => match never {},
        };
        estate.sign_of_life.iter().for_each(|it| _ = std::fs::remove_file(&it.path));
        estate.listener.iter().for_each(Listener::remove);
        served.unwrap_or_else(|gone| Err(io::Error::other(gone))).map_err(Error::Session)?;
        closed.map_err(Error::Lost)
    }
}

fn check_sight(options: &Options) -> Result<(), Error> {
    callers::never_spawn_if(rankfs_fuse::is_poller);
    callers::find_own_proc().map_err(Error::ForeignProc)?;
    callers::prove_sight().or_else(|lack| if options.is_frozen() { Ok(()) } else { Err(Error::Blind(lack)) })
}

/// Starts a mount's keeper and its tasks. It asks nothing of a rank.
fn assemble(
    client: Client,
    kernel: Kernel,
    options: &Options,
    traits: Traits,
) -> Result<(Arc<Shared>, Keeper), Error> {
    let shared = Arc::new(Shared::new(client, kernel, options, traits));
    let keeper = Keeper::start(options.keeper.clone()).map_err(Error::Keeper)?;
    shared.client.keep_killed_callers(&keeper.ledger.header.last_chance);
    // The pages of a snapshot stay true, and a user's keeper could not drop them.
    if !options.is_frozen() {
        shared.open_files.list_in(keeper.ledger.clone());
    }
    shared.hold_what_the_kernel_has(traits.root);
    tokio::spawn(Shared::await_stop(Arc::downgrade(&shared)));
    shared.keep_spare_threads();
    if options.is_synchronous() {
        shared.client.make_synchronous();
    }
    tokio::spawn(Shared::follow_lock_news(Arc::downgrade(&shared)));
    tokio::spawn(Shared::write_old_stores_back(Arc::downgrade(&shared)));
    Ok((shared, keeper))
}

impl Estate {
    /// Starts all that serving needs.
    fn connect(&self, session: Session, keeper: &Keeper, options: &Options) -> Result<ReadySession, Error> {
        let Intake { gate, readers } = self.shared.intake.get_or_init(|| Intake::of(&session));
        self.shared.kernel.connect(gate.connection().notifier(), readers.clone());
        self.shared.kernel.start_helper(&self.entry, &options.keeper).map_err(Error::Helper)?;
        let outlasting = self.tripwire.as_ref().map(Tripwire::files);
        keeper
            .hold(gate.connection().as_fd(), &self.entry, &self.baton, outlasting)
            .map_err(Error::Keeper)?;
        let (tell, ended) = oneshot::channel();
        let standby =
            session.stand_by("session", |outcome| _ = tell.send(outcome)).map_err(Error::Session)?;
        Ok(ReadySession { standby, ended })
    }
}

/// For a mount that cannot keep `syncfs` true by answering it. Returns the effect, in words.
fn fall_back(mount: &Shared, accepts_unsaved_syncs: bool, why: String) -> String {
    let effect = if accepts_unsaved_syncs {
        format!("syncfs and umount may save nothing, as {why}")
    } else {
        mount.client.make_synchronous();
        format!("each change waits until it is safe, which is slow, as {why}")
    };
    mount.report_shortcoming(&effect);
    effect
}

async fn directory(client: &Client, path: &str) -> rankfs_client::Result<Handle> {
    let paths = client.paths(Caller::root());
    // Root's mount lets its users skip the way to its top.
    let paths = if rustix::process::geteuid().is_root() { paths.distrusting_links() } else { paths };
    let entry = paths
        .resolve(path, true)
        .await
        .inspect_err(|_| paths.refused_link().into_iter().for_each(|link| tracing::error!("{link}")))?;
    if entry.kind == Kind::Directory { Ok(entry.handle) } else { Err(Errno::NotDirectory.into()) }
}
