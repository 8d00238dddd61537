//! A process's children, and the files that it uses. All of this may block, or take long.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::FileExt,
    sync::{Arc, LazyLock},
};

use parking_lot::Mutex;
use rankfs_proto::lock::LockMode;
use rustc_hash::FxHashMap;

use super::{Mapping, field, read, read_shared_mappings};

/// Each takes one of the mount's own descriptors, of which it may have only 1,024.
const MAX_KEPT: usize = 256;

pub fn threads(pid: u32) -> Option<Vec<u32>> {
    numbers_in(pid, "task")
}

/// Those of all its threads.
pub fn children(pid: u32) -> Vec<u32> {
    let threads = numbers_in(pid, "task").unwrap_or_default();
    let lists: Vec<_> = threads.iter().map(|thread| read(pid, &format!("task/{thread}/children"))).collect();
    lists.iter().flat_map(|list| list.split_whitespace()).filter_map(|child| child.parse().ok()).collect()
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Descriptor {
    pid: u32,
    number: u32,
}

impl Descriptor {
    /// Empty if it has been closed.
    fn info(self) -> String {
        read(self.pid, &format!("fdinfo/{}", self.number))
    }

    /// The same, for one that is read again and again. Opening its file costs several times as much as reading that, so
    /// the file is kept. It shows whatever has this number at the time, and fails once the process has gone.
    fn info_again(self) -> String {
        static KEPT: LazyLock<Mutex<FxHashMap<Descriptor, Arc<File>>>> = LazyLock::new(Mutex::default);
        let known = KEPT.lock().get(&self).cloned();
        let open = || File::open(format!("/proc/{}/fdinfo/{}", self.pid, self.number)).ok().map(Arc::new);
        let Some(file) = known.clone().or_else(open) else { return String::new() };
        let mut bytes = [0; 512];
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
        String::from_utf8_lossy(&bytes[..length]).into_owned()
    }
}

/// One look at descriptors, which reads each at most once however many questions it answers.
#[derive(Default)]
pub struct Look {
    tables: FxHashMap<u32, Vec<Descriptor>>,
    /// Each one's inode number, and its lines about locks.
    infos: FxHashMap<Descriptor, (Option<u64>, Vec<String>)>,
}

impl Look {
    /// On any file system.
    pub fn leads_to(&mut self, descriptor: Descriptor, ino: u64) -> bool {
        self.info(descriptor).0 == Some(ino)
    }

    /// The `flock` that the kernel keeps for it, if that is on the file which has this `name` in lists of locks.
    pub fn flock(&mut self, descriptor: Descriptor, name: &str) -> Option<LockMode> {
        self.info(descriptor).1.iter().find_map(|line| flock_in(line, name))
    }

    pub fn descriptors_of(&mut self, pid: u32, ino: u64) -> Vec<Descriptor> {
        let all = self.tables.entry(pid).or_insert_with(|| descriptors(pid).into_iter().flatten().collect());
        all.clone().into_iter().filter(|&it| self.leads_to(it, ino)).collect()
    }

    fn info(&mut self, descriptor: Descriptor) -> &(Option<u64>, Vec<String>) {
        self.infos.entry(descriptor).or_insert_with(|| {
            let info = descriptor.info_again();
            let locks = info.lines().filter_map(|line| line.strip_prefix("lock:"));
            (ino_in(&info), locks.map(str::to_owned).collect())
        })
    }
}

/// For a line of a list of locks.
pub fn flock_in(line: &str, name: &str) -> Option<LockMode> {
    let has = |wanted| line.split_whitespace().any(|word| word == wanted);
    (has("FLOCK") && has(name)).then(|| if has("WRITE") { LockMode::Exclusive } else { LockMode::Shared })
}

/// None if we may not see them.
fn descriptors(pid: u32) -> Option<impl Iterator<Item = Descriptor>> {
    Some(numbers_in(pid, "fd")?.into_iter().map(move |number| Descriptor { pid, number }))
}

/// Linux has shown it since 5.14.
fn ino_in(info: &str) -> Option<u64> {
    field(info, "ino:").parse().ok()
}

/// The inode numbers of all that it has open or mapped, on any file system. None if we may not see them.
pub fn files_in_use(pid: u32) -> Option<Vec<u64>> {
    let open = descriptors(pid)?.map(Descriptor::info).filter(|info| !info.is_empty());
    let mut files: Vec<_> = open.map(|info| ino_in(&info)).collect::<Option<_>>()?;
    let maps = read(pid, "maps");
    files.extend(maps.lines().filter_map(|line| line.split_whitespace().nth(4)?.parse::<u64>().ok()));
    Some(files)
}

/// Its shared ones. They cannot be read while `execve` closes its descriptors, which may be waiting for us. But by then
/// it has none, and no code either.
pub fn mappings_of_program(pid: u32) -> Option<Vec<Mapping>> {
    let has_no_code = read(pid, "statm").split_whitespace().nth(3) == Some("0");
    if has_no_code { Some(Vec::new()) } else { read_shared_mappings(pid) }
}

/// How many descriptors of a file it has, or 1 if it only has that mapped. None if we may not see them.
pub fn uses_of(pid: u32, device: &str, ino: u64) -> Option<usize> {
    let of_inode = descriptors(pid)?.map(Descriptor::info).filter(|info| ino_in(info) == Some(ino));
    let is_on_device = |info: &String| {
        let (mounts, id) = (read(pid, "mountinfo"), field(info, "mnt_id:"));
        let mut lines = mounts.lines().map(|line| line.split(' ').take(3).collect::<Vec<_>>());
        !lines.any(|words| matches!(words[..], [mount, _, other] if mount == id && other != device))
    };
    let is_mapped = read_shared_mappings(pid)?.iter().any(|it| (&*it.device, it.ino) == (device, ino));
    Some(of_inode.filter(is_on_device).count().max(is_mapped.into()))
}

/// A process that has gone has none.
fn numbers_in(pid: u32, folder: &str) -> Option<Vec<u32>> {
    match fs::read_dir(format!("/proc/{pid}/{folder}")) {
        Ok(names) => Some(names.filter_map(|name| name.ok()?.file_name().to_str()?.parse().ok()).collect()),
        Err(error) => (error.kind() != ErrorKind::PermissionDenied).then(Vec::new),
    }
}

#[test]
fn a_descriptor_that_is_read_again_shows_its_present_lock_and_file() {
    use std::os::fd::{AsRawFd, OwnedFd};
    let new = || File::from(rustix::fs::memfd_create("test", rustix::fs::MemfdFlags::CLOEXEC).unwrap());
    let (first, other) = (new(), new());
    let descriptor = Descriptor { pid: std::process::id(), number: first.as_raw_fd() as u32 };
    let is_locked = || descriptor.info_again().contains("FLOCK");
    assert!(!is_locked());
    first.lock().unwrap();
    assert!(is_locked());
    first.unlock().unwrap();
    assert!(!is_locked());
    let mut reused = OwnedFd::from(first);
    rustix::io::dup2(&other, &mut reused).unwrap();
    assert_eq!(descriptor.info_again(), descriptor.info());
}
