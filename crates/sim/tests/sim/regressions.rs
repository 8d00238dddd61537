//! Bugs that random runs found, each cut down to a script. journal/15 tells their stories.

use rankfs_client::machine::Call;
use rankfs_proto::{Kind, control::Action};
use rankfs_sim::dice::seconds;

use crate::scene::*;

/// Both prepare to take the last link away, and only one commits.
#[test]
fn two_changes_that_race_to_remove_one_remote_link_count_it_once() {
    at_every_step(5, |step| {
        let mut scene = Scene::new(3, 0);
        let [d0, d1, d2] = scene.dirs[..] else { unreachable!() };
        let file = scene.by(A).make(d2, "f", Kind::File);
        scene.by(A).change(link(file, d1, "f"));
        scene.by(A).change(unlink(d2, "f"));
        scene.by(B).change(create(d0, "g"));
        let first = scene.begin(B, rename((d0, "g"), (d1, "f")));
        let reached =
            scene.run_to_step(step, |_| true, |cluster| cluster.history.records[first].is_finished());
        scene.begin(A, unlink(d1, "f"));
        scene.end();
        reached
    });
}

#[test]
fn a_goodbye_that_dies_with_the_holder_is_said_again_to_its_successor() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(A, 0);
    scene.kill(0);
    let closed = scene.submit(A, Call::Close { patience: seconds(10) });
    scene.finish(closed);
    scene.promptly(B, create(own, "f"), seconds(1));
    scene.end();
}

#[test]
fn a_client_whose_rank_retired_while_it_was_away_still_learns_what_it_lost() {
    let mut scene = Scene::new(3, 1);
    let own = scene.own_dir(A, 2);
    let kept = scene.early(A, create(own, "kept"));
    scene.cut_off(A);
    let lost = scene.begin(A, create(own, "lost"));
    for (rank, heir) in [(2, 1), (1, 0)] {
        scene.order(Action::Drain { rank, heir });
        scene.expect("the rank retires", seconds(90), |cluster| !cluster.live_ranks().contains(&rank));
    }
    scene.heal();
    scene.finish(lost);
    assert!(!scene.is_lost(kept) && scene.is_lost(lost));
    scene.end();
}
