//! Keeps this monitor's copy of the record in step with the one in the store.
//!
//! A swap whose outcome is unknown needs no special care. The next one names the same position unless
//! a read shows that it has moved, so at most one of the two takes effect, however late.
//!
//! The store may also go back, if the object is restored from a copy. Epochs that have been issued must not be issued
//! again, so whoever knows of a newer record than it then reads puts that one back. A monitor that has just started
//! knows of the [`second_copy`].

use std::{sync::Arc, time::Duration};

use rankfs_proto::{
    Instant, Level,
    control::{MAP_OBJECT, RANK_OBJECTS},
    machine::{Effect, Job},
    mark,
    time::Latency,
};
use rankfs_store::{Guard, SharedStore, StoreError};

use crate::{
    Done, Finished, Out,
    record::{Record, Unreadable},
    second_copy,
};

pub const FIRST_EPOCH: u64 = 1;
const READ_EVERY: Duration = Duration::from_millis(500);
/// An operation that takes this much longer than usual is reported, and the lead goes to another monitor.
const SLOW: Duration = Duration::from_secs(1);
/// So does this run of failed writes, for a while.
const FAILURES: u32 = 3;
const REPORT_FAILURES_FOR: Duration = Duration::from_secs(5);
const BACK_OFF: Duration = Duration::from_millis(50);

pub enum Outcome {
    /// No record if it has not changed.
    Read(Result<Option<Record>, Unreadable>),
    Wrote(Result<Record, StoreError>),
}

struct Failures {
    count: u32,
    at: Instant,
    error: StoreError,
}

pub struct MapStore {
    store: SharedStore,
    first: Arc<Record>,
    record: Option<Arc<Record>>,
    /// A newer one than `record`, from a server's orders. As a rule this monitor merely lags.
    reported: Option<Arc<Record>>,
    reading_since: Option<Instant>,
    /// When the last read began that succeeded.
    read_at: Option<Instant>,
    writing_since: Option<Instant>,
    next_read: Instant,
    reads: Latency,
    read_error: Option<String>,
    failures: Option<Failures>,
    /// A swap has failed, and no read has ended since.
    unsure: bool,
    /// A read has been answered since the last poll.
    just_answered: bool,
    /// Of a record that this release cannot read.
    later_level: Option<Level>,
}

impl MapStore {
    pub fn new(store: SharedStore, first: Record) -> MapStore {
        MapStore {
            store,
            first: Arc::new(first),
            record: None,
            reported: None,
            reading_since: None,
            read_at: None,
            writing_since: None,
            next_read: Instant(0),
            reads: Latency::default(),
            read_error: None,
            failures: None,
            unsure: false,
            just_answered: false,
            later_level: None,
        }
    }

    pub fn record(&self) -> Option<&Arc<Record>> {
        self.record.as_ref()
    }

    pub fn level(&self) -> Option<Level> {
        self.later_level.or(self.record.as_ref().map(|record| record.map.level))
    }

    pub fn hear_of_later(&mut self, level: Level) {
        self.later_level = Some(level);
    }

    /// Takes a record that is known to have been stored, if it is newer.
    pub fn adopt(&mut self, record: Arc<Record>) {
        if self.record.as_ref().is_none_or(|known| known.version < record.version) {
            self.record = Some(record);
        }
    }

    /// Takes a server's word that this record was stored once.
    pub fn hear_of(&mut self, now: Instant, record: Record) {
        // To put a later one back would be to store it in this release's format.
        let is_known = record.is_coherent() && record.map.level <= Level::NEWEST;
        if is_known && self.newest().is_some_and(|known| known.version < record.version) {
            (self.reported, self.next_read) = (Some(Arc::new(record)), now);
        }
    }

    /// Of two with one version, this monitor's own, which is whole.
    fn newest(&self) -> Option<&Arc<Record>> {
        self.reported.iter().chain(&self.record).max_by_key(|record| record.version)
    }

    /// A version, and a time after which the store was seen to have no newer one.
    pub fn last_seen(&self) -> Option<(u64, Instant)> {
        self.newest().map(|record| record.map.version).zip(self.read_at)
    }

    /// How long the store has been taking to answer.
    pub fn latency(&self) -> Duration {
        self.reads.usual()
    }

    pub fn trouble(&self, now: Instant) -> Option<String> {
        // A read that finds a new record takes two trips.
        let overdue = |sent| now - sent > SLOW + 2 * self.latency();
        let slow = [self.reading_since, self.writing_since].into_iter().flatten().any(overdue);
        let failing =
            self.failures.as_ref().filter(|f| f.count >= FAILURES && now - f.at < REPORT_FAILURES_FOR);
        (self.read_error.clone())
            .or_else(|| slow.then(|| "the object store is not answering".to_owned()))
            .or_else(|| failing.map(|failures| format!("cannot write the rank map: {}", failures.error)))
    }

    /// The record to build on, if a write may start now.
    pub fn writable(&self, now: Instant) -> Option<&Arc<Record>> {
        let resting = self.failures.as_ref().is_some_and(|f| now - f.at < BACK_OFF * (f.count - 1).min(10));
        self.record.as_ref().filter(|_| self.writing_since.is_none() && !self.unsure && !resting)
    }

    /// Whether the store has answered just now. If not, it is asked at once.
    pub fn check_store(&mut self, now: Instant) -> bool {
        if !self.just_answered {
            self.next_read = now;
        }
        self.just_answered
    }

    /// Replaces the record that `next` was cloned from.
    pub fn write(&mut self, now: Instant, mut next: Record, out: &mut Out) {
        let (epoch, position) = next.guard;
        let expected = Guard { epoch, position };
        (next.version, next.guard) = (next.version + 1, (epoch, position + 1));
        let swap = self.store.swap(MAP_OBJECT, expected, next.encode());
        let (store, earlier) = (self.store.clone(), self.record.clone());
        let write = async move {
            swap.await?;
            second_copy::keep(&store, earlier.as_deref(), &next).await.map(|()| next)
        };
        out.push(Effect::Run(Job::light(write).map(|result| Done(Finished::Map(Outcome::Wrote(result))))));
        self.writing_since = Some(now);
    }

    pub fn poll(&mut self, now: Instant, out: &mut Out) {
        self.just_answered = false;
        if self.reading_since.is_none() && now >= self.next_read {
            let known = self.newest().cloned();
            let read = read(self.store.clone(), known.clone(), self.first.clone());
            out.push(Effect::Run(Job::light(read).map(|result| Done(Finished::Map(Outcome::Read(result))))));
            self.reading_since = Some(now);
            self.next_read = now + if known.is_some() { READ_EVERY } else { BACK_OFF };
        }
    }

    /// If it was a write that ended, says whether it is known to have taken effect.
    pub fn finish(&mut self, now: Instant, outcome: Outcome) -> Option<bool> {
        match outcome {
            Outcome::Read(result) => {
                self.read_at = self.reading_since.filter(|_| result.is_ok()).or(self.read_at);
                self.reading_since.take().into_iter().for_each(|sent| self.reads.record(now - sent));
                self.unsure &= result.is_err();
                self.just_answered = result.is_ok();
                if let Err(Unreadable::Later(level)) = result {
                    self.hear_of_later(level);
                }
                let error = result.as_ref().err().map(Unreadable::to_string);
                if let Some(error) =
                    error.as_ref().filter(|_| self.record.is_none() && error != self.read_error)
                {
                    tracing::error!("{error}");
                }
                self.read_error = error;
                // The same version has another guard if it had to be put back.
                if let Ok(Some(read)) = result
                    && self.record.as_ref().is_none_or(|known| known.version <= read.version)
                {
                    self.record = Some(Arc::new(read));
                }
                None
            }
            Outcome::Wrote(result) => {
                self.writing_since = None;
                let written = result.is_ok();
                match result {
                    Ok(record) => self.succeeded(record),
                    Err(error) => self.failed(now, error),
                }
                Some(written)
            }
        }
    }

    fn succeeded(&mut self, record: Record) {
        for takeover in record.takeovers_since(self.record.as_deref()) {
            tracing::info!(
                rank = takeover.rank,
                epoch = takeover.epoch,
                to = takeover.to,
                "{}",
                takeover.cause
            );
        }
        if self.record.as_ref().is_some_and(|before| before.map.level < record.map.level) {
            tracing::info!("the cluster is now at level {}", record.map.level);
        }
        self.failures = None;
        self.adopt(Arc::new(record));
    }

    fn failed(&mut self, now: Instant, error: StoreError) {
        mark!("monitor: a swap of the map was refused or unanswered");
        tracing::debug!(%error, "the rank map may not have been written");
        let count = self.failures.as_ref().map_or(1, |failures| failures.count.saturating_add(1));
        self.failures = Some(Failures { count, at: now, error });
        self.unsure = true;
        self.next_read = now;
    }
}

/// `known` was stored before this began, so the store must have it or a later one.
pub async fn read(
    store: SharedStore,
    known: Option<Arc<Record>>,
    first: Arc<Record>,
) -> Result<Option<Record>, Unreadable> {
    match store.guard(MAP_OBJECT).await {
        Ok(guard) if known.as_ref().is_some_and(|it| it.guard == (guard.epoch, guard.position)) => {
            return Ok(None);
        }
        Ok(_) => {}
        // A monitor that has seen a map never starts afresh, which would issue old epochs again.
        Err(StoreError::Missing) if known.is_none() => {
            ensure_cluster_is_new(&store).await?;
            match store.create(MAP_OBJECT, FIRST_EPOCH, first.encode()).await {
                Ok(()) | Err(StoreError::Exists) => {}
                Err(error) => return Err(format!("cannot create the rank map: {error}").into()),
            }
        }
        Err(error) => return Err(unreadable(error).into()),
    }
    let copy_failed = |error| format!("cannot use `{}`: {error}", second_copy::OBJECT);
    let is_starting = known.is_none();
    let known = match known {
        None => second_copy::load(&store).await.map(|copy| copy.map(Arc::new)),
        known => Ok(known),
    };
    let mut stored = load(&store).await?;
    let known = known.map_err(copy_failed)?;
    if let Some(newer) = known.as_ref().filter(|known| known.version > stored.version) {
        stored = put_back(&store, newer, stored.guard.0).await?;
    }
    if is_starting {
        if let Some(newer) = second_copy::last_sequel(&store, &stored).await.map_err(copy_failed)? {
            stored = put_back(&store, &newer, stored.guard.0).await?;
        }
        ensure_no_rank_is_forgotten(&store, &stored).await?;
    }
    second_copy::keep(&store, known.as_deref(), &stored).await.map_err(copy_failed)?;
    Ok(Some(stored))
}

/// Both copies may have gone back together. A rank that was added since has left its own trace.
async fn ensure_no_rank_is_forgotten(store: &SharedStore, stored: &Record) -> Result<(), String> {
    let ranks = stored.map.ranks.len();
    let manifest = format!("{RANK_OBJECTS}{ranks}.manifest");
    match store.guard(&manifest).await {
        Err(StoreError::Missing) => Ok(()),
        Err(outage @ StoreError::Unknown(_)) => Err(format!("cannot look for {manifest}: {outage}")),
        // Another monitor may have added the rank since this one looked.
        _ if load(store).await?.map.ranks.len() > ranks => Ok(()),
        _ => Err(format!(
            "the object `{MAP_OBJECT}` is an older copy, for it has no rank {ranks}, and the store has {manifest}: \
             restore the latest copy, or a backup"
        )),
    }
}

/// No rank stores anything before a map has given it a holder.
async fn ensure_cluster_is_new(store: &SharedStore) -> Result<(), String> {
    let Some(object) = store.list(RANK_OBJECTS).await.map_err(unreadable)?.pop() else { return Ok(()) };
    // Another monitor may have made the map since this one looked.
    match store.guard(MAP_OBJECT).await {
        Err(StoreError::Missing) => Err(format!(
            "the object `{MAP_OBJECT}` is missing, though the store has {object}, so the cluster is not new: \
             restore the latest copy, or a backup"
        )),
        other => other.map(drop).map_err(unreadable),
    }
}

pub async fn load(store: &SharedStore) -> Result<Record, Unreadable> {
    let (bytes, Guard { epoch, position }) = store.load(MAP_OBJECT).await.map_err(unreadable)?;
    Ok(Record { guard: (epoch, position), ..Record::decode(&bytes)? })
}

fn unreadable(error: StoreError) -> String {
    format!("cannot read the rank map, which is the object `{MAP_OBJECT}`: {error}")
}

/// The object's position will pass through values that it has had before. A new epoch keeps a swap that was meant
/// for one of those from taking effect.
async fn put_back(store: &SharedStore, newer: &Record, stored_epoch: u64) -> Result<Record, String> {
    let failed =
        |error| format!("the rank map has gone back to an older version, and is not mended yet: {error}");
    store.seal(MAP_OBJECT, stored_epoch.max(newer.guard.0).max(newer.version) + 1).await.map_err(failed)?;
    let stored = load(store).await?;
    if stored.version >= newer.version {
        return Ok(stored);
    }
    let (epoch, position) = stored.guard;
    store.swap(MAP_OBJECT, Guard { epoch, position }, newer.encode()).await.map_err(failed)?;
    tracing::warn!(
        "the rank map had gone back to version {}, so version {} was put back",
        stored.version,
        newer.version
    );
    Ok(Record { guard: (epoch, position + 1), ..newer.clone() })
}
