//! The thread that keeps starved pollers from holding anybody up.
//!
//! Any other thread on its core can starve a poller, while it has a request in hand or holds one of the file system's locks. And
//! while all pollers are pushed aside, nobody reads. So as long as any is armed, the supervisor looks at them once a tick. It
//! serves no request, and takes no lock that a poller could hold.
//!
//! Pollers pay when each busy caller has a core to itself. When programs outnumber the cores, callers keep waiting for ticks. And
//! a poller that has no [`group`] may be owed so much of its core that callers keep waiting for it to park. So the supervisor keeps
//! an [`Account`], and bars the pollers while that is in debt.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicBool, AtomicU32,
            Ordering::{Relaxed, SeqCst},
        },
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use super::{
    Readers, group,
    poller::{Poller, State},
    progress::{Phase, Step},
};
use crate::session::Server;

const TICK: Duration = Duration::from_millis(1);
/// For a poller that holds nothing up. Its caller is most likely computing, and will soon be back.
const PATIENCE_TICKS: u32 = 10;
/// For one that has answered, but may still hold a lock.
const TICKS_AT_WORK: u32 = 4;
/// One that has not got to its core after so many ticks shows that the core is taken.
const TICKS_TO_WAKE: u32 = 3;

#[derive(Default)]
pub struct Supervisor {
    thread: OnceLock<Thread>,
    bars_pollers: AtomicBool,
    /// How often a caller has waited for a tick, since the last one.
    delays: AtomicU32,
}

impl Supervisor {
    pub fn wake(&self) {
        self.thread.get().inspect(|thread| thread.unpark());
    }

    pub fn bars_pollers(&self) -> bool {
        self.bars_pollers.load(Relaxed)
    }

    pub fn note_delay(&self) {
        self.delays.fetch_add(1, Relaxed);
    }
}

/// What it remembers of one poller.
#[derive(Clone, Default)]
struct Watch {
    is_started: bool,
    step: Step,
    stalled_ticks: u32,
    /// It has not run although it was evicted.
    is_starved: bool,
}

/// What the pollers have gained, counted in requests that were served on their callers' cores.
#[derive(Default)]
struct Account {
    credit: i64,
}

impl Account {
    const SAVED_BY_A_REQUEST: Duration = Duration::from_micros(6);
    /// A caller has waited for a tick or two.
    const COST_OF_A_DELAY: i64 = 200;
    const MAX_CREDIT: i64 = 8192;
    const MAX_DEBT: i64 = 2048;
    const LONGEST_BAR: Duration = Duration::from_millis(500);

    /// In all its life. A request that is not collected has cost its sender's wait, and is then served from the wrong core.
    fn earned_by(poller: &Poller) -> i64 {
        let spins = poller.spun_outside_group().as_micros() / Account::SAVED_BY_A_REQUEST.as_micros();
        poller.local_requests() as i64 - 4 * poller.uncollected() as i64 - spins as i64
    }

    /// Returns for how long to bar the pollers, which grows with the square of the debt.
    fn settle(&mut self, earned: i64, delays: u32) -> Option<Duration> {
        let gain = earned - Account::COST_OF_A_DELAY * i64::from(delays);
        self.credit = (self.credit + gain).clamp(-Account::MAX_DEBT, Account::MAX_CREDIT);
        (gain < 0 && self.credit < 0).then(|| {
            let share = self.credit as f64 / Account::MAX_DEBT as f64;
            // Part of it is forgiven, or one delay long after the load has gone would bring a long bar back.
            self.credit -= self.credit / 8;
            Account::LONGEST_BAR.mul_f64(share * share)
        })
    }
}

impl Readers {
    /// Runs until the mount ends.
    pub(super) fn supervise(self: &Arc<Self>, server: &Server) {
        let own = &self.supervisor;
        own.thread.get_or_init(thread::current);
        let mut watches = vec![Watch::default(); self.pollers.len()];
        let (mut account, mut earned, mut barred_until) = (Account::default(), 0, None::<Instant>);
        let mut was_any_starved = false;
        while !self.has_ended() {
            // It is repeated at each tick, since another mount may undo it.
            let is_any_starved = self.armed.load(SeqCst) > 0 && watches.iter().any(|watch| watch.is_starved);
            if std::mem::replace(&mut was_any_starved, is_any_starved) || is_any_starved {
                self.has_used_group.load(SeqCst).then(|| group::set_idle(!is_any_starved));
            }
            barred_until.take_if(|until| *until <= Instant::now());
            own.bars_pollers.store(barred_until.is_some(), Relaxed);
            if self.armed.load(SeqCst) == 0 {
                match barred_until {
                    Some(until) => thread::park_timeout(until.saturating_duration_since(Instant::now())),
                    None => thread::park(),
                }
                continue;
            }
            self.pollers().for_each(|poller| self.start_if_new(poller, &mut watches[poller.core], server));
            thread::sleep(TICK);
            let reading =
                self.pollers().filter(|poller| self.check(poller, &mut watches[poller.core])).count();
            self.sleepers.tick(reading > 0, || self.connection.has_request());
            let before = std::mem::replace(&mut earned, self.pollers().map(Account::earned_by).sum());
            if let Some(bar) = account.settle(earned - before, own.delays.swap(0, Relaxed)) {
                barred_until = Some(Instant::now() + bar);
            }
        }
        // They must all get to run, to finish what they have and to end.
        self.cores.iter().for_each(|cores| self.pollers().for_each(|poller| poller.evict(cores)));
        (was_any_starved && self.has_used_group.load(SeqCst)).then(|| group::set_idle(true));
    }

    /// A poller's thread is started here, so that it inherits nothing from another poller.
    fn start_if_new(self: &Arc<Self>, poller: &Poller, watch: &mut Watch, server: &Server) {
        if watch.is_started || poller.state() == State::Parked {
            return;
        }
        let core = poller.core;
        let run = move |readers: Arc<Readers>, server: Server| readers.run_poller(core, &server);
        watch.is_started = self.spawn(format!("poller-{core}"), server, run).is_ok();
        if !watch.is_started {
            self.supervisor.note_delay();
            self.note_parked(poller);
        }
    }

    /// Says whether it has read since the last tick, and evicts it if it has been pushed aside for too long.
    fn check(&self, poller: &Poller, watch: &mut Watch) -> bool {
        let (state, step) = (poller.state(), poller.progress.step());
        if std::mem::replace(&mut watch.step, step) != step || state == State::Parked {
            (watch.stalled_ticks, watch.is_starved) = (0, false);
            return state == State::Polling;
        }
        watch.stalled_ticks += 1;
        let has_caller = step.phase() != Phase::Resting
            && poller.progress.request().is_some_and(|id| self.connection.is_open(id));
        let cannot_start = state == State::Waking && watch.stalled_ticks >= TICKS_TO_WAKE;
        if has_caller || cannot_start {
            self.supervisor.note_delay();
        }
        let patience = match step.phase() {
            _ if has_caller || cannot_start => 1,
            Phase::Working => TICKS_AT_WORK,
            Phase::Resting | Phase::Sending => PATIENCE_TICKS,
        };
        watch.is_starved = state == State::Evicted;
        // An eviction is repeated for as long as it stalls, since the poller may have undone it by settling.
        if watch.stalled_ticks >= patience {
            self.cores.iter().for_each(|cores| poller.evict(cores));
        }
        false
    }
}

#[test]
fn delays_bar_the_pollers_for_longer_and_longer_until_they_pay_again() {
    let mut account = Account::default();
    assert_eq!(account.settle(0, 0), None);
    let bars = [0; 20].map(|requests| account.settle(requests, 2).expect("it is in debt"));
    assert!(bars.is_sorted() && bars[0] < bars[19] / 10 && bars[19] == Account::LONGEST_BAR, "{bars:?}");
    assert_eq!(
        [(100, 0), (5000, 0), (0, 2)].map(|(requests, delays)| account.settle(requests, delays)),
        [None; 3]
    );
}
