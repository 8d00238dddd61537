//! One kind of operation at a time, as in mdtest. Clients make files until they are told to stop (its
//! "stonewall"), each reads its partner's so that no cache helps (its `-N 1`), and a stage ends safe.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use anyhow::{Result, ensure};
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Stage;
use crate::{
    layout::{Layout, Place},
    probe::Probe,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Sharing {
    /// Easy: a directory for each client.
    Private,
    /// Easy: one directory for all, in which each client's names have a prefix of their own.
    Shared,
    /// A directory for each client, which its partner empties.
    Handed,
    /// One directory for all, with random names, which the maker's partner removes.
    Random,
    /// Links and renames between two ranks.
    CrossRank,
}

impl Sharing {
    pub fn name(self) -> &'static str {
        match self {
            Sharing::Private => "private",
            Sharing::Shared => "shared",
            Sharing::Handed => "handed",
            Sharing::Random => "random",
            Sharing::CrossRank => "cross_rank",
        }
    }

    fn has_one_directory(self) -> bool {
        matches!(self, Sharing::Shared | Sharing::Random)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mdtest {
    pub pairs: usize,
    pub sharing: Sharing,
}

impl Mdtest {
    pub(super) fn pair(self, layout: Layout, pair: usize) -> [Client; 2] {
        let made = Arc::default();
        [2 * pair, 2 * pair + 1].map(|number| Client {
            layout,
            sharing: self.sharing,
            number,
            made: Arc::clone(&made),
        })
    }
}

pub struct Client {
    layout: Layout,
    sharing: Sharing,
    number: usize,
    /// How many names each of the pair has made.
    made: Arc<[AtomicU64; 2]>,
}

impl Client {
    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        let rank = RankId::from(self.sharing == Sharing::CrossRank);
        match stage {
            Stage::Prepare => self.prepare(probe).await?,
            Stage::Create | Stage::Link => self.make(stage, probe).await?,
            Stage::Rename => self.rename(probe).await?,
            Stage::Unlink => self.unlink(probe).await?,
            Stage::Stat => return self.stat(probe).await,
            Stage::Audit => return self.audit(probe).await,
            _ => return Ok(()),
        }
        if stage != Stage::Prepare {
            probe.make_safe(&self.dir(rank, self.number), rank).await?;
        }
        Ok(())
    }

    fn dir(&self, rank: RankId, client: usize) -> Place {
        let owner = if self.sharing.has_one_directory() { 0 } else { client };
        self.layout.subtree(rank).join(format_args!("{}{owner}", self.sharing.name()))
    }

    /// Files are made in rank 0. Links to one there are made in rank 1.
    fn file(&self, client: usize, number: u64) -> Place {
        let dir = self.dir(RankId::from(self.sharing == Sharing::CrossRank), client);
        let file = match self.sharing {
            Sharing::Random => dir.join(format_args!(
                "{:016x}",
                xxh3_64_with_seed(&((client as u64) << 40 | number).to_le_bytes(), self.layout.seed)
            )),
            _ => dir.join(format_args!("file.{client}.{number}")),
        };
        file.needing(self.layout.subtree(0).needs)
    }

    fn source(&self) -> Place {
        self.dir(0, self.number).join("source")
    }

    fn made(&self, client: usize) -> u64 {
        self.made[client % 2].load(SeqCst)
    }

    fn owns_dir(&self) -> bool {
        !self.sharing.has_one_directory() || self.number == 0
    }

    async fn prepare(&self, probe: &mut Probe) -> Result<()> {
        if self.owns_dir() {
            probe.mkdir(&self.dir(0, self.number)).await?;
        }
        if self.sharing == Sharing::CrossRank {
            probe.mkdir(&self.dir(1, self.number)).await?;
            probe.create(&self.source()).await?;
        }
        Ok(())
    }

    async fn make(&self, stage: Stage, probe: &mut Probe) -> Result<()> {
        while !probe.stopping() {
            let file = self.file(self.number, self.made(self.number));
            match stage {
                Stage::Link => probe.link(&self.source(), &file).await?,
                _ => probe.create(&file).await?,
            }
            self.made[self.number % 2].fetch_add(1, SeqCst);
        }
        Ok(())
    }

    async fn stat(&self, probe: &mut Probe) -> Result<()> {
        let partner = self.number ^ 1;
        for number in 0..self.made(partner) {
            let file = self.file(partner, number);
            probe.expect_file(&file, &file).await?;
        }
        Ok(())
    }

    /// Takes a file that has one name to rank 1 and back, again and again.
    async fn rename(&self, probe: &mut Probe) -> Result<()> {
        let (home, away) = (self.source(), self.dir(1, self.number).join("source"));
        while !probe.stopping() {
            probe.rename(&home, &away).await?;
            probe.rename(&away, &home).await?;
        }
        Ok(())
    }

    async fn unlink(&self, probe: &mut Probe) -> Result<()> {
        let maker = self.number ^ usize::from(matches!(self.sharing, Sharing::Handed | Sharing::Random));
        for number in 0..self.made(maker) {
            probe.unlink(&self.file(maker, number)).await?;
        }
        Ok(())
    }

    async fn audit(&self, probe: &mut Probe) -> Result<()> {
        if self.sharing == Sharing::CrossRank {
            let source = self.source();
            let links = probe.expect_file(&source, &source).await?.links;
            ensure!(links == 1, "{source} is left with {links} links");
            probe.expect_names(&self.dir(1, self.number), []).await?;
        } else if self.owns_dir() {
            probe.expect_names(&self.dir(0, self.number), []).await?;
        }
        Ok(())
    }
}
