//! The nameless local file that has the originals for which there is no room in memory.

use std::{fs::File, io, os::unix::fs::FileExt, path::PathBuf, sync::Arc, time::Duration};

use rustix::fs::{FallocateFlags, fallocate};

use super::{
    Kernel,
    table::{Batch, Spill},
};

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

    fn carry_out(&self, batch: &Batch) -> io::Result<()> {
        for range in &batch.erased {
            // Without holes the room is only used again.
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            _ = self.with(|file| Ok(fallocate(file, punch, range.start, range.end - range.start)?));
        }
        batch.write_to(self)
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

/// It waits for nothing but the local disk, so any request may wait for it.
pub(super) async fn spill(kernel: Arc<Kernel>) {
    let (next_batch, mut has_warned) = (|| kernel.originals.table.lock().next_batch(), false);
    while let Some(batch) = next_batch() {
        let own = kernel.clone();
        let writing =
            crate::readers::spawn_blocking(move || own.originals.spill.carry_out(&batch).map(|()| batch));
        match writing.await.unwrap_or_else(|error| Err(error.into())) {
            Ok(batch) => kernel.originals.table.lock().note_spilled(&batch),
            Err(error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(
                        "jobs with large writable mappings wait for room for copies of their pages: {error}"
                    );
                }
                tokio::time::sleep(RETRY_EVERY).await;
            }
        }
    }
}
