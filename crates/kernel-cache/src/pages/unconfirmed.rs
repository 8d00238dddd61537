//! Writes through the cache whose bytes may be in the kernel's pages, though the mount has answered no request for them.
//!
//! The kernel looks for capabilities just before it copies a call's first bytes, and may copy more after any part that ends with a
//! page. If the caller is killed then, that is all that the mount ever hears.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    Pages,
    sweeps::{ALL, page_bytes},
};
use crate::callers::MAX_TRANSFER_BYTES;

/// Threads that end after a write leave their notes behind.
const MOST_THREADS: usize = 64;
/// It stands for all those beyond that many. No thread has this number, so it counts as having gone.
const ANY_THREAD: u32 = i32::MAX as u32;

/// Each thread, with where its bytes may be.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Unconfirmed(Vec<(u32, Range<u64>)>);

impl Unconfirmed {
    pub fn note(&mut self, thread: u32, range: Range<u64>) {
        self.forget(thread);
        if self.0.len() == MOST_THREADS {
            self.0 = vec![(ANY_THREAD, ALL)];
        }
        self.0.push((thread, range));
    }

    /// For a request that ends here, and has succeeded.
    pub fn note_answer(&mut self, thread: u32, end: u64) {
        if end.is_multiple_of(page_bytes()) {
            self.note(thread, end..end.saturating_add(MAX_TRANSFER_BYTES.into()));
        } else {
            self.forget(thread);
        }
    }

    pub fn forget(&mut self, thread: u32) {
        self.0.retain(|it| it.0 != thread);
    }
}

impl Pages {
    pub fn unconfirmed_writers(&self) -> Vec<u32> {
        self.with(|state| state.writes.unconfirmed.0.iter().map(|it| it.0).collect())
    }

    /// For a thread that has been killed. Afterwards its bytes are committed, or are gone.
    pub async fn sweep_unconfirmed_write(&self, thread: u32) {
        let noted = self.with(|state| state.writes.unconfirmed.0.iter().find(|it| it.0 == thread).cloned());
        let Some((_, range)) = noted else { return };
        self.sweep(range).await;
        self.kernel().outwait_write_backs(self.id).await;
        self.with(|state| state.writes.unconfirmed.forget(thread));
    }
}
