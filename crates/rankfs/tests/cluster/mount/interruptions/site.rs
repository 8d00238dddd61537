//! A stopped cluster whose pools are in memory, so that thousands of commands can each have a copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use rankfs_admin::{
    backup::{Contents, Destination, Present, restore, undo_restore},
    check::Look,
    repair::{Options, Repair},
};
use rankfs_database::salvage::{Found, Salvage, Sources};
use rankfs_namespace::rows::Table;
use rankfs_net::ClusterConfig;
use rankfs_rank::Ledger;
use rankfs_store::{Guard, Layered, MemoryStore, Pools, SharedStore, Store};
use tempfile::TempDir;

use super::gate::Gate;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Restore(Present),
    Undo,
    Repair,
}

/// The objects of the metadata pool, and those of the data pool.
pub type Objects = [BTreeMap<String, (Bytes, Guard)>; 2];
/// Every name, inode and extent, by rank and key.
pub type Tree = BTreeMap<(u16, Vec<u8>), Vec<u8>>;

/// What a site is made from.
#[derive(Clone)]
pub struct Image {
    pub config: ClusterConfig,
    pub backup: PathBuf,
    pub objects: Objects,
}

pub struct Site {
    config: ClusterConfig,
    backup: PathBuf,
    dir: TempDir,
    pools: [MemoryStore; 2],
}

pub fn objects_in(store: &dyn Store) -> BTreeMap<String, (Bytes, Guard)> {
    let load = |name: String| (name.clone(), block_on(store.load(&name)).unwrap());
    block_on(store.list("")).unwrap().into_iter().map(load).collect()
}

impl Site {
    pub fn new(Image { config, backup, objects }: &Image) -> Site {
        let pools = objects.clone().map(|objects| {
            let pool = MemoryStore::new();
            objects.into_iter().for_each(|(name, object)| pool.put_back(&name, object));
            pool
        });
        // The commands sync what they write there.
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        config.save(dir.path()).unwrap();
        Site { config: config.clone(), backup: backup.clone(), dir, pools }
    }

    pub fn objects(&self) -> Objects {
        self.pools.each_ref().map(|pool| objects_in(pool))
    }

    pub fn run(&self, command: Command, gate: Option<&Gate>) -> Result<()> {
        let (dir, pools) = (self.dir.path(), self.pools(gate));
        match command {
            Command::Restore(present) => {
                let backup = Destination::new(self.backup.clone(), None, dir)?;
                // It accepts losses, so that any which it invents is made.
                let restored = restore(dir, pools, (&backup, None), Contents::MayBeLost, present)?;
                assert_eq!(restored.lost, BTreeSet::new());
                Ok(())
            }
            Command::Undo => undo_restore(dir, pools),
            Command::Repair => {
                let repair = self.open_repair(pools, vec![self.backup.clone()])?;
                repair.finish_an_earlier_one()?;
                let mut diagnosis = repair.examine(&BTreeSet::new())?;
                repair.put_back(&mut diagnosis)?;
                let (report, ranks) = repair.salvage(diagnosis)?;
                assert_eq!(report.count_losses(), 0);
                repair.reopen(&ranks)
            }
        }
    }

    /// Opens the metadata pool as a daemon does, and says whether it could.
    pub fn start(&self) -> bool {
        self.pools(None).open_metadata().is_ok()
    }

    /// Reads every object that the file system needs.
    pub fn ensure_sound(&self) -> Result<()> {
        let report = self.open_repair(self.pools(None), Vec::new())?.examine(&BTreeSet::new())?.report;
        ensure!(report.is_clean(), "{}", serde_json::to_string(&report)?);
        Ok(())
    }

    pub fn tree(&self) -> Result<Tree> {
        let (store, mut tree): (SharedStore, _) = (Arc::new(self.pools[0].clone()), Tree::new());
        let sources = Sources { store: &store, backup: &|_| Ok(None), reached: None };
        for rank in 0..2 {
            let Some(mut salvage) = block_on(Salvage::<Ledger>::read(sources, rank))? else { continue };
            block_on(salvage.rows(sources, |key, found| {
                let is_wanted = [Table::Entries, Table::Inodes].iter().any(|it| key.starts_with(&it.start()));
                if let (true, Found::Row(value, _)) = (is_wanted, found) {
                    tree.insert((rank, key.to_vec()), value.to_vec());
                }
            }))?;
        }
        Ok(tree)
    }

    fn open_repair(&self, pools: Pools, backups: Vec<PathBuf>) -> Result<Repair> {
        let options = Options { backups, aside: self.dir.path().join("repairs"), look: Look::Throughout };
        Repair::open(self.dir.path(), pools, options)
    }

    fn pools(&self, gate: Option<&Gate>) -> Pools {
        let [metadata, data] = self.pools.clone().map(|pool| -> SharedStore {
            match gate {
                Some(gate) => Arc::new(Layered(gate.clone(), Arc::new(pool))),
                None => Arc::new(pool),
            }
        });
        self.config.pools().with_stand_ins(metadata, data)
    }
}
