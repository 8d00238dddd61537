//! Where file contents meet the session: what a commit counts for, and what stuck ones leave for another user's writes.

use rankfs_client::{
    Value,
    contents::{Contents, Op, OpeningId, Output, Settings},
    machine::{Call, Notice},
};
use rankfs_proto::{
    Attr, BlockId, Caller, Errno, Now,
    block::Place,
    ops::{Change, Outcome, SetAttr},
    session::{Deposit, ToClient, ToRank, WINDOW},
};

use crate::stage::*;

struct Writers {
    stage: Stage,
    contents: Contents,
    last_id: u64,
}

impl Writers {
    fn new(stage: Stage) -> Writers {
        let settings = Settings {
            reserved_blocks: 9,
            compactions: 1,
            inline_bytes: 0,
            small_file_bytes: 0,
            ..Settings::default()
        };
        Writers { stage, contents: Contents::new(settings, [0; 32]), last_id: 0 }
    }

    /// Writes and closes a new file. Says whether its upload began, which then never ends.
    fn upload(&mut self, uid: u32) -> bool {
        let (caller, now) =
            (Caller { uid, ..Caller::root() }, Now { instant: self.stage.now, ..Now::default() });
        let attr = file(100 + self.last_id, 0);
        let opening = self.contents.open(&mut self.stage.machine, caller.clone(), attr.handle);
        self.contents.note_begun(opening);
        let (write, mut began) = (Op::Write { opening, caller, offset: Some(0), data: "x".into() }, false);
        for op in [write, Op::Flush { opening }] {
            self.last_id += 1;
            self.contents.submit(now, &mut self.stage.machine, op, self.last_id);
            while let Some(output) = self.next_output(now) {
                let (ticket, result) = match output {
                    Output::Call { ticket, call: Call::Read { .. } } => {
                        (ticket, Ok(Value::Core(attr.core.clone())))
                    }
                    Output::Call { ticket, call } => (ticket, Ok(self.reserve(call))),
                    other => {
                        began |= matches!(other, Output::Transfer(_));
                        continue;
                    }
                };
                self.contents.on_notice(&mut self.stage.machine, &Notice::Done { ticket, result });
            }
        }
        began
    }

    fn next_output(&mut self, now: Now) -> Option<Output> {
        self.contents.poll(now, &mut self.stage.machine);
        self.contents.next_output()
    }

    /// It must reach the rank at once.
    fn reserve(&mut self, call: Call) -> Value {
        let ticket = self.stage.call(call);
        let request = self.stage.request(0);
        let Change::ReserveBlocks { count, .. } = request.change else { panic!("{request:?}") };
        let first = BlockId(1000 * request.id);
        self.stage.reply(0, request.id, Outcome::Blocks { first, count, place: Place::of("client") });
        self.stage.result(ticket).unwrap().unwrap()
    }
}

/// Jobs that write a few bytes to a file of rank 1.
struct Jobs {
    stage: Stage,
    contents: Contents,
    attr: Attr,
    last_id: u64,
    carried: Vec<Deposit>,
}

impl Jobs {
    fn new() -> Jobs {
        let (stage, mut attr) = (Stage::new(2).joined(&[0, 1]), file(5, 1));
        attr.core.size = 10;
        Jobs {
            stage,
            contents: Contents::new(Settings::default(), [0; 32]),
            attr,
            last_id: 0,
            carried: Vec::new(),
        }
    }

    fn write(&mut self, caller: &Caller, offset: u64) -> OpeningId {
        let opening = self.contents.open(&mut self.stage.machine, caller.clone(), self.attr.handle);
        self.contents.note_begun(opening);
        let write = Op::Write { opening, caller: caller.clone(), offset: Some(offset), data: "x".into() };
        assert_eq!(self.run(write), Some(Ok(())));
        opening
    }

    /// Rank 1 answers each commit early. None if the operation waits.
    fn run(&mut self, op: Op) -> Option<Result<(), Errno>> {
        self.last_id += 1;
        self.contents.submit(Now::default(), &mut self.stage.machine, op, self.last_id);
        loop {
            self.contents.poll(Now::default(), &mut self.stage.machine);
            let (ticket, result) = match self.contents.next_output()? {
                Output::Done { result, .. } => return Some(result.map(drop)),
                Output::Call { ticket, call: Call::Read { .. } } => {
                    (ticket, Ok(Value::Core(self.attr.core.clone())))
                }
                Output::Call { ticket, call } => {
                    let commit = self.stage.call(call);
                    let request_in = |message| match message {
                        ToRank::Change(request) => request,
                        ToRank::Carrying { steps, request, .. } => {
                            self.carried.extend(steps);
                            *request
                        }
                        other => panic!("{other:?}"),
                    };
                    let mut sent: Vec<_> = self.stage.sent(1).into_iter().map(request_in).collect();
                    assert!(sent.len() <= 1, "one commit was sent as {sent:?}");
                    self.stage.reply_early(1, sent.pop()?.id, Outcome::Node(self.attr.clone()));
                    (ticket, self.stage.result(commit).unwrap())
                }
                Output::Abandon(_) => unreachable!("no job is killed"),
                Output::Transfer(_) => unreachable!("so few bytes go with their commit"),
            };
            self.contents.on_notice(&mut self.stage.machine, &Notice::Done { ticket, result });
        }
    }
}

#[test]
fn a_commit_counts_for_every_job_whose_writes_it_has() {
    let (mut jobs, second) = (Jobs::new(), job(1, 2));
    jobs.write(&job(1, 1), 10);
    let opening = jobs.write(&second, 11);
    assert_eq!(jobs.run(Op::Flush { opening }), Some(Ok(())));
    let sync = jobs.stage.call(Call::Sync { caller: second, of: Some(ROOT) });
    assert_eq!(jobs.stage.result(sync), None);
}

#[test]
fn an_overwrite_carries_its_jobs_copy_whoever_else_has_written_to_its_commit() {
    let (mut jobs, second) = (Jobs::new(), job(1, 2));
    jobs.stage.call(Call::Change { caller: second.clone(), change: create(ROOT, "copy"), session: None });
    jobs.stage.reply_early(0, 0, Outcome::Done);
    jobs.write(&job(1, 1), 10);
    let opening = jobs.write(&second, 0);
    assert_eq!(jobs.run(Op::Flush { opening }), Some(Ok(())));
    assert_eq!(jobs.carried[0].replies[0].0.change, create(ROOT, "copy"));
}

#[test]
fn no_buffered_write_is_committed_once_its_client_has_lost_a_change() {
    for offset in [9, 10] {
        let (mut jobs, caller) = (Jobs::new(), job(1, 1));
        jobs.stage.call(Call::Change { caller: caller.clone(), change: create(ROOT, "copy"), session: None });
        jobs.stage.reply_early(0, 0, Outcome::Done);
        let opening = jobs.write(&caller, offset);
        jobs.stage.tell(0, ToClient::Evicted { committed: Some(Vec::new()) });
        assert_eq!(jobs.run(Op::Flush { opening }), Some(Err(Errno::Io)));
    }
}

/// If neither held, and its job were killed just then, it could land on what a rerun has written.
#[test]
fn a_change_names_its_version_or_is_confirmed_however_often_it_is_overtaken() {
    let (mut stage, attr, now, caller) = (Stage::new(1), file(5, 0), Now::default(), Caller::root());
    let mut contents = Contents::new(Settings::default(), [0; 32]);
    let opening = contents.open(&mut stage.machine, caller.clone(), attr.handle);
    contents.note_begun(opening);
    let set = SetAttr { size: Some(0), ..SetAttr::default() };
    let ops = [
        Op::SetAttr { caller: caller.clone(), file: attr.handle, set },
        Op::Write { opening, caller, offset: Some(0), data: "x".into() },
        Op::Flush { opening },
    ];
    let mut tries = [0; 2];
    for (id, op) in (0..).zip(ops) {
        contents.submit(now, &mut stage.machine, op, id);
        for _ in 0..200 {
            contents.poll(now, &mut stage.machine);
            let Some(Output::Call { ticket, call }) = contents.next_output() else { continue };
            let result = match call {
                Call::Change { change: Change::SetAttr { set, .. }, caller, .. } => {
                    tries[0] += 1;
                    assert!(set.if_version.is_some() != caller.must_confirm, "truncation {}", tries[0]);
                    Err(Errno::Again.into())
                }
                Call::Change { change: Change::Write { write, .. }, caller, .. } => {
                    tries[1] += 1;
                    assert!(write.seen.is_some() != caller.must_confirm, "commit {}", tries[1]);
                    Err(Errno::Again.into())
                }
                _ => Ok(Value::Core(attr.core.clone())),
            };
            contents.on_notice(&mut stage.machine, &Notice::Done { ticket, result });
        }
    }
    assert!(tries.iter().all(|&tries| tries > 40), "{tries:?}");
}

#[test]
fn block_ids_are_reserved_while_roots_share_of_the_window_is_full() {
    let mut stage = Stage::new(1).joined(&[0]);
    (0..WINDOW).for_each(|n| _ = stage.change(unlink(&n.to_string())));
    stage.requests(0);
    assert!(Writers::new(stage).upload(7));
}

#[test]
fn a_user_whose_blocks_are_never_committed_leaves_ids_for_another() {
    let mut writers = Writers::new(Stage::new(1).joined(&[0]));
    assert_eq!((0..20).filter(|_| writers.upload(1)).count(), 6);
    assert!(writers.upload(2));
}

#[test]
fn uncommitted_bytes_of_a_closed_file_count_as_a_writer_for_a_seal() {
    let mut jobs = Jobs::new();
    let opening = jobs.write(&job(1, 1), 0);
    jobs.contents.close(&mut jobs.stage.machine, opening);
    jobs.contents.poll(Now::default(), &mut jobs.stage.machine);
    jobs.stage.tell(1, ToClient::WriterCensus(1));
    assert_eq!(jobs.stage.sent(1), [ToRank::Writing { census: 1, open: vec![(jobs.attr.handle.ino, None)] }]);
}
