//! The old names of directories and open files that this mount has just renamed, or has just had the kernel [move](super::moves).
//!
//! Before the kernel uses a name that it has cached, it asks for it again. If the name has gone, it drops its entry,
//! even if a rename has meanwhile given that entry the new name. Then `getcwd` fails inside the directory, and whatever
//! is mounted there is detached. A file seems deleted in `/proc`. So such a look-up is told that the name is still good. Its caller learns the truth
//! from the next request, in which the kernel asks for the attributes. A call that makes no such
//! request must hear the truth at once, and the helper then brings a directory's entry back.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rankfs_fuse::INodeNo;
use rankfs_proto::Name;
use rustc_hash::FxHashMap;

use super::stale::NEXT_REQUEST_WITHIN;
use crate::{Found, Kernel, Node};

const SWEEP_EVERY: usize = 256;
/// For a thread that is held up between the look-up that drops an entry and its next one.
const OCCUPANTS_KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Departures(pub Mutex<FxHashMap<(INodeNo, Name), Renamed>>);

/// The directories that have just left these names, whatever has them now. If that is something else, a look-up has no answer
/// that is sure to leave the kernel's entry alone, since it does not say which of the two it is about.
#[derive(Default)]
pub(crate) struct LastOccupants(pub Mutex<FxHashMap<(INodeNo, Name), (INodeNo, Instant)>>);

impl LastOccupants {
    pub fn note(&self, place: (INodeNo, Name), id: INodeNo) {
        let mut occupants = self.0.lock();
        if occupants.len().is_multiple_of(SWEEP_EVERY) {
            occupants.retain(|_, (_, left_at)| left_at.elapsed() < OCCUPANTS_KEPT_FOR);
        }
        occupants.insert(place, (id, Instant::now()));
    }

    /// The one whose entry a look-up may have been about, if the kernel sent that after this time. If that is missed,
    /// `getcwd` fails there until the new name is next looked up (bug C6).
    pub fn of(&self, place: &(INodeNo, Name), sent_after: Option<Instant>) -> Option<INodeNo> {
        let (id, left_at) = *self.0.lock().get(place)?;
        (sent_after < Some(left_at + NEXT_REQUEST_WITHIN) && left_at.elapsed() < OCCUPANTS_KEPT_FOR)
            .then_some(id)
    }
}

/// What had the name, and when its rename ended.
type Renamed = (INodeNo, Option<Instant>);

/// It lasts as long as the rename, and counts for nothing afterwards unless its [end](Departure::note_end) is noted.
pub struct Departure<'a> {
    departures: &'a Departures,
    place: (INodeNo, Name),
}

fn is_recent(ended_at: Option<Instant>) -> bool {
    ended_at.is_none_or(|at| at.elapsed() < NEXT_REQUEST_WITHIN)
}

impl Departures {
    /// For an entry that a look-up has moved.
    pub fn note(&self, place: (INodeNo, Name), id: INodeNo) {
        self.insert(place, (id, Some(Instant::now())));
    }

    fn insert(&self, place: (INodeNo, Name), renamed: Renamed) {
        let mut departures = self.0.lock();
        if departures.len().is_multiple_of(SWEEP_EVERY) {
            departures.retain(|_, (_, ended_at)| is_recent(*ended_at));
        }
        departures.insert(place, renamed);
    }
}

impl Kernel {
    /// None unless the kernel has a directory at this name, or that file.
    pub fn begin_departure(
        &self,
        place: (INodeNo, Name),
        open_file: Option<INodeNo>,
    ) -> Option<Departure<'_>> {
        let id = open_file.or_else(|| self.inodes.directory_at(&place))?;
        self.departures.insert(place.clone(), (id, None));
        Some(Departure { departures: &self.departures, place })
    }

    /// A directory had this name at some time after `since`. If that is after a departure, the kernel's entry for the name is
    /// a new one, which must hear the truth.
    pub fn note_arrival(&self, place: &(INodeNo, Name), since: Instant) {
        let mut departures = self.departures.0.lock();
        if departures.get(place).is_some_and(|(_, ended_at)| ended_at.is_some_and(|at| at <= since)) {
            departures.remove(place);
        }
    }

    /// The answer for a look-up that has found nothing, if it is one of a cached name.
    pub fn departed_from(&self, dir: INodeNo, name: &Name) -> Option<Found> {
        let (id, ended_at) = *self.departures.0.lock().get(&(dir, name.clone()))?;
        let attr = self.inodes.with(id, |known| Some(known.attr.clone())).filter(|_| is_recent(ended_at))?;
        Some(Found { node: Node::Departed(id), ..Found::new(dir, name.clone(), attr) })
    }
}

impl Departure<'_> {
    pub fn note_end(&self) {
        if let Some((_, ended_at)) = self.departures.0.lock().get_mut(&self.place) {
            *ended_at = Some(Instant::now());
        }
    }
}

impl Drop for Departure<'_> {
    fn drop(&mut self) {
        let mut departures = self.departures.0.lock();
        if let Some((_, None)) = departures.get(&self.place) {
            departures.remove(&self.place);
        }
    }
}
