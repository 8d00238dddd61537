//! Where an inode is: the rank that its handle names, unless we have learnt better.

use std::{sync::Arc, time::Duration};

use rankfs_proto::{Entry, Handle, Ino, Kind, RankId, control::RankMap, mark};

use super::{env::backoff, recent::Recent};

/// How many moves each generation remembers. Forgetting one costs one more request.
const GENERATION: usize = 16 << 10;
/// A request is sent on this often without a pause. More means that its inode is in transit.
const FREE_DETOURS: u32 = 4;

pub(super) struct Routes {
    pub map: Arc<RankMap>,
    moved: Recent<RankId>,
}

impl Default for Routes {
    fn default() -> Routes {
        Routes { map: Arc::default(), moved: Recent::new(GENERATION) }
    }
}

impl Routes {
    pub fn rank_of(&self, handle: Handle) -> RankId {
        self.map.resolve(self.moved_to(handle.ino).unwrap_or(handle.rank))
    }

    pub fn update(&self, handle: Handle) -> Handle {
        Handle { rank: self.rank_of(handle), ..handle }
    }

    /// A rank has said that the inode went to `rank`.
    pub fn note_move(&mut self, ino: Ino, rank: RankId) {
        self.moved.insert(ino, rank);
    }

    /// The inode has just been seen at its rank, so no older note may send us elsewhere.
    pub fn note_sighting(&mut self, handle: Handle) {
        if self.moved_to(handle.ino).is_some_and(|rank| rank != handle.rank) {
            self.note_move(handle.ino, handle.rank);
        }
    }

    /// A directory's name is rewritten whenever it moves, so one that is current is as good as a sighting.
    pub fn note_entry(&mut self, entry: Entry) {
        if entry.kind == Kind::Directory {
            self.note_sighting(entry.handle);
        }
    }

    /// A note has led to a rank that no longer knows the inode. Once a file has no name, each rank drops
    /// its stub in its own time, so the handle itself may know better.
    pub fn forget(&mut self, ino: Ino) {
        mark!("client: an old forward led nowhere");
        self.moved.remove(ino);
    }

    /// An inode that is opened by way of a note has no claim on the stub that the note came from.
    pub fn hold(&mut self, ino: Ino) {
        self.moved.hold(ino);
    }

    pub fn let_go(&mut self, ino: Ino) {
        self.moved.let_go(ino);
    }

    pub fn moves(&self) -> Vec<(Ino, RankId)> {
        self.moved.all()
    }

    pub fn is_diverted(&self, handle: Handle) -> bool {
        self.rank_of(handle) != self.map.resolve(handle.rank)
    }

    fn moved_to(&self, ino: Ino) -> Option<RankId> {
        self.moved.get(ino)
    }
}

/// How long a request should rest before its next detour.
pub(super) fn rest(detours: u32) -> Option<Duration> {
    let extra = detours.checked_sub(FREE_DETOURS)?;
    Some(backoff(Duration::from_millis(2), extra, Duration::from_millis(100)))
}
