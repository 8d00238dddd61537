//! What a rank asks and tells the client whose file lock is in another's way.
//!
//! A mount hears of an opening's end only after its `close` has returned. So before a lock is refused, its holder is
//! asked whether it still has it. One that does not answer is waited for once, unless its lock is one that it may only be keeping.

use std::{collections::BTreeMap, time::Duration};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino, Instant,
    lock::HOLDERS_TIME,
    machine::Conn,
    mark,
    session::{RequestId, ToClient},
};

use crate::context::Context;

/// To the holders of one credential, so that one which never answers leaves room to ask the others.
const MAX_INQUIRIES: usize = 4096;
const SILENCE_KEPT_FOR: Duration = Duration::from_secs(60);
/// For each holder, so that no reader of a file can flood one.
const MARKS_PER_SECOND: u32 = 256;

#[derive(Default)]
pub struct LockHolders {
    inquiries: BTreeMap<(Ino, SessionNo), Inquiry>,
    by_credential: BTreeMap<String, usize>,
    last_number: u64,
    marks_sent: BTreeMap<SessionNo, u32>,
    marks_counted_from: Instant,
}

struct Inquiry {
    credential: String,
    number: u64,
    conn: Option<Conn>,
    asked_at: Instant,
    is_answered: bool,
    /// The holder's own request for a lock on the file, which it has said that nobody waits for.
    given_up: Option<RequestId>,
}

/// A holder's session, and its connection if it has been welcomed.
pub type Holder = (SessionNo, Option<Conn>);

impl LockHolders {
    /// Whether a request that first met this holder's lock at `since` may be refused now.
    /// A holder that has not answered in time counts as keeping it. Its row does still stand, and a refusal grants nothing.
    pub fn confirms(
        &mut self,
        cx: &mut Context,
        file: Ino,
        (no, conn): Holder,
        since: Instant,
        may_be_kept: bool,
    ) -> bool {
        let Some(record) = cx.db.ledger().sessions.get(&no) else { return true };
        let (now, open) =
            (cx.now.instant, self.by_credential.get(&record.credential).map_or(0, |open| *open));
        match self.inquiries.get(&(file, no)) {
            _ if !may_be_kept && now >= since + HOLDERS_TIME => return true,
            Some(last) if last.is_answered && last.asked_at >= since => return true,
            Some(last) if !last.is_answered && last.conn == conn => {
                return !may_be_kept && now >= last.asked_at + HOLDERS_TIME;
            }
            None if open >= MAX_INQUIRIES => return !may_be_kept,
            None => _ = self.by_credential.insert(record.credential.clone(), open + 1),
            _ => {}
        }
        mark!("rank: asks a lock's holder before it refuses another");
        self.last_number += 1;
        let (number, credential) = (self.last_number, record.credential.clone());
        let inquiry = Inquiry { credential, number, conn, asked_at: now, is_answered: false, given_up: None };
        self.inquiries.insert((file, no), inquiry);
        conn.inspect(|&conn| cx.send_without_lease(conn, ToClient::LockWanted { file, number }));
        false
    }

    pub fn note_kept(&mut self, file: Ino, no: SessionNo, number: u64) {
        if let Some(inquiry) = self.inquiries.get_mut(&(file, no)).filter(|it| it.number == number) {
            inquiry.is_answered = true;
        }
    }

    pub fn note_given_up(&mut self, file: Ino, no: SessionNo, request: RequestId) {
        self.inquiries.entry((file, no)).and_modify(|inquiry| inquiry.given_up = Some(request));
    }

    pub fn is_given_up(&self, file: Ino, no: SessionNo, request: RequestId) -> bool {
        self.inquiries.get(&(file, no)).is_some_and(|inquiry| inquiry.given_up == Some(request))
    }

    /// Waiters repeat their marks, so one may be dropped.
    pub fn pass_mark(&mut self, cx: &mut Context, (no, conn): Holder, awaited: ToClient) {
        let sent = self.marks_sent.entry(no).or_default();
        if let Some(conn) = conn.filter(|_| *sent < MARKS_PER_SECOND) {
            *sent += 1;
            cx.send_without_lease(conn, awaited);
        }
    }

    pub fn sweep(&mut self, now: Instant) {
        let kept_for = |it: &Inquiry| if it.is_answered { HOLDERS_TIME } else { SILENCE_KEPT_FOR };
        self.inquiries.retain(|_, inquiry| {
            let stays = now < inquiry.asked_at + kept_for(inquiry);
            if !stays && let Some(open) = self.by_credential.get_mut(&inquiry.credential) {
                *open -= 1;
            }
            stays
        });
        if now >= self.marks_counted_from + Duration::from_secs(1) {
            (self.marks_sent, self.marks_counted_from) = (BTreeMap::new(), now);
        }
    }
}
