//! Proving that the walk has missed no name.
//!
//! Users may rename things at the source meanwhile, out of a directory that the walk has yet to reach and into one that it has
//! left. So all directories are listed again once it is over. If each is still as the walk found it, there has been a moment
//! at which the source had just the names that were imported.

use std::{collections::HashMap, sync::Arc};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rankfs_proto::{Kind, Name, Timestamp};
use rayon::Scope;
use rustix::fs::FileType;
use xxhash_rust::xxh3::xxh3_64;

use super::{source::Original, stamps::Stamp, tally::Tally, walk::Directory};

/// A digest of some names, in any order. A ctime alone may be too coarse to show a change.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Names(u64);

impl Names {
    pub fn add(&mut self, name: &[u8]) {
        self.0 = self.0.wrapping_add(xxh3_64(name));
    }
}

/// What the walk found in each directory, and its ctime before that.
#[derive(Default)]
pub struct Listed(Mutex<HashMap<Stamp, (Names, Timestamp)>>);

impl Listed {
    pub fn note(&self, dir: &Directory, names: Names) {
        self.0.lock().insert(dir.stamp, (names, dir.original.ctime()));
    }

    /// Reports each directory that has changed. It blocks.
    pub fn review(&self, top: &Directory, tally: &Tally) {
        let place = (top.original.clone(), Name::new("."));
        rayon::scope(|scope| self.start(scope, tally, place, top.stamp, top.path.clone()));
    }

    fn start<'a>(
        &'a self,
        scope: &Scope<'a>,
        tally: &'a Tally,
        (parent, name): (Arc<Original>, Name),
        stamp: Stamp,
        path: Vec<u8>,
    ) {
        // One that the walk has not listed has been reported then, or is new in a parent that is reported now.
        let Some(found) = self.0.lock().remove(&stamp) else { return };
        scope.spawn(move |scope| {
            let compare = || {
                let Some(dir) = parent.child(&name)?.filter(|it| it.core.kind == Kind::Directory) else {
                    return Ok(());
                };
                let (dir, mut names) = (Arc::new(dir), Names::default());
                for entry in dir.names().context("cannot list it again")? {
                    let entry = entry?;
                    let name = Name::new(entry.file_name().to_bytes());
                    if matches!(&*name, b"." | b"..") {
                        continue;
                    }
                    names.add(&name);
                    if matches!(entry.file_type(), FileType::Directory | FileType::Unknown) {
                        let (stamp, path) = (stamp.child(&name), [&path[..], b"/", &name].concat());
                        self.start(scope, tally, (dir.clone(), name), stamp, path);
                    }
                }
                ensure!(
                    (names, dir.ctime()) == found,
                    "it changed meanwhile, so some of its names may be missing"
                );
                Ok(())
            };
            compare().unwrap_or_else(|error| tally.fail(&path, &error));
        });
    }
}
