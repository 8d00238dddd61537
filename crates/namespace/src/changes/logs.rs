//! Whose [log](rankfs_proto::Core::is_log) a file is, as release 0.3.0 has marked it.
//!
//! Its clients buffer their appends to a file that has their mark. No new file is given one. But until the last such client has
//! gone, a stored mark must keep a killed job's buffered lines from following its rerun's.

use rankfs_proto::attr::LOG;

use super::Author;
use crate::{rows::Origin, view::Node};

/// Whether nobody else has changed the contents since the author took its lease.
pub fn is_authors(file: &Node, author: &Author) -> bool {
    file.core().is_log() && file.inode.begun.is_some_and(|begun| begun.is_by(author.client))
}

/// For every change of contents, and before an opening is noted to have begun.
pub fn note_writer(file: &mut Node, author: &Author) {
    if file.core().is_log() && !is_authors(file, author) {
        file.inode.core.rdev = 0;
    }
}

/// An opening of the author's is about to write. So the author is the last that `begun` names.
pub fn note_begun(file: &mut Node, author: &Author) {
    let begun = Origin::new(file.core().version, author.client);
    file.inode.begun = Some(file.inode.begun.map_or(begun, |earlier| earlier.joined(begun)));
}

/// For an append that asks for a lease. Its client takes a mark in the outcome for that lease, so even its own old one goes.
/// But a replay may have been told early, by a holder of 0.3.0, that it has the mark. A file with another mark kept that.
pub fn answer_wish_for_lease(file: &mut Node, author: &Author, is_replay: bool) {
    if is_replay && file.core().rdev == 0 {
        file.inode.core.rdev = LOG;
        note_begun(file, author);
    } else if !is_replay && file.core().is_log() {
        file.inode.core.rdev = 0;
    }
}
