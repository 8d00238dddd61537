//! The work directory that a Nextflow run leaves, and two ways to go through it.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Result, ensure};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// Each holds the name of its directory.
const FILES: [&str; 5] = [".command.log", ".command.sh", ".exitcode", "calls.vcf", "calls.vcf.tbi"];
const OUTPUTS: usize = 2;
const MAKERS: u64 = 16;

pub struct TaskTree {
    pub seed: u64,
    pub count: u64,
}

impl TaskTree {
    pub fn make(&self, work: &Path) -> Result<()> {
        let make_task = |task| -> Result<()> {
            let dir = self.dir(work, task);
            fs::create_dir_all(&dir)?;
            Ok(FILES.iter().try_for_each(|name| fs::write(dir.join(name), mark_of(&dir)))?)
        };
        thread::scope(|scope| {
            let start = |first| {
                scope.spawn(move || (first..self.count).step_by(MAKERS as usize).try_for_each(make_task))
            };
            let makers: Vec<_> = (0..MAKERS).map(start).collect();
            makers.into_iter().try_for_each(|maker| maker.join().expect("a maker does not panic"))
        })
    }

    /// Lists every directory, looks at every file, and reads each task's exit code.
    pub fn scan(&self, work: &Path) -> Result<()> {
        let mut files = 0;
        for group in fs::read_dir(work)? {
            for dir in fs::read_dir(group?.path())? {
                let dir = dir?.path();
                for file in fs::read_dir(&dir)? {
                    check_size(&dir, &file?.path())?;
                    files += 1;
                }
                check_exit_code(&dir)?;
            }
        }
        ensure!(files == self.count * FILES.len() as u64, "{} has {files} files", work.display());
        Ok(())
    }

    /// Goes straight to each task's exit code and outputs, in the order of the tasks, which is none of their names.
    pub fn resume(&self, work: &Path) -> Result<()> {
        for dir in (0..self.count).map(|task| self.dir(work, task)) {
            check_exit_code(&dir)?;
            FILES.iter().rev().take(OUTPUTS).try_for_each(|name| check_size(&dir, &dir.join(name)))?;
        }
        Ok(())
    }

    fn dir(&self, work: &Path, task: u64) -> PathBuf {
        let hash = format!("{:032x}", xxh3_128_with_seed(&task.to_le_bytes(), self.seed));
        work.join(&hash[..2]).join(&hash[2..])
    }
}

fn mark_of(dir: &Path) -> &[u8] {
    dir.file_name().unwrap_or_default().as_encoded_bytes()
}

fn check_size(dir: &Path, file: &Path) -> Result<()> {
    ensure!(fs::metadata(file)?.len() == mark_of(dir).len() as u64, "{} has the wrong size", file.display());
    Ok(())
}

fn check_exit_code(dir: &Path) -> Result<()> {
    ensure!(fs::read(dir.join(".exitcode"))? == mark_of(dir), "{} has the wrong exit code", dir.display());
    Ok(())
}
