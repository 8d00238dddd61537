//! Open files or directories, by the number that the kernel has for each.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use parking_lot::RwLock;
use rankfs_fuse::FileHandle;
use rankfs_proto::Errno;
use rustc_hash::FxHashMap;
use serde::{Serialize, de::DeserializeOwned};

use crate::serve::Result;
use crate::succession::Parts;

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

    pub fn all(&self) -> Vec<Arc<T>> {
        self.open.read().values().cloned().collect()
    }

    /// Each keeps its number.
    pub fn pass<S: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        parts: &mut Parts,
        save: impl Fn(&T) -> S,
        resume: impl Fn(FileHandle, S) -> Arc<T>,
    ) {
        let all = || self.open.read().iter().map(|(&handle, it)| (handle, save(it))).collect::<Vec<_>>();
        parts.pass(
            name,
            || (self.next.load(Ordering::Relaxed), all()),
            |(next, all): (u64, Vec<(FileHandle, S)>)| {
                self.next.store(next, Ordering::Relaxed);
                *self.open.write() =
                    all.into_iter().map(|(handle, it)| (handle, resume(handle, it))).collect();
            },
        );
    }

    pub fn get(&self, handle: FileHandle) -> Result<Arc<T>> {
        self.open.read().get(&handle).cloned().ok_or(Errno::Io)
    }

    pub fn remove(&self, handle: FileHandle) -> Result<Arc<T>> {
        self.open.write().remove(&handle).ok_or(Errno::Io)
    }
}
