//! Attaching the mount to the machine's tree.
//!
//! The kernel tells an ordinary FUSE mount of neither `syncfs` nor `umount`, so both would succeed with nothing saved. It
//! does tell one of the type `fuseblk`, and waits for its answer. That type is for file systems on a block device, so the
//! mount is given an empty loop device, which it never reads. Only root can do this.
//!
//! Any other mount cannot know when those calls are made, and so must have nothing to save at any time.

use std::{
    ffi::CString,
    fs::{self, File},
    io,
    os::{
        fd::{AsRawFd, FromRawFd, IntoRawFd, OwnedFd},
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::Path,
    ptr::null,
    thread,
};

use fuser::{Config, MountOption, Session, SessionACL};
use rustix::{
    fs::{CWD, FileType, MemfdFlags, Mode, OFlags, memfd_create, mknodat},
    process::{chroot, fchdir},
};

use crate::{filesystem::Filesystem, table};

/// From Linux's `loop.h`.
const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4c82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4c0a;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
/// From its `mount.h`.
const CLOSE_ON_EXEC: libc::c_long = 1;
const FSCONFIG_CMD_CREATE: libc::c_long = 6;
/// Others may take a free loop device first.
const TRIES: usize = 1000;

/// Linux's `struct loop_config`, with names only for the fields that are set.
#[repr(C)]
struct LoopConfig {
    file: u32,
    before_flags: [u32; 14],
    flags: u32,
    after_flags: [u64; 30],
}

/// Calls `if_not_told`, with the reason, if the kernel will keep `syncfs` or `umount` from a mount that can be written.
pub fn attach(
    filesystem: Filesystem,
    path: &Path,
    config: Config,
    if_not_told: impl FnOnce(String),
) -> io::Result<Session<Filesystem>> {
    if !config.mount_options.contains(&MountOption::RO) {
        match mount_on_a_device(path, &config) {
            Ok(connection) => {
                if !passes_syncfs_on(&rustix::system::uname().release().to_string_lossy()) {
                    if_not_told("this kernel is older than Linux 6.18".to_owned());
                }
                let session = Session::from_fd(filesystem, connection, config.acl, config);
                return session.inspect_err(|_| _ = table::unmount(path));
            }
            Err(error) => if_not_told(format!("it cannot use a loop device: {error}")),
        }
    }
    Session::new(filesystem, path, &config)
}

fn passes_syncfs_on(release: &str) -> bool {
    let mut numbers = release.split(|letter: char| !letter.is_ascii_digit()).map(str::parse::<u32>);
    matches!((numbers.next(), numbers.next()), (Some(Ok(major)), Some(Ok(minor))) if (major, minor) >= (6, 18))
}

/// Returns the connection to the kernel.
fn mount_on_a_device(path: &Path, config: &Config) -> io::Result<OwnedFd> {
    let (device, open_until_mounted) = empty_loop_device()?;
    // If a killed process is the last in its mount namespace, the kernel ends that before it closes the process's files. It
    // would then wait for ever for the dead to answer the unmount. An open namespace ends only after those files.
    _ = File::open("/proc/self/ns/mnt")?.into_raw_fd();
    let connection = open_to_write("/dev/fuse")?;
    let (uid, gid) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
    let mut words =
        format!("fd={},rootmode=40000,user_id={uid},group_id={gid},blksize=4096", connection.as_raw_fd());
    if config.acl != SessionACL::Owner {
        words += ",allow_other";
    }
    let (mut flags, mut source) = (libc::MS_NODEV | libc::MS_NOSUID, "");
    for option in &config.mount_options {
        match option {
            MountOption::DefaultPermissions => words += ",default_permissions",
            MountOption::FSName(name) => source = name,
            MountOption::Dev => flags &= !libc::MS_NODEV,
            MountOption::Suid => flags &= !libc::MS_NOSUID,
            MountOption::NoExec => flags |= libc::MS_NOEXEC,
            MountOption::Sync => flags |= libc::MS_SYNCHRONOUS,
            _ => {}
        }
    }
    let number = open_until_mounted.metadata()?.rdev();
    let under_its_name = || {
        let place = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        enter_a_root_with(Path::new(source), number)?;
        fchdir(place)?;
        mount(source, Path::new("."), flags, &words)
    };
    // The table of mounts shows the path by which the device was found. `mount -a` and others look for the cluster's folder
    // there, so that path is made to lead to the device, for one thread.
    let named =
        thread::scope(|scope| thread::Builder::new().spawn_scoped(scope, under_its_name).map(|it| it.join()));
    if !matches!(named, Ok(Ok(Ok(())))) {
        mount(&device, path, flags, &words)?;
    }
    Ok(connection.into())
}

#[allow(unsafe_code, reason = "a call of the C library")]
fn mount(device: &str, path: &Path, flags: libc::c_ulong, words: &str) -> io::Result<()> {
    let (device, path, words) =
        (CString::new(device)?, CString::new(path.as_os_str().as_bytes())?, CString::new(words)?);
    // SAFETY: each pointer is to a string that outlives the call.
    checked(unsafe {
        libc::mount(device.as_ptr(), path.as_ptr(), c"fuseblk.rankfs".as_ptr(), flags, words.as_ptr().cast())
    })
    .map(drop)
}

/// Gives this thread a root directory of its own, which holds only that block device, and goes when the thread does.
#[allow(unsafe_code, reason = "calls of the C library")]
fn enter_a_root_with(path: &Path, device: u64) -> io::Result<()> {
    // SAFETY: each result is a new descriptor, or is checked and dropped. The kernel only reads the one string, and the
    // thread goes on sharing its descriptors with the others.
    let root = unsafe {
        let own = |result| checked(result as libc::c_int).map(|number| OwnedFd::from_raw_fd(number));
        let tmpfs = own(libc::syscall(libc::SYS_fsopen, c"tmpfs".as_ptr(), CLOSE_ON_EXEC))?;
        let (number, nothing) = (tmpfs.as_raw_fd(), null::<u8>());
        checked(libc::syscall(libc::SYS_fsconfig, number, FSCONFIG_CMD_CREATE, nothing, nothing, 0)
            as libc::c_int)?;
        checked(libc::unshare(libc::CLONE_FS))?;
        own(libc::syscall(libc::SYS_fsmount, number, CLOSE_ON_EXEC, 0))?
    };
    fchdir(root)?;
    chroot(".")?;
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    Ok(mknodat(CWD, path, FileType::BlockDevice, Mode::RUSR | Mode::WUSR, device)?)
}

/// Its path. The kernel frees it once it is neither open nor mounted, however this process ends.
#[allow(unsafe_code, reason = "calls of the C library")]
fn empty_loop_device() -> io::Result<(String, File)> {
    let (control, nothing) =
        (open_to_write("/dev/loop-control")?, memfd_create("rankfs", MemfdFlags::CLOEXEC)?);
    let file = nothing.as_raw_fd() as u32;
    let config = LoopConfig { file, before_flags: [0; 14], flags: LO_FLAGS_AUTOCLEAR, after_flags: [0; 30] };
    for _ in 0..TRIES {
        // SAFETY: this request takes no argument.
        let number = checked(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) })?;
        let path = format!("/dev/loop{number}");
        let configured = open_to_write(&path).and_then(|device| {
            // SAFETY: the kernel only reads the structure, which has the size and layout that it expects.
            checked(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, &raw const config) })
                .map(|_| device)
        });
        match configured {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO)) => {}
            configured => return Ok((path, configured?)),
        }
    }
    Err(io::ErrorKind::ResourceBusy.into())
}

fn open_to_write(path: &str) -> io::Result<File> {
    File::options().read(true).write(true).open(path)
}

fn checked(result: libc::c_int) -> io::Result<libc::c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

#[test]
fn knows_the_kernels_that_pass_syncfs_on() {
    let releases = ["6.1.0-18-amd64", "6.9", "", "6.18-rc1", "7.3.0"];
    assert_eq!(releases.map(passes_syncfs_on), [false, false, false, true, true]);
}
