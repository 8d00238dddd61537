//! A handle leads to its file for as long as that has a name or is open, wherever it goes.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Errno, Handle, Kind, Level, Name, RankId,
    control::Action,
    expiry::digest_of_path,
    level::Newest,
    ops::{Change, Expected, InPlace, Outcome, RenameMode, SetAttr},
};
use rankfs_sim::dice::seconds;

use crate::scene::*;

#[test]
fn a_handle_that_nobody_has_open_outlasts_a_rename_a_migration_and_a_drain() {
    let mut scene = Scene::new(4, 0);
    let [d0, d1, d2, _] = scene.dirs[..] else { unreachable!() };
    let file = scene.by(B).make(d1, "f", Kind::File);
    scene.by(B).change(rename((d1, "f"), (d2, "f")));
    scene.by(B).change(Change::Move { dir: d2, to: 3, pinned: true });
    scene.by(B).await_move(d2, 3);
    retire(&mut scene, 1, 0);
    scene.run_for(seconds(60));

    assert!(matches!(scene.by(C).read(Read::GetAttr { node: file }), Ok(Value::Attr(_))));
    scene.promptly(A, link(file, d0, "g"), seconds(1));
    scene.promptly(A, chmod(file, 0o600), seconds(1));
    scene.end();
}

#[test]
fn a_link_that_waits_long_still_finds_a_file_that_has_moved() {
    let mut scene = Scene::new(3, 1);
    let (from, to, other) = (scene.dirs[0], scene.dirs[1], scene.dirs[2]);
    let file = scene.by(A).make(from, "f", Kind::File);
    scene.by(A).change(create(other, "first"));
    let (client, server) = (scene.clients[A], scene.server(2));
    let block = scene.block(client, &[server]);
    let call = scene.begin(A, link(file, other, "g"));
    scene.by(B).change(rename((from, "f"), (to, "f")));
    scene.run_for(seconds(20));
    scene.lift(block);
    assert!(matches!(scene.answer(call), Ok(Value::Changed { outcome: Outcome::Node(_), .. })));
    scene.end();
}

pub fn stays_open(mut scene: Scene, file: Handle) {
    scene.run_for(seconds(30));
    scene.promptly(A, chmod(file, 0o600), seconds(1));
    scene.end();
}

/// `A` has a session with the first rank only, so no census at the second hears of the file.
#[test]
fn an_open_file_can_be_followed_through_two_moves() {
    let mut scene = Scene::new(3, 0);
    let [d0, d1, d2] = scene.dirs[..] else { unreachable!() };
    let file = scene.by(B).make(d0, "f", Kind::File);
    let file = scene.by(A).open(file);
    scene.by(B).change(rename((d0, "f"), (d1, "f")));
    scene.by(B).change(rename((d1, "f"), (d2, "f")));
    stays_open(scene, file);
}

/// `A` answers the census that the first departure calls for, and only then opens the file.
#[test]
fn the_purge_of_an_old_forward_spares_a_new_one() {
    let mut scene = Scene::new(2, 0);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let file = scene.by(B).make(d0, "f", Kind::File);
    [A, C].into_iter().for_each(|client| _ = scene.exists(client, Handle::ROOT, "opens the session"));
    let slow = scene.cut_off(C);
    scene.by(B).change(rename((d0, "f"), (d1, "f")));
    scene.run_for(seconds(10));
    scene.by(B).change(rename((d1, "f"), (d0, "f")));
    let file = scene.by(A).open(file);
    scene.by(B).change(rename((d0, "f"), (d1, "f")));
    scene.lift(slow);
    stays_open(scene, file);
}

/// `A` has never had a session with the heir, nor with the rank that the file may have moved on to.
#[test]
fn an_open_file_outlives_its_name_and_the_rank_where_it_was_opened() {
    for moves_on in [false, true] {
        let mut scene = Scene::new(4, 0);
        let (mut dir, d3) = (scene.dirs[1], scene.dirs[3]);
        let file = scene.by(B).make(dir, "f", Kind::File);
        scene.exists(A, Handle::ROOT, "opens a session");
        let file = scene.by(A).open(file);
        if moves_on {
            scene.by(B).change(rename((dir, "f"), (d3, "f")));
            dir = d3;
        }
        scene.by(B).change(unlink(dir, "f"));
        let away = scene.cut_off(A);
        scene.order(Action::Drain { rank: 1, heir: 2 });
        scene.run_for(seconds(35));
        scene.lift(away);
        scene.expect("the rank retires", seconds(20), |cluster| !cluster.live_ranks().contains(&1));
        stays_open(scene, file);
    }
}

/// As a job's working directory might be. `A` has no session with the rank that it goes to.
#[test]
fn an_open_directory_outlives_a_migration_and_its_name() {
    let mut scene = Scene::new(2, 0);
    let dir = scene.own_dir(B, 0);
    let open = scene.by(A).open(dir);
    scene.by(B).change(Change::Move { dir, to: 1, pinned: true });
    scene.by(B).await_move(dir, 1);
    let parent = scene.dirs[0];
    assert_eq!(scene.by(B).change(Change::rmdir(parent, Name::new("own1"))), Outcome::Done);
    stays_open(scene, open);
}

/// The drain turns the trail round: the stub where `A` opened the file then leads through an older one.
#[test]
fn an_unlinked_files_stubs_do_not_depend_on_each_other() {
    let mut scene = Scene::new(5, 0);
    let dirs = scene.dirs.clone();
    let file = scene.by(B).make(dirs[1], "f", Kind::File);
    scene.by(B).change(rename((dirs[1], "f"), (dirs[2], "f")));
    let file = scene.by(A).open(Handle { rank: 2, ..file });
    scene.by(B).change(rename((dirs[2], "f"), (dirs[3], "f")));
    scene.by(B).change(rename((dirs[3], "f"), (dirs[4], "f")));
    retire(&mut scene, 3, 1);
    scene.by(B).change(unlink(dirs[4], "f"));
    stays_open(scene, file);
}

/// The heir's census began before `A` came to it, and ends only after it has inherited `A`'s stub.
#[test]
fn a_census_from_before_a_drain_does_not_purge_an_inherited_stub() {
    let mut scene = Scene::new(4, 0);
    let [_, d1, d2, d3] = scene.dirs[..] else { unreachable!() };
    let file = scene.by(B).make(d1, "f", Kind::File);
    scene.by(B).change(rename((d1, "f"), (d2, "f")));
    let file = scene.by(A).open(Handle { rank: 2, ..file });
    scene.by(B).change(rename((d2, "f"), (d3, "f")));
    scene.exists(C, d1, "opens a session");
    let slow = scene.cut_off(C);
    scene.by(B).change(unlink(d3, "f"));
    scene.run_for(seconds(20));
    retire(&mut scene, 2, 1);
    scene.run_for(seconds(15));
    scene.lift(slow);
    stays_open(scene, file);
}

pub fn retire(scene: &mut Scene, rank: RankId, heir: RankId) {
    scene.order(Action::Drain { rank, heir });
    scene.expect("the rank retires", seconds(20), |cluster| !cluster.live_ranks().contains(&rank));
}

/// As a killed job's would, each arrives after its rerun has made, rewritten or replaced what it had looked up.
#[test]
fn a_removal_or_a_rename_takes_only_what_it_expects() {
    let mut scene = Scene::new(2, 0);
    let (dir, far) = (scene.dirs[0], scene.dirs[1]);
    let [old, new] = ["old", "new"].map(|name| scene.by(B).make(dir, name, Kind::File));
    let (sub, there) =
        (scene.by(B).make(dir, "sub", Kind::Directory), scene.by(B).make(far, "there", Kind::File));
    scene.by(B).change(Change::SetAttr { node: new, set: SetAttr { size: Some(1), ..SetAttr::default() } });
    let as_made = |node: Handle| Expected::Node(node.ino, 0);
    let unlink = |expected| Change::Unlink { dir, name: Name::new("new"), expected };
    let rmdir = |expected| Change::Rmdir { dir, name: Name::new("sub"), expected };
    let rename = |expected| {
        let (from_name, to_name, mode) = (Name::new("old"), Name::new("there"), RenameMode::Replace);
        Change::Rename { from_dir: dir, from_name, to_dir: far, to_name, mode, expected }
    };
    for late in [
        unlink(as_made(old)),
        unlink(as_made(new)),
        rmdir(as_made(old)),
        rename([as_made(new), as_made(there)]),
        rename([as_made(old), as_made(new)]),
        rename([as_made(old), Expected::Nothing]),
    ] {
        assert_eq!(scene.by(A).change(late), Outcome::Error(Errno::Again));
    }
    for timely in [unlink(Expected::Node(new.ino, 1)), rmdir(as_made(sub)), rename([old, there].map(as_made))]
    {
        assert_eq!(scene.by(A).change(timely), Outcome::Done);
    }
}

/// The directory is on another rank than the one above it, which is what moves.
#[test]
fn a_removal_in_place_is_refused_once_a_directory_above_has_been_moved() {
    let mut scene = Scene::new(2, 0);
    let above = scene.by(B).make(Handle::ROOT, "scratch", Kind::Directory);
    let dir = scene.by(B).make(above, "run", Kind::Directory);
    scene.by(B).change(Change::Move { dir, to: 1, pinned: true });
    scene.by(B).await_move(dir, 1);
    let file = scene.by(B).make(dir, "f", Kind::File);
    let unlink_at = |path: &str| {
        let place = InPlace { ino: file.ino, version: None, dir_path: digest_of_path(path.as_bytes()) };
        let expected = Expected::InPlace(Newest::at(Level::NEWEST, place).unwrap());
        Change::Unlink { dir, name: Name::new("f"), expected }
    };
    scene.by(B).change(rename((Handle::ROOT, "scratch"), (Handle::ROOT, "saved")));
    assert_eq!(scene.by(A).change(unlink_at("/scratch/run")), Outcome::Error(Errno::Again));
    assert_eq!(scene.by(A).change(unlink_at("/saved/run")), Outcome::Done);
}

/// `A` follows a directory from rank 1 to 2, and does not see it go back.
#[test]
fn a_path_does_not_lead_by_an_old_note_to_a_rank_that_is_down() {
    for is_name_cached in [false, true] {
        let mut scene = Scene::new(3, 0);
        let top = scene.dirs[0];
        let dir = scene.by(B).mkdir_on(top, "d", 1);
        move_to(&mut scene, dir, 2);
        scene.by(A).change(create(dir, "during"));
        move_to(&mut scene, dir, 1);
        scene.run_for(seconds(3));
        for _ in 0..3 * usize::from(is_name_cached) {
            let list = Read::List { dir: top, after: Name::default(), limit: 9, attrs: false };
            scene.by(A).read(list).unwrap();
        }
        scene.kill(2);
        let look = scene.begin_lookup(A, top, "d");
        scene.run_for(seconds(1));
        assert!(scene.is_answered(look), "{is_name_cached}");
        scene.promptly(A, create(dir, "afterwards"), seconds(1));
    }
}

/// G39.
#[test]
fn reads_and_unsent_changes_find_what_has_left_a_dead_rank() {
    for is_a_read in [false, true] {
        let mut scene = Scene::new(4, 0);
        let top = scene.dirs[0];
        let dir = scene.by(A).mkdir_on(top, "d", 1);
        let file = scene.by(A).make(dir, "log", Kind::File);
        move_to(&mut scene, dir, 3);
        scene.kill(1);
        scene.run_for(seconds(1));
        let calls = if is_a_read {
            [scene.begin_lookup(A, dir, "log"), scene.begin_read(A, Read::GetAttr { node: file })]
        } else {
            [scene.begin(A, create(dir, "afterwards")), scene.begin(A, chmod(file, 0o600))]
        };
        scene.run_for(seconds(10));
        assert!(calls.iter().all(|&call| scene.is_answered(call)));
        scene.end();
    }
}

/// The change has gone out on the old connection.
#[test]
#[should_panic(expected = "G39 is open")]
fn a_handle_does_without_the_dead_rank_that_its_directory_has_left() {
    let mut scene = Scene::new(3, 0);
    let top = scene.dirs[0];
    let dir = scene.by(A).mkdir_on(top, "d", 1);
    move_to(&mut scene, dir, 2);
    scene.kill(1);
    let call = scene.begin(A, create(dir, "afterwards"));
    scene.run_for(seconds(10));
    assert!(scene.is_answered(call), "G39 is open");
}

fn move_to(scene: &mut Scene, dir: Handle, to: RankId) {
    scene.by(B).change(Change::Move { dir, to, pinned: true });
    scene.by(B).await_move(dir, to);
}
