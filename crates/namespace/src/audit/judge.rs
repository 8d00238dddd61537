//! The rules for one inode.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
};

use rankfs_proto::{
    Handle, Ino, Kind, Name, RankId, TxnId,
    control::RankMap,
    quota::Trees,
    seal::{Seal, SealId},
};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use super::{
    Damage, SealedDirectories, Totals,
    facts::{Fact, Says},
};
use crate::{
    import::is_stage,
    rows::{Directory, Inode, Place, Shadow, encode},
};

/// All that the rows say of one inode.
#[derive(Default)]
pub struct Dossier {
    owners: Vec<(RankId, Inode)>,
    stubs: Vec<(RankId, RankId)>,
    counts: Option<(u32, u64)>,
    /// The ranks that hold its other rows, or its entries.
    rows_on: BTreeSet<RankId>,
    marks: BTreeMap<RankId, Vec<SealId>>,
    contents_end: u64,
    entries: u64,
    subdirectories: u32,
    names: u32,
    last_name: Option<(Ino, Name)>,
    /// What its names say that it is, and where.
    named_as: BTreeSet<(Kind, RankId)>,
    shadows: BTreeMap<RankId, Shadow>,
    shadow_names: Vec<(RankId, Ino, Name)>,
    bequeathed: Vec<Trees>,
    recounting: bool,
    orphaned: bool,
    purged: bool,
    named_in: SmallVec<[Ino; 2]>,
    evidence: u64,
    transactions: Vec<(RankId, TxnId)>,
    unfinished: Vec<String>,
    wrong: Vec<String>,
}

impl Dossier {
    pub fn add(&mut self, fact: Fact) {
        self.evidence = self.evidence.wrapping_add(FxBuildHasher.hash_one(encode(&fact)));
        let Fact { rank, says } = fact;
        if matches!(
            says,
            Says::Counts { .. } | Says::Part | Says::Marks(_) | Says::Chunk { .. } | Says::Holds { .. }
        ) {
            self.rows_on.insert(rank);
        }
        match says {
            Says::Place(Place::Here(inode)) => self.owners.push((rank, inode)),
            Says::Place(Place::Moved { to, .. }) => self.stubs.push((rank, to)),
            Says::Counts { links, entries, .. } => self.counts = Some((links, entries)),
            Says::Part => {}
            Says::Marks(seals) => _ = self.marks.insert(rank, seals),
            Says::Chunk { end } => self.contents_end = self.contents_end.max(end),
            Says::Holds { subdirectory } => {
                self.entries += 1;
                self.subdirectories += u32::from(subdirectory);
            }
            Says::Named { dir, name, kind, at } => {
                self.names += 1;
                if self.named_in.last() != Some(&dir) {
                    self.named_in.push(dir);
                }
                self.last_name = Some((dir, name));
                self.named_as.insert((kind, at));
            }
            Says::Shadow(shadow) => _ = self.shadows.insert(rank, shadow),
            Says::ShadowName { dir, name } => self.shadow_names.push((rank, dir, name)),
            Says::Bequeaths(trees) => self.bequeathed.push(trees),
            Says::Recounting => self.recounting = true,
            Says::Orphaned => self.orphaned = true,
            Says::Purged => self.purged = true,
            Says::Unfinished(what) => self.unfinished.push(what),
            Says::Transaction(txn) => self.transactions.push((rank, txn)),
            Says::Wrong(what) => self.wrong.push(what),
        }
    }

    pub fn exists(&self) -> bool {
        !self.owners.is_empty()
    }

    pub fn add_to(&self, totals: &mut Totals) {
        let Some((_, Inode { core, directory, .. })) = self.owners.first() else { return };
        totals.inodes += 1;
        totals.without_contents += u64::from(core.lacks_contents() && self.names > 0);
        totals.unfinished_imports +=
            u64::from(self.names > 0 && directory.as_ref().is_some_and(|it| is_stage(&it.name, core)));
    }

    pub fn is_moving(&self) -> bool {
        self.exists() && !self.unfinished.is_empty()
    }

    /// With the evidence.
    pub fn parent_if_interior(&self) -> Option<(Ino, u64)> {
        self.last_name
            .as_ref()
            .filter(|_| self.subdirectories > 0)
            .map(|&(parent, _)| (parent, self.evidence))
    }

    pub fn judge(mut self, ino: Ino, map: &RankMap, sealed: &SealedDirectories) -> Vec<Damage> {
        match &std::mem::take(&mut self.owners)[..] {
            [] => {
                let (names, has_rows) = (self.names, !self.rows_on.is_empty() || !self.shadows.is_empty());
                self.require(names == 0, || format!("has {names} names, and does not exist"));
                self.require(!has_rows || self.purged, || "has rows or entries, and does not exist".into());
                let endless = self.stubs.iter().find(|&&(rank, to)| map.resolve(to) == rank);
                self.wrong.extend(
                    endless.map(|(rank, _)| format!("has a stub on rank {rank} that leads to itself")),
                );
            }
            [(rank, inode)] => {
                let handle = Handle { ino, rank: *rank };
                self.judge_inode(handle, inode, map);
                self.judge_marks(handle, inode.core.seal, sealed);
            }
            owners => {
                let ranks: Vec<_> = owners.iter().map(|(rank, _)| rank).collect();
                self.wrong.push(format!("has more than one owner: ranks {ranks:?}"));
            }
        }
        for (rank, txn) in &self.transactions {
            let may_end = map.living().any(|rank| rank == txn.coordinator);
            let findings = if may_end { &mut self.unfinished } else { &mut self.wrong };
            findings.push(format!("rank {rank} has a leftover transaction, {txn}"));
        }
        // What concerns no inode is told by one row each, whatever the others say.
        let evidence = if ino == Ino(0) { 0 } else { self.evidence };
        self.named_in.sort_unstable();
        self.named_in.dedup();
        let damage =
            |what, unfinished| Damage { ino, what, evidence, unfinished, named_in: self.named_in.to_vec() };
        let wrong = self.wrong.into_iter().map(|what| damage(what, false));
        wrong.chain(self.unfinished.into_iter().map(|what| damage(what, true))).collect()
    }

    fn require(&mut self, holds: bool, otherwise: impl FnOnce() -> String) {
        self.wrong.extend((!holds).then(otherwise));
    }

    fn judge_inode(&mut self, handle: Handle, inode: &Inode, map: &RankMap) {
        let owner = handle.rank;
        let stray = self.rows_on.iter().copied().find(|&rank| rank != owner);
        self.wrong
            .extend(stray.map(|rank| format!("is on rank {owner}, and has rows or entries on rank {rank}")));
        for (kind, at) in std::mem::take(&mut self.named_as) {
            self.require(kind == inode.core.kind, || {
                format!("is a {:?}, and has a name for a {kind:?}", inode.core.kind)
            });
            self.require(self.leads_to(at, owner, map), || {
                format!("is on rank {owner}, and has a name that leads to rank {at}")
            });
        }
        let astray = self.stubs.iter().map(|&(rank, _)| rank).find(|&rank| !self.leads_to(rank, owner, map));
        self.wrong.extend(
            astray.map(|rank| format!("is on rank {owner}, and its stub on rank {rank} leads elsewhere")),
        );
        let is_being_cut = inode.cuts.unswept().is_some();
        self.require(is_being_cut || self.contents_end <= inode.core.size, || {
            "has contents beyond its size".into()
        });
        let Some((links, entries)) = self.counts else { return self.wrong.push("has no counts".into()) };
        let (names, found) = (self.names, self.entries);
        self.require(entries == found, || format!("counts {entries} entries, and has {found}"));
        self.require(links > 0 || self.orphaned, || "has no links, and is not queued for purging".into());
        match &inode.directory {
            None => {
                self.require(links == names, || match names {
                    0 => format!("counts {links} links, and is unreachable"),
                    _ => format!("counts {links} links, and has {names} names"),
                });
                self.require(found == 0, || "has entries, and is not a directory".into());
            }
            Some(directory) if directory.removed => {
                self.require(links == 0 && names == 0 && found == 0, || {
                    "was removed, and is still in use".into()
                });
            }
            Some(directory) => {
                let subdirectories = self.subdirectories;
                self.require(links == 2 + subdirectories, || {
                    format!("counts {links} links, and has {subdirectories} subdirectories")
                });
                self.judge_trees(&inode.core.trees);
                self.judge_name(handle.ino, inode.parent, directory);
                self.judge_shadows(handle, inode, directory);
            }
        }
    }

    fn judge_marks(&mut self, Handle { ino, rank }: Handle, seal: Seal, sealed: &SealedDirectories) {
        let marks = self.marks.remove(&rank);
        self.require(seal.has_marks() || marks.is_none(), || {
            "has the marks of a seal that it has lost".into()
        });
        let marks = marks.filter(|_| seal.has_marks()).unwrap_or_default();
        let has_all = self.named_in.iter().filter_map(|dir| sealed.get(dir)).all(|it| marks.contains(it));
        let has_its_own = seal != Seal::Top || marks.iter().any(|it| it.top.ino == ino);
        self.require(has_all && has_its_own, || "is in a sealed tree, and lacks that tree's mark".into());
    }

    fn leads_to(&self, from: RankId, owner: RankId, map: &RankMap) -> bool {
        let forward =
            |&at: &RankId| self.stubs.iter().find(|(rank, _)| *rank == at).map(|&(_, to)| map.resolve(to));
        std::iter::successors(Some(map.resolve(from)), forward)
            .take(self.stubs.len() + 1)
            .any(|at| at == owner)
    }

    fn judge_trees(&mut self, trees: &Trees) {
        let heirs = if trees.is_empty() { 0 } else { self.subdirectories as usize };
        let agree =
            self.bequeathed.len() == heirs && self.bequeathed.iter().all(|it| it.ids().eq(trees.ids()));
        self.require(agree || self.recounting, || {
            "has a subdirectory that is charged to other quotas".into()
        });
    }

    fn judge_name(&mut self, ino: Ino, parent: Ino, directory: &Directory) {
        let names = self.names;
        self.require(names == u32::from(ino != Ino::ROOT), || match names {
            0 => "is a directory, and is unreachable".into(),
            _ => format!("is a directory, and has {names} names"),
        });
        if let Some((dir, name)) = self.last_name.take().filter(|_| names == 1) {
            self.require(dir == parent && name == directory.name, || {
                format!("is {name:?} in {dir}, and takes itself for {:?} in {parent}", directory.name)
            });
        }
    }

    fn judge_shadows(&mut self, handle: Handle, inode: &Inode, directory: &Directory) {
        let (shadow, named_in) = (Shadow::of(handle, inode, directory), Shadow::named_in(handle.ino, inode));
        let ranks: BTreeSet<_> = directory.shadows.iter().copied().collect();
        let shadows = ranks.iter().map(|&rank| (rank, shadow.clone())).collect();
        let names: Vec<_> = ranks.iter().map(|&rank| (rank, named_in, directory.name.clone())).collect();
        self.shadow_names.sort();
        self.require(self.shadows == shadows && self.shadow_names == names, || {
            format!("differs from its shadows, which should be on ranks {ranks:?}")
        });
    }
}
