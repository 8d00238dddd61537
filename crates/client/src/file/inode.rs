//! What all the openings of one file share.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
    time::SystemTime,
};

use parking_lot::Mutex;
use rankfs_proto::{Attr, Caller, Core, Counts, Errno, Handle, RankId, Timestamp, ops::SetAttr};

use super::{Result, Shared, locks::Locks, read::Layout, write::Dirty};
use crate::{Held, Reply};

pub struct Inode {
    pub shared: Arc<Shared>,
    pub handle: Handle,
    /// Locked for the whole of a commit, so that no reader finds bytes in neither place.
    pub state: tokio::sync::Mutex<State>,
    pub locks: Locks,
    /// Apart from `state`, so that a `stat` never waits for an upload.
    summary: Mutex<Summary>,
    _held: Held,
}

#[derive(Default)]
pub struct State {
    pub dirty: Option<Dirty>,
    pub layout: Layout,
    /// Changes to the file that were answered early, oldest first.
    unsettled: VecDeque<Reply<()>>,
}

impl State {
    /// Keeps an early reply in mind until it is safe, so that its loss is reported.
    pub fn watch(&mut self, reply: Reply<Attr>) -> Attr {
        let attr = reply.outcome;
        if reply.early {
            self.unsettled.push_back(reply.with(()));
        }
        attr
    }
}

#[derive(Default)]
struct Summary {
    /// The end and the time of the writes that are not yet committed.
    written: Option<(u64, Timestamp)>,
    /// If those are appends, where the file ended before them.
    appended_at: Option<u64>,
    committed: Option<Attr>,
    failures: u64,
    last_failure: Option<Errno>,
}

impl Summary {
    /// The outcome of our last commit, if `core` was read before it.
    fn newer_than(&self, core: Core) -> Option<Attr> {
        self.committed.filter(|ours| ours.core.version > core.version)
    }
}

impl Inode {
    pub fn new(shared: Arc<Shared>, handle: Handle) -> Inode {
        let _held = shared.client.hold(handle.ino);
        Inode { shared, handle, state: <_>::default(), locks: <_>::default(), summary: <_>::default(), _held }
    }

    /// Where the file was last seen.
    pub fn rank(&self) -> RankId {
        self.summary.lock().committed.map_or(self.handle, |attr| attr.handle).rank
    }

    pub fn with_own_writes(&self, mut attr: Attr) -> Attr {
        let summary = self.summary.lock();
        attr = summary.newer_than(attr.core).unwrap_or(attr);
        if let Some((end, time)) = summary.written {
            attr.core.size = attr.core.size.max(end);
            attr.counts.mtime = time;
            attr.counts.ctime = attr.counts.ctime.max(time);
        }
        attr
    }

    pub fn core_with_own_writes(&self, core: Core) -> Core {
        self.with_own_writes(Attr { handle: self.handle, core, counts: Counts::default() }).core
    }

    /// Once another client has moved the end of the file, only a commit can tell where our appends end.
    pub async fn commit_if_overtaken(&self, core: Core) {
        let overtaken = {
            let summary = self.summary.lock();
            let end = summary.newer_than(core).map_or(core.size, |ours| ours.core.size);
            summary.appended_at.is_some_and(|at| at != end)
        };
        if overtaken {
            self.commit().await;
        }
    }

    /// Notes a buffered write, and returns its time.
    pub fn note_write(&self, end: u64, appended_at: Option<u64>) -> Timestamp {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let time = Timestamp { seconds: since_1970.as_secs() as i64, nanos: since_1970.subsec_nanos() };
        let mut summary = self.summary.lock();
        summary.written = Some((summary.written.map_or(end, |(earlier, _)| earlier.max(end)), time));
        summary.appended_at = appended_at;
        time
    }

    /// Notes that the buffered writes are gone, one way or the other.
    pub fn note_commit(&self, outcome: Result<Attr>) {
        let mut summary = self.summary.lock();
        (summary.written, summary.appended_at) = (None, None);
        summary.committed = outcome.ok();
        drop(summary);
        if let Err(errno) = outcome {
            self.note_failure(errno);
        }
    }

    pub fn note_failure(&self, errno: Errno) {
        tracing::warn!(ino = %self.handle.ino, "writes to a file were lost: {errno}");
        self.shared.failed_writes.fetch_add(1, Ordering::SeqCst);
        let mut summary = self.summary.lock();
        summary.failures += 1;
        summary.committed = None;
        // The kernel would take ESTALE as a reason to look the name up again.
        summary.last_failure = Some(match errno {
            Errno::NoSpace | Errno::ReadOnly | Errno::FileTooBig => errno,
            _ => Errno::Io,
        });
    }

    /// How often writes have been lost, and why the last time.
    pub fn failures(&self) -> (u64, Errno) {
        let summary = self.summary.lock();
        (summary.failures, summary.last_failure.unwrap_or(Errno::Io))
    }

    pub fn failure_since(&self, before: u64) -> Result<()> {
        let (failures, errno) = self.failures();
        if failures == before { Ok(()) } else { Err(errno) }
    }

    /// Counts the early replies that an eviction has taken back, without waiting for the others.
    pub fn check_safety(&self, state: &mut State) {
        while let Some(safe) = state.unsettled.front().and_then(Reply::settled) {
            state.unsettled.pop_front();
            if safe.is_err() {
                self.note_failure(Errno::Io);
            }
        }
    }

    pub async fn await_safety(&self) {
        let mut state = self.state.lock().await;
        while let Some(commit) = state.unsettled.pop_front() {
            if commit.safe().await.is_err() {
                self.note_failure(Errno::Io);
            }
        }
    }

    pub async fn setattr(&self, caller: &Caller, set: SetAttr) -> Result<Attr> {
        let mut state = self.state.lock().await;
        self.commit_locked(&mut state).await;
        Ok(state.watch(self.shared.client.setattr(caller, self.handle, set).await?))
    }
}

impl Drop for Inode {
    fn drop(&mut self) {
        let mut open = self.shared.open.lock();
        // The file may have been opened anew since the last reference went.
        if open.get(&self.handle.ino).is_some_and(|inode| inode.strong_count() == 0) {
            open.remove(&self.handle.ino);
        }
    }
}
