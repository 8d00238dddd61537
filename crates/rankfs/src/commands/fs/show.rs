//! `ls` and `stat`.

use std::io::{self, IsTerminal};

use anyhow::Result;
use rankfs_admin::{
    output::{say, say_bytes},
    subtree::locate,
};
use rankfs_client::Paths;
use rankfs_proto::{Attr, Core, Errno, Kind, Name, Timestamp, ops::MAX_PAGE_ENTRIES};

pub async fn list(fs: &Paths, (typed, path): (&[u8], &[u8]), long: bool, heading: bool) -> Result<()> {
    let (client, caller) = (fs.client(), fs.caller());
    let dir = match super::lead_to(fs, path, true).await {
        Ok(Some(entry)) if entry.kind == Kind::Directory => entry.handle,
        // A link that root may not follow is shown as itself.
        Err(error) if fs.refused_link().is_none() => return Err(error),
        _ => return show(fs, typed, Some(fs.lstat(path).await?).filter(|_| long)).await,
    };
    if heading {
        say_bytes(&[&printable(typed), &b":"[..]].concat())?;
    }
    let mut next = Some(Name::default());
    while let Some(after) = next {
        let page = client.list(caller, dir, &after, MAX_PAGE_ENTRIES, long).await?;
        for child in page.entries {
            let attr = match child.attr {
                None if long => match client.lookup(caller, dir, &child.name).await {
                    Err(error) if error.errno() == Errno::NotFound => continue,
                    found => Some(found?),
                },
                attr => attr.filter(|_| long),
            };
            show(fs, &child.name, attr).await?;
        }
        next = page.next;
    }
    Ok(())
}

async fn show(fs: &Paths, name: &[u8], attr: Option<Attr>) -> Result<()> {
    let Some(attr @ Attr { core, counts, .. }) = &attr else { return say_bytes(&printable(name)) };
    let Core { uid, gid, size, .. } = core;
    let details =
        format!("{} {:>3} {uid:>5} {gid:>5} {size:>12} {:.0} ", mode(core), counts.links, time(counts.mtime));
    say_bytes(&[details.into_bytes(), printable(name), arrow(fs, attr).await?].concat())
}

pub async fn stat(fs: &Paths, path: &[u8], follow: bool) -> Result<()> {
    let attr = if follow { fs.stat(path).await? } else { fs.lstat(path).await? };
    let Attr { handle, core, counts } = &attr;
    let rank = locate(fs.client(), *handle).await?.rank;
    say_bytes(&[b"path:  ".into(), printable(path), arrow(fs, &attr).await?].concat())?;
    say(format_args!("type:  {}\ninode: {}\nrank:  {rank}", name_of(core.kind), handle.ino.shown()))?;
    say(format_args!("mode:  {:04o} ({})\nuid:   {}\ngid:   {}", core.mode, mode(core), core.uid, core.gid))?;
    say(format_args!("links: {}\nsize:  {}", counts.links, core.size))?;
    say(format_args!(
        "atime: {}\nmtime: {}\nctime: {}",
        time(counts.atime),
        time(counts.mtime),
        time(counts.ctime)
    ))
}

async fn arrow(fs: &Paths, attr: &Attr) -> Result<Vec<u8>> {
    if attr.core.kind != Kind::Symlink {
        return Ok(Vec::new());
    }
    Ok([b" -> ".into(), printable(&fs.client().readlink(fs.caller(), attr.handle).await?)].concat())
}

/// A pipe gets the exact bytes. A terminal must not be given a stranger's escape sequences.
fn printable(name: &[u8]) -> Vec<u8> {
    if io::stdout().is_terminal() {
        String::from_utf8_lossy(name).replace(char::is_control, "?").into()
    } else {
        name.into()
    }
}

fn name_of(kind: Kind) -> &'static str {
    match kind {
        Kind::File => "file",
        Kind::Directory => "directory",
        Kind::Symlink => "symbolic link",
        Kind::Fifo => "fifo",
        Kind::Socket => "socket",
        Kind::CharDevice => "character device",
        Kind::BlockDevice => "block device",
    }
}

fn mode(core: &Core) -> String {
    unix_mode::to_string(core.kind.type_bits() | u32::from(core.mode))
        + if core.acls.is_empty() { "" } else { "+" }
}

/// One beyond the year 9999 shows as the last that can be.
fn time(time: Timestamp) -> jiff::Timestamp {
    let nearest = if time.seconds < 0 { jiff::Timestamp::MIN } else { jiff::Timestamp::MAX };
    jiff::Timestamp::new(time.seconds, time.nanos as i32).unwrap_or(nearest)
}
