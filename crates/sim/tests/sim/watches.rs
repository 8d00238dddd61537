//! A client watches open files, so that a lock's grant need not renew them.
//!
//! The promise: a file that another client has changed is reported by the next review, as ended or as unsure.

use rankfs_client::machine::{ClientMachine, Read, Value, WatchReview};
use rankfs_proto::{
    Handle, Kind,
    ops::{Change, SetAttr},
};
use rankfs_sim::{
    dice::{Dice, millis, seconds},
    promise,
};

use crate::scene::*;

fn review(scene: &mut Scene, new: &[(Handle, u64)], ends_unsure: bool) -> WatchReview {
    let node = scene.clients[A];
    let now = scene.world.clock(node).instant;
    scene.world.machine_mut::<ClientMachine>(node).expect("it runs").review_watches(now, new, ends_unsure)
}

fn version(scene: &mut Scene, node: Handle) -> (Handle, u64) {
    let Ok(Value::Core(core)) = scene.by(A).read(Read::Core { node }) else { panic!("{node:?} has gone") };
    (node, core.version)
}

fn cut(node: Handle) -> Change {
    Change::SetAttr { node, set: SetAttr { size: Some(1), ..SetAttr::default() } }
}

/// With `lists`, their cores are cached under a lease on their whole directory.
fn watching(count: usize, lists: bool) -> (Scene, Vec<Handle>) {
    let mut scene = Scene::new(2, 2);
    let dir = scene.dirs[1];
    let files: Vec<_> = (0..count).map(|nth| scene.by(B).make(dir, &nth.to_string(), Kind::File)).collect();
    // This earns the read grant, without which nothing is cached.
    scene.exists(A, dir, "0");
    scene.run_for(seconds(5));
    if lists {
        scene
            .by(A)
            .read(Read::List { dir, after: <_>::default(), limit: 1000, attrs: true })
            .expect("a listing");
    }
    let new: Vec<_> = files.iter().map(|&file| version(&mut scene, file)).collect();
    let WatchReview { ended, unsure } = review(&mut scene, &new, false);
    assert!(ended.is_empty() && unsure.is_empty(), "{ended:?}, {unsure:?}");
    (scene, files)
}

#[test]
fn one_query_vouches_for_all_of_a_ranks_unchanged_files() {
    let (mut scene, files) = watching(20, false);
    scene.by(B).change(cut(files[7]));
    let away = scene.cut_off(A);
    scene.run_for(seconds(2));
    let first = review(&mut scene, &[], false);
    assert_eq!((first.ended, first.unsure.len()), (vec![files[7].ino], 1));
    scene.lift(away);
    version(&mut scene, first.unsure[0]);
    assert_eq!(review(&mut scene, &[], true).ended, []);
    assert_eq!(review(&mut scene, &[(files[7], 0)], true).ended, [files[7].ino]);
    scene.end();
}

#[test]
pub fn no_change_escapes_a_review() {
    for seed in 0..24 {
        let (mut dice, (mut scene, files)) = (Dice::new(seed), watching(4, seed % 2 == 0));
        let (file, dirs) = (dice.one_of(&files), scene.dirs.clone());
        let away = dice.one_of(&[false, true]).then(|| scene.cut_off(A));
        match dice.one_of(&[0, 1, 2]) {
            0 => {}
            1 => scene.fail_over(1),
            _ => (0..4).for_each(|it| {
                _ = scene.by(B).change(rename((dirs[1], &it.to_string()), (dirs[0], &it.to_string())))
            }),
        }
        scene.by(B).change(cut(file));
        if let Some(away) = away.filter(|_| dice.one_of(&[false, true])) {
            scene.lift(away);
            scene.run_for(millis(dice.one_of(&[0, 1, 3000])));
            version(&mut scene, dice.one_of(&files));
        }
        promise!(
            review(&mut scene, &[], true).ended.contains(&file.ino),
            "seed {seed}: a changed file is still watched"
        );
        scene.heal();
        scene.end();
    }
}
