//! A cluster whose daemons have the newest release, at the level before, with clients of that level.

use std::time::Duration;

use rankfs_proto::{Instant, Level, control::Action, level::Newest, probe::has_encoded_newest};

use super::Cluster;
use crate::{
    dice::{Dice, millis, seconds},
    promise,
};

/// The monitors refuse while a daemon is down.
const TRY_EVERY: Duration = seconds(2);
const TRIES: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upgrade {
    Finished,
    Unfinished,
    /// So long after the start.
    FinishesAt(Duration),
}

impl Upgrade {
    /// Half begin at the older level.
    pub fn draw(dice: &mut Dice) -> Upgrade {
        let finishing = Upgrade::FinishesAt(seconds(2) + dice.any_scale(millis(10), seconds(10)));
        dice.one_of(&[Upgrade::Finished, Upgrade::Finished, Upgrade::Unfinished, finishing])
    }

    pub fn first_level(self) -> Level {
        if self == Upgrade::Finished { Level::NEWEST } else { Level::NEWEST.previous() }
    }
}

impl Cluster {
    /// Follows each step. Whatever is stored has been encoded in one, and so has a message between ranks or monitors.
    pub(super) fn watch_level(&mut self) {
        let level = self.map().level;
        let is_raised = self.map().version > 0 && level == Level::NEWEST;
        promise!(!has_encoded_newest() || is_raised, "something newer was sent or stored at level {level}");
        let Upgrade::FinishesAt(first) = self.shape.upgrade else { return };
        let is_due = self.now() >= Instant(0) + first + TRY_EVERY * self.upgrade_tries;
        if is_due && self.upgrade_tries < TRIES && self.orders_are_answered() {
            self.upgrade_tries = if is_raised { TRIES } else { self.upgrade_tries + 1 };
            // This stands for whatever the release adds, so that the judge is tested even while that is rare.
            rankfs_namespace::rows::encode(&Newest::at(level, ()));
            self.order(Action::Raise(Level::NEWEST));
        }
    }
}
