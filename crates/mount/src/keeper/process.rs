//! All that the keeper does. It sleeps until the mount dies, and from then on fails every new request, as a dead connection would.
//!
//! 1. It keeps the mount's opening of the device until the mount's changes have expired. The callers whose requests the mount
//!    had read stay meanwhile, even if they are killed. Closing that opening fails those requests.
//! 2. It has [`Sweepers`] drop the pages of the open files.
//! 3. It ends the connection, and exits.

use std::{
    ffi::OsStr,
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::PathBuf,
    sync::atomic::Ordering::SeqCst,
    time::Duration,
};

use nix::sys::signal::{SigSet, Signal as Blocked};
use rankfs_fuse::{Agreed, Connection, Encoded, InitFlags, Request};
use rankfs_net::clock;
use rankfs_proto::Instant;
use rustix::{
    cmsg_space,
    event::{PollFd, PollFlags, Timespec, poll},
    io::{Errno, read, write},
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg},
    process::{Signal, set_parent_process_death_signal},
};

use super::{
    Ledger, MOST_FILES,
    sweepers::{Source, Sweepers},
};
use crate::callers::MAX_TRANSFER_BYTES;
use crate::{helper::KEEPERS_LONGEST_LIFE as LONGEST_LIFE, succession::Baton};

/// Longer than any deadline that a client gives a change.
const LONGEST_HOLD: Duration = Duration::from_secs(34);
/// For the mount's files to close, which shows that none of its threads can send another change.
const LONGEST_EXIT: Duration = Duration::from_secs(1);
/// If they have not closed, a thread is stuck in a notice, and may have locked what a sweeper needs.
const LONGEST_SWEEP_BESIDE_A_STUCK_MOUNT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

/// Its standard input is a socket to the mount.
pub fn run_keeper() -> io::Result<()> {
    // A supervisor sends these to all that a service's main process leaves behind.
    let meant_for_others = [Blocked::SIGTERM, Blocked::SIGINT, Blocked::SIGHUP, Blocked::SIGTTOU];
    SigSet::from_iter(meant_for_others).thread_block()?;
    // Somebody may have stopped it.
    set_parent_process_death_signal(Some(Signal::CONT))?;
    _ = rustix::thread::set_name(c"rankfs-keeper");
    write(io::stdin(), &[0])?;

    let Some(Charge { ledger, mounts_opening, own_opening, baton, abort_switch, tripwire, block_device }) =
        receive()?
    else {
        return Ok(());
    };
    let (ledger, own_number) = (Ledger::open(ledger)?, own_opening.as_raw_fd());
    let baton = Baton::open(baton)?;
    ledger.await_death();
    // Otherwise it has been replaced, or had yet to take over.
    if !baton.ends_with(ledger.header.process.load(SeqCst)) {
        return Ok(());
    }
    let (mut server, died_at) = (Server::new(own_opening)?, clock::instant());

    server.serve_until(died_at + LONGEST_EXIT, |_| has_mount_exited());
    let last_chance = Instant(ledger.header.last_chance.load(SeqCst));
    server.serve_until(last_chance.min(died_at + LONGEST_HOLD), |_| false);
    // In this order, so that a `syncfs` which waits for the tripwire finds that the canary has failed.
    drop(mounts_opening);
    drop(tripwire);

    let open_files: Vec<_> = ledger.open_files()?.into_iter().collect();
    let source = block_device.as_deref().map_or(Source::Connection(own_number), Source::BlockDevice);
    let patience = if has_mount_exited() { LONGEST_LIFE } else { LONGEST_SWEEP_BESIDE_A_STUCK_MOUNT };
    if server.serve_one() {
        server.sweepers = Sweepers::for_files(&open_files);
        let end = (clock::instant() + patience).min(died_at + LONGEST_LIFE);
        server.serve_until(end, |sweepers| sweepers.go_on(&source));
        if clock::instant() >= end {
            tracing::error!(
                "cannot drop the pages of a mount that has died: there was no time for all its files"
            );
        }
    }
    // A thread of the mount that is stuck keeps its openings, so this process's exit would not be enough.
    _ = abort_switch.map(|switch| write(switch, b"1"));
    Ok(())
}

/// What [`Link::hand_over`](super::Link::hand_over) has sent.
struct Charge {
    ledger: OwnedFd,
    mounts_opening: OwnedFd,
    own_opening: OwnedFd,
    baton: OwnedFd,
    abort_switch: Option<OwnedFd>,
    tripwire: Option<OwnedFd>,
    block_device: Option<PathBuf>,
}

/// None if the mount has ended before it had a connection.
fn receive() -> io::Result<Option<Charge>> {
    let (mut space, mut bytes) = ([MaybeUninit::uninit(); cmsg_space!(ScmRights(MOST_FILES))], [0; 256]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let got = recvmsg(io::stdin(), &mut [IoSliceMut::new(&mut bytes)], &mut control, RecvFlags::empty())?;
    let Some((&has_switch, path)) = bytes[..got.bytes].split_first() else { return Ok(None) };
    let mut files = control.drain().flat_map(|message| match message {
        RecvAncillaryMessage::ScmRights(files) => files.collect(),
        _ => Vec::new(),
    });
    let mut next = || files.next().ok_or_else(|| io::Error::other("only a mount can start this"));
    // The mount namespace must end only with this process.
    std::mem::forget(next()?);
    Ok(Some(Charge {
        ledger: next()?,
        mounts_opening: next()?,
        own_opening: next()?,
        baton: next()?,
        abort_switch: (has_switch == 1).then(&mut next).transpose()?,
        tripwire: next().ok(),
        block_device: (!path.is_empty()).then(|| OsStr::from_bytes(path).into()),
    }))
}

fn has_mount_exited() -> bool {
    recv(io::stdin(), &mut [0], RecvFlags::DONTWAIT) != Err(Errno::AGAIN)
}

struct Server {
    connection: Connection,
    request: Vec<u8>,
    sweepers: Sweepers,
}

impl Server {
    fn new(opening: OwnedFd) -> io::Result<Server> {
        // It uses no feature.
        let agreed = Agreed {
            kernel_minor: 0,
            flags: InitFlags::empty(),
            max_transfer: MAX_TRANSFER_BYTES,
            max_pages: 0,
        };
        let (connection, request) = (Connection::resume(opening, agreed)?, vec![0; agreed.request_room()]);
        Ok(Server { connection, request, sweepers: Sweepers::default() })
    }

    /// It also returns once the connection has ended.
    fn serve_until(&mut self, end: Instant, is_done: impl Fn(&mut Sweepers) -> bool) {
        while clock::instant() < end && !is_done(&mut self.sweepers) && self.serve_one() {}
    }

    /// Waits for a moment if there is none. False once the connection has ended.
    fn serve_one(&mut self) -> bool {
        match read(&self.connection, &mut self.request[..]) {
            Ok(length) => Request::parse(&self.request[..length]).into_iter().for_each(|it| self.answer(&it)),
            Err(Errno::AGAIN) => {
                _ = poll(&mut [PollFd::new(&self.connection, PollFlags::IN)], Some(&LOOK_EVERY))
            }
            Err(Errno::INTR | Errno::NOENT) => {}
            Err(_) => return false,
        }
        true
    }

    /// The kernel ignores an answer to a request that takes none.
    fn answer(&self, request: &Request) {
        let refusal = || Encoded::error(rankfs_fuse::Errno::ENOTCONN);
        let mut answer = self.sweepers.answer(request, &self.connection.notifier()).unwrap_or_else(refusal);
        _ = write(&self.connection, answer.addressed_to(request.request_id()));
    }
}
