//! Eviction, refusal, a rank's retirement, and closing.

use std::time::Duration;

use rankfs_client::{
    Ending, Error, Lost, SessionEnd, Value,
    machine::{Call, Notice},
};
use rankfs_proto::{
    Caller, Ino,
    control::{Control, Service},
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, Outcome},
    session::{ToClient, ToRank},
};

use crate::stage::*;

const CLOSE: Call = Call::Close { patience: Duration::from_secs(30) };

fn last_end(stage: &Stage) -> &SessionEnd {
    let mut ends = stage
        .notices
        .iter()
        .filter_map(|it| if let Notice::SessionEnded(end) = it { Some(end) } else { None });
    ends.next_back().expect("no session has ended")
}

#[test]
fn eviction_reports_each_change_by_the_tombstone_and_resends_none() {
    let mut stage = Stage::new(1).joined(&[0]);
    let [kept, lost, unheard, dropped] = ["a", "b", "c", "d"].map(|name| stage.change(unlink(name)));
    stage.reply_early(0, 0, Outcome::Done);
    stage.reply_early(0, 1, Outcome::Done);
    stage.take_over(0);
    let unsent = stage.change(unlink("unsent"));
    let old = stage.connection(0).unwrap();
    stage.sent(0);
    stage.tell(0, ToClient::Evicted { committed: Some(vec![(0, Outcome::Done), (2, Outcome::Done)]) });

    assert_eq!(
        (stage.settled(kept), stage.settled(lost)),
        (Some(Ok(Outcome::Done)), Some(Err(Lost::Discarded)))
    );
    assert!(matches!(stage.result(unheard), Some(Ok(Value::Changed { early: false, .. }))));
    assert_eq!(stage.result(dropped), Some(Err(Lost::Discarded.into())));
    let listed: Vec<_> =
        last_end(&stage).changes.iter().map(|it| (it.told.is_some(), it.fate.is_ok())).collect();
    assert_eq!(listed, [(true, true), (true, false), (false, true), (false, false)]);
    assert_eq!(stage.sent_on(old), [ToRank::Goodbye]);

    assert_eq!(stage.result(unsent), Some(Err(Error::Stopped)));
}

#[test]
fn after_an_eviction_that_took_nothing_a_new_session_gets_only_what_was_never_sent() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.change(unlink("kept"));
    stage.change(unlink("dropped"));
    stage.reply_early(0, 0, Outcome::Done);
    stage.take_over(0);
    stage.change(unlink("unsent"));
    let ToRank::Hello(old_hello) = stage.sent(0).remove(0) else { panic!() };
    stage.tell(0, ToClient::Evicted { committed: Some(vec![(0, Outcome::Done)]) });

    let [ToRank::Hello(hello), ToRank::Ready] = &stage.welcome(0)[..] else { panic!("nothing is replayed") };
    assert!(hello.new && hello.token != old_hello.token && hello.secret == old_hello.secret);
    let request = stage.request(0);
    assert_eq!((request.id, request.change), (0, unlink("unsent")));
}

#[test]
fn without_a_tombstone_the_fate_is_unknown_and_the_cache_and_the_session_are_gone() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.fetch(0, lookup("x"), absent()).unwrap_err();
    let ticket = stage.change(unlink("a"));
    stage.reply_early(0, 0, Outcome::Done);
    let Some(Ok(Value::Changed { session, .. })) = stage.result(ticket) else { panic!() };
    let sync = stage.call(Call::Sync { caller: Caller::root(), of: None });
    stage.tell(0, ToClient::Evicted { committed: None });

    assert_eq!(
        (stage.settled(ticket), stage.result(sync)),
        (Some(Err(Lost::Unknown)), Some(Err(Error::Stopped)))
    );
    assert_eq!(stage.cached(lookup("x")), None);
    assert!(!stage.machine.is_live(session));
    let tied =
        stage.call(Call::Change { caller: Caller::root(), change: unlink("b"), session: Some(session) });
    assert_eq!(stage.result(tied), Some(Err(Error::Stopped)));
}

#[test]
fn a_refusal_fails_the_calls_and_is_not_retried() {
    let mut stage = Stage::new(1);
    let tickets = [stage.read(lookup("a")), stage.change(unlink("a"))];
    stage.tell(0, ToClient::Refused { reason: "revoked".into() });
    for ticket in tickets {
        assert_eq!(stage.result(ticket), Some(Err(Error::Refused("revoked".into()))));
    }
    stage.pass(10_000);
    assert_eq!(stage.machine.stats().dials, 1);
}

#[test]
fn work_that_never_reached_a_retired_rank_goes_to_its_heir() {
    let mut stage = Stage::new(2).joined(&[0]);
    stage.change(create(handle(5, 1), "a"));
    stage.map.ranks[1].service = Service::Retired { heir: 0 };
    stage.publish();
    assert_eq!(stage.connection(1), None);
    assert_eq!(stage.request(0).change, create(handle(5, 0), "a"));
}

#[test]
fn an_idle_client_learns_from_the_heir_that_a_retired_rank_had_evicted_it() {
    let mut stage = Stage::new(2).joined(&[1]);
    stage.map.ranks[1].service = Service::Retired { heir: 0 };
    stage.publish();
    stage.tell(0, ToClient::Evicted { committed: Some(Vec::new()) });
    assert_eq!((last_end(&stage).session.rank, &last_end(&stage).why), (1, &Ending::Evicted));
}

#[test]
fn leaving_waits_for_open_changes_and_for_the_heir_to_know_what_is_held() {
    let mut stage = Stage::new(2).joined(&[1]);
    stage.machine.hold(Ino(5));
    stage.change(create(handle(5, 1), "a"));
    stage.request(1);
    stage.map.ranks[1].service = Service::Draining { heir: 0 };
    stage.publish();
    stage.tell(1, ToClient::Leave);
    stage.reply(1, 0, Outcome::Done);
    stage.pass(100);
    assert_eq!(stage.sent(1), []);
    stage.welcome(0);
    stage.pass(100);
    assert_eq!(stage.sent(1), [ToRank::Goodbye]);
    assert_eq!(last_end(&stage).why, Ending::Retired);
    stage.tell(1, ToClient::Farewell);
    assert_eq!(stage.connection(1), None);
}

#[test]
fn leaving_waits_for_the_last_file_lock_wherever_it_is_released() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let mut lock = |rank, mode, first, last| {
        let lock = FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first, last };
        stage.change(Change::Lock { file: handle(5, rank), lock });
        let id = stage.request(rank).id;
        stage.reply(rank, id, Outcome::Done);
        stage.tell(1, ToClient::Leave);
        stage.pass(100);
        stage.sent(1) == [ToRank::Goodbye]
    };
    assert!(!lock(1, LockMode::Exclusive, 10, 29));
    assert!(!lock(0, LockMode::Unlock, 15, 19));
    assert!(!lock(0, LockMode::Shared, 20, 99));
    assert!(lock(0, LockMode::Unlock, 0, 14));
}

#[test]
fn closing_waits_for_safety_and_then_for_farewells() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    stage.change(unlink("a"));
    stage.request(0);
    stage.reply_early(0, 0, Outcome::Done);
    let close = stage.call(CLOSE);
    let late = stage.read(lookup("a"));
    assert_eq!(stage.result(late), Some(Err(Error::Closed)));
    assert_eq!((stage.sent(0), stage.sent(1)), (vec![], vec![ToRank::Goodbye]));
    stage.tell(0, ToClient::Safe { through: 0 });
    assert_eq!(stage.sent(0), [ToRank::Goodbye]);
    stage.tell(0, ToClient::Farewell);
    assert_eq!(stage.result(close), None);
    stage.tell(1, ToClient::Farewell);
    assert_eq!(stage.result(close), Some(Ok(Value::Done)));
    assert!(stage.wires.values().all(|wire| !wire.open));
}

#[test]
fn closing_is_bounded_and_says_what_it_does_not_know() {
    let mut stage = Stage::new(1).joined(&[0]);
    let ticket = stage.change(unlink("a"));
    stage.request(0);
    stage.reply_early(0, 0, Outcome::Done);
    let (conn, close) = (stage.connection(0).unwrap(), stage.call(CLOSE));
    stage.pass(29_000);
    assert_eq!(stage.result(close), None);
    stage.pass(1100);
    assert_eq!(
        (stage.result(close), stage.settled(ticket)),
        (Some(Err(Lost::Unknown.into())), Some(Err(Lost::Unknown)))
    );
    assert_eq!(stage.sent_on(conn), [], "a goodbye would say that all is settled");
}

#[test]
fn a_revoked_client_fails_its_calls_although_its_rank_has_moved() {
    let mut stage = Stage::new(1).joined(&[0]);
    let sent = stage.change(unlink("sent"));
    stage.cut(stage.connection(0).unwrap());
    let (unsent, read) = (stage.change(unlink("unsent")), stage.read(lookup("a")));
    stage.tell_on(stage.monitors()[0], Control::Revoked);
    assert_eq!(stage.result(sent), Some(Err(Lost::Unknown.into())));
    for ticket in [unsent, read, stage.read(lookup("later"))] {
        assert!(matches!(stage.result(ticket), Some(Err(Error::Refused(_)))));
    }
    stage.pass(60_000);
    assert!(stage.wires.values().all(|wire| !wire.open));
}

#[test]
fn a_client_that_goes_on_after_an_eviction_has_neither_its_cache_nor_its_session() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.fetch(0, lookup("x"), absent()).unwrap_err();
    let ticket = stage.change(unlink("a"));
    stage.reply_early(0, 0, Outcome::Done);
    let Some(Ok(Value::Changed { session, .. })) = stage.result(ticket) else { panic!() };
    assert!(stage.cached(lookup("x")).is_some());
    stage.tell(0, ToClient::Evicted { committed: Some(vec![(0, Outcome::Done)]) });
    stage.welcome(0);

    assert_eq!(stage.cached(lookup("x")), None);
    let tied =
        stage.call(Call::Change { caller: Caller::root(), change: unlink("b"), session: Some(session) });
    assert_eq!(stage.result(tied), Some(Err(Error::SessionEnded)));
}
