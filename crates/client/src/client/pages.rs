//! Leases on files' pages. See [`PageNews`] and the machine's methods of the same names.

use std::time::Duration;

use rankfs_proto::{
    Caller, Core, Errno, Handle, Ino,
    session::{RangeRecall, RecallNo},
};
use tokio::sync::mpsc;

use super::Client;
use crate::{Read, Result, Value, machine::PageNews};

const LOOK_AT_PASSED_PAGES_EVERY: Duration = Duration::from_millis(1);

impl Client {
    /// There is at most one piece of news for each recall, and one of each other kind for each lease.
    pub fn page_news(&self) -> mpsc::UnboundedReceiver<PageNews> {
        self.0.driver.read(|shell, _| shell.refer_page_news())
    }

    /// Returns the file's core as of the grant. It must run to its end, since recalls are put off until then.
    pub async fn lease_pages(&self, caller: &Caller, file: Handle, alone: bool) -> Result<Core> {
        match self.read(caller, Read::Pages { file, alone }).await? {
            Value::Core(core) => Ok(core),
            _ => Err(Errno::Io.into()),
        }
    }

    pub(crate) fn note_length(&self, file: Ino, end: u64) {
        self.0.driver.read(|shell, _| shell.contents.machine.note_length(file, end));
    }

    pub fn has_page_lease(&self, file: Ino) -> bool {
        self.0.driver.read(|shell, _| shell.machine.has_page_lease(file))
    }

    pub fn are_pages_recalled(&self, file: Ino) -> bool {
        self.0.driver.read(|shell, _| shell.machine.are_pages_recalled(file))
    }

    pub fn recalled_ranges(&self, file: Ino) -> Option<Vec<RangeRecall>> {
        self.0.driver.read(|shell, _| shell.machine.recalled_ranges(file).map(<[_]>::to_vec))
    }

    pub fn are_pages_leased(&self, file: Ino) -> bool {
        self.0.driver.read(|shell, _| shell.machine.are_pages_leased(file))
    }

    pub fn is_page_lease_unbroken(&self, file: Ino) -> bool {
        self.0.driver.read(|shell, _| shell.machine.is_page_lease_unbroken(file))
    }

    pub fn note_ranges_dropped(&self, file: Ino, recall: RecallNo) {
        self.0.driver.with(|shell, _, out| shell.machine.note_ranges_dropped(file, recall, out));
    }

    pub fn let_changes_pass(&self, file: Ino, recall: RecallNo) {
        self.0.driver.with(|shell, _, out| shell.machine.let_changes_pass(file, recall, out));
    }

    /// Returns once no other node has a page that one of this client's changes of a file, or of any, has passed so far.
    pub async fn outwait_passed_pages(&self, file: Option<Handle>) {
        while self.0.driver.read(|shell, _| shell.machine.may_lack_passed_recalls(file)) {
            tokio::time::sleep(LOOK_AT_PASSED_PAGES_EVERY).await;
        }
        let passed = || self.0.driver.read(|shell, _| shell.machine.passed_recalls(file.map(|it| it.ino)));
        let awaited = passed();
        while !awaited.is_empty() && passed().iter().any(|recall| awaited.contains(recall)) {
            tokio::time::sleep(LOOK_AT_PASSED_PAGES_EVERY).await;
        }
    }

    pub fn is_size_recalled(&self, file: Ino) -> bool {
        self.0.driver.read(|shell, _| shell.machine.is_size_recalled(file))
    }

    pub fn note_storing(&self, file: Ino, may_store: bool) {
        self.0.driver.with(|shell, _, out| shell.machine.note_storing(file, may_store, out));
    }

    pub fn keep_only_size(&self, file: Ino) {
        self.0.driver.with(|shell, _, out| shell.machine.keep_only_size(file, out));
    }

    pub fn release_pages(&self, file: Ino) {
        self.0.driver.with(|shell, _, out| shell.machine.release_pages(file, out));
    }
}
