//! The open device, and what was agreed with the kernel through it.

use std::{
    io::{self, IoSlice},
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst, fence},
    },
    thread,
    time::Duration,
};

use crossbeam_utils::CachePadded;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{OFlags, fcntl_getfl, fcntl_setfl},
    io::retry_on_intr,
};
use serde::{Deserialize, Serialize};

use crate::{Encoded, Errno, InitFlags, Notifier, Opcode, Request, RequestId, wire};

/// What a file system asks for.
pub struct Terms {
    /// Those that the kernel does not offer are left out.
    pub flags: InitFlags,
    /// The longest read or write that the kernel may send.
    pub max_transfer: u32,
    /// How many pages or separate buffers one request may take. The kernel cuts a call that has more.
    pub max_pages: u16,
    /// How many requests that no caller waits for may be open at once.
    pub max_background: u16,
}

/// All that another process must know of INIT to serve the same connection. It is fixed for a mount's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Agreed {
    pub kernel_minor: u32,
    pub flags: InitFlags,
    pub max_transfer: u32,
    /// As asked for. The kernel keeps to a limit of its own if that is lower.
    pub max_pages: u16,
}

impl Agreed {
    /// The kernel refuses a read into less room than its longest request could take. That is a write, or else an extended
    /// attribute, which can have 64 KiB.
    pub fn request_room(&self) -> usize {
        self.max_transfer.max(64 << 10) as usize + 4096
    }
}

/// One opening of `/dev/fuse`, which all threads share. A request can be answered only through the opening that it was read
/// from, so with clones nobody could answer for a process that has died. Its reads do not block.
#[derive(Clone)]
pub struct Connection {
    device: Arc<OwnedFd>,
    is_reading: Arc<CachePadded<AtomicBool>>,
    agreed: Agreed,
}

/// What a read of the device gave.
pub(crate) enum Read {
    Request(usize),
    Nothing,
    /// The mount is gone, or its connection was aborted.
    Ended,
    Failed(io::Error),
}

impl Connection {
    /// Answers the INIT of a new mount. `choose` is told which features the kernel offers.
    pub fn accept(device: OwnedFd, choose: impl FnOnce(InitFlags) -> Terms) -> io::Result<Connection> {
        let mut buffer = vec![0; 8192];
        // Through the C library, where the cases make this kernel's greeting that of an older one.
        let mut file = std::fs::File::from(device);
        let length = loop {
            match io::Read::read(&mut file, &mut buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                length => break length?,
            }
        };
        let device = OwnedFd::from(file);
        let not_init =
            || io::Error::new(io::ErrorKind::InvalidData, "the kernel's first request was not INIT");
        let request = Request::parse(&buffer[..length]).filter(|it| it.opcode() == Opcode::Init);
        let request = request.ok_or_else(not_init)?;
        let mut arguments = request.arguments();
        let init: wire::InitIn = arguments.next().map_err(|_| not_init())?;
        if init.major != wire::MAJOR {
            return Err(io::Error::other(format!(
                "the kernel speaks FUSE {}, not {}",
                init.major,
                wire::MAJOR
            )));
        }
        // Only kernels since 5.17 send a second word of flags.
        let high: u32 = arguments.next().unwrap_or(0);
        let offered = InitFlags::from_bits_truncate(u64::from(high) << 32 | u64::from(init.flags));
        let Terms { flags, max_transfer, max_pages, max_background } = choose(offered);
        let always = InitFlags::FUSE_BIG_WRITES | InitFlags::FUSE_MAX_PAGES | InitFlags::FUSE_INIT_EXT;
        let flags = (flags | always | InitFlags::FUSE_HAS_EXPIRE_ONLY) & offered;
        let mut answer = Encoded::empty().and(&wire::InitOut {
            major: wire::MAJOR,
            minor: wire::MINOR,
            max_readahead: init.max_readahead,
            flags: flags.bits() as u32,
            flags2: (flags.bits() >> 32) as u32,
            max_background,
            congestion_threshold: (u32::from(max_background) * 3 / 4) as u16,
            max_write: max_transfer,
            time_gran: 1,
            max_pages,
            ..wire::InitOut::default()
        });
        rustix::io::write(&device, answer.addressed_to(request.request_id()))?;
        Connection::resume(device, Agreed { kernel_minor: init.minor, flags, max_transfer, max_pages })
    }

    /// For a device whose INIT has been answered, perhaps by another process.
    pub fn resume(device: OwnedFd, agreed: Agreed) -> io::Result<Connection> {
        fcntl_setfl(&device, fcntl_getfl(&device)? | OFlags::NONBLOCK)?;
        Ok(Connection {
            device: Arc::new(device),
            is_reading: Arc::new(AtomicBool::new(true).into()),
            agreed,
        })
    }

    pub fn agreed(&self) -> Agreed {
        self.agreed
    }

    pub fn notifier(&self) -> Notifier {
        Notifier(self.clone())
    }

    pub(crate) fn set_reading(&self, is_reading: bool) {
        self.is_reading.store(is_reading, SeqCst);
    }

    pub(crate) fn read(&self, buffer: &mut [u8]) -> Read {
        use rustix::io::Errno as E;
        // Either this reader is seen to have begun its round, or it sees that it must not read.
        fence(SeqCst);
        if !self.is_reading.load(SeqCst) {
            thread::sleep(Duration::from_millis(1));
            return Read::Nothing;
        }
        match rustix::io::read(self, buffer) {
            Ok(0) | Err(E::NODEV | E::CONNABORTED) => Read::Ended,
            Ok(length) => Read::Request(length),
            // With ENOENT, the request was withdrawn as it was being read.
            Err(E::AGAIN | E::INTR | E::NOENT) => Read::Nothing,
            Err(errno) => Read::Failed(errno.into()),
        }
    }

    /// Whether a read would give a request. After the mount's end it never does.
    pub(crate) fn has_request(&self) -> bool {
        self.poll(Some(&Timespec::default())) == PollFlags::IN
    }

    /// It also returns at the mount's end.
    pub(crate) fn await_request(&self) {
        self.poll(None);
    }

    fn poll(&self, limit: Option<&Timespec>) -> PollFlags {
        let mut device = [PollFd::new(self, PollFlags::IN)];
        _ = retry_on_intr(|| poll(&mut device, limit));
        device[0].revents()
    }

    pub(crate) fn answer(&self, request: RequestId, mut answer: Encoded) {
        log_refusal(rustix::io::write(self, answer.addressed_to(request)));
    }

    pub(crate) fn answer_in_parts(&self, parts: &[IoSlice]) {
        log_refusal(rustix::io::writev(self, parts));
    }

    /// Has the kernel send a request's interrupt once more. False if that request is no longer open.
    pub(crate) fn repeat_interrupt(&self, request: RequestId) -> bool {
        self.refuse_interrupt(request).is_ok()
    }

    /// Whether a request has been read, and not answered. For such a one that has had no interrupt, the kernel says EINVAL.
    pub(crate) fn is_open(&self, request: RequestId) -> bool {
        self.refuse_interrupt(request) != Err(rustix::io::Errno::NOENT)
    }

    fn refuse_interrupt(&self, request: RequestId) -> rustix::io::Result<usize> {
        let interrupt = RequestId(request.0 | wire::INTERRUPT_BIT);
        rustix::io::write(self, Encoded::error(Errno::EAGAIN).addressed_to(interrupt))
    }
}

fn log_refusal(written: rustix::io::Result<usize>) {
    match written {
        // The connection has ended, and the kernel has failed the request by itself.
        Ok(_) | Err(rustix::io::Errno::NOENT | rustix::io::Errno::NODEV) => {}
        Err(errno) => tracing::error!("the kernel refused an answer: {errno}"),
    }
}

impl AsFd for Connection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.device.as_fd()
    }
}
