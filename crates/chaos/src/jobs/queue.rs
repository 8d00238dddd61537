//! Passes files from a job to a later one on any client, as a batch scheduler would: through the local disk.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;

use super::JobKind;

pub struct Queue(PathBuf);

impl Queue {
    /// The work that waits for jobs of this kind.
    pub fn of(history: &Path, kind: JobKind) -> Result<Queue> {
        let folder = history.join(format!("queue.{kind}"));
        fs::create_dir_all(&folder)?;
        Ok(Queue(folder))
    }

    pub fn put(&self, paths: &[String]) -> Result<()> {
        let draft = self.0.with_extension(format!("{:x}", rand::random::<u64>()));
        fs::write(&draft, paths.join("\n"))?;
        Ok(fs::rename(&draft, self.0.join(draft.extension().expect("it has one")))?)
    }

    /// Whoever removes an entry has it.
    pub fn take(&self) -> Option<Vec<String>> {
        fs::read_dir(&self.0).ok()?.flatten().find_map(|entry| {
            let text = fs::read_to_string(entry.path()).ok()?;
            fs::remove_file(entry.path()).ok()?;
            Some(text.lines().map(Into::into).collect())
        })
    }
}
