//! Interrupts that the file system could not take yet.
//!
//! The kernel sends an interrupt as soon as its request has been read, so it can overtake that request on another thread. It
//! sends it again if it is answered with EAGAIN, and refuses that answer once the request is no longer open. So the kernel's
//! own table says which requests are open, and ordinary requests pay nothing for being interruptible.
//!
//! It sends the interrupt again at once, and ahead of all else. So each EAGAIN waits, for twice as long as the last.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashSet},
    time::{Duration, Instant},
};

use crate::RequestId;

const FIRST_WAIT: Duration = Duration::from_millis(1);
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Interrupts {
    untaken: HashSet<RequestId>,
    /// When each is to be repeated, and how long that wait is.
    due: BinaryHeap<Reverse<(Instant, Duration, RequestId)>>,
}

impl Interrupts {
    pub fn note(&mut self, request: RequestId, was_taken: bool, now: Instant) {
        if was_taken {
            self.untaken.remove(&request);
        } else if self.untaken.insert(request) {
            self.due.push(Reverse((now + FIRST_WAIT, FIRST_WAIT, request)));
        }
    }

    /// Calls `repeat` for each that is due, which says whether that request is still open. Returns when to call this again.
    pub fn repeat_due(&mut self, now: Instant, mut repeat: impl FnMut(RequestId) -> bool) -> Option<Instant> {
        loop {
            let Reverse((at, wait, request)) = *self.due.peek()?;
            if at > now {
                return Some(at);
            }
            self.due.pop();
            if self.untaken.contains(&request) && repeat(request) {
                let wait = LONGEST_WAIT.min(2 * wait);
                self.due.push(Reverse((now + wait, wait, request)));
            } else {
                self.untaken.remove(&request);
            }
        }
    }
}

#[test]
fn an_interrupt_is_repeated_ever_more_slowly_until_it_is_taken_or_its_request_has_ended() {
    let (mut interrupts, start) = (Interrupts::default(), Instant::now());
    let [taken, ended] = [2, 4].map(RequestId);
    [taken, ended, ended].into_iter().for_each(|request| interrupts.note(request, false, start));
    let (mut repeats, mut next) = (Vec::new(), Some(start));
    while let Some(now) = next {
        let millis = (now - start).as_millis();
        next = interrupts.repeat_due(now, |request| {
            repeats.push((millis, request.0));
            millis < 7
        });
        interrupts.note(taken, millis > 0, now);
    }
    assert_eq!(repeats, [(1, 2), (1, 4), (3, 4), (7, 4)]);
    assert!(interrupts.untaken.is_empty());
}
