//! The phases of a takeover after replay, which `rankfs_database::Follower` does.
//!
//! Each phase waits only briefly. What it cannot finish stays behind as a lock on the few names concerned:
//! a prepared transaction's own locks, or an absent session's grants.

mod client_replay;
mod reconnect;
mod rejoin;
mod resolve;

use std::time::Duration;

use rankfs_proto::{
    Instant,
    control::Phase,
    mark,
    time::{CACHE_LEASE, HOLDER_LEASE, outwait},
};

use crate::{Rank, rows::SessionNo, sessions::Stage, tasks::Wait};

/// How long a phase waits for stragglers before it leaves them behind. Everyone else waits meanwhile.
const GRACE: Duration = Duration::from_millis(10);

/// What keeps a phase from ending, and until when at the latest.
pub struct Waiting {
    pub what: String,
    pub until: Instant,
}

pub struct Takeover {
    pub phase: Phase,
    began: Instant,
    finished: Vec<(Phase, Duration)>,
    reconnect: reconnect::Reconnect,
    /// When every cache lease that a predecessor granted has surely ended.
    caches_lapse: Option<Instant>,
}

impl Takeover {
    pub fn new(
        now: Instant,
        replay_took: Duration,
        sealed_at: Option<Instant>,
        sessions: impl Iterator<Item = SessionNo>,
    ) -> Takeover {
        Takeover {
            phase: Phase::Resolve,
            began: now,
            finished: vec![(Phase::Replay, replay_took)],
            reconnect: reconnect::Reconnect::new(sealed_at, sessions),
            caches_lapse: Some(Takeover::caches_lapse(now)),
        }
    }

    pub fn caches_lapse(sealed_by: Instant) -> Instant {
        sealed_by + outwait(HOLDER_LEASE + CACHE_LEASE)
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
}

impl Rank {
    fn first_absent(&self, at: impl Fn(&Stage) -> bool) -> Option<SessionNo> {
        let mut absent = self.inherited.sessions().iter().copied();
        absent.find(|no| self.sessions.get(no).is_some_and(|session| at(&session.stage)))
    }

    pub(crate) fn phase_waits_for(&self) -> Option<Waiting> {
        let grace = self.takeover.began + GRACE;
        let waiting = match self.takeover.phase {
            Phase::Resolve => resolve::waiting(self, grace),
            Phase::Reconnect => self.takeover.reconnect.waiting(),
            Phase::Rejoin => rejoin::waiting(self, grace),
            Phase::ClientReplay => client_replay::waiting(self, grace),
            Phase::Replay | Phase::Active => None,
        };
        waiting.filter(|waiting| self.now.instant < waiting.until)
    }

    /// Progress is derived from the state each time, so no wake-up can be missed. Returns when to look again.
    pub(crate) fn advance_takeover(&mut self) -> Instant {
        let now = self.now.instant;
        while self.takeover.phase != Phase::Active {
            if let Some(waiting) = self.phase_waits_for() {
                return waiting.until;
            }
            let takeover = &mut self.takeover;
            takeover.finished.push((takeover.phase, now - takeover.began));
            takeover.began = now;
            takeover.phase = after(takeover.phase);
            tracing::info!(rank = self.id, epoch = self.epoch, phase = ?takeover.phase, "entering a phase");
        }
        if self.takeover.caches_lapse.take_if(|lapse| *lapse <= now).is_some() {
            self.inherited.caches_lapsed();
            self.inherited.sessions().iter().for_each(|&no| self.tasks.wake(Wait::Session(no)));
        }
        if self.inherited.index_some(self.db.ledger()) {
            now
        } else {
            self.takeover.caches_lapse.unwrap_or(Instant::NEVER)
        }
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
