//! A change whose caller has been killed undoes nothing that came after it, and no living caller starves for that.

use rankfs_client::machine::{Call, ClientMachine, Read, Value};
use rankfs_proto::{
    Caller, Handle, Kind,
    content::{Data, Extent},
    load::Thread,
    ops::{Change, Outcome, SetAttr, Write, WriteKind},
};
use rankfs_sim::{
    check::history::{CallId, ClientId},
    cluster::{Fault, FaultId},
    dice::{Dice, millis, seconds},
    promise,
    random::Snapshotter,
};

use crate::scene::*;

const THREAD: Thread = Thread(7);

fn resize(node: Handle, size: u64) -> Change {
    Change::SetAttr { node, set: SetAttr { size: Some(size), ..SetAttr::default() } }
}

fn begin_as_job(scene: &mut Scene, client: ClientId, change: Change, must_confirm: bool) -> CallId {
    let caller = Caller { thread: THREAD, must_confirm, ..Caller::root() };
    scene.submit(client, Call::Change { caller, change, session: None })
}

/// As a mount does it. Returns once the job has gone.
fn kill(scene: &mut Scene, call: CallId) {
    scene.abandon(call);
    let (node, killed_at) = (scene.clients[A], scene.now());
    loop {
        let now = scene.world.clock(node).instant;
        if !scene.world.machine_mut::<ClientMachine>(node).unwrap().may_still_change_for(now, THREAD) {
            return assert!(scene.now() - killed_at < millis(2400), "the job stayed too long");
        }
        scene.run_for(millis(5));
    }
}

fn size_of(scene: &mut Scene, node: Handle) -> u64 {
    let Ok(Value::Attr(attr)) = scene.by(B).read(Read::GetAttr { node }) else { panic!("it is gone") };
    attr.core.size
}

fn has_succeeded(scene: &Scene, call: CallId) -> bool {
    matches!(scene.history.records[call].outcome(), Some(Outcome::Done | Outcome::Node(_)))
}

/// `d0/out` has 100 bytes, and `A` has its sessions.
fn with_an_output() -> (Scene, Handle) {
    let mut scene = Scene::new(2, 1);
    let dirs = scene.dirs.clone();
    let file = scene.by(B).make(dirs[0], "out", Kind::File);
    scene.by(B).change(resize(file, 100));
    dirs.into_iter().for_each(|dir| _ = scene.exists(A, dir, "opens the session"));
    (scene, file)
}

/// Whoever comes after it only looks, so no condition could tell.
#[test]
pub fn a_change_that_is_held_up_on_its_way_is_not_made_after_its_job_has_gone() {
    for kind in 0..3 {
        let (mut scene, file) = with_an_output();
        let (d0, d1, node, holder) = (scene.dirs[0], scene.dirs[1], scene.clients[A], scene.server(0));
        let change = [resize(file, 0), unlink(d0, "out"), rename((d0, "out"), (d1, "old"))][kind].clone();
        let cut = scene.block(node, &[holder]);
        let call = begin_as_job(&mut scene, A, change, false);
        kill(&mut scene, call);
        scene.lift(cut);
        scene.finish(call);
        let is_whole = scene.exists(B, d0, "out") && size_of(&mut scene, file) == 100;
        promise!(is_whole, "a change was made after its job had gone: {}", scene.history.describe(call));
    }
}

#[test]
fn nor_is_one_that_waits_at_its_rank_for_another_rank() {
    for has_fetched in [false, true] {
        let (mut scene, _) = with_an_output();
        let (d0, d1, servers) = (scene.dirs[0], scene.dirs[1], [0, 1].map(|rank| scene.server(rank)));
        let slow = match has_fetched {
            true => scene.inflict(Fault::StoreSlow(seconds(4))),
            false => scene.block(servers[0], &servers[1..]),
        };
        let call = begin_as_job(&mut scene, A, rename((d0, "out"), (d1, "old")), false);
        scene.run_for(millis(50));
        let away = scene.cut_off(A);
        kill(&mut scene, call);
        scene.lift(slow);
        scene.run_for(seconds(4));
        assert!(scene.exists(B, d0, "out"), "{has_fetched}");
        scene.lift(away);
        scene.finish(call);
        assert!(!has_succeeded(&scene, call), "{has_fetched}");
    }
}

#[test]
fn a_living_callers_change_is_made_however_late_it_comes() {
    let (mut scene, file) = with_an_output();
    let (d0, d1, node, holder) = (scene.dirs[0], scene.dirs[1], scene.clients[A], scene.server(0));
    let cut = scene.block(node, &[holder]);
    let call = scene.begin(A, resize(file, 1));
    scene.run_for(seconds(5));
    scene.lift(cut);
    scene.finish(call);
    assert!(has_succeeded(&scene, call));

    // By now its idea of the holder's clock is far behind.
    scene.run_for(seconds(200));
    scene.promptly(A, resize(file, 2), millis(100));

    // Every vote comes after the first deadline.
    let slow = scene.inflict(Fault::StoreSlow(seconds(3)));
    scene.promptly(A, rename((d0, "out"), (d1, "old")), seconds(30));
    scene.lift(slow);
    scene.end();
}

/// Its program goes at once, as one of the library does, and its answer is still on its way when the rerun writes.
#[test]
pub fn a_confirmation_does_not_count_once_a_later_change_has_gone_first() {
    for kind in 0..2 {
        at_every_step(1, |step| {
            let (mut scene, file) = with_an_output();
            let (dir, node, holder) = (scene.dirs[0], scene.clients[A], scene.server(0));
            let deaf = scene.block(holder, &[node]);
            let call = begin_as_job(&mut scene, A, [resize(file, 0), unlink(dir, "out")][kind].clone(), true);
            scene.run_for(millis(20));
            let mute = scene.block(node, &[holder]);
            scene.lift(deaf);
            scene.run_for(millis(100 * step as u64 + 50));
            scene.inflict(Fault::Pause(node));
            scene.by(B).change(resize(file, 200));
            scene.lift(mute);
            scene.run_for(seconds(10));
            let is_whole = scene.exists(B, dir, "out") && size_of(&mut scene, file) == 200;
            promise!(is_whole, "a change was made after its rerun's: {}", scene.history.describe(call));
            step < 8
        });
    }
}

#[test]
fn confirmed_changes_get_past_busy_writers_at_their_own_rank_and_at_another() {
    let (mut scene, file) = with_an_output();
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    scene.by(B).change(link(file, d1, "link"));
    for change in [resize(file, 0), rename((d0, "out"), (d0, "old")), unlink(d1, "link")] {
        let (call, began) = (begin_as_job(&mut scene, A, change, true), scene.now());
        while !scene.is_answered(call) {
            assert!(scene.now() - began < seconds(2), "it starves: {}", scene.history.describe(call));
            let rivals = [false, true].map(|confirms| begin_as_job(&mut scene, C, resize(file, 5), confirms));
            rivals.into_iter().for_each(|rival| _ = scene.answer(rival));
        }
        assert!(has_succeeded(&scene, call));
    }
}

/// Each of its answers is held up until another node's change has gone first.
#[test]
fn a_slow_mount_keeps_its_appender_in_place_of_holding_up_others() {
    for is_killed in [false, true] {
        let (mut scene, file) = with_an_output();
        let (node, holder) = (scene.clients[A], scene.server(0));
        scene.world.machine_mut::<ClientMachine>(node).unwrap().keep_killed_callers();
        let extents = vec![Extent { offset: 0, data: Data::Inline("line".into()) }];
        let write = Write { extents, kind: WriteKind::Append, ..Write::default() };
        // The commit goes under the name of another thread than the one that is killed.
        let caller = Caller { must_confirm: true, ..Caller::root() };
        let mut mute = scene.block(node, &[holder]);
        let call =
            scene.submit(A, Call::Change { caller, change: Change::Write { file, write }, session: None });
        for _question in 0..2 {
            let deaf = scene.block(holder, &[node]);
            scene.lift(mute);
            scene.run_for(millis(300));
            mute = scene.block(node, &[holder]);
            scene.lift(deaf);
            scene.promptly(B, resize(file, 200), seconds(1));
            scene.run_for(millis(400));
        }
        assert!(!scene.is_answered(call));
        if is_killed {
            kill(&mut scene, call);
        }
        scene.block(holder, &[node]);
        scene.lift(mute);
        scene.run_for(seconds(4));
        assert_eq!(size_of(&mut scene, file), if is_killed { 200 } else { 204 });
    }
}

/// A program of the library, or a mount, that has its session.
fn add_mortal_client(scene: &mut Scene, file: Handle, is_mount: bool) -> ClientId {
    let client = scene.add_library_client();
    if is_mount {
        let node = scene.clients[client];
        scene.world.machine_mut::<ClientMachine>(node).unwrap().keep_killed_callers();
    }
    scene.promptly(client, resize(file, 100), seconds(5));
    client
}

/// What another node finds of `d0/out`: its name, its size and its mode.
fn look(scene: &mut Scene, file: Handle) -> (bool, Option<(u64, u16)>) {
    let attr = match scene.by(B).read(Read::GetAttr { node: file }) {
        Ok(Value::Attr(attr)) => Some((attr.core.size, attr.core.mode)),
        _ => None,
    };
    (scene.exists(B, scene.dirs[0], "out"), attr)
}

/// For a client whose messages are held up. Another looks at the file meanwhile, so the rank will have to ask.
fn begin_to_be_asked(scene: &mut Scene, client: ClientId, file: Handle, change: Change) -> CallId {
    let call = scene.begin(client, change);
    scene.by(C).read(Read::GetAttr { node: file }).expect("it is there");
    call
}

/// Lets a client's held messages reach the rank, and the rank's question come back. Returns what holds the answer up.
fn let_it_answer(scene: &mut Scene, client: ClientId, mute: FaultId) -> FaultId {
    let (node, holder) = (scene.clients[client], scene.server(0));
    let deaf = scene.block(holder, &[node]);
    scene.lift(mute);
    scene.run_for(millis(300));
    let mute = scene.block(node, &[holder]);
    scene.lift(deaf);
    scene.run_for(millis(300));
    mute
}

/// The client is killed while its request is on the way, or else its latest answer to the rank.
fn kill_client_after(answers: usize, is_mount: bool, kind: usize) {
    kill_client_and(answers, is_mount, kind, |_, _| ());
}

/// `keep` returns once the job has gone.
fn kill_client_and(answers: usize, is_mount: bool, kind: usize, keep: impl Fn(&mut Scene, ClientId)) {
    let (mut scene, file) = with_an_output();
    let (client, dir) = (add_mortal_client(&mut scene, file, is_mount), scene.dirs[0]);
    let (node, holder) = (scene.clients[client], scene.server(0));
    let mut mute = scene.block(node, &[holder]);
    let change = [resize(file, 0), unlink(dir, "out"), chmod(file, 0)][kind].clone();
    let call = match answers {
        0 => scene.begin(client, change),
        _ => begin_to_be_asked(&mut scene, client, file, change),
    };
    for answer in 0..answers {
        if answer > 0 {
            look(&mut scene, file);
        }
        mute = let_it_answer(&mut scene, client, mute);
    }
    scene.inflict(Fault::Pause(node));
    keep(&mut scene, client);
    let seen = look(&mut scene, file);
    assert!(matches!(seen, (true, Some((100, 1..)))), "it was not held up: {seen:?}");
    scene.lift(mute);
    scene.run_for(seconds(3));
    let is_as_seen = look(&mut scene, file) == seen;
    promise!(is_as_seen, "a killed client's change came after a look: {}", scene.history.describe(call));
}

#[test]
pub fn a_client_that_is_killed_with_its_job_changes_nothing_that_has_been_seen_since() {
    for kind in 0..3 {
        for (answers, is_mount) in [(0, false), (1, false), (2, false), (0, true), (1, true)] {
            kill_client_after(answers, is_mount, kind);
        }
    }
}

/// Neither asks for the file itself.
#[test]
fn nor_what_a_snapshot_or_a_scan_has_seen() {
    for is_scan in [false, true] {
        let (mut scene, file) = with_an_output();
        let mut snapshotter = Snapshotter::set_up(&mut scene, Dice::new(0));
        let client = add_mortal_client(&mut scene, file, false);
        let (node, holder) = (scene.clients[client], scene.server(0));
        let mute = scene.block(node, &[holder]);
        begin_to_be_asked(&mut scene, client, file, resize(file, 0));
        let mute = let_it_answer(&mut scene, client, mute);
        scene.inflict(Fault::Pause(node));
        if is_scan {
            let scan = scene.begin_scan(B, 0);
            scene.finish(scan);
        } else {
            snapshotter.burst(scene.now());
            while snapshotter.taken.is_empty() {
                scene.run_for(millis(5));
                snapshotter.poll(&mut scene);
            }
        }
        scene.lift(mute);
        scene.run_for(seconds(3));
        assert_eq!(size_of(&mut scene, file), 100, "it was a scan: {is_scan}");
    }
}

/// B2005. The second client is stopped once it has answered, so its change is made only if that answer stays good.
#[test]
fn a_change_does_not_make_the_answer_of_the_next_in_line_void() {
    let (mut scene, file) = with_an_output();
    let [second, first] = [(); 2].map(|()| add_mortal_client(&mut scene, file, false));
    (0..3).for_each(|_| scene.promptly(first, chmod(file, 0o755), seconds(5)));
    let (node, holder) = (scene.clients[first], scene.server(0));
    let (deaf, mute) = (scene.block(holder, &[node]), scene.block(node, &[holder]));
    begin_to_be_asked(&mut scene, first, file, chmod(file, 0o750));
    scene.lift(mute);
    scene.run_for(millis(10));
    let next = scene.begin(second, chmod(file, 0o700));
    scene.run_for(millis(30));
    assert!(!has_succeeded(&scene, next), "it did not have to wait behind a question");
    let stopped = scene.clients[second];
    scene.inflict(Fault::Pause(stopped));
    scene.lift(deaf);
    scene.run_for(seconds(3));
    assert_eq!(look(&mut scene, file), (true, Some((100, 0o700))));
}

/// It was asked again under its locks, for twice as long at each of the snapshot's attempts.
#[test]
fn a_snapshot_does_not_prolong_the_wait_for_a_paused_programs_rename_across_ranks() {
    let (mut scene, file) = with_an_output();
    let mut snapshotter = Snapshotter::set_up(&mut scene, Dice::new(0));
    let (client, d0, d1) = (add_mortal_client(&mut scene, file, false), scene.dirs[0], scene.dirs[1]);
    scene.promptly(client, create(d1, "opens the session"), seconds(5));
    scene.run_for(seconds(2));
    let (node, servers) = (scene.clients[client], [0, 1].map(|rank| scene.server(rank)));
    servers.into_iter().for_each(|server| _ = scene.block(server, &[node]));
    scene.begin(client, rename((d0, "out"), (d1, "old")));
    scene.run_for(millis(60));
    let began = scene.now();
    snapshotter.burst(began);
    while snapshotter.taken.is_empty() {
        scene.run_for(millis(5));
        snapshotter.poll(&mut scene);
    }
    assert!(scene.now() - began < seconds(2), "it took {:?}", scene.now() - began);
}

/// A scan begins during each of its questions.
#[test]
fn scans_do_not_starve_a_slow_programs_removal() {
    let (mut scene, file) = with_an_output();
    let (client, dir) = (add_mortal_client(&mut scene, file, false), scene.dirs[0]);
    let (node, holder) = (scene.clients[client], scene.server(0));
    let mut mute = scene.block(node, &[holder]);
    let call = begin_to_be_asked(&mut scene, client, file, unlink(dir, "out"));
    for answer in 0..5 {
        mute = let_it_answer(&mut scene, client, mute);
        assert!(answer > 0 || !has_succeeded(&scene, call), "it was made with no question");
        scene.begin_scan(B, 0);
        scene.run_for(millis(20));
    }
    assert!(has_succeeded(&scene, call));
}

/// The next test is its control.
#[test]
fn a_keeper_makes_good_a_dead_mounts_promise() {
    let keep = |scene: &mut Scene, client: ClientId| {
        let node = scene.clients[client];
        let last_chance = scene.world.machine_mut::<ClientMachine>(node).unwrap().last_chance();
        while scene.world.clock(node).instant < last_chance {
            scene.run_for(millis(5));
        }
    };
    for kind in 0..3 {
        (0..3).for_each(|answers| kill_client_and(answers, true, kind, keep));
    }
}

/// A1103 is open for a mount that is killed with its keeper: its second answer promises to keep the job, so that readers need
/// not wait for a slow node.
#[test]
#[should_panic(expected = "a killed client's change came after a look")]
fn nor_does_a_mount_whose_first_answer_was_late() {
    kill_client_after(2, true, 0);
}

/// A1103 is open: a transaction's guard is its locks, and a file's count of links can be read past those.
#[test]
#[should_panic(expected = "a killed client's change came after a look")]
fn nor_does_a_removal_across_ranks_change_a_count_that_has_been_seen() {
    let (mut scene, file) = with_an_output();
    let (client, dir) = (add_mortal_client(&mut scene, file, true), scene.dirs[1]);
    for name in ["second", "third"] {
        scene.by(B).change(link(file, dir, name));
    }
    scene.promptly(client, create(dir, "opens the session"), seconds(5));
    scene.run_for(seconds(2));
    let (node, holder) = (scene.clients[client], scene.server(1));
    let deaf = scene.block(holder, &[node]);
    scene.begin(client, unlink(dir, "third"));
    scene.run_for(millis(50));
    let mute = scene.block(node, &[holder]);
    scene.lift(deaf);
    scene.run_for(millis(20));
    scene.inflict(Fault::Pause(node));
    let links = |scene: &mut Scene| match scene.by(B).read(Read::GetAttr { node: file }) {
        Ok(Value::Attr(attr)) => attr.counts.links,
        other => panic!("it gave {other:?}"),
    };
    let seen = links(&mut scene);
    scene.lift(mute);
    scene.run_for(seconds(3));
    promise!(links(&mut scene) == seen, "a killed client's change came after a look");
}

/// A1103 is open: what replaces nothing is not confirmed.
#[test]
#[should_panic(expected = "a killed client's change came after a look")]
fn nor_does_a_name_appear_that_was_seen_to_be_free() {
    let (mut scene, file) = with_an_output();
    let (client, dir) = (add_mortal_client(&mut scene, file, true), scene.dirs[0]);
    let (node, holder) = (scene.clients[client], scene.server(0));
    let mute = scene.block(node, &[holder]);
    scene.begin(client, create(dir, "new"));
    scene.inflict(Fault::Pause(node));
    assert!(!scene.exists(B, dir, "new"));
    scene.lift(mute);
    scene.run_for(seconds(3));
    promise!(!scene.exists(B, dir, "new"), "a killed client's change came after a look");
}

/// Each of its answers takes a second. A reader that never pauses would void every one.
#[test]
fn a_slow_mounts_removal_neither_starves_nor_holds_up_readers_for_long() {
    let (mut scene, file) = with_an_output();
    let (client, dir) = (add_mortal_client(&mut scene, file, true), scene.dirs[0]);
    let (node, holder) = (scene.clients[client], scene.server(0));
    let mut mute = scene.block(node, &[holder]);
    let call = begin_to_be_asked(&mut scene, client, file, unlink(dir, "out"));
    for _answer in 0..2 {
        mute = let_it_answer(&mut scene, client, mute);
        let began = scene.now();
        assert!(scene.exists(B, dir, "out") && scene.now() - began < millis(500));
    }
    scene.block(holder, &[node]);
    scene.lift(mute);
    scene.run_for(seconds(1));
    assert!(!scene.exists(B, dir, "out"), "{}", scene.history.describe(call));
}
