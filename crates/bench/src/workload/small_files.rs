//! Clients write trees of small files, read each other's, and delete most of them. Every byte that is read is checked.

use std::ops::Range;

use anyhow::Result;
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use rand_distr::LogNormal;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Stage;
use crate::{
    layout::{Layout, Needs, Place},
    probe::Probe,
};

const FILES_PER_DIRECTORY: u64 = 100;
const LARGEST_FILE: usize = 64 << 10;
/// Of the logarithm of the size. As in a software tree, a file in twenty is over ten times the median.
const SPREAD: f64 = 1.4;
const ONE_SURVIVES_IN: u64 = 10;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SmallFiles {
    pub clients: usize,
    /// How many each client has at most.
    pub files_each: u64,
    pub median_bytes: u32,
}

impl SmallFiles {
    /// The files, and their bytes, that are left after [`Stage::Create`] and after [`Stage::Unlink`].
    pub fn totals(self, layout: Layout) -> [(u64, u64); 2] {
        let mut totals = [(0, 0); 2];
        for tree in (0..self.clients).map(|client| self.tree(layout, client)) {
            for number in 0..self.files_each {
                for (files, bytes) in &mut totals[..1 + usize::from(tree.survives(number))] {
                    (*files, *bytes) = (*files + 1, *bytes + tree.draw(number).0 as u64);
                }
            }
        }
        totals
    }

    pub(super) fn client(self, layout: Layout, number: usize) -> Client {
        let (own, next) = (self.tree(layout, number), self.tree(layout, (number + 1) % self.clients));
        Client { own, next, files_each: self.files_each, written: 0..0, is_thinned: false }
    }

    /// Calls in it count as needing rank 0 too, which keeps their waits apart from those of the rank's other clients.
    fn tree(self, layout: Layout, client: usize) -> Tree {
        let top = layout.subtree(layout.busiest()).join(format_args!("tree{client}")).needing(Needs::rank(0));
        let seed = xxh3_64_with_seed(top.path.as_bytes(), layout.seed);
        let sizes = LogNormal::new(f64::from(self.median_bytes).ln(), SPREAD).expect("the spread is finite");
        Tree { top, seed, sizes }
    }
}

struct Tree {
    top: Place,
    seed: u64,
    sizes: LogNormal<f64>,
}

impl Tree {
    fn hash(&self, number: u64) -> u64 {
        xxh3_64_with_seed(&number.to_le_bytes(), self.seed)
    }

    fn dir(&self, number: u64) -> Place {
        self.top.join(number / FILES_PER_DIRECTORY)
    }

    /// The order of the names is not that of their making.
    fn name(&self, number: u64) -> String {
        format!("{:016x}.py", self.hash(number))
    }

    fn file(&self, number: u64) -> Place {
        self.dir(number).join(self.name(number))
    }

    fn survives(&self, number: u64) -> bool {
        self.hash(number).is_multiple_of(ONE_SURVIVES_IN)
    }

    /// The file's size, and the source of its bytes.
    fn draw(&self, number: u64) -> (usize, SmallRng) {
        let mut rng = SmallRng::seed_from_u64(self.hash(number));
        ((rng.sample(self.sizes) as usize).clamp(1, LARGEST_FILE), rng)
    }

    /// They cannot be compressed.
    fn contents(&self, number: u64) -> Vec<u8> {
        let (size, mut rng) = self.draw(number);
        let mut contents = vec![0; size];
        rng.fill_bytes(&mut contents);
        contents
    }
}

pub struct Client {
    own: Tree,
    /// Another client's, of which this one has nothing cached.
    next: Tree,
    files_each: u64,
    written: Range<u64>,
    is_thinned: bool,
}

impl Client {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        probe.is_for_small_files = true;
        match stage {
            Stage::Prepare => probe.mkdir(&self.own.top).await?,
            Stage::Create => {
                while self.written.end < self.files_each {
                    self.write_next(probe).await?;
                }
            }
            Stage::Fill => {
                while !probe.stopping() {
                    self.write_next(probe).await?;
                    if self.written.end - self.written.start > self.files_each {
                        probe.unlink(&self.own.file(self.written.start)).await?;
                        self.written.start += 1;
                    }
                }
            }
            Stage::Stat => self.read_tree(&self.next, probe, Probe::stopping).await?,
            Stage::Unlink => {
                for number in self.written.clone().filter(|number| !self.own.survives(*number)) {
                    probe.unlink(&self.own.file(number)).await?;
                }
                self.is_thinned = true;
            }
            Stage::Load => {
                let all: Vec<_> =
                    self.written.clone().filter(|number| self.exists(&self.next, *number)).collect();
                while !probe.stopping() && !all.is_empty() {
                    let number = all[probe.rng.random_range(0..all.len())];
                    probe.expect_contents(&self.next.file(number), &self.next.contents(number)).await?;
                }
            }
            Stage::Audit => self.read_tree(&self.own, probe, |_| false).await?,
            _ => {}
        }
        Ok(())
    }

    fn exists(&self, tree: &Tree, number: u64) -> bool {
        self.written.contains(&number) && (!self.is_thinned || tree.survives(number))
    }

    async fn write_next(&mut self, probe: &mut Probe) -> Result<()> {
        let number = self.written.end;
        if number.is_multiple_of(FILES_PER_DIRECTORY) {
            probe.mkdir(&self.own.dir(number)).await?;
        }
        probe.write_file(&self.own.file(number), &self.own.contents(number)).await?;
        self.written.end += 1;
        Ok(())
    }

    /// As `tar` would: each directory is listed, and its files are read in the order of their names.
    async fn read_tree(&self, tree: &Tree, probe: &mut Probe, must_stop: fn(&Probe) -> bool) -> Result<()> {
        let first = self.written.start - self.written.start % FILES_PER_DIRECTORY;
        for first in (first..self.written.end).step_by(FILES_PER_DIRECTORY as usize) {
            if must_stop(probe) {
                break;
            }
            let mut files: Vec<_> =
                (first..first + FILES_PER_DIRECTORY).filter(|n| self.exists(tree, *n)).collect();
            files.sort_by_key(|number| tree.hash(*number));
            probe.expect_names(&tree.dir(first), files.iter().map(|number| tree.name(*number))).await?;
            for number in files {
                probe.expect_contents(&tree.file(number), &tree.contents(number)).await?;
            }
        }
        Ok(())
    }
}
