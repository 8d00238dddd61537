//! The balancer spreads what is hot and not pinned, and then leaves it alone.

use std::time::Duration;

use rankfs_proto::{Handle, Kind, RankId, control::Action};
use rankfs_sim::{
    cluster::{Cluster, Fault, Shape},
    dice::{micros, millis, seconds},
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

/// A holder that takes this long over each event can serve 3,500 requests a second.
const SLOW: Duration = micros(280);

fn slow_scene(shape: Shape, seed: u64, time_per_event: Duration) -> Scene {
    let mut scene = Scene::with(shape, seed);
    for server in scene.servers.clone() {
        scene.world.set_time_per_event(server, time_per_event);
    }
    scene
}

#[test]
fn a_busy_rank_that_keeps_up_gives_nothing_away() {
    let mut scene = slow_scene(Shape::new(3, 0), 0, SLOW / 2);
    let mut dirs = Vec::from_iter(
        (0..12).map(|number| scene.by(C).make(Handle::ROOT, &format!("job{number}"), Kind::Directory)),
    );
    assert!(scene.status().balancer);
    assert_eq!(load(&mut scene, &mut dirs, 14), [0; 12]);
}

#[test]
fn load_on_one_rank_is_spread_once_and_only_when_asked_for() {
    let mut scene = slow_scene(Shape::new(3, 0), 0, SLOW);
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

/// Reads each of the named directories so many times in every 4 ms, for ten seconds, except while many calls are waiting.
/// Returns how many of a hundred reads were made.
fn offer(scene: &mut Scene, names: &[String], times: usize) -> usize {
    let mut rounds = 0;
    for _ in 0..10 {
        let dirs = Vec::from_iter(names.iter().map(|name| find(scene, name)));
        for _ in 0..250 {
            if scene.history.unfinished().len() < 200 {
                rounds += 1;
                dirs.repeat(times).into_iter().for_each(|dir| _ = scene.begin_lookup(C, dir, "absent"));
            }
            scene.run_for(millis(4));
        }
    }
    rounds / 25
}

fn find(scene: &mut Scene, name: &str) -> Handle {
    scene.by(C).lookup(Handle::ROOT, name).unwrap().handle
}

fn those_on(scene: &mut Scene, rank: RankId, names: &[String]) -> Vec<String> {
    names.iter().filter(|name| find(scene, name).rank == rank).cloned().collect()
}

/// Two slow ranks, and twenty directories whose load was too much for one, and has been shared out.
fn two_ranks_that_have_shared_a_load() -> (Scene, Vec<String>) {
    let mut scene = slow_scene(Shape::new(2, 0), 0, SLOW);
    let names = Vec::from_iter((0..20).map(|number| format!("job{number}")));
    names.iter().for_each(|name| _ = scene.by(C).make(Handle::ROOT, name, Kind::Directory));
    falls_behind_and_recovers(&mut scene, &names, 1);
    (scene, names)
}

fn falls_behind_and_recovers(scene: &mut Scene, names: &[String], times: usize) {
    let at_first = offer(scene, names, times);
    assert!(at_first < 95, "no rank was short: {at_first}% were served");
    assert!((0..5).any(|_| offer(scene, names, times) >= 99), "it is still behind after a minute");
}

#[test]
fn a_load_that_moves_to_what_was_given_away_is_shared_out_again() {
    let (mut scene, names) = two_ranks_that_have_shared_a_load();
    let given = those_on(&mut scene, 1, &names);
    falls_behind_and_recovers(&mut scene, &given, 2);

    let kept = those_on(&mut scene, 1, &names);
    for _ in 0..4 {
        assert!(offer(&mut scene, &given, 2) >= 99);
        assert_eq!(those_on(&mut scene, 1, &names), kept, "it does not come to rest");
    }
}

#[test]
fn a_rank_on_a_slow_machine_gives_work_to_one_that_has_as_many_requests() {
    let (mut scene, names) = two_ranks_that_have_shared_a_load();
    for (rank, time) in [(0, SLOW * 5 / 3), (1, SLOW / 4)] {
        let server = scene.server(rank);
        scene.world.set_time_per_event(server, time);
    }
    falls_behind_and_recovers(&mut scene, &names, 1);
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
        let mut scene = slow_scene(Shape::new(3, 2), seed, SLOW);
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
