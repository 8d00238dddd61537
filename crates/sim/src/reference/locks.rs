//! File locks, a byte at a time. The workload locks only the first few bytes, and "all the rest".

use std::collections::BTreeMap;

use rankfs_proto::lock::{FileLock, LockFamily, LockMode};

use super::{Context, Span};

/// The last byte stands for all that follow.
const LAST_BYTE: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Byte {
    flock: bool,
    offset: u64,
}

/// For each locked byte and each client and owner: whether the lock is exclusive, and when its session ends.
#[derive(Clone, Debug, Default, Hash)]
pub struct Locks(BTreeMap<(Byte, usize, u64), (bool, Span)>);

fn bytes(lock: &FileLock) -> impl Iterator<Item = Byte> {
    let flock = lock.family == LockFamily::Flock;
    (lock.first..=lock.last.min(LAST_BYTE)).map(move |offset| Byte { flock, offset })
}

impl Locks {
    /// Whether a lock surely conflicts, and whether one may. They differ while its session is being evicted.
    pub fn in_the_way(&self, context: &Context, lock: &FileLock) -> (bool, bool) {
        let (mut surely, mut maybe) = (false, false);
        for (&(byte, client, owner), &(exclusive, ends)) in &self.0 {
            let clash = lock.mode == LockMode::Exclusive || (lock.mode == LockMode::Shared && exclusive);
            if clash && (client, owner) != (context.client, lock.owner) && bytes(lock).any(|own| own == byte)
            {
                maybe |= context.call.from <= ends.until;
                surely |= context.call.until <= ends.from;
            }
        }
        (surely, maybe)
    }

    pub fn take(&mut self, context: &Context, lock: &FileLock) {
        for byte in bytes(lock) {
            let key = (byte, context.client, lock.owner);
            match lock.mode {
                LockMode::Unlock => self.0.remove(&key),
                mode => self.0.insert(key, (mode == LockMode::Exclusive, context.session_ends)),
            };
        }
    }
}
