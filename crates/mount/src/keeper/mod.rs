//! A second process, which keeps the connection to the kernel for a moment after the mount's own has died.
//!
//! Without it the kernel would end the connection at once, and two things would go wrong. A job would be let go while its last
//! change could still be made, on top of its rerun. And the kernel would go on serving the pages of open files, even once their
//! locks had passed to another node: nothing drops a mapped page once the connection has ended.
//!
//! This is the mount's side. It starts the keeper, starts another if that is killed, and tells it what it will need through
//! the [`ledger`]. The keeper's own side is [`process`].
//!
//! # Nothing may wait for itself
//! A dying process closes its files before the kernel lets go of its `/dev/fuse`, and no signal ends a `close` on FUSE. So one
//! that has both the device and a file on that mount can stay for good. The keeper therefore gets the device only once it has
//! started, and opens nothing afterwards. Its [`sweepers`] give the device up first.

mod ledger;
mod process;
pub mod shared_memory;
mod sweepers;

use std::{
    fs::File,
    io::{self, IoSlice, Read},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        unix::{ffi::OsStrExt, net::UnixStream, process::CommandExt},
    },
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::{
    cmsg_space,
    net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg},
};

pub use self::{ledger::Ledger, process::run_keeper};
use crate::succession::Baton;
use crate::{fuse::table::Mounted, helper::abort_switch};

/// The program that mounts must answer `PROGRAM mount-keeper` by calling [`run_keeper`].
pub const KEEPER_COMMAND: &str = "mount-keeper";
const START_AGAIN_AFTER: Duration = Duration::from_secs(1);
const MOST_FILES: usize = 7;

pub struct Keeper {
    pub ledger: Arc<Ledger>,
    link: Arc<Mutex<Link>>,
}

#[derive(Default)]
struct Link {
    /// The running keeper's standard input.
    socket: Option<UnixStream>,
    /// Once there is a connection.
    charge: Option<Charge>,
}

/// What a keeper is given, beside the ledger.
struct Charge {
    /// The opening from which the mount reads. A request that it has read waits until this is closed.
    mounts_opening: OwnedFd,
    /// Another opening of the same connection, which keeps that alive.
    own_opening: OwnedFd,
    baton: OwnedFd,
    abort_switch: Option<OwnedFd>,
    /// If the keeper is the last in its mount namespace, the kernel would end that first, and wait for it to answer the unmount.
    namespace: OwnedFd,
    tripwire: Option<OwnedFd>,
    /// Empty if the mount has none.
    block_device: PathBuf,
}

impl Keeper {
    /// Call it before mounting, so that the program is loaded with no look at a mount that nobody serves yet.
    pub fn start(program: PathBuf) -> io::Result<Keeper> {
        let keeper = Keeper { ledger: Arc::new(Ledger::new()?), link: Arc::default() };
        let (ledger, link, (tell, started)) = (keeper.ledger.clone(), keeper.link.clone(), mpsc::channel());
        thread::Builder::new().name("keeper".into()).spawn(move || {
            ledger.show_life();
            match replace(&program, &link, &ledger) {
                Ok(child) => {
                    _ = tell.send(Ok(()));
                    supervise(child, &program, &link, &ledger)
                }
                Err(error) => _ = tell.send(Err(error)),
            }
        })?;
        started.recv().map_err(io::Error::other)?.map(|()| keeper)
    }

    /// Call it before the first request is served. All requests must be read from this one opening of `/dev/fuse`.
    pub fn hold(
        &self,
        opening: BorrowedFd,
        mount: &Mounted,
        baton: &Baton,
        tripwire: Option<BorrowedFd>,
    ) -> io::Result<()> {
        let charge = Charge {
            mounts_opening: opening.try_clone_to_owned()?,
            own_opening: open_again(opening)?,
            baton: baton.as_fd().try_clone_to_owned()?,
            abort_switch: abort_switch(&mount.device()).map(OwnedFd::from),
            namespace: File::open("/proc/self/ns/mnt")?.into(),
            tripwire: tripwire.map(|kept| kept.try_clone_to_owned()).transpose()?,
            block_device: block_device_of(mount).unwrap_or_default(),
        };
        let mut link = self.link.lock();
        link.charge = Some(charge);
        // One that has died is about to be replaced.
        link.hand_over(&self.ledger).or_else(|error| match error.kind() {
            io::ErrorKind::BrokenPipe => Ok(()),
            _ => Err(error),
        })
    }
}

/// It never returns, since the end of this thread is what tells the keeper of the mount's.
fn supervise(mut child: Child, program: &Path, link: &Mutex<Link>, ledger: &Ledger) -> ! {
    loop {
        let started_at = std::time::Instant::now();
        _ = child
            .wait()
            .inspect(|status| tracing::warn!("the keeper has ended with {status}: starting another"));
        // One that fails as soon as it has started must not take a whole core.
        thread::sleep(START_AGAIN_AFTER.saturating_sub(started_at.elapsed()));
        child = loop {
            match replace(program, link, ledger) {
                Ok(child) => break child,
                Err(error) => tracing::warn!("cannot start a keeper: {error}"),
            }
            thread::sleep(START_AGAIN_AFTER);
        };
    }
}

fn replace(program: &Path, link: &Mutex<Link>, ledger: &Ledger) -> io::Result<Child> {
    let (mut ours, theirs) = UnixStream::pair()?;
    // A group of its own spares it the signals that are meant for the mount's.
    let mut child = Command::new(program)
        .arg0("rankfs")
        .arg(KEEPER_COMMAND)
        .current_dir("/")
        .process_group(0)
        .stdin(OwnedFd::from(theirs))
        .stdout(Stdio::null())
        .spawn()?;
    let started = ours.read_exact(&mut [0]).and_then(|()| {
        let mut link = link.lock();
        link.socket = Some(ours);
        link.hand_over(ledger)
    });
    if started.is_err() {
        _ = child.kill().and_then(|()| child.wait());
    }
    started.map(|()| child)
}

impl Link {
    /// One byte says whether the abort switch is among the files, and the block device's path follows it.
    fn hand_over(&self, ledger: &Ledger) -> io::Result<()> {
        let (Some(socket), Some(charge)) = (&self.socket, &self.charge) else { return Ok(()) };
        let mut files = vec![
            charge.namespace.as_fd(),
            ledger.as_fd(),
            charge.mounts_opening.as_fd(),
            charge.own_opening.as_fd(),
            charge.baton.as_fd(),
        ];
        files.extend(charge.abort_switch.iter().chain(&charge.tripwire).map(AsFd::as_fd));
        let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(MOST_FILES))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(&files)), "there are too many files");
        let has_switch = [charge.abort_switch.is_some().into()];
        let bytes = [&has_switch, charge.block_device.as_os_str().as_bytes()].map(IoSlice::new);
        sendmsg(socket, &bytes, &mut control, SendFlags::NOSIGNAL)?;
        Ok(())
    }
}

/// A loop device's minor number is its own, unless the machine gives those partitions.
fn block_device_of(mount: &Mounted) -> Option<PathBuf> {
    let device = mount.device();
    let minor = device.strip_prefix("7:")?;
    let listed = std::fs::read_link(format!("/sys/dev/block/{device}")).ok();
    let name = listed.and_then(|path| Some(path.file_name()?.to_owned()));
    Some(Path::new("/dev").join(name.unwrap_or_else(|| format!("loop{minor}").into())))
}

#[allow(unsafe_code, reason = "a call of the C library")]
fn open_again(opening: BorrowedFd) -> io::Result<OwnedFd> {
    const FUSE_DEV_IOC_CLONE: libc::Ioctl = libc::_IOR::<u32>(229, 0);
    let clone = File::options().read(true).write(true).open("/dev/fuse")?;
    let number = opening.as_raw_fd();
    // SAFETY: the kernel only reads the number.
    match unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE, &raw const number) } {
        0 => Ok(clone.into()),
        _ => Err(io::Error::last_os_error()),
    }
}
