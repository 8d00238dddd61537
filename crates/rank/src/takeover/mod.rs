//! The phases of a takeover after replay, which `rankfs_database::Follower` does.
//!
//! Each phase waits only briefly. What it cannot finish stays behind as a lock on the few names concerned:
//! a prepared transaction's own locks, or an absent session's grants.

mod adopt;
mod client_replay;
mod reconnect;
mod rejoin;
mod resolve;

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Instant, control::Phase, mark};

pub use self::adopt::Adoption;
use crate::{
    coherence::Coherence,
    context::Context,
    sessions::{Sessions, Stage},
};

/// How long a phase waits for stragglers before it leaves them behind. Everyone else waits meanwhile.
const GRACE: Duration = Duration::from_millis(10);

/// What keeps a phase from ending, and until when at the latest.
pub struct Waiting {
    pub what: String,
    pub until: Instant,
}

pub struct Takeover {
    phase: Phase,
    began: Instant,
    finished: Vec<(Phase, Duration)>,
    reconnect: reconnect::Reconnect,
}

impl Takeover {
    pub fn new(
        now: Instant,
        replay_took: Duration,
        leases_began: Option<Instant>,
        sessions: impl Iterator<Item = SessionNo>,
    ) -> Takeover {
        Takeover {
            phase: Phase::Resolve,
            began: now,
            finished: vec![(Phase::Replay, replay_took)],
            reconnect: reconnect::Reconnect::new(leases_began, sessions),
        }
    }

    pub fn reconnected(&mut self, session: SessionNo) {
        self.reconnect.arrived(session);
    }

    pub fn durations(&self, now: Instant) -> Vec<(Phase, u64)> {
        let current = (self.phase != Phase::Active).then_some((self.phase, now - self.began));
        self.finished
            .iter()
            .copied()
            .chain(current)
            .map(|(phase, took)| (phase, took.as_micros() as u64))
            .collect()
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn waits_for(&self, cx: &Context, sessions: &Sessions, coherence: &Coherence) -> Option<Waiting> {
        let grace = self.began + GRACE;
        let waiting = match self.phase {
            Phase::Resolve => resolve::waiting(cx.db.ledger(), grace),
            Phase::Reconnect => self.reconnect.waiting(),
            Phase::Rejoin => rejoin::waiting(sessions, coherence, grace),
            Phase::ClientReplay => client_replay::waiting(sessions, coherence, grace),
            Phase::Replay | Phase::Active => None,
        };
        waiting.filter(|waiting| cx.now.instant < waiting.until)
    }

    /// Progress is derived from the state each time, so no wake-up can be missed. Returns when to look again.
    pub fn advance(&mut self, cx: &mut Context, sessions: &Sessions, coherence: &mut Coherence) -> Instant {
        let now = cx.now.instant;
        while self.phase != Phase::Active {
            if let Some(waiting) = self.waits_for(cx, sessions, coherence) {
                return waiting.until;
            }
            self.finished.push((self.phase, now - self.began));
            self.began = now;
            self.phase = after(self.phase);
            tracing::info!(rank = cx.id, epoch = cx.epoch, phase = ?self.phase, "entering a phase");
        }
        if coherence.index_absent_readers(cx.db.ledger()) { now } else { Instant::NEVER }
    }
}

fn after(phase: Phase) -> Phase {
    match phase {
        Phase::Replay => Phase::Resolve,
        Phase::Resolve => {
            mark!("rank: enters reconnect");
            Phase::Reconnect
        }
        Phase::Reconnect => {
            mark!("rank: enters rejoin");
            Phase::Rejoin
        }
        Phase::Rejoin => {
            mark!("rank: enters clientreplay");
            Phase::ClientReplay
        }
        Phase::ClientReplay | Phase::Active => {
            mark!("rank: enters active");
            Phase::Active
        }
    }
}

fn first_absent(
    sessions: &Sessions,
    coherence: &Coherence,
    at: impl Fn(&Stage) -> bool,
) -> Option<SessionNo> {
    coherence.absent().sessions().iter().copied().find(|&no| sessions.stage(no).is_some_and(&at))
}
