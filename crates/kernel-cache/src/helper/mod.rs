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
//!
//! | In the mount | In the helper |
//! |---|---|
//! | This module makes each [`errand`]. The [`queue`] bounds how many run, and the [`supervisor`] sends them, again if need be | The [`process`] gives each a thread, which finds its [way](routes) into the mount and [makes the calls](acts) |

mod acts;
mod binds;
mod errand;
mod eviction;
mod process;
mod queue;
mod read_ahead;
mod renames;
mod routes;
mod supervisor;
mod watchdog;

use std::{
    ffi::OsStr,
    io,
    ops::Range,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::TryFutureExt;
use rankfs_fuse::INodeNo;
use rankfs_proto::{
    Timestamp,
    ops::{SetAttr, SetTime},
};
use rustix::fs::OFlags;
use tokio::time::timeout;

use self::{
    errand::{Act, Briefing, Done, Errand, OPEN_AGAIN, RENAME, WALK},
    eviction::Eviction,
    supervisor::Inbox,
};
pub use self::{
    process::run_helper,
    watchdog::{KEEPERS_LONGEST_LIFE, abort_switch},
};
use crate::{Kernel, PATIENCE_UNDER_A_LOCK, Place, callers, mount_table::Mounted};

/// The program that mounts must answer `PROGRAM mount-helper MOUNT_POINT` by calling [`run_helper`].
pub const HELPER_COMMAND: &str = "mount-helper";
pub const DIRECTORY: INodeNo = INodeNo(u64::MAX);
/// A file that exists only in the mount. Its unanswered write-back lets `syncfs` learn of a loss.
pub const CANARY: INodeNo = INodeNo(DIRECTORY.0 - 1);
pub const CANARY_CONTENTS: [u8; 1] = [0];
/// For the trial of `syncfs`. Closing the canary itself would wait for its write. Spare ids begin below it.
pub const TWIN: INodeNo = INodeNo(DIRECTORY.0 - 2);

const NO_ATTRIBUTE: &str = "system.rankfs.none";
/// How it opens a file for that. Few programs do so.
const TO_WRITE_BACK: OFlags = OFlags::NONBLOCK.union(OFlags::DSYNC);
/// Before a file's number, if the kernel is to take no attributes from its look-up.
pub const UNHEEDED: &str = "+";
/// The helper's last threads may all be waiting for a lock that the waiter holds, and then only its giving up ends the shortage.
const PATIENCE_WITH_A_SHORTAGE: Duration = Duration::from_secs(30);

pub struct Helper {
    mount_point: PathBuf,
    /// The numbers of the mount's device, by which the helper finds it once it has been moved.
    device: OnceLock<String>,
    uid: u32,
    pub secret: i64,
    directory_name: String,
    inbox: OnceLock<Arc<Inbox>>,
    is_prepared: AtomicBool,
}

/// What the helper is looking up.
pub enum HelperLookup {
    Directory,
    File(INodeNo),
}

impl Kernel {
    /// With the threads for notices. It must be called before the first request is served.
    pub fn start_helper(self: &Arc<Self>, entry: &Mounted, program: &Path) -> io::Result<()> {
        crate::reserve::start()?;
        let (helper, kernel) = (&self.helper, Arc::downgrade(self));
        let device = helper.device.get_or_init(|| entry.device()).clone();
        let rank_of = Box::new(move |id| Some(kernel.upgrade()?.handle(id).ok()?.rank));
        let inbox = Inbox::start(
            program.into(),
            helper.mount_point.clone(),
            Briefing { secret: helper.secret, device },
            rank_of,
        )?;
        helper.inbox.get_or_init(|| inbox);
        Ok(())
    }

    pub fn device(&self) -> &str {
        self.helper.device.get().map_or("", String::as_str)
    }

    pub fn is_the_helper(&self, thread: u32) -> bool {
        self.helper.pid().is_some_and(|pid| callers::is_a_thread_of(pid, thread))
    }

    /// Has the helper open a directory, and from there this name, for a [recall](crate::names::loans).
    pub async fn open_again(&self, dir: PathBuf, name: &[u8]) {
        _ = self.helper.run(Errand::OpenAgain(dir.join(OsStr::from_bytes(name)).into())).await;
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
        self.helper.run(Errand::File(CANARY, Act::DirtyCanary)).await
    }

    pub async fn try_syncfs(&self) -> io::Result<()> {
        self.helper.run(Errand::File(TWIN, Act::Syncfs)).await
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
        self.helper.ask_number(Errand::Number(path.into())).await
    }

    /// Has the helper make a rename that the mount must answer by itself. The paths are from the mount's top.
    pub async fn rename_entry(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.helper.run(Errand::Rename { from: from.into(), to: to.into() }).await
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
            inbox: OnceLock::new(),
            is_prepared: false.into(),
        }
    }

    /// Starts a touch at once. The future gives its outcome, and may be dropped.
    pub fn touch(&self, id: INodeNo) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(Errand::File(id, Act::Touch))
    }

    /// The same for only the look-up with which a touch begins. It gives the size that the kernel then has. Different
    /// attempts do not wait for each other.
    pub fn look_up(&self, id: INodeNo, attempt: u32) -> impl Future<Output = io::Result<u64>> + use<> {
        self.ask_number(Errand::File(id, Act::LookUp { attempt }))
    }

    /// The same, but the kernel takes no attributes from it.
    pub fn size(&self, id: INodeNo, attempt: u32) -> impl Future<Output = io::Result<u64>> + use<> {
        self.ask_number(Errand::File(id, Act::Size { attempt }))
    }

    /// The same for a look-up that gives the link count which the kernel then has.
    pub fn links(&self, id: INodeNo) -> impl Future<Output = io::Result<u64>> + use<> {
        self.ask_number(Errand::File(id, Act::Links))
    }

    /// The same for taking the file's lock and giving it back.
    pub fn outwait(&self, id: INodeNo) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(Errand::File(id, Act::Outwait))
    }

    /// The same for writing the file's dirty pages back, from this offset on. It needs none of the file's locks.
    pub fn write_back(&self, id: INodeNo, from: u64) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(Errand::File(id, Act::WriteBack { from }))
    }

    /// The same for evicting some pages. It gives, for each of them and then of the others, whether the kernel still has it.
    pub fn evict(
        &self,
        id: INodeNo,
        evicted: &[Range<u64>],
        looked_for: &[Range<u64>],
    ) -> impl Future<Output = io::Result<Vec<bool>>> + use<> {
        let eviction = Eviction { evicted: evicted.into(), looked_for: looked_for.into() };
        self.ask(Errand::File(id, Act::Evict(eviction))).map_ok(|done| match done {
            Done::Resident(pages) => pages,
            _ => unreachable!("an eviction gives pages"),
        })
    }

    /// The same for filling the cache with these bytes.
    pub fn read_ahead(&self, id: INodeNo, range: Range<u64>) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(Errand::File(id, Act::ReadAhead(range)))
    }

    /// The same for writing back by `fsync`, which takes the file's lock. Before Linux 6.16, only that waits for the write-backs' answers.
    pub fn fsync(&self, id: INodeNo) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(Errand::File(id, Act::Fsync))
    }

    /// Has it find its directory, which the first time needs the lock of the mount's top. A later `rename` may hold that.
    pub fn prepare(&self) {
        drop(self.find_directory());
    }

    pub fn find_directory(&self) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(Errand::WalkToOwn(None))
    }

    /// The same, only the first time. It waits a while, so that the walk does not keep the mount busy after its caller has ended.
    pub async fn prepare_once(&self) {
        if !self.is_prepared.swap(true, Relaxed) {
            _ = timeout(PATIENCE_UNDER_A_LOCK, self.find_directory()).await;
        }
    }

    /// Starts a walk from the mount's top, as `touch` does.
    pub fn walk(&self, path: PathBuf) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(Errand::Walk(path.into()))
    }

    /// The same to a name in its own directory.
    pub fn walk_to_own(&self, name: &[u8]) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(Errand::WalkToOwn(Some(OsStr::from_bytes(name).into())))
    }

    /// Waits for work that needs an errand. None if it is late, so that it is presumably waiting for a lock. Time in which the helper
    /// could not even begin it shows no such thing, and does not count.
    pub async fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        let (began, mut work) = (Instant::now(), pin!(work));
        let setbacks =
            || self.inbox.get().map(|inbox| (inbox.absences(), inbox.shortages())).unwrap_or_default();
        loop {
            let (absences, shortages) = setbacks();
            if let Ok(outcome) = timeout(patience, &mut work).await {
                return Some(outcome);
            }
            let was_short = setbacks().1 != shortages && began.elapsed() < PATIENCE_WITH_A_SHORTAGE;
            if setbacks().0 == absences && !was_short {
                return None;
            }
        }
    }

    fn pid(&self) -> Option<u32> {
        self.inbox.get()?.pid()
    }

    fn run(&self, errand: Errand) -> impl Future<Output = io::Result<()>> + use<> {
        self.ask(errand).map_ok(drop)
    }

    fn ask_number(&self, errand: Errand) -> impl Future<Output = io::Result<u64>> + use<> {
        self.ask(errand).map_ok(|done| match done {
            Done::Number(number) => number,
            _ => unreachable!("this errand gives a number"),
        })
    }

    /// An error is the system call's own, unless the errand is [optional](Errand::is_optional).
    fn ask(&self, errand: Errand) -> impl Future<Output = io::Result<Done>> + use<> {
        let told = self.inbox.get().map(|inbox| inbox.ask(errand));
        async move {
            let outcome = told.ok_or(io::ErrorKind::NotConnected)?.await.map_err(io::Error::other)?;
            outcome.map_err(io::Error::from_raw_os_error)
        }
    }
}

/// Whether this is the name in a [`Helper::look_up`], and not in the look-up with which another errand begins.
pub fn is_look_up((dir, name): Place) -> bool {
    dir == DIRECTORY && name.starts_with(b"0")
}

fn directory_name(secret: i64) -> String {
    format!(".rankfs-{secret:x}")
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
