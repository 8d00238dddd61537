//! What clients sent and got back, and what was done to the cluster meanwhile. A history is a folder with
//! the layout, and a file of JSON lines for each process.

use std::{
    fmt, fs,
    io::Write,
    path::Path,
    sync::atomic::{AtomicU32, Ordering},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rankfs_proto::{Epoch, RankId, ops::RenameMode};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::{
    check::Promise,
    faults::Kind,
    jobs::{
        FileCall, Run,
        trees::{TreeCall, TreeId, TreeReply},
    },
    layout::{Cell, Layout, Seat, Slot},
};

/// Microseconds on the monotonic clock of the machine that runs all the clients.
pub type Time = u64;
pub const SECOND: Time = 1_000_000;
pub const NEVER: Time = Time::MAX;

pub fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as Time * SECOND + time.tv_nsec as Time / 1000
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Read(Slot),
    /// A read, by way of the directory's listing.
    List(Slot),
    /// Reads the link count of the file with this name.
    Count(Slot),
    Make(Slot),
    Remove(Slot),
    Rename(Slot, Slot, RenameMode),
    /// Gives the inode with this number a further name.
    Link(u64, Slot),
    Set(Slot, u64),
}

impl Op {
    pub fn is_change(self) -> bool {
        !matches!(self, Op::Read(_) | Op::List(_) | Op::Count(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Found(Option<u64>),
    Counted {
        inode: u64,
        links: u64,
    },
    /// `inode` is that of what was made, if the client learnt it. A mount cannot tell whether a reply is
    /// `early`, so all of its replies count as such.
    Done {
        inode: Option<u64>,
        early: bool,
    },
    Exists,
    Missing,
    NoSpace,
    /// Its bytes were accepted, and their close found no room. They land later, or go beneath a later write.
    Held,
    /// Its session ended, and the client says that it did not take effect.
    Discarded,
    /// It may or may not have taken effect.
    Failed(String),
}

/// What became of a change that was answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Safe,
    Discarded,
    Unknown,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: Kind,
    pub what: String,
    /// The servers that may fairly lose a rank to it.
    pub servers: Vec<String>,
    /// The clients that it keeps from being heard.
    pub silenced: Vec<Seat>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// The first event of a client that faults can reach.
    Seated(Seat),
    /// Written before the call is made, so that it outlives a client that is killed.
    Call(u32, Cell, Op),
    Reply(u32, Answer),
    Settled(u32, Fate),
    /// An `fsync` returned.
    Synced {
        began: Time,
        error: Option<String>,
    },
    Evicted(RankId),
    /// The client says that it has lost something, and has stopped.
    Stopped,
    /// The client is about to let go of the lock that it has had `since`.
    Locked {
        slot: Slot,
        since: Time,
    },
    /// The first event of a job, with the name of its scheduler's log.
    JobBegan {
        client: String,
        job: String,
    },
    FileCall {
        id: u32,
        opening: u64,
        call: FileCall,
    },
    /// With what a read found.
    FileReply(u32, Result<Vec<Run>, String>),
    TreeCall {
        id: u32,
        tree: TreeId,
        call: TreeCall,
    },
    TreeReply(u32, TreeReply),
    /// This file will not be read again.
    Removing(String),
    /// The job was killed, and is gone.
    JobKilled(String),
    JobFailed {
        began: Time,
        what: String,
    },
    /// The last event of a scheduler that was not killed.
    JobsEnded,
    Began(u32, Fault),
    Healed(u32),
    Migrated,
    /// A write that went straight to the store, and not through rankfs, was slow and has now returned.
    StoreStalled {
        began: Time,
    },
    /// The monitors say that this server is active in this rank.
    Serving {
        rank: RankId,
        epoch: Epoch,
        server: String,
    },
    /// `status` was asked at this time, and has now said healthy.
    Healthy {
        asked: Time,
    },
    /// A breach that needs no history to be seen.
    Broken(Promise, String),
    Audited,
}

pub struct Recorder {
    name: String,
    file: Mutex<fs::File>,
    next_id: AtomicU32,
}

impl Recorder {
    /// Takes the first free name of `stem.0`, `stem.1` and so on.
    pub fn create(folder: &Path, stem: &str) -> Result<Recorder> {
        let names = (0..).map(|number| format!("{stem}.{number}"));
        let mut paths = names.map(|name| (folder.join(format!("{name}.jsonl")), name));
        let (path, name) = paths.find(|(path, _)| !path.exists()).expect("names never run out");
        let file = fs::File::create_new(&path).with_context(|| format!("cannot make {}", path.display()))?;
        Ok(Recorder { name, file: Mutex::new(file), next_id: AtomicU32::new(0) })
    }

    /// That of its log.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn record(&self, event: Event) {
        let mut line = serde_json::to_vec(&(now(), event)).expect("events are plain data");
        line.push(b'\n');
        self.file.lock().write_all(&line).expect("the history's disk has room");
    }

    /// Records an event under a new number, by which later ones refer to it.
    pub fn begin(&self, event: impl FnOnce(u32) -> Event) -> u32 {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.record(event(id));
        id
    }
}

/// One process's events, oldest first.
pub struct Log {
    pub name: String,
    pub events: Vec<(Time, Event)>,
}

impl Log {
    pub fn seat(&self) -> Option<Seat> {
        match self.events.first() {
            Some((_, Event::Seated(seat))) => Some(*seat),
            _ => None,
        }
    }
}

pub struct History {
    pub logs: Vec<Log>,
}

impl History {
    pub fn begin(folder: &Path, layout: &Layout) -> Result<()> {
        fs::create_dir_all(folder)?;
        let file = fs::File::create_new(folder.join("layout.json")).with_context(|| {
            format!("cannot begin a history in {}: choose a new folder", folder.display())
        })?;
        Ok(serde_json::to_writer(file, layout)?)
    }

    pub fn layout(folder: &Path) -> Result<Layout> {
        let text = fs::read(folder.join("layout.json"))
            .with_context(|| format!("{} holds no history", folder.display()))?;
        Ok(serde_json::from_slice(&text)?)
    }

    pub fn load(folder: &Path) -> Result<History> {
        History::layout(folder)?;
        let mut logs = Vec::new();
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if let Some(name) = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".jsonl")) {
                let events = read_events(&path).with_context(|| format!("{} is wrong", path.display()))?;
                logs.push(Log { name: name.to_owned(), events });
            }
        }
        logs.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(History { logs })
    }

    pub fn events(&self) -> impl Iterator<Item = (&Log, Time, &Event)> {
        self.logs.iter().flat_map(|log| log.events.iter().map(move |(time, event)| (log, *time, event)))
    }

    pub fn clock(&self) -> Clock {
        Clock(self.events().map(|(_, time, _)| time).min().unwrap_or_default())
    }
}

fn read_events(path: &Path) -> Result<Vec<(Time, Event)>> {
    let text = fs::read_to_string(path)?;
    // A process that was killed may have left part of a line, on which it never acted.
    let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let mut events: Vec<(Time, Event)> = lines.map(serde_json::from_str).collect::<Result<_, _>>()?;
    events.sort_by_key(|(time, _)| *time);
    Ok(events)
}

/// Shows times as seconds since the history began.
#[derive(Clone, Copy)]
pub struct Clock(Time);

impl Clock {
    pub fn show(self, time: Time) -> impl fmt::Display {
        match time {
            NEVER => "never".to_owned(),
            _ => format!("{:.6}", time.saturating_sub(self.0) as f64 / SECOND as f64),
        }
    }
}
