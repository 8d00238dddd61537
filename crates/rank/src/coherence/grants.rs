//! Write grants: where a session may have early replies.
//!
//! This holder drops one without asking, because the edit that drops it follows every early change in the
//! journal. Each is a directory that a dead client would block, so they are given late and dropped soon.

use std::time::Duration;

use rankfs_namespace::{
    Claim, Mode, Plan,
    rows::{Key, SessionNo},
};
use rankfs_proto::{Ino, Instant, mark};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Coherence, undurable::Grant};
use crate::{
    context::Context,
    ledger::{Edit, Edits},
    locks::Locks,
};

pub(super) const IDLE: Duration = Duration::from_secs(2);
/// A directory counts as shared for this long after two writers met in it.
const SHARED: Duration = Duration::from_secs(5);

/// Who changed each directory last.
#[derive(Default)]
pub struct Writers {
    recent: FxHashMap<Ino, Recent>,
}

struct Recent {
    /// None for another rank.
    writer: Option<SessionNo>,
    idle_at: Instant,
    shared_until: Instant,
}

impl Writers {
    /// Notes a change, and says whether its author seems to have the directory to itself.
    fn saw(&mut self, dir: Ino, writer: Option<SessionNo>, now: Instant) -> bool {
        let recent = self.recent.entry(dir).or_insert(Recent { writer, idle_at: now, shared_until: now });
        let busy = now < recent.idle_at;
        if busy && recent.writer != writer {
            recent.shared_until = now + SHARED;
        }
        (recent.writer, recent.idle_at) = (writer, now + IDLE);
        busy && recent.shared_until <= now
    }
}

impl Coherence {
    /// Whether a successor would keep everyone else away from all that the plan touches.
    pub fn within_write_grants(&self, cx: &Context, session: SessionNo, plan: &Plan) -> bool {
        let grants = &cx.db.ledger().write_grants;
        let granted = |dir| grants.get(&dir) == Some(&session);
        plan.remote.is_empty()
            && !plan.safe_only
            && plan.claims.iter().all(|claim| claim.by_prefix || claim.scope.is_none_or(granted))
    }

    pub fn may_reply_early(&self, cx: &Context, session: SessionNo, plan: &Plan, locks: &Locks) -> bool {
        let grant = |claim: &Claim| {
            claim
                .scope
                .map(|dir| if claim.by_prefix { Grant::Prefix(session, dir) } else { Grant::Write(dir) })
        };
        !plan.claims.is_empty()
            && self.within_write_grants(cx, session, plan)
            && plan.claims.iter().all(|claim| {
                !locks.is_held(claim.resource)
                    && !self.undurable.includes(Grant::Unlocked(claim.resource))
                    && grant(claim).is_none_or(|grant| !self.undurable.includes(grant))
            })
    }

    /// Adds to the plan's record the grants that it earns its author, and drops those that it contends.
    pub fn update_write_grants(
        &mut self,
        cx: &mut Context,
        author: Option<SessionNo>,
        plan: &Plan,
        edits: &mut Edits,
    ) {
        // Nor does it keep one alive, in a directory that has left its author's path.
        let author = author.filter(|_| !plan.earns_no_grant);
        let written = plan.claims.iter().filter(|claim| claim.mode != Mode::Shared);
        let mut dirs: SmallVec<[Ino; 8]> = written.filter_map(|claim| claim.scope).collect();
        dirs.sort_unstable();
        dirs.dedup();
        for dir in dirs {
            let alone = self.writers.saw(dir, author, cx.now.instant);
            match (cx.db.ledger().write_grants.get(&dir).copied(), author) {
                (holder @ Some(_), _) if holder != author => {
                    mark!("rank: drops a contended write grant");
                    edits.push(Edit::DropWriteGrant { dir });
                }
                (None, Some(session)) if alone && self.earns_all_of(cx, dir, session, plan) => {
                    edits.push(Edit::WriteGrant { session, dir });
                    self.undurable.granted(Grant::Write(dir), cx.db.submitted() + 1);
                }
                (None, _) => self.update_prefix_grants(cx, dir, author, plan, edits),
                (Some(_), _) => {}
            }
        }
    }

    fn earns_all_of(&self, cx: &Context, dir: Ino, session: SessionNo, plan: &Plan) -> bool {
        // A link earns a grant where the name goes, not where the file happens to live.
        let keys = plan.local.writes.keys();
        let mut named =
            keys.filter_map(|key| if let Key::Entry(dir, _) = key { Some(*dir) } else { None }).peekable();
        let sharers = cx.db.ledger().prefix_grants.get(&dir);
        plan.may_earn_grants()
            && (named.peek().is_none() || named.any(|other| other == dir))
            && sharers.is_none_or(|sharers| sharers.sessions().all(|sharer| sharer == session))
    }

    /// These count at once: if the record is lost so is the directory, and the replay grants them again.
    pub fn grant_new_directory(&mut self, cx: &mut Context, session: SessionNo, dir: Ino, edits: &mut Edits) {
        self.writers.saw(dir, Some(session), cx.now.instant);
        edits.push(Edit::WriteGrant { session, dir });
        let may_cache = self.sessions.get(&session).is_some_and(|it| it.account.may_cache());
        if self.absent.contains(session) || (may_cache && self.has_room_for_read_grant(cx, session)) {
            edits.push(Edit::ReadGrant { session, dir });
        }
    }

    pub fn drop_idle_write_grants(&mut self, cx: &mut Context) {
        let (now, mut edits) = (cx.now.instant, self.idle_prefix_grants(cx));
        self.writers.recent.retain(|_, recent| now < recent.idle_at.max(recent.shared_until));
        let in_use = |dir| self.writers.recent.get(dir).is_some_and(|recent| now < recent.idle_at);
        let grants = cx.db.ledger().write_grants.iter();
        let idle =
            grants.filter(|&(dir, &session)| !cx.db.ledger().owe_replays.contains(&session) && !in_use(dir));
        edits.extend(idle.map(|(&dir, _)| Edit::DropWriteGrant { dir }));
        // The rest are still idle at the next upkeep.
        edits.truncate(cx.budget.limits().step);
        if !edits.is_empty() {
            cx.budget.count_entries(edits.len());
            cx.db.commit([], edits);
        }
    }
}
