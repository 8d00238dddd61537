//! The folder that gets each damaged object as it was found, and the report, before anything is changed.

use std::{fs::DirBuilder, os::unix::fs::DirBuilderExt, path::PathBuf};

use anyhow::{Context, Result};
use futures::executor::block_on;
use rankfs_proto::Timestamp;
use rankfs_store::{SharedStore, StoreError, replace_secret};

use super::Report;

pub struct Aside(PathBuf);

impl Aside {
    pub fn new(parent: PathBuf, Timestamp { seconds, nanos }: Timestamp) -> Aside {
        Aside(parent.join(format!("{seconds}.{:03}", nanos / 1_000_000)))
    }

    pub fn keep(&self, store: &SharedStore, object: &str) -> Result<()> {
        match block_on(store.load(object)) {
            Err(StoreError::Missing | StoreError::Damaged(_)) => Ok(()),
            loaded => self.write(object, &loaded.with_context(|| format!("cannot read {object}"))?.0),
        }
    }

    pub fn keep_report(&self, report: &mut Report) -> Result<()> {
        report.kept_in = Some(self.0.display().to_string());
        self.write("report.json", &serde_json::to_vec_pretty(report)?)
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        // Tables and journals have the keys of blocks.
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        made.and_then(|()| replace_secret(&self.0.join(name), bytes)).with_context(|| {
            format!("cannot keep {name} in {}: name another folder with --aside", self.0.display())
        })
    }
}
