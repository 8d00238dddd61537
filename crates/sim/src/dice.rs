//! The one source of chance. A run is a function of its seed.

use std::{ops::RangeInclusive, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Clone)]
pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(SmallRng::seed_from_u64(seed))
    }

    /// Dice of their own for one part of a run.
    pub fn fork(&mut self) -> Dice {
        Dice::new(self.any())
    }

    pub fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound)
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        self.pick(choices).expect("there is something to choose from")
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        choices.choose(&mut self.0).cloned()
    }

    pub fn weighted<T: Copy>(&mut self, choices: &[(T, u32)]) -> Option<T> {
        choices.choose_weighted(&mut self.0, |choice| choice.1).ok().map(|choice| choice.0)
    }

    pub fn evenly(&mut self, least: Duration, most: Duration) -> Duration {
        Duration::from_nanos(self.within(least.as_nanos() as u64..=most.as_nanos() as u64))
    }

    /// Every power of two between the bounds is about equally likely, since races hide at every scale.
    pub fn any_scale(&mut self, least: Duration, most: Duration) -> Duration {
        let doublings = (most.as_nanos() / least.as_nanos()).ilog2();
        let floor = least * (1 << self.within(0..=doublings.into()));
        self.evenly(floor, most.min(floor * 2))
    }
}
