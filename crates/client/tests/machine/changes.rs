//! Early and safe replies, replays, the window, and following a directory that has moved.

use rankfs_client::{Value, machine::Call};
use rankfs_proto::{
    Caller, Errno, Handle, Name,
    ops::{Change, Outcome, XattrMode},
    session::{Acked, Deferred, Proviso, ToClient, ToRank, WINDOW},
};

use crate::stage::*;

fn replayed(joining: &[ToRank]) -> Vec<u64> {
    let replays = joining.iter().filter_map(|sent| match sent {
        ToRank::Replay { request, receipt: EARLY, .. } => Some(request.id),
        _ => None,
    });
    replays.collect()
}

#[test]
fn a_takeover_replays_early_replies_in_their_order_and_resends_the_rest() {
    let mut stage = Stage::new(1).joined(&[0]);
    let tickets = ["a", "b", "c", "d"].map(|name| stage.change(unlink(name)));
    let requests = stage.requests(0);
    stage.reply_early(0, 2, Outcome::Done);
    stage.reply_early(0, 0, Outcome::Done);
    stage.reply(0, 3, Outcome::Done);

    stage.take_over(0);
    stage.change(unlink("e"));
    stage.reply(0, 2, Outcome::Done);
    assert_eq!((stage.settled(tickets[2]), stage.settled(tickets[0])), (Some(Ok(Outcome::Done)), None));
    stage.reply(0, 0, Outcome::Done);
    assert_eq!(replayed(&stage.welcome(0)), [2, 0]);

    let resent = stage.requests(0);
    assert_eq!(
        resent.iter().map(|request| (request.id, request.acked.clone())).collect::<Vec<_>>(),
        [1, 4].map(|id| (id, Acked { below: 4, except: vec![1] }))
    );
    assert_eq!(resent[0].change, requests[1].change);
    assert!(tickets.iter().filter(|&&ticket| stage.result(ticket).is_some()).count() == 3);
}

#[test]
fn safe_covers_the_early_replies_that_arrived_before_it() {
    let mut stage = Stage::new(1).joined(&[0]);
    let tickets = ["a", "b", "c"].map(|name| stage.change(unlink(name)));
    [2, 0, 1].into_iter().for_each(|id| stage.reply_early(0, id, Outcome::Done));
    stage.tell(0, ToClient::Safe { through: 0 });
    assert_eq!(tickets.map(|ticket| stage.settled(ticket).is_some()), [true, false, true]);
}

#[test]
fn a_user_whose_share_of_the_window_is_full_waits_until_one_of_its_changes_is_safe() {
    let (mut stage, share) = (Stage::new(1).joined(&[0]), WINDOW * 3 / 4);
    for n in 0..share + 2 {
        stage.change(unlink(&n.to_string()));
    }
    assert_eq!(stage.requests(0).len() as u64, share);
    stage.reply_early(0, 0, Outcome::Done);
    assert_eq!(stage.requests(0), []);
    stage.tell(0, ToClient::Safe { through: 0 });
    assert_eq!(stage.request(0).id, share);

    let caller = Caller { uid: 7, ..Caller::root() };
    stage.call(Call::Change { caller, change: unlink("another user's"), session: None });
    assert_eq!(stage.request(0).change, unlink("another user's"));
}

fn is_a_change_sent_beside(stuck_jobs: u32) -> bool {
    let mut stage = Stage::new(1).joined(&[0]);
    let by = |job, name: &str| {
        let caller = Caller { process_group: Some(job), ..Caller::root() };
        Call::Change { caller, change: unlink(name), session: None }
    };
    for job in 1..=stuck_jobs {
        // By the fifth, a job can have no more than a few places anyway.
        let changes = if job <= 4 { WINDOW } else { 8 };
        (0..changes).for_each(|n| _ = stage.call(by(job, &format!("{job}.{n}"))));
    }
    stage.requests(0);
    stage.call(by(99, "another job's"));
    stage.requests(0).iter().any(|request| request.change == unlink("another job's"))
}

#[test]
fn a_job_whose_changes_are_stuck_leaves_places_for_its_users_other_jobs() {
    assert!(is_a_change_sent_beside(1));
}

#[test]
fn many_jobs_whose_changes_are_stuck_leave_places_for_one_more() {
    assert!(is_a_change_sent_beside(4) && is_a_change_sent_beside(30));
}

#[test]
#[should_panic(expected = "D16 is open")]
fn any_number_of_jobs_whose_changes_are_stuck_leave_places_for_one_more() {
    assert!(is_a_change_sent_beside(40), "D16 is open");
}

#[test]
fn a_change_that_waits_holds_only_its_own_place() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.change(unlink("stuck"));
    stage.request(0);
    for id in 1..3 * WINDOW {
        stage.change(unlink("another"));
        let acked = stage.request(0).acked;
        assert!(acked.admits(0) && acked.admits(id) && (id == 1 || acked.covers(id - 1)));
        stage.reply(0, id, Outcome::Done);
    }
}

#[test]
fn an_idle_session_acknowledges_with_its_next_renewal() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.change(unlink("a"));
    stage.request(0);
    stage.reply(0, 0, Outcome::Done);
    stage.renewing.clear();
    stage.pass(3000);
    assert!(matches!(stage.sent(0)[..], [ToRank::Renew { acked: Acked { below: 1, .. }, .. }]));
}

#[test]
fn moved_is_followed_only_once_it_is_safe_and_is_then_remembered() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let ticket = stage.change(create(handle(5, 0), "a"));
    stage.reply_early(0, 0, Outcome::Moved(1));
    assert_eq!((stage.requests(1), stage.result(ticket)), (vec![], None));
    stage.tell(0, ToClient::Safe { through: 0 });
    assert_eq!(stage.request(1).change, create(handle(5, 1), "a"));
    stage.reply(1, 0, Outcome::Error(Errno::Exists));
    assert!(matches!(
        stage.result(ticket),
        Some(Ok(Value::Changed { outcome: Outcome::Error(_), early: false, .. }))
    ));

    stage.change(create(handle(5, 0), "b"));
    assert_eq!(stage.request(1).id, 1);
}

#[test]
fn two_ranks_that_send_a_change_to_each_other_are_not_asked_in_a_tight_loop() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    stage.change(create(handle(5, 0), "a"));
    let mut bounces = 0;
    for _ in 0..1000 {
        for rank in [0, 1] {
            for request in stage.requests(rank) {
                stage.reply(rank, request.id, Outcome::Moved(1 - rank));
                bounces += 1;
            }
        }
        stage.pass(1);
    }
    assert!((10..30).contains(&bounces), "{bounces}");
}

#[test]
fn a_sync_waits_for_earlier_replies_only() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    stage.change(unlink("a"));
    stage.reply_early(0, 0, Outcome::Done);
    let (all, other) = (
        stage.call(Call::Sync { caller: Caller::root(), of: None }),
        stage.call(Call::Sync { caller: Caller::root(), of: Some(handle(5, 1)) }),
    );
    assert_eq!((stage.result(all), stage.result(other)), (None, Some(Ok(Value::Done))));
    stage.change(unlink("b"));
    stage.reply_early(0, 1, Outcome::Done);
    stage.tell(0, ToClient::Safe { through: 0 });
    assert_eq!(stage.result(all), Some(Ok(Value::Done)));
}

#[test]
fn a_refused_replay_is_a_loss() {
    let mut stage = Stage::new(1).joined(&[0]);
    let ticket = stage.change(unlink("a"));
    stage.reply_early(0, 0, Outcome::Done);
    stage.take_over(0);
    stage.reply(0, 0, Outcome::Error(Errno::Denied));
    let sync = stage.call(Call::Sync { caller: Caller::root(), of: None });
    assert!(matches!((stage.settled(ticket), stage.result(sync)), (Some(Err(_)), Some(Err(_)))));
}

#[cfg(debug_assertions)]
#[test]
fn the_planted_breach_skips_the_replay() {
    rankfs_proto::probe::Breach::plant(Some(rankfs_proto::probe::Breach::NoReplay));
    let mut stage = Stage::new(1).joined(&[0]);
    stage.change(unlink("a"));
    stage.reply_early(0, 0, Outcome::Done);
    stage.take_over(0);
    rankfs_proto::probe::Breach::plant(None);
    assert!(replayed(&stage.welcome(0)).is_empty());
}

#[test]
fn a_change_that_no_rank_would_take_fails_without_being_sent() {
    let mut stage = Stage::new(1).joined(&[0]);
    let (name, value) = (Name::new("user.x"), Some(vec![0; 17 << 20].into()));
    let ticket = stage.change(Change::SetXattr { node: Handle::ROOT, name, value, mode: XattrMode::Any });
    assert_eq!(stage.result(ticket), Some(Err(Errno::TooBig.into())));
    assert_eq!(stage.requests(0), []);
}

#[test]
fn a_change_that_the_rank_has_no_room_for_is_sent_again_and_holds_up_no_other() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.change(unlink("a"));
    let first = stage.request(0);
    stage.tell(0, ToClient::Busy(Deferred::Change(first.id)));
    stage.change(unlink("b"));
    assert_eq!(stage.request(0).change, unlink("b"));
    stage.pass(50);
    assert_eq!(stage.request(0), first);
}

#[test]
fn an_abandoned_change_is_not_sent_and_one_that_was_is_only_asked_after() {
    let mut stage = Stage::new(1).joined(&[0]);
    let [sent, _] = ["sent", "live"].map(|name| stage.change(unlink(name)));
    stage.take_over(0);
    let unsent = stage.change(unlink("unsent"));
    [sent, unsent].into_iter().for_each(|ticket| stage.machine.abandon(ticket));
    stage.welcome(0);
    let resent: Vec<_> =
        stage.requests(0).into_iter().map(|it| (it.change, it.proviso == Proviso::Abandoned)).collect();
    assert_eq!(resent, [(unlink("sent"), true), (unlink("live"), false)]);
    assert!(stage.result(unsent).is_some_and(|result| result.is_err()));

    stage.reply(0, 0, Outcome::Moved(0));
    assert!(stage.requests(0).is_empty() && stage.result(sent).is_some());
}

#[test]
fn a_sync_asks_the_rank_to_hurry_unless_the_last_early_reply_said_that_it_does() {
    let mut stage = Stage::new(1).joined(&[0]);
    for (id, hurried) in [(0, true), (1, false)] {
        stage.change(unlink("a"));
        stage.request(0);
        stage.tell(
            0,
            ToClient::Reply {
                id,
                outcome: Outcome::Done,
                early: Some(EARLY),
                cacheable: false,
                directory: <_>::default(),
                hurried,
            },
        );
        stage.call(Call::Sync { caller: Caller::root(), of: None });
        assert_eq!(stage.sent(0).len(), usize::from(!hurried));
    }
}

#[test]
fn one_users_large_changes_leave_room_at_the_rank_for_anothers() {
    let (mut stage, bytes) = (Stage::new(1).joined(&[0]), 60 << 10);
    let (name, value) = (rankfs_proto::Name::new("user.a"), Some(vec![0; bytes].into()));
    let large = Change::SetXattr { node: ROOT, name, value, mode: rankfs_proto::ops::XattrMode::Any };
    (0..WINDOW).for_each(|_| _ = stage.change(large.clone()));
    assert!((4 << 20..8 << 20).contains(&(stage.requests(0).len() * bytes)));
    stage.call(Call::Change { caller: Caller { uid: 7, ..Caller::root() }, change: large, session: None });
    assert_eq!(stage.request(0).caller.uid, 7);
}
