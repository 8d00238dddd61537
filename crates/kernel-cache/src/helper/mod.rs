//! A child process that makes the kernel take a file's attributes.
//!
//! The kernel drops the attributes in most answers if anything else has touched the inode since it asked, and no
//! notice can set them. But it always keeps those that answer a `setattr`, and it holds the inode's lock meanwhile.
//! So the helper *touches* the file: it sets the access time to a secret value, which the mount knows to ignore.
//!
//! It finds the file by its node id, in a directory whose name is the same secret. A touch opens nothing, so no lease
//! holds it up, and nothing that the helper may do would give access to anyone else who learned the secret.
//!
//! It has the kernel *write back* a file's dirty pages in bulk, *evict* some, or *read ahead*, through an opening that can neither read nor write.
//!
//! It *outwaits* a call that holds a file's lock, and so gives the mount a request under that lock, by asking to remove an attribute that no file can have.
//!
//! It dirties the page of the canary.
//!
//! It also *walks* to a path, following no link, for the sake of the look-ups that the kernel makes on the way.
//!
//! It *renames* an entry that has mounts on it, as another node has renamed its file.
//!
//! It is a process and not a thread, because a mount that is killed while it waits for itself can never end. The mount
//! still does that when it drops a page or a name, so the helper also [watches](self::watchdog) for its death.

mod binds;
mod eviction;
mod read_ahead;
mod renames;
mod watchdog;

use std::{
    ffi::OsString,
    io::{self, BufRead, BufReader, Write},
    ops::Range,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{
            ffi::{OsStrExt, OsStringExt},
            process::CommandExt,
        },
    },
    path::{Path, PathBuf},
    process::{Child, ChildStdin, Command, Stdio},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use futures::TryFutureExt;
use parking_lot::Mutex;
use rankfs_fuse::INodeNo;
use rankfs_proto::{
    Timestamp,
    ops::{SetAttr, SetTime},
};
use rustc_hash::FxHashMap;
use rustix::fs::{
    AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, Timespec, Timestamps, UTIME_OMIT, lremovexattr,
    open, openat2, removexattr, statx, utimensat,
};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use rustix::process::{Pid, Signal, kill_process};
use tokio::sync::oneshot;

pub use self::watchdog::{KEEPERS_LONGEST_LIFE, abort_switch};
use self::{eviction::Eviction, read_ahead::ReadAhead};
use crate::chores::Chore;
use crate::{
    Kernel, PATIENCE_UNDER_A_LOCK, Place,
    callers::{self, links},
    mount_table::{self, Mounted},
};

/// The program that mounts must answer `PROGRAM mount-helper MOUNT_POINT` by calling [`run_helper`].
pub const HELPER_COMMAND: &str = "mount-helper";
pub const DIRECTORY: INodeNo = INodeNo(u64::MAX);
/// A file that exists only in the mount. Its unanswered write-back lets `syncfs` learn of a loss.
pub const CANARY: INodeNo = INodeNo(DIRECTORY.0 - 1);
pub const CANARY_CONTENTS: [u8; 1] = [0];
/// For the trial of `syncfs`. Closing the canary itself would wait for its write. Spare ids begin below it.
pub const TWIN: INodeNo = INodeNo(DIRECTORY.0 - 2);

const TOUCH: &str = "touch";
const LOOK_UP: &str = "look-up";
/// The same, but its outcome is the link count that the kernel then has.
const LINKS: &str = "links";
const OUTWAIT: &str = "outwait";
const NO_ATTRIBUTE: &str = "system.rankfs.none";
const FSYNC: &str = "fsync";
const WALK: &str = "walk";
/// Its outcome is the inode number at a path from `/`, if that leads into the mount.
const NUMBER: &str = "number";
/// It has two paths, with a zero byte between them.
const RENAME: &str = "rename";
/// Also the name of the thread that does it.
const OPEN_AGAIN: &str = "open-again";
const DIRTY: &str = "dirty";
const SYNC: &str = "sync";
/// An offset follows it.
const WRITE_BACK_FROM: &str = "write-back-from-";
/// How it opens a file for that. Few programs do so.
const TO_WRITE_BACK: OFlags = OFlags::NONBLOCK.union(OFlags::DSYNC);
/// Before a file's number, if the kernel is to take no attributes from its look-up.
pub const UNHEEDED: &str = "+";
const RESUME_EVERY: Duration = Duration::from_secs(1);
/// Far below the longest name.
const MAX_NAMES_OF_A_FILE: u32 = 32;

pub struct Helper {
    mount_point: PathBuf,
    /// The numbers of the mount's device, by which the helper finds it once it has been moved.
    device: OnceLock<String>,
    uid: u32,
    pub secret: i64,
    directory_name: String,
    /// It is started when it is first needed, and again if it has died.
    running: Mutex<Option<Running>>,
    is_prepared: AtomicBool,
}

/// After the secret and the device, the helper reads lines of `SERIAL ERRAND NODE_ID`, and answers each with `SERIAL OUTCOME`:
/// the file's size in the kernel, the pages that an eviction has left, or a negated error number.
/// A walk has a path, in hexadecimal, in place of the id.
struct Running {
    requests: ChildStdin,
    pid: Pid,
    next_serial: u64,
    unanswered: Arc<Unanswered>,
}

/// By serial number. None once the helper has ended.
type Unanswered = Mutex<Option<FxHashMap<u64, (oneshot::Sender<String>, Chore)>>>;

/// What the helper is looking up.
pub enum HelperLookup {
    Directory,
    File(INodeNo),
}

impl Kernel {
    pub fn note_entry(&self, entry: &Mounted) {
        self.helper.device.get_or_init(|| entry.device());
    }

    pub fn device(&self) -> &str {
        self.helper.device.get().map_or("", String::as_str)
    }

    pub fn is_the_helper(&self, thread: u32) -> bool {
        let pid = self.helper.running.lock().as_ref().map(|running| running.pid.as_raw_nonzero());
        pid.is_some_and(|pid| callers::is_a_thread_of(pid.get() as u32, thread))
    }

    /// Has the helper open a directory, and from there this name, for a [recall](crate::names::loans).
    pub async fn open_again(&self, dir: PathBuf, name: &[u8]) {
        _ = self.helper.send(OPEN_AGAIN, &hexadecimal(&dir.join(std::ffi::OsStr::from_bytes(name)))).await;
    }

    pub fn is_opening_again(&self, thread: u32) -> bool {
        self.is_on_errand(thread, OPEN_AGAIN)
    }

    pub fn is_only_walking(&self, thread: u32) -> bool {
        self.is_on_errand(thread, WALK)
    }

    fn is_on_errand(&self, thread: u32, errand: &str) -> bool {
        self.is_the_helper(thread) && callers::is_named(thread, errand)
    }

    pub fn is_helpers_opening(&self, thread: u32, flags: i32) -> bool {
        OFlags::from_bits_retain(flags as u32).contains(TO_WRITE_BACK) && self.is_the_helper(thread)
    }

    /// None for any look-up but the helper's.
    pub fn helper_lookup(&self, uid: u32, (dir, name): Place) -> Option<HelperLookup> {
        match dir {
            _ if uid != self.helper.uid => None,
            _ if dir != DIRECTORY && name == self.helper.directory_name.as_bytes() => {
                Some(HelperLookup::Directory)
            }
            DIRECTORY => Some(HelperLookup::File(INodeNo(str::from_utf8(name).ok()?.parse().ok()?))),
            _ => None,
        }
    }

    /// Whether this `setattr` is the helper's touch, which changes nothing.
    pub fn is_touch(&self, set: &SetAttr) -> bool {
        set.atime == Some(SetTime::To(Timestamp { seconds: self.helper.secret, nanos: 0 }))
    }

    /// Whether this is the helper's request to remove an attribute, by which it takes the file's lock.
    pub fn is_fence(&self, name: &[u8]) -> bool {
        name == NO_ATTRIBUTE.as_bytes()
    }

    pub async fn dirty_canary(&self) -> io::Result<()> {
        self.helper.send(DIRTY, &CANARY.0.to_string()).await.map(drop)
    }

    pub async fn try_syncfs(&self) -> io::Result<()> {
        self.helper.send(SYNC, &TWIN.0.to_string()).await.map(drop)
    }

    /// Has the kernel take the file's attributes.
    pub async fn renew_attributes(&self, id: INodeNo) -> io::Result<()> {
        match self.helper.touch(id).await {
            // On a read-only mount a touch gets no further than its look-up. But there only one answer can spoil another.
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                self.look_up_anew(id).await.map(drop)
            }
            touched => touched,
        }
    }

    /// Once the older answers are dropped, the kernel keeps either this look-up's or a later one.
    pub async fn look_up_anew(&self, id: INodeNo) -> io::Result<u64> {
        self.drop_pending_answers(id);
        self.helper.look_up(id, 0).await
    }

    pub async fn number_at(&self, path: &Path) -> io::Result<u64> {
        self.helper.send(NUMBER, &hexadecimal(path)).await
    }

    /// Has the helper make a rename that the mount must answer by itself. The paths are from the mount's top.
    pub async fn rename_entry(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.helper.send(RENAME, &format!("{}00{}", hexadecimal(from), hexadecimal(to))).await.map(drop)
    }

    pub fn is_renaming_an_entry(&self, thread: u32) -> bool {
        self.is_on_errand(thread, RENAME)
    }
}

impl Helper {
    pub fn new_secret() -> i64 {
        rand::random_range(1 << 61..1 << 62)
    }

    pub fn new(mount_point: PathBuf, secret: i64) -> Helper {
        let (uid, directory_name) = (rustix::process::geteuid().as_raw(), directory_name(secret));
        Helper {
            mount_point,
            device: OnceLock::new(),
            uid,
            secret,
            directory_name,
            running: Mutex::default(),
            is_prepared: false.into(),
        }
    }

    /// Starts a touch at once. The future gives its outcome, and may be dropped.
    pub fn touch(&self, id: INodeNo) -> impl Future<Output = io::Result<()>> + use<> {
        self.send(TOUCH, &id.0.to_string()).map_ok(drop)
    }

    /// The same for only the look-up with which a touch begins. It gives the size that the kernel then has. First look-ups
    /// of one name wait for each other, so each attempt has a name of its own, with zeros before the number. Only a touch has none.
    pub fn look_up(&self, id: INodeNo, attempt: u32) -> impl Future<Output = io::Result<u64>> + use<> {
        self.send(LOOK_UP, &format!("{}{}", "0".repeat((1 + attempt % MAX_NAMES_OF_A_FILE) as usize), id.0))
    }

    /// The same, but the kernel takes no attributes from it.
    pub fn size(&self, id: INodeNo, attempt: u32) -> impl Future<Output = io::Result<u64>> + use<> {
        self.send(
            LOOK_UP,
            &format!("{UNHEEDED}{}{}", "0".repeat((attempt % MAX_NAMES_OF_A_FILE) as usize), id.0),
        )
    }

    /// The same for a look-up that gives the link count which the kernel then has.
    pub fn links(&self, id: INodeNo) -> impl Future<Output = io::Result<u64>> + use<> {
        self.send(LINKS, &format!("0{}", id.0))
    }

    /// The same for taking the file's lock and giving it back.
    pub fn outwait(&self, id: INodeNo) -> impl Future<Output = io::Result<()>> + use<> {
        self.send(OUTWAIT, &format!("{UNHEEDED}{}", id.0)).map_ok(drop)
    }

    /// The same for writing the file's dirty pages back, from this offset on. It needs none of the file's locks.
    pub fn write_back(&self, id: INodeNo, from: u64) -> impl Future<Output = io::Result<()>> + use<> {
        self.send(&format!("{WRITE_BACK_FROM}{from}"), &format!("{UNHEEDED}{}", id.0)).map_ok(drop)
    }

    /// The same for evicting some pages. It gives, for each of them and then of the others, whether the kernel still has it.
    pub fn evict(
        &self,
        id: INodeNo,
        evicted: &[Range<u64>],
        looked_for: &[Range<u64>],
    ) -> impl Future<Output = io::Result<Vec<bool>>> + use<> {
        let errand = Eviction { evicted: evicted.into(), looked_for: looked_for.into() };
        self.ask(&errand.to_string(), &format!("{UNHEEDED}{}", id.0))
            .map_ok(|pages| pages.chars().map(|page| page != eviction::GONE).collect())
    }

    /// The same for filling the cache with these bytes.
    pub fn read_ahead(&self, id: INodeNo, range: Range<u64>) -> impl Future<Output = io::Result<()>> + use<> {
        self.send(&ReadAhead(range).to_string(), &format!("{UNHEEDED}{}", id.0)).map_ok(drop)
    }

    /// The same for writing back by `fsync`, which takes the file's lock. Before Linux 6.16, only that waits for the write-backs' answers.
    pub fn fsync(&self, id: INodeNo) -> impl Future<Output = io::Result<()>> + use<> {
        self.send(FSYNC, &format!("{UNHEEDED}{}", id.0)).map_ok(drop)
    }

    /// Has it find its directory, which the first time needs the lock of the mount's top. A later `rename` may hold that.
    pub fn prepare(&self) {
        drop(self.find_directory());
    }

    pub fn find_directory(&self) -> impl Future<Output = io::Result<()>> + use<> {
        self.walk(self.directory_name.clone().into())
    }

    /// The same, only the first time. It waits a while, so that the walk does not keep the mount busy after its caller has ended.
    pub async fn prepare_once(&self) {
        if !self.is_prepared.swap(true, Relaxed) {
            _ = tokio::time::timeout(PATIENCE_UNDER_A_LOCK, self.find_directory()).await;
        }
    }

    /// Starts a walk from the mount's top, as `touch` does.
    pub fn walk(&self, path: PathBuf) -> impl Future<Output = io::Result<()>> + use<> {
        self.send(WALK, &hexadecimal(&path)).map_ok(drop)
    }

    /// The same to a name in its own directory.
    pub fn walk_to_own(&self, name: &[u8]) -> impl Future<Output = io::Result<()>> + use<> {
        self.walk(Path::new(&self.directory_name).join(std::ffi::OsStr::from_bytes(name)))
    }

    /// Starts it, unless it is running.
    pub fn stand_by(&self) {
        _ = self.with_running(|running| {
            running.unanswered.lock().as_ref().map(drop).ok_or(io::ErrorKind::BrokenPipe.into())
        });
    }

    fn with_running<T>(&self, act: impl Fn(&mut Running) -> io::Result<T>) -> io::Result<T> {
        let mut running = self.running.lock();
        match running.as_mut().map(&act) {
            Some(Ok(outcome)) => Ok(outcome),
            _ => act(running.insert(self.start()?)),
        }
    }

    fn send(&self, errand: &str, name: &str) -> impl Future<Output = io::Result<u64>> + use<> {
        self.ask(errand, name)
            .and_then(|outcome| std::future::ready(outcome.parse().map_err(io::Error::other)))
    }

    fn ask(&self, errand: &str, name: &str) -> impl Future<Output = io::Result<String>> + use<> {
        let sent = self.with_running(|running| {
            Ok((running.send(errand, name)?, running.pid, running.unanswered.clone()))
        });
        async move {
            let (mut answer, pid, unanswered) = sent?;
            let outcome = loop {
                match tokio::time::timeout(RESUME_EVERY, &mut answer).await {
                    Ok(outcome) => {
                        break outcome.map_err(|_| io::Error::other("the helper process has ended"))?;
                    }
                    // A killed helper keeps its pipes for as long as one of its threads waits for a file's lock.
                    Err(_)
                        if callers::has_lost_its_first_thread(pid.as_raw_pid().cast_unsigned())
                            == Ok(true) =>
                    {
                        *unanswered.lock() = None;
                    }
                    Err(_) => resume(pid, &unanswered),
                }
            };
            match outcome.strip_prefix('-') {
                Some(errno) => Err(io::Error::from_raw_os_error(errno.parse().unwrap_or(libc::EIO))),
                None => Ok(outcome),
            }
        }
    }

    fn start(&self) -> io::Result<Running> {
        rankfs_fuse::leave_core();
        let mut command = Command::new("/proc/self/exe");
        command.arg0("rankfs").arg(HELPER_COMMAND).arg(&self.mount_point);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut requests = child.stdin.take().expect("it is piped");
        let unanswered = Arc::new(Mutex::new(Some(FxHashMap::default())));
        let (shared, pid) = (unanswered.clone(), Pid::from_child(&child));
        thread::Builder::new().name("helper".into()).spawn(move || deliver_answers(child, &shared))?;
        // Not among the arguments, which every user can read.
        writeln!(requests, "{}\n{}", self.secret, self.device.get().map_or("", String::as_str))?;
        Ok(Running { requests, pid, next_serial: 0, unanswered })
    }
}

impl Running {
    fn send(&mut self, errand: &str, name: &str) -> io::Result<oneshot::Receiver<String>> {
        resume(self.pid, &self.unanswered);
        let (sender, answer) = oneshot::channel();
        self.next_serial += 1;
        self.unanswered
            .lock()
            .as_mut()
            .ok_or(io::ErrorKind::BrokenPipe)?
            .insert(self.next_serial, (sender, Chore::begin()));
        self.requests.write_all(format!("{} {errand} {name}\n", self.next_serial).as_bytes())?;
        Ok(answer)
    }
}

/// For a helper that somebody may have stopped. Its number is its own until it is known to have ended.
fn resume(pid: Pid, unanswered: &Unanswered) {
    _ = unanswered.lock().as_ref().map(|_| kill_process(pid, Signal::CONT));
}

fn deliver_answers(mut child: Child, unanswered: &Unanswered) {
    for line in BufReader::new(child.stdout.take().expect("it is piped")).lines().map_while(Result::ok) {
        if let Some((serial, outcome)) = line.split_once(' ')
            && let Ok(serial) = serial.parse()
            && let Some((sender, _chore)) =
                unanswered.lock().as_mut().and_then(|senders| senders.remove(&serial))
        {
            _ = sender.send(outcome.to_owned());
        }
    }
    *unanswered.lock() = None;
    _ = child.wait();
}

/// Whether this is the name in a [`Helper::look_up`], and not in the look-up with which another errand begins.
pub fn is_look_up((dir, name): Place) -> bool {
    dir == DIRECTORY && name.starts_with(b"0")
}

fn directory_name(secret: i64) -> String {
    format!(".rankfs-{secret:x}")
}

fn hexadecimal(path: &Path) -> String {
    path.as_os_str().as_bytes().iter().map(|byte| format!("{byte:02x}")).collect()
}

fn walk_from(top: &Path, path: &Path) -> rustix::io::Result<i64> {
    let (flags, mode) = (OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    openat2(open(top, flags, mode)?, path, flags, mode, ResolveFlags::NO_SYMLINKS).map(|_| 0)
}

fn open_again(top: &Path, path: &Path) -> rustix::io::Result<()> {
    let (flags, mode) = (OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    let step =
        |from, to: &Path| openat2(from, to, flags, mode, ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV);
    let mut dir = open(top, flags, mode)?;
    if let Some(parent) = path.parent().filter(|parent| parent != &Path::new("")) {
        dir = step(dir, parent)?;
    }
    step(dir, path.file_name().unwrap_or_default().as_ref()).map(drop)
}

fn path_from_hexadecimal(digits: &str) -> PathBuf {
    let byte = |pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok();
    OsString::from_vec(digits.as_bytes().chunks(2).filter_map(byte).collect()).into()
}

/// An `fsync` would wait for the file's lock.
#[allow(unsafe_code, reason = "neither rustix nor nix binds this call")]
fn write_back(file: &OwnedFd, from: i64) -> rustix::io::Result<()> {
    let how =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes only numbers.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), from, 0, how) } {
        0 => Ok(()),
        _ => Err(rustix::io::Errno::IO),
    }
}

/// Unmapping begins the page's write.
#[allow(unsafe_code, reason = "a mapping")]
fn dirty(path: &Path) -> rustix::io::Result<()> {
    let file = open(path, TO_WRITE_BACK | OFlags::NOFOLLOW | OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
    let (length, access) = (CANARY_CONTENTS.len(), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the mapping is new, and nothing else points into it.
    unsafe {
        let page = mmap(std::ptr::null_mut(), length, access, MapFlags::SHARED, file, 0)?;
        page.cast::<u8>().write_volatile(0);
        munmap(page, length)
    }
}

fn outwaited(removal: rustix::io::Result<()>) -> rustix::io::Result<i64> {
    match removal {
        Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => Ok(0),
        Err(errno) => Err(errno),
    }
}

/// As the kernel has it.
fn kernels_size(path: &Path, flags: AtFlags) -> rustix::io::Result<i64> {
    statx(CWD, path, flags | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).map(|found| found.stx_size as i64)
}

/// All that the helper process does. It returns when the mount has ended.
pub fn run_helper(mount_point: &Path) -> io::Result<()> {
    let mut lines = io::stdin().lines();
    let secret: i64 = lines.next().transpose()?.unwrap_or_default().parse().map_err(io::Error::other)?;
    let device = lines.next().transpose()?.unwrap_or_default();
    let times = Timestamps {
        last_access: Timespec { tv_sec: secret, tv_nsec: 0 },
        last_modification: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
    };
    let answer =
        |serial: &str, outcome: &dyn std::fmt::Display| _ = writeln!(io::stdout(), "{serial} {outcome}");
    watchdog::start(&device);
    for line in lines {
        let line = line?;
        let [serial, errand, id] = line.split(' ').collect::<Vec<_>>()[..] else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let (way, times, touches) =
            (Path::new(&directory_name(secret)).join(id), times.clone(), errand == TOUCH);
        let write_back_from = errand.strip_prefix(WRITE_BACK_FROM).and_then(|from| from.parse().ok());
        let number = id.trim_start_matches(UNHEEDED).to_owned();
        let (outwaits, dirties, syncs) = (errand == OUTWAIT, errand == DIRTY, errand == SYNC);
        let (fsyncs, counts_links) = (errand == FSYNC, errand == LINKS);
        let walk = (errand == WALK).then(|| path_from_hexadecimal(id));
        let (own_device, open_number) = (device.clone(), number.parse().ok());
        let asks_size = errand == LOOK_UP && id.starts_with(UNHEEDED);
        let (eviction, left) = (Eviction::parse(errand).map(Arc::new), Arc::new(OnceLock::new()));
        let (evicts, own_left) = (eviction.is_some(), left.clone());
        let evict = move |file: OwnedFd| {
            eviction
                .iter()
                .try_fold(0, |_, it| it.run(&file).map(|pages| _ = own_left.set(pages)).map(|()| 0))
        };
        let read_ahead = ReadAhead::parse(errand);
        let opens = fsyncs || evicts || write_back_from.is_some() || read_ahead.is_some();
        // `path` ends in the file itself, or with `follows` in a link to it.
        let run_on = Arc::new(move |path: &Path, follows: bool| {
            let flags = if follows { AtFlags::empty() } else { AtFlags::SYMLINK_NOFOLLOW };
            let how =
                TO_WRITE_BACK | OFlags::CLOEXEC | if follows { OFlags::empty() } else { OFlags::NOFOLLOW };
            if opens && callers::machine::may_be_leased(&number) {
                Err(rustix::io::Errno::WOULDBLOCK)
            } else if let Some(from) = write_back_from {
                write_back(&open(path, how, Mode::empty())?, from).map(|()| 0)
            } else if let Some(read_ahead) = &read_ahead {
                open(path, how, Mode::empty()).map(|file| read_ahead.run(&file)).map(|()| 0)
            } else if evicts {
                evict(open(path, how, Mode::empty())?)
            } else if syncs {
                rustix::fs::syncfs(open(path, how, Mode::empty())?).map(|()| 0)
            } else if dirties {
                dirty(path).map(|()| 0)
            } else if fsyncs {
                // The mount refuses the request itself, which comes after the write-backs.
                _ = rustix::fs::fsync(open(path, how, Mode::empty())?);
                Ok(0)
            } else if outwaits {
                outwaited(if follows {
                    removexattr(path, NO_ATTRIBUTE)
                } else {
                    lremovexattr(path, NO_ATTRIBUTE)
                })
            } else if touches {
                utimensat(CWD, path, &times, flags).map(|()| 0)
            } else if counts_links {
                let found = statx(CWD, path, flags | AtFlags::STATX_DONT_SYNC, StatxFlags::NLINK)?;
                Ok(found.stx_nlink.into())
            } else {
                kernels_size(path, flags)
            }
        });
        let run_on_link = run_on.clone();
        let run_detached = move || {
            let file =
                (own_device.as_str(), open_number.filter(|_| touches || outwaits || asks_size || opens)?);
            let run_among = |kind| links::run_on_file_in_use(file, kind, |link| run_on_link(link, true));
            run_among(links::descriptors).or_else(|| opens.then(|| run_among(links::mappings))?)
        };
        let entrys_device = device.clone();
        let again = (errand == OPEN_AGAIN).then(|| path_from_hexadecimal(id));
        let number_at = (errand == NUMBER).then(|| (path_from_hexadecimal(id), device.clone()));
        let rename = (errand == RENAME).then(|| path_from_hexadecimal(id));
        let bound_walk = walk.clone();
        let uses_its_directory = match (&walk, &number_at, &rename, &again) {
            (Some(path), ..) => path.starts_with(directory_name(secret)),
            others => matches!(others, (None, None, None, None)),
        };
        let run_at = move |top: &Path| {
            if let Some((path, device)) = &number_at {
                return callers::number_on(device, path).map(|it| it as i64).ok_or(rustix::io::Errno::NOENT);
            }
            if let Some(paths) = &rename {
                return renames::rename(top, &entrys_device, paths).map(|()| 0);
            }
            // Another mount may have this one's old place, and the same paths.
            if (again.is_some() || walk.is_some()) && callers::number_on(&entrys_device, top).is_none() {
                return Err(rustix::io::Errno::NOENT);
            }
            if let Some(path) = &again {
                return open_again(top, path).map(|()| 0);
            }
            if let Some(path) = &walk {
                return walk_from(top, path);
            }
            run_on(&top.join(&way), false)
        };
        let (own_serial, mount_point, device) = (serial.to_owned(), mount_point.to_owned(), device.clone());
        // Each touch has a thread, so that one which waits for its file's rank or lock holds up no other.
        let touch = move || {
            let in_a_bind = uses_its_directory.then(|| binds::run_in_the_last(&run_at)).flatten();
            let outcome = in_a_bind.map_or_else(|| run_at(&mount_point), Ok).or_else(|errno| {
                let places = mount_table::places_of(&device);
                let mut elsewhere = places.iter().filter_map(|place| match &bound_walk {
                    _ if uses_its_directory && place.root != Path::new("/") => None,
                    Some(path) if place.root != Path::new("/") => {
                        Some(walk_from(&place.path, &place.way_to(path)?))
                    }
                    _ => Some(run_at(&place.path)),
                });
                let outcome = elsewhere
                    .find(|outcome| matches!(outcome, Ok(_) | Err(rustix::io::Errno::ROFS)))
                    .unwrap_or(Err(errno));
                let has_no_way = match outcome {
                    Ok(_) => false,
                    Err(rustix::io::Errno::ROFS) => places.iter().any(|place| place.is_writable),
                    Err(_) => !places.iter().any(|place| place.root == Path::new("/")),
                };
                let run_in_a_bind = || uses_its_directory.then(|| binds::run_in_any(&places, &run_at))?;
                has_no_way.then(|| run_in_a_bind().or_else(run_detached)).flatten().unwrap_or(outcome)
            });
            match left.get() {
                Some(pages) => answer(&own_serial, pages),
                None => {
                    answer(&own_serial, &outcome.unwrap_or_else(|errno| -i64::from(errno.raw_os_error())))
                }
            }
        };
        if thread::Builder::new().name(errand.into()).spawn(touch).is_err() {
            answer(serial, &-libc::EAGAIN);
        }
    }
    Ok(())
}

#[test]
fn only_the_mounts_own_user_can_find_files_by_number_and_only_with_the_secret() {
    let kernel = Kernel::new(rankfs_proto::Handle { ino: rankfs_proto::Ino::ROOT, rank: 0 }, "/".into());
    let Helper { uid, secret, .. } = kernel.helper;
    let finds = |uid, dir, name: &str| kernel.helper_lookup(uid, (dir, name.as_bytes())).is_some();
    assert!(finds(uid, INodeNo::ROOT, &directory_name(secret)) && finds(uid, DIRECTORY, "7"));
    assert!(!finds(uid + 1, INodeNo::ROOT, &directory_name(secret)) && !finds(uid + 1, DIRECTORY, "7"));
    assert!(!finds(uid, INodeNo::ROOT, &directory_name(secret + 1)) && !finds(uid, INodeNo::ROOT, "7"));
}
