//! The pollers' cgroup.
//!
//! The idle class orders threads only within one scheduling group: a cgroup, or a session where Linux has autogroups. Between
//! groups, a poller is owed as much of the core as its caller has had. So its answer does not push it aside, and it spins in its
//! caller's time. A cgroup with `cpu.idle` gives way to every group beside it, as the idle class does to every thread.
//!
//! It must be beside the callers' groups, and so just below the root. Only a process in the root cgroup uses it. Any other would
//! escape its limits by that, and under cgroup v2 it could not. See journals 452 and 500.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

const V1_ROOT: &str = "/sys/fs/cgroup/cpu";
const V2_ROOT: &str = "/sys/fs/cgroup";
/// All the machine's mounts share it, since a poller can yield only to one in the same group.
const NAME: &str = "fuse-pollers";
/// In a group's list, it stands for whoever writes it. Moving any other thread would hold up every `fork` on the machine.
const ITSELF: &str = "0";

/// Where the cpu controller is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Hierarchy {
    V1,
    V2,
}

impl Hierarchy {
    fn of_this_process() -> io::Result<(Hierarchy, bool)> {
        Hierarchy::among(&fs::read_to_string("/proc/self/cgroup")?).ok_or(io::ErrorKind::Unsupported.into())
    }

    /// From a process's list of cgroups. Also says whether it is in the root there.
    fn among(cgroups: &str) -> Option<(Hierarchy, bool)> {
        let with = |hierarchy, controller| {
            let mut lines = cgroups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
            let (_, path) = lines.find(|(all, _)| all.split(',').any(|it| it == controller))?;
            Some((hierarchy, path == "/"))
        };
        with(Hierarchy::V1, "cpu").or_else(|| with(Hierarchy::V2, ""))
    }

    fn root(self) -> &'static Path {
        Path::new(if self == Hierarchy::V1 { V1_ROOT } else { V2_ROOT })
    }

    fn group(self) -> PathBuf {
        self.root().join(NAME)
    }

    fn list_of_threads(self) -> &'static str {
        if self == Hierarchy::V1 { "tasks" } else { "cgroup.threads" }
    }

    /// Under v2 a container's root has a type, which a threaded child would change.
    fn allows_group(self) -> bool {
        let has_cpu = |controllers: String| controllers.split_whitespace().any(|it| it == "cpu");
        self == Hierarchy::V1
            || !self.root().join("cgroup.type").exists()
                && fs::read_to_string(self.root().join("cgroup.subtree_control")).is_ok_and(has_cpu)
    }
}

/// Moves this process out of its cgroup, and so out of that one's limits, to where its pollers can have their group.
pub fn enter_root_cgroup() -> io::Result<()> {
    set(Hierarchy::of_this_process()?.0.root(), "cgroup.procs", ITSELF)
}

/// Unlike `fs::write`, it never asks to create the file.
fn set(group: &Path, file: &str, value: &str) -> io::Result<()> {
    File::options().write(true).open(group.join(file))?.write_all(value.as_bytes())
}

/// The calling thread is in the group until it drops this.
pub struct Membership {
    /// It is open already, so that leaving cannot fail for want of a descriptor.
    threads_of_root: File,
}

impl Drop for Membership {
    fn drop(&mut self) {
        _ = self.threads_of_root.write_all(ITSELF.as_bytes());
    }
}

/// For the calling thread. It makes the group anew each time, since anybody may remove one that is empty.
pub fn join() -> io::Result<Membership> {
    let (hierarchy, is_in_root) = Hierarchy::of_this_process()?;
    if !(is_in_root && hierarchy.allows_group()) {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let (group, list) = (hierarchy.group(), hierarchy.list_of_threads());
    let threads_of_root = File::options().write(true).open(hierarchy.root().join(list))?;
    fs::create_dir_all(&group)?;
    if hierarchy == Hierarchy::V2 {
        set(&group, "cgroup.type", "threaded")?;
    }
    set(&group, "cpu.idle", "1")?;
    set(&group, list, ITSELF)?;
    Ok(Membership { threads_of_root })
}

/// On full cores the group starves a thread of any class. So it is an ordinary one while an evicted poller has yet to run.
pub fn set_idle(is_idle: bool) {
    if let Ok((hierarchy, _)) = Hierarchy::of_this_process() {
        _ = set(&hierarchy.group(), "cpu.idle", if is_idle { "1" } else { "0" });
    }
}

/// Linux refuses while another mount has a poller there.
pub fn remove() {
    _ = Hierarchy::of_this_process().and_then(|(hierarchy, _)| fs::remove_dir(hierarchy.group()));
}

#[test]
fn the_cpu_controller_is_found_under_either_version() {
    for (cgroups, found) in [
        ("4:memory:/a\n3:cpuset:/b\n1:cpu:/\n0::/c\n", Some((Hierarchy::V1, true))),
        ("3:cpuset:/\n2:cpu,cpuacct:/system.slice\n0::/\n", Some((Hierarchy::V1, false))),
        ("0::/\n", Some((Hierarchy::V2, true))),
        ("0::/system.slice/a:b.mount\n", Some((Hierarchy::V2, false))),
        ("3:cpuset:/\n", None),
    ] {
        assert_eq!(Hierarchy::among(cgroups), found, "{cgroups}");
    }
}
