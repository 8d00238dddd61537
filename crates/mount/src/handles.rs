//! Open files or directories, by the number that the kernel has for each.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use parking_lot::RwLock;
use rankfs_fuse::FileHandle;
use rankfs_proto::Errno;
use rustc_hash::FxHashMap;

use crate::serve::Result;

pub struct Handles<T> {
    next: AtomicU64,
    open: RwLock<FxHashMap<FileHandle, Arc<T>>>,
}

impl<T> Handles<T> {
    pub fn new() -> Handles<T> {
        Handles { next: AtomicU64::new(1), open: RwLock::default() }
    }

    pub fn insert(&self, value: impl Into<Arc<T>>) -> FileHandle {
        let handle = FileHandle(self.next.fetch_add(1, Ordering::Relaxed));
        self.open.write().insert(handle, value.into());
        handle
    }

    pub fn get(&self, handle: FileHandle) -> Result<Arc<T>> {
        self.open.read().get(&handle).cloned().ok_or(Errno::Io)
    }

    pub fn remove(&self, handle: FileHandle) -> Result<Arc<T>> {
        self.open.write().remove(&handle).ok_or(Errno::Io)
    }
}
