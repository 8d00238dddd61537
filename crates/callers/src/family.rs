//! A process's children, and the files that it uses. All of this may block, or take long.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, LazyLock},
};

use parking_lot::Mutex;
use rankfs_proto::lock::LockMode;
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use super::{
    Known, Mapping, SystemCall, Unknown, all_locks, field, has_lost_its_first_thread, numbers_in, path, read,
    read_shared_mappings, transfers::device_in_maps,
};

/// Each takes one of the mount's own descriptors, of which it may have only 1,024.
const MAX_KEPT: usize = 256;
/// That of a descriptor with no lock is far shorter.
const INFO_BYTES: usize = 512;
const FEW_DESCRIPTORS: usize = 64;
/// A shell's children have room for this many, since it keeps a descriptor at the top.
const SMALL_TABLE: usize = 256;

/// The files in `fdinfo` of the descriptors that are looked at again and again.
static KEPT: LazyLock<Mutex<FxHashMap<Descriptor, Arc<File>>>> = LazyLock::new(Mutex::default);

pub fn threads(pid: u32) -> Known<Vec<u32>> {
    numbers_in(pid, "task")
}

/// One through which to look at the process. Once its first thread has ended, that shows no memory and no descriptors.
pub fn living_thread(pid: u32) -> Known<u32> {
    if !has_lost_its_first_thread(pid)? {
        return Ok(pid);
    }
    Ok(threads(pid)?.into_iter().find(|&thread| thread != pid).unwrap_or(pid))
}

/// Those of all its threads.
pub fn children(pid: u32) -> Known<Vec<u32>> {
    // It takes a kernel with `CONFIG_PROC_CHILDREN`.
    static ARE_LISTED: LazyLock<bool> = LazyLock::new(|| Path::new("/proc/thread-self/children").exists());
    if !*ARE_LISTED {
        return Err(Unknown::Hidden);
    }
    let lists = threads(pid)?.into_iter().map(|thread| read(pid, &format!("task/{thread}/children")));
    let lists = lists.collect::<Known<Vec<_>>>()?;
    Ok(lists.iter().flat_map(|list| list.split_whitespace()).filter_map(|child| child.parse().ok()).collect())
}

/// Whether it can do nothing until its one child has ended.
pub fn only_awaits_its_child(pid: u32) -> Known<bool> {
    Ok(awaits_a_child(pid)? && threads(pid)?.len() == 1 && children(pid)?.len() == 1)
}

/// Whether it runs one thing at a time, or waits for a child as a shell does. One that has yet to go to sleep may.
pub fn may_await_a_child(pid: u32) -> Known<bool> {
    Ok(children(pid)?.len() == 1 || super::is_runnable(pid)? || awaits_a_child(pid)?)
}

/// Whether its first thread sleeps until a child ends.
pub fn awaits_a_child(pid: u32) -> Known<bool> {
    Ok(read(pid, "wchan")?.starts_with("do_wait"))
}

/// Whether it has one thread, and no running child but among these.
pub fn runs_nothing_but(pid: u32, these: &[u32]) -> Known<bool> {
    let is_running = |&other: &u32| !these.contains(&other) && has_lost_its_first_thread(other) != Ok(true);
    Ok(threads(pid)?.len() <= 1 && !children(pid)?.iter().any(is_running))
}

/// None if it has gone, or if the session began outside the mount's namespace.
pub fn session_of(pid: u32) -> Option<u32> {
    let session = nix::unistd::getsid(Some(nix::unistd::Pid::from_raw(pid as i32))).ok()?;
    Some(session.as_raw() as u32).filter(|&session| session != super::UNSEEN)
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    pid: u32,
    /// None stands for any that the process may have, if the mount cannot see them.
    number: Option<u32>,
}

impl Descriptor {
    /// The one whose attributes or names this thread of the process is waiting for. It must not be in `execve`.
    pub async fn being_read(pid: u32, thread: u32) -> Known<Descriptor> {
        use libc::{AT_EMPTY_PATH, SYS_fstat, SYS_getdents64, SYS_newfstatat};
        let call = SystemCall::of_writer(thread).await?;
        let is_by_descriptor = call.is_any(&[SYS_fstat, SYS_getdents64])
            || call.number == SYS_newfstatat && call.arguments[3] as i32 == AT_EMPTY_PATH;
        let number = Some(call.arguments[0] as u32);
        is_by_descriptor.then_some(Descriptor { pid, number }).ok_or(Unknown::Hidden)
    }

    pub fn is_of(self, pid: u32) -> bool {
        self.pid == pid
    }

    pub fn is_seen(self) -> bool {
        self.number.is_some()
    }

    fn file(self) -> Known<String> {
        Ok(format!("fdinfo/{}", self.number.ok_or(Unknown::Hidden)?))
    }

    /// The inode to which it leads, if it surely has no lock of any kind. That is one read of a file which an earlier [`Look`]
    /// has left open, so it does not wait for an `execve`.
    pub fn ino_if_unlocked(self) -> Option<u64> {
        let (file, mut bytes) = (KEPT.lock().get(&self).cloned()?, [0; INFO_BYTES]);
        let length = file.read_at(&mut bytes, 0).ok().filter(|&length| length < INFO_BYTES)?;
        str::from_utf8(&bytes[..length]).ok().filter(|info| !info.contains("lock:")).and_then(ino_in)
    }

    /// Empty if it has been closed.
    fn info(self) -> Known<String> {
        read(self.pid, &self.file()?)
    }

    /// The same, for one that is read again and again. Opening its file costs several times as much as reading that, so
    /// the file is kept. It shows whatever has this number at the time, and fails once the process has gone.
    fn info_again(self) -> Known<String> {
        let known = KEPT.lock().get(&self).cloned();
        let open = || File::open(path(self.pid, &self.file().ok()?)).ok().map(Arc::new);
        let Some(file) = known.clone().or_else(open) else { return self.info() };
        let mut bytes = [0; INFO_BYTES];
        let Some(length) = file.read_at(&mut bytes, 0).ok().filter(|&length| length < bytes.len()) else {
            KEPT.lock().remove(&self);
            return self.info();
        };
        if known.is_none() {
            let mut kept = KEPT.lock();
            if kept.len() == MAX_KEPT {
                kept.clear();
            }
            kept.insert(self, file);
        }
        Ok(String::from_utf8_lossy(&bytes[..length]).into_owned())
    }
}

/// One look at descriptors, which reads each at most once however many questions it answers.
#[derive(Default)]
pub struct Look {
    tables: FxHashMap<u32, Known<Vec<Descriptor>>>,
    infos: FxHashMap<Descriptor, Known<String>>,
    all_locks: Option<Known<String>>,
}

impl Look {
    /// On any file system.
    pub fn leads_to(&mut self, descriptor: Descriptor, ino: u64) -> Known<bool> {
        Ok(ino_in(self.info(descriptor)?) == Some(ino))
    }

    /// The `flock` that the kernel keeps for it, if that is on the file which has this `name` in lists of locks. One that the
    /// mount cannot see may have any of the file's.
    pub fn flock(&mut self, descriptor: Descriptor, name: &str) -> Known<Option<LockMode>> {
        let find = |list: &str| list.lines().find_map(|line| flock_in(line, name));
        match self.info(descriptor).map(find) {
            Err(Unknown::Hidden) if !super::exists(descriptor.pid) => Ok(None),
            Err(Unknown::Hidden) => {
                let mut lines = borrowed(self.all_locks.get_or_insert_with(all_locks))?.lines();
                Ok(lines.find_map(|line| flock_in(line, name)))
            }
            found => found,
        }
    }

    /// What this costs does not grow with their number.
    pub fn has_few_descriptors(&mut self, pid: u32) -> Known<bool> {
        let room = field(&read(living_thread(pid)?, "status")?, "FDSize:").parse().unwrap_or(0);
        Ok(room <= SMALL_TABLE && !self.table(pid).is_ok_and(|all| all.len() > FEW_DESCRIPTORS))
    }

    fn table(&mut self, pid: u32) -> Known<Vec<Descriptor>> {
        self.tables.entry(pid).or_insert_with(|| descriptors(living_thread(pid)?)).clone()
    }

    pub fn descriptors_of(&mut self, pid: u32, ino: u64) -> Known<Vec<Descriptor>> {
        let found = self.table(pid).and_then(|all| {
            all.into_iter()
                .filter_map(|it| self.leads_to(it, ino).map(|does| does.then_some(it)).transpose())
                .collect()
        });
        if found == Err(Unknown::Hidden) { Ok(vec![Descriptor { pid, number: None }]) } else { found }
    }

    fn info(&mut self, descriptor: Descriptor) -> Known<&str> {
        borrowed(self.infos.entry(descriptor).or_insert_with(|| descriptor.info_again()))
    }
}

fn borrowed(text: &Known<String>) -> Known<&str> {
    text.as_deref().map_err(|&why| why)
}

/// For a line of a list of locks. One with an arrow is only a waiter's.
pub fn flock_in(line: &str, name: &str) -> Option<LockMode> {
    let has = |wanted| line.split_whitespace().any(|word| word == wanted);
    let mode = || if has("WRITE") { LockMode::Exclusive } else { LockMode::Shared };
    (has("FLOCK") && has(name) && !has("->")).then(mode)
}

fn descriptors(pid: u32) -> Known<Vec<Descriptor>> {
    Ok(numbers_in(pid, "fd")?.into_iter().map(|number| Descriptor { pid, number: Some(number) }).collect())
}

/// Those of its descriptors that are still open when it comes to them.
fn infos(pid: u32) -> Known<Vec<String>> {
    descriptors(pid)?.into_iter().map(Descriptor::info).filter(|info| info.as_deref() != Ok("")).collect()
}

/// Linux has shown it since 5.14.
fn ino_in(info: &str) -> Option<u64> {
    field(info, "ino:").parse().ok()
}

/// The inode numbers of all that it has open, on any file system.
pub fn open_files(pid: u32) -> Known<Vec<u64>> {
    infos(pid)?.into_iter().map(|info| ino_in(&info).ok_or(Unknown::Hidden)).collect()
}

/// Whether it has anything on this device open or mapped. That asks no file system.
pub fn has_a_file_on(pid: u32, device: &str) -> Known<bool> {
    let is_on_it = |number| {
        let found =
            statx(CWD, path(pid, &format!("fd/{number}")), AtFlags::STATX_DONT_SYNC, StatxFlags::empty());
        found.is_ok_and(|it| format!("{}:{}", it.stx_dev_major, it.stx_dev_minor) == device)
    };
    // This fails if the mount may not see its descriptors either.
    let is_mapped = read(pid, "maps")?
        .lines()
        .filter_map(|line| device_in_maps(line.split(' ').nth(3)?))
        .any(|it| it == device);
    Ok(is_mapped || numbers_in(pid, "fd")?.into_iter().any(is_on_it))
}

/// The inode numbers of all that it has open or mapped.
pub fn files_in_use(pid: u32) -> Known<Vec<u64>> {
    let (mut files, maps) = (open_files(pid)?, read(pid, "maps")?);
    files.extend(maps.lines().filter_map(|line| line.split_whitespace().nth(4)?.parse::<u64>().ok()));
    Ok(files)
}

/// It has none while it closes its descriptors in `exit` or `execve`. On many kernels, a look at its call, its stack or its
/// mappings waits for the end of an `execve`, which may be waiting for us.
pub fn has_no_code(pid: u32) -> Known<bool> {
    Ok(read(pid, "statm")?.split_whitespace().nth(3) == Some("0"))
}

/// Its shared ones.
pub fn mappings_of_program(pid: u32) -> Known<Vec<Mapping>> {
    if has_no_code(pid)? { Ok(Vec::new()) } else { read_shared_mappings(pid) }
}

/// Those of every process in the mount's PID namespace.
pub fn all_shared_mappings() -> Known<Vec<Mapping>> {
    let each = super::files::all_processes()?.into_iter().map(|pid| mappings_of_program(living_thread(pid)?));
    Ok(each.collect::<Known<Vec<_>>>()?.into_iter().flatten().collect())
}

/// How many descriptors of a file it has, or 1 if it only has that mapped.
pub fn uses_of(pid: u32, device: &str, ino: u64) -> Known<usize> {
    let mut open = infos(pid)?;
    open.retain(|info| ino_in(info) == Some(ino));
    let mounts = if open.is_empty() { String::new() } else { read(pid, "mountinfo")? };
    open.retain(|info| {
        let mut lines = mounts.lines().map(|line| line.split(' ').take(3).collect::<Vec<_>>());
        let id = field(info, "mnt_id:");
        !lines.any(|words| matches!(words[..], [mount, _, other] if mount == id && other != device))
    });
    let is_mapped = read_shared_mappings(pid)?.iter().any(|it| (&*it.device, it.ino) == (device, ino));
    Ok(open.len().max(is_mapped.into()))
}

#[test]
fn a_descriptor_that_is_read_again_shows_its_present_lock_and_file() {
    use std::os::fd::{AsRawFd, OwnedFd};
    let new = || File::from(rustix::fs::memfd_create("test", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
    let (first, other) = (new(), new());
    let descriptor = Descriptor { pid: std::process::id(), number: Some(first.as_raw_fd() as u32) };
    let is_locked = || descriptor.info_again().unwrap().contains("FLOCK");
    assert!(!is_locked());
    first.lock().unwrap();
    assert!(is_locked());
    first.unlock().unwrap();
    assert!(!is_locked());
    let mut reused = OwnedFd::from(first);
    rustix::io::dup2(&other, &mut reused).unwrap();
    assert_eq!(descriptor.info_again(), descriptor.info());
}
