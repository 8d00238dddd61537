//! One stream, as its holder sees it.

use std::{collections::VecDeque, time::Duration};

use rankfs_proto::{
    Instant, Role,
    machine::{Conn, Effect},
    witness::{Records, ToWitness},
};

use crate::{Seq, Source};

/// An acknowledgement that takes longer than this no longer keeps the journal from appending at once.
const PROMPT: Duration = Duration::from_millis(1);
/// A witness that has not answered anything within this long, for a whole `TRIAL`, is dead or of no use.
const USEFUL: Duration = Duration::from_millis(100);
pub const TRIAL: Duration = Duration::from_secs(1);
/// An idle stream is tried this often, so that a witness is not found dead only when it is needed.
const PING_EVERY: Duration = Duration::from_millis(200);

pub struct Stream {
    pub source: Source,
    pub conn: Conn,
    pub state: State,
    /// The last record that it was sent, and the last that it has acknowledged.
    pub sent: Seq,
    pub kept: Seq,
    /// When each unanswered message was sent.
    unanswered: VecDeque<Instant>,
    last_sent: Instant,
    last_took: Duration,
    trial_ends: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Opening,
    Ready,
    /// The journal may still name it.
    Ended,
}

impl Stream {
    pub fn open<T>(now: Instant, conn: Conn, source: Source, out: &mut Vec<Effect<T>>) -> Stream {
        out.push(Effect::Dial { conn, address: source.address.clone(), role: Role::Server });
        out.push(Effect::Send { conn, message: ToWitness::Open(source.stream).into() });
        Stream {
            source,
            conn,
            state: State::Opening,
            sent: 0,
            kept: 0,
            unanswered: [now].into(),
            last_sent: now,
            last_took: Duration::ZERO,
            trial_ends: now + TRIAL,
        }
    }

    pub fn send<T>(
        &mut self,
        now: Instant,
        records: Option<Records>,
        durable: Seq,
        out: &mut Vec<Effect<T>>,
    ) {
        self.sent = records.as_ref().map_or(self.sent, |records| records.last);
        self.unanswered.push_back(now);
        self.last_sent = now;
        out.push(Effect::Send { conn: self.conn, message: ToWitness::Keep { records, durable }.into() });
    }

    pub fn acknowledged(&mut self, now: Instant, through: Seq) {
        let Some(sent_at) = self.unanswered.pop_front().filter(|_| self.state != State::Ended) else {
            return;
        };
        (self.kept, self.last_took) = (through.min(self.sent), now - sent_at);
        if self.last_took <= USEFUL {
            (self.state, self.trial_ends) = (State::Ready, now + TRIAL);
        }
    }

    pub fn ping_at(&self) -> Instant {
        self.last_sent + PING_EVERY
    }

    pub fn has_failed(&self, now: Instant) -> bool {
        now >= self.trial_ends
    }

    /// Until when it can be expected to acknowledge this record promptly. That may lie in the past.
    pub fn is_prompt_until(&self, record: Seq) -> Instant {
        let is_expected = self.state == State::Ready && self.sent >= record && self.last_took <= PROMPT;
        self.unanswered.front().filter(|_| is_expected).map_or(Instant(0), |&sent_at| sent_at + PROMPT)
    }
}
