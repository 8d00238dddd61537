//! One word of shared memory, which says which process serves a mount.
//!
//! A predecessor, its successor and their two keepers can each be killed or paused at any moment. Each step that decides anything is one
//! atomic change of this word, so exactly one of three things happens to an offer: it is taken, it is withdrawn, or the mount ends.
//! `rankfs_models::succession` checks that.

use std::{
    fs::File,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use crate::keeper::shared_memory;

const NOBODY: u32 = 0;
/// In place of an offer, once the holder's keeper has begun to end the mount.
const ENDING: u32 = u32::MAX;

pub struct Baton {
    memory: File,
    /// The id of the process that holds it, and below that of the one to which it is offered.
    word: &'static AtomicU64,
}

fn word_of(holder: u32, offered_to: u32) -> u64 {
    u64::from(holder) << 32 | u64::from(offered_to)
}

impl Baton {
    /// Held by this process.
    pub fn new() -> io::Result<Baton> {
        let baton = Baton::open(shared_memory::create("rankfs-baton")?.into())?;
        baton.word.store(word_of(std::process::id(), NOBODY), SeqCst);
        Ok(baton)
    }

    pub fn open(memory: OwnedFd) -> io::Result<Baton> {
        let memory = File::from(memory);
        Ok(Baton { word: &shared_memory::map(&memory, 0)?[0], memory })
    }

    pub fn holder(&self) -> u32 {
        (self.word.load(SeqCst) >> 32) as u32
    }

    pub fn offer(&self, successor: u32) {
        self.change(|holder, offered_to| (offered_to == NOBODY).then_some((holder, successor)));
    }

    /// For the successor. False if it is not offered, or no longer.
    pub fn take(&self) -> bool {
        self.change(|_, offered_to| (offered_to == std::process::id()).then_some((offered_to, NOBODY)))
    }

    /// Afterwards that process has the baton, or never will.
    pub fn withdraw_from(&self, successor: u32) {
        self.change(|holder, offered_to| (offered_to == successor).then_some((holder, NOBODY)));
    }

    /// For a keeper whose process has begun to exit. Says whether that ends the mount.
    pub fn ends_with(&self, process: u32) -> bool {
        // Another of its threads may still be about to take it.
        self.withdraw_from(process);
        self.change(|holder, _| (holder == process).then_some((holder, ENDING)))
    }

    fn change(&self, to: impl Fn(u32, u32) -> Option<(u32, u32)>) -> bool {
        let change =
            |word: u64| to((word >> 32) as u32, word as u32).map(|(holder, offer)| word_of(holder, offer));
        self.word.fetch_update(SeqCst, SeqCst, change).is_ok()
    }
}

impl AsFd for Baton {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.memory.as_fd()
    }
}
