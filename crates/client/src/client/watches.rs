//! Watches on open files. See the machine's methods of the same names.

use rankfs_proto::{Handle, Ino, Instant};

use super::Client;
use crate::machine::WatchReview;

impl Client {
    /// It first ends the watches of the files that have been `closed`. It is as of now, which it returns. A second review, as of
    /// that time, leaves none unsure.
    pub fn review_watches(
        &self,
        closed: &[Ino],
        new: &[(Handle, u64)],
        as_of: Option<Instant>,
    ) -> (WatchReview, Instant) {
        self.0.driver.read(|shell, now| {
            closed.iter().for_each(|&file| shell.machine.end_watch(file));
            let now = as_of.unwrap_or(now.instant);
            (shell.machine.review_watches(now, new, as_of.is_some()), now)
        })
    }
}
