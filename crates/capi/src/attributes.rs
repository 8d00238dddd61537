//! Attributes, plain and extended.

use rankfs_proto::{
    Attr, Errno, Timestamp,
    access::READ,
    ops::{SetAttr, SetTime, XattrMode},
};

use crate::{
    Result,
    client::{Fs, connected, paths},
    count,
    pointers::{Input, Out, Output, Text, empty_stat, given},
    status,
};

pub fn permissions(mode: u32) -> u16 {
    mode as u16 & 0o7777
}

pub fn fill_stat(out: Out<libc::stat>, Attr { handle, core, counts }: Attr) -> Result<()> {
    let out = given(out)?.write(empty_stat());
    (out.st_ino, out.st_mode) = (handle.ino.shown(), core.kind.type_bits() | u32::from(core.mode));
    (out.st_nlink, out.st_uid, out.st_gid, out.st_rdev) =
        (counts.links as _, core.uid, core.gid, core.device().into());
    (out.st_size, out.st_blocks, out.st_blksize) =
        (core.shown_size() as i64, core.blocks() as i64, 128 << 10);
    (out.st_atime, out.st_atime_nsec) = (counts.atime.seconds, counts.atime.nanos.into());
    let mtime = counts.shown_mtime(&core);
    (out.st_mtime, out.st_mtime_nsec) = (mtime.seconds, mtime.nanos.into());
    (out.st_ctime, out.st_ctime_nsec) = (counts.ctime.seconds, counts.ctime.nanos.into());
    Ok(())
}

pub fn truncation(size: i64, opened: bool) -> Result<SetAttr> {
    let size = Some(u64::try_from(size).map_err(|_| Errno::Invalid)?);
    Ok(SetAttr { size, opened, ..SetAttr::default() })
}

async fn stat(fs: Fs<'_>, path: Text, follow: bool) -> Result<Attr> {
    Ok(connected(fs)?.files.stat(&paths(fs)?, path.bytes()?, follow).await?)
}

/// Refuses an open file's attributes if they lack what this client has lost.
pub fn shown(fs: Fs, attr: Attr) -> Result<Attr> {
    let fs = connected(fs)?;
    fs.files.check_no_opening_has_lost(attr.handle.ino)?;
    Ok(attr)
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_stat(fs: Fs, path: Text, out: Out<libc::stat>) -> i32 {
    status(async { fill_stat(out, stat(fs, path, true).await?) })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_lstat(fs: Fs, path: Text, out: Out<libc::stat>) -> i32 {
    status(async { fill_stat(out, stat(fs, path, false).await?) })
}

async fn setattr(fs: Fs<'_>, path: Text, set: SetAttr) -> Result<Attr> {
    let paths = paths(fs)?;
    let node = paths.resolve(path.bytes()?, true).await?.handle;
    Ok(connected(fs)?.files.setattr(paths.caller(), node, set).await?)
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_chmod(fs: Fs, path: Text, mode: u32) -> i32 {
    status(setattr(fs, path, SetAttr { mode: Some(permissions(mode)), ..SetAttr::default() }))
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_chown(fs: Fs, path: Text, uid: u32, gid: u32) -> i32 {
    let [uid, gid] = [uid, gid].map(|id| (id != u32::MAX).then_some(id));
    status(setattr(fs, path, SetAttr { uid, gid, ..SetAttr::default() }))
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_truncate(fs: Fs, path: Text, size: i64) -> i32 {
    status(async { setattr(fs, path, truncation(size, false)?).await })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_utimens(fs: Fs, path: Text, times: Option<&[libc::timespec; 2]>) -> i32 {
    let convert = |time: libc::timespec| match time.tv_nsec {
        libc::UTIME_OMIT => Ok(None),
        libc::UTIME_NOW => Ok(Some(SetTime::Now)),
        0..1_000_000_000 => {
            Ok(Some(SetTime::To(Timestamp { seconds: time.tv_sec, nanos: time.tv_nsec as u32 })))
        }
        _ => Err(Errno::Invalid),
    };
    let [atime, mtime] = times.map_or([Ok(Some(SetTime::Now)); 2], |times| times.map(convert));
    status(async { setattr(fs, path, SetAttr { atime: atime?, mtime: mtime?, ..SetAttr::default() }).await })
}

/// No room asks for the size.
fn fill_whole(out: Output, size: usize, bytes: &[u8]) -> Result<u64> {
    match size {
        0 => Ok(bytes.len() as u64),
        _ if size < bytes.len() => Err(Errno::Range.into()),
        _ => out.fill(size, bytes),
    }
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_getxattr(fs: Fs, path: Text, name: Text, value: Output, size: usize) -> i64 {
    count(async {
        let paths = paths(fs)?;
        let node = paths.resolve(path.bytes()?, true).await?.handle;
        let (fs, caller, name) = (connected(fs)?, paths.caller(), name.bytes()?);
        // The rank tells anybody that a file has no attributes at all.
        if name.starts_with(b"user.") {
            fs.client.may(caller, READ, &fs.client.core(caller, node).await?)?;
        }
        fill_whole(value, size, &fs.files.getxattr(caller, node, name).await?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_listxattr(fs: Fs, path: Text, list: Output, size: usize) -> i64 {
    count(async {
        let paths = paths(fs)?;
        let node = paths.resolve(path.bytes()?, true).await?.handle;
        let names = connected(fs)?.files.listxattrs(paths.caller(), node).await?;
        fill_whole(list, size, &names.iter().flat_map(|name| [name, &b"\0"[..]].concat()).collect::<Vec<_>>())
    })
}

async fn setxattr(fs: Fs<'_>, path: Text, name: Text, value: Option<&[u8]>, mode: XattrMode) -> Result<()> {
    let (paths, value) = (paths(fs)?, value.map(|value| value.to_vec().into()));
    let node = paths.resolve(path.bytes()?, true).await?.handle;
    Ok(connected(fs)?.files.setxattr(paths.caller(), node, name.bytes()?, value, mode).await?)
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_setxattr(fs: Fs, path: Text, name: Text, value: Input, size: usize, flags: i32) -> i32 {
    let mode = match flags {
        0 => Ok(XattrMode::Any),
        libc::XATTR_CREATE => Ok(XattrMode::Create),
        libc::XATTR_REPLACE => Ok(XattrMode::Replace),
        _ => Err(Errno::Invalid),
    };
    status(async { setxattr(fs, path, name, Some(value.bytes(size)?), mode?).await })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_removexattr(fs: Fs, path: Text, name: Text) -> i32 {
    status(setxattr(fs, path, name, None, XattrMode::Replace))
}
