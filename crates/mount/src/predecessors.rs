//! Evicting a killed mount as soon as its path is mounted again, so that nobody waits 45 s for its locks.
//!
//! Each mount keeps its client's secret in a private file, which it has locked for as long as it lives. So a free lock proves
//! a death. The files are found by the machine's boot too, since a copy of its disk would have them unlocked.

use std::{
    fs::{self, DirBuilder, File},
    hash::BuildHasher,
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rankfs_client::Client;
use rustc_hash::FxBuildHasher;
use rustix::fs::{FlockOperation, flock};

/// This mount's own file.
pub struct SignOfLife {
    path: PathBuf,
    _locked: File,
}

impl Drop for SignOfLife {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

pub fn succeed(client: &Client, mount_point: &Path) -> io::Result<SignOfLife> {
    let folder = match rustix::process::geteuid().as_raw() {
        0 => PathBuf::from("/run/rankfs-mounts"),
        user => PathBuf::from(format!("/run/user/{user}/rankfs-mounts")),
    };
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
    let stem = format!("{:016x}", FxBuildHasher.hash_one((boot, mount_point)));
    for entry in fs::read_dir(&folder)? {
        let path = entry?.path();
        if path.file_stem() == Some(stem.as_ref()) {
            tokio::spawn(evict_if_dead(client.clone(), path));
        }
    }
    let path = folder.join(format!("{stem}.{:016x}", rand::random::<u64>()));
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
    flock(&file, FlockOperation::LockExclusive)?;
    file.write_all(&client.secret().to_le_bytes())?;
    Ok(SignOfLife { path, _locked: file })
}

async fn evict_if_dead(client: Client, path: PathBuf) -> io::Result<()> {
    let (mut file, mut secret) = (File::open(&path)?, [0; size_of::<u64>()]);
    flock(&file, FlockOperation::NonBlockingLockExclusive)?;
    file.read_exact(&mut secret)?;
    client.report_death(u64::from_le_bytes(secret)).await.map_err(io::Error::other)?;
    tracing::info!("an earlier mount of this path was killed, and is being evicted");
    fs::remove_file(path)
}
