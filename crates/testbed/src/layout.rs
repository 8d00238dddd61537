//! `local.toml`: what `up` has made on this machine, so that it can start or stop the same again.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    pub own_ceph: bool,
    #[serde(default)]
    pub racks: u16,
    /// The addresses of `s0`, `s1` and so on.
    pub servers: Vec<String>,
    /// By the name of the process.
    pub mounts: BTreeMap<String, PathBuf>,
}

impl Layout {
    pub fn load(dir: &Path) -> Result<Layout> {
        let path = Layout::path(dir);
        match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                bail!(
                    "`rankfs up` did not make the cluster in {}, so it cannot start or stop it",
                    dir.display()
                )
            }
            text => toml::from_str(&text?).with_context(|| format!("{} is wrong", path.display())),
        }
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        Ok(rankfs_store::replace_file(&Layout::path(dir), &toml::to_string(self)?)?)
    }

    fn path(dir: &Path) -> PathBuf {
        dir.join("local.toml")
    }
}
