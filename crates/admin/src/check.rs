//! Verifies the whole namespace. The rules are in `rankfs_namespace::audit`.
//!
//! Memory stays bounded because the facts are spilled to temporary files by inode, and judged a few files at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{BufWriter, Read, Seek},
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{executor::block_on, future::try_join_all};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use rankfs_client::Client;
use rankfs_database::inspect::{Inspector, LostTail};
use rankfs_monitor::backup::stored_map;
pub use rankfs_namespace::audit::Totals;
use rankfs_namespace::{
    audit::{Audit, BlocksInUse, Damage, Fact, Passes, facts_of},
    rows::{Key, Table},
};
use rankfs_net::ClusterConfig;
use rankfs_proto::{
    Caller, Errno, Ino, RankId,
    block::Block,
    control::RankMap,
    ops::{Answer, Query},
    time::{EVICT_AFTER, SLOW_STORE_CACHE_LEASE},
};
use rankfs_rank::{Edit, Ledger, find_damaged_deposits};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

pub use crate::contents::Look;
use crate::{
    Admin,
    contents::{LOOKS_AT_ONCE, Needed, find_lost},
    output::progress,
    revocations,
};

/// About 400 MB of memory to judge.
const INODES_PER_FILE: u64 = 1 << 20;
const MAX_JUDGES: usize = 8;
const BETWEEN_PASSES: Duration = Duration::from_secs(1);
/// A dead client can hold up a migration or a transaction until its eviction. One that outlasts that is reported.
const PATIENCE: Duration = EVICT_AFTER.saturating_add(SLOW_STORE_CACHE_LEASE);

pub struct Verdict {
    pub totals: Totals,
    /// What every pass found, in inodes that did not change meanwhile.
    pub damage: Vec<Damage>,
    /// Inodes that looked wrong in every pass, but kept changing.
    pub unverified: usize,
}

/// Needs an administrator's client.
pub async fn check(client: &Client) -> Result<Verdict> {
    let give_up_at = Instant::now() + PATIENCE;
    await_migrations(client, give_up_at).await?;
    let (totals, found) = pass(client, None).await?;
    let mut passes = Passes::new(found);
    while passes.needs_another() || (passes.saw_work_stand_still() && Instant::now() < give_up_at) {
        tokio::time::sleep(BETWEEN_PASSES).await;
        let (_, found) = pass(client, passes.inodes_in_question()).await?;
        passes.add(&found);
    }
    Ok(Verdict { totals, damage: passes.damage().cloned().collect(), unverified: passes.unverified() })
}

/// Reads the contents of every small file from its pack, straight from the store. Returns what is lost, in words.
pub async fn check_packs(dir: &Path, map: &RankMap) -> Result<Vec<String>> {
    let pools = ClusterConfig::load(dir)?.pools();
    let open = move || anyhow::Ok((pools.open_metadata()?, pools.open_data()?));
    let (metadata, data) = spawn_blocking(open).await??;
    let ranks = map.living().map(|rank| {
        let (metadata, data) = (metadata.clone(), data.clone());
        let verify = async move {
            let Some(inspector) = Inspector::open(metadata, rank).await? else { return Ok(Vec::new()) };
            inspector.verify_packs::<Edit>(data).await.map(|report| report.lost)
        };
        // Decrypting would hold up the runtime's thread, which must go on renewing the sessions.
        let verified = spawn_blocking(|| block_on(verify));
        async move { verified.await?.with_context(|| format!("cannot verify the packs of rank {rank}")) }
    });
    let describe = |LostTail { key, pack }| {
        let ino = Key::decode(&key).and_then(|key| key.bulk_owner()).unwrap_or(Ino(0));
        lost_contents(ino, &pack)
    };
    Ok(try_join_all(ranks).await?.into_iter().flatten().map(describe).collect())
}

/// Reads the metadata straight from the store, since daemons hide damage to what they have in memory, and a rank that
/// has stopped answers nothing. Returns what is damaged, in words.
pub async fn check_metadata(dir: &Path) -> Result<Vec<String>> {
    let pools = ClusterConfig::load(dir)?.pools();
    let open = move || anyhow::Ok((pools.open_metadata()?, pools.open_data()?));
    let (metadata, data) = spawn_blocking(open).await??;
    let mut damage = Vec::from_iter(rankfs_monitor::backup::find_damage(&metadata).await);
    let ranks: BTreeSet<_> = match stored_map(&metadata).await {
        Ok(map) => map.living().collect(),
        Err(_) => Inspector::ranks(&metadata).await?,
    };
    let searches = ranks.iter().map(|&rank| {
        let search = Inspector::find_damage::<Ledger>(metadata.clone(), rank);
        let found = spawn_blocking(|| block_on(search));
        async move { found.await?.with_context(|| format!("cannot read the objects of rank {rank}")) }
    });
    damage.extend(try_join_all(searches).await?.concat());
    for rank in ranks {
        let found = find_damaged_deposits(metadata.clone(), rank).await;
        damage.extend(found.with_context(|| format!("cannot read the deposits of rank {rank}"))?);
    }
    damage.extend(
        revocations::remember(&data, std::iter::empty()).await.err().map(|error| format!("{error:#}")),
    );
    if damage.is_empty() {
        // The daemons may know of a loss that has left no trace in the store.
        let ranks = Admin::open(dir)?.status().await?.ranks.into_iter();
        damage.extend(
            ranks.filter_map(|rank| Some(format!("rank {} has stopped: {}", rank.rank, rank.damage?))),
        );
    }
    Ok(damage)
}

/// Looks in the data pool for every block that a file needs. Returns what is lost, in words.
pub async fn check_blocks(dir: &Path, client: &Client, look: Look) -> Result<Vec<String>> {
    let pools = ClusterConfig::load(dir)?.pools();
    let (data, map) = (&spawn_blocking(move || pools.open_data()).await??, client.map());
    let ranks = map.living().map(|rank| async move {
        let mut lost = BTreeMap::new();
        walk_blocks(client, rank, None, async |blocks| {
            let needed = blocks.iter().map(|(_, block)| Needed::block(block));
            for missing in find_lost(data, look, needed).await? {
                let owners = blocks.iter().filter(|(_, block)| Needed::block(block) == missing);
                owners.for_each(|(ino, _)| {
                    _ = lost.entry(*ino).or_insert_with(BTreeSet::new).insert(missing.object.clone())
                });
            }
            Ok(())
        })
        .await?;
        // A block that a file has let go of may be deleted at any time, and no file ever has it again.
        let mut report = Vec::new();
        for (ino, missing) in lost {
            let mut still_needed = None;
            walk_blocks(client, rank, Some(ino), async |blocks| {
                let mut names = blocks.iter().map(|(_, block)| block.name.object());
                still_needed = still_needed.take().or_else(|| names.find(|name| missing.contains(name)));
                Ok(())
            })
            .await?;
            report.extend(still_needed.map(|block| lost_contents(ino, &block)));
        }
        anyhow::Ok(report)
    });
    Ok(try_join_all(ranks).await?.concat())
}

/// Visits, in batches, the blocks that all of a rank's files need, or `only` one of them.
async fn walk_blocks(
    client: &Client,
    rank: RankId,
    only: Option<Ino>,
    mut visit: impl AsyncFnMut(&[(Ino, Block)]) -> Result<()>,
) -> Result<()> {
    let (start, end) = match only {
        Some(ino) => (Key::Inode(ino).encode(), Table::Inodes.end_of(ino.0)),
        None => (Table::Inodes.start(), Table::Inodes.end()),
    };
    let (mut cursor, mut in_use) = (Some(Bytes::copy_from_slice(&start)), BlocksInUse::default());
    while let Some(from) = cursor.filter(|from| from[..] < end[..]) {
        let rows;
        (rows, cursor) = read_page(client, rank, from).await?;
        let rows = rows.iter().filter(|(key, _)| key[..] < end[..]);
        let blocks: Vec<_> = rows.flat_map(|(key, value)| in_use.see(key, value)).collect();
        for batch in blocks.chunks(LOOKS_AT_ONCE) {
            visit(batch).await?;
        }
    }
    Ok(())
}

fn lost_contents(ino: Ino, object: &str) -> String {
    format!(
        "inode {ino} has lost contents, since {object} is missing or damaged: restore that, or delete the file"
    )
}

/// Some rows, and the key from which more follow.
async fn read_page(
    client: &Client,
    rank: RankId,
    from: Bytes,
) -> Result<(Vec<(Bytes, Bytes)>, Option<Bytes>)> {
    match client.query(rank, Query::Rows { from }).await? {
        Answer::Rows { rows, next } => Ok((rows, next)),
        Answer::Error(Errno::Io) => bail!("a table of rank {rank} is damaged: `rankfs status` names it"),
        Answer::Error(errno) => bail!("rank {rank} does not show its rows: {errno}"),
        other => bail!("rank {rank} answered {other:?}"),
    }
}

/// What is being moved cannot be verified.
async fn await_migrations(client: &Client, give_up_at: Instant) -> Result<()> {
    while client.usage(&Caller::root()).await?.exporting && Instant::now() < give_up_at {
        tokio::time::sleep(BETWEEN_PASSES / 4).await;
    }
    Ok(())
}

async fn pass(client: &Client, only: Option<BTreeSet<Ino>>) -> Result<(Totals, Vec<Damage>)> {
    let expected = client.usage(&Caller::root()).await?.inodes;
    let progress = progress("reading", expected);
    let spill = Arc::new(Spill::new(expected / INODES_PER_FILE + 1, only)?);
    let map = client.map();
    let ranks = map.living();
    try_join_all(ranks.map(|rank| read_rank(client, rank, &spill, &progress))).await?;

    progress.reset();
    progress.set_message("checking");
    // Off the runtime's thread, which must go on renewing the sessions.
    spawn_blocking(move || spill.judge(&map, &progress)).await?
}

/// Each page is spilled on another thread while the next one is fetched.
async fn read_rank(client: &Client, rank: RankId, spill: &Arc<Spill>, progress: &ProgressBar) -> Result<()> {
    let (mut cursor, mut spilling) = (Some(Bytes::new()), spawn_blocking(|| Ok(0)));
    while let Some(from) = cursor {
        let (rows, next) = read_page(client, rank, from).await?;
        progress.inc(spilling.await??);
        let spill = spill.clone();
        (cursor, spilling) = (next, spawn_blocking(move || spill.add_page(rank, &rows)));
    }
    spilling.await?.map(drop)
}

const NO_ROOM: &str =
    "cannot write temporary files: point TMPDIR at a folder with 100 bytes free for each inode";

struct Spill {
    files: Vec<Mutex<BufWriter<File>>>,
    /// If there are any, facts about other inodes are dropped.
    only: Option<BTreeSet<Ino>>,
}

impl Spill {
    fn new(files: u64, only: Option<BTreeSet<Ino>>) -> Result<Spill> {
        // A billion inodes take more files than a process may usually open.
        rankfs_net::raise_descriptor_limit();
        let files =
            (0..files).map(|_| Ok(Mutex::new(BufWriter::new(tempfile::tempfile().context(NO_ROOM)?))));
        Ok(Spill { files: files.collect::<Result<_>>()?, only })
    }

    fn add(&self, fact: &(Ino, Fact)) -> Result<()> {
        if self.only.as_ref().is_some_and(|only| !only.contains(&fact.0)) {
            return Ok(());
        }
        let file = xxh3_64(&fact.0.0.to_le_bytes()) % self.files.len() as u64;
        postcard::to_io(fact, &mut *self.files[file as usize].lock())?;
        Ok(())
    }

    /// Returns how many inodes the page had.
    fn add_page(&self, rank: RankId, rows: &[(Bytes, Bytes)]) -> Result<u64> {
        for (key, value) in rows {
            facts_of(rank, key, value).try_for_each(|fact| self.add(&fact)).context(NO_ROOM)?;
        }
        Ok(rows.iter().filter(|(key, _)| matches!(Key::decode(key), Some(Key::Counts(_)))).count() as u64)
    }

    fn judge(&self, map: &RankMap, progress: &ProgressBar) -> Result<(Totals, Vec<Damage>)> {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_JUDGES);
        let mut whole = Audit::new(map);
        thread::scope(|scope| {
            let shares = self.files.chunks(self.files.len().div_ceil(threads));
            let judges: Vec<_> = shares.map(|files| scope.spawn(|| judge(files, map, progress))).collect();
            judges
                .into_iter()
                .try_for_each(|judge| judge.join().expect("it does not panic").map(|part| whole.merge(part)))
        })?;
        progress.finish_and_clear();
        Ok((whole.totals, whole.finish()))
    }
}

fn judge<'a>(
    files: &[Mutex<BufWriter<File>>],
    map: &'a RankMap,
    progress: &ProgressBar,
) -> Result<Audit<'a>> {
    let mut audit = Audit::new(map);
    for file in files {
        let (mut file, mut bytes, before) = (file.lock(), Vec::new(), audit.totals.inodes);
        file.rewind().context(NO_ROOM)?;
        file.get_mut().read_to_end(&mut bytes)?;
        let mut rest = &bytes[..];
        audit.judge(std::iter::from_fn(|| {
            let fact;
            (fact, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(fact)
        }));
        anyhow::ensure!(rest.is_empty(), "a temporary file was damaged: run the check again");
        progress.inc(audit.totals.inodes - before);
    }
    Ok(audit)
}
