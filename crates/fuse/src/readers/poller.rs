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
    cell::{Cell, OnceCell, RefCell},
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
    group::{self, Membership},
    mailbox::Mailbox,
    progress::{Phase, Progress},
    scheduling::Cores,
};
use crate::{Opcode, Request, session::Server};

/// It parks once it has had its core to itself for so long, with no request from there.
const LONGEST_SPIN: Duration = Duration::from_micros(150);
/// It also parks after so many requests in a row that were not from its core.
const MAX_STRANGERS: u32 = 16;
/// If a turn of its spin takes this long, another thread has had the core.
const LOST_CORE: Duration = Duration::from_nanos(2500);
/// While it has the core to itself it reads only this often, for callers that have no poller.
const READ_EVERY: Duration = Duration::from_micros(20);
/// A request from its own core is late if no other thread has had that core for this long.
const LATE: Duration = Duration::from_micros(8);
/// How long a request waits in a mailbox. The poller there needs a context switch to get to it, and may have a release to finish.
const MAIL_WAITS: Duration = Duration::from_micros(20);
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
    /// How often it has waited in vain for another to collect a request.
    uncollected: AtomicU64,
    /// In nanoseconds. Outside the group, it mostly spins while its caller is waiting for the core.
    spun_outside_group: AtomicU64,
}

/// What has happened since a poller's last request from its own core.
#[derive(Default)]
struct Spell {
    spun: Duration,
    /// The part of that since another thread last had the core.
    alone: Duration,
    strangers: u32,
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
    /// Some once it has tried to join the group. It stays there through evictions, since moving takes a lock of the whole machine's.
    static MEMBERSHIP: RefCell<Option<Option<Membership>>> = const { RefCell::new(None) };
}

/// Whether the calling thread is one. A thread or process that it started would inherit its class, core and group.
pub fn is_poller() -> bool {
    OWN.with(|own| own.get().is_some())
}

/// Makes the calling thread an ordinary one for the rest of its request, so that it can start a thread or a process.
pub fn leave_core() {
    OWN.with(|own| own.get().and_then(|readers| readers.cores.as_ref()).map(unsettle));
    MEMBERSHIP.take();
}

fn unsettle(cores: &Cores) {
    IS_SETTLED.set(false);
    cores.restore();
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
            uncollected: 0.into(),
            spun_outside_group: 0.into(),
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

    pub fn uncollected(&self) -> u64 {
        self.uncollected.load(Relaxed)
    }

    pub fn spun_outside_group(&self) -> Duration {
        Duration::from_nanos(self.spun_outside_group.load(Relaxed))
    }

    /// For a request that is supposed to have come from its core.
    fn note_local(&self, caller: &Caller, spell: &mut Spell) {
        self.local_requests.store(self.local_requests() + 1, Relaxed);
        if std::mem::take(spell).alone >= LATE {
            caller.doubt(doubt::LATE);
        }
    }
}

impl Readers {
    /// Finds the poller on the caller's core, and arms it if that is worth it.
    pub(super) fn home_of(&self, server: &Server, request: &Request) -> Home<'_> {
        if is_in_background(request) {
            return Home::NotYet;
        }
        let Some(cores) =
            self.cores.as_ref().filter(|_| request.pid() != 0 && !self.supervisor.bars_pollers())
        else {
            return Home::None;
        };
        let caller = self.callers.of(request.pid());
        let poller_on = |core: Option<usize>| self.poller_on(core?);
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

    fn poller_on(&self, core: usize) -> Option<&Poller> {
        self.pollers.get(core)?.get().map(Box::as_ref)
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
        let (Some(cores), Some(own)) = (&self.cores, self.poller_on(core)) else { return };
        OWN.with(|readers| _ = readers.set(self.clone()));
        own.thread.get_or_init(|| (thread::current(), gettid()));
        let (mut buffer, mut mail) = (self.new_buffer(), Vec::new());
        while !self.has_ended() {
            if own.state() == State::Parked {
                if MEMBERSHIP.with_borrow(Option::is_some) {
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
                unsettle(cores);
            }
            self.note_parked(own);
        }
        leave_core();
    }

    fn settle(&self, cores: &Cores, own: &Poller) -> bool {
        if IS_SETTLED.replace(true) {
            return true;
        }
        let join = || {
            let joined = group::join().inspect_err(|error| tracing::debug!("a poller has no group: {error}"));
            joined.inspect(|_| self.has_used_group.store(true, SeqCst)).ok()
        };
        MEMBERSHIP.with_borrow_mut(|membership| _ = membership.get_or_insert_with(join));
        cores.has(own.core) && cores.settle_on(own.core)
    }

    /// Returns when it should park.
    fn poll(&self, cores: &Cores, own: &Poller, server: &Server, buffer: &mut [u8], mail: &mut Vec<u8>) {
        let (mut spell, mut background) = (Spell::default(), Vec::new());
        while spell.spun < LONGEST_SPIN
            && spell.strangers < MAX_STRANGERS
            && own.state() == State::Polling
            && !self.supervisor.bars_pollers()
            && !self.has_ended()
            && self.settle(cores, own)
        {
            own.progress.begin_round();
            let mut look = |buffer: &mut [u8]| match own.mailbox.collect(mail) {
                true => (true, None),
                false => (false, self.read(server, buffer)),
            };
            let (mut has_mail, mut length) = look(buffer);
            background.clear();
            // Its own caller's request is most likely next. If that stayed in the queue during this one, another poller would get
            // it in place of its own, and then a third would get that one's.
            if let Some(bytes) = length.map(|length| &buffer[..length])
                && Request::parse(bytes).is_some_and(|request| is_in_background(&request))
            {
                background.extend_from_slice(bytes);
                spell.strangers += 1;
                (has_mail, length) = look(buffer);
            }
            let mut kept = None;
            if let Some(bytes) = length.map(|length| &buffer[..length])
                && let Some(request) = Request::parse(bytes)
            {
                // Two pollers often have each other's requests.
                let collect_own = || has_mail = has_mail || own.mailbox.collect(mail);
                if !self.pass_home(own, server, (&request, bytes), &mut spell, collect_own) {
                    kept = Some(request);
                }
            }
            let mail = Request::parse(mail).filter(|_| has_mail);
            mail.iter().for_each(|request| own.note_local(self.callers.of(request.pid()), &mut spell));
            own.progress.serve_all(server, &[Request::parse(&background), kept, mail]);
            own.progress.enter(Phase::Resting);
            if length.is_none() && !has_mail {
                let before = spell.spun;
                spin(&own.mailbox, &mut spell);
                if !MEMBERSHIP.with_borrow(|membership| matches!(membership, Some(Some(_)))) {
                    own.spun_outside_group.fetch_add((spell.spun - before).as_nanos() as u64, Relaxed);
                }
            }
        }
    }

    /// Passes a request to the poller on its caller's core. False if it is still this one's to serve.
    fn pass_home(
        &self,
        own: &Poller,
        server: &Server,
        (request, bytes): (&Request, &[u8]),
        spell: &mut Spell,
        meanwhile: impl FnMut(),
    ) -> bool {
        spell.strangers += 1;
        match self.home_of(server, request) {
            Home::Poller(poller, caller) if poller.core == own.core => own.note_local(caller, spell),
            Home::Poller(other, _) if pass(request, bytes, &other.mailbox, meanwhile) => {
                return true;
            }
            Home::Poller(_, caller) => {
                own.uncollected.store(own.uncollected() + 1, Relaxed);
                caller.doubt(doubt::UNCOLLECTED);
            }
            Home::NotYet => {}
            Home::None => self.sleepers.keep_first(),
        }
        false
    }
}

/// Whether no caller waits for it.
fn is_in_background(request: &Request) -> bool {
    !request.opcode().is_answered() || matches!(request.opcode(), Opcode::Release | Opcode::Releasedir)
}

/// Returns when there is a reason to read. A poller that read all the time would get to other cores' requests before their own
/// pollers, which need a context switch first. But a caller on its own core can make a request only by having the core.
fn spin(mailbox: &Mailbox, spell: &mut Spell) {
    let began = Instant::now();
    let mut last = began;
    while mailbox.is_empty() && last - began < READ_EVERY {
        // Its caller may be in another scheduling group, and the core may have another mount's poller too.
        thread::yield_now();
        let now = Instant::now();
        let turn = now - std::mem::replace(&mut last, now);
        spell.spun += turn.min(LOST_CORE);
        if turn >= LOST_CORE {
            spell.alone = Duration::ZERO;
            return;
        }
        spell.alone += turn;
    }
}

/// False if the request is still the sender's to serve.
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
