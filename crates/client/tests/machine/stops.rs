//! A client that has lost something stops, and no other does.

use rankfs_client::{Error, Value, machine::Call};
use rankfs_proto::{
    Caller, Errno, Ino,
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, Outcome, Write},
    session::{Proviso, ToClient, ToRank},
};

use crate::stage::*;

const EVICTED: ToClient = ToClient::Evicted { committed: Some(Vec::new()) };

fn locking(mode: LockMode) -> Change {
    let lock = FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first: 0, last: 9 };
    Change::Lock { file: handle(5, 0), lock }
}

impl Stage {
    /// Sends the change to rank 0, and returns its id there.
    fn send(&mut self, change: Change) -> u64 {
        self.change(change);
        self.request(0).id
    }

    /// Whether a read, a change and a sync at rank 1 all fail at once, for the loser and for strangers.
    fn refuses_all(&mut self) -> bool {
        let callers = [Caller::root(), job(1, 1), job(2, 2)];
        let calls = callers.into_iter().flat_map(|caller| {
            let node = handle(6, 1);
            [
                Call::Read { caller: caller.clone(), read: rankfs_client::Read::GetAttr { node } },
                Call::Change { caller: caller.clone(), change: create(node, "new"), session: None },
                Call::Sync { caller, of: Some(node) },
            ]
        });
        let tickets: Vec<_> = calls.map(|call| self.call(call)).collect();
        tickets.into_iter().all(|ticket| self.result(ticket) == Some(Err(Error::Stopped)))
    }
}

#[test]
fn a_lost_change_a_commit_of_unknown_fate_or_any_lost_lock_fails_everybodys_calls_for_good() {
    let losses: [fn(&mut Stage) -> &'static str; 4] = [
        |stage| {
            let id = stage.send(unlink("a"));
            stage.reply_early(0, id, Outcome::Done);
            stage.tell(0, EVICTED);
            "1 change"
        },
        |stage| {
            stage.send(Change::Write { file: handle(5, 0), write: Write::default() });
            stage.tell(0, ToClient::Evicted { committed: None });
            "1 change"
        },
        |stage| {
            let id = stage.send(locking(LockMode::Shared));
            stage.reply(0, id, Outcome::Done);
            stage.tell(0, EVICTED);
            "locks on 1 file"
        },
        |stage| {
            stage.machine.stop_for_lost_bytes(Ino(5));
            "writes to 1 file"
        },
    ];
    for lose in losses {
        let mut stage = Stage::new(2).joined(&[0, 1]);
        let lost = lose(&mut stage);
        assert_eq!(stage.machine.loss().unwrap().to_string(), lost);
        let sent = stage.machine.stats().requests_sent;
        for pause in [0, 6000, 600_000] {
            stage.pass(pause);
            assert!(stage.refuses_all(), "{lost}, {pause} ms later");
        }
        assert_eq!(stage.machine.stats().requests_sent, sent);
    }
}

#[test]
fn an_eviction_that_takes_nothing_stops_nobody() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let locked = stage.send(locking(LockMode::Exclusive));
    stage.reply(0, locked, Outcome::Done);
    let [kept, refused, unlocked, _unanswered] =
        [unlink("a"), unlink("b"), locking(LockMode::Unlock), unlink("c")].map(|it| stage.send(it));
    stage.reply_early(0, kept, Outcome::Done);
    stage.reply_early(0, refused, Outcome::Error(Errno::NotFound));
    stage.tell(
        0,
        ToClient::Evicted { committed: Some(vec![(kept, Outcome::Done), (unlocked, Outcome::Done)]) },
    );
    stage.welcome(0);

    assert_eq!(stage.machine.loss(), None);
    stage.send(unlink("next"));
    let sync = stage.call(Call::Sync { caller: Caller::root(), of: None });
    assert_eq!(stage.result(sync), Some(Ok(Value::Done)));
}

#[test]
fn a_change_that_the_tombstone_sends_on_does_not_outrun_the_stop() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let [moved, lost] = [create(handle(5, 0), "marker"), unlink("a")].map(|it| stage.send(it));
    stage.reply_early(0, lost, Outcome::Done);
    stage.tell(0, ToClient::Evicted { committed: Some(vec![(moved, Outcome::Moved(1))]) });
    assert!(!stage.sent(1).iter().any(|message| matches!(message, ToRank::Change(_))));
}

#[test]
fn a_stopped_client_saves_its_early_replies_withdraws_the_rest_and_then_leaves() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let [early, open] = ["early", "open"].map(|name| stage.change(create(handle(6, 1), name)));
    stage.requests(1);
    stage.reply_early(1, 0, Outcome::Done);
    let lost = stage.send(unlink("a"));
    stage.reply_early(0, lost, Outcome::Done);
    stage.tell(0, EVICTED);
    assert_eq!(stage.sent(1), [ToRank::Withdraw(1)]);

    stage.take_over(1);
    assert!(stage.welcome(1).iter().any(|message| matches!(message, ToRank::Replay { .. })));
    assert_eq!(stage.request(1).proviso, Proviso::Abandoned);
    stage.reply(1, 1, Outcome::Error(Errno::Again));
    assert_eq!((stage.result(open), stage.sent(1)), (Some(Err(Error::Stopped)), vec![]));
    stage.tell(1, ToClient::Safe { through: 0 });
    assert_eq!((stage.settled(early), stage.sent(1)), (Some(Ok(Outcome::Done)), vec![ToRank::Goodbye]));
}

#[test]
fn a_stopped_client_answers_nothing_from_its_cache() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    stage.fetch(0, lookup("x"), found(file(7, 0))).unwrap();
    assert!(stage.cached(lookup("x")).is_some());
    stage.machine.stop_for_lost_bytes(Ino(5));
    assert_eq!(stage.cached(lookup("x")), None);
}

#[test]
fn a_stopped_client_says_goodbye_to_a_rank_that_may_have_had_its_hello() {
    let mut stage = Stage::new(2).joined(&[0]);
    stage.change(create(handle(6, 1), "first"));
    stage.cut(stage.connection(1).unwrap());
    stage.machine.stop_for_lost_bytes(Ino(5));
    stage.pass(1000);
    stage.welcome(1);
    assert_eq!(stage.sent(1), [ToRank::Goodbye]);
}

#[test]
fn a_change_that_named_a_lock_which_its_client_has_given_up_since_is_made_again() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let locked = stage.send(locking(LockMode::Shared));
    stage.reply(0, locked, Outcome::Done);
    let written = stage.change(Change::Write { file: handle(5, 1), write: Write::default() });
    let write = stage.request(1);
    assert!(matches!(write.proviso, Proviso::Holds(_)));
    let unlocked = stage.send(locking(LockMode::Unlock));
    stage.reply(0, unlocked, Outcome::Done);
    stage.reply(1, write.id, Outcome::Error(Errno::LockLost));
    stage.pass(20);
    assert_eq!((stage.result(written), stage.request(1).proviso), (None, Proviso::None));
}
