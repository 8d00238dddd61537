//! A connection as the machine's turns see it: a queue that exists before the socket does.

use std::{
    io, mem,
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicBool, AtomicUsize,
            Ordering::{Acquire, Relaxed},
        },
    },
};

use rankfs_proto::{
    Message,
    machine::{Conn, Reader, Reading},
    prefetch::{prefetch, prefetch_at, prefetch_shared},
};
use rankfs_store::locks::Mutex;
use tokio::sync::Notify;

use super::{intake::Intake, panics::AbortOnPanic, threads::IoThread};
use crate::{clock, transport::wire::Wire};

/// Messages wait as such only for a handshake or for a thread. Then the wire's bounds take over.
const MAX_QUEUED: usize = 1 << 18;

/// The thread that reads a connection, if it is one of our own.
pub type Home = Option<&'static IoThread>;

pub struct Link {
    /// It joins two daemons.
    pub urgent: bool,
    pub is_from_client: bool,
    /// Tells the connection's task of unsent bytes or of an ending.
    pub changed: Notify,
    /// Messages that have been read from it, and that the machine has not handled.
    pub undelivered: AtomicUsize,
    /// Shared with the other connections of a limited credential.
    pub intake: Option<Arc<Intake>>,
    /// Some thread has [borrowed](super::borrow) it.
    pub is_borrowed: AtomicBool,
    /// A borrower may read only while the connection's task waits for bytes, and has left this here.
    pub lent: Mutex<Option<Lent>>,
    crowded: AtomicBool,
    reader: OnceLock<Arc<dyn Reader>>,
    wire: OnceLock<Wire>,
    queue: Mutex<Queue>,
}

pub struct Lent {
    pub conn: Conn,
    /// The start of a frame, decrypted.
    pub plain: Vec<u8>,
}

#[derive(Default)]
struct Queue {
    /// While there are any, some thread is on its way to flush them. They are on the heap, where the memory that
    /// was freed last is still in the cache, as an idle connection's is not.
    messages: Vec<Message>,
    home: Home,
    closed: bool,
    failure: Option<io::Error>,
    overflowed: bool,
}

impl Link {
    pub fn new(urgent: bool, is_from_client: bool, intake: Option<Arc<Intake>>) -> Arc<Link> {
        Arc::new(Link {
            urgent,
            is_from_client,
            intake,
            changed: Notify::new(),
            undelivered: AtomicUsize::new(0),
            is_borrowed: AtomicBool::new(false),
            lent: Mutex::default(),
            crowded: AtomicBool::new(false),
            reader: OnceLock::new(),
            wire: OnceLock::new(),
            queue: Mutex::default(),
        })
    }

    /// Sends what was waiting for the handshake.
    pub fn open(&self, wire: Wire) {
        self.wire.get_or_init(|| wire);
        self.flush();
    }

    /// None until it is open.
    pub fn wire(&self) -> Option<&Wire> {
        self.wire.get()
    }

    /// For its task, on the thread that will read it from now on.
    pub fn settle(&self) -> &Wire {
        self.queue.lock().home = IoThread::current();
        self.wire.get().expect("it is open")
    }

    /// Whether more messages are likely to follow the next, so that they had better share a write.
    pub fn is_crowded(&self) -> bool {
        self.crowded.load(Relaxed)
    }

    pub fn set_crowded(&self, crowded: bool) {
        self.crowded.store(crowded, Relaxed);
    }

    /// Returns its home, if the caller must have it flushed.
    pub fn push(&self, message: Message) -> Option<Home> {
        let mut queue = self.queue.lock();
        if queue.overflowed || queue.messages.len() >= MAX_QUEUED {
            queue.overflowed = true;
            drop(queue);
            self.fail(io::Error::other("too many messages are waiting to be sent"));
            return None;
        }
        // Most go alone, and the least that a vector would reserve is four.
        let room = usize::from(queue.messages.is_empty());
        queue.messages.reserve_exact(room);
        queue.messages.push(message);
        (queue.messages.len() == 1).then_some(queue.home)
    }

    /// A system call takes long enough for all this to arrive meanwhile.
    pub fn prefetch(self: &Arc<Self>) {
        prefetch_shared(self);
        self.reader.get().into_iter().for_each(prefetch_shared);
    }

    /// Only what a turn touches. The rest had better stay with the thread that reads and writes.
    pub fn prefetch_queue(self: &Arc<Self>) {
        prefetch_at(Arc::as_ptr(self).addr() - size_of::<[usize; 2]>(), 1);
        prefetch(&self.queue);
        prefetch(&self.undelivered);
    }

    pub fn delegate(&self, reader: Arc<dyn Reader>) {
        self.reader.get_or_init(|| reader);
    }

    /// Says whether the connection's reader has dealt with the message. The caller must then have the link flushed.
    pub fn offer_to_reader(&self, message: &Message) -> bool {
        let Some(reader) = self.reader.get().filter(|_| self.undelivered.load(Acquire) == 0) else {
            return false;
        };
        let _abort_on_panic = AbortOnPanic::arm();
        // While this is held, the machine's messages cannot overtake the reader's.
        let mut queue = self.queue.lock();
        if queue.closed || queue.overflowed {
            return false;
        }
        let mut reading = reader.clone().read(clock::now(), message);
        loop {
            match reading {
                Reading::Next(step) => reading = step(),
                Reading::Declined => return false,
                Reading::Done(answer) if queue.messages.is_empty() => {
                    queue.messages = answer;
                    return true;
                }
                Reading::Done(answer) => {
                    queue.messages.extend(answer);
                    return true;
                }
            }
        }
    }

    pub fn flush(&self) {
        let Some(wire) = self.wire.get() else { return };
        match wire.send(|| mem::take(&mut self.queue.lock().messages)) {
            Ok(()) if wire.has_unsent() => self.changed.notify_one(),
            Ok(()) => {}
            Err(error) => self.fail(error),
        }
    }

    pub fn close(&self) {
        self.queue.lock().closed = true;
        self.changed.notify_one();
    }

    pub fn fail(&self, error: io::Error) {
        self.queue.lock().failure.get_or_insert(error);
        self.changed.notify_one();
    }

    /// Whether the machine has closed it, or the error that has broken it.
    pub fn is_closed(&self) -> io::Result<bool> {
        let mut queue = self.queue.lock();
        queue.failure.take().map_or(Ok(queue.closed), Err)
    }

    /// Returns once there is no point in finishing the handshake.
    pub async fn abandoned(&self) -> io::Error {
        loop {
            match self.is_closed() {
                Err(error) => return error,
                Ok(true) if self.queue.lock().messages.is_empty() => {
                    return io::ErrorKind::Interrupted.into();
                }
                Ok(_) => self.changed.notified().await,
            }
        }
    }
}
