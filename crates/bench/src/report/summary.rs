//! The figures derived from a record. The field names are those of `rankfs bench --json`.

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};

use super::record::{Cost, Record, TAKEOVERS, Takeover, Window};
use crate::{
    clock,
    layout::Needs,
    session::CallKind,
    tally::{Latencies, TICK},
};

#[derive(Serialize)]
pub struct Summary<'a> {
    pub scenario: &'a str,
    pub target: &'a str,
    pub seed: u64,
    pub clients: usize,
    /// Over all that was measured, takeovers apart.
    #[serde(flatten)]
    pub figures: Figures,
    pub wrong_answers: u64,
    pub live_clients_evicted: u64,
    pub healthy_servers_deposed: u64,
    #[serde(flatten)]
    pub worst: Option<Worst<'a>>,
    #[serde(flatten)]
    pub facts: &'a BTreeMap<String, f64>,
    #[serde(serialize_with = "as_map")]
    pub stages: Vec<(&'a str, Figures)>,
    pub takeovers: &'a [Takeover],
    pub timeline: Timeline,
    pub record: &'a Record,
}

#[derive(Serialize)]
pub struct Figures {
    pub seconds: f64,
    /// What jobs got done, cache hits included. This is the figure to compare between file systems.
    pub operations_per_s: f64,
    pub requests_per_s: f64,
    pub shadow_queries_per_s: f64,
    /// Only the library knows its hits. For other clients this is operations less requests.
    pub cache_hits_per_s: f64,
    pub safe_replies_per_s: f64,
    pub read_p50_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub change_p50_ms: Option<f64>,
    pub change_p99_ms: Option<f64>,
    pub safe_p50_ms: Option<f64>,
    pub safe_p99_ms: Option<f64>,
    /// From a call's actual start. The figures above count from its intended one, and so include arrears.
    pub wait_p50_ms: Option<f64>,
    pub wait_p99_ms: Option<f64>,
    pub longest_wait_s: Option<f64>,
    pub calls: BTreeMap<CallKind, Waits>,
    pub arrears_p50_ms: Option<f64>,
    pub arrears_p99_ms: Option<f64>,
    /// By over a second, at the end.
    pub clients_behind: usize,
    pub longest_arrears_s: f64,
    /// Of the calls that needed that rank alone. It shows the stall from a fault caused from outside.
    pub longest_wait_s_by_rank: Vec<Option<f64>>,
    pub share_inside_dead_grants: f64,
    pub requests_per_holder_core_s: Option<f64>,
    /// With standbys, monitors and the object store.
    pub requests_per_cluster_core_s: Option<f64>,
    pub processes: BTreeMap<String, Cost>,
}

#[derive(Serialize)]
pub struct Waits {
    pub count: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub longest_ms: Option<f64>,
    /// Of all the clients' time.
    pub share: f64,
}

/// The worst of each kind of stall, and the phases of the takeover with the longest.
#[derive(Serialize)]
pub struct Worst<'a> {
    pub stall_s: f64,
    pub other_ranks_stall_s: Option<f64>,
    pub inside_dead_grants_s: Option<f64>,
    #[serde(serialize_with = "as_map")]
    pub phases_s: &'a [(String, f64)],
}

#[derive(Serialize)]
pub struct Timeline {
    /// Since 1970.
    pub start_s: f64,
    pub step_s: f64,
    pub operations: Vec<u64>,
}

impl Summary<'_> {
    pub fn of(record: &Record) -> Summary<'_> {
        Summary {
            scenario: &record.scenario,
            target: &record.target,
            seed: record.seed,
            clients: record.clients,
            figures: Figures::of(&record.joined(|window| window.name != TAKEOVERS), record),
            wrong_answers: record.problems.wrong_answers,
            live_clients_evicted: record.problems.evictions,
            healthy_servers_deposed: record.healthy_servers_deposed,
            worst: Worst::of(&record.takeovers),
            facts: &record.facts,
            stages: record
                .windows
                .iter()
                .map(|window| (&*window.name, Figures::of(window, record)))
                .collect(),
            takeovers: &record.takeovers,
            timeline: Timeline::of(record),
            record,
        }
    }

    pub fn is_clean(&self) -> bool {
        self.wrong_answers + self.live_clients_evicted + self.healthy_servers_deposed == 0
    }
}

impl Figures {
    fn of(Window { seconds, tally, usage, arrears, .. }: &Window, record: &Record) -> Figures {
        let operations = tally.operations();
        let (requests, hits) = match (record.counts_hits, usage.requests) {
            (true, _) => (tally.requests, tally.cache_hits),
            // The servers cannot be seen, so every call has to be taken for a request.
            (false, 0) => (operations, 0),
            (false, served) => (served, operations.saturating_sub(served)),
        };
        let per_s = |count: u64| count as f64 / seconds.max(1e-6);
        let per_core_s = |kinds: &[&str]| {
            let cpu_s: f64 =
                kinds.iter().filter_map(|&kind| usage.costs.get(kind)).map(|cost| cost.cpu_s).sum();
            (cpu_s > 0.0).then(|| requests as f64 / cpu_s)
        };
        let longest_at = |rank| tally.longest.get(&Needs::rank(rank)).copied().map(clock::seconds);
        let mut waits = Latencies::default();
        tally.waits.values().for_each(|kind| waits.add(kind));
        let of_kind = |waits: &Latencies| Waits {
            count: waits.count(),
            p50_ms: waits.quantile_ms(0.5),
            p99_ms: waits.quantile_ms(0.99),
            longest_ms: waits.quantile_ms(1.0),
            share: waits.total_s() / (seconds * record.clients as f64).max(1e-6),
        };
        Figures {
            seconds: *seconds,
            wait_p50_ms: waits.quantile_ms(0.5),
            wait_p99_ms: waits.quantile_ms(0.99),
            longest_wait_s: tally.longest_where(|_| true).map(clock::seconds),
            calls: tally.waits.iter().map(|(&kind, waits)| (kind, of_kind(waits))).collect(),
            arrears_p50_ms: tally.arrears.quantile_ms(0.5),
            arrears_p99_ms: tally.arrears.quantile_ms(0.99),
            clients_behind: arrears.clients_behind,
            longest_arrears_s: clock::seconds(arrears.longest),
            operations_per_s: per_s(operations),
            requests_per_s: per_s(requests),
            shadow_queries_per_s: per_s(tally.shadow_queries),
            cache_hits_per_s: per_s(hits),
            safe_replies_per_s: per_s(tally.safe.count()),
            read_p50_ms: tally.reads.quantile_ms(0.5),
            read_p99_ms: tally.reads.quantile_ms(0.99),
            change_p50_ms: tally.changes.quantile_ms(0.5),
            change_p99_ms: tally.changes.quantile_ms(0.99),
            safe_p50_ms: tally.safe.quantile_ms(0.5),
            safe_p99_ms: tally.safe.quantile_ms(0.99),
            longest_wait_s_by_rank: (0..record.ranks).map(longest_at).collect(),
            share_inside_dead_grants: tally.inside_dead_grants as f64 / operations.max(1) as f64,
            requests_per_holder_core_s: per_core_s(&["holder"]),
            requests_per_cluster_core_s: per_core_s(&["holder", "standby", "monitor", "osd"]),
            processes: usage.costs.clone(),
        }
    }
}

impl Worst<'_> {
    fn of(takeovers: &[Takeover]) -> Option<Worst<'_>> {
        let longest = takeovers.iter().max_by(|a, b| a.stall_s.total_cmp(&b.stall_s))?;
        let worst = |stall: fn(&Takeover) -> Option<f64>| takeovers.iter().filter_map(stall).reduce(f64::max);
        Some(Worst {
            stall_s: longest.stall_s,
            other_ranks_stall_s: worst(|takeover| takeover.other_ranks_stall_s),
            inside_dead_grants_s: worst(|takeover| takeover.inside_dead_grants_s),
            phases_s: &longest.phases,
        })
    }
}

impl Timeline {
    fn of(record: &Record) -> Timeline {
        let ticks = record.timeline();
        let (first, last) =
            (ticks.keys().next().copied().unwrap_or(1), ticks.keys().last().copied().unwrap_or(0));
        Timeline {
            start_s: clock::seconds(first * TICK),
            step_s: clock::seconds(TICK),
            operations: (first..=last).map(|tick| ticks.get(&tick).copied().unwrap_or(0)).collect(),
        }
    }
}

fn as_map<K: Serialize, V: Serialize, S: Serializer>(
    pairs: &[(K, V)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(pairs.iter().map(|(key, value)| (key, value)))
}
