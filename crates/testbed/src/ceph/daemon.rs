//! One Ceph process: its folder, starting it, finding it again and ending it.

use std::{
    env, fs,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Result, anyhow};
use rustix::process::{Pid, Signal, kill_process};

use super::LocalCeph;

pub struct Daemon<'a> {
    ceph: &'a LocalCeph,
    /// `mon`, `mgr`, `osd` or `mds`.
    kind: &'a str,
    id: String,
}

pub fn check_installed() -> Result<()> {
    let path = env::var_os("PATH").unwrap_or_default();
    let absent = |program: &&str| !env::split_paths(&path).any(|dir| dir.join(program).exists());
    match ["ceph-mon", "ceph-mgr", "ceph-osd", "ceph-authtool"].into_iter().find(absent) {
        None => Ok(()),
        Some(program) => Err(anyhow!(
            "a local Ceph cluster needs {program}: apt-get install --no-install-recommends ceph-mon ceph-mgr ceph-osd ceph-common"
        )),
    }
}

impl LocalCeph {
    /// Runs one of Ceph's programs to its end, or until it has moved to the background.
    pub(super) fn run(&self, program: &str, arguments: &[&str]) -> Result<()> {
        let log_path = self.dir.join(format!("log/{program}.out"));
        let log = fs::File::options().create(true).append(true).open(&log_path)?;
        let status = Command::new(program)
            .args(arguments)
            .env("CEPH_CONF", self.conf_path())
            .env_remove("CEPH_ARGS")
            // Debian 13's Ceph looks for its classes under a relative path, which is right only from here.
            .current_dir("/")
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .status()
            .map_err(|error| anyhow!("cannot run {program} ({error}): install it"))?;
        if status.success() {
            return Ok(());
        }
        let output = String::from_utf8_lossy(&fs::read(&log_path)?).into_owned();
        let last_line = output.lines().rfind(|line| !line.trim().is_empty()).unwrap_or_default();
        Err(anyhow!("{program} failed ({status}): {last_line}; see {}", log_path.display()))
    }
}

impl<'a> Daemon<'a> {
    pub fn new(ceph: &'a LocalCeph, kind: &'a str, id: impl ToString) -> Self {
        Self { ceph, kind, id: id.to_string() }
    }

    /// Every daemon that has a folder, running or not.
    pub fn all(ceph: &'a LocalCeph) -> Vec<Self> {
        let folders = fs::read_dir(&ceph.dir).into_iter().flatten().flatten();
        let daemon = |folder: fs::DirEntry| {
            let name = folder.file_name().into_string().ok()?;
            let (kind, id) = name.split_once('.')?;
            let kind = ["mon", "mgr", "osd", "mds"].into_iter().find(|known| *known == kind)?;
            Some(Self::new(ceph, kind, id))
        };
        folders.filter_map(daemon).collect()
    }

    pub fn name(&self) -> String {
        format!("{}.{}", self.kind, self.id)
    }

    pub fn folder(&self) -> PathBuf {
        self.ceph.dir.join(self.name())
    }

    /// Runs `format` on an empty folder, unless it has run to its end before.
    pub fn format_once(&self, format: impl FnOnce() -> Result<()>) -> Result<()> {
        let (folder, mark) = (self.folder(), self.folder().join("formatted"));
        if !mark.exists() {
            if folder.exists() {
                fs::remove_dir_all(&folder)?;
            }
            fs::create_dir(&folder)?;
            format()?;
            // Without the mark, the next start would wipe the folder.
            fs::File::create(mark)?.sync_all()?;
            fs::File::open(folder)?.sync_all()?;
        }
        Ok(())
    }

    pub fn run(&self, arguments: &[&str]) -> Result<()> {
        let conf = self.ceph.conf_path();
        let identity = ["--conf", &conf.to_string_lossy(), "--id", &self.id];
        self.ceph.run(&format!("ceph-{}", self.kind), &[&identity, arguments].concat())
    }

    /// Does nothing if it is running.
    pub fn start(&self) -> Result<()> {
        if self.pid().is_none() {
            self.run(&[])?;
            self.ceph.wait_until(&format!("{} to start", self.name()), || Ok(self.pid().is_some()))?;
        }
        Ok(())
    }

    /// A pid file outlives its process, so the number counts only if its command line is this daemon's.
    pub fn pid(&self) -> Option<u32> {
        let pid_file = self.ceph.dir.join(format!("run/{}.pid", self.name()));
        let pid: u32 = fs::read_to_string(pid_file).ok()?.trim().parse().ok()?;
        let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        let [program, "--conf", conf, "--id", id, ..] = command.split('\0').collect::<Vec<_>>()[..] else {
            return None;
        };
        let same_cluster = fs::canonicalize(conf).ok()? == fs::canonicalize(self.ceph.conf_path()).ok()?;
        (same_cluster && program.ends_with(self.kind) && id == self.id).then_some(pid)
    }

    /// Ceph is built to survive SIGKILL, which also ends a stopped process and wastes no time.
    pub fn kill_all(daemons: &[Self]) -> Result<()> {
        let running: Vec<_> = daemons.iter().filter_map(|daemon| Some((daemon, daemon.pid()?))).collect();
        for pid in running.iter().filter_map(|(_, pid)| Pid::from_raw(*pid as i32)) {
            let _ = kill_process(pid, Signal::KILL);
        }
        running.iter().try_for_each(|(daemon, pid)| {
            daemon.ceph.wait_until(&format!("{} to end", daemon.name()), || Ok(has_ended(*pid)))
        })
    }
}

/// Its files stay locked until its last thread is gone, and nobody may ever reap it.
fn has_ended(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status"));
    status.map_or(true, |status| status.contains("State:\tZ") && status.contains("Threads:\t1\n"))
}
