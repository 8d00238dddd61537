//! A client that has lost something stops.
//!
//! An eviction can take back a change that was answered early, bytes that a `write` had accepted, a lock, or an open file
//! that has no name. Whatever the programs on this client do next may build on that: they remove the original of a lost copy, or write under a lock
//! that has a new holder. Nothing tells the client which of them know of the lost thing, or for how long. So every later
//! call fails, whoever makes it, and for good. An eviction that takes nothing stops nobody.
//!
//! A stopped client still sees its other early replies to safety, and then leaves each rank, which frees the locks that
//! it has left. It stays with the monitors, so that `rankfs status` can name it.

use std::{collections::BTreeSet, fmt};

use rankfs_proto::{Ino, Instant, mark, ops::Change, probe::Breach};

use super::{ClientMachine, Ending, Notice, endings::Life};
use crate::{Error, Lost, Result};

/// What a client has been robbed of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Loss {
    /// These were answered early, and then taken back.
    pub changes: Vec<Change>,
    /// The files that lack bytes which had been accepted.
    pub written: BTreeSet<Ino>,
    /// The files on which it has lost a lock.
    pub locked: BTreeSet<Ino>,
    /// The files that it had open, and that were purged for having no name.
    pub purged: BTreeSet<Ino>,
}

pub(super) struct Stop {
    pub since: Instant,
    pub loss: Loss,
    /// What its syncs report.
    error: Error,
}

impl ClientMachine {
    /// None unless the client has stopped.
    pub fn loss(&self) -> Option<&Loss> {
        self.stop.as_ref().map(|stop| &stop.loss)
    }

    pub fn has_stopped(&self) -> bool {
        self.stop.is_some()
    }

    /// For accepted bytes that an eviction has made it impossible to commit. A poll must follow.
    pub fn stop_for_lost_bytes(&mut self, file: Ino) {
        self.stop(Error::Stopped, |loss| _ = loss.written.insert(file));
    }

    /// The same for an open file that an eviction has let its rank purge.
    pub fn stop_for_purged_file(&mut self, file: Ino) {
        self.stop(Error::Stopped, |loss| _ = loss.purged.insert(file));
    }

    pub(super) fn stop_for_lost_lock(&mut self, file: Ino) {
        self.stop(Error::Stopped, |loss| _ = loss.locked.insert(file));
    }

    pub(super) fn stop_for_lost_change(&mut self, change: Change, lost: Lost) {
        // A client that is closing may merely have given up waiting, and should say so.
        let error = if matches!(self.life, Life::Open) { Error::Stopped } else { lost.into() };
        self.stop(error, |loss| loss.changes.push(change));
    }

    /// Fails once the client has stopped.
    pub(super) fn check_nothing_lost(&self) -> Result<()> {
        self.stop.as_ref().map_or(Ok(()), |stop| Err(stop.error.clone()))
    }

    fn stop(&mut self, error: Error, add: impl FnOnce(&mut Loss)) {
        if Breach::GoesOnAfterLoss.planted() {
            return;
        }
        let is_new = self.stop.is_none();
        add(&mut self.stop.get_or_insert(Stop { since: self.env.now, loss: Loss::default(), error }).loss);
        if !is_new {
            return;
        }
        mark!("client: stopped after a loss");
        self.env.notices.push_back(Notice::Stopped);
        self.sealed.clear();
        self.sessions.values().for_each(|session| session.cache.void_every_receipt());
        self.fail_reads(&Error::Stopped);
        self.fail_resting(&Error::Stopped);
        for order in self.sessions.values_mut().flat_map(|session| session.window.take_unsent()) {
            self.env.finish(order.ticket, Err(Error::Stopped));
        }
        self.withdraw_changes();
        self.review_unmapped();
        self.env.wake_by(self.env.now);
    }

    /// Ends each session that has no change left to settle. A rank may have one that it has yet to welcome, so that waits.
    pub(super) fn leave_if_stopped(&mut self) {
        if self.has_stopped() {
            for rank in self.ranks() {
                let session = &self.sessions[&rank];
                if session.link.is_welcomed() && !session.has_changes() {
                    self.end_session(rank, Ending::Closed, None);
                }
            }
        }
    }
}

impl Loss {
    /// A line for each thing that was lost. `path_of` names an inode.
    pub fn details(&self, path_of: impl Fn(Ino) -> String) -> Vec<String> {
        let changes = self.changes.iter().map(|change| describe(change, &path_of));
        let written = self.written.iter().map(|&file| format!("writes to {}", path_of(file)));
        let locked = self.locked.iter().map(|&file| format!("a lock on {}", path_of(file)));
        let purged =
            self.purged.iter().map(|&file| format!("the open file {}, which had no name", path_of(file)));
        let mut lines: Vec<_> = changes.chain(written).chain(locked).chain(purged).collect();
        lines.dedup();
        lines
    }
}

fn describe(change: &Change, path_of: impl Fn(Ino) -> String) -> String {
    let home = path_of(change.home().ino);
    match change {
        Change::Make { name, .. } => format!("the making of {home}/{}", name.escape_ascii()),
        Change::Link { dir, name, .. } => format!("the link {}/{}", path_of(dir.ino), name.escape_ascii()),
        Change::Unlink { name, .. } | Change::Rmdir { name, .. } => {
            format!("the removal of {home}/{}", name.escape_ascii())
        }
        Change::Rename { from_dir, from_name, to_dir, to_name, .. } => format!(
            "the renaming of {}/{} to {}/{}",
            path_of(from_dir.ino),
            from_name.escape_ascii(),
            path_of(to_dir.ino),
            to_name.escape_ascii()
        ),
        Change::Write { .. } => format!("writes to {home}"),
        _ => format!("a change of {home}"),
    }
}

/// It names no file, so that anybody may be shown it.
impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = [
            (self.changes.len(), "", "change"),
            (self.written.len(), "writes to ", "file"),
            (self.locked.len(), "locks on ", "file"),
            (self.purged.len(), "", "nameless open file"),
        ];
        let parts = counts
            .into_iter()
            .filter(|&(count, ..)| count > 0)
            .map(|(count, what, noun)| format!("{what}{count} {noun}{}", if count == 1 { "" } else { "s" }));
        f.write_str(&parts.collect::<Vec<_>>().join(" and "))
    }
}
