//! Access is decided when a file is opened. Nothing that happens to the file later turns against its opener.

use rankfs_proto::{
    Caller, Handle, Identity, Kind, Name, Role,
    ops::{Change, Outcome, SetAttr},
};
use rankfs_sim::{
    check::{history::ClientId, wire::CueKind},
    cluster::Cluster,
    dice::{millis, seconds},
};

use crate::scene::{A, C, Scene, at_every_step, chmod, create, link, rename, unlink};

/// Returns a client that may not leave `/d0`.
pub fn tenant(scene: &mut Scene) -> ClientId {
    let path = Some("/d0".to_owned());
    scene.add_client_as(Identity { path, ..Identity::unrestricted(Role::Client, "tenant") }, 1000)
}

fn assert_writable(scene: &mut Scene, client: ClientId, node: Handle) {
    let set = SetAttr { size: Some(7), opened: true, ..SetAttr::default() };
    let outcome = scene.by(client).change(Change::SetAttr { node, set });
    assert!(matches!(outcome, Outcome::Node(_)), "{outcome:?}");
}

#[test]
fn an_open_file_stays_writable_when_another_client_publishes_it_on_another_rank() {
    let mut scene = Scene::new(2, 1);
    let (tenant, inside, outside) = (tenant(&mut scene), scene.dirs[0], scene.dirs[1]);
    let file = scene.by(tenant).make(inside, "log", Kind::File);
    scene.by(tenant).open(file);
    scene.by(A).change(link(file, outside, "new"));
    scene.by(A).change(unlink(inside, "log"));
    scene.by(A).change(rename((outside, "new"), (outside, "log")));
    assert_writable(&mut scene, tenant, file);
    scene.fail_over(1);
    assert_writable(&mut scene, tenant, file);
    scene.end();
}

#[test]
fn an_open_file_stays_writable_when_its_directory_has_been_purged() {
    let mut scene = Scene::new(1, 1);
    let (tenant, inside) = (tenant(&mut scene), scene.dirs[0]);
    let dir = scene.by(tenant).make(inside, "tmp", Kind::Directory);
    let file = scene.by(tenant).make(dir, "scratch", Kind::File);
    scene.by(tenant).open(file);
    scene.by(tenant).change(unlink(dir, "scratch"));
    scene.by(tenant).change(Change::rmdir(inside, Name::new("tmp")));
    scene.run_for(seconds(30));
    assert_writable(&mut scene, tenant, file);
    scene.end();
}

#[test]
fn an_open_from_the_cache_asks_nobody_and_outlasts_roots_chmod() {
    let mut scene = Scene::new(1, 1);
    let squashed = Identity { root_squash: true, ..Identity::unrestricted(Role::Client, "guest") };
    let (guest, dir) = (scene.add_client_as(squashed, 1000), scene.dirs[0]);
    scene.by(A).change(create(dir, "log"));
    let mut file = None;
    for _ in 0..2 {
        scene.run_for(seconds(1));
        file = scene.by(guest).lookup(dir, "log").map(|attr| attr.handle);
    }
    let call = scene.begin_open(guest, Caller::root(), file.unwrap());
    let file = scene.opened(call).expect("the cache answered at once");
    scene.by(A).change(chmod(file, 0o600));
    scene.by(guest).lookup(dir, "log");
    assert_writable(&mut scene, guest, file);
    scene.end();
}

/// Returns whether the file arrived, though the directory was seen to be empty after it had left the path.
fn move_into_a_directory_that_leaves(step: usize) -> Option<bool> {
    let mut scene = Scene::new(2, 0);
    let (tenant, inside) = (tenant(&mut scene), scene.dirs[0]);
    let far = scene.by(A).mkdir_on(inside, "far", 1);
    let leaving = scene.by(A).make(inside, "leaving", Kind::Directory);
    let dir = scene.by(A).make(leaving, "d", Kind::Directory);
    scene.by(tenant).change(create(far, "f"));
    let call = scene.begin(tenant, rename((far, "f"), (dir, "f")));
    let [near, far] = [0, 1].map(|rank| scene.server(rank));
    let is_over = |cluster: &Cluster| cluster.history.records[call].is_finished();
    if !scene.run_to_step(step, |cue| cue.kind == CueKind::PeerSends, is_over) {
        return None;
    }
    let held_up = scene.block(far, &[near]);
    let expel = scene.begin(C, rename((inside, "leaving"), (Handle::ROOT, "archive")));
    scene.run_for(millis(100));
    let before = scene.is_answered(expel).then(|| scene.exists(C, dir, "f"));
    scene.lift(held_up);
    scene.finish(call);
    Some(before == Some(false) && scene.exists(C, dir, "f"))
}

#[test]
fn a_transaction_does_not_commit_in_a_directory_that_has_left_the_path() {
    at_every_step(4, |step| {
        move_into_a_directory_that_leaves(step)
            .inspect(|got_out| assert!(!got_out, "at step {step}"))
            .is_some()
    });
}
