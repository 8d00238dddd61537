//! Nobody learns from a holder what its successor undoes, or has already overtaken.

use rankfs_client::machine::{Call, Read, Value};
use rankfs_proto::{
    Handle, Kind,
    control::Action,
    manage::{Manage, Report},
    ops::{Answer, Change, Query},
};
use rankfs_sim::{
    check::wire::{Cue, CueKind},
    cluster::{Fault, Shape, Ways},
    dice::{millis, seconds},
    world::STORE,
};

use crate::{
    absent_clients::{cache_absence, lock},
    scene::*,
};

/// The link reads its file's count, and then waits for a revoke while the file's rank changes hands.
#[test]
fn a_links_reply_counts_no_link_that_was_lost() {
    let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(2, 1) }, 0);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let file = scene.by(C).make(d1, "f", Kind::File);
    let doomed = scene.add_client(0);
    scene.by(doomed).read(Read::Raw { rank: 1, query: Query::Usage }).unwrap();
    cache_absence(&mut scene, A, d0, "g");
    scene.cut_off(A);
    scene.stall_journal(1);
    scene.begin(doomed, link(file, d1, "lost"));
    scene.run_for(millis(20));
    scene.cut_off(doomed);
    let linked = scene.begin(C, link(file, d0, "g"));
    scene.run_for(millis(20));
    scene.fail_over(1);
    // Meanwhile rank 0 finds the successor.
    scene.by(C).change(rename((d0, "none"), (d1, "none")));
    scene.run_for(seconds(50));
    scene.finish(linked);
    scene.end();
}

/// The file's rank has not heard that the lock's rank has a new holder, which no old session keeps waiting.
#[test]
fn a_deposed_holder_does_not_deny_a_lock_that_its_successor_gave() {
    let mut scene = Scene::new(3, 1);
    let (d1, d2) = (scene.dirs[1], scene.dirs[2]);
    let (old, behind) = (scene.server(2), scene.server(1));
    let passing = scene.add_client(0);
    let file = scene.by(passing).make(d2, "f", Kind::File);
    // So that rank 1 has a connection to the old holder.
    scene.by(passing).make(d1, "other", Kind::File);
    scene.by(passing).change(rename((d1, "other"), (d2, "other")));
    scene.submit(passing, Call::Close { patience: seconds(1) });
    scene.run_for(seconds(1));
    for node in [old, behind] {
        let from = scene.monitors.iter().copied().chain((node == old).then_some(STORE)).collect();
        scene.inflict(Fault::Isolate { node, from, ways: Ways::In });
    }
    let epoch = scene.epoch(2);
    scene.order(Action::Fail { rank: 2, epoch });
    scene.await_successor(2, old);
    scene.by(A).change(lock(file));
    scene.begin(A, rename((d2, "f"), (d1, "f")));
    scene.run_for(millis(60));
    let Change::Lock { lock, .. } = lock(file) else { unreachable!() };
    let file = Handle { rank: 1, ..file };
    let test = scene.begin_read(B, Read::TestLock { file, lock });
    scene.run_for(millis(100));
    scene.heal();
    assert!(matches!(scene.answer(test), Ok(Value::Lock(Some(_)))));
    scene.end();
}

#[test]
fn an_administrator_hears_of_an_eviction_only_when_it_is_durable() {
    let mut scene = Scene::new(1, 1);
    let (dir, node) = (scene.dirs[0], scene.clients[B]);
    scene.exists(B, dir, "f");
    scene.inflict(Fault::Death(node));
    scene.expel(node, 0);
    let evicts = |cue: &Cue| cue.kind == CueKind::Evicts;
    scene.run_to_step(0, evicts, |_| false);
    let client = scene.client_id(node).unwrap();
    let query = Query::Manage(Manage::Evict { client, up_to_session: u64::MAX });
    scene.stall_journal(0);
    let asked = scene.begin_read(A, Read::Raw { rank: 0, query });
    scene.run_for(millis(100));
    scene.fail_over(0);
    let Ok(Value::Raw(Answer::Report(Report::Clients(left)))) = scene.answer(asked) else { panic!() };
    assert_eq!(left.len(), 1, "the successor still has the session");
    scene.end();
}

/// A goodbye follows its hello at once, and so finds a tombstone that its client has not been shown.
#[test]
fn a_client_that_has_had_its_farewell_leaves_no_session_behind() {
    let mut scene = Scene::new(2, 1);
    scene.own_dir(A, 1);
    let (client, server) = (scene.clients[A], scene.server(1));
    scene.order(Action::Drain { rank: 1, heir: 0 });
    let paused = scene.inflict(Fault::Pause(client));
    scene.expect("it is evicted", seconds(50), |cluster| {
        cluster.cues().iter().any(|cue| cue.kind == CueKind::Evicts)
    });
    scene.stall_journal(1);
    scene.lift(paused);
    scene.run_for(millis(400));
    scene.kill(1);
    scene.await_successor(1, server);
    scene.expect("nobody is absent", seconds(5), |cluster| !cluster.awaits_a_client());
    scene.end();
}

/// A successor takes the lock again. A replay behind it would hold up its whole session while the coordinator is down.
#[test]
fn no_early_reply_rests_on_the_end_of_a_transaction_that_is_not_durable() {
    let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(2, 0) }, 0);
    let (own, d0, d1) = (scene.own_dir(A, 0), scene.dirs[0], scene.dirs[1]);
    let file = scene.by(A).make(own, "f", Kind::File);
    scene.by(C).make(d1, "dir", Kind::Directory);
    // It is refused for what it read on rank 0, so it only keeps that from changing.
    scene.begin(C, rename((d1, "dir"), (own, "f")));
    scene.expect("rank 0 prepares", seconds(1), |cluster| cluster.prepared(0) > 0);
    scene.expect("rank 1 decides", seconds(1), |cluster| cluster.open_transactions(1) == Some(1));
    scene.stall_journal(0);
    scene.expect("rank 0 finishes", seconds(1), |cluster| cluster.prepared(0) == 0);
    scene.begin(A, chmod(file, 0o600));
    scene.run_for(millis(10));
    let old = scene.server(0);
    scene.kill(0);
    scene.add_server();
    scene.expect("rank 0 is given away", seconds(1), |cluster| cluster.holder(0) != Some(old));
    scene.kill(1);
    scene.promptly(A, create(d0, "other"), seconds(2));
    scene.end();
}
