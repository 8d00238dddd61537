//! The machine behind its lock, and the turn that threads take on it.

use std::{
    panic::AssertUnwindSafe,
    sync::{
        Arc,
        atomic::{
            AtomicU64,
            Ordering::{Release, SeqCst},
        },
    },
};

use futures::FutureExt;
use rankfs_proto::{
    Identity, Instant, Message, Now, Role,
    machine::{Conn, Effect, Event, Job, Machine},
    prefetch::{prefetch, touch_each},
    witness::ToWitness,
};
use rankfs_store::locks::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::{
    runtime::Handle,
    sync::{Notify, OwnedSemaphorePermit},
    task::yield_now,
};
use tokio_util::sync::CancellationToken;

use super::{
    borrow::{self, Used},
    connection,
    dialed::Dialed,
    engine::{Engine, Gauge, TurnDue},
    link::{Home, Link},
    panics::{AbortOnPanic, abort},
    processor_time::ProcessorTime,
    threads::{self, FlushBatch, Threads},
};
use crate::{Credential, Refusal, clock, transport::handshake::is_daemon};

/// A turn writes to this many connections itself, and leaves the rest to their own threads.
const FLUSH_LOT: usize = 16;
/// Tens of microseconds. A turn takes about one, and a thread that sleeps for the lock loses about thirty.
const LOCK_SPINS: u32 = 1000;

pub struct Shared<M: Machine> {
    core: Mutex<Core<M>>,
    turnstile: Mutex<()>,
    pub engine: Option<Engine<M::Done>>,
    pub credential: Credential,
    /// For all that is not urgent.
    pub threads: Threads,
    /// When the timer will next poll. It may be earlier than the machine needs.
    alarm: AtomicU64,
    /// Tells the timer that it has moved closer.
    pub alarm_moved: Notify,
    pub last_refusal: Mutex<Option<(String, Refusal)>>,
    stopped: CancellationToken,
}

pub struct Core<M: Machine> {
    pub machine: M,
    pub effects: Vec<Effect<M::Done>>,
    /// The connections that the machine believes to be open.
    links: FxHashMap<Conn, Arc<Link>>,
    dialed: Dialed,
    gauge: Gauge,
    /// None on a borrowed runtime, whose turns are not timed.
    processor_time: Option<ProcessorTime>,
    stopped: bool,
}

/// What a turn leaves to be done once the lock is free.
enum Deferred<T> {
    Flush(Arc<Link>, Home),
    /// For the answer that an early reply waits for.
    Listen(Arc<Link>, Home),
    Dial {
        conn: Conn,
        link: Arc<Link>,
        address: String,
        role: Role,
    },
    Run(Job<T>),
}

type DeferredWork<T> = SmallVec<[Deferred<T>; 2]>;
/// They stay where they were decoded, however many queues they pass.
pub type Messages = Vec<Message>;

/// What connections and jobs bring to the machine.
pub enum Arrival<T> {
    Accepted(Conn, Arc<Link>, Identity),
    /// With the room that they take in their credential's intake.
    Messages(Conn, Arc<Link>, Messages, Option<OwnedSemaphorePermit>),
    Lost(Conn),
    Done(Box<T>),
    /// The time that the machine asked for has come.
    Alarm,
}

impl<T> Arrival<T> {
    pub fn messages(&self) -> usize {
        if let Arrival::Messages(_, _, messages, _) = self { messages.len() } else { 1 }
    }
}

impl<M: Machine> Core<M> {
    /// Tells the machine what it cannot see for itself of a turn that has just ended. Says whether it is busy.
    fn time_turn(&mut self, began: Instant) -> bool {
        let Some(processor_time) = &mut self.processor_time else { return false };
        let ended = clock::instant();
        self.machine.note_turn(ended - began);
        if let Some(used) = processor_time.read(ended) {
            self.machine.note_processor_time(used);
        }
        self.gauge.is_busy_after(began, ended)
    }

    pub fn take_in_all(&mut self, now: Now, arrivals: &mut Vec<Arrival<M::Done>>) {
        self.prefetch_for(arrivals);
        arrivals.drain(..).for_each(|arrival| self.take_in(now, arrival));
    }

    fn prefetch_for(&self, arrivals: &[Arrival<M::Done>]) {
        let mut coming = SmallVec::<[_; 32]>::new();
        for arrival in arrivals {
            if let Arrival::Messages(conn, link, messages, _) = arrival {
                link.prefetch_queue();
                prefetch(&messages[..]);
                coming.extend(messages.iter().map(|message| (*conn, message)));
            }
        }
        touch_each(&coming, |(conn, _)| self.links.get(conn));
        self.machine.prefetch(&coming);
    }

    pub fn take_in(&mut self, now: Now, arrival: Arrival<M::Done>) {
        let mut deliver = |event| self.machine.handle(now, event, &mut self.effects);
        match arrival {
            Arrival::Accepted(_, link, _) if self.stopped => link.close(),
            Arrival::Accepted(conn, link, peer) => {
                self.links.insert(conn, link);
                deliver(Event::Accepted { conn, peer });
            }
            Arrival::Messages(conn, link, messages, _room) => {
                let count = messages.len();
                if self.links.contains_key(&conn) {
                    messages.into_iter().for_each(|message| self.take_message(now, conn, message));
                }
                link.undelivered.fetch_sub(count, Release);
            }
            Arrival::Lost(conn) if self.links.remove(&conn).is_some() => deliver(Event::Closed { conn }),
            Arrival::Done(done) if !self.stopped => deliver(Event::Done(*done)),
            Arrival::Lost(_) | Arrival::Done(_) | Arrival::Alarm => {}
        }
    }

    fn take_message(&mut self, now: Now, conn: Conn, message: Message) {
        let Core { machine, effects, dialed, .. } = self;
        if !matches!(&message, Message::Control(control) if dialed.hear(machine, conn, control, effects)) {
            machine.handle(now, Event::Message { conn, message }, effects);
        }
    }

    /// False if the peer that it has dialed is revoked.
    pub fn admit(&mut self, conn: Conn, peer: Identity) -> bool {
        self.dialed.admit(&self.machine, conn, peer, &mut self.effects)
    }

    fn drop_revoked_peers(&mut self, now: Now) {
        let is_open = |conn: &Conn| self.links.contains_key(conn);
        for conn in self.dialed.review(now.instant, &self.machine, is_open, &mut self.effects) {
            self.links[&conn].close();
            self.take_in(now, Arrival::Lost(conn));
        }
    }
}

impl<M: Machine + Send + 'static> Shared<M> {
    pub fn new(machine: M, credential: Credential, threads: Threads) -> Shared<M> {
        let links = FxHashMap::default();
        let core = Core {
            machine,
            effects: Vec::new(),
            links,
            dialed: Dialed::new(!is_daemon(credential.identity().role)),
            gauge: Gauge::default(),
            processor_time: threads.are_own().then(ProcessorTime::new),
            stopped: false,
        };
        Shared {
            core: Mutex::new(core),
            turnstile: Mutex::default(),
            engine: threads.are_several().then(Engine::new),
            credential,
            threads,
            alarm: AtomicU64::new(Instant::NEVER.0),
            alarm_moved: Notify::new(),
            last_refusal: Mutex::new(None),
            stopped: CancellationToken::new(),
        }
    }

    /// For a thread that is about to take a turn. A machine that has an engine is in use elsewhere, and is left alone.
    pub fn prefetch(&self) {
        if self.engine.is_none() {
            prefetch(self);
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, Core<M>> {
        // The lock is not fair, so an engine that is never idle could keep a waiter out for ever.
        let _next = self.engine.is_some().then(|| self.turnstile.lock());
        let mut tries = (0..LOCK_SPINS).inspect(|_| std::hint::spin_loop());
        tries.find_map(|_| self.core.try_lock()).unwrap_or_else(|| self.core.lock())
    }

    /// When the alarm is set for. If that has come, it is cleared, and the caller must bring about a turn.
    pub fn take_alarm_due_by(&self, now: Instant) -> Instant {
        let clear = |alarm| (alarm <= now.0).then_some(Instant::NEVER.0);
        let (Ok(alarm) | Err(alarm)) = self.alarm.fetch_update(SeqCst, SeqCst, clear);
        Instant(alarm)
    }

    /// One connection's arrivals keep their order, provided that all are equally urgent.
    pub fn submit(self: &Arc<Self>, arrival: Arrival<M::Done>, urgent: bool) {
        let declined = match &self.engine {
            Some(engine) if urgent => engine.offer_urgent(arrival),
            Some(engine) => return self.gather(engine, arrival),
            None => Some(arrival),
        };
        if let Some(arrival) = declined {
            self.turn(|core, now| core.take_in(now, arrival));
        }
    }

    fn gather(self: &Arc<Self>, engine: &Engine<M::Done>, arrival: Arrival<M::Done>) {
        match engine.gather(arrival) {
            Some(TurnDue::Now) => self.turn_for_gathered(),
            Some(TurnDue::AfterOtherSockets) => {
                // A new task goes behind those that are ready.
                let shared = self.clone();
                tokio::spawn(async move {
                    threads::note_work();
                    shared.turn_for_gathered()
                });
            }
            None => {}
        }
    }

    fn turn_for_gathered(self: &Arc<Self>) {
        if let Some(engine) = &self.engine {
            let core = self.lock();
            let mut arrivals = engine.take_gathered();
            if !arrivals.is_empty() {
                self.turn_with(core, |core, now| core.take_in_all(now, &mut arrivals));
            }
        }
    }

    pub fn turn<R>(self: &Arc<Self>, act: impl FnOnce(&mut Core<M>, Now) -> R) -> R {
        self.turn_with(self.lock(), act)
    }

    fn turn_with<R>(
        self: &Arc<Self>,
        mut core: MutexGuard<Core<M>>,
        act: impl FnOnce(&mut Core<M>, Now) -> R,
    ) -> R {
        let abort_on_panic = AbortOnPanic::arm();
        // Leases are checked against this, so it is read after any wait for the lock.
        let now = clock::now();
        let result = act(&mut core, now);
        if core.stopped {
            core.effects.clear();
            return result;
        }
        core.drop_revoked_peers(now);
        let Core { machine, effects, .. } = &mut *core;
        let deadline = machine.poll(now, effects);
        let alarm_moved = deadline.0 < self.alarm.fetch_min(deadline.0, SeqCst);
        let deferred = self.queue_effects(&mut core);
        let is_busy = core.time_turn(now.instant);
        let busy = self.engine.as_ref().filter(|_| is_busy);
        drop((abort_on_panic, core));

        busy.inspect(|engine| engine.wake());
        self.run_deferred(deferred);
        if alarm_moved {
            self.alarm_moved.notify_one();
        }
        result
    }

    fn queue_effects(&self, core: &mut Core<M>) -> DeferredWork<M::Done> {
        let mut deferred = DeferredWork::new();
        for effect in &core.effects {
            if let Effect::Send { conn, .. } = effect {
                core.links.get(conn).into_iter().for_each(Link::prefetch_queue);
            }
        }
        for effect in core.effects.drain(..) {
            match effect {
                Effect::Send { conn, message } => {
                    let Some(link) = core.links.get(&conn) else { continue };
                    if message.can_wait() {
                        link.set_crowded(true);
                    }
                    let is_record =
                        matches!(message, Message::ToWitness(ToWitness::Keep { records: Some(_), .. }));
                    if let Some(home) = link.push(message) {
                        deferred.extend(is_record.then(|| Deferred::Listen(link.clone(), home)));
                        deferred.push(Deferred::Flush(link.clone(), home));
                    }
                }
                Effect::Dial { conn, address, role } => {
                    let link = Link::new(self.is_urgent(role), false, None);
                    core.links.insert(conn, link.clone());
                    deferred.push(Deferred::Dial { conn, link, address, role });
                }
                Effect::Close { conn } => core.links.remove(&conn).iter().for_each(|link| link.close()),
                Effect::Delegate { conn, reader } => {
                    if let Some(link) = core.links.get(&conn) {
                        link.delegate(reader);
                    }
                }
                Effect::Run(job) => deferred.push(Deferred::Run(job)),
            }
        }
        deferred
    }

    /// Jobs start first, since a commit takes far longer than a write.
    fn run_deferred(self: &Arc<Self>, deferred: DeferredWork<M::Done>) {
        let engaged = self.engine.as_ref().is_some_and(Engine::is_running);
        let mut own: SmallVec<[_; FLUSH_LOT]> = SmallVec::new();
        let mut batch = FlushBatch::default();
        for work in deferred {
            match work {
                Deferred::Flush(link, Some(home)) if engaged || own.len() >= FLUSH_LOT => {
                    batch.add(home, link)
                }
                Deferred::Listen(link, Some(home)) if !engaged => {
                    threads::listen(home, &Used { driver: self.clone(), link })
                }
                Deferred::Listen(..) => {}
                Deferred::Flush(link, _) if link.urgent => link.flush(),
                Deferred::Flush(link, _) if link.is_crowded() => {
                    self.threads.next().spawn(yield_now().map(move |()| link.flush()));
                }
                Deferred::Flush(link, _) => {
                    borrow::note_use(|| Used { driver: self.clone(), link: link.clone() });
                    own.push(link)
                }
                Deferred::Dial { conn, link, address, role } => {
                    self.runtime_for(link.urgent).spawn(connection::dial(
                        self.clone(),
                        conn,
                        link,
                        address,
                        role,
                    ));
                }
                Deferred::Run(job) => self.spawn_until_stopped(self.clone().run(job)),
            }
        }
        batch.send();
        threads::flush_all(&own);
    }

    /// A heavy job's result is delivered from here, so that no thread of low priority holds the lock.
    async fn run(self: Arc<Self>, job: Job<M::Done>) {
        let work = AssertUnwindSafe(job.future).catch_unwind().map(|done| done.unwrap_or_else(|_| abort()));
        let done = if job.heavy {
            let threads = if job.is_pressing { threads::for_replay() } else { threads::heavy() };
            threads.spawn(self.stopped.clone().run_until_cancelled_owned(work)).await.ok().flatten()
        } else {
            Some(work.await)
        };
        if let Some(done) = done {
            self.submit(Arrival::Done(Box::new(done)), true);
        }
    }

    /// Whether a connection is between two daemons.
    pub fn is_urgent(&self, peer: Role) -> bool {
        is_daemon(peer) && is_daemon(self.credential.identity().role)
    }

    pub fn runtime_for(&self, urgent: bool) -> &Handle {
        if urgent { threads::urgent() } else { self.threads.next() }
    }

    /// For the driver's own tasks, which are urgent in a daemon.
    pub fn spawn_until_stopped(&self, task: impl Future<Output = ()> + Send + 'static) {
        let runtime = self.runtime_for(is_daemon(self.credential.identity().role));
        runtime.spawn(self.stopped.clone().run_until_cancelled_owned(task));
    }

    pub fn stop(&self) {
        let mut core = self.core.lock();
        core.stopped = true;
        core.links.drain().for_each(|(_, link)| link.close());
        drop(core);
        self.stopped.cancel();
        self.engine.iter().for_each(Engine::wake);
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.is_cancelled()
    }
}
