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
