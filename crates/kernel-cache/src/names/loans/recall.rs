//! Takes a name back from the kernel, with no lock and without dropping its entry.
//!
//! The notice for that needs the directory's lock, which a change may hold for as long as its rank is down. So the helper opens
//! the name, and its check of the directory is answered with ESTALE. The kernel then walks again and asks for the name whatever
//! its timeout. It is given the same inode for no time. The helper's requests are answered from memory, and wait for no rank.

use std::{sync::Arc, time::Duration};

use rankfs_fuse::INodeNo;
use rankfs_proto::{Attr, Name};
use tokio::time::{sleep, timeout};

use super::{Book, Loans};
use crate::{
    Found, Node,
    callers::{
        self,
        mount_points::{MountPoints, may_have_any_below},
    },
    readers::spawn_blocking,
};

/// The helper needs a lock after all if the kernel has dropped an entry on its way. Other recalls must not wait for that.
const PATIENCE: Duration = Duration::from_secs(2);
const TRIES: u32 = 3;
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(super) struct Errand {
    id: INodeNo,
    place: (INodeNo, Name),
    /// The thread that has been given ESTALE.
    refused: Option<u32>,
    has_asked: bool,
}

impl Loans {
    pub(super) fn begin_recall(self: &Arc<Self>, book: &mut Book, id: INodeNo) {
        let Some((place, threads)) = book.begin_recall(id) else { return };
        let loans = self.clone();
        tokio::spawn(async move {
            for thread in threads {
                until_it_has_run(thread).await;
            }
            if loans.recall_by_helper(id, &place).await || loans.recall_by_notice(id, place).await {
                loans.book.lock().end_recall(id);
            } else {
                sleep(TRY_AGAIN_AFTER).await;
                loans.book.lock().give_up_recall(id);
            }
            loans.recalled.notify_waiters();
        });
    }

    /// False if no path leads the helper there, as on a mount that has been detached.
    async fn recall_by_helper(&self, id: INodeNo, place: &(INodeNo, Name)) -> bool {
        for _ in 0..TRIES {
            let _turn = self.turn.lock().await;
            if self.kernel.handle(id).is_err() {
                return true;
            }
            let Some(dir) = self.kernel.directory_path(place.0) else { break };
            *self.errand.lock() = Some(Errand { id, place: place.clone(), refused: None, has_asked: false });
            let has_returned = timeout(PATIENCE, self.kernel.open_again(dir, &place.1)).await.is_ok();
            if self.errand.lock().take().is_some_and(|errand| errand.has_asked && has_returned) {
                return true;
            }
        }
        false
    }

    /// Before Linux 6.2 the only notice drops the entry, so a name with mounts beneath it stays in doubt. Walks through its
    /// directory then wait until the cache vouches for it again, or those mounts have gone.
    async fn recall_by_notice(&self, id: INodeNo, (dir, name): (INodeNo, Name)) -> bool {
        let (kernel, own_name) = (self.kernel.clone(), name.clone());
        if matches!(spawn_blocking(move || kernel.expire_name((dir, &own_name))).await, Ok(true)) {
            return true;
        }
        let (kernel, paths) = (self.kernel.clone(), self.kernel.directory_paths(id));
        let points = MountPoints::default().within(kernel.device(), None).await;
        !may_have_any_below(points.as_deref(), &paths)
            && spawn_blocking(move || kernel.drop_name((dir, &name))).await.is_ok()
    }

    pub fn is_recalling(&self, thread: u32) -> bool {
        self.errand.lock().is_some() && self.kernel.is_opening_again(thread)
    }

    /// For that thread. None is ESTALE.
    pub fn answer_recalls_check(&self, thread: u32, id: INodeNo) -> Option<Attr> {
        let refuse =
            |errand: &mut Errand| errand.place.0 == id && errand.refused.replace(thread) != Some(thread);
        let is_refused = self.errand.lock().as_mut().is_some_and(refuse);
        self.kernel.directory(id).filter(|_| !is_refused)
    }

    /// None is EINTR, which leaves the kernel's entries alone.
    pub async fn answer_recalls_look_up(&self, thread: u32, place: (INodeNo, Name)) -> Option<Found> {
        let has_an_entry = callers::stack(thread).await?.revalidates();
        let id =
            match self.errand.lock().as_mut().filter(|it| it.place == place && it.refused == Some(thread)) {
                Some(errand) => {
                    errand.has_asked = true;
                    Some(errand.id)
                }
                None => None,
            };
        // If the kernel has found another directory there since, the entry is that one's.
        let id =
            self.kernel.directory_at(place.0, &place.1).map(|(id, _)| id).or(id).filter(|_| has_an_entry)?;
        Some(Found { node: Node::Departed(id), ..Found::new(place.0, place.1, self.kernel.directory(id)?) })
    }
}

/// For a thread that an answer has woken. It takes that in before it sleeps again, or uses a tick.
async fn until_it_has_run(thread: u32) {
    let mut first = None;
    while matches!(callers::is_runnable(thread), Ok(true) | Err(callers::Unknown::Failed)) {
        let ticks = callers::aside(move || callers::ticks_used(thread)).await;
        if ticks.is_ok_and(|ticks| ticks > *first.get_or_insert(ticks) + 1) {
            return;
        }
        sleep(Duration::from_millis(1)).await;
    }
}
