//! The scenarios. Each is a short script for the conductor, and names its own sizes.

mod archive;
mod balance;
mod big_directory;
mod command;
mod dead_clients;
mod deaths;
mod double_failure;
mod failover;
mod handover;
mod hot_file;
mod hot_spots;
mod imports;
mod kestrel;
mod locks;
mod long_journal;
mod machines;
mod mdtest;
mod overload;
mod pipeline;
mod programs;
mod random_io;
mod saturation;
mod sealing;
mod silent;
mod slow_store;
mod small_files;
mod storm;
mod streams;
mod trees;
mod workflow;
mod worst_day;

use std::path::Path;

use anyhow::Result;
use clap::ValueEnum;

pub use self::{deaths::Dying, machines::Silenced};
use super::{
    conductor::{Conductor, conduct},
    options::{Options, Target},
    report::Record,
    testbed::Shape,
};

#[derive(Clone, Copy, ValueEnum)]
pub enum Scenario {
    /// Through mounts: a driver hands tasks to other nodes, which start Python from a shared tree and write outputs
    Workflow,
    /// Through mounts: unpack, read, start, hard-link and delete a real software tree
    Programs,
    /// Through mounts, beside the local disk: software trees, task directories, conda and a workflow, each at two sizes
    Trees,
    /// Through mounts, beside the local disk: writing, reading and querying one file, at two sizes
    Streams,
    /// Through mounts, beside the local disk: SQLite, a contended lock, arrays under locks and a shared log, each at two sizes
    Locks,
    /// Through mounts: pages of a large file are written at random, each with fsync, and then read at random
    RandomIo,
    /// Through mounts: time a program of your own, named after --. It is given a stage and a directory on each mount
    Command,
    /// Genomics jobs: stage by link, work, poll for another node's output, publish, sweep
    Pipeline,
    /// Create, stat and unlink: two easy cases, two in which another client removes, and one across ranks
    Mdtest,
    /// The pipeline, while the busiest rank and rank 0 are killed in turn, 20 times
    Failover,
    /// The pipeline, while a holder stops and closes no socket
    Silent,
    /// 6,000 clients with 2,000 capabilities each reconnect to one rank
    Storm,
    /// 1% of 1,000 clients die with the server
    DeadClients,
    /// A cold standby replays a journal of 4 GiB
    LongJournal,
    /// The highest write rate, with a peer down and the store slowed; then a cold standby replays
    SlowStore,
    /// Two ranks fail amid 400 half-committed renames, and one deposed server keeps coming back
    DoubleFailure,
    /// The pipeline, while ranks are moved to standbys on purpose
    Handover,
    /// storm, dead-clients, long-journal and double-failure at once
    WorstDay,
    /// One rank's highest rates of safe changes and reads; then 30 minutes of overload depose nobody
    Saturation,
    /// Greedy clients join those that already keep one rank busy: its goodput, and their shares
    Overload,
    /// 1,000 clients on 16 ranks link and unlink one file
    HotFile,
    /// 16 ranks, 16 standbys and 12,000 clients at 250,000 requests a second, then a kill
    Kestrel,
    /// The load of kestrel, with shared directories, while the machines that --dying names die at once
    Deaths,
    /// The load of deaths on 4 ranks in 3 racks, while each kind of machine and each rack falls silent, 20 times
    Machines,
    /// Thousands of clients start one Python environment while it is upgraded
    Imports,
    /// Skewed and cold reads over 112 million imported files in one rank, and what a file costs
    Archive,
    /// A directory of 10 million entries is filled, listed, moved and emptied beside other clients
    BigDirectory,
    /// Jobs that all start on one rank and are left to the balancer, against the same pinned by hand
    Balance,
    /// A steady load with no pins, 30% of which moves to one file and then to one subtree
    HotSpots,
    /// 10 million small files are written and read, and nine in ten deleted: what they take in the store
    SmallFiles,
    /// As many small files as one rank will take, beside other clients and through takeovers, the last one cold
    Flood,
}

type Script = fn(&mut Conductor) -> Result<()>;

impl Scenario {
    pub fn run(self, options: &Options, cluster: Option<&Path>) -> Result<Record> {
        let ranks = |usual| options.ranks.unwrap_or(usual);
        let warm = |usual| Shape::with_standbys(ranks(usual));
        let cold = |usual| Shape { ranks: ranks(usual), standbys: 0, racks: 0, hold_checkpoints: true };
        let (shape, script): (Shape, Script) = match self {
            Scenario::Workflow => (warm(4), workflow::run),
            Scenario::Programs => (warm(4), programs::run),
            Scenario::Trees => (warm(4), trees::run),
            Scenario::Streams => (warm(1), streams::run),
            Scenario::Locks => (warm(1), locks::run),
            Scenario::RandomIo => (warm(1), random_io::run),
            Scenario::Command => (warm(4), command::run),
            Scenario::Pipeline => (warm(4), pipeline::run),
            Scenario::Mdtest => (warm(2), mdtest::run),
            Scenario::Failover => (warm(4), failover::run),
            Scenario::Silent => (warm(4), silent::run),
            Scenario::Storm => (warm(2), storm::run),
            Scenario::DeadClients => (warm(4), dead_clients::run),
            Scenario::LongJournal => (cold(2), long_journal::run),
            // With no third server left the monitors would doubt their own hearing, while the standbys warm up.
            Scenario::SlowStore => (Shape { standbys: 0, ..warm(3) }, slow_store::run),
            Scenario::DoubleFailure => (warm(4), double_failure::run),
            Scenario::Handover => (warm(4), handover::run),
            Scenario::WorstDay => (cold(4), worst_day::run),
            Scenario::Saturation => (warm(1), saturation::run),
            Scenario::Overload => (warm(1), overload::run),
            Scenario::HotFile => (warm(16), hot_file::run),
            Scenario::Kestrel => (warm(16), kestrel::run),
            Scenario::Deaths => (warm(16), deaths::run),
            Scenario::Machines => (Shape { racks: machines::RACKS, ..warm(4) }, machines::run),
            Scenario::Imports => (warm(1), imports::run),
            Scenario::Archive => (warm(1), archive::run),
            Scenario::BigDirectory => (warm(2), big_directory::run),
            Scenario::HotSpots => (warm(4), hot_spots::run),
            Scenario::Balance => (warm(4), balance::run),
            Scenario::SmallFiles => (Shape { standbys: 1, ..warm(2) }, small_files::run),
            Scenario::Flood => (warm(3), small_files::flood),
        };
        let usual_files = matches!(self, Scenario::Archive).then(|| options.scaled(archive::FILES));
        let needs_mounts = matches!(
            self,
            Scenario::Workflow
                | Scenario::Programs
                | Scenario::Trees
                | Scenario::Streams
                | Scenario::Locks
                | Scenario::RandomIo
                | Scenario::Command
        );
        let target = match &options.target {
            Target::Rankfs if needs_mounts => Target::RankfsMount,
            Target::Cephfs if needs_mounts => Target::CephFuse,
            target => target.clone(),
        };
        let options = &Options { target, files: options.files.or(usual_files), ..options.clone() };
        let name = self.to_possible_value().expect("no scenario is hidden");
        conduct(name.get_name(), options, shape, cluster, script)
    }
}
