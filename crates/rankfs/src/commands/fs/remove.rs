//! `rm`.

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rankfs_client::Paths;
use rankfs_proto::{Errno, Handle, Kind, Name, ops::MAX_PAGE_ENTRIES};

const UNLINKS_AT_ONCE: usize = 256;

pub async fn remove(fs: &Paths, path: &[u8], recursive: bool, force: bool) -> Result<()> {
    let entry = match fs.resolve(path, false).await {
        Err(error) if force && error.errno() == Errno::NotFound => return Ok(()),
        found => found?,
    };
    if entry.kind != Kind::Directory {
        fs.unlink(path).await?;
        return Ok(());
    }
    if recursive {
        let (_, name) = fs.resolve_parent(path).await?;
        let named = Name::new(name).check().is_ok() && entry.handle.ino != Handle::ROOT.ino;
        ensure!(named, "`/`, `.` and `..` are never emptied: name what is in them");
        let without_slashes = &path[..=path.iter().rposition(|&byte| byte != b'/').unwrap_or(0)];
        ensure!(fs.resolve(without_slashes, false).await?.kind == Kind::Directory, Errno::NotDirectory);
        empty(fs, entry.handle).await?;
    }
    fs.rmdir(path).await?;
    Ok(())
}

/// What is left to do. A tree may be deeper than the thread's stack allows for.
enum Chore {
    /// Of the names after this one.
    Empty(Handle, Name),
    Rmdir(Handle, Name),
}

async fn empty(fs: &Paths, top: Handle) -> Result<()> {
    let (client, caller) = (fs.client(), fs.caller());
    let mut chores = vec![Chore::Empty(top, Name::default())];
    while let Some(chore) = chores.pop() {
        let (dir, after) = match chore {
            Chore::Empty(dir, after) => (dir, after),
            Chore::Rmdir(dir, name) => {
                client.rmdir(caller, dir, &name).await?;
                continue;
            }
        };
        let page = client.list(caller, dir, &after, MAX_PAGE_ENTRIES, false).await?;
        let (dirs, files): (Vec<_>, Vec<_>) =
            page.entries.iter().partition(|child| child.entry.kind == Kind::Directory);
        let unlink = async |name| client.unlink(caller, dir, name).await.map(drop);
        stream::iter(files)
            .map(Ok)
            .try_for_each_concurrent(UNLINKS_AT_ONCE, |file| unlink(&file.name))
            .await?;
        chores.extend(page.next.map(|next| Chore::Empty(dir, next)));
        for child in dirs.into_iter().rev() {
            chores.push(Chore::Rmdir(dir, child.name.clone()));
            chores.push(Chore::Empty(child.entry.handle, Name::default()));
        }
    }
    Ok(())
}
