//! Renewing what the kernel has of a file, so that whoever opens or locks it reads what other clients wrote.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::{Caller, Core, Handle};
use rustc_hash::FxHashSet;

use super::{OpenFile, open_files::Group};
use crate::{
    kernel::Version,
    process::{Reading, UNSEEN},
    serve::{Call, Result, Shared},
};

const FOLLOW_SIZES_EVERY: Duration = Duration::from_secs(1);

/// An asynchronous read round the cache ends at the kernel's size, with no request. So for an opening that may be read in
/// that way, the mount keeps that size fresh.
#[derive(Default)]
pub(super) struct Following {
    is_needed: AtomicBool,
    is_asking: AtomicBool,
}

impl Following {
    pub fn is_needed(&self) -> bool {
        self.is_needed.load(Relaxed)
    }
}

impl Shared {
    pub(super) async fn reading(&self, pid: u32) -> Reading {
        self.readings.of(pid, self.kernel.device()).await
    }

    /// Each program and each file has its own task, since either may wait for a rank that is down.
    pub async fn follow_sizes(mount: Weak<Shared>) {
        let looked_at = Arc::new(Mutex::new(FxHashSet::default()));
        loop {
            tokio::time::sleep(FOLLOW_SIZES_EVERY).await;
            let Some(mount) = mount.upgrade() else { return };
            let followed = mount.open_files.all_in(Group::Followed);
            for open in followed.into_iter().filter(|open| !open.following.is_asking.swap(true, Relaxed)) {
                tokio::spawn(mount.clone().follow_size(open));
            }
            for open in mount.open_files.one_of_each(Group::Unfollowed(0)..=Group::Unfollowed(u32::MAX)) {
                let pid = open.locking.opener_thread;
                if looked_at.lock().insert(pid) {
                    let (mount, looked_at) = (mount.clone(), looked_at.clone());
                    tokio::spawn(async move {
                        if mount.reading(pid).await == Reading::Asynchronous {
                            mount
                                .open_files
                                .all_in(Group::Unfollowed(pid))
                                .iter()
                                .for_each(|open| mount.begin_following(open));
                        }
                        looked_at.lock().remove(&pid);
                    });
                }
            }
        }
    }

    fn begin_following(&self, open: &OpenFile) {
        open.following.is_needed.store(true, Relaxed);
        self.open_files.move_to_followed(open);
    }

    async fn follow_size(self: Arc<Self>, open: Arc<OpenFile>) {
        let call = Call { mount: self, caller: Caller::root(), pid: UNSEEN };
        if let Ok(core) = call.mount.client.core(&call.caller, open.file.handle()).await {
            call.refresh_size(&open, core).await;
        }
        open.following.is_asking.store(false, Relaxed);
    }
}

impl Call {
    /// The reader may be another than the opener, and may have its ring only while it reads.
    pub(super) async fn note_read_to_the_end(&self, open: &OpenFile) {
        if self.mount.reading(self.pid).await == Reading::Asynchronous {
            self.mount.begin_following(open);
        }
    }

    /// Before an answer which shows that the file reaches `end`. Its reader may then map or send that much with no further question.
    pub(super) async fn show_reader(&self, id: INodeNo, file: Handle, end: u64) -> Result<()> {
        let kernel = &self.mount.kernel;
        if kernel.may_end_before(id, end) {
            let turn = kernel.size_turn(id).await;
            kernel.show_growth(&turn, id, self.core_with_own_writes(file).await?.size).await;
        }
        Ok(())
    }

    /// For a lock.
    pub(super) async fn refresh(&self, open: &OpenFile) -> Result<()> {
        let kernel = &self.mount.kernel;
        let _turn = kernel.turn_to_renew(open.id).await;
        let losses = self.mount.files.losses();
        let core = self.mount.client.core(&self.caller, open.file.handle()).await?;
        kernel.drop_pages_before(open.id, Version { losses, file: core.version }).await?;
        kernel.renew_size(open.id, self.size_with_own_writes(open, core)).await;
        Ok(())
    }

    /// For an `open`, at which the kernel drops old pages by itself.
    pub(super) async fn refresh_size(&self, open: &OpenFile, core: Core) {
        let kernel = &self.mount.kernel;
        if !kernel.has_size(open.id, self.size_with_own_writes(open, core.clone())) {
            let _turn = kernel.turn_to_renew(open.id).await;
            kernel.renew_size(open.id, self.size_with_own_writes(open, core)).await;
        }
    }

    /// For an append, and for its commit. Asynchronous reads end at the kernel's size, with no request, and that
    /// counts our appends but not those that others have put before them.
    pub(super) async fn follow_appends(&self, open: &OpenFile, kernels_size: Option<u64>) {
        let kernel = &self.mount.kernel;
        if kernel.has_readers(open.id)
            && let Ok(core) = self.core_with_own_writes(open.file.handle()).await
            && kernels_size.map_or(!kernel.has_size(open.id, core.size), |size| size < core.size)
        {
            kernel.correct_size(open.id, core.size).await;
        }
    }

    pub(super) async fn core_with_own_writes(&self, file: Handle) -> Result<Core> {
        Ok(self.mount.files.core_with_own_writes(file.ino, self.mount.client.core(&self.caller, file).await?))
    }

    fn size_with_own_writes(&self, open: &OpenFile, core: Core) -> u64 {
        self.mount.files.core_with_own_writes(open.file.handle().ino, core).size
    }
}
