//! Which file locks were taken through which session. The ranks enforce them. The client only has to know
//! that ending a session of its own accord would drop some, and which open files have lost one.

use std::collections::BTreeMap;

use rankfs_proto::{
    Ino,
    lock::{FileLock, LockMode},
};

use super::SessionId;
use crate::lock_set::LockSet;

#[derive(Default)]
pub(super) struct Locks {
    held: BTreeMap<Ino, LockSet<SessionId>>,
    /// Those that ended with their session, until their owners let go of them too.
    lost: BTreeMap<Ino, LockSet<()>>,
}

impl Locks {
    /// A rank has granted this lock or unlock, which replaces whatever its owner had in the range.
    pub fn granted(&mut self, file: Ino, lock: &FileLock, session: SessionId) {
        let held = self.held.entry(file).or_default();
        held.apply(lock, session);
        if held.is_empty() {
            self.held.remove(&file);
        }
        if let Some(lost) = self.lost.get_mut(&file).filter(|_| lock.mode == LockMode::Unlock) {
            lost.apply(lock, ());
        }
    }

    pub fn any_through(&self, session: SessionId) -> bool {
        self.held.values().flat_map(LockSet::iter).any(|(_, through)| through == session)
    }

    pub fn any_lost(&self, file: Ino) -> bool {
        self.lost.get(&file).is_some_and(|lost| !lost.is_empty())
    }

    pub fn session_ended(&mut self, session: SessionId, is_open: impl Fn(Ino) -> bool) {
        self.held.retain(|&file, held| {
            for lock in held.take_tagged(session).into_iter().filter(|_| is_open(file)) {
                self.lost.entry(file).or_default().apply(&lock, ());
            }
            !held.is_empty()
        });
    }

    pub fn closed(&mut self, file: Ino) {
        self.lost.remove(&file);
    }
}

#[test]
fn a_lost_lock_counts_until_all_of_it_is_let_go_even_if_it_is_taken_again() {
    let [first, second, third] = [1, 2, 3].map(|serial| SessionId { rank: 0, serial });
    let family = rankfs_proto::lock::LockFamily::Fcntl;
    let range = |mode, first, last| FileLock { family, mode, owner: 1, pid: 0, first, last };
    let (mut locks, file) = (Locks::default(), Ino(7));
    locks.granted(file, &range(LockMode::Shared, 0, 9), first);
    locks.granted(file, &range(LockMode::Exclusive, 0, 9), second);
    locks.session_ended(first, |_| true);
    assert!(!locks.any_lost(file));
    locks.session_ended(second, |_| true);
    for (mode, from, to) in [(LockMode::Exclusive, 0, 9), (LockMode::Unlock, 0, 4), (LockMode::Unlock, 5, 9)]
    {
        assert!(locks.any_lost(file));
        locks.granted(file, &range(mode, from, to), third);
    }
    assert!(!locks.any_lost(file));
}
