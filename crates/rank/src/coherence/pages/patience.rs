//! The second that a node has for a recall. It counts only from when the recall has left this rank.
//!
//! A recall keeps its place behind the answers that wait for a stalled store, and a rank may be paused before it has sent one.
//! Neither is the node's silence.

use rankfs_proto::{Ino, Instant, Message, probe::Breach, session::ToClient, time::RECALL_PATIENCE};

use super::Coherence;
use crate::context::Context;

pub(super) struct Patience {
    ends: Instant,
    has_left: bool,
}

impl Patience {
    pub fn new(now: Instant) -> Patience {
        Patience { ends: now + RECALL_PATIENCE, has_left: Breach::UnsentRecallLapses.planted() }
    }

    pub fn until(ends: Instant) -> Patience {
        Patience { ends, has_left: true }
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.ends <= now
    }

    fn review(&mut self, now: Instant, was_held_up: bool, is_in_line: impl FnOnce() -> bool) {
        if !self.has_left {
            self.has_left = !is_in_line();
            if was_held_up || !self.has_left {
                self.ends = now + RECALL_PATIENCE;
            }
        }
    }
}

impl Coherence {
    pub(super) fn note_unsent_recalls(&mut self, cx: &Context, was_held_up: bool) {
        let is_in_line = |no, file| {
            let conn = self.sessions.get(&no).and_then(|session| session.conn);
            conn.is_some_and(|conn| cx.outbox.in_line_for(conn).any(|message| recalls(message, file)))
        };
        for &file in &self.pages.owed {
            for (&no, asked) in self.pages.files.get_mut(&file).into_iter().flat_map(|it| &mut it.asked) {
                for recall in &mut asked.open {
                    recall.patience.review(cx.now.instant, was_held_up, || is_in_line(no, file));
                }
            }
        }
        for (&file, truncation) in &mut self.pages.truncations {
            let is_any_in_line = || truncation.awaited.iter().any(|&no| is_in_line(no, file));
            truncation.patience.review(cx.now.instant, was_held_up, is_any_in_line);
        }
    }
}

fn recalls(message: &Message, file: Ino) -> bool {
    use ToClient::{RecallPages, RecallRanges, RecallSize};
    matches!(message, Message::ToClient(RecallPages(it) | RecallRanges(it, _) | RecallSize(it)) if *it == file)
}
