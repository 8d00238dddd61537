//! Scripts for the machine for contents, each of which stages one defect.

use rankfs_client::{Read, Value, contents::Settings};
use rankfs_proto::{
    Caller, Errno, Handle, Kind,
    content::{CHUNK_BYTES, SMALL_FILE_BYTES, inline_bytes},
    control::Action as Order,
    probe::Breach,
};
use rankfs_rank::Limits;

use super::{record::Action, *};
use crate::{
    check::history::ClientId,
    cluster::{Fault, Shape, Ways},
    random::large::large_file,
    world::STORE,
};

mod clocks;
mod full;
mod logs;
mod nameless;
mod sharers;

struct Script {
    cluster: Cluster,
    clients: Clients,
    /// Two clients with caches.
    ids: [ClientId; 2],
}

impl Script {
    fn new(shape: Shape, settings: Settings) -> Script {
        let mut cluster = Cluster::start(shape, 0, Trace::OFF);
        let mut clients = Clients::new(&mut cluster, settings);
        let dice = &mut Dice::new(0);
        let ids = [(); 2].map(|()| clients.add(&mut cluster, 100, dice));
        Script { cluster, clients, ids }
    }

    /// A file whose changes by `maker` are answered early.
    fn own_file(&mut self, maker: ClientId) -> Handle {
        let dir = self.cluster.by(maker).make(Handle::ROOT, "own", Kind::Directory);
        self.cluster.by(maker).make(dir, "file", Kind::File)
    }

    fn open(&mut self, client: ClientId, file: Handle) -> usize {
        self.clients.open(&mut self.cluster, client, Caller::root(), 0, file)
    }

    /// Returns what the call read.
    fn perform(&mut self, opening: usize, action: Action) -> Vec<u8> {
        self.outcome(opening, action).unwrap()
    }

    fn outcome(&mut self, opening: usize, action: Action) -> Result<Vec<u8>, Errno> {
        let call = self.clients.submit(&mut self.cluster, opening, action);
        self.outcome_of(call)
    }

    fn outcome_of(&mut self, call: usize) -> Result<Vec<u8>, Errno> {
        let has_ended = |clients: &Clients, _: &Cluster| clients.record.calls[call].result.is_some();
        self.clients.expect(&mut self.cluster, "the call ends", has_ended);
        self.clients.record.calls[call].result.clone().unwrap().map(Vec::from)
    }

    /// The call's job is killed while it waits.
    fn abandon(&mut self, opening: usize, action: Action) {
        let call = self.clients.submit(&mut self.cluster, opening, action);
        self.clients.abandon(&mut self.cluster, call);
    }

    fn run_for(&mut self, whole_seconds: u64) {
        for _ in 0..whole_seconds {
            let later = self.cluster.now() + seconds(1);
            self.clients.expect(&mut self.cluster, "a second passes", |_, cluster| cluster.now() >= later);
        }
    }
}

fn append(stamp: u8) -> Action {
    Action::Write { stamp, offset: None, length: 5, appends: true }
}

#[test]
fn a_killed_jobs_allocation_does_not_lengthen_what_its_rerun_truncated() {
    let mut script = Script::new(Shape::new(1, 0), Settings::tiny());
    let file = script.own_file(script.ids[1]);
    let [killed, rerun] = script.ids.map(|client| script.open(client, file));
    script.perform(killed, Action::Read(0..1));

    let (node, holder) = (script.cluster.clients[script.ids[0]], script.cluster.holder(0).unwrap());
    script.cluster.world.cut(node, holder);
    script.abandon(killed, Action::Allocate { min_size: 100, zero: 0..0 });
    script.perform(rerun, Action::Truncate(0));
    script.cluster.world.mend(node, holder);

    script.run_for(10);
    assert_eq!(script.perform(rerun, Action::Read(0..100)).len(), 0);
}

#[test]
fn a_killed_jobs_commit_does_not_name_a_version_that_an_eviction_took_back() {
    let mut script = Script::new(Shape::new(1, 1), Settings::tiny());
    let file = script.own_file(script.ids[0]);
    let [killed, rerun] = script.ids.map(|client| script.open(client, file));
    script.run_for(1);
    script.perform(killed, Action::Read(0..1));

    let (node, holder) = (script.cluster.clients[script.ids[0]], script.cluster.holder(0).unwrap());
    script.cluster.inflict(Fault::Isolate { node: holder, from: vec![STORE], ways: Ways::Out });
    for action in [append(1), Action::Flush, append(2), Action::Flush, append(3)] {
        script.perform(killed, action);
    }
    // The client sees its connection close, so the next commit waits unsent.
    let from = script.cluster.others(node, false).into_iter().filter(|&other| other != holder).collect();
    let isolation = script.cluster.inflict(Fault::Isolate { node, from, ways: Ways::Both });
    script.cluster.inflict(Fault::Kill(holder));
    script.run_for(1);
    script.clients.close(&mut script.cluster, killed);

    script.run_for(60);
    script.perform(rerun, Action::Truncate(0));
    script.cluster.lift(isolation);
    script.run_for(20);
    assert_eq!(script.clients.record.losses.len(), 2, "the eviction takes back both commits");
    assert_eq!(script.perform(rerun, Action::Read(0..100)).len(), 0);
}

/// Each job's commit is on its way, and not yet a late one, when the job is killed.
#[test]
fn a_rerun_that_is_killed_too_ends_on_top_whichever_node_is_back_first() {
    for (first_back, breach) in [(0, Some(Breach::UnorderedReruns)), (0, None), (1, None)] {
        Breach::plant(breach);
        let mut script = Script::new(Shape::new(1, 0), Settings::tiny());
        let (file, holder) = (script.own_file(script.ids[0]), script.cluster.holder(0).unwrap());
        let nodes = script.ids.map(|client| script.cluster.clients[client]);
        for attempt in [0, 1] {
            let opening = script.open(script.ids[attempt], file);
            script.perform(
                opening,
                Action::Write { stamp: 1 + attempt as u8, offset: Some(0), length: 1, appends: false },
            );
            script.cluster.world.cut(nodes[attempt], holder);
            script.abandon(opening, Action::Flush);
            script.clients.close(&mut script.cluster, opening);
        }
        for node in [nodes[first_back], nodes[1 - first_back]] {
            script.cluster.world.mend(node, holder);
            script.run_for(10);
        }
        let reader = script.open(script.ids[0], file);
        let on_top = record::byte(if breach.is_some() { 1 } else { 2 }, 0);
        assert_eq!(script.perform(reader, Action::Read(0..1)), [on_top], "{first_back}, {breach:?}");
    }
}

#[test]
fn a_commit_that_is_too_much_work_for_one_task_goes_in_parts() {
    let shape = Shape { limits: Limits::tiny(), tuning: <_>::default(), ..Shape::new(2, 0) };
    let mut script = Script::new(shape, Settings::default());
    let dir = script.cluster.by(script.ids[0]).mkdir_on(Handle::ROOT, "drained", 1);
    let file = large_file(&mut script.cluster, dir, "large", 1000);
    let opening = script.open(script.ids[0], file);
    // Each chunk is then written on both ranks.
    script.cluster.order(Order::Drain { rank: 1, heir: 0 });
    script.run_for(1);
    assert!(script.cluster.live_ranks().contains(&1), "the drain has ended too soon for this test");

    let ranges = (0..32).map(|chunk| chunk * CHUNK_BYTES..chunk * CHUNK_BYTES + 1000);
    for range in ranges.clone() {
        let write = Action::Write { stamp: 1, offset: Some(range.start), length: 1000, appends: false };
        script.perform(opening, write);
    }
    script.perform(opening, Action::Flush);
    for range in ranges {
        let written: Vec<_> = range.clone().map(|at| record::byte(1, at)).collect();
        assert_eq!(script.perform(opening, Action::Read(range)), written);
    }
}

#[test]
fn closing_a_small_file_waits_for_no_store_and_its_bytes_survive_the_holder() {
    let shape = Shape { tuning: <_>::default(), ..Shape::new(1, 1) };
    let mut script = Script::new(shape, Settings::default());
    let file = script.own_file(script.ids[0]);
    let [writer, reader] = script.ids.map(|client| script.open(client, file));
    script.run_for(1);
    script.perform(writer, Action::Read(0..1));

    let (node, holder) = (script.cluster.clients[script.ids[0]], script.cluster.holder(0).unwrap());
    for node in [node, holder] {
        script.cluster.inflict(Fault::Isolate { node, from: vec![STORE], ways: Ways::Out });
    }
    let half = u64::from(SMALL_FILE_BYTES) / 2;
    for offset in [0, half] {
        script
            .perform(writer, Action::Write { stamp: 1, offset: Some(offset), length: half, appends: false });
        script.perform(writer, Action::Flush);
    }
    assert_eq!(script.cluster.holder(0), Some(holder));
    script.cluster.inflict(Fault::Kill(holder));
    let written: Vec<_> = (0..2 * half).map(|at| record::byte(1, at)).collect();
    assert!(script.perform(reader, Action::Read(0..3 * half)) == written);
}

#[test]
fn a_small_file_that_grows_line_by_line_does_not_keep_all_its_bytes_in_its_row() {
    let shape = Shape { tuning: <_>::default(), ..Shape::new(1, 0) };
    let mut script = Script::new(shape, Settings::default());
    let (client, mut most) = (script.ids[0], 0);
    let file = script.own_file(client);
    for stamp in 1..=250 {
        let opening = script.open(client, file);
        script.perform(opening, Action::Write { stamp, offset: None, length: 250, appends: true });
        script.perform(opening, Action::Flush);
        script.clients.close(&mut script.cluster, opening);
        script.clients.expect(&mut script.cluster, "its compaction ends", |clients, _| clients.are_idle());
        let found = script.cluster.by(client).read(Read::Extents { file, first_chunk: 0 });
        let Ok(Value::Extents(found)) = found else { panic!("{found:?}") };
        most = inline_bytes(&found.extents).max(most);
    }
    assert!(most < 17 << 10, "{most} bytes were inline");
}
