//! The nameless local file that has the originals for which there is no room in memory.
//!
//! Its disk may be slow, full or broken. So it is used by one thread at a time, which serves no requests and holds no lock of the
//! table's. An original leaves memory only once the disk has confirmed it, and is verified when it comes back.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt, path::PathBuf, sync::Arc, time::Duration};

use rankfs_fuse::INodeNo;
use rustix::fs::{FallocateFlags, fallocate};
use tokio::sync::OwnedMutexGuard;

use super::{
    Kernel,
    table::{Batch, Fetched, Originals, Spill},
};
use crate::reserve::{self, Purpose};

const RETRY_EVERY: Duration = Duration::from_secs(1);

/// None if no directory would take it.
pub struct SpillFile(pub Option<(PathBuf, File)>);

impl SpillFile {
    /// It must come before the file system is mounted: a process that has a file open on its own mount cannot exit.
    pub fn open() -> SpillFile {
        let wanted = std::env::var_os("TMPDIR").map(PathBuf::from);
        let mut places = wanted.into_iter().chain(["/var/tmp", "/tmp", "/dev/shm"].map(PathBuf::from));
        SpillFile(places.find_map(|dir| tempfile::tempfile_in(&dir).ok().map(|file| (dir, file))))
    }

    fn with<T>(&self, act: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        let (dir, file) = self.0.as_ref().ok_or(io::Error::other("no temporary directory can be written"))?;
        act(file).map_err(|error| io::Error::other(format!("{}: {error}", dir.display())))
    }

    fn carry_out(&self, batch: &mut Batch) -> io::Result<()> {
        for range in &batch.erased {
            // Without holes the room is only used again.
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            _ = self.with(|file| Ok(fallocate(file, punch, range.start, range.end - range.start)?));
        }
        batch.write_to(self)?;
        // The kernel would tell nobody if it failed to write them later.
        if batch.has_pages() { self.with(File::sync_data) } else { Ok(()) }
    }
}

impl Spill for SpillFile {
    fn read(&self, at: u64, page: &mut [u8]) -> io::Result<()> {
        self.with(|file| file.read_exact_at(page, at))
    }

    fn write(&self, at: u64, pages: &[u8]) -> io::Result<()> {
        self.with(|file| file.write_all_at(pages, at))
    }
}

impl Kernel {
    /// It waits for nothing but the local disk, so any request may wait for it.
    pub(super) async fn spill(self: Arc<Self>) {
        let mut has_warned = false;
        loop {
            let turn = self.turn_at_the_spill().await;
            let Some(batch) = self.originals.table.lock().next_batch() else { return };
            if let Err(error) = self.write_batch(turn, batch).await {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        "jobs with large writable mappings wait for room for copies of their pages: {error}"
                    );
                }
                tokio::time::sleep(RETRY_EVERY).await;
            }
        }
    }

    /// For originals that have come out of the spill, so that write-backs take no more memory while that is behind.
    pub(super) async fn put_back(self: &Arc<Self>, id: INodeNo, pages: &[u64]) {
        if !pages.is_empty() && self.originals.table.lock().is_spill_behind() {
            let turn = self.turn_at_the_spill().await;
            let batch = self.originals.table.lock().batch_to_put_back(id, pages);
            // If that fails they stay in memory.
            _ = self.write_batch(turn, batch).await;
        }
    }

    /// Runs `act` with the table, and with whatever originals of these bytes are in the spill.
    pub(super) async fn with_originals<T>(
        self: &Arc<Self>,
        id: INodeNo,
        ranges: &[Range<u64>],
        act: impl FnOnce(&mut Originals, &Fetched) -> T,
    ) -> T {
        {
            let mut table = self.originals.table.lock();
            if table.fetch(id, ranges).is_none() {
                return act(&mut table, &Fetched::default());
            }
        }
        let _turn = self.turn_at_the_spill().await;
        let (fetch, kernel) = (self.originals.table.lock().fetch(id, ranges), self.clone());
        let read = move || fetch.map(|fetch| fetch.read_from(&kernel.originals.spill)).unwrap_or_default();
        let fetched = reserve::run(Purpose::Spill, read).await.unwrap_or_default();
        act(&mut self.originals.table.lock(), &fetched)
    }

    async fn turn_at_the_spill(&self) -> OwnedMutexGuard<()> {
        self.originals.turns_at_the_spill.clone().lock_owned().await
    }

    /// It goes on, with its turn, if its caller is killed.
    async fn write_batch(self: &Arc<Self>, turn: OwnedMutexGuard<()>, mut batch: Batch) -> io::Result<()> {
        let kernel = self.clone();
        let write = move || {
            let _turn = turn;
            kernel.originals.spill.carry_out(&mut batch)?;
            kernel.originals.table.lock().note_spilled(&batch);
            Ok(())
        };
        reserve::run(Purpose::Spill, write).await.map_err(io::Error::other)?
    }
}
