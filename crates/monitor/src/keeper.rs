//! Keeps this monitor's copy of the record in step with the one in the store.
//!
//! A swap whose outcome is unknown needs no special care. The next one names the same position unless
//! a read shows that it has moved, so at most one of the two takes effect, however late.

use std::{sync::Arc, time::Duration};

use rankfs_proto::{
    Instant,
    control::MAP_OBJECT,
    machine::{Effect, Job},
    mark,
    time::Latency,
};
use rankfs_store::{Guard, SharedStore, StoreError};

use crate::{Out, record::Record};

/// Nobody seals the object: its position alone guards it.
const EPOCH: u64 = 1;
const READ_EVERY: Duration = Duration::from_millis(500);
/// An operation that takes this much longer than usual is reported, and the lead goes to another monitor.
const SLOW: Duration = Duration::from_secs(1);
/// So does this run of failed writes, for a while.
const FAILURES: u32 = 3;
const REPORT_FAILURES_FOR: Duration = Duration::from_secs(5);
const BACK_OFF: Duration = Duration::from_millis(50);

/// What a monitor's jobs return.
pub struct Done(Outcome);

enum Outcome {
    /// No record if it has not changed.
    Read(Result<Option<Record>, String>),
    Wrote(Result<Record, StoreError>),
}

struct Failures {
    count: u32,
    at: Instant,
    error: StoreError,
}

pub struct Keeper {
    store: SharedStore,
    first: Arc<Record>,
    record: Option<Arc<Record>>,
    reading_since: Option<Instant>,
    writing_since: Option<Instant>,
    next_read: Instant,
    reads: Latency,
    read_error: Option<String>,
    failures: Option<Failures>,
    /// A swap has failed, and no read has ended since.
    unsure: bool,
    /// A read has been answered since the last poll.
    just_answered: bool,
}

impl Keeper {
    pub fn new(store: SharedStore, first: Record) -> Keeper {
        Keeper {
            store,
            first: Arc::new(first),
            record: None,
            reading_since: None,
            writing_since: None,
            next_read: Instant(0),
            reads: Latency::default(),
            read_error: None,
            failures: None,
            unsure: false,
            just_answered: false,
        }
    }

    pub fn record(&self) -> Option<&Arc<Record>> {
        self.record.as_ref()
    }

    /// Takes a record that is known to have been stored, if it is newer.
    pub fn adopt(&mut self, record: Arc<Record>) {
        if self.record.as_ref().is_none_or(|known| known.version < record.version) {
            self.record = Some(record);
        }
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
        let expected = Guard { epoch: EPOCH, position: next.version };
        next.version += 1;
        let swap = self.store.swap(MAP_OBJECT, expected, next.encode());
        out.push(Effect::Run(Job::light(async move { Done(Outcome::Wrote(swap.await.map(|()| next))) })));
        self.writing_since = Some(now);
    }

    pub fn poll(&mut self, now: Instant, out: &mut Out) {
        self.just_answered = false;
        if self.reading_since.is_none() && now >= self.next_read {
            let known = self.record.as_ref().map(|record| record.version);
            let read = read(self.store.clone(), known, self.first.clone());
            out.push(Effect::Run(Job::light(read).map(|result| Done(Outcome::Read(result)))));
            self.reading_since = Some(now);
            self.next_read = now + if known.is_some() { READ_EVERY } else { BACK_OFF };
        }
    }

    /// If it was a write that ended, says whether it is known to have taken effect.
    pub fn finish(&mut self, now: Instant, Done(outcome): Done) -> Option<bool> {
        match outcome {
            Outcome::Read(result) => {
                self.reading_since.take().into_iter().for_each(|sent| self.reads.record(now - sent));
                self.unsure &= result.is_err();
                self.just_answered = result.is_ok();
                self.read_error = result.as_ref().err().cloned();
                if let Ok(Some(record)) = result {
                    self.adopt(Arc::new(record));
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

async fn read(store: SharedStore, known: Option<u64>, first: Arc<Record>) -> Result<Option<Record>, String> {
    let describe = |error| format!("cannot read the rank map: {error}");
    match store.guard(MAP_OBJECT).await {
        Ok(guard) if Some(guard.position) == known => return Ok(None),
        Ok(_) => {}
        // A monitor that has seen a map never starts afresh, which would issue old epochs again.
        Err(StoreError::Missing) if known.is_none() => {
            match store.create(MAP_OBJECT, EPOCH, first.encode()).await {
                Ok(()) | Err(StoreError::Exists) => {}
                Err(error) => return Err(format!("cannot create the rank map: {error}")),
            }
        }
        Err(error) => return Err(describe(error)),
    }
    let (bytes, guard) = store.load(MAP_OBJECT).await.map_err(describe)?;
    Ok(Some(Record { version: guard.position, ..Record::decode(&bytes)? }))
}
