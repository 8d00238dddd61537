//! The latest answer for recently used keys, one cache line each, in front of everything else.
//!
//! Commits write through it, so checkpoints and compactions never touch it.

use std::hint::black_box;

use rankfs_proto::prefetch::prefetch;

use crate::format::filter::Hashed;

/// A slot is the key's length plus one (or zero), the value's length plus one (or zero), key and value.
const SLOT_BYTES: usize = 64;
const MAX_SLOTS: usize = 1 << 19;
const PAGE_BYTES: usize = 4 << 10;
const TOUCH_BYTES: usize = 2 << 20;

pub struct RowCache {
    /// Plain bytes, because the system hands out zeroed pages only as they are touched.
    bytes: Vec<u8>,
    /// Where the first whole cache line starts.
    start: usize,
    slots: usize,
    touched: usize,
}

#[derive(Clone, Copy)]
pub struct Hit(usize);

impl RowCache {
    pub const MAX_KEY_BYTES: usize = SLOT_BYTES - 2;

    pub fn new(bytes: usize) -> RowCache {
        let slots = (bytes / SLOT_BYTES).clamp(1, MAX_SLOTS);
        let bytes = vec![0; (slots + 1) * SLOT_BYTES];
        RowCache { start: bytes.as_ptr().addr().wrapping_neg() % SLOT_BYTES, bytes, slots, touched: 0 }
    }

    /// Has the system provide a few more of its pages. A new holder's first requests would otherwise wait
    /// for all of them at once. Only while it is empty.
    pub fn touch_more(&mut self) {
        let end = self.bytes.len().min(self.touched + TOUCH_BYTES);
        self.bytes[self.touched..end].iter_mut().step_by(PAGE_BYTES).for_each(|byte| *byte = black_box(0));
        self.touched = end;
    }

    pub fn clear(&mut self) {
        *self = RowCache::new(self.slots * SLOT_BYTES);
    }

    #[inline]
    pub fn prefetch(&self, key: Hashed) {
        prefetch(&self.bytes[self.place(key.hash)]);
    }

    #[inline]
    pub fn find(&self, key: Hashed) -> Option<Hit> {
        let at = self.place(key.hash);
        let slot = &self.bytes[at..at + SLOT_BYTES];
        (usize::from(slot[0]) == key.key.len() + 1 && slot[2..].starts_with(key.key)).then_some(Hit(at))
    }

    #[inline]
    pub fn value(&self, Hit(at): Hit) -> Option<&[u8]> {
        let slot = &self.bytes[at..at + SLOT_BYTES];
        let length = usize::from(slot[1]).checked_sub(1)?;
        Some(&slot[usize::from(slot[0]) + 1..][..length])
    }

    #[inline]
    pub fn knows_absent(&self, key: Hashed) -> bool {
        self.find(key).is_some_and(|hit| self.value(hit).is_none())
    }

    #[inline]
    pub fn set(&mut self, key: Hashed, value: Option<&[u8]>) {
        let at = self.place(key.hash);
        let slot = &mut self.bytes[at..at + SLOT_BYTES];
        let (key, bytes) = (key.key, value.unwrap_or_default());
        if 2 + key.len() + bytes.len() > SLOT_BYTES {
            slot[0] = 0;
            return;
        }
        slot[0] = key.len() as u8 + 1;
        slot[1] = value.map_or(0, |value| value.len() as u8 + 1);
        slot[2..][..key.len()].copy_from_slice(key);
        slot[2 + key.len()..][..bytes.len()].copy_from_slice(bytes);
    }

    #[inline]
    fn place(&self, hash: u64) -> usize {
        self.start + (((hash >> 32) * self.slots as u64) >> 32) as usize * SLOT_BYTES
    }
}
