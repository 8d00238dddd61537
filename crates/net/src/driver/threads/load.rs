//! How busy each thread is, and which should have a connection. Connections are packed onto the first
//! threads, spill over when one is hot, and come back when there is room.

use std::time::Duration;

use rankfs_proto::Instant;

pub type Percent = u32;

/// Load is measured over this long.
pub const WINDOW: Duration = Duration::from_millis(4);
const HOT: Percent = 80;
const ROOMY: Percent = 50;
/// Two threads become one if that would be no busier than this. The gap to `HOT` keeps connections still.
const MERGED: Percent = 55;
/// When no thread is roomy, a move must lead to one that is this much cooler.
const WORTH_A_MOVE: Percent = 20;
/// Moves are slow enough for their effect to be measured before too many are made.
const ARRIVALS_PER_MOVE: u32 = 32;

/// One thread's account of its own time.
#[derive(Default)]
pub struct Meter {
    since: Instant,
    idle: Duration,
    arrivals: u32,
    load: Percent,
    /// How many connections may leave before the next window ends.
    pub moves: u32,
}

impl Meter {
    /// Counts work that has come after `idle`. Returns the load, if a window has just ended.
    pub fn count(&mut self, now: Instant, idle: Duration) -> Option<Percent> {
        self.idle += idle;
        self.arrivals += 1;
        let window = now - self.since;
        if window < WINDOW {
            return None;
        }
        let busy = (100.0 * window.saturating_sub(self.idle).div_duration_f32(window)) as Percent;
        let load = if self.idle > WINDOW { busy } else { (busy + 3 * self.load) / 4 };
        let moves = 1 + self.arrivals / ARRIVALS_PER_MOVE;
        *self = Meter { since: now, load, moves, ..Meter::default() };
        Some(load)
    }
}

pub fn first_with_room(loads: &[Percent]) -> usize {
    let coolest = || (0..loads.len()).min_by_key(|&index| loads[index]).unwrap_or(0);
    loads.iter().position(|&load| load < ROOMY).unwrap_or_else(coolest)
}

/// Where a connection of thread `own` should go, if anywhere. A thread that has only one would merely
/// pass its load on.
pub fn better_than(own: usize, loads: &[Percent], is_shared: bool) -> Option<usize> {
    if loads[own] < HOT {
        return loads[..own].iter().position(|load| load + loads[own] <= MERGED);
    }
    Some(first_with_room(loads)).filter(|&other| is_shared && loads[other] + WORTH_A_MOVE <= loads[own])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_spill_from_a_hot_thread_and_return_to_a_cool_one() {
        assert_eq!(better_than(0, &[70, 0, 0], true), None);
        assert_eq!(better_than(0, &[90, 60, 0, 0], true), Some(2));
        assert_eq!(better_than(0, &[90, 60, 0, 0], false), None);
        assert_eq!(better_than(0, &[100, 90, 60], true), Some(2));
        assert_eq!(better_than(0, &[100, 90, 95], true), None);
        assert_eq!(better_than(2, &[60, 30, 20], true), Some(1));
        assert_eq!(better_than(1, &[40, 40, 0], true), None);
    }
}
