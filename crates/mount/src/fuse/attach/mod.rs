//! Attaching the mount to the machine's tree.
//!
//! The kernel tells an ordinary FUSE mount of neither `syncfs` nor `umount`, so both would succeed with nothing saved. It
//! does tell one of the type `fuseblk`, and waits for its answer. That type is for file systems on a block device, so the
//! mount is given a loop device, which holds no data. Only root can do this. Before Linux 6.18 even such a mount is not told
//! of `syncfs`, and learns of it through a [`tripwire`] in that device.
//!
//! Any other mount cannot know when those calls are made, and so must have nothing to save at any time. Stores through a
//! mapping stay in the kernel, so such a mount refuses the mappings.

pub mod canary;
mod list_probe;
mod loop_device;
mod tripwire;

use std::{
    fs::{self, File},
    io,
    os::{
        fd::{AsFd, AsRawFd, IntoRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::Path,
    thread,
};

use rankfs_fuse::{
    Config, Connection, InitFlags, MountOption, Session, Staffing, Terms, mount_on_block_device, open_device,
};
use rustix::{
    fs::{CWD, FileType, MemfdFlags, Mode, OFlags, memfd_create, mknodat},
    mount::{
        FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen,
    },
    process::{chroot, fchdir},
};

use self::tripwire::Wire;
pub use self::{list_probe::kernel_always_asks_for_lists, tripwire::Tripwire};
use crate::{dispatch::Filesystem, fuse::table, kernel_cache::release};

pub struct Attached {
    pub connection: Connection,
    pub tripwire: Option<Tripwire>,
}

/// Calls `if_not_told`, with the reason, if the kernel will keep `syncfs` and `umount` from a mount that can be written.
pub fn attach(
    filesystem: &Filesystem,
    path: &Path,
    config: &Config,
    if_not_told: impl FnOnce(String),
) -> io::Result<Attached> {
    let accept = |opening, tripwire: io::Result<Option<Tripwire>>| {
        let attached = tripwire.and_then(|tripwire| {
            Ok(Attached {
                connection: Connection::accept(opening, |offered| filesystem.terms(offered))?,
                tripwire,
            })
        });
        attached.inspect_err(|_| _ = table::unmount(path))
    };
    if !config.options.contains(&MountOption::RO) {
        match mount_on_a_device(path, config) {
            Ok((opening, device, wire)) => {
                return accept(opening, wire.map(|wire| wire.arm(device, &filesystem.0)).transpose());
            }
            Err(error) => if_not_told(format!("it cannot use a loop device: {error}")),
        }
    }
    accept(rankfs_fuse::mount(path, config)?, Ok(None))
}

/// Returns the connection to the kernel, and the device.
fn mount_on_a_device(path: &Path, config: &Config) -> io::Result<(OwnedFd, File, Option<Wire>)> {
    // If a killed process is the last in its mount namespace, the kernel ends that before it closes the process's files. It
    // would then wait for ever for the dead to answer the unmount. An open namespace ends only after those files.
    _ = File::open("/proc/self/ns/mnt")?.into_raw_fd();
    let connection = open_device()?;
    let (wire, backing) = if release::is_at_least([6, 18]) {
        (None, memfd_create("rankfs", MemfdFlags::CLOEXEC)?)
    } else {
        Wire::lay().map(|(wire, backing)| (Some(wire), backing))?
    };
    let (device, open_until_mounted) = loop_device::backed_by(backing.as_fd())?;
    let source = &config.source;
    let number = open_until_mounted.metadata()?.rdev();
    let under_its_name = || {
        let place = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        enter_a_root_with(Path::new(source), number)?;
        fchdir(place)?;
        mount_on_block_device(source, Path::new("."), config, connection.as_fd())
    };
    // The table of mounts shows the path by which the device was found. `mount -a` and others look for the cluster's folder
    // there, so that path is made to lead to the device, for one thread.
    let named =
        thread::scope(|scope| thread::Builder::new().spawn_scoped(scope, under_its_name).map(|it| it.join()));
    if !matches!(named, Ok(Ok(Ok(())))) {
        mount_on_block_device(&device, path, config, connection.as_fd())?;
    }
    Ok((connection, open_until_mounted, wire))
}

/// A new file system, which is in no table of mounts and goes with its last descriptor.
pub fn mount_nowhere(kind: &str, settings: &[(&str, String)]) -> io::Result<OwnedFd> {
    let draft = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    settings.iter().try_for_each(|(key, value)| fsconfig_set_string(&draft, *key, value))?;
    fsconfig_create(&draft)?;
    Ok(fsmount(&draft, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

/// A FUSE file system whose top is a file, and that has no path. It gives that file, and the session to run.
fn one_file_nowhere(filesystem: impl rankfs_fuse::Filesystem) -> io::Result<(OwnedFd, Session)> {
    let connection = open_to_write("/dev/fuse")?;
    let settings = [
        ("fd", connection.as_raw_fd().to_string()),
        ("rootmode", "100000".to_owned()),
        ("user_id", rustix::process::getuid().as_raw().to_string()),
        ("group_id", rustix::process::getgid().as_raw().to_string()),
    ];
    let top = mount_nowhere("fuse", &settings)?;
    let terms = Terms { flags: InitFlags::empty(), max_transfer: 4096, max_pages: 1, max_background: 16 };
    let accepted = Connection::accept(connection.into(), |_| terms)?;
    Ok((top, Session::new(accepted, filesystem, Staffing::OneThread)))
}

/// Gives this thread a root directory of its own, which holds only that block device, and goes when the thread does.
#[allow(unsafe_code, reason = "a call of the C library")]
fn enter_a_root_with(path: &Path, device: u64) -> io::Result<()> {
    let root = mount_nowhere("tmpfs", &[])?;
    // SAFETY: the thread goes on sharing its descriptors with the others.
    checked(unsafe { libc::unshare(libc::CLONE_FS) })?;
    fchdir(root)?;
    chroot(".")?;
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    Ok(mknodat(CWD, path, FileType::BlockDevice, Mode::RUSR | Mode::WUSR, device)?)
}

fn open_to_write(path: &str) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

fn checked(result: libc::c_int) -> io::Result<libc::c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
