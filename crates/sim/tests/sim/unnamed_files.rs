//! A file that is made without a name lasts while it is open, can be given one, and is purged if it gets none.

use rankfs_client::machine::Read;
use rankfs_proto::{
    Caller, Errno, Handle, Name,
    control::Action,
    ops::{Change, NewNode, Outcome},
};
use rankfs_sim::{
    cluster::Shape,
    dice::{Dice, millis, seconds},
};

use crate::{handles, scene::*};

fn unnamed(scene: &mut Scene, dir: Handle) -> Handle {
    let call = scene.begin(B, Change::Make { dir, name: Name::default(), node: NewNode::unnamed(0o644) });
    scene.finish(call);
    let file = scene.made(call);
    let open = scene.begin_open_by_core(B, Caller::root(), file);
    scene.finish(open);
    scene.opened(open).expect("it has just been made")
}

#[test]
fn it_gets_its_name_or_is_purged_whatever_happens_meanwhile() {
    for seed in 0..40 {
        let (mut scene, mut dice) = (Scene::with(Shape::new(3, 3), seed), Dice::new(seed));
        let (dirs, own) = (scene.dirs.clone(), scene.own_dir(B, 1));
        let (file, to) = (unnamed(&mut scene, own), dice.one_of(&[own, dirs[1], dirs[2]]));
        match seed % 4 {
            0 => scene.fail_over(1),
            1 => handles::retire(&mut scene, 1, 0),
            2 => _ = scene.by(C).change(Change::Move { dir: own, to: 2, pinned: true }),
            _ => {}
        }
        scene.run_for(dice.any_scale(millis(1), seconds(40)));
        let is_named = dice.chance(0.7);
        if is_named {
            assert!(matches!(scene.by(B).change(link(file, to, "f")), Outcome::Node(_)), "{seed}");
        }
        scene.close(B, file.ino);
        scene.run_for(seconds(60));
        assert_eq!(scene.by(C).read(Read::GetAttr { node: file }).is_ok(), is_named, "{seed}");
        scene.end();
    }
}

#[test]
fn it_cannot_come_back_once_it_has_lost_its_name() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let file = unnamed(&mut scene, dir);
    scene.by(B).change(link(file, dir, "f"));
    scene.by(A).change(unlink(dir, "f"));
    let again = scene.begin(B, link(file, dir, "g"));
    assert_eq!(scene.finish(again), Some(Outcome::Error(Errno::NotFound)));
    scene.end();
}

/// `A` and `B` answer the census that its making calls for, and only then does `A` open it.
pub fn opened_after_its_first_census() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    [A, C].into_iter().for_each(|client| _ = scene.exists(client, Handle::ROOT, "opens the session"));
    let slow = scene.cut_off(C);
    let file = unnamed(&mut scene, dir);
    scene.by(B).change(link(file, dir, "f"));
    scene.close(B, file.ino);
    scene.run_for(seconds(10));
    scene.by(A).lookup(dir, "f");
    let file = scene.by(A).open(file);
    scene.by(B).change(unlink(dir, "f"));
    scene.lift(slow);
    handles::stays_open(scene, file);
}

#[test]
fn the_census_for_its_making_does_not_count_for_its_removal() {
    opened_after_its_first_census();
}

/// `B` has no session with the heir, whose censuses pass while it is away.
#[test]
fn it_outlasts_a_long_drain_to_a_rank_that_its_client_does_not_use() {
    let mut scene = Scene::new(3, 0);
    let dir = scene.dirs[1];
    let file = unnamed(&mut scene, dir);
    let away = scene.cut_off(B);
    scene.order(Action::Drain { rank: 1, heir: 2 });
    scene.run_for(seconds(25));
    scene.lift(away);
    scene.expect("the rank retires", seconds(30), |cluster| !cluster.live_ranks().contains(&1));
    scene.run_for(seconds(25));
    scene.promptly(B, link(file, dir, "result"), seconds(5));
    scene.end();
}

/// Its maker is still in `open`, and cannot claim a file of which it has not heard.
#[test]
fn a_file_that_is_removed_before_its_maker_has_heard_of_it_can_still_be_opened() {
    for (moves_to, fails_over) in [(0, false), (1, false), (0, true)] {
        let mut scene = Scene::new(2, 1);
        let (dir, elsewhere) = (scene.dirs[0], scene.dirs[moves_to]);
        scene.exists(A, dir, "opens the session");
        let (node, holder) = (scene.clients[A], scene.server(0));
        let deaf = scene.block(holder, &[node]);
        let call = scene.begin(A, create(dir, "f"));
        scene.run_for(seconds(2));
        let cut = scene.cut_from_servers(&[A]);
        assert_eq!(scene.by(B).change(rename((dir, "f"), (elsewhere, "g"))), Outcome::Done);
        scene.by(B).change(unlink(elsewhere, "g"));
        if fails_over {
            scene.fail_over(0);
        }
        scene.run_for(seconds(25));
        [deaf, cut].into_iter().for_each(|fault| scene.lift(fault));
        scene.finish(call);
        scene.run_for(millis(500));
        let file = scene.made(call);
        let open = scene.begin_open_by_core(A, Caller::root(), file);
        scene.finish(open);
        assert!(scene.opened(open).is_some(), "it went to rank {moves_to}; a takeover: {fails_over}");

        scene.close(A, file.ino);
        scene.run_for(seconds(60));
        assert!(scene.by(C).read(Read::GetAttr { node: file }).is_err(), "it is never purged");
        scene.end();
    }
}
