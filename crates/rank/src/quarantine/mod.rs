//! Keeps a successor from dying as its predecessors did.
//!
//! A successor finds the same background work in the same rows, and clients send it the same requests. So a task that
//! hangs or crashes one holder would use up every standby.
//!
//! A holder therefore shows which task it is in, as its [`Activity`]. If it stays there, a watchdog on another thread
//! [`report`]s that to the store. A holder that dies too suddenly for that leaves its [`BlackBox`]. A healthy one writes nothing.
//!
//! Background work in which two holders have stuck is set aside until an administrator resumes it, and all other work goes on.
//! To set a request aside is to refuse it, which can cost its job accepted writes. So that takes two crashes. A stall or a kill
//! may have come from outside, and only gets a request put off, for longer each time.

mod black_box;

use std::{
    collections::BTreeMap,
    fmt, iter,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use rankfs_namespace::{
    TaskName,
    rows::{self, SessionNo},
};
use rankfs_proto::{Epoch, Instant, RankId, machine::Job};
use rankfs_store::{SharedStore, StoreError};
use serde::{Deserialize, Serialize};

pub use self::black_box::{BlackBox, OneRequest};

/// One holder may stall for a reason of its own, such as swapping. So it takes two, this many epochs apart at most.
const EPOCHS_APART: Epoch = 4;
/// The second report may still be on its way when a successor starts, so a task with one is held for this long.
/// No other task waits longer than this for the reports to be read at all.
const HOLD: Duration = Duration::from_secs(2);
/// For a request in which two holders have stalled or died, which gives their servers time to start again. Each further one
/// doubles it.
const FIRST_PAUSE: Duration = Duration::from_secs(10);
const MAX_DOUBLINGS: usize = 10;
/// Before the name of requests in which a holder has only stalled.
const STALL_PREFIX: &str = "a stall in ";
const RETRY_AFTER: Duration = Duration::from_secs(1);
const MAX_INCIDENTS: usize = 256;
const MAX_SHOWN: usize = 8;

/// What can be set aside. Every holder gives the same work the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspect {
    Background(TaskName),
    /// One user's requests of one kind about one inode, in one session, so that nobody can get another's refused.
    Requests {
        session: SessionNo,
        uid: u32,
        kind: TaskName,
    },
    One(OneRequest),
}

impl fmt::Display for Suspect {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Suspect::Background(task) => write!(f, "{task}"),
            Suspect::One(request) => write!(f, "{request}"),
            Suspect::Requests { session, uid, kind } => {
                write!(f, "{kind} by user {uid} of session {session}")
            }
        }
    }
}

impl From<TaskName> for Suspect {
    fn from(task: TaskName) -> Suspect {
        Suspect::Background(task)
    }
}

/// One run of a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Running {
    pub rank: RankId,
    pub epoch: Epoch,
    pub task: Suspect,
    /// Tells this run from the next one of the same task.
    pub serial: u64,
}

/// Shows other threads the task that a server is in.
#[derive(Clone, Default)]
pub struct Activity(Arc<Shown>);

#[derive(Default)]
struct Shown {
    /// With how many runs there have been.
    task: Mutex<(u64, Option<Running>)>,
    black_box: OnceLock<&'static BlackBox>,
}

impl Activity {
    pub fn record_in(&self, black_box: &'static BlackBox) {
        self.0.black_box.get_or_init(|| black_box);
    }

    pub fn clear_black_box(&self) {
        self.0.black_box.get().inspect(|black_box| black_box.clear());
    }

    pub fn running(&self) -> Option<Running> {
        self.0.task.lock().1
    }

    /// It never waits, so a signal handler may ask. In doubt it says yes.
    pub fn is_in_a_task(&self) -> bool {
        self.0.task.try_lock().is_none_or(|shown| shown.1.is_some())
    }
}

/// The stored reports of one rank: a task's name, and the epoch of a holder that stuck in it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Incidents(Vec<(String, Epoch)>);

/// What a holder has come to in a task.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Report {
    /// It has aborted, as after a panic.
    Crash,
    /// It has stood still or grown, or has died without a word.
    Stall,
    /// It has finished the task after all, which withdraws the report of a stall.
    Recovery,
}

/// It tries until the store has taken that.
pub async fn report(store: SharedStore, Running { rank, epoch, task, .. }: Running, what: Report) {
    let is_doubtful = what != Report::Crash && matches!(task, Suspect::Requests { .. });
    let incident = (format!("{}{task}", if is_doubtful { STALL_PREFIX } else { "" }), epoch);
    let change = |Incidents(all): &mut Incidents| {
        if what == Report::Recovery {
            return all.retain(|other| *other != incident);
        }
        all.extend((!all.contains(&incident)).then(|| incident.clone()));
        all.drain(..all.len().saturating_sub(MAX_INCIDENTS));
    };
    update(store, rank, change).await;
}

/// Reads a rank's reports, and stores them again if `change` has changed them.
async fn update(store: SharedStore, rank: RankId, change: impl Fn(&mut Incidents)) -> Incidents {
    let name = format!("incidents.{rank}");
    let encode = |incidents: &Incidents| Bytes::copy_from_slice(&rows::encode(incidents));
    let attempt = async || {
        let (mut incidents, guard) = match store.load(&name).await {
            // A damaged list costs two more holders at worst, which is no reason to stop this one.
            Ok((stored, guard)) => (rows::decode(&stored).unwrap_or_default(), Some(guard)),
            Err(StoreError::Missing) => (Incidents::default(), None),
            Err(StoreError::Damaged(_)) => {
                store.delete(&name).await.map(|()| (Incidents::default(), None))?
            }
            Err(error) => return Err(error),
        };
        let before = encode(&incidents);
        change(&mut incidents);
        match (encode(&incidents), guard) {
            (after, _) if after == before => {}
            (after, Some(guard)) => store.swap(&name, guard, after).await?,
            (after, None) => store.create(&name, 0, after).await?,
        }
        Ok(incidents)
    };
    loop {
        match attempt().await {
            Ok(incidents) => return incidents,
            Err(StoreError::Refused | StoreError::Exists) => {}
            Err(_) => store.pause(RETRY_AFTER).await,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    /// Until the reports have been read again.
    Held,
    PutOff {
        holders: usize,
        until: Instant,
    },
    SetAside,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reading {
    NotBegun,
    First {
        began: Instant,
    },
    NextDue {
        at: Instant,
    },
    /// The last reading has been started, and may be over.
    Last,
}

pub struct Quarantine {
    store: SharedStore,
    rank: RankId,
    epoch: Epoch,
    activity: Activity,
    verdicts: BTreeMap<String, Verdict>,
    reading: Reading,
    first_read_at: Option<Instant>,
    /// One job runs at a time, so that an older answer cannot undo a newer one.
    busy: bool,
    resume_wanted: bool,
}

impl Quarantine {
    pub fn new(store: SharedStore, (rank, epoch): (RankId, Epoch), activity: Activity) -> Quarantine {
        let (verdicts, reading, first_read_at) = (BTreeMap::new(), Reading::NotBegun, None);
        Quarantine {
            store,
            rank,
            epoch,
            activity,
            verdicts,
            reading,
            first_read_at,
            busy: false,
            resume_wanted: false,
        }
    }

    pub(crate) fn poll(&mut self, now: Instant) -> Option<Job<Incidents>> {
        self.reading = match self.reading {
            _ if self.busy => return None,
            Reading::NotBegun => Reading::First { began: now },
            Reading::NextDue { at } if at <= now => Reading::Last,
            _ if self.resume_wanted => Reading::Last,
            _ => return None,
        };
        self.busy = true;
        let resume = std::mem::take(&mut self.resume_wanted);
        let change = move |Incidents(all): &mut Incidents| all.retain(|_| !resume);
        Some(Job::light(update(self.store.clone(), self.rank, change)))
    }

    pub(crate) fn learn(&mut self, now: Instant, Incidents(all): Incidents) {
        self.first_read_at.get_or_insert(now);
        let by_task =
            all.iter().into_group_map_by(|(name, _)| name.strip_prefix(STALL_PREFIX).unwrap_or(name));
        let judge =
            |(task, reports): (&str, Vec<_>)| Some((task.to_owned(), self.judge(now, task, &reports)?));
        self.verdicts = by_task.into_iter().filter_map(judge).collect();
        self.busy = false;
        let ends = self.verdicts.values().filter_map(|verdict| match *verdict {
            Verdict::Held => Some(now + HOLD),
            Verdict::PutOff { until, .. } => Some(until),
            Verdict::SetAside => None,
        });
        self.reading = ends.min().map_or(Reading::Last, |at| Reading::NextDue { at });
    }

    fn judge(&self, now: Instant, task: &str, reports: &[&(String, Epoch)]) -> Option<Verdict> {
        let is_sudden = task.starts_with(OneRequest::PREFIX);
        let are_close = |(one, other): (Epoch, Epoch)| one.abs_diff(other) <= EPOCHS_APART;
        let proofs = reports.iter().filter(|(name, _)| !is_sudden && !name.starts_with(STALL_PREFIX));
        if proofs.map(|(_, epoch)| *epoch).tuple_combinations().any(are_close) {
            return Some(Verdict::SetAside);
        }
        // The latest first, as far back as each follows closely on the one before.
        let epochs = reports.iter().map(|(_, epoch)| *epoch).sorted().rev().dedup();
        let series = iter::once(self.epoch).chain(epochs).tuple_windows().take_while(|&pair| are_close(pair));
        match series.map(|(_, epoch)| epoch).collect_vec()[..] {
            [] => None,
            // One sudden death is an ordinary failure, and must not delay the request that it has interrupted.
            [epoch] if is_sudden && epoch + 1 >= self.epoch => None,
            [_] => matches!(self.reading, Reading::First { .. }).then_some(Verdict::Held),
            ref series => {
                let until = self.first_read_at? + FIRST_PAUSE * (1 << (series.len() - 2).min(MAX_DOUBLINGS));
                (now < until).then_some(Verdict::PutOff { holders: series.len(), until })
            }
        }
    }

    /// Whether it is known which work is safe to begin, or too late to wait for that.
    pub(crate) fn is_ready(&self, now: Instant) -> bool {
        match self.reading {
            Reading::NotBegun => false,
            Reading::First { began } => now - began >= HOLD,
            Reading::NextDue { .. } | Reading::Last => true,
        }
    }

    /// Says whether the task may run, and if so shows it as running until the next `begin` or `end`.
    #[must_use]
    pub(crate) fn begin(&self, task: impl Into<Suspect>) -> bool {
        let task = task.into();
        if self.holds(task) {
            return false;
        }
        let (serial, running) = &mut *self.activity.0.task.lock();
        *serial += 1;
        *running = Some(Running { rank: self.rank, epoch: self.epoch, task, serial: *serial });
        true
    }

    pub(crate) fn holds(&self, task: Suspect) -> bool {
        !self.verdicts.is_empty() && self.verdicts.contains_key(&task.to_string())
    }

    /// Until the next `end`.
    pub(crate) fn record(&self, request: OneRequest) {
        self.activity
            .0
            .black_box
            .get()
            .inspect(|black_box| black_box.record((self.rank, self.epoch), request));
    }

    pub(crate) fn end(&self) {
        self.activity.0.task.lock().1 = None;
        self.activity.clear_black_box();
    }

    pub(crate) fn resume(&mut self) {
        self.resume_wanted = true;
    }

    pub(crate) fn is_set_aside(&self, task: impl Into<Suspect>) -> bool {
        !self.verdicts.is_empty() && self.verdicts.get(&task.into().to_string()) == Some(&Verdict::SetAside)
    }

    /// In words, the first request that is put off.
    pub(crate) fn put_off(&self, now: Instant) -> Option<String> {
        self.verdicts.iter().find_map(|(request, verdict)| {
            let &Verdict::PutOff { holders, until } = verdict else { return None };
            let left = (until - now).as_secs();
            Some(format!(
                "{left} s to pass before it tries again, since {holders} holders have stalled or died in {request}"
            ))
        })
    }

    pub(crate) fn set_aside(&self) -> Vec<String> {
        let set_aside = self.verdicts.iter().filter(|(_, verdict)| **verdict == Verdict::SetAside);
        set_aside.map(|(task, _)| task.clone()).take(MAX_SHOWN).collect()
    }
}
