//! Putting a backup into a stopped cluster. Every reason to refuse is looked for before anything is changed.

use std::{collections::BTreeSet, path::Path, sync::mpsc, thread};

use anyhow::{Context, Result, bail, ensure};
use futures::executor::block_on;
use itertools::Itertools;
use parking_lot::Mutex;
use rankfs_database::{
    inspect::{RankImage, erase_ranks, last_epoch},
    leftovers,
};
use rankfs_monitor::{
    backup::{restore_map, stored_generation},
    repair::best_record,
};
use rankfs_namespace::audit::BlocksInUse;
use rankfs_net::ClusterConfig;
use rankfs_proto::{Level, control::MAP_OBJECT, ids::Generation, snapshot::Snapshot, token::ClusterKey};
use rankfs_rank::{Ledger, replace_all_deposits};
use rankfs_store::{PoolState, Pools, SharedStore, StoreError, create_exactly};

use super::{
    Destination, adoption, claims,
    contents::{
        left_out::LeftOut,
        put_back::{PutBack, Written},
    },
    folder::Folder,
    home, in_parallel,
    index::Index,
    last_generation,
    named::Named,
    omissions, orphans,
    replaced::{self, Replaced},
    room::ContentsWriter,
    stopped::Stopped,
};
use crate::{
    contents::{LOOKS_AT_ONCE, Look, Needed, find_lost},
    frozen::with_threads,
    revocations,
};

/// What a restore asks of the files' contents.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Contents {
    MustBeWhole,
    MayBeLost,
}

/// What becomes of the file system that the metadata pool has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// The blocks and packs of which files need bytes that are lost.
    pub lost: BTreeSet<String>,
    pub level: Level,
}

/// A backup whose tables have all been read, and the cluster that it is for.
struct Restore<'a> {
    dir: &'a Path,
    cluster: &'a Stopped<'a>,
    folder: Folder,
    index: Index,
    left_out: LeftOut,
    /// Of the tables and ledgers.
    metadata_bytes: u64,
    generation: Generation,
    /// The cluster that the backup is of, if that is another.
    adopted: Option<String>,
    contents: Contents,
    present: Present,
}

/// Restores the folder's backup of this snapshot, or else its latest.
///
/// Replaces all that the metadata pool holds, unless the backup is unsound, or what is to be [kept](replaced) cannot be.
/// If it is interrupted once it has begun to erase, the cluster does not start until it has been run again.
///
/// It blocks the thread, which must not be one that runs async tasks.
pub fn restore(
    dir: &Path,
    pools: Pools,
    (path, snapshot): (&Destination, Option<&str>),
    contents: Contents,
    present: Present,
) -> Result<Restored> {
    let config = ClusterConfig::load(dir)?;
    Stopped::in_turn(&config, pools, |cluster| {
        let opened = Folder::open_to_read(path).and_then(|folder| {
            let folder = folder.for_giving_up(&cluster.turn);
            let index = folder.backup(snapshot)?;
            index.contents.as_ref().map_or_else(|| index.ensure_of(&config.id), |_| Ok(()))?;
            Ok((folder, index))
        });
        let (folder, index) = opened.with_context(|| format!("cannot restore from {path}"))?;
        check(dir, cluster, (folder, index), contents, present)?.run()
    })
}

/// Reads all the backup's tables, and looks for each reason to refuse that needs no contents to be read.
fn check<'a>(
    dir: &'a Path,
    cluster: &'a Stopped,
    (folder, mut index): (Folder, Index),
    contents: Contents,
    present: Present,
) -> Result<Restore<'a>> {
    if index.contents.is_some() {
        cluster.pools.claim_data_if_new()?;
    }
    cluster.pools.check_data_to_restore()?;
    cluster.ensure_stopped()?;
    let adopted = (index.cluster != cluster.pools.cluster).then(|| index.cluster.clone());
    if let Some(other) = &adopted {
        adoption::ensure_allowed(cluster, other, present)?;
        // Those were of another authority, and this one may give their names again.
        (index.map.revoked, index.pools) = (Default::default(), cluster.pools.places());
    }
    let generation = next_generation(dir, cluster, &index, &folder)?;

    for name in index.ranks.iter().flat_map(RankImage::keys) {
        if let Some(&hash) = index.objects.get(&name)
            && folder.read_object(&name, hash)?.is_err()
        {
            index.objects.remove(&name);
        }
    }
    let objects = index.objects.iter().collect_vec();
    let lengths =
        in_parallel("checking", &objects, |(name, hash)| Ok(folder.need_object(name, **hash)?.len() as u64))?;
    let left_out =
        index.contents.as_ref().map(|it| LeftOut::of(&folder, it)).transpose()?.unwrap_or_default();
    let first_look = if index.contents.is_some() { Contents::MayBeLost } else { contents };
    index.ranks = in_parallel("verifying", &index.ranks, |image| {
        Ok(verify(image, &folder, &left_out, &cluster.data, Look::AtTheEnd, first_look)?.image)
    })?;
    let metadata_bytes = lengths.iter().sum();
    replaced::ensure_room_to_replace(&cluster.store, metadata_bytes)?;
    Ok(Restore {
        dir,
        cluster,
        folder,
        index,
        left_out,
        metadata_bytes,
        generation,
        adopted,
        contents,
        present,
    })
}

impl Restore<'_> {
    fn run(mut self) -> Result<Restored> {
        let (cluster @ Stopped { pools, turn, store, data, .. }, folder) = (self.cluster, &self.folder);
        let (state, generation) = (cluster.state, self.generation);
        let has_a_file_system = replaced::has_a_file_system(store, state)?;
        if let Some(other) = &self.adopted {
            adoption::begin(cluster, other)?;
        }
        let mut lost = self.put_back_contents(has_a_file_system)?;
        let keeps = self.present == Present::Keep && has_a_file_system;
        let kept = keeps.then(|| Replaced::copy(cluster)).transpose().context(
            "nothing was erased, since the present file system cannot be kept. Give --yes to lose every change since the backup",
        )?;
        replaced::ensure_room_to_replace(store, self.metadata_bytes)?;
        cluster.ensure_stopped()?;
        let _held = pools.hold_deletions()?;
        // The map is about to go, so the data pool is told what it knows.
        let (level, revoked) = self.level_and_revocations();
        self.index.map.level = level;
        let revoked = revoked.into_iter().chain(self.index.map.revoked.clone());
        self.index.map.revoked = block_on(revocations::remember(data, revoked))?;
        block_on(claims::make(data, generation, pools.places()))?;

        let epoch = generation.first_epoch();
        turn.own_epoch(epoch);
        // A frozen holder may be about to delete these, if the backup's snapshot has been removed.
        let sealed = in_parallel("sealing", &self.index.ranks, |image| {
            // No file needs what only hidden rows point to, but a repacking reads it.
            block_on(find_lost(data, Look::Sealing(epoch), image.packs().map(|it| ((), Needed::pack(it)))))?;
            verify(image, folder, &self.left_out, data, Look::Sealing(epoch), self.contents)
        })?;
        let (mut named, mut omitted) = (Named::default(), Named::default());
        for rank in sealed {
            (named, omitted) = (named.join(rank.named), omitted.join(rank.omitted));
            lost.extend(rank.lost);
        }
        omissions::store(data, generation, &omitted)?;
        let left_over = block_on(data.list_where(Box::new(move |it| named.is_left_over(it))));
        let left_over = left_over.context("cannot list the data pool")?;
        // Sealing may have taken hours, in which a daemon that was frozen may have woken.
        cluster.ensure_stopped()?;
        kept.iter().try_for_each(|kept| kept.finish(store))?;
        cluster.begin_to_erase()?;
        if !block_on(claims::confirm(data, generation))? {
            block_on(turn.leave_pool(state))?;
            bail!("a server has been at work meanwhile, so nothing was erased: stop it, and restore again");
        }

        if self.present == Present::Erase {
            replaced::discard_all(store)?;
        }
        let can_be_undone = keeps || (state == PoolState::Erasing && replaced::can_be_undone(store)?);
        self.replace_metadata(&left_over)?;
        // A folder that cannot be written must not keep a site from its files.
        if let Err(error) = last_generation::write(self.dir, generation) {
            eprintln!(
                "rankfs: if the pools are lost again, restore the latest backup, or into a new cluster: {error:#}"
            );
        }
        cluster.reopen()?;
        let Index { snapshot, ranks, contents, .. } = self.index;
        let has_contents = contents.is_some();
        let left_out = contents.and_then(|it| it.left_out).map(|(trees, _)| trees).unwrap_or_default();
        Ok(Restored { snapshot, ranks: ranks.len(), can_be_undone, has_contents, left_out, lost, level })
    }

    fn put_back_contents(&self, has_a_file_system: bool) -> Result<BTreeSet<String>> {
        let (Restore { folder, index, left_out, .. }, store) = (self, &self.cluster.store);
        let Some(catalog) = &index.contents else { return Ok(BTreeSet::new()) };
        // If this goes no further, or is undone, the present file system must free what it has no use for.
        let has_noted_blocks = Mutex::new(false);
        let before_writing = &|written: Written| match written {
            _ if !has_a_file_system => Ok(()),
            Written::Pack(image, pack) => Ok(block_on(image.mark_pack(store, pack))?),
            Written::Block => match &mut *has_noted_blocks.lock() {
                true => Ok(()),
                noted => orphans::suspect(store).map(|()| *noted = true),
            },
        };
        let writer = &ContentsWriter::new(&self.cluster.sparing_data, &self.cluster.data);
        let put_back = PutBack {
            folder,
            ranks: &index.ranks,
            catalog,
            left_out,
            writer,
            before_writing,
            keeps_others: has_a_file_system && self.present == Present::Keep,
        };
        let lost = with_threads(|| put_back.run())?;
        if let Some(first) = lost.first() {
            folder.ensure_it_still_has(&index.snapshot.name)?;
            ensure!(
                self.contents == Contents::MayBeLost,
                "the backup needs {first}, which neither it nor the data pool has whole. Nothing was erased. Use another \
                 backup, or --accept-lost-contents"
            );
        }
        Ok(lost)
    }

    /// A restore neither finishes an upgrade nor undoes one, wherever any copy of the map or the backup says how that stands.
    fn level_and_revocations(&self) -> (Level, BTreeSet<String>) {
        let backed_up = self.index.map.level;
        match block_on(best_record(&self.cluster.store)) {
            Ok(Some(present)) => (present.map.level.max(backed_up), present.map.revoked.clone()),
            Ok(None) if self.adopted.is_none() && backed_up >= Level::NEWEST.previous() => {
                (backed_up, [].into())
            }
            // The error is for the map of a later release. One from the store has ended the turn.
            Ok(None) | Err(_) => (Level::NEWEST, [].into()),
        }
    }

    fn replace_metadata(&self, left_over: &[String]) -> Result<()> {
        let (store, generation, epoch) =
            (&self.cluster.store, self.generation, self.generation.first_epoch());
        block_on(store.delete(MAP_OBJECT))?;
        block_on(erase_ranks(store))?;
        block_on(replace_all_deposits(store, epoch))?;
        in_parallel("copying", &self.index.objects.iter().collect_vec(), |(name, hash)| {
            let bytes = self.folder.need_object(name, **hash)?;
            block_on(create_exactly(store, name, epoch, bytes))
                .with_context(|| format!("cannot write {name}"))
        })?;
        self.index
            .ranks
            .iter()
            .try_for_each(|image| block_on(image.clone().install(store.clone(), generation)))?;
        block_on(leftovers::store(store.clone(), generation, left_over))?;
        block_on(restore_map(
            store,
            self.index.map.clone(),
            generation.random_start(rand::random()),
            ClusterKey(rand::random()),
        ))
        .map_err(anyhow::Error::msg)
    }
}

/// One rank of a backup, once all its rows have been read.
struct Verified {
    image: RankImage,
    named: Named,
    /// The blocks that it has looked for in vain, of files that were left out.
    omitted: Named,
    /// The other objects that it has looked for in vain.
    lost: BTreeSet<String>,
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
    let (mut named, mut omitted, mut accepted) = (Named::default(), Named::default(), BTreeSet::new());
    named.packs.extend(image.packs().map(|(pack, _)| pack));
    let (sender, needed) = mpsc::sync_channel(LOOKS_AT_ONCE);
    let (read, lost) = thread::scope(|scope| {
        let lost = scope.spawn(|| {
            let batches = needed.into_iter().chunks(LOOKS_AT_ONCE);
            let lost = batches.into_iter().map(|batch| block_on(find_lost(data, look, batch)));
            let stops = |&(is_promised, ..): &(bool, _, _)| is_promised && contents == Contents::MustBeWhole;
            let lost = lost.flatten_ok().inspect(|lost| match lost {
                Ok((false, Needed { block: Some((block, _)), .. }, _)) => omitted.add(block.name.id),
                Ok((_, Needed { object, .. }, _)) => _ = accepted.insert(object.clone()),
                Err(_) => {}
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
    folder.ensure_answered()?;
    let image = read.with_context(|| format!("the backup of rank {} is damaged: use another", image.rank))?;
    if let Some((_, Needed { object, .. }, _)) = lost? {
        bail!(
            "the backup needs {object}, which the data pool has lost, as it does once a backup's snapshot is removed. \
             Nothing was erased. Use another backup, or --accept-lost-contents"
        );
    }
    Ok(Verified { image, named, omitted, lost: accepted })
}

/// Fails if the file system that has the data pool lives on in another metadata pool. Each of the two would delete
/// contents that the other needs.
fn next_generation(dir: &Path, cluster: &Stopped, index: &Index, folder: &Folder) -> Result<Generation> {
    let (Stopped { pools, store, data, .. }, noted) = (cluster, last_generation::read(dir)?);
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
    let backups: Vec<_> = folder.indexes()?.into_iter().map(|it| folder.read_index(it)).try_collect()?;
    let reached = backups.into_iter().flatten().map(|it| it.index.map.version).max().unwrap_or_default();
    let backed_up = (0..=Generation::LAST.0).map(Generation).take_while(|it| it.first_version() <= reached);
    let last = [present, served, noted].into_iter().flatten().chain(backed_up).fold(claimed, Generation::max);
    let last = last.max(index.map.generation().unwrap_or_default());
    ensure!(last < Generation::LAST, "the cluster has been restored {} times, and cannot be again", last.0);
    Ok(Generation(last.0 + 1))
}
