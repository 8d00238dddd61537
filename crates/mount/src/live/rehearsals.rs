//! Making a rename wait for a rank that is down before it takes the kernel's lock, and not under it.
//!
//! The kernel has one lock for all renames between directories on a mount. So during an outage, a thread that is still walking
//! to its two directories first *rehearses*: it reads those and both names from their own ranks, and reaches the ranks that keep
//! shadows of what it moves. That only ever makes it wait, so a wrong guess changes no answer. See journal 411.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Attr, Handle, Kind, access::WRITE};
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use crate::{
    callers::{self, Named},
    serve::Call,
};

/// If the helper's walk takes longer, the caller's own waits at the same place, with no lock.
const WALK_PATIENCE: Duration = Duration::from_secs(2);
/// One rehearsal serves the further checks of its walk for so long.
const GOOD_FOR: Duration = Duration::from_millis(250);

/// The threads that have just rehearsed, and have yet to rename.
#[derive(Default)]
pub struct Rehearsals(Mutex<FxHashMap<u32, Instant>>);

impl Rehearsals {
    pub(super) fn end(&self, thread: u32) {
        self.0.lock().remove(&thread);
    }

    fn has(&self, thread: u32) -> bool {
        let mut all = self.0.lock();
        all.retain(|_, ended| ended.elapsed() < GOOD_FOR);
        all.contains_key(&thread)
    }
}

impl Call {
    /// For the check of any directory.
    pub(super) async fn rehearse_if_renaming(&self) {
        let mount = &self.mount;
        if mount.client.knows_of_an_outage()
            && !mount.rehearsals.has(self.pid)
            && Box::pin(self.clone().rehearse()).await.is_some()
        {
            mount.rehearsals.0.lock().insert(self.pid, Instant::now());
        }
    }

    async fn rehearse(mut self) -> Option<()> {
        let [old, new] = callers::paths_of_rename(self.pid).await.filter(|[old, new]| old.dir != new.dir)?;
        callers::stack(self.pid).await.filter(|stack| stack.walks())?;
        let (from, to) = (self.directory_of(&old).await?, self.directory_of(&new).await?);
        self.learn_groups();
        let (client, caller) = (&self.mount.client, &self.caller);
        // No shadow answers for counts. The rename itself will meet any error.
        let look = async |dir, name: &[u8]| {
            (client.getattr(caller, dir).await.ok(), client.lookup(caller, dir, name).await.ok())
        };
        let ((from, source), (to, target)) = (look(from, &old.name).await, look(to, &new.name).await);
        if let (Some(from), Some(to), Some(source)) = (from, to, source) {
            self.reach_shadows([from, to], source, target).await?;
        }
        Some(())
    }

    /// Only for a rename that looks as if it will be made, since one that fails needs no shadow. `mv it dir/` begins with such
    /// a one. None if it has passed over a directory, so that the thread's next rename gets a rehearsal of its own.
    async fn reach_shadows(&self, parents: [Attr; 2], source: Attr, target: Option<Attr>) -> Option<()> {
        let flags = callers::flags_of_rename(self.pid).await.ok()?;
        let is_directory = |it: &Attr| it.core.kind == Kind::Directory;
        let fits = match &target {
            None => flags & libc::RENAME_EXCHANGE == 0,
            Some(_) if flags & libc::RENAME_EXCHANGE != 0 => true,
            Some(it) => flags == 0 && is_directory(&source) && is_directory(it) && it.counts.entries == 0,
        };
        let moved: Vec<_> = [Some(source), target].into_iter().flatten().filter(is_directory).collect();
        let may_write = |dir: &Attr| self.mount.client.may(&self.caller, WRITE, &dir.core).is_ok();
        if !fits || !parents.iter().chain(&moved).all(may_write) {
            return moved.is_empty().then_some(());
        }
        for dir in moved {
            _ = self.mount.client.reach_shadows(&self.caller, dir.handle).await;
        }
        Some(())
    }

    /// None unless it is on this mount.
    async fn directory_of(&self, named: &Named) -> Option<Handle> {
        let kernel = &self.mount.kernel;
        let number = timeout(WALK_PATIENCE, kernel.number_at(&named.dir)).await.ok()?.ok()?;
        let top = kernel.handle(INodeNo::ROOT).ok().filter(|top| top.ino.shown() == number);
        top.or_else(|| kernel.handle(INodeNo(number)).ok())
    }
}
