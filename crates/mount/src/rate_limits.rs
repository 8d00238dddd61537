//! Making a limited job's rename wait before it takes the kernel's locks, and not under them.
//!
//! The kernel has one lock for all renames between directories on a mount, and holds it over both look-ups and the rename
//! itself. Other jobs would queue behind a call that waited there. So a thread that is over its limit takes its turn while it
//! still walks to the two directories, and is not put off once it has the locks.

use parking_lot::Mutex;
use rankfs_client::Client;
use rustc_hash::FxHashSet;

use crate::{process, serve::Call};

/// A rename that fails in its walk leaves its thread noted. To forget a live one only costs that another turn.
const MAX_NOTED: usize = 4096;

/// The threads that have had their turn, and have yet to take the locks.
#[derive(Default)]
pub struct Renamers(Mutex<FxHashSet<u32>>);

impl Call {
    /// Only a kernel that checks permissions is sure to make a request in each walk.
    pub fn paces_walks(&self) -> bool {
        self.mount.client.knows_of_limits()
            && self.mount.kernel_checks_permissions
            && self.pid != process::UNSEEN
            && process::can_see_stacks()
    }

    pub fn is_over_its_limit(&self) -> bool {
        self.paces_walks() && self.mount.client.is_over_its_limit(&self.caller)
    }

    /// Runs a request of a thread that [is over its limit](Self::is_over_its_limit).
    pub async fn limited<T>(&self, work: impl Future<Output = T>) -> T {
        let Some(stack) = process::stack(self.pid).await.filter(|stack| stack.is_in_any(&["rename"])) else {
            return work.await;
        };
        let noted = &self.mount.renamers.0;
        if stack.is_locked_for_rename() {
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

    /// Runs the rename itself, during which the job's other threads may take it over its limit.
    pub async fn under_the_rename_lock<T>(self, rename: impl Future<Output = T>) -> T {
        if !self.paces_walks() {
            return rename.await;
        }
        self.mount.renamers.0.lock().remove(&self.pid);
        Box::pin(Client::unpaced(rename)).await
    }
}
