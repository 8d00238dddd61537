//! What it costs in messages to make, scan and remove a tree. The judge checks whatever a cache answers.

use rankfs_client::machine::Read;
use rankfs_proto::{Caller, Handle, Kind, Name};
use rankfs_sim::dice::seconds;

use crate::scene::*;

fn lookup(dir: Handle, name: &str) -> Read {
    Read::Lookup { dir, name: Name::new(name) }
}

fn is_cached(scene: &mut Scene, read: Read) -> bool {
    scene.peek(A, &Caller::root(), &read).is_some()
}

#[test]
fn an_author_keeps_its_directorys_counts_while_it_uses_them() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.own_dir(A, 0);
    let counts = Read::GetAttr { node: dir };
    scene.by(A).read(counts.clone()).unwrap();
    let file = scene.by(A).make(dir, "f", Kind::File);
    assert!(is_cached(&mut scene, counts.clone()));
    scene.by(A).make(dir, "d", Kind::Directory);
    assert!(is_cached(&mut scene, counts.clone()) && is_cached(&mut scene, lookup(dir, "d")));
    for change in [rename((dir, "f"), (dir, "g")), link(file, dir, "h"), unlink(dir, "g")] {
        scene.by(A).change(change);
        assert!(is_cached(&mut scene, counts.clone()));
    }
    scene.by(B).change(create(dir, "theirs"));
    assert!(!is_cached(&mut scene, counts.clone()));

    scene.run_for(seconds(3));
    scene.by(A).read(counts.clone()).unwrap();
    for name in ["x", "y", "z"] {
        scene.by(A).change(create(dir, name));
    }
    assert!(!is_cached(&mut scene, counts));
    scene.end();
}
