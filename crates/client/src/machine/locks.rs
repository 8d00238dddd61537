//! Which file locks were taken through which session. The ranks enforce them. The client only has to know
//! that ending a session of its own accord would drop some.

use std::collections::BTreeMap;

use rankfs_proto::{
    Ino,
    lock::{FileLock, LockMode},
};

use super::SessionId;

#[derive(Default)]
pub(super) struct Locks(BTreeMap<Ino, Vec<(FileLock, SessionId)>>);

impl Locks {
    /// A rank has granted this lock or unlock, which replaces whatever its owner had in the range.
    pub fn granted(&mut self, file: Ino, lock: &FileLock, session: SessionId) {
        let before = self.0.remove(&file).into_iter().flatten();
        let kept = before.flat_map(|(old, through)| old.left_after(lock).map(move |part| (part, through)));
        let held: Vec<_> = kept.chain((lock.mode != LockMode::Unlock).then_some((*lock, session))).collect();
        if !held.is_empty() {
            self.0.insert(file, held);
        }
    }

    pub fn any_through(&self, session: SessionId) -> bool {
        self.0.values().flatten().any(|(_, through)| *through == session)
    }

    pub fn session_ended(&mut self, session: SessionId) {
        self.0.retain(|_, held| {
            held.retain(|(_, through)| *through != session);
            !held.is_empty()
        });
    }
}
