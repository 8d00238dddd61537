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

async fn empty(fs: &Paths, dir: Handle) -> Result<()> {
    let (client, caller) = (fs.client(), fs.caller());
    let mut next = Some(Name::default());
    while let Some(after) = next {
        let page = client.list(caller, dir, &after, MAX_PAGE_ENTRIES, false).await?;
        let (dirs, files): (Vec<_>, Vec<_>) =
            page.entries.iter().partition(|child| child.entry.kind == Kind::Directory);
        let unlink = async |name| client.unlink(caller, dir, name).await.map(drop);
        stream::iter(files)
            .map(Ok)
            .try_for_each_concurrent(UNLINKS_AT_ONCE, |file| unlink(&file.name))
            .await?;
        for child in dirs {
            Box::pin(empty(fs, child.entry.handle)).await?;
            client.rmdir(caller, dir, &child.name).await?;
        }
        next = page.next;
    }
    Ok(())
}
