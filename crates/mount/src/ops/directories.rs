//! Reading directories.

use fuser::{FileHandle, INodeNo};
use rankfs_client::file::{Directory, Listing};

use crate::serve::{Call, Result};

pub type OpenDirectory = tokio::sync::Mutex<Directory>;

impl Call {
    pub async fn opendir(self, id: INodeNo) -> Result<OpenDirectory> {
        let directory = Directory::open(&self.mount.client, &self.caller, self.handle(id)?).await?;
        Ok(OpenDirectory::new(directory))
    }

    pub async fn readdir(self, dir: FileHandle, offset: u64, attrs: bool) -> Result<Listing> {
        self.mount.open_directories.get(dir)?.lock().await.read(offset, attrs).await
    }

    pub async fn fsyncdir(self, id: INodeNo) -> Result<()> {
        // Only the directory's present rank, so that another's takeover does not hold this up.
        let rank = self.mount.client.getattr(&self.caller, self.handle(id)?).await?.handle.rank;
        Ok(self.mount.client.sync_rank(rank).await?)
    }
}
