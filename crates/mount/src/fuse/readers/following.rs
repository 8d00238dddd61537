//! A follower's life, from its order to its end, and the supervisor that keeps it from starving.
//!
//! Following pays when each busy caller has a core to itself. When programs outnumber the cores, a follower is starved
//! and its caller waits for the supervisor. So stints earn and lose credit, and with none left following is suspended.

use std::{
    sync::atomic::{
        AtomicI64, AtomicU32, AtomicU64, AtomicUsize,
        Ordering::{Relaxed, SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use super::{
    Readers,
    follower::{Check, Follower},
    roster::Roster,
    scheduling::{self, Cores},
};

/// How often the supervisor checks the followers.
const TICK: Duration = Duration::from_millis(1);
/// After this many ticks with no follower at work it slows down, and mainly looks whether the mount has ended.
const TICKS_BEFORE_IDLE: u32 = 8;
const IDLE_TICK: Duration = Duration::from_millis(100);
/// A stint ends when the follower has had the core for this many polls, about 0.2 ms, and its caller has asked nothing.
const MAX_EMPTY_POLLS: u32 = 200;
/// On the caller's core a follower runs only when a request is waiting. So if it had to poll this often for each of
/// several answers in a row, Linux may have moved the caller.
const POLLS_OF_A_LATE_ANSWER: u32 = 3;
const LATE_ANSWERS_BEFORE_LOOKING: u32 = 6;

/// Credit is counted in answers, each of which saves some tens of microseconds.
const MAX_CREDIT: i64 = 2048;
const MAX_DEBT: i64 = 512;
/// For moving to the caller's core, and away again.
const COST_OF_A_STINT: i64 = 8;
/// The caller has waited for up to two ticks.
const COST_OF_STARVING: i64 = 64;

pub struct Following {
    /// None if readers never follow.
    cores: Option<Cores>,
    /// One for each reader.
    followers: Box<[Follower]>,
    /// It is odd while a follower is in `read`. They take turns, because one that found the request gone would sleep there.
    turn: AtomicUsize,
    /// Threads may overwrite each other's updates, which does no harm.
    credit: AtomicI64,
    suspended_for_ticks: AtomicU32,
    /// Of the stints that have ended.
    answers: AtomicU64,
}

/// One spell of following, as its own thread sees it.
#[derive(Clone, Copy)]
pub struct Stint {
    pub caller: u32,
    reader: usize,
    /// Since the last answer to the caller.
    empty_polls: u32,
    late_answers: u32,
}

impl Following {
    pub fn new(readers: usize, is_wanted: bool) -> Following {
        Following {
            cores: is_wanted.then(Cores::if_class_can_change).flatten(),
            followers: (0..readers).map(|_| Follower::default()).collect(),
            turn: 0.into(),
            credit: 0.into(),
            suspended_for_ticks: 0.into(),
            answers: 0.into(),
        }
    }

    pub fn of(&self, caller: u32) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.follows(caller))
    }

    /// Takes the calling thread to the caller's core, if it can.
    pub fn move_to(&self, reader: usize, caller: u32) -> Option<Stint> {
        let has_moved = self.followers[reader].begin(self.cores.as_ref()?, caller);
        has_moved.then_some(Stint { caller, reader, empty_polls: 0, late_answers: 0 })
    }

    pub fn leave(&self, reader: usize) {
        self.cores.iter().for_each(|cores| self.followers[reader].leave(cores));
    }

    pub fn end_turn(&self) {
        self.turn.fetch_add(1, SeqCst);
    }

    fn note_answer(&self, stint: &mut Stint) {
        let follower = &self.followers[stint.reader];
        follower.note_answer();
        let is_late = std::mem::take(&mut stint.empty_polls) >= POLLS_OF_A_LATE_ANSWER;
        stint.late_answers = if is_late { stint.late_answers + 1 } else { 0 };
        if stint.late_answers >= LATE_ANSWERS_BEFORE_LOOKING && follower.follows(stint.caller) {
            stint.late_answers = 0;
            self.cores.iter().for_each(|cores| follower.catch_up(cores, stint.caller));
        }
    }

    /// The suspension grows with the square of the debt, to a quarter of a second.
    fn settle(&self, answers: u64, cost: i64) {
        self.answers.fetch_add(answers, Relaxed);
        let gain = answers as i64 - cost;
        let credit = (self.credit.load(Relaxed) + gain).clamp(-MAX_DEBT, MAX_CREDIT);
        self.credit.store(credit, Relaxed);
        if credit < 0 && gain < 0 {
            self.suspended_for_ticks.store((credit * credit / (2 * MAX_DEBT)) as u32, Relaxed);
        }
    }

    fn is_suspended(&self) -> bool {
        self.suspended_for_ticks.load(Relaxed) > 0
    }
}

impl Readers {
    /// How many answers have been sent from their callers' own cores. A stint counts once it has ended.
    pub fn followed_answers(&self) -> u64 {
        self.following.answers.load(Relaxed)
    }

    pub(super) fn consider_following(&self, roster: &mut Roster, caller: u32) {
        if self.following.cores.is_some() && !self.following.is_suspended() {
            self.notify_if(roster.count_request(caller, Instant::now()));
        }
    }

    /// From here on the thread can be starved, so it holds no lock, and the supervisor is woken first.
    pub(super) fn begin_stint(&self, stint: Stint) -> Stint {
        self.wake_supervisor();
        scheduling::enter_idle_class();
        stint
    }

    /// For a follower that has dealt with a request of the thread `caller`.
    pub(super) fn note_served(&self, mut stint: Stint, caller: u32) -> Stint {
        if caller == stint.caller {
            self.following.note_answer(&mut stint);
        } else if self.following.of(caller).is_none() {
            // Its next request must not wait for our own caller to make one.
            let mut roster = self.roster.lock();
            self.notify_if(roster.call_one());
            self.consider_following(&mut roster, caller);
        }
        stint
    }

    /// Sends the answers that others leave for it, until it has the turn and there is a request to read.
    /// False if its stint is over.
    pub(super) fn wait_for_turn(&self, stint: &mut Stint) -> bool {
        let (following, follower) = (&self.following, &self.following.followers[stint.reader]);
        while follower.follows(stint.caller) && stint.empty_polls < MAX_EMPTY_POLLS {
            if let Some(send) = follower.take_mail() {
                send();
                following.note_answer(stint);
                continue;
            }
            // A reader on duty can become a spare one only by serving a request, so it must have the next.
            let turn = following.turn.load(SeqCst);
            if turn.is_multiple_of(2)
                && self.reading.load(Relaxed) == 0
                && self.has_request()
                && following.turn.compare_exchange(turn, turn + 1, SeqCst, SeqCst).is_ok()
            {
                return true;
            }
            stint.empty_polls += 1;
            thread::yield_now();
        }
        false
    }

    pub(super) fn end_stint(&self, Stint { caller, reader, .. }: Stint) {
        let follower = &self.following.followers[reader];
        self.following.leave(reader);
        follower.take_last_mail().into_iter().for_each(|send| send());
        let cost = if follower.was_starved() { COST_OF_STARVING } else { COST_OF_A_STINT };
        self.following.settle(follower.answers(), cost);
        self.wake_supervisor();
        self.roster.lock().end_following(caller);
    }

    fn wake_supervisor(&self) {
        self.supervisor.get().inspect(|supervisor| supervisor.unpark());
    }

    /// Runs until the mount ends. It waits for no lock that a starved follower could hold.
    pub(super) fn supervise(&self) {
        let mut quiet_ticks = TICKS_BEFORE_IDLE;
        while quiet_ticks < TICKS_BEFORE_IDLE || !self.has_ended() {
            if quiet_ticks < TICKS_BEFORE_IDLE {
                thread::sleep(TICK);
            } else {
                thread::park_timeout(IDLE_TICK);
            }
            let is_any_at_work = self.check_followers();
            let count_down = |ticks: u32| ticks.checked_sub(1);
            let is_suspended =
                self.following.suspended_for_ticks.fetch_update(Relaxed, Relaxed, count_down).is_ok();
            quiet_ticks = if is_any_at_work || is_suspended { 0 } else { quiet_ticks.saturating_add(1) };
        }
        self.release_all();
    }

    /// Says whether any was serving at the last tick, or is now.
    fn check_followers(&self) -> bool {
        let Some(cores) = &self.following.cores else { return false };
        let (mut is_any_at_work, mut is_any_evicted) = (false, false);
        for follower in &self.following.followers {
            let check = follower.check(cores);
            // It may be asleep in `read`, or in `/proc` until its caller has had this very answer.
            if check == Check::Leaving
                && let Some(send) = follower.take_mail()
            {
                run_aside(send);
            }
            is_any_at_work |= matches!(check, Check::Serving | Check::Stalled);
            is_any_evicted |= matches!(check, Check::Stalled | Check::Leaving);
        }
        if is_any_evicted && let Some(mut roster) = self.roster.try_lock() {
            self.notify_if(roster.call_one());
        }
        is_any_at_work
    }
}

#[test]
fn stints_that_do_not_pay_suspend_following_for_longer_and_longer_until_one_does() {
    let following = Following::new(1, false);
    let suspension_after = |answers, cost| {
        following.suspended_for_ticks.store(0, Relaxed);
        following.settle(answers, cost);
        following.suspended_for_ticks.load(Relaxed)
    };
    assert_eq!(suspension_after(5, 0), 0);
    let suspensions = [0; 10].map(|answers| suspension_after(answers, COST_OF_STARVING));
    assert!(suspensions.is_sorted() && suspensions[0] > 0 && suspensions[9] == 256, "{suspensions:?}");
    assert_eq!([1000, 0].map(|answers| suspension_after(answers, COST_OF_STARVING)), [0, 0]);
}

#[test]
fn a_caller_that_the_mount_cannot_see_gets_a_reader_of_its_own() {
    let readers = Readers::start(std::fs::File::open("/dev/null").unwrap(), 2, false).unwrap();
    assert!(readers.roster.lock().relieve(true) && readers.roster.lock().relieve(true));
    readers
        .note_served(Stint { caller: 7, reader: 0, empty_polls: 0, late_answers: 0 }, crate::callers::UNSEEN);
    assert_eq!(readers.roster.lock().next_order(), Some(super::roster::Order::Duty));
}

/// On a thread of its own or, if the process is at its limit on those, at once.
fn run_aside(work: impl FnOnce() + Send + 'static) {
    let work = std::sync::Arc::new(parking_lot::Mutex::new(Some(work)));
    let run = move || work.lock().take().into_iter().for_each(|work| work());
    if thread::Builder::new().spawn(run.clone()).is_err() {
        run();
    }
}
