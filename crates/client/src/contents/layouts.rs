//! The committed extents of the parts of files that were read lately. They hold for one version of a file, open or not.

use std::{collections::BTreeMap, ops::Range};

use rankfs_proto::{
    Core, Ino,
    content::{CHUNK_BYTES, Extent, inline_bytes, within},
    mark,
};

use super::lru::ByteLru;
use crate::Extents;

/// A file, and the offset where a window begins.
type Key = (Ino, u64);

pub struct Layouts {
    windows: BTreeMap<Key, Window>,
    by_age: ByteLru<Key>,
}

/// One answer of the rank.
struct Window {
    core: Core,
    end: u64,
    extents: Vec<Extent>,
}

impl Layouts {
    pub fn new(most_bytes: usize) -> Layouts {
        Layouts { windows: BTreeMap::new(), by_age: ByteLru::new(most_bytes) }
    }

    /// The file at `version` or later, and its extents in `range` then.
    pub fn get(&mut self, file: Ino, version: u64, range: Range<u64>) -> Option<(Core, Vec<Extent>)> {
        let (key, window) = self.windows.range((file, 0)..=(file, range.start)).next_back()?;
        (window.core.version >= version && window.end >= range.end).then(|| {
            self.by_age.note_use(key);
            (window.core.clone(), within(&window.extents, range).collect())
        })
    }

    pub fn insert(&mut self, file: Ino, first_chunk: u64, Extents { core, extents, next_chunk }: Extents) {
        let (key, end) = (
            (file, first_chunk * CHUNK_BYTES),
            next_chunk.map_or(u64::MAX, |next| next.saturating_mul(CHUNK_BYTES)),
        );
        // One that begins inside the new window would hide it.
        self.remove_where(file, |start, old| {
            old.core.version < core.version || (key.1..end).contains(&start)
        });
        let cost = size_of::<Window>() + size_of_val(&extents[..]) + inline_bytes(&extents);
        self.windows.insert(key, Window { core, end, extents });
        self.by_age.insert(key, cost);
        while let Some(oldest) = self.by_age.evict() {
            mark!("contents: extents leave the cache");
            self.windows.remove(&oldest);
        }
    }

    pub fn forget(&mut self, file: Ino) {
        self.remove_where(file, |_, _| true);
    }

    /// A sealed opening names a version without asking whether that is still the file's, and must not find one known to be gone.
    pub fn forget_before(&mut self, file: Ino, version: u64) {
        self.remove_where(file, |_, old| old.core.version < version);
    }

    fn remove_where(&mut self, file: Ino, is_useless: impl Fn(u64, &Window) -> bool) {
        let windows = self.windows.range((file, 0)..=(file, u64::MAX));
        let useless: Vec<Key> =
            windows.filter(|(key, window)| is_useless(key.1, window)).map(|(&key, _)| key).collect();
        for key in useless {
            self.windows.remove(&key);
            self.by_age.remove(&key);
        }
    }

    pub fn memory(&self) -> usize {
        self.by_age.bytes()
    }
}
