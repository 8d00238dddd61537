//! One file's locks, kept so that no operation's cost depends on how many there are.
//!
//! Each lock is stored twice. The index by owner finds the locks that a request replaces, and the index by range
//! finds those that are in its way. Shared records are in a third, by their ends. An eviction searches for nothing: a lock whose session has ended counts for
//! nothing from then on, and is dropped when it is in somebody's way or a sweep passes it.

use std::ops::Range;

use rankfs_proto::{
    Errno, Ino, Kind, Name,
    lock::{FileLock, LockFamily, LockMode, MAX_LOCKS_REPLACED},
    mark,
    probe::Breach,
};

use super::{Node, View};
use crate::{
    budget::WorkLimits,
    rows::{self, HeldLock, Key, LockTable},
    stop::{Obstacle, Step, Stop, require},
};

const BY_OWNER: u8 = 0;
const BY_RANGE: u8 = 1;
const BY_END: u8 = 2;
/// The most locks of ended sessions that one task deals with.
const SWEEP_LOCKS: usize = 64;
/// Each change looks at this many other locks, so ended ones go faster than new ones can come.
const SWEEP_LOCKS_PER_CHANGE: usize = 2;
/// Enough to cross every size class. Only ranges that were chosen to defeat the index need more.
const MAX_SEEKS: usize = 1024;

pub struct FileLocks<'v, 'a> {
    view: &'v mut View<'a>,
    file: Ino,
    table: LockTable,
    /// No rows are stored, so there is no need to scan for any.
    was_empty: bool,
    /// A directory's few locks have no index by their ends, since they must move with it in one task.
    has_ends: bool,
}

impl<'v, 'a> FileLocks<'v, 'a> {
    pub fn open(view: &'v mut View<'a>, file: Ino) -> Step<Self> {
        let table: Option<LockTable> = view.get(view.rank, Key::Locks(file))?;
        let has_ends = view.whereabouts(file)?.is_none_or(|found| found.core.kind != Kind::Directory);
        Ok(FileLocks { view, file, was_empty: table.is_none(), has_ends, table: table.unwrap_or_default() })
    }

    /// The rows of these locks of one client, or none if any is missing. The file may be on another rank.
    pub fn rows_of(
        view: &mut View,
        file: &Node,
        client: u64,
        locks: &[FileLock],
    ) -> Step<Option<Vec<HeldLock>>> {
        let keys = locks.iter().map(|lock| Key::Lock(file.ino, by_owner(client, lock)));
        keys.clone().for_each(|key| view.prefetch(file.rank, key));
        keys.map(|key| view.get(file.rank, key)).collect()
    }

    pub fn count(&self) -> u32 {
        self.table.count
    }

    /// The locks of the same owner that `new` overlaps, and its neighbours, which it may join.
    pub fn touched_by(&mut self, client: u64, new: &FileLock) -> Step<Vec<HeldLock>> {
        let mut from = by_owner(client, &FileLock { last: new.first.saturating_sub(1), ..*new });
        let end = after(&by_owner(client, &FileLock { last: u64::MAX, ..*new }));
        let (mut found, mut replaced) = (Vec::new(), 0);
        while let Some(held) = self.scan(&from, &end, 1)?.pop()
            && held.lock.first <= new.last.saturating_add(1)
        {
            from = after(&by_owner(client, &held.lock));
            replaced += usize::from(held.lock.overlaps(new));
            found.push(held);
            if replaced > MAX_LOCKS_REPLACED {
                // The owner cannot know of locks that an earlier session left under its name.
                for held in &found {
                    if self.has_ended(held)? {
                        return Err(Obstacle::DeadLocks(self.file).into());
                    }
                }
                return Err(Errno::NoLocks.into());
            }
        }
        Ok(found)
    }

    /// A live lock that is in the way of `wanted`, or else all the ended ones that are.
    pub fn conflicts(&mut self, client: u64, wanted: &FileLock) -> Step<Result<Vec<HeldLock>, HeldLock>> {
        self.conflicts_but(wanted, |held| (held.client, held.lock.owner) == (client, wanted.owner))
    }

    /// The same, apart from the locks that count as the asker's own.
    pub fn conflicts_but(
        &mut self,
        wanted: &FileLock,
        is_own: impl Fn(&HeldLock) -> bool,
    ) -> Step<Result<Vec<HeldLock>, HeldLock>> {
        let modes: &[_] = match wanted.mode {
            _ if Breach::NoLocks.planted() => &[],
            LockMode::Exclusive => &[LockMode::Exclusive, LockMode::Shared],
            LockMode::Shared => &[LockMode::Exclusive],
            LockMode::Unlock => &[],
        };
        let (mut ended, mut fetch) = (Vec::new(), None);
        for &mode in modes {
            let mut search = Search::new(FileLock { mode, ..*wanted });
            while ended.len() <= SWEEP_LOCKS
                && let Some(held) = search.next(self)?
            {
                if is_own(&held) {
                    continue;
                }
                match self.has_ended(&held) {
                    Ok(false) => return Ok(Err(held)),
                    Ok(true) => {}
                    // It goes on, so that one message asks about many sessions.
                    Err(stop @ Stop::Fetch(_)) => fetch = Some(stop),
                    Err(stop) => return Err(stop),
                }
                ended.push(held);
            }
        }
        match fetch {
            Some(stop) => Err(stop),
            None if ended.len() > SWEEP_LOCKS => Err(Obstacle::DeadLocks(self.file).into()),
            None => Ok(Ok(ended)),
        }
    }

    pub fn add(&mut self, held: &HeldLock) -> Step<()> {
        self.table.count += 1;
        // A row that was known to be absent leaves no tombstone if it goes again soon, as most locks do.
        self.keys(held).into_iter().for_each(|key| self.view.prefetch(self.view.rank, key));
        self.keys(held).into_iter().try_for_each(|key| self.view.put(self.view.rank, key, held))
    }

    /// It does nothing if this operation has removed the lock already.
    pub fn remove(&mut self, held: &HeldLock) -> Step<()> {
        let keys = self.keys(held);
        if self.view.plan.local.writes.get(&keys[0]).is_none_or(Option::is_some) {
            self.table.count -= 1;
        }
        keys.into_iter().try_for_each(|key| self.view.delete(self.view.rank, key))
    }

    pub fn save(self) -> Step<()> {
        if self.was_empty && self.table.count == 0 {
            return Ok(());
        }
        let head = (self.table.count > 0).then(|| rows::encode(&self.table));
        self.view.write(self.view.rank, Key::Locks(self.file), head)
    }

    /// Looks at the next locks in turn, drops those of ended sessions, and saves the table.
    pub fn sweep(mut self) -> Step<()> {
        let next = self.next_to_sweep(SWEEP_LOCKS)?;
        for held in &next {
            self.view.prefetch(self.view.map.resolve(held.rank), Key::Session(held.rank, held.session));
        }
        next.iter().try_for_each(|held| self.drop_if_ended(held))?;
        self.save()
    }

    /// The same for a change to do in passing. It leaves other ranks' sessions alone, since those ranks may be down.
    pub fn sweep_a_little(&mut self) -> Step<()> {
        let (map, here) = (self.view.map, self.view.rank);
        let next = self.next_to_sweep(SWEEP_LOCKS_PER_CHANGE)?;
        next.iter()
            .filter(|held| map.resolve(held.rank) == here)
            .try_for_each(|held| self.drop_if_ended(held))
    }

    /// Locks that have been given back leave tombstones. To step over all of those could use up the budget of a change that has
    /// nothing to do with them, so it stops a step short of that, and goes on from there the next time.
    fn next_to_sweep(&mut self, limit: usize) -> Step<Vec<HeldLock>> {
        if self.was_empty {
            return Ok(Vec::new());
        }
        let from = std::mem::take(&mut self.table.sweep_from);
        let [from, to] = self.keys_at([if from.is_empty() { &[BY_OWNER] } else { &from }, &[BY_RANGE]]);
        let WorkLimits { task, step, .. } = *self.view.budget.limits();
        let found = self.view.scan_for_one_within(&from, &to, limit, task - step)?;
        if let Some(Key::Lock(_, place)) =
            found.resume.filter(|_| found.rows.is_empty()).and_then(|key| Key::decode(&key))
        {
            self.table.sweep_from = place;
        }
        let next = found.rows.iter().map(|(_, value)| decode(value)).collect::<Step<Vec<_>>>()?;
        if let Some(last) = next.get(limit - 1) {
            self.table.sweep_from = after(&by_owner(last.client, &last.lock));
        }
        Ok(next)
    }

    fn drop_if_ended(&mut self, held: &HeldLock) -> Step<()> {
        if self.has_ended(held)? { self.remove(held) } else { Ok(()) }
    }

    fn has_ended(&mut self, held: &HeldLock) -> Step<bool> {
        let has_ended = self.view.has_session_ended(held.rank, held.session)?;
        if has_ended {
            mark!("rank: drops the file lock of an ended session");
        }
        Ok(has_ended)
    }

    fn keys(&self, held: &HeldLock) -> Vec<Key> {
        let places = [by_owner(held.client, &held.lock), by_range(held)].into_iter();
        let by_end = (self.indexes_ends(&held.lock) && size_class(&held.lock) > 0).then(|| by_end(held));
        places.chain(by_end).map(|place| Key::Lock(self.file, place)).collect()
    }

    fn indexes_ends(&self, like: &FileLock) -> bool {
        self.has_ends && (like.family, like.mode) == (LockFamily::Fcntl, LockMode::Shared)
    }

    /// It finds the locks as they are stored, without this operation's own changes.
    fn scan(&mut self, from: &[u8], to: &[u8], limit: usize) -> Step<Vec<HeldLock>> {
        if self.was_empty {
            return Ok(Vec::new());
        }
        let [from, to] = self.keys_at([from, to]);
        self.view.scan_fully(&from, &to, limit)?.rows.iter().map(|(_, value)| decode(value)).collect()
    }

    fn keys_at(&self, places: [&[u8]; 2]) -> [rankfs_database::Key; 2] {
        places.map(|place| Key::Lock(self.file, Name::new(place)).encode())
    }
}

fn decode(row: &[u8]) -> Step<HeldLock> {
    rows::decode(row).ok_or(Errno::Io.into())
}

/// Finds the locks of one family and mode that overlap a range.
///
/// Shared locks overlap each other, so no single order puts those that touch a range side by side. The index
/// therefore sorts locks into size classes first: a lock of class `n` lies inside an aligned block of `2^n` bytes.
/// Within a class, nothing that starts before the block of the range's first byte can reach the range.
///
/// Each lock crosses the middle of its block. So if the range begins beyond that middle, any number of them may end
/// before it, and the rest of that block is searched by their ends.
struct Search {
    range: FileLock,
    from: Name,
    /// What is left of such a search, which comes before `from`.
    ends: Option<Range<Name>>,
    seeks: usize,
}

impl Search {
    fn new(range: FileLock) -> Search {
        Search { range, from: range_place(&range, 0, &[range.first]), ends: None, seeks: 0 }
    }

    fn next(&mut self, table: &mut FileLocks) -> Step<Option<HeldLock>> {
        let range = &self.range;
        let block_start = |class: u8| range.first & u64::MAX.checked_shl(class.into()).unwrap_or(0);
        loop {
            if let Some(ends) = self.ends.take()
                && let Some(held) = table.scan(&ends.start, &ends.end, 1)?.pop()
            {
                self.ends = Some(after(&by_end(&held))..ends.end);
                self.seeks += 1;
                return require(self.seeks <= MAX_SEEKS, Errno::NoLocks).map(|()| Some(held));
            }
            let Some(held) = table.scan(&self.from, &range_place(range, u8::MAX, &[]), 1)?.pop() else {
                return Ok(None);
            };
            self.seeks += 1;
            require(self.seeks <= MAX_SEEKS, Errno::NoLocks)?;
            let (FileLock { first, last, .. }, class) = (held.lock, size_class(&held.lock));
            self.from = if first < block_start(class) {
                range_place(range, class, &[block_start(class)])
            } else if first > range.last {
                range_place(range, class + 1, &[block_start(class + 1)])
            } else if last < range.first && table.indexes_ends(range) {
                let block_end = range.first | (u64::MAX >> (u64::BITS - u32::from(class)));
                let all_at_end = [block_end, u64::MAX];
                self.ends =
                    Some(place(&[BY_END, class], &[range.first])..place(&[BY_END, class], &all_at_end));
                range_place(range, class, &all_at_end)
            } else if last < range.first {
                range_place(range, class, &[first, range.first])
            } else {
                self.from = after(&by_range(&held));
                return Ok(Some(held));
            };
        }
    }
}

fn size_class(lock: &FileLock) -> u8 {
    (u64::BITS - (lock.first ^ lock.last).leading_zeros()) as u8
}

/// One owner's locks never overlap, so their last bytes put them in order.
fn by_owner(client: u64, lock: &FileLock) -> Name {
    place(&[BY_OWNER, u8::from(lock.family == LockFamily::Flock)], &[client, lock.owner, lock.last])
}

fn by_range(HeldLock { client, lock, .. }: &HeldLock) -> Name {
    range_place(lock, size_class(lock), &[lock.first, lock.last, *client, lock.owner])
}

fn by_end(HeldLock { client, lock, .. }: &HeldLock) -> Name {
    place(&[BY_END, size_class(lock)], &[lock.last, lock.first, *client, lock.owner])
}

fn range_place(like: &FileLock, class: u8, numbers: &[u64]) -> Name {
    let (flock, shared) = (like.family == LockFamily::Flock, like.mode == LockMode::Shared);
    place(&[BY_RANGE, flock.into(), shared.into(), class], numbers)
}

fn place(head: &[u8], numbers: &[u64]) -> Name {
    Name::new(head.iter().copied().chain(numbers.iter().flat_map(|n| n.to_be_bytes())).collect::<Vec<_>>())
}

fn after(place: &[u8]) -> Name {
    Name::new([place, &[0]].concat())
}
