//! A quiet directory is leased whole, and every kind of change in it takes that lease back.

use rankfs_client::machine::Read;
use rankfs_proto::{Caller, Handle, Kind, Name, ops::Change};
use rankfs_sim::dice::{millis, seconds};

use crate::scene::*;

struct Shelf {
    dir: Handle,
    files: [Handle; 2],
    elsewhere: Handle,
}

fn lookup(dir: Handle, name: &str) -> Read {
    Read::Lookup { dir, name: Name::new(name) }
}

/// Two files in a directory in which `A` has missed a few other names.
fn shelf(scene: &mut Scene) -> Shelf {
    let (top, elsewhere) = (scene.dirs[0], scene.dirs[1]);
    let dir = scene.by(C).make(top, "shelf", Kind::Directory);
    let files = ["f", "g"].map(|name| scene.by(C).make(dir, name, Kind::File));
    scene.run_for(seconds(3));
    for name in ["v", "w", "x", "y", "z"] {
        assert!(!scene.exists(A, dir, name));
        scene.run_for(millis(20));
    }
    Shelf { dir, files, elsewhere }
}

#[test]
fn a_few_misses_bring_all_of_a_quiet_directory() {
    let mut scene = Scene::new(2, 0);
    let Shelf { dir, files, .. } = shelf(&mut scene);
    let list = Read::List { dir, after: Name::default(), limit: 100, attrs: true };
    let others = [list, Read::Parent { dir }, Read::GetAttr { node: dir }, Read::GetAttr { node: files[1] }];
    for read in others.into_iter().chain(["f", "never asked for"].map(|name| lookup(dir, name))) {
        assert!(scene.peek(A, &Caller::root(), &read).is_some(), "{read:?} is not cached");
    }
    scene.end();
}

#[test]
fn the_first_miss_after_a_first_listing_brings_all() {
    let mut scene = Scene::new(2, 0);
    let Shelf { dir, .. } = shelf(&mut scene);
    for name in ["h", "i"] {
        scene.by(C).make(dir, name, Kind::File);
    }
    scene.run_for(seconds(30));
    scene.by(B).read(Read::List { dir, after: Name::default(), limit: 100, attrs: false }).unwrap();
    scene.run_for(millis(20));
    assert!(scene.peek(B, &Caller::root(), &lookup(dir, "g")).is_none(), "B had no grant yet");
    assert!(scene.exists(B, dir, "f"));
    assert!(scene.peek(B, &Caller::root(), &lookup(dir, "g")).is_some());
    scene.end();
}

#[test]
fn a_path_that_only_passes_through_takes_no_whole_directory() {
    let mut scene = Scene::new(2, 0);
    let Shelf { dir, .. } = shelf(&mut scene);
    (0..20).for_each(|_| assert!(scene.exists(B, dir, "f")));
    assert!(scene.peek(B, &Caller::root(), &lookup(dir, "g")).is_none());
    scene.end();
}

#[test]
fn every_change_in_a_directory_takes_its_lease_back_even_after_a_takeover() {
    let changes: [fn(&Shelf) -> Change; 7] = [
        |shelf| create(shelf.dir, "h"),
        |shelf| unlink(shelf.dir, "f"),
        |shelf| chmod(shelf.files[0], 0o600),
        |shelf| chmod(shelf.dir, 0o700),
        |shelf| link(shelf.files[0], shelf.elsewhere, "l"),
        |shelf| rename((shelf.dir, "f"), (shelf.elsewhere, "f")),
        |shelf| rename((shelf.dir, "f"), (shelf.dir, "h")),
    ];
    for (change, crash) in changes.into_iter().flat_map(|change| [(change, false), (change, true)]) {
        let mut scene = Scene::new(2, 1);
        let shelf = shelf(&mut scene);
        if crash {
            scene.fail_over(0);
        }
        let untouched = lookup(shelf.dir, "g");
        assert!(scene.peek(A, &Caller::root(), &untouched).is_some());
        scene.by(B).change(change(&shelf));
        assert!(scene.peek(A, &Caller::root(), &untouched).is_none(), "{:?}", change(&shelf));
        scene.end();
    }
}

#[test]
fn a_link_to_a_popular_file_takes_back_no_lease() {
    let mut scene = Scene::new(2, 0);
    let Shelf { dir, files, elsewhere } = shelf(&mut scene);
    for name in ["one", "two"] {
        scene.by(B).change(link(files[0], elsewhere, name));
    }
    scene.run_for(seconds(3));
    scene.by(A).read(Read::List { dir, after: Name::default(), limit: 100, attrs: false }).unwrap();
    scene.by(B).change(link(files[0], elsewhere, "three"));
    assert!(scene.peek(A, &Caller::root(), &Read::Parent { dir }).is_some());
    scene.end();
}

#[test]
fn a_client_keeps_the_rest_of_a_directory_through_its_own_changes() {
    let mut scene = Scene::new(2, 0);
    let Shelf { dir, files, .. } = shelf(&mut scene);
    let list = Read::List { dir, after: Name::default(), limit: 100, attrs: false };
    let [first, second] = files.map(|node| Read::GetAttr { node });
    scene.by(A).change(unlink(dir, "f"));
    for read in [lookup(dir, "g"), lookup(dir, "never asked for"), second.clone()] {
        assert!(scene.peek(A, &Caller::root(), &read).is_some(), "{read:?} is not cached");
    }
    // The judge checks whatever the cache says of these.
    scene.by(A).change(link(files[1], dir, "h"));
    for read in [list, Read::GetAttr { node: dir }, first, second, lookup(dir, "f"), lookup(dir, "h")] {
        scene.peek(A, &Caller::root(), &read);
    }
    scene.by(B).change(unlink(dir, "g"));
    assert!(!scene.exists(A, dir, "g"));
    scene.end();
}
