//! A client's steps keep their order across ranks, and deposits let it pass a rank that is late.

use rankfs_client::{Ticket, Value, machine::Call};
use rankfs_proto::{
    Caller, Errno, RankId,
    ops::{Change, Outcome, Write, WriteKind},
    session::{Deposit, Proviso, ToClient, ToRank},
};

use crate::stage::*;

fn output(name: &str) -> Change {
    create(handle(5, 1), name)
}

impl Stage {
    /// For a change at rank 0, which refuses to carry what came before it.
    fn begin_as(&mut self, caller: &Caller, change: Change) -> Ticket {
        let ticket = self.call(Call::Change { caller: caller.clone(), change, session: None });
        let (_, id) = self.carrying(0);
        self.tell(0, ToClient::NotCarried(id));
        ticket
    }

    /// The ids of the steps that the rank has been sent, and of the one change that carries them.
    pub fn carrying(&mut self, rank: RankId) -> (Vec<u64>, u64) {
        match &self.sent(rank)[..] {
            [ToRank::Carrying { steps, request, .. }] => (steps.iter().flat_map(ids).collect(), request.id),
            other => panic!("{other:?}"),
        }
    }

    /// The deposits that have been sent to the rank, which must have been sent no change.
    fn deposits(&mut self, rank: RankId) -> Vec<Deposit> {
        let deposit = |message| match message {
            ToRank::Change(_) | ToRank::Carrying { .. } => panic!("{message:?} was not held back"),
            ToRank::Deposit(deposit) => Some(deposit),
            _ => None,
        };
        self.sent(rank).into_iter().filter_map(deposit).collect()
    }

    fn confirm(&mut self, deposit: &Deposit) {
        self.tell(0, ToClient::Deposited { rank: deposit.rank, number: deposit.number });
    }
}

fn ids(deposit: &Deposit) -> Vec<u64> {
    deposit.replies.iter().map(|(request, ..)| request.id).collect()
}

#[test]
fn a_removal_or_a_marker_leaves_only_once_its_jobs_step_at_another_rank_is_safe() {
    for (change, is_lost) in
        [unlink("original"), create(ROOT, "done")].iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut stage, own) = (Stage::new(2).joined(&[0, 1]), job(1, 1));
        stage.answered_early(1, &own, output("copy"));
        let next = stage.begin_as(&own, change.clone());
        // A later step must not keep it waiting for ever.
        stage.answered_early(1, &own, output("later"));
        stage.pass(10_000);
        assert!(!stage.has_sent_a_change(0));

        if is_lost {
            stage.tell(1, ToClient::Evicted { committed: Some(Vec::new()) });
            let sent = stage.sent(0);
            assert!(
                matches!(&sent[..], [ToRank::Withdraw(0), ToRank::Change(it)] if it.proviso == Proviso::Abandoned)
            );
            stage.reply(0, 0, Outcome::Error(Errno::Again));
        } else {
            stage.tell(1, ToClient::Safe { through: 0 });
        }
        assert_eq!(stage.result(next).is_some_and(|result| result.is_err()), is_lost);
        assert!(is_lost && stage.connection(0).is_none() || stage.has_sent_a_change(0) != is_lost);
    }
}

#[test]
fn a_late_ranks_requests_are_all_deposited_and_the_job_goes_on_when_they_are_stored() {
    let (mut stage, own) = (Stage::new(2).joined(&[0, 1]), job(1, 1));
    stage.answered_early(1, &job(2, 2), output("a stranger's"));
    stage.answered_early(1, &own, output("out"));
    stage.begin_as(&own, create(ROOT, "done"));
    stage.pass(99);
    assert!(stage.deposits(0).is_empty());
    stage.pass(10);
    let first = stage.deposits(0).remove(0);
    assert_eq!((first.rank, first.epoch, ids(&first)), (1, 1, vec![0, 1]));

    // With no answer it is sent again, and still names the holder that gave the replies.
    stage.answered_early(1, &own, output("more"));
    stage.take_over(1);
    stage.pass(510);
    let again = stage.deposits(0).remove(0);
    assert_eq!((again.epoch, ids(&again)), (1, vec![0, 1, 2]));
    stage.confirm(&first);
    assert!(stage.has_sent_a_change(0));

    // The rank is late already, so the next step waits only for its own deposit.
    stage.begin_as(&own, unlink("in"));
    assert_eq!(ids(&stage.deposits(0)[0]), [2]);
}

#[test]
fn a_deposit_is_enough_for_a_sync_of_another_file_and_not_for_the_files_own() {
    let (mut stage, own) = (Stage::new(2).joined(&[0, 1]), job(1, 1));
    stage.answered_early(1, &own, output("out"));
    let [other, its_own, after_a_move, all] = [Some(ROOT), Some(handle(5, 1)), Some(handle(5, 0)), None]
        .map(|of| stage.call(Call::Sync { caller: own.clone(), of }));
    stage.pass(110);
    let deposit = stage.deposits(0).remove(0);
    assert_eq!(stage.result(other), None);
    stage.confirm(&deposit);
    assert_eq!(stage.result(other), Some(Ok(Value::Done)));
    assert_eq!([its_own, after_a_move, all].map(|sync| stage.result(sync)), [None, None, None]);
}

#[test]
fn a_step_comes_after_those_of_every_user_and_process_group() {
    let write_back = |rank| Change::Write {
        file: handle(5, rank),
        write: Write { kind: WriteKind::Place, ..Write::default() },
    };
    for next in [job(1, 2), job(2, 1), job(2, 2)] {
        for (first, second) in [(write_back(1), unlink("in")), (create(handle(6, 1), "copy"), write_back(0))]
        {
            let mut stage = Stage::new(2).joined(&[0, 1]);
            stage.answered_early(1, &job(1, 1), first);
            stage.begin_as(&next, second);
            let sync = stage.call(Call::Sync { caller: next.clone(), of: Some(ROOT) });
            stage.pass(110);
            let deposit = stage.deposits(0).remove(0);
            assert_eq!(stage.result(sync), None);

            // Rank 1 stays silent, and holds up nobody any longer.
            stage.confirm(&deposit);
            assert!(stage.has_sent_a_change(0));
            assert_eq!(stage.result(sync), Some(Ok(Value::Done)));
        }
    }
}

#[test]
fn a_change_carries_each_earlier_step_until_its_rank_is_known_to_have_that() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let remove = |stage: &mut Stage, name| {
        stage.call(Call::Change { caller: job(2, 2), change: unlink(name), session: None })
    };
    stage.answered_early(1, &job(1, 1), output("out"));
    for (id, name) in (0..).zip(["first", "beside it"]) {
        remove(&mut stage, name);
        assert_eq!(stage.carrying(0), (vec![0], id));
    }
    stage.reply_early(0, 0, Outcome::Done);
    remove(&mut stage, "later");
    assert_eq!(stage.request(0).id, 2);
}

#[test]
fn a_change_waits_for_more_steps_than_it_can_carry() {
    let (mut stage, caller) = (Stage::new(2).joined(&[0, 1]), job(1, 1));
    (0..100).for_each(|number| stage.answered_early(1, &caller, output(&number.to_string())));
    stage.call(Call::Change { caller, change: unlink("in"), session: None });
    assert!(!stage.has_sent_a_change(0));
    stage.tell(1, ToClient::Safe { through: 97 });
    assert_eq!(stage.carrying(0).0, [98, 99]);
}

#[test]
fn what_a_rank_has_refused_to_carry_is_brought_again_so_that_its_steps_have_no_gap() {
    let (mut stage, caller) = (Stage::new(2).joined(&[0, 1]), job(1, 1));
    stage.answered_early(1, &caller, output("out"));
    // Nothing waits for this one, since it alters no file.
    stage.call(Call::Change { caller: caller.clone(), change: output("out"), session: None });
    stage.reply_early(1, 1, Outcome::Error(Errno::Exists));
    stage.begin_as(&caller, unlink("in"));
    stage.tell(1, ToClient::Safe { through: 0 });
    assert_eq!(stage.request(0).id, 0);
    stage.reply(0, 0, Outcome::Done);

    stage.answered_early(1, &caller, output("next"));
    stage.call(Call::Change { caller, change: unlink("later"), session: None });
    assert_eq!(stage.carrying(0).0, [1, 2]);
}
