//! Threads for work that waits in the kernel for as long as others like: notices, and the use of a local disk.
//!
//! A notice may wait for a request that needs a look at `/proc`, or another notice. On a node that can start no more threads, the two
//! would wait for ever if they shared their last one. So this work has threads of its own, some of which are kept in reserve. The last of
//! those go only to files that have one already, so that whatever has been begun can be finished.

use std::{collections::VecDeque, io, sync::LazyLock, thread, time::Duration};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rankfs_fuse::INodeNo;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::chores::Chore;

const RESERVE: usize = 12;
const LEFT_FOR_WORK_UNDER_WAY: usize = 8;
const MOST_THREADS: usize = 512;
const TRY_TO_START_EVERY: Duration = Duration::from_millis(20);
/// For a thread beyond the reserve.
const KEPT_IDLE: Duration = Duration::from_secs(10);

static POOL: LazyLock<Mutex<Pool>> = LazyLock::new(Mutex::default);
static HAS_WORK: Condvar = Condvar::new();

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Purpose {
    Notice(INodeNo),
    /// It takes one thread at a time, and any notice may be waiting for it.
    Spill,
}

#[derive(Default)]
struct Pool {
    waiting: VecDeque<(Purpose, Box<dyn FnOnce() + Send>)>,
    busy: FxHashMap<Purpose, usize>,
    threads: usize,
    idle: usize,
}

/// Must be called before the first request is served. Later threads are started by these, and so never by a poller.
pub fn start() -> io::Result<()> {
    fill(&mut POOL.lock())
}

/// The work goes on if the result is dropped. It is a [`Chore`].
pub fn run<T: Send + 'static>(
    purpose: Purpose,
    work: impl FnOnce() -> T + Send + 'static,
) -> oneshot::Receiver<T> {
    let ((tell, told), chore) = (oneshot::channel(), Chore::begin());
    POOL.lock().waiting.push_back((purpose, Box::new(move || _ = tell.send((work(), drop(chore)).0))));
    HAS_WORK.notify_one();
    told
}

fn fill(pool: &mut MutexGuard<Pool>) -> io::Result<()> {
    while pool.idle < RESERVE && pool.threads < MOST_THREADS {
        (pool.threads, pool.idle) = (pool.threads + 1, pool.idle + 1);
        let started =
            MutexGuard::unlocked(pool, || thread::Builder::new().name("notices".into()).spawn(work));
        started.inspect_err(|_| (pool.threads, pool.idle) = (pool.threads - 1, pool.idle - 1))?;
    }
    Ok(())
}

fn work() {
    let mut pool = POOL.lock();
    loop {
        if let Some((purpose, work)) = pool.take() {
            _ = fill(&mut pool);
            if !pool.waiting.is_empty() {
                HAS_WORK.notify_one();
            }
            MutexGuard::unlocked(&mut pool, work);
            pool.finish(purpose);
        } else if !pool.waiting.is_empty() {
            HAS_WORK.wait_for(&mut pool, TRY_TO_START_EVERY);
            _ = fill(&mut pool);
        } else if pool.threads <= RESERVE {
            HAS_WORK.wait(&mut pool);
        } else if HAS_WORK.wait_for(&mut pool, KEPT_IDLE).timed_out()
            && pool.idle > RESERVE
            && pool.waiting.is_empty()
        {
            (pool.threads, pool.idle) = (pool.threads - 1, pool.idle - 1);
            return;
        }
    }
}

impl Pool {
    fn take(&mut self) -> Option<(Purpose, Box<dyn FnOnce() + Send>)> {
        let may_begin = |purpose: &Purpose| {
            self.idle > LEFT_FOR_WORK_UNDER_WAY
                || *purpose == Purpose::Spill
                || self.busy.contains_key(purpose)
        };
        // The last stays idle, to start more once that is possible.
        let next = self.waiting.iter().position(|(purpose, _)| self.idle > 1 && may_begin(purpose))?;
        self.waiting.remove(next).inspect(|(purpose, _)| {
            self.idle -= 1;
            *self.busy.entry(*purpose).or_default() += 1;
        })
    }

    fn finish(&mut self, purpose: Purpose) {
        self.idle += 1;
        if let Some(threads @ 2..) = self.busy.remove(&purpose) {
            self.busy.insert(purpose, threads - 1);
        }
    }
}

#[test]
fn the_last_threads_go_only_to_work_that_is_under_way() {
    let mut pool = Pool { threads: RESERVE, idle: RESERVE, ..Pool::default() };
    let mut begins = |purpose| {
        pool.waiting.push_back((purpose, Box::new(|| ())));
        pool.take().is_some_and(|(taken, _)| taken == purpose)
    };
    let begun = (0..100).filter(|&id| begins(Purpose::Notice(INodeNo(id)))).count();
    assert_eq!(begun, RESERVE - LEFT_FOR_WORK_UNDER_WAY);
    assert!(begins(Purpose::Spill));
    let more = (0..100).filter(|_| begins(Purpose::Notice(INodeNo(0)))).count();
    assert_eq!((more, pool.idle), (LEFT_FOR_WORK_UNDER_WAY - 2, 1));
}
