//! Waiting for every session to say what it has open, and telling one that will not from one that cannot.
//!
//! Nobody is evicted for not answering, since a client that is heard may itself hear nothing. A census simply waits for
//! a credential that could have anything open. One that is shut out of some files says unasked what it holds, and is passed
//! over if it breaks that rule. What it says is enough for a seal, but not for a purge.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Instant,
    hash::HashMap,
    machine::Conn,
    session::{BLIND_RENEWALS, ToClient},
    time::EVICT_AFTER,
};

use crate::{context::Context, sessions::Sessions};

/// Among this many renewals a correct client has answered, or said all that it holds, however late they arrive. A
/// welcome that crosses the question can let it begin its count once more.
const ENOUGH_RENEWALS: u32 = 2 * BLIND_RENEWALS + 2;

const SESSIONS_PER_TURN: usize = 256;

/// What a session has been heard to send.
#[derive(Clone, Copy)]
pub enum Heard {
    Renewal,
    Unasked,
    Other,
}

/// Why a session need not be waited for any longer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Overdue {
    /// It may only be unable to hear, and has said unasked what it holds.
    Deaf,
    /// It has broken the protocol, by renewing and saying nothing of what it holds.
    Defiant,
}

/// Each question has a place, from 0 up.
pub trait Questions {
    /// Whether to wait for ever for a session that may be correct.
    const NEED_ANSWERS: bool;

    fn at(&self, place: u64) -> impl IntoIterator<Item = ToClient>;
}

pub struct Census<Q> {
    pub questions: Q,
    began: Instant,
    awaited: HashMap<SessionNo, Awaited>,
    /// The sessions that there were at its beginning, and that have yet to get their first question.
    unasked: Vec<SessionNo>,
}

#[derive(Default)]
struct Awaited {
    /// Of the question that it has yet to answer.
    place: u64,
    answers: usize,
    chances: Chances,
}

/// What a session has sent since a question was put to it, on whatever connections.
#[derive(Default)]
struct Chances {
    last_heard: Option<Instant>,
    in_touch: Duration,
    renewals: u32,
    has_spoken_unasked: bool,
}

impl<Q: Questions> Census<Q> {
    pub fn begin(
        cx: &mut Context,
        sessions: &Sessions,
        questions: Q,
        is_asked: impl Fn(SessionNo) -> bool,
    ) -> Census<Q> {
        let mut census = Census::begin_in_turns(cx, sessions, questions, is_asked);
        while census.is_beginning() {
            census.ask_more(cx, sessions);
        }
        census
    }

    /// It asks nobody until [`ask_more`](Self::ask_more).
    pub fn begin_in_turns(
        cx: &Context,
        sessions: &Sessions,
        questions: Q,
        is_asked: impl Fn(SessionNo) -> bool,
    ) -> Census<Q> {
        let unasked: Vec<_> = sessions.numbers().filter(|&no| is_asked(no)).collect();
        let awaited = HashMap::with_capacity_and_hasher(unasked.len(), <_>::default());
        Census { questions, began: cx.now.instant, awaited, unasked }
    }

    pub fn is_beginning(&self) -> bool {
        !self.unasked.is_empty()
    }

    /// The sessions that [`ask_more`](Self::ask_more) comes to next.
    pub fn next_to_ask(&self) -> &[SessionNo] {
        &self.unasked[self.unasked.len().saturating_sub(SESSIONS_PER_TURN)..]
    }

    pub fn ask_more(&mut self, cx: &mut Context, sessions: &Sessions) {
        for no in self.unasked.split_off(self.unasked.len() - self.next_to_ask().len()) {
            if sessions.stage(no).is_some() {
                self.awaited.insert(no, Awaited::default());
                sessions.conn(no).into_iter().for_each(|conn| self.ask(cx, no, conn));
            }
        }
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
            awaited.chances = Chances::default();
        }
        self.ask(cx, session, conn);
        answers
    }

    pub fn excuse(&mut self, session: SessionNo) {
        self.awaited.remove(&session);
    }

    /// For a session that needs tokens. It is excused if it is overdue.
    pub fn hear(&mut self, session: SessionNo, heard: Heard, now: Instant) -> Option<Overdue> {
        let chances = &mut self.awaited.get_mut(&session)?.chances;
        // A longer gap is silence, and is judged as that.
        let gap = chances.last_heard.replace(now).map_or(Duration::ZERO, |last| now - last);
        chances.in_touch += gap.min(EVICT_AFTER);
        match heard {
            Heard::Renewal => chances.renewals = chances.renewals.saturating_add(1),
            Heard::Unasked => chances.has_spoken_unasked = true,
            Heard::Other => {}
        }
        let has_renewed = chances.renewals >= ENOUGH_RENEWALS;
        // What it says unasked may be from before the question, so it is given time to say it afresh.
        let has_said_enough = has_renewed && !Q::NEED_ANSWERS && chances.in_touch >= EVICT_AFTER;
        let overdue = if has_renewed && !chances.has_spoken_unasked {
            Overdue::Defiant
        } else if has_said_enough {
            Overdue::Deaf
        } else {
            return None;
        };
        self.excuse(session);
        Some(overdue)
    }

    pub fn is_over(&self) -> bool {
        self.awaited.is_empty() && self.unasked.is_empty()
    }

    /// Whom it waits for, in words, if it has been running for so long.
    pub fn waits_for(
        &self,
        cx: &Context,
        patience: Duration,
        is_notable: impl Fn(SessionNo) -> bool,
    ) -> Option<String> {
        let notable = self.awaited.keys().filter(|&&no| is_notable(no));
        let oldest = notable.min().filter(|_| cx.now.instant - self.began >= patience)?;
        Some(format!("{} (of {} in all)", cx.name_of(*oldest), self.awaited.len()))
    }
}
