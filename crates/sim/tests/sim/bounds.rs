//! No tree, file or backlog is too large for a rank, and no task of its own stops it.
//! The cluster checks after every step that each turn, record and message has kept within the limits.

use futures::FutureExt;
use rankfs_client::machine::{Call, Read, Value};
use rankfs_namespace::{TaskName, WorkLimits};
use rankfs_proto::{
    Caller, Errno, Handle, Kind, RankId,
    control::{Action, RankStatus},
    manage::{Manage, Report},
    ops::{Answer, Change, Outcome, Query},
    time::EVICT_AFTER,
};
use rankfs_rank::{
    Limits,
    quarantine::{self, OneRequest, Report as Incident, Running, Suspect},
    server::Server,
};
use rankfs_sim::{
    cluster::{Cluster, Fault, Shape, make},
    dice::{millis, seconds},
    random::large::{deep_directory, large_file, runaway_tree, write_bytes},
};

use crate::scene::*;

fn tiny_scene(ranks: RankId) -> Scene {
    Scene::with(Shape { limits: Limits::tiny(), ..Shape::new(ranks, 1) }, 0)
}

pub fn status(cluster: &Cluster, rank: RankId) -> RankStatus {
    let holder = cluster.world.machine::<Server>(cluster.holder(rank).unwrap()).unwrap();
    holder.status().status.unwrap()
}

pub fn has_retired(cluster: &Cluster, rank: RankId) -> bool {
    !cluster.live_ranks().contains(&rank)
}

fn rank_of(scene: &mut Scene, node: Handle) -> RankId {
    let Ok(Value::Attr(attr)) = scene.by(C).read(Read::GetAttr { node }) else { panic!("{node:?} is gone") };
    attr.handle.rank
}

#[test]
pub fn work_at_the_bottom_of_a_runaway_tree() {
    let mut scene = tiny_scene(1);
    let dir = runaway_tree(&mut scene, 0, 0);
    for _ in 0..50 {
        scene.by(C).lookup(dir, "absent");
        scene.run_for(millis(100));
    }
    let hottest = status(&scene, 0).hot_subtrees.remove(0).path;
    assert!(hottest.starts_with(".../d/d/") && hottest.ends_with("/d/bottom"), "{hottest}");
    scene.end();
}

#[test]
fn a_drain_moves_a_directory_from_deeper_than_any_request_may_walk() {
    let mut scene = tiny_scene(3);
    let bottom = runaway_tree(&mut scene, 1, 2);
    scene.order(Action::Drain { rank: 2, heir: 0 });
    scene.expect("the drain ends", seconds(20), |cluster| has_retired(cluster, 2));
    assert_eq!(rank_of(&mut scene, bottom), 0);
    scene.end();
}

#[test]
fn a_rename_waits_for_shadows_that_are_cast_in_steps() {
    let mut scene = tiny_scene(2);
    let (top, other) = (scene.dirs[0], scene.dirs[1]);
    let bottom = deep_directory(&mut scene, top, 25);
    scene.by(A).make(other, "x", Kind::Directory);
    assert_eq!(scene.by(B).change(rename((other, "x"), (bottom, "x"))), Outcome::Done);
    scene.end();
}

#[test]
fn only_a_small_tree_can_be_renamed_into_a_place_that_is_too_deep() {
    let mut scene = tiny_scene(1);
    let top = scene.dirs[0];
    let deepest = deep_directory(&mut scene, top, WorkLimits::tiny().depth() - 1);
    let too_deep = deep_directory(&mut scene, deepest, 1);
    let x = scene.by(A).make(top, "x", Kind::Directory);
    deep_directory(&mut scene, x, WorkLimits::tiny().depth() / 2);
    let z = scene.by(A).make(top, "z", Kind::Directory);
    for (dir, name) in [(z, "inside"), (too_deep, "y")] {
        scene.by(A).make(dir, name, Kind::Directory);
    }
    assert_eq!(scene.by(B).change(rename((top, "z"), (too_deep, "z"))), Outcome::Done);
    assert_eq!(scene.by(B).change(rename((top, "x"), (too_deep, "x"))), Outcome::Error(Errno::Loop));
    assert_eq!(scene.by(B).change(rename((top, "x"), (deepest, "x"))), Outcome::Done);
    assert_eq!(scene.by(B).change(rename((too_deep, "y"), (top, "y"))), Outcome::Done);
    scene.end();
}

#[test]
fn a_drain_moves_a_large_file_that_is_being_written_through_a_takeover() {
    let mut scene = tiny_scene(2);
    let dir = scene.dirs[1];
    let file = large_file(&mut scene, dir, "large", 1000);
    scene.order(Action::Drain { rank: 1, heir: 0 });
    let mut writes = 0u64;
    while !has_retired(&scene, 1) {
        writes += 1;
        assert!(writes < 900, "the drain does not end\n{}", scene.situation());
        // One row has been copied already, and the other has not.
        scene.by(B).change(write_bytes(file, &[writes, 999 - writes % 100], writes as u8));
        scene.run_for(millis(10));
        if writes == 60 {
            assert_eq!(rank_of(&mut scene, file), 1, "it has moved too soon for this test");
            scene.fail_over(1);
        }
    }
    let mut next = Some(0);
    while let Some(first_chunk) = next {
        let read = scene.by(C).read(Read::Extents { file, first_chunk });
        let Ok(Value::Extents(page)) = read else { panic!("{read:?}") };
        next = page.next_chunk;
    }
    scene.end();
}

#[test]
fn a_pin_brings_in_parts_from_other_ranks_unless_they_are_pinned() {
    let mut scene = tiny_scene(3);
    let top = scene.by(A).make(Handle::ROOT, "top", Kind::Directory);
    let (inner, (one, two)) = (deep_directory(&mut scene, top, 2), (scene.dirs[1], scene.dirs[2]));
    let mut parts = Vec::new();
    for (from, name) in [(one, "a"), (one, "b"), (one, "c"), (two, "e")] {
        let part = scene.by(A).make(from, name, Kind::Directory);
        parts.extend([part, scene.by(A).make(part, "below", Kind::Directory)]);
        scene.by(A).change(rename((from, name), (inner, name)));
    }
    let pinned = scene.by(A).mkdir_on(inner, "pinned", 1);
    scene.by(A).change(Change::Move { dir: top, to: 0, pinned: true });
    parts.into_iter().for_each(|part| _ = scene.by(A).await_move(part, 0));
    assert_eq!(rank_of(&mut scene, pinned), 1);
    scene.end();
}

#[test]
fn a_file_that_is_written_without_pause_can_be_linked_from_another_rank() {
    // With a tiny journal the writer would be throttled, which leaves gaps.
    let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(2, 0) }, 0);
    let (here, there) = (scene.dirs[0], scene.dirs[1]);
    let log = scene.by(A).make(there, "log", Kind::File);
    let write_for = |scene: &mut Scene, milliseconds: usize| {
        for _ in 0..5 * milliseconds {
            scene.begin(A, write_bytes(log, &[0], 1));
            scene.run_for(millis(1) / 5);
        }
    };
    write_for(&mut scene, 20);
    let linking = scene.begin(B, link(log, here, "log"));
    write_for(&mut scene, 100);
    assert!(scene.is_answered(linking), "the link has waited for 100 ms");
    scene.end();
}

#[test]
fn many_dead_clients_are_evicted_a_few_at_a_time() {
    let work = WorkLimits { turn: 4, ..WorkLimits::tiny() };
    let limits = Limits { work, silence: EVICT_AFTER, ..Limits::tiny() };
    let mut scene = Scene::with(Shape { limits, ..Shape::new(1, 0) }, 0);
    let dir = scene.dirs[0];
    let clients: Vec<_> = (0..15).map(|_| scene.add_client(0)).collect();
    clients.iter().for_each(|&client| _ = scene.by(client).lookup(dir, "absent"));
    let cuts: Vec<_> = clients.iter().map(|&client| scene.cut_off(client)).collect();
    let (mut evicted, mut most_at_once) = (0, 0);
    scene.expect("they are evicted", seconds(90), |cluster| {
        let holder = cluster.world.machine::<Server>(cluster.holder(0).unwrap()).unwrap();
        let total = holder.rank().unwrap().evictions().0;
        most_at_once = most_at_once.max(total - std::mem::replace(&mut evicted, total));
        total == 15
    });
    assert!(most_at_once <= limits.work.turn as u64, "{most_at_once} were evicted in one turn");
    cuts.into_iter().for_each(|cut| scene.lift(cut));
    scene.end();
}

#[test]
fn the_list_of_clients_comes_in_pages_that_miss_nobody() {
    let limits = Limits { work: WorkLimits { turn: 4, ..WorkLimits::tiny() }, ..Limits::tiny() };
    let mut scene = Scene::with(Shape { limits, ..Shape::new(1, 0) }, 0);
    let dir = scene.dirs[0];
    for _ in 0..9 {
        let client = scene.add_client(0);
        scene.by(client).lookup(dir, "absent");
    }
    let (mut listed, mut pages) = (Vec::new(), Vec::new());
    while pages.last() != Some(&0) {
        let query = Query::Manage(Manage::Clients { after: listed.last().copied().unwrap_or(0) });
        let read = scene.by(A).read(Read::Raw { rank: 0, query });
        let Ok(Value::Raw(Answer::Report(Report::Clients(page)))) = read else { panic!("{read:?}") };
        pages.push(page.len());
        listed.extend(page.iter().map(|client| client.session));
    }
    assert_eq!(pages, [4, 4, 2, 0]);
    assert!(listed.is_sorted_by(|earlier, later| earlier < later));
    scene.end();
}

#[test]
fn a_move_that_waits_for_a_dead_rank_is_reported_as_stuck() {
    let mut scene = Scene::new(2, 0);
    let dir = scene.by(A).make(Handle::ROOT, "job", Kind::Directory);
    let death = scene.kill(1);
    let ordering = scene.begin(A, Change::Move { dir, to: 1, pinned: false });
    scene.finish(ordering);
    scene.run_for(seconds(15));
    assert_eq!(status(&scene, 0).stuck, [""; 0]);
    scene.run_for(seconds(10));
    let stuck = status(&scene, 0).stuck.concat();
    assert!(
        stuck.contains(&format!("migration of inode {}", dir.ino)) && stuck.ends_with("rank 1"),
        "{stuck}"
    );
    scene.lift(death);
    scene.by(A).await_move(dir, 1);
    assert_eq!(status(&scene, 0).stuck, [""; 0]);
    scene.end();
}

#[test]
fn only_a_task_in_which_two_holders_stuck_is_set_aside_until_it_is_resumed() {
    let mut scene = Scene::new(2, 3);
    let [twice, once, never] =
        ["a", "b", "c"].map(|name| scene.by(A).make(Handle::ROOT, name, Kind::Directory));
    for (dir, epoch) in [(twice, 1), (once, 1), (twice, 2)] {
        let running =
            Running { rank: 0, epoch, task: TaskName("the migration of", Some(dir.ino)).into(), serial: 0 };
        quarantine::report(std::sync::Arc::new(scene.metadata.clone()), running, Incident::Stall)
            .now_or_never()
            .unwrap();
    }
    scene.fail_over(0);
    for dir in [twice, once, never] {
        scene.by(A).change(Change::Move { dir, to: 1, pinned: true });
    }
    [never, once].into_iter().for_each(|dir| _ = scene.by(A).await_move(dir, 1));
    scene.fail_over(0);
    scene.run_for(seconds(30));
    assert!(matches!(scene.by(A).change(make(twice, "served", Kind::File)), Outcome::Node(_)));
    assert_eq!(rank_of(&mut scene, twice), 0);
    assert_eq!(status(&scene, 0).set_aside, [format!("the migration of inode {}", twice.ino)]);
    assert!(matches!(scene.by(A).read(Read::Usage), Ok(Value::Usage(usage)) if !usage.exporting));

    _ = scene.by(A).read(Read::Raw { rank: 0, query: Query::Manage(Manage::Resume) });
    scene.by(A).await_move(twice, 1);
    scene.fail_over(0);
    scene.run_for(seconds(1));
    assert_eq!(status(&scene, 0).set_aside, [""; 0]);
    scene.end();
}

#[test]
fn read_grants_stay_near_the_ranks_limit_and_a_modest_client_keeps_its_own() {
    let mut shape = Shape::new(1, 1);
    shape.limits.memory.read_grants = 30;
    let mut scene = Scene::with(shape, 0);
    let top = scene.dirs[0];
    let dirs: Vec<_> = (0..200).map(|n| scene.by(C).make(top, &n.to_string(), Kind::Directory)).collect();
    let visit = |scene: &mut Scene, client, dir| {
        for _ in 0..2 {
            assert!(!scene.exists(client, dir, "absent"));
            scene.run_for(millis(50));
        }
        let read =
            scene.by(C).read(Read::Raw { rank: 0, query: Query::Manage(Manage::Clients { after: 0 }) });
        let Ok(Value::Raw(Answer::Report(Report::Clients(all)))) = read else { panic!("{read:?}") };
        all.iter().find(|it| Some(it.client) == scene.client_id(scene.clients[client])).unwrap().read_grants
    };
    let modest = dirs[..5].iter().map(|&dir| visit(&mut scene, A, dir)).max();
    let greedy = dirs.iter().map(|&dir| visit(&mut scene, B, dir)).max();
    assert!((Some(10)..Some(40)).contains(&greedy), "{greedy:?}");
    assert!(Some(visit(&mut scene, A, dirs[5])) > modest);
    scene.end();
}

fn session_of(scene: &mut Scene, client: usize) -> u64 {
    scene.exists(client, Handle::ROOT, "any");
    let Ok(Value::Raw(Answer::Report(Report::Clients(clients)))) =
        scene.by(A).read(Read::Raw { rank: 0, query: Query::Manage(Manage::Clients { after: 0 }) })
    else {
        panic!("the rank lists its clients")
    };
    clients.iter().find(|it| Some(it.client) == scene.client_id(scene.clients[client])).unwrap().session
}

/// As the holder at `epoch` would report of one of root's requests.
fn accuse(scene: &Scene, session: u64, (what, dir): (&'static str, Handle), epoch: u64) {
    let task = Suspect::Requests { session, uid: 0, kind: TaskName(what, Some(dir.ino)) };
    let store = std::sync::Arc::new(scene.metadata.clone());
    quarantine::report(store, Running { rank: 0, epoch, task, serial: 0 }, Incident::Crash)
        .now_or_never()
        .unwrap();
}

#[test]
fn requests_in_which_two_holders_stuck_fail_and_no_others_do() {
    let mut scene = Scene::new(1, 1);
    let [twice, once] = ["twice", "once"].map(|name| scene.by(A).make(Handle::ROOT, name, Kind::Directory));
    scene.by(A).change(chmod(twice, 0o777));
    let session = session_of(&mut scene, B);
    for (dir, epoch) in [(twice, 1), (once, 1), (twice, 2)] {
        for what in ["changes to", "queries about"] {
            accuse(&scene, session, (what, dir), epoch);
        }
    }
    scene.fail_over(0);
    assert_eq!(scene.by(B).change(create(twice, "b")), Outcome::Error(Errno::Io));
    assert_eq!(scene.by(B).read(Read::GetAttr { node: twice }).err(), Some(Errno::Io.into()));
    for (client, dir) in [(B, once), (A, twice)] {
        assert!(matches!(scene.by(client).change(create(dir, "f")), Outcome::Node(_)));
    }
    // A mount has one session for all its node's users.
    let caller = Caller { uid: 1000, gid: 1000, ..Caller::default() };
    let call = scene.submit(B, Call::Change { caller, change: create(twice, "c"), session: None });
    assert!(matches!(scene.finish(call), Some(Outcome::Node(_))));
}

/// Reports this of the holder, and replaces that.
fn lose_a_holder(scene: &mut Scene, task: Suspect, reports: &[Incident]) {
    let (epoch, store) = (scene.status().ranks[0].epoch, std::sync::Arc::new(scene.metadata.clone()));
    for &what in reports {
        let running = Running { rank: 0, epoch, task, serial: 0 };
        quarantine::report(store.clone(), running, what).now_or_never().unwrap();
    }
    scene.fail_over(0);
    scene.heal();
    scene.run_for(seconds(1));
}

/// Kills and stalls from outside can meet the same harmless change again and again, since each successor runs it at once.
#[test]
fn a_change_in_which_holders_were_killed_or_stalled_is_put_off_and_never_refused() {
    let suspects: [fn(u64) -> Suspect; 2] = [
        |session| Suspect::One(OneRequest::Change { session, id: 0 }),
        |session| Suspect::Requests { session, uid: 0, kind: TaskName("changes to", Some(Handle::ROOT.ino)) },
    ];
    for suspect in suspects {
        for (holders, pause) in [(1, 0), (2, 10), (3, 20), (4, 40)] {
            let mut scene = Scene::new(1, 1);
            let task = suspect(session_of(&mut scene, B));
            (0..holders).for_each(|_| lose_a_holder(&mut scene, task, &[Incident::Stall]));
            let call = scene.begin(B, create(Handle::ROOT, "harmless"));
            scene.promptly(A, create(Handle::ROOT, "beside it"), seconds(1));
            if pause > 0 {
                scene.stays_blocked(call, seconds(pause - 5));
                let waits = status(&scene, 0).waiting_for.concat();
                assert!(
                    waits.contains(&format!("{holders} holders have stalled or died in {task}")),
                    "{waits}"
                );
            }
            // The pause is counted on the holder's clock, which may be slow.
            scene.run_for(rankfs_proto::time::outwait(seconds(pause)) - seconds(pause) + seconds(5));
            assert!(
                matches!(scene.history.records[call].outcome(), Some(Outcome::Node(_))),
                "{holders}: {task}"
            );
            let RankStatus { waiting_for, set_aside, .. } = status(&scene, 0);
            assert_eq!([waiting_for, set_aside].concat(), [""; 0]);
        }
    }
}

#[test]
fn stalls_that_have_ended_are_held_against_no_task() {
    let mut scene = Scene::new(1, 1);
    let task = TaskName("the balancer", None).into();
    (0..3).for_each(|_| lose_a_holder(&mut scene, task, &[Incident::Stall, Incident::Recovery]));
    assert_eq!(status(&scene, 0).set_aside, [""; 0]);
    (0..2).for_each(|_| lose_a_holder(&mut scene, task, &[Incident::Stall]));
    assert_eq!(status(&scene, 0).set_aside, ["the balancer"]);
}

#[test]
fn an_early_reply_is_not_lost_for_a_later_change_in_which_two_holders_stuck() {
    let mut scene = Scene::new(1, 1);
    let (own, session) = (scene.own_dir(B, 0), session_of(&mut scene, B));
    [1, 2].into_iter().for_each(|epoch| accuse(&scene, session, ("changes to", own), epoch));
    scene.by(B).change(create(own, "first"));
    scene.stall_journal(0);
    let made = scene.early(B, create(own, "f"));
    let holder = scene.server(0);
    scene.inflict(Fault::PowerCut(holder));
    scene.await_successor(0, holder);
    scene.run_for(seconds(10));
    assert!(!scene.is_lost(made) && scene.exists(A, own, "f"));
}
