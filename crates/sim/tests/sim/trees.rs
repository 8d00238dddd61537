//! What it costs in messages to make, scan and remove a tree. The judge checks whatever a cache answers.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Caller, Handle, Kind, Name,
    ops::{Change, Expected},
};
use rankfs_sim::{
    cluster::Shape,
    dice::{millis, seconds},
};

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

const TASKS: usize = 120;

/// A quiet directory of task directories, each of which has a file `f`.
fn work_tree(scene: &mut Scene) -> (Handle, Vec<(String, Handle)>) {
    let work = scene.own_dir(C, 0);
    let mut make = |name: String| {
        let dir = scene.by(C).make(work, &name, Kind::Directory);
        scene.by(C).make(dir, "f", Kind::File);
        (name, dir)
    };
    let tasks = (0..TASKS).map(|task| make(format!("{task:03}"))).collect();
    scene.run_for(seconds(3));
    for _ in 0..2 {
        let mut next = Some(Name::default());
        while let Some(after) = next {
            let listed = scene.by(A).read(Read::List { dir: work, after, limit: 1000, attrs: false });
            let Ok(Value::Page(page)) = listed else { panic!("{listed:?}") };
            next = page.next;
            scene.run_for(millis(20));
        }
    }
    (work, tasks)
}

/// Has `A` look at each task's directory and file. Returns how many of those looks had to ask.
fn misses_in<'a>(
    scene: &mut Scene,
    work: Handle,
    tasks: impl Iterator<Item = &'a (String, Handle)>,
) -> usize {
    let reads = tasks.flat_map(|(name, dir)| [lookup(work, name), lookup(*dir, "f")]);
    reads.filter(|read| !is_cached(scene, read.clone()) && scene.by(A).read(read.clone()).is_ok()).count()
}

#[test]
fn a_scan_in_order_is_fetched_ahead() {
    let mut scene = Scene::new(1, 0);
    let (work, tasks) = work_tree(&mut scene);
    let misses = misses_in(&mut scene, work, tasks.iter());
    // Asking for each directory in its turn would take one for each.
    assert!(misses < TASKS * 3 / 4, "{misses}");
    scene.end();
}

/// With a tiny cache the rank's rows are cold, so answers come late, and branches are not counted.
fn scene_with_warm_rows() -> Scene {
    Scene::with(Shape { tuning: Default::default(), ..Shape::new(1, 1) }, 0)
}

#[test]
fn a_scan_of_warm_rows_seldom_waits() {
    let mut scene = scene_with_warm_rows();
    let (work, tasks) = work_tree(&mut scene);
    let misses = misses_in(&mut scene, work, tasks.iter());
    assert!(misses < TASKS / 2, "{misses}");
    scene.end();
}

#[test]
fn a_scan_of_hard_links_seldom_waits() {
    const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "g"];
    let mut scene = scene_with_warm_rows();
    let (work, tasks) = work_tree(&mut scene);
    let packages = scene.by(C).make(tasks[0].1, "packages", Kind::Directory);
    for (task, dir) in &tasks {
        for name in NAMES {
            let file = scene.by(C).make(packages, &format!("{task}{name}"), Kind::File);
            scene.by(C).change(link(file, *dir, name));
        }
    }
    scene.run_for(seconds(3));
    let reader = scene.add_client(100_000);
    for _ in 0..2 {
        let listing = Read::List { dir: work, after: Name::default(), limit: 1000, attrs: false };
        scene.by(reader).read(listing).unwrap();
        scene.run_for(millis(20));
    }
    let reads = tasks
        .iter()
        .flat_map(|(task, dir)| [lookup(work, task)].into_iter().chain(NAMES.map(|name| lookup(*dir, name))));
    let misses = reads.filter(|it| {
        scene.peek(reader, &Caller::root(), it).is_none() && scene.by(reader).read(it.clone()).is_ok()
    });
    let misses = misses.count();
    // Earning each directory's page would take four.
    assert!(misses < 2 * TASKS, "{misses}");
    scene.end();
}

#[test]
fn a_scan_out_of_order_asks_once_for_each_directory_and_for_no_other() {
    let mut scene = Scene::new(1, 0);
    let (work, tasks) = work_tree(&mut scene);
    let misses = misses_in(&mut scene, work, tasks.iter().rev().step_by(2));
    assert!(misses < TASKS * 3 / 4, "{misses}");
    assert!(tasks.iter().step_by(2).all(|(_, dir)| !is_cached(&mut scene, lookup(*dir, "f"))));
    scene.end();
}

#[test]
fn a_reader_gets_out_of_the_way_of_a_removal() {
    let mut scene = Scene::new(1, 0);
    let (work, tasks) = work_tree(&mut scene);
    misses_in(&mut scene, work, tasks.iter());
    let mut in_the_way = 0;
    for &(_, dir) in &tasks {
        in_the_way += usize::from(is_cached(&mut scene, lookup(dir, "f")));
        scene.by(B).change(unlink(dir, "f"));
    }
    assert!((1..TASKS / 3).contains(&in_the_way), "{in_the_way}");
    scene.end();
}

#[test]
fn whoever_removes_whole_branches_gets_the_next_at_once_and_no_other() {
    let mut scene = scene_with_warm_rows();
    let top = scene.own_dir(C, 0);
    let groups = Vec::from_iter((0..40).map(|group| {
        let dir = scene.by(C).make(top, &group.to_string(), Kind::Directory);
        let tasks = ["a", "b"].map(|name| scene.by(C).make(dir, name, Kind::Directory));
        tasks.iter().for_each(|&task| _ = scene.by(C).make(task, "f", Kind::File));
        (dir, tasks)
    }));
    scene.run_for(seconds(3));
    let rmdir = |dir, name: &str| Change::Rmdir { dir, name: Name::new(name), expected: Expected::Anything };
    for (group, &(dir, [a, b])) in groups[..3].iter().enumerate() {
        let whole = rmdir(top, &group.to_string());
        for change in [unlink(a, "f"), rmdir(dir, "a"), unlink(b, "f"), rmdir(dir, "b"), whole] {
            scene.by(A).change(change);
        }
    }
    let [a, b] = groups[3].1;
    scene.by(A).change(unlink(a, "f"));
    scene.stall_journal(0);
    scene.early(A, unlink(b, "f"));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    scene.promptly(B, create(groups[4].1[0], "g"), seconds(3));
    let look = scene.begin_lookup(B, b, "f");
    scene.stays_blocked(look, seconds(3));
    scene.lift(away);
    scene.finish(look);
    scene.end();
}
