//! A writer that others keep overtaking gets a turn.

use std::time::Duration;

use rankfs_client::machine::{Call, ClientMachine, Read};
use rankfs_proto::{
    Caller, Errno, Handle, Kind,
    ops::{Change, Outcome, Query, SetAttr},
};
use rankfs_sim::{
    check::history::ClientId,
    cluster::{Cluster, Shape, change},
    dice::{millis, seconds},
    world::Trace,
};

use crate::scene::{A, B, Scene};

#[test]
fn others_wait_for_a_writer_that_keeps_being_refused_but_not_for_long() {
    let mut cluster = Cluster::start(Shape::new(1, 0), 0, Trace::OFF);
    let [loser, other] = [(); 2].map(|()| cluster.add_client(0));
    let node = cluster.by(other).make(Handle::ROOT, "log", Kind::File);
    let resize = |size, if_version| Change::SetAttr {
        node,
        set: SetAttr { size: Some(size), if_version, ..SetAttr::default() },
    };
    for comes_back in [true, false] {
        let Outcome::Node(attr) = cluster.by(other).change(resize(1, None)) else { panic!() };
        for _ in 0..4 {
            let refused = cluster.by(loser).change(resize(0, Some(attr.core.version - 1)));
            assert_eq!(refused, Outcome::Error(Errno::Again));
        }
        let waiting = cluster.submit(other, change(resize(2, None)));
        cluster.run_for(millis(50));
        if comes_back {
            let outcome = cluster.by(loser).change(resize(0, Some(attr.core.version)));
            assert!(matches!(outcome, Outcome::Node(_)), "it was overtaken again");
        }
        cluster.run_for(seconds(1));
        assert!(cluster.history.records[waiting].is_finished());
    }
}

#[test]
fn writers_wait_for_a_reader_for_a_second_at_most_and_half_of_the_time() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let node = scene.by(B).make(dir, "log", Kind::File);
    for is_turn in [true, false] {
        let query = Query::Turn { file: node.ino, length: Duration::MAX };
        scene.by(A).read(Read::Raw { rank: 0, query }).unwrap();
        let began = scene.now();
        scene.by(B).change(Change::SetAttr { node, set: SetAttr { size: Some(1), ..SetAttr::default() } });
        let expected = if is_turn { millis(900)..millis(1300) } else { millis(0)..millis(100) };
        assert!(expected.contains(&(scene.now() - began)), "it took {:?}", scene.now() - began);
    }
}

#[test]
fn a_writer_that_takes_a_second_for_each_try_gets_through() {
    let mut cluster = Cluster::start(Shape::new(1, 0), 0, Trace::OFF);
    let [slow, other] = [(); 2].map(|()| cluster.add_client(0));
    let node = cluster.by(other).make(Handle::ROOT, "log", Kind::File);
    let resize = |size, if_version| Change::SetAttr {
        node,
        set: SetAttr { size: Some(size), if_version, ..SetAttr::default() },
    };
    let Outcome::Node(mut seen) = cluster.by(other).change(resize(1, None)) else { panic!() };
    let gets_through = (2..12).any(|size| {
        let rival = cluster.submit(other, change(resize(size, None)));
        cluster.run_for(seconds(1));
        let outcome = cluster.by(slow).change(resize(0, Some(seen.core.version)));
        if let Some(Outcome::Node(attr)) = cluster.history.records[rival].outcome() {
            seen = attr;
        }
        matches!(outcome, Outcome::Node(_))
    });
    assert!(gets_through, "it was overtaken every time");
}

#[test]
fn a_client_that_is_refused_on_purpose_leaves_others_half_of_the_time() {
    for gets_through_between in [false, true] {
        let mut cluster = Cluster::start(Shape::new(1, 0), 0, Trace::OFF);
        let [hostile, other] = [(); 2].map(|()| cluster.add_client(0));
        let node = cluster.by(other).make(Handle::ROOT, "log", Kind::File);
        let resize = |if_version| {
            change(Change::SetAttr { node, set: SetAttr { size: Some(1), if_version, ..SetAttr::default() } })
        };
        let (mut latest, mut done) = (cluster.submit(other, resize(None)), 0);
        for step in 0..600 {
            if gets_through_between && step % 3 == 0 {
                cluster.submit(hostile, resize(None));
            }
            (0..8).for_each(|_| _ = cluster.submit(hostile, resize(Some(u64::MAX))));
            cluster.run_for(millis(50));
            if cluster.history.records[latest].is_finished() {
                (latest, done) = (cluster.submit(other, resize(None)), done + 1);
            }
        }
        assert!(done >= 240, "the other's change ended in only {done} of 600 steps");
    }
}

/// Whether a change that has lost a race is made within five minutes, over a link with this round trip, while another node keeps
/// changing its file.
fn gets_past_a_busy_writer(client: impl Fn(&mut Scene) -> ClientId, round_trip: Duration) -> bool {
    let mut scene = Scene::new(1, 0);
    let file = scene.by(B).make(Handle::ROOT, "log", Kind::File);
    let resize =
        |size| Change::SetAttr { node: file, set: SetAttr { size: Some(size), ..SetAttr::default() } };
    let slow = client(&mut scene);
    assert!(scene.by(slow).read(Read::GetAttr { node: file }).is_ok());
    let (node, holder) = (scene.clients[slow], scene.server(0));
    let caller = Caller { must_confirm: true, ..Caller::root() };
    let call = scene.submit(slow, Call::Change { caller, change: resize(0), session: None });
    let end = scene.now() + seconds(300);
    let (mut ways, mut rival) = ([(holder, node), (node, holder)], scene.begin(B, resize(5)));
    let mut longest = Duration::ZERO;
    while !scene.is_answered(call) && scene.now() < end {
        let (held, until) = (scene.block(ways[0].0, &[ways[0].1]), scene.now() + round_trip / 2);
        while scene.now() < until {
            if scene.is_answered(rival) {
                rival = scene.begin(B, resize(5));
            }
            scene.run_for(millis(50));
            longest = longest.max(scene.now() - scene.history.records[rival].began.time);
        }
        scene.lift(held);
        ways.reverse();
    }
    println!("at {round_trip:?} a trip, the other node waited for up to {longest:?}");
    matches!(scene.history.records[call].outcome(), Some(Outcome::Node(_)))
}

fn a_mount(scene: &mut Scene) -> ClientId {
    let node = scene.clients[A];
    scene.world.machine_mut::<ClientMachine>(node).unwrap().keep_killed_callers();
    A
}

#[test]
fn a_writer_on_a_very_slow_link_gets_past_a_busy_one() {
    assert!(gets_past_a_busy_writer(a_mount, seconds(10)));
    assert!(gets_past_a_busy_writer(|scene| scene.add_library_client(), seconds(6)));
}

#[test]
#[should_panic(expected = "A32 is open")]
fn so_does_a_library_program_on_a_slower_link_still() {
    assert!(gets_past_a_busy_writer(|scene| scene.add_library_client(), seconds(10)), "A32 is open");
}
