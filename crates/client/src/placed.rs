//! Directories that a command has reached by a path, and takes things from only while they still have it.
//!
//! A handle follows its directory wherever users move that. A command that works through a tree for minutes would then go on
//! removing or replacing files in their new place, so it has the rank compare the path with each such change.

use rankfs_proto::{
    Errno, Handle, Ino,
    expiry::{UNCHECKED, digest_of_path},
    level::Newest,
    ops::{Expected, InPlace},
};

use crate::{Client, Paths, Result};

/// A rank walks up only so far for one request. No path that a program could type is deeper.
const MAX_CHECKED_DEPTH: usize = 2048;

#[derive(Clone, Debug)]
pub struct Placed {
    pub handle: Handle,
    /// From the root, with a slash before each name. None if it is too deep to be checked.
    path: Option<Vec<u8>>,
    depth: usize,
}

impl Placed {
    /// The directory that `path` leads to, by whatever links.
    pub async fn at(paths: &Paths, path: &[u8]) -> Result<Placed> {
        loop {
            let handle = paths.resolve(path, true).await?.handle;
            match Placed::now(paths, handle).await {
                Err(error) if error.errno() == Errno::Again => {}
                // It may have been moved between the two looks.
                Ok(_) if paths.resolve(path, true).await?.handle.ino != handle.ino => {}
                found => return found,
            }
        }
    }

    /// Wherever it is at present.
    async fn now(paths: &Paths, handle: Handle) -> Result<Placed> {
        let (client, mut way, mut at) = (paths.client(), Vec::new(), handle);
        let top = Placed::top_of_credential(client).await?;
        while at.ino != top.handle.ino {
            let parent = client.parent(paths.caller(), at).await?.handle;
            way.push((client.name_of(at).await?, at));
            at = parent;
        }
        Ok(way.iter().rfold(top, |above, (name, handle)| above.child(name, *handle)))
    }

    /// A confined client may not climb above it.
    async fn top_of_credential(client: &Client) -> Result<Placed> {
        let mut top = Placed { handle: Handle::ROOT, path: Some(Vec::new()), depth: 0 };
        for name in
            client.identity().path.iter().flat_map(|path| path.split('/')).filter(|name| !name.is_empty())
        {
            top =
                top.child(name.as_bytes(), client.own_step(top.handle, name.as_bytes()).await?.entry.handle);
        }
        Ok(top)
    }

    pub fn child(&self, name: &[u8], handle: Handle) -> Placed {
        let above = self.path.as_deref().filter(|_| self.depth < MAX_CHECKED_DEPTH);
        Placed { handle, path: above.map(|above| [above, b"/", name].concat()), depth: self.depth + 1 }
    }

    pub fn digest(&self) -> u64 {
        self.path.as_deref().map_or(UNCHECKED, digest_of_path)
    }

    /// That a name here still holds this inode, and this version of it. None if the rank cannot check the path too.
    pub fn still_holds(&self, client: &Client, ino: Ino, version: Option<u64>) -> Option<Expected> {
        let dir_path = digest_of_path(self.path.as_deref()?);
        Newest::at(client.map().level, InPlace { ino, version, dir_path }).map(Expected::InPlace)
    }

    /// It may be untrue at once, so it is no guard where [`still_holds`](Self::still_holds) can be had.
    pub async fn is_still_there(&self, paths: &Paths) -> Result<bool> {
        let Some(path) = &self.path else { return Ok(true) };
        let mut at = Handle::ROOT;
        for name in path.split(|&byte| byte == b'/').skip(1) {
            match paths.client().own_step(at, name).await {
                Err(error)
                    if matches!(error.errno(), Errno::NotFound | Errno::NotDirectory | Errno::Stale) =>
                {
                    return Ok(false);
                }
                step => at = step?.entry.handle,
            }
        }
        Ok(at.ino == self.handle.ino)
    }
}
