//! Reading directories.

use std::sync::Arc;

use parking_lot::Mutex;
use rankfs_client::file::SavedDirectory;
use rankfs_client::file::{Directory, Listing, ListingShare};
use rankfs_fuse::{FileHandle, INodeNo};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::locks::directory_locks::SavedWatched;
use super::locks::directory_locks::Watched;
use crate::serve::Shared;
use crate::succession::Parts;
use crate::{
    sealed::NO_OPENING,
    serve::{Call, Result},
};

pub struct OpenDirectory {
    directory: tokio::sync::Mutex<Directory>,
    watched: Mutex<Option<Arc<Watched>>>,
    moves_atime: bool,
}

/// Each user's share of the memory for open directories.
#[derive(Default)]
pub struct ListingShares(Mutex<FxHashMap<u32, ListingShare>>);

impl ListingShares {
    fn of(&self, uid: u32) -> ListingShare {
        let mut shares = self.0.lock();
        if !shares.contains_key(&uid) {
            shares.retain(|_, share| share.is_in_use());
        }
        shares.entry(uid).or_default().clone()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedOpenDirectory {
    directory: SavedDirectory,
    watched: Option<SavedWatched>,
    moves_atime: bool,
}

impl Shared {
    pub fn pass_open_directories(&self, parts: &mut Parts) {
        let save = |OpenDirectory { directory, watched, moves_atime }: &OpenDirectory| SavedOpenDirectory {
            directory: directory.try_lock().expect("only a request locks it").save(),
            watched: watched.lock().as_deref().map(Watched::save),
            moves_atime: *moves_atime,
        };
        let resume = |_, SavedOpenDirectory { directory, watched, moves_atime }| {
            let share = self.listing_shares.of(directory.caller.uid);
            let directory = Directory::resume(&self.client, directory, share).into();
            let watched = watched.map(|it| self.directory_locks.watch(it)).into();
            Arc::new(OpenDirectory { directory, watched, moves_atime })
        };
        self.open_directories.pass("open directories", parts, save, resume);
    }
}

impl Call {
    pub async fn opendir(self, id: INodeNo, flags: i32) -> Result<OpenDirectory> {
        let moves_atime = self.mount.atimes.directories && !self.has_asked_for_noatime(flags).await;
        let directory = Directory::open(&self.mount.client, &self.caller, self.handle(id)?).await;
        let directory = directory.map_err(|errno| self.gone_if_stale(errno))?;
        self.mount.kernel.note_directory_opening(id);
        let directory = directory.sharing(self.mount.listing_shares.of(self.caller.uid)).into();
        Ok(OpenDirectory {
            directory,
            moves_atime,
            watched: self.watch_directory(self.handle(id)?, flags).into(),
        })
    }

    pub async fn releasedir(self, id: INodeNo, dir: FileHandle) -> Result<()> {
        if self.mount.open_directories.remove(dir).is_ok() {
            self.mount.kernel.note_directory_release(id);
        }
        Ok(())
    }

    pub async fn readdir(self, dir: FileHandle, offset: u64, attrs: bool) -> Result<Listing> {
        let open = self.mount.open_directories.get(dir)?;
        open.watched.lock().take_if(|watched| !watched.was_locked());
        let mut directory = open.directory.lock().await;
        let listing = directory.read(offset, attrs).await?;
        if offset == 0 && open.moves_atime {
            self.mount.files.note_read(directory.handle());
        }
        Ok(listing)
    }

    pub async fn fsyncdir(self, id: INodeNo, dir: FileHandle) -> Result<()> {
        if dir == NO_OPENING {
            return Ok(self.mount.client.sync_as(&self.caller, Some(self.handle(id)?)).await?);
        }
        self.mount.open_directories.get(dir)?.directory.lock().await.fsync_as(&self.caller).await
    }
}
