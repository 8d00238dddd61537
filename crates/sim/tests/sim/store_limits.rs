//! The store refuses large objects, hangs on single ones, and may give back older copies.

use rankfs_proto::control::Action;
use rankfs_sim::{
    cluster::{Fault, Shape},
    dice::seconds,
    world::Objects,
};

use crate::scene::*;

pub fn write_while_no_segment_can_be_made() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let stall = scene.inflict(Fault::StoreStall(Objects::NewSegments));
    let made: Vec<_> = (0..200).map(|number| scene.begin(A, create(dir, &format!("f{number}")))).collect();
    scene.run_for(seconds(15));
    scene.kill(0);
    scene.run_for(seconds(5));
    scene.lift(stall);
    made.into_iter().for_each(|call| _ = scene.finish(call));
    scene.end();
}

#[test]
fn a_journal_that_cannot_roll_over_waits_and_a_successor_goes_on() {
    write_while_no_segment_can_be_made();
}

#[test]
fn a_next_segment_that_hangs_holds_nobody_up() {
    let mut scene = Scene::new(1, 1);
    let (dir, spare) = (scene.dirs[0], scene.objects("rank.0.journal").pop().unwrap());
    let (stem, number) = spare.rsplit_once('.').unwrap();
    let later = format!("{stem}.{:08}", number.parse::<u32>().unwrap() + 2);
    scene.inflict(Fault::StoreStall(Objects::only(&later)));
    (0..100).for_each(|number| scene.promptly(A, create(dir, &format!("f{number}")), seconds(1)));
    assert!(scene.objects("rank.0.journal")[0] > later);
    scene.end();
}

#[test]
fn an_older_segment_or_manifest_stops_the_rank_until_the_latest_is_restored() {
    for kind in ["journal", "manifest"] {
        let mut shape = Shape::new(1, 0);
        shape.tuning.hold_checkpoints = true;
        let mut scene = Scene::with(shape, 0);
        let (dir, mut objects) = (scene.dirs[0], scene.objects(&format!("rank.0.{kind}")));
        let object = objects.pop().unwrap();
        let copy = scene.copy_of(&object).unwrap();
        (0..30).for_each(|number| _ = scene.by(A).change(create(dir, &format!("f{number}"))));
        scene.run_for(seconds(1));
        let (killed, readers) = (scene.kill(0), scene.servers.clone());
        let older = scene.inflict(Fault::Older { object: object.clone(), copy, readers });
        scene.lift(killed);
        let read = scene.begin_lookup(C, dir, "f29");
        scene.stays_blocked(read, seconds(10));
        assert!(scene.situation().contains(&object), "nobody says where: {}", scene.situation());
        scene.lift(older);
        let epoch = scene.epoch(0);
        scene.order(Action::Fail { rank: 0, epoch });
        assert!(scene.answer(read).is_ok());
        scene.end();
    }
}
