//! A rank's counts show a cross-rank change from some time between its commit and its reply.
//! A file's also show it to whoever comes after somebody has seen one of the names that it changed.

use rankfs_proto::{Counts, Ino, Name, ops::Change};

use super::{Context, EXPLICIT_TIMES, FileSystem};

/// What a change that has happened did to one inode's counts.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Lag {
    pub ino: Ino,
    /// The tick of its reply, or of the first that showed one of `names`. Only a call that began earlier may miss it.
    pub until: u64,
    /// Empty for a directory's counts.
    pub names: Vec<(Ino, Name)>,
    links: i64,
    entries: i64,
    mtime_before: Option<i64>,
}

impl Lag {
    pub fn of(change: &Change, [before, after]: [&FileSystem; 2], ino: Ino, until: u64) -> Option<Lag> {
        let (old, new) = before.get(ino).zip(after.get(ino))?;
        let links = i64::from(new.links) - i64::from(old.links);
        let entries = new.entries.len() as i64 - old.entries.len() as i64;
        ((links, entries) != (0, 0) || old.mtime != new.mtime).then(|| Lag {
            ino,
            until,
            names: if new.is_dir() { Vec::new() } else { names_in(change) },
            links,
            entries,
            mtime_before: old.mtime,
        })
    }
}

/// The names that a change reads and writes, each with its directory.
pub fn names_in(change: &Change) -> Vec<(Ino, Name)> {
    match change {
        Change::Make { dir, name, .. }
        | Change::Link { dir, name, .. }
        | Change::Unlink { dir, name, .. }
        | Change::Rmdir { dir, name, .. } => vec![(dir.ino, name.clone())],
        Change::Rename { from_dir, from_name, to_dir, to_name, .. } => {
            vec![(from_dir.ino, from_name.clone()), (to_dir.ino, to_name.clone())]
        }
        _ => Vec::new(),
    }
}

impl FileSystem {
    /// Whether these are the inode's counts, but for some of the changes that the call may miss.
    /// Nothing that has not happened can be in them.
    pub(super) fn has_counts(&self, context: &Context, ino: Ino, counts: &Counts) -> bool {
        let Some(node) = self.get(ino) else { return false };
        if node.is_dir() && context.ignores_directory_counts {
            return true;
        }
        let lags = || {
            self.lags
                .iter()
                .filter(|lag| lag.ino == ino && context.lags_from.is_some_and(|from| from < lag.until))
        };
        let mut possible = vec![(i64::from(node.links), node.entries.len() as i64)];
        for lag in lags() {
            possible.extend(
                possible
                    .clone()
                    .into_iter()
                    .map(|(links, entries)| (links - lag.links, entries - lag.entries)),
            );
            possible.sort_unstable();
            possible.dedup();
        }
        let mtime = Some(counts.mtime.seconds).filter(|seconds| EXPLICIT_TIMES.contains(seconds));
        possible.contains(&(counts.links.into(), counts.entries as i64))
            && (mtime == node.mtime || lags().any(|lag| lag.mtime_before == mtime))
    }
}
