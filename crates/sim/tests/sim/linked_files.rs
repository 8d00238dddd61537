//! The counts of a file with several names are cached while they rest.

use rankfs_client::machine::Read;
use rankfs_proto::{Caller, Handle, Kind};
use rankfs_sim::dice::{millis, seconds};

use crate::scene::*;

/// It is called `f` in a directory of its own on rank 0, and `a` and `b` in `others`. `A` has its counts cached.
fn cached_file(scene: &mut Scene, others: Handle) -> Handle {
    let home = scene.own_dir(C, 0);
    let node = scene.by(C).make(home, "f", Kind::File);
    for name in ["a", "b"] {
        scene.by(C).change(link(node, others, name));
    }
    scene.run_for(seconds(3));
    for _ in 0..3 {
        scene.by(A).read(Read::GetAttr { node }).unwrap();
        scene.run_for(millis(20));
    }
    assert!(is_cached(scene, node));
    node
}

fn is_cached(scene: &mut Scene, node: Handle) -> bool {
    scene.peek(A, &Caller::root(), &Read::GetAttr { node }).is_some()
}

pub fn change_cached_counts() {
    for (rank, takeover, links) in (0..8).map(|bits| (bits & 1, bits & 2 > 0, bits & 4 > 0)) {
        let mut scene = Scene::new(2, 1);
        let others = scene.dirs[rank];
        let file = cached_file(&mut scene, others);
        if takeover {
            scene.fail_over(0);
        }
        scene.by(B).change(if links { link(file, others, "c") } else { unlink(others, "a") });
        // The judge checks the answer.
        scene.by(A).read(Read::GetAttr { node: file }).unwrap();
        scene.end();
    }
}

#[test]
fn a_link_or_an_unlink_from_any_rank_takes_them_back() {
    change_cached_counts();
}

#[test]
fn a_successor_keeps_a_link_waiting_for_an_absent_client_that_has_them() {
    let mut scene = Scene::new(1, 1);
    let others = scene.dirs[0];
    let file = cached_file(&mut scene, others);
    let away = scene.cut_off(A);
    scene.fail_over(0);
    let linking = scene.begin(B, link(file, others, "c"));
    scene.stays_blocked(linking, millis(800));
    scene.finish(linking);
    assert!(!is_cached(&mut scene, file));
    scene.lift(away);
    scene.end();
}

#[test]
fn those_that_keep_changing_are_not_leased() {
    let mut scene = Scene::new(1, 0);
    let others = scene.dirs[0];
    let node = cached_file(&mut scene, others);
    for name in ["c", "d", "e", "f", "g", "h"] {
        scene.by(B).change(link(node, others, name));
        scene.run_for(millis(700));
        scene.by(A).read(Read::GetAttr { node }).unwrap();
        assert!(!is_cached(&mut scene, node));
    }
    scene.end();
}
