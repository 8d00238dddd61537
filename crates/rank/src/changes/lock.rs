//! flock and fcntl locks. They are rows, so they survive a takeover and move with the inode.
//! An eviction searches for nothing: a lock whose session has ended is dropped when it is next in the way.

use rankfs_proto::{
    Errno, Ino,
    lock::{FileLock, LockMode},
    mark,
    ops::Outcome,
    probe::Breach,
};

use super::Author;
use crate::{
    namespace::{Step, View, require},
    rows::{self, HeldLock, Key},
};

const MAX_LOCKS_PER_FILE: usize = 16 << 10;

pub fn lock(view: &mut View, author: &Author, ino: Ino, lock: &FileLock) -> Step<Outcome> {
    view.plan.safe_only = true;
    let file = view.home(ino)?;
    require(lock.first <= lock.last, Errno::Invalid)?;
    let mut held: Vec<HeldLock> = view.get(file.rank, Key::Locks(ino))?.unwrap_or_default();
    require(obstacle(view, &held, author.client, lock)?.is_none(), Errno::Again)?;
    held.retain(|other| !conflicts(other, author.client, lock));

    let mut held: Vec<_> = held.into_iter().flat_map(|other| remainder(other, author.client, lock)).collect();
    if lock.mode != LockMode::Unlock {
        require(held.len() < MAX_LOCKS_PER_FILE, Errno::NoLocks)?;
        held.push(HeldLock { client: author.client, rank: view.rank, session: author.session, lock: *lock });
    }
    view.write(file.rank, Key::Locks(ino), (!held.is_empty()).then(|| rows::encode(&held)))?;
    Ok(Outcome::Done)
}

/// The first lock of a live session that is in the way of `wanted`.
pub fn obstacle(
    view: &mut View,
    held: &[HeldLock],
    client: u64,
    wanted: &FileLock,
) -> Step<Option<FileLock>> {
    for other in held.iter().filter(|other| conflicts(other, client, wanted)) {
        let (rank, key) = (view.map.resolve(other.rank), Key::Session(other.rank, other.session));
        if view.peek_raw(rank, &key)?.is_some() {
            return Ok(Some(other.lock));
        }
        mark!("rank: drops the file lock of an ended session");
        view.rely_on(rank, key)?;
    }
    Ok(None)
}

fn conflicts(held: &HeldLock, client: u64, wanted: &FileLock) -> bool {
    let exclusive = held.lock.mode == LockMode::Exclusive || wanted.mode == LockMode::Exclusive;
    wanted.mode != LockMode::Unlock
        && exclusive
        && !Breach::NoLocks.planted()
        && held.lock.overlaps(wanted)
        && (held.client, held.lock.owner) != (client, wanted.owner)
}

/// What is left of `held` once its owner has replaced the range of `wanted`.
fn remainder(held: HeldLock, client: u64, wanted: &FileLock) -> Vec<HeldLock> {
    if held.client != client {
        return vec![held];
    }
    held.lock.left_after(wanted).map(|lock| HeldLock { lock, ..held }).collect()
}
