//! Changes that outlast their deadlines in a holder's queue.

use std::time::Duration;

use rankfs_proto::{
    Caller, Handle, Instant, Kind, Name, Role,
    machine::Conn,
    ops::{Change, NewNode, Outcome, SetAttr},
    session::{Acked, Request, Terms, ToClient, ToRank, WINDOW},
};
use rankfs_store::MemoryStore;

use crate::rig::Rig;

const CLIENTS: u64 = 50;
const CHANGES_EACH: u64 = 500;
/// A turn takes a millisecond here, so the queue is many times as long as this.
const LIFETIME: Duration = Duration::from_millis(10);

fn create(client: u64, id: u64) -> Request {
    let node = NewNode { kind: Kind::File, mode: 0o644, rdev: 0, target: <_>::default() };
    let change = Change::Make { dir: Handle::ROOT, name: Name::new(format!("{client}.{id}")), node };
    let (acked, released, kept, proviso) = Default::default();
    Request { id, acked, caller: Caller::root(), change, released, kept, proviso }
}

#[test]
fn a_long_queue_after_a_takeover_drains_with_one_question_for_each_change() {
    let store = MemoryStore::new();
    let mut old = Rig::holder(&store);
    let firsts: Vec<_> = (0..CLIENTS).map(|_| old.join(0, 1)).collect();
    old.run(100);
    let mut rig = Rig::new("new", &store);
    rig.order("new", 2, |_| {});
    let rejoin = |first| {
        let (Conn::Accepted(client), conn) = (first, rig.accept(Role::Client)) else { unreachable!() };
        rig.greet_as(conn, client, 0, 2);
        rig.say(conn, ToRank::Ready);
        conn
    };
    let conns: Vec<_> = firsts.into_iter().map(rejoin).collect();
    rig.run(3000);
    let (began, deadline) = (rig.now.instant, |now: Instant| Some(now + LIFETIME));
    for (client, &conn) in (0..).zip(&conns) {
        let terms = Terms { deadline: deadline(began), ..Terms::default() };
        (0..CHANGES_EACH).for_each(|id| rig.say(conn, ToRank::ChangeOn(terms, create(client, id))));
    }

    let (mut made, mut questions) = (0, 0);
    while made < CLIENTS * CHANGES_EACH {
        assert!(rig.now.instant - began < Duration::from_secs(7), "{made} made, after {questions} questions");
        rig.run(2);
        for (conn, told) in std::mem::take(&mut rig.told) {
            for message in told {
                match message {
                    ToClient::StillWanted { id, question, clock } => {
                        questions += 1;
                        rig.say(
                            conn,
                            ToRank::Wanted { id, question, deadline: deadline(clock), is_kept: false },
                        );
                    }
                    ToClient::Reply { outcome: Outcome::Node(_), .. } => made += 1,
                    ToClient::Reply { outcome, .. } => panic!("a change gave {outcome:?}"),
                    _ => {}
                }
            }
        }
    }
    let took = rig.now.instant - began;
    println!("{made} changes took {took:?} and {questions} questions");
    assert!(took > 10 * LIFETIME && questions > made / 2, "the queue was too short to test anything");
    assert!(questions <= made);
}

/// B2005: each bars the readers of what it changes, and all later ones read that.
#[test]
fn thousands_of_confirmed_changes_of_one_file_are_asked_about_side_by_side() {
    const EACH: u64 = 240;
    let mut rig = Rig::holder(&MemoryStore::new());
    let conns: Vec<_> = (0..CLIENTS).map(|_| rig.join(0, 1)).collect();
    rig.run(100);
    let (began, terms) =
        (rig.now.instant, Terms { must_confirm: true, bars_readers: true, ..Terms::default() });
    for (client, &conn) in (0..).zip(&conns) {
        for id in 0..EACH {
            let set = SetAttr { mode: Some(0o700 + id as u16 % 64), ..SetAttr::default() };
            let change = Change::SetAttr { node: Handle::ROOT, set };
            rig.now.instant = rig.now.instant + Duration::from_micros(1);
            rig.say(conn, ToRank::ChangeOn(terms, Request { change, ..create(client, id) }));
        }
    }
    let (mut made, mut questions) = (0, 0);
    while made < CLIENTS * EACH {
        assert!(rig.now.instant - began < Duration::from_secs(7), "{made} made, after {questions} questions");
        rig.run(2);
        for (conn, told) in std::mem::take(&mut rig.told) {
            for message in told {
                match message {
                    ToClient::StillWanted { id, question, .. } => {
                        questions += 1;
                        rig.say(conn, ToRank::Wanted { id, question, deadline: None, is_kept: false });
                    }
                    ToClient::Reply { outcome: Outcome::Node(_), .. } => made += 1,
                    ToClient::Reply { outcome, .. } => panic!("a change gave {outcome:?}"),
                    _ => {}
                }
            }
        }
    }
    println!("{made} changes took {:?} and {questions} questions", rig.now.instant - began);
    assert!(questions <= 4 * made);
}

/// Sends a change with this id, as if all before it were safe. Returns the inode's number, or None if it is put off.
fn make_with_id(rig: &mut Rig, conn: Conn, id: u64) -> Option<u64> {
    rig.say(
        conn,
        ToRank::Change(Request { acked: Acked { below: id, except: Vec::new() }, ..create(0, id) }),
    );
    rig.run(100);
    let said = rig.told.remove(&conn).unwrap().into_iter().find_map(|told| match told {
        ToClient::Reply { outcome: Outcome::Node(attr), .. } => Some(Some(attr.handle.ino.0)),
        ToClient::Busy(_) => Some(None),
        _ => None,
    });
    said.expect("it is answered")
}

#[test]
fn a_client_that_skips_ids_uses_up_no_range_of_inode_numbers() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let [hostile, honest] = [(); 2].map(|()| rig.join(0, 1));
    rig.run(100);
    let before = make_with_id(&mut rig, hostile, 0).unwrap();
    (1..=5).for_each(|n| _ = make_with_id(&mut rig, hostile, n << 20));
    let after = make_with_id(&mut rig, honest, 1).unwrap();
    assert!(after - before < 1000);
}

/// So a wrong limit would cost a correct client only time.
#[test]
fn a_change_after_a_gap_is_made_once_it_has_been_sent_often_enough_and_a_successor_goes_on_from_there() {
    let store = MemoryStore::new();
    let mut old = Rig::holder(&store);
    let first = old.join(0, 1);
    old.run(100);
    let tries = (1..100).find(|_| make_with_id(&mut old, first, WINDOW + 40).is_some());
    assert_eq!(tries, Some(11));

    let mut rig = Rig::new("new", &store);
    rig.order("new", 2, |_| {});
    let conn = rig.join(0, 2);
    rig.run(3000);
    assert!(conn == first && make_with_id(&mut rig, conn, 2 * WINDOW).is_some());
    assert_eq!(make_with_id(&mut rig, conn, 1 << 20), None);
}

/// It asks to be asked whether its caller lives, and does not answer.
#[test]
#[should_panic(expected = "H1751 is open")]
fn a_client_that_confirms_nothing_delays_no_other_change() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let [hostile, honest] = [(); 2].map(|()| rig.join(0, 1));
    rig.run(100);
    rig.say(hostile, ToRank::ChangeOn(Terms { must_confirm: true, ..Terms::default() }, create(0, 0)));
    rig.run(10);
    rig.say(honest, ToRank::Change(create(0, 0)));
    rig.run(100);
    assert!(rig.told[&honest].iter().any(|told| matches!(told, ToClient::Reply { .. })), "H1751 is open");
}
