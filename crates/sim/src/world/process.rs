//! Runs one machine and its jobs, and hides which kind of machine it is.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use rankfs_proto::{
    Identity, Instant, Message, Now, Role,
    machine::{Conn, Effect, Event, Machine},
};
use rankfs_store::Store;

use super::{
    readers::Readers,
    store::{SimStore, Wakeup},
};
use crate::dice::Dice;

pub enum Input {
    Accepted(Conn, Identity),
    Message(Conn, Box<Message>),
    Closed(Conn),
    Store(Wakeup),
}

pub enum Output {
    Dial(Conn, String, Role),
    Send(Conn, Box<Message>),
    Close(Conn),
}

pub trait Process: Any {
    fn handle(&mut self, now: Now, input: Input);

    /// Ends a batch: polls the machine and its jobs until both are at rest.
    fn poll(&mut self, now: Now, out: &mut Vec<Output>) -> Instant;

    fn note_turn(&mut self, took: Duration);
}

pub struct Host<M: Machine> {
    pub machine: M,
    pub effects: Vec<Effect<M::Done>>,
    jobs: FuturesUnordered<BoxFuture<'static, M::Done>>,
    readers: Readers<M::Done>,
    woken: Arc<Flag>,
    /// Lets a heavy job take time.
    timer: SimStore,
    dice: Dice,
    slowest_job: Duration,
}

#[derive(Default)]
struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl<M: Machine> Host<M> {
    pub fn new(machine: M, timer: SimStore, dice: Dice, slowest_job: Duration) -> Host<M> {
        let (effects, jobs, woken) = Default::default();
        Host { machine, effects, jobs, readers: Readers::new(dice.clone()), woken, timer, dice, slowest_job }
    }

    fn perform(&mut self, out: &mut Vec<Output>) {
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Dial { conn, address, role } => {
                    self.readers.send(conn, Output::Dial(conn, address, role))
                }
                Effect::Send { conn, message } => {
                    self.readers.send(conn, Output::Send(conn, Box::new(message)))
                }
                Effect::Close { conn } => self.readers.send(conn, Output::Close(conn)),
                Effect::Delegate { conn, reader } => self.readers.delegate(conn, reader),
                Effect::Run(job) => {
                    self.woken.0.store(true, Ordering::Relaxed);
                    if job.heavy {
                        let work = self.timer.pause(self.dice.evenly(Duration::ZERO, self.slowest_job));
                        self.jobs.push(Box::pin(async move {
                            work.await;
                            job.future.await
                        }));
                    } else {
                        self.jobs.push(job.future);
                    }
                }
            }
        }
        out.append(&mut self.readers.outputs);
    }

    /// Whether any job finished.
    fn run_jobs(&mut self, now: Now) -> bool {
        let mut finished = false;
        while self.woken.0.swap(false, Ordering::Relaxed) {
            let waker = Waker::from(self.woken.clone());
            while let Poll::Ready(Some(done)) = self.jobs.poll_next_unpin(&mut Context::from_waker(&waker)) {
                self.machine.handle(now, Event::Done(done), &mut self.effects);
                finished = true;
            }
        }
        finished
    }
}

impl<M: Machine + 'static> Process for Host<M> {
    fn handle(&mut self, now: Now, input: Input) {
        let event = match input {
            Input::Accepted(conn, peer) => Event::Accepted { conn, peer },
            Input::Message(conn, message) => Event::Message { conn, message: *message },
            Input::Closed(conn) => Event::Closed { conn },
            Input::Store(wakeup) => {
                wakeup();
                self.woken.0.store(true, Ordering::Relaxed);
                self.run_jobs(now);
                return;
            }
        };
        if let Some(event) = self.readers.offer(now, event) {
            self.machine.handle(now, event, &mut self.effects);
        }
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Output>) -> Instant {
        for event in self.readers.resume(now.instant) {
            self.machine.handle(now, event, &mut self.effects);
        }
        loop {
            let next = self.machine.poll(now, &mut self.effects);
            self.perform(out);
            if !self.run_jobs(now) {
                return next.min(self.readers.next_due());
            }
        }
    }

    fn note_turn(&mut self, took: Duration) {
        self.machine.note_turn(took);
    }
}
