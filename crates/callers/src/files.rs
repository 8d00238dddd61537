//! Reading `/proc`, where a failure proves nothing.
//!
//! Every look has three answers: yes, no and [`Unknown`]. Its caller must take the way that is safe whichever is true.

use std::{
    fs::{self, File},
    future::pending,
    io::{self, Read},
    os::fd::{AsRawFd, OwnedFd},
    panic::resume_unwind,
    path::PathBuf,
    sync::{LazyLock, OnceLock},
    time::Duration,
};

use nix::{
    errno::Errno,
    unistd::{Pid, getpgid},
};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};
use tokio::task::{JoinError, JoinHandle};

/// The number of every thread that is in a namespace which the mount cannot see.
pub const UNSEEN: u32 = 0;
/// For a look that was [`Unknown::Failed`].
pub const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unknown {
    /// The mount may not see it, or cannot make sense of it. A second look would fare no better.
    Hidden,
    /// The mount is short of descriptors or memory just now.
    Failed,
}

pub type Known<T> = Result<T, Unknown>;

/// None if `/proc` is that of the mount's PID namespace. In another's, a caller's number is a stranger's, so the mount
/// makes one for itself, which has no path.
static OWN_PROC: LazyLock<rustix::io::Result<Option<OwnedFd>>> = LazyLock::new(|| {
    let status = fs::read_to_string("/proc/self/status").map_err(|_| rustix::io::Errno::NOENT)?;
    if field(&status, "NSpid:").split_whitespace().count() <= 1 {
        return Ok(None);
    }
    let context = fsopen("proc", FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&context)?;
    fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty()).map(Some)
});

/// Fails if no `/proc` has the numbers by which the kernel names this mount's callers.
pub fn find_own_proc() -> io::Result<()> {
    OWN_PROC.as_ref().map(drop).map_err(|&errno| errno.into())
}

fn top() -> PathBuf {
    match &*OWN_PROC {
        Ok(Some(own)) => format!("/proc/self/fd/{}", own.as_raw_fd()).into(),
        _ => "/proc".into(),
    }
}

pub(super) fn path(pid: u32, file: &str) -> PathBuf {
    top().join(format!("{pid}/{file}"))
}

/// It needs no descriptor, and `hidepid` hides nobody from it.
pub fn exists(pid: u32) -> bool {
    pid != UNSEEN && getpgid(Some(Pid::from_raw(pid as i32))) != Err(Errno::ESRCH)
}

/// Empty if the thread has surely gone, or has no such file.
pub(super) fn read(pid: u32, file: &str) -> Known<String> {
    let mut bytes = Vec::with_capacity(4096);
    // Through `take`, because a file's own `read_to_end` first asks for its size and position.
    match File::open(path(pid, file)).and_then(|file| file.take(u64::MAX).read_to_end(&mut bytes)) {
        Ok(_) => Ok(String::from_utf8_lossy(&bytes).into_owned()),
        Err(error) => nothing_if_gone(pid, &error),
    }
}

pub(super) async fn read_aside(pid: u32, file: &'static str) -> Known<String> {
    aside(move || read(pid, file)).await
}

static MUST_NOT_SPAWN: OnceLock<fn() -> bool> = OnceLock::new();

/// A new thread inherits its starter's scheduling class, cores and cgroup. So none is started by a thread on which this is true.
pub fn never_spawn_if(is_unfit: fn() -> bool) {
    MUST_NOT_SPAWN.get_or_init(|| is_unfit);
}

/// Runs work that may block on a thread that serves no requests.
#[allow(clippy::disallowed_methods, reason = "this is the replacement")]
pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    if !MUST_NOT_SPAWN.get().is_some_and(|is_unfit| is_unfit()) {
        return tokio::task::spawn_blocking(work);
    }
    // That may start a thread, so it is left to the runtime's.
    tokio::spawn(async {
        match tokio::task::spawn_blocking(work).await.map_err(JoinError::try_into_panic) {
            Ok(value) => value,
            Err(Ok(panic)) => resume_unwind(panic),
            // The runtime is shutting down, and drops this task too.
            Err(Err(_)) => pending().await,
        }
    })
}

/// For a look that may block.
pub async fn aside<T: Send + 'static>(look: impl FnOnce() -> Known<T> + Send + 'static) -> Known<T> {
    spawn_blocking(look).await.unwrap_or(Err(Unknown::Failed))
}

/// None if a look takes longer than this. Time in which the mount is paused or starved does not count.
pub async fn unless_stuck<T>(patience: Duration, look: impl Future<Output = T>) -> Option<T> {
    const SLICES: u32 = 50;
    let mut look = std::pin::pin!(look);
    for _ in 0..SLICES {
        if let Ok(seen) = tokio::time::timeout(patience / SLICES, &mut look).await {
            return Some(seen);
        }
    }
    None
}

/// The numbers in one of its folders. A thread that has gone has none.
pub(super) fn numbers_in(pid: u32, folder: &str) -> Known<Vec<u32>> {
    numbers_at(path(pid, folder)).or_else(|error| nothing_if_gone(pid, &error))
}

pub(super) fn all_processes() -> Known<Vec<u32>> {
    numbers_at(top()).map_err(|_| Unknown::Failed)
}

fn numbers_at(folder: PathBuf) -> io::Result<Vec<u32>> {
    let number = |entry: fs::DirEntry| entry.file_name().to_str()?.parse().ok();
    fs::read_dir(folder)?.filter_map(|entry| entry.map(number).transpose()).collect()
}

/// The kernel's list of all locks. In a PID namespace it lacks those whose takers cannot be seen there, or have exited.
/// A line may come twice.
pub fn all_locks() -> Known<String> {
    const NEARLY_A_PAGE: usize = 3_900;
    let read = || {
        let mut list = String::with_capacity(64 << 10);
        io::Read::read_to_string(&mut fs::File::open("/proc/locks")?, &mut list).map(|_| list)
    };
    // Each `read` gives a page at most, and a lock that ends between two makes the second skip a line.
    let twice_if_long = |list: String| Ok(if list.len() < NEARLY_A_PAGE { list } else { list + &*read()? });
    read().and_then(twice_if_long).map_err(|_| Unknown::Failed)
}

fn nothing_if_gone<T: Default>(pid: u32, error: &io::Error) -> Known<T> {
    match error.raw_os_error() {
        _ if pid == UNSEEN => Err(Unknown::Hidden),
        Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM) => Err(Unknown::Failed),
        // Under `hidepid` a living thread has no folder either.
        Some(libc::ENOENT | libc::ESRCH) if path(pid, "").exists() => Ok(T::default()),
        _ if exists(pid) => Err(Unknown::Hidden),
        _ => Ok(T::default()),
    }
}

pub(super) fn field<'a>(status: &'a str, name: &str) -> &'a str {
    status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim()
}

#[test]
fn only_what_has_gone_reads_as_nothing() {
    let (own, nobody) = (std::process::id(), i32::MAX as u32);
    let after = |pid, errno| nothing_if_gone::<()>(pid, &io::Error::from_raw_os_error(errno));
    assert_eq!([after(nobody, libc::ENOENT), after(own, libc::ENOENT)], [Ok(()); 2]);
    assert_eq!([after(UNSEEN, libc::ENOENT), after(own, libc::EACCES)], [Err(Unknown::Hidden); 2]);
    assert_eq!(after(own, libc::EMFILE), Err(Unknown::Failed));
}

#[tokio::test]
async fn a_pause_of_the_mount_does_not_count_against_a_look() {
    let patience = Duration::from_millis(500);
    let look = async {
        std::thread::sleep(2 * patience);
        tokio::time::sleep(Duration::from_millis(1)).await;
        tokio::time::sleep(Duration::from_millis(1)).await;
    };
    assert_eq!(unless_stuck(patience, look).await, Some(()));
    assert_eq!(unless_stuck(patience, std::future::pending::<()>()).await, None);
}
