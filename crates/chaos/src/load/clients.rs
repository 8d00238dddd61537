//! The clients' processes. A seat has one that makes calls and, if it goes through a mount, the mount's own.
//! Some also have a scheduler of jobs.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs,
    path::{Path, PathBuf},
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rankfs_testbed::{Signal, send_signal};
use rustix::process::{Pid, kill_process_group};
use tokio::{
    process::{Child, Command},
    time::{sleep, timeout},
};

use super::{ending::STOPPED, progress};
use crate::{
    check::Promise,
    history::{Event, History, Recorder, Time, now},
    layout::Seat,
};

/// For the last calls to be answered, once all is healed: an eviction, then a takeover.
const FINISH_PATIENCE: Duration = Duration::from_secs(45 + 60);
/// After that, while a long job goes on getting answers.
const LOOK_FOR_A_HANG_EVERY: Duration = Duration::from_secs(15);
const LONGEST_JOB: Duration = Duration::from_secs(600);
pub const PROBE: &str = "probe";

pub fn client_name(seat: Seat) -> String {
    format!("c{seat}")
}

pub struct Setting {
    pub cluster: PathBuf,
    pub history: PathBuf,
    /// Where the logs and the mount points go.
    pub scratch: PathBuf,
    /// The seats below this go through mounts.
    pub mounts: Seat,
    /// The seats below this run jobs too.
    pub seats_with_jobs: Seat,
    /// By name, the words to put before a client's command.
    pub prefixes: BTreeMap<String, Vec<String>>,
}

pub struct Clients {
    setting: Setting,
    seeds: Mutex<StdRng>,
    /// The probe has no seat.
    members: Mutex<BTreeMap<Option<Seat>, Member>>,
    /// Those that have stopped, and been unmounted. They may still be saving their last changes.
    stopped_mounts: Mutex<Vec<Mount>>,
}

struct Member {
    name: String,
    seated: Time,
    caller: Child,
    scheduler: Option<Scheduler>,
    mount: Option<Mount>,
}

/// It leads a process group, which its jobs are in.
struct Scheduler(Child);

impl Drop for Scheduler {
    fn drop(&mut self) {
        let leader = self.0.id().and_then(|pid| Pid::from_raw(pid as i32));
        _ = leader.map(|leader| kill_process_group(leader, Signal::KILL));
    }
}

struct Mount {
    daemon: Child,
    path: PathBuf,
}

impl Mount {
    async fn finish(mut self) {
        let _lifeline = self.daemon.stdin.take();
        _ = rankfs_mount::unmount(&self.path);
        _ = timeout(FINISH_PATIENCE, self.daemon.wait()).await;
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        _ = self.daemon.start_kill();
        _ = rankfs_mount::unmount(&self.path);
    }
}

impl Clients {
    pub async fn start(setting: Setting, seats: Seat, seed: u64) -> Result<Clients> {
        fs::create_dir_all(setting.scratch.join("logs"))?;
        let clients = Clients {
            setting,
            seeds: Mutex::new(StdRng::seed_from_u64(seed)),
            members: Mutex::default(),
            stopped_mounts: Mutex::default(),
        };
        for seat in (0..seats).map(Some).chain([None]) {
            clients.seat(seat).await?;
        }
        Ok(clients)
    }

    /// Starts a client.
    pub async fn seat(&self, seat: Option<Seat>) -> Result<()> {
        let (name, seated) = (seat.map_or(PROBE.into(), client_name), now());
        let seed: u64 = self.seeds.lock().random();
        let mounted = seat.is_some_and(|seat| seat < self.setting.mounts);
        let mount = if mounted { Some(self.mount(&name, seed).await?) } else { None };
        let path = mount.as_ref().map(|mount| &*mount.path);
        let caller = self.part("client", seat, seed, path)?.spawn()?;
        let has_jobs = seat.is_some_and(|seat| seat < self.setting.seats_with_jobs);
        let scheduler = has_jobs.then(|| self.scheduler(seat, seed, path)).transpose()?;
        self.members.lock().insert(seat, Member { name, seated, caller, scheduler, mount });
        Ok(())
    }

    fn part(&self, part: &str, seat: Option<Seat>, seed: u64, mount: Option<&Path>) -> Result<Command> {
        let mut command = self.command(&seat.map_or(PROBE.into(), client_name))?;
        command.args(["chaos", part]).arg(&self.setting.history).arg(seed.to_string());
        command.args(seat.map(|seat| seat.to_string())).args(mount);
        Ok(command)
    }

    fn scheduler(&self, seat: Option<Seat>, seed: u64, mount: Option<&Path>) -> Result<Scheduler> {
        Ok(Scheduler(self.part("scheduler", seat, seed, mount)?.process_group(0).spawn()?))
    }

    /// Whether the seat has a client that has stopped after a loss, and no process that still uses it.
    pub fn has_stopped(&self, seat: Seat) -> bool {
        self.members.lock().get_mut(&Some(seat)).is_some_and(|member| {
            let (caller, scheduler) = member.stopped_parts();
            if member.mount.is_some() {
                caller && scheduler != Some(false)
            } else {
                caller || scheduler == Some(true)
            }
        })
    }

    /// Does for such a seat what a site would: mounts or connects again.
    pub async fn replace(&self, seat: Seat) -> Result<()> {
        let Some(mut member) = self.members.lock().remove(&Some(seat)) else { return Ok(()) };
        if let Some(mount) = member.mount.take() {
            let path = mount.path.clone();
            tokio::task::spawn_blocking(move || rankfs_mount::unmount(&path));
            self.stopped_mounts.lock().push(mount);
            return self.seat(Some(seat)).await;
        }
        // Without a mount, each process is a client of its own.
        let ((caller, scheduler), seed) = (member.stopped_parts(), self.seeds.lock().random());
        if caller {
            member.caller = self.part("client", Some(seat), seed, None)?.spawn()?;
        }
        if scheduler == Some(true) {
            member.scheduler = Some(self.scheduler(Some(seat), seed, None)?);
        }
        self.members.lock().insert(Some(seat), member);
        Ok(())
    }

    /// The seat's processes that talk to the ranks.
    pub fn pids(&self, seat: Seat) -> Vec<u32> {
        self.members.lock().get(&Some(seat)).map(Member::clients).unwrap_or_default()
    }

    pub fn signal(&self, seat: Seat, signal: Signal) {
        self.pids(seat).into_iter().for_each(|pid| _ = send_signal(pid, signal));
    }

    /// The callers go first, as when a machine dies, so that they record no errors from a dead mount.
    pub async fn kill(&self, seat: Seat) {
        let Some(Member { mut caller, scheduler, mount, .. }) = self.members.lock().remove(&Some(seat))
        else {
            return;
        };
        _ = caller.start_kill();
        drop(scheduler);
        drop(mount);
        _ = caller.wait().await;
    }

    /// Lets each client finish the calls that it has made, and close.
    pub async fn finish(&self, recorder: &Recorder) {
        let members = std::mem::take(&mut *self.members.lock());
        let breaches =
            join_all(members.into_iter().map(|(seat, member)| member.finish(seat, &self.setting.history)))
                .await;
        breaches.into_iter().flatten().for_each(|breach| recorder.record(breach));
        let stopped = std::mem::take(&mut *self.stopped_mounts.lock());
        join_all(stopped.into_iter().map(Mount::finish)).await;
    }

    async fn mount(&self, name: &str, seed: u64) -> Result<Mount> {
        let path = self.setting.scratch.canonicalize()?.join(format!("{name}.{seed:x}"));
        fs::create_dir(&path)?;
        let daemon =
            self.command(name)?.args(["mount", "--foreground", "--exit-with-stdin"]).arg(&path).spawn()?;
        let mut mount = Mount { daemon, path };
        while !rankfs_mount::mounted()?.iter().any(|mounted| mounted.path == mount.path) {
            ensure!(mount.daemon.try_wait()?.is_none(), "{name} could not mount: see its log");
            sleep(Duration::from_millis(20)).await;
        }
        Ok(mount)
    }

    fn command(&self, name: &str) -> Result<Command> {
        let program = std::env::current_exe()?;
        let prefix = self.setting.prefixes.get(name).into_iter().flatten().map(OsStr::new);
        let mut words = prefix.chain([program.as_os_str()]);
        let log = self.setting.scratch.join(format!("logs/{name}.log"));
        let mut command = Command::new(words.next().context("no program")?);
        command
            .args(words)
            .arg("--cluster")
            .arg(&self.setting.cluster)
            .stdin(Stdio::piped())
            .stdout(Stdio::null());
        command.stderr(fs::File::options().create(true).append(true).open(log)?).kill_on_drop(true);
        Ok(command)
    }
}

impl Member {
    /// The processes that talk to the ranks.
    fn clients(&self) -> Vec<u32> {
        match &self.mount {
            Some(mount) => mount.daemon.id().into_iter().collect(),
            None => {
                self.caller.id().into_iter().chain(self.scheduler.as_ref().and_then(|s| s.0.id())).collect()
            }
        }
    }

    async fn finish(mut self, seat: Option<Seat>, history: &Path) -> Option<Event> {
        let name = self.name;
        let (mut patience, began) = (FINISH_PATIENCE, std::time::Instant::now());
        let ending = loop {
            // Waiting closes a process's standard input, which tells it to stop.
            let callers =
                self.scheduler.iter_mut().map(|scheduler| &mut scheduler.0).chain([&mut self.caller]);
            if let Ok(ending) = timeout(patience, try_join_all(callers.map(Child::wait))).await {
                break ending;
            }
            let asked = now();
            let hang =
                History::load(history).map(|history| progress::hang(&history, seat, self.seated, asked));
            if let Some(what) = hang.unwrap_or_else(|error| Some(format!("has not ended: {error:#}"))) {
                return Some(Event::Broken(Promise::Takeover, format!("{name} {what}")));
            }
            if began.elapsed() > LONGEST_JOB {
                return Some(Event::Broken(
                    Promise::Takeover,
                    format!("{name} gets answers, and never ends"),
                ));
            }
            patience = LOOK_FOR_A_HANG_EVERY;
        };
        if !ending.as_ref().is_ok_and(|endings| endings.iter().all(|it| it.success() || is_of_a_stop(it))) {
            return Some(Event::Broken(Promise::NoCrashes, format!("{name} ended with {ending:?}")));
        }
        self.mount?.finish().await;
        None
    }

    /// Whether the caller, and the scheduler if there is one, have ended because their client had stopped.
    fn stopped_parts(&mut self) -> (bool, Option<bool>) {
        let has_stopped =
            |part: &mut Child| part.try_wait().is_ok_and(|it| it.as_ref().is_some_and(is_of_a_stop));
        (
            has_stopped(&mut self.caller),
            self.scheduler.as_mut().map(|scheduler| has_stopped(&mut scheduler.0)),
        )
    }
}

fn is_of_a_stop(ending: &ExitStatus) -> bool {
    ending.code() == Some(STOPPED)
}
