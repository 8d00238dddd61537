//! Changes across ranks whose participant answers before its records are durable, and then loses them.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{Handle, Kind};
use rankfs_sim::{
    cluster::{Fault, Shape},
    dice::{millis, seconds},
    promise,
    world::Objects,
};

use crate::scene::*;

struct Staged {
    scene: Scene,
    reference: Handle,
    popular: Handle,
}

/// It can still read its tables.
fn stall_the_participant(scene: &mut Scene) {
    let holder = scene.server(0);
    scene.inflict(Fault::StoreStall(Objects::JournalsFrom(holder)));
}

/// Rank 1 has coordinated two links, two unlinks and two renames, and rank 0's journal has only the first of each.
fn change_past_a_stalled_participant() -> Staged {
    let mut scene = Scene::with(Shape { witnesses: 1, ..Shape::new(2, 2) }, 0);
    scene.run_for(seconds(1));
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let [first, reference, popular] =
        ["first", "reference", "popular"].map(|name| scene.by(C).make(d0, name, Kind::File));
    for round in ["a", "b"] {
        let input = scene.by(C).make(d0, &format!("input {round}"), Kind::File);
        scene.by(A).change(link(input, d1, &format!("input {round}")));
        scene.by(A).change(link(popular, d1, &format!("popular {round}")));
        scene.by(A).make(d1, round, Kind::File);
    }
    for round in ["a", "b"] {
        scene.run_for(millis(100));
        if round == "b" {
            stall_the_participant(&mut scene);
        }
        let changes = [
            link(if round == "a" { first } else { reference }, d1, &format!("reference {round}")),
            unlink(d1, &format!("input {round}")),
            rename((d1, round), (d0, round)),
        ];
        changes.into_iter().for_each(|change| scene.promptly(A, change, millis(100)));
    }
    Staged { scene, reference, popular }
}

fn lose_the_participant_and_its_witness(scene: &mut Scene) {
    for witness in scene.witnesses_of(scene.server(0)) {
        scene.inflict(Fault::Kill(witness));
    }
    scene.kill(0);
}

fn shows_every_change(Staged { mut scene, reference, .. }: Staged) {
    let (d0, links) = (scene.dirs[0], scene.by(B).read(Read::GetAttr { node: reference }));
    promise!(matches!(&links, Ok(Value::Attr(attr)) if attr.counts.links == 2), "a link was lost: {links:?}");
    promise!(scene.exists(B, d0, "b"), "a renamed file was lost");
    scene.end();
}

#[test]
fn a_successor_finds_the_shares_at_the_witness() {
    let mut staged = change_past_a_stalled_participant();
    staged.scene.fail_over(0);
    shows_every_change(staged);
}

pub fn lose_the_shares() {
    let mut staged = change_past_a_stalled_participant();
    lose_the_participant_and_its_witness(&mut staged.scene);
    shows_every_change(staged);
}

#[test]
fn the_coordinator_replays_the_shares_that_no_witness_has_kept() {
    lose_the_shares();
}

pub fn lose_the_shares_and_the_coordinator() {
    let mut staged = change_past_a_stalled_participant();
    let scene = &mut staged.scene;
    let (coordinator, others) = (scene.server(1), scene.servers.clone());
    let apart = scene.block(coordinator, &others);
    lose_the_participant_and_its_witness(scene);
    let (d0, node) = (scene.dirs[0], staged.reference);
    let reads = [scene.begin_lookup(B, d0, "b"), scene.begin_read(B, Read::GetAttr { node })];
    scene.promptly(C, create(Handle::ROOT, "elsewhere"), seconds(4));
    promise!(
        reads.iter().all(|&read| scene.history.records[read].reply.is_none()),
        "a read missed a lost share"
    );
    let stat = scene.begin_read(B, Read::GetAttr { node: staged.popular });
    scene.expect("a popular file can be read", millis(500), |cluster| {
        cluster.history.records[stat].is_finished()
    });
    scene.lift(apart);
    shows_every_change(staged);
}

#[test]
fn only_the_directories_of_lost_shares_wait_for_their_coordinator() {
    lose_the_shares_and_the_coordinator();
}

#[test]
fn a_lost_link_to_a_popular_file_holds_up_changes_and_none_of_its_readers() {
    let Staged { mut scene, popular, .. } = change_past_a_stalled_participant();
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    scene.heal();
    scene.run_for(seconds(4));
    scene.by(A).change(link(popular, d1, "for the intent"));
    stall_the_participant(&mut scene);
    let lost = scene.begin(A, link(popular, d1, "lost"));
    scene.stays_blocked(lost, millis(100));
    assert_eq!(scene.open_transactions(1), Some(1), "the vote was not early");

    let (coordinator, others) = (scene.server(1), scene.servers.clone());
    let apart = scene.block(coordinator, &others);
    lose_the_participant_and_its_witness(&mut scene);
    let (lookup, removal) = (scene.begin_lookup(B, d0, "popular"), scene.begin(C, unlink(d0, "first")));
    scene.expect("it is found", seconds(3), |cluster| cluster.history.records[lookup].is_finished());
    scene.stays_blocked(removal, millis(500));
    // The share comes back with no revoke, so these must not leave the count in a cache.
    let links = |scene: &mut Scene| match scene.by(B).read(Read::GetAttr { node: popular }) {
        Ok(Value::Attr(attr)) => attr.counts.links,
        other => panic!("{other:?}"),
    };
    for _ in 0..10 {
        scene.run_for(millis(300));
        assert_eq!(links(&mut scene), 4);
    }
    scene.lift(apart);
    scene.finish(lost);
    assert_eq!(links(&mut scene), 5);
    scene.end();
}

#[test]
fn a_scan_waits_for_the_coordinator_of_lost_shares() {
    let mut staged = change_past_a_stalled_participant();
    let scene = &mut staged.scene;
    let (coordinator, servers) = (scene.server(1), scene.servers.clone());
    let apart = scene.block(coordinator, &servers);
    lose_the_participant_and_its_witness(scene);
    let last_record = scene.begin_scan(C, 0);
    scene.stays_blocked(last_record, seconds(4));
    scene.lift(apart);
    assert!(scene.answer(last_record).is_ok());
    shows_every_change(staged);
}
