//! Waiting for changes to be safe.
//!
//! A sync that fails has told its caller of a loss only if the caller is still there. So where a caller can be killed,
//! the sync takes a future, `is_listening`, which it awaits only if it has an error to give.

use std::{collections::BTreeSet, future::ready, sync::atomic::Ordering::Relaxed};

use rankfs_proto::{Caller, Errno, Handle, Ino, access::Job};

use super::Client;
use crate::{
    Error, Result,
    contents::OpeningId,
    machine::{Call, Holdup},
};

impl Client {
    /// Waits until every change that has been answered so far is safe. It fails if anything has
    /// been lost and no such sync has reported that yet.
    pub async fn sync(&self) -> Result<()> {
        self.sync_as(&Caller::root(), None, ready(true)).await
    }

    /// The same for what [`Call::Sync`] covers.
    pub async fn sync_as(
        &self,
        caller: &Caller,
        of: Option<Handle>,
        is_listening: impl Future<Output = bool>,
    ) -> Result<()> {
        let synced = self.call(Call::Sync { caller: caller.clone(), of }).await;
        if synced.is_err() && is_listening.await {
            self.hear(caller, of);
        }
        synced.map(drop)
    }

    /// Waits now, if the caller's sync of this inode would have to wait for another rank. It reports nothing.
    pub async fn prepare_to_sync(&self, caller: &Caller, node: Handle) {
        if self.0.driver.read(|shell, _| shell.machine.is_unsafe_elsewhere(caller, node)) {
            _ = self.sync_as(caller, Some(node), ready(false)).await;
        }
    }

    /// Waits until the inode's changes are safe or lost, but not for its callers' others. It takes no news of a loss from anybody.
    pub(crate) async fn settle(&self, node: Handle) -> Result<()> {
        self.sync_as(&Caller::root(), Some(node), ready(false)).await
    }

    pub fn holdups(&self) -> BTreeSet<Holdup> {
        self.0.driver.read(|shell, _| shell.machine.holdups())
    }

    /// See [`ClientMachine::end_holdup`](crate::machine::ClientMachine::end_holdup).
    pub fn end_holdups(&self, holdups: Vec<Holdup>) {
        self.0.driver.with(|shell, _, _| holdups.into_iter().for_each(|it| shell.machine.end_holdup(it)));
    }

    /// From now on a change of names, attributes or length returns only once it is safe.
    pub fn make_synchronous(&self) {
        self.0.is_synchronous.store(true, Relaxed);
    }

    pub fn is_synchronous(&self) -> bool {
        self.0.is_synchronous.load(Relaxed)
    }

    /// See [`ClientMachine::note_unheard_writes`](crate::machine::ClientMachine::note_unheard_writes).
    pub fn note_unheard_writes(&self, job: Job, errno: Errno) {
        self.0.driver.read(|shell, _| shell.machine.note_unheard_writes(job, errno));
    }

    /// Forgets what only ended jobs had yet to hear of, since their numbers will be used again.
    pub fn forget_jobs(&self, has_ended: impl Fn(Job) -> bool) {
        self.0.driver.read(|shell, _| shell.machine.forget_jobs(has_ended));
    }

    pub(crate) fn hear(&self, caller: &Caller, of: Option<Handle>) {
        self.0.driver.read(|shell, _| shell.machine.hear(caller, of));
    }

    pub(crate) fn hear_through(&self, opening: OpeningId, caller: &Caller) {
        self.0.driver.read(|shell, _| shell.contents.machine.hear(opening, caller));
    }

    pub(crate) fn hear_sync(&self, caller: &Caller) {
        self.0.driver.read(|shell, _| shell.contents.machine.hear_sync(caller));
    }

    pub(crate) fn loss_count(&self) -> u64 {
        self.0.driver.read(|shell, _| shell.machine.loss_count())
    }

    pub(crate) fn loss_since(&self, ino: Ino, count: u64) -> Option<Error> {
        self.0.driver.read(|shell, _| shell.machine.loss_since(ino, count))
    }
}
