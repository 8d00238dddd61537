//! rankfs through its client library.

use std::io;

use rankfs_client::{
    Client, Error, Paths, SealProgress,
    file::{Access, Files},
};
use rankfs_proto::{Caller, ops::RenameMode};

use super::{Call, Counters, Node, Reply};

pub struct Library(Paths, Files);

impl Library {
    pub fn new(client: Client) -> Library {
        Library(client.paths(Caller::root()), Files::new(client))
    }

    pub async fn call(&self, call: Call<'_>) -> io::Result<Reply> {
        self.try_call(call).await.map_err(|error| match error {
            Error::Errno(errno) => io::Error::from_raw_os_error(errno as i32),
            other => io::Error::other(other),
        })
    }

    async fn try_call(&self, call: Call<'_>) -> Result<Reply, Error> {
        let paths = &self.0;
        match call {
            Call::Stat(path) => {
                let attr = paths.stat(path).await?;
                return Ok(Reply::Node(Node {
                    mode: attr.core.mode.into(),
                    links: attr.counts.links,
                    size: attr.core.size,
                }));
            }
            Call::List(path) => {
                let entries = paths.list(path, false).await?;
                let names = entries.iter().map(|entry| String::from_utf8_lossy(&entry.name).into_owned());
                return Ok(Reply::Names(names.collect()));
            }
            Call::Create { path, mode } => _ = paths.create(path, mode as u16).await?,
            // These are boxed for the same reason as sealing.
            Call::Write { path, contents } => Box::pin(self.write(path, contents.0)).await?,
            Call::Read(path) => return Box::pin(self.read(path)).await.map(Reply::Contents),
            Call::Mkdir(path) => _ = paths.mkdir(path, 0o755).await?,
            Call::Link { from, to } => _ = paths.link(from, to).await?,
            Call::Rename { from, to } => _ = paths.rename(from, to, RenameMode::Replace).await?,
            Call::Unlink(path) => _ = paths.unlink(path).await?,
            Call::Rmdir(path) => _ = paths.rmdir(path).await?,
            Call::Seal(path) => {
                let (top, progress) = (paths.resolve(path, true).await?.handle, SealProgress::default());
                // Boxed, or every call of every client would be as large as this one.
                Box::pin(paths.client().seal(paths.caller(), top, &progress))
                    .await
                    .map_err(|error| error.errno())?;
            }
            Call::RemoveSealed(path) => {
                let (dir, name) = paths.resolve_parent(path.as_bytes()).await?;
                paths.client().remove_sealed(paths.caller(), dir, name).await?;
            }
            Call::Sync(_) => paths.client().sync().await?,
        }
        Ok(Reply::Done)
    }

    async fn write(&self, path: &str, contents: &[u8]) -> Result<(), Error> {
        let (Library(paths, files), access) = (self, Access { write: true, ..Access::default() });
        let place = paths.resolve_parent(path.as_bytes()).await?;
        let (file, _) = files.create(paths.caller(), place, 0o644, access, true).await?;
        file.write(0, contents).await?;
        Ok(file.flush().await?)
    }

    async fn read(&self, path: &str) -> Result<Vec<u8>, Error> {
        let (Library(paths, files), access) = (self, Access { read: true, ..Access::default() });
        let (file, core) =
            files.open(paths.caller(), paths.resolve(path, true).await?.handle, access).await?;
        Ok(file.read(0, core.size as usize).await?.into())
    }

    pub fn counters(&self) -> Counters {
        let stats = self.0.client().stats();
        Counters {
            requests: stats.requests_sent - stats.shadow_queries,
            shadow_queries: stats.shadow_queries,
            evictions: stats.evictions,
            capabilities: stats.capabilities,
        }
    }

    /// Whatever a workload needed to be safe, it has waited for already.
    pub async fn close(&self) {
        _ = self.0.client().close().await;
    }
}
