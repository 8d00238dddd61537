//! Reading and writing rows, local or remote, while noting all that the operation touches.

mod chunks;
mod counts;
mod entries;
mod guards;
mod host;
mod lock_table;
mod marks;
mod moves;
mod nodes;
mod plan;
pub mod shadows;
mod trees;

use std::collections::{BTreeMap, BTreeSet};

use rankfs_database::{Key as RawKey, Value, Wanted};
use rankfs_proto::{
    Core, Errno, Ino, Kind, RankId, Resource, Timestamp, control::RankMap, machine::Conn, mark, ops::Leased,
};
use serde::{Serialize, de::DeserializeOwned};
use smallvec::SmallVec;

pub use self::{
    chunks::blocks_in,
    host::{Area, FormerCounts, Holders, Host, Pending, ShareKind, TaskName, Use, Visitor},
    lock_table::FileLocks,
    marks::Standing,
    nodes::Node,
    plan::{Adjust, Claim, Mode, Part, Plan, Rows},
    trees::TreeState,
};
use crate::{
    budget::{Budget, cost_of_row},
    rows::{self, Key, Place, SessionNo, Table},
    stop::{Obstacle, Step, Stop},
};

/// A scan that stops short has probably stepped over as many tombstones as it may. So many of those fill a step.
const SHORT_SCANS_PER_STEP: usize = 32;

/// How far back to look for a claim that need not be made twice.
const RECENT_CLAIMS: usize = 16;

/// What a task has fetched from other ranks so far, and what it will ask for next.
#[derive(Default)]
pub struct RemoteRows {
    pub fetched: BTreeMap<(RankId, Key), Option<Value>>,
    pub wanted: BTreeSet<(RankId, Key)>,
    /// Their ranks cannot read them.
    pub damaged: BTreeSet<(RankId, Key)>,
    /// It follows a path upwards, so the directories above those that it wants should come with them.
    pub climbs: bool,
    /// The connections that it has asked on.
    pub sources: Vec<(RankId, Conn)>,
}

pub struct View<'a> {
    pub rank: RankId,
    /// What the operation stamps on files.
    pub time: Timestamp,
    pub map: &'a RankMap,
    pub host: &'a mut dyn Host,
    pub budget: &'a mut Budget,
    pub remote: &'a mut RemoteRows,
    pub plan: Plan,
    /// The plan does not come to depend on this by reading it.
    overlooked: Option<Resource>,
    /// The last few local inodes that it read, as they are stored.
    recent: SmallVec<[(Ino, Option<Whereabouts>); 4]>,
}

/// What intents and capabilities need to know of a stored inode.
#[derive(Clone, PartialEq, Eq)]
pub struct Whereabouts {
    core: Core,
    pub(super) parent: Ino,
    pub(super) scope: Ino,
    pub(super) leaving_for: Option<RankId>,
}

impl Whereabouts {
    fn of(ino: Ino, value: Option<&[u8]>) -> Option<Whereabouts> {
        match rows::decode(value?)? {
            Place::Here(inode) => Some(Whereabouts {
                core: inode.core.clone(),
                parent: inode.parent,
                scope: inode.scope(ino),
                leaving_for: inode.leaving_for,
            }),
            Place::Moved { .. } => None,
        }
    }
}

/// The rows of a range that one step of a scan reached, and whether that was all of them.
pub struct Scanned {
    pub rows: Vec<(Key, Value)>,
    pub resume: Option<RawKey>,
}

impl<'a> View<'a> {
    pub fn new(
        (rank, map): (RankId, &'a RankMap),
        time: Timestamp,
        host: &'a mut dyn Host,
        budget: &'a mut Budget,
        remote: &'a mut RemoteRows,
    ) -> View<'a> {
        View {
            rank,
            time,
            map,
            host,
            budget,
            remote,
            plan: Plan::default(),
            overlooked: None,
            recent: SmallVec::new(),
        }
    }

    /// Offers an answer for the client's cache. An operation does this last, when it has read all that it will.
    pub fn lease<T>(&mut self, resource: Resource, scope: Ino, value: T) -> Leased<T> {
        self.lease_if(true, resource, scope, value)
    }

    pub fn lease_if<T>(
        &mut self,
        worth_a_grant: bool,
        resource: Resource,
        scope: Ino,
        value: T,
    ) -> Leased<T> {
        Leased { value, cacheable: self.host.lease(resource, scope, self.plan.depends_on, worth_a_grant) }
    }

    /// Whether long work should take on another item, or leave the rest to a later task.
    pub fn has_room(&self) -> bool {
        self.budget.has_room()
    }

    /// Counts what the operation has put in its plan besides rows. It comes last, so that no record is
    /// larger than a task's budget.
    pub fn count_plan(&mut self) -> Step<()> {
        let parts = self.plan.remote.values().chain([&self.plan.local]);
        let queued: usize = parts.map(Part::work_besides_rows).sum();
        self.budget.spend(queued + usize::from(!self.plan.blocks_used.is_empty()))
    }

    pub fn part(&mut self, rank: RankId) -> &mut Part {
        if rank == self.rank { &mut self.plan.local } else { self.plan.remote.entry(rank).or_default() }
    }

    pub fn planned(&self, rank: RankId) -> Option<&Part> {
        if rank == self.rank { Some(&self.plan.local) } else { self.plan.remote.get(&rank) }
    }

    /// Reads a row, which will still have this value when the operation commits.
    pub fn get<T: DeserializeOwned>(&mut self, rank: RankId, key: Key) -> Step<Option<T>> {
        typed(self.get_raw(rank, key)?)
    }

    /// Reads a row that may change before the operation commits.
    pub fn peek<T: DeserializeOwned>(&mut self, rank: RankId, key: &Key) -> Step<Option<T>> {
        typed(self.peek_raw(rank, key)?)
    }

    pub fn get_raw(&mut self, rank: RankId, key: Key) -> Step<Option<Value>> {
        let value = self.peek_raw(rank, &key)?;
        self.rely_on(rank, key)?;
        Ok(value)
    }

    pub fn peek_raw(&mut self, rank: RankId, key: &Key) -> Step<Option<Value>> {
        let value = self.read(rank, key);
        let bytes = value.as_ref().map_or(0, |value| value.as_ref().map_or(0, |value| value.len()));
        self.budget.spend(cost_of_row(bytes))?;
        value
    }

    /// A local row without any tail that lies in a pack. The caller has read an inode that covers it.
    pub(super) fn peek_head(&mut self, key: &Key) -> Step<Option<Value>> {
        let value = self.host.get_head(&key.encode())?.map(Value::from_slice);
        self.budget.spend(cost_of_row(value.as_ref().map_or(0, Value::len)))?;
        Ok(value)
    }

    fn read(&mut self, rank: RankId, key: &Key) -> Step<Option<Value>> {
        if let Some(written) = self.planned(rank).and_then(|part| part.writes.get(key)) {
            return Ok(written.clone());
        }
        if rank != self.rank {
            return self.remote.fetched.get(&(rank, key.clone())).cloned().ok_or_else(|| {
                if self.remote.damaged.contains(&(rank, key.clone())) {
                    return Stop::Damaged;
                }
                self.remote.wanted.insert((rank, key.clone()));
                Stop::Fetch(rank)
            });
        }
        let resource = key.resource();
        if self.host.lock_holders(resource).count(Mode::Exclusive) > 0 {
            return Err(Obstacle::Lock(resource).into());
        }
        self.depend_on(resource);
        let value = self.host.get(&key.encode())?.map(Value::from_slice);
        if let Key::Inode(ino) = *key {
            self.remember(ino, Whereabouts::of(ino, value.as_deref()));
        }
        if self.host.awaits_writers() {
            self.wait_for_row(key, value.as_deref())?;
            self.wait_for_shares(key, value.as_deref())?;
        }
        Ok(value)
    }

    /// Makes the operation conditional on a row that it has peeked at.
    pub fn rely_on(&mut self, rank: RankId, key: Key) -> Step<()> {
        if rank == self.rank {
            let scope = self.scope(&key)?;
            return self.claim(Claim::reading(key.resource(), scope));
        }
        if let Some(value) = self.remote.fetched.get(&(rank, key.clone())).cloned() {
            self.part(rank).reads.insert(key, value);
        }
        Ok(())
    }

    /// Whether a lock that was taken through this session counts for nothing any more.
    pub fn has_session_ended(&mut self, rank: RankId, session: SessionNo) -> Step<bool> {
        let (rank, key) = (self.map.resolve(rank), Key::Session(rank, session));
        if self.peek_raw(rank, &key)?.is_some() {
            return Ok(false);
        }
        self.rely_on(rank, key).map(|()| true)
    }

    /// Starts on a row that will be needed, so that it comes together with the others.
    pub fn prefetch(&mut self, rank: RankId, key: Key) {
        if self.budget.spend(1).is_err() {
            // The next read says so.
        } else if rank == self.rank {
            _ = self.host.get(&key.encode());
        } else if let row = (rank, key)
            && !self.remote.fetched.contains_key(&row)
            && !self.remote.damaged.contains(&row)
        {
            self.remote.wanted.insert(row);
        }
    }

    /// The same for the first of a local inode's rows, when they will be scanned.
    pub fn prefetch_rows_of(&mut self, ino: Ino) {
        self.budget.count(1);
        _ = self.host.scan(
            &Key::Inode(ino).encode(),
            &Table::Inodes.end_of(ino.0),
            Wanted::Head,
            &mut |_, _| false,
        );
    }

    /// Up to `limit` local rows, but only one if there is no room for more. The caller claims whatever
    /// keeps the range from changing.
    pub fn scan(&mut self, from: &[u8], to: &[u8], limit: usize) -> Step<Scanned> {
        self.scan_within(from, to, limit, self.budget.step())
    }

    /// Like `scan`, but it has room until the task has done this much `work`.
    pub fn scan_within(&mut self, from: &[u8], to: &[u8], limit: usize, work: usize) -> Step<Scanned> {
        self.scan_rows(from, to, limit, work, Wanted::Whole)
    }

    /// The same for rows that are about to be deleted. Of a chunk, only the outline can be decoded.
    pub fn scan_heads_within(&mut self, from: &[u8], to: &[u8], limit: usize, work: usize) -> Step<Scanned> {
        self.scan_rows(from, to, limit, work, Wanted::Head)
    }

    pub(super) fn scan_rows(
        &mut self,
        from: &[u8],
        to: &[u8],
        limit: usize,
        work: usize,
        wanted: Wanted,
    ) -> Step<Scanned> {
        let (mut rows, budget) = (Vec::new(), &mut *self.budget);
        let mut wants_more = true;
        let resume = self.host.scan(from, to, wanted, &mut |key, value| {
            budget.count(cost_of_row(key.len() + value.len()));
            rows.extend(Key::decode(key).map(|key| (key, Value::from_slice(value))));
            wants_more = rows.len() < limit && budget.spent_in_task() < work;
            wants_more
        })?;
        let stopped_short = wants_more && resume.is_some();
        budget.spend(if stopped_short { budget.limits().step / SHORT_SCANS_PER_STEP } else { 0 })?;
        // A replay would not stop at the same row. One that stops, as cold blocks can make it, is still a replay.
        self.plan.safe_only |= resume.is_some() && budget.spent_in_task() >= work && !budget.is_repeating();
        Ok(Scanned { rows, resume })
    }

    /// Like `scan`, but it goes on past cold blocks and tombstones. It finds a row if there is one.
    pub fn scan_fully(&mut self, from: &[u8], to: &[u8], limit: usize) -> Step<Scanned> {
        self.scan_for_one_within(from, to, limit, usize::MAX)
    }

    /// The same, but it gives up on finding any once the task has done this much `work`.
    pub fn scan_for_one_within(
        &mut self,
        from: &[u8],
        to: &[u8],
        limit: usize,
        work: usize,
    ) -> Step<Scanned> {
        let mut all = self.scan(from, to, limit)?;
        let goes_on = |view: &Self, found| match found {
            0 => view.budget.spent_in_task() < work,
            _ => found < limit && view.has_room(),
        };
        while let Some(from) = all.resume.take_if(|_| goes_on(self, all.rows.len())) {
            let more = self.scan(&from, to, limit - all.rows.len())?;
            all.rows.extend(more.rows);
            all.resume = more.resume;
        }
        Ok(all)
    }

    /// Keeps every name in a local directory, and every shadow name below it, as it is.
    pub fn claim_listing(&mut self, dir: Ino) -> Step<()> {
        self.host.wait_for_writers(Area::In(dir))?;
        self.host.wait_for_coordinators(Some(dir), ShareKind::Names)?;
        self.claim(Claim::reading(Resource::counts(dir), Some(dir)))
    }

    pub fn put(&mut self, rank: RankId, key: Key, row: &impl Serialize) -> Step<()> {
        self.write(rank, key, Some(rows::encode(row)))
    }

    pub fn delete(&mut self, rank: RankId, key: Key) -> Step<()> {
        self.write(rank, key, None)
    }

    pub fn write(&mut self, rank: RankId, key: Key, value: Option<Value>) -> Step<()> {
        if let Some(to) = self.mirror_of(rank, &key)? {
            mark!("rank: writes a large file's row on both sides of its move");
            self.write_one(to, key.clone(), value.clone())?;
        }
        self.write_one(rank, key, value)
    }

    /// Like `write`, for a caller that has seen to the row's copy on another rank.
    pub fn write_one(&mut self, rank: RankId, key: Key, value: Option<Value>) -> Step<()> {
        if rank == self.rank {
            self.claim_for_writing(&key, value.as_deref())?;
        }
        let bytes = key.name().len() + value.as_ref().map_or(0, |value| value.len());
        self.budget.spend(cost_of_row(bytes))?;
        let part = self.part(rank);
        part.bytes += bytes;
        part.writes.insert(key, value);
        Ok(())
    }

    fn claim_for_writing(&mut self, key: &Key, value: Option<&[u8]>) -> Step<()> {
        let (resource, scope) = (key.resource(), self.scope(key)?);
        let mut revokes = scope.is_some();
        match *key {
            Key::Entry(dir, _) | Key::ShadowName(dir, _) => {
                self.claim(Claim::new(Resource::counts(dir), Mode::Adjusting, scope, revokes))?;
            }
            Key::Inode(ino) => {
                let old = self.whereabouts(ino)?;
                revokes &= old != Whereabouts::of(ino, value);
                if let Some(dir) = old.filter(|old| old.core.kind == Kind::Directory) {
                    self.plan.safe_only |= ino == Ino::ROOT;
                    self.plan.parents.push(dir.parent);
                }
            }
            // No client caches them, and a start must not cost its neighbours their lease on the directory.
            Key::ProgramUsers(_) | Key::ProgramUser(..) => revokes = false,
            _ => {}
        }
        self.plan.safe_only |= matches!(key, Key::Shadow(_) | Key::Export(_) | Key::Locks(_));
        let mode = if shadows::is_casting(self, key, value)? { Mode::Casting } else { Mode::Exclusive };
        self.claim(Claim::new(resource, mode, scope, revokes))
    }

    pub fn claim(&mut self, claim: Claim) -> Step<()> {
        if self.host.lock_holders(claim.resource).conflict_with(claim.mode) {
            return Err(Obstacle::Lock(claim.resource).into());
        }
        if let Some(scope) = claim.scope.filter(|_| claim.mode != Mode::Shared) {
            self.host.wait_for_writers(Area::In(scope))?;
            self.host.wait_for_coordinators(Some(scope), ShareKind::Unanswered)?;
        }
        // Counting a name reveals nothing of the others that were counted.
        if !claim.commutes() {
            self.depend_on(claim.resource);
        }
        self.plan.claims.push(claim);
        // Changes in one directory do not conflict over this, but each must take it from those who have it.
        if let Some(resource) = claim.scope.filter(|_| claim.revokes).map(Resource::directory)
            && !self.plan.claims.iter().rev().take(RECENT_CLAIMS).any(|earlier| earlier.resource == resource)
        {
            self.plan.claims.push(Claim { resource, mode: Mode::Adjusting, ..claim });
        }
        Ok(())
    }

    fn depend_on(&mut self, resource: Resource) {
        if self.overlooked != Some(resource) {
            self.plan.depends_on = self.plan.depends_on.max(self.host.hidden_until(resource));
        }
    }

    pub fn scope(&mut self, key: &Key) -> Step<Option<Ino>> {
        Ok(match *key {
            Key::Entry(dir, _) | Key::ShadowName(dir, _) | Key::Shadow(dir) | Key::Export(dir) => Some(dir),
            Key::Inode(ino)
            | Key::Counts(ino)
            | Key::Target(ino)
            | Key::Xattrs(ino)
            | Key::Marks(ino)
            | Key::Locks(ino)
            | Key::Lock(ino, _)
            | Key::ProgramUsers(ino)
            | Key::ProgramUser(ino, ..)
            | Key::Chunk(ino, _) => self.whereabouts(ino)?.map(|found| found.scope),
            Key::Sweep(_)
            | Key::Gather(_)
            | Key::Dismantle(_)
            | Key::Recount(_)
            | Key::Arrival(_)
            | Key::Session(..)
            | Key::Purge(..)
            | Key::Freed(..)
            | Key::Watched { .. }
            | Key::Transaction(_) => None,
        })
    }

    pub(super) fn whereabouts(&mut self, ino: Ino) -> Step<Option<Whereabouts>> {
        if let Some((_, found)) = self.recent.iter().rfind(|(recent, _)| *recent == ino) {
            return Ok(found.clone());
        }
        let found = Whereabouts::of(ino, self.host.get(&Key::Inode(ino).encode())?);
        self.remember(ino, found.clone());
        Ok(found)
    }

    /// Saves looking for an inode whose number has just been issued.
    pub fn is_new(&mut self, ino: Ino) {
        self.plan.local.made = Some(ino);
        self.remember(ino, None);
    }

    fn remember(&mut self, ino: Ino, found: Option<Whereabouts>) {
        if self.recent.len() == self.recent.inline_size() {
            self.recent.remove(0);
        }
        self.recent.push((ino, found));
    }
}

fn typed<T: DeserializeOwned>(value: Option<Value>) -> Step<Option<T>> {
    value.map(|value| rows::decode(&value).ok_or(Errno::Io.into())).transpose()
}
