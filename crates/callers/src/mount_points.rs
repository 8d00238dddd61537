//! Where other things are mounted inside this mount, and what is bound from it, in any namespace that has a process which the mount can see.

use std::{
    ffi::OsString,
    fs,
    io::{self, Read},
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use nix::sched::{CloneFlags, setns, unshare};
use parking_lot::RwLock;
use rankfs_proto::Ino;
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, openat, statx};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::files::{self, spawn_blocking, unless_stuck};

/// A search looks at every process, so its result is kept for this many times as long as it took.
const KEPT_FOR_SEARCHES: u32 = 20;
const LONGEST_KEPT: Duration = Duration::from_secs(2);
/// A process that is in `execve` can hold a search up.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct MountPoints {
    last_search: Mutex<Option<Search>>,
    pub lost: RwLock<Vec<LostBind>>,
}

/// What is left of a mount whose file another client has renamed.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostBind {
    pub file: Ino,
    pub allowed: Allowed,
    pub namespace: Arc<Namespace>,
}

struct Search {
    began: Instant,
    kept_until: Instant,
    found: Option<Arc<[Point]>>,
}

pub struct Point {
    /// From the top of the file system.
    pub path: PathBuf,
    pub allowed: Allowed,
    pub namespace: Arc<Namespace>,
}

/// What can still be done with the file or directory that a mount lies on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Allowed {
    /// That is bound onto itself.
    All,
    /// Likewise, but read-only.
    Reading,
    Nothing,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Namespace {
    /// The target of its link in `/proc`.
    pub name: PathBuf,
    /// The directories in `/proc` of those that it had at the search.
    processes: Vec<PathBuf>,
    /// The first one's [root mount](root_mount_of).
    root: Option<u64>,
}

impl Namespace {
    /// Whether the process that has this directory in `/proc` is in it. Its name alone does not tell, since that goes to a new
    /// namespace as soon as it has ended.
    fn has(&self, process: &Path) -> io::Result<bool> {
        let has_the_name = |process: &Path| Ok(namespace_of(process)?.as_ref() == Some(&self.name));
        let may_have_stayed = |process: &PathBuf| !matches!(has_the_name(process), io::Result::Ok(false));
        Ok(has_the_name(process)?
            && (self.processes.iter().any(may_have_stayed)
                || self.root.is_some() && root_mount_of(process) == self.root))
    }

    pub fn has_thread(&self, thread: u32) -> io::Result<bool> {
        self.has(&files::path(thread, ""))
    }

    pub fn is_the_mounts_own(&self) -> bool {
        namespace_of("/proc/self".as_ref()).is_ok_and(|own| own.as_ref() == Some(&self.name))
    }

    pub fn has_ended(&self) -> bool {
        processes().is_ok_and(|all| all.iter().all(|process| matches!(self.has(process), Ok(false))))
    }
}

/// A number that no other mount will ever have. None before Linux 6.8.
fn root_mount_of(process: &Path) -> Option<u64> {
    let unique = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    let found = statx(CWD, process.join("root"), AtFlags::STATX_DONT_SYNC, unique).ok()?;
    (found.stx_mask & unique.bits() != 0).then_some(found.stx_mnt_id)
}

impl MountPoints {
    /// In the file system that has this device, by a recent search that began no earlier than `since`. None if that failed.
    pub async fn within(&self, device: &str, since: Option<Instant>) -> Option<Arc<[Point]>> {
        let mut last = self.last_search.lock().await;
        let (began, device) = (Instant::now(), device.to_owned());
        if let Some(last) = last.as_ref().filter(|last| Some(last.began) >= since && began < last.kept_until)
        {
            return last.found.clone();
        }
        let searched = unless_stuck(PATIENCE, spawn_blocking(move || search(&device))).await;
        let found = searched.and_then(|outcome| outcome.ok()?.ok());
        let kept_until = Instant::now() + LONGEST_KEPT.min(began.elapsed() * KEPT_FOR_SEARCHES);
        last.insert(Search { began, kept_until, found }).found.clone()
    }
}

/// Also if the search has failed.
pub fn may_have_any_below(points: Option<&[Point]>, paths: &[PathBuf]) -> bool {
    points
        .is_none_or(|points| points.iter().any(|point| paths.iter().any(|path| point.path.starts_with(path))))
}

fn search(device: &str) -> io::Result<Arc<[Point]>> {
    let points_of = |(namespace, table): (Namespace, Vec<u8>)| {
        let namespace = Arc::new(namespace);
        points_in(&table, device).into_iter().map(move |(path, allowed)| Point {
            path,
            allowed,
            namespace: namespace.clone(),
        })
    };
    Ok(tables()?.into_iter().flat_map(points_of).collect())
}

/// The mounts that a thread sees, as `mountinfo` has them. This may block.
pub fn table_of(thread: u32) -> files::Known<String> {
    files::read(thread, "mountinfo")
}

/// The last names of whatever is bound from the file system that has this device, or has a mount on it there. It may take long.
pub fn bound_names(device: &str) -> io::Result<FxHashSet<Vec<u8>>> {
    let tables = tables()?;
    let points = tables.iter().flat_map(|(_, table)| points_in(table, device));
    let covered = points.filter_map(|(path, _)| Some(path.file_name()?.as_bytes().to_vec()));
    Ok(tables.iter().flat_map(|(_, table)| names_in(table, device)).chain(covered).collect())
}

fn tables() -> io::Result<Vec<(Namespace, Vec<u8>)>> {
    let mut all = FxHashMap::default();
    for process in processes()? {
        let Some(name) = namespace_of(&process)? else { continue };
        let (namespace, table) = all.entry(name.clone()).or_insert_with(|| {
            (Namespace { name, processes: Vec::new(), root: root_mount_of(&process) }, Vec::new())
        });
        if table.is_empty() {
            *table = match whole_table_of(&process) {
                Err(error) if is_a_shortage(&error) => return Err(error),
                // Anybody can make a namespace that cannot be read, and must not hold up others by that. Its other processes are tried.
                table => table.ok().flatten().unwrap_or_default(),
            };
        }
        namespace.processes.push(process);
    }
    Ok(all.into_values().collect())
}

/// A process's own table has only what is below its root, which after `chroot` may leave out this very file system.
fn whole_table_of(process: &Path) -> io::Result<Option<Vec<u8>>> {
    let has_its_own_root = match unless_gone(fs::read_link(process.join("root"))) {
        Err(error) if error.raw_os_error() == Some(libc::ENAMETOOLONG) => true,
        root => root?.is_some_and(|root| root != Path::new("/")),
    };
    if has_its_own_root && let Some(table) = unless_gone(table_from_within(process))? {
        return Ok(Some(table));
    }
    unless_gone(fs::read(process.join("mountinfo")))
}

/// Whether the mount itself lacks something just now, so that a later search may succeed.
fn is_a_shortage(error: &io::Error) -> bool {
    use libc::{EAGAIN, EMFILE, ENFILE, ENOMEM};
    matches!(error.raw_os_error(), None | Some(EAGAIN | EMFILE | ENFILE | ENOMEM))
}

/// A thread that enters a namespace gets its top for a root. That takes `CAP_SYS_ADMIN` and `CAP_SYS_CHROOT`.
fn table_from_within(process: &Path) -> io::Result<Vec<u8>> {
    let (proc, namespace) = (fs::File::open("/proc")?, fs::File::open(process.join("ns/mnt"))?);
    let read = move || {
        unshare(CloneFlags::CLONE_FS)?;
        setns(namespace, CloneFlags::CLONE_NEWNS)?;
        let mut table = Vec::new();
        let file = openat(proc, "thread-self/mountinfo", OFlags::CLOEXEC, Mode::empty())?;
        fs::File::from(file).read_to_end(&mut table).map(|_| table)
    };
    thread::Builder::new().spawn(read)?.join().map_err(|_| io::Error::other("it has panicked"))?
}

/// Their directories in `/proc`.
pub(crate) fn processes() -> io::Result<Vec<PathBuf>> {
    let entries: Vec<_> = fs::read_dir("/proc")?.collect::<io::Result<_>>()?;
    let is_a_number = |entry: &&fs::DirEntry| entry.file_name().as_bytes().iter().all(u8::is_ascii_digit);
    Ok(entries.iter().filter(is_a_number).map(fs::DirEntry::path).collect())
}

/// Of the process that has this directory in `/proc`.
fn namespace_of(process: &Path) -> io::Result<Option<PathBuf>> {
    unless_gone(fs::read_link(process.join("ns/mnt")))
}

/// None for a process that has gone, or that this mount may never look at.
pub(crate) fn unless_gone<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    use libc::{EACCES, EINVAL, ENOENT, EPERM, ESRCH};
    match read {
        Err(error) if matches!(error.raw_os_error(), Some(ENOENT | ESRCH | EINVAL | EACCES | EPERM)) => {
            Ok(None)
        }
        read => read.map(Some),
    }
}

/// The kernel writes awkward bytes as a backslash and three octal digits.
pub fn unescape(field: &[u8]) -> PathBuf {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        let (digits, rest) = part.split_at(part.len().min(3));
        bytes.push(digits.iter().fold(0, |byte, digit| (byte << 3) | (digit & 7)));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes).into()
}

/// Each mount's id, its parent's, its device, its root, its path and its options.
fn mounts_in(table: &[u8]) -> Vec<[&[u8]; 6]> {
    let fields = |line| <[u8]>::split(line, |&byte| byte == b' ').take(6).collect::<Vec<_>>().try_into().ok();
    table.split(|&byte| byte == b'\n').filter_map(fields).collect()
}

/// The path that a bind's root has, or had when the kernel dropped its entry.
fn root_in(field: &[u8]) -> PathBuf {
    unescape(field.strip_suffix(b"//deleted").unwrap_or(field))
}

fn names_in(table: &[u8], device: &str) -> Vec<Vec<u8>> {
    let ours = mounts_in(table).into_iter().filter(|[_, _, its, ..]| *its == device.as_bytes());
    let name = |[_, _, _, root, ..]: [&[u8]; 6]| Some(root_in(root).file_name()?.as_bytes().to_vec());
    ours.filter_map(name).collect()
}

fn points_in(table: &[u8], device: &str) -> Vec<(PathBuf, Allowed)> {
    let mounts = mounts_in(table);
    let ours: FxHashMap<_, _> = (mounts.iter().filter(|[_, _, its, ..]| *its == device.as_bytes()))
        .map(|&[id, _, _, root, path, _]| (id, (root_in(root), unescape(path))))
        .collect();
    let inside = |&[id, parent, _, _, path, options]: &[&[u8]; 6]| {
        let (root, top) = ours.get(parent)?;
        let point = root.join(unescape(path).strip_prefix(top).ok()?);
        let allowed = match ours.get(id).is_some_and(|(source, _)| *source == point) {
            true if options.starts_with(b"ro") => Allowed::Reading,
            true => Allowed::All,
            false => Allowed::Nothing,
        };
        Some((point.strip_prefix("/").ok()?.to_owned(), allowed))
    };
    mounts.iter().filter_map(inside).collect()
}

#[test]
fn a_mount_point_is_named_from_the_top_of_the_file_system_through_any_bind() {
    let table = b"41 1 0:52 /my\\040job /work rw - fuse.rankfs x rw\n\
        42 41 0:52 /ref /work/ref ro - fuse.rankfs x rw\n43 1 0:9 / /workshop rw - tmpfs x rw\n";
    assert_eq!(points_in(table, "0:52"), [(PathBuf::from("my job/ref"), Allowed::Nothing)]);
}

#[test]
fn a_bound_file_is_named_whether_or_not_the_kernel_knows_it_to_be_deleted() {
    let table = b"41 1 0:52 / /work rw\n42 1 0:52 /etc/my\\040config//deleted /a rw\n43 1 0:52 /key /b rw\n44 1 0:9 /x /c rw\n";
    assert_eq!(names_in(table, "0:52"), [&b"my config"[..], b"key"]);
}
