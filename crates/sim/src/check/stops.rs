//! Nothing succeeds on a client after its loss, and nothing but a loss stops one.
//!
//! What a client has lost is worked out here from what it was told, and not taken from its own account.

use rankfs_client::{
    Error, Value,
    machine::{Call, Ending, SessionEnd, SessionId},
};
use rankfs_proto::{
    Ino,
    lock::{FileLock, LockMode},
    ops::{Change, Outcome},
};

use super::history::{CallId, ClientId, History};
use crate::promise;

/// What the judge knows of one client.
#[derive(Default)]
pub(super) struct Possessions {
    locks: Vec<(Ino, FileLock, SessionId)>,
    /// The tick at which it learnt of its first loss, and what that was.
    loss: Option<(u64, String)>,
    stopped_at: Option<u64>,
    /// A program that it runs may have changed since its eviction.
    may_lose_a_run: bool,
}

impl History {
    pub fn has_stopped(&self, client: ClientId) -> bool {
        self.stopped_at(client) != u64::MAX
    }

    pub(super) fn stopped_at(&self, client: ClientId) -> u64 {
        self.possessions.get(&client).and_then(|it| it.stopped_at).unwrap_or(u64::MAX)
    }

    fn note_loss(&mut self, client: ClientId, what: String) {
        self.possessions.entry(client).or_default().loss.get_or_insert((self.ticks, what));
    }

    /// For each answer. A change that a rank had before the loss is told what became of it.
    pub(super) fn check_against_loss(&mut self, id: CallId) {
        let record = &self.records[id];
        let possessions = self.possessions.entry(record.client).or_default();
        let (loss, has_stopped) = (possessions.loss.clone(), possessions.stopped_at.is_some());
        if let (Call::Change { change: Change::Lock { file, lock }, .. }, Some(Ok(value))) =
            (&record.call, record.result())
            && let Value::Changed { outcome: Outcome::Done, session, .. } = *value
        {
            let is_replaced = |(ino, old, _): &mut (Ino, FileLock, _)| {
                (*ino, old.family, old.owner) == (file.ino, lock.family, lock.owner) && old.overlaps(lock)
            };
            for (ino, old, through) in possessions.locks.extract_if(.., is_replaced).collect::<Vec<_>>() {
                possessions.locks.extend(old.left_after(lock).map(|rest| (ino, rest, through)));
            }
            possessions.locks.extend((lock.mode != LockMode::Unlock).then_some((file.ino, *lock, session)));
        }
        let is_refused = record.result() == Some(&Err(Error::Stopped));
        promise!(has_stopped || !is_refused, "refused by a client that goes on: {}", self.describe(id));
        let Some((lost_at, what)) = loss else { return };
        let is_served = match (&record.call, record.result()) {
            (Call::Change { .. }, result) => record.began.tick > lost_at && matches!(result, Some(Ok(_))),
            (_, result) => matches!(result, Some(Ok(_) | Err(Error::Errno(_)))),
        };
        promise!(!is_served, "a call succeeded after its client had lost {what}\n{}", self.describe(id));
    }

    pub(super) fn note_taken_back(&mut self, id: CallId) {
        let record = &self.records[id];
        let is_release = matches!(record.call, Call::Change { change: Change::ReleaseBlocks { .. }, .. });
        if !is_release && !matches!(record.outcome(), Some(Outcome::Error(_))) {
            self.note_loss(record.client, self.describe(id));
        }
    }

    pub(super) fn note_lost_locks(&mut self, client: ClientId, end: &SessionEnd) {
        let locks = &mut self.possessions.entry(client).or_default().locks;
        let gone: Vec<_> = locks.extract_if(.., |(.., through)| *through == end.session).collect();
        if !gone.is_empty() && end.why != Ending::Closed {
            self.note_loss(client, format!("{gone:?}"));
        }
    }

    /// For an answer to a client that has had these files open since before an eviction. To learn that one is gone is a loss.
    pub fn note_if_purged(&mut self, id: CallId, mut open: impl Iterator<Item = Ino>) {
        let record = &self.records[id];
        if record.is_stale() && record.file().is_some_and(|file| open.any(|ino| ino == file.ino)) {
            self.note_loss(record.client, format!("an open file: {}", self.describe(id)));
        }
    }

    /// For a client that runs a program, and stays away while another writes that.
    pub fn allow_overwritten_run(&mut self, client: ClientId) {
        self.possessions.entry(client).or_default().may_lose_a_run = true;
    }

    pub(super) fn note_stop(&mut self, client: ClientId) {
        self.possessions.entry(client).or_default().stopped_at = Some(self.ticks);
        self.fresh_stops.push(client);
    }

    /// For before each call. By then the notices that explain a stop have all come.
    pub(super) fn check_stops(&mut self) {
        for client in std::mem::take(&mut self.fresh_stops) {
            let Possessions { locks, loss, may_lose_a_run, .. } = &self.possessions[&client];
            // Another rank may tell it of a lost lock, before the lock's own has.
            let has_lost_lock =
                locks.iter().any(|(.., through)| self.untold.contains(&(client, through.rank)));
            promise!(
                loss.is_some() || has_lost_lock || *may_lose_a_run,
                "client {client} has stopped, though it has lost nothing"
            );
            self.note_loss(client, "something, as it says itself".to_owned());
        }
    }
}
