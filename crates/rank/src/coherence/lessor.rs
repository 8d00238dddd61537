//! Deciding whether an answer comes with a capability.
//!
//! A capability needs a durable read grant, so a session's first answers in a directory cannot be cached. That would
//! be most answers for one that walks a tree. So while it keeps coming to new directories, the ledger says that it
//! *roams*, and its grants count at once. The price is paid only at a takeover: until such a session is back or its
//! lease has ended, every change waits, and it then loses its cache.

use std::time::Duration;

use rankfs_database::Seq;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Ino, Instant, Resource, mark};
use smallvec::SmallVec;

use super::{Coherence, caches::SessionCache, holders::CacheId, readers::RowsRead, undurable::Grant};
use crate::{
    context::Context,
    ledger::{Edit, Ledger, SessionRecord},
};

/// At this many, the session must empty its cache, and its grants start again from none.
pub(super) const MAX_READ_GRANTS: usize = 4096;

/// A session roams once it has had enough new grants within this time, and until it has had none for as long.
const ROAMING: Duration = Duration::from_secs(1);
/// No answer gets more grants than this.
const GRANTS_PER_ANSWER: usize = 4;

#[derive(Default)]
pub struct Roaming {
    /// How many grants it has had since `counted_from`.
    grants: usize,
    counted_from: Instant,
    until: Instant,
    /// The record that says that it roams.
    recorded: Seq,
}

/// Something that a client is about to be told.
pub struct Offer {
    pub resource: Resource,
    pub scope: Ino,
    /// No transaction may be changing it, and the answer leaves at once. One that is held back could be overtaken by
    /// its own revoke.
    pub steady: bool,
    pub worth_a_grant: bool,
}

/// What one answer leases to one session.
pub struct Lessor {
    pub(super) session: SessionNo,
    /// None while the session may take no capability at all.
    pub(super) cache: Option<CacheId>,
    /// The first few directories in which it has leased anything.
    pub(super) leased_in: SmallVec<[Ino; GRANTS_PER_ANSWER]>,
    /// Directories in which it lacked a read grant. It gets one for next time; nobody waits for it.
    lacking: SmallVec<[Ino; 2]>,
    granted: Option<Ino>,
    /// It durably roams, and is sure to get the grants that it lacks.
    roams: bool,
    leased: usize,
    pub rows: RowsRead,
}

impl Lessor {
    /// How many more read grants would count before they are durable.
    pub(super) fn grants_at_once(&self, ledger: &Ledger) -> usize {
        let record = ledger.sessions.get(&self.session).filter(|_| self.roams);
        record
            .map_or(0, |record| MAX_READ_GRANTS.saturating_sub(record.read_grants.len() + GRANTS_PER_ANSWER))
    }
}

impl Coherence {
    pub fn lease(&mut self, lessor: &mut Lessor, ledger: &Ledger, now: Instant, offer: Offer) -> bool {
        let cacheable = lessor.cache.is_some_and(|cache| {
            self.has_read_grant(lessor, ledger, offer.scope, offer.worth_a_grant)
                && offer.steady
                && !self.unclaimed.includes(offer.resource)
                && !self.capabilities.is_contended(offer.resource, lessor.session, now)
                && self.capabilities.add(cache, &[offer.resource])
        });
        lessor.leased += usize::from(cacheable);
        if cacheable && lessor.leased_in.len() < GRANTS_PER_ANSWER && !lessor.leased_in.contains(&offer.scope)
        {
            lessor.leased_in.push(offer.scope);
        }
        cacheable
    }

    pub fn would_lease(&self, lessor: &mut Lessor, ledger: &Ledger, now: Instant, offer: Offer) -> bool {
        !self.capabilities.is_contended(offer.resource, lessor.session, now)
            && lessor.cache.is_some()
            && self.has_read_grant(lessor, ledger, offer.scope, offer.worth_a_grant)
    }

    fn has_read_grant(&self, lessor: &mut Lessor, ledger: &Ledger, dir: Ino, wants_one: bool) -> bool {
        if lessor.granted == Some(dir) {
            return true;
        }
        if !ledger.sessions.get(&lessor.session).is_some_and(|record| record.read_grants.contains(&dir)) {
            if wants_one
                && lessor.lacking.len() < GRANTS_PER_ANSWER
                && !lessor.lacking.contains(&dir)
                && !self.vacating.includes(dir)
            {
                lessor.lacking.push(dir);
            }
            return lessor.roams && lessor.lacking.contains(&dir);
        }
        let durable = lessor.roams || !self.undurable.includes(Grant::Read(lessor.session, dir));
        lessor.granted = durable.then_some(dir);
        durable
    }

    pub fn lessor(&self, cx: &Context, no: SessionNo) -> Lessor {
        let session = self
            .sessions
            .get(&no)
            .filter(|session| !session.revokes.is_emptying() && session.account.may_cache());
        let may_roam = |record: &SessionRecord| {
            record.roams && record.read_grants.len() + GRANTS_PER_ANSWER < self.most_read_grants
        };
        let roams = session.is_some_and(|session| {
            cx.now.instant < session.roaming.until && session.roaming.recorded <= cx.db.durable()
        }) && !cx.db.throttled()
            && cx.db.ledger().sessions.get(&no).is_some_and(|record| may_roam(record));
        Lessor {
            roams,
            session: no,
            cache: session.map(|session| session.cache),
            leased_in: SmallVec::new(),
            lacking: SmallVec::new(),
            granted: None,
            leased: 0,
            rows: RowsRead::default(),
        }
    }

    pub fn grant_reads(&mut self, cx: &mut Context, Lessor { session, lacking, leased, roams, .. }: Lessor) {
        if let Some(session) = self.sessions.get(&session) {
            session.account.count_capabilities(leased + lacking.len());
        }
        for dir in lacking {
            if !roams && (cx.db.throttled() || !self.has_room_for_read_grant(cx, session)) {
                return;
            }
            let seq = self.journal_read_grant(cx, session, dir);
            if !roams {
                cx.db.hurry(seq);
            }
        }
    }

    pub(super) fn journal_read_grant(&mut self, cx: &mut Context, session: SessionNo, dir: Ino) -> Seq {
        let seq = cx.db.commit_unhurried([], [Edit::ReadGrant { session, dir }]);
        self.undurable.granted(Grant::Read(session, dir), seq);
        self.count_grant(cx, session);
        seq
    }

    fn count_grant(&mut self, cx: &mut Context, session: SessionNo) {
        let (Some(cache), now) = (self.sessions.get_mut(&session), cx.now.instant) else { return };
        let roaming = &mut cache.roaming;
        if now >= roaming.counted_from + ROAMING {
            (roaming.grants, roaming.counted_from) = (0, now);
        }
        roaming.grants += 1;
        if cx.db.ledger().sessions.get(&session).is_some_and(|record| record.roams) {
            roaming.until = now + ROAMING;
        } else if roaming.grants >= cx.budget.limits().new_directories {
            mark!("rank: lets a session roam");
            roaming.recorded = cx.edit_ledger(Edit::Roams { session, roams: true });
            roaming.until = now + ROAMING;
        }
    }

    /// The edit follows every grant that counted at once. One whose grants a predecessor may have lost is emptying its
    /// cache, and stops roaming when it has.
    pub fn stop_roaming(&mut self, cx: &mut Context, slice: &[SessionNo]) {
        let roamers = cx.db.ledger().among(slice).filter(|(_, record)| record.roams).map(|(no, _)| no);
        let now = cx.now.instant;
        let has_stopped = |cache: &SessionCache| cache.roaming.until <= now && !cache.revokes.is_emptying();
        let stopped: Vec<_> = roamers.filter(|no| self.sessions.get(no).is_some_and(has_stopped)).collect();
        stopped.iter().flat_map(|no| &self.sessions[no].reader).for_each(|reader| reader.end_pass());
        self.journal_owed_grants(cx);
        let edits: Vec<_> = stopped
            .into_iter()
            .filter(|no| has_stopped(&self.sessions[no]))
            .take(cx.budget.limits().step)
            .map(|session| Edit::Roams { session, roams: false })
            .collect();
        if !edits.is_empty() {
            cx.db.commit_unhurried([], edits);
        }
    }

    /// Takes how many read grants all sessions have. They are most of the ledger, which every checkpoint writes whole
    /// and a cold successor reads whole. This keeps them to about twice the limit, however many sessions there are.
    pub fn ration_read_grants(&mut self, cx: &Context, total: usize) {
        let limit = cx.accounts.limits().read_grants;
        let share = (limit / self.sessions.len().max(1)).min(MAX_READ_GRANTS);
        self.most_read_grants = if total > limit { share } else { MAX_READ_GRANTS };
    }

    /// If there is none, it starts to make some.
    pub(super) fn has_room_for_read_grant(&mut self, cx: &mut Context, session: SessionNo) -> bool {
        let record = cx.db.ledger().sessions.get(&session);
        let room = record.is_some_and(|record| record.read_grants.len() < self.most_read_grants);
        if !room {
            self.empty_cache(cx, session);
        }
        room
    }
}
