//! What an eviction takes of open files, and what becomes of their contents when the client [stops](crate::machine::Loss).
//!
//! An evicted session counts as having nothing open, so its rank may purge an open file that has no name. The client does not
//! know which of its files others have unlinked, and so opens them all again. That keeps each one which is still there, as any
//! open does. If one has gone, the client stops.

use rankfs_proto::{Errno, Ino};

use super::{Contents, OpeningId, Output, outbox::Purpose};
use crate::{Read, machine::ClientMachine};

impl Contents {
    /// The caller has found the file there after it had [opened](Contents::open) it, and may count on it from now on.
    pub fn confirm_open(&mut self, id: OpeningId) {
        let Some(opening) = self.openings.get_mut(&id) else { return };
        opening.is_confirmed = true;
        let ino = opening.file.ino;
        // The eviction may have come after that answer.
        if self.files[&ino].has_outlasted_an_eviction {
            self.open_again(ino);
        }
    }

    pub(super) fn on_evicted(&mut self) {
        self.files.values_mut().for_each(|file| file.has_outlasted_an_eviction = true);
        for ino in self.files.keys().copied().collect::<Vec<_>>() {
            self.open_again(ino);
        }
    }

    fn open_again(&mut self, ino: Ino) {
        if let Some(id) = self.confirmed_opening(ino) {
            let read = Read::Core { node: self.files[&ino].handle };
            self.outbox.read(Purpose::OpenAgain, &self.openings[&id].caller, read);
        }
    }

    fn confirmed_opening(&self, ino: Ino) -> Option<OpeningId> {
        self.files.get(&ino)?.openings.iter().copied().find(|id| self.openings[id].is_confirmed)
    }

    /// A rank has said that the file does not exist, in answer to whatever call.
    pub(super) fn on_purged(&mut self, client: &mut ClientMachine, ino: Ino) {
        if self.confirmed_opening(ino).is_some() && self.files[&ino].has_outlasted_an_eviction {
            client.stop_for_purged_file(ino);
        }
    }

    /// Fails every operation, and gives up all writes that are not with a rank. They may have been made under a lock
    /// that has a new holder, or from a file that has lost its last change.
    pub(super) fn on_stopped(&mut self, client: &mut ClientMachine) {
        for id in self.ops.keys().copied().collect::<Vec<_>>() {
            self.abandon(id);
            self.outbox.push(Output::Done { op: id, result: Err(Errno::Io) });
        }
        for ino in self.written.clone() {
            let losses = self.losses;
            self.lose_from(ino, 0, Errno::Io);
            if self.losses > losses {
                client.stop_for_lost_bytes(ino);
            }
        }
    }
}
