//! A change that destroys something needs no question unless another client has looked since it was sent, in whatever way.

use rankfs_client::machine::{Call, ClientMachine, Read, Value};
use rankfs_proto::{
    Caller, Handle, Kind, Name,
    control::RankCounters,
    ops::{Change, SetAttr},
};
use rankfs_sim::{
    check::history::ClientId,
    cluster::{Fault, Shape},
    dice::{Dice, millis, seconds},
    promise,
    random::Snapshotter,
};

use crate::scene::*;

/// `d0/work/out` has 100 bytes, and a program of the library is about to destroy it.
struct Job {
    scene: Scene,
    program: ClientId,
    dir: Handle,
    file: Handle,
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Truncation,
    Removal,
    Rename,
    Mode,
}

const HARMS: [Harm; 4] = [Harm::Truncation, Harm::Removal, Harm::Rename, Harm::Mode];

fn resize(node: Handle, size: u64) -> Change {
    Change::SetAttr { node, set: SetAttr { size: Some(size), ..SetAttr::default() } }
}

impl Job {
    fn new(shape: Shape) -> Job {
        let mut scene = Scene::with(shape, 0);
        let (program, top) = (scene.add_library_client(), scene.dirs[0]);
        let dir = scene.by(program).make(top, "work", Kind::Directory);
        let file = scene.by(program).make(dir, "out", Kind::File);
        scene.promptly(program, resize(file, 100), seconds(5));
        // Or a session's first steps would count as looks at everything.
        [A, B, C].into_iter().for_each(|client| _ = scene.exists(client, top, "opens the session"));
        scene.run_for(seconds(3));
        Job { scene, program, dir, file }
    }

    fn counters(&mut self) -> RankCounters {
        self.scene.run_for(seconds(1));
        self.scene.status().ranks[0].status.as_ref().expect("it has reported").counters
    }

    fn attributes(&self) -> Read {
        Read::GetAttr { node: self.file }
    }

    fn name(&self) -> Read {
        Read::Lookup { dir: self.dir, name: Name::new("out") }
    }

    fn look(&mut self, client: ClientId) {
        [self.name(), self.attributes()].into_iter().for_each(|read| _ = self.scene.by(client).read(read));
    }

    fn cache(&mut self, client: ClientId) {
        for _ in 0..3 {
            self.look(client);
            self.scene.run_for(millis(100));
        }
    }

    fn look_in_cache(&mut self, client: ClientId) {
        for read in [self.name(), self.attributes()] {
            assert!(self.scene.peek(client, &Caller::root(), &read).is_some(), "{read:?} is not cached");
        }
    }

    /// Kills the program while its change is on the way, and says whether that is made all the same.
    fn is_made_after(&mut self, harm: Harm, rerun: impl FnOnce(&mut Job)) -> bool {
        let Job { ref mut scene, program, dir, file } = *self;
        // A question tells it the holder's time, so that no earlier look counts.
        scene.run_for(millis(20));
        let (caller, top) = (Caller { must_confirm: true, ..Caller::root() }, scene.dirs[0]);
        let call = scene.submit(program, Call::Change { caller, change: create(top, "time"), session: None });
        scene.finish(call);
        let (node, servers) = (scene.clients[program], scene.servers.clone());
        let mute = scene.block(node, &servers);
        let change = match harm {
            Harm::Truncation => resize(file, 0),
            Harm::Removal => unlink(dir, "out"),
            Harm::Rename => rename((dir, "out"), (dir, "old")),
            Harm::Mode => chmod(file, 0),
        };
        let sent = scene.now();
        scene.begin(program, change);
        scene.inflict(Fault::Pause(node));
        scene.run_for(millis(10));
        rerun(self);
        assert!(self.scene.now() - sent < seconds(1), "its deadline would stop it anyway");
        self.scene.lift(mute);
        self.scene.run_for(seconds(4));
        let read = self.attributes();
        let is_whole = matches!(self.scene.by(C).read(read), Ok(Value::Attr(it)) if it.core.size == 100 && it.core.mode != 0);
        !(is_whole && self.scene.exists(C, dir, "out"))
    }

    fn is_spared_by(&mut self, harm: Harm, way: &str, rerun: impl FnOnce(&mut Job)) {
        promise!(!self.is_made_after(harm, rerun), "a killed client's {harm:?} came after {way}");
    }
}

fn for_each_harm(script: impl Fn(&mut Job, Harm)) {
    HARMS.into_iter().for_each(|harm| script(&mut Job::new(Shape::new(1, 1)), harm));
}

/// The control of all the others: the program never answers a question.
#[test]
fn a_change_that_nobody_has_looked_at_since_its_sending_is_made_with_no_question() {
    for_each_harm(|job, harm| {
        let top = job.scene.dirs[0];
        assert!(job.is_made_after(harm, |job| _ = job.scene.exists(B, top, "another")), "{harm:?}");
    });
}

#[test]
fn a_program_that_works_alone_is_seldom_asked() {
    let mut job = Job::new(Shape::new(1, 1));
    let (before, Job { program, dir, .. }) = (job.counters().confirmations_total, &job);
    let (program, dir) = (*program, *dir);
    for _ in 0..100 {
        let file = job.scene.by(program).make(dir, "new", Kind::File);
        for change in [chmod(file, 0o600), rename((dir, "new"), (dir, "old")), unlink(dir, "old")] {
            job.scene.by(program).change(change);
        }
    }
    let asked = job.counters().confirmations_total - before;
    assert!(asked < 10, "it was asked {asked} times");
}

#[test]
pub fn a_query_counts() {
    for_each_harm(|job, harm| {
        let read = if matches!(harm, Harm::Removal | Harm::Rename) { job.name() } else { job.attributes() };
        // An answer in a directory that is new to its client cannot be cached.
        job.is_spared_by(harm, "a query", |job| _ = job.scene.by(C).read(read));
    });
}

#[test]
pub fn a_capability_counts_until_its_revoke_is_answered_or_lapses() {
    for is_cut_off in [false, true] {
        for_each_harm(|job, harm| {
            job.cache(B);
            _ = is_cut_off.then(|| job.scene.cut_off(B));
            job.is_spared_by(harm, "a look in a cache", |job| job.look_in_cache(B));
        });
    }
}

/// A small cache makes room for other files.
fn release_after_a_look(job: &mut Job, harm: Harm) {
    let (client, elsewhere) =
        (job.scene.add_client(8), job.scene.by(B).make(Handle::ROOT, "x", Kind::Directory));
    let others: Vec<_> =
        (0..40).map(|n| job.scene.by(B).make(elsewhere, &n.to_string(), Kind::File)).collect();
    job.scene.by(client).read(Read::GetAttr { node: others[0] }).unwrap();
    job.cache(client);
    job.is_spared_by(harm, "a look in a cache that was then released", |job| {
        job.look_in_cache(client);
        for node in others.into_iter().flat_map(|node| [node; 2]) {
            job.scene.by(client).read(Read::GetAttr { node }).unwrap();
        }
    });
}

#[test]
pub fn a_capability_counts_until_its_release() {
    for_each_harm(release_after_a_look);
}

#[test]
pub fn a_lease_on_pages_counts_until_its_end() {
    for is_released in [false, true] {
        let mut job = Job::new(Shape::new(1, 1));
        let (file, node) = (job.file, job.scene.clients[C]);
        job.scene.by(C).read(Read::Pages { file, alone: false }).unwrap();
        job.is_spared_by(Harm::Truncation, "a read of pages", |job| {
            let release = |machine: &mut ClientMachine, _, out: &mut _| machine.release_pages(file.ino, out);
            if is_released {
                job.scene.world.with(node, release);
            }
            job.scene.run_for(millis(20));
        });
    }
}

#[test]
pub fn a_cache_counts_until_its_session_ends() {
    for_each_harm(|job, harm| {
        job.cache(B);
        job.is_spared_by(harm, "a look by a client that has left", |job| {
            job.look_in_cache(B);
            let closed = job.scene.submit(B, Call::Close { patience: seconds(10) });
            job.scene.finish(closed);
        });
    });
}

fn always_busy() -> Shape {
    let mut shape = Shape { tuning: <_>::default(), ..Shape::new(1, 1) };
    shape.limits.work.busy_queries = 0;
    shape
}

/// Counts that have just changed under a cache are shown with no capability, so a removal revokes nothing.
#[test]
pub fn the_board_counts() {
    let mut job = Job::new(always_busy());
    let (before, program, file, read) =
        (job.counters().queries_by_readers_total, job.program, job.file, job.attributes());
    for round in 0..2 {
        if round == 1 {
            job.scene.promptly(program, chmod(file, 0o600), seconds(1));
        }
        for _ in 0..3 {
            job.scene.by(C).read(read.clone()).unwrap();
            job.scene.run_for(millis(30));
        }
    }
    job.is_spared_by(Harm::Removal, "a reader's answer", |job| _ = job.scene.by(C).read(read));
    assert!(job.counters().queries_by_readers_total > before);
}

#[test]
pub fn a_release_that_a_reader_takes_counts() {
    HARMS.into_iter().for_each(|harm| release_after_a_look(&mut Job::new(always_busy()), harm));
}

#[test]
pub fn a_scan_counts() {
    for_each_harm(|job, harm| {
        job.is_spared_by(harm, "a scan", |job| {
            let scan = job.scene.begin_scan(B, 0);
            job.scene.finish(scan);
        });
    });
}

#[test]
pub fn a_snapshot_counts() {
    for_each_harm(|job, harm| {
        let mut snapshotter = Snapshotter::set_up(&mut job.scene, Dice::new(0));
        job.is_spared_by(harm, "a snapshot", |Job { scene, .. }| {
            snapshotter.burst(scene.now());
            while snapshotter.taken.is_empty() {
                scene.run_for(millis(5));
                snapshotter.poll(scene);
            }
        });
    });
}

/// The program sends its change to the rank that is about to get the directory, and which knows of no look.
#[test]
pub fn a_look_at_the_rank_that_had_the_rows_before_counts() {
    for harm in HARMS {
        let mut job = Job::new(Shape::new(2, 1));
        let (program, other, dir) = (job.program, job.scene.dirs[1], job.dir);
        job.scene.promptly(program, create(other, "opens the session"), seconds(5));
        job.scene.promptly(program, unlink(other, "opens the session"), seconds(5));
        (job.dir.rank, job.file.rank, job.scene.dirs[0]) = (1, 1, other);
        job.is_spared_by(harm, "a look at another rank", |job| {
            assert!(job.scene.exists(C, dir, "out"));
            job.scene.by(C).change(Change::Move { dir, to: 1, pinned: true });
            job.scene.run_for(millis(500));
        });
    }
}
