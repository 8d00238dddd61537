//! File locks.

use std::collections::BTreeMap;

use rankfs_proto::lock::{FileLock, LockFamily, LockMode};

use super::{Context, Span};

/// By client, family, owner and first byte, each with when its session ends. One owner's never overlap.
#[derive(Clone, Debug, Default, Hash)]
pub struct Locks(BTreeMap<(usize, LockFamily, u64, u64), (FileLock, Span)>);

impl Locks {
    /// Whether a lock surely conflicts, and whether one may. They differ while its session is being evicted.
    pub fn in_the_way(&self, context: &Context, lock: &FileLock) -> (bool, bool) {
        let (mut surely, mut maybe) = (false, false);
        for (&(client, ..), (held, ends)) in &self.0 {
            if held.excludes(lock) && (client, held.owner) != (context.client, lock.owner) {
                maybe |= context.call.from <= ends.until;
                surely |= context.call.until <= ends.from;
            }
        }
        (surely, maybe)
    }

    pub fn take(&mut self, context: &Context, lock: &FileLock) {
        let key = |first| (context.client, lock.family, lock.owner, first);
        let own = self.0.range(key(0)..=key(u64::MAX)).map(|(_, &row)| row);
        for (held, ends) in own.filter(|(held, _)| held.overlaps(lock)).collect::<Vec<_>>() {
            self.0.remove(&key(held.first));
            self.0.extend(held.left_after(lock).map(|part| (key(part.first), (part, ends))));
        }
        if lock.mode != LockMode::Unlock {
            self.0.insert(key(lock.first), (*lock, context.session_ends));
        }
    }
}
