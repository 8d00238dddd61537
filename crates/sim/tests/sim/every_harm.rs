//! Each kind of stored object is harmed in each way: under a running holder, before a takeover, and before every daemon
//! starts again. No answer is wrong, nothing waits unless the status says why, the check names the object, and putting
//! the true one back brings everything back.
//!
//! Blocks do not pass through the daemons, so `crates/blocks` harms those.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use rankfs_client::machine::{Call, Read, Value};
use rankfs_database::{Tuning, inspect::Inspector};
use rankfs_monitor::Monitor;
use rankfs_proto::{
    Caller, Errno, Handle, Kind, Name,
    content::{Data, Extent},
    control::Action,
    ops::{Change, Outcome, Write},
    snapshot::{SnapshotId, SnapshotRequest},
};
use rankfs_rank::{Edit, Ledger};
use rankfs_sim::{
    check::history::ClientId,
    cluster::{Fault, Shape},
    dice::{Dice, seconds},
    random::Snapshotter,
};
use rankfs_store::{Guard, MemoryStore, SharedStore, Store};

use crate::scene::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Harm {
    Flipped,
    Cut,
    Deleted,
    Unreadable,
    /// With the guard that it had then.
    Older,
    /// Under its present guard, as `rados put` leaves it.
    OlderBytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Then {
    GoesOn,
    Takeover,
    AllRestart,
}

const FILES_PER_ROUND: usize = 4;
type Copy = (Bytes, Guard);

struct Stage {
    scene: Scene,
    /// The files that are safe, in the order of their numbers.
    files: Vec<Handle>,
    snapshot: SnapshotId,
    /// Of each object, from before the last rounds.
    older: Vec<(String, Copy)>,
}

fn at_once<T>(future: impl Future<Output = T>) -> T {
    future.now_or_never().expect("the in-memory store never waits")
}

fn contents(number: usize) -> Bytes {
    Bytes::from_iter((0..400).map(|at| (at * 7 + number) as u8))
}

impl Stage {
    /// A snapshot has the first round of files, two more checkpoints have one each, and the last is in the journal.
    fn new() -> Stage {
        let scene = Scene::with(Shape { tuning: Tuning::default(), ..Shape::new(1, 1) }, 0);
        let mut stage = Stage { scene, files: Vec::new(), snapshot: 0, older: Vec::new() };
        let mut snapshotter = Snapshotter::set_up(&mut stage.scene, Dice::new(0));
        stage.add_files();
        stage.snapshot = snapshotter.take_one(&mut stage.scene);
        for _ in 0..2 {
            stage.scene.run_for(seconds(1));
            let copy = |name: String| stage.scene.copy_of(&name).map(|copy| (name, copy));
            stage.older = stage.scene.objects("").into_iter().filter_map(copy).collect();
            stage.add_files();
            let passing = snapshotter.take_one(&mut stage.scene);
            snapshotter.ask(&mut stage.scene, SnapshotRequest::Remove(passing));
            snapshotter.taken.pop();
        }
        stage.scene.order(Action::Revoke { credential: "thief".into() });
        stage.add_files();
        stage.scene.run_for(seconds(1));
        stage
    }

    fn add_files(&mut self) {
        for number in (self.files.len()..).take(FILES_PER_ROUND) {
            let dir = self.scene.dirs[0];
            let file = self.scene.by(C).make(dir, &number.to_string(), Kind::File);
            let extents = vec![Extent { offset: 0, data: Data::Inline(contents(number)) }];
            self.scene.by(C).change(Change::Write { file, write: Write { extents, ..Write::default() } });
            self.files.push(file);
        }
    }

    fn pool_of(&self, name: &str) -> MemoryStore {
        if name.contains(".pack.") { self.scene.data.clone() } else { self.scene.metadata.clone() }
    }

    /// What `rankfs check` finds in the store.
    fn findings(&self) -> String {
        let store: SharedStore = Arc::new(self.scene.metadata.clone());
        let mut found = at_once(Inspector::find_damage::<Ledger>(store.clone(), 0)).unwrap();
        found.extend(at_once(rankfs_monitor::backup::find_damage(&store)));
        if found.is_empty() {
            let inspector = at_once(Inspector::open(store, 0)).unwrap().unwrap();
            let report = at_once(inspector.verify_packs::<Edit>(Arc::new(self.scene.data.clone()))).unwrap();
            found.extend(report.lost.into_iter().map(|lost| lost.pack));
        }
        found.join("; ")
    }

    /// Why `rankfs status` says that nothing is served.
    fn complaints(&self) -> String {
        let node = self.scene.monitors[0];
        let monitor = self.scene.world.machine::<Monitor>(node).unwrap();
        let status = monitor.status(self.scene.world.clock(node).instant);
        let of_ranks = status.ranks.into_iter().filter_map(|rank| rank.damage);
        Vec::from_iter(of_ranks.chain(status.monitors.into_iter().filter_map(|it| it.trouble))).join("; ")
    }

    /// Reads the first so many files, and checks each answer. Returns how many reads gave EIO, and how many wait.
    fn read(&mut self, client: ClientId, count: usize) -> (usize, usize) {
        let (dir, mut calls) = (self.scene.dirs[0], Vec::new());
        for (number, &file) in self.files.iter().enumerate().take(count) {
            let name = Name::new(number.to_string());
            for read in [Read::Lookup { dir, name }, Read::Extents { file, first_chunk: 0 }] {
                calls.push((number, self.scene.submit(client, Call::Read { caller: Caller::root(), read })));
            }
        }
        let is_done = |cluster: &rankfs_sim::cluster::Cluster| {
            calls.iter().all(|(_, call)| cluster.history.records[*call].reply.is_some())
        };
        self.scene.run_until(seconds(10), is_done);
        let (mut failed, mut waiting) = (0, 0);
        for (number, call) in calls {
            let written = [Extent { offset: 0, data: Data::Inline(contents(number)) }];
            match self.scene.history.records[call].result() {
                None => waiting += 1,
                Some(Err(error)) if *error == Errno::Io.into() => failed += 1,
                Some(Ok(Value::Attr(attr))) if attr.handle == self.files[number] => {}
                Some(Ok(Value::Extents(found))) if found.extents == written => {}
                Some(wrong) => panic!("file {number} gave {wrong:?}"),
            }
        }
        (failed, waiting)
    }

    fn read_everything(&mut self) -> (usize, usize) {
        let (present, past) = (self.scene.add_client(0), self.scene.add_snapshot_reader(self.snapshot, 0));
        let [now, then] =
            [(present, usize::MAX), (past, FILES_PER_ROUND)].map(|(by, count)| self.read(by, count));
        (now.0 + then.0, now.1 + then.1)
    }

    /// False if the object cannot be harmed in that way.
    fn harm(&self, name: &str, harm: Harm) -> bool {
        let pool = self.pool_of(name);
        let sound = at_once(pool.load(name)).unwrap();
        let older = self.older.iter().find(|(it, _)| it == name).map_or(&sound, |(_, copy)| copy).clone();
        // Nobody needs a journal's bytes from before the checkpoint.
        let middle = sound.0.len() * if name.contains(".journal.") { 9 } else { 5 } / 10;
        match harm {
            Harm::Flipped => pool
                .tamper(name, |bytes| bytes.iter_mut().skip(middle).take(1).for_each(|it| *it ^= 4))
                .unwrap(),
            Harm::Cut => pool.tamper(name, |bytes| bytes.truncate(middle)).unwrap(),
            Harm::Deleted => at_once(pool.delete(name)).unwrap(),
            Harm::Unreadable => pool.make_unreadable(name).unwrap(),
            Harm::Older => pool.put_back(name, older),
            Harm::OlderBytes => pool.put_back(name, (older.0, sound.1)),
        }
        at_once(pool.load(name)) != Ok(sound)
    }

    /// As an administrator would, who leaves alone what the daemons have written since.
    fn put_back(&self, name: &str, (bytes, guard): Copy) {
        let pool = self.pool_of(name);
        match at_once(pool.load(name)) {
            Ok((_, found)) if found.position > guard.position => {
                let overlay = |now: &mut Vec<u8>| now[..bytes.len()].copy_from_slice(&bytes);
                if name.contains(".journal.") {
                    pool.tamper(name, overlay).unwrap();
                }
            }
            Ok((_, found)) => {
                pool.put_back(name, (bytes, Guard { epoch: found.epoch.max(guard.epoch), ..guard }))
            }
            Err(_) => pool.put_back(name, (bytes, guard)),
        }
    }

    fn restart(&mut self, nodes: Vec<rankfs_sim::world::NodeId>) {
        let killed = Vec::from_iter(nodes.into_iter().map(|node| self.scene.inflict(Fault::Kill(node))));
        self.scene.run_for(seconds(1));
        killed.into_iter().for_each(|fault| self.scene.lift(fault));
    }
}

fn stage(name: &str, harm: Harm, then: Then) -> bool {
    let mut stage = Stage::new();
    let case = format!("{name}, {harm:?}, {then:?}");
    let sound = at_once(stage.pool_of(name).load(name)).unwrap();
    let everybody = [stage.scene.servers.clone(), stage.scene.monitors.clone()].concat();
    stage.scene.inflict(Fault::Rot { object: String::new(), readers: everybody.clone() });
    assert_eq!(stage.findings(), "", "{case}");
    if !stage.harm(name, harm) {
        return false;
    }
    println!("{case}");
    // The empty ones and the bookmark hold nothing that could be lost, and an older second copy is only as old as it often is.
    // A sequel is needed only once both copies have gone back.
    let is_expendable = sound.0.is_empty()
        || name.contains(".bookmark.")
        || name.starts_with("map-after.")
        || (name == "map-copy" && matches!(harm, Harm::Older | Harm::OlderBytes));
    let findings = stage.findings();
    assert!(
        findings.contains(name) || (is_expendable && findings.is_empty()),
        "{case}: the check says `{findings}`"
    );

    match then {
        Then::GoesOn => {}
        Then::Takeover => _ = stage.scene.kill(0),
        Then::AllRestart => stage.restart(everybody.clone()),
    }
    let dir = stage.scene.dirs[0];
    let later = stage.scene.begin(A, create(dir, "later"));
    // Long enough for the holder to write its manifest, and to look for garbage.
    stage.scene.run_for(seconds(35));
    let (failed, waiting) = stage.read_everything();
    let complaints = stage.complaints();
    let is_stopped = waiting > 0 || !stage.scene.history.records[later].is_finished();
    assert!(
        !is_stopped || complaints.contains(name),
        "{case}: calls wait, and the status says `{complaints}`"
    );
    assert!(!is_expendable || (!is_stopped && failed == 0), "{case}: {failed} failed, `{complaints}`");

    if !is_expendable || !findings.is_empty() {
        stage.put_back(name, sound);
    }
    stage.scene.heal();
    stage.scene.inflict(Fault::Rot { object: String::new(), readers: everybody.clone() });
    stage.restart(everybody);
    stage.scene.run_for(seconds(5));
    let epoch = stage.scene.epoch(0);
    stage.scene.order(Action::Fail { rank: 0, epoch });
    stage.scene.run_for(seconds(5));
    assert_eq!(stage.read_everything(), (0, 0), "{case}: `{}`", stage.complaints());
    assert_eq!(stage.findings(), "", "{case}");
    let was_made = matches!(stage.scene.finish(later), Some(Outcome::Node(_)));
    assert_eq!(stage.scene.exists(B, dir, "later"), was_made, "{case}");
    assert_eq!(stage.scene.status().revoked, ["thief"], "{case}");
    true
}

/// Of each kind, the oldest and the newest object.
fn harm_in_every_way(kinds: &[&str]) {
    let model = Stage::new();
    for kind in kinds {
        let all = at_once(model.pool_of(kind).list(kind)).unwrap();
        let mut names = Vec::from_iter(all.first().into_iter().chain(all.last()));
        names.dedup();
        let mut staged = 0;
        for name in names {
            for harm in
                [Harm::Flipped, Harm::Cut, Harm::Deleted, Harm::Unreadable, Harm::Older, Harm::OlderBytes]
            {
                for then in [Then::GoesOn, Then::Takeover, Then::AllRestart] {
                    staged += usize::from(stage(name, harm, then));
                }
            }
        }
        assert!(staged >= 6, "only {staged} harms came to {kind}");
    }
}

#[test]
fn no_harm_to_the_journal_or_the_manifest_goes_unseen_or_outlasts_the_true_object() {
    harm_in_every_way(&["rank.0.journal.", "rank.0.manifest"]);
}

#[test]
fn no_harm_to_a_table_a_ledger_or_a_pack_goes_unseen_or_outlasts_the_true_object() {
    harm_in_every_way(&["rank.0.table.", "rank.0.ledger.", "rank.0.pack."]);
}

#[test]
fn no_harm_to_the_rank_map_goes_unseen_or_outlasts_the_true_object() {
    harm_in_every_way(&["rank-map", "map-copy", "map-after."]);
}

#[test]
fn no_harm_to_an_empty_object_or_the_bookmark_stops_anything() {
    harm_in_every_way(&["rank.0.fence.", "rank.0.bookmark.", "rank.0.formatted"]);
}
