//! How to mount.

use fuser::{MountOption, SessionACL};

use crate::Readers;

/// These are for mount(8), or about access times, which reads never change.
const IGNORED: &str =
    "defaults auto noauto nofail _netdev user users nouser atime noatime relatime nodiratime";

#[derive(Clone, Debug)]
pub struct Options {
    /// What the mount table shows as the device.
    pub source: String,
    /// The directory of the file system that appears at the mount point.
    pub root: String,
    /// Lets every user in, each with their own permissions.
    pub allow_other: bool,
    /// The root is a sealed tree, mounted by itself and read-only.
    pub sealed: bool,
    /// Serves a busy program on its own core, if the mount has the privilege that this takes.
    pub follow_callers: bool,
    /// The name of the snapshot that the client has been set to see.
    pub snapshot: Option<String>,
    /// `default_permissions` or its opposite, if either was given.
    default_permissions: Option<bool>,
    flags: Vec<MountOption>,
}

impl Options {
    pub fn new(source: String) -> Options {
        Options {
            source,
            root: "/".to_owned(),
            allow_other: false,
            sealed: false,
            follow_callers: true,
            snapshot: None,
            default_permissions: None,
            flags: Vec::new(),
        }
    }

    /// Applies one option of `mount -o`. Of two opposites, the later wins.
    pub fn set(&mut self, option: &str) -> Result<(), String> {
        match option.split_once('=').unwrap_or((option, "")) {
            ("allow_other" | "noallow_other", "") => self.allow_other = option == "allow_other",
            ("follow_callers" | "nofollow_callers", "") => self.follow_callers = option == "follow_callers",
            ("default_permissions" | "nodefault_permissions", "") => {
                self.default_permissions = Some(option == "default_permissions")
            }
            ("sealed", "") => self.sealed = true,
            ("snapshot", name) => self.snapshot = Some(name.to_owned()),
            ("root", root) => self.root = root.to_owned(),
            (name, _) if name.starts_with("x-") || IGNORED.split(' ').any(|ignored| ignored == name) => {}
            ("", "") => {}
            ("remount", "") => {
                return Err("a mount's options cannot change: unmount it and mount again".into());
            }
            _ => {
                let unknown = || format!("unknown mount option {option:?}: see `rankfs mount --help`");
                let (flag, opposite) = flag(option).ok_or_else(unknown)?;
                self.flags.retain(|old| *old != flag && *old != opposite);
                self.flags.push(flag);
            }
        }
        Ok(())
    }

    /// The kernel opens devices and does much else without asking, so only its own checks keep users apart. With them
    /// only root's helper can touch other users' files, so an ordinary user's mount has to ask for them.
    pub(crate) fn kernel_checks_permissions(&self) -> bool {
        let is_shared = self.allow_other && rustix::process::geteuid().is_root();
        self.sealed || self.flags.contains(&MountOption::Dev) || self.default_permissions.unwrap_or(is_shared)
    }

    /// The kernel syncs such a mount's writes, and leaves its other changes to us.
    pub(crate) fn is_synchronous(&self) -> bool {
        self.flags.contains(&MountOption::Sync)
    }

    /// Only `async`, given in so many words, accepts that `syncfs` and `umount` may succeed with nothing saved.
    pub(crate) fn accepts_unsaved_syncs(&self) -> bool {
        self.flags.contains(&MountOption::Async)
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.sealed || self.snapshot.is_some() || self.flags.contains(&MountOption::RO)
    }

    pub(crate) fn config(&self, is_read_only: bool) -> fuser::Config {
        let mut config = fuser::Config::default();
        config.mount_options =
            vec![MountOption::FSName(self.source.clone()), MountOption::Subtype("rankfs".into())];
        config.mount_options.extend(self.flags.iter().cloned());
        if is_read_only {
            config.mount_options.retain(|flag| !matches!(flag, MountOption::RW | MountOption::RO));
            config.mount_options.push(MountOption::RO);
        }
        if self.kernel_checks_permissions() {
            config.mount_options.push(MountOption::DefaultPermissions);
        }
        config.acl = if self.allow_other { SessionACL::All } else { SessionACL::Owner };
        config.n_threads = Some(Readers::wanted());
        config.clone_fd = true;
        config
    }
}

/// The flag with this name, and its opposite.
fn flag(name: &str) -> Option<(MountOption, MountOption)> {
    use MountOption::*;
    Some(match name {
        "ro" => (RO, RW),
        "rw" => (RW, RO),
        "dev" => (Dev, NoDev),
        "nodev" => (NoDev, Dev),
        "suid" => (Suid, NoSuid),
        "nosuid" => (NoSuid, Suid),
        "exec" => (Exec, NoExec),
        "noexec" => (NoExec, Exec),
        "sync" => (Sync, Async),
        "async" => (Async, Sync),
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
