//! Filling the kernel's pages, and taking them back.

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use bytes::Bytes;
use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_client::file::CAPABILITIES;
use rankfs_client::file::File;
use rankfs_proto::{
    Caller, Core, Errno,
    ops::{SetAttr, SetTime},
};
use rustc_hash::FxHashMap;

use super::OpenFile;
use crate::{
    kernel::{PrivilegedProgram, Privileges},
    process::{self, Mapping, Reading, Transfer},
    serve::{Call, Result},
};

/// Each part becomes an extent. An array of small numbers would make one for each, so beyond this many in one
/// write-back they are joined, with what the file has between them.
const MAX_SEPARATE_PARTS: usize = 64;
/// Unless they and their gaps are this long on average. What lies between joined parts counts as written, and so hides
/// a killed job's last bytes there. A chunk can remember all its ranges of this length.
const LONG_PART_BYTES: usize = 700;
/// Then the parts go separately after all, which is slow, but which no other writer can hold up.
const MAX_JOININGS: usize = 32;

/// The helper may be stuck, and whoever wants the page must get it all the same.
const PATIENCE_WITH_A_PAGE: Duration = Duration::from_secs(2);

const MAX_NON_MAPPERS: usize = 4096;

/// The threads that read lately and had no shared mapping of rankfs, each with the [era](crate::kernel::Kernel::era_of_mappings)
/// and the sizes of its memory then. A new mapping changes the sizes, unless it takes another's place. Then its pages change the era.
#[derive(Default)]
pub struct NonMappers(Mutex<FxHashMap<u32, (u64, [u64; 2])>>);

impl Call {
    pub(super) async fn read_pages(&self, open: &OpenFile, offset: u64, length: u32) -> Result<Bytes> {
        let (kernel, range) = (&self.mount.kernel, offset..offset + u64::from(length));
        kernel.note_cached_read(open.id, range.clone());
        let bytes = self.read_into_cache(open, offset, length).await?;
        let programs = kernel.privileged_programs(open.id);
        if !programs.is_empty() {
            let core = self.mount.client.core(&self.caller, open.file.handle()).await?;
            let now = self.as_program(&open.file, &core).await?;
            if programs.iter().any(|then| then.version != now.version && then.privileges != now.privileges) {
                return Err(Errno::Io);
            }
        }
        kernel.note_pages_served(open.id, range, &bytes).await;
        kernel.note_zeroing_by_truncation(open.id, offset, &bytes).await;
        Ok(bytes)
    }

    /// The kernel fills a short answer up with zeros, and shows those as far as its own size goes.
    async fn read_into_cache(&self, open: &OpenFile, offset: u64, length: u32) -> Result<Bytes> {
        let (kernel, began) = (&self.mount.kernel, Instant::now());
        for attempt in 0.. {
            let bytes = self.read_file(open.id, &open.file, offset, length).await?;
            let end = offset + bytes.len() as u64;
            if bytes.len() == length as usize || open.is_sealed {
                return Ok(bytes);
            }
            // From here on, whoever gives the kernel a larger size has this page dropped first.
            kernel.note_short_read(open.id, end);
            let has_grown = self.core_with_own_writes(open.file.handle()).await?.size > end;
            if began.elapsed() > PATIENCE_WITH_A_PAGE
                || (!has_grown && kernel.shrink_to(open.id, end, attempt).await)
            {
                return Ok(bytes);
            }
        }
        unreachable!("its patience ends first")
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
    pub(super) async fn write_back(&self, open: &OpenFile, offset: u64, pages: Bytes) -> Result<()> {
        let kernel = &self.mount.kernel;
        let _shared = open.file.write_back_for_every_job();
        let stored = kernel.stored_parts(open.id, offset, &pages);
        kernel.note_zeroing_from(open.id, offset + pages.len() as u64);
        if stored.is_empty() {
            // Storing what was there already is still a write, and `make` goes by its time.
            let now = SetAttr { mtime: Some(SetTime::Now), opened: true, ..SetAttr::default() };
            self.mount.files.setattr(&self.caller, open.file.handle(), now).await?;
        }
        let turn = kernel.turn_to_write(open.id).await;
        let stored_bytes = stored.iter().map(Range::len).sum::<usize>();
        let are_long = stored_bytes.min(pages.len() - stored_bytes) >= stored.len() * LONG_PART_BYTES;
        if stored.len() <= MAX_SEPARATE_PARTS
            || are_long
            || !self.write_joined(&open.file, offset, &pages, &stored).await?
        {
            for part in stored {
                let start = offset + part.start as u64;
                open.file.write_back(Some(start), Bytes::copy_from_slice(&pages[part])).await?;
            }
        }
        drop(turn);
        // The file may have been closed already, and then `munmap` waits for nothing that comes after this.
        open.file.flush().await?;
        if self.mount.client.is_synchronous() {
            open.file.save_by(None).await?;
        }
        kernel.note_pages_written(open.id, offset, &pages);
        kernel.write_the_rest_back(open.id, offset..offset + pages.len() as u64).await;
        Ok(())
    }

    /// False if other clients keep changing the bytes between the parts.
    async fn write_joined(
        &self,
        file: &File,
        offset: u64,
        pages: &[u8],
        parts: &[Range<usize>],
    ) -> Result<bool> {
        let start = offset + parts[0].start as u64;
        for _ in 0..MAX_JOININGS {
            let basis = self.mount.client.core(&Caller::root(), file.handle()).await?;
            match file.rewrite(basis, start, joined(file, start, pages, parts).await?).await {
                Err(Errno::Again) => {}
                written => return written.map(|()| true),
            }
        }
        Ok(false)
    }

    /// For a read round the cache, before its answer. The kernel has picked the pages that are to get its bytes. If they
    /// are a file's, and anything drops them meanwhile, such as another `mmap`, the bytes go nowhere. So we write them.
    pub(super) async fn store_if_read_into_mappings(
        &self,
        source: INodeNo,
        offset: u64,
        bytes: &Bytes,
    ) -> Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let (kernel, others) =
            (&self.mount.kernel, self.mount.other_mounts.devices(self.mount.kernel.device()));
        let stores_elsewhere = !others.is_empty() && self.mount.reading(self.pid).await != Reading::Plain;
        let mappings = match kernel.era_of_mappings() {
            _ if stores_elsewhere => self.mappings_now().await,
            Some(era) => self.mappings(era).await,
            None => return Ok(()),
        };
        if mappings.is_empty() {
            return Ok(());
        }
        for call in Transfer::reads_of(self.pid, source.0).await {
            let Some(skipped) = call.start(self.pid).await.and_then(|start| offset.checked_sub(start)) else {
                continue;
            };
            for (mapping, offset, part) in
                destinations(&call.buffers, &mappings, skipped..skipped + bytes.len() as u64)
            {
                if !mapping.is_writable {
                    continue;
                } else if mapping.device == kernel.device() {
                    self.store(INodeNo(mapping.ino), offset, bytes.slice(part)).await?;
                } else if let Err(error) = mapping.store(self.pid, offset, bytes.slice(part)).await {
                    // The read's own bytes still land, unless their pages are dropped just now.
                    tracing::warn!("cannot guard a read into a mapping of another mount: {error}");
                }
            }
        }
        Ok(())
    }

    async fn mappings(&self, era: u64) -> Vec<Mapping> {
        let Some(sizes) = process::memory_sizes(self.pid) else { return Vec::new() };
        if self.mount.non_mappers.0.lock().get(&self.pid) == Some(&(era, sizes)) {
            return Vec::new();
        }
        let mappings = self.mappings_now().await;
        if mappings.is_empty() {
            let mut known = self.mount.non_mappers.0.lock();
            if known.len() == MAX_NON_MAPPERS {
                known.clear();
            }
            known.insert(self.pid, (era, sizes));
        }
        mappings
    }

    async fn mappings_now(&self) -> Vec<Mapping> {
        let mut mappings = process::shared_mappings(Some(self.pid)).await.unwrap_or_default();
        let own = self.mount.kernel.device();
        let others = self.mount.other_mounts.devices(own);
        mappings.retain(|mapping| mapping.device == own || others.contains(&mapping.device));
        mappings
    }

    /// Like a store through a mapping, which never makes the file longer.
    async fn store(&self, id: INodeNo, offset: u64, mut bytes: Bytes) -> Result<()> {
        let kernel = &self.mount.kernel;
        let Some(open) = self.mount.open_files.mapper_of(id) else {
            return Ok(());
        };
        bytes.truncate(
            self.core_with_own_writes(open.file.handle()).await?.size.saturating_sub(offset) as usize
        );
        let range = offset..offset + bytes.len() as u64;
        let _shared = open.file.write_back_for_every_job();
        // Earlier stores must come first.
        kernel.drop_overwritten_pages(id, range.clone()).await?;
        let turn = kernel.turn_to_write(id).await;
        open.file.write_back(Some(offset), bytes).await?;
        drop(turn);
        open.file.flush().await?;
        kernel.drop_overwritten_pages(id, range).await
    }
}

/// The mappings, and the offsets in their files, that get some of a call's bytes in `part`, each with those, counted from the start of `part`.
fn destinations<'a>(
    buffers: &[Range<u64>],
    mappings: &'a [Mapping],
    part: Range<u64>,
) -> Vec<(&'a Mapping, u64, Range<usize>)> {
    let (mut found, mut before) = (Vec::new(), 0u64);
    for buffer in buffers {
        let address = |count: u64| buffer.start.saturating_add(count.saturating_sub(before)).min(buffer.end);
        for mapping @ Mapping { addresses, offset, .. } in mappings {
            let (start, end) =
                (address(part.start).max(addresses.start), address(part.end).min(addresses.end));
            if start < end {
                let at = (before.saturating_add(start - buffer.start) - part.start) as usize;
                found.push((
                    mapping,
                    offset + (start - addresses.start),
                    at..at.saturating_add((end - start) as usize),
                ));
            }
        }
        before = before.saturating_add(buffer.end - buffer.start);
    }
    found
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

#[test]
fn a_part_of_a_read_goes_to_whatever_is_mapped_where_it_lands() {
    let mapping =
        |addresses, ino| Mapping { addresses, device: String::new(), ino, offset: 1000, is_writable: true };
    let mappings = [mapping(100..200, 1), mapping(200..300, 2)];
    let found = destinations(&[0..10, 190..220, 50..110], &mappings, 15..95);
    let [one, two] = &mappings;
    assert_eq!(found, [(one, 1095, 0..5), (two, 1000, 5..25), (one, 1000, 75..80)]);
}
