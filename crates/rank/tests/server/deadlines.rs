//! Changes that outlast their deadlines in a holder's queue.

use std::time::Duration;

use rankfs_proto::{
    Caller, Handle, Instant, Kind, Name, Role,
    machine::Conn,
    ops::{Change, NewNode, Outcome},
    session::{Request, Terms, ToClient, ToRank},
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

/// It leaves a gap after each request's id.
#[test]
#[should_panic(expected = "H1751 is open")]
fn a_client_uses_up_no_more_inode_numbers_than_it_sends_requests() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let conn = rig.join(0, 1);
    let [first, .., last] = [1, 2, 3, 4, 5].map(|n| {
        rig.run(100);
        let (id, acked) = (n << 20, rankfs_proto::session::Acked { below: n << 20, except: Vec::new() });
        rig.say(conn, ToRank::Change(Request { acked, ..create(0, id) }));
        rig.run(100);
        let made = rig.told[&conn].iter().rev().find_map(|told| match told {
            ToClient::Reply { outcome: Outcome::Node(attr), .. } => Some(attr.handle.ino.0),
            _ => None,
        });
        made.unwrap()
    });
    assert!(last - first < 100_000, "H1751 is open");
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
