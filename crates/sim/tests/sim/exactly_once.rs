//! Retries, early replies and replays.

use rankfs_client::machine::Call;
use rankfs_proto::{
    Caller, Errno, Kind,
    ops::{Change, Outcome},
};
use rankfs_sim::{
    check::{history::CallId, wire::CueKind},
    cluster::{Fault, FaultId, Shape, make},
    dice::{millis, seconds},
};

use crate::scene::*;

/// Has rank 0 commit a change of `A`'s, and keeps `A` from hearing of it or reaching a successor.
fn lose_reply(scene: &mut Scene, what: Change) -> (CallId, FaultId) {
    let (dir, holder, client) = (scene.dirs[0], scene.server(0), scene.clients[A]);
    scene.exists(A, dir, "opens the session");
    scene.block(holder, &[client]);
    let call = scene.begin(A, what);
    assert!(scene.run_to_step(0, |cue| cue.kind == CueKind::SafeReply && cue.to == client, |_| false));
    (call, scene.cut_off(A))
}

pub fn retry_after_two_takeovers() {
    let mut scene = Scene::new(1, 2);
    let (dir, elsewhere) = (scene.dirs[0], scene.own_dir(C, 0));
    let (call, away) = lose_reply(&mut scene, create(dir, "f"));
    scene.fail_over(0);
    let original = scene.by(C).lookup(dir, "f").unwrap();
    scene.churn(C, elsewhere);
    scene.fail_over(0);
    scene.lift(away);
    let outcome = scene.finish(call);
    rankfs_sim::promise!(outcome == Some(Outcome::Node(original)), "the retry gave {outcome:?}");
    scene.end();
}

#[test]
fn a_retry_after_a_takeover_a_checkpoint_and_another_takeover_gets_the_original_result() {
    retry_after_two_takeovers();
}

#[test]
fn a_retry_gets_the_original_error_although_it_would_now_succeed() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    scene.by(C).change(create(dir, "f"));
    let (call, away) = lose_reply(&mut scene, create(dir, "f"));
    scene.by(C).change(unlink(dir, "f"));
    scene.fail_over(0);
    scene.lift(away);
    assert_eq!(scene.finish(call), Some(Outcome::Error(Errno::Exists)));
    scene.end();
}

#[test]
fn a_retry_gets_the_original_result_after_its_directory_has_migrated() {
    let mut scene = Scene::new(2, 1);
    let dir = scene.dirs[0];
    let (call, away) = lose_reply(&mut scene, create(dir, "f"));
    scene.by(C).change(Change::Move { dir, to: 1, pinned: true });
    scene.by(C).await_move(dir, 1);
    scene.fail_over(0);
    scene.lift(away);
    assert!(matches!(scene.finish(call), Some(Outcome::Node(_))));
    scene.end();
}

/// The duplicate comes while the original waits for another rank, or for the journal, or is done.
#[test]
fn a_request_that_is_sent_again_at_any_step_happens_once() {
    at_every_step(8, |step| {
        let mut scene = Scene::new(2, 0);
        let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
        let file = scene.by(A).make(d0, "f", Kind::File);
        let call = scene.begin(A, link(file, d1, "g"));
        let reached =
            scene.run_to_step(step, |_| true, |cluster| cluster.history.records[call].is_finished());
        let (stall, node, with) = (scene.stall_journal(0), scene.clients[A], scene.servers.clone());
        for _ in 0..2 {
            let reset = scene.inflict(Fault::Reset { node, with: with.clone() });
            scene.lift(reset);
            scene.run_for(millis(400));
        }
        scene.lift(stall);
        assert!(matches!(scene.finish(call), Some(Outcome::Node(attr)) if attr.counts.links == 2));
        scene.end();
        reached
    });
}

pub fn reveal_an_unsafe_change() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(A, 0);
    scene.exists(B, own, "opens the session");
    scene.stall_journal(0);
    let made = scene.early(A, create(own, "f"));
    let (clash, look) = (scene.begin(B, create(own, "f")), scene.begin_lookup(C, own, "f"));
    scene.run_for(millis(100));
    let node = scene.clients[A];
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);
    scene.run_for(seconds(50));
    assert!(scene.is_answered(clash) && scene.is_answered(look));
    scene.heal();
    scene.finish(made);
    rankfs_sim::promise!(scene.is_lost(made), "a change that was never stored was called safe");
    scene.end();
}

/// Had the others been told that the file exists, it would have had to survive.
#[test]
fn nobody_else_sees_a_change_that_can_still_be_lost() {
    reveal_an_unsafe_change();
}

pub fn race_a_late_replay() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(A, 0);
    scene.stall_journal(0);
    let made = scene.early(A, create(own, "f"));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    let (look, clash) = (scene.begin_lookup(C, own, "f"), scene.begin(B, create(own, "f")));
    scene.run_for(seconds(5));
    scene.lift(away);
    let (_, found, clashed) = (scene.finish(made), scene.answer(look), scene.finish(clash));
    scene.end();
    rankfs_sim::promise!(
        found.is_ok() && clashed == Some(Outcome::Error(Errno::Exists)),
        "a name whose replay was late was missed or taken: {found:?}, {clashed:?}"
    );
}

#[test]
fn nobody_misses_or_steals_a_name_whose_replay_is_late() {
    race_a_late_replay();
}

#[test]
fn a_replay_reproduces_its_early_reply_to_the_nanosecond() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(A, 0);
    scene.stall_journal(0);
    let made = scene.early(A, create(own, "f"));
    let file = scene.made(made);
    let changed = scene.early(A, chmod(file, 0o600));
    scene.servers.clone().into_iter().for_each(|server| scene.world.jump_wall_clock(server, 1000));
    scene.fail_over(0);
    assert_eq!(scene.finish(changed), scene.by(C).lookup(own, "f").map(Outcome::Node));
    scene.end();
}

#[test]
fn a_chain_of_unsafe_changes_that_ends_on_another_rank_survives_either_journal_stalling() {
    for (stalled, killed) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut scene = Scene::new(2, 2);
        let (own, d1) = (scene.own_dir(A, 0), scene.dirs[1]);
        scene.stall_journal(stalled);
        let mkdir = scene.early(A, make(own, "sub", Kind::Directory));
        let sub = scene.made(mkdir);
        scene.early(A, create(sub, "f"));
        let published = scene.begin(A, rename((sub, "f"), (d1, "f")));
        scene.stays_blocked(published, millis(100));
        scene.fail_over(killed);
        scene.heal();
        assert_eq!(scene.finish(published), Some(Outcome::Done));
        assert!(scene.exists(C, d1, "f") && !scene.exists(C, sub, "f"));
        scene.end();
    }
}

/// The history refuses any number that it has seen before.
#[test]
fn an_evicted_client_reports_exactly_what_it_lost_and_those_numbers_are_never_reused() {
    let mut scene = Scene::new(1, 1);
    let (own, holder, client) = (scene.own_dir(A, 0), scene.server(0), scene.clients[A]);
    let kept = scene.early(A, create(own, "kept"));
    let deaf = scene.inflict(Fault::Isolate {
        node: holder,
        from: vec![rankfs_sim::world::STORE],
        ways: rankfs_sim::cluster::Ways::In,
    });
    scene.run_for(millis(50));
    let lost = [scene.early(A, create(own, "lost")), scene.early(A, create(own, "lost too"))];
    let dead = scene.inflict(Fault::Death(client));
    scene.fail_over(0);
    scene.lift(deaf);
    scene.run_for(seconds(50));
    scene.lift(dead);
    scene.finish(lost[1]);
    assert_eq!([kept, lost[0], lost[1]].map(|call| scene.is_lost(call)), [false, true, true]);
    for number in 0..10 {
        let maker = scene.serving(number % 2);
        scene.by(maker).make(own, &format!("f{number}"), Kind::File);
    }
    scene.end();
}

pub fn crash_with_the_journal_stalled() {
    let mut scene = Scene::new(1, 1);
    let (own, shared) = (scene.own_dir(A, 0), scene.dirs[0]);
    scene.exists(B, shared, "opens the session");
    scene.stall_journal(0);
    let calls = [scene.begin(A, create(own, "f")), scene.begin(B, create(shared, "f"))];
    scene.run_for(millis(100));
    scene.fail_over(0);
    calls.into_iter().for_each(|call| _ = scene.finish(call));
    scene.end();
}

#[test]
fn nothing_is_called_safe_before_the_store_has_it() {
    crash_with_the_journal_stalled();
}

/// An inode number holds 16 bits of its request's id, so a session needs a new range after that many.
#[test]
fn a_full_window_of_early_replies_is_replayed_across_the_end_of_an_inode_range() {
    let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(1, 1) }, 0);
    let own = scene.own_dir(A, 0);
    for _ in 0..65 {
        let batch: Vec<_> =
            (0..1000).map(|_| scene.begin(A, Change::ReserveBlocks { rank: 0, count: 0 })).collect();
        scene.finish(batch[999]);
    }
    scene.by(A).change(create(own, "renews the grant"));
    scene.stall_journal(0);
    let calls: Vec<_> = (0..1200).map(|number| scene.begin(A, create(own, &format!("f{number}")))).collect();
    scene.run_for(millis(100));
    assert!(scene.history.records[calls[500]].was_early());
    scene.fail_over(0);
    scene.end();
}

#[test]
fn a_client_that_syncs_after_every_change_gets_early_replies_again_once_it_stops() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.own_dir(A, 0);
    let early_replies = |scene: &mut Scene| {
        scene.run_for(millis(400));
        scene.status().ranks[0].status.as_ref().expect("it serves").counters.early_replies_total
    };
    let change_and_sync = |scene: &mut Scene, numbers: std::ops::Range<u32>| {
        for number in numbers {
            scene.by(A).change(create(dir, &number.to_string()));
            let sync = scene.submit(A, Call::Sync { caller: Caller::root(), of: None });
            scene.answer(sync).unwrap();
        }
    };
    change_and_sync(&mut scene, 0..16);
    let before = early_replies(&mut scene);
    change_and_sync(&mut scene, 16..32);
    assert_eq!(early_replies(&mut scene), before);
    scene.by(A).change(create(dir, "the wrong guess"));
    scene.early(A, create(dir, "the next"));
    scene.end();
}
