//! How the network and the store behave between faults.

use std::time::Duration;

use crate::dice::{Dice, micros, millis};

#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// The longest ordinary one-way trips.
    pub network: Duration,
    pub store: Duration,
    /// The chance that a trip takes up to `straggle` instead.
    pub stragglers: f64,
    pub straggle: Duration,
    /// The chance that a store operation's sender gets no answer. It may still land, even much later.
    pub store_unknown: f64,
    /// The same for an operation that a partition holds up. The others wait for it to heal.
    pub store_gives_up: f64,
    /// The chance that a process is briefly busy, so that its events come as a batch.
    pub busy: f64,
    pub slowest_job: Duration,
    pub drift: bool,
    /// A client's kernel gives up a dead path. Behind a relay, it would not notice.
    pub paths_time_out: bool,
}

impl Weather {
    pub const FAIR: Weather = Weather {
        network: micros(300),
        store: millis(2),
        stragglers: 0.0,
        straggle: millis(20),
        store_unknown: 0.0,
        store_gives_up: 0.0,
        busy: 0.0,
        slowest_job: millis(2),
        drift: true,
        paths_time_out: false,
    };

    pub(super) fn network_delay(&self, dice: &mut Dice) -> Duration {
        self.delay(dice, self.network)
    }

    pub(super) fn store_delay(&self, dice: &mut Dice) -> Duration {
        self.delay(dice, self.store)
    }

    fn delay(&self, dice: &mut Dice, usual: Duration) -> Duration {
        let most = if dice.chance(self.stragglers) { self.straggle } else { usual };
        dice.evenly(micros(20), most)
    }
}
