//! How long a change can still be made once its caller has been killed.
//!
//! Each sending of a change that can be abandoned has a deadline on its holder's clock. If the rank comes to the change later, it
//! asks for another, and gets one only while the caller lives. So an owner that keeps a killed caller until its
//! [last chance](ClientMachine::may_still_change_for) has passed knows that nothing of it happens after it has gone.
//!
//! A client that dies with its callers keeps nobody. So a change that destroys something is confirmed if another client has
//! looked since its sending, and nobody reads what it changes from the question on. It is then as if it had been made at the sending
//! or at the question, while its caller was alive.
//! A mount that is too slow for that would hold up those readers, and so relies on keeping its caller after all. If it dies,
//! its keeper does that, until the [last chance](ClientMachine::last_chance) of all its changes.
//!
//! The same deadline keeps a change from landing after a [lock](super::locks) that it may count on has gone. For that, commits have one too.

use std::time::Duration;

use rankfs_proto::{
    Instant, RankId,
    load::Thread,
    session::{RequestId, Terms, ToRank},
    time::{CHANGE_LIFETIME, DRIFT_PERCENT, outwait},
};

use super::{ClientMachine, env::Env, window::Sent};

/// A rank that is further away than half of this has its connections broken anyway.
const LONGEST_LIFETIME: Duration = Duration::from_secs(32);

/// What a holder's clock has shown, and when we heard that.
#[derive(Clone, Copy)]
pub(super) struct HoldersClock {
    pub shown: Instant,
    pub heard_at: Instant,
}

impl HoldersClock {
    /// For a time before we heard it, this has passed on that clock too.
    fn at_least(self, now: Instant) -> Instant {
        self.shown + (now - self.heard_at) * (100 - DRIFT_PERCENT) / 100
    }
}

impl Sent {
    /// For a sending at this time.
    pub fn next_terms(&mut self, clock: Option<HoldersClock>, env: &Env) -> Terms {
        let deadline = self.extend(clock.filter(|_| self.order.expires()), env, CHANGE_LIFETIME);
        let deadline = self.limit_by_locks(deadline, clock, env.locks_safe_until);
        let bars_readers = env.config.dies_with_its_callers && self.order.destroys();
        let must_confirm = self.order.caller.must_confirm;
        Terms { deadline, must_confirm, bars_readers, is_before_sync: false }
    }

    fn limit_by_locks(
        &self,
        deadline: Option<Instant>,
        clock: Option<HoldersClock>,
        safe_until: Option<Instant>,
    ) -> Option<Instant> {
        let counts_on_locks = self.order.alters_files() && self.order.is_wanted();
        let limit =
            clock.zip(safe_until).filter(|_| counts_on_locks).map(|(clock, until)| clock.at_least(until));
        deadline.into_iter().chain(limit).min()
    }

    /// One that is sent only to be refused needs no deadline.
    fn extend(&mut self, clock: Option<HoldersClock>, env: &Env, lifetime: Duration) -> Option<Instant> {
        let clock = clock.filter(|_| self.order.is_wanted())?;
        self.last_chance = self.last_chance.max(env.now + outwait(lifetime));
        env.last_chance.set(env.last_chance.get().max(self.last_chance));
        Some(clock.at_least(env.now) + lifetime)
    }
}

impl ClientMachine {
    /// The owner promises to keep each killed caller for as long as it [may still change](Self::may_still_change_for) anything,
    /// and that no append returns before its commit.
    pub fn keep_killed_callers(&mut self) {
        self.keeps_killed_callers = true;
    }

    /// Whether a rank may yet make a change that this thread has abandoned.
    pub fn may_still_change_for(&mut self, now: Instant, thread: Thread) -> bool {
        let mut open = self.sessions.values_mut().flat_map(|session| session.window.unanswered());
        open.any(|(_, Sent { order, last_chance, .. })| {
            // A commit may have several threads' appends.
            let is_its = order.caller.thread.0 == thread.0 || (order.appends() && !order.is_wanted());
            is_its && now < *last_chance
        })
    }

    /// If this client dies now, none of its changes that have a deadline is made after this time.
    pub fn last_chance(&self) -> Instant {
        let last = self.env.last_chance.get();
        let is_open = last > self.env.now && self.sessions.values().any(|session| !session.window.is_empty());
        if is_open { last } else { Instant(0) }
    }

    pub(super) fn on_still_wanted(&mut self, rank: RankId, id: RequestId, question: u32) {
        self.review_doubt();
        // The first question's guard is enough on a good link, and lets a job that is killed in an append go at once.
        let can_keep = self.keeps_killed_callers && question > 0;
        let safe_until = self.locks_safe_until();
        let (session, env) = self.session(rank);
        let Some(sent) = session.window.get_mut(id) else { return };
        if !sent.order.is_wanted() {
            return session.link.send(ToRank::Withdraw(id), env);
        }
        // If the last answer came too late, as it does over a slow link, this one must not.
        let since_last = sent.confirmed_at.replace(env.now).map_or(Duration::ZERO, |last| env.now - last);
        let clock = session.link.clock.filter(|_| sent.order.expires() || (can_keep && sent.order.appends()));
        let deadline = sent.extend(clock, env, (2 * since_last).clamp(CHANGE_LIFETIME, LONGEST_LIFETIME));
        let is_kept = can_keep && deadline.is_some();
        let deadline = sent.limit_by_locks(deadline, session.link.clock, safe_until);
        session.link.send(ToRank::Wanted { id, question, deadline, is_kept }, env);
    }
}
