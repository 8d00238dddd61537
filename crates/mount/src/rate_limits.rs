//! Making a limited job's change of names wait before it takes the kernel's locks, and not under them.
//!
//! The kernel holds a directory's lock over the look-up and the change, and has one more for all renames between directories on
//! a mount. Other jobs would queue behind a call that waited there. So a thread that is over its limit takes its turn while it
//! still walks, and is not put off once it has the locks.

use futures::future::Either;
use parking_lot::Mutex;
use rankfs_client::Client;
use rustc_hash::FxHashSet;

use crate::{callers, serve::Call};

/// A call that fails in its walk leaves its thread noted. To forget a live one only costs that another turn.
const MAX_NOTED: usize = 4096;

/// The threads that have had their turn, and have yet to take the locks.
#[derive(Default)]
pub struct Turns(pub Mutex<FxHashSet<u32>>);

impl Call {
    pub fn paces_walks(&self) -> bool {
        self.mount.client.knows_of_limits() && callers::can_trace()
    }

    pub fn is_over_its_limit(&self) -> bool {
        self.paces_walks() && self.mount.client.is_over_its_limit(&self.caller)
    }

    /// Runs a request of a thread that [is over its limit](Self::is_over_its_limit).
    pub async fn limited<T>(&self, work: impl Future<Output = T>) -> T {
        let Some(stack) = callers::stack(self.pid).await else { return work.await };
        let creates =
            async || callers::open_flags(self.pid).await.is_some_and(|flags| flags & libc::O_CREAT != 0);
        if !stack.changes_names() && !creates().await {
            return work.await;
        }
        let noted = &self.mount.turns.0;
        if !stack.is_in_any(&["link_path_walk", "path_parentat"]) {
            noted.lock().remove(&self.pid);
            return Client::unpaced(work).await;
        }
        if !noted.lock().contains(&self.pid) {
            self.mount.client.await_turn(&self.caller).await;
            let mut noted = noted.lock();
            if noted.len() >= MAX_NOTED {
                noted.clear();
            }
            noted.insert(self.pid);
        }
        // What the walk must ask a rank waits as ever, or a thread whose renames all fail here would stay noted, and never wait.
        work.await
    }

    /// Runs the change itself, during which the job's other threads may take it over its limit.
    /// It is no `async fn`, since that would hold the change twice, and each request would copy both.
    pub fn under_the_kernels_locks<T>(self, change: impl Future<Output = T>) -> impl Future<Output = T> {
        if !self.paces_walks() {
            return Either::Left(change);
        }
        self.mount.turns.0.lock().remove(&self.pid);
        Either::Right(Box::pin(Client::unpaced(change)))
    }
}
