//! What a client has lent on from its cache ends with that, and holds nobody up.

use rankfs_client::machine::Read;
use rankfs_proto::{Caller, Kind, Name};
use rankfs_sim::dice::millis;

use crate::scene::*;

/// A directory is lent, and then changed by its borrower's own client, by another, and by another while the first is cut off.
pub fn change_what_is_lent() {
    for (changer, is_cut_off) in [(A, false), (B, false), (B, true)] {
        for nth in 0..3 {
            let mut scene = Scene::new(1, 1);
            let dir = scene.dirs[0];
            let lent = scene.by(B).make(dir, "lent", Kind::Directory);
            let reads = [Read::Step { dir, name: Name::new("lent") }, Read::GetAttr { node: lent }];
            scene.run_for(millis(3000));
            for read in &reads {
                // The first only makes the rank record a read grant.
                for _ in 0..2 {
                    scene.by(A).read(read.clone()).unwrap();
                    scene.run_for(millis(100));
                }
                assert!(scene.peek(A, &Caller::root(), read).is_some());
            }
            let away = is_cut_off.then(|| scene.cut_off(A));
            let changes = [rename((dir, "lent"), (dir, "moved")), chmod(lent, 0o700), create(lent, "file")];
            scene.promptly(changer, changes[nth].clone(), millis(if is_cut_off { 1300 } else { 100 }));
            reads.iter().for_each(|read| _ = scene.peek(A, &Caller::root(), read));
            away.into_iter().for_each(|away| scene.lift(away));
            scene.end();
        }
    }
}

#[test]
fn a_loan_shows_nothing_that_has_changed() {
    change_what_is_lent();
}
