//! The differential test: several users make random system calls, each on one of several mounts and on a local disk,
//! while directories move between ranks and servers are killed. The local disk is the model, so no rule of POSIX
//! is written down here. It knows rankfs only by its command line.
//!
//! `choose` draws the next step, `call` makes it on one side, and `compare` judges the two answers. `pair` holds both
//! sides and keeps to close-to-open. Whatever else may differ is in `tolerated`, and in `docs/compatibility.md`.
//! `atimes` compares times of access at the end, and `jobs` working directories and binds on a busy mount.

mod atimes;
mod call;
mod choose;
mod cluster;
mod compare;
mod jobs;
mod pair;
mod tolerated;
mod users;
mod written;

use std::{fmt, fs, os::unix::fs::PermissionsExt, path::PathBuf, sync::mpsc, thread};

use anyhow::{Context, Result, ensure};

use crate::{
    choose::Chooser,
    cluster::{Cluster, Fault},
    pair::Pair,
};
pub use crate::{cluster::Faults, pair::Tally};

/// A wrong change may return the right answer, so the whole tree is compared this often, and at the end.
const STEPS_PER_AUDIT: u64 = 2000;

/// Makes random system calls on mounts of a new cluster and on a local disk, and compares every result. Needs root.
#[derive(clap::Parser)]
pub struct Options {
    /// The rankfs command to test
    pub binary: PathBuf,
    /// Decides the calls and faults, though not the moment at which a fault strikes
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 10_000)]
    pub steps: u64,
    /// Where to keep the local tree. Its file system is the model, and should be ext4 with relatime
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    pub disk: PathBuf,
    /// Where to keep the cluster and its store, which is much faster in memory
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    pub scratch: PathBuf,
    /// Also hand each mount to a new process once a second
    #[arg(long)]
    pub replace: bool,
}

pub struct Report {
    pub tally: Tally,
    pub faults: Faults,
    pub moved_atimes: usize,
    /// How many directories were moved under jobs, and how many had binds inside.
    pub under_jobs: (usize, usize),
}

/// Fails at the first difference, with that step and its history.
pub fn run(options: &Options) -> Result<Report> {
    ensure!(rustix::process::geteuid().is_root(), "only root can act as several users");
    let (disk, scratch) = (tempfile::tempdir_in(&options.disk)?, tempfile::tempdir_in(&options.scratch)?);
    let local = disk.path().to_owned();
    let mut cluster = Cluster::start(&options.binary, scratch.path())?;
    for top in [&local, &cluster.mounts()[0]] {
        fs::set_permissions(top, fs::Permissions::from_mode(0o777))?;
    }
    let mut pair = Pair::new(&local, cluster.mounts())?;
    let mut chooser = Chooser::new(options.seed, local.clone());

    // Faults strike while the calls go on, which wait only if the next fault is due before the last has begun.
    let (faults, due) = mpsc::sync_channel(1);
    let faults = thread::scope(|scope| {
        let striker = scope.spawn(|| cluster.suffer(due));
        let (goes_on, end) = mpsc::channel::<()>();
        let replacer = options.replace.then(|| scope.spawn(|| cluster.replace_mounts_until(end)));
        let compared = take_steps(options.steps, &mut chooser, &mut pair, faults);
        drop(goes_on);
        let mut faults = striker.join().expect("the thread for faults does not panic")?;
        faults.replacements = replacer.map_or(0, |it| it.join().expect("nor does this one"));
        compared.with_context(|| format!("seed {} found a difference", options.seed)).map(|()| faults)
    })?;
    let tally = pair.finish();
    let mounts = [cluster.mount("relatime")?, cluster.mount("relatime")?];
    let moved_atimes = atimes::compare(options.seed, &local, &mounts)?;
    let under_jobs = jobs::compare(options.seed, &local, &mounts)?;
    cluster.check()?;
    Ok(Report { tally, faults, moved_atimes, under_jobs })
}

fn take_steps(
    steps: u64,
    chooser: &mut Chooser,
    pair: &mut Pair,
    faults: mpsc::SyncSender<Fault>,
) -> Result<()> {
    for number in 1..=steps {
        if let Some(fault) = chooser.fault(number) {
            faults.send(fault)?;
        }
        pair.take(chooser.step(pair))?;
        if number % STEPS_PER_AUDIT == 0 || number == steps {
            chooser.audit().into_iter().try_for_each(|step| pair.take(step))?;
        }
    }
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (call, outcomes) in &self.tally.outcomes {
            let outcomes: Vec<_> =
                outcomes.iter().map(|(outcome, count)| format!("{count} {outcome}")).collect();
            writeln!(out, "{call:14}{}", outcomes.join(", "))?;
        }
        for (difference, count) in &self.tally.tolerated {
            writeln!(out, "Tolerated {count} times: {difference}")?;
        }
        let (holes, atimes) = (self.tally.holes, self.moved_atimes);
        writeln!(out, "Both sides had {holes} holes, and moved {atimes} times of access.")?;
        let (moved, bound) = self.under_jobs;
        writeln!(out, "Both moved {moved} directories under jobs, with {bound} binds.")?;
        let calls: u64 = self.tally.outcomes.values().flat_map(|outcomes| outcomes.values()).sum();
        let Faults { moves, takeovers, replacements } = self.faults;
        writeln!(
            out,
            "{calls} calls agreed, through {moves} moves, {takeovers} takeovers and {replacements} replacements."
        )
    }
}
