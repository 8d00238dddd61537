//! What becomes of changes whose file lock, or whose caller, has gone.

use rankfs_client::{
    Error,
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
        if !self.stage.machine.has_stopped() {
            self.stage.welcome(0);
        }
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
                Some(Output::Abandon(ticket)) => self.stage.machine.abandon(ticket),
                None => return,
            }
        }
    }
}

#[test]
fn a_change_under_a_lock_is_not_given_to_the_next_session_nor_is_a_strangers() {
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
        let failed = tickets.map(|ticket| stage.result(ticket) == Some(Err(Error::Stopped)));
        assert_eq!(failed, [true; 3]);
    }
}

#[test]
fn what_was_written_beside_an_exclusive_lock_goes_with_the_session() {
    let (mut node, data) = (Node::new(), file(6, 0));
    node.open(7, file(5, 0));
    lock(&mut node.stage, 7, handle(5, 0), LockMode::Exclusive);
    let opening = node.open(7, data.clone());
    node.append(7, opening, data);
    let sent = node.stage.machine.stats().requests_sent;
    node.evict();
    node.submit(Op::Flush { opening });
    assert_eq!(
        (node.stage.machine.stats().requests_sent, node.results),
        (sent, vec![Ok(()), Err(Errno::Io)])
    );
}

#[test]
fn a_lost_lock_fails_every_users_writes() {
    let (mut node, table) = (Node::new(), file(5, 0));
    node.open(7, table.clone());
    lock(&mut node.stage, 7, table.handle, LockMode::Shared);
    node.evict();
    for uid in [8, 7] {
        let opening = node.open(uid, table.clone());
        node.submit(Op::Write { opening, caller: user(uid), offset: None, data: "x".into() });
    }
    assert_eq!(node.results, [Err(Errno::Io); 2]);
}

#[test]
fn a_truncation_that_was_refused_is_not_sent_again_once_its_lock_has_gone() {
    let (mut node, table) = (Node::new(), file(5, 0));
    node.open(7, table.clone());
    lock(&mut node.stage, 7, table.handle, LockMode::Shared);
    node.submit(Op::SetAttr { caller: user(7), file: table.handle, set: emptying() });
    node.show(table.clone());
    let (id, sent) = (node.stage.request(0).id, node.stage.machine.stats().requests_sent);
    node.stage.tell(0, ToClient::Evicted { committed: Some(vec![(id, Outcome::Error(Errno::Again))]) });
    node.settle();
    node.stage.pass(100);
    assert_eq!((node.stage.machine.stats().requests_sent, node.results), (sent, vec![Err(Errno::Io)]));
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
        node.contents.abandon(node.last_op);
        node.settle();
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
    node.contents.abandon(node.last_op);
    let id = node.stage.request(0).id;
    node.stage.reply(0, id, Outcome::Error(Errno::Again));
    node.settle();
    node.show(out.clone());
    for is_late in [false, true] {
        let request = node.stage.request(0);
        let Change::Write { write, .. } = request.change else { panic!("{request:?}") };
        assert_eq!((write.extents.len(), write.seen.is_some_and(|seen| seen.late)), (1, is_late));
        assert_eq!(request.caller.must_confirm, !is_late);
        node.stage.reply(0, request.id, Outcome::Node(out.clone()));
        node.settle();
    }
}

#[test]
fn a_lock_is_in_doubt_before_its_silent_rank_could_evict_and_from_any_other_eviction_until_that_answers() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let doubts = |stage: &Stage| usize::from(stage.machine.is_in_doubt(stage.now));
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
        node.submit(Op::Append { opening, caller: user(7), data: "x".into(), is_begun: false });
        node.show(log.clone());
        let (id, if_version) = next_commit(&mut node).unwrap();
        assert_eq!(if_version, Some(0));
        if is_killed {
            node.contents.abandon(node.last_op);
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
fn a_change_that_was_held_up_is_not_sent_again_while_a_lock_is_in_doubt_or_once_that_is_lost() {
    for is_lost in [false, true] {
        let mut stage = Stage::new(2).joined(&[0, 1]);
        lock(&mut stage, 7, handle(5, 1), LockMode::Exclusive);
        let submit = |stage: &mut Stage, caller, name| {
            stage.call(Call::Change { caller, change: create(ROOT, name), session: None })
        };
        let held_up = [submit(&mut stage, job(7, 10), "own"), submit(&mut stage, job(8, 20), "a stranger's")];
        stage.renewing = vec![0];
        stage.pass(40_000);
        stage.take_over(0);
        stage.welcome(0);
        let probes: [_; 2] = stage.requests(0).try_into().unwrap();
        for probe in probes {
            assert_eq!(probe.proviso, Proviso::Abandoned);
            stage.reply(0, probe.id, Outcome::Error(Errno::Again));
        }
        stage.pass(1000);
        assert!(held_up.iter().all(|&it| stage.result(it).is_none()) && stage.requests(0).is_empty());

        stage.take_over(1);
        stage.tell(1, if is_lost { EVICTED } else { ToClient::Welcome });
        stage.pass(1000);
        if is_lost {
            assert!(held_up.iter().all(|&it| stage.result(it) == Some(Err(Error::Stopped))));
        } else {
            let provisos: Vec<_> = stage.requests(0).into_iter().map(|it| it.proviso).collect();
            assert_eq!(provisos, [Proviso::None, Proviso::None]);
        }
    }
}
