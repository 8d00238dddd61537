//! Which readers are on duty, which callers are followed, and what the spare readers have been told to do.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::callers::UNSEEN;

/// Requests never block the readers on duty, so they need only keep up with the cache.
const MAX_ON_DUTY: usize = 8;
/// A caller is worth following once it has made this many requests within one window.
const BUSY_REQUESTS: u32 = 6;
const WINDOW: Duration = Duration::from_millis(2);

/// For a spare reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Duty,
    Follow(u32),
}

pub struct Roster {
    /// Counts those that have been ordered on duty, too.
    on_duty: usize,
    /// Those that have no order.
    spare: usize,
    orders: VecDeque<Order>,
    /// The callers that have a follower, or for which one has been ordered.
    followed: FxHashSet<u32>,
    /// How many requests each of the other callers has made in this window.
    requests: FxHashMap<u32, u32>,
    window_began: Instant,
    has_ended: bool,
}

impl Roster {
    /// Every reader begins on duty.
    pub fn new(readers: usize) -> Roster {
        Roster {
            on_duty: readers,
            spare: 0,
            orders: VecDeque::new(),
            followed: FxHashSet::default(),
            requests: FxHashMap::default(),
            window_began: Instant::now(),
            has_ended: false,
        }
    }

    /// Counts a request, and orders a follower if its caller is busy. Says whether it gave an order.
    pub fn count_request(&mut self, caller: u32, now: Instant) -> bool {
        if self.has_ended || caller == UNSEEN || self.followed.contains(&caller) {
            return false;
        }
        if now - self.window_began > WINDOW {
            self.window_began = now;
            self.requests.clear();
        }
        let requests = self.requests.entry(caller).or_default();
        *requests += 1;
        // One reader never follows, since all the followers may be stuck in `/proc` until it has served a request.
        if *requests < BUSY_REQUESTS || self.spare == 0 || self.spare + self.on_duty < 2 {
            return false;
        }
        self.requests.remove(&caller);
        self.followed.insert(caller);
        self.give(Order::Follow(caller))
    }

    /// Orders one more reader on duty, if there is one. Says whether it gave an order.
    pub fn call_another(&mut self) -> bool {
        let is_possible = self.spare > 0 && self.on_duty < MAX_ON_DUTY;
        self.on_duty += usize::from(is_possible);
        is_possible && self.give(Order::Duty)
    }

    /// The same, if none is on duty.
    pub fn call_one(&mut self) -> bool {
        self.on_duty == 0 && self.call_another()
    }

    /// Makes a reader on duty a spare one, unless nobody would be left to read.
    pub fn relieve(&mut self, may_be_last: bool) -> bool {
        let is_relieved = !self.has_ended && (self.on_duty > 1 || may_be_last);
        self.on_duty -= usize::from(is_relieved);
        self.spare += usize::from(is_relieved);
        is_relieved
    }

    /// The follower is a spare reader again. If nobody else is reading, it gets an order to.
    pub fn end_following(&mut self, caller: u32) {
        self.followed.remove(&caller);
        self.spare += 1;
        self.call_one();
    }

    /// All go on duty, and stay there.
    pub fn end(&mut self) {
        self.has_ended = true;
    }

    pub fn next_order(&mut self) -> Option<Order> {
        if self.has_ended { Some(Order::Duty) } else { self.orders.pop_front() }
    }

    fn give(&mut self, order: Order) -> bool {
        self.spare -= 1;
        self.orders.push_back(order);
        true
    }
}

#[test]
fn only_a_busy_caller_is_followed_and_one_reader_is_always_left_to_read() {
    let (mut roster, start) = (Roster::new(3), Instant::now());
    assert_eq!([0; 3].map(|_| roster.relieve(false)), [true, true, false]);
    assert!((1..100).all(|n| !roster.count_request(1, start + n * WINDOW)));
    let is_followed =
        |roster: &mut Roster, caller| (0..BUSY_REQUESTS).any(|_| roster.count_request(caller, start));
    assert_eq!([UNSEEN, 7, 7].map(|caller| is_followed(&mut roster, caller)), [false, true, false]);
    assert!(roster.relieve(true));
    assert_eq!([8, 9].map(|caller| is_followed(&mut roster, caller)), [true, false]);
    roster.end_following(7);
    assert_eq!(roster.orders, [Order::Follow(7), Order::Follow(8), Order::Duty]);
}
