//! A file lock ends with its session. Its owner may still believe that nobody else can be using the file, so until it
//! lets go of that lock, what it would do under it fails.

use rankfs_proto::{Errno, Ino};

use super::{Contents, OpeningId};
use crate::machine::ClientMachine;

#[derive(Clone, Copy)]
pub(super) enum Use {
    /// Any change of bytes or length. Openings share a file's commits, so it is refused to all of them.
    Change,
    Read(OpeningId),
}

impl Contents {
    pub(super) fn check_locks(&self, client: &ClientMachine, file: Ino, what: Use) -> Result<(), Errno> {
        let opened_since = matches!(what, Use::Read(opening) if opening.0 > self.last_opening_at_end);
        if client.has_lost_locks(file) && !opened_since { Err(Errno::Io) } else { Ok(()) }
    }
}
