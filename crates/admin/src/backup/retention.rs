//! How many backups a folder keeps.
//!
//! A copy of the folder, as a site's own backup system makes, has no snapshots of its own. It restores for as long as the
//! original keeps the same backups. So by default none is given up soon after it was the latest, however often they
//! are made.

use std::num::NonZeroU16;

use rankfs_proto::{Timestamp, snapshot::MAX_SNAPSHOTS};

const USUALLY_KEPT: usize = 7;
/// For so long after its successor was made, a backup is kept beyond that number.
const GRACE_SECONDS: i64 = 2 * 24 * 3600;
/// That is enough for hourly ones, and leaves some snapshots to other folders.
const MOST_IN_GRACE: usize = 50;

/// How many of the oldest to give up, of backups that were made at these times. The latest always stays.
///
/// `in_cluster` counts the snapshots of all folders. The next backup takes its snapshot before any is removed, so one
/// place must stay free.
pub fn surplus(times: &[Timestamp], keep: Option<NonZeroU16>, in_cluster: usize) -> usize {
    let Some(latest) = times.last() else { return 0 };
    let in_grace = 1 + times.iter().filter(|time| latest.seconds - time.seconds < GRACE_SECONDS).count();
    let wanted = keep.map_or(in_grace.clamp(USUALLY_KEPT, MOST_IN_GRACE), |keep| keep.get().into());
    let crowding = (in_cluster + 1).saturating_sub(MAX_SNAPSHOTS);
    times.len().saturating_sub(wanted).max(crowding).min(times.len() - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of so many, made at this interval.
    fn kept(count: i64, hours: f64, keep: u16, in_cluster: usize) -> usize {
        let time = |number| Timestamp { seconds: (number as f64 * hours * 3600.0) as i64, nanos: 0 };
        let times = Vec::from_iter((0..count).map(time));
        times.len() - surplus(&times, NonZeroU16::new(keep), in_cluster)
    }

    #[test]
    fn by_default_a_week_of_daily_backups_stays_and_two_days_of_hourly_ones() {
        assert_eq!([24.0, 1.0, 0.1].map(|hours| kept(60, hours, 0, 60)), [7, 49, 50]);
        assert_eq!([0, 1, 7].map(|count| kept(count, 24.0, 0, 7)), [0, 1, 7]);
    }

    #[test]
    fn a_number_that_was_asked_for_is_kept_exactly() {
        assert_eq!([1, 30].map(|keep| kept(40, 1.0, keep, 40)), [1, 30]);
    }

    #[test]
    fn a_folder_makes_room_for_the_next_snapshot_but_never_gives_up_its_latest() {
        assert_eq!([kept(3, 24.0, 0, 63), kept(3, 24.0, 0, 64), kept(1, 24.0, 0, 64)], [3, 2, 1]);
    }
}
