//! Imports one empty directory while the faults go on. To the history that is a slow mkdir.

use std::sync::Arc;

use futures::FutureExt;
use rankfs_client::{
    Lost,
    machine::{Call, Notice, Read, SessionId, Ticket, Value},
};
use rankfs_database::{Loaded, Loader, Reservation, Tuning};
use rankfs_namespace::{
    import::{Reply, Request},
    rows::{Arrival, Directory, Inode, Key, Place, StoredCounts, decode, encode},
};
use rankfs_proto::{
    Attr, Caller, Counts, Handle, Ino, Instant, Kind, Name, RankId,
    ops::{Answer, Outcome},
};

use crate::{
    check::history::{CallId, ClientId},
    cluster::{Cluster, change, make},
    dice::millis,
    reference::fresh_core,
};

const NAME: &str = "imported";

pub struct Importer {
    client: ClientId,
    rank: RankId,
    request: Request,
    asked: Option<CallId>,
    /// The history's record of the import, from its first request to commit.
    mkdir: Option<(CallId, Attr)>,
    /// Never, while it waits for an answer and once it is done.
    pub next_time: Instant,
}

impl Importer {
    pub fn set_up(cluster: &mut Cluster, rank: RankId) -> Importer {
        let (client, request) = (cluster.add_client(0), Request::Begin { inodes: 1 });
        Importer { client, rank, request, asked: None, mkdir: None, next_time: cluster.now() }
    }

    pub fn is_done(&self) -> bool {
        self.asked.is_none() && self.next_time == Instant::NEVER
    }

    pub fn poll(&mut self, cluster: &mut Cluster) {
        if self.next_time <= cluster.now() {
            let query = self.request.query_for(self.rank);
            let call = Call::Read { caller: Caller::root(), read: Read::Raw { rank: self.rank, query } };
            (self.asked, self.next_time) = (Some(cluster.submit(self.client, call)), Instant::NEVER);
        }
        let Some(answer) = self.asked.and_then(|call| cluster.history.records[call].result()) else { return };
        let reply =
            if let Ok(Value::Raw(Answer::Bytes(bytes))) = answer { decode(&bytes.value) } else { None };
        self.asked = None;
        match reply {
            Some(Reply::Begun { layer, first }) => self.load(cluster, layer, first),
            Some(Reply::Pending) => self.next_time = cluster.now() + millis(50),
            reply => self.end(cluster, matches!(reply, Some(Reply::Attached { .. }))),
        }
    }

    fn load(&mut self, cluster: &mut Cluster, layer: Reservation, top: Ino) {
        let core = fresh_core(Kind::Directory, 0o777, &Caller::root());
        let attr = Attr {
            handle: Handle { ino: top, rank: self.rank },
            core,
            counts: Counts { links: 2, ..Counts::default() },
        };
        let loader = Loader::new(Arc::new(cluster.metadata.clone()), self.rank, layer, Tuning::tiny());
        // The store may be full.
        let Some(layer) = store(loader, attr.clone()).now_or_never().flatten() else { return };
        let mkdir = cluster.history.begin(
            cluster.world.now(),
            self.client,
            change(make(Handle::ROOT, NAME, Kind::Directory)),
        );
        (self.request, self.mkdir, self.next_time) =
            (Request::Commit { layer, top }, Some((mkdir, attr)), cluster.now() + millis(5));
    }

    fn end(&mut self, cluster: &mut Cluster, attached: bool) {
        let Some((mkdir, attr)) = self.mkdir.clone() else { return };
        let made = Value::Changed {
            outcome: Outcome::Node(attr),
            early: false,
            session: SessionId { rank: self.rank, serial: 0 },
        };
        let result = if attached { Ok(made) } else { Err(Lost::Discarded.into()) };
        cluster.history.notice(
            cluster.world.now(),
            self.client,
            Notice::Done { ticket: mkdir as Ticket, result },
        );
    }
}

async fn store(mut loader: Loader, Attr { handle, core, counts }: Attr) -> Option<Loaded> {
    let inode =
        Inode::new(core, Handle::ROOT, Some(Directory { name: Name::new(NAME), ..Directory::default() }));
    for (key, value) in [
        (Key::Inode(handle.ino), encode(&Place::Here(inode))),
        (Key::Counts(handle.ino), encode(&StoredCounts::from(counts))),
        (Key::Arrival(handle.ino), encode(&Arrival { inodes: 1 })),
    ] {
        loader.push(&key.encode(), &value).await.ok()?;
    }
    loader.finish().await.ok()
}
