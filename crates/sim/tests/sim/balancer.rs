//! The balancer spreads what is hot and not pinned, and then leaves it alone.

use rankfs_proto::{Handle, Kind, RankId, control::Action};
use rankfs_sim::{
    cluster::{Cluster, Fault, Shape},
    dice::{millis, seconds},
};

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

/// A simulated turn takes no time. So these ranks count as short of it whenever they are busy.
fn always_short(standbys: usize) -> Shape {
    let shape = Shape::new(3, standbys);
    Shape { limits: rankfs_rank::Limits { short_from_percent: 0, ..shape.limits }, ..shape }
}

#[test]
fn a_busy_rank_that_keeps_up_gives_nothing_away() {
    let mut scene = Scene::new(3, 0);
    let mut dirs = Vec::from_iter(
        (0..12).map(|number| scene.by(C).make(Handle::ROOT, &format!("job{number}"), Kind::Directory)),
    );
    assert!(scene.status().balancer);
    assert_eq!(load(&mut scene, &mut dirs, 14), [0; 12]);
}

#[test]
fn load_on_one_rank_is_spread_once_and_only_when_asked_for() {
    let mut scene = Scene::with(always_short(0), 0);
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

/// A job's directory, the one in it where it works, and a file there that has three names.
struct Job {
    top: Handle,
    work: Handle,
    reference: Handle,
}

impl Job {
    fn new(scene: &mut Scene, number: usize) -> Job {
        let top = scene.by(A).make(Handle::ROOT, &format!("job{number}"), Kind::Directory);
        let work = scene.by(A).make(top, "work", Kind::Directory);
        let reference = scene.by(A).make(top, "reference", Kind::File);
        ["g", "h"].into_iter().for_each(|name| _ = scene.by(A).change(link(reference, work, name)));
        Job { top, work, reference }
    }
}

/// Reads as `load` does, while the jobs take turns to change things. Stops early if `over`.
fn work(scene: &mut Scene, jobs: &[Job], seconds: usize, over: impl Fn(&Cluster) -> bool) -> bool {
    (0..250 * seconds).any(|tick| {
        if scene.history.unfinished().len() < 100 {
            jobs.iter().for_each(|job| _ = scene.begin_lookup(C, job.work, "absent"));
            let (Job { top, work, reference }, turn) = (&jobs[tick / 40 % jobs.len()], tick % 40);
            match turn {
                0 => _ = scene.begin(A, link(*reference, *work, "staged")),
                10 => _ = scene.begin(B, rename((*work, "staged"), (*top, "published"))),
                20 => _ = scene.begin_lookup(B, *top, "published"),
                30 => _ = scene.begin(A, unlink(*top, "published")),
                _ => {}
            }
        }
        scene.run_until(millis(4), &over)
    })
}

#[test]
fn the_balancer_loses_nothing_and_finishes_whoever_fails_amid_its_moves() {
    let faults: [fn(&mut Scene); 5] = [
        |scene| _ = scene.kill(0),
        |scene| _ = scene.kill(1),
        |scene| [0, 1].into_iter().for_each(|rank| _ = scene.kill(rank)),
        |scene| _ = scene.stall_journal(0),
        |scene| {
            let client = scene.clients[B];
            scene.inflict(Fault::Pause(client));
        },
    ];
    for (seed, fault) in (0..).zip(faults) {
        let mut scene = Scene::with(always_short(2), seed);
        let jobs: Vec<_> = (0..12).map(|number| Job::new(&mut scene, number)).collect();
        scene.order(Action::Balancer { on: true });
        assert!(work(&mut scene, &jobs, 20, |cluster| cluster.prepared(1) > 0), "nothing moves");
        fault(&mut scene);
        work(&mut scene, &jobs, 4, |_| false);
        scene.heal();
        scene.run_for(seconds(15));

        let mut placed = [0; 3];
        for number in 0..jobs.len() {
            let top = scene.by(C).lookup(Handle::ROOT, &format!("job{number}")).unwrap().handle;
            for name in ["work", "reference"] {
                assert_eq!(scene.by(C).lookup(top, name).unwrap().handle.rank, top.rank);
            }
            placed[usize::from(top.rank)] += 1;
        }
        assert!(placed.iter().all(|jobs| (3..=6).contains(jobs)), "{placed:?}");
        scene.end();
    }
}
