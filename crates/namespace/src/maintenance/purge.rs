//! Deleting the rows of orphans and stubs, in an order that leaves no open handle without its trail.
//!
//! A drain that has closed sends its clients to its heir, so no one census hears them all. A stub of such a rank therefore stays,
//! and is only *released* once the clients that are left have let go. The heir *notes* that in the stub, and any census that it
//! begins afterwards hears all who had gone to it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use rankfs_database::{Key as RawKey, Seq};
use rankfs_proto::{Errno, Ino, Kind, RankId, control::Service, mark, probe::Breach, snapshot::SnapshotId};

use crate::{
    access::confine,
    rows::{self, Dismantle, Key, Place, Purge, Stamp, Table},
    stop::{Obstacle, Step, Stop},
    view::{Node, TaskName, Use, View, blocks_in},
};

/// A small file's purge costs about half of this. Reading gets half of a step, since deleting costs as much again.
const WORK_PER_ITEM: usize = 32;

/// No rank has this number. Once the heir has noted a release, the stamp has the heir's last record of that time, plus one.
const RELEASED: RankId = RankId::MAX;

/// Part of the queue, to be worked off in as many steps as that takes.
pub struct Purging {
    items: Vec<Item>,
    /// What the last step got done: so many items, and the rest of the next.
    progress: (usize, Option<Purge>),
    /// Whatever needs one of these ranks is left for a later round.
    shunned: BTreeSet<RankId>,
    /// The ranks being drained that this step has had an order for. One that has closed refuses it, so each gets one try.
    tried: BTreeSet<RankId>,
}

/// Whether a drain may have sent the rank's clients away.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Closure {
    Open,
    Retiring,
    /// Some client does not go, as it may not for days.
    HeldUp,
}

struct Item {
    key: Key,
    purge: Purge,
}

impl Item {
    /// It is asked at each step, since a client may open the inode at any time.
    fn is_held(&self, view: &View) -> bool {
        self.purge.candidate().is_some_and(|ino| match view.host.use_of(ino) {
            Use::None => false,
            // An orphan's claim is judged once it has been read.
            Use::ClaimedBy(_) => !matches!(self.purge, Purge::Orphan(_)),
            Use::Possible => true,
        })
    }
}

impl Purging {
    /// None if nothing is queued.
    pub fn new(queued: impl Iterator<Item = (Key, Purge)>) -> Option<Purging> {
        let items: Vec<_> = queued.map(|(key, purge)| Item { key, purge }).collect();
        (!items.is_empty()).then_some(Purging {
            items,
            progress: (0, None),
            shunned: BTreeSet::new(),
            tried: BTreeSet::new(),
        })
    }

    /// For a rank that is down.
    pub fn do_without(&mut self, rank: RankId) {
        self.shunned.insert(rank);
    }

    /// Moves on to what the step that has just ended left undone, and says whether there is any.
    pub fn advance(&mut self) -> bool {
        let (done, rest) = std::mem::take(&mut self.progress);
        self.items.drain(..done);
        self.tried.clear();
        if let Some(rest) = rest {
            self.items[0].purge = rest;
        }
        !self.items.is_empty()
    }

    /// What cannot go yet is queued again, for a later round. `cuts` are the snapshots, each with its last record.
    pub fn run(&mut self, view: &mut View, closure: Closure, cuts: &[(SnapshotId, Seq)]) -> Step<()> {
        self.shunned.append(&mut self.tried);
        let shunned = &self.shunned;
        let items = &self.items[..self.items.len().min(view.budget.limits().step.div_ceil(WORK_PER_ITEM))];
        let mut orphans = load_orphans(view, items, shunned)?;
        for (done, item @ Item { key, purge }) in items.iter().enumerate() {
            let earlier = view.plan.local.purges.len();
            let rest = match *purge {
                // It is about to retire, and passes its stubs to its heir. Should it be held up after all, it is ordered again.
                Purge::Stub(ino, stamp) if closure == Closure::Retiring => {
                    purge_stub(view, ino, stamp, closure).map(|()| None)?
                }
                Purge::Orphan(ino) | Purge::Unnamed(ino) | Purge::Stub(ino, _) | Purge::Remains(ino, _)
                    if !view.host.begin(TaskName("the purge of", Some(ino))) =>
                {
                    view.plan.local.purges.push(purge.clone());
                    None
                }
                _ if item.is_held(view)
                    && !(matches!(purge, Purge::Tree(_)) && Breach::HeldTreeGoes.planted()) =>
                {
                    mark!("rank: keeps an inode or a stub that is still open");
                    view.plan.local.purges.push(purge.clone());
                    None
                }
                Purge::Stub(ino, _) if is_being_inherited(view, (key, ino), shunned)? => {
                    view.plan.local.purges.push(purge.clone());
                    None
                }
                Purge::Stub(ino, stamp) => purge_stub(view, ino, stamp, closure).map(|()| None)?,
                // If it has had a name, the census for its making says nothing of who has opened it since.
                Purge::Unnamed(ino) if orphans.get(&ino).is_some_and(|file| !file.core().is_unnamed()) => {
                    None
                }
                Purge::Orphan(ino) | Purge::Unnamed(ino) => {
                    orphans.remove(&ino).map_or(Ok(None), |node| purge_orphan(view, (key, &node), shunned))?
                }
                Purge::Remains(ino, ref from) => purge_rows(view, ino, from)?,
                Purge::Cut(ino) => view.sweep_cuts(ino)?.then_some(Purge::Cut(ino)),
                Purge::Tree(top) => {
                    view.put(view.rank, Key::Dismantle(top.ino), &Dismantle::at(top.rank)).map(|()| None)?
                }
                Purge::Blocks(_) | Purge::BlocksBefore(..) => None,
            };
            if let (Purge::Orphan(_) | Purge::Remains(..), Key::Purge(nameless_since, _)) = (purge, key)
                && let Some(&(snapshot, _)) = cuts.iter().find(|(_, cut)| nameless_since <= cut)
            {
                free_before(snapshot, &mut view.plan.local.purges[earlier..]);
            }
            view.write(view.rank, key.clone(), rest.as_ref().map(rows::encode))?;
            self.progress = (done + usize::from(rest.is_none()), rest);
            if self.progress.1.is_some() || view.budget.spent_in_task() >= view.budget.step() / 2 {
                break;
            }
        }
        let ordered = view.plan.remote.keys().copied();
        self.tried = ordered.filter(|&rank| view.map.service(rank) != Some(Service::Serving)).collect();
        Ok(())
    }
}

/// That snapshot and the later ones still have the file's rows, but no name that leads to them.
fn free_before(snapshot: SnapshotId, purges: &mut [Purge]) {
    for purge in purges {
        if let Purge::Blocks(garbage) = purge {
            *purge = Purge::BlocksBefore(garbage.clone(), snapshot);
        }
    }
}

/// It starts on every row that the step will need, so that the step waits for them once and not for each in turn.
fn load_orphans(view: &mut View, items: &[Item], shunned: &BTreeSet<RankId>) -> Step<BTreeMap<Ino, Node>> {
    let items: Vec<_> = items.iter().filter(|item| !item.is_held(view)).collect();
    for item in &items {
        if let Purge::Orphan(ino) | Purge::Unnamed(ino) | Purge::Stub(ino, _) = item.purge {
            view.prefetch(view.rank, Key::Inode(ino));
        }
        if let Purge::Stub(ino, _) = item.purge {
            testators(view)
                .into_iter()
                .filter(|rank| !shunned.contains(rank))
                .for_each(|rank| view.prefetch(rank, Key::Inode(ino)));
        }
    }
    let mut orphans = BTreeMap::new();
    for item in items {
        if let Purge::Orphan(ino) | Purge::Unnamed(ino) = item.purge
            && let Some(orphan) = view.local(ino)?
            && (matches!(item.purge, Purge::Orphan(_)) || orphan.core().is_unnamed())
        {
            former_ranks(view, &orphan)
                .difference(shunned)
                .for_each(|&rank| view.prefetch(rank, Key::Inode(ino)));
            if may_have_chunks(&orphan) {
                view.prefetch_rows_of(ino);
            } else {
                [Key::Counts(ino), Key::Locks(ino), Key::ProgramUsers(ino)]
                    .into_iter()
                    .for_each(|key| view.prefetch(view.rank, key));
            }
            orphans.insert(ino, orphan);
        }
    }
    Ok(orphans)
}

fn may_have_chunks(node: &Node) -> bool {
    node.core().kind == Kind::File && (node.core().version, node.core().size) != (0, 0)
}

fn former_ranks(view: &View, node: &Node) -> BTreeSet<RankId> {
    node.inode
        .came_from
        .iter()
        .map(|&rank| view.map.resolve(rank))
        .filter(|&rank| rank != view.rank)
        .collect()
}

/// The ranks that are being drained to this one.
fn testators(view: &View) -> Vec<RankId> {
    let service = Some(Service::Draining { heir: view.rank });
    view.map.living().filter(|&rank| view.map.service(rank) == service).collect()
}

/// Whether a stub here must stand for one of a rank that is being drained, whose clients may not have come yet.
fn is_being_inherited(view: &mut View, item: (&Key, Ino), shunned: &BTreeSet<RankId>) -> Step<bool> {
    for rank in testators(view) {
        if shunned.contains(&rank) || keeps_from_its_heir(view, rank, item)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a testator may have a client with the inode open that the census for this item of the queue has not heard.
fn keeps_from_its_heir(view: &mut View, testator: RankId, (queued, ino): (&Key, Ino)) -> Step<bool> {
    let key = Key::Inode(ino);
    match view.peek(testator, &key)? {
        None => Ok(false),
        Some(Place::Moved { to, expires: Some((RELEASED, 0)) }) => {
            let expires = Some((RELEASED, view.host.last_record() + 1));
            view.rely_on(testator, key.clone())?;
            view.put(testator, key, &Place::Moved { to, expires })?;
            Ok(!Breach::NoCensusAfterRelease.planted())
        }
        Some(Place::Moved { expires: Some((RELEASED, noted)), .. }) => Ok(*queued < Key::Purge(noted, 0)),
        Some(_) => Ok(true),
    }
}

fn purge_stub(view: &mut View, ino: Ino, stamp: Stamp, closure: Closure) -> Step<()> {
    match view.get(view.rank, Key::Inode(ino))? {
        Some(Place::Moved { to, expires }) if expires == Some(stamp) => {
            let kept = Place::Moved { to, expires: (closure == Closure::HeldUp).then_some((RELEASED, 0)) };
            view.write(view.rank, Key::Inode(ino), (closure != Closure::Open).then(|| rows::encode(&kept)))
        }
        _ => {
            mark!("rank: spares a stub that is newer than its purge");
            Ok(())
        }
    }
}

/// Has each former rank drop the orphan's stub once its own clients let go, and says whether any stub is left.
/// They are all pointed straight here in the same step, so that no rank's going breaks another's trail.
fn expire_stubs(view: &mut View, (queued, orphan): (&Key, &Node), shunned: &BTreeSet<RankId>) -> Step<bool> {
    let (here, key) = (view.rank, Key::Inode(orphan.ino));
    let (mut stubs, mut is_kept) = (BTreeSet::new(), false);
    for mut rank in former_ranks(view, orphan) {
        if let Some(Place::Moved { expires: Some((RELEASED, noted)), .. }) = view.peek(rank, &key)?
            && let Some(Service::Draining { heir }) = view.map.service(rank)
        {
            if heir == here {
                is_kept |= keeps_from_its_heir(view, rank, (queued, orphan.ino))?;
                continue;
            } else if shunned.contains(&heir) {
                is_kept = true;
                continue;
            }
            // The heir notes the release as it purges its own copy of the stub, which then stands for both.
            (rank, is_kept) = (heir, is_kept || noted == 0);
        }
        if let Some(Place::Moved { to, expires }) = view.peek(rank, &key)? {
            stubs.insert((rank, expires.is_some() && view.map.resolve(to) == here));
        }
    }
    let stamp = (here, view.host.last_record());
    for &(rank, _) in stubs.iter().filter(|(_, expiring)| !expiring) {
        view.rely_on(rank, key.clone())?;
        view.put(rank, key.clone(), &Place::Moved { to: here, expires: Some(stamp) })?;
        view.part(rank).purges.push(Purge::Stub(orphan.ino, stamp));
    }
    Ok(is_kept || !stubs.is_empty())
}

/// With no token, a confined credential can use only what lies inside its path.
fn is_open_to_a_claimant(view: &mut View, orphan: &Node) -> Step<bool> {
    let Use::ClaimedBy(claimants) = view.host.use_of(orphan.ino) else { return Ok(false) };
    // The purge of others must not wait for the directories above, nor for their rank.
    let (plan, wanted) = (mem::take(&mut view.plan), view.remote.wanted.clone());
    let verdict = confine::is_in_sight_of_any(view, &claimants, orphan);
    (view.plan, view.remote.wanted) = (plan, wanted);
    match verdict {
        Err(cold @ Stop::Wait(Obstacle::Block(_))) => Err(cold),
        verdict => Ok(verdict.unwrap_or(true)),
    }
}

/// The inode goes in the first step, so that no old handle ever reads a file that has lost some of its rows.
fn purge_orphan(
    view: &mut View,
    (queued, orphan): (&Key, &Node),
    shunned: &BTreeSet<RankId>,
) -> Step<Option<Purge>> {
    if view.exact_counts(orphan)?.links > 0 {
        return Ok(None);
    }
    // A client that opened it on another rank may have no session here.
    if orphan.inode.leaving_for.is_some()
        || is_open_to_a_claimant(view, orphan)?
        || !former_ranks(view, orphan).is_disjoint(shunned)
        || expire_stubs(view, (queued, orphan), shunned)?
    {
        view.plan.local.purges.push(orphan.purge());
        return Ok(None);
    }
    view.plan.local.inodes_added -= 1;
    view.delete(view.rank, Key::Inode(orphan.ino))?;
    view.delete(view.rank, Key::Counts(orphan.ino))?;
    if may_have_chunks(orphan)
        || view.peek_raw(view.rank, &Key::Locks(orphan.ino))?.is_some()
        || view.peek_raw(view.rank, &Key::ProgramUsers(orphan.ino))?.is_some()
    {
        return purge_rows(view, orphan.ino, &Key::Target(orphan.ino).encode());
    }
    // A scan must visit every layer, which costs more than all the rest of this.
    orphan.side_keys().try_for_each(|key| view.delete(view.rank, key)).map(|()| None)
}

/// Deletes as many of a dead inode's rows as there is room for, and frees their blocks. Returns what is left.
fn purge_rows(view: &mut View, ino: Ino, from: &RawKey) -> Step<Option<Purge>> {
    // Such steps follow each other for minutes, and a request waits for several in a row. So each is only a few turns long.
    let work = (view.budget.spent_in_task() + 2 * view.budget.limits().turn).min(view.budget.step() / 2);
    let scanned = view.scan_heads_within(from, &Table::Inodes.end_of(ino.0), usize::MAX, work)?;
    for (key, value) in scanned.rows {
        if let Key::Chunk(..) = key {
            let rows::Outline { extents, .. } = rows::decode(&value).ok_or(Errno::Io)?;
            blocks_in(&extents).iter().for_each(|block| view.plan.local.free(block));
        }
        view.delete(view.rank, key)?;
    }
    if scanned.resume.is_some() {
        mark!("rank: purges a file in several steps");
    }
    Ok(scanned.resume.map(|next| Purge::Remains(ino, next)))
}
