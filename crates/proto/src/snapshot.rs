//! Snapshots of the whole file system, as clients see them. Rank 0 keeps the list.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// They rise, and none is used twice.
pub type SnapshotId = u64;

/// Each rank's manifest lists the tables of every snapshot, and is written at each checkpoint. Backups may have
/// as many again, so that no schedule can crowd them out.
pub const MAX_SNAPSHOTS: usize = 64;
pub const MAX_NAME_BYTES: usize = 64;
/// The names of those that the schedule takes begin with this, and no others do.
pub const SCHEDULED_PREFIX: &str = "auto-";
/// Those of backups begin with this.
pub const BACKUP_PREFIX: &str = "backup-";
/// The name of the one that a restore leaves. It keeps the contents of every backup that was made before the restore.
pub const RESTORED: &str = "restored";

/// Each may be repeated, and is answered with the [`SnapshotList`]. Only an administrator may do more than list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotRequest {
    List,
    /// Repeat it until the list has the name. If that has another `nonce`, it is somebody else's snapshot.
    Create {
        name: String,
        nonce: u64,
    },
    Remove(SnapshotId),
    /// It replaces any other with the same interval.
    Schedule(Schedule),
    /// Ends the schedule with this interval, or all.
    Unschedule(Option<u64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub every_seconds: u64,
    /// How many of its own to keep. Those taken by hand stay until they are removed.
    pub keep: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub name: String,
    /// For a scheduled one, its schedule's interval. That is 0 before store 14, which had only one schedule.
    pub nonce: u64,
    /// By rank 0's clock. It holds every change that was answered before this.
    pub time: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotList {
    /// Oldest first.
    pub snapshots: Vec<Snapshot>,
    pub schedules: Vec<Schedule>,
    /// Why one that is wanted has not been taken yet, in words.
    pub hindrance: Option<String>,
}

impl Snapshot {
    pub fn is_scheduled(&self) -> bool {
        self.name.starts_with(SCHEDULED_PREFIX)
    }

    pub fn is_needed_by_backups(&self) -> bool {
        is_for_backups(&self.name)
    }
}

impl SnapshotList {
    pub fn named(&self, name: &str) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.name == name)
    }
}

/// Whether an administrator may give this name. It must be fit for a mount's options, and for an entry of `.snap`.
pub fn is_valid_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-:+".contains(&byte))
        && !matches!(name, "." | "..")
        && !name.starts_with(SCHEDULED_PREFIX)
}

/// How many of these count against the same [`MAX_SNAPSHOTS`] as one of this name does.
pub fn count_like<'a>(name: &str, snapshots: impl IntoIterator<Item = &'a Snapshot>) -> usize {
    snapshots.into_iter().filter(|it| it.is_needed_by_backups() == is_for_backups(name)).count()
}

pub fn is_for_backups(name: &str) -> bool {
    name.starts_with(BACKUP_PREFIX) || name == RESTORED
}
