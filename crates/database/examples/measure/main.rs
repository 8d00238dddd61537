//! Measures the database by itself, with rows shaped like a rank's and every answer checked.
//!
//! `cargo run --release -p rankfs-database --example measure -- --help`

mod churn;
mod driver;
mod files;
mod lookup;
mod replay;

use std::{path::PathBuf, sync::Arc};

use clap::{Parser, Subcommand};
use rankfs_store::{MemoryStore, StoreConfig};

/// As in the servers.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// Use the Ceph cluster that this `ceph.conf` describes, and not memory. `rankfs up --store rados` starts one.
    #[arg(long)]
    ceph: Option<PathBuf>,
    #[arg(long, default_value = "rankfs-metadata")]
    pool: String,
    /// Use this directory, and not memory.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// A rank that does not exist in that store, except for `--reuse`.
    #[arg(long, default_value_t = 999)]
    rank: u16,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Subcommand)]
enum Scenario {
    /// Creates and unlinks with a standby tailing, and then a warm takeover.
    Churn(churn::Options),
    /// A cold takeover of a long journal.
    Replay(replay::Options),
    /// A bulk load, a cold takeover, and skewed look-ups.
    Lookup(lookup::Options),
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let store = match (arguments.ceph, arguments.dir) {
        (Some(conf), _) => StoreConfig::rados(conf, &arguments.pool).open_metadata()?,
        (None, Some(dir)) => StoreConfig::Local { dir }.open_metadata()?,
        (None, None) => Arc::new(MemoryStore::new()),
    };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let site = driver::Site { store, rank: arguments.rank, runtime: runtime.handle().clone() };
    match arguments.scenario {
        Scenario::Churn(options) => churn::run(&site, options, arguments.seed),
        Scenario::Replay(options) => replay::run(&site, options),
        Scenario::Lookup(options) => lookup::run(&site, options, arguments.seed),
    }
    Ok(())
}
