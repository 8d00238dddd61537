//! Listings. The kernel shares its copy among all openings, so an offset is simply a position in the directory.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, sync::Arc};

use rankfs_client::Page;
use rankfs_fuse::{FopenFlags, INodeNo, ReplyDirectory, ReplyDirectoryPlus, ReplyOpen};
use rankfs_proto::{Errno, Ino, Kind, Name, access::READ};

use super::NO_OPENING;
use crate::{
    convert,
    fuse::answer::Answer,
    kernel_cache::{Role, SealedNode},
    serve::{Call, Result, Shared},
};

const DOTS: u64 = 2;

pub struct MayList;

/// The entries from `offset` on, or some of them. None at the end of the directory.
pub struct SealedListing {
    offset: u64,
    entries: Vec<(Name, Ino, Kind)>,
}

impl Call {
    pub async fn opendir_sealed(self, node: Arc<SealedNode>) -> Result<MayList> {
        node.tree.check_not_lost()?;
        self.mount.client.may(&self.caller, READ, &node.attr.core).map(|()| MayList)
    }

    pub async fn readdir_sealed(self, id: INodeNo, offset: u64) -> Result<SealedListing> {
        let node = self.mount.kernel.sealed(id).ok_or(Errno::Stale)?;
        let (dir, Role::Fixed { parent, .. }) = (node.attr.handle, node.role) else { return Err(Errno::Io) };
        let dots =
            [(".", dir.ino), ("..", parent)].map(|(name, ino)| (Name::new(name), ino, Kind::Directory));
        let mut entries: Vec<_> = dots.into_iter().skip(offset.min(DOTS) as usize).collect();

        let wanted = offset.saturating_sub(DOTS);
        let nearest =
            node.bookmarks.lock().range(..=wanted).next_back().map(|(at, after)| (*at, after.clone()));
        let (mut start, mut after) = nearest.unwrap_or_default();
        loop {
            // Permission was checked when the directory was opened, perhaps by somebody else.
            let Page { entries: listed, next } = self.mount.client.own_sealed_list(dir, &after).await?;
            let end = start + listed.len() as u64;
            node.bookmarks.lock().extend(next.clone().map(|next| (end, next)));
            match next {
                Some(next) if end <= wanted => (start, after) = (end, next),
                _ => {
                    let rest = listed.into_iter().skip((wanted - start) as usize);
                    entries.extend(rest.map(|it| (it.name, it.entry.handle.ino, it.entry.kind)));
                    return Ok(SealedListing { offset, entries });
                }
            }
            // The pages may all be cached, and other callers need this thread.
            tokio::task::yield_now().await;
        }
    }
}

impl SealedListing {
    /// Calls `add` until it says that the reply is full.
    fn fill(&self, mut add: impl FnMut(INodeNo, u64, rankfs_fuse::FileType, &OsStr) -> bool) {
        self.entries.iter().zip(1..).any(|((name, ino, kind), count)| {
            add(convert::shown(*ino), self.offset + count, convert::file_type(*kind), OsStr::from_bytes(name))
        });
    }
}

impl Answer<MayList> for ReplyOpen {
    fn answer(self, _: &Shared, MayList: MayList) {
        self.opened(NO_OPENING, FopenFlags::FOPEN_CACHE_DIR | FopenFlags::FOPEN_KEEP_CACHE);
    }
}

impl Answer<SealedListing> for ReplyDirectory {
    fn answer(mut self, _: &Shared, listing: SealedListing) {
        listing.fill(|id, next, kind, name| self.add(id, next, kind, name));
        self.ok();
    }
}

impl Answer<SealedListing> for ReplyDirectoryPlus {
    fn answer(mut self, _: &Shared, listing: SealedListing) {
        listing.fill(|id, next, kind, name| self.add_without_attr(id, next, kind, name));
        self.ok();
    }
}
