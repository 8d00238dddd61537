//! A rank's counts show a cross-rank change from some time between its commit and its reply.

use rankfs_proto::{Counts, Ino};

use super::{Context, EXPLICIT_TIMES, FileSystem};

/// What a change that has happened did to one inode's counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lag {
    pub ino: Ino,
    /// The tick of its reply. Only a call that began earlier may miss it.
    pub until: u64,
    links: i64,
    entries: i64,
    mtime_before: Option<i64>,
}

impl Lag {
    pub fn between(before: &FileSystem, after: &FileSystem, ino: Ino, until: u64) -> Option<Lag> {
        let (old, new) = before.get(ino).zip(after.get(ino))?;
        let links = i64::from(new.links) - i64::from(old.links);
        let entries = new.entries.len() as i64 - old.entries.len() as i64;
        ((links, entries) != (0, 0) || old.mtime != new.mtime).then_some(Lag {
            ino,
            until,
            links,
            entries,
            mtime_before: old.mtime,
        })
    }
}

impl FileSystem {
    /// Whether these are the inode's counts, but for some of the changes that the call may miss.
    /// Nothing that has not happened can be in them.
    pub(super) fn has_counts(&self, context: &Context, ino: Ino, counts: &Counts) -> bool {
        let Some(node) = self.get(ino) else { return false };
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
