//! Changes that name a version of a file, which is how a killed job's stay beneath its rerun's.
//!
//! An eviction takes back the versions of early replies, and the rank then gives the same numbers to other clients'
//! changes. A change that named one would pass for having seen those. So while a session has early replies about
//! a file, such a change leaves through that session or not at all. If they are lost, the client stops.

use rankfs_proto::{
    Ino, RankId,
    ops::{Change, SetAttr, Write},
};

use super::ClientMachine;

impl ClientMachine {
    /// Whether a change for `rank` must wait to learn the fate of another rank's early replies.
    pub(super) fn rests_on_another_session(&self, change: &Change, rank: RankId) -> bool {
        let others = self.sessions.values().filter(|session| session.id.rank != rank);
        let mut early = others.flat_map(|session| session.window.early());
        versioned_file(change)
            .is_some_and(|file| early.any(|(_, sent, _)| sent.order.change.home().ino == file))
    }
}

/// The file whose version the change names.
fn versioned_file(change: &Change) -> Option<Ino> {
    match change {
        Change::Write { file, write: Write { if_version: Some(_), .. } | Write { seen: Some(_), .. } }
        | Change::SetAttr { node: file, set: SetAttr { if_version: Some(_), .. } } => Some(file.ino),
        Change::Write { file, write } if !write.superseded.is_empty() => Some(file.ino),
        _ => None,
    }
}
