//! The folder that gets each damaged object as it was found, and the report, before anything is changed.
//!
//! Beside those of all repairs lies one for what is unfinished, so that killing a repair loses no object and hides no loss.

use std::{
    fs::{self, DirBuilder},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::executor::block_on;
use rankfs_proto::Timestamp;
use rankfs_store::{SharedStore, StoreError, remains, replace_secret};

use super::Report;

/// These begin the names of what is unfinished. The bytes of an object that an earlier release has deleted in order to be stored anew:
const REPLACEMENT: &str = "replacement.";
/// A report of losses that count if the held ranks have been released:
const UNDECIDED: &str = "undecided.";
/// A report of losses that nobody has been shown:
const UNTOLD: &str = "untold.";

pub struct Aside {
    own: PathBuf,
    unfinished: PathBuf,
}

impl Aside {
    pub fn new(parent: PathBuf, Timestamp { seconds, nanos }: Timestamp) -> Aside {
        let own = parent.join(format!("{seconds}.{:03}", nanos / 1_000_000));
        Aside { own, unfinished: parent.join("unfinished") }
    }

    /// Keeps all that can be read of it, with zeros for the rest.
    pub fn keep(&self, store: &SharedStore, object: &str) -> Result<()> {
        match block_on(remains(&**store, object)) {
            Err(StoreError::Missing | StoreError::Damaged(_)) => Ok(()),
            read => write(&self.own, object, &read.with_context(|| format!("cannot read {object}"))?),
        }
    }

    pub fn keep_report(&self, report: &mut Report) -> Result<()> {
        report.kept_in = Some(self.own.display().to_string());
        write(&self.own, "report.json", &serde_json::to_vec_pretty(report)?)
    }

    /// Has each replacement stored, and then forgets it.
    pub fn finish_replacements(&self, store: impl Fn(&str, Bytes) -> Result<()>) -> Result<()> {
        self.list(REPLACEMENT)?.into_iter().try_for_each(|(object, path)| {
            store(&object, fs::read(&path)?.into())?;
            Ok(fs::remove_file(path)?)
        })
    }

    /// For losses that are about to be made final.
    pub fn keep_untold(&self, report: &Report) -> Result<()> {
        self.keep_as(UNTOLD, report)
    }

    /// The same for those that come with the release of held ranks.
    pub fn keep_undecided(&self, report: &Report) -> Result<()> {
        self.keep_as(UNDECIDED, report)
    }

    pub fn decide(&self, were_released: bool) -> Result<()> {
        for (name, path) in self.list(UNDECIDED)? {
            match were_released {
                true => fs::rename(path, self.unfinished.join(format!("{UNTOLD}{name}")))?,
                false => fs::remove_file(path)?,
            }
        }
        Ok(())
    }

    pub fn untold(&self, were_released: bool) -> Result<Vec<Report>> {
        let read = |path: &Path| anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        let decided = self.list(UNDECIDED)?.into_iter().filter(|_| were_released);
        let paths = self.list(UNTOLD)?.into_iter().chain(decided);
        paths
            .map(|(_, path)| read(&path).with_context(|| format!("cannot read {}", path.display())))
            .collect()
    }

    pub fn forget_untold(&self) -> Result<()> {
        Ok(self.list(UNTOLD)?.into_iter().try_for_each(|(_, path)| fs::remove_file(path))?)
    }

    fn keep_as(&self, kind: &str, report: &Report) -> Result<()> {
        let report = Report { kept_in: Some(self.own.display().to_string()), ..report.clone() };
        write(
            &self.unfinished,
            &format!("{kind}{:016x}", rand::random::<u64>()),
            &serde_json::to_vec(&report)?,
        )
    }

    /// The unfinished files of one kind, each with the rest of its name.
    fn list(&self, kind: &str) -> Result<Vec<(String, PathBuf)>> {
        let entries = match fs::read_dir(&self.unfinished) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries.with_context(|| format!("cannot list {}", self.unfinished.display()))?,
        };
        let entries: Vec<_> = entries.collect::<io::Result<_>>()?;
        let named = |entry: &fs::DirEntry| {
            Some((entry.file_name().to_str()?.strip_prefix(kind)?.into(), entry.path()))
        };
        // A draft was not written to its end.
        Ok(entries
            .iter()
            .filter_map(named)
            .filter(|(name, _): &(String, _)| !name.ends_with(".draft"))
            .collect())
    }
}

fn write(folder: &Path, name: &str, bytes: &[u8]) -> Result<()> {
    // Tables and journals have the keys of blocks.
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    made.and_then(|()| replace_secret(&folder.join(name), bytes))
        .and_then(|()| folder.ancestors().take(2).try_for_each(|it| fs::File::open(it.join("."))?.sync_all()))
        .with_context(|| {
            format!("cannot keep {name} in {}: name another folder with --aside", folder.display())
        })
}
