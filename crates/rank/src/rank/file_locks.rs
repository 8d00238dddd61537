//! What goes with a request for a file lock, apart from its rows.

use std::time::Duration;

use rankfs_namespace::{FileLocks, RemoteRows, View, rows::HeldLock};
use rankfs_proto::{
    Ino, Instant,
    lock::{FileLock, HOLDERS_TIME},
    time::RENEW_EVERY,
};

use super::Rank;
use crate::{
    host::Actor,
    lock_holders::Holder,
    tasks::{Progress, Wait},
};

const FIRST_PAUSE: Duration = Duration::from_micros(500);

/// A file, a client and the lock that it asks for.
type Wanted<'a> = (Ino, u64, &'a FileLock);

impl Rank {
    pub(super) fn yield_to_waiter(&mut self, file: Ino, client: u64, lock: &FileLock) -> Progress<()> {
        let now = self.cx.now.instant;
        let Some((rival, wanted)) = self.lock_waiters.rival(file, client, lock, now) else { return Ok(()) };
        let test = |view: &mut View| FileLocks::open(view, file)?.conflicts(rival, &wanted);
        match self.operate(Actor::Rank, &mut RemoteRows::default(), test).0 {
            Ok(Ok(_)) => Err(Wait::Until(self.lock_waiters.keep(file, now)).into()),
            _ => Ok(()),
        }
    }

    /// For before a refusal. A client knows about its own openings, and could not unlock while its request is open.
    /// One that has missed a renewal would not answer.
    pub(super) fn ask_holder(
        &mut self,
        wanted: Wanted,
        since: Instant,
        remote: &mut RemoteRows,
    ) -> Progress<()> {
        let ((file, client, _), now) = (wanted, self.cx.now.instant);
        if let Some((held, holder)) = self.holder_in_the_way(wanted, remote)?
            && held.client != client
            && self
                .sessions
                .contact(holder.0, now)
                .is_some_and(|(_, silence)| silence < RENEW_EVERY + HOLDERS_TIME)
            && !self.lock_holders.confirms(&mut self.cx, file, holder, since)
        {
            return Err(Wait::Until(now + FIRST_PAUSE.max((now - since) / 2)).into());
        }
        Ok(())
    }

    /// If that holder has long been silent, the request waits for its eviction instead.
    /// For one who has found another client's lock, and so may be waiting for a dead one's eviction.
    pub(super) fn await_other_client(
        &mut self,
        (file, client, lock): Wanted,
        remote: &mut RemoteRows,
    ) -> Progress<()> {
        let test =
            |view: &mut View| FileLocks::open(view, file)?.conflicts_but(lock, |held| held.client == client);
        match self.operate(Actor::Rank, remote, test).0 {
            Ok(Err(held)) if held.rank == self.cx.id => self.await_eviction(held.session),
            _ => Ok(()),
        }
    }

    pub(super) fn holder_in_the_way(
        &mut self,
        (file, client, lock): Wanted,
        remote: &mut RemoteRows,
    ) -> Progress<Option<(HeldLock, Holder)>> {
        let test = |view: &mut View| FileLocks::open(view, file)?.conflicts(client, lock);
        let Ok(Err(held)) = self.operate(Actor::Rank, remote, test).0 else { return Ok(None) };
        let no = if held.rank == self.cx.id {
            self.await_eviction(held.session)?;
            Some(held.session)
        } else {
            // It took the lock before the file came here.
            let sessions = self.cx.db.ledger().sessions.iter();
            sessions.filter(|(_, record)| record.client == held.client).map(|(&no, _)| no).max()
        };
        Ok(no.map(|no| (held, (no, self.sessions.welcomed_conn(no)))))
    }
}
