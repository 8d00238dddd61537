//! Putting a backup into a stopped cluster. Every reason to refuse is looked for before anything is changed.

use std::{
    net::{TcpStream, ToSocketAddrs},
    path::Path,
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_database::{
    inspect::{RankImage, erase_ranks, find_a_holder, last_epoch},
    leftovers,
};
use rankfs_monitor::backup::{restore_map, stored_generation, stored_map};
use rankfs_namespace::audit::BlocksInUse;
use rankfs_net::ClusterConfig;
use rankfs_proto::{control::MAP_OBJECT, ids::Generation, snapshot::Snapshot, token::ClusterKey};
use rankfs_rank::{Ledger, replace_all_deposits};
use rankfs_store::{Pools, SharedStore, StoreError, create_exactly};

use super::{
    Destination, adoption, claims,
    contents::{left_out::LeftOut, put_back::put_back},
    folder::Folder,
    home, in_parallel,
    index::Index,
    last_generation,
    named::Named,
    omissions,
    replaced::{self, Replaced},
};
use crate::{
    contents::{LOOKS_AT_ONCE, Look, Needed, find_lost},
    frozen::with_threads,
    repair::silence::{self, Then},
    revocations,
};

const DIAL_PATIENCE: Duration = Duration::from_secs(2);

/// What a restore asks of the files' contents.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Contents {
    MustBeWhole,
    MayBeLost,
}

/// What becomes of the file system that the metadata pool has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Present {
    Keep,
    Erase,
}

pub struct Restored {
    pub snapshot: Snapshot,
    pub ranks: usize,
    pub can_be_undone: bool,
    pub has_contents: bool,
    /// The trees whose large files may have no contents.
    pub left_out: Vec<Vec<u8>>,
}

/// Restores the folder's backup of this snapshot, or else its latest.
///
/// Replaces all that the metadata pool holds, unless the backup is unsound, or what is to be [kept](replaced) cannot be.
/// If it is interrupted once it has begun to erase, the cluster does not start until it has been run again.
///
/// It blocks the thread, which must not be one that runs async tasks.
pub fn restore(
    dir: &Path,
    path: &Destination,
    snapshot: Option<&str>,
    contents: Contents,
    present: Present,
) -> Result<Restored> {
    let config = ClusterConfig::load(dir)?;
    let (mut index, folder) = Folder::open_to_read(path)
        .and_then(|folder| Ok((folder.backup(snapshot)?, folder)))
        .and_then(|(index, folder)| {
            index.contents.as_ref().map_or_else(|| index.ensure_of(&config.id), |_| Ok(()))?;
            Ok((index, folder))
        })
        .with_context(|| format!("cannot restore from {path}"))?;
    let pools = config.pools().with_reserve();
    if index.contents.is_some() {
        pools.claim_data_if_new()?;
    }
    let (store, data) = silence::watch_both(&pools, pools.open_to_restore()?, Then::Wait);
    ensure_stopped(&config, &store)?;
    let is_adopted = index.cluster != config.id;
    if is_adopted {
        adoption::ensure_allowed(&store, &data, &index.cluster, present)?;
        // Those were of another authority, and this one may give their names again.
        (index.map.revoked, index.pools) = (Default::default(), pools.places());
    }
    let generation = next_generation(&pools, (&store, &data), &index, &folder, last_generation::read(dir)?)?;

    for name in index.ranks.iter().flat_map(RankImage::keys) {
        if index.objects.get(&name).is_some_and(|&hash| folder.read_object(&name, hash).is_err()) {
            index.objects.remove(&name);
        }
    }
    let objects = index.objects.iter().collect_vec();
    in_parallel("checking", &objects, |(name, hash)| folder.read_object(name, **hash).map(drop))?;
    let left_out =
        index.contents.as_ref().map(|it| LeftOut::of(&folder, it)).transpose()?.unwrap_or_default();
    let verify = |image: &RankImage, look, contents| verify(image, &folder, &left_out, &data, look, contents);
    let first_look = if index.contents.is_some() { Contents::MayBeLost } else { contents };
    let verified =
        in_parallel("verifying", &index.ranks, |image| Ok(verify(image, Look::AtTheEnd, first_look)?.image));
    index.ranks = verified?;
    if let Some(catalog) = &index.contents {
        if is_adopted {
            adoption::begin(&pools, &store, &data, &index.cluster)?;
        }
        let lost = with_threads(|| put_back(&folder, &index.ranks, (catalog, &left_out), &data))?;
        if contents == Contents::MustBeWhole && (!lost.is_empty() || catalog.lost > 0) {
            bail!(
                "the backup needs {}, which neither it nor the data pool has whole. Nothing was erased. Use another \
                 backup, or --accept-lost-contents",
                lost.first().map_or("contents that had been lost before it was made", String::as_str)
            );
        }
    }
    let keeps = present == Present::Keep && replaced::has_a_file_system(&pools, &store)?;
    let kept = keeps.then(|| Replaced::copy(&store)).transpose().context(
        "nothing was erased, since the present file system cannot be kept. Give --yes to lose every change since the backup",
    )?;
    let unused = Unused(kept.as_ref(), &store);
    // Verifying and copying may have taken hours.
    ensure_stopped(&config, &store)?;
    let _held = pools.hold_deletions()?;
    // The map may be what was lost or damaged. If not, it is about to be, so the data pool is told what it knows.
    let present_map = block_on(stored_map(&store)).ok();
    // A restore neither finishes an upgrade nor undoes one, unless this program cannot read the present map.
    index.map.level =
        present_map.as_ref().map_or(rankfs_proto::Level::NEWEST, |map| map.level.max(index.map.level));
    let revoked = present_map.into_iter().flat_map(|map| map.revoked.clone());
    index.map.revoked = block_on(revocations::remember(&data, revoked.chain(index.map.revoked.clone())))?;
    block_on(claims::make(&data, generation, pools.places()))?;

    let epoch = generation.first_epoch();
    // A frozen holder may be about to delete these, if the backup's snapshot has been removed.
    let sealed = in_parallel("sealing", &index.ranks, |image| {
        // No file needs what only hidden rows point to, but a repacking reads it.
        block_on(find_lost(&data, Look::Sealing(epoch), image.packs().map(|it| ((), Needed::pack(it)))))?;
        verify(image, Look::Sealing(epoch), contents)
    })?;
    let (named, omitted) = sealed.into_iter().fold(Default::default(), |(named, omitted), rank| {
        (Named::join(named, rank.named), Named::join(omitted, rank.omitted))
    });
    omissions::store(&data, generation, &omitted)?;
    let left_over = block_on(data.list_where(Box::new(move |it| named.is_left_over(it))));
    let left_over = left_over.context("cannot list the data pool")?;
    // So may sealing, and until now the cluster could be started.
    ensure_stopped(&config, &store)?;
    kept.iter().try_for_each(|kept| kept.finish(&store))?;
    block_on(claims::confirm(&data, generation))?;
    std::mem::forget(unused);
    if present == Present::Erase {
        replaced::discard_all(&store)?;
    }
    pools.close_metadata(&store)?;
    block_on(store.delete(MAP_OBJECT))?;
    block_on(erase_ranks(&store))?;
    block_on(replace_all_deposits(&store, epoch))?;
    in_parallel("copying", &objects, |(name, hash)| {
        let bytes = folder.read_object(name, **hash)?;
        block_on(create_exactly(&store, name, epoch, bytes)).with_context(|| format!("cannot write {name}"))
    })?;
    let ranks = index.ranks.len();
    index.ranks.into_iter().try_for_each(|image| block_on(image.install(store.clone(), generation)))?;
    block_on(leftovers::store(store.clone(), generation, &left_over))?;
    block_on(restore_map(&store, index.map, generation, ClusterKey(rand::random())))
        .map_err(anyhow::Error::msg)?;
    ensure!(
        block_on(data.guard(&claims::object(generation.0 + 1))).is_err(),
        "another restore has begun meanwhile: let it end, and run one of them again"
    );
    // A folder that cannot be written must not keep a site from its files.
    if let Err(error) = last_generation::write(dir, generation) {
        eprintln!(
            "rankfs: if the pools are lost again, restore the latest backup, or into a new cluster: {error:#}"
        );
    }
    pools.reopen_metadata(&store)?;
    let has_contents = index.contents.is_some();
    let left_out = index.contents.and_then(|it| it.left_out).map(|(trees, _)| trees).unwrap_or_default();
    Ok(Restored { snapshot: index.snapshot, ranks, can_be_undone: keeps, has_contents, left_out })
}

/// Discards the copy of a restore that fails before it has erased anything.
struct Unused<'a>(Option<&'a Replaced>, &'a SharedStore);

impl Drop for Unused<'_> {
    fn drop(&mut self) {
        self.0.inspect(|kept| _ = kept.discard(self.1));
    }
}

pub fn is_listening(address: &str) -> bool {
    let mut addresses = address.to_socket_addrs().into_iter().flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, DIAL_PATIENCE).is_ok())
}

/// A holder goes on without monitors, and would go on freeing blocks.
pub(crate) fn ensure_stopped(config: &ClusterConfig, store: &SharedStore) -> Result<()> {
    if let Some(monitor) = config.monitors.iter().find(|it| is_listening(it)) {
        bail!("the monitor at {monitor} is running: stop every monitor, server and mount first");
    }
    if let Some(segment) = block_on(find_a_holder(store))? {
        bail!("a server is running, and writes to {segment}: stop every monitor, server and mount first");
    }
    Ok(())
}

/// One rank of a backup, once all its rows have been read.
struct Verified {
    image: RankImage,
    named: Named,
    /// The blocks that it has looked for in vain, of files that were left out.
    omitted: Named,
}

/// Reads all of one rank's rows from the folder, while another thread looks for the contents that they name.
fn verify(
    image: &RankImage,
    folder: &Folder,
    left_out: &LeftOut,
    data: &SharedStore,
    look: Look,
    contents: Contents,
) -> Result<Verified> {
    let (mut named, mut omitted) = (Named::default(), Named::default());
    named.packs.extend(image.packs().map(|(pack, _)| pack));
    let (sender, needed) = mpsc::sync_channel(LOOKS_AT_ONCE);
    let (read, lost) = thread::scope(|scope| {
        let lost = scope.spawn(|| {
            let batches = needed.into_iter().chunks(LOOKS_AT_ONCE);
            let lost = batches.into_iter().map(|batch| block_on(find_lost(data, look, batch)));
            let stops = |&(is_promised, ..): &(bool, _, _)| is_promised && contents == Contents::MustBeWhole;
            let lost = lost.flatten_ok().inspect(|lost| {
                if let Ok((false, Needed { block: Some((block, _)), .. }, _)) = lost {
                    omitted.add(block.name.id);
                }
            });
            lost.into_iter().find(|lost| lost.as_ref().map_or(true, stops)).transpose()
        });
        // Sending fails once something is known to be lost.
        let is_wanted = contents == Contents::MustBeWhole || look != Look::AtTheEnd;
        let look_for =
            move |is_promised: bool, needed| _ = is_wanted && sender.send((is_promised, needed)).is_ok();
        let mut blocks = BlocksInUse::default();
        let visit = |key: &[u8], value: &[u8]| {
            named.see(key, value);
            if let Some((file, parts)) = blocks.see(key, value) {
                let parts = parts.into_iter().map(Needed::block);
                parts.for_each(|needed| look_for(!left_out.has(file), needed));
            }
        };
        let read = block_on(image.clone().verify::<Ledger>(folder.as_store(), visit));
        let read = read.map(|(image, packs)| {
            packs.into_iter().for_each(move |pack| look_for(true, Needed::pack(pack)));
            image
        });
        (read, lost.join().expect("it does not panic"))
    });
    let image = read.with_context(|| format!("the backup of rank {} is damaged: use another", image.rank))?;
    if let Some((_, Needed { object, .. }, _)) = lost? {
        bail!(
            "the backup needs {object}, which the data pool has lost, as it does once a backup's snapshot is removed. \
             Nothing was erased. Use another backup, or --accept-lost-contents"
        );
    }
    Ok(Verified { image, named, omitted })
}

/// Fails if the file system that has the data pool lives on in another metadata pool. Each of the two would delete
/// contents that the other needs.
fn next_generation(
    pools: &Pools,
    (store, data): (&SharedStore, &SharedStore),
    index: &Index,
    folder: &Folder,
    noted: Option<Generation>,
) -> Result<Generation> {
    let (mut owner, mut claimed) = (index.pools.clone(), Generation(0));
    for number in 1..=Generation::LAST.0 {
        match block_on(data.read(&claims::object(number), 0, usize::MAX)) {
            Ok(claim) => {
                owner = claims::owner(&claim).unwrap_or(owner);
                claimed = Generation(number);
            }
            Err(StoreError::Damaged(_)) => claimed = Generation(number),
            Err(StoreError::Missing) => {}
            Err(error) => return Err(error).context("cannot read the data pool"),
        }
    }
    let latest = block_on(home::read(data)).context("cannot read the data pool")?;
    // Any of them may be from before the pools got the names that they have now.
    if let Some(owner) =
        [&owner, &index.pools].into_iter().chain(&latest).find(|it| pools.shares_data_with(it))
    {
        bail!(
            "the data pool belongs to the file system in {}, and two would delete each other's contents. \
             Restore into that, or delete it first. To try a backup out, copy the data pool too",
            owner.metadata
        );
    }
    // A claim may have been lost, and a generation that came twice would give its block ids twice.
    let present = block_on(stored_generation(store));
    let served = block_on(last_epoch(store))?.map(Generation::of);
    // A new data pool has no claims, and the folder's next backup must come after all that it has. One from after an undoing
    // has an earlier generation's epochs, and only its map's version shows the generation that was undone.
    let versions =
        folder.indexes()?.into_iter().filter_map(|it| Some(folder.read_index(it).ok()?.index.map.version));
    let reached = versions.max().unwrap_or_default();
    let backed_up = (0..=Generation::LAST.0).map(Generation).take_while(|it| it.first_version() <= reached);
    let last = [present, served, noted].into_iter().flatten().chain(backed_up).fold(claimed, Generation::max);
    let last = last.max(index.map.generation().unwrap_or_default());
    ensure!(last < Generation::LAST, "the cluster has been restored {} times, and cannot be again", last.0);
    Ok(Generation(last.0 + 1))
}
