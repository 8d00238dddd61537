//! The contract between a state machine and its driver: events and time in, effects out.
//! The daemons and the simulator drive the same machines through it.

use std::{future::Future, pin::Pin, sync::Arc};

use crate::{Identity, Instant, Message, Now, Role};

/// The driver numbers the connections that it accepts, and a machine those that it dials.
/// Neither reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Conn {
    Accepted(u64),
    Dialed(u64),
}

/// A procedure that awaits nothing but the object store, so the simulator can run it too.
pub struct Job<T> {
    pub future: Pin<Box<dyn Future<Output = T> + Send>>,
    /// It computes for long stretches, and must not share a thread with sockets.
    pub heavy: bool,
    /// A rank serves nobody until this heavy job is done, so it gives way to nothing.
    pub is_pressing: bool,
}

impl<T: 'static> Job<T> {
    pub fn light(future: impl Future<Output = T> + Send + 'static) -> Job<T> {
        Job { future: Box::pin(future), heavy: false, is_pressing: false }
    }

    pub fn heavy(future: impl Future<Output = T> + Send + 'static) -> Job<T> {
        Job { future: Box::pin(future), heavy: true, is_pressing: false }
    }

    pub fn map<U>(self, wrap: impl FnOnce(T) -> U + Send + 'static) -> Job<U> {
        let future = self.future;
        Job {
            future: Box::pin(async move { wrap(future.await) }),
            heavy: self.heavy,
            is_pressing: self.is_pressing,
        }
    }
}

#[allow(
    clippy::large_enum_variant,
    reason = "most events are messages, and a box would cost each an allocation"
)]
pub enum Event<T> {
    Accepted {
        conn: Conn,
        peer: Identity,
    },
    Message {
        conn: Conn,
        message: Message,
    },
    /// The connection broke, or could not be made. Not sent for one that the machine closed, though
    /// events that were already queued for that may still arrive.
    Closed {
        conn: Conn,
    },
    Done(T),
}

#[allow(
    clippy::large_enum_variant,
    reason = "most effects are messages, and a box would cost each an allocation"
)]
pub enum Effect<T> {
    /// Messages may be sent at once, and wait for the handshake. The far end must have `role`.
    Dial {
        conn: Conn,
        address: String,
        role: Role,
    },
    /// Delivered in order, or the connection breaks. Ignored if it already has.
    Send {
        conn: Conn,
        message: Message,
    },
    /// What was sent before still goes out.
    Close {
        conn: Conn,
    },
    Run(Job<T>),
    /// Lets a reader see the connection's messages first. A connection gets one at most, and a driver may ignore it.
    Delegate {
        conn: Conn,
        reader: Arc<dyn Reader>,
    },
}

impl<T: 'static> Effect<T> {
    /// For a machine that runs another inside it.
    pub fn map<U>(self, wrap: impl FnOnce(T) -> U + Send + 'static) -> Effect<U> {
        match self {
            Effect::Dial { conn, address, role } => Effect::Dial { conn, address, role },
            Effect::Send { conn, message } => Effect::Send { conn, message },
            Effect::Close { conn } => Effect::Close { conn },
            Effect::Run(job) => Effect::Run(job.map(wrap)),
            Effect::Delegate { conn, reader } => Effect::Delegate { conn, reader },
        }
    }
}

/// The driver reads the clock for a call only after the event has arrived, because leases are checked
/// against it.
pub trait Machine {
    /// What its jobs return.
    type Done: Send + 'static;

    fn handle(&mut self, now: Now, event: Event<Self::Done>, out: &mut Vec<Effect<Self::Done>>);

    /// Called at the start, after each batch of events, and when the time that it last returned has
    /// come. Timers fire here, and work gathered from a batch is submitted.
    fn poll(&mut self, now: Now, out: &mut Vec<Effect<Self::Done>>) -> Instant;

    /// Whether it knows this credential to be revoked. It judges the peers that it accepts itself, but only the driver
    /// sees who answers at an address that it dials.
    fn knows_revoked(&self, _credential: &str) -> bool {
        false
    }

    /// These messages will be handled next, so it may [prefetch](crate::prefetch) what they need. A driver need not call it.
    fn prefetch(&self, _messages: &[(Conn, &Message)]) {}

    /// How long the last batch of events and its poll took, which a machine cannot see for itself.
    fn note_turn(&mut self, _took: std::time::Duration) {}

    /// How much time the whole process has used since the last such note, divided by its cores.
    fn note_processor_time(&mut self, _used: std::time::Duration) {}
}

/// A second machine, which deals with some of one connection's messages while the first runs on another thread.
///
/// The driver shows it a message only when the machine has handled all earlier ones. From then until the last step, whatever
/// the machine sends on that connection waits behind the reader's answer.
pub trait Reader: Send + Sync {
    fn read(self: Arc<Self>, now: Now, message: &Message) -> Reading;
}

pub enum Reading {
    /// The message is for the machine after all.
    Declined,
    /// With what is to be sent.
    Done(Vec<Message>),
    /// The machine may act between two steps. They are apart so that the simulator can have it do so.
    Next(Box<dyn FnOnce() -> Reading>),
}

impl Reading {
    pub fn next(step: impl FnOnce() -> Reading + 'static) -> Reading {
        Reading::Next(Box::new(step))
    }
}
