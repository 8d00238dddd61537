//! From sampled requests to the subtrees that are hot, and to those that are to move.
//!
//! All that it reads is a hint. So it may take many turns, need not see one moment's tree, and stops climbing
//! where a tree is deeper than it can afford.

use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use rankfs_proto::{Handle, Ino, Name, RankId, control::HotSubtree, mark, probe::Breach};

use crate::{
    rows::{Export, Key},
    stop::{Obstacle, Step, Stop},
    view::{View, shadows},
};

/// Fewer samples than this say nothing about where the next requests will go.
const MIN_SAMPLES_TO_MOVE: u64 = 2;
const SHOWN: usize = 5;
/// A longer path is shown by its end.
const MAX_PATH_BYTES: usize = 256;

pub struct Survey {
    samples: u64,
    requests_per_s: u64,
    /// How many requests a second each cooler rank should get.
    offers: Vec<(RankId, u64)>,
    /// Ranks that have lately given work away.
    givers: Vec<RankId>,
    /// The directories to read, lowest first, each with the samples that were taken in it.
    unread: VecDeque<(Ino, u64)>,
    tree: Tree,
    hottest: Vec<HotSubtree>,
    /// The hottest directories that have no path yet, and then the moves to order. Each has the next last.
    unnamed: Vec<Ino>,
    moves: Vec<(Ino, RankId)>,
}

/// The sampled directories of this rank, and those above them on this rank.
#[derive(Default)]
struct Tree {
    dirs: BTreeMap<Ino, Branch>,
    roots: Vec<Ino>,
}

#[derive(Default)]
struct Branch {
    /// In the whole subtree, once the tree is joined up.
    samples: u64,
    parent: Option<Ino>,
    children: Vec<Ino>,
    pinned: bool,
    /// It has been on these ranks, and must not go back yet.
    has_left: Vec<RankId>,
}

impl Survey {
    pub fn new(
        samples: Vec<Ino>,
        requests_per_s: u64,
        offers: Vec<(RankId, u64)>,
        givers: Vec<RankId>,
    ) -> Survey {
        let mut counts = BTreeMap::new();
        samples.iter().for_each(|&dir| *counts.entry(dir).or_default() += 1);
        let (tree, hottest, unnamed, moves) = Default::default();
        let (samples, unread) = (samples.len() as u64, counts.into_iter().collect());
        Survey { samples, requests_per_s, offers, givers, unread, tree, hottest, unnamed, moves }
    }

    /// Takes a step. The last orders the moves, and returns the hottest subtrees.
    pub fn run(&mut self, view: &mut View) -> Step<Vec<HotSubtree>> {
        if !self.unread.is_empty() {
            mark!("rank: surveys its load");
            self.read_tree(view)?;
            self.unnamed = self.tree.hottest().into_iter().rev().collect();
            self.moves = self.tree.choose(self.offers.clone(), |samples| self.rate(samples));
        }
        while let Some(&dir) = self.unnamed.last() {
            require_room(view)?;
            let requests_per_s = self.rate(self.tree.dirs[&dir].samples);
            self.hottest.push(HotSubtree { path: path(view, dir)?, requests_per_s });
            self.unnamed.pop();
        }
        require_room(view)?;
        view.plan = Default::default();
        // The largest come first. A later survey finds those for which there is no room.
        for &(dir, to) in &self.moves {
            if view.has_room() && view.get_raw(view.rank, Key::Export(dir))?.is_none() {
                tracing::info!(rank = view.rank, %dir, to, "the balancer moves a subtree");
                view.put(view.rank, Key::Export(dir), &Export::new(to, false))?;
            }
        }
        Ok(self.hottest.clone())
    }

    fn rate(&self, samples: u64) -> u64 {
        samples * self.requests_per_s / self.samples
    }

    fn read_tree(&mut self, view: &mut View) -> Step<()> {
        // Joining it up and choosing from it are done in one turn.
        let most = if Breach::UnboundedSurvey.planted() { usize::MAX } else { view.budget.limits().step };
        while let Some(&(dir, samples)) = self.unread.front().filter(|_| self.tree.dirs.len() < most) {
            require_room(view)?;
            if !self.tree.dirs.contains_key(&dir)
                && let Some(node) = unless_busy(view.local(dir))?.flatten()
                && let Some(directory) = node.inode.directory.filter(|directory| !directory.removed)
            {
                let parent = (dir != Ino::ROOT).then_some(node.inode.parent);
                let has_left =
                    node.inode.came_from.iter().copied().filter(|it| self.givers.contains(it)).collect();
                let branch =
                    Branch { samples, parent, children: Vec::new(), pinned: directory.pinned, has_left };
                self.tree.dirs.insert(dir, branch);
                self.unread.extend(parent.map(|parent| (parent, 0)));
            }
            self.unread.pop_front();
        }
        for (dir, _) in self.unread.drain(..).filter(|&(_, samples)| samples == 0) {
            mark!("rank: a survey stops short of the top of a deep tree");
            // It might be pinned, or lie inside a pinned directory.
            self.tree.dirs.entry(dir).or_insert(Branch { pinned: true, ..Branch::default() });
        }
        // Once to join it up, and once to choose from it.
        view.budget.count(2 * self.tree.dirs.len());
        self.tree.join_up();
        Ok(())
    }
}

fn require_room(view: &View) -> Step<()> {
    let has_room = view.budget.spent_in_task() < view.budget.step() / 4;
    if has_room || Breach::UnboundedSurvey.planted() { Ok(()) } else { Err(Stop::Yield) }
}

fn path(view: &mut View, ino: Ino) -> Step<String> {
    let (mut path, mut whole) = (String::new(), true);
    let climbed = shadows::climb(view, Handle { ino, rank: view.rank }, |_, name: &Name, _| {
        whole = path.len() + name.len() < MAX_PATH_BYTES;
        if whole && (path.is_empty() || !name.is_empty()) {
            path = format!("/{name}{path}");
        }
        whole
    });
    // A name is not worth waiting for another rank or an absent client.
    Ok(match unless_busy(climbed)? {
        Some(()) if whole => path,
        _ if path.is_empty() => format!("{ino}"),
        _ => format!("...{path}"),
    })
}

fn unless_busy<T>(step: Step<T>) -> Step<Option<T>> {
    match step {
        Err(stop @ (Stop::Wait(Obstacle::Block(_)) | Stop::OverBudget)) => Err(stop),
        other => Ok(other.ok()),
    }
}

impl Tree {
    /// Links each directory to its parent, and adds up the samples. Renames during the survey can make a
    /// circle of parents, which no root leads to, and which is therefore ignored.
    fn join_up(&mut self) {
        for (dir, parent) in self.dirs.iter().map(|(&dir, branch)| (dir, branch.parent)).collect::<Vec<_>>() {
            match parent.and_then(|parent| self.dirs.get_mut(&parent)) {
                Some(parent) => parent.children.push(dir),
                None => self.roots.push(dir),
            }
        }
        let (mut top_down, mut next) = (self.roots.clone(), 0);
        while let Some(dir) = top_down.get(next) {
            top_down.extend(&self.dirs[dir].children);
            next += 1;
        }
        for dir in top_down.iter().rev() {
            let Branch { samples, parent, .. } = self.dirs[dir];
            if let Some(parent) = parent.and_then(|parent| self.dirs.get_mut(&parent)) {
                parent.samples += samples;
            }
        }
    }

    /// Opens up the busiest subtree for as long as its load lies mostly further down.
    fn hottest(&self) -> Vec<Ino> {
        let by_load = |dir: &Ino| (self.dirs[dir].samples, *dir);
        let (mut open, mut shown) = (self.roots.iter().map(by_load).collect::<BinaryHeap<_>>(), Vec::new());
        while let Some((_, dir)) = open.pop().filter(|_| shown.len() < SHOWN) {
            let Branch { samples, children, .. } = &self.dirs[&dir];
            let hottest_child = children.iter().map(|child| self.dirs[child].samples).max().unwrap_or(0);
            if 2 * hottest_child > *samples {
                open.extend(children.iter().map(by_load))
            } else {
                shown.push(dir)
            }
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
        while let Some((samples, dir)) = open.pop().filter(|_| !offers.is_empty()) {
            let branch = &self.dirs[&dir];
            if branch.pinned || samples < MIN_SAMPLES_TO_MOVE {
                continue;
            }
            let takers = offers.iter_mut().filter(|(rank, _)| !branch.has_left.contains(rank));
            if let Some((rank, room)) = takers.max_by_key(|(_, room)| *room)
                && dir != Ino::ROOT
                && rate(samples) <= *room
            {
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
            ..Branch::default()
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
        let mut tree = Tree {
            dirs: dirs.into_iter().map(|(ino, branch)| (Ino(ino), branch)).collect(),
            roots: vec![Ino::ROOT],
        };
        assert_eq!(tree.choose(vec![(1, 33), (2, 31)], |samples| samples), [(Ino(5), 1), (Ino(6), 2)]);
        assert_eq!(tree.choose(vec![(1, 40)], |samples| samples), [(Ino(4), 1)]);

        tree.dirs.values_mut().for_each(|branch| branch.has_left = vec![1]);
        assert_eq!(tree.choose(vec![(1, 40), (2, 36)], |samples| samples), [(Ino(4), 2)]);
    }
}
