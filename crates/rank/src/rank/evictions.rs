//! Who waits for a silent client.
//!
//! A client that has been silent for `EVICT_AFTER` may be dead, or may only be cut off, with jobs that an eviction would
//! fail. So it is evicted then only for somebody's sake. This file lists all for whose sake it is: a request that meets its
//! lock or its intents, a seal, a snapshot, a drain, `find --delete`, an import that replaces files, and writers who need the room of deleted files or of its
//! uploads. Freeing those is otherwise in no hurry, and on a busy cluster would be a reason at all times.

use std::time::Duration;

use rankfs_namespace::rows::{Key, SessionNo};
use rankfs_proto::mark;

use super::Rank;
use crate::tasks::{Progress, Wait};

/// The client may yet be heard before its eviction has had its turn.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl Rank {
    /// For those that began to wait before the client had been silent for long enough.
    pub(super) fn judge_silence(&mut self, slice: &[SessionNo]) {
        let background = &self.background;
        self.sessions.judge_silence(&mut self.cx, &self.coherence, slice, |cx, no| {
            cx.tasks.any_wait_for(Wait::Session(no)) || background.waits_for_session(cx, no)
        });
    }

    /// For a request that would be refused for this session's lock. It gets the answer that it would have got if the
    /// session had been evicted at the first moment.
    pub(super) fn await_eviction(&mut self, no: SessionNo) -> Progress<()> {
        if !self.sessions.demand(&mut self.cx, &self.coherence, no) {
            return Ok(());
        }
        mark!("rank: evicts a silent client for its lock");
        self.cx.tasks.wake_at(self.cx.now.instant + LOOK_AGAIN_AFTER, Wait::Session(no));
        Err(Wait::Session(no).into())
    }

    /// A peer reads a session's row when a lock that has moved there with its file is in somebody's way.
    pub(super) fn await_evictions_for_peer(&mut self, keys: &[Key]) -> Progress<()> {
        keys.iter().try_for_each(|key| match *key {
            Key::Session(rank, no) if rank == self.cx.id => self.await_eviction(no),
            _ => Ok(()),
        })
    }

    /// A snapshot does not wait for replays, but fails. So this comes first in its turn.
    pub(super) fn evict_for_snapshot(&mut self) {
        if self.snapshots.has_part() {
            for no in self.cx.db.ledger().owe_replays.clone() {
                self.sessions.demand(&mut self.cx, &self.coherence, no);
            }
        }
    }
}
