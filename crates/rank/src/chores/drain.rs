//! Emptying a rank so that it can retire. Afterwards every handle that names it means its heir.

use std::{collections::BTreeSet, time::Duration};

use rankfs_database::Key as RawKey;
use rankfs_proto::{Handle, Ino, Instant, RankId, control::Service, mark, session::ToClient};

use super::{Chore, STUCK_AFTER, patrol::Patrol};
use crate::{
    Rank,
    ledger::Tombstone,
    namespace::{Step, Stop, View},
    quarantine::TaskName,
    rows::{self, Export, Key, Place, Purge, SessionNo},
    tasks::Goal,
};

const ROWS_PER_STEP: usize = 128;
const TOMBSTONES_PER_STEP: usize = 16;
const REST: Duration = Duration::from_millis(200);
/// A client that has nothing to stay for leaves sooner than this.
const LINGERING: Duration = Duration::from_secs(2);

/// Each stage lasts until a whole pass over the rank's rows finds nothing for it to do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// An imported tree must get its name before any of it moves. No new one is taken in.
    Imports,
    /// Directories leave by migration, and take most files along.
    Directories,
    /// Files with several names, or none.
    Files,
    /// From here on the rank is closed. It copies its stubs to the heir, and asks its clients to leave.
    Stubs,
    Leftovers,
    Drained,
}

pub struct Drain {
    pub(super) patrol: Patrol,
    stage: Stage,
    /// Nothing was written during this pass.
    quiet_since: rankfs_database::Seq,
    reopen: bool,
    /// When it last moved anything, or reached a stage for the first time.
    pub(super) progressed_at: Option<Instant>,
    furthest: Option<Stage>,
    last_pass_ended: Instant,
    /// When its clients were first asked to leave.
    closed_at: Option<Instant>,
    /// The tombstones that the heir has been sent. A successor sends them all again.
    bequeathed: BTreeSet<SessionNo>,
}

impl Drain {
    pub(super) fn new(now: Instant) -> Drain {
        let patrol = Patrol::new(RawKey::new(), RawKey::from_slice(&[u8::MAX]), now);
        Drain {
            patrol,
            stage: Stage::Imports,
            quiet_since: 0,
            reopen: false,
            progressed_at: None,
            furthest: None,
            last_pass_ended: now,
            closed_at: None,
            bequeathed: BTreeSet::new(),
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.stage >= Stage::Stubs
    }

    /// Notes what a row means for this stage, and returns its inode if that is to be evacuated.
    fn inspect(&mut self, key: &Key, value: &[u8]) -> Option<Ino> {
        match (key, self.stage) {
            (Key::Arrival(_), _) => self.patrol.noticed(),
            (_, Stage::Imports) => {}
            (Key::Inode(ino), stage) => match rows::decode(value)? {
                Place::Moved { .. } => return (stage == Stage::Stubs).then_some(*ino),
                Place::Here(_) if self.is_closed() => self.reopen = true,
                Place::Here(inode) => {
                    return (stage == Stage::Files || inode.directory.is_some()).then_some(*ino);
                }
            },
            (Key::Session(..) | Key::Purge(..) | Key::Freed(..) | Key::Watched { .. }, Stage::Leftovers) => {
                self.patrol.noticed()
            }
            (Key::Session(..) | Key::Purge(..) | Key::Freed(..) | Key::Watched { .. }, _) => {}
            (Key::Entry(..) | Key::Export(_) | Key::Sweep(_), Stage::Directories) | (_, Stage::Files) => {
                self.patrol.noticed()
            }
            _ => self.reopen |= self.is_closed(),
        }
        None
    }
}

impl Rank {
    pub(super) fn heir(&self) -> Option<RankId> {
        match self.map.service(self.id)? {
            Service::Draining { heir } => Some(heir),
            Service::Serving | Service::Retired { .. } => None,
        }
    }

    /// It holds nothing that anyone needs, durably, and takes nothing on.
    pub fn is_drained(&self) -> bool {
        self.chores.drain.stage == Stage::Drained
    }

    /// The clients that keep an empty rank from retiring, in words. It cannot see their locks, which have moved.
    pub(crate) fn drain_waits_for(&self) -> Option<String> {
        self.chores.drain.closed_at.filter(|&at| self.now.instant - at >= LINGERING)?;
        let oldest = self.name_of(*self.sessions.keys().min()?);
        let others = match self.sessions.len() - 1 {
            0 => String::new(),
            others => format!(" and {others} more"),
        };
        Some(format!("{oldest}{others} to leave, which none does while it holds a file lock taken there"))
    }

    /// Says so if pass after pass has changed nothing, and no client is to blame.
    pub(super) fn stuck_drain(&self) -> Option<String> {
        let drain = &self.chores.drain;
        let stalled = drain.last_pass_ended - drain.progressed_at?;
        let left = match drain.stage {
            Stage::Imports => "an import to finish",
            Stage::Directories => "directories to move",
            Stage::Files | Stage::Stubs => "files, shadows or transactions to go",
            Stage::Leftovers => "deleted files or transactions to go",
            Stage::Drained => return None,
        };
        (stalled >= STUCK_AFTER && self.drain_waits_for().is_none()).then(|| {
            format!("the drain has made no progress for {} s, and waits for {left}", stalled.as_secs())
        })
    }

    /// For a migration that set out for this rank before the drain. Its directory cannot change until it
    /// has arrived or the rank has retired, and a client's file lock can put that off for ever.
    pub(crate) fn reopen_for_migration(&mut self) {
        if self.chores.is_closed() && !self.is_drained() {
            (self.chores.drain.stage, self.chores.drain.reopen) = (Stage::Directories, true);
        }
    }

    pub(super) fn drain(&mut self) {
        if self.heir().is_none() || self.is_drained() {
            return;
        }
        let (now, drain) = (self.now.instant, &mut self.chores.drain);
        let Some(rows) = drain.patrol.next(&mut self.db, now, ROWS_PER_STEP) else { return };
        let inodes: Vec<_> = rows.iter().filter_map(|(key, value)| drain.inspect(key, value)).collect();
        let watched: Vec<_> =
            rows.into_iter().map(|(key, _)| key).filter(|key| matches!(key, Key::Watched { .. })).collect();
        if !watched.is_empty() {
            drain.patrol.started();
            self.spawn(Goal::Chore(Chore::PassOnWatched(watched)));
        }
        let drain = &mut self.chores.drain;
        if !inodes.is_empty() {
            drain.patrol.started();
            self.spawn(Goal::Chore(Chore::Evacuate { inodes, done: 0 }));
        } else if let Some(found) = drain.patrol.end_of_pass() {
            let (drain, tombstones) = (&mut self.chores.drain, self.db.ledger().tombstones.keys());
            let owed: Vec<_> = tombstones
                .copied()
                .filter(|&no| drain.bequeathed.insert(no))
                .take(TOMBSTONES_PER_STEP)
                .collect();
            if owed.is_empty() {
                return self.end_drain_pass(found);
            }
            drain.patrol.started();
            self.spawn(Goal::Chore(Chore::Bequeath(owed)));
        }
    }

    /// A change to any of a step's inodes undoes it, so a large step among busy ones might never commit.
    pub(crate) fn halve_evacuation(&mut self, inodes: &mut Vec<Ino>) {
        if inodes.len() > 1 {
            mark!("rank: splits a step of a drain that was undone");
            self.chores.drain.patrol.started();
            let inodes = inodes.split_off(inodes.len() / 2);
            self.spawn(Goal::Chore(Chore::Evacuate { inodes, done: 0 }));
        }
    }

    fn end_drain_pass(&mut self, found: bool) {
        let settled = self.txns.is_idle() && self.db.ledger().open_transactions() == 0;
        let drain = &mut self.chores.drain;
        let unchanged = drain.quiet_since == self.db.submitted() && drain.quiet_since <= self.db.durable();
        drain.stage = match drain.stage {
            _ if std::mem::take(&mut drain.reopen) => Stage::Directories,
            Stage::Imports if !found => Stage::Directories,
            Stage::Directories if !found => Stage::Files,
            Stage::Files if !found && settled => Stage::Stubs,
            Stage::Stubs => Stage::Leftovers,
            Stage::Leftovers if !found && settled && unchanged => {
                mark!("rank: is drained");
                Stage::Drained
            }
            stage => stage,
        };
        if drain.furthest < Some(drain.stage) {
            (drain.furthest, drain.progressed_at) = (Some(drain.stage), Some(self.now.instant));
        }
        drain.last_pass_ended = self.now.instant;
        drain.quiet_since = self.db.submitted();
        drain.patrol.restart(self.now.instant + REST);
        self.chores.shadows.hurry(self.now.instant);
        drain.closed_at = drain.is_closed().then(|| drain.closed_at.unwrap_or(self.now.instant));
        if drain.is_closed() {
            self.tell_all_welcomed(ToClient::Leave);
        }
    }
}

/// Does for each inode what its kind calls for, and returns how many that took in this step.
pub fn evacuate(view: &mut View, inodes: &[Ino], heir: RankId) -> Step<usize> {
    if view.closed {
        inodes.iter().for_each(|&ino| view.prefetch(heir, Key::Inode(ino)));
    }
    for (done, &ino) in inodes.iter().enumerate() {
        if done > 0 && !view.has_room() {
            return Ok(done);
        }
        if view.quarantine.begin(TaskName("the drain of", Some(ino))) {
            if view.closed { pass_on_stub(view, ino, heir) } else { send_off(view, ino, heir) }?;
        }
    }
    Ok(inodes.len())
}

/// Moves an inode now if that takes one step, and otherwise leaves it to migration.
fn send_off(view: &mut View, ino: Ino, heir: RankId) -> Step<()> {
    let Some(mut node) = view.local(ino)? else { return Ok(()) };
    if !node.directory().is_ok_and(|directory| !directory.removed) {
        let is_orphan = view.exact_counts(&node)?.links == 0;
        if node.is_directory() {
            view.move_directory(&mut node, heir)?;
        } else {
            view.move_if_small(&mut node, heir)?;
        }
        if node.rank == heir {
            view.part(heir).purges.extend(is_orphan.then_some(Purge::Orphan(ino)));
            return Ok(());
        }
    }
    let (here, key) = (view.rank, Key::Export(ino));
    if view.get_raw(here, key.clone())?.is_none() {
        view.put(here, key, &Export::new(heir, true))?;
    }
    Ok(())
}

/// An evicted client may come back long after its rank has retired, and must still learn what it lost.
pub fn bequeath(view: &mut View, sessions: &[SessionNo], heir: RankId) {
    let tombstones = sessions.iter().filter_map(|no| view.db.ledger().tombstones.get(no));
    view.part(heir).tombstones = tombstones.cloned().map(Tombstone).collect();
}

/// The heir's stub must point straight at the inode: a chain that led back through this rank would be a loop.
fn pass_on_stub(view: &mut View, ino: Ino, heir: RankId) -> Step<()> {
    let stub = match view.node(Handle { ino, rank: view.rank }) {
        Ok(node) if node.rank == heir => return Ok(()),
        Ok(node) => Some(Place::Moved { to: node.rank, expires: None }),
        Err(Stop::Fail(_)) => None,
        Err(stop) => return Err(stop),
    };
    if let Some(Place::Here(_)) = view.get(heir, Key::Inode(ino))? {
        return Ok(());
    }
    view.write(heir, Key::Inode(ino), stub.as_ref().map(rows::encode))
}
