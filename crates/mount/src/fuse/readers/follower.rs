//! A reader that serves one busy caller on that caller's own core.
//!
//! A trip between two cores costs two wake-ups of a sleeping core. On one core it costs two context switches, which take
//! a fraction of the time. Pinning the reader is not enough for that: when it replies, Linux sees that the caller's core is in
//! use and wakes the caller on an idle one. So a follower runs in the idle scheduling class, which makes its core count
//! as idle. The caller is woken there and runs at once, and the follower, which never slept, runs again when the caller
//! waits for its next answer.
//!
//! The kernel has one queue for all callers, so a follower often reads a request of another's caller. It works the
//! answer out, and leaves it in that follower's mailbox to be sent from the right core.
//!
//! A thread of the idle class can be starved by any other, while it holds a request or a lock. So each tick of the
//! supervisor [checks](Follower::check) every follower, and evicts one that has answered nothing since the last.

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, AtomicUsize, Ordering::SeqCst};

use parking_lot::Mutex;
use rustix::thread::{Pid, gettid};

use super::scheduling::{Cores, current_core};
use crate::callers::{self, UNSEEN};

/// Sends an answer to the kernel.
pub type Reply = Box<dyn FnOnce() + Send>;

/// One reader's state as a follower.
#[derive(Default)]
pub struct Follower {
    /// Whom it follows. Every reader looks at this, so it is kept apart from what changes with each request.
    caller: CachePadded<AtomicU32>,
    /// The reader's thread id for as long as it may be in the idle class, and otherwise zero.
    thread: AtomicI32,
    core: AtomicUsize,
    /// How many answers it has given its caller since it began.
    answers: AtomicU64,
    answers_at_last_check: AtomicU64,
    was_starved: AtomicBool,
    mailbox: Mutex<Option<Reply>>,
    has_mail: AtomicBool,
}

#[derive(Default)]
#[repr(align(128))]
struct CachePadded<T>(T);

/// What the supervisor found.
#[derive(PartialEq, Eq)]
pub enum Check {
    Off,
    Serving,
    /// It has just been evicted.
    Stalled,
    /// It was evicted before, and has yet to notice.
    Leaving,
}

impl Follower {
    /// Moves the calling thread to the caller's core, if it can.
    pub fn begin(&self, cores: &Cores, caller: u32) -> bool {
        let Some(core) = callers::last_core(caller).filter(|&core| cores.move_to(core)) else { return false };
        self.core.store(core, SeqCst);
        self.answers.store(0, SeqCst);
        self.was_starved.store(false, SeqCst);
        self.answers_at_last_check.store(u64::MAX, SeqCst);
        self.caller.0.store(caller, SeqCst);
        self.thread.store(gettid().as_raw_pid(), SeqCst);
        true
    }

    /// False once it has been evicted.
    pub fn follows(&self, caller: u32) -> bool {
        caller != UNSEEN && self.caller.0.load(SeqCst) == caller
    }

    pub fn note_answer(&self) {
        self.answers.fetch_add(1, SeqCst);
    }

    pub fn answers(&self) -> u64 {
        self.answers.load(SeqCst)
    }

    /// Goes after the caller, if Linux has moved it.
    pub fn catch_up(&self, cores: &Cores, caller: u32) {
        match callers::last_core(caller) {
            Some(core) if core == current_core() => {}
            Some(core) if cores.move_to(core) => self.core.store(core, SeqCst),
            _ => self.leave(cores),
        }
    }

    /// Gives the reply back if the follower cannot take it now.
    pub fn post(&self, caller: u32, reply: Reply) -> Result<(), Reply> {
        match self.mailbox.try_lock() {
            Some(mut mailbox) if mailbox.is_none() && self.follows(caller) => {
                *mailbox = Some(reply);
                self.has_mail.store(true, SeqCst);
                Ok(())
            }
            _ => Err(reply),
        }
    }

    pub fn take_mail(&self) -> Option<Reply> {
        if !self.has_mail.load(SeqCst) {
            return None;
        }
        let mut mailbox = self.mailbox.try_lock()?;
        self.has_mail.store(false, SeqCst);
        mailbox.take()
    }

    /// For its own thread, once it has left. Whoever locks the mailbox after this sees that nobody is followed.
    pub fn take_last_mail(&self) -> Option<Reply> {
        let mut mailbox = self.mailbox.lock();
        self.has_mail.store(false, SeqCst);
        mailbox.take()
    }

    /// Makes its own thread an ordinary one at once.
    pub fn leave(&self, cores: &Cores) {
        self.caller.0.store(UNSEEN, SeqCst);
        if self.thread.load(SeqCst) != 0 {
            cores.restore();
            self.thread.store(0, SeqCst);
        }
    }

    /// Whether it was evicted while its caller slept, and so most likely waited for it. Otherwise the caller was computing.
    pub fn was_starved(&self) -> bool {
        self.was_starved.load(SeqCst)
    }

    /// An eviction is repeated until the thread has left, because the thread may undo it if it was just moving.
    pub fn check(&self, cores: &Cores) -> Check {
        let Some(thread) = Pid::from_raw(self.thread.load(SeqCst)) else { return Check::Off };
        let answers = self.answers();
        if self.answers_at_last_check.swap(answers, SeqCst) != answers {
            return Check::Serving;
        }
        let caller = self.caller.0.load(SeqCst);
        let was_following = caller != UNSEEN;
        if was_following {
            self.was_starved.store(callers::is_runnable(caller) != Ok(true), SeqCst);
            self.caller.0.store(UNSEEN, SeqCst);
        }
        cores.evict(thread, self.core.load(SeqCst));
        if was_following { Check::Stalled } else { Check::Leaving }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread};

    use super::*;
    use crate::fuse::readers::scheduling::enter_idle_class;

    #[test]
    fn a_follower_that_answers_nothing_for_a_tick_is_made_an_ordinary_thread_and_takes_no_more_mail() {
        // Without the privilege, no reader ever follows.
        let Some(cores) = Cores::if_class_can_change() else { return };
        let (follower, caller, step) = (Follower::default(), gettid().as_raw_pid() as u32, Barrier::new(2));
        let (checks, classes, posts) = thread::scope(|scope| {
            scope.spawn(|| {
                follower.begin(&cores, caller);
                enter_idle_class();
                step.wait();
                step.wait();
            });
            step.wait();
            let class = || callers::scheduling_class(follower.thread.load(SeqCst) as u32);
            let post = || follower.post(caller, Box::new(|| {})).is_ok() && follower.take_mail().is_some();
            let first = follower.check(&cores);
            follower.note_answer();
            let (second, class_before, post_before) = (follower.check(&cores), class(), post());
            let checks = [first, second, follower.check(&cores), follower.check(&cores)];
            let seen = (checks, [class_before, class()], [post_before, post()]);
            step.wait();
            seen
        });
        assert!(checks == [Check::Serving, Check::Serving, Check::Stalled, Check::Leaving]);
        assert_eq!(classes, [Some(libc::SCHED_IDLE), Some(libc::SCHED_OTHER)]);
        assert_eq!(posts, [true, false]);
    }
}
