//! Real programs, run through mounts, with contents. Work is handed from mount to mount, as a scheduler hands it
//! from node to node, so no mount's cache answers for what another wrote.

mod conda;
mod software;
mod task_tree;
pub mod workflow;

use std::{
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, bail, ensure};

pub use self::{conda::CondaPackage, software::Software, task_tree::TaskTree};
use super::{layout::Place, session::Access};

/// The mounts of the file system under test. Each stands for a compute node.
#[derive(Clone)]
pub struct Nodes(Vec<PathBuf>);

impl Nodes {
    pub fn of(access: Access) -> Result<Nodes> {
        let Access::Mounts(mounts) = access else {
            bail!(
                "this scenario runs programs, so it needs mounts: give --target rankfs-mount, ceph-fuse or posix:PATH"
            );
        };
        Ok(Nodes(mounts))
    }

    /// One local directory stands for them all.
    pub fn local(dir: &Path) -> Nodes {
        Nodes(vec![dir.into()])
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Where a node finds this place. With too few mounts, nodes share them.
    pub fn path(&self, node: usize, place: &Place) -> PathBuf {
        self.0[node % self.0.len()].join(place.path.trim_start_matches('/'))
    }
}

/// Runs a program that must succeed, and returns what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// The value that this share of `values` does not exceed.
pub fn quantile(mut values: Vec<f64>, share: f64) -> f64 {
    values.sort_unstable_by(f64::total_cmp);
    values[((values.len() - 1) as f64 * share).round() as usize]
}
