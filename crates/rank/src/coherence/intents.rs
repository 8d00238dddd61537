//! Intents: where a session may be answered early.
//!
//! An intent is a journaled note that a session is changing things in a directory, or in the subtree below it. Any
//! number of sessions may have one in the same place. It does nothing while its holder lives. But if a successor may
//! have lost the session's early changes, it keeps others out until the session has replayed them (`absent.rs`).
//!
//! Each intent is a place that a dead client could block, so it is given late and dropped soon: with a session's second
//! change in a directory, or with its first if it keeps coming to new ones.
//!
//! An intent for a subtree also covers directories that its session has not used yet. So it is only for a **sweep**, as
//! by `rm -r`, `cp -al` or `chown -R`, which is on its way to all of them and would otherwise wait for the store in each.
//! It lasts no longer than the sweep. Jobs that work in many directories of their own never earn one. A session that
//! has just removed several branches of a directory whole gets each further branch with its first removal there.
//!
//! The holder drops an idle intent without asking, because
//! the edit that drops it follows every early change in the journal.

use std::{collections::BTreeSet, time::Duration};

use rankfs_database::{Database, Miss, Seq};
use rankfs_namespace::{
    Mode, Plan,
    rows::{self, Key, Place, SessionNo, StoredCounts},
};
use rankfs_proto::{
    Counts, Identity, Ino, Instant, Name, Resource, hash::HashMap, mark, ops::Change, probe::Breach,
};
use smallvec::SmallVec;

use super::{Coherence, undurable::Grant};
use crate::{
    context::Context,
    ledger::{Edit, Edits, Ledger, Reach},
    locks::Locks,
};

const IDLE: Duration = Duration::from_secs(2);
/// A session with this many earns no more until some have been dropped.
const MAX_INTENTS: usize = 4096;
/// How far below its directory an intent for a subtree reaches. It bounds each look for one.
const LEVELS: usize = 8;
const BRANCHES_COUNT_FOR: Duration = Duration::from_secs(10);
/// A sweep is taken to be of a whole directory once it has come to one in so many of its branches. A node that clears
/// away a few of its own among thousands has not.
const SWEPT_ONE_IN: usize = 4;
/// So many are enough in any case.
const MAX_BRANCHES: usize = 256;

/// What this holder knows of intents beyond the ledger. It only guides which are given and dropped.
#[derive(Default)]
pub struct Intents {
    /// For each intent, and for each directory in which a session has made one change without one.
    idle_at: HashMap<(SessionNo, Ino), Instant>,
    branches: HashMap<(SessionNo, Ino, Visit), Branches>,
    /// Until when a session counts as working in a directory, whatever it does there next.
    works_until: HashMap<(SessionNo, Ino), Instant>,
    /// How many subdirectories a session has lately removed from a directory, and until when that counts.
    removed_from: HashMap<(SessionNo, Ino), (usize, Instant)>,
    /// By directory, who last linked or unlinked one of its files that have several names.
    linkers: HashMap<Ino, Linker>,
}

/// The subdirectories of one directory below which one session has lately lacked an intent.
#[derive(Default)]
struct Branches {
    branches: BTreeSet<Ino>,
    /// How many there are in all. Only a sweep asks, and the row may be cold at first.
    out_of: Option<usize>,
    until: Instant,
}

/// What a session does in a directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Visit {
    /// It only removes, links or hands over what it has found there.
    Sweep,
    Work,
}

struct Linker {
    session: SessionNo,
    idle_at: Instant,
    shared_until: Instant,
}

/// Why a change cannot be answered before it is durable.
#[derive(Clone, Copy)]
pub enum Late {
    AcrossRanks,
    ByKind,
    Raced,
    NoIntent,
}

/// The directories that a plan touches and that none of its session's intents covers.
pub type Uncovered = SmallVec<[Ino; 4]>;

/// A directory on this rank.
pub struct Level {
    pub parent: Ino,
    name: Name,
    owner: u32,
}

/// None for the root, and for a directory that is on another rank or does not exist yet.
pub fn level_of(db: &mut Database<Ledger>, dir: Ino) -> Result<Option<Level>, Miss> {
    Ok(match db.get(&Key::Inode(dir).encode())?.and_then(rows::decode) {
        Some(Place::Here(inode)) if dir != Ino::ROOT => {
            let (parent, owner) = (inode.parent, inode.core.uid);
            inode.directory.map(|directory| Level { parent, name: directory.name, owner })
        }
        _ => None,
    })
}

/// How many subdirectories it has, if that is in memory.
fn branches_of(db: &mut Database<Ledger>, dir: Ino) -> Option<usize> {
    let counts: StoredCounts = db.get(&Key::Counts(dir).encode()).ok()?.and_then(rows::decode)?;
    Some(Counts::from(counts).links.saturating_sub(2) as usize)
}

/// Offers `visit` each directory whose intent could cover `dir`, from the bottom up, with the reach that it would need.
/// Stops at the first answer.
pub fn search_upwards<T>(
    db: &mut Database<Ledger>,
    mut dir: Ino,
    mut visit: impl FnMut(&Ledger, Ino, Reach) -> Option<T>,
) -> Result<Option<T>, Miss> {
    let mut found = visit(db.ledger(), dir, Reach::Directory);
    for _ in 0..LEVELS {
        let Some(level) = (if found.is_none() { level_of(db, dir)? } else { None }) else { break };
        dir = level.parent;
        found = visit(db.ledger(), dir, Reach::Subtree);
    }
    Ok(found)
}

/// Whether the change can get its session an intent, or keep one. Nobody has checked that all which a refusal read lies
/// inside its credential's path.
fn can_earn(plan: &Plan) -> bool {
    !plan.earns_no_intent && !plan.local.changes_nothing()
}

impl Coherence {
    /// The session's intent that covers the directory, as a successor would find it.
    fn covering(
        &self,
        db: &mut Database<Ledger>,
        locks: &Locks,
        session: SessionNo,
        dir: Ino,
    ) -> Result<Option<(Ino, Reach)>, Miss> {
        let durable = db.durable();
        let found = search_upwards(db, dir, |ledger, top, needed| {
            let reach = ledger.sessions.get(&session)?.intents.get(&top);
            let is_durable = || {
                !self.undurable.includes(Grant::Intent(session, top)) || Breach::UndurableIntents.planted()
            };
            if let Some(&reach) = reach.filter(|&&reach| reach >= needed && is_durable()) {
                return Some(Some((top, reach)));
            }
            // A successor might find this directory under another parent: the one that it has just left, or the one
            // that a prepared transaction gives it.
            let core = Resource::core(top);
            let may_move = self.undurable.hidden_until(core, Some(session)) > durable
                || (locks.holders(core).count(Mode::Exclusive) > 0
                    && !Breach::IntentsIgnorePreparedMoves.planted());
            may_move.then_some(None)
        });
        found.map(Option::flatten)
    }

    /// Whether a replay lies where its session's intents have kept everyone else out.
    pub fn is_within_intents(&self, cx: &mut Context, session: SessionNo, plan: &Plan) -> Result<bool, Miss> {
        for dir in plan.scopes() {
            let intent = search_upwards(&mut cx.db, dir, |ledger, top, needed| {
                ledger.sessions.get(&session)?.intents.get(&top).filter(|&&reach| reach >= needed).map(drop)
            });
            if intent?.is_none() {
                return Ok(false);
            }
        }
        Ok(plan.remote.is_empty() && !plan.safe_only)
    }

    /// Finds the intents that cover a change, and keeps them from going idle.
    pub fn use_intents(
        &mut self,
        cx: &mut Context,
        locks: &Locks,
        session: SessionNo,
        (change, plan): (&Change, &Plan),
    ) -> Uncovered {
        let mut uncovered = Uncovered::new();
        if plan.safe_only || !plan.remote.is_empty() {
            return uncovered;
        }
        let now = cx.now.instant;
        if let (Change::Rmdir { dir, .. }, true) = (change, can_earn(plan)) {
            let (removed, until) = self.intents.removed_from.entry((session, dir.ino)).or_default();
            (*removed, *until) = (*removed + 1, now + IDLE);
        }
        for dir in plan.scopes() {
            let deserves = can_earn(plan) && !self.intents.is_linked_by_many(dir, session, plan, now);
            match self.covering(&mut cx.db, locks, session, dir) {
                Ok(Some((top, reach))) if deserves => {
                    if reach == Reach::Directory
                        || self.intents.visit(now, session, dir, change) == Visit::Sweep
                    {
                        self.intents.idle_at.insert((session, top), now + IDLE);
                    }
                }
                Ok(Some(_)) => {}
                Ok(None) | Err(_) => uncovered.push(dir),
            }
        }
        uncovered
    }

    /// The conflict rule. An early change rests only on durable records and on its own session's early changes, and
    /// writes nothing that another's has read. So each session can replay its own without regard to the others.
    pub fn why_late(
        &self,
        cx: &Context,
        locks: &Locks,
        session: SessionNo,
        plan: &Plan,
        uncovered: &Uncovered,
    ) -> Option<Late> {
        let is_locked =
            |resource| locks.is_held(resource) || self.undurable.includes(Grant::Unlocked(resource));
        let raced = || {
            self.races(plan, session, cx.db.durable()) || plan.claims.iter().any(|it| is_locked(it.resource))
        };
        if !plan.remote.is_empty() {
            Some(Late::AcrossRanks)
        } else if plan.safe_only || plan.claims.is_empty() {
            Some(Late::ByKind)
        } else if !uncovered.is_empty() {
            Some(Late::NoIntent)
        } else {
            raced().then_some(Late::Raced)
        }
    }

    /// Whether it reads what another's undurable change has written, or writes what an early one has read.
    pub fn races(&self, plan: &Plan, author: SessionNo, durable: Seq) -> bool {
        let mut written = plan.claims.iter().filter(|claim| claim.mode != Mode::Shared);
        plan.depends_on > durable
            || written.any(|claim| self.undurable.read_until(claim.resource, author) > durable)
    }

    /// Adds to a change's record the intents that it has earned.
    pub fn earn_intents(
        &mut self,
        cx: &mut Context,
        (session, identity): (SessionNo, &Identity),
        (change, plan): (&Change, &Plan),
        uncovered: Uncovered,
        edits: &mut Edits,
    ) {
        if !can_earn(plan) {
            return;
        }
        let now = cx.now.instant;
        for dir in uncovered {
            if self.intents.is_linked_by_many(dir, session, plan, now) {
                continue;
            }
            let is_second =
                self.intents.idle_at.insert((session, dir), now + IDLE).is_some_and(|idle_at| now < idle_at);
            let visit = self.intents.visit(now, session, dir, change);
            let removes = matches!(change, Change::Unlink { .. } | Change::Rmdir { .. })
                && change.only_directory() == Some(dir);
            let (dir, reach) = match self.intents.count_branch(cx, (session, identity), dir, visit, removes) {
                Some(earned) => earned,
                None if is_second => (dir, Reach::Directory),
                None => continue,
            };
            let Some(record) = cx.db.ledger().sessions.get(&session) else { return };
            if record.intents.get(&dir) < Some(&reach) && record.intents.len() < MAX_INTENTS {
                edits.push(Edit::Intent { session, dir, reach });
                self.undurable.granted(Grant::Intent(session, dir), cx.db.submitted() + 1);
                self.intents.idle_at.insert((session, dir), now + IDLE);
            }
        }
    }

    /// A directory's maker is likely to fill it. What it gets here counts at once: if the record is lost so is the
    /// directory, and the replay gives it again.
    pub fn grant_new_directory(&mut self, cx: &mut Context, session: SessionNo, dir: Ino, edits: &mut Edits) {
        let is_replay = self.absent.contains(session);
        let record = cx.db.ledger().sessions.get(&session);
        if is_replay || record.is_some_and(|record| record.intents.len() < MAX_INTENTS) {
            edits.push(Edit::Intent { session, dir, reach: Reach::Directory });
            self.intents.idle_at.insert((session, dir), cx.now.instant + IDLE);
            self.absent.add_intent(session, dir, Reach::Directory);
        }
        let may_cache = self.sessions.get(&session).is_some_and(|it| it.account.may_cache());
        if is_replay || (may_cache && self.has_room_for_read_grant(cx, session)) {
            edits.push(Edit::ReadGrant { session, dir });
        }
        if is_replay {
            self.absent_readers.add_grant(session, dir);
        }
    }

    pub fn age_intents(&mut self, now: Instant) {
        let intents = &mut self.intents;
        intents.idle_at.retain(|_, idle_at| now < *idle_at);
        intents.branches.retain(|_, branches| now < branches.until);
        intents.works_until.retain(|_, until| now < *until);
        intents.removed_from.retain(|_, (_, until)| now < *until);
        intents.linkers.retain(|_, linker| now < linker.idle_at);
    }

    pub fn drop_idle_intents(&self, cx: &mut Context, slice: &[SessionNo]) {
        let (ledger, intents) = (cx.db.ledger(), &self.intents);
        let present = ledger.among(slice).filter(|(session, _)| !ledger.owe_replays.contains(session));
        let held =
            present.flat_map(|(session, record)| record.intents.keys().map(move |&dir| (session, dir)));
        // The rest are still idle at the next upkeep.
        let idle = held.filter(|intent| !intents.idle_at.contains_key(intent)).take(cx.budget.limits().step);
        let edits: Vec<_> = idle.map(|(session, dir)| Edit::DropIntent { session, dir }).collect();
        if !edits.is_empty() {
            cx.budget.count_entries(edits.len());
            cx.db.commit([], edits);
        }
    }
}

impl Intents {
    fn visit(&mut self, now: Instant, session: SessionNo, dir: Ino, change: &Change) -> Visit {
        let could_sweep = match change {
            Change::Unlink { .. } | Change::Rmdir { .. } => true,
            Change::Link { dir: target, .. } => target.ino != dir,
            Change::SetAttr { set, .. } => set.mode.is_some() || set.uid.is_some() || set.gid.is_some(),
            _ => false,
        };
        if !could_sweep {
            self.works_until.insert((session, dir), now + BRANCHES_COUNT_FOR);
        }
        if self.works_until.contains_key(&(session, dir)) { Visit::Work } else { Visit::Sweep }
    }

    /// Counts a directory in which the session lacked an intent. Returns the one that it earns if it keeps coming to new
    /// branches of a directory above: for this one at once, as a pipeline's tasks do, or for all of that, if it sweeps it.
    ///
    /// It looks no further up than the directories have one owner, so a node that works for three users does not get
    /// an intent for everybody's files. Nor does it look above a directory that could be the top of the credential's
    /// path: those that have had that name in turn would pass for branches.
    fn count_branch(
        &mut self,
        cx: &mut Context,
        (session, identity): (SessionNo, &Identity),
        visited: Ino,
        visit: Visit,
        removes: bool,
    ) -> Option<(Ino, Reach)> {
        let top = identity.path.as_ref().and_then(|path| path.rsplit('/').find(|name| !name.is_empty()));
        let enough = cx.budget.limits().branches;
        let (mut dir, mut earned) = (visited, None);
        let mut level = level_of(&mut cx.db, dir).ok()??;
        for _ in 0..LEVELS {
            if top.is_some_and(|top| *level.name == *top.as_bytes()) {
                break;
            }
            let Ok(Some(above)) = level_of(&mut cx.db, level.parent) else { break };
            if above.owner != level.owner {
                break;
            }
            let Branches { branches, out_of, until } =
                self.branches.entry((session, level.parent, visit)).or_default();
            *until = cx.now.instant + BRANCHES_COUNT_FOR;
            if branches.len() < if visit == Visit::Sweep { MAX_BRANCHES } else { enough } {
                branches.insert(dir);
            }
            if visit == Visit::Sweep {
                *out_of = branches_of(&mut cx.db, level.parent).or(*out_of);
            }
            if branches.len() >= enough {
                earned.get_or_insert((visited, Reach::Directory));
                let is_much = |all: usize| branches.len() >= all.div_ceil(SWEPT_ONE_IN).min(MAX_BRANCHES);
                if out_of.is_some_and(is_much) {
                    mark!("rank: gives an intent for a subtree");
                    return Some((level.parent, Reach::Subtree));
                }
            }
            let removed = self.removed_from.get(&(session, level.parent));
            if removes && visit == Visit::Sweep && removed.is_some_and(|&(count, _)| count >= enough) {
                mark!("rank: gives an intent for a branch that is being removed");
                earned = Some((dir, Reach::Subtree));
            }
            (dir, level) = (level.parent, above);
        }
        earned
    }

    /// Whether all that the plan does in `dir` is to count the links of a file that has several, as others lately have
    /// there too. Every job links the same reference, and an intent would let any dead one lock it for all.
    fn is_linked_by_many(&mut self, dir: Ino, session: SessionNo, plan: &Plan, now: Instant) -> bool {
        let mut written = plan
            .claims
            .iter()
            .filter(|claim| claim.scope == Some(dir) && claim.mode != Mode::Shared)
            .peekable();
        // Only the counts of a file with several names change without their directory's revoke.
        if written.peek().is_none() || written.any(|claim| claim.revokes) {
            return false;
        }
        let linker = self.linkers.entry(dir).or_insert(Linker { session, idle_at: now, shared_until: now });
        if linker.session != session && now < linker.idle_at {
            linker.shared_until = now + IDLE;
        }
        (linker.session, linker.idle_at) = (session, now + IDLE);
        now < linker.shared_until
    }
}
