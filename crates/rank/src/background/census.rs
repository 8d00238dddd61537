//! Waiting for every session to say what it has open, and telling one that will not from one that cannot.
//!
//! A census ends only when each session has answered or has ended, so nothing is ever assumed of a living one. One
//! that is out of touch is evicted for its silence. One that keeps in touch and does not answer is evicted for that.
//! An eviction loses data, so that time is counted for each question alone: being slow is never enough.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Instant, hash::HashMap, machine::Conn, session::ToClient, time::EVICT_AFTER};

use crate::{context::Context, sessions::Sessions};

/// A longer gap between two renewals counts as this long. The client was out of touch, or the holder did not run.
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// For a session that is at work. Its answer may be behind its own requests, or the question behind their answers.
const LONGEST_TALK: Duration = Duration::from_secs(600);

/// What a session has been heard to send.
#[derive(Clone, Copy)]
pub enum Heard {
    Hello,
    Renewal,
    /// A query or a change.
    Request,
    Other,
}

/// Each question has a place, from 0 up.
pub trait Questions {
    fn at(&self, place: u64) -> impl IntoIterator<Item = ToClient>;
}

pub struct Census<Q> {
    pub questions: Q,
    began: Instant,
    awaited: HashMap<SessionNo, Awaited>,
}

#[derive(Default)]
struct Awaited {
    /// Of the question that it has yet to answer.
    place: u64,
    answers: usize,
    beating: InTouch,
    talking: InTouch,
}

/// For how long a session has been heard, on whatever connections.
#[derive(Default)]
struct InTouch {
    last: Option<Instant>,
    total: Duration,
}

impl InTouch {
    fn hear(&mut self, now: Instant, longest_gap: Duration) {
        self.total += self.last.replace(now).map_or(Duration::ZERO, |last| (now - last).min(longest_gap));
    }
}

impl<Q: Questions> Census<Q> {
    pub fn begin(cx: &mut Context, sessions: &Sessions, questions: Q) -> Census<Q> {
        let awaited = sessions.numbers().map(|no| (no, Awaited::default()));
        let census = Census { questions, began: cx.now.instant, awaited: awaited.collect() };
        sessions.connections().for_each(|(no, conn)| census.ask(cx, no, conn));
        census
    }

    /// The question waits for nothing here, so no trouble of the rank's own is held against the session.
    pub fn ask(&self, cx: &mut Context, session: SessionNo, conn: Conn) {
        for message in self.place_of(session).into_iter().flat_map(|place| self.questions.at(place)) {
            cx.outbox.send_at_once(conn, message);
        }
    }

    /// Of the question that the session has yet to answer.
    pub fn place_of(&self, session: SessionNo) -> Option<u64> {
        self.awaited.get(&session).map(|awaited| awaited.place)
    }

    /// Asks the `next` question, if there is one. Returns how many the session has answered before that.
    /// Unless the answer `is_progress`, the time that it took still counts against the session.
    pub fn answered(
        &mut self,
        cx: &mut Context,
        (session, conn): (SessionNo, Conn),
        next: Option<u64>,
        is_progress: bool,
    ) -> usize {
        let (Some(awaited), Some(next)) = (self.awaited.get_mut(&session), next) else {
            self.excuse(session);
            return 0;
        };
        let answers = awaited.answers + 1;
        (awaited.place, awaited.answers) = (next, answers);
        if is_progress {
            (awaited.beating, awaited.talking) = Default::default();
        }
        self.ask(cx, session, conn);
        answers
    }

    /// A session that has ended has nothing open.
    pub fn excuse(&mut self, session: SessionNo) {
        self.awaited.remove(&session);
    }

    /// Returns whether the session has now ignored one question for as long as an eviction takes.
    pub fn hear(&mut self, session: SessionNo, heard: Heard, now: Instant) -> bool {
        self.awaited.get_mut(&session).is_some_and(|Awaited { beating, talking, .. }| {
            talking.hear(now, EVICT_AFTER);
            match heard {
                // Time with no connection is silence, and is judged as that.
                Heard::Hello => beating.last = Some(now),
                Heard::Renewal => beating.hear(now, LONGEST_GAP),
                Heard::Request => *beating = InTouch::default(),
                Heard::Other => {}
            }
            beating.total >= EVICT_AFTER || talking.total >= LONGEST_TALK
        })
    }

    pub fn is_over(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Whom it waits for, in words, if it has been running for so long.
    pub fn waits_for(&self, cx: &Context, patience: Duration) -> Option<String> {
        let oldest = self.awaited.keys().min().filter(|_| cx.now.instant - self.began >= patience)?;
        Some(format!("{} (of {} in all)", cx.name_of(*oldest), self.awaited.len()))
    }
}
