//! A client that closes while a rank is down leaves no session behind there.

use rankfs_client::machine::{Call, Read};
use rankfs_proto::{Errno, Kind};
use rankfs_sim::dice::seconds;

use crate::{evictions::evictions, scene::*};

#[test]
fn a_goodbye_reaches_a_rank_that_comes_back_long_after_its_client_has_gone() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let file = scene.by(B).make(dir, "old", Kind::File);
    scene.exists(A, dir, "opens the session");
    let outage = scene.kill(0);
    let closed = scene.submit(A, Call::Close { patience: seconds(2) });
    assert!(scene.answer(closed).is_ok());
    scene.run_for(seconds(100));
    scene.lift(outage);

    scene.by(B).change(unlink(dir, "old"));
    scene.run_for(seconds(20));
    assert_eq!(scene.by(B).read(Read::GetAttr { node: file }), Err(Errno::Stale.into()));
    assert_eq!(evictions(&scene, 0), 0);
    scene.end();
}

/// G1755.
#[test]
fn a_client_that_closes_between_its_hello_and_its_welcome_leaves_no_session() {
    let mut scene = Scene::new(2, 0);
    let (client, dir) = (scene.add_client(0), scene.dirs[1]);
    scene.run_for(seconds(1));
    let before = crate::bounds::status(&scene, 1).counters.sessions;
    let stall = scene.stall_journal(1);
    scene.begin_lookup(client, dir, "f");
    scene.run_for(seconds(1));
    assert_eq!(crate::bounds::status(&scene, 1).counters.sessions, before + 1);
    let closed = scene.submit(client, Call::Close { patience: seconds(1) });
    scene.finish(closed);
    scene.lift(stall);
    scene.run_for(seconds(5));
    assert_eq!(crate::bounds::status(&scene, 1).counters.sessions, before);
}
