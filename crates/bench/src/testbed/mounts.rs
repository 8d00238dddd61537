//! FUSE mounts that a testbed makes, and mounts that somebody else made.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rankfs_proto::RankId;
use rankfs_testbed::send_signal;
use rustix::process::Signal;

use super::{Process, RankState, Testbed};
use crate::{layout::Layout, session::Access};

const EXIT_PATIENCE: Duration = Duration::from_secs(5);

/// They are unmounted when this is dropped.
#[derive(Default)]
pub struct Mounts {
    points: Vec<PathBuf>,
    pids: Vec<u32>,
}

impl Mounts {
    /// `command` must return once it has mounted the path that is added to it.
    pub fn make(scratch: &Path, count: u16, command: impl Fn() -> Result<Command>) -> Result<Mounts> {
        let mut mounts = Mounts::default();
        for number in 0..count {
            let (point, log) = (scratch.join(format!("mount{number}")), scratch.join("mount.log"));
            fs::create_dir(&point)?;
            let mut command = command()?;
            command.arg(&point).process_group(0).stdout(Stdio::null()).stderr(fs::File::create(&log)?);
            let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
            ensure!(status.success(), "cannot mount: {}", fs::read_to_string(&log)?);
            mounts.pids.extend(daemon_of(&point));
            mounts.points.push(point);
        }
        Ok(mounts)
    }

    /// None if there are no mounts.
    pub fn access(&self) -> Option<Access> {
        (!self.points.is_empty()).then(|| Access::Mounts(self.points.clone()))
    }

    pub fn first(&self) -> &Path {
        &self.points[0]
    }

    pub fn processes(&self) -> impl Iterator<Item = Process> {
        self.pids.iter().map(|&pid| Process::local("mount", pid))
    }
}

impl Drop for Mounts {
    fn drop(&mut self) {
        for point in &self.points {
            _ = rankfs_mount::unmount(point);
        }
        let (began, daemons) = (Instant::now(), || self.points.iter().filter_map(|point| daemon_of(point)));
        while daemons().next().is_some() && began.elapsed() < EXIT_PATIENCE {
            thread::sleep(Duration::from_millis(50));
        }
        // It would wait for ever to say goodbye to servers that are about to be stopped.
        daemons().for_each(|pid| _ = send_signal(pid, Signal::KILL));
    }
}

/// The process that has this mount point, which only we know of, among its arguments.
fn daemon_of(point: &Path) -> Option<u32> {
    let point = point.to_str()?;
    let mut processes = procfs::process::all_processes().ok()?.flatten();
    let daemon = processes
        .find(|process| process.cmdline().is_ok_and(|words| words.iter().any(|word| word == point)))?;
    daemon.pid.try_into().ok()
}

/// A file system of which nothing is known but its mount points.
pub struct Foreign(pub Vec<PathBuf>);

impl Testbed for Foreign {
    fn access(&self) -> Access {
        Access::Mounts(self.0.clone())
    }

    fn describe(&self) -> String {
        format!("the file system at {}", self.0[0].display())
    }

    fn pin(&mut self, _: Layout) -> Result<()> {
        Ok(())
    }

    fn ranks(&mut self) -> Result<Vec<RankState>> {
        Ok(Vec::new())
    }

    fn processes(&mut self) -> Result<Vec<Process>> {
        Ok(Vec::new())
    }

    fn evictions(&mut self) -> Result<u64> {
        Ok(0)
    }

    fn restart_missing(&mut self) -> Result<()> {
        Ok(())
    }

    fn standbys_ready(&mut self) -> Result<bool> {
        Ok(true)
    }

    fn hand_over(&mut self, _: RankId) -> Result<()> {
        bail!("a mount's servers are out of reach")
    }
}
