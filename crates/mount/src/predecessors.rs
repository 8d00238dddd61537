//! Evicting a killed mount as soon as its path is mounted again, so that nobody waits 45 s for its locks.
//!
//! Each mount keeps its client's secret in a private file, which it has locked for as long as it lives. So a free lock proves
//! a death. The files are found by the machine's boot too, since a copy of its disk would have them unlocked.
//!
//! A job can outlive its mount, believe that it still has a lock, and go on through the new one. So a death is reported only
//! once the kernel has ended the old file system, which any open descriptor keeps.

use std::{
    fs::{self, DirBuilder, File},
    hash::BuildHasher,
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use rankfs_client::Client;
use rustc_hash::FxBuildHasher;
use rustix::fs::{FlockOperation, flock};

use crate::Mounted;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Beyond this many files, the old ones of other paths' dead mounts are removed.
const MANY_FILES: usize = 256;
const OLD: Duration = Duration::from_secs(3600);

/// This mount's own file.
pub struct SignOfLife {
    pub path: PathBuf,
    pub locked: File,
}

pub fn private_folder(user: u32, name: &str) -> PathBuf {
    if user == 0 { format!("/run/{name}") } else { format!("/run/user/{user}/{name}") }.into()
}

/// Returns how the paths of this mount point's files begin.
pub fn evict_the_dead(client: &Client, mount: &Mounted) -> io::Result<PathBuf> {
    let folder = private_folder(rustix::process::geteuid().as_raw(), "rankfs-mounts");
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let boot = crate::callers::machine::boot_id()?;
    let stem = format!("{:016x}", FxBuildHasher.hash_one((boot, &mount.path)));
    for (count, entry) in fs::read_dir(&folder)?.enumerate() {
        let path = entry?.path();
        if path.file_stem() == Some(stem.as_ref()) {
            tokio::spawn(evict_if_dead(client.clone(), path));
        } else if count >= MANY_FILES {
            _ = remove_if_long_dead(&path);
        }
    }
    Ok(folder.join(stem))
}

pub fn show_life(client: &Client, mount: &Mounted, stem: &Path) -> io::Result<SignOfLife> {
    // A file system has this entry for as long as it lasts. Its name is soon used again, but not its inode number.
    let entries = ["-fuseblk", ""].map(|suffix| format!("/sys/class/bdi/{}{suffix}", mount.device()));
    let mut entries = entries.iter().filter_map(|entry| Some((entry, inode_of(entry)?)));
    let (entry, inode) = entries.next().ok_or(io::ErrorKind::NotFound)?;
    let path = stem.with_extension(format!("{:016x}", rand::random::<u64>()));
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
    flock(&file, FlockOperation::LockExclusive)?;
    file.write_all(format!("{} {entry} {inode}", client.secret()).as_bytes())?;
    Ok(SignOfLife { path, locked: file })
}

fn inode_of(path: &str) -> Option<u64> {
    fs::metadata(path).ok().map(|it| it.ino())
}

fn read_if_dead(path: &Path) -> io::Result<String> {
    let file = File::open(path)?;
    flock(&file, FlockOperation::NonBlockingLockShared)?;
    io::read_to_string(file)
}

fn remove_if_long_dead(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.modified()?.elapsed().is_ok_and(|age| age > OLD) {
        read_if_dead(path)?;
        fs::remove_file(path)?;
    }
    Ok(())
}

async fn evict_if_dead(client: Client, path: PathBuf) -> io::Result<()> {
    let text = read_if_dead(&path)?;
    let [secret, entry, inode] = text.split(' ').collect::<Vec<_>>()[..] else { return Ok(()) };
    while inode_of(entry).is_some_and(|found| Ok(found) == inode.parse()) {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    client.report_death(secret.parse().map_err(io::Error::other)?).await.map_err(io::Error::other)?;
    tracing::info!("an earlier mount of this path was killed, and is being evicted");
    fs::remove_file(path)
}
