//! Passing all that is under `.snap` to a successor. Each snapshot's client goes over as the mount's own does.

use std::{collections::BTreeMap, sync::Arc};

use rankfs_client::file::{Directory, ListingShare, SavedDirectory, SavedFile, SavedFiles};
use rankfs_proto::{Name, snapshot::SnapshotId};
use serde::{Deserialize, Serialize};

use super::{Past, clients::Reader, reads::Opened};
use crate::succession::Parts;

#[derive(Serialize, Deserialize)]
enum SavedOpened {
    File(SnapshotId, Box<SavedFile>),
    Directory(SnapshotId, Box<SavedDirectory>),
    Index(Vec<Name>),
}

fn snapshot_of(reader: &Reader) -> SnapshotId {
    reader.client.snapshot().expect("it reads one")
}

impl Past {
    /// None while one is being added or closed.
    pub fn readers(&self) -> Option<Vec<Arc<Reader>>> {
        self.clients.all()
    }

    pub fn pass(&self, parts: &mut Parts) {
        let Past { clients, nodes, numbers, opened, is_shown: _, root: _ } = self;
        parts.table("nodes in snapshots", nodes);
        parts.table("numbers in snapshots", numbers);
        let by_snapshot = || -> BTreeMap<_, _> {
            self.readers().expect("it is at rest").into_iter().map(|it| (snapshot_of(&it), it)).collect()
        };
        let ids = || by_snapshot().into_keys().collect::<Vec<_>>();
        parts.pass("snapshots being read", ids, |ids: Vec<_>| {
            ids.into_iter().for_each(|id| drop(clients.resume(id)))
        });
        let readers = by_snapshot();
        let save = |opened: &Opened| match opened {
            Opened::File { file, _reader } => SavedOpened::File(snapshot_of(_reader), file.save().into()),
            Opened::Directory { directory, _reader } => {
                let saved = directory.try_lock().expect("only a request locks it").save();
                SavedOpened::Directory(snapshot_of(_reader), saved.into())
            }
            Opened::Index(names) => SavedOpened::Index(names.clone()),
        };
        opened.pass("open in snapshots", parts, save, |_, saved| {
            Arc::new(match saved {
                SavedOpened::File(id, file) => Opened::File {
                    file: readers[&id].files.resume_file(*file),
                    _reader: readers[&id].clone(),
                },
                SavedOpened::Directory(id, saved) => {
                    let directory = Directory::resume(&readers[&id].client, *saved, ListingShare::default());
                    Opened::Directory { directory: directory.into(), _reader: readers[&id].clone() }
                }
                SavedOpened::Index(names) => Opened::Index(names),
            })
        });
        for (id, reader) in &readers {
            let resume = |saved: SavedFiles| reader.files.resume(saved);
            parts.pass(&format!("client of snapshot {id}"), || reader.files.save(), resume);
        }
    }
}
