//! Time for live clients to say hello to a successor.
//!
//! Leases on pages and sizes are not journaled, and nor are the queues for locks. A successor learns of them only as each client
//! comes back. So whatever they could stand in the way of waits for that, while names and attributes are served.
//!
//! A client that is not back is passed as one that leaves a recall unanswered is: after a second in which this holder would have
//! heard it. So that second begins when the holder begins to take hellos, after a handover too. It leaves out the holder's own
//! pauses, and does not end while hellos are still pouring in, since the missing ones may be in the same queue.

use std::{collections::BTreeSet, time::Duration};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Instant, lock::POLLED_WITHIN, mark, probe::Breach, time::RECALL_PATIENCE};

use crate::{
    context::Context,
    tasks::{Progress, Wait},
};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// The hellos have stopped pouring in once none has come for this long.
const LONGEST_GAP: Duration = Duration::from_millis(250);

pub struct Hellos {
    /// The inherited sessions that have yet to say what they hold.
    unready: BTreeSet<SessionNo>,
    /// Those that have yet to be welcomed, and so cannot ask for their places in queues.
    unwelcomed: BTreeSet<SessionNo>,
    /// When those have had their time.
    due: Instant,
    /// By now, all that were welcomed in time have asked for their places.
    queues_whole_at: Instant,
}

impl Hellos {
    pub(super) fn new(cx: &Context) -> Hellos {
        // A dead client costs this wait at one takeover, and not at each until its eviction.
        let sessions = cx.db.ledger().sessions.iter().filter(|(_, it)| it.absence.proven < RECALL_PATIENCE);
        let unready: BTreeSet<_> = sessions.map(|(&no, _)| no).collect();
        let patience = if Breach::NoTimeForHellos.planted() { Duration::ZERO } else { RECALL_PATIENCE };
        Hellos {
            unwelcomed: unready.clone(),
            unready,
            due: cx.now.instant + patience,
            queues_whole_at: Instant(0),
        }
    }

    /// The session has said all that it holds, though its replays may have yet to run.
    pub fn note_ready(&mut self, now: Instant, no: SessionNo) {
        if self.unready.remove(&no) && now < self.due && !Breach::StormOutlastsHellos.planted() {
            self.due = self.due.max(now + LONGEST_GAP);
        }
    }

    pub fn note_welcomed(&mut self, now: Instant, no: SessionNo) {
        if self.unwelcomed.remove(&no) && now < self.due {
            self.queues_whole_at = now + POLLED_WITHIN;
        }
    }

    pub(super) fn note_ended(&mut self, no: SessionNo) {
        self.unready.remove(&no);
        self.unwelcomed.remove(&no);
    }

    /// The rank has come to its timers this `late`, and has taken no hello meanwhile.
    pub fn excuse(&mut self, now: Instant, late: Duration) {
        for time in [&mut self.due, &mut self.queues_whole_at] {
            if now.minus(late) < *time {
                *time = *time + late;
            }
        }
    }

    /// Waits until every session has said which pages it has, or has had its time.
    pub fn await_leases(&self, now: Instant, is_concerned: impl FnOnce() -> bool) -> Progress<()> {
        if now < self.due && !self.unready.is_empty() && is_concerned() {
            mark!("rank: a file's contents wait for the clients' hellos");
            return Err(Wait::Until(self.due.min(now + LOOK_AGAIN_AFTER)).into());
        }
        Ok(())
    }

    /// Waits until every session has asked for its places in the queues for locks, or has had its time.
    pub fn await_waiters(&self, now: Instant) -> Progress<()> {
        let until = if self.unwelcomed.is_empty() {
            self.queues_whole_at
        } else {
            self.due.max(self.queues_whole_at)
        };
        if now < until { Err(Wait::Until(until.min(now + LOOK_AGAIN_AFTER)).into()) } else { Ok(()) }
    }
}
