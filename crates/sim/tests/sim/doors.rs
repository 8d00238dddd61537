//! What a user or a limited credential could do to others with requests that are well formed.

use rankfs_client::machine::{Call, Read};
use rankfs_proto::{
    Caller, Errno, Handle, Identity, Kind, Resource, Role,
    ops::{Change, Outcome, SetAttr},
};
use rankfs_sim::{
    check::history::ClientId,
    cluster::{Cluster, Shape, change, make},
    dice::{millis, seconds},
    world::Trace,
};

use crate::scene::chmod;

fn cluster() -> (Cluster, ClientId) {
    let mut cluster = Cluster::start(Shape::new(1, 0), 0, Trace::OFF);
    let root = cluster.add_client(1000);
    (cluster, root)
}

fn resize(node: Handle, if_version: Option<u64>) -> Change {
    Change::SetAttr { node, set: SetAttr { size: Some(1), if_version, ..SetAttr::default() } }
}

/// For how many seconds a change of root's file waits, while this credential keeps asking for one to an old version.
fn wait_behind_refusals(identity: Identity) -> Option<u32> {
    let (mut cluster, root) = cluster();
    let log = cluster.by(root).make(Handle::ROOT, "log", Kind::File);
    cluster.by(root).change(resize(log, None));
    cluster.by(root).change(chmod(log, 0o644));
    let loser = cluster.add_client_as(identity, 0);
    let lose = |cluster: &mut Cluster| {
        assert!(matches!(cluster.by(loser).change(resize(log, Some(0))), Outcome::Error(_)));
    };
    (0..10).for_each(|_| lose(&mut cluster));
    let waiting = cluster.submit(root, change(resize(log, None)));
    (0..60).find(|_| {
        cluster.run_for(seconds(1));
        lose(&mut cluster);
        cluster.history.records[waiting].is_finished()
    })
}

#[test]
fn a_credential_that_may_not_write_a_file_gets_no_turn_at_it() {
    let squashed = Identity { root_squash: true, ..Identity::unrestricted(Role::Client, "guest") };
    assert_eq!(wait_behind_refusals(squashed), Some(0));
}

#[test]
fn a_writer_that_is_always_refused_does_not_keep_the_others_waiting_for_ever() {
    assert!(wait_behind_refusals(Identity::unrestricted(Role::Client, "node")).is_some_and(|it| it < 15));
}

/// Linux takes the id -1 for no id, and lets not even root remove or change such a file.
#[test]
fn no_file_gets_the_owner_or_the_group_minus_one() {
    let (mut cluster, root) = cluster();
    let node = cluster.by(root).make(Handle::ROOT, "tmp", Kind::Directory);
    let set = |set| Change::SetAttr { node, set };
    let user = |uid, gid| Caller { uid, gid, ..Caller::root() };
    for (caller, change) in [
        (user(u32::MAX, 7), make(node, "a", Kind::File)),
        (user(7, u32::MAX), make(node, "b", Kind::Directory)),
        (Caller::root(), set(SetAttr { uid: Some(u32::MAX), ..SetAttr::default() })),
        (Caller::root(), set(SetAttr { gid: Some(u32::MAX), ..SetAttr::default() })),
    ] {
        let call = cluster.submit(root, Call::Change { caller, change, session: None });
        assert_eq!(cluster.finish(call), Some(Outcome::Error(Errno::Invalid)));
    }
}

/// The name that XXH3 would hash, in this directory, as it does that inode's number. It only mixes its seed into eight bytes.
fn name_aimed_at(victim: Handle, dir: Handle) -> [u8; 8] {
    const SECRET: u64 = 0xc73a_b174_c5ec_d5a2;
    let seed = Resource::core(dir.ino).0;
    let seed = seed ^ u64::from((seed as u32).swap_bytes()) << 32;
    (victim.ino.0 ^ (SECRET ^ SECRET.wrapping_sub(seed)).rotate_left(32)).to_le_bytes()
}

#[test]
fn no_name_in_ones_own_directory_takes_the_root_from_everybodys_cache() {
    let (mut cluster, user) = cluster();
    let bystander = cluster.add_client(1000);
    let mut homes = (0..).map(|n| cluster.by(user).make(Handle::ROOT, &format!("home{n}"), Kind::Directory));
    let is_a_name = |name: [u8; 8]| !name.contains(&0) && !name.contains(&b'/');
    let home = homes.find(|&home| is_a_name(name_aimed_at(Handle::ROOT, home))).unwrap();
    let read = Read::Core { node: Handle::ROOT };
    for _ in 0..3 {
        cluster.run_for(seconds(2));
        cluster.by(bystander).read(read.clone()).unwrap();
    }
    // The last read may have come from the cache, under a lease that is about to end. An answer renews that.
    cluster.by(bystander).lookup(Handle::ROOT, "absent");
    assert!(cluster.peek(bystander, &Caller::root(), &read).is_some());
    cluster.by(user).change(make(home, name_aimed_at(Handle::ROOT, home), Kind::File));
    cluster.run_for(millis(20));
    assert!(cluster.peek(bystander, &Caller::root(), &read).is_some(), "it was revoked");
}
