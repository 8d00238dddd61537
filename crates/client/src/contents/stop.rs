//! What becomes of file contents when their client [stops](crate::machine::Loss).

use rankfs_proto::Errno;

use super::{Contents, Output};
use crate::machine::ClientMachine;

impl Contents {
    /// Fails every operation, and gives up all writes that are not with a rank. They may have been made under a lock
    /// that has a new holder, or from a file that has lost its last change.
    pub(super) fn on_stopped(&mut self, client: &mut ClientMachine) {
        for id in self.ops.keys().copied().collect::<Vec<_>>() {
            self.abandon(client, id);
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
