//! How a mount is asked to let itself be replaced.
//!
//! It listens on a socket that is named after its device, in a folder that only its owner and root can enter. A request through the mount
//! itself would not do: root in any container that has the mount could then have a program of its own run outside.

use std::{
    ffi::OsString,
    fs::{self, DirBuilder},
    io,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::{
            fs::{DirBuilderExt, MetadataExt},
            net::{UnixListener, UnixStream},
        },
    },
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::{channel::Channel, predecessor::TIME_TO_START};
use crate::{Mounted, fuse::table, predecessors};

/// Beyond the time that the mount gives its successor.
const PATIENCE_WITH_THE_MOUNT: Duration = Duration::from_secs(30);

/// It comes from the next release, which may have added to it.
#[derive(Serialize, Deserialize)]
pub struct Wish {
    pub(super) program: OsString,
    /// The program's device and inode. Its path may lead elsewhere in the mount's own namespace.
    pub(super) file: (u64, u64),
    /// For how long calls may be held up.
    pub(super) within: Duration,
    /// Nothing is to happen if the mount runs this very file already.
    pub(super) unless_running: bool,
}

impl Wish {
    /// For the program that calls this.
    pub fn for_this_program(within: Duration, unless_running: bool) -> io::Result<Wish> {
        let program = std::env::current_exe()?;
        Ok(Wish { file: file_at(&program)?, program: program.into(), within, unless_running })
    }
}

pub(super) fn file_at(path: &Path) -> io::Result<(u64, u64)> {
    fs::metadata(path).map(|found| (found.dev(), found.ino()))
}

#[derive(Serialize, Deserialize)]
pub struct Replaced {
    pub process: u32,
    pub build: String,
    /// For how long calls were held up.
    pub pause: Duration,
}

/// Nothing if the mount had no need. An error is in words.
pub(super) type Outcome = Result<Option<Replaced>, String>;

pub struct Listener {
    socket: tokio::net::UnixListener,
    path: PathBuf,
    file: (u64, u64),
}

fn socket_of(mount: &Mounted, owner: u32) -> PathBuf {
    predecessors::private_folder(owner, "rankfs-sockets").join(mount.device())
}

impl Listener {
    pub fn bind(mount: &Mounted) -> io::Result<Listener> {
        let path = socket_of(mount, geteuid().as_raw());
        DirBuilder::new().recursive(true).mode(0o700).create(path.parent().expect("it is in a folder"))?;
        // Any other file system that has had this device has ended.
        _ = fs::remove_file(&path);
        Listener::inherit(UnixListener::bind(&path)?.into(), mount)
    }

    pub(super) fn inherit(socket: OwnedFd, mount: &Mounted) -> io::Result<Listener> {
        let (socket, path) = (UnixListener::from(socket), socket_of(mount, geteuid().as_raw()));
        socket.set_nonblocking(true)?;
        Ok(Listener { socket: tokio::net::UnixListener::from_std(socket)?, file: file_at(&path)?, path })
    }

    /// None for anybody but the mount's owner and root.
    pub(super) async fn accept(&self) -> io::Result<Option<Channel>> {
        let (asker, _) = self.socket.accept().await?;
        let may_ask = [0, geteuid().as_raw()].contains(&asker.peer_cred()?.uid());
        let asker = asker.into_std()?;
        asker.set_nonblocking(false)?;
        Ok(may_ask.then(|| Channel::new(asker)))
    }

    /// For the mount's end. By then a new mount may have the same device.
    pub fn remove(&self) {
        if file_at(&self.path).is_ok_and(|found| found == self.file) {
            _ = fs::remove_file(&self.path);
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Asks the mount at this canonical path. Returns once it has been replaced, or has said why not.
pub fn replace(mount_point: &Path, wish: &Wish) -> io::Result<Option<Replaced>> {
    let mount = table::top_at(mount_point)?;
    let socket = socket_of(&mount, mount.owner);
    let mut channel = Channel::new(UnixStream::connect(&socket).map_err(|error| {
        io::Error::new(error.kind(), match error.kind() {
            io::ErrorKind::PermissionDenied => "only its owner and root may".to_owned(),
            io::ErrorKind::ConnectionRefused => "its process has ended: unmount it, and mount it again".to_owned(),
            _ => format!(
                "cannot reach it at {}: {error}. It may be of a release that cannot be replaced, or have been mounted in another container",
                socket.display()
            ),
        })
    })?);
    channel.deadline = Some(Instant::now() + TIME_TO_START + wish.within + PATIENCE_WITH_THE_MOUNT);
    let outcome = channel.send(wish).and_then(|()| channel.receive::<Outcome>()).map_err(|error| {
        io::Error::other(match error.kind() {
            io::ErrorKind::WouldBlock => "its process does not answer",
            _ => "its process has ended with no answer. `rankfs mount --state` shows whether a new one serves it",
        })
    });
    outcome?.map_err(|why| io::Error::other(format!("{why}\nThe old process goes on.")))
}
