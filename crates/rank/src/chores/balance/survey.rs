//! From sampled requests to the subtrees that are hot, and to those that are to move.

use std::collections::{BTreeMap, BinaryHeap};

use rankfs_proto::{Handle, Ino, RankId, control::HotSubtree};

use crate::{
    namespace::{Step, Stop, View, shadows},
    rows::{Export, Key},
    tasks::Wait,
};

/// Fewer samples than this say nothing about where the next requests will go.
const MIN_SAMPLES_TO_MOVE: u64 = 2;
const SHOWN: usize = 5;

pub struct Survey {
    pub(super) samples: Vec<Ino>,
    pub(super) requests_per_s: u64,
    /// How many requests a second each cooler rank should get.
    pub(super) offers: Vec<(RankId, u64)>,
}

/// The sampled directories of this rank, and those above them on this rank.
#[derive(Default)]
struct Tree {
    dirs: BTreeMap<Ino, Branch>,
    roots: Vec<Ino>,
}

#[derive(Default)]
struct Branch {
    /// In the whole subtree.
    samples: u64,
    parent: Option<Ino>,
    children: Vec<Ino>,
    pinned: bool,
}

pub fn survey(view: &mut View, survey: &Survey) -> Step<Vec<HotSubtree>> {
    let tree = Tree::of(view, &survey.samples)?;
    let rate = |samples: u64| samples * survey.requests_per_s / survey.samples.len() as u64;
    let hottest = tree
        .hottest()
        .into_iter()
        .map(|dir| Ok(HotSubtree { path: path(view, dir)?, requests_per_s: rate(tree.dirs[&dir].samples) }));
    let hottest = hottest.collect::<Step<_>>()?;
    // These are only hints, so the moves need not depend on what was read.
    view.plan = Default::default();
    for (dir, to) in tree.choose(survey.offers.clone(), rate) {
        if view.get_raw(view.rank, Key::Export(dir))?.is_none() {
            tracing::info!(rank = view.rank, %dir, to, "the balancer moves a subtree");
            view.put(view.rank, Key::Export(dir), &Export::new(to, false))?;
        }
    }
    Ok(hottest)
}

fn path(view: &mut View, ino: Ino) -> Step<String> {
    let mut path = String::new();
    let climbed = shadows::climb(view, Handle { ino, rank: view.rank }, |_, name| {
        path = if name.is_empty() && !path.is_empty() { path.clone() } else { format!("/{name}{path}") };
        true
    });
    // A name is not worth waiting for another rank or an absent client.
    Ok(unless_busy(climbed)?.map_or(format!("{ino}"), |()| path))
}

fn unless_busy<T>(step: Step<T>) -> Step<Option<T>> {
    match step {
        Err(cold @ Stop::Wait(Wait::Block(_))) => Err(cold),
        other => Ok(other.ok()),
    }
}

impl Tree {
    fn of(view: &mut View, samples: &[Ino]) -> Step<Tree> {
        let mut tree = Tree::default();
        for &sampled in samples {
            let mut at = tree.add(view, sampled)?.then_some(sampled);
            while let Some(branch) = at.and_then(|dir| tree.dirs.get_mut(&dir)) {
                branch.samples += 1;
                at = branch.parent;
            }
        }
        Ok(tree)
    }

    /// Adds the directory and those above it. False if it is not a live directory of this rank.
    fn add(&mut self, view: &mut View, dir: Ino) -> Step<bool> {
        let (mut at, mut below) = (dir, None);
        loop {
            let known = self.dirs.contains_key(&at);
            let mut parent = None;
            if !known {
                let node = unless_busy(view.local(at))?.flatten();
                let Some(node) =
                    node.filter(|node| node.directory().is_ok_and(|directory| !directory.removed))
                else {
                    self.roots.extend(below);
                    return Ok(below.is_some());
                };
                self.dirs.insert(at, Branch { pinned: node.directory()?.pinned, ..Branch::default() });
                parent = (at != Ino::ROOT).then_some(node.inode.parent);
            }
            if let Some(child) = below {
                self.dirs.entry(at).or_default().children.push(child);
                self.dirs.entry(child).or_default().parent = Some(at);
            }
            let Some(parent) = parent else {
                self.roots.extend((!known).then_some(at));
                return Ok(true);
            };
            (at, below) = (parent, Some(at));
        }
    }

    /// Opens up the busiest subtree for as long as its load lies mostly further down.
    fn hottest(&self) -> Vec<Ino> {
        let (mut open, mut shown) = (self.roots.clone(), Vec::new());
        while shown.len() < SHOWN {
            open.sort_by_key(|dir| self.dirs[dir].samples);
            let Some(dir) = open.pop() else { break };
            let Branch { samples, children, .. } = &self.dirs[&dir];
            let hottest_child = children.iter().map(|child| self.dirs[child].samples).max().unwrap_or(0);
            if 2 * hottest_child > *samples { open.extend(children) } else { shown.push(dir) }
        }
        shown
    }

    /// The largest subtrees first, each to the rank with the most room, and in pieces one that could fit
    /// nowhere. None is cut up just to fill the last of the room, since changes across a cut are slow.
    fn choose(&self, mut offers: Vec<(RankId, u64)>, rate: impl Fn(u64) -> u64) -> Vec<(Ino, RankId)> {
        let by_load = |dir: &Ino| (self.dirs[dir].samples, *dir);
        let mut open: BinaryHeap<_> = self.roots.iter().map(by_load).collect();
        let mut moves = Vec::new();
        let most_room = offers.iter().map(|&(_, room)| room).max().unwrap_or(0);
        while let (Some((samples, dir)), Some((rank, room))) =
            (open.pop(), offers.iter_mut().max_by_key(|(_, room)| *room))
        {
            let branch = &self.dirs[&dir];
            if branch.pinned || samples < MIN_SAMPLES_TO_MOVE {
                continue;
            }
            if dir != Ino::ROOT && rate(samples) <= *room {
                *room -= rate(samples);
                moves.push((dir, *rank));
            } else if dir == Ino::ROOT || rate(samples) > most_room {
                open.extend(branch.children.iter().map(by_load));
            }
        }
        moves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subtree_that_is_too_hot_moves_in_pieces_and_a_pinned_one_stays() {
        let branch = |samples, children: &[u64], pinned| Branch {
            samples,
            pinned,
            children: children.iter().copied().map(Ino).collect(),
            parent: None,
        };
        let dirs = [
            (1, branch(100, &[2, 3], false)),
            (2, branch(70, &[4, 5, 6], false)),
            (3, branch(30, &[7], true)),
            (4, branch(35, &[], false)),
            (5, branch(25, &[8], false)),
            (6, branch(10, &[], false)),
            (7, branch(5, &[], false)),
            (8, branch(4, &[], false)),
        ];
        let tree = Tree {
            dirs: dirs.into_iter().map(|(ino, branch)| (Ino(ino), branch)).collect(),
            roots: vec![Ino::ROOT],
        };
        assert_eq!(tree.choose(vec![(1, 33), (2, 31)], |samples| samples), [(Ino(5), 1), (Ino(6), 2)]);
        assert_eq!(tree.choose(vec![(1, 40)], |samples| samples), [(Ino(4), 1)]);
    }
}
