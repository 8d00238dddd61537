//! The mode that an access list sets, under a writable overlay.
//!
//! The answer to that change has no attributes. Yet the overlay then copies the kernel's mode, and judges its users by that
//! copy. So the call does not succeed until the helper has seen that the kernel has the new one. See journal 380.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use fuser::INodeNo;
use rankfs_proto::Errno;
use tokio::time::{sleep, timeout};

use crate::{
    callers::{self, Target},
    serve::{Call, Result},
};

const PATIENCE: Duration = Duration::from_secs(60);
const SHOW_AGAIN_AFTER: Duration = Duration::from_millis(2);
/// A walk fails if a directory on its way is being renamed.
const MAX_FAILED_WALKS: u32 = 100;

impl Call {
    pub(in crate::live) async fn show_mode_to_overlay(&self, id: INodeNo) -> Result<()> {
        // For what an overlay makes by itself, it sets the mode as well.
        let needs_nothing = |stack: callers::Stack| {
            !stack.is_under_an_overlay() || stack.copies_up() || stack.is_in_any(&[" ovl_create"])
        };
        if !self.mount.has_made_a_whiteout.load(Relaxed)
            || callers::stack(self.pid).await.is_some_and(needs_nothing)
        {
            return Ok(());
        }
        self.clear_set_gid_after_list(id).await?;
        // Until then the kernel is made to discard every answer, and the mode with it.
        self.pages(id).note_earlier_calls_have_ended();
        timeout(PATIENCE, Box::pin(self.show_mode(id))).await.ok().flatten().ok_or_else(|| {
            let path = self.mount.kernel.path(id);
            tracing::warn!("an overlay may still go by the old mode of {path}: set it with chmod");
            Errno::Io
        })
    }

    async fn show_mode(&self, id: INodeNo) -> Option<()> {
        let (target, mut failures) = (callers::target_of_setxattr(self.pid).await, 0);
        while failures < MAX_FAILED_WALKS {
            let mode = self.mount.client.core(&self.caller, self.handle(id).ok()?).await.ok()?.mode;
            match self.renew_mode(id, target.as_ref()).await {
                Some(kernels) if kernels == mode => return Some(()),
                Some(_) => {}
                None => failures += 1,
            }
            sleep(SHOW_AGAIN_AFTER).await;
        }
        None
    }

    /// The overlay may cover its own layers, or have outlived the mount's path. But the caller's own path may lead elsewhere
    /// for the helper, so that comes last.
    async fn renew_mode(&self, id: INodeNo, target: Option<&Target>) -> Option<u16> {
        let kernel = &self.mount.kernel;
        if let Some(Target::Descriptor(link)) = target
            && let Ok(mode) = kernel.renew_mode_at(link).await
        {
            return Some(mode);
        }
        match (kernel.renew_mode(id).await, target) {
            (Err(_), Some(Target::Path(path))) => kernel.renew_mode_at(path).await.ok(),
            (mode, _) => mode.ok(),
        }
    }
}
