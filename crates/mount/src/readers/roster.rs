//! Which readers are on duty, which callers are followed, and what the spare readers have been told to do.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use rustc_hash::FxHashMap;

use crate::process::UNSEEN;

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
    /// By caller: whether its follower has arrived on its core.
    followed: FxHashMap<u32, bool>,
    /// How many requests each of the other callers has made in this window.
    requests: FxHashMap<u32, u32>,
    window_began: Instant,
}

impl Roster {
    /// Every reader begins on duty.
    pub fn new(readers: usize) -> Roster {
        Roster {
            on_duty: readers,
            spare: 0,
            orders: VecDeque::new(),
            followed: FxHashMap::default(),
            requests: FxHashMap::default(),
            window_began: Instant::now(),
        }
    }

    pub fn is_followed(&self, caller: u32) -> bool {
        self.followed.get(&caller) == Some(&true)
    }

    /// Counts a request, and orders a follower if its caller is busy. Says whether it gave an order.
    pub fn count_request(&mut self, caller: u32, now: Instant) -> bool {
        if caller == UNSEEN || self.followed.contains_key(&caller) {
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
        self.followed.insert(caller, false);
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
        let is_relieved = self.on_duty > 1 || may_be_last;
        self.on_duty -= usize::from(is_relieved);
        self.spare += usize::from(is_relieved);
        is_relieved
    }

    pub fn note_arrival(&mut self, caller: u32) {
        self.followed.insert(caller, true);
    }

    /// The follower is a spare reader again. If nobody else is reading, it gets an order to.
    pub fn end_following(&mut self, caller: u32) {
        self.followed.remove(&caller);
        self.spare += 1;
        self.call_one();
    }

    pub fn next_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    fn give(&mut self, order: Order) -> bool {
        self.spare -= 1;
        self.orders.push_back(order);
        true
    }
}
