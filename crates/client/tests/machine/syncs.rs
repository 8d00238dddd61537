//! What a sync covers, who hears of a loss, and what a loss stops.

use rankfs_client::{Value, machine::Call};
use rankfs_proto::{
    Caller, Errno, Handle, Ino, Name,
    control::Service,
    ops::{Change, Expected, Outcome, RenameMode, SetAttr},
    session::{ToClient, ToRank},
};

use crate::stage::*;

fn truncation(node: Handle) -> Change {
    Change::SetAttr { node, set: SetAttr { size: Some(0), ..SetAttr::default() } }
}

fn rename(from: &str, to: &str) -> Change {
    Change::rename((ROOT, Name::new(from)), (ROOT, Name::new(to)), RenameMode::Replace)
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
        self.welcome(rank);
    }

    fn has_sent_a_change(&mut self, rank: u16) -> bool {
        self.sent(rank).iter().any(|message| matches!(message, ToRank::Change(_)))
    }

    fn sync_waits(&mut self, caller: &Caller, node: Handle) -> bool {
        let sync = self.call(Call::Sync { caller: caller.clone(), of: Some(node) });
        self.result(sync).is_none()
    }

    fn refuses(&mut self, caller: &Caller, change: Change) -> bool {
        let ticket = self.call(Call::Change { caller: caller.clone(), change, session: None });
        self.result(ticket).is_some_and(|result| result.is_err())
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
fn each_job_and_each_user_hears_of_its_own_loss_however_late() {
    let (mut stage, jobs) = (Stage::new(1).joined(&[0]), [job(1, 1), job(1, 2), job(2, 3)]);
    jobs.iter().for_each(|job| stage.answered_early(0, job, unlink("a")));
    stage.evict(0);
    // The last is another command of the user whose job has not asked.
    for caller in [job(9, 9), job(1, 1), job(1, 2), job(2, 4)] {
        assert!(stage.sync_fails(&caller, Some(ROOT)), "{caller:?}");
        stage.pass(61_000);
        assert!(!stage.sync_fails(&caller, Some(ROOT)), "{caller:?}");
    }
    assert!(stage.sync_fails(&jobs[2], Some(handle(5, 0))), "any sync vouches for all of its job's changes");
}

#[test]
fn a_descriptor_that_was_open_hears_of_a_loss_whoever_else_has() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.machine.hold(ROOT.ino);
    let opened = stage.machine.loss_count();
    stage.answered_early(0, &job(1, 1), unlink("a"));
    stage.evict(0);
    assert!(stage.sync_fails(&job(1, 1), Some(ROOT)));
    assert!(stage.machine.loss_since(ROOT.ino, opened).is_some());
    assert!(stage.machine.loss_since(ROOT.ino, stage.machine.loss_count()).is_none());
}

#[test]
fn a_sync_whose_caller_has_gone_takes_no_news_with_it() {
    let (mut stage, caller) = (Stage::new(1).joined(&[0]), job(1, 1));
    stage.answered_early(0, &caller, unlink("a"));
    let [noticed, _unnoticed] =
        [(); 2].map(|()| stage.call(Call::Sync { caller: caller.clone(), of: Some(ROOT) }));
    stage.machine.abandon(noticed);
    stage.evict(0);
    stage.pass(61_000);
    assert!(stage.sync_fails(&job(2, 2), Some(ROOT)));
}

#[test]
fn a_lost_rename_is_told_to_its_file_and_keeps_that_from_being_overwritten() {
    let (mut stage, data, stranger) = (Stage::new(1).joined(&[0]), file(5, 0), job(2, 2));
    stage.fetch(0, lookup("data"), found(data.clone())).unwrap();
    stage.answered_early(0, &job(1, 1), rename("data", "data.1"));
    stage.evict(0);
    assert!(stage.sync_fails(&stranger, Some(handle(6, 0))));
    assert!(stage.refuses(&stranger, truncation(data.handle)));
    assert!(stage.machine.check_write(&stranger, data.handle.ino).is_err());
    assert!(stage.sync_fails(&stranger, Some(data.handle)));
    assert!(!stage.refuses(&stranger, truncation(data.handle)));
}

#[test]
fn a_job_that_has_lost_a_change_can_make_no_other_until_it_has_heard() {
    let (mut stage, [syncs, goes_on, ended]) = (Stage::new(2).joined(&[0, 1]), [1, 2, 3].map(|n| job(1, n)));
    [&syncs, &goes_on, &ended].into_iter().for_each(|job| stage.answered_early(0, job, create(ROOT, "copy")));
    stage.evict(0);
    stage.pass(600_000);
    let original = || truncation(handle(5, 1));
    assert!(!stage.refuses(&job(1, 4), original()) && !stage.refuses(&job(1, 4), create(ROOT, "new")));

    assert!(stage.refuses(&syncs, original()) && stage.sync_fails(&syncs, Some(handle(5, 1))));
    assert!(!stage.refuses(&syncs, original()));

    assert!(stage.refuses(&goes_on, original()) && stage.refuses(&goes_on, original()));
    stage.pass(61_000);
    assert!(!stage.refuses(&goes_on, original()));
    assert!(stage.sync_fails(&goes_on, Some(handle(5, 1))), "refusals do not stand in for a sync's error");

    stage.machine.forget_jobs(|job| job.process_group == 3);
    assert!(!stage.refuses(&ended, original()));
}

#[test]
fn a_file_that_has_lost_writes_gets_no_new_name_until_it_is_written_anew() {
    let (mut stage, new, caller) = (Stage::new(1).joined(&[0]), file(5, 0), job(1, 1));
    stage.fetch(0, lookup("new"), found(new.clone())).unwrap();
    stage.machine.note_lost_writes(Ino(5), &caller, Errno::NoSpace);
    let link = || Change::Link { file: new.handle, dir: ROOT, name: Name::new("result") };
    assert!(stage.refuses(&caller, rename("new", "result")) && stage.refuses(&caller, link()));

    assert!(!stage.refuses(&caller, truncation(new.handle)));
    stage.reply(0, 0, Outcome::Node(new.clone()));
    assert!(!stage.refuses(&caller, link()) && !stage.sync_fails(&caller, Some(new.handle)));
    assert!(stage.sync_fails(&caller, None), "a sync of everything reports every loss");
}

#[test]
fn a_truncation_does_not_hide_writes_that_were_lost_while_it_was_on_its_way() {
    let (mut stage, log, caller) = (Stage::new(1).joined(&[0]), file(5, 0), job(1, 1));
    assert!(!stage.refuses(&caller, truncation(log.handle)));
    stage.machine.note_lost_writes(Ino(5), &caller, Errno::NoSpace);
    stage.reply(0, 0, Outcome::Node(log.clone()));
    assert!(stage.sync_fails(&caller, Some(log.handle)));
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
fn a_job_that_has_been_refused_and_goes_on_to_other_work_is_refused_no_more() {
    let (mut stage, [works, removes]) = (Stage::new(1).joined(&[0]), [1, 2].map(|n| job(1, n)));
    [&works, &removes].into_iter().for_each(|job| stage.answered_early(0, job, create(ROOT, "copy")));
    stage.evict(0);
    for pause in [600_000, 4000] {
        stage.pass(pause);
        assert!(stage.refuses(&works, create(ROOT, "next")));
        assert!(stage.refuses(&works, unlink("a")) && stage.refuses(&removes, unlink("a")));
    }
    stage.pass(2000);
    assert!(!stage.refuses(&works, create(ROOT, "next")) && !stage.refuses(&works, unlink("a")));
    assert!(stage.machine.check_write(&removes, Ino(5)).is_ok(), "it may log its errors");
    assert!(stage.refuses(&removes, unlink("a")));
}

#[test]
fn the_refusal_of_a_harmless_change_does_not_let_a_later_one_destroy() {
    let (mut stage, [removes, overwrites]) = (Stage::new(1).joined(&[0]), [1, 2].map(|n| job(1, n)));
    [&removes, &overwrites].into_iter().for_each(|job| stage.answered_early(0, job, create(ROOT, "copy")));
    stage.evict(0);
    for (is_refused, pause) in [(true, 6000), (false, 600_000)] {
        for job in [&removes, &overwrites] {
            assert_eq!(stage.refuses(job, create(ROOT, "progress")), is_refused);
        }
        stage.pass(pause);
    }
    assert!(stage.refuses(&removes, truncation(handle(5, 0))));
    assert!(stage.machine.check_overwrite(&overwrites, Ino(5)).is_err());
    stage.pass(6000);
    assert!(stage.machine.check_overwrite(&overwrites, Ino(5)).is_ok());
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

#[test]
fn what_was_made_since_a_loss_can_be_removed_and_leaves_the_originals_guarded() {
    let (mut stage, [own, stranger]) = (Stage::new(1).joined(&[0]), [job(1, 1), job(2, 2)]);
    let removal =
        |ino| Change::Unlink { dir: ROOT, name: Name::new("a"), expected: Expected::Node(Ino(ino), 0) };
    let move_over = |target| Change::Rename {
        from_dir: ROOT,
        from_name: Name::new("a"),
        to_dir: ROOT,
        to_name: Name::new("b"),
        mode: RenameMode::Replace,
        expected: [Expected::Node(Ino(6), 0), target],
    };
    stage.answered_early(0, &own, create(ROOT, "copy"));
    stage.evict(0);
    assert!(stage.refuses(&own, create(ROOT, "scratch")));
    stage.pass(6000);
    stage.sent(0);
    assert!(!stage.refuses(&own, create(ROOT, "scratch")));
    let id = stage.request(0).id;
    stage.reply(0, id, Outcome::Node(file(6, 0)));

    for caller in [&own, &stranger] {
        for change in [removal(6), truncation(handle(6, 0)), move_over(Expected::Nothing)] {
            assert!(!stage.refuses(caller, change.clone()), "{change:?}");
        }
        assert!(stage.machine.check_overwrite(caller, Ino(6)).is_ok());
    }
    stage.pass(61_000);
    assert!(stage.refuses(&own, removal(5)) && stage.refuses(&own, move_over(Expected::Node(Ino(5), 0))));

    // By the next loss it is as old as any other.
    stage.machine.note_unheard_writes(own.job().unwrap(), Errno::Io);
    assert!(stage.refuses(&own, create(ROOT, "next")));
    stage.pass(6000);
    assert!(stage.refuses(&own, removal(6)));
}
