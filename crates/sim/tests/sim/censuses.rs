//! A purge rests on proof that nobody holds the file, and nothing keeps a purge or a drain from ending.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Caller, Errno, Handle, Identity, Kind, Role,
    control::Action,
    lock::{FileLock, LockFamily, LockMode},
    ops::Change,
};
use rankfs_sim::dice::{millis, seconds};

use crate::{
    handles::{retire, stays_open},
    scene::*,
};

fn is_purged(scene: &mut Scene, file: Handle) -> bool {
    scene.by(B).read(Read::GetAttr { node: file }) == Err(Errno::Stale.into())
}

/// `A` has answered the census, which waits for `C`. It has the file cached from before, and has looked at it since.
#[test]
pub fn a_file_that_is_opened_after_its_client_has_answered_the_census_stays() {
    for looks_again in [false, true] {
        let mut scene = Scene::new(1, 0);
        let dir = scene.dirs[0];
        let file = scene.by(B).make(dir, "f", Kind::File);
        for client in [C, A, A, A] {
            scene.by(client).read(Read::Core { node: file }).unwrap();
            scene.run_for(millis(500));
        }
        let slow = scene.cut_off(C);
        scene.by(B).change(unlink(dir, "f"));
        scene.run_for(seconds(12));
        if looks_again {
            scene.by(A).read(Read::GetAttr { node: file }).unwrap();
        }
        scene.exists(A, Handle::ROOT, "renews the lease");
        let open = scene.begin_open_by_core(A, Caller::root(), file);
        scene.finish(open);
        assert_eq!(scene.opened(open), Some(file));
        scene.lift(slow);
        stays_open(scene, file);
    }
}

/// The heir's census began before `A` came to it, and ends only after the rank that had `A`'s stub has retired.
#[test]
fn a_census_from_before_a_drain_does_not_purge_a_file_that_was_opened_at_the_drained_rank() {
    let mut scene = Scene::new(3, 0);
    let [_, d1, d2] = scene.dirs[..] else { unreachable!() };
    let file = scene.by(B).make(d1, "f", Kind::File);
    let file = scene.by(A).open(file);
    scene.by(B).change(rename((d1, "f"), (d2, "f")));
    scene.exists(C, d2, "opens a session");
    let slow = scene.cut_off(C);
    scene.by(B).change(unlink(d2, "f"));
    scene.run_for(seconds(10));
    retire(&mut scene, 1, 2);
    scene.lift(slow);
    stays_open(scene, file);
}

#[test]
fn a_client_that_missed_a_drain_holds_its_files_at_the_heir() {
    let mut scene = Scene::new(3, 0);
    let dir = scene.dirs[1];
    let file = scene.by(B).make(dir, "f", Kind::File);
    scene.exists(A, Handle::ROOT, "opens a session");
    let file = scene.by(A).open(file);
    let away = scene.cut_off(A);
    scene.order(Action::Drain { rank: 1, heir: 2 });
    scene.expect("the rank retires", seconds(90), |cluster| !cluster.live_ranks().contains(&1));
    scene.lift(away);
    scene.run_for(seconds(40));
    scene.by(B).change(unlink(dir, "f"));
    scene.run_for(seconds(30));
    assert!(!is_purged(&mut scene, file));
    stays_open(scene, file);
}

#[test]
fn an_heir_purges_while_the_drain_waits_for_a_lock() {
    let mut scene = Scene::new(2, 0);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let locked = scene.by(A).make(d1, "lock", Kind::File);
    let mode = LockMode::Exclusive;
    let lock = FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first: 0, last: 9 };
    scene.by(A).open(locked);
    scene.by(A).change(Change::Lock { file: locked, lock });
    scene.order(Action::Drain { rank: 1, heir: 0 });
    let file = scene.by(B).make(d0, "f", Kind::File);
    scene.by(B).change(unlink(d0, "f"));
    scene.run_for(seconds(20));
    assert!(scene.live_ranks().contains(&1) && is_purged(&mut scene, file));
    // The drained rank still sends others on.
    assert!(matches!(scene.by(C).read(Read::GetAttr { node: locked }), Ok(Value::Attr(_))));
    scene.by(A).change(Change::Lock { file: locked, lock: FileLock { mode: LockMode::Unlock, ..lock } });
    scene.expect("the rank retires", seconds(20), |cluster| !cluster.live_ranks().contains(&1));
    scene.end();
}

#[test]
fn a_file_of_the_drained_rank_is_purged_while_the_drain_waits_for_a_lock() {
    for home in [0, 2] {
        let mut scene = Scene::new(3, 0);
        let (dir, home) = (scene.dirs[1], scene.dirs[home]);
        let [locked, file] = ["lock", "f"].map(|name| scene.by(A).make(dir, name, Kind::File));
        let mode = LockMode::Exclusive;
        let lock = FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first: 0, last: 9 };
        scene.by(A).open(locked);
        scene.by(A).change(Change::Lock { file: locked, lock });
        scene.by(B).change(rename((dir, "f"), (home, "f")));
        scene.order(Action::Drain { rank: 1, heir: 0 });
        scene.run_for(seconds(10));
        scene.by(B).change(unlink(home, "f"));
        scene.run_for(seconds(60));
        assert!(scene.live_ranks().contains(&1) && is_purged(&mut scene, file));
    }
}

/// `C` has the file open at the drained rank. It comes to the heir after the heir's census, and leaves before one there could begin.
#[test]
pub fn a_client_that_goes_to_the_heir_while_the_drain_waits_keeps_its_deleted_file() {
    for (away, is_slow) in (1..16).step_by(2).flat_map(|away| [(away, false), (away, true)]) {
        let mut scene = Scene::new(3, 0);
        let dir = scene.dirs[1];
        let [locked, file] = ["lock", "f"].map(|name| scene.by(A).make(dir, name, Kind::File));
        let mode = LockMode::Exclusive;
        let lock = FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first: 0, last: 9 };
        scene.by(A).open(locked);
        scene.by(A).change(Change::Lock { file: locked, lock });
        let file = scene.by(C).open(file);
        let cut = scene.cut_off(C);
        scene.order(Action::Drain { rank: 1, heir: 2 });
        scene.run_for(seconds(10));
        scene.by(B).change(unlink(dir, "f"));
        scene.run_for(seconds(away));
        // One census at the heir then lasts from before `C` comes until after the stub has been released.
        let slow = is_slow.then(|| scene.cut_off(B));
        scene.run_for(seconds(if is_slow { 10 } else { 0 }));
        scene.lift(cut);
        scene.run_for(seconds(20));
        slow.into_iter().for_each(|slow| scene.lift(slow));
        scene.run_for(seconds(40));
        assert!(scene.live_ranks().contains(&1));
        rankfs_sim::promise!(
            scene.by(C).read(Read::GetAttr { node: file }).is_ok(),
            "an open file is gone: {away} s"
        );
    }
}

/// Rank 1 has had a file, which is now on rank 0 and is open only at rank 1.
fn with_a_moved_file(scene: &mut Scene) -> (usize, Handle) {
    let (d0, d1, job) = (scene.dirs[0], scene.dirs[1], scene.add_client(0));
    let file = scene.by(B).make(d1, "f", Kind::File);
    let file = scene.by(job).open(file);
    scene.by(B).change(rename((d1, "f"), (d0, "f")));
    (job, file)
}

#[test]
fn a_drain_that_cannot_move_on_keeps_only_open_files_from_being_purged() {
    let mut scene = Scene::new(3, 0);
    let ((job, file), d0) = (with_a_moved_file(&mut scene), scene.dirs[0]);
    let (drained, heir) = (scene.server(1), scene.server(2));
    scene.block(drained, &[heir]);
    scene.order(Action::Drain { rank: 1, heir: 2 });
    scene.by(B).change(unlink(d0, "f"));
    scene.run_for(seconds(40));
    assert!(scene.by(job).read(Read::GetAttr { node: file }).is_ok());
    scene.close(job, file.ino);
    scene.run_for(seconds(40));
    assert!(scene.live_ranks().contains(&1) && is_purged(&mut scene, Handle { rank: 0, ..file }));
}

/// The order to drop the stub comes just before the rank closes, and another client's lock then keeps it from retiring.
#[test]
pub fn a_rank_that_has_closed_drops_no_stub() {
    for pause in 0..24 {
        let mut scene = Scene::new(3, 0);
        let ((job, file), d0, d1) = (with_a_moved_file(&mut scene), scene.dirs[0], scene.dirs[1]);
        let locked = scene.by(A).make(d1, "lock", Kind::File);
        let lock = FileLock {
            family: LockFamily::Fcntl,
            mode: LockMode::Exclusive,
            owner: 1,
            pid: 1,
            first: 0,
            last: 9,
        };
        scene.by(A).open(locked);
        scene.by(A).change(Change::Lock { file: locked, lock });
        scene.by(B).change(unlink(d0, "f"));
        scene.run_for(millis(500 * pause));
        scene.order(Action::Drain { rank: 1, heir: 2 });
        scene.run_for(seconds(60));
        let is_there = scene.by(job).read(Read::GetAttr { node: file }).is_ok();
        rankfs_sim::promise!(is_there, "an open file was purged in a drain, after a pause of {pause}");
    }
}

#[test]
fn a_file_whose_former_rank_is_down_holds_up_no_other_files_purge() {
    let mut scene = Scene::new(2, 0);
    let ((_, moved), d0) = (with_a_moved_file(&mut scene), scene.dirs[0]);
    let own = scene.by(B).make(d0, "own", Kind::File);
    scene.kill(1);
    scene.run_for(seconds(5));
    ["f", "own"].into_iter().for_each(|name| _ = scene.by(C).change(unlink(d0, name)));
    scene.run_for(seconds(40));
    assert!(is_purged(&mut scene, own) && !is_purged(&mut scene, Handle { rank: 0, ..moved }));
}

#[test]
fn a_drain_ends_although_readers_keep_coming() {
    let mut scene = Scene::new(2, 0);
    let readers: Vec<_> = (0..16).map(|_| scene.add_client(0)).collect();
    scene.order(Action::Drain { rank: 1, heir: 0 });
    let has_retired = readers.into_iter().cycle().take(20_000).any(|reader| {
        scene.begin_read(reader, Read::Usage);
        scene.run_for(millis(1) / 2);
        !scene.live_ranks().contains(&1)
    });
    assert!(has_retired);
}

#[test]
fn a_confined_client_keeps_an_open_file_that_has_left_its_path() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let lab = scene.by(B).make(dir, "lab", Kind::Directory);
    let file = scene.by(B).make(lab, "f", Kind::File);
    let identity = Identity { path: Some("/d0/lab".into()), ..Identity::unrestricted(Role::Client, "lab") };
    let tenant = scene.add_client_as(identity, 1000);
    scene.by(tenant).open(file);
    scene.by(B).change(rename((lab, "f"), (dir, "f")));
    scene.by(B).change(unlink(dir, "f"));
    scene.run_for(seconds(30));
    assert!(!is_purged(&mut scene, file));
    scene.close(tenant, file.ino);
    scene.run_for(seconds(30));
    assert!(is_purged(&mut scene, file));
}

#[test]
fn a_path_that_works_one_way_for_40_seconds_evicts_nobody() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let file = scene.by(B).make(dir, "f", Kind::File);
    let file = scene.by(A).open(file);
    let deaf = scene.block(scene.server(0), &[scene.clients[A]]);
    scene.by(B).change(unlink(dir, "f"));
    scene.run_for(seconds(40));
    scene.lift(deaf);
    scene.run_for(seconds(30));
    assert!(!scene.history.was_ever_evicted(A));
    stays_open(scene, file);
}
