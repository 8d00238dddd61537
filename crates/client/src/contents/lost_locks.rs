//! A file lock ends with its session. Its owner may still believe that nobody else can be using the file, so until it
//! lets go of that lock, what its user would do under it fails. Other users have lost nothing.

use rankfs_proto::{Errno, Ino};

use super::{Contents, OpeningId};
use crate::{SessionEnd, machine::ClientMachine};

/// For a change of bytes or length on behalf of these users.
pub(super) fn check_change(
    client: &ClientMachine,
    file: Ino,
    users: impl IntoIterator<Item = u32>,
) -> Result<(), Errno> {
    let is_lost = client.lost_locks(file).is_some_and(|lost| users.into_iter().any(|uid| lost.any_of(uid)));
    if is_lost { Err(Errno::Io) } else { Ok(()) }
}

impl Contents {
    /// An opening that is newer than the loss may read.
    pub(super) fn check_read(&self, client: &ClientMachine, id: OpeningId) -> Result<(), Errno> {
        let Some(opening) = self.openings.get(&id) else { return Ok(()) };
        match client.lost_locks(opening.file.ino) {
            Some(lost) if lost.losses > opening.lock_losses && lost.any_of(opening.caller.uid) => {
                Err(Errno::Io)
            }
            _ => Ok(()),
        }
    }

    /// Loses all of the file's writes that are not with its rank.
    pub(super) fn lose_unsent(&mut self, ino: Ino, errno: Errno) {
        let settings = self.settings;
        let unsent = self.change_backlog(ino, |backlog| backlog.remove_from(0, &settings));
        self.woken_files.remove(&ino);
        self.lose(ino, unsent, errno);
    }

    /// A lock may guard other files than its own. What its user wrote to those would land under its next holder.
    pub(super) fn fail_lockers(&mut self, client: &ClientMachine, end: &SessionEnd) {
        let is_there = |handle| client.rank_of(handle) == client.map().resolve(end.session.rank);
        let written = self.written.iter().map(|ino| &self.files[ino]);
        let unguarded = written.filter(|file| is_there(file.handle) && !file.users.is_disjoint(&end.lockers));
        for ino in unguarded.map(|file| file.handle.ino).collect::<Vec<_>>() {
            self.lose_unsent(ino, Errno::Io);
            self.woken_files.insert(ino);
        }
        for running in self.ops.values_mut().filter(|running| running.is_change()) {
            running.is_unguarded |= is_there(running.file()) && end.lockers.contains(&running.caller().uid);
        }
    }
}
