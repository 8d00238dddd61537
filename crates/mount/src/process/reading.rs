//! How a program may read, as far as its memory shows.
//!
//! A read round the page cache is lost if it lands in a mapped page that the kernel drops meanwhile, unless the mount
//! [sees the call](super::Transfer) and stores the bytes itself. An asynchronous one also ends at the kernel's size.

use std::{fs::File, io::ErrorKind};

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Mapping, read, transfers::parse_mapping};
use crate::{readers::spawn_blocking, table};

const MAX_THREADS: usize = 4096;
/// The names that `/proc/PID/maps` gives the rings of `io_setup` and of io_uring.
const RINGS: [&str; 2] = [" /[aio] (deleted)", " anon_inode:[io_uring]"];
/// The name that it gives the memory of `memfd_secret`. The kernel refuses to pin that, as a call round the cache needs.
const SECRET_MEMORY: &str = " /secretmem (deleted)";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading {
    Plain,
    /// It has a ring for asynchronous calls.
    Asynchronous,
    /// The mount cannot trace it, it has secret memory, or it can store to a file through another mount of rankfs.
    OutOfReach,
}

/// What was last found for each thread, with the sizes of its memory then. A new mapping changes those, and they are far
/// cheaper to read than the mappings.
#[derive(Default)]
pub struct Readings(Mutex<FxHashMap<u32, ([u64; 2], Reading)>>);

impl Readings {
    /// `device` is the mount's own.
    pub async fn of(&self, pid: u32, device: &str) -> Reading {
        let Some(sizes) = memory_sizes(pid) else { return Reading::OutOfReach };
        // The kernel's own threads read into its own pages.
        if sizes == [0, 0] {
            return Reading::Plain;
        }
        if let Some(&(_, reading)) = self.0.lock().get(&pid).filter(|known| known.0 == sizes) {
            return reading;
        }
        let device = device.to_owned();
        let reading = spawn_blocking(move || look_at(pid, &device)).await.unwrap_or(Reading::OutOfReach);
        let mut known = self.0.lock();
        if known.len() == MAX_THREADS {
            known.clear();
        }
        known.insert(pid, (sizes, reading));
        reading
    }
}

/// All of it, and its private part. This never blocks.
pub fn memory_sizes(pid: u32) -> Option<[u64; 2]> {
    let sizes = read(pid, "statm");
    let size = |index| sizes.split_whitespace().nth(index)?.parse().ok();
    Some([size(0)?, size(5)?])
}

fn look_at(pid: u32, device: &str) -> Reading {
    let maps = read(pid, "maps");
    if maps.lines().any(|line| RINGS.iter().any(|ring| line.ends_with(ring))) {
        return Reading::Asynchronous;
    }
    // Opening this takes the same right as reading the thread's call.
    let is_hidden =
        File::open(format!("/proc/{pid}/mem")).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied);
    let stores_elsewhere = |mapping: &Mapping| mapping.is_writable && mapping.device != device;
    let elsewhere: FxHashSet<_> =
        maps.lines().filter_map(parse_mapping).filter(stores_elsewhere).map(|it| it.device).collect();
    let is_on_another_mount =
        || table::mounted().unwrap_or_default().iter().any(|mount| elsewhere.contains(&mount.device()));
    let has_secrets = maps.lines().any(|line| line.ends_with(SECRET_MEMORY));
    if is_hidden || has_secrets || (!elsewhere.is_empty() && is_on_another_mount()) {
        Reading::OutOfReach
    } else {
        Reading::Plain
    }
}
