//! A small cluster in fair weather, and the words that scripts are written in.

use std::{
    cell::Cell,
    ops::{Deref, DerefMut},
    time::Duration,
};

use rankfs_client::machine::{Call, Read, Value};
use rankfs_monitor::Monitor;
use rankfs_proto::{
    Caller, Handle, Kind, Name, RankId,
    control::{ClusterStatus, Phase},
    manage::Manage,
    ops::{Change, Outcome, Query, RenameMode, SetAttr},
};
use rankfs_sim::{
    check::{
        audit,
        history::{CallId, ClientId},
        wire::Cue,
    },
    cluster::{Cluster, Fault, FaultId, Shape, Ways, change, make},
    dice::seconds,
    world::{NodeId, STORE, Trace},
};

/// Two clients with caches, and one without.
pub const A: ClientId = 0;
pub const B: ClientId = 1;
pub const C: ClientId = 2;

thread_local! {
    static WITNESSES: Cell<usize> = const { Cell::new(0) };
}

pub struct Scene {
    cluster: Cluster,
    trace: Trace,
    /// `/d0` on rank 0, `/d1` on rank 1, and so on.
    pub dirs: Vec<Handle>,
}

impl Deref for Scene {
    type Target = Cluster;
    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Scene {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

/// With `RANKFS_TRACE` set, a script that fails tells its story.
impl Drop for Scene {
    fn drop(&mut self) {
        if std::thread::panicking() {
            print!("{}", self.trace.take());
        }
    }
}

pub fn rename((from_dir, from): (Handle, &str), (to_dir, to): (Handle, &str)) -> Change {
    Change::rename((from_dir, Name::new(from)), (to_dir, Name::new(to)), RenameMode::Replace)
}

pub fn link(file: Handle, dir: Handle, name: &str) -> Change {
    Change::Link { file, dir, name: Name::new(name) }
}

pub fn unlink(dir: Handle, name: &str) -> Change {
    Change::unlink(dir, Name::new(name))
}

pub fn create(dir: Handle, name: &str) -> Change {
    make(dir, name, Kind::File)
}

pub fn chmod(node: Handle, mode: u16) -> Change {
    Change::SetAttr { node, set: SetAttr { mode: Some(mode), ..SetAttr::default() } }
}

/// Runs `script` for step 0, 1, 2 and so on, until it says that there was no such step.
pub fn at_every_step(at_least: usize, mut script: impl FnMut(usize) -> bool) {
    let steps = (0..).take_while(|&step| script(step)).count();
    assert!(steps >= at_least, "there were only {steps} steps to interrupt");
}

impl Scene {
    pub fn new(ranks: RankId, standbys: usize) -> Scene {
        Scene::with(Shape { witnesses: WITNESSES.get(), ..Shape::new(ranks, standbys) }, 0)
    }

    /// For the scenes that this test goes on to make.
    pub fn give_each_a_witness() {
        WITNESSES.set(1);
    }

    pub fn with(shape: Shape, seed: u64) -> Scene {
        let trace = if std::env::var_os("RANKFS_TRACE").is_some() { Trace::on() } else { Trace::OFF };
        let ranks = 0..shape.ranks;
        let mut scene =
            Scene { cluster: Cluster::start(shape, seed, trace.clone()), trace, dirs: Vec::new() };
        let [.., founder] = [1000, 1000, 0, 0].map(|cache| scene.add_client(cache));
        scene.dirs =
            ranks.map(|rank| scene.by(founder).mkdir_on(Handle::ROOT, &format!("d{rank}"), rank)).collect();
        let closed = scene.submit(founder, Call::Close { patience: seconds(10) });
        scene.finish(closed);
        scene
    }

    pub fn end(mut self) {
        audit::conclude(&mut self, true);
    }

    /// As the leading monitor sees it.
    pub fn status(&self) -> ClusterStatus {
        let leader = self.leader().expect("a monitor leads");
        self.world.machine::<Monitor>(leader).unwrap().status(self.world.clock(leader).instant)
    }

    pub fn server(&self, rank: RankId) -> NodeId {
        self.holder(rank).expect("the rank has a holder")
    }

    pub fn begin(&mut self, client: ClientId, what: Change) -> CallId {
        self.submit(client, change(what))
    }

    pub fn begin_read(&mut self, client: ClientId, read: Read) -> CallId {
        self.submit(client, Call::Read { caller: Caller::root(), read })
    }

    pub fn begin_lookup(&mut self, client: ClientId, dir: Handle, name: &str) -> CallId {
        self.begin_read(client, Read::Lookup { dir, name: Name::new(name) })
    }

    /// Asks what `du`, `find` and `check` ask before they read the rank's journal.
    pub fn begin_scan(&mut self, client: ClientId, rank: RankId) -> CallId {
        self.begin_read(client, Read::Raw { rank, query: Query::Manage(Manage::LastRecord) })
    }

    pub fn is_answered(&self, call: CallId) -> bool {
        self.history.records[call].reply.is_some()
    }

    pub fn is_lost(&self, call: CallId) -> bool {
        self.history.records[call].is_lost()
    }

    pub fn exists(&mut self, client: ClientId, dir: Handle, name: &str) -> bool {
        self.by(client).lookup(dir, name).is_some()
    }

    /// Makes a change, and returns as soon as it has been answered early.
    pub fn early(&mut self, client: ClientId, what: Change) -> CallId {
        let call = self.begin(client, what);
        let answer = self.answer(call);
        assert!(matches!(answer, Ok(Value::Changed { early: true, .. })), "not an early reply: {answer:?}");
        call
    }

    /// The inode that an answered call made.
    pub fn made(&self, call: CallId) -> Handle {
        let Some(Outcome::Node(attr)) = self.history.records[call].outcome() else {
            panic!("it made nothing")
        };
        attr.handle
    }

    /// A directory in which `client` gets early replies.
    pub fn own_dir(&mut self, client: ClientId, rank: RankId) -> Handle {
        let parent = self.dirs[usize::from(rank)];
        self.by(client).make(parent, &format!("own{client}"), Kind::Directory)
    }

    /// Holds up all that `from` sends to `to`.
    pub fn block(&mut self, from: NodeId, to: &[NodeId]) -> FaultId {
        self.inflict(Fault::Isolate { node: from, from: to.to_vec(), ways: Ways::Out })
    }

    pub fn stall_journal(&mut self, rank: RankId) -> FaultId {
        let holder = self.server(rank);
        self.block(holder, &[STORE])
    }

    pub fn cut_off(&mut self, client: ClientId) -> FaultId {
        let node = self.clients[client];
        let from = self.others(node, false);
        self.inflict(Fault::Isolate { node, from, ways: Ways::Both })
    }

    /// They still reach the monitors, and appeal there.
    pub fn cut_from_servers(&mut self, clients: &[ClientId]) -> FaultId {
        let nodes = clients.iter().map(|&client| self.clients[client]).collect();
        let servers = self.servers.clone();
        self.inflict(Fault::Partition(nodes, servers, Ways::Both))
    }

    pub fn kill(&mut self, rank: RankId) -> FaultId {
        let holder = self.server(rank);
        self.inflict(Fault::Kill(holder))
    }

    pub fn await_successor(&mut self, rank: RankId, of: NodeId) {
        self.expect("a successor is active", seconds(20), |cluster| {
            cluster.holder(rank) != Some(of) && cluster.phase(rank) == Some(Phase::Active)
        });
    }

    /// Kills the holder for good, and waits for its successor.
    pub fn fail_over(&mut self, rank: RankId) {
        let holder = self.server(rank);
        self.kill(rank);
        self.await_successor(rank, holder);
    }

    /// Enough work for the journal to roll, and for checkpoints to trim it.
    pub fn churn(&mut self, client: ClientId, dir: Handle) {
        let deleted = self.world.watcher.deleted.len();
        for _ in 0..40 {
            self.by(client).change(create(dir, "churn"));
            self.by(client).change(unlink(dir, "churn"));
        }
        assert!(self.world.watcher.deleted.len() > deleted + 2, "nothing was trimmed");
    }

    /// Runs until just after the `step`th cue that `counts`, unless things are `over` first.
    pub fn run_to_step(
        &mut self,
        step: usize,
        counts: impl Fn(&Cue) -> bool,
        mut over: impl FnMut(&Cluster) -> bool,
    ) -> bool {
        let mut seen = 0;
        self.expect("the steps come to an end", seconds(20), |cluster| {
            seen += usize::from(cluster.cues().iter().any(&counts));
            seen > step || over(cluster)
        });
        seen > step
    }

    /// Requires that the call is still waiting after this long.
    pub fn stays_blocked(&mut self, call: CallId, duration: Duration) {
        self.run_for(duration);
        rankfs_sim::promise!(
            !self.is_answered(call),
            "it should have waited: {}",
            self.history.describe(call)
        );
    }

    /// Requires a safe reply within this long.
    pub fn promptly(&mut self, client: ClientId, what: Change, within: Duration) {
        let call = self.begin(client, what);
        self.expect("a safe reply", within, |cluster| cluster.history.records[call].is_finished());
        let outcome = self.history.records[call].outcome();
        assert!(matches!(outcome, Some(Outcome::Done | Outcome::Node(_))), "{outcome:?}");
    }
}
