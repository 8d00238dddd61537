//! What was done to the cluster, and who held each rank.

use std::{collections::BTreeMap, ops::Range};

use rankfs_proto::{Epoch, RankId, time::EVICT_AFTER};

use crate::{
    faults::Kind,
    history::{Event, Fault, History, Log, NEVER, SECOND, Time},
};

/// For how long a fault may be felt after it has been healed.
pub const AFTERMATH: Time = 10 * SECOND;
/// A client that loses its link was last heard a renewal ago, and needs a moment to connect again.
const SILENCE_MARGIN: Time = 4 * SECOND;
/// A process looks ten times a second whether its client has stopped.
const STOP_NOTICED_WITHIN: Time = 2 * SECOND;
/// How many of the store's answers one call may wait for in turn. With no such limit, a store that is always a little
/// slow would excuse any wait.
const STORE_TRIPS: Time = 4;

pub struct Span<'a> {
    pub from: Time,
    pub to: Time,
    pub fault: &'a Fault,
}

pub struct Sighting<'a> {
    pub time: Time,
    pub epoch: Epoch,
    pub server: &'a str,
}

/// All are oldest first.
pub struct Timeline<'a> {
    pub faults: Vec<Span<'a>>,
    pub holders: BTreeMap<RankId, Vec<Sighting<'a>>>,
    store_stalls: Vec<Range<Time>>,
    /// By the name of its log, when a process saw that its client had stopped.
    stops: BTreeMap<&'a str, Time>,
}

impl<'a> Timeline<'a> {
    pub fn of(history: &'a History) -> Timeline<'a> {
        let (mut faults, mut holders) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut store_stalls, mut stops) = (Vec::new(), BTreeMap::new());
        for (log, time, event) in history.events() {
            match event {
                Event::StoreStalled { began } => store_stalls.push(*began..time),
                Event::Stopped => _ = stops.insert(&*log.name, time),
                Event::Began(id, fault) => {
                    faults.insert((&log.name, id), Span { from: time, to: NEVER, fault });
                }
                Event::Healed(id) => {
                    faults.entry((&log.name, id)).and_modify(|span| span.to = time);
                }
                Event::Serving { rank, epoch, server } => {
                    holders.entry(*rank).or_default().push(Sighting { time, epoch: *epoch, server });
                }
                _ => {}
            }
        }
        let mut faults: Vec<_> = faults.into_values().collect();
        faults.sort_by_key(|span| span.from);
        store_stalls.sort_by_key(|stall| stall.start);
        Timeline { faults, holders, store_stalls, stops }
    }

    /// For how much of `from..to` the store kept a plain write waiting, as far as that explains one call's wait.
    pub fn store_stalled_for(&self, from: Time, to: Time) -> Time {
        let (mut total, mut counted_to, mut longest) = (0, from, 0);
        let begun = self.store_stalls.iter().take_while(|stall| stall.start < to);
        for stall in begun.filter(|stall| stall.end > from) {
            let end = stall.end.min(to).max(counted_to);
            total += end.saturating_sub(stall.start.max(counted_to));
            (counted_to, longest) = (end, longest.max(stall.end - stall.start));
        }
        total.min(STORE_TRIPS * longest)
    }

    /// When a wait that began at `from` had lasted for `limit`, without the store's stalls.
    pub fn own_wait_reaches(&self, from: Time, limit: Time) -> Time {
        let mut time = from;
        loop {
            match from + limit + self.store_stalled_for(from, time) {
                later if later > time => time = later,
                _ => return time,
            }
        }
    }

    /// The faults that may be felt at some time in `from..=to`.
    pub fn felt(&self, from: Time, to: Time) -> impl Iterator<Item = &Span<'a>> {
        self.faults.iter().filter(move |span| span.from <= to && span.to.saturating_add(AFTERMATH) >= from)
    }

    pub fn is_harmed(&self, server: &str, from: Time, to: Time) -> bool {
        self.felt(from, to).any(|span| span.fault.servers.iter().any(|victim| victim == server))
    }

    pub fn stop_of(&self, log: &Log) -> Time {
        self.stops.get(&*log.name).copied().unwrap_or(NEVER)
    }

    /// Whether an eviction may be felt at some time in `from..=to`. One that has stopped the client is felt for good.
    pub fn may_be_evicted(&self, log: &Log, from: Time, to: Time) -> bool {
        let stop = self.stop_of(log);
        self.could_have_evicted(log, from, to)
            || (stop != NEVER
                && stop <= to.saturating_add(STOP_NOTICED_WITHIN)
                && self.could_have_evicted(log, 0, stop))
    }

    /// Whether faults had kept this process silent long enough for an eviction by `to`, or evicted it, while it could
    /// still have been unaware of that at `from`.
    pub fn could_have_evicted(&self, log: &Log, from: Time, to: Time) -> bool {
        let Some(seat) = log.seat() else { return false };
        let born = log.events[0].0;
        let (mut start, mut end, mut ordered) = (0, 0, NEVER);
        let mut silences =
            self.faults.iter().filter(|span| span.to > born && span.fault.silenced.contains(&seat));
        silences.any(|span| {
            if span.from.saturating_sub(SILENCE_MARGIN) > end {
                start = span.from.saturating_sub(SILENCE_MARGIN);
            }
            // It cannot hear of an order while one fault after another keeps it cut off with no break.
            if span.from.saturating_add(SILENCE_MARGIN) > end {
                ordered = NEVER;
            }
            end = end.max(span.to.saturating_add(SILENCE_MARGIN));
            let due = if span.fault.kind == Kind::EvictByHand {
                ordered = ordered.min(span.from);
                ordered
            } else {
                ordered.min(start + EVICT_AFTER.as_micros() as Time)
            };
            due <= end.min(to) && from <= end.saturating_add(AFTERMATH)
        })
    }
}
