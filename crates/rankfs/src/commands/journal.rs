//! `rankfs journal`: reads what a rank has stored, without any daemon.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rankfs_admin::output::say;
use rankfs_database::{
    Failure,
    inspect::{Consent, Inspector, Record},
};
use rankfs_monitor::backup::stored_map;
use rankfs_namespace::rows::Key;
use rankfs_net::ClusterConfig;
use rankfs_proto::{RankId, control::Service};
use rankfs_rank::{Edit, Ledger, discard_deposits};
use rankfs_store::SharedStore;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Print the records that a takeover would replay
    Inspect { rank: RankId },
    /// Read a rank's checkpoint, tables and journal, and check every checksum; non-zero on any damage
    Verify {
        /// [default: every rank]
        rank: Option<RankId>,
    },
    /// Give up a journal's last append, which is damaged and cannot be restored, so that the rank can start
    AbandonTail {
        rank: RankId,
        // Off by default, and the command does nothing without it. It lets a rank with a damaged journal start, so
        // there is no gain to measure. It is off because it breaks the promise of a safe reply. Turn it on only
        // when the store cannot repair the object. See journal 55.
        /// Accept that changes which clients were told are safe may be lost
        #[arg(long)]
        lose_safe_changes: bool,
        // Off by default. It lets that rank start however much of the end is damaged, so there is no gain to
        // measure. It is off because many safe changes can then go at once. Turn it on when the refusal has said
        // how much that is, and you accept it. See journal bug-E7.
        /// Go on even if the damaged end may be more than one append
        #[arg(long)]
        any_length: bool,
    },
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let store = ClusterConfig::load(dir)?.pools().open_metadata()?;
    rankfs_monitor::backup::refuse_later_level(&store).await.map_err(anyhow::Error::msg)?;
    // A retired rank's heir deletes its journal.
    let map = stored_map(&store).await.unwrap_or_default();
    let has_retired = |rank| map.service(rank).is_some_and(Service::is_retired);
    match args {
        Args::Inspect { rank } | Args::Verify { rank: Some(rank) } if has_retired(rank) => {
            say(format_args!("rank {rank} has retired. `rankfs check` reads its parts of snapshots"))
        }
        Args::Inspect { rank } => inspect(store, rank).await,
        Args::Verify { rank: Some(rank) } => verify(&store, rank..=rank).await,
        Args::Verify { rank: None } => {
            verify(&store, Inspector::ranks(&store).await?.into_iter().filter(|&it| !has_retired(it))).await
        }
        Args::AbandonTail { rank, lose_safe_changes, any_length } => {
            ensure!(
                lose_safe_changes,
                "this may lose changes that were called safe. Try `ceph pg repair` first; to go on, add --lose-safe-changes"
            );
            abandon_tail(store, rank, if any_length { Consent::AnyLength } else { Consent::OneAppend }).await
        }
    }
}

async fn open(store: SharedStore, rank: RankId) -> Result<Inspector> {
    Inspector::open_unless_lost(store, rank).await?.context("that rank has stored nothing")
}

async fn abandon_tail(store: SharedStore, rank: RankId, consent: Consent) -> Result<()> {
    let inspector = open(store.clone(), rank).await?;
    let discard = discard_deposits(store, rank, inspector.summary().epoch);
    let abandoned = inspector.abandon_tail::<Edit>(consent, discard).await;
    let bytes =
        abandoned.context("nothing was abandoned")?.context("that journal has no damaged tail left")?;
    say(format_args!(
        "The next holder will cut {bytes} bytes, and evict every client. Run `rankfs rank fail {rank}`, then `rankfs check`, and mount again."
    ))
}

async fn inspect(store: SharedStore, rank: RankId) -> Result<()> {
    let inspector = open(store, rank).await?;
    let summary = inspector.summary();
    say(format_args!("rank {rank}, epoch {}, checkpoint at record {}", summary.epoch, summary.checkpoint))?;
    let mut printed = Ok(());
    let print = |record| {
        if printed.is_ok() {
            printed = print_record(record);
        }
    };
    let end = inspector.journal(print).await;
    printed?;
    let end = end?;
    say(format_args!("ends at byte {} of {}, before {} torn bytes", end.offset, end.object, end.torn_bytes))
}

fn print_record(record: Record<Edit>) -> Result<()> {
    say(format_args!("record {} of epoch {}", record.seq, record.epoch))?;
    for (raw, value) in &record.rows {
        let key = Key::decode(raw).map_or_else(|| format!("{raw:x?}"), |key| format!("{key:?}"));
        match value {
            Some(value) => say(format_args!("  put {key}, {} bytes", value.len()))?,
            None => say(format_args!("  delete {key}"))?,
        }
    }
    record.edits.iter().try_for_each(|edit| say(format_args!("  edit {edit:?}")))
}

async fn verify(store: &SharedStore, ranks: impl Iterator<Item = RankId>) -> Result<()> {
    let opened = ranks
        .map(async |rank| Some((rank, Inspector::open_unless_lost(store.clone(), rank).await.transpose()?)));
    let opened: Vec<_> = join_all(opened).await.into_iter().flatten().collect();
    ensure!(!opened.is_empty(), "there is no such rank in the store");
    let mut sound = true;
    for (rank, inspector) in opened {
        let verdict = async { read_everything(&inspector?).await }.await;
        sound &= verdict.is_ok();
        say(format_args!("rank {rank}: {}", verdict.unwrap_or_else(|failure| failure.to_string())))?;
    }
    ensure!(
        sound,
        "not all is sound; if an object is missing from a running rank, a checkpoint may have overtaken this"
    );
    Ok(())
}

async fn read_everything(inspector: &Inspector) -> Result<String, Failure> {
    let (mut rows, mut records) = (0u64, 0u64);
    inspector.ledger::<Ledger>().await?;
    // Before the tables, because a running holder trims it soonest.
    let end = inspector.journal::<Edit>(|_| records += 1).await?;
    inspector.tables(|_, _| rows += 1).await?;
    Ok(format!("sound: {rows} rows in tables, {records} records to replay, {} torn bytes", end.torn_bytes))
}
