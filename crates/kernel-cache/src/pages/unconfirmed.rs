//! Writes through the cache whose bytes may be in the kernel's pages, though the mount has answered no request for them.
//!
//! The kernel looks for capabilities just before it copies a call's first bytes, and may copy more after any part that ends with a
//! page. If the caller is killed then, that is all that the mount ever hears.

use std::ops::Range;

use rankfs_fuse::INodeNo;
use serde::{Deserialize, Serialize};

use super::{
    Kernel, Pages,
    sweeps::{ALL, page_bytes},
};
use crate::callers::{self, MAX_TRANSFER_BYTES};

/// Threads that end leave their notes behind. Beyond this many, the one that has been quiet longest is forgotten.
const MOST_THREADS: usize = 64;

/// The threads that have written to one file, the latest last.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Unconfirmed(Vec<Writer>);

#[derive(PartialEq, Serialize, Deserialize)]
struct Writer {
    thread: u32,
    /// A killed thread may have gone by the time that its process closes the file.
    process: u32,
    /// Where its bytes may be. It is empty between its calls.
    range: Range<u64>,
}

impl Unconfirmed {
    /// False for a thread that it does not know.
    pub fn note(&mut self, thread: u32, range: Range<u64>) -> bool {
        let Some(index) = self.0.iter().rposition(|it| it.thread == thread) else { return false };
        self.0[index].range = range;
        self.0[index..].rotate_left(1);
        true
    }

    /// For a request that ends here, and has succeeded.
    pub fn note_answer(&mut self, thread: u32, end: u64) {
        let more = if end.is_multiple_of(page_bytes()) { MAX_TRANSFER_BYTES } else { 0 };
        self.note(thread, end..end.saturating_add(more.into()));
    }

    pub fn forget(&mut self, thread: u32) {
        self.note(thread, 0..0);
    }

    fn add(&mut self, writer: Writer) {
        self.0.drain(..self.0.len().saturating_sub(MOST_THREADS - 1));
        self.0.push(writer);
    }

    fn of(&self, process: u32) -> impl Iterator<Item = &Writer> {
        self.0.iter().filter(move |it| it.process == process && !it.range.is_empty())
    }
}

impl Kernel {
    /// For a look for capabilities. Only a thread's first costs a look at `/proc`.
    pub(super) fn note_unconfirmed_write(&self, id: INodeNo, thread: u32) {
        let is_new = self.inodes.with(id, |known| {
            known.pages.cached_writers > 0 && !known.pages.writes.unconfirmed.note(thread, ALL)
        });
        if is_new && let Ok(Some((process, _))) = callers::with_parent(thread) {
            self.inodes
                .with(id, |known| known.pages.writes.unconfirmed.add(Writer { thread, process, range: ALL }));
        }
    }
}

impl Pages {
    pub fn has_unconfirmed_writes_of(&self, process: u32) -> bool {
        self.with(|state| state.writes.unconfirmed.of(process).next().is_some())
    }

    /// For a process that has been killed. Afterwards its bytes are committed, or are gone. It must be for no other, since what a device
    /// is putting in a swept page is lost.
    pub async fn sweep_unconfirmed_writes_of(&self, process: u32) {
        let ranges: Vec<_> =
            self.with(|state| state.writes.unconfirmed.of(process).map(|it| it.range.clone()).collect());
        for range in ranges {
            self.sweep(range).await;
        }
        self.kernel().outwait_write_backs(self.id).await;
        self.with(|state| state.writes.unconfirmed.0.retain(|it| it.process != process));
    }
}
