//! Filling the kernel's pages, and taking them back.

pub(super) mod killed_writes;
pub(super) mod lost_stores;
mod old_stores;
pub(super) mod turns;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use rankfs_client::file::CAPABILITIES;
use rankfs_client::file::File;
use rankfs_fuse::FileHandle;
use rankfs_proto::{
    Caller, Core, Errno,
    content::MAX_REWRITTEN,
    ops::{Seen, SetAttr, SetTime},
};

use super::{OpenFile, open_files::Group};
use crate::{
    callers,
    kernel_cache::{DROPS_WAIT_FOR_WRITE_BACKS, PrivilegedProgram, Privileges},
    serve::{Call, Result},
};

/// Each part becomes an extent. An array of small numbers would make one for each, so beyond this many in one
/// write-back they are joined, with what the file has between them.
const MAX_SEPARATE_PARTS: usize = 64;
/// The rank is told which bytes of a joined write were stored to, so that the others hide none of a killed job's last writes.
/// But it keeps each range, and gaps that are shorter than this on average are mostly bytes that were stored to with the value that
/// they had, as one in 256 is in a fill of random data.
const SHORTEST_TRUE_GAP: usize = 4;
/// Then the parts go separately after all, which is slow, but which no other writer can hold up.
const MAX_JOININGS: usize = 32;
/// So many go separately if the bytes between them cannot be read. More would soon need a compaction, which reads those too. The
/// write-back would stall behind that, and its job could not even be killed. They are reported as lost instead.
const MAX_PARTS_BESIDE_DAMAGE: usize = 256;

impl Call {
    pub(super) async fn read_pages(&self, open: &OpenFile, offset: u64, length: u32) -> Result<Bytes> {
        let bytes = self.read_file(open.id, &open.file, offset, length).await?;
        let programs = self.mount.kernel.privileged_programs(open.id);
        if !programs.is_empty() {
            let core = self.mount.client.core(&self.caller, open.file.handle()).await?;
            let now = self.as_program(&open.file, &core).await?;
            if programs.iter().any(|then| then.version != now.version && then.privileges != now.privileges) {
                return Err(Errno::Io);
            }
        }
        Ok(bytes)
    }

    pub(super) async fn as_program(&self, file: &File, core: &Core) -> Result<PrivilegedProgram> {
        let mut capabilities = None;
        if core.has_xattrs {
            let (client, root) = (&self.mount.client, Caller::root());
            capabilities =
                match client.getxattr(&root, file.handle(), CAPABILITIES).await.map_err(Errno::from) {
                    Err(Errno::NoAttribute) => None,
                    found => Some(found?),
                };
        }
        Ok(PrivilegedProgram { version: core.version, privileges: Privileges::new(core, capabilities) })
    }

    /// Commits what was stored to these pages, whatever the file was opened for, and whoever sends them.
    ///
    /// It never fails. Nobody need hear of that, and the kernel would leave out the flush of the next close, whosever that is. So the
    /// stores land, or are [held](super::held_stores), or are [reported as lost](lost_stores) to all who may have made them.
    pub(super) async fn write_back(
        &self,
        (handle, open): (FileHandle, &Arc<OpenFile>),
        offset: u64,
        pages: Bytes,
    ) -> Result<()> {
        // The kernel picks any of the file's mappers, and one that has failed would refuse the others' stores.
        let is_sound = |it: &Arc<OpenFile>| !it.file.has_failed();
        let mappers = || self.mount.open_files.all_in(Group::Mappers(open.id.0));
        let sound = if is_sound(open) { None } else { mappers().into_iter().find(is_sound) };
        let through = (handle, sound.unwrap_or_else(|| open.clone()));
        let commit = |stored| self.clone().commit_stores(through, offset, pages.clone(), stored);
        if let Err(errno) = self.pages(open.id).write_back(offset, &pages, commit).await {
            self.mount.report_lost_stores((handle, open), errno);
        }
        Ok(())
    }

    async fn commit_stores(
        self,
        (handle, open): (FileHandle, Arc<OpenFile>),
        offset: u64,
        pages: Bytes,
        mut stored: Vec<Range<usize>>,
    ) -> Result<()> {
        let late = self.seen_by_late_stores(&open);
        let turn = self.mount.kernel.turn_to_write(open.id).await;
        if stored.is_empty() {
            // Storing what was there already is still a write, and `make` goes by its time. Failing to set that loses no byte.
            let now = SetAttr { mtime: Some(SetTime::Now), opened: true, ..SetAttr::default() };
            _ = self.mount.files.setattr(&self.caller, open.file.handle(), now).await;
        }
        let limit = if stored.is_empty() { 0 } else { self.pages(open.id).limit_of_stores().await? };
        let room = limit.saturating_sub(offset) as usize;
        stored.iter_mut().for_each(|part| part.end = part.end.min(room));
        stored.retain(|part| !part.is_empty());
        if stored.len() <= late.map_or(MAX_SEPARATE_PARTS, |_| 0)
            || !self.write_joined(&open.file, late, offset, &pages, &stored).await?
        {
            for part in stored {
                let start = offset + part.start as u64;
                open.file.write_back(start, Bytes::copy_from_slice(&pages[part])).await?;
            }
        }
        drop(turn);
        // The file may have been closed already, and then `munmap` waits for nothing that comes after this.
        let is_synchronous = self.mount.client.is_synchronous();
        let committed = if is_synchronous { open.file.save_by(None).await } else { open.file.flush().await };
        if committed.is_err() {
            for mapper in self.mount.open_files.all_in(Group::Mappers(open.id.0)) {
                let opener = mapper.locking.mapper.clone().expect("it can have a mapping that writes");
                self.mount.jobs.note_held_stores(open.file.handle().ino, handle, opener);
            }
            return self.leave_or_await_held_stores(open.clone()).await;
        }
        Ok(())
    }

    /// Before Linux 6.16 an exit waits for its stores only if it closes a descriptor of their file. So their job may have gone,
    /// and they must go beneath what its rerun writes. That does no harm if it lives, since they were made before any such change.
    fn seen_by_late_stores(&self, open: &OpenFile) -> Option<Seen> {
        let may_be_left = |it: &Arc<OpenFile>| {
            let was_closed = !it.locking.closers.lock().is_empty();
            was_closed && callers::is_exiting(it.locking.opener_thread) != Ok(false)
        };
        let are_late = !*DROPS_WAIT_FOR_WRITE_BACKS
            && !self.pages(open.id).are_knowingly_stale()
            && self.mount.open_files.all_in(Group::Mappers(open.id.0)).iter().any(may_be_left);
        are_late.then(|| open.file.seen())?
    }

    /// False if the bytes between the parts cannot be read, or other clients keep changing them.
    async fn write_joined(
        &self,
        file: &File,
        late: Option<Seen>,
        offset: u64,
        pages: &[u8],
        parts: &[Range<usize>],
    ) -> Result<bool> {
        let start = offset + parts[0].start as u64;
        let gaps: usize = parts.windows(2).map(|pair| pair[1].start - pair[0].end).sum();
        let are_named = parts.len() <= MAX_REWRITTEN && gaps >= (parts.len() - 1) * SHORTEST_TRUE_GAP;
        let changed = parts.iter().filter(|_| are_named);
        let changed: Vec<_> =
            changed.map(|part| offset + part.start as u64..offset + part.end as u64).collect();
        for _ in 0..MAX_JOININGS {
            let read = async {
                let basis = self.mount.client.core(&Caller::root(), file.handle()).await?;
                Ok((basis, joined(file, start, pages, parts).await?))
            };
            let (basis, bytes) = match read.await {
                // Held bytes make it unknown what lies between them.
                Err(Errno::NoSpace) => break,
                Err(_) if parts.len() <= MAX_PARTS_BESIDE_DAMAGE => break,
                read => read?,
            };
            let written = match late {
                Some(seen) => file.rewrite_beneath(seen, start, bytes, changed.clone()).await,
                None => file.rewrite(basis, start, bytes, changed.clone()).await,
            };
            match written {
                Err(Errno::Again) => {}
                written => return written.map(|()| true),
            }
        }
        Ok(false)
    }
}

/// The parts, of which the first belongs at `start`, with what the file now has between them.
async fn joined(file: &File, start: u64, pages: &[u8], parts: &[Range<usize>]) -> Result<Bytes> {
    let (first, length) = (parts[0].start, parts[parts.len() - 1].end - parts[0].start);
    let mut bytes = file.read(start, length).await?.to_vec();
    bytes.resize(length, 0);
    for part in parts {
        bytes[part.start - first..part.end - first].copy_from_slice(&pages[part.clone()]);
    }
    Ok(bytes.into())
}
