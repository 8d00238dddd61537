//! Runs a [`Machine`] on real sockets.
//!
//! A machine has no thread of its own. Whichever thread has an event takes the machine's lock for
//! one *turn*: it hands over the event, polls, and queues the messages that result. It then lets go
//! of the lock, and encodes, encrypts and writes them itself. So a request and its answer cost one
//! read, one write and no hand-off between threads. Only a machine that is busy gets an [`engine`].

mod accept;
mod borrow;
mod connection;
mod dialed;
mod engine;
mod intake;
mod link;
mod panics;
mod processor_time;
mod shared;
mod threads;
mod timer;

use std::{net::TcpListener, sync::Arc};

use rankfs_proto::{
    Now,
    machine::{Effect, Machine},
};

pub use self::borrow::await_here;
use self::shared::Shared;
pub use self::threads::{
    Threads, prepare_caller, run_ahead_of_other_threads, spin_as_a_server, spin_before_sleeping,
    start_threads_for_jobs, start_threads_for_replay,
};
use crate::{Credential, Refusal, clock};

/// Dropping it stops the machine.
pub struct Driver<M: Machine + Send + 'static> {
    shared: Arc<Shared<M>>,
}

impl<M: Machine + Send + 'static> Driver<M> {
    /// Call it inside a tokio runtime. The listener comes from [`listen`](crate::listen).
    pub fn start(machine: M, credential: Credential, listener: Option<TcpListener>) -> Driver<M> {
        Driver::start_on(Threads::current(), machine, credential, listener)
    }

    /// For a machine that needs more than one core for its connections.
    pub fn start_on(
        threads: Threads,
        machine: M,
        credential: Credential,
        listener: Option<TcpListener>,
    ) -> Driver<M> {
        let shared = Arc::new(Shared::new(machine, credential, threads));
        engine::start(&shared);
        shared.turn(|_, _| ());
        shared.spawn_until_stopped(timer::run(shared.clone()));
        if let Some(listener) = listener {
            // By the first client, the process may be at its limit on threads.
            threads::for_handshake();
            shared.spawn_until_stopped(accept::run(shared.clone(), listener));
        }
        Driver { shared }
    }

    /// Runs `act` on the machine, then polls it and performs the effects. Any thread may call it,
    /// but not from inside the machine.
    pub fn with<R>(&self, act: impl FnOnce(&mut M, Now, &mut Vec<Effect<M::Done>>) -> R) -> R {
        self.shared.turn(|core, now| act(&mut core.machine, now, &mut core.effects))
    }

    /// Like [`with`](Driver::with), for what has no effects and sets no timer, such as a cache hit.
    pub fn read<R>(&self, look: impl FnOnce(&mut M, Now) -> R) -> R {
        let mut core = self.shared.lock();
        look(&mut core.machine, clock::now())
    }

    /// The last dialed address that would not talk to us, and why. The machine sees only `Closed`.
    pub fn last_refusal(&self) -> Option<(String, Refusal)> {
        self.shared.last_refusal.lock().clone()
    }

    /// Ends the listener, the timer and the jobs, and closes every connection. What the machine has
    /// sent still goes out.
    pub fn stop(&self) {
        self.shared.stop();
    }
}

impl<M: Machine + Send + 'static> Drop for Driver<M> {
    fn drop(&mut self) {
        self.stop();
    }
}
