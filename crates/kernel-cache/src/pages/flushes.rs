//! Having the kernel write back what was stored through a mapping, and waiting for that.
//!
//! A device may be filling one of the pages, and what it puts in a dropped one is lost. So they are dropped only if the
//! helper cannot have them written back, or gets nowhere with that.

use std::{io, ops::Range, pin::pin, time::Duration};

use rankfs_fuse::INodeNo;

use super::{DROPS_WAIT_FOR_WRITE_BACKS, Kernel, Result, fills::PATIENCE_WITH_A_LATE_HELPER};

impl Kernel {
    /// Returns once all that was stored through the file's mappings so far has been written back. The caller holds the
    /// file's lock, so no `fsync` or truncation is keeping write-backs in the kernel.
    pub async fn write_back(&self, id: INodeNo) -> Result<()> {
        self.write_back_by(id, PATIENCE_WITH_A_LATE_HELPER, async { self.begin_write_back(id).await }).await
    }

    /// The same for a caller that does not hold it.
    pub async fn write_back_unlocked(&self, id: INodeNo) -> Result<()> {
        self.write_back_by(id, PATIENCE_WITH_A_LATE_HELPER, self.errand_with_no_lock(id)).await
    }

    /// For a sync of the whole mount, which holds no lock at all.
    pub async fn write_all_back(&self) {
        for id in self.mappable_files_with_pages() {
            // Writes that are lost go on record, for the sync to report.
            _ = self.write_back_by(id, Duration::MAX, self.errand_with_no_lock(id)).await;
        }
    }

    async fn errand_with_no_lock(&self, id: INodeNo) -> io::Result<()> {
        if *DROPS_WAIT_FOR_WRITE_BACKS {
            self.begin_write_back(id).await
        } else {
            self.helper.fsync(id).await
        }
    }

    /// Only has the helper try. It never drops a page.
    pub fn begin_write_back(&self, id: INodeNo) -> impl Future<Output = io::Result<()>> + use<> {
        self.helper.write_back(id, 0)
    }

    /// The helper's way to the file may need the lock of the mount's top, which a caller that renames can hold.
    async fn write_back_by(
        &self,
        id: INodeNo,
        patience: Duration,
        errand: impl Future<Output = io::Result<()>>,
    ) -> Result<()> {
        if !self.may_have_stores(id) {
            return Ok(());
        }
        let progress = || self.inodes.with(id, |known| known.pages.writes.write_backs.progress());
        let mut errand = pin!(errand);
        loop {
            let (_, ended) = progress();
            match self.helper.within(patience, &mut errand).await {
                Some(Ok(())) => break,
                None if progress().0 > ended => {}
                _ => break self.drop_all_pages(id).await?,
            }
        }
        self.outwait_write_backs(id).await;
        Ok(())
    }

    /// Returns once those that the kernel has begun have been answered.
    pub(super) async fn outwait_write_backs(&self, id: INodeNo) {
        self.until_write_backs_have_arrived(id).await;
        let (begun, _) = self.inodes.with(id, |known| known.pages.writes.write_backs.progress());
        self.until_pages(id, |state| state.writes.write_backs.have_ended_up_to(begun).then_some(())).await;
    }

    /// Before Linux 6.16 a page is clean, and can be dropped, while its write-back is still on its way to the mount.
    pub(super) async fn until_write_backs_have_arrived(&self, id: INodeNo) {
        if let Some(readers) = self.readers.get()
            && !*DROPS_WAIT_FOR_WRITE_BACKS
            && self.may_have_stores(id)
        {
            crate::readers::until_requests_have_arrived(readers).await;
        }
    }
}

/// One file's write-backs, which are numbered from 1 as they arrive.
#[derive(Default)]
pub(super) struct WriteBacks {
    begun: u64,
    /// In order.
    open: Vec<(u64, Range<u64>)>,
}

impl WriteBacks {
    pub fn begin(&mut self, pages: Range<u64>) -> u64 {
        self.begun += 1;
        self.open.push((self.begun, pages));
        self.begun
    }

    pub fn end(&mut self, number: u64) {
        self.open.retain(|it| it.0 != number);
    }

    /// The pages of those that have yet to be answered.
    pub fn pages(&self) -> impl Iterator<Item = Range<u64>> {
        self.open.iter().map(|it| it.1.clone())
    }

    pub fn are_awaited(&self) -> bool {
        !self.open.is_empty()
    }

    /// How many have begun, and how many have ended.
    fn progress(&self) -> (u64, u64) {
        (self.begun, self.begun - self.open.len() as u64)
    }

    fn have_ended_up_to(&self, number: u64) -> bool {
        self.open.first().is_none_or(|oldest| oldest.0 > number)
    }
}
