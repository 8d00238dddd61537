//! The machine behind its lock, and the turn that threads take on it.

use std::{panic::AssertUnwindSafe, sync::Arc};

use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use rankfs_proto::{
    Identity, Instant, Now, Role,
    machine::{Conn, Effect, Event, Job, Machine},
};
use rustc_hash::FxHashMap;
use tokio::{runtime::Handle, sync::Notify, task::yield_now};
use tokio_util::sync::CancellationToken;

use super::{
    connection,
    lanes::{self, Threads},
    link::Link,
};
use crate::{Credential, Refusal, clock, transport::handshake::is_daemon};

/// A turn writes to this many connections itself, and shares out the rest in lots of the same size.
const FLUSH_LOT: usize = 16;
/// Tens of microseconds. A turn takes about one, and a thread that sleeps for the lock loses about thirty.
const LOCK_SPINS: u32 = 1000;

pub struct Shared<M: Machine> {
    core: Mutex<Core<M>>,
    pub credential: Credential,
    /// For all that is not urgent.
    pub threads: Threads,
    /// Tells the timer that `Core::alarm` has moved closer.
    pub alarm_moved: Notify,
    pub last_refusal: Mutex<Option<(String, Refusal)>>,
    stopped: CancellationToken,
}

pub struct Core<M: Machine> {
    pub machine: M,
    pub effects: Vec<Effect<M::Done>>,
    /// When the timer will next poll. It may be earlier than the machine needs.
    pub alarm: Instant,
    /// The connections that the machine believes to be open.
    links: FxHashMap<Conn, Arc<Link>>,
    accepted: u64,
    stopped: bool,
}

/// What a turn leaves to be done once the lock is free.
enum Chore<T> {
    Flush(Arc<Link>),
    Dial { conn: Conn, link: Arc<Link>, address: String, role: Role },
    Run(Job<T>),
}

impl<M: Machine> Core<M> {
    pub fn deliver(&mut self, now: Now, event: Event<M::Done>) {
        if !self.stopped {
            self.machine.handle(now, event, &mut self.effects);
        }
    }

    pub fn is_open(&self, conn: Conn) -> bool {
        self.links.contains_key(&conn)
    }

    pub fn admit(&mut self, now: Now, link: &Arc<Link>, peer: Identity) -> Option<Conn> {
        if self.stopped {
            return None;
        }
        self.accepted += 1;
        let conn = Conn::Accepted(self.accepted);
        self.links.insert(conn, link.clone());
        self.deliver(now, Event::Accepted { conn, peer });
        Some(conn)
    }

    pub fn lose(&mut self, now: Now, conn: Conn) {
        if self.links.remove(&conn).is_some() {
            self.deliver(now, Event::Closed { conn });
        }
    }
}

impl<M: Machine + Send + 'static> Shared<M> {
    pub fn new(machine: M, credential: Credential, threads: Threads) -> Shared<M> {
        let links = FxHashMap::default();
        let core =
            Core { machine, effects: Vec::new(), alarm: Instant::NEVER, links, accepted: 0, stopped: false };
        Shared {
            core: Mutex::new(core),
            credential,
            threads,
            alarm_moved: Notify::new(),
            last_refusal: Mutex::new(None),
            stopped: CancellationToken::new(),
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, Core<M>> {
        (0..LOCK_SPINS).take_while(|_| self.core.is_locked()).for_each(|_| std::hint::spin_loop());
        self.core.lock()
    }

    pub fn turn<R>(self: &Arc<Self>, act: impl FnOnce(&mut Core<M>, Now) -> R) -> R {
        let mut core = self.lock();
        let abort_on_panic = AbortOnPanic { unwinding: std::thread::panicking() };
        // Leases are checked against this, so it is read after any wait for the lock.
        let now = clock::now();
        let result = act(&mut core, now);
        if core.stopped {
            core.effects.clear();
            return result;
        }
        let Core { machine, effects, alarm, .. } = &mut *core;
        let deadline = machine.poll(now, effects);
        let alarm_moved = deadline < *alarm;
        *alarm = deadline.min(*alarm);
        let chores = self.queue_effects(&mut core);
        drop((abort_on_panic, core));

        self.do_chores(chores);
        if alarm_moved {
            self.alarm_moved.notify_one();
        }
        result
    }

    fn queue_effects(&self, core: &mut Core<M>) -> Vec<Chore<M::Done>> {
        let mut chores = Vec::new();
        for effect in core.effects.drain(..) {
            match effect {
                Effect::Send { conn, message } => {
                    if let Some(link) = core.links.get(&conn)
                        && link.push(message)
                    {
                        chores.push(Chore::Flush(link.clone()));
                    }
                }
                Effect::Dial { conn, address, role } => {
                    let link = Link::new(self.is_urgent(role));
                    core.links.insert(conn, link.clone());
                    chores.push(Chore::Dial { conn, link, address, role });
                }
                Effect::Close { conn } => core.links.remove(&conn).iter().for_each(|link| link.close()),
                Effect::Run(job) => chores.push(Chore::Run(job)),
            }
        }
        chores
    }

    /// Jobs start first, since a commit takes far longer than a write.
    fn do_chores(self: &Arc<Self>, chores: Vec<Chore<M::Done>>) {
        let mut links = Vec::new();
        for chore in chores {
            match chore {
                Chore::Flush(link) if link.urgent => link.flush(),
                Chore::Flush(link) if link.is_crowded() => {
                    self.threads.next().spawn(yield_now().map(move |()| link.flush()));
                }
                Chore::Flush(link) => links.push(link),
                Chore::Dial { conn, link, address, role } => {
                    self.lane(link.urgent).spawn(connection::dial(self.clone(), conn, link, address, role));
                }
                Chore::Run(job) => self.spawn_until_stopped(self.clone().run(job)),
            }
        }
        while links.len() > FLUSH_LOT {
            let lot = links.split_off(links.len() - FLUSH_LOT);
            self.threads.next().spawn(async move { lot.iter().for_each(|link| link.flush()) });
        }
        links.iter().for_each(|link| link.flush());
    }

    /// A heavy job's result is delivered from here, so that no thread of low priority holds the lock.
    async fn run(self: Arc<Self>, job: Job<M::Done>) {
        let work = AssertUnwindSafe(job.future).catch_unwind().map(|done| done.unwrap_or_else(|_| abort()));
        let done = if job.heavy {
            lanes::heavy().spawn(self.stopped.clone().run_until_cancelled_owned(work)).await.ok().flatten()
        } else {
            Some(work.await)
        };
        if let Some(done) = done {
            self.turn(|core, now| core.deliver(now, Event::Done(done)));
        }
    }

    /// Whether a connection is between two daemons.
    pub fn is_urgent(&self, peer: Role) -> bool {
        is_daemon(peer) && is_daemon(self.credential.identity().role)
    }

    pub fn lane(&self, urgent: bool) -> &Handle {
        if urgent { lanes::urgent() } else { self.threads.next() }
    }

    /// For the driver's own tasks, which are urgent in a daemon.
    pub fn spawn_until_stopped(&self, task: impl Future<Output = ()> + Send + 'static) {
        let lane = self.lane(is_daemon(self.credential.identity().role));
        lane.spawn(self.stopped.clone().run_until_cancelled_owned(task));
    }

    pub fn stop(&self) {
        let mut core = self.core.lock();
        core.stopped = true;
        core.links.drain().for_each(|(_, link)| link.close());
        drop(core);
        self.stopped.cancel();
    }
}

/// A machine that has panicked is in no state to go on, and a standby is waiting.
struct AbortOnPanic {
    /// The turn was taken by a destructor, during somebody else's panic.
    unwinding: bool,
}

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() && !self.unwinding {
            abort()
        }
    }
}

fn abort() -> ! {
    eprintln!("rankfs: stopping, because a state machine or one of its jobs panicked");
    std::process::abort()
}
