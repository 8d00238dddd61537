//! Moving an inode's time of access. See `rankfs_proto::atime`.
//!
//! It claims nothing, so it hides the inode from no reader and makes no change late. That is sound because no operation
//! that can be replayed decides anything by a time of access.

use rankfs_database::{Key as RawKey, Value};
use rankfs_proto::{
    Caller, Errno, Identity, Ino, Resource, Timestamp, atime::ReadNote, ops::Query, token::Access,
};

use crate::{
    access::{authority, confine},
    rows::{self, Key},
    stop::{Obstacle, Step, require},
    view::{Adjust, Mode, View},
};

pub struct NewAtime {
    pub time: Timestamp,
    /// The directory whose lease may cover the inode.
    pub scope: Ino,
    pub row: (RawKey, Option<Value>),
}

/// Starts on the rows that [`note_read`] will need.
pub fn prefetch(view: &mut View, notes: &[ReadNote]) {
    for note in notes {
        if view.has_room() {
            view.prefetch(view.rank, Key::Inode(note.node));
        }
    }
}

/// Any credential that can read the inode may do this, even one that can change nothing: its files are in use all the same.
pub fn note_read(
    view: &mut View,
    identity: &Identity,
    caller: &Caller,
    note: &ReadNote,
) -> Step<Option<NewAtime>> {
    require(note.at.nanos < 1_000_000_000, Errno::Invalid)?;
    confine::check_query(view, identity, caller, &Query::IsSealed { node: note.node })?;
    let node = view.home(note.node)?;
    authority::check_opened(view, identity, caller, node.handle(), Access::Read)?;
    let time = if Adjust::is_far_ahead(note.at, view.time) { view.time } else { note.at };
    let counts = view.peek_counts(node.handle())?;
    let (mut read, times) = (ReadNote { at: time, ..*note }, counts.into());
    // Nothing has been set since the read, so its client has only missed the news of an earlier one, and might do so for ever.
    if read.is_urgent(&times) && times.ctime < time {
        read.replaces = None;
    }
    if !read.is_due(&times) || view.is_sealed(&node)? {
        return Ok(None);
    }
    // A transaction has read the row, and may be taking it to another rank.
    let resource = Resource::counts(node.ino);
    if view.host.lock_holders(resource).conflict_with(Mode::Adjusting) {
        return Err(Obstacle::Lock(resource).into());
    }
    let row =
        (Key::Counts(node.ino).encode(), Some(rows::encode(&counts.changed(|counts| counts.atime = time))));
    Ok(Some(NewAtime { time, scope: node.scope(), row }))
}
