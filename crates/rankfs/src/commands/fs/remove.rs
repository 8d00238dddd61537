//! `rm`.

use std::rc::Rc;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rankfs_client::{Paths, placed::Placed};
use rankfs_proto::{
    Errno, Handle, Ino, Kind, Name,
    ops::{Change, Expected, MAX_PAGE_ENTRIES},
};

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
        empty(fs, Placed::at(fs, without_slashes).await?).await?;
    }
    fs.rmdir(path).await?;
    Ok(())
}

/// What is left to do. A tree may be deeper than the thread's stack allows for.
enum Chore {
    /// Of the names after this one.
    Empty(Rc<Placed>, Name),
    Rmdir(Rc<Placed>, Name, Ino),
}

/// Leaves whatever has been moved away or replaced since it was listed.
async fn empty(fs: &Paths, top: Placed) -> Result<()> {
    let (client, caller) = (fs.client(), fs.caller());
    let as_listed = |dir: &Placed, ino| dir.still_holds(client, ino, None).unwrap_or(Expected::Anything);
    let take = async |change| unless_gone(client.change(caller, change).await?.done()).map(drop);
    let mut chores = vec![Chore::Empty(top.into(), Name::default())];
    while let Some(chore) = chores.pop() {
        let (dir, after) = match chore {
            Chore::Empty(dir, after) if dir.is_still_there(fs).await? => (dir, after),
            Chore::Empty(..) => continue,
            Chore::Rmdir(dir, name, ino) => {
                let expected = as_listed(&dir, ino);
                if expected != Expected::Anything || dir.is_still_there(fs).await? {
                    take(Change::Rmdir { dir: dir.handle, name, expected }).await?;
                }
                continue;
            }
        };
        let page = client.list(caller, dir.handle, &after, MAX_PAGE_ENTRIES, false).await;
        let Some(page) = unless_gone(page)? else { continue };
        let (dirs, files): (Vec<_>, Vec<_>) =
            page.entries.iter().partition(|child| child.entry.kind == Kind::Directory);
        let unlinks = files.iter().map(|file| {
            let expected = as_listed(&dir, file.entry.handle.ino);
            Change::Unlink { dir: dir.handle, name: file.name.clone(), expected }
        });
        stream::iter(unlinks).map(Ok).try_for_each_concurrent(UNLINKS_AT_ONCE, take).await?;
        chores.extend(page.next.map(|next| Chore::Empty(dir.clone(), next)));
        for child in dirs.into_iter().rev() {
            let handle = child.entry.handle;
            chores.push(Chore::Rmdir(dir.clone(), child.name.clone(), handle.ino));
            chores.push(Chore::Empty(dir.child(&child.name, handle).into(), Name::default()));
        }
    }
    Ok(())
}

/// What has taken a name's place stays, and then fails the removal of its directory.
fn unless_gone<T>(result: rankfs_client::Result<T>) -> rankfs_client::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.errno(), Errno::Again | Errno::NotFound | Errno::Stale) => Ok(None),
        other => other.map(Some),
    }
}
