//! Keeps the kernel's link count of a file above zero while the file has a name. At zero it refuses to link to it.
//!
//! The kernel takes one from its count at each unlink, just after it has looked the name up. So every answer but a
//! `stat`'s has a [spare link](with_spare_link). That leaves two ways for the count to be 1 when there are two names.
//!
//! - A `stat` shows the new count before the thread that unlinked has run again, and so it is taken twice. Until we
//!   know that the thread has run, the kernel is made to pass such an answer on without keeping it.
//! - The count was 1, and then another client linked the file. The look-up would mend that, but the kernel drops
//!   its answer if another thread is busy with the file. Then the unlink gets a [stand-in](super::stand_ins).
//!   If the kernel would not come again for one, the [helper](crate::helper) looks the file up before the unlink is answered.

use std::time::{Duration, Instant};

use rankfs_client::saving::{ages, is_default};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Attr, Core, Counts, Entry, Errno, Ino, Kind};
use serde::{Deserialize, Serialize};

use crate::{Kernel, Place, callers};

/// The kernel takes an answer in when its thread next runs, which no request shows. This is long for that. A thread
/// that is starved for longer can put an old count or mode back, until the next request about that inode (journal 71).
pub(crate) const TAKEN_IN_WITHIN: Duration = Duration::from_secs(1);
/// A writer mostly shows that it has run, by closing the file, so a far longer time costs little.
const WRITER_RUNS_WITHIN: Duration = Duration::from_secs(60);
const LOOK_UPS_FOR_A_LINK: u32 = 32;

/// One removal, or a rename that may replace something, from the kernel's request to our answer.
pub struct Removal<'a> {
    kernel: &'a Kernel,
    pid: u32,
    place: Place<'a>,
    /// The file whose count the kernel will lower.
    pub victim: Option<INodeNo>,
    /// The directory that it will mark as dead.
    pub directory: Option<Ino>,
    /// When the victim's look-up came, if that is known.
    asked_at: Option<Instant>,
    is_second_walk: bool,
}

impl Kernel {
    /// `look_up` finds what has the name. It is run only if the kernel's own look-up has been forgotten.
    pub async fn begin_removal<'a>(
        &'a self,
        pid: u32,
        place: Place<'a>,
        look_up: impl Future<Output = Option<Entry>>,
    ) -> Removal<'a> {
        let is_second_walk = self.stand_ins.end(pid);
        let (found, asked_at) = match self.last_lookups.before_removal(pid, place) {
            Some((found, asked_at)) => (found, Some(asked_at)),
            None => (look_up.await, None),
        };
        let (victim, directory) = match found {
            Some(Entry { handle, kind: Kind::Directory }) => (None, Some(handle.ino)),
            file => (file.map(|file| self.id(file.handle.ino)), None),
        };
        Removal { kernel: self, pid, place, victim, directory, asked_at, is_second_walk }
    }

    /// For a file whose lock the kernel holds, so that no write spoils the look-up. A notice still can.
    pub async fn give_spare_link(&self, id: INodeNo) {
        for _ in 0..LOOK_UPS_FOR_A_LINK {
            self.drop_pending_answers(id);
            if !matches!(self.helper.links(id).await, Ok(1)) {
                return;
            }
        }
    }

    /// This spares most files a stand-in for their last write.
    pub fn note_close(&self, id: INodeNo, pid: u32) {
        self.inodes.with(id, |known| known.links.note_request(pid));
    }

    /// For a `stat` that is about to show one link.
    pub fn note_one_link(&self, id: INodeNo, pid: u32) {
        let uncounted = self.inodes.with(id, |known| {
            known.links.note_request(pid);
            known.links.note_lowering(pid);
            known.links.uncounted.as_mut().map(|unlink| std::mem::replace(&mut unlink.is_touched, true))
        });
        let Some(is_touched) = uncounted else { return };
        self.drop_pending_answers(id);
        if !is_touched {
            // The kernel holds the file's lock until it has counted the unlink, so the touch's arrival will tell.
            drop(self.helper.touch(id));
        }
    }

    /// The attributes with which to answer a touch.
    pub fn answer_touch(&self, id: INodeNo, core: Core) -> Option<Attr> {
        self.inodes.with(id, |known| {
            known.links.note_all_counted();
            Some(Attr { core, counts: with_spare_link(known.attr.counts), ..known.attr })
        })
    }
}

impl Removal<'_> {
    /// The victim, if its count may fall to zero wrongly and the kernel would come again for a stand-in.
    pub async fn victim_in_doubt(&self) -> Option<INodeNo> {
        let victim = self.victim_with_one_link().filter(|_| !self.is_second_walk)?;
        (!self.kernel.told_stale.has(self.pid).await && callers::runs_a_program(self.pid) == Ok(true))
            .then_some(victim)
    }

    /// The victim, if the kernel may have no spare link for it.
    pub fn victim_with_one_link(&self) -> Option<INodeNo> {
        let Removal { kernel, pid, asked_at, .. } = *self;
        self.victim.filter(|&id| kernel.inodes.with(id, |known| known.links.may_be_one(pid, asked_at)))
    }

    /// The request must now be refused with ESTALE.
    pub fn repeat_with_stand_in(self) {
        self.kernel.stand_ins.expect(self.pid, self.place);
    }

    pub async fn run<T>(&self, change: impl Future<Output = Result<T, Errno>>) -> Result<T, Errno> {
        self.with_links(|links| links.uncounted = Some(Uncounted { pid: self.pid, is_touched: false }));
        let outcome = change.await;
        self.with_links(|links| match outcome {
            Ok(_) => links.note_lowering(self.pid),
            Err(_) => links.note_request(self.pid),
        });
        outcome
    }

    fn with_links(&self, act: impl FnOnce(&mut Links)) {
        if let Some(id) = self.victim {
            self.kernel.inodes.with(id, |known| act(&mut known.links));
        }
    }
}

/// What is known of the link count that the kernel has for one file.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Links {
    /// It is known to have [no name left](super::unlinked).
    #[serde(skip_serializing_if = "is_default")]
    pub is_unlinked: bool,
    #[serde(skip)]
    pub are_names_being_dropped: bool,
    /// When a census first named it, if it is a directory.
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    pub first_census: Option<Instant>,
    /// This mount has removed a name of it, and has yet to find out whether that was the last.
    #[serde(skip_serializing_if = "is_default")]
    pub has_lost_a_name: bool,
    /// The kernel holds the file's lock until it has counted an unlink, so only the latest can matter.
    #[serde(skip_serializing_if = "is_default")]
    uncounted: Option<Uncounted>,
    /// Once the count may have been 1: the latest thread whose answer could spoil a look-up's, and when.
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    latest: Option<(u32, Instant)>,
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    latest_of_the_others: Option<Instant>,
    /// The thread of the last write, and the time by which it has run again. Only then does the kernel drop answers for it.
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    last_write: Option<(u32, Instant)>,
}

/// An unlink that the kernel may have yet to count.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Uncounted {
    pid: u32,
    /// The helper has been asked to touch the file.
    is_touched: bool,
}

impl Links {
    /// A thread that asks anything else has finished its unlink or its write.
    pub fn note_request(&mut self, pid: u32) {
        if let Some((_, by)) = self.last_write.as_mut().filter(|(writer, _)| *writer == pid) {
            *by = Instant::now().min(*by);
        }
        self.uncounted.take_if(|unlink| unlink.pid == pid);
    }

    /// For a request that the kernel makes under the file's lock.
    pub fn note_all_counted(&mut self) {
        self.uncounted = None;
    }

    /// For a `stat` that shows one link, and for an unlink.
    fn note_lowering(&mut self, pid: u32) {
        if let Some((other, at)) = self.latest.replace((pid, Instant::now()))
            && other != pid
        {
            self.latest_of_the_others = Some(at);
        }
    }

    /// For what makes the kernel drop the answers that it is waiting for, and leaves the count as it is.
    pub fn note_notice(&mut self, pid: u32) {
        if self.latest.is_some() {
            self.note_lowering(pid);
        }
    }

    /// A write does the same, but only when its thread next runs.
    pub fn note_write(&mut self, pid: u32) {
        self.note_notice(pid);
        self.last_write = Some((pid, Instant::now() + WRITER_RUNS_WITHIN));
    }

    /// Whether the count may be 1 in spite of this thread's look-up.
    fn may_be_one(&self, pid: u32, asked_at: Option<Instant>) -> bool {
        let by_another = match self.latest {
            Some((other, at)) if other != pid => Some(at),
            _ => self.latest_of_the_others,
        };
        let is_write_late = self.last_write.is_some_and(|(writer, by)| writer != pid && Some(by) >= asked_at);
        (is_write_late && self.latest.is_some())
            || by_another.is_some_and(|at| Some(at + TAKEN_IN_WITHIN) >= asked_at)
    }
}

/// For counts that the kernel keeps and does not show.
pub(crate) fn with_spare_link(counts: Counts) -> Counts {
    Counts { links: counts.links.max(2), ..counts }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unlink_is_known_to_be_counted_only_when_its_own_thread_asks_again() {
        let is_counted = |unlinker, asker| {
            let uncounted = Some(Uncounted { pid: unlinker, is_touched: false });
            let mut links = Links { uncounted, ..Links::default() };
            links.note_request(asker);
            links.uncounted.is_none()
        };
        assert!(is_counted(7, 7) && !is_counted(7, 8));
    }

    #[test]
    fn a_write_from_before_the_first_stat_can_still_spoil_a_lookup() {
        let (mut links, before) = (Links::default(), Some(Instant::now()));
        links.note_write(1);
        assert!(!links.may_be_one(2, before));
        links.note_lowering(2);
        assert!(
            links.may_be_one(2, before) && links.may_be_one(2, Some(Instant::now() + 2 * TAKEN_IN_WITHIN))
        );
        links.note_request(1);
        assert!(links.may_be_one(2, before) && !links.may_be_one(2, Some(Instant::now() + TAKEN_IN_WITHIN)));
    }

    #[test]
    fn only_another_threads_recent_answer_puts_a_lookup_in_doubt() {
        let mut links = Links::default();
        links.note_write(1);
        links.note_request(1);
        let before = Some(Instant::now() + Duration::from_nanos(1));
        links.note_lowering(2);
        assert!(!links.may_be_one(2, before) && links.may_be_one(1, before));
        links.note_write(1);
        links.note_request(1);
        links.note_lowering(2);
        assert!(links.may_be_one(2, before) && links.may_be_one(2, None));
        assert!(!links.may_be_one(2, Some(Instant::now() + 2 * TAKEN_IN_WITHIN)));
    }
}
