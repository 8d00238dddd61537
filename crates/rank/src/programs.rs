//! What a holder knows of [programs' locks](rankfs_namespace::changes::programs) besides their rows: which of them are idle, and
//! whom it has asked. All of that may be forgotten. A lock then counts as used until its client gives it back or is evicted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Handle, Ino, Instant, lock::MAX_IDLE_PROGRAMS, ops::ProgramUse, session::ToClient};

use crate::{context::Context, sessions::Sessions};

/// For each session. Some may be on their way back, or have moved with their files.
const MAX_IDLE_LOCKS: usize = 2 * MAX_IDLE_PROGRAMS;
/// A question or its answer is lost with a connection, and a rival that has answered may have fallen silent since.
const ASK_EVERY: Duration = Duration::from_millis(250);
/// A request that waits for a rival has it asked several times in this time.
const WAIT_ENDS_AFTER: Duration = Duration::from_secs(2);
/// Longer than anybody waits for a rival that answers.
const LONG_WAIT: Duration = Duration::from_secs(5);

pub type Lock = (Ino, ProgramUse);

#[derive(Default)]
pub struct Programs {
    idle: BTreeMap<SessionNo, BTreeSet<Lock>>,
    /// By the rival's client, whose session may be with another rank.
    inquiries: BTreeMap<(Lock, u64), Inquiry>,
    /// From when to when each session has been in somebody's way, without having said that its use goes on.
    awaited: BTreeMap<SessionNo, Range<Instant>>,
}

struct Inquiry {
    asked_at: Instant,
    used_at: Option<Instant>,
}

impl Programs {
    pub fn note_idle(&mut self, no: SessionNo, lock: Lock) {
        let locks = self.idle.entry(no).or_default();
        if locks.len() >= MAX_IDLE_LOCKS {
            locks.pop_first();
        }
        locks.insert(lock);
    }

    pub fn is_idle(&self, no: SessionNo, lock: Lock) -> bool {
        self.idle.get(&no).is_some_and(|locks| locks.contains(&lock))
    }

    /// For any request by which a session takes the lock, resumes it or gives it back.
    pub fn note_request(&mut self, cx: &Context, no: SessionNo, lock: Lock, is_used: bool) {
        self.idle.entry(no).and_modify(|locks| _ = locks.remove(&lock));
        if let Some(record) = cx.db.ledger().sessions.get(&no)
            && let Some(inquiry) = self.inquiries.get_mut(&(lock, record.client))
        {
            inquiry.used_at = is_used.then_some(cx.now.instant);
            self.awaited.remove(&no);
        }
    }

    /// Whether this rival has shown since then that it uses its lock.
    pub fn was_used_since(&self, lock: Lock, client: u64, since: Instant) -> bool {
        self.inquiries.get(&(lock, client)).is_some_and(|inquiry| inquiry.used_at >= Some(since))
    }

    /// Whether this rival is to be asked now.
    pub fn begin_inquiry(&mut self, now: Instant, lock: Lock, client: u64) -> bool {
        let last = self.inquiries.get(&(lock, client));
        let is_due = last.is_none_or(|it| now - it.asked_at >= ASK_EVERY);
        if is_due {
            let used_at = last.and_then(|it| it.used_at);
            self.inquiries.insert((lock, client), Inquiry { asked_at: now, used_at });
        }
        is_due
    }

    /// For one of this rank's sessions. The file may be elsewhere.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        no: SessionNo,
        file: Handle,
        how: ProgramUse,
    ) {
        let now = cx.now.instant;
        self.awaited.entry(no).or_insert(now..now).end = now;
        if let Some(conn) = sessions.welcomed_conn(no) {
            cx.send_without_lease(conn, ToClient::ProgramWanted(file, how));
        }
    }

    /// In words, a client for whose answer a start or an `open` has long waited. Those ask again and again, so no request shows it.
    pub fn waits_for(&self, cx: &Context) -> Option<String> {
        let is_long = |(no, it): &(&SessionNo, &Range<Instant>)| {
            it.end - it.start >= LONG_WAIT && cx.db.ledger().sessions.contains_key(no)
        };
        let name = cx.name_of(*self.awaited.iter().find(is_long)?.0);
        Some(format!("{name} to say whether it still runs or writes a program that another node wants"))
    }

    pub fn sweep(&mut self, cx: &Context) {
        let now = cx.now.instant;
        self.awaited.retain(|_, awaited| now - awaited.end < WAIT_ENDS_AFTER);
        self.inquiries.retain(|_, inquiry| now - inquiry.asked_at < WAIT_ENDS_AFTER);
        self.idle.retain(|no, locks| !locks.is_empty() && cx.db.ledger().sessions.contains_key(no));
    }
}
