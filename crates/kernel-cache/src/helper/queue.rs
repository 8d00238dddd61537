//! Which errands run, and which wait. It has no clock and does no I/O.
//!
//! Each running errand takes a thread, so their number is bounded. The bound is for each [class](Class) at each rank, which is a
//! *lane*: a rank that is down then holds up no other's files. Errands that are alike and have yet to begin share one run,
//! so a file that is asked about again and again takes no more room.

use std::{collections::VecDeque, sync::Arc};

use rankfs_proto::RankId;
use rustc_hash::FxHashMap;

use super::errand::{Class, Errand};

/// More would only wait for the same lock. It is not 1, since an errand's own requests may ask for another.
const MOST_ALIKE: usize = 4;

pub type Serial = u64;
type LaneId = (Class, Option<RankId>);

/// `W` is whoever waits for an outcome.
pub struct Queue<W> {
    lanes: FxHashMap<LaneId, Lane>,
    waiting: FxHashMap<Arc<Errand>, Vec<W>>,
    running: FxHashMap<Serial, Run<W>>,
    /// How many runs each errand has.
    runs: FxHashMap<Arc<Errand>, usize>,
    last_serial: Serial,
}

#[derive(Default)]
struct Lane {
    waiting: VecDeque<Arc<Errand>>,
    running: usize,
}

struct Run<W> {
    errand: Arc<Errand>,
    lane: LaneId,
    waiters: Vec<W>,
}

fn most_at_once(class: Class) -> usize {
    match class {
        Class::Looking | Class::Locking | Class::Transferring => 128,
        // A path has no one rank.
        Class::Walking => 512,
        Class::Evicting => 16,
    }
}

impl<W> Queue<W> {
    pub fn new() -> Queue<W> {
        let (lanes, waiting, running, runs) = Default::default();
        Queue { lanes, waiting, running, runs, last_serial: 0 }
    }

    /// Returns those who wait for the errand's next run, for the caller to join.
    pub fn add(&mut self, errand: Errand, rank: Option<RankId>) -> &mut Vec<W> {
        self.waiting.entry(Arc::new(errand)).or_insert_with_key(|errand| {
            self.lanes.entry((errand.class(), rank)).or_default().waiting.push_back(errand.clone());
            Vec::new()
        })
    }

    /// An errand that may begin now. It counts as running until it is [ended](Self::end).
    pub fn begin_next(&mut self) -> Option<Serial> {
        let has_room = |errand: &Arc<Errand>| self.runs.get(errand).is_none_or(|&runs| runs < MOST_ALIKE);
        let mut open = self.lanes.iter_mut().filter(|((class, _), lane)| lane.running < most_at_once(*class));
        let (lane, errand) = open.find_map(|(&id, lane)| {
            let errand = lane.waiting.remove(lane.waiting.iter().position(has_room)?)?;
            lane.running += 1;
            Some((id, errand))
        })?;
        *self.runs.entry(errand.clone()).or_default() += 1;
        let waiters = self.waiting.remove(&errand).expect("it was in a lane");
        self.last_serial += 1;
        self.running.insert(self.last_serial, Run { errand, lane, waiters });
        Some(self.last_serial)
    }

    pub fn running(&self) -> impl Iterator<Item = Serial> {
        self.running.keys().copied()
    }

    /// None unless it is running.
    pub fn errand(&self, serial: Serial) -> Option<&Errand> {
        self.running.get(&serial).map(|run| &*run.errand)
    }

    /// Returns those who have waited for it.
    pub fn end(&mut self, serial: Serial) -> Vec<W> {
        let Some(Run { errand, lane, waiters }) = self.running.remove(&serial) else { return Vec::new() };
        self.lanes.get_mut(&lane).expect("lanes stay").running -= 1;
        if let Some(runs @ 2..) = self.runs.remove(&errand) {
            self.runs.insert(errand, runs - 1);
        }
        waiters
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use rankfs_fuse::INodeNo;

    use super::{super::errand::Act, *};

    #[test]
    fn stuck_errands_hold_up_neither_another_rank_nor_another_class() {
        let mut queue = Queue::new();
        (0..5000).for_each(|id| queue.add(Errand::File(INodeNo(id), Act::Touch), Some(1)).push(id));
        let stuck: Vec<_> = from_fn(|| queue.begin_next()).collect();
        assert_eq!(stuck.len(), most_at_once(Class::Locking));

        queue.add(Errand::File(INodeNo(9000), Act::Touch), Some(0)).push(9000);
        queue.add(Errand::File(INodeNo(0), Act::Size { attempt: 0 }), Some(1)).push(9001);
        assert_eq!(from_fn(|| queue.begin_next()).count(), 2);

        assert_eq!(queue.end(stuck[0]), [0]);
        let next = queue.begin_next().unwrap();
        assert_eq!(queue.end(next), [stuck.len() as u64]);
    }

    #[test]
    fn alike_errands_share_only_a_run_that_begins_after_they_were_asked_for() {
        let (mut queue, mut begun) = (Queue::new(), Vec::new());
        for waiter in 0..1000 {
            queue.add(Errand::File(INodeNo(7), Act::Touch), Some(0)).push(waiter);
            begun.extend(queue.begin_next());
        }
        queue.add(Errand::File(INodeNo(8), Act::Touch), Some(0)).push(1000);
        let other = queue.begin_next().unwrap();
        assert_eq!((begun.len(), queue.end(other)), (MOST_ALIKE, vec![1000]));

        assert_eq!(queue.end(begun[0]), [0]);
        let shared = queue.begin_next().unwrap();
        assert!(queue.end(shared).into_iter().eq(MOST_ALIKE..1000) && queue.begin_next().is_none());
    }
}
