//! A writer that others keep overtaking gets a turn.

use rankfs_proto::{
    Errno, Handle, Kind,
    ops::{Change, Outcome, SetAttr},
};
use rankfs_sim::{
    cluster::{Cluster, Shape, change},
    dice::{millis, seconds},
    world::Trace,
};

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
