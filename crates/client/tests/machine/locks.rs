//! What becomes of changes whose file lock, or whose caller, has gone.

use std::sync::Arc;

use rankfs_client::{
    Error, Lost,
    contents::{Contents, IfHeld, Op, OpeningId, Output, Settings},
    machine::Call,
};
use rankfs_proto::{
    Attr, Caller, Errno, Handle, Now,
    lock::{FileLock, LockFamily, LockMode},
    ops::{Answer, Change, Outcome, SetAttr},
    session::{Proviso, ToClient, ToRank},
};

use crate::stage::*;

const EVICTED: ToClient = ToClient::Evicted { committed: Some(Vec::new()) };

fn user(uid: u32) -> Caller {
    Caller { uid, ..Caller::root() }
}

fn lock(stage: &mut Stage, uid: u32, file: Handle, mode: LockMode) {
    let lock = FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first: 0, last: 9 };
    stage.call(Call::Change { caller: user(uid), change: Change::Lock { file, lock }, session: None });
    let id = stage.request(file.rank).id;
    stage.reply(file.rank, id, Outcome::Done);
}

fn emptying() -> SetAttr {
    SetAttr { size: Some(0), ..SetAttr::default() }
}

/// A machine for contents, beside the client's.
struct Node {
    stage: Stage,
    contents: Contents,
    results: Vec<Result<(), Errno>>,
    last_op: u64,
}

impl Node {
    fn new() -> Node {
        let (stage, contents) = (Stage::new(1).joined(&[0]), Contents::new(Settings::default(), [0; 32]));
        Node { stage, contents, results: Vec::new(), last_op: 0 }
    }

    fn open(&mut self, uid: u32, file: Attr) -> OpeningId {
        self.contents.open(&mut self.stage.machine, user(uid), file.handle)
    }

    fn submit(&mut self, op: Op) {
        self.last_op += 1;
        self.contents.submit(Now::default(), &mut self.stage.machine, op, self.last_op);
        self.settle();
    }

    fn append(&mut self, uid: u32, opening: OpeningId, file: Attr) {
        self.submit(Op::Write { opening, caller: user(uid), offset: None, data: "x".into() });
        self.show(file);
    }

    /// Answers the question that an operation begins with, if it has been asked.
    fn show(&mut self, file: Attr) {
        for sent in self.stage.sent(0) {
            let ToRank::Query { id, .. } = sent else { panic!("{sent:?}") };
            let mut found = node(file.clone());
            found.core.cacheable = false;
            self.stage.tell(0, ToClient::Answer { id, answer: Answer::Node(found) });
        }
        self.settle();
    }

    fn evict(&mut self) {
        self.stage.tell(0, EVICTED);
        self.settle();
        self.stage.pass(100);
        self.stage.welcome(0);
        self.settle();
    }

    fn settle(&mut self) {
        loop {
            for notice in std::mem::take(&mut self.stage.notices) {
                self.contents.on_notice(&mut self.stage.machine, &notice);
            }
            self.contents.poll(Now::default(), &mut self.stage.machine);
            match self.contents.next_output() {
                Some(Output::Call { ticket, call }) => self.stage.call_as(ticket, call),
                Some(Output::Done { result, .. }) => self.results.push(result.map(drop)),
                Some(Output::Transfer(_)) => {}
                None => return,
            }
        }
    }
}

#[test]
fn a_change_under_a_lock_is_not_given_to_the_next_session_and_a_strangers_is() {
    for mode in [LockMode::Shared, LockMode::Exclusive] {
        let (mut stage, locked) = (Stage::new(1).joined(&[0]), handle(5, 0));
        stage.machine.hold(locked.ino);
        lock(&mut stage, 7, locked, mode);
        stage.take_over(0);
        let changes =
            [(7, Change::SetAttr { node: locked, set: emptying() }), (7, unlink("a")), (8, unlink("b"))];
        let tickets = changes
            .map(|(uid, change)| stage.call(Call::Change { caller: user(uid), change, session: None }));
        stage.tell(0, EVICTED);
        let failed = tickets.map(|ticket| stage.result(ticket) == Some(Err(Error::SessionEnded)));
        assert_eq!(failed, [true, mode == LockMode::Exclusive, false]);
    }
}

#[test]
fn what_was_written_beside_an_exclusive_lock_goes_with_the_session() {
    let (mut node, data) = (Node::new(), file(6, 0));
    node.open(7, file(5, 0));
    lock(&mut node.stage, 7, handle(5, 0), LockMode::Exclusive);
    let opening = node.open(7, data.clone());
    node.append(7, opening, data);
    node.evict();
    node.submit(Op::Flush { opening });
    assert_eq!((node.stage.requests(0), node.results), (vec![], vec![Ok(()), Err(Errno::Io)]));
}

#[test]
fn a_lost_lock_fails_only_its_own_users_writes() {
    let (mut node, table) = (Node::new(), file(5, 0));
    node.open(7, table.clone());
    lock(&mut node.stage, 7, table.handle, LockMode::Shared);
    node.evict();
    for uid in [8, 7] {
        let opening = node.open(uid, table.clone());
        node.append(uid, opening, table.clone());
    }
    assert_eq!(node.results, [Ok(()), Err(Errno::Io)]);
}

#[test]
fn a_truncation_that_was_refused_is_not_sent_again_once_its_lock_has_gone() {
    let (mut node, table) = (Node::new(), file(5, 0));
    node.open(7, table.clone());
    lock(&mut node.stage, 7, table.handle, LockMode::Shared);
    node.submit(Op::SetAttr { caller: user(7), file: table.handle, set: emptying() });
    node.show(table.clone());
    let id = node.stage.request(0).id;
    node.stage.tell(0, ToClient::Evicted { committed: Some(vec![(id, Outcome::Error(Errno::Again))]) });
    node.settle();
    node.stage.pass(100);
    node.stage.welcome(0);
    node.show(table);
    assert_eq!((node.stage.requests(0), node.results), (vec![], vec![Err(Errno::Io)]));
}

#[test]
fn a_killed_jobs_truncation_or_hole_happens_only_if_a_rank_has_it_already() {
    for truncates in [true, false] {
        let (mut node, out) = (Node::new(), file(5, 0));
        let (opening, caller) = (node.open(7, out.clone()), user(7));
        node.submit(match truncates {
            true => Op::SetAttr { caller, file: out.handle, set: emptying() },
            false => Op::Allocate { opening, caller, min_size: 0, zero: 0..9 },
        });
        node.show(out);
        assert_eq!(node.stage.request(0).proviso, Proviso::None);
        node.contents.abandon(&mut node.stage.machine, node.last_op);
        node.stage.take_over(0);
        node.stage.welcome(0);
        assert_eq!(node.stage.request(0).proviso, Proviso::Abandoned);
    }
}

#[test]
fn a_killed_process_does_not_make_late_what_another_wrote_through_their_descriptor() {
    let (mut node, out) = (Node::new(), file(5, 0));
    let opening = node.open(7, out.clone());
    node.contents.note_begun(opening);
    for process in [1, 2] {
        let caller = Caller { process: Some(process), ..user(7) };
        node.submit(Op::Write { opening, caller, offset: Some(process.into()), data: "x".into() });
        node.show(out.clone());
    }
    node.submit(Op::FlushBy { opening, process: Some(2), if_held: IfHeld::Fail });
    node.contents.abandon(&mut node.stage.machine, node.last_op);
    let id = node.stage.request(0).id;
    node.stage.reply(0, id, Outcome::Error(Errno::Again));
    node.settle();
    node.show(out.clone());
    for is_late in [false, true] {
        let request = node.stage.request(0);
        let Change::Write { write, .. } = request.change else { panic!("{request:?}") };
        assert_eq!((write.extents.len(), write.seen.unwrap().late), (1, is_late));
        node.stage.reply(0, request.id, Outcome::Node(out.clone()));
        node.settle();
    }
}

#[test]
fn a_lock_is_in_doubt_before_its_silent_rank_could_evict_and_from_any_other_eviction_until_that_answers() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let doubts = |stage: &Stage| stage.machine.lock_troubles(stage.now).doubted.len();
    lock(&mut stage, 7, handle(5, 1), LockMode::Exclusive);
    lock(&mut stage, 7, handle(6, 1), LockMode::Shared);
    stage.renewing = vec![0, 1];
    stage.pass(60_000);
    assert_eq!(doubts(&stage), 0);

    stage.pass(100);
    stage.tell(0, EVICTED);
    assert_eq!(doubts(&stage), 1);
    stage.pass(5000);
    assert_eq!(doubts(&stage), 0);

    stage.renewing.clear();
    stage.pass(20_000);
    assert_eq!(doubts(&stage), 0);
    stage.pass(15_000);
    assert_eq!(doubts(&stage), 1);
}

/// Refuses a commit, shows the file at a new version, and returns the next commit.
fn overtake(node: &mut Node, id: u64, log: &mut Attr) -> Option<(u64, Option<u64>)> {
    log.core.version += 1;
    node.stage.reply(0, id, Outcome::Error(Errno::Again));
    node.settle();
    node.show(log.clone());
    next_commit(node)
}

/// Its id, and the version that it names.
fn next_commit(node: &mut Node) -> Option<(u64, Option<u64>)> {
    let request = node.stage.requests(0).pop()?;
    let Change::Write { write, .. } = request.change else { panic!("{request:?}") };
    Some((request.id, write.if_version))
}

#[test]
fn an_append_that_was_overtaken_is_withdrawn_only_if_its_caller_has_gone() {
    for is_killed in [false, true] {
        let (mut node, mut log) = (Node::new(), file(5, 0));
        let opening = node.open(7, log.clone());
        node.submit(Op::Append { opening, caller: user(7), data: "x".into() });
        node.show(log.clone());
        let (id, if_version) = next_commit(&mut node).unwrap();
        assert_eq!(if_version, Some(0));
        if is_killed {
            node.contents.abandon(&mut node.stage.machine, node.last_op);
        }
        let (id, if_version) = overtake(&mut node, id, &mut log).unwrap();
        assert_eq!(if_version, is_killed.then_some(0));
        node.stage.reply(0, id, if is_killed { Outcome::Error(Errno::Again) } else { Outcome::Node(log) });
        node.settle();
        assert!(!node.contents.has_any_backlog() && node.contents.losses() == 0);
        assert_eq!(node.results, if is_killed { vec![] } else { vec![Ok(())] });
    }
}

#[test]
fn a_change_that_was_held_up_is_not_sent_again_while_its_jobs_lock_is_in_doubt_or_once_that_is_lost() {
    for is_lost in [false, true] {
        let mut stage = Stage::new(2).joined(&[0, 1]);
        let process = |lineage: &[u32]| Caller { lineage: Some(lineage.into()), ..job(7, 10) };
        let submit = |stage: &mut Stage, lineage, change| {
            stage.call(Call::Change { caller: process(lineage), change, session: None })
        };
        let (family, mode, file) = (LockFamily::Flock, LockMode::Exclusive, handle(5, 1));
        stage.machine.hold(file.ino);
        let lock = FileLock { family, mode, owner: 1, pid: 12, first: 0, last: u64::MAX };
        submit(&mut stage, &[11, 10], Change::Lock { file, lock });
        let id = stage.request(1).id;
        stage.reply(1, id, Outcome::Done);

        let own = submit(&mut stage, &[13, 11, 10], create(ROOT, "own"));
        submit(&mut stage, &[14, 10], create(ROOT, "another task's"));
        stage.renewing = vec![0];
        stage.pass(40_000);
        stage.take_over(0);
        stage.welcome(0);
        let [probe, other] = stage.requests(0).try_into().unwrap();
        assert_eq!((probe.proviso, other.proviso), (Proviso::Abandoned, Proviso::None));
        stage.reply(0, probe.id, Outcome::Error(Errno::Again));
        stage.pass(1000);
        assert!(stage.result(own).is_none() && stage.requests(0).is_empty());

        stage.take_over(1);
        stage.tell(1, if is_lost { EVICTED } else { ToClient::Welcome });
        stage.pass(1000);
        if is_lost {
            assert_eq!(stage.result(own), Some(Err(Error::SessionEnded)));
            let again = submit(&mut stage, &[13, 11, 10], create(ROOT, "own"));
            assert_eq!(stage.result(again), Some(Err(Lost::Discarded.into())));
        } else {
            assert_eq!(stage.request(0).proviso, Proviso::None);
        }
    }
}

#[test]
fn a_commit_of_several_processes_writes_fails_for_a_lost_lock_only_if_one_of_them_is_in_its_holders_job() {
    for (parent, is_refused) in [(11, false), (12, true)] {
        let (mut node, locked, log) = (Node::new(), handle(6, 0), file(5, 0));
        let process = |lineage: &[u32]| Caller { lineage: Some(lineage.into()), ..job(7, 10) };
        let (family, mode) = (LockFamily::Flock, LockMode::Exclusive);
        let lock = FileLock { family, mode, owner: 1, pid: 12, first: 0, last: u64::MAX };
        node.stage.machine.hold(locked.ino);
        let change = Change::Lock { file: locked, lock };
        node.stage.call(Call::Change { caller: process(&[12, 10]), change, session: None });
        let id = node.stage.request(0).id;
        node.stage.reply(0, id, Outcome::Done);
        node.evict();

        let opening = node.open(7, log.clone());
        for caller in [process(&[13, 10]), process(&[14, parent, 10])] {
            node.submit(Op::Write { opening, caller, offset: None, data: "x".into() });
            node.show(log.clone());
        }
        node.submit(Op::Flush { opening });
        assert_eq!(next_commit(&mut node).is_none(), is_refused);
        assert_eq!(node.results.contains(&Err(Errno::Io)), is_refused);
    }
}

#[test]
fn a_commit_fails_for_a_lost_lock_that_any_of_its_writers_in_another_process_group_has_named() {
    for (owners, is_refused) in [([2, 3], false), ([1, 2], true), ([2, 1], true)] {
        let (mut node, locked, log) = (Node::new(), handle(6, 0), file(5, 0));
        node.stage.machine.hold(locked.ino);
        lock(&mut node.stage, 8, locked, LockMode::Exclusive);
        node.evict();

        let opening = node.open(7, log.clone());
        for owner in owners {
            let caller = Caller { locks: Some(Arc::new([(locked.ino, owner)].into())), ..job(7, 20) };
            node.submit(Op::Write { opening, caller, offset: None, data: "x".into() });
            node.show(log.clone());
        }
        node.submit(Op::Flush { opening });
        assert_eq!(next_commit(&mut node).is_none(), is_refused);
        assert_eq!(node.results.contains(&Err(Errno::Io)), is_refused);
    }
}
