//! Filling the cache ahead of a job that reads a large file in order.
//!
//! The kernel reads ahead on the job's own thread, which takes its pages, waits for the mount to copy into them, and only then copies
//! them out. So the [helper](crate::helper) asks for the next *window* instead, on several threads. To the kernel and to all rules
//! for pages, it is just another reader on this node.
//!
//! The mount sees nothing of a job that finds its pages in the cache. So each window lacks its first page, and the job's request for
//! that sets off the next.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rankfs_fuse::{FileHandle, INodeNo};
use rustc_hash::FxHashMap;
use tokio::sync::RwLock;

use super::OpenFile;
use crate::{kernel_cache::PATIENCE_UNDER_A_LOCK, serve::Call};

/// A job is helped once it has read this much in order.
const SHORTEST_STREAM: u64 = 32 << 20;
const WINDOW: u64 = 16 << 20;
/// How far the kernel's own requests may be from the job's place. A job's threads take turns too.
const SLACK: u64 = 4 << 20;
/// More jobs than this keep the mount's threads busy by themselves, and their windows would not fit in the client's cache.
const MOST_HELPED: usize = 2;
const IDLE_AFTER: Duration = Duration::from_millis(200);

/// By file, since its readers share their pages.
#[derive(Default)]
pub struct Streams(Mutex<FxHashMap<INodeNo, Stream>>);

struct Stream {
    /// The helper's requests are served through this.
    opening: FileHandle,
    place: Place,
    seen_at: Instant,
    /// Each errand has it for reading.
    errands: Arc<RwLock<()>>,
}

#[derive(Default)]
struct Place {
    /// What has been read in order.
    run: Range<u64>,
    helped_to: u64,
}

impl Place {
    fn note(&mut self, read: Range<u64>) {
        if read.start + SLACK < self.run.end || read.start > self.run.end.max(self.helped_to) + SLACK {
            *self = Place { run: read, helped_to: 0 };
        } else {
            self.run.end = self.run.end.max(read.end);
        }
    }

    fn is_a_stream(&self) -> bool {
        self.run.end - self.run.start >= SHORTEST_STREAM
    }

    /// Once the job has come to the last window. It keeps away from the file's end, where a read takes more care.
    fn next_window(&mut self, size: u64) -> Option<Range<u64>> {
        let start = self.helped_to.max((self.run.end + SLACK).next_multiple_of(SLACK));
        let end = (start + WINDOW).min(size - size % SLACK);
        (self.is_a_stream() && self.helped_to <= self.run.end + WINDOW && start < end).then(|| {
            self.helped_to = end;
            start..end
        })
    }
}

impl Streams {
    /// For a request of the helper's.
    pub fn opening_of(&self, id: INodeNo) -> Option<FileHandle> {
        self.0.lock().get(&id).map(|stream| stream.opening)
    }

    /// For a `close`. The helper's descriptor would keep the mount busy after the job had gone.
    pub(super) async fn end(&self, id: INodeNo, opening: FileHandle) {
        let ended = {
            let mut streams = self.0.lock();
            streams.get(&id).is_some_and(|it| it.opening == opening).then(|| streams.remove(&id)).flatten()
        };
        if let Some(Stream { errands, .. }) = ended {
            _ = tokio::time::timeout(PATIENCE_UNDER_A_LOCK, errands.write()).await;
        }
    }
}

impl Call {
    /// For a job's own request to fill the cache.
    pub(super) fn note_fill(&self, (opening, open): (FileHandle, &OpenFile), read: Range<u64>) {
        // Most files are smaller, and need not take the lock.
        if read.start < WINDOW {
            return;
        }
        let (now, size) = (Instant::now(), self.mount.kernel.largest_size(open.id).unwrap_or(0));
        let mut streams = self.mount.streams.0.lock();
        let stream = streams.entry(open.id).or_insert_with(|| Stream {
            opening,
            place: Place::default(),
            seen_at: now,
            errands: Arc::default(),
        });
        (stream.opening, stream.seen_at) = (opening, now);
        stream.place.note(read);
        let is_busy = |it: &&Stream| it.place.is_a_stream() && now - it.seen_at < IDLE_AFTER;
        if !stream.place.is_a_stream() || streams.values().filter(is_busy).nth(MOST_HELPED).is_some() {
            return;
        }
        let stream = streams.get_mut(&open.id).expect("it was just there");
        let (Some(window), Ok(errand)) =
            (stream.place.next_window(size), stream.errands.clone().try_read_owned())
        else {
            return;
        };
        drop(streams);
        open.file.prefetch(window.start..window.end + WINDOW);
        let (kernel, id, gap) = (self.mount.kernel.clone(), open.id, rustix::param::page_size() as u64);
        tokio::spawn(async move {
            (kernel.helper.read_ahead(id, window.start + gap..window.end).await, drop(errand))
        });
    }
}

#[test]
fn a_job_that_asks_only_for_the_gaps_is_given_each_window_once_and_a_seek_ends_that() {
    const MIB: u64 = 1 << 20;
    let (mut place, size) = (Place::default(), 100 * MIB + 7);
    let mut read = |at: u64| {
        place.note(at * MIB..at * MIB + 4096);
        place.next_window(size).map(|window| (window.start / MIB, window.end / MIB))
    };
    assert!((16..48).all(|at| read(at).is_none()));
    assert_eq!(
        [48, 49, 56, 57, 72, 88].map(&mut read),
        [Some((56, 72)), None, Some((72, 88)), None, Some((88, 100)), None]
    );
    assert_eq!([20, 21].map(read), [None; 2]);
}
