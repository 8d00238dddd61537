//! The stretches of inode numbers in which this client has ever met an inode. It can neither hold nor have cached any other, so
//! a census need not name those.

use rankfs_proto::{
    Ino,
    ops::{Answer, Outcome},
    probe::Breach,
    session::{ToClient, stretch_of},
};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

/// A prime. Stretches that leave the same remainder count as one, which bounds the set.
const MOST_STRETCHES: u64 = 4_194_301;

#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Seen(FxHashSet<u32>);

fn key(stretch: Ino) -> u32 {
    (stretch.0 % MOST_STRETCHES) as u32
}

impl Seen {
    pub fn has(&self, stretch: Ino) -> bool {
        self.0.contains(&key(stretch)) && !Breach::NothingSeen.planted()
    }

    pub fn note(&mut self, inodes: impl IntoIterator<Item = Ino>) {
        inodes.into_iter().for_each(|ino| _ = self.0.insert(key(stretch_of(ino))));
    }

    /// What a query itself names is noted as that is asked.
    pub fn note_message(&mut self, message: &ToClient) {
        use ToClient::*;
        match message {
            Answer { answer, .. } | AnswerWithoutLease { answer, .. } => self.note_answer(answer),
            Reply { outcome, .. } => self.note_outcome(outcome),
            Evicted { committed } => {
                committed.iter().flatten().for_each(|(_, outcome)| self.note_outcome(outcome))
            }
            // Each is named, since a message that shows an inode and is forgotten here gets a file in use purged.
            Welcome
            | Refused { .. }
            | Leave
            | Farewell
            | Renewed { .. }
            | MayRest(_)
            | Delayed { .. }
            | Allowances(_)
            | StoreFull(_)
            | QuotasFull(_) => {}
            Safe { .. } | Busy(_) | Deposited { .. } | NotCarried(_) | Tokens(_) => {}
            Revoke { .. }
            | Accessed(_)
            | RecallPages(_)
            | RecallRanges(..)
            | Passed(..)
            | PassedAreGone(..)
            | RecallSize(_)
            | RecallLog { .. }
            | SizeUnleased(_)
            | PagesRefused(_) => {}
            Outline { .. } | Candidates(_) | Census(_) | WriterCensus(_) | MoreWriters { .. } => {}
            Clock(_) | Time(_) | StillWanted { .. } => {}
            LockWanted { .. }
            | LockAwaited { .. }
            | LockFree { .. }
            | ProgramWanted(..)
            | MayWriteProgram(_) => {}
        }
    }

    fn note_outcome(&mut self, outcome: &Outcome) {
        use Outcome::*;
        match outcome {
            Node(attr) => self.note([attr.handle.ino]),
            Done | Blocks { .. } | Error(_) | Moved(_) | Sealing { .. } => {}
        }
    }

    fn note_answer(&mut self, answer: &Answer) {
        use Answer::*;
        match answer {
            Lookup { entry, .. } => self.note(entry.value.map(|entry| entry.handle.ino)),
            Entry(entry) => self.note([entry.handle.ino]),
            Page { entries, .. } => self.note(entries.value.iter().map(|it| it.entry.handle.ino)),
            Directory(whole) => {
                self.note(whole.iter().flat_map(|it| &it.entries).map(|(_, it)| it.handle.ino))
            }
            Layouts(layouts) => self.note(layouts.iter().map(|it| it.ino)),
            Sealed { page, .. } => self.note(page.entries.iter().map(|it| it.attr.handle.ino)),
            Error(_) | Moved(_) | NoShadow | Node(_) | Bytes(_) | Names(_) | Extents { .. } | Lock(_) => {}
            Usage { .. } | Rows { .. } | Report(_) | Writers(_) | Snapshots(_) => {}
            IsSealed(_) | Quota(_) | Resumed(_) | NotNoted(_) => {}
        }
    }
}
