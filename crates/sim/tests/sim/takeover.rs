//! Crashes in the middle of checkpoints and of recovery itself, and stores that misbehave.

use futures::FutureExt;
use rankfs_database::Tuning;
use rankfs_proto::control::{Action, Phase};
use rankfs_sim::{
    check::wire::CueKind,
    cluster::{Fault, Shape, Ways},
    dice::{millis, seconds},
    world::{STORE, Weather},
};
use rankfs_store::Store;

use crate::scene::*;

#[test]
fn a_crash_after_any_write_of_a_checkpoint_loses_nothing() {
    at_every_step(20, |step| {
        let mut scene = Scene::new(1, 1);
        let own = scene.own_dir(A, 0);
        for number in 0..60 {
            scene.begin(A, create(own, &format!("f{number}")));
        }
        let (holder, start) = (scene.server(0), scene.now());
        let reached = scene.run_to_step(
            step,
            |cue| (cue.from, cue.to) == (holder, STORE),
            |cluster| cluster.now() - start > millis(150),
        );
        scene.fail_over(0);
        scene.end();
        reached
    });
}

/// A step is a change of phase, a write to the store, or a message that bears on the recovery.
#[test]
fn three_successors_in_a_row_may_die_at_any_step_of_recovery() {
    let mut phases = std::collections::BTreeSet::new();
    let mut script = |step, in_doubt: bool| {
        let mut scene = Scene::new(2, 4);
        let (own, (d0, d1)) = (scene.own_dir(A, 0), (scene.dirs[0], scene.dirs[1]));
        scene.by(B).change(create(d1, "f"));
        scene.by(A).change(create(own, "first"));
        scene.exists(C, d0, "opens the session");
        let published = scene.begin(B, rename((d1, "f"), (d0, "f")));
        let holder = scene.server(0);
        // With nothing to resolve, and a client that comes late, the later phases are the ones that last.
        scene.expect("rank 0 prepares", seconds(1), |cluster| cluster.prepared(0) > 0 || !in_doubt);
        if in_doubt {
            assert!(scene.run_to_step(
                0,
                |cue| cue.kind == CueKind::PeerSends && cue.from == holder,
                |_| false
            ));
        }
        scene.stall_journal(0);
        let unsafe_change = scene.early(A, rename((own, "first"), (own, "second")));
        let (latecomer, servers) = (scene.clients[C], scene.servers.clone());
        scene.kill(0);
        let mut reached = false;
        for _ in 0..3 {
            let (epoch, late) = (scene.epoch(0), scene.block(latecomer, &servers));
            scene.expect("a successor", seconds(10), |cluster| {
                cluster.epoch(0) > epoch && cluster.phase(0).is_some()
            });
            let successor = scene.server(0);
            if !in_doubt {
                scene.expect("reconnect", seconds(1), |cluster| cluster.phase(0) >= Some(Phase::Reconnect));
            }
            scene.lift(late);
            reached |= scene.run_to_step(
                step,
                |cue| cue.from == successor || cue.to == successor,
                |cluster| cluster.phase(0) == Some(Phase::Active) && cluster.history.unfinished().is_empty(),
            );
            phases.extend(scene.phase(0));
            scene.kill(0);
        }
        scene.finish(unsafe_change);
        scene.finish(published);
        assert!(scene.exists(C, own, "second") && scene.exists(C, d0, "f"));
        scene.end();
        reached
    };
    for in_doubt in [true, false] {
        at_every_step(10, |step| script(step, in_doubt));
    }
    assert_eq!(phases.len(), 6, "only {phases:?}");
}

#[test]
fn killing_every_process_at_once_loses_nothing() {
    let mut scene = Scene::new(2, 1);
    let own = scene.own_dir(A, 1);
    let made = scene.early(A, create(own, "f"));
    for node in [scene.servers.clone(), scene.monitors.clone()].concat() {
        scene.inflict(Fault::Kill(node));
    }
    scene.run_for(seconds(2));
    scene.heal();
    scene.finish(made);
    assert!(scene.exists(B, own, "f"));
    scene.end();
}

#[test]
fn a_standby_that_the_journal_was_trimmed_past_can_still_take_over() {
    let mut scene = Scene::new(1, 1);
    let (dir, holder) = (scene.dirs[0], scene.server(0));
    scene.run_for(seconds(1));
    let standby = *scene.servers.iter().find(|&&server| server != holder).unwrap();
    let paused = scene.inflict(Fault::Pause(standby));
    scene.by(A).change(create(dir, "f"));
    scene.churn(A, dir);
    scene.lift(paused);
    scene.fail_over(0);
    assert!(scene.exists(B, dir, "f"));
    scene.end();
}

/// Such an append can land after its retry, after later ones, or after its sender has been replaced.
#[test]
fn appends_of_unknown_outcome_leave_no_hole_and_no_repeat() {
    for seed in 0..5 {
        let weather = Weather { store_unknown: 0.15, ..Weather::FAIR };
        let mut scene = Scene::with(Shape { weather, ..Shape::new(1, 3) }, seed);
        let dir = scene.dirs[0];
        for _ in 0..3 {
            scene.churn(A, dir);
            scene.fail_over(0);
        }
        scene.end();
    }
}

#[test]
fn damage_to_a_safe_record_stops_the_rank_until_it_is_repaired() {
    let mut scene = Scene::with(Shape { tuning: Tuning::default(), ..Shape::new(1, 0) }, 0);
    let dir = scene.dirs[0];
    scene.by(A).change(create(dir, "f"));
    scene.run_for(seconds(1));
    let journal = scene.metadata.list("rank.0.journal").now_or_never().unwrap().unwrap().remove(0);
    let (killed, readers) = (scene.kill(0), scene.servers.clone());
    let rot = scene.inflict(Fault::Rot { object: journal.clone(), readers });
    scene.lift(killed);
    let read = scene.begin_lookup(C, dir, "f");
    scene.stays_blocked(read, seconds(10));
    assert!(scene.situation().contains(&journal), "nobody says where: {}", scene.situation());
    scene.lift(rot);
    let epoch = scene.epoch(0);
    scene.order(Action::Fail { rank: 0, epoch });
    assert!(scene.answer(read).is_ok());
    scene.end();
}

#[test]
fn a_store_that_is_paused_or_full_for_a_minute_evicts_and_deposes_nobody() {
    for fault in [Fault::StorePause(Ways::Both), Fault::StoreFull] {
        let mut scene = Scene::new(2, 1);
        let (own, dir) = (scene.own_dir(A, 0), scene.dirs[1]);
        scene.inflict(fault);
        scene.early(A, create(own, "f"));
        let waiting = scene.begin(B, create(dir, "f"));
        scene.stays_blocked(waiting, seconds(60));
        scene.heal();
        scene.finish(waiting);
        assert_eq!((scene.epoch(0), scene.epoch(1)), (1, 1));
        scene.end();
    }
}
