//! Taking locks ahead of an owner that strides through a file, as Open MPI does with a lock for each piece.
//!
//! A lock waits for the journal, and a client asks for one of a file's at a time. But many that are asked for together share a
//! write. A lock that is taken ahead counts as kept from its sending on, so the rules for those see to it that no answer changes.
//! Only its refusal is special: the rank asks no holder first, since two clients' answers could otherwise wait for each other.

use rankfs_proto::{
    Ino,
    lock::{FileLock, LockFamily, LockMode, MARKED_FOR},
    probe::Breach,
};

use super::{ClientMachine, MOST_KEPT, owner};

const STEPS_BEFORE_LOCKING_AHEAD: u64 = 4;
const MOST_AHEAD: u64 = 32;

/// An owner's last lock, and how many like it have come before, at equal distances.
#[derive(Default)]
pub(super) struct Stride {
    last: Option<FileLock>,
    length: u64,
    steps: u64,
}

impl Stride {
    /// A call that has been put off comes here again.
    pub fn note(&mut self, lock: FileLock) {
        let Some(last) = self.last.replace(lock).filter(|&last| last != lock) else { return };
        let length = lock.first.saturating_sub(last.first);
        let is_step = length == self.length && shifted(last, length) == Some(lock);
        (self.length, self.steps) = (length, if is_step { self.steps + 1 } else { 0 });
    }

    /// The lock that is so many steps ahead. A rank would join locks that touch.
    fn ahead(&self, steps: u64) -> Option<FileLock> {
        let last = self.last.filter(|it| it.family == LockFamily::Fcntl && it.first <= it.last)?;
        shifted(last, self.length.checked_mul(steps)?).filter(|_| self.length - 1 > last.last - last.first)
    }
}

fn shifted(lock: FileLock, by: u64) -> Option<FileLock> {
    Some(FileLock { first: lock.first.checked_add(by)?, last: lock.last.checked_add(by)?, ..lock })
}

impl ClientMachine {
    /// For each lock that an owner has been given from those that are kept, or has asked its rank for.
    pub(super) fn lock_ahead(&mut self, ino: Ino, lock: FileLock) {
        let (now, whom) = (self.env.now, owner(&lock));
        let Some(file) = self.env.kept.files.get(&ino).filter(|file| file.may_keep_for(whom, now)) else {
            return;
        };
        let stride = &file.owners[&whom].stride;
        // As many again may be kept behind it.
        let count = stride.steps.min(MOST_AHEAD).min((MOST_KEPT / 4 / file.owners.len()) as u64);
        // A test that is waiting at the rank would be shown a lock that nobody has.
        let is_tested =
            self.env.kept.tests.values().any(|&tested| tested == ino) && !Breach::AheadOfATest.planted();
        if stride.steps < STEPS_BEFORE_LOCKING_AHEAD
            || is_tested
            || stride.ahead(count.div_ceil(2)).is_none_or(|next| file.kept.covers(next))
        {
            return;
        }
        let is_free = |next: &FileLock| {
            let around = FileLock { first: next.first - 1, last: next.last.saturating_add(1), ..*next };
            let mut asked = self.env.kept.open.values().filter(|(of, _)| *of == ino).map(|(_, lock)| lock);
            self.locks.within(ino, around).next().is_none()
                && !asked
                    .any(|it| if it.owner == next.owner { it.overlaps(&around) } else { it.excludes(next) })
        };
        let next: Vec<_> = (1..=count).filter_map(|steps| stride.ahead(steps)).filter(is_free).collect();
        let file = self.env.kept.files.get_mut(&ino).expect("it was just there");
        file.owners.entry(whom).and_modify(|habit| _ = habit.marks_end.get_or_insert(now + MARKED_FOR));
        next.iter().for_each(|lock| file.kept.apply(&lock.keepable(), LockMode::Unlock));
        self.ask_for_owners(ino, next.into_iter().map(FileLock::ahead).collect());
        self.give_back_kept(ino, |_, kept| owner(kept) == whom && kept.last < lock.first);
    }
}
