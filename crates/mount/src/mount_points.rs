//! Where other things are mounted inside this mount, and what is bound from it, in any namespace that has a process which the mount can see.

use std::{
    fs,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{sync::Mutex, time::timeout};

use crate::{readers::spawn_blocking, table::unescape};

/// A search looks at every process, so its result is kept for this many times as long as it took.
const KEPT_FOR_SEARCHES: u32 = 20;
/// A process that is in `execve` can hold a search up. Nor is a result kept for longer.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct MountPoints(Mutex<(Arc<Vec<PathBuf>>, Option<Instant>)>);

impl MountPoints {
    /// Has the next caller search again.
    pub async fn forget(&self) {
        self.0.lock().await.1 = None;
    }

    /// Paths from the top of the file system that has this device.
    pub async fn within(&self, device: &str) -> Arc<Vec<PathBuf>> {
        let (points, kept_until) = &mut *self.0.lock().await;
        let (began, device) = (Instant::now(), device.to_owned());
        if *kept_until < Some(began) {
            if let Ok(Ok(found)) = timeout(PATIENCE, spawn_blocking(move || search(&device))).await {
                *points = Arc::new(found);
            }
            *kept_until = Some(Instant::now() + PATIENCE.min(began.elapsed() * KEPT_FOR_SEARCHES));
        }
        points.clone()
    }
}

fn search(device: &str) -> Vec<PathBuf> {
    tables().flat_map(|table| points_in(&table, device)).collect()
}

/// The last names of whatever is bound from the file system that has this device. It may take long.
pub fn bound_names(device: &str) -> FxHashSet<Vec<u8>> {
    tables().flat_map(|table| names_in(&table, device)).collect()
}

/// One for each namespace.
fn tables() -> impl Iterator<Item = Vec<u8>> {
    let mut namespaces = FxHashSet::default();
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(move |process| {
        let is_new = namespaces.insert(fs::read_link(process.path().join("ns/mnt")).ok()?);
        is_new.then(|| fs::read(process.path().join("mountinfo")).unwrap_or_default())
    })
}

/// Each mount's id, its parent's, its device, its root and its path.
fn mounts_in(table: &[u8]) -> Vec<[&[u8]; 5]> {
    let fields = |line| <[u8]>::split(line, |&byte| byte == b' ').take(5).collect::<Vec<_>>().try_into().ok();
    table.split(|&byte| byte == b'\n').filter_map(fields).collect()
}

fn names_in(table: &[u8], device: &str) -> Vec<Vec<u8>> {
    let ours = mounts_in(table).into_iter().filter(|[_, _, its, ..]| *its == device.as_bytes());
    let name = |[_, _, _, root, _]: [&[u8]; 5]| {
        Some(unescape(root.strip_suffix(b"//deleted").unwrap_or(root)).file_name()?.as_bytes().to_vec())
    };
    ours.filter_map(name).collect()
}

fn points_in(table: &[u8], device: &str) -> Vec<PathBuf> {
    let mounts = mounts_in(table);
    let ours: FxHashMap<_, _> = (mounts.iter().filter(|[_, _, its, ..]| *its == device.as_bytes()))
        .map(|&[id, _, _, root, path]| (id, (unescape(root), unescape(path))))
        .collect();
    let inside = |&[_, parent, _, _, path]: &[&[u8]; 5]| {
        let (root, top) = ours.get(parent)?;
        Some(root.strip_prefix("/").ok()?.join(unescape(path).strip_prefix(top).ok()?))
    };
    mounts.iter().filter_map(inside).collect()
}

#[test]
fn a_mount_point_is_named_from_the_top_of_the_file_system_through_any_bind() {
    let table = b"41 1 0:52 /my\\040job /work rw - fuse.rankfs x rw\n\
        42 41 0:52 /ref /work/ref ro - fuse.rankfs x rw\n43 1 0:9 / /workshop rw - tmpfs x rw\n";
    assert_eq!(points_in(table, "0:52"), [PathBuf::from("my job/ref")]);
}

#[test]
fn a_bound_file_is_named_whether_or_not_the_kernel_knows_it_to_be_deleted() {
    let table = b"41 1 0:52 / /work rw\n42 1 0:52 /etc/my\\040config//deleted /a rw\n43 1 0:52 /key /b rw\n44 1 0:9 /x /c rw\n";
    assert_eq!(names_in(table, "0:52"), [&b"my config"[..], b"key"]);
}
