//! One monitor's or server's process. A file records it, so that a later command can find it.

use std::{
    ffi::OsString,
    fs,
    io::Write,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use rustix::process::{Pid, Signal, kill_process};

use super::Launch;

/// Parts one mount's lines of a log from those of the next with its name.
const STARTING: &str = "starting again";
const LOG_LINES_SHOWN: usize = 5;
/// Becomes the command that follows once it is sent a line, and exits if its parent does so first. So no node outlives
/// its parent unrecorded, with a port that no later command could free.
const ONCE_RECORDED: [&str; 4] = ["/bin/sh", "-c", r#"read -r _ && exec "$@" < /dev/null"#, "sh"];

pub struct Node<'a> {
    pub dir: &'a Path,
    pub name: &'a str,
}

impl Node<'_> {
    pub fn log(&self) -> PathBuf {
        self.dir.join("logs").join(self.name).with_extension("log")
    }

    fn record(&self) -> PathBuf {
        self.dir.join("run").join(self.name).with_extension("pid")
    }

    pub fn start(&self, launch: &Launch, arguments: &[&str]) -> Result<()> {
        let mut words: Vec<OsString> =
            if launch.tied { Vec::new() } else { ONCE_RECORDED.map(Into::into).into() };
        words.extend(launch.place(self.name).prefix.into_iter().map(Into::into));
        words.extend([launch.binary.clone().into(), "--cluster".into(), self.dir.into()]);
        words.extend(arguments.iter().chain(launch.tied.then_some(&"--exit-with-stdin")).map(Into::into));
        let log = fs::File::options().create(true).append(true).open(self.log())?;
        let mut child = Command::new(&words[0])
            .args(&words[1..])
            .envs(launch.environment.iter().cloned())
            .current_dir(self.dir)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {}", words[0].display()))?;
        let pid = child.id();
        let recorded = fs::write(self.record(), format!("{pid}\n{}\n", birthmark(pid).unwrap_or_default()));
        let mut lifeline = child.stdin.take().filter(|_| recorded.is_ok());
        if let Some(mut gate) = lifeline.take_if(|_| !launch.tied) {
            // If it has died already, that shows as any other exit does.
            _ = gate.write_all(b"\n");
        }
        std::thread::spawn(move || (child.wait(), lifeline));
        Ok(recorded?)
    }

    /// None unless the process that was started still lives.
    pub fn pid(&self) -> Option<u32> {
        let record = fs::read_to_string(self.record()).ok()?;
        let (pid, mark) = record.trim_end().split_once('\n')?;
        let pid = pid.parse().ok()?;
        (birthmark(pid)? == mark).then_some(pid)
    }

    /// Does nothing if the node is down.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            _ = send_signal(pid, signal);
        }
    }

    pub async fn exited(&self) {
        while self.pid().is_some() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }

    /// For when its name is given to another mount, which the errors so far do not concern.
    pub fn forget_errors(&self) {
        // A full disk must not keep it from starting.
        if let Ok(mut log) = fs::File::options().append(true).open(self.log()) {
            _ = log.write_all(format!("{STARTING}\n").as_bytes());
        }
    }

    /// The last error with which any of its processes has exited since. Only that one's parent gets its status.
    pub fn last_error(&self) -> Option<String> {
        last_error_in(&String::from_utf8_lossy(&fs::read(self.log()).ok()?)).map(str::to_owned)
    }

    /// Says that the process has exited, with its last words.
    pub fn obituary(&self) -> anyhow::Error {
        let log = fs::read(self.log()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        let last_words = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
        anyhow!("{} has exited. {} ends with:\n{last_words}", self.name, self.log().display())
    }
}

pub fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    let process = Pid::from_raw(pid.try_into()?).context("0 is not a process")?;
    kill_process(process, signal).with_context(|| format!("cannot signal process {pid}"))
}

/// Tells a living process from any other that has had its id: the boot, and the tick of its start.
fn birthmark(pid: u32) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // proc(5) numbers the fields from 1, and the name in parentheses is the second.
    let fields: Vec<_> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let (state, threads, started) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
    if state == "X" || state == "Z" && threads == "1" {
        return None;
    }
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    Some(format!("{} {started}", boot.trim()))
}

/// A mount that is unmounted while it is still starting says that it cannot mount. It has lost nothing.
fn last_error_in(log: &str) -> Option<&str> {
    let latest = log.lines().rev().take_while(|line| *line != STARTING);
    latest
        .filter_map(|line| line.strip_prefix("rankfs: "))
        .find(|error| !error.starts_with("cannot mount on"))
}

#[test]
fn a_mount_that_never_served_is_no_error_and_hides_none() {
    use rankfs_mount::Error;
    let loss = Error::Lost(rankfs_proto::Errno::Io).to_string();
    let cut_short = Error::Mount("/mnt".into(), std::io::ErrorKind::NotFound.into());
    assert_eq!(last_error_in(&format!("rankfs: {cut_short}\n")), None);
    assert_eq!(last_error_in(&format!("rankfs: {loss}\nrankfs: {cut_short}\n")), Some(&*loss));
}
