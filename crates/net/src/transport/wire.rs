//! An open connection, which any thread can write to without waiting. An idle one holds almost no
//! buffers: bytes pass through the calling thread's.

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io::{self, BufRead, Read, Write},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use nix::{getsockopt_impl, setsockopt_impl, sockopt_impl, sys::socket::setsockopt};
use rankfs_proto::Message;
use rankfs_store::locks::{Mutex, RwLock};
use rustls::Connection;
use socket2::SockRef;
use tokio::{io::Interest, net::TcpStream};

use super::{Refusal, frame, handshake::Secured};

/// The most that one system call reads, and about the most that is encrypted at once.
const CHUNK_BYTES: usize = 64 << 10;

/// A peer with this much unsent is slow.
const SLOW_BYTES: usize = 256 << 10;
/// A slow peer is dropped when it has this much unsent, or when all of them together have the second.
const MAX_UNSENT_BYTES: usize = 128 << 20;
const MAX_PROCESS_UNSENT_BYTES: usize = 1 << 30;
static PROCESS_UNSENT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Any more would make the kernel enlarge the socket's buffer.
const QUIET_BYTES: usize = 32 << 10;
sockopt_impl!(LowWater, Both, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);

thread_local! {
    static RECEIVED: RefCell<Box<[u8]>> = RefCell::new(vec![0; CHUNK_BYTES].into());
    static PLAIN: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static SEALED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub fn prepare_thread() {
    RECEIVED.with(|_| ());
    PLAIN.with(|_| ());
    SEALED.with(|_| ());
}

pub struct Wire {
    /// None once it has been taken, or lost in a move.
    socket: RwLock<Option<TcpStream>>,
    state: Mutex<State>,
    /// The length of `State::unsent`, readable without the lock.
    unsent_bytes: AtomicUsize,
}

struct State {
    /// In place, so that it is prefetched with its link.
    tls: Connection,
    /// Encrypted, but the socket had no room.
    unsent: VecDeque<u8>,
    /// A message was left out, so none may follow.
    broken: bool,
}

impl Wire {
    pub fn new(Secured { socket, mut tls, .. }: Secured) -> Wire {
        tls.set_buffer_limit(None);
        let state = Mutex::new(State { tls: *tls, unsent: VecDeque::new(), broken: false });
        Wire { socket: RwLock::new(Some(socket)), state, unsent_bytes: AtomicUsize::new(0) }
    }

    /// From now on the socket's events arrive through the caller's runtime.
    pub fn move_here(&self) -> io::Result<()> {
        let mut socket = self.socket.write();
        *socket = socket.take().map(|socket| TcpStream::from_std(socket.into_std()?)).transpose()?;
        Ok(())
    }

    pub fn take_socket(&self) -> Option<TcpStream> {
        self.socket.write().take()
    }

    pub async fn readable(&self) -> io::Result<()> {
        poll_fn(|context| self.with_socket(|socket| Ok(socket.poll_read_ready(context)))?).await
    }

    pub async fn writable(&self) -> io::Result<()> {
        poll_fn(|context| self.with_socket(|socket| Ok(socket.poll_write_ready(context)))?).await
    }

    fn with_socket<T>(&self, act: impl FnOnce(&TcpStream) -> io::Result<T>) -> io::Result<T> {
        act(self.socket.read().as_ref().ok_or(io::ErrorKind::NotConnected)?)
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent_bytes.load(Relaxed) > 0
    }

    pub fn is_slow(&self) -> bool {
        self.unsent_bytes.load(Relaxed) > SLOW_BYTES
    }

    /// Sends what `take` returns. It is called under the wire's lock, which keeps messages in order.
    pub fn send<I: IntoIterator<Item = Message>>(&self, take: impl FnOnce() -> I) -> io::Result<()> {
        let state = &mut *self.state.lock();
        let messages = take();
        if state.broken {
            return Ok(());
        }
        let sent = PLAIN.with_borrow_mut(|plain| {
            plain.clear();
            for message in messages {
                frame::encode(&message, plain)?;
                if plain.len() >= CHUNK_BYTES {
                    self.transmit(state, plain)?;
                    plain.clear();
                    plain.shrink_to(2 * CHUNK_BYTES);
                }
            }
            self.transmit(state, plain)
        });
        state.broken = sent.is_err();
        sent
    }

    fn transmit(&self, state: &mut State, plain: &[u8]) -> io::Result<()> {
        state.tls.writer().write_all(plain)?;
        SEALED.with_borrow_mut(|sealed| {
            sealed.clear();
            while state.tls.wants_write() {
                state.tls.write_tls(sealed)?;
            }
            let written = if state.unsent.is_empty() { self.write(sealed)? } else { 0 };
            let kept = self.keep(state, &sealed[written..]);
            sealed.clear();
            sealed.shrink_to(4 * CHUNK_BYTES);
            kept
        })
    }

    fn keep(&self, state: &mut State, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        state.unsent.extend(bytes);
        self.unsent_bytes.store(state.unsent.len(), Relaxed);
        let in_process = PROCESS_UNSENT_BYTES.fetch_add(bytes.len(), Relaxed);
        if state.unsent.len() > MAX_UNSENT_BYTES || self.is_slow() && in_process > MAX_PROCESS_UNSENT_BYTES {
            return Err(io::Error::other("the peer does not read what it is sent"));
        }
        Ok(())
    }

    /// Writes some of what the socket had no room for.
    pub fn send_unsent(&self) -> io::Result<()> {
        let unsent = &mut self.state.lock().unsent;
        let written = self.write(unsent.as_slices().0)?;
        unsent.drain(..written);
        if unsent.is_empty() {
            unsent.shrink_to_fit();
        }
        self.unsent_bytes.store(unsent.len(), Relaxed);
        PROCESS_UNSENT_BYTES.fetch_sub(written, Relaxed);
        Ok(())
    }

    fn write(&self, bytes: &[u8]) -> io::Result<usize> {
        if bytes.is_empty() {
            return Ok(0);
        }
        match self.with_socket(|socket| socket.try_write(bytes)) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            other => other,
        }
    }

    /// Reads the socket once, and appends all that can be decrypted to `plain`.
    pub fn receive(&self, plain: &mut Vec<u8>) -> io::Result<()> {
        RECEIVED.with_borrow_mut(|buffer| {
            let length = self.read(buffer)?;
            self.decrypt(&buffer[..length], plain)
        })
    }

    /// The same, whatever the runtime has heard of the socket. Says whether there was anything. The connection's end is left for
    /// its own task to find.
    pub fn receive_unprompted(&self, plain: &mut Vec<u8>) -> io::Result<bool> {
        RECEIVED.with_borrow_mut(|buffer| {
            match self.with_socket(|socket| (&*SockRef::from(socket)).read(buffer)) {
                Ok(0) => Ok(false),
                Ok(length) => self.decrypt(&buffer[..length], plain).map(|()| true),
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected) =>
                {
                    Ok(false)
                }
                Err(error) => Err(error),
            }
        })
    }

    /// While it is quiet, the runtime hears only of the connection's end, or of very many bytes.
    pub fn set_quiet(&self, is_quiet: bool) {
        let least = if is_quiet { QUIET_BYTES } else { 1 };
        _ = self.with_socket(|socket| Ok(setsockopt(socket, LowWater, &least)?));
    }

    fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut length = 0;
        // A short read has emptied the socket. Saying that it would block spares a second system call.
        let outcome = self.with_socket(|socket| {
            socket.try_io(Interest::READABLE, || {
                length = socket.try_read(buffer)?;
                match length {
                    0 => Err(io::ErrorKind::UnexpectedEof.into()),
                    CHUNK_BYTES => Ok(()),
                    _ => Err(io::ErrorKind::WouldBlock.into()),
                }
            })
        });
        match outcome {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(length),
        }
    }

    /// With nothing `sealed`, it yields what arrived along with the handshake.
    pub fn decrypt(&self, mut sealed: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        let tls = &mut self.state.lock().tls;
        loop {
            let mut reader = tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                plain.extend_from_slice(chunk);
                let length = chunk.len();
                reader.consume(length);
            }
            if sealed.is_empty() {
                return Ok(());
            }
            if tls.read_tls(&mut sealed)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            tls.process_new_packets().map_err(Refusal::from)?;
        }
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        PROCESS_UNSENT_BYTES.fetch_sub(*self.unsent_bytes.get_mut(), Relaxed);
    }
}
