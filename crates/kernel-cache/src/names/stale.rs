//! What to say about an inode that has been purged while the kernel still has it.
//!
//! If the kernel has just found it by a path, ESTALE makes it walk that path again, and so find whatever has the
//! name now. It does that only once, and not at all for a descriptor.
//!
//! The same error makes it follow a link that another client has put in the way of an `open` with `O_CREAT`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rankfs_client::Client;
use rankfs_client::saving::ages::{self, Aged};
use rankfs_client::{Held, Step};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Attr, Counts, Errno, Kind, Name};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::parts::Parts;
use crate::{
    Kernel, Place,
    callers::{CallMark, unless_stuck},
};

/// The kernel goes on from one request of a call to the next well within this. No request says that a call has ended, so
/// there is no answer to wait for. A thread that the kernel starves for longer may be refused, with nothing changed.
pub(crate) const NEXT_REQUEST_WITHIN: Duration = Duration::from_secs(1);

/// A look at a thread waits for its `execve`, which may be waiting for this very answer.
const LOOK_PATIENCE: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(230);

/// The threads that have been told ESTALE, and may still be in that call. The kernel does not say when a call ends.
#[derive(Default)]
pub(crate) struct ToldStale(Arc<Mutex<FxHashMap<u32, Told>>>);

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Told {
    #[serde(with = "ages")]
    at: Instant,
    /// A second walk can wait for any time, so only this keeps the thread here after [`NEXT_REQUEST_WITHIN`].
    call: Option<CallMark>,
}

impl Told {
    fn is_recent(&self) -> bool {
        self.at.elapsed() < NEXT_REQUEST_WITHIN
    }
}

impl ToldStale {
    /// The thread must be waiting for its answer.
    pub async fn add(&self, pid: u32) {
        let call = unless_stuck(LOOK_PATIENCE, CallMark::of(pid)).await.flatten();
        self.insert(pid, call);
    }

    pub fn pass(&self, name: &str, parts: &mut Parts) {
        parts.pass(
            name,
            || self.0.lock().clone(),
            |all: FxHashMap<u32, Told>| {
                all.into_iter().for_each(|(pid, told)| self.insert_told(pid, told));
            },
        );
    }

    fn insert(&self, pid: u32, call: Option<CallMark>) {
        self.insert_told(pid, Told { at: Instant::now(), call });
    }

    /// The calls of a loop all look the same, so the thread is watched until it is seen between two of them.
    fn insert_told(&self, pid: u32, told: Told) {
        let (all, Told { at, call }) = (self.0.clone(), told.clone());
        all.lock().insert(pid, told);
        tokio::spawn(async move {
            let is_latest = |all: &FxHashMap<u32, Told>| all.get(&pid).is_some_and(|told| told.at == at);
            sleep(NEXT_REQUEST_WITHIN).await;
            while is_latest(&all.lock())
                && let Some(call) = &call
                && call.may_go_on(pid).await
            {
                sleep(LOOK_EVERY).await;
            }
            let mut all = all.lock();
            if is_latest(&all) {
                all.remove(&pid);
            }
        });
    }

    pub async fn add_if_among(&self, others: &ToldStale, pid: u32) {
        if let Some(told) = others.get(pid).await {
            self.insert(pid, told.call);
        }
    }

    pub fn remove(&self, pid: u32) {
        self.0.lock().remove(&pid);
    }

    pub async fn has(&self, pid: u32) -> bool {
        self.get(pid).await.is_some()
    }

    async fn get(&self, pid: u32) -> Option<Told> {
        let told = self.0.lock().get(&pid).cloned()?;
        let Some(call) = &told.call else { return told.is_recent().then_some(told) };
        let has_ended = async {
            if told.is_recent() { call.is_in_another(pid).await } else { !call.may_go_on(pid).await }
        };
        if timeout(LOOK_PATIENCE, has_ended).await == Ok(true) {
            self.remove(pid);
            return None;
        }
        Some(told)
    }
}

/// By thread, what its CREATE has just found at the name, which was no file.
#[derive(Default)]
pub(crate) struct Obstacles(Mutex<FxHashMap<u32, Obstacle>>);

struct Obstacle {
    place: (INodeNo, Name),
    found: Step,
    found_at: Instant,
    _held: Held,
}

impl Obstacles {
    pub fn pass(&self, parts: &mut Parts, client: &Client) {
        let save_one = |(&pid, Obstacle { place, found, found_at, _held }): (&u32, &Obstacle)| {
            (pid, place.clone(), found.clone(), found_at.save())
        };
        let resume_one = |(pid, place, found, at): (u32, _, Step, _)| {
            let _held = client.hold(found.entry.handle.ino);
            (pid, Obstacle { place, found, found_at: Instant::load(at), _held })
        };
        let save = || self.0.lock().iter().map(save_one).collect::<Vec<_>>();
        parts.pass("obstacles", save, |all: Vec<_>| self.0.lock().extend(all.into_iter().map(resume_one)));
    }
}

impl Kernel {
    /// For a CREATE that is about to fail with ESTALE.
    pub fn note_obstacle(&self, pid: u32, place: (INodeNo, Name), found: Step, _held: Held) {
        let mut obstacles = self.obstacles.0.lock();
        obstacles.retain(|_, obstacle| obstacle.found_at.elapsed() < NEXT_REQUEST_WITHIN);
        obstacles.insert(pid, Obstacle { place, found, found_at: Instant::now(), _held });
    }

    /// What to answer a look-up with if the name has gone again. It was there during this very call. If the kernel
    /// found nothing it would ask to create once more, and could meet another link with no walk left.
    pub fn take_obstacle(&self, pid: u32, place: Place, asked_at: Instant) -> Option<Step> {
        let mut obstacles = self.obstacles.0.lock();
        obstacles.get(&pid).filter(|obstacle| (obstacle.place.0, &*obstacle.place.1) == place)?;
        obstacles.remove(&pid).filter(|it| asked_at < it.found_at + NEXT_REQUEST_WITHIN).map(|it| it.found)
    }

    /// The error with which to fail a request of this thread.
    pub fn answer_error(&self, pid: u32, errno: Errno) -> rankfs_fuse::Errno {
        self.stand_ins.note_error(pid);
        rankfs_fuse::Errno::from_i32(errno as i32)
    }

    /// Must come before the thread is given ESTALE.
    pub async fn note_stale(&self, pid: u32) {
        self.note_no_rename(pid);
        self.told_stale.add(pid).await;
    }

    /// What to show of a purged inode to a `stat` that came at `asked_at`: the attributes that were last seen,
    /// with no links. The kernel uses working directories without opening them here, so nothing keeps those from being
    /// purged. An old kernel's pipes and `O_PATH` descriptors are no better off.
    pub fn last_attributes(&self, id: INodeNo, asked_at: Instant) -> Option<Attr> {
        self.inodes.with(id, |known| {
            let may_be_by_path = asked_at < known.found_at + NEXT_REQUEST_WITHIN;
            if may_be_by_path && matches!(known.attr.core.kind, Kind::File | Kind::Symlink) {
                return None;
            }
            // An open file is purged only after an eviction, so we did not hear of its last changes.
            if known.openings > 0 {
                return None;
            }
            Some(Attr { counts: Counts { links: 0, entries: 0, ..known.attr.counts }, ..known.attr.clone() })
        })
    }
}

#[test]
fn a_purged_inode_shows_its_last_attributes_unless_the_kernel_may_find_another_by_its_path() {
    use rankfs_proto::{Core, Handle, Ino, Name};
    let kernel = Kernel::new(Handle { ino: Ino::ROOT, rank: 0 }, "/".into());
    let links = |ino, kind, wait| {
        let (handle, counts) = (Handle { ino: Ino(ino), rank: 0 }, Counts { links: 1, ..Counts::default() });
        let attr = Attr { handle, core: Core::new(kind, 0o644), counts };
        let (id, _) = kernel.remember(crate::Found::new(INodeNo::ROOT, Name::new("name"), attr));
        kernel.last_attributes(id, Instant::now() + wait).map(|attr| attr.counts.links)
    };
    assert_eq!(links(7, Kind::Fifo, Duration::ZERO), Some(0));
    assert_eq!(links(8, Kind::File, Duration::ZERO), None);
    assert_eq!(links(8, Kind::File, NEXT_REQUEST_WITHIN), Some(0));
}

#[tokio::test]
async fn a_thread_that_has_left_its_call_is_forgotten_before_it_can_make_the_same_one_again() {
    use std::io::Read;
    let ((mut first, end_first), (mut second, _end_second)) =
        (std::io::pipe().unwrap(), std::io::pipe().unwrap());
    let (tell, hear) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        tell.send(rustix::thread::gettid().as_raw_nonzero().get() as u32).unwrap();
        _ = (first.read(&mut [0]), second.read(&mut [0]));
    });
    let (pid, told) = (hear.recv().unwrap(), ToldStale::default());
    told.add(pid).await;
    drop(end_first);
    let until = Instant::now() + Duration::from_secs(60);
    while !told.0.lock().is_empty() {
        assert!(Instant::now() < until);
        sleep(LOOK_EVERY).await;
    }
}

#[tokio::test]
async fn a_thread_that_was_told_estale_is_remembered_for_as_long_as_it_stays_in_that_call() {
    use std::io::Read;
    let ((mut first, end_first), (mut second, _end_second)) =
        (std::io::pipe().unwrap(), std::io::pipe().unwrap());
    let (tell, hear) = std::sync::mpsc::channel();
    let wanted = format!("{} {:#x} ", libc::SYS_read, std::os::fd::AsRawFd::as_raw_fd(&first));
    std::thread::spawn(move || {
        tell.send(rustix::thread::gettid().as_raw_nonzero().get() as u32).unwrap();
        _ = (first.read(&mut [0]), second.read(&mut [0]));
    });
    let (pid, told) = (hear.recv().unwrap(), ToldStale::default());
    let pause = || tokio::time::sleep(Duration::from_millis(1));
    while !crate::callers::waiting_call(pid).await.is_some_and(|call| call.starts_with(&wanted)) {
        pause().await;
    }
    let call = CallMark::of(pid).await;
    told.0.lock().insert(pid, Told { at: Instant::now() - NEXT_REQUEST_WITHIN, call });
    assert!(told.has(pid).await);
    drop(end_first);
    while told.has(pid).await {
        pause().await;
    }
}
