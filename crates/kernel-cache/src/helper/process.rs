//! The helper's own threads.
//!
//! Each errand has one, so that an errand which waits for its file's rank or lock holds up no other. Some are kept in reserve, for when
//! the node can start no more.

use std::{
    ffi::CString,
    io::{self, Read, Write},
    os::{fd::AsFd, unix::net::UnixStream},
    path::Path,
    sync::{Arc, mpsc},
    thread,
};

use bytes::BytesMut;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::{
    errand::{Briefing, Class, Done, Errand, Outcome, frame, unframe},
    queue::Serial,
    routes::Routes,
    watchdog,
};

const RESERVE: usize = 8;
const MOST_IDLE: usize = 2 * RESERVE;

struct Workers {
    routes: Routes,
    answers: Mutex<UnixStream>,
    threads: Mutex<Threads>,
}

type Worker = mpsc::Sender<(Serial, Errand)>;

#[derive(Default)]
struct Threads {
    idle: Vec<Worker>,
    busy: usize,
}

impl Threads {
    fn take(&mut self, class: Class) -> Option<Worker> {
        // A helper that never had its whole reserve must still get on.
        let may_take = self.idle.len() > threads_to_leave(class) || self.busy == 0;
        may_take.then(|| self.idle.pop())?.inspect(|_| self.busy += 1)
    }
}

/// How many idle threads an errand must leave to those that may be needed to end its wait.
fn threads_to_leave(class: Class) -> usize {
    match class {
        Class::Looking => 0,
        Class::Locking | Class::Walking => 2,
        Class::Transferring => 4,
        Class::Evicting => 6,
    }
}

/// All that the helper process does. It returns when the mount has ended.
pub fn run_helper(mount_point: &Path) -> io::Result<()> {
    let (mut socket, mut received) =
        (UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?), BytesMut::new());
    let Some(briefing) = receive::<Briefing>(&mut socket, &mut received)? else { return Ok(()) };
    watchdog::start(&briefing.device);
    let workers = Arc::new(Workers {
        routes: Routes::new(mount_point, briefing),
        answers: socket.try_clone()?.into(),
        threads: Mutex::default(),
    });
    workers.fill_reserve();
    if workers.threads.lock().idle.is_empty() {
        // The mount starts another helper, which may find more room.
        return Ok(());
    }
    // No errand has this number.
    workers.answer(0, Outcome::Done(Done::Nothing));
    while let Some((serial, errand)) = receive::<(Serial, Errand)>(&mut socket, &mut received)? {
        let worker = workers.threads.lock().take(errand.class());
        if worker.is_none_or(|worker| worker.send((serial, errand)).is_err()) {
            workers.answer(serial, Outcome::Shortage);
        }
        workers.fill_reserve();
    }
    Ok(())
}

/// None once the mount has ended.
fn receive<T: DeserializeOwned>(socket: &mut UnixStream, received: &mut BytesMut) -> io::Result<Option<T>> {
    let mut bytes = [0; 4096];
    loop {
        if let Some(message) = unframe(received)? {
            return Ok(Some(message));
        }
        match socket.read(&mut bytes) {
            Ok(0) => return Ok(None),
            // It has left answers unread.
            Err(error) if error.kind() == io::ErrorKind::ConnectionReset => return Ok(None),
            count => received.extend_from_slice(&bytes[..count?]),
        }
    }
}

impl Workers {
    fn fill_reserve(self: &Arc<Self>) {
        while self.threads.lock().idle.len() < RESERVE {
            let ((worker, given), workers) = (mpsc::channel(), self.clone());
            let own = worker.clone();
            if thread::Builder::new().spawn(move || workers.work(own, given)).is_err() {
                return;
            }
            self.threads.lock().idle.push(worker);
        }
    }

    fn work(&self, own: Worker, given: mpsc::Receiver<(Serial, Errand)>) {
        for (serial, errand) in given {
            _ = rustix::thread::set_name(&CString::new(errand.thread_name()).expect("it has no zero"));
            let outcome = self.routes.carry_out(&errand);
            // A rename may have given this thread a mount namespace of its own.
            let is_fit = !matches!(errand, Errand::Rename { .. });
            let mut threads = self.threads.lock();
            let stays = is_fit && threads.idle.len() < MOST_IDLE;
            threads.idle.extend(stays.then(|| own.clone()));
            threads.busy -= 1;
            drop(threads);
            self.answer(serial, outcome);
            if !stays {
                return;
            }
        }
    }

    fn answer(&self, serial: Serial, outcome: Outcome) {
        _ = self.answers.lock().write_all(&frame(&(serial, outcome)));
    }
}
