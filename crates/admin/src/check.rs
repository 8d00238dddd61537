//! Verifies the whole namespace. The rules are in `rankfs_namespace::audit`.
//!
//! It is a [scan](crate::scan): it reads each rank's rows from the store, and judges a piece of the inodes at a time. So it
//! needs no temporary space, and its memory grows only with the directories that are sealed or have subdirectories.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::{executor::block_on, future::try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use postcard::experimental::serialized_size;
use rankfs_client::Client;
use rankfs_database::{
    inspect::{Inspector, LostTail},
    salvage::Sources,
};
use rankfs_monitor::backup::stored_map;
pub use rankfs_namespace::audit::Totals;
use rankfs_namespace::{
    audit::{Audit, BlocksInUse, Damage, Fact, MarkedDirectories, Passes, blocks_named, facts_of},
    rows::{Key, Table},
};
use rankfs_net::ClusterConfig;
use rankfs_proto::{
    Caller, Errno, Ino, RankId,
    control::RankMap,
    ops::{Answer, Query},
    snapshot::SnapshotRequest,
    time::{EVICT_AFTER, SLOW_STORE_CACHE_LEASE},
};
use rankfs_rank::{Edit, Ledger, find_damaged_deposits};
use rankfs_store::SharedStore;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use tokio::task::spawn_blocking;

pub use crate::contents::Look;
use crate::{
    Admin,
    backup::omissions,
    contents::{Flaws, LOOKS_AT_ONCE, Needed, find_lost},
    repair::{
        past,
        silence::{self, Then},
    },
    revocations,
    scan::{Piece, Scan, Unapplied, with_scan},
    snapshots,
};

const BETWEEN_PASSES: Duration = Duration::from_secs(1);
/// A dead client can hold up a migration or a transaction until its eviction. One that outlasts that is reported.
const PATIENCE: Duration = EVICT_AFTER.saturating_add(SLOW_STORE_CACHE_LEASE);

/// One rank, or all.
#[derive(Clone, Copy)]
pub struct Scope(pub Option<RankId>);

impl Scope {
    pub const ALL: Scope = Scope(None);

    fn has(self, rank: RankId) -> bool {
        self.0.is_none_or(|only| only == rank)
    }
}

pub struct Verdict {
    pub totals: Totals,
    /// What every pass found, in inodes that did not change meanwhile.
    pub damage: Vec<Damage>,
    /// Inodes that looked wrong in every pass, but kept changing.
    pub unverified: usize,
}

/// Needs an administrator's client.
pub async fn check(client: &Client) -> Result<Verdict> {
    check_namespace(client, Scope::ALL).await
}

/// For one rank, it judges each inode of which that has a row, a name or a stub, by what all the ranks say of it.
pub async fn check_namespace(client: &Client, scope: Scope) -> Result<Verdict> {
    let give_up_at = Instant::now() + PATIENCE;
    await_migrations(client, give_up_at).await?;
    let (totals, found) = pass(client, scope, None).await?;
    let mut passes = Passes::new(found);
    while passes.needs_another() || (passes.saw_work_stand_still() && Instant::now() < give_up_at) {
        tokio::time::sleep(BETWEEN_PASSES).await;
        let (_, found) = pass(client, scope, passes.inodes_in_question()).await?;
        passes.add(&found);
    }
    Ok(Verdict { totals, damage: passes.damage().cloned().collect(), unverified: passes.unverified() })
}

/// Reads the contents of every small file from its pack, straight from the store. Returns what is lost, in words.
pub async fn check_packs(dir: &Path, map: &RankMap, scope: Scope) -> Result<Vec<String>> {
    let (metadata, data) = open_pools(dir).await?;
    let ranks = map.living().filter(|&rank| scope.has(rank)).map(|rank| {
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
pub async fn check_metadata(dir: &Path, scope: Scope) -> Result<Vec<String>> {
    let (metadata, data) = open_pools(dir).await?;
    rankfs_monitor::backup::refuse_later_level(&metadata).await.map_err(anyhow::Error::msg)?;
    let mut damage = Vec::from_iter(rankfs_monitor::backup::find_damage(&metadata).await);
    let mut ranks: BTreeSet<_> = match stored_map(&metadata).await {
        Ok(map) => map.living().collect(),
        Err(_) => Inspector::ranks(&metadata).await?,
    };
    ranks.retain(|&rank| scope.has(rank));
    if let Some(rank) = scope.0.filter(|_| ranks.is_empty()) {
        bail!("there is no rank {rank}: see `rankfs status`");
    }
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

/// Looks in the data pool for every block that a file needs. Returns what is lost, in words, and all the damage
/// that it has seen.
pub async fn check_blocks(
    dir: &Path,
    client: &Client,
    scope: Scope,
    look: Look,
) -> Result<(Vec<String>, Flaws)> {
    let (_, data) = open_pools(dir).await?;
    let pool = data.clone();
    let LostBlocks { lacks, mut flaws, of_dead_chunks } =
        with_scan(client, Unapplied::Apply, move |scan| find_lost_blocks(scan, &pool, scope, look)).await?;
    let omitted = if lacks.is_empty() {
        Default::default()
    } else {
        spawn_blocking(move || omissions::load(&data)).await??
    };
    // A block that a file has let go of may be deleted at any time, and no file ever has it again.
    let mut report = Vec::new();
    for ((rank, ino), missing) in lacks {
        let still_needed = first_needed(client, (rank, ino), &missing).await?;
        if still_needed.is_none() {
            flaws.retain(|block, _| !missing.contains(block));
        }
        report.extend(still_needed.map(|block| match omissions::has(&omitted, &block) {
            true => format!("inode {ino} has no contents, since the backup that was restored had left it out: delete the file"),
            false => lost_contents(ino, &block),
        }));
    }
    if !of_dead_chunks.is_empty() {
        flaws.extend(with_scan(client, Unapplied::Apply, |scan| still_named(scan, of_dead_chunks)).await?);
    }
    Ok((report, flaws))
}

/// Reads what only snapshots have: retired ranks' parts, and the contents of files that have changed since. Returns what is
/// lost, in words.
pub async fn check_snapshots(
    dir: &Path,
    client: &Client,
    scope: Scope,
    look: Look,
    seen: Flaws,
) -> Result<Vec<String>> {
    let ((metadata, data), map) = (open_pools(dir).await?, client.map());
    let listed = snapshots::ask(client, SnapshotRequest::List).await?.snapshots;
    let search = move || {
        let ranks = (0..).take(map.ranks.len()).filter(|&rank| scope.has(map.resolve(rank))).collect_vec();
        let (sources, ids) = (
            Sources { store: &metadata, backup: &|_| Ok(None), reached: None },
            listed.iter().map(|it| it.id),
        );
        let retired = ranks.iter().filter(|&&rank| map.resolve(rank) != rank);
        let estates = past::read_estates(sources, retired.map(|&rank| (rank, ids.clone().collect())))?;
        let found =
            past::Search { store: &metadata, data: &data, map: &map, look, unindexed: None, mender: None }
                .lost_contents(&ranks, seen, &BTreeSet::new())?;
        let of_contents = found.needed_by.into_iter().filter_map(|(object, ids)| {
            let names = listed.iter().filter(|it| ids.contains(&it.id)).map(|it| &it.name).join(", ");
            (!names.is_empty())
                .then(|| format!("{object} is missing or damaged, and these snapshots need it: {names}"))
        });
        Ok(estates.into_values().flat_map(|it| it.harm).map(|it| it.problem).chain(of_contents).collect())
    };
    spawn_blocking(search).await?
}

async fn open_pools(dir: &Path) -> Result<(SharedStore, SharedStore)> {
    let pools = ClusterConfig::load(dir)?.pools();
    Ok(spawn_blocking(move || silence::open(&pools, Then::GiveUp)).await??)
}

#[derive(Default)]
struct LostBlocks {
    /// The objects that each file lacks.
    lacks: BTreeMap<(RankId, Ino), BTreeSet<String>>,
    flaws: Flaws,
    /// By their files, which are deleted or truncated. Only a snapshot can need these.
    of_dead_chunks: BTreeMap<Ino, Flaws>,
}

fn find_lost_blocks(scan: &Scan, data: &SharedStore, scope: Scope, look: Look) -> Result<LostBlocks> {
    scan.announce("blocks", scan.inode_pieces().len());
    let found = Mutex::new(LostBlocks::default());
    // Each has many whole blocks in memory, so they are as many as the ranks and not as the cores.
    let readers = scan.cut().ranks.iter().map(|_| Mutex::new(())).collect_vec();
    scan.inode_pieces().into_par_iter().with_max_len(1).try_for_each(|piece| {
        let (mut in_use, mut blocks) = (BTreeMap::<RankId, BlocksInUse>::new(), Vec::new());
        scan.read(piece, |_, rows| {
            rows.visit(|rank, key, value| {
                let used = in_use.entry(rank).or_default().see(key, value);
                let is_dead = used.is_none();
                if let Some((ino, parts)) =
                    used.or_else(|| blocks_named(key, value)).filter(|_| scope.has(rank))
                {
                    blocks.extend(parts.into_iter().map(|part| ((rank, ino, is_dead), Needed::block(part))));
                }
            })
        })?;
        for batch in blocks.chunks(LOOKS_AT_ONCE) {
            let _reader = readers[piece % readers.len()].lock();
            for ((rank, ino, is_dead), needed, lost) in
                scan.block_on(find_lost(data, look, batch.iter().cloned()))?
            {
                let LostBlocks { lacks, flaws, of_dead_chunks } = &mut *found.lock();
                if !is_dead && needed.uses_any_of(&lost) {
                    lacks.entry((rank, ino)).or_default().insert(needed.object.clone());
                }
                let flaws = if is_dead { of_dead_chunks.entry(ino).or_default() } else { flaws };
                flaws.insert(needed.object, lost);
            }
        }
        anyhow::Ok(())
    })?;
    Ok(found.into_inner())
}

/// Most such blocks were merely freed during the first scan. For any other it is worth reading each snapshot.
fn still_named(scan: &Scan, mut lost: BTreeMap<Ino, Flaws>) -> Result<Flaws> {
    let mut named = Flaws::new();
    for piece in lost.keys().map(|&ino| scan.piece_of(ino)).dedup().collect_vec() {
        scan.read(piece, |_, rows| {
            rows.visit(|_, key, value| {
                if let Some((ino, parts)) = blocks_named(key, value)
                    && let Some(flaws) = lost.get_mut(&ino)
                {
                    named.extend(parts.keys().filter_map(|block| flaws.remove_entry(&block.name.object())));
                }
            })
        })?;
    }
    Ok(named)
}

/// One of these blocks that the file needs now, by its rank's account.
async fn first_needed(
    client: &Client,
    (rank, ino): (RankId, Ino),
    blocks: &BTreeSet<String>,
) -> Result<Option<String>> {
    let (start, end) = (Key::Inode(ino).encode(), Table::Inodes.end_of(ino.0));
    let (mut cursor, mut in_use) = (Some(Bytes::copy_from_slice(&start)), BlocksInUse::default());
    while let Some(from) = cursor.filter(|from| from[..] < end[..]) {
        let rows;
        (rows, cursor) = read_page(client, rank, from).await?;
        let rows = rows.iter().filter(|(key, _)| key[..] < end[..]);
        let mut needed = rows
            .flat_map(|(key, value)| in_use.see(key, value))
            .flat_map(|(_, parts)| parts)
            .map(|(it, _)| it.name.object());
        if let found @ Some(_) = needed.find(|name| blocks.contains(name)) {
            return Ok(found);
        }
    }
    Ok(None)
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

/// With `only`, facts about other inodes are dropped.
async fn pass(client: &Client, scope: Scope, only: Option<BTreeSet<Ino>>) -> Result<(Totals, Vec<Damage>)> {
    with_scan(client, Unapplied::Leave, move |scan| audit(scan, scope, only.as_ref())).await
}

/// What other pieces say of an inode, by its names above all, is joined to what its own piece says.
fn audit(scan: &Scan, scope: Scope, only: Option<&BTreeSet<Ino>>) -> Result<(Totals, Vec<Damage>)> {
    let is_wanted = |(ino, _): &(Ino, Fact)| only.is_none_or(|only| only.contains(ino));
    let each_fact =
        |piece: Piece, see_row: &mut dyn FnMut(&[u8], &[u8]), visit: &mut dyn FnMut((Ino, Fact))| {
            scan.read(piece, |_, rows| {
                rows.visit(|rank, key, value| {
                    see_row(key, value);
                    facts_of(rank, key, value).filter(is_wanted).for_each(&mut *visit)
                })
            })
        };
    let is_home = |piece: Piece, (ino, _): &(Ino, Fact)| {
        scan.inode_pieces().contains(&piece) && scan.piece_of(*ino) == piece
    };
    // Pieces of inodes have such facts too: a directory's row speaks of its parent.
    let each_to_join =
        |piece: Piece, see_row: &mut dyn FnMut(&[u8], &[u8]), visit: &mut dyn FnMut((Ino, Fact))| {
            each_fact(piece, see_row, &mut |fact| {
                if !is_home(piece, &fact) {
                    visit(fact);
                }
            })
        };
    let pieces = scan.other_pieces().chain(scan.inode_pieces()).collect_vec();
    scan.announce("names", pieces.len());
    let marked = Mutex::new(MarkedDirectories::default());
    let measure = |piece| {
        let mut found = MarkedDirectories::default();
        let reach = scan.reach(|count| {
            let see_row = &mut |key: &[u8], value: &[u8]| found.see(key, value);
            each_to_join(piece, see_row, &mut |fact| {
                count(fact.0, serialized_size(&fact).unwrap_or_default())
            })
        });
        marked.lock().merge(found);
        reach
    };
    let sources: Vec<_> = pieces
        .into_par_iter()
        .with_max_len(1)
        .map(|piece| Ok((piece, measure(piece)?)))
        .collect::<Result<_>>()?;
    let targets = match only {
        Some(only) => only.iter().map(|&ino| scan.piece_of(ino)).dedup().collect_vec(),
        None => scan.inode_pieces().collect(),
    };
    let cut = scan.cut();
    let transactions =
        cut.transactions.iter().flat_map(|&(rank, txn)| facts_of(rank, &Key::Transaction(txn).encode(), &[]));
    let transactions = transactions.filter(is_wanted).collect_vec();
    let sealed = marked.into_inner().sealed();
    let whole = Mutex::new(Audit::new(&cut.map, &sealed));
    scan.join(
        &sources,
        &targets,
        |piece, buckets| {
            each_to_join(piece, &mut |_, _| {}, &mut |fact| {
                if let Some(bytes) = buckets.of(fact.0) {
                    postcard::to_io(&fact, bytes).expect("every fact can be encoded");
                }
            })
        },
        |piece, gathered| {
            let mut facts = transactions.iter().filter(|fact| is_home(piece, fact)).cloned().collect_vec();
            each_fact(piece, &mut |_, _| {}, &mut |fact| {
                facts.extend(is_home(piece, &fact).then_some(fact))
            })?;
            let joined = || gathered.iter().flat_map(|bytes| decode_facts(bytes));
            let in_scope: Option<FxHashSet<_>> = scope.0.map(|rank| {
                let own = facts.iter().cloned().chain(joined()).filter(|(_, fact)| fact.rank == rank);
                own.map(|(ino, _)| ino).chain([Ino::ROOT]).collect()
            });
            let is_in_scope = |(ino, _): &(Ino, Fact)| in_scope.as_ref().is_none_or(|it| it.contains(ino));
            let mut part = Audit::new(&cut.map, &sealed);
            part.judge(facts.into_iter().chain(joined()).filter(is_in_scope));
            whole.lock().merge(part);
            Ok(())
        },
    )?;
    let whole = whole.into_inner();
    Ok((whole.totals, whole.finish()))
}

fn decode_facts(mut bytes: &[u8]) -> impl Iterator<Item = (Ino, Fact)> {
    std::iter::from_fn(move || {
        let fact;
        (fact, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(fact)
    })
}
