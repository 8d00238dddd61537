//! What a rank sees when another process goes on as the same client.

use rankfs_client::machine::Call;
use rankfs_proto::{
    Caller,
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, Outcome},
    session::{Hello, ToClient, ToRank},
};

use crate::stage::*;

fn hello_of(joining: Vec<ToRank>) -> Hello {
    let [ToRank::Hello(hello), ..] = &joining[..] else { panic!("{joining:?}") };
    hello.clone()
}

fn successor_of(old: &Stage) -> Stage {
    assert_eq!(old.machine.check_at_rest(), Ok(()));
    let mut new = Stage::with(1, |config| config.seed = 2);
    new.now = old.now;
    new.machine.resume(new.now, old.machine.save());
    new.publish();
    new
}

#[test]
fn a_successor_joins_as_the_same_session_and_goes_on_with_its_numbers() {
    let mut old = Stage::new(1);
    old.change(unlink("a"));
    let first = hello_of(old.welcome(0));
    let id = old.request(0).id;
    old.reply_early(0, id, Outcome::Done);
    assert!(old.machine.check_at_rest().is_err(), "only this process could replay that");
    old.tell(0, ToClient::Safe { through: id });

    let mut new = successor_of(&old);
    let second = hello_of(new.welcome(0));
    assert_eq!((second.token, second.secret, second.new), (first.token, first.secret, false));
    assert!(second.attempt > first.attempt);
    new.change(unlink("b"));
    let request = new.request(0);
    assert_eq!((request.id, request.acked.covers(id)), (id + 1, true));
}

#[test]
fn a_successor_doubts_a_lock_when_its_predecessor_would_have_and_stops_at_its_loss() {
    let mut old = Stage::new(1).joined(&[0]);
    let (family, mode) = (LockFamily::Flock, LockMode::Exclusive);
    let lock = FileLock { family, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
    old.call(Call::Change {
        caller: Caller::root(),
        change: Change::Lock { file: ROOT, lock },
        session: None,
    });
    let id = old.request(0).id;
    old.reply(0, id, Outcome::Done);
    old.renewing.clear();
    old.pass(20_000);

    let mut new = successor_of(&old);
    new.renewing.clear();
    assert!(!new.machine.is_in_doubt(new.now));
    new.pass(11_000);
    assert!(new.machine.is_in_doubt(new.now));
    new.tell(0, ToClient::Evicted { committed: Some(Vec::new()) });
    assert!(new.machine.has_stopped());
}
