//! The walks that do more than pass through directories.
//!
//! One that may make a new start must be seen to its end. So at each of its checks, the attributes of all directories that
//! are one step away are taken back, which makes its next check a request too. A rename or an `rmdir` must look its names
//! up, because the workarounds in [`kernel`](crate::kernel) go by what those look-ups found.
//!
//! So must a *privileged* caller, in any directory that is closed to it. That is one whom the kernel lets through any directory
//! and the ranks do not: a squashed root, or another user with a capability.

use std::{sync::Arc, time::Duration};

use fuser::INodeNo;
use rankfs_proto::{Caller, Errno, Name};
use tokio::time::sleep;

use super::Loans;
use crate::process::{self, Purpose, UNSEEN};

/// How often a thread is looked at, until it has left its call.
const LOOK_EVERY: Duration = Duration::from_millis(50);

pub(super) struct Walk {
    pub purpose: Purpose,
    pub privileged: Option<Caller>,
    call: Option<String>,
    /// Counts the checks of its thread.
    serial: u64,
    /// The directory that it checked last, and that one's parent.
    at: INodeNo,
    above: Option<INodeNo>,
}

impl Walk {
    /// Whether it must be seen to check this directory, or may have ended there.
    pub fn may_step_to(&self, id: INodeNo, parent: INodeNo) -> bool {
        !matches!(self.purpose, Purpose::Pass | Purpose::Change(_))
            && (id == self.at || parent == self.at || Some(id) == self.above)
    }
}

impl Loans {
    /// The first thing for any request for a directory's attributes.
    pub async fn begin_check(self: &Arc<Self>, thread: u32, privileged: Option<Caller>, id: INodeNo) {
        let (purpose, call) = match self.purposes.of(thread).await {
            (Purpose::Stack, _) => return self.close().await,
            (Purpose::Pass | Purpose::Access, call) if privileged.is_none() => (Purpose::Pass, call),
            _ if self.kernel.is_the_helper(thread) => return,
            // It may be about to stack a mount.
            (_, None) if thread == UNSEEN => {
                let mut book = self.book.lock();
                return book.close().into_iter().for_each(|name| self.begin_recall(&mut book, name));
            }
            seen => seen,
        };
        let mut book = self.book.lock();
        if purpose == Purpose::Pass && privileged.is_none() && !book.walks.contains_key(&thread) {
            return;
        }
        let last = book.walks.get(&thread).and_then(|last| last.privileged.as_ref());
        if let Some(caller) = privileged.as_ref().filter(|&caller| last != Some(caller)) {
            book.take_back_what_is_closed_to(caller);
        }
        let serial = book.walks.get(&thread).map_or(0, |last| last.serial + 1);
        let walk = Walk {
            purpose,
            privileged,
            call,
            serial,
            at: id,
            above: self.kernel.position(id).map(|it| it.parent),
        };
        match &walk.purpose {
            Purpose::Pass => {}
            Purpose::Change(names) => names.iter().for_each(|name| book.doubt_name(name)),
            _ => book.take_attributes_back_if(|id, parent, _| walk.may_step_to(id, parent)),
        }
        if walk.purpose == Purpose::Unknown {
            book.doubt_names_in(id);
            self.kernel.note_starts_around(id);
        }
        let may_be_a_new_walk = walk.purpose == Purpose::Hold(None) && self.kernel.is_start(id);
        match book.walks.get(&thread) {
            Some(last)
                if Some(last.at) == walk.above
                    && !may_be_a_new_walk
                    && (&last.purpose, &last.call) == (&walk.purpose, &walk.call) => {}
            Some(last) => self.note_end(last),
            None => _ = tokio::spawn(self.clone().await_end(thread)),
        }
        book.walks.insert(thread, walk);
    }

    /// An overlay asks this of each layer, even of a mount's top, which it reaches with no check.
    pub async fn note_statfs(self: &Arc<Self>, thread: u32) {
        if thread == UNSEEN || self.purposes.of(thread).await.0 == Purpose::Stack {
            self.close().await;
        }
    }

    /// The kernel would move a lent name to where nobody knows of it. A rename gets so far only from a start that the
    /// mount has missed. It is made to walk again, and that walk has to ask.
    pub fn check_not_lent(&self, place: &(INodeNo, Name)) -> Result<(), Errno> {
        let mut book = self.book.lock();
        if !book.has_name(place) {
            return Ok(());
        }
        book.doubt_name(&place.1);
        self.kernel.note_entered(place.0);
        Err(Errno::Stale)
    }

    fn note_end(&self, walk: &Walk) {
        match walk.purpose {
            Purpose::Enter(_) => self.kernel.note_entered(walk.at),
            Purpose::Hold(_) => self.kernel.note_starts_around(walk.at),
            _ => {}
        }
    }

    async fn await_end(self: Arc<Self>, thread: u32) {
        let latest = |walk: &Walk| (walk.purpose.clone(), walk.call.clone(), walk.serial);
        loop {
            sleep(LOOK_EVERY).await;
            let seen = latest(&self.book.lock().walks[&thread]);
            if seen.0 == Purpose::Pass || process::has_left(thread, seen.1.as_deref()).await {
                let mut book = self.book.lock();
                if book.walks[&thread].serial == seen.2 {
                    return book.walks.remove(&thread).iter().for_each(|walk| self.note_end(walk));
                }
            }
        }
    }

    /// Ends lending for good.
    async fn close(self: &Arc<Self>) {
        loop {
            let recalled = self.recalled.notified();
            {
                let mut book = self.book.lock();
                let Some(&name) = book.close().first() else { return };
                self.begin_recall(&mut book, name);
            }
            recalled.await;
        }
    }
}
