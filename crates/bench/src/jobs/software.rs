//! A real software tree: this machine's Python, with its standard library.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use walkdir::WalkDir;

use super::run;

const FIND_PYTHON: &str = "import os, sys, sysconfig
print(sys.base_prefix)
for path in os.path.realpath(sys.executable), sysconfig.get_path('stdlib'): print(os.path.relpath(path, sys.base_prefix))";
/// What a small tool imports. It prints where the last of them came from.
const START: &str = "import argparse, csv, datetime, decimal, email.message, gzip, hashlib, json, logging, pathlib, random, \
                     re, shutil, subprocess, tempfile, typing, urllib.request; print(urllib.request.__file__)";

pub struct Software {
    /// Holds the archive, and a local copy to compare with.
    scratch: TempDir,
    /// Relative to the tree's top.
    interpreter: PathBuf,
}

impl Software {
    pub fn pack() -> Result<Software> {
        let found = run(Command::new("python3").args(["-c", FIND_PYTHON]))?;
        let [prefix, interpreter, library] = *found.lines().collect::<Vec<_>>() else {
            anyhow::bail!("python3 described itself as {found:?}");
        };
        let software = Software { scratch: TempDir::new()?, interpreter: interpreter.into() };
        let left_out = ["site-packages", "test", "*.opt-?.pyc"].map(|name| format!("--exclude={name}"));
        let mut tar = Command::new("tar");
        run(tar
            .args(["-C", prefix, "-cf"])
            .arg(software.archive())
            .args(left_out)
            .args([interpreter, library]))?;
        software.unpack(&software.local_copy())?;
        Ok(software)
    }

    pub fn unpack(&self, tree: &Path) -> Result<()> {
        fs::create_dir_all(tree)?;
        run(Command::new("tar").arg("-xf").arg(self.archive()).arg("-C").arg(tree)).map(drop)
    }

    pub fn python(&self, tree: &Path) -> PathBuf {
        tree.join(&self.interpreter)
    }

    pub fn start(&self, tree: &Path) -> Result<()> {
        let module = run(Command::new(self.python(tree)).args(["-E", "-s", "-c", START]))?;
        ensure!(Path::new(&module).starts_with(tree), "Python took {module} from outside {}", tree.display());
        Ok(())
    }

    /// Reads every file, and compares the tree with the local copy. Returns its entries and bytes.
    pub fn verify(&self, tree: &Path) -> Result<(u64, u64)> {
        let (local, mut entries, mut bytes) = (self.local_copy(), 0, 0);
        for entry in WalkDir::new(tree) {
            let entry = entry?;
            let (path, twin) = (entry.path(), local.join(entry.path().strip_prefix(tree)?));
            if entry.file_type().is_file() {
                let contents = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
                ensure!(contents == fs::read(twin)?, "{} has the wrong contents", path.display());
                bytes += contents.len() as u64;
            }
            entries += 1;
        }
        let expected = WalkDir::new(local).into_iter().count() as u64;
        ensure!(entries == expected, "{} has {entries} entries, not {expected}", tree.display());
        Ok((entries, bytes))
    }

    fn archive(&self) -> PathBuf {
        self.scratch.path().join("python.tar")
    }

    pub fn local_copy(&self) -> PathBuf {
        self.scratch.path().join("python")
    }
}
