//! Noticing a client that syncs after every change.
//!
//! It waits for the journal each time anyway. So its changes of names ask for one safe reply, and spare both ends the early one,
//! the witness and a second packet. A wrong guess makes one change wait for a commit. See journal 262.

use rankfs_proto::ops::Change;

const SYNCS_THAT_MAKE_A_HABIT: u32 = 16;

#[derive(Default)]
pub(super) struct SyncHabit {
    /// How many changes in a row have each had their sync.
    streak: u32,
    has_changed_since_sync: bool,
}

impl SyncHabit {
    pub fn note_change(&mut self) {
        if std::mem::replace(&mut self.has_changed_since_sync, true) {
            self.streak = 0;
        }
    }

    pub fn note_sync(&mut self) {
        if std::mem::take(&mut self.has_changed_since_sync) {
            self.streak = self.streak.saturating_add(1);
        }
    }

    /// Other changes keep their early replies, since only those lease the attributes that the next write will need.
    pub fn expects_sync_after(&self, change: &Change) -> bool {
        use Change::{Link, Make, Rename, Rmdir, Unlink};
        self.streak >= SYNCS_THAT_MAKE_A_HABIT
            && matches!(change, Make { .. } | Link { .. } | Unlink { .. } | Rmdir { .. } | Rename { .. })
    }
}
