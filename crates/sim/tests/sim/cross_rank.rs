//! Transactions and migrations, cut short in every way.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Errno, Handle, Kind, Name, RankId,
    control::Action,
    lock::{FileLock, LockMode},
    ops::{Change, Outcome},
};
use rankfs_sim::{
    check::wire::CueKind,
    cluster::{Fault, Shape},
    dice::{millis, seconds},
    world::Objects,
};

use crate::{absent_clients::lock, scene::*};

type Place = (Handle, &'static str);

/// For each step of the change that `prepare` returns and each set of ranks: kills their holders there.
/// Readers poll the names that it also returns, and the audit sees to all or nothing.
fn kill_every_subset(ranks: RankId, prepare: fn(&mut Scene) -> (Change, [Place; 2])) {
    for subset in 1..1u32 << ranks {
        at_every_step(8, |step| {
            let mut scene = Scene::new(ranks, ranks.into());
            let (what, names) = prepare(&mut scene);
            let poll = |scene: &mut Scene| {
                for (client, (dir, name)) in
                    [B, C].into_iter().flat_map(|client| names.map(|name| (client, name)))
                {
                    scene.begin_lookup(client, dir, name);
                }
            };
            let call = scene.begin(A, what);
            let mut last_word = scene.now();
            let reached = scene.run_to_step(
                step,
                |_| true,
                |cluster| {
                    if cluster.cues().iter().any(|cue| cue.kind == CueKind::PeerReceives) {
                        last_word = cluster.now();
                    }
                    cluster.history.records[call].is_finished() && cluster.now() - last_word > millis(30)
                },
            );
            poll(&mut scene);
            (0..ranks).filter(|rank| subset & 1 << rank != 0).for_each(|rank| _ = scene.kill(rank));
            for pause in [0, 1, 5, 30, 100, 300, 300] {
                scene.run_for(millis(pause));
                poll(&mut scene);
            }
            assert!(matches!(scene.finish(call), Some(Outcome::Done | Outcome::Node(_))));
            scene.end();
            reached
        });
    }
}

/// The name that it replaces is a link to a file on a third rank.
pub fn interrupt_a_rename() {
    kill_every_subset(3, |scene| {
        let [d0, d1, d2] = scene.dirs[..] else { unreachable!() };
        scene.by(A).make(d1, "from", Kind::File);
        let replaced = scene.by(A).make(d0, "replaced", Kind::File);
        scene.by(A).change(link(replaced, d2, "to"));
        (rename((d1, "from"), (d2, "to")), [(d1, "from"), (d2, "to")])
    });
}

#[test]
fn a_rename_is_whole_whichever_participants_die_at_whichever_step() {
    interrupt_a_rename();
}

#[test]
fn a_link_is_whole_whichever_participants_die_at_whichever_step() {
    kill_every_subset(2, |scene| {
        let [d0, d1] = scene.dirs[..] else { unreachable!() };
        let file = scene.by(A).make(d0, "hot", Kind::File);
        (link(file, d1, "link"), [(d0, "hot"), (d1, "link")])
    });
}

#[test]
fn a_migration_leaves_one_owner_whichever_participants_die_at_whichever_step() {
    kill_every_subset(3, |scene| {
        let dir = scene.own_dir(A, 1);
        let sub = scene.by(A).make(dir, "sub", Kind::Directory);
        scene.by(A).make(dir, "f", Kind::File);
        scene.by(A).make(sub, "g", Kind::File);
        (Change::Move { dir, to: 2, pinned: true }, [(dir, "f"), (sub, "g")])
    });
}

/// Rank 2 has prepared them all when rank 1, their coordinator, has decided only the first half.
pub fn lose_two_ranks_amid_renames() {
    let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(3, 0) }, 0);
    let (from, to, names) = (scene.dirs[1], scene.dirs[2], (0..400).map(|number| format!("f{number}")));
    for name in names.clone() {
        scene.by(A).make(from, &name, Kind::File);
    }
    scene.by(A).make(to, "bystander", Kind::File);
    let (coordinator, participant) = (scene.server(1), scene.server(2));
    let prepared = |count| move |cluster: &rankfs_sim::cluster::Cluster| cluster.prepared(2) >= count;
    scene.stall_journal(2);
    let renames: Vec<_> =
        names.clone().map(|name| scene.begin(A, rename((from, &name), (to, &name)))).collect();
    scene.expect("all are prepared", seconds(1), prepared(400));
    scene.heal();
    scene.block(coordinator, &[participant]);
    // The name is locked until the decision, and seen to be gone only once that is durable.
    let gone = scene.begin_lookup(C, from, "f0");
    scene.expect("some are decided", seconds(1), |cluster| cluster.history.records[gone].is_finished());
    assert!(scene.answer(gone).is_err());
    let (first, second) = (scene.kill(1), scene.kill(2));
    scene.run_for(seconds(3));

    // Whichever rank the one returning server is given, it serves all but the names in doubt.
    scene.lift(second);
    scene.expect("one rank is back", seconds(20), |cluster| {
        (1..=2).any(|rank| cluster.phase(rank) == Some(rankfs_proto::control::Phase::Active))
    });
    let back = if scene.phase(2).is_some() { to } else { from };
    scene.promptly(B, create(back, "unrelated"), seconds(15));
    for name in names.clone().step_by(20) {
        scene.begin_lookup(C, from, &name);
        scene.begin_lookup(C, to, &name);
    }
    scene.run_for(seconds(2));
    scene.lift(first);
    scene.heal();
    renames.into_iter().for_each(|rename| _ = scene.finish(rename));
    let whole = names.into_iter().all(|name| scene.exists(C, to, &name) && !scene.exists(C, from, &name));
    scene.end();
    assert!(whole);
}

#[test]
fn two_ranks_die_amid_400_renames_and_the_first_back_serves_all_but_the_names_in_doubt() {
    lose_two_ranks_amid_renames();
}

/// The directory stays on its rank, which must therefore gain a shadow of the new parent. That rank is
/// the coordinator, or the parent's own.
#[test]
fn a_directory_move_in_doubt_leaves_its_new_parent_in_service() {
    for rank in [1, 2] {
        let mut scene = Scene::new(3, 0);
        let (d1, d2) = (scene.dirs[1], scene.dirs[2]);
        scene.by(A).mkdir_on(d1, "moved", rank);
        let parent = scene.by(B).make(d2, "parent", Kind::Directory);
        let stalled = scene.stall_journal(2);
        let moving = scene.begin(A, rename((d1, "moved"), (parent, "moved")));
        scene.expect("rank 2 prepares", seconds(1), |cluster| cluster.prepared(2) > 0);
        let killed = scene.kill(1);
        scene.lift(stalled);

        let in_doubt = scene.begin_lookup(C, parent, "moved");
        scene.promptly(B, create(parent, "unrelated"), seconds(1));
        let passing = scene.begin_lookup(C, d2, "parent");
        scene.expect("a path leads through", seconds(1), |cluster| {
            cluster.history.records[passing].is_finished()
        });
        scene.stays_blocked(in_doubt, seconds(2));
        scene.lift(killed);
        assert_eq!(scene.finish(moving), Some(Outcome::Done));
        scene.end();
    }
}

/// Starts two changes together, kills each rank in turn at each step, and returns the outcomes.
fn race(prepare: fn(&mut Scene) -> [Change; 2], check: fn([Outcome; 2])) {
    for victim in 0..3 {
        at_every_step(8, |step| {
            let mut scene = Scene::with(Shape::new(3, 1), step as u64);
            let [one, other] = prepare(&mut scene);
            let calls = [scene.begin(A, one), scene.begin(B, other)];
            let reached =
                scene.run_to_step(step, |_| true, |cluster| cluster.history.unfinished().is_empty());
            scene.kill(victim);
            check(calls.map(|call| scene.finish(call).unwrap()));
            scene.end();
            reached
        });
    }
}

#[test]
fn opposed_directory_moves_make_no_cycle_and_no_deadlock() {
    let prepare = |scene: &mut Scene| {
        let (d1, d2) = (scene.dirs[1], scene.dirs[2]);
        let (a, b) = (scene.by(A).make(d1, "a", Kind::Directory), scene.by(B).make(d2, "b", Kind::Directory));
        [rename((d1, "a"), (b, "a")), rename((d2, "b"), (a, "b"))]
    };
    race(prepare, |outcomes| {
        assert!(outcomes.contains(&Outcome::Done) && outcomes.contains(&Outcome::Error(Errno::Invalid)))
    });
}

#[test]
fn opposed_file_renames_do_not_deadlock() {
    let prepare = |scene: &mut Scene| {
        let (d1, d2) = (scene.dirs[1], scene.dirs[2]);
        scene.by(A).make(d1, "f", Kind::File);
        scene.by(B).make(d2, "f", Kind::File);
        [rename((d1, "f"), (d2, "f")), rename((d2, "f"), (d1, "f"))]
    };
    race(prepare, |outcomes| assert_eq!(outcomes, [Outcome::Done, Outcome::Done]));
}

#[test]
fn an_rmdir_at_a_boundary_and_a_link_into_that_directory_do_not_both_succeed() {
    let prepare = |scene: &mut Scene| {
        let (d1, d2) = (scene.dirs[1], scene.dirs[2]);
        let file = scene.by(B).make(d2, "f", Kind::File);
        [Change::rmdir(Handle::ROOT, Name::new("d1")), link(file, d1, "f")]
    };
    race(prepare, |outcomes| {
        assert_eq!(outcomes.iter().filter(|outcome| matches!(outcome, Outcome::Error(_))).count(), 1)
    });
}

/// The old coordinator's messages arrive after its successor has run the rename and it has been undone.
#[test]
fn messages_from_a_replaced_coordinator_change_nothing() {
    at_every_step(8, |step| {
        let mut scene = Scene::new(2, 1);
        let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
        scene.by(A).make(d0, "f", Kind::File);
        let call = scene.begin(A, rename((d0, "f"), (d1, "f")));
        let reached =
            scene.run_to_step(step, |_| true, |cluster| cluster.history.records[call].is_finished());
        let (old, everyone) = (scene.server(0), scene.others(scene.server(0), true));
        scene.inflict(Fault::Partition(vec![old], everyone, rankfs_sim::cluster::Ways::Both));
        scene.await_successor(0, old);
        scene.finish(call);
        scene.by(A).change(rename((d1, "f"), (d0, "f")));
        scene.heal();
        scene.run_for(seconds(1));
        assert!(scene.exists(C, d0, "f") && !scene.exists(C, d1, "f"));
        scene.end();
        reached
    });
}

#[test]
fn checkpoints_keep_a_transaction_for_as_long_as_its_peer_is_away() {
    for (away, stays) in [(0, 1), (1, 0)] {
        at_every_step(8, |step| {
            let mut scene = Scene::new(2, 1);
            let (d0, d1, busy) = (scene.dirs[0], scene.dirs[1], scene.own_dir(C, stays));
            scene.by(A).make(d0, "f", Kind::File);
            let call = scene.begin(A, rename((d0, "f"), (d1, "f")));
            let reached =
                scene.run_to_step(step, |_| true, |cluster| cluster.history.records[call].is_finished());
            let (node, from) = (scene.server(away), scene.servers.clone());
            scene.inflict(Fault::Isolate { node, from, ways: rankfs_sim::cluster::Ways::Both });
            scene.churn(C, busy);
            scene.fail_over(stays);
            scene.heal();
            assert_eq!(scene.finish(call), Some(Outcome::Done));
            scene.end();
            reached
        });
    }
}

#[test]
fn a_survivor_may_sleep_through_a_whole_takeover_and_wake_during_the_next() {
    at_every_step(8, |step| {
        let mut scene = Scene::new(2, 3);
        let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
        scene.by(A).make(d0, "f", Kind::File);
        let call = scene.begin(A, rename((d0, "f"), (d1, "f")));
        let reached =
            scene.run_to_step(step, |_| true, |cluster| cluster.history.records[call].is_finished());
        let survivor = scene.server(1);
        let asleep = scene.inflict(Fault::Pause(survivor));
        scene.fail_over(0);
        scene.kill(0);
        scene.run_for(millis(40));
        scene.lift(asleep);
        assert_eq!(scene.finish(call), Some(Outcome::Done));
        scene.end();
        reached
    });
}

/// Every cache lease ends meanwhile, and `B` has never seen the path before.
pub fn work_without_rank_0() {
    let mut scene = Scene::new(3, 0);
    let top = scene.dirs[0];
    let job = scene.by(A).mkdir_on(top, "job", 1);
    let (left, right) =
        (scene.by(A).make(job, "left", Kind::Directory), scene.by(A).make(job, "right", Kind::Directory));
    scene.by(A).make(left, "sub", Kind::Directory);
    scene.kill(0);
    for second in 0..60 {
        let (client, began, mut at) = ([A, B][usize::from(second >= 30)], scene.now(), Handle::ROOT);
        for name in ["d0", "job", "left"] {
            let step = scene.by(client).read(Read::Step { dir: at, name: Name::new(name) });
            let Ok(Value::Step(step)) = step else { panic!("{name}: {step:?}") };
            at = step.entry.handle;
        }
        assert!(at == left && scene.now() - began < seconds(2));
        scene.promptly(client, create(at, &format!("f{second}")), millis(250));
        let (from, to) = if second % 2 == 0 { (left, right) } else { (right, left) };
        scene.promptly(client, rename((from, "sub"), (to, "sub")), millis(250));
        scene.run_for(seconds(1));
    }
    scene.end();
}

#[test]
fn jobs_resolve_absolute_paths_and_move_directories_while_rank_0_is_down_for_a_minute() {
    work_without_rank_0();
}

#[test]
fn a_rank_can_be_added_and_drained_with_a_file_open_on_it() {
    let mut scene = Scene::new(1, 1);
    scene.order(Action::Grow { serving: 2 });
    scene.expect("rank 1 serves", seconds(10), |cluster| {
        cluster.live_ranks().len() == 2 && cluster.is_active()
    });
    let dir = scene.by(A).mkdir_on(Handle::ROOT, "new", 1);
    let file = scene.by(A).make(dir, "f", Kind::File);
    let file = scene.by(B).open(file);
    scene.by(A).change(unlink(dir, "f"));
    scene.order(Action::Drain { rank: 1, heir: 0 });
    scene.expect("rank 1 retires", seconds(60), |cluster| cluster.live_ranks() == [0]);
    scene.run_for(seconds(30));
    scene.promptly(B, chmod(file, 0o600), seconds(1));
    scene.promptly(A, create(dir, "g"), seconds(1));
    scene.end();
}

#[test]
fn a_drain_that_waits_for_a_file_lock_says_so_and_ends_with_the_lock() {
    let mut scene = Scene::new(2, 0);
    let d1 = scene.dirs[1];
    let file = scene.by(B).make(d1, "f", Kind::File);
    scene.by(A).change(lock(file));
    scene.order(Action::Drain { rank: 1, heir: 0 });
    scene.run_for(seconds(30));
    let said = scene.situation();
    assert!(said.contains(") to leave, which none does while it holds a file lock"), "{said}");
    assert_eq!(scene.by(B).change(lock(file)), Outcome::Error(Errno::Again));
    let Change::Lock { lock, .. } = lock(file) else { unreachable!() };
    scene.by(A).change(Change::Lock { file, lock: FileLock { mode: LockMode::Unlock, ..lock } });
    scene.expect("rank 1 retires", seconds(10), |cluster| cluster.live_ranks() == [0]);
    scene.end();
}

/// Its other names still lead to the rank where it was made.
#[test]
fn a_popular_file_follows_its_directory_and_keeps_its_other_names_through_moves_and_drains() {
    let mut scene = Scene::new(4, 0);
    let (d0, home) = (scene.dirs[0], scene.own_dir(C, 1));
    let file = scene.by(C).make(home, "f", Kind::File);
    ["g", "h"].into_iter().for_each(|name| _ = scene.by(C).change(link(file, d0, name)));
    scene.by(C).change(Change::Move { dir: home, to: 2, pinned: true });
    scene.by(C).await_move(home, 2);
    scene.order(Action::Drain { rank: 1, heir: 3 });
    scene.expect("rank 1 retires", seconds(60), |cluster| !cluster.live_ranks().contains(&1));
    scene.run_for(seconds(30));
    let found = scene.by(C).lookup(d0, "g").unwrap();
    assert_eq!((found.handle.rank, found.counts.links), (2, 3));
    for (dir, name) in [(home, "f"), (d0, "g"), (d0, "h")] {
        scene.promptly(C, unlink(dir, name), seconds(1));
    }
    scene.end();
}

/// The links overlap, so the file's locks are never free unless new ones are kept out.
#[test]
fn a_stream_of_links_starves_neither_a_change_to_their_file_nor_its_move() {
    outlast_links(5, 40, 15, [50, 150, 300]);
    outlast_links(1, 2, 2, [100, 600, 800]);
    outlast_links(1, 60, 8, [100, 600, 800]);
}

/// `ticks` are those before the change, those that it may take, and those that the move may take.
fn outlast_links(peers: u16, store_ms: u64, tick_ms: u64, ticks: [u32; 3]) {
    let mut scene = Scene::new(1 + peers.max(2), 0);
    let (dirs, home) = (scene.dirs.clone(), scene.own_dir(C, 0));
    let file = scene.by(C).make(home, "f", Kind::File);
    scene.world.weather.store = millis(store_ms);
    let mut number = 0;
    let mut link_for = |scene: &mut Scene, ticks| {
        for _ in 0..ticks {
            number += 1;
            if scene.history.unfinished().len() < 12 {
                scene.begin(A, link(file, dirs[1 + number % usize::from(peers)], &format!("f{number}")));
            }
            scene.run_for(millis(tick_ms));
        }
    };
    link_for(&mut scene, ticks[0]);
    let changed = scene.begin(C, chmod(file, 0o600));
    link_for(&mut scene, ticks[1]);
    assert!(scene.is_answered(changed));
    scene.begin(C, Change::Move { dir: home, to: 2, pinned: true });
    link_for(&mut scene, ticks[2]);
    assert_eq!(scene.by(C).lookup(home, "f").unwrap().handle.rank, 2);
    scene.end();
}

/// Rank 0 has had a shadow of the directory since it was pinned there, and finds that it needs it no more.
#[test]
fn a_rank_that_dies_while_it_drops_a_shadow_holds_up_nobody_in_that_directory() {
    let mut scene = Scene::new(2, 0);
    let dir = scene.dirs[1];
    scene.expect("rank 1 prepares", seconds(30), |cluster| cluster.prepared(1) > 0);
    scene.kill(0);
    scene.promptly(A, create(dir, "f"), seconds(1));
    scene.end();
}

#[test]
fn nothing_is_hung_on_a_shadow_that_has_gone_although_its_directory_still_lists_it() {
    let mut scene = Scene::new(2, 0);
    let (dir, dropper) = (scene.dirs[1], scene.server(0));
    let other = scene.dirs[0];
    scene.by(A).make(other, "moved", Kind::Directory);
    scene.expect("rank 1 prepares", seconds(30), |cluster| cluster.prepared(1) > 0);
    scene.expect("rank 0 decides", seconds(1), |cluster| cluster.open_transactions(0) == Some(1));
    // Its decision is not announced until it is durable.
    let slow = scene.inflict(Fault::StoreStall(Objects::JournalsFrom(dropper)));
    let call = scene.begin(A, rename((other, "moved"), (dir, "moved")));
    scene.run_for(millis(200));
    scene.lift(slow);
    scene.finish(call);
    scene.end();
}

#[test]
fn an_rmdir_across_ranks_ends_soon_after_the_last_of_many_kills() {
    for apart in [1, 3, 10, 30, 100, 300, 1000].map(millis) {
        let mut scene = Scene::new(3, 2);
        let parent = scene.dirs[1];
        let dir = scene.by(A).mkdir_on(parent, "dir", 2);
        scene.exists(B, dir, "absent");
        let removal = scene.begin(A, Change::rmdir(parent, Name::new("dir")));
        for rank in [1, 2, 0].into_iter().cycle().take(12) {
            scene.run_for(apart);
            if let Some(holder) = scene.holder(rank) {
                let down = scene.inflict(Fault::Kill(holder));
                scene.lift(down);
            }
        }
        scene.expect("the answer", seconds(10), |cluster| cluster.history.records[removal].is_finished());
        assert!(!scene.exists(B, parent, "dir"));
        scene.end();
    }
}
