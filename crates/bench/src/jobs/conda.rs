//! A conda package of the software, which `micromamba` installs with no network: it unpacks that into its cache, and links from there.

use std::{collections::HashMap, fs, path::Path, process::Command};

use anyhow::Result;
use serde_json::json;
use tempfile::TempDir;
use walkdir::WalkDir;

use super::{Software, run};

const ARCHIVE: &str = "software-1-0.tar.bz2";

pub struct CondaPackage(TempDir);

impl CondaPackage {
    pub fn can_be_installed() -> bool {
        run(Command::new("micromamba").arg("--version")).is_ok()
    }

    /// The copies are in directories that are numbered from 0.
    pub fn build(software: &Software, copies: u64) -> Result<CondaPackage> {
        let (package, tree, mut paths) = (CondaPackage(TempDir::new()?), TempDir::new()?, Vec::new());
        (0..copies).try_for_each(|copy| software.unpack(&tree.path().join(copy.to_string())))?;
        // Without these it would read each file that it links.
        let sums = run(Command::new("find")
            .args([".", "-type", "f", "-exec", "sha256sum", "{}", "+"])
            .current_dir(&tree))?;
        let sums: HashMap<_, _> = sums
            .lines()
            .filter_map(|line| line.split_once("  ./"))
            .map(|(sum, path)| (Path::new(path), sum))
            .collect();
        for entry in WalkDir::new(&tree).sort_by_file_name() {
            let entry = entry?;
            if !entry.file_type().is_dir() {
                let kind = if entry.path_is_symlink() { "softlink" } else { "hardlink" };
                let (path, size) = (entry.path().strip_prefix(&tree)?, entry.metadata()?.len());
                let sum = sums.get(path).unwrap_or(&"");
                paths.push(json!({ "_path": path, "path_type": kind, "sha256": sum, "size_in_bytes": size }));
            }
        }
        let index =
            json!({ "name": "software", "version": "1", "build": "0", "build_number": 0, "depends": [] });
        let info = tree.path().join("info");
        fs::create_dir(&info)?;
        fs::write(info.join("index.json"), index.to_string())?;
        fs::write(info.join("paths.json"), json!({ "paths": paths, "paths_version": 1 }).to_string())?;
        let (archive, tops) = (package.0.path().join(ARCHIVE), (0..copies).map(|copy| copy.to_string()));
        // Its contents say how it is compressed. Real packages use zstd, and bzip2 would take most of the time.
        run(Command::new("tar").arg("-cf").arg(archive).arg("info").args(tops).current_dir(&tree))?;
        Ok(package)
    }

    /// Makes `envs/ENVIRONMENT` in `root`, which also has the cache.
    pub fn install(&self, root: &Path, environment: &str) -> Result<()> {
        fs::create_dir_all(root)?;
        let mut create = Command::new("micromamba");
        create
            .args(["create", "--no-rc", "--yes", "--quiet", "--name", environment])
            .arg(self.0.path().join(ARCHIVE));
        run(create.env("MAMBA_ROOT_PREFIX", root).env("HOME", root).current_dir(root)).map(drop)
    }
}
