//! The mounts that start and stop with a cluster. Each is a process like a node, named `mount0`,
//! `mount1` and so on.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use rankfs_mount::{is_mounted, unmount as detach};
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

use super::{LocalCluster, Signal};

/// For a mount to make its last changes safe. One that needs longer is left to go on.
const EXIT_PATIENCE: Duration = Duration::from_secs(35);

impl LocalCluster {
    /// Mounts as a new client, unless this cluster is already mounted there, and returns the name of
    /// its process. The directory is made if need be.
    pub async fn mount(&self, path: &Path) -> Result<String> {
        let path = mount_point(path).with_context(|| format!("cannot mount on {}", path.display()))?;
        let (name, ours) = self.remember_mount(&path)?;
        let node = self.node(&name);
        if is_mounted(&path) {
            if node.pid().is_some() {
                return Ok(name);
            }
            if !ours {
                self.forget_mount(&path)?;
            }
            ensure!(ours, "another file system is mounted on {}", path.display());
            detach(&path)?;
        }
        if !ours {
            node.forget_errors();
        }
        node.start(
            &self.launch,
            &["mount", "--foreground", path.to_str().context("the path is not UTF-8")?],
        )?;
        while !is_mounted(&path) {
            if node.pid().is_none() {
                self.forget_mount(&path)?;
                return Err(node.obituary());
            }
            sleep(Duration::from_millis(5)).await;
        }
        Ok(name)
    }

    /// Where the cluster has been mounted since it was last stopped.
    pub fn mounts(&self) -> Vec<PathBuf> {
        self.layout.lock().mounts.values().cloned().collect()
    }

    /// Waits for each mount to make its last changes safe. It fails if a mount is in use, or if that takes too long.
    /// Returns the errors with which any have ended, as one does that has lost changes.
    pub async fn unmount_all(&self) -> Result<Vec<String>> {
        let (mounts, mut errors) = (self.layout.lock().mounts.clone(), Vec::new());
        for (name, path) in mounts {
            let node = self.node(&name);
            let ending = async {
                match node.pid() {
                    _ if !is_mounted(&path) => {}
                    Some(_) => unmount(&path).await?,
                    None => detach(&path)?,
                }
                node.exited().await;
                anyhow::Ok(())
            };
            let ended = match (timeout(EXIT_PATIENCE, ending).await, node.pid()) {
                (Ok(ended), _) => ended,
                (Err(_), None) => Ok(()),
                (Err(_), Some(pid)) => Err(anyhow!(
                    "the mount on {} has changes that are not safe yet, or a container still has it, so nothing was stopped. Try again once `rankfs status` \
                     is well, or give those changes up with `kill -9 {pid}`",
                    path.display()
                )),
            };
            // The mounts that have ended are forgotten, so the next try could not tell of them.
            if errors.is_empty() {
                ended?
            } else {
                ended.context(format!("on {}", errors.join(", and on ")))?
            }
            errors.extend(node.last_error().map(|error| format!("{}: {error}", path.display())));
            self.forget_mount(&path)?;
        }
        Ok(errors)
    }

    pub(super) fn abandon_mounts(&self) {
        for (name, path) in &self.layout.lock().mounts {
            self.signal(name, Signal::KILL);
            let _ = detach(path);
        }
    }

    /// Returns its name, and whether it was known before.
    fn remember_mount(&self, path: &Path) -> Result<(String, bool)> {
        let mut layout = self.layout.lock();
        if let Some((name, _)) = layout.mounts.iter().find(|(_, known)| *known == path) {
            return Ok((name.clone(), true));
        }
        let mut names = (0..).map(|number| format!("mount{number}"));
        let name = names.find(|name| !layout.mounts.contains_key(name)).expect("names never run out");
        layout.mounts.insert(name.clone(), path.to_owned());
        layout.save(&self.dir)?;
        Ok((name, false))
    }

    fn forget_mount(&self, path: &Path) -> Result<()> {
        let mut layout = self.layout.lock();
        layout.mounts.retain(|_, known| known != path);
        layout.save(&self.dir)
    }
}

/// The path as the kernel lists it. A mount whose process has died cannot be looked at.
fn mount_point(path: &Path) -> Result<PathBuf> {
    if !is_mounted(path) {
        fs::create_dir_all(path)?;
    }
    Ok(path.components().as_path().canonicalize()?)
}

/// Unlike [`detach`], it refuses while the mount is in use.
async fn unmount(path: &Path) -> Result<()> {
    let output =
        Command::new("fusermount3").arg("-u").arg(path).output().await.context("cannot run fusermount3")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "end the programs that use {}: {}", path.display(), complaint.trim());
    Ok(())
}
