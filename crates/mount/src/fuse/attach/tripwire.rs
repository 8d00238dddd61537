//! Hearing of `syncfs` and `sync` from a kernel that does not pass them on.
//!
//! Both calls write the dirty pages of a file system's block device, and wait for that. So the mount keeps its loop
//! device's only page dirty at all times, and is itself the file behind that device: a second FUSE file system, of one
//! file and mounted nowhere. It answers a write of the page only once all its changes are safe.
//!
//! The page is made dirty again *before* that wait begins. A call that comes sooner finds the page being written, and waits
//! for this answer, which covers all that preceded it. One that comes later finds the page dirty, and has it written once
//! more. The kernel also writes the page by itself, about twice a minute, which only saves changes a little sooner.

use std::{
    fs::File,
    io::{self, IoSlice},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
        unix::{fs::FileExt, net::UnixStream},
    },
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use rankfs_fuse::{Agreed, Connection, Session, Staffing, Standby};
use rankfs_fuse::{
    Errno, FileHandle, FopenFlags, INodeNo, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty,
    ReplyOpen, ReplyWrite, Request, WriteFlags,
};
use rustix::{
    cmsg_space,
    fs::{Advice, fadvise},
    net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg},
};
use serde::{Deserialize, Serialize};

use super::{
    canary::{FOR_EVER, attributes},
    one_file_nowhere, open_to_write,
};
use crate::serve::Shared;
use crate::succession::{Chore, Intake, Parts};

const PAGE: [u8; 4096] = [0; 4096];
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_secs(1);
const LOOK_AT_THE_PAGE_EVERY: Duration = Duration::from_millis(10);

/// A tripwire that is not armed yet, and answers each write at once.
pub struct Wire {
    intake: Intake,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    armed: Option<Armed>,
    page: Page,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
enum Page {
    #[default]
    Clean,
    Dirty,
    /// It is dirty again, and its last write has no answer yet. A sync may have locked it until then.
    Awaited,
}

impl State {
    /// Makes the page dirty, unless the wire is disarmed.
    fn reset(&mut self, to: Page) -> io::Result<Option<Armed>> {
        self.page = Page::Clean;
        if let Some(armed) = &self.armed {
            armed.device.write_all_at(&PAGE, 0)?;
            self.page = to;
        }
        Ok(self.armed.clone())
    }
}

#[derive(Clone)]
struct Armed {
    device: Arc<File>,
    mount: Weak<Shared>,
    runtime: tokio::runtime::Handle,
}

pub struct Tripwire {
    state: Arc<Mutex<State>>,
    kept: UnixStream,
    device: Arc<File>,
    intake: Intake,
}

impl Wire {
    /// Also returns the file for the loop device to stand on.
    pub fn lay() -> io::Result<(Wire, OwnedFd)> {
        let state = Arc::default();
        let (top, session) = one_file_nowhere(Backing(Arc::clone(&state)))?;
        let intake = Intake::of(&session);
        Tripwire::stand_by(session)?.begin();
        let backing = open_to_write(&format!("/proc/self/fd/{}", top.as_raw_fd()))?;
        // The loop device takes the size that the kernel has last heard.
        backing.metadata()?;
        Ok((Wire { intake, state }, backing.into()))
    }

    /// Mounting empties the device's cache, so this comes afterwards.
    pub fn arm(self, device: File, mount: &Arc<Shared>) -> io::Result<Tripwire> {
        // If this process is killed, the mount's own connection must end first, so that the canary has failed before any
        // `syncfs` goes on. The device must end last, since that writes its page, and nobody would answer.
        // So would the end of the mount namespace.
        let namespace = File::open("/proc/self/ns/mnt")?;
        let kept =
            keep_until_last([namespace.as_fd(), device.as_fd(), self.intake.gate.connection().as_fd()])?;
        let tripwire = self.tie(device, kept, mount);
        tripwire.state.lock().reset(Page::Dirty)?;
        Ok(tripwire)
    }

    fn tie(self, device: File, kept: UnixStream, mount: &Arc<Shared>) -> Tripwire {
        let (device, runtime) = (Arc::new(device), tokio::runtime::Handle::current());
        self.state.lock().armed =
            Some(Armed { device: device.clone(), mount: Arc::downgrade(mount), runtime });
        Tripwire { state: self.state, kept, device, intake: self.intake }
    }
}

/// Files that are on their way through a socket end only after all that a dying process has open, and from last to first.
fn keep_until_last(files: [BorrowedFd; 3]) -> io::Result<UnixStream> {
    let (sender, receiver) = UnixStream::pair()?;
    for file in files.chunks(1) {
        let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(file));
        sendmsg(&sender, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
    }
    Ok(receiver)
}

const NAMES_OF_FILES: [&str; 3] = ["tripwire's connection", "tripwire's device", "tripwire's last files"];

impl Tripwire {
    fn stand_by(session: Session) -> io::Result<Standby> {
        session.stand_by("tripwire", drop)
    }

    pub fn intake(&self) -> &Intake {
        &self.intake
    }

    /// For a successor, by name.
    pub fn all_files(&self) -> impl Iterator<Item = (&'static str, BorrowedFd<'_>)> {
        NAMES_OF_FILES.into_iter().zip([
            self.intake.gate.connection().as_fd(),
            self.device.as_fd(),
            self.kept.as_fd(),
        ])
    }

    /// From those files. The session is to begin once the mount has been taken over.
    pub fn inherit(
        file: impl FnMut(&str) -> io::Result<OwnedFd>,
        agreed: Agreed,
        mount: &Arc<Shared>,
    ) -> io::Result<(Tripwire, Standby)> {
        let ([connection, device, kept], state) = (NAMES_OF_FILES.map(file), Arc::default());
        let session = Session::new(
            Connection::resume(connection?, agreed)?,
            Backing(Arc::clone(&state)),
            Staffing::OneThread,
        );
        let tripwire = Wire { intake: Intake::of(&session), state }.tie(device?.into(), kept?.into(), mount);
        Ok((tripwire, Tripwire::stand_by(session)?))
    }

    pub fn pass(&self, parts: &mut Parts) {
        parts.pass("tripwire's page", || self.state.lock().page, |page| self.state.lock().page = page);
    }

    /// Whoever else holds the mount's connection must hold this too, so that the order of their ends is kept.
    pub fn files(&self) -> BorrowedFd<'_> {
        self.kept.as_fd()
    }

    /// For the mount's end. A page that was left dirty would be written after this process had gone, and fail.
    ///
    /// The write is only begun here. A thread that waited for it, as in `fsync`, could not be killed. It would keep the
    /// connection open with nobody left to answer, and so hang every `sync` on the machine for good.
    pub async fn disarm(&self) {
        let Some(Armed { device, .. }) = self.state.lock().armed.take() else { return };
        loop {
            let page = self.state.lock().page;
            match page {
                Page::Awaited => {}
                Page::Dirty if fadvise(&device, 0, None, Advice::DontNeed).is_ok() => {}
                Page::Dirty | Page::Clean => return,
            }
            tokio::time::sleep(LOOK_AT_THE_PAGE_EVERY).await;
        }
    }
}

/// The file behind the loop device.
struct Backing(Arc<Mutex<State>>);

#[rustfmt::skip]
impl rankfs_fuse::Filesystem for Backing {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&FOR_EVER, &attributes(ino, PAGE.len()));
    }

    fn open(&self, _: &Request, ino: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(FileHandle(ino.0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(&self, _: &Request, _: INodeNo, _: FileHandle, offset: u64, size: u32, _: OpenFlags,
            _: Option<LockOwner>, reply: ReplyData) {
        let rest = PAGE.get(offset as usize..).unwrap_or_default();
        reply.data(&rest[..rest.len().min(size as usize)]);
    }

    fn write(&self, _: &Request, _: INodeNo, _: FileHandle, _: u64, data: &[u8], _: WriteFlags, _: OpenFlags,
             _: Option<LockOwner>, reply: ReplyWrite) {
        let (armed, length) = (self.0.lock().reset(Page::Awaited), data.len() as u32);
        match armed.map_err(Errno::from).and_then(|armed| armed.map_or(Ok(()), |armed| armed.trip())) {
            Ok(()) => reply.written(length),
            Err(errno) => reply.error(errno),
        }
        if let page @ Page::Awaited = &mut self.0.lock().page {
            *page = Page::Dirty;
        }
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.ok();
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, reply: ReplyEmpty) {
        reply.ok();
    }
}

impl Armed {
    /// The kernel keeps an error for the next `syncfs`. That may be long in coming, so the mount does not count it as told.
    fn trip(&self) -> Result<(), Errno> {
        let Some(mount) = self.mount.upgrade() else { return Ok(()) };
        let _chore = Chore::begin();
        let saving = self.runtime.spawn(async move {
            // Of several calls that wait for one write, only the first gets its error, and the rest succeed. So a full store
            // is waited out.
            loop {
                match mount.save_all_unheard().await {
                    Err(rankfs_proto::Errno::NoSpace) => tokio::time::sleep(LOOK_FOR_ROOM_EVERY).await,
                    saved => return saved.inspect_err(|_| mount.fail_canary()),
                }
            }
        });
        futures::executor::block_on(saving).ok().and_then(Result::ok).ok_or(Errno::EIO)
    }
}
