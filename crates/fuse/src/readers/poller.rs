//! A reader that serves the callers on one core, from that core.
//!
//! A trip between two cores costs two wake-ups of a sleeping core. On one core it costs two context switches, which take a
//! fraction of the time. Binding the reader to the core is not enough for that: when it answers, Linux sees that the core is in
//! use, and wakes the caller on an idle one. So a poller runs in the idle scheduling class, which makes its core count as idle.
//! The caller is woken there and runs at once. The poller, which never slept, runs again when the caller waits for its next answer.
//!
//! The kernel has one queue for all callers, so a poller often reads the request of a caller on another core. It passes that to
//! the poller there, through a [mailbox](super::mailbox).
//!
//! A poller is *armed* when a busy caller is seen on its core. It *parks* once it has had the core to itself for a while.

use std::{
    cell::{Cell, OnceCell},
    hint,
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicU8, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use crossbeam_utils::CachePadded;
use rustix::thread::{Pid, gettid};

use super::{
    Readers,
    callers::{Caller, doubt},
    mailbox::Mailbox,
    progress::{Phase, Progress},
    scheduling::Cores,
};
use crate::{Opcode, Request, session::Server};

/// It parks after so many rounds in a row with no request from its own core. An empty round takes about a microsecond.
const MAX_IDLE_ROUNDS: u32 = 100;
/// A round in which it read another core's request counts as this many.
const ROUNDS_FOR_ANOTHERS: u32 = 6;
/// A request from its own core is late after this many.
const LATE_ROUNDS: u32 = 3;
/// How long a request waits in a mailbox. The poller there needs only a context switch to get to it.
const MAIL_WAITS: Duration = Duration::from_micros(6);
/// After this long a parked poller is an ordinary thread again, so that a signal does not have to wait for its core.
const STAYS_SETTLED: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Parked,
    /// It is armed, and has yet to run on its core.
    Waking,
    Polling,
    /// The supervisor has made it an ordinary thread. It parks as soon as it has no request in hand.
    Evicted,
}

pub struct Poller {
    pub core: usize,
    /// Once the supervisor has started it.
    thread: OnceLock<(Thread, Pid)>,
    /// Every reader looks at this, so it is kept apart from what changes with each request.
    state: CachePadded<AtomicU8>,
    mailbox: CachePadded<Mailbox>,
    pub progress: CachePadded<Progress>,
    local_requests: CachePadded<AtomicU64>,
}

/// Who should serve a request.
pub enum Home<'a> {
    Poller(&'a Poller, &'a Caller),
    /// Its caller's core may soon have a poller, or no caller waits for it.
    NotYet,
    /// Its caller cannot be seen, runs on a core that the mount may not use, or has starved the poller there.
    None,
}

thread_local! {
    /// If this thread is a poller.
    static OWN: OnceCell<Arc<Readers>> = const { OnceCell::new() };
    /// It has bound itself to its core and entered the idle class, and has not undone that.
    static IS_SETTLED: Cell<bool> = const { Cell::new(false) };
}

/// Call this before a request starts a thread or a process, which would inherit a poller's class and core.
pub fn leave_core() {
    if IS_SETTLED.replace(false) {
        OWN.with(|own| own.get().and_then(|readers| readers.cores.as_ref()).map(Cores::restore));
    }
}

impl Poller {
    fn new(core: usize) -> Poller {
        Poller {
            core,
            thread: OnceLock::new(),
            state: CachePadded::new(AtomicU8::new(State::Parked as u8)),
            mailbox: CachePadded::default(),
            progress: CachePadded::default(),
            local_requests: CachePadded::default(),
        }
    }

    pub fn state(&self) -> State {
        [State::Parked, State::Waking, State::Polling, State::Evicted][usize::from(self.state.load(SeqCst))]
    }

    fn change(&self, from: State, to: State) -> bool {
        self.state.compare_exchange(from as u8, to as u8, SeqCst, SeqCst).is_ok()
    }

    pub fn local_requests(&self) -> u64 {
        self.local_requests.load(Relaxed)
    }

    /// For the supervisor. It may come too late, and hit a poller that has parked, which then only has to settle anew.
    pub fn evict(&self, cores: &Cores) {
        self.thread.get().inspect(|&&(_, thread)| cores.evict(thread, self.core));
        _ = self.change(State::Polling, State::Evicted) || self.change(State::Waking, State::Evicted);
    }

    /// For a request that came from its core, this many idle rounds after the last.
    fn note_local(&self, caller: &Caller, idle_rounds: u32) {
        self.local_requests.store(self.local_requests() + 1, Relaxed);
        if idle_rounds >= LATE_ROUNDS {
            caller.doubt(doubt::LATE);
        }
    }
}

impl Readers {
    /// Finds the poller on the caller's core, and arms it if that is worth it.
    pub(super) fn home_of(&self, server: &Server, request: &Request) -> Home<'_> {
        let opcode = request.opcode();
        if !opcode.is_answered() || matches!(opcode, Opcode::Release | Opcode::Releasedir) {
            return Home::NotYet;
        }
        let Some(cores) =
            self.cores.as_ref().filter(|_| request.pid() != 0 && !self.supervisor.bars_pollers())
        else {
            return Home::None;
        };
        let caller = self.callers.of(request.pid());
        let poller_on = |core: Option<usize>| self.pollers.get(core?)?.get().map(Box::as_ref);
        let state_on = |core| poller_on(core).map_or(State::Parked, Poller::state);
        caller.doubt(doubt::TIME);
        if state_on(caller.known_core()) == State::Parked {
            if !self.callers.is_busy(caller) {
                return Home::NotYet;
            }
            // A caller on a core that cannot have a poller is looked for only now and then.
            if caller.known_core().is_some_and(|core| poller_on(Some(core)).is_some() && cores.has(core)) {
                caller.doubt(doubt::ARMING);
            }
        }
        let core = caller.core(&*server.filesystem, request);
        match (state_on(core), poller_on(core)) {
            (State::Polling, Some(poller)) => Home::Poller(poller, caller),
            (State::Waking, _) => Home::NotYet,
            (State::Parked, _) if core.is_some_and(|core| self.arm(cores, core)) => Home::NotYet,
            _ => Home::None,
        }
    }

    /// False if that core cannot have a poller.
    fn arm(&self, cores: &Cores, core: usize) -> bool {
        let Some(place) = self.pollers.get(core).filter(|_| cores.has(core)) else { return false };
        let poller = place.get_or_init(|| Box::new(Poller::new(core)));
        // The count is never too low, since the supervisor sleeps on it.
        let was_first = self.armed.fetch_add(1, SeqCst) == 0;
        if poller.change(State::Parked, State::Waking) {
            poller.thread.get().inspect(|(thread, _)| thread.unpark());
        } else {
            self.count_parked();
        }
        if was_first || poller.thread.get().is_none() {
            self.supervisor.wake();
        }
        true
    }

    fn count_parked(&self) {
        self.armed.fetch_sub(1, SeqCst);
        // The pollers that are left may all have been pushed aside. If they are reading, it soon goes off duty again.
        self.sleepers.call_first();
    }

    /// For a poller that has no request in hand, or no thread.
    pub(super) fn note_parked(&self, poller: &Poller) {
        poller.state.store(State::Parked as u8, SeqCst);
        self.count_parked();
    }

    /// Its caller has waited until the supervisor called a sleeper. Either it was starved, or the caller has moved.
    pub(super) fn note_starved(&self, poller: &Poller, caller: &Caller) {
        caller.doubt(doubt::ENOUGH);
        self.supervisor.note_delay();
        self.cores.iter().for_each(|cores| poller.evict(cores));
    }

    pub(super) fn run_poller(self: Arc<Self>, core: usize, server: &Server) {
        let (Some(cores), Some(own)) = (&self.cores, self.pollers[core].get()) else { return };
        OWN.with(|readers| _ = readers.set(self.clone()));
        own.thread.get_or_init(|| (thread::current(), gettid()));
        let (mut buffer, mut mail) = (self.new_buffer(), Vec::new());
        while !self.has_ended() {
            if own.state() == State::Parked {
                if IS_SETTLED.get() {
                    thread::park_timeout(STAYS_SETTLED);
                    (own.state() == State::Parked).then(leave_core);
                } else {
                    thread::park();
                }
                continue;
            }
            IS_SETTLED.set(IS_SETTLED.get() && cores.is_settled_on(core));
            if self.settle(cores, own) && own.change(State::Waking, State::Polling) {
                self.poll(cores, own, server, &mut buffer, &mut mail);
            }
            if own.state() != State::Polling {
                IS_SETTLED.set(false);
                cores.restore();
            }
            self.note_parked(own);
        }
        leave_core();
    }

    fn settle(&self, cores: &Cores, own: &Poller) -> bool {
        IS_SETTLED.replace(true) || cores.has(own.core) && cores.settle_on(own.core)
    }

    /// Returns when it should park.
    fn poll(&self, cores: &Cores, own: &Poller, server: &Server, buffer: &mut [u8], mail: &mut Vec<u8>) {
        let mut idle_rounds = 0;
        while idle_rounds < MAX_IDLE_ROUNDS
            && own.state() == State::Polling
            && !self.supervisor.bars_pollers()
            && !self.has_ended()
            && self.settle(cores, own)
        {
            own.progress.begin_round();
            let (mut has_mail, mut is_empty) = (own.mailbox.collect(mail), false);
            let length = if has_mail { None } else { self.read(server, buffer) };
            if let Some(bytes) = length.map(|length| &buffer[..length])
                && let Some(request) = Request::parse(bytes)
            {
                let home = self.home_of(server, &request);
                let mut is_passed = false;
                match home {
                    Home::Poller(poller, caller) if poller.core == own.core => {
                        own.note_local(caller, std::mem::take(&mut idle_rounds));
                    }
                    Home::Poller(other, caller) => {
                        let collect_own = || has_mail = has_mail || own.mailbox.collect(mail);
                        is_passed = pass(&request, bytes, &other.mailbox, collect_own);
                        if !is_passed {
                            caller.doubt(doubt::UNCOLLECTED);
                        }
                        idle_rounds += if has_mail { 0 } else { ROUNDS_FOR_ANOTHERS };
                    }
                    Home::NotYet => idle_rounds += 1,
                    Home::None => {
                        self.sleepers.keep_first();
                        idle_rounds += ROUNDS_FOR_ANOTHERS;
                    }
                }
                if !is_passed {
                    own.progress.serve(server, &request, !has_mail);
                }
            } else {
                is_empty = !has_mail;
            }
            if has_mail && let Some(request) = Request::parse(mail) {
                own.note_local(self.callers.of(request.pid()), std::mem::take(&mut idle_rounds));
                own.progress.serve(server, &request, true);
            }
            own.progress.enter(Phase::Resting);
            if is_empty {
                idle_rounds += 1;
                // Its caller may be in another scheduling group, and the core may have another mount's poller too.
                thread::yield_now();
            }
        }
    }
}

/// False if the request is still the sender's to serve. Two pollers often have each other's, so it collects its own `meanwhile`.
fn pass(request: &Request, bytes: &[u8], to: &Mailbox, mut meanwhile: impl FnMut()) -> bool {
    let (id, began) = (request.request_id(), Instant::now());
    if !to.post(id, bytes) {
        return false;
    }
    while to.has(id) && began.elapsed() < MAIL_WAITS {
        meanwhile();
        hint::spin_loop();
    }
    !to.take_back(id)
}
