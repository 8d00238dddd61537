//! What all the openings of one file share, apart from its contents.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use rankfs_proto::Handle;

use super::{Files, Shared, locks::Locks};
use crate::{Held, contents::Op};

pub struct Inode {
    pub shared: Arc<Shared>,
    pub handle: Handle,
    pub locks: Locks,
    /// One of its openings has been for reading, and moves its time of access.
    pub is_being_read: AtomicBool,
    /// The next read that is seen counts for its time of access.
    pub awaits_read: AtomicBool,
    /// Another process opened it, at some time before `opened_at`.
    pub is_inherited: AtomicBool,
    opened_at: Instant,
    _held: Held,
}

impl Inode {
    pub fn new(shared: Arc<Shared>, handle: Handle) -> Inode {
        let _held = shared.client.hold(handle.ino);
        Inode {
            shared,
            handle,
            locks: Locks::default(),
            is_being_read: false.into(),
            awaits_read: false.into(),
            is_inherited: false.into(),
            opened_at: Instant::now(),
            _held,
        }
    }

    pub fn files(&self) -> Files {
        Files(self.shared.clone())
    }

    /// Before a lock changes hands.
    pub async fn commit(&self, by: Option<u32>) {
        let file = self.handle.ino;
        _ = self.shared.client.perform_if_written(file, Op::HandOver { file, by }).await;
    }
}

impl Drop for Inode {
    fn drop(&mut self) {
        if *self.is_being_read.get_mut() {
            let was_open_for =
                if *self.is_inherited.get_mut() { Duration::MAX } else { self.opened_at.elapsed() };
            self.files().note_last_close(self.handle, was_open_for);
        }
        let mut open = self.shared.open.lock();
        // The file may have been opened anew since the last reference went.
        if open.get(&self.handle.ino).is_some_and(|inode| inode.strong_count() == 0) {
            open.remove(&self.handle.ino);
        }
    }
}
