//! The memory in which a mount keeps what its keeper will need. Writing it takes no system call, and nobody reads it while the
//! mount lives.
//!
//! A [`Header`] comes first. The rest has a slot for each open file, with that file's node id, or zero.

use std::{
    cell::UnsafeCell,
    collections::BTreeSet,
    fs::File,
    io,
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::fs::FileExt,
    },
    ptr,
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{FallocateFlags, fallocate};

use super::shared_memory::{PART_BYTES, Part, create, map};

#[repr(C)]
pub struct Header {
    /// A robust mutex, which one of the mount's threads holds for good. The kernel frees it as that thread begins to exit. A pipe
    /// or a pidfd would tell only once every thread had gone, and one may be waiting for an answer of its own.
    life: UnsafeCell<libc::pthread_mutex_t>,
    /// Until when a rank may still make one of the mount's changes, by [the client's clock](rankfs_net::clock::instant).
    pub last_chance: AtomicU64,
    /// The id of the mount's process.
    pub(super) process: AtomicU32,
}

// SAFETY: the mutex is used only through the C library.
#[allow(unsafe_code, reason = "shared memory")]
unsafe impl Sync for Header {}

pub struct Ledger {
    memory: File,
    pub header: &'static Header,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    free: Vec<&'static AtomicU64>,
    by_handle: FxHashMap<u64, &'static AtomicU64>,
}

#[allow(unsafe_code, reason = "shared memory")]
impl Ledger {
    pub(super) fn new() -> io::Result<Ledger> {
        let ledger = Ledger::open(create("rankfs-ledger")?.into())?;
        ledger.header.process.store(std::process::id(), Relaxed);
        Ok(ledger)
    }

    pub(super) fn open(memory: OwnedFd) -> io::Result<Ledger> {
        let memory = File::from(memory);
        // SAFETY: a header fits in a part, and any bits are a valid one.
        let header = unsafe { &*ptr::from_ref(map(&memory, 0)?).cast() };
        Ok(Ledger { memory, header, slots: Mutex::default() })
    }

    /// The mount lives for as long as the thread that calls this. It must do so once, before any keeper is started.
    pub(super) fn show_life(&self) {
        let (mut attributes, life) = (MaybeUninit::uninit(), self.header.life.get());
        // SAFETY: each is set up before it is used, and nobody else has the mutex yet.
        let outcomes = unsafe {
            [
                libc::pthread_mutexattr_init(attributes.as_mut_ptr()),
                libc::pthread_mutexattr_setpshared(attributes.as_mut_ptr(), libc::PTHREAD_PROCESS_SHARED),
                libc::pthread_mutexattr_setrobust(attributes.as_mut_ptr(), libc::PTHREAD_MUTEX_ROBUST),
                libc::pthread_mutex_init(life, attributes.as_ptr()),
                libc::pthread_mutex_lock(life),
            ]
        };
        assert_eq!(outcomes, [0; 5], "every Linux has robust mutexes");
    }

    /// Returns once the mount has begun to exit.
    pub(super) fn await_death(&self) {
        // SAFETY: the mount has set it up.
        let outcome = unsafe { libc::pthread_mutex_lock(self.header.life.get()) };
        assert_eq!(outcome, libc::EOWNERDEAD, "a mount never unlocks it");
    }
}

impl Ledger {
    /// Call it before the kernel hears of the opening.
    pub fn note_open(&self, handle: u64, node: u64) {
        let mut slots = self.slots.lock();
        if slots.free.is_empty() {
            match self.grow() {
                Ok(part) => slots.free.extend(part),
                Err(error) => tracing::error!("the keeper will not know of an open file: {error}"),
            }
        }
        if let Some(slot) = slots.free.pop() {
            slot.store(node, Relaxed);
            slots.by_handle.insert(handle, slot);
        }
    }

    pub fn note_closed(&self, handle: u64) {
        let mut slots = self.slots.lock();
        if let Some(slot) = slots.by_handle.remove(&handle) {
            slot.store(0, Relaxed);
            slots.free.push(slot);
        }
    }

    fn grow(&self) -> io::Result<&'static Part> {
        let end = self.memory.metadata()?.len();
        fallocate(&self.memory, FallocateFlags::empty(), end, PART_BYTES as u64)?;
        map(&self.memory, end)
    }

    /// The node ids of the files that are open or mapped.
    pub(super) fn open_files(&self) -> io::Result<BTreeSet<u64>> {
        let mut slots = vec![0; self.memory.metadata()?.len() as usize - PART_BYTES];
        self.memory.read_exact_at(&mut slots, PART_BYTES as u64)?;
        Ok(slots.as_chunks().0.iter().map(|&slot| u64::from_ne_bytes(slot)).filter(|&id| id != 0).collect())
    }
}

impl AsFd for Ledger {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.memory.as_fd()
    }
}

#[test]
fn the_keeper_finds_each_file_until_its_last_opening_is_closed() {
    let mounts = Ledger::new().unwrap();
    let keepers = Ledger::open(mounts.as_fd().try_clone_to_owned().unwrap()).unwrap();
    (0..30_000).for_each(|handle| mounts.note_open(handle, 1 + handle / 2));
    (0..29_997).for_each(|handle| mounts.note_closed(handle));
    assert_eq!(keepers.open_files().unwrap(), [14_999, 15_000].into());
    let bytes = mounts.memory.metadata().unwrap().len();
    (0..29_997).for_each(|handle| mounts.note_open(handle, 7));
    assert_eq!(keepers.open_files().unwrap(), [7, 14_999, 15_000].into());
    assert_eq!(mounts.memory.metadata().unwrap().len(), bytes, "slots are used again");
}
