//! A write through the cache whose job was killed before the mount had read it.
//!
//! The kernel copies such a write into its pages first, and takes the request back at the kill. In a mapped page the bytes stay, and its
//! next write-back would commit them, long after their lock has passed on. So when a dying process closes that file, or one that it
//! has locked, the pages of its own such writes are swept. That commits the bytes or drops them, and its job's locks wait for it.

use futures::future::{BoxFuture, FutureExt, Shared, join_all};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    callers::kills::Fate,
    kernel_cache::chores::Chore,
    live::{OpenFile, locks::jobs::Process},
    serve::Call,
};

/// The sweeps that are under way, each with the process whose `close` has begun it.
#[derive(Default)]
pub struct KilledWrites(Mutex<Vec<(Process, Shared<BoxFuture<'static, ()>>)>>);

impl KilledWrites {
    pub(in crate::live) async fn outwait(&self, holders: &[Process]) {
        let is_of_the_job = |closer: &Process| holders.iter().any(|holder| closer.may_be_in_job_of(holder));
        let sweeps: Vec<_> =
            self.0.lock().iter().filter(|it| is_of_the_job(&it.0)).map(|it| it.1.clone()).collect();
        join_all(sweeps).await;
    }
}

impl Call {
    /// For a `close`, before it ends any lock. An exit closes its files in any order.
    ///
    /// The `close` must await the result, which is brief. Otherwise a process that has merely exited since would count as killed.
    pub(in crate::live) fn sweep_killed_writes(&self, open: &OpenFile) -> Option<oneshot::Receiver<()>> {
        let (mount, closer) = (&self.mount, self.pid);
        let is_locked = !mount.jobs.tenures(open.file.handle().ino, |_| true).is_empty();
        let mut files = match (is_locked, open.may_store()) {
            (true, _) => mount.kernel.mappable_files_with_pages(),
            (false, true) => vec![open.id],
            (false, false) => return None,
        };
        let process = self.process();
        let id = process.id()?;
        files.retain(|&file| self.pages(file).has_unconfirmed_writes_of(id));
        if files.is_empty() {
            return None;
        }
        let (call, (tell, has_looked)) = (self.clone(), oneshot::channel());
        let sweeping = Chore::spawn(async move {
            let fate = call.mount.kills.fate(closer).await;
            _ = tell.send(());
            if fate.map_or(true, |fate| fate.is_dying() || fate == Fate::HasGone) {
                let pages: Vec<_> = files.into_iter().map(|file| call.pages(file)).collect();
                join_all(pages.iter().map(|pages| pages.sweep_unconfirmed_writes_of(id))).await;
            }
        });
        let mut sweeps = mount.killed_writes.0.lock();
        sweeps.retain(|(_, sweep)| sweep.clone().now_or_never().is_none());
        sweeps.push((process, sweeping.map(drop).boxed().shared()));
        Some(has_looked)
    }
}
