//! Setting requests aside, so that another process can take the connection over.
//!
//! A request that has been read stays open in the kernel, and whoever has the same opening of the device can answer it. So those that
//! have not been begun are kept as bytes. Not every kernel could be asked to send them again.

use std::{
    mem,
    sync::{
        atomic::{
            AtomicBool, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
        mpsc,
    },
};

use parking_lot::Mutex;

use crate::{Connection, Opcode, Request, session::Event};

pub struct Gate {
    connection: Connection,
    /// It changes only under the lock of `aside`.
    is_closed: AtomicBool,
    aside: Mutex<Vec<Vec<u8>>>,
    /// Those that have been let through, and that the session's thread has yet to pass on.
    on_their_way: AtomicUsize,
    has_seen_the_end: AtomicBool,
    events: mpsc::Sender<Event>,
}

impl Gate {
    pub(crate) fn new(connection: Connection, events: mpsc::Sender<Event>) -> Gate {
        let (is_closed, aside, on_their_way, has_seen_the_end) = Default::default();
        Gate { connection, is_closed, aside, on_their_way, has_seen_the_end, events }
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    /// From now on requests are set aside, unless the file system [lets them pass](crate::Filesystem::passes_the_gate).
    pub fn close(&self) {
        let _aside = self.aside.lock();
        self.is_closed.store(true, SeqCst);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// Undoes all else, and has the requests served that were set aside.
    pub fn open(&self) {
        let mut aside = self.aside.lock();
        self.is_closed.store(false, SeqCst);
        mem::take(&mut *aside).into_iter().for_each(|request| self.send_on(request));
        self.resume_reading();
    }

    /// The gate stays closed. Their callers may hold locks in the kernel that something else waits for.
    /// A wait for a file lock holds none, and so stays aside, as does the unmount.
    pub fn let_through(&self) {
        let stays = |it: Request| matches!(it.opcode(), Opcode::Setlkw | Opcode::Destroy);
        let mut aside = self.aside.lock();
        aside.extract_if(.., |it| !Request::parse(it).is_some_and(stays)).for_each(|it| self.send_on(it));
    }

    /// For a request whose work has been undone, and whose reply has been withheld. It is served again from its start.
    pub fn put_back(&self, request: Vec<u8>) {
        self.repeat_interrupt(&request);
        let mut aside = self.aside.lock();
        if self.is_closed() { aside.push(request) } else { self.send_on(request) }
    }

    /// Leaves all further requests in the kernel. The readers may still have some [in hand](crate::Readers::requests_in_hand).
    pub fn stop_reading(&self) {
        self.connection.set_reading(false);
    }

    pub fn resume_reading(&self) {
        self.connection.set_reading(true);
    }

    /// Whether the file system has returned from all that were let through, and the mount is not ending.
    pub fn is_still(&self) -> bool {
        self.on_their_way.load(SeqCst) == 0 && !self.has_seen_the_end.load(SeqCst)
    }

    /// They stay here too, in case the other process fails.
    pub fn requests_aside(&self) -> Vec<Vec<u8>> {
        self.aside.lock().clone()
    }

    /// For the process that has taken over, before its session runs.
    pub fn inherit(&self, requests: Vec<Vec<u8>>) {
        for request in requests {
            self.repeat_interrupt(&request);
            self.send_on(request);
        }
    }

    /// False if the gate has been opened meanwhile.
    pub(crate) fn set_aside(&self, request: &Request) -> bool {
        let mut aside = self.aside.lock();
        self.is_closed().then(|| aside.push(request.to_bytes())).is_some()
    }

    pub(crate) fn note_passed_on(&self) {
        self.on_their_way.fetch_sub(1, SeqCst);
    }

    pub(crate) fn note_end(&self) {
        self.has_seen_the_end.store(true, SeqCst);
    }

    /// Whoever had the request may have taken its interrupt. If there has been none, the kernel refuses this.
    fn repeat_interrupt(&self, request: &[u8]) {
        Request::parse(request).inspect(|it| _ = self.connection.repeat_interrupt(it.request_id()));
    }

    fn send_on(&self, request: Vec<u8>) {
        self.on_their_way.fetch_add(1, SeqCst);
        _ = self.events.send(Event::LetThrough(request));
    }
}
