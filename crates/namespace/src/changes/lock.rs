//! flock and fcntl locks. They are rows, so they survive a takeover and move with the inode.

use rankfs_proto::{
    Errno, Ino,
    lock::{FileLock, LockMode, MAX_LOCKS_NAMED},
    ops::{Change, Outcome},
};

use super::Author;
use crate::{
    rows::{HeldLock, Key},
    stop::{Step, require},
    view::{FileLocks, View, blocks_in},
};

const MAX_LOCKS_PER_FILE: u32 = 1 << 20;
/// A directory's locks move with it in one task.
const MAX_LOCKS_PER_DIRECTORY: u32 = 1024;

pub fn lock(view: &mut View, author: &Author, ino: Ino, lock: &FileLock) -> Step<Outcome> {
    view.plan.safe_only = true;
    let most = if view.home(ino)?.is_directory() { MAX_LOCKS_PER_DIRECTORY } else { MAX_LOCKS_PER_FILE };
    require(lock.first <= lock.last, Errno::Invalid)?;
    let mut new =
        HeldLock { client: author.client, rank: view.rank, session: author.session, lock: lock.granted() };
    let mut table = FileLocks::open(view, ino)?;
    let own = table.touched_by(author.client, lock)?;
    let splits = own.iter().any(|old| old.lock.left_after(lock).count() > 1);
    if (lock.mode != LockMode::Unlock || splits) && table.count() >= most {
        // The refusal keeps this change, so a table that is full of ended sessions' locks does not stay so.
        return table.sweep().map(|()| Outcome::Error(Errno::NoLocks));
    }

    for ended in table.conflicts(author.client, lock)?.map_err(|_| Errno::Again)? {
        table.remove(&ended)?;
    }
    table.sweep_a_little()?;

    for old in own {
        table.remove(&old)?;
        for part in old.lock.left_after(lock) {
            if (part.mode, old.rank, old.session) == (lock.mode, new.rank, new.session) {
                (new.lock.first, new.lock.last) =
                    (part.first.min(new.lock.first), part.last.max(new.lock.last));
            } else {
                table.add(&HeldLock { lock: part, ..old })?;
            }
        }
    }
    if lock.mode != LockMode::Unlock {
        table.add(&new)?;
    }
    table.save().map(|()| Outcome::Done)
}

/// Refuses a change if a lock that it rests on has gone. While a lock's row is there, nobody has been given one that
/// conflicts with it, even if its session has ended. So the rank of that session need not be asked, and may be down.
pub fn require_locks(view: &mut View, author: &Author, change: &Change, locks: &[FileLock]) -> Step<()> {
    let file = match change {
        Change::Write { file, write } if !blocks_in(&write.extents).is_empty() => view.node(*file)?,
        _ => view.home(change.home().ino)?,
    };
    let rows = FileLocks::rows_of(view, &file, author.client, locks)?.ok_or(Errno::LockLost)?;
    if locks.len() == MAX_LOCKS_NAMED {
        for HeldLock { rank, session, .. } in rows {
            view.get_raw(view.map.resolve(rank), Key::Session(rank, session))?.ok_or(Errno::LockLost)?;
        }
    }
    Ok(())
}
