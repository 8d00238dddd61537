//! Bringing a mount to rest, where its tables are all that there is to pass.
//!
//! With new requests set aside, those in hand end by themselves, unless one needs a lock in the kernel that belongs to a request which has
//! been set aside. Nothing shows which those are. So whenever the work seems stuck, all that have been set aside are let through, and their
//! callers are held up at their next requests instead.

use std::time::{Duration, Instant};

use futures::future::join_all;
use rankfs_client::{Client, saving::Busy};
use tokio::{task::JoinHandle, time::sleep};

use super::{Chore, Estate};
use crate::serve::Shared;

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// For a chore, which mostly takes microseconds unless it waits for a lock. This and the next grow as the drain goes on, or a slow
/// machine would never get to rest.
const PATIENCE_WITH_A_CHORE: Duration = Duration::from_millis(4);
/// For all else, which is mostly waiting for the store. More requests would only give that more to do.
const PATIENCE: Duration = Duration::from_millis(200);
const WITHIN_AN_APPEND: Busy = Busy("an append has yet to bring its last part");

impl Estate {
    /// On success no request is read any more, and the clients are frozen. Nothing else changes a table, but for this thread's tasks, so the
    /// caller must not yield. Either way, [`serve_on`](Self::serve_on) undoes it.
    pub(super) async fn drain(&self, deadline: Instant) -> Result<(), Busy> {
        self.intakes().for_each(|it| it.gate.close());
        let (began, mut settling) = (Instant::now(), None::<JoinHandle<()>>);
        let mut let_through_at = began;
        loop {
            let Err(busy) = self.try_to_freeze(deadline).await else { return Ok(()) };
            let now = Instant::now();
            if now >= deadline {
                return Err(busy);
            }
            self.shared.client.wind_down();
            if settling.as_ref().is_none_or(JoinHandle::is_finished) {
                let mount = self.shared.clone();
                settling = Some(tokio::spawn(async move { mount.settle().await }));
            }
            let has_lasted =
                |since: Instant, patience| now - since.max(let_through_at) > patience + (now - began) / 8;
            let stuck_since = Chore::oldest().or((busy == WITHIN_AN_APPEND).then_some(began));
            if stuck_since.is_some_and(|it| has_lasted(it, PATIENCE_WITH_A_CHORE))
                || has_lasted(began, PATIENCE)
            {
                tracing::debug!("letting requests through, as {busy}");
                self.intakes().for_each(|it| it.gate.let_through());
                let_through_at = now;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    pub(super) fn serve_on(&self) {
        self.shared.clients().iter().for_each(Client::thaw);
        self.intakes().for_each(|it| it.gate.open());
    }

    async fn try_to_freeze(&self, deadline: Instant) -> Result<(), Busy> {
        self.check_at_rest()?;
        self.intakes().for_each(|it| it.gate.stop_reading());
        let frozen = self.outwait_readers(deadline).await.and_then(|()| {
            self.shared.clients().iter().for_each(Client::freeze);
            self.check_at_rest().inspect_err(|_| self.shared.clients().iter().for_each(Client::thaw))
        });
        frozen.inspect_err(|_| self.intakes().for_each(|it| it.gate.resume_reading()))
    }

    async fn outwait_readers(&self, deadline: Instant) -> Result<(), Busy> {
        for intake in self.intakes() {
            let mut in_hand = intake.readers.requests_in_hand();
            while !in_hand.have_all_arrived() {
                // The tripwire's reader waits for its work, which may need more requests.
                Busy::unless(
                    Instant::now() < deadline && Chore::oldest().is_none(),
                    "a request is being served",
                )?;
                sleep(LOOK_EVERY).await;
            }
        }
        Ok(())
    }

    fn check_at_rest(&self) -> Result<(), Busy> {
        // In this order, since a request that is let through becomes a task, and a task leaves changes and chores.
        Busy::unless(
            self.intakes().all(|it| it.gate.is_still()),
            "a request is being served, or it is being unmounted",
        )?;
        let mount = &self.shared;
        Busy::unless(!mount.has_waiting_requests(), "a call is waiting for a rank or the store")?;
        Busy::unless(Chore::oldest().is_none(), "the kernel has yet to take a notice")?;
        mount.files.check_at_rest()?;
        let readers = mount.past.readers().ok_or(Busy("a snapshot is being opened"))?;
        readers.iter().try_for_each(|it| it.files.check_at_rest())?;
        Busy::unless(mount.directory_locks.is_at_rest(), "a directory's lock is being changed")?;
        Busy::unless(
            mount.loans.iter().all(|it| it.is_at_rest()),
            "a name is being taken back from the kernel",
        )?;
        let are_pages_at_rest =
            mount.open_files.unsealed().into_iter().all(|id| mount.page_cache.of(id).is_at_rest());
        Busy::unless(
            are_pages_at_rest && mount.kernel.is_at_rest(),
            "an open file's pages are being changed",
        )?;
        if mount.open_files.is_any_within_an_append() { Err(WITHIN_AN_APPEND) } else { Ok(()) }
    }
}

impl Shared {
    /// Its own, and those of the snapshots that are being read.
    pub(super) fn clients(&self) -> Vec<Client> {
        let readers = self.past.readers().into_iter().flatten();
        readers.map(|it| it.client.clone()).chain([self.client.clone()]).collect()
    }

    async fn settle(&self) {
        self.files.settle().await;
        let pages = self.open_files.unsealed().into_iter().map(|id| self.page_cache.of(id));
        let busy: Vec<_> = pages.filter(|it| !it.is_at_rest()).collect();
        join_all(busy.iter().map(|it| it.stop_guarding_appends())).await;
    }
}
