//! Waiting for changes to be safe.

use std::sync::atomic::Ordering::Relaxed;

use rankfs_proto::{
    Caller, Handle,
    control::{Control, Fallback, MountsBuild},
};

use super::Client;
use crate::{Result, contents::OpeningId, machine::Call};

impl Client {
    /// Waits until every change that has been answered so far is safe. It fails if the client has stopped.
    pub async fn sync(&self) -> Result<()> {
        self.sync_as(&Caller::root(), None).await
    }

    /// The same for what [`Call::Sync`] covers.
    pub async fn sync_as(&self, caller: &Caller, of: Option<Handle>) -> Result<()> {
        self.call(Call::Sync { caller: caller.clone(), of }).await.map(drop)
    }

    /// Waits until the inode's changes are safe or lost, but not for its callers' others.
    pub(crate) async fn settle(&self, node: Handle) -> Result<()> {
        self.sync_as(&Caller::root(), Some(node)).await
    }

    /// From now on a change of names, attributes or length returns only once it is safe.
    pub fn make_synchronous(&self) {
        self.0.is_synchronous.store(true, Relaxed);
    }

    /// For `status`, as is [`report_build`](Self::report_build).
    pub fn report_fallback(&self, effect: String) {
        self.introduce(Control::FallenBack(Fallback { client: super::label(), effect }.printable()));
    }

    pub fn report_build(&self, build: String) {
        self.introduce(Control::Mounted(MountsBuild { client: super::label(), build }));
    }

    /// For `rankfs upgrade`.
    pub(super) fn report_release(&self) {
        let build = rankfs_proto::level::RELEASE.to_owned();
        self.introduce(Control::Running(MountsBuild { client: super::label(), build }));
    }

    fn introduce(&self, news: Control) {
        self.0.driver.with(|shell, _, out| shell.machine.introduce(news, out));
    }

    pub fn is_synchronous(&self) -> bool {
        self.0.is_synchronous.load(Relaxed)
    }

    /// Says that the process has been given `NoSpace`.
    pub fn note_told_of_full_store(&self, process: u32) {
        self.0.driver.read(|shell, _| shell.contents.machine.note_process_told(process));
    }

    /// Whether it has been, since there last was room.
    pub fn has_told_of_full_store(&self, process: u32) -> bool {
        self.contents(|contents| contents.has_told(process))
    }

    pub(crate) fn hear_through(&self, opening: OpeningId, caller: &Caller) {
        self.0.driver.read(|shell, _| shell.contents.machine.hear(opening, caller));
    }

    pub(crate) fn hear_sync(&self, caller: &Caller) {
        self.0.driver.read(|shell, _| shell.contents.machine.hear_sync(caller));
    }
}
