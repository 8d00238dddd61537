//! Serving a connection until its mount ends.
//!
//! Nothing here catches a panic. The program must end on one, since a reader that had died would leave its request unanswered.

use std::{
    io,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use crate::{
    Connection, Encoded, Filesystem, Gate, Opcode, Readers, Request, RequestId, Staffing,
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

/// A session that has all its threads, and reads nothing yet.
pub struct Standby(Arc<Readers>);

impl Standby {
    pub fn begin(self) {
        self.0.begin();
    }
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
        let server = self.server();
        if let Err(error) = self.readers.start(&server) {
            server.note_end(Err(error));
        }
        self.readers.begin();
        self.serve(server)
    }

    /// The same on a thread of its own, in two steps of which the second cannot fail. `on_end` gets the outcome.
    pub fn stand_by(
        self,
        name: &str,
        on_end: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<Standby> {
        let (server, readers) = (self.server(), self.readers());
        readers.start(&server)?;
        thread::Builder::new().name(name.into()).spawn(move || on_end(self.serve(server)))?;
        Ok(Standby(readers))
    }

    fn server(&self) -> Server {
        Server {
            connection: Arc::new(self.connection.clone()),
            filesystem: self.filesystem.clone(),
            gate: self.gate.clone(),
            events: self.events.0.clone(),
        }
    }

    fn serve(self, server: Server) -> io::Result<()> {
        let Session { connection, filesystem, readers, gate: _, events: (_, events) } = self;
        readers.await_beginning();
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
        self.pass_on(request)
    }

    fn serve_late(&self, bytes: &[u8]) {
        if let Some(request) = Request::parse(bytes)
            && let Some(answer) = self.pass_on(&request)
        {
            self.connection.answer(request.request_id(), answer);
        }
        self.gate.note_passed_on();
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
