//! The first look at every row. It keeps what mending one inode needs to know of others.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    ops::Range,
};

use rankfs_database::{Value, salvage::Trace};
use rankfs_proto::{
    BlockId, Entry, Ino, Kind, Name, RankId,
    content::Data,
    inode_numbers::RANK_SHIFT,
    quota::{TreeId, Trees},
    seal::{Seal, SealId},
};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use crate::rows::{
    Arrival, BlockIds, Export, Inode, Key, Mark, Outline, Place, Purge, SessionNo, Shadow, Stage, decode,
    head_length,
};

/// How far a rank's rows can be trusted, from the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Any may be missing or out of date.
    Unknown,
    /// The same for those that have changed since its last checkpoint.
    Gaps,
    /// Those that are missing are known.
    KnownLosses,
    Sound,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Clue {
    Row(RankId, Key, Value),
    /// The row is gone, or the bytes that it keeps in a pack are.
    Lost(RankId, Key),
    /// The row's last change is gone.
    Outdated(RankId, Key),
    /// These bytes of a block cannot be read.
    LostBytes(BlockId, Vec<Range<u32>>),
    /// The inode has changed since a gap in the journal, so it may count on chunks that went with that.
    FollowsGap,
}

/// Where a directory's entries are.
#[derive(Clone, Copy, Default)]
pub(super) struct Home {
    pub rank: RankId,
    /// None if no rank has its inode.
    claim: Option<Claim>,
    pub is_removed: bool,
    is_leaving: bool,
}

/// Where a directory will be once it is mended, and whether a sealed tree begins there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Position {
    known_by: Evidence,
    is_sealed_top: bool,
    parent: Ino,
}

/// The rows that a directory is made from, from the last resort on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    Name(Health),
    Shadow(Health),
    Inode(Claim),
}

/// A lost record can leave an inode on two ranks. The greater claim wins.
pub(super) type Claim = (Health, u64, usize, RankId);

#[derive(Default)]
pub struct Survey {
    health: BTreeMap<RankId, Health>,
    pub(super) homes: FxHashMap<Ino, Home>,
    positions: FxHashMap<Ino, Position>,
    /// A hash of each entry's rank, directory and name. A collision only sends a directory to lost+found.
    names: Vec<u64>,
    pub(super) lost_names: BTreeMap<(Ino, Name), (RankId, Trace)>,
    pub(super) exports: BTreeMap<(RankId, Ino), Export>,
    pub(super) sweeps: BTreeSet<(RankId, Ino)>,
    pub(super) recounts: BTreeSet<Ino>,
    /// The quota trees that lost+found inherits from the root.
    pub(super) trees_of_the_found: Trees,
    pub(super) arrivals: BTreeMap<Ino, (RankId, u64)>,
    /// For each top, the one that has completed it, or else the latest.
    pub(super) seals: BTreeMap<Ino, SealId>,
    completed: Vec<SealId>,
    /// Once the survey is finished there is one.
    pub(super) freed: Vec<BlockIds>,
    pub sessions: BTreeSet<(RankId, SessionNo)>,
    /// The highest that any row has, by the rank that issued it.
    pub last_inodes: BTreeMap<RankId, u64>,
    pub last_blocks: BTreeMap<RankId, u64>,
    pub last_quota_tree: Option<TreeId>,
}

fn raise(highest: &mut BTreeMap<RankId, u64>, number: u64) {
    let known = highest.entry((number >> RANK_SHIFT) as RankId).or_default();
    *known = number.max(*known);
}

impl Survey {
    /// A rank that is not named is sound.
    pub fn new(health: BTreeMap<RankId, Health>) -> Survey {
        Survey { health, ..Survey::default() }
    }

    pub fn see(&mut self, rank: RankId, key: Key, value: &[u8]) -> Option<(Ino, Clue)> {
        let ino = match key {
            Key::Entry(dir, ref name) => {
                self.names.push(FxBuildHasher.hash_one((rank, dir, name)));
                self.see_entries(rank, dir);
                let Entry { handle, kind } = decode(value)?;
                if kind == Kind::Directory {
                    self.see_position(handle.ino, Evidence::Name(self.health(rank)), dir, Seal::None);
                }
                handle.ino
            }
            Key::Inode(ino) => {
                self.see_inode(rank, ino, decode(value)?);
                ino
            }
            Key::Chunk(ino, _) => {
                for extent in decode::<Outline>(value)?.extents {
                    if let Data::Block { block, .. } = extent.data {
                        raise(&mut self.last_blocks, block.name.id.0);
                    }
                }
                let head = Value::from(&value[..head_length(&key.encode(), value)]);
                return Some((ino, Clue::Row(rank, key, head)));
            }
            Key::Marks(ino) => {
                for Mark { seal, stage, .. } in decode::<Vec<Mark>>(value)? {
                    self.completed.extend((seal.top.ino == ino && stage == Stage::Complete).then_some(seal));
                    let known = self.seals.entry(seal.top.ino).or_insert(seal);
                    *known = std::cmp::max_by_key(*known, seal, |it| it.serial);
                }
                ino
            }
            Key::Shadow(ino) => {
                if let Some(Shadow { parent, core, .. }) = decode(value) {
                    self.see_position(ino, Evidence::Shadow(self.health(rank)), parent, core.seal);
                }
                ino
            }
            Key::ShadowName(..) => decode(value)?,
            Key::Purge(..) => match decode(value)? {
                Purge::Remains(ino, _) | Purge::Cut(ino) => ino,
                other => other.candidate()?,
            },
            _ => match part_of(&key) {
                Some(ino) => ino,
                None => return self.see_work(rank, &key, value).and(None),
            },
        };
        raise(&mut self.last_inodes, ino.0);
        Some((ino, Clue::Row(rank, key, value.into())))
    }

    pub fn see_lost(&mut self, rank: RankId, key: Key, trace: &Trace) -> Option<(Ino, Clue)> {
        match (key, trace) {
            (Key::Entry(dir, name), _) => {
                self.lost_names.extend(name.check().is_ok().then(|| ((dir, name), (rank, trace.clone()))));
                None
            }
            (key, Trace::Unknown) => Some((part_of(&key)?, Clue::Lost(rank, key))),
            (key, Trace::Seen(_)) => Some((part_of(&key)?, Clue::Outdated(rank, key))),
        }
    }

    fn see_entries(&mut self, rank: RankId, dir: Ino) {
        // If its inode is lost, it was on the rank that has lost rows.
        let is_likelier = |known: &Home| known.claim.is_none() && self.health(rank) < self.health(known.rank);
        if self.homes.get(&dir).is_none_or(is_likelier) {
            self.homes.insert(dir, Home { rank, ..Home::default() });
        }
    }

    fn see_inode(&mut self, rank: RankId, ino: Ino, place: Place) {
        let Place::Here(inode) = place else { return };
        self.last_quota_tree = self.last_quota_tree.max(inode.core.trees.ids().max());
        if ino == Ino::ROOT {
            self.trees_of_the_found = inode.core.trees.for_child(None);
        }
        let claim = self.claim(rank, &inode);
        if inode.directory.is_some() {
            self.see_position(ino, Evidence::Inode(claim), inode.parent, inode.core.seal);
        }
        let claim = Some(claim);
        if let Some(directory) = inode.directory
            && self.homes.get(&ino).is_none_or(|known| known.claim < claim)
        {
            let home = Home { rank, claim, is_removed: directory.removed, is_leaving: directory.leaving };
            self.homes.insert(ino, home);
        }
    }

    fn see_position(&mut self, dir: Ino, known_by: Evidence, parent: Ino, seal: Seal) {
        let seen = Position { known_by, is_sealed_top: seal == Seal::Top, parent };
        let best = self.positions.entry(dir).or_insert(seen);
        *best = seen.max(*best);
    }

    fn see_work(&mut self, rank: RankId, key: &Key, value: &[u8]) -> Option<()> {
        match *key {
            Key::Export(ino) => _ = self.exports.insert((rank, ino), decode(value)?),
            Key::Sweep(ino) => _ = self.sweeps.insert((rank, ino)),
            Key::Arrival(ino) => _ = self.arrivals.insert(ino, (rank, decode::<Arrival>(value)?.inodes)),
            Key::Recount(dir) => _ = self.recounts.insert(dir),
            Key::Session(_, session) => _ = self.sessions.insert((rank, session)),
            Key::Freed(..) | Key::Watched { .. } => {
                let (garbage, _) = decode::<Purge>(value)?.into_blocks()?;
                raise(&mut self.last_blocks, garbage.ids.iter().last()?.0);
                self.freed.push(garbage.ids);
            }
            _ => {}
        }
        Some(())
    }

    pub(super) fn finish(&mut self) {
        self.names.sort_unstable();
        self.seals.extend(self.completed.drain(..).map(|seal| (seal.top.ino, seal)));
        self.freed = vec![BlockIds::union(self.freed.iter())];
    }

    pub fn health(&self, rank: RankId) -> Health {
        self.health.get(&rank).copied().unwrap_or(Health::Sound)
    }

    pub(super) fn is_sound(&self, rank: RankId) -> bool {
        self.health(rank) == Health::Sound
    }

    pub(super) fn claim(&self, rank: RankId, inode: &Inode) -> Claim {
        (self.health(rank), inode.core.version, inode.came_from.len(), rank)
    }

    /// The top of the sealed tree that this directory is in. Damage may have made a cycle.
    pub(super) fn sealed_top_over(&self, dir: Ino) -> Option<Ino> {
        let (lineage, mut seen) =
            (std::iter::successors(Some(dir), |dir| Some(self.positions.get(dir)?.parent)), BTreeSet::new());
        lineage
            .take_while(|&dir| seen.insert(dir))
            .find(|dir| self.positions.get(dir).is_some_and(|it| it.is_sealed_top))
    }

    pub(super) fn has_name(&self, dir: Ino, name: &Name) -> bool {
        let hash = self.homes.get(&dir).map(|home| FxBuildHasher.hash_one((home.rank, dir, name)));
        hash.is_some_and(|hash| self.names.binary_search(&hash).is_ok())
    }

    /// Where some of an inode's rows have been copied to, if that move can go on. It cannot if either side has lost rows.
    pub(super) fn destination(&self, rank: RankId, ino: Ino) -> Option<RankId> {
        let to = self.exports.get(&(rank, ino))?.to;
        (self.is_sound(rank) && self.is_sound(to)).then_some(to)
    }

    /// Whether a move explains entries on a rank that is not the directory's.
    pub(super) fn expects_entries(&self, rank: RankId, dir: Ino) -> bool {
        let leaving = self.homes.get(&dir).filter(|home| home.is_leaving);
        self.sweeps.contains(&(rank, dir))
            || leaving.is_some_and(|it| self.destination(it.rank, dir) == Some(rank))
    }
}

/// The inode whose own row this is.
pub(super) fn part_of(key: &Key) -> Option<Ino> {
    match *key {
        Key::Inode(ino) | Key::Counts(ino) | Key::Target(ino) | Key::Xattrs(ino) | Key::Marks(ino) => {
            Some(ino)
        }
        _ => key.bulk_owner(),
    }
}
