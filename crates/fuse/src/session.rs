//! Serving a connection until its mount ends.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use crate::{
    Connection, Encoded, Errno, Filesystem, Gate, Opcode, Readers, Request, RequestId, Staffing,
    filesystem::dispatch, interrupts::Interrupts,
};

/// What the readers leave to the thread that runs the session.
pub(crate) enum Event {
    /// A request that had been set aside.
    LetThrough(Vec<u8>),
    Interrupt(RequestId),
    Destroy(RequestId),
    Ended(io::Result<()>),
}

pub struct Session {
    connection: Connection,
    filesystem: Arc<dyn Filesystem>,
    readers: Arc<Readers>,
    gate: Arc<Gate>,
    events: (mpsc::Sender<Event>, mpsc::Receiver<Event>),
}

/// What a reader hands its requests to. Each has its own.
pub(crate) struct Server {
    pub connection: Arc<Connection>,
    pub filesystem: Arc<dyn Filesystem>,
    gate: Arc<Gate>,
    events: mpsc::Sender<Event>,
}

impl Session {
    pub fn new(connection: Connection, filesystem: impl Filesystem, staffing: Staffing) -> Session {
        let readers = Arc::new(Readers::new(connection.clone(), staffing));
        let events = mpsc::channel();
        let gate = Arc::new(Gate::new(connection.clone(), events.0.clone()));
        Session { connection, filesystem: Arc::new(filesystem), readers, gate, events }
    }

    pub fn gate(&self) -> Arc<Gate> {
        self.gate.clone()
    }

    pub fn readers(&self) -> Arc<Readers> {
        self.readers.clone()
    }

    /// Requests wait until this is called. It returns once the mount has ended, and the file system has been destroyed.
    pub fn run(self) -> io::Result<()> {
        let Session { connection, filesystem, readers, gate, events: (tell, events) } = self;
        let server = Server {
            connection: Arc::new(connection.clone()),
            filesystem: filesystem.clone(),
            gate,
            events: tell,
        };
        if let Err(error) = readers.start(&server) {
            server.note_end(Err(error));
        }
        let mut interrupts = Interrupts::default();
        let (ended, unmount) = loop {
            let event =
                match interrupts.repeat_due(Instant::now(), |request| connection.repeat_interrupt(request)) {
                    Some(next) => events.recv_timeout(next.saturating_duration_since(Instant::now())).ok(),
                    None => events.recv().ok(),
                };
            match event {
                Some(Event::LetThrough(request)) => server.serve_late(&request),
                Some(Event::Interrupt(request)) => {
                    interrupts.note(request, filesystem.interrupt(request), Instant::now())
                }
                Some(Event::Destroy(request)) => break (Ok(()), Some(request)),
                Some(Event::Ended(ended)) => break (ended, None),
                None => {}
            }
        };
        // A release is answered before its work is begun, and the kernel may have gone straight on to unmount.
        let mut last_requests = readers.requests_in_hand();
        while !last_requests.have_all_arrived() {
            thread::sleep(Duration::from_millis(1));
        }
        filesystem.destroy();
        unmount.inspect(|&request| connection.answer(request, Encoded::empty()));
        readers.end();
        ended
    }
}

impl Server {
    pub fn for_another_thread(&self) -> Server {
        let connection = Arc::new(Connection::clone(&self.connection));
        Server {
            connection,
            filesystem: self.filesystem.clone(),
            gate: self.gate.clone(),
            events: self.events.clone(),
        }
    }

    /// Returns an answer for the reader to send, unless the file system has taken that on.
    pub fn serve(&self, request: &Request) -> Option<Encoded> {
        let must_wait = || request.opcode().is_answered() && !self.filesystem.passes_the_gate(request);
        if self.gate.is_closed() && must_wait() && self.gate.set_aside(request) {
            return None;
        }
        self.serve_now(request)
    }

    fn serve_late(&self, bytes: &[u8]) {
        if let Some(request) = Request::parse(bytes)
            && let Some(answer) = self.serve_now(&request)
        {
            self.connection.answer(request.request_id(), answer);
        }
        self.gate.note_passed_on();
    }

    fn serve_now(&self, request: &Request) -> Option<Encoded> {
        // A panic fails its own request. If it ended the thread, there might be nobody left to read.
        catch_unwind(AssertUnwindSafe(|| self.pass_on(request)))
            .unwrap_or_else(|_| request.opcode().is_answered().then(|| Encoded::error(Errno::EIO)))
    }

    fn pass_on(&self, request: &Request) -> Option<Encoded> {
        let filesystem = &*self.filesystem;
        let dispatch = || dispatch(filesystem, request, &self.connection).err().map(Encoded::error);
        let event = match request.opcode() {
            Opcode::Interrupt => Event::Interrupt(RequestId(request.arguments().next().ok()?)),
            Opcode::Destroy => {
                self.gate.note_end();
                Event::Destroy(request.request_id())
            }
            Opcode::Forget | Opcode::BatchForget => return dispatch().and(None),
            _ => return filesystem.answer_at_once(request).or_else(dispatch),
        };
        _ = self.events.send(event);
        None
    }

    pub fn note_end(&self, ended: io::Result<()>) {
        self.gate.note_end();
        _ = self.events.send(Event::Ended(ended));
    }
}
