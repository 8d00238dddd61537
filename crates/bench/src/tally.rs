//! What clients saw. Tallies add up: over time, over processes and over machines.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

use super::{clock::Micros, layout::Needs, session::CallKind};

/// The width of a step of the timeline.
pub const TICK: Micros = 100_000;
const SECOND: Micros = 1_000_000;
const MAX_EXAMPLES: usize = 10;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Reads that the client is known to have answered by itself. They are in no histogram.
    pub cache_hits: u64,
    pub reads: Latencies,
    /// Until the first reply, early or safe.
    pub changes: Latencies,
    /// From the start of a change that is followed by an fsync, to the end of that.
    pub safe: Latencies,
    /// The calls of clients that write and read small files. They are in no other histogram.
    pub small_files: Latencies,
    /// Each kind of call but cache hits, from its actual start. The histograms above count from the intended one.
    #[serde(default)]
    pub waits: BTreeMap<CallKind, Latencies>,
    /// How much later than intended each call began, because the client's earlier ones were slow.
    #[serde(default)]
    pub arrears: Latencies,
    /// Operations that touched a dead client's directories.
    pub inside_dead_grants: u64,
    /// The longest wait, from the actual start of a call.
    pub longest: BTreeMap<Needs, Micros>,
    /// The longest wait of the calls that began in each second since 1970. It tells faults apart that come from outside.
    #[serde(default)]
    pub longest_by_second: BTreeMap<u64, (Micros, Needs)>,
    /// When each rank first made safe a change that began after the latest fault.
    pub first_safe: BTreeMap<RankId, Micros>,
    /// Operations that ended in each tick since 1970.
    pub timeline: BTreeMap<u64, u64>,
    pub last_finish: Micros,
    /// The longest that any worker was late in getting round to a client.
    #[serde(default)]
    pub generator_pause: Micros,
    /// As the client library counts them. Other clients cannot say.
    pub requests: u64,
    /// Queries that went to other ranks because a directory's own was slow. They do no work, so they are not among the requests.
    #[serde(default)]
    pub shadow_queries: u64,
    pub problems: Problems,
}

impl Tally {
    pub fn operations(&self) -> u64 {
        self.cache_hits + self.reads.count() + self.changes.count() + self.small_files.count()
    }

    pub fn note_wait(&mut self, needs: Needs, began: Micros, ended: Micros) {
        raise(&mut self.longest, needs, ended - began);
        raise(&mut self.longest_by_second, began / SECOND, (ended - began, needs));
    }

    pub fn longest_where(&self, wanted: impl Fn(Needs) -> bool) -> Option<Micros> {
        self.longest.iter().filter(|(needs, _)| wanted(**needs)).map(|(_, wait)| *wait).max()
    }

    pub fn add(&mut self, other: &Tally) {
        self.cache_hits += other.cache_hits;
        self.reads.add(&other.reads);
        self.changes.add(&other.changes);
        self.safe.add(&other.safe);
        self.small_files.add(&other.small_files);
        for (&kind, waits) in &other.waits {
            self.waits.entry(kind).or_default().add(waits);
        }
        self.arrears.add(&other.arrears);
        self.inside_dead_grants += other.inside_dead_grants;
        for (&needs, &wait) in &other.longest {
            raise(&mut self.longest, needs, wait);
        }
        for (&second, &longest) in &other.longest_by_second {
            raise(&mut self.longest_by_second, second, longest);
        }
        for (&rank, &at) in &other.first_safe {
            self.first_safe.entry(rank).and_modify(|first| *first = at.min(*first)).or_insert(at);
        }
        for (&tick, count) in &other.timeline {
            *self.timeline.entry(tick).or_default() += count;
        }
        self.last_finish = self.last_finish.max(other.last_finish);
        self.generator_pause = self.generator_pause.max(other.generator_pause);
        self.requests += other.requests;
        self.shadow_queries += other.shadow_queries;
        self.problems.add(&other.problems);
    }
}

fn raise<K: Ord, V: Ord + Copy + Default>(maxima: &mut BTreeMap<K, V>, key: K, value: V) {
    let maximum = maxima.entry(key).or_default();
    *maximum = value.max(*maximum);
}

/// What must be zero for any other figure to count.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Problems {
    /// An unexpected error is one too. A client stops at its first.
    pub wrong_answers: u64,
    pub examples: Vec<String>,
    pub evictions: u64,
}

impl Problems {
    pub fn wrong(&mut self, example: String) {
        self.add(&Problems { wrong_answers: 1, examples: vec![example], evictions: 0 });
    }

    pub fn add(&mut self, other: &Problems) {
        self.wrong_answers += other.wrong_answers;
        self.evictions += other.evictions;
        self.examples.extend_from_slice(&other.examples);
        self.examples.truncate(MAX_EXAMPLES);
    }
}

/// Microseconds, to within 1%. It is stored as pairs of value and count.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(Micros, u64)>", into = "Vec<(Micros, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(2).expect("two digits is a valid precision"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Micros) {
        self.0.record(latency).expect("the histogram grows as needed");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e3)
    }

    pub fn total_s(&self) -> f64 {
        self.0.mean() * self.count() as f64 / 1e6
    }

    pub fn add(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }
}

impl From<Latencies> for Vec<(Micros, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl From<Vec<(Micros, u64)>> for Latencies {
    fn from(pairs: Vec<(Micros, u64)>) -> Latencies {
        let mut latencies = Latencies::default();
        for (value, count) in pairs {
            // Only a value of 146,000 years or more can fail.
            let _ = latencies.0.record_n(value, count);
        }
        latencies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_minority_in_one_process_survives_the_trip_and_the_sum() {
        let (mut fast, mut slow) = (Tally::default(), Tally::default());
        (0..980).for_each(|_| fast.reads.record(100));
        (0..20).for_each(|_| slow.reads.record(2_000_000));
        fast.note_wait(Needs::rank(1), 7 * SECOND, 7 * SECOND + 100);
        slow.note_wait(Needs::rank(1), 7 * SECOND, 9 * SECOND);

        fast.add(&serde_json::from_str(&serde_json::to_string(&slow).unwrap()).unwrap());

        assert_eq!(fast.operations(), 1000);
        assert_eq!(fast.reads.quantile_ms(0.5), Some(0.1));
        assert!((2000.0..2020.0).contains(&fast.reads.quantile_ms(0.99).unwrap()));
        assert_eq!(fast.longest_where(|needs| needs.any_of(Needs::rank(1))), Some(2_000_000));
        assert_eq!(fast.longest_where(|needs| needs.any_of(Needs::rank(0))), None);
        assert_eq!(fast.longest_by_second, [(7, (2 * SECOND, Needs::rank(1)))].into());
    }
}
