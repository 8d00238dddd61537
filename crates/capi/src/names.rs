//! Making and removing names.

use rankfs_proto::{Errno, ops::RenameMode};

use crate::{
    attributes::permissions,
    client::{Fs, connected, paths},
    count,
    pointers::{Output, Text},
    status,
};

/// As on Linux, a new directory takes no set-id bit from its maker.
fn directory_permissions(mode: u32) -> u16 {
    permissions(mode) & 0o1777
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_mkdir(fs: Fs, path: Text, mode: u32) -> i32 {
    status(async { Ok(paths(fs)?.mkdir(path.bytes()?, directory_permissions(mode)).await?) })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_mkdirs(fs: Fs, path: Text, mode: u32) -> i32 {
    status(async { Ok(paths(fs)?.mkdir_all(path.bytes()?, directory_permissions(mode)).await?) })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_rmdir(fs: Fs, path: Text) -> i32 {
    status(async { Ok(paths(fs)?.rmdir(path.bytes()?).await?) })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_unlink(fs: Fs, path: Text) -> i32 {
    status(async { Ok(paths(fs)?.unlink(path.bytes()?).await?) })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_rename(fs: Fs, from: Text, to: Text) -> i32 {
    status(async {
        let (paths, from) = (paths(fs)?, from.bytes()?);
        connected(fs)?.files.commit_named(paths.caller(), paths.resolve_parent(from).await?).await?;
        Ok(paths.rename(from, to.bytes()?, RenameMode::Replace).await?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_link(fs: Fs, existing: Text, path: Text) -> i32 {
    status(async {
        let (paths, existing) = (paths(fs)?, existing.bytes()?);
        connected(fs)?.files.commit_named(paths.caller(), paths.resolve_parent(existing).await?).await?;
        Ok(paths.link(existing, path.bytes()?).await?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_symlink(fs: Fs, target: Text, path: Text) -> i32 {
    status(async { Ok(paths(fs)?.symlink(target.bytes()?, path.bytes()?).await?) })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_readlink(fs: Fs, path: Text, buffer: Output, size: usize) -> i64 {
    count(async {
        if size == 0 {
            return Err(Errno::Invalid.into());
        }
        buffer.fill(size, &paths(fs)?.readlink(path.bytes()?).await?)
    })
}
