//! Attaching a file system to the machine's tree.

use std::{
    ffi::CString,
    fs::File,
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        unix::net::UnixStream,
    },
    path::Path,
    process::{Command, Stdio},
};

use rustix::{
    cmsg_space,
    mount::MountFlags,
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg},
    process::{getgid, getuid},
};

/// A mount has `nodev` and `nosuid` unless it is given the opposite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MountOption {
    RO,
    RW,
    Dev,
    NoDev,
    Suid,
    NoSuid,
    Exec,
    NoExec,
    Atime,
    NoAtime,
    Sync,
    Async,
    SymFollow,
    NoSymFollow,
}

impl MountOption {
    /// Its name, the flag of `mount(2)` that it is about, and whether it sets that.
    fn meaning(self) -> (&'static str, MountFlags, bool) {
        match self {
            MountOption::RO => ("ro", MountFlags::RDONLY, true),
            MountOption::RW => ("rw", MountFlags::RDONLY, false),
            MountOption::Dev => ("dev", MountFlags::NODEV, false),
            MountOption::NoDev => ("nodev", MountFlags::NODEV, true),
            MountOption::Suid => ("suid", MountFlags::NOSUID, false),
            MountOption::NoSuid => ("nosuid", MountFlags::NOSUID, true),
            MountOption::Exec => ("exec", MountFlags::NOEXEC, false),
            MountOption::NoExec => ("noexec", MountFlags::NOEXEC, true),
            MountOption::Atime => ("atime", MountFlags::NOATIME, false),
            MountOption::NoAtime => ("noatime", MountFlags::NOATIME, true),
            MountOption::Sync => ("sync", MountFlags::SYNCHRONOUS, true),
            MountOption::Async => ("async", MountFlags::SYNCHRONOUS, false),
            MountOption::SymFollow => ("symfollow", MountFlags::NOSYMFOLLOW, false),
            MountOption::NoSymFollow => ("nosymfollow", MountFlags::NOSYMFOLLOW, true),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Config {
    /// What the table of mounts shows as the device.
    pub source: String,
    /// It shows the type as `fuse.` or `fuseblk.`, and then this.
    pub subtype: &'static str,
    pub options: Vec<MountOption>,
    pub allow_other: bool,
    pub default_permissions: bool,
}

impl Config {
    fn flags(&self) -> MountFlags {
        let mut flags = MountFlags::NODEV | MountFlags::NOSUID;
        self.options
            .iter()
            .map(|option| option.meaning())
            .for_each(|(_, flag, is_set)| flags.set(flag, is_set));
        flags
    }

    /// Those that FUSE itself reads, each after a comma.
    fn own_words(&self) -> String {
        let words = [(self.default_permissions, ",default_permissions"), (self.allow_other, ",allow_other")];
        words.iter().filter(|(is_on, _)| *is_on).map(|(_, word)| *word).collect()
    }

    fn call_mount(
        &self,
        kind: &str,
        source: &str,
        path: &Path,
        device: BorrowedFd,
        more: &str,
    ) -> io::Result<()> {
        let (fd, uid, gid) = (device.as_raw_fd(), getuid().as_raw(), getgid().as_raw());
        let words = format!("fd={fd},rootmode=40000,user_id={uid},group_id={gid}{more}{}", self.own_words());
        let kind = format!("{kind}.{}", self.subtype);
        Ok(rustix::mount::mount(source, path, kind, self.flags(), CString::new(words)?.as_c_str())?)
    }
}

pub fn open_device() -> io::Result<OwnedFd> {
    Ok(File::options().read(true).write(true).open("/dev/fuse")?.into())
}

/// Mounts on a directory, and returns the device. Without the privilege for that, it asks `fusermount3`.
pub fn mount(path: &Path, config: &Config) -> io::Result<OwnedFd> {
    let device = open_device()?;
    match config.call_mount("fuse", &config.source, path, device.as_fd(), "") {
        Ok(()) => Ok(device),
        Err(error) if error.raw_os_error() == Some(libc::EPERM) => mount_by_fusermount(path, config),
        Err(error) => Err(error),
    }
}

/// Mounts as `fuseblk`, which takes root. The kernel tells only such a mount of `umount`, and waits for its answer.
/// `device` is from [`open_device`].
pub fn mount_on_block_device(
    block_device: &str,
    path: &Path,
    config: &Config,
    device: BorrowedFd,
) -> io::Result<()> {
    config.call_mount("fuseblk", block_device, path, device, ",blksize=4096")
}

/// That program mounts, and sends the device back through the socket that its environment names.
fn mount_by_fusermount(path: &Path, config: &Config) -> io::Result<OwnedFd> {
    let source = config.source.replace('\\', "\\\\").replace(',', "\\,");
    let mut words = format!("fsname={source},subtype={}{}", config.subtype, config.own_words());
    // That is the default, and older releases of `fusermount3` refuse the word.
    let options = config.options.iter().filter(|&&option| option != MountOption::SymFollow);
    options.for_each(|option| words.extend([",", option.meaning().0]));
    let (ours, theirs) = UnixStream::pair()?;
    let output = Command::new("fusermount3")
        .args(["-o", &words, "--"])
        .arg(path)
        .env("_FUSE_COMMFD", "0")
        .stdin(Stdio::from(OwnedFd::from(theirs)))
        .output()
        .map_err(|error| io::Error::other(format!("cannot run fusermount3: {error}")))?;
    let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
    _ = recvmsg(&ours, &mut [IoSliceMut::new(&mut [0])], &mut control, flags);
    let device = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    });
    device.ok_or_else(|| io::Error::other(String::from_utf8_lossy(&output.stderr).into_owned()))
}
