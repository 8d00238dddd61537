//! The balancer spreads what is hot and not pinned, and then leaves it alone.

use rankfs_proto::{Handle, Kind, RankId, control::Action};
use rankfs_sim::dice::millis;

use crate::scene::*;

/// Reads each directory 250 times a second for this long, and returns the rank of each by then.
fn load(scene: &mut Scene, dirs: &mut [Handle], seconds: usize) -> Vec<RankId> {
    for _ in 0..seconds {
        for _ in 0..250 {
            dirs.iter().for_each(|&dir| _ = scene.begin_lookup(C, dir, "absent"));
            scene.run_for(millis(4));
        }
        for (number, dir) in dirs.iter_mut().enumerate().skip(1) {
            *dir = scene.by(C).lookup(Handle::ROOT, &format!("job{number}")).unwrap().handle;
        }
    }
    dirs.iter().map(|dir| dir.rank).collect()
}

#[test]
fn load_on_one_rank_is_spread_once_and_only_when_asked_for() {
    let mut scene = Scene::new(3, 0);
    let pinned = scene.dirs[0];
    let mut dirs = vec![pinned];
    dirs.extend(
        (1..12).map(|number| scene.by(C).make(Handle::ROOT, &format!("job{number}"), Kind::Directory)),
    );
    scene.order(Action::Balancer { on: false });
    assert_eq!(load(&mut scene, &mut dirs, 12), [0; 12]);

    scene.order(Action::Balancer { on: true });
    let spread = load(&mut scene, &mut dirs, 12);
    for rank in 0..3 {
        assert!((3..=6).contains(&spread.iter().filter(|&&at| at == rank).count()), "{spread:?}");
    }
    assert_eq!(load(&mut scene, &mut dirs, 14), spread);
    assert_eq!(scene.by(C).lookup(Handle::ROOT, "d0").unwrap().handle, pinned);
    scene.end();
}
