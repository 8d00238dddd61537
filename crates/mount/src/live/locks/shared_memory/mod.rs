//! Keeps other nodes out of a database that shares memory through a mapped file, while one node changes that memory.
//!
//! LMDB, and SQLite in WAL mode, read what other processes have stored with no system call between. LMDB also keeps
//! mutexes there, whose waiters only their own kernel can wake. Across nodes both would lose commits silently, and FUSE
//! tells a mount of no `mmap` that it could refuse. But both say by record locks what they are about to do.
//!
//! A process first *probes* whether it could lock one byte, the *presence* byte, exclusively. If so it initialises the
//! memory. Either way it then *joins*: it keeps a shared lock on that byte for as long as it uses the memory. The mount
//! adds a shared lock on a *changer's* byte for each process that may change the memory, and keeps two rules:
//!
//! 1. While one node has a changer, no other is present. Each side takes its own lock and then looks for the other's,
//!    so at least one of them sees the other, and gives way with EBUSY.
//! 2. A process that has not initialised the memory joins only if somebody else is still present, or if its own node
//!    was. Otherwise its probe met a node that has gone since, perhaps by dying with stores that never reached the file.
//!
//! These are ordinary locks, so they outlast a takeover and end with their process or its session. The calls alone do
//! not tell such a database from a program that elects a leader, so the file's name must match too (journal 178).

mod regions;

use std::{
    ops::RangeInclusive,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use rankfs_client::file::Job;
use rankfs_client::saving::ages;
use rankfs_proto::{
    Errno,
    lock::{FileLock, LockFamily, LockMode},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    live::OpenFile,
    serve::{Call, Result},
};

/// The bytes that a kind of database locks.
struct Protocol {
    /// How the file's path ends.
    endings: &'static [&'static str],
    presence: u64,
    changers: u64,
}

/// Even a reader changes the memory, for it takes a slot there.
const LMDB: Protocol = Protocol { endings: &["/lock.mdb", "-lock"], presence: 0, changers: 0 };
/// Any number of nodes may read. SQLite itself locks no byte beyond 128.
const SQLITE: Protocol = Protocol { endings: &["-shm"], presence: 128, changers: 129 };
/// Exclusive for a write, a checkpoint or a recovery.
const SQLITE_CHANGE_LOCKS: RangeInclusive<u64> = 120..=122;
/// One of them is shared throughout each transaction.
const SQLITE_READ_LOCKS: RangeInclusive<u64> = 123..=127;

/// Jobs often start together. If each joined as a reader before the first had written, none could write until the
/// others had left. So a node waits this long before it joins another, or is refused. SQLite tries a hundred times, so it
/// waits about a minute for another node's writer to leave.
const WAIT_FOR_OTHER_NODES: Duration = Duration::from_millis(500);

/// The log needs only the first of those tries.
static LAST_REFUSED: AtomicU64 = AtomicU64::new(0);

/// What an opening has done, if it is of such a file.
#[derive(Default)]
pub(in crate::live) struct MemoryUse {
    probe: Mutex<Option<(&'static Protocol, Instant)>>,
    /// It stays a changer from then on, or a reader that came between two of its transactions would block the second.
    has_written: AtomicBool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(in crate::live) struct SavedUse {
    /// A protocol is known by its presence byte.
    #[serde(with = "ages")]
    probe: Option<(u64, std::time::Instant)>,
    has_written: bool,
}

impl MemoryUse {
    pub fn save(&self) -> SavedUse {
        let MemoryUse { probe, has_written } = self;
        let probe = probe.lock().map(|(protocol, at)| (protocol.presence, at.into_std()));
        SavedUse { probe, has_written: has_written.load(Relaxed) }
    }

    pub fn resume(SavedUse { probe, has_written }: SavedUse) -> MemoryUse {
        let probe =
            probe.map(|(presence, at)| (if presence == LMDB.presence { &LMDB } else { &SQLITE }, at.into()));
        MemoryUse { probe: probe.into(), has_written: has_written.into() }
    }
}

/// One request for a lock, by a process that has probed.
pub(in crate::live) struct Request<'a, J> {
    call: &'a Call,
    open: &'a OpenFile,
    job: &'a J,
    lock: FileLock,
    protocol: &'static Protocol,
    probed_at: Instant,
    has_initialised: bool,
}

impl Call {
    /// For before a lock is tested or asked for.
    pub(in crate::live) fn note_probe(&self, open: &OpenFile, lock: FileLock) {
        if (lock.family, lock.mode, lock.last) != (LockFamily::Fcntl, LockMode::Exclusive, lock.first) {
            return;
        }
        let is_named = |ending: &&str| self.mount.kernel.path(open.id).ends_with(ending);
        let is_it = |it: &&Protocol| it.presence == lock.first && it.endings.iter().any(is_named);
        if let Some(protocol) = [&LMDB, &SQLITE].into_iter().find(is_it) {
            *open.locking.memory.probe.lock() = Some((protocol, Instant::now()));
        }
    }

    /// For before a lock is asked for. The result is to be [confirmed](Request::confirm) once that is granted.
    pub(in crate::live) async fn admit_to_memory<'a, J: Job>(
        &'a self,
        open: &'a OpenFile,
        job: &'a J,
        lock: FileLock,
        waits: bool,
    ) -> Result<Option<Request<'a, J>>> {
        // No database waits for its probe.
        if !waits {
            self.note_probe(open, lock);
        }
        let probe = *open.locking.memory.probe.lock();
        let Some((protocol, probed_at)) = probe.filter(|_| lock.family == LockFamily::Fcntl) else {
            return Ok(None);
        };
        let presence = FileLock { first: protocol.presence, last: protocol.presence, ..lock };
        let has_initialised = open.file.owners_mode(presence) == Some(LockMode::Exclusive);
        let request = Request { call: self, open, job, lock, protocol, probed_at, has_initialised };
        match lock.mode {
            LockMode::Shared if lock == presence => {
                return request.begin_to_join().await.map(|()| Some(request));
            }
            // Nor does one give that byte up, but by closing the file. This is some other program's readers' and writer's lock.
            LockMode::Unlock if lock == presence => *open.locking.memory.probe.lock() = None,
            _ if protocol.changers == protocol.presence => {}
            LockMode::Exclusive if SQLITE_CHANGE_LOCKS.contains(&lock.first) => {
                request.begin_to_change().await?
            }
            LockMode::Shared if SQLITE_READ_LOCKS.contains(&lock.first) => request.begin_to_read().await?,
            _ => {}
        }
        Ok(None)
    }
}

impl<J: Job> Request<'_, J> {
    async fn begin_to_join(&self) -> Result<()> {
        let Protocol { presence, changers, .. } = *self.protocol;
        if self.has_initialised {
            // SQLite goes on to recover its log, which it could not if another node had joined by then.
            return if changers == presence { Ok(()) } else { self.set(changers, LockMode::Shared).await };
        }
        // Looking first spares the first node a lock of ours that it might see, and give way to.
        if !self.is_on_another_node(changers).await?
            && self.open.file.was_locked_here_since(self.on(presence..=presence), self.probed_at)
        {
            return Ok(());
        }
        sleep(WAIT_FOR_OTHER_NODES).await;
        // In this order, or a changer could be evicted between the two looks.
        self.refuse_if(self.is_on_another_node(changers).await?)?;
        let is_anybody_present = self.open.file.test_lock(self.on(presence..=presence)).await?.is_some();
        self.refuse_if(!is_anybody_present)
    }

    pub(in crate::live) async fn confirm(self) -> Result<()> {
        let Protocol { presence, changers, .. } = *self.protocol;
        if self.has_initialised { Ok(()) } else { self.give_way(presence, changers).await }
    }

    async fn begin_to_change(&self) -> Result<()> {
        let Protocol { presence, changers, .. } = *self.protocol;
        if !self.holds(changers..=changers) {
            self.refuse_if(self.is_on_another_node(presence).await?)?;
            self.set(changers, LockMode::Shared).await?;
            self.give_way(changers, presence).await?;
        }
        // A recovery, which readers make too, is outside any transaction.
        self.open.locking.memory.has_written.fetch_or(self.holds(SQLITE_READ_LOCKS), Relaxed);
        Ok(())
    }

    async fn begin_to_read(&self) -> Result<()> {
        if self.open.locking.memory.has_written.load(Relaxed) || self.holds(SQLITE_CHANGE_LOCKS) {
            return Ok(());
        }
        self.set(self.protocol.changers, LockMode::Unlock).await
    }

    /// Gives the lock on `ours` up, and fails, unless no other node has one on `theirs`.
    async fn give_way(&self, ours: u64, theirs: u64) -> Result<()> {
        let verdict = self.is_on_another_node(theirs).await.and_then(|is_there| self.refuse_if(is_there));
        if verdict.is_err() {
            self.set(ours, LockMode::Unlock).await?;
        }
        verdict
    }

    /// Both databases hide the error behind words of their own, so the log has the reason.
    fn refuse_if(&self, is_refused: bool) -> Result<()> {
        let id = self.open.id;
        if is_refused && LAST_REFUSED.swap(id.0, Relaxed) != id.0 {
            tracing::warn!(
                "refused a lock on {}, which another node uses. LMDB works on one node at a time, as does SQLite in WAL \
                 mode unless all only read",
                self.call.mount.kernel.path(id)
            );
        }
        if is_refused { Err(Errno::Busy) } else { Ok(()) }
    }

    /// An exclusive lock by the same owner, which every other is in the way of.
    fn on(&self, bytes: RangeInclusive<u64>) -> FileLock {
        FileLock { mode: LockMode::Exclusive, first: *bytes.start(), last: *bytes.end(), ..self.lock }
    }

    fn holds(&self, bytes: RangeInclusive<u64>) -> bool {
        self.open.file.owners_mode(self.on(bytes)).is_some()
    }

    async fn set(&self, byte: u64, mode: LockMode) -> Result<()> {
        self.open.file.try_lock_for(self.job, FileLock { mode, ..self.on(byte..=byte) }).await
    }

    async fn is_on_another_node(&self, byte: u64) -> Result<bool> {
        Ok(self.open.file.test_other_clients(self.on(byte..=byte)).await?.is_some())
    }
}
