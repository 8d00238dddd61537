//! Changes across ranks whose participant answers before its records are durable, and then loses them.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{Handle, Kind};
use rankfs_sim::{
    cluster::{Fault, Shape},
    dice::{millis, seconds},
    promise,
};

use crate::scene::*;

struct Staged {
    scene: Scene,
    reference: Handle,
}

/// Rank 1 has coordinated two links, two unlinks and two renames, and rank 0's journal has only the first of each.
fn change_past_a_stalled_participant() -> Staged {
    let mut scene = Scene::with(Shape { witnesses: 1, ..Shape::new(2, 2) }, 0);
    scene.run_for(seconds(1));
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let [reference, input] = ["reference", "input"].map(|name| scene.by(C).make(d0, name, Kind::File));
    for round in ["a", "b"] {
        scene.by(A).change(link(input, d1, &format!("input {round}")));
        scene.by(A).make(d1, round, Kind::File);
    }
    for round in ["a", "b"] {
        scene.run_for(millis(100));
        if round == "b" {
            scene.stall_journal(0);
        }
        let changes = [
            link(reference, d1, &format!("reference {round}")),
            unlink(d1, &format!("input {round}")),
            rename((d1, round), (d0, round)),
        ];
        changes.into_iter().for_each(|change| _ = scene.promptly(A, change, millis(100)));
    }
    Staged { scene, reference }
}

fn lose_the_participant_and_its_witness(scene: &mut Scene) {
    for witness in scene.witnesses_of(scene.server(0)) {
        scene.inflict(Fault::Kill(witness));
    }
    scene.kill(0);
}

fn shows_every_change(Staged { mut scene, reference }: Staged) {
    let (d0, links) = (scene.dirs[0], scene.by(B).read(Read::GetAttr { node: reference }));
    promise!(matches!(&links, Ok(Value::Attr(attr)) if attr.counts.links == 3), "a link was lost: {links:?}");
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
    scene.lift(apart);
    shows_every_change(staged);
}

#[test]
fn only_the_directories_of_lost_shares_wait_for_their_coordinator() {
    lose_the_shares_and_the_coordinator();
}
