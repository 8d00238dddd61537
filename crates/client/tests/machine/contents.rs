//! What one user's stuck commits leave of a session for another's writes.

use rankfs_client::{
    Value,
    contents::{Contents, Op, Output, Settings},
    machine::{Call, Notice},
};
use rankfs_proto::{
    BlockId, Caller, Now,
    block::Place,
    ops::{Change, Outcome},
    session::WINDOW,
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
        let (write, mut began) = (Op::Write { opening, caller, offset: Some(0), data: "x".into() }, false);
        for op in [write, Op::Flush { opening }] {
            self.last_id += 1;
            self.contents.submit(now, &mut self.stage.machine, op, self.last_id);
            while let Some(output) = self.next_output(now) {
                let (ticket, result) = match output {
                    Output::Call { ticket, call: Call::Read { .. } } => (ticket, Ok(Value::Core(attr.core))),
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
