//! Tells a server that is cut off from the store, or from part of it, from a store that has stalled.
//!
//! Its own work cannot: one lost disk stalls some journals and not others, and no successor would fare
//! better. So servers ask after the same objects, and the monitors compare the reports. One object is always the
//! rank map. The others are those on which some server's own work has made no progress.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::future::join;
use rankfs_proto::{
    Instant,
    control::{MAP_OBJECT, MAX_PROBED, Pool, Probed, Reach},
    machine::{Effect, Job},
};
use rankfs_store::{Guard, Pending, SharedStore, StoreError};

use super::{
    Done, Out, ServerDone,
    answers::{Answers, Clocks, Patience},
};

const PROBE_EVERY: Duration = Duration::from_millis(500);
const MAX_UNANSWERED: u32 = 16;
const PATIENCE: Patience = Patience {
    faltering: Duration::from_millis(1500),
    lost: Duration::from_secs(4),
    steady: Duration::from_secs(3),
};
/// An object is probed for this long after it was last named.
const KEEP_FOR: Duration = Duration::from_secs(2);
/// Of the objects that hold up this server's own work, in each pool.
const MAX_SUSPECTS: usize = 4;

/// A path may lose only large packets, so a question carries more than a jumbo frame's worth.
static BALLAST: [u8; 12 << 10] = [0; _];
/// No object ever has it, so a write that expects it is refused, and changes nothing.
const IMPOSSIBLE: Guard = Guard { epoch: 1 << 62, position: 1 << 62 };

pub struct Probes {
    metadata: SharedStore,
    data: SharedStore,
    map: Probe,
    others: BTreeMap<Probed, Target>,
}

struct Target {
    probe: Probe,
    wanted_until: Instant,
    /// This server's own work was held up by it, and no probe has been answered since. That outlasts the work, so a
    /// server that has lost its rank to a broken path is known to be unfit until the path is mended.
    suspect: bool,
}

impl Probes {
    pub fn new(metadata: SharedStore, data: SharedStore) -> Probes {
        Probes { metadata, data, map: Probe::new(Clocks::default()), others: BTreeMap::new() }
    }

    /// This server's own work waits for the object.
    pub fn suspect(&mut self, now: Clocks, object: Probed) {
        let suspects =
            self.others.iter().filter(|(other, target)| target.suspect && other.pool == object.pool);
        if suspects.count() < MAX_SUSPECTS {
            self.target(now, object).suspect = true;
        }
    }

    /// Some server cannot reach these objects.
    pub fn compare(&mut self, now: Clocks, objects: &[Probed]) {
        objects.iter().take(MAX_PROBED).for_each(|object| _ = self.target(now, object.clone()));
    }

    fn target(&mut self, now: Clocks, object: Probed) -> &mut Target {
        let new = || Target { probe: Probe::new(now), wanted_until: now.awake, suspect: false };
        let target = self.others.entry(object).or_insert_with(new);
        target.wanted_until = now.awake + KEEP_FOR;
        target
    }

    /// If the server `wants_map`, the probe of that reads it.
    pub fn poll(&mut self, now: Clocks, wants_map: bool, out: &mut Out) {
        self.others.retain(|_, target| target.suspect || now.awake < target.wanted_until);
        let others = self.others.iter_mut().map(|(object, target)| (Some(object), &mut target.probe));
        for (object, probe) in [(None, &mut self.map)].into_iter().chain(others) {
            if probe.start(now) {
                let asked = match object {
                    None if wants_map => {
                        out.push(Effect::Run(read_map(&self.metadata)));
                        continue;
                    }
                    None => Job::light(is_verdict(self.metadata.guard(MAP_OBJECT))),
                    // The store may answer reads and no writes, or the other way round.
                    Some(Probed { pool: Pool::Metadata, name }) => {
                        let read = is_verdict(self.metadata.read(name, 0, BALLAST.len()));
                        let write =
                            is_verdict(self.metadata.swap(name, IMPOSSIBLE, Bytes::from_static(&BALLAST)));
                        Job::light(async { join(read, write).await == (true, true) })
                    }
                    Some(Probed { pool: Pool::Data, name }) => {
                        Job::light(is_verdict(self.data.read(name, 0, BALLAST.len())))
                    }
                };
                let object = object.cloned();
                out.push(Effect::Run(asked.map(|answered| ServerDone(Done::Probe { object, answered }))));
            }
        }
    }

    /// No object means the rank map.
    pub fn finish(&mut self, now: Clocks, object: Option<Probed>, answered: bool) {
        let Some(object) = object else { return self.map.finish(now, answered) };
        if let Some(target) = self.others.get_mut(&object) {
            target.probe.finish(now, answered);
            target.suspect &= !answered;
        }
    }

    pub fn reach(&self, now: Clocks) -> Reach {
        self.map.answers.reach(now)
    }

    /// One of the metadata pool's, if there is any.
    pub fn cannot_reach(&self, now: Clocks) -> Option<Probed> {
        let lost = self.at(now, Reach::Lost).filter(|(_, target)| target.suspect);
        lost.map(|(object, _)| object).min_by_key(|object| Reverse(object.pool)).cloned()
    }

    pub fn reaches(&self, now: Clocks) -> Vec<Probed> {
        self.at(now, Reach::Steady).map(|(object, _)| object.clone()).collect()
    }

    fn at(&self, now: Clocks, reach: Reach) -> impl Iterator<Item = (&Probed, &Target)> {
        self.others.iter().filter(move |(_, target)| target.probe.answers.reach(now) == reach)
    }

    pub fn trouble(&self, now: Clocks) -> Option<String> {
        let silence = self.map.answers.silence(now);
        if silence >= PATIENCE.faltering {
            return Some(format!("the object store has not answered for {} s", silence.as_secs()));
        }
        self.cannot_reach(now).map(|Probed { pool, name }| format!("it cannot reach {name} in {pool}"))
    }
}

fn read_map(metadata: &SharedStore) -> Job<ServerDone> {
    let loading = metadata.load(MAP_OBJECT);
    Job::light(async {
        ServerDone(match loading.await {
            Ok((bytes, _)) => Done::StoredMap(bytes),
            Err(error) => Done::Probe { object: None, answered: !matches!(error, StoreError::Unknown(_)) },
        })
    })
}

async fn is_verdict<T>(asked: Pending<T>) -> bool {
    !matches!(asked.await, Err(StoreError::Unknown(_)))
}

/// The questions about one object.
struct Probe {
    next: Instant,
    unanswered: u32,
    answers: Answers,
}

impl Probe {
    fn new(now: Clocks) -> Probe {
        Probe { next: now.real, unanswered: 0, answers: Answers::new(now, &PATIENCE) }
    }

    /// Says whether to ask now.
    fn start(&mut self, now: Clocks) -> bool {
        let due = now.real >= self.next && self.unanswered < MAX_UNANSWERED;
        if due {
            self.next = now.real + PROBE_EVERY;
            self.unanswered += 1;
        }
        due
    }

    fn finish(&mut self, now: Clocks, answered: bool) {
        // The question may be that of an earlier probe of the same object.
        self.unanswered = self.unanswered.saturating_sub(1);
        if answered {
            self.answers.hear(now);
        }
    }
}
