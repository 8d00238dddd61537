//! A cluster with its mounts, and the faults that it suffers.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::mpsc::{Receiver, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

pub const RANKS: usize = 3;
pub const MOUNTS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(120);

pub enum Fault {
    Move { directory: String, rank: usize },
    KillHolder { rank: usize },
}

#[derive(Default)]
pub struct Faults {
    pub moves: u64,
    pub takeovers: u64,
    pub replacements: u64,
}

pub struct Cluster {
    binary: PathBuf,
    dir: PathBuf,
    mounts: Vec<PathBuf>,
}

impl Cluster {
    pub fn start(binary: &Path, scratch: &Path) -> Result<Cluster> {
        let mut cluster = Cluster { binary: binary.into(), dir: scratch.join("cluster"), mounts: Vec::new() };
        cluster.start_missing()?;
        for _ in 0..MOUNTS {
            // A local disk moves a time of access at a read, and a mount at the `open`. See `atimes`.
            cluster.mount("suid,noatime")?;
        }
        Ok(cluster)
    }

    /// Adds a mount.
    pub fn mount(&mut self, options: &str) -> Result<PathBuf> {
        let path = self.dir.with_file_name(format!("mount{}", self.mounts.len()));
        fs::create_dir(&path)?;
        self.rankfs(&["mount", "-o", options, &path.to_string_lossy()])?;
        self.mounts.push(path.clone());
        Ok(path)
    }

    pub fn mounts(&self) -> &[PathBuf] {
        &self.mounts
    }

    pub fn suffer(&self, due: Receiver<Fault>) -> Result<Faults> {
        let mut faults = Faults::default();
        for fault in due {
            match fault {
                // The directory may have been renamed or removed since it was chosen.
                Fault::Move { directory, rank } => {
                    let pinned = self.rankfs(&["pin", &format!("/{directory}"), &rank.to_string()]);
                    faults.moves += u64::from(pinned.is_ok());
                }
                Fault::KillHolder { rank } => {
                    self.kill_holder(rank)?;
                    self.start_missing()?;
                    faults.takeovers += 1;
                }
            }
        }
        Ok(faults)
    }

    /// Returns how often it has succeeded. A mount may refuse while a rank is being taken over.
    pub fn replace_mounts_until(&self, end: Receiver<()>) -> u64 {
        let mut replaced = 0;
        for mount in self.mounts.iter().cycle() {
            if end.recv_timeout(Duration::from_secs(1) / MOUNTS as u32) != Err(RecvTimeoutError::Timeout) {
                break;
            }
            replaced += u64::from(self.rankfs(&["mount", "--replace", &mount.to_string_lossy()]).is_ok());
        }
        replaced
    }

    /// What the calls cannot show: damage to the stored namespace, and a panic that a takeover hid.
    pub fn check(&self) -> Result<()> {
        for log in fs::read_dir(self.dir.join("logs"))? {
            let log = fs::read_to_string(log?.path())?;
            let panic: Vec<_> =
                log.lines().skip_while(|line| !line.contains("panicked at")).take(5).collect();
            ensure!(panic.is_empty(), "{}", panic.join("\n"));
        }
        self.rankfs(&["check"]).map(drop)
    }

    /// Returns once the rank has another, and the victim is so far gone that `up` will start it again.
    fn kill_holder(&self, rank: usize) -> Result<()> {
        let holder = || -> Result<Option<Pid>> {
            let status: serde_json::Value = serde_json::from_str(&self.rankfs(&["status", "--json"])?)?;
            Ok(status["ranks"][rank]["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32)))
        };
        let (victim, start) = (holder()?.context("a rank has no holder")?, Instant::now());
        kill_process(victim, Signal::KILL)?;
        let count = |what| fs::read_dir(format!("/proc/{victim}/{what}")).map_or(0, Iterator::count);
        while count("task") > 1 || count("fd") > 0 || holder()?.is_none_or(|holder| holder == victim) {
            ensure!(start.elapsed() < PATIENCE, "nobody has taken rank {rank} over");
            thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    fn start_missing(&self) -> Result<()> {
        self.rankfs(&["up", "--ranks", &RANKS.to_string(), "--standbys", "2"]).map(drop)
    }

    fn rankfs(&self, words: &[&str]) -> Result<String> {
        let output = Command::new(&self.binary).args(words).env("RANKFS_CLUSTER", &self.dir).output();
        let output = output.with_context(|| format!("cannot run {}", self.binary.display()))?;
        let [out, errors] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        ensure!(output.status.success(), "`rankfs {}` failed: {out}{errors}", words.join(" "));
        Ok(out.into_owned())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for mount in &self.mounts {
            _ = Command::new("fusermount3").arg("-uz").arg(mount).status();
        }
        _ = self.rankfs(&["down"]);
    }
}
