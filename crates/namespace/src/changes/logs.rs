//! Whose [log](rankfs_proto::Core::is_log) a file is.
//!
//! A lease on a log is only in a holder's memory, and lapses. What keeps a killed job's buffered lines from following its
//! rerun's is this mark in the file's row, which goes through takeovers and moves.

use rankfs_proto::{attr::LOG, probe::Breach};

use super::Author;
use crate::{rows::Origin, view::Node};

/// Whether nobody else has changed the contents since the author took its lease.
pub fn is_authors(file: &Node, author: &Author) -> bool {
    file.core().is_log() && file.inode.begun.is_some_and(|begun| begun.is_by(author.client))
}

pub fn admits_lines(file: &Node, author: &Author) -> bool {
    is_authors(file, author) || Breach::LinesAfterARerun.planted()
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

/// A file that has another mark keeps that, and so gets no lease.
pub fn make_authors(file: &mut Node, author: &Author) {
    if file.core().rdev == 0 {
        file.inode.core.rdev = LOG;
        note_begun(file, author);
    }
}
