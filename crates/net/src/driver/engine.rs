//! A thread that runs the machine while it is busy.
//!
//! A lightly loaded machine is best run by whichever thread has the event, which spares two hand-offs. Under
//! load that drags its code and data from core to core, and polls it once per message. So when its lock is
//! held half the time, one thread takes it over and works in batches, until it next runs dry.
//!
//! Below that, clients' messages are still *gathered*: a thread first reads all its sockets that are ready, and then takes one
//! turn for them all. That waits for nothing, and batches grow by themselves just when cores are short.

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    thread::{self, Thread},
    time::Duration,
};

use rankfs_proto::{Instant, machine::Machine};
use rankfs_store::locks::Mutex;

use super::{
    shared::{Arrival, Shared},
    threads,
};
use crate::{Spinner, clock};

const WINDOW: Duration = Duration::from_millis(2);
const DRY_AFTER: Duration = Duration::from_micros(100);
/// More than a rank works off in a turn. A backlog then builds up in its queue, which is fair, and not in this one,
/// where whoever sends most is served most.
const MESSAGES_PER_TURN: usize = 512;
/// With no backlog, turns are short. An early reply leaves a turn or two after its change, once a witness has answered.
/// If one turn took every client's request, they would all wait together, and then the engine would wait for them all.
const MESSAGES_PER_SHORT_TURN: usize = 32;

pub struct Engine<T> {
    running: AtomicBool,
    waiting: AtomicUsize,
    inbox: Mutex<Inbox<T>>,
    thread: OnceLock<Thread>,
    spinner: Spinner,
}

struct Inbox<T> {
    urgent: VecDeque<Arrival<T>>,
    ordinary: VecDeque<Arrival<T>>,
    /// Some thread will come for the ordinary ones, though the engine is at rest.
    is_owed_a_turn: bool,
}

/// When whoever has gathered an arrival must take a turn.
pub enum TurnDue {
    Now,
    AfterOtherSockets,
}

/// How much of the time the machine is at work.
#[derive(Default)]
pub struct Gauge {
    since: Instant,
    busy: Duration,
}

impl Gauge {
    /// Notes a turn that has just ended, and says whether the machine is busy.
    pub fn is_busy_after(&mut self, began: Instant, now: Instant) -> bool {
        self.busy += now - began;
        let window = now - self.since;
        window >= WINDOW
            && std::mem::replace(self, Gauge { since: now, busy: Duration::ZERO }).busy >= window / 2
    }
}

impl<T> Engine<T> {
    pub fn new() -> Engine<T> {
        let inbox =
            Mutex::new(Inbox { urgent: VecDeque::new(), ordinary: VecDeque::new(), is_owed_a_turn: false });
        Engine {
            running: AtomicBool::new(false),
            waiting: AtomicUsize::new(0),
            inbox,
            thread: OnceLock::new(),
            spinner: Spinner::new(DRY_AFTER),
        }
    }

    pub fn is_running(&self) -> bool {
        self.running.load(Ordering::Acquire)
    }

    pub fn wake(&self) {
        if !self.running.swap(true, Ordering::AcqRel) {
            self.thread.get().inspect(|thread| thread.unpark());
        }
    }

    /// Gives the arrival back if the engine is at rest, and so has dealt with all earlier ones.
    pub fn offer_urgent(&self, arrival: Arrival<T>) -> Option<Arrival<T>> {
        if !self.is_running() {
            return Some(arrival);
        }
        let mut inbox = self.inbox.lock();
        if !self.is_running() {
            return Some(arrival);
        }
        inbox.urgent.push_back(arrival);
        self.waiting.fetch_add(1, Ordering::Release);
        None
    }

    /// Queues an ordinary arrival. None if the engine or another thread will see to it.
    pub fn gather(&self, arrival: Arrival<T>) -> Option<TurnDue> {
        let mut inbox = self.inbox.lock();
        let is_plenty = inbox.ordinary.len() + arrival.messages() >= MESSAGES_PER_SHORT_TURN;
        inbox.ordinary.push_back(arrival);
        self.waiting.fetch_add(1, Ordering::Release);
        if self.is_running() {
            None
        } else if is_plenty {
            Some(TurnDue::Now)
        } else {
            (!std::mem::replace(&mut inbox.is_owed_a_turn, true)).then_some(TurnDue::AfterOtherSockets)
        }
    }

    /// The caller holds the machine's lock, which keeps the arrivals in order. If the engine runs they are left to that,
    /// since it may have earlier ones in hand.
    pub fn take_gathered(&self) -> Vec<Arrival<T>> {
        let mut inbox = self.inbox.lock();
        inbox.is_owed_a_turn = false;
        if self.is_running() {
            return Vec::new();
        }
        self.waiting.fetch_sub(inbox.ordinary.len(), Ordering::Release);
        inbox.ordinary.drain(..).collect()
    }

    /// False if nothing came for a while and the machine has no work left over, in which case it is now at rest.
    fn next_batch(&self, batch: &mut Vec<Arrival<T>>, has_work: bool) -> bool {
        let waiting = || (self.waiting.load(Ordering::Acquire) > 0).then_some(());
        // It does not yield between polls: that could keep every client waiting for a whole time slice.
        if !has_work {
            waiting().or_else(|| self.spinner.spin_with(|_| std::hint::spin_loop(), waiting));
        }
        let inbox = &mut *self.inbox.lock();
        let queued: usize = inbox.ordinary.iter().take(MESSAGES_PER_TURN).map(Arrival::messages).sum();
        let has_backlog = has_work || queued >= MESSAGES_PER_TURN;
        let ordinary = if has_backlog { MESSAGES_PER_TURN } else { MESSAGES_PER_SHORT_TURN };
        // Each kind has its own allowance, so that neither can starve the other.
        for (queue, allowance) in [(&mut inbox.urgent, MESSAGES_PER_TURN), (&mut inbox.ordinary, ordinary)] {
            let mut messages = 0;
            while messages < allowance
                && let Some(arrival) = queue.pop_front()
            {
                messages += arrival.messages();
                batch.push(arrival);
            }
        }
        self.waiting.fetch_sub(batch.len(), Ordering::Release);
        batch.extend(has_work.then_some(Arrival::Alarm));
        if batch.is_empty() {
            self.running.store(false, Ordering::Release);
        }
        !batch.is_empty()
    }
}

pub fn start<M: Machine + Send + 'static>(shared: &Arc<Shared<M>>) {
    let Some(engine) = &shared.engine else { return };
    let thread = thread::Builder::new().name("engine".into()).spawn({
        let shared = shared.clone();
        move || run(&shared)
    });
    engine.thread.get_or_init(|| thread.expect("a thread can be started").thread().clone());
}

fn run<M: Machine + Send + 'static>(shared: &Arc<Shared<M>>) {
    let (Some(engine), mut batch) = (&shared.engine, Vec::new()) else { return };
    threads::set_niceness(threads::URGENT_NICENESS);
    while !shared.is_stopped() {
        if !engine.is_running() {
            thread::park();
            continue;
        }
        // To leave the alarm to the timer would cost two hand-offs between one turn and the next.
        let now = clock::instant();
        if engine.next_batch(&mut batch, shared.take_alarm_due_by(now) <= now) {
            shared.turn(|core, now| core.take_in_all(now, &mut batch));
        }
    }
}
