//! A file that every job links. Nobody waits for another's link to become durable.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{Caller, Handle, Kind};
use rankfs_sim::{
    cluster::{Fault, FaultId, Shape},
    dice::{millis, seconds},
    promise,
    world::Objects,
};

use crate::scene::*;

/// It is on rank 0, has three names there, and has rested.
fn popular_file() -> (Scene, Handle) {
    let mut scene = Scene::with(Shape { witnesses: 1, ..Shape::new(2, 2) }, 0);
    let dir = scene.dirs[0];
    let file = scene.by(C).make(dir, "reference", Kind::File);
    for (client, name) in [(A, "a"), (B, "b")] {
        scene.by(client).change(link(file, dir, name));
    }
    scene.run_for(seconds(5));
    (scene, file)
}

/// The fences keep the holder's lease.
fn stall(scene: &mut Scene) -> FaultId {
    let holder = scene.server(0);
    scene.inflict(Fault::StoreStall(Objects::JournalsFrom(holder)))
}

/// None if the reader waits.
fn links_at_once(scene: &mut Scene, node: Handle) -> Option<u32> {
    let stat = scene.begin_read(A, Read::GetAttr { node });
    scene.run_for(millis(50));
    match scene.history.records[stat].result()? {
        Ok(Value::Attr(attr)) => Some(attr.counts.links),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_reader_comes_before_links_that_nobody_has_been_told_of_and_caches_nothing() {
    let (mut scene, file) = popular_file();
    let dir = scene.dirs[0];
    (0..3).for_each(|_| assert_eq!(links_at_once(&mut scene, file), Some(3)));
    let stalled = stall(&mut scene);
    let links = ["c", "d"].map(|name| scene.begin(C, link(file, dir, name)));
    scene.stays_blocked(links[0], millis(50));
    assert_eq!(links_at_once(&mut scene, file), Some(3));
    assert!(scene.peek(A, &Caller::root(), &Read::GetAttr { node: file }).is_none());
    let by_new_name = scene.begin_lookup(B, dir, "d");
    scene.stays_blocked(by_new_name, millis(50));
    scene.lift(stalled);
    assert!(matches!(scene.answer(by_new_name), Ok(Value::Attr(attr)) if attr.counts.links == 5));
    assert_eq!(links_at_once(&mut scene, file), Some(5));
    scene.end();
}

pub fn read_after_an_early_link() {
    let (mut scene, file) = popular_file();
    let dir = scene.dirs[0];
    for name in ["for", "the", "intent"] {
        scene.by(C).change(create(dir, name));
    }
    let stalled = stall(&mut scene);
    scene.early(C, link(file, dir, "early"));
    let late = scene.begin(B, link(file, dir, "late"));
    scene.stays_blocked(late, millis(50));
    promise!(links_at_once(&mut scene, file).is_none(), "a reader missed a link that had been answered");
    scene.lift(stalled);
    scene.end();
}

#[test]
fn a_reader_waits_for_a_link_that_has_been_answered_early() {
    read_after_an_early_link();
}

#[test]
fn a_vote_is_early_amid_other_links_and_unlinks_and_its_share_outlives_the_witness() {
    let (mut scene, file) = popular_file();
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    for name in ["for", "the", "intent"] {
        scene.by(A).change(link(file, d1, name));
    }
    stall(&mut scene);
    let local = [scene.begin(B, link(file, d0, "c")), scene.begin(B, unlink(d0, "b"))];
    scene.stays_blocked(local[1], millis(50));
    let across = [scene.begin(A, link(file, d1, "new")), scene.begin(A, unlink(d1, "intent"))];
    scene.stays_blocked(across[0], millis(100));
    let stat = scene.begin_lookup(C, d1, "new");
    scene.stays_blocked(stat, millis(50));
    // Rank 1 has decided, or it would give these up once it has lost rank 0.
    assert_eq!(scene.open_transactions(1), Some(2));
    assert_eq!(scene.prepared(0), 0, "the votes were not early");

    for witness in scene.witnesses_of(scene.server(0)) {
        scene.inflict(Fault::Kill(witness));
    }
    scene.kill(0);
    local.into_iter().chain(across).for_each(|call| _ = scene.finish(call));
    assert_eq!(links_at_once(&mut scene, file), Some(6));
    scene.end();
}
