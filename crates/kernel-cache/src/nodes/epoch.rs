//! One number that voids all of the stored answers, for the rare things that no receipt of the client's shows.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

/// It ends when a lent name comes into doubt, when the kernel is told of new rights to a directory, and when a directory's
/// place in the kernel changes or comes into doubt. That must happen under the lock of whatever has changed.
#[derive(Clone, Default)]
pub struct Epoch(Arc<Line>);

/// Every request reads it, so nothing that changes often may share its line of the processor's cache.
#[derive(Default)]
#[repr(align(128))]
struct Line(AtomicU64);

impl Epoch {
    /// It must be read before anything that an answer rests on.
    pub fn now(&self) -> u64 {
        self.0.0.load(SeqCst)
    }

    pub fn end(&self) {
        self.0.0.fetch_add(1, SeqCst);
    }
}
