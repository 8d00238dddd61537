//! What a sync covers, and what waits for a job's earlier steps.

use rankfs_client::{Value, machine::Call};
use rankfs_proto::{
    Caller, Handle,
    control::Service,
    ops::{Change, Outcome, SetAttr},
    session::{ToClient, ToRank},
};

use crate::stage::*;

fn truncation(node: Handle) -> Change {
    Change::SetAttr { node, set: SetAttr { size: Some(0), ..SetAttr::default() } }
}

impl Stage {
    fn answered_early(&mut self, rank: u16, caller: &Caller, change: Change) {
        self.sent(rank);
        self.call(Call::Change { caller: caller.clone(), change, session: None });
        let id = self.request(rank).id;
        self.reply_early(rank, id, Outcome::Done);
    }

    fn evict(&mut self, rank: u16) {
        self.tell(rank, ToClient::Evicted { committed: Some(Vec::new()) });
    }

    fn has_sent_a_change(&mut self, rank: u16) -> bool {
        self.sent(rank).iter().any(|message| matches!(message, ToRank::Change(_)))
    }

    fn sync_waits(&mut self, caller: &Caller, node: Handle) -> bool {
        let sync = self.call(Call::Sync { caller: caller.clone(), of: Some(node) });
        self.result(sync).is_none()
    }
}

#[test]
fn a_sync_waits_for_its_inode_and_its_job_at_any_rank_and_for_no_other_jobs() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let (own, elsewhere) = (job(1, 1), handle(6, 0));
    stage.answered_early(1, &own, truncation(handle(5, 1)));
    assert!(stage.sync_waits(&job(2, 2), handle(5, 0)), "the handle is from before a move");
    assert!(!stage.sync_waits(&job(1, 2), elsewhere) && !stage.sync_waits(&job(2, 1), elsewhere));

    let sync = stage.call(Call::Sync { caller: own, of: Some(elsewhere) });
    assert_eq!(stage.result(sync), None);
    stage.tell(1, ToClient::Safe { through: 0 });
    assert_eq!(stage.result(sync), Some(Ok(Value::Done)));
}

#[test]
fn a_sync_by_a_retired_ranks_handle_waits_for_the_heir() {
    let mut stage = Stage::new(2).joined(&[0]);
    stage.map.ranks[1].service = Service::Retired { heir: 0 };
    stage.publish();
    stage.answered_early(0, &job(1, 1), unlink("a"));
    assert!(stage.sync_waits(&job(2, 2), handle(5, 1)));
}

#[test]
fn a_job_destroys_nothing_until_its_steps_at_other_ranks_are_safe() {
    for is_lost in [false, true] {
        let (mut stage, own) = (Stage::new(2).joined(&[0, 1]), job(1, 1));
        stage.answered_early(1, &own, create(handle(5, 1), "copy"));
        stage.answered_early(0, &job(1, 2), unlink("a stranger's"));
        stage.answered_early(0, &own, create(ROOT, "harmless"));
        let removal =
            stage.call(Call::Change { caller: own.clone(), change: unlink("original"), session: None });
        // A later step must not keep it waiting for ever.
        stage.answered_early(1, &own, create(handle(5, 1), "later"));
        stage.pass(20);
        assert!(!stage.has_sent_a_change(0));

        if is_lost {
            stage.evict(1)
        } else {
            stage.tell(1, ToClient::Safe { through: 0 })
        }
        stage.pass(20);
        assert_eq!(stage.has_sent_a_change(0), !is_lost);
        assert_eq!(stage.result(removal).is_some_and(|result| result.is_err()), is_lost);
    }
}

#[test]
fn a_removal_and_a_sync_go_on_once_no_step_is_left_but_those_of_other_tasks() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let [own, first, second] = [2, 3, 4].map(|id| Caller { lineage: Some([id, 1].into()), ..job(1, 1) });
    [first, second].iter().for_each(|task| stage.answered_early(1, task, create(handle(5, 1), "output")));
    stage.call(Call::Change { caller: own.clone(), change: unlink("scratch"), session: None });
    let sync = stage.call(Call::Sync { caller: own, of: Some(ROOT) });
    for (task, is_last) in [(4, false), (3, true)] {
        let holdups = stage.machine.holdups().into_iter().filter(|holdup| holdup.awaited[0] == task);
        holdups.for_each(|holdup| stage.machine.end_holdup(holdup));
        stage.pass(20);
        assert_eq!((stage.has_sent_a_change(0), stage.result(sync).is_some()), (is_last, is_last));
    }
}

#[test]
fn a_marker_follows_its_jobs_step_at_another_rank_unless_that_rank_is_late() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Step {
        Safe,
        Lost,
        Late,
    }
    for step in [Step::Safe, Step::Lost, Step::Late] {
        let (mut stage, own) =
            (Stage::new(2).joined(&[0, 1]), Caller { lineage: Some([2, 1].into()), ..job(1, 1) });
        stage.answered_early(1, &own, create(handle(5, 1), "output"));
        stage.answered_early(
            0,
            &Caller { process_group: Some(2), ..own.clone() },
            create(ROOT, "a stranger's"),
        );
        let marker =
            stage.call(Call::Change { caller: own.clone(), change: create(ROOT, "done"), session: None });
        stage.pass(50);
        assert!(!stage.has_sent_a_change(0));

        match step {
            Step::Safe => stage.tell(1, ToClient::Safe { through: 0 }),
            Step::Lost => stage.evict(1),
            Step::Late => stage.pass(50),
        }
        stage.pass(20);
        assert_eq!(stage.has_sent_a_change(0), step != Step::Lost, "{step:?}");
        assert_eq!(stage.result(marker).is_some(), step == Step::Lost, "{step:?}");
        if step == Step::Late {
            // The job waits for that rank only once, however many more steps it answers.
            stage.answered_early(1, &own, create(handle(5, 1), "more"));
            stage.answered_early(0, &own, create(ROOT, "done again"));
        }
    }
}
