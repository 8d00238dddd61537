//! How to mount.

use rankfs_fuse::{Config, MountOption, Staffing};
use rankfs_proto::Core;

use crate::{callers, fuse::attach::kernel_always_asks_for_lists};

/// These are for mount(8), or tune what only a local file system has.
const IGNORED: &str = "defaults auto noauto nofail _netdev user users nouser owner noowner group nogroup comment \
    lazytime nolazytime iversion noiversion norelatime nostrictatime nomand silent loud";

/// Whose times of access a mount's reads move.
#[derive(Clone, Copy)]
pub struct Atimes {
    pub files: bool,
    pub directories: bool,
}

#[derive(Clone, Debug)]
pub struct Options {
    /// What the mount table shows as the device.
    pub source: String,
    /// The program to run as the mount's keeper and helper, which is this one unless that has no [`KEEPER_COMMAND`](crate::KEEPER_COMMAND).
    pub keeper: std::path::PathBuf,
    /// None if the mount cannot be replaced.
    pub succession: Option<crate::Succession>,
    /// The directory of the file system that appears at the mount point.
    pub root: String,
    // Off unless root mounts. It lets all the node's users share one mount, and has no gain in speed to measure. Turn it on to
    // share an ordinary user's mount of a snapshot or a sealed tree.
    /// Lets every user in, each with their own permissions.
    pub allow_other: bool,
    // Off by default. The kernel then asks nothing about what it has read before: a warm start of Python took 105
    // ms, against 132 from the same sealed tree in a whole mount and 323 unsealed, in an early build. It is off
    // because such a mount shows just one tree, read-only. Turn it on for software that jobs start often. See
    // journals 108 and 111.
    /// The root is a sealed tree, mounted by itself and read-only.
    pub sealed: bool,
    // `nofollow_callers` is off by default. It spares another program's first call a wait of up to 2 ms. It is off
    // because a quarter of a pipeline then took 51 s or more, against 44. Turn it on where such waits matter more
    // than a busy job's speed. See journals 116 and 253.
    /// Serves a busy program on its own core, if the mount has the privilege that this takes.
    pub follow_callers: bool,
    // `root_cgroup` is off by default. It lets the pollers of a mount that systemd starts have their idle cgroup. It is off because
    // the mount then escapes its unit's limits and accounting, and is not killed with that unit. Turn it on in a compute node's
    // `fstab`. Journal 500 has the gain.
    /// Moves the mount's processes to the root cgroup.
    pub(crate) root_cgroup: bool,
    // `nolend` is off by default. It saves the mount the recall of loans, a gain that was not measured. It is off
    // because a `stat` five levels down then takes 19 trips, against 14. Turn it on to rule loans out as the cause
    // of a fault, or to measure them. See journal 334.
    /// Lets the kernel keep busy directories' names.
    lend: bool,
    /// The name of the snapshot that the client has been set to see.
    pub snapshot: Option<String>,
    // `nosnap` is off by default. It keeps users from reading in a snapshot what has since been closed to them. It
    // is off because they then cannot get their own files back. Turn it on while there is such a snapshot. See
    // journal 286.
    /// Shows the snapshots under `.snap`.
    pub snap: bool,
    // `noacl` is off by default. It has the mount judge by access lists in the kernel's place, which saves one of two trips for each
    // step of a path that is not the caller's own. It is off because some calls on inodes with lists then differ from ext4's, and
    // many kernels hide lists from `getfacl`. Turn it on where nobody uses lists. A sealed tree's own mount has it by default if
    // the kernel hides none. See journals 187 and 457.
    /// Whether the kernel is told of access control lists. The mount and the ranks go by them anyway.
    acl: Option<bool>,
    // `hide_groups` is off by default. It saves one of two trips for each step through root's plain directories, which is two fifths
    // of a pipeline's trips if root owns its software. It is off because `statx` with `AT_STATX_DONT_SYNC` then shows a false group
    // and mode there, and a root without `CAP_CHOWN` is judged by that group in `chgrp`. It lets nobody in. Turn it on for compute
    // nodes whose shared software cannot be sealed. See journals 564 and bug-C2681.
    /// Has the kernel keep no group for a busy directory where that decides nothing, so that it asks for no list.
    hide_groups: bool,
    // `mmap` is off by default. It matters only on a mount that the kernel does not tell of `sync` and `syncfs`, where it
    // allows shared mappings that can be written, and so SQLite's WAL, LMDB and `numpy.memmap`. It is off because both
    // calls then succeed without saving the stores. Turn it on if programs save those by `msync` or `fsync`, as these three
    // do. See journal bug-A17.
    mmap: bool,
    flags: Vec<MountOption>,
    /// The mount table does not show it.
    nodiratime: bool,
}

impl Options {
    pub fn new(source: String) -> Options {
        Options {
            source,
            keeper: "/proc/self/exe".into(),
            succession: None,
            root: "/".to_owned(),
            allow_other: false,
            sealed: false,
            follow_callers: true,
            root_cgroup: false,
            lend: true,
            snapshot: None,
            snap: true,
            acl: None,
            hide_groups: false,
            mmap: false,
            flags: Vec::new(),
            nodiratime: false,
        }
    }

    /// Applies one option of `mount -o`. Of two opposites, the later wins.
    pub fn set(&mut self, option: &str) -> Result<(), String> {
        match option.split_once('=').unwrap_or((option, "")) {
            ("allow_other" | "noallow_other", "") => self.allow_other = option == "allow_other",
            ("follow_callers" | "nofollow_callers", "") => self.follow_callers = option == "follow_callers",
            // The kernel opens devices and does much else without asking, so it always checks permissions.
            ("default_permissions" | "nodefault_permissions", "") => {}
            ("root_cgroup", "") => self.root_cgroup = true,
            ("lend" | "nolend", "") => self.lend = option == "lend",
            ("acl" | "noacl", "") => self.acl = Some(option == "acl"),
            ("hide_groups" | "nohide_groups", "") => self.hide_groups = option == "hide_groups",
            ("mmap", "") => self.mmap = true,
            ("diratime" | "nodiratime", "") => self.nodiratime = option == "nodiratime",
            ("snap" | "nosnap", "") => self.snap = option == "snap",
            ("sealed", "") => self.sealed = true,
            ("snapshot", name) => self.snapshot = Some(name.to_owned()),
            ("root", root) => self.root = root.to_owned(),
            (name, _)
                if name.to_lowercase().starts_with("x-")
                    || IGNORED.split(' ').any(|ignored| ignored == name) => {}
            ("", "") => {}
            _ => {
                let unknown = || format!("unknown mount option {option:?}: see `rankfs mount --help`");
                let (flag, opposite) = flag(option).ok_or_else(unknown)?;
                self.flags.retain(|old| *old != flag && *old != opposite);
                self.flags.push(flag);
            }
        }
        Ok(())
    }

    /// Nothing that it shows can change, so it is exact even if it cannot trace its callers.
    pub(crate) fn is_frozen(&self) -> bool {
        self.sealed || self.snapshot.is_some()
    }

    pub(crate) fn lends(&self) -> bool {
        self.lend && !self.is_frozen()
    }

    /// With no loans, each look-up would put the group back.
    pub(crate) fn hides_groups(&self) -> bool {
        self.hide_groups && self.lends()
    }

    /// The mount can judge in the kernel's place only if it sees and traces its callers. And a sealed tree's own mount must then
    /// be asked at each check of an inode with a list, so it is better off with the kernel's checks if its `top` has one.
    pub(crate) fn kernel_checks_acls(&self, top: Option<&Core>) -> bool {
        !callers::can_trace()
            || top.is_some_and(|top| !top.acls.is_empty() || callers::has_a_private_pid_namespace())
            || self
                .acl
                .unwrap_or_else(|| top.is_none() || !kernel_always_asks_for_lists().is_ok_and(|asks| asks))
    }

    // `sync` is off by default. With it, every change is safe once it returns, so an eviction loses none. It is off
    // because each then waits for the journal: on a loaded machine 1,000 writes took 19 s, from 0.5. Turn it on for
    // programs that never call `fsync` and must lose nothing. See journals bug-A16 and 155.
    /// The kernel syncs such a mount's writes, and leaves its other changes to us.
    pub(crate) fn is_synchronous(&self) -> bool {
        self.flags.contains(&MountOption::Sync)
    }

    // `async` is off by default. It matters only on a mount that the kernel does not tell of `syncfs` and `umount`,
    // which otherwise works as with `sync`: on a loaded machine 1,000 writes took 0.5 s, against 19. It is off
    // because `umount` can then drop closed files. Turn it on for scratch data, or if every job calls `fsync`. See
    // journals bug-A14, bug-A17 and 155.
    /// Only `async`, given in so many words, accepts that `syncfs` and `umount` may succeed with nothing saved.
    pub(crate) fn accepts_unsaved_syncs(&self) -> bool {
        self.flags.contains(&MountOption::Async)
    }

    pub(crate) fn accepts_unsaved_stores(&self) -> bool {
        self.mmap || self.accepts_unsaved_syncs()
    }

    // `noatime` is off by default. It saves a journal record for each file that is read, about once a day. It is off because
    // a purge by time of access then removes files that are in use. Turn it on for a mount that only backs files up or
    // scans them. See journal 192.
    pub(crate) fn atimes(&self) -> Atimes {
        let files = !self.flags.contains(&MountOption::NoAtime);
        Atimes { files, directories: files && !self.nodiratime }
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.is_frozen() || self.flags.contains(&MountOption::RO)
    }

    pub(crate) fn config(&self, is_read_only: bool) -> Config {
        let mut options = self.flags.clone();
        if is_read_only {
            options.retain(|flag| !matches!(flag, MountOption::RW | MountOption::RO));
            options.push(MountOption::RO);
        }
        Config {
            source: self.source.clone(),
            subtype: "rankfs",
            options,
            allow_other: self.allow_other,
            default_permissions: true,
        }
    }

    pub(crate) fn staffing(&self) -> Staffing {
        if self.follow_callers { Staffing::SleepersAndPollers } else { Staffing::Sleepers }
    }
}

/// The flag with this name, and its opposite.
fn flag(name: &str) -> Option<(MountOption, MountOption)> {
    use MountOption::*;
    Some(match name {
        "ro" => (RO, RW),
        "rw" => (RW, RO),
        // `dev` and `suid` are off by default. They make device files and set-id programs work, and have no gain in
        // speed to measure. They are off because root on any other node could then make itself root here. Turn them
        // on only if you trust every credential that may write as root. See journal 95 for `dev`, and bug-H12 for
        // `suid`.
        "dev" => (Dev, NoDev),
        "nodev" => (NoDev, Dev),
        "suid" => (Suid, NoSuid),
        "nosuid" => (NoSuid, Suid),
        "exec" => (Exec, NoExec),
        "noexec" => (NoExec, Exec),
        "atime" | "relatime" | "strictatime" => (Atime, NoAtime),
        "noatime" => (NoAtime, Atime),
        "sync" | "dirsync" => (Sync, Async),
        "async" => (Async, Sync),
        "symfollow" => (SymFollow, NoSymFollow),
        "nosymfollow" => (NoSymFollow, SymFollow),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_a_line_of_fstab() {
        let mut options = Options::new(String::new());
        "rw,_netdev,x-systemd.automount,allow_other,root=/a,ro"
            .split(',')
            .for_each(|o| options.set(o).unwrap());
        assert_eq!(
            (options.allow_other, &*options.root, &*options.flags),
            (true, "/a", &[MountOption::RO][..])
        );
        assert!(options.set("alow_other").unwrap_err().contains("alow_other"));
    }
}
