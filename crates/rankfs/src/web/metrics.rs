//! The status as Prometheus reads it. Every monitor reports the whole cluster. No label holds a file's
//! name, and a rank names only its few busiest jobs, by plain tags. So users can neither forge a line nor multiply the series.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    encoding::text::encode,
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use rankfs_admin::status::{health, quotas};
use rankfs_proto::{
    control::{ClusterStatus, Phase, RankCounters, RankInfo},
    load::{Busiest, CallTimes, Load},
};

type Labels = Vec<(&'static str, String)>;
type Seconds = Family<Labels, Counter<f64, AtomicU64>>;
/// A name, its help, and where its value is.
type Field = (&'static str, &'static str, fn(&RankCounters) -> u64);

const TOTALS: &[Field] = &[
    ("queries", "Requests that read", |counters| counters.queries_total),
    ("queries_by_readers", "Those that were answered beside the rank's own thread", |counters| {
        counters.queries_by_readers_total
    }),
    ("upkeep_messages", "Renewals, and answers to censuses", |counters| counters.upkeep_messages_total),
    ("changes", "Requests that change", |counters| counters.changes_total),
    ("early_replies", "Changes answered before they were safe", |counters| counters.early_replies_total),
    ("late_witnesses", "Early replies that the store allowed before a witness did", |counters| {
        counters.late_witnesses_total
    }),
    ("read_bytes", "File contents that clients have read", |counters| counters.read_bytes_total),
    ("written_bytes", "File contents that clients have written", |counters| counters.written_bytes_total),
    ("transactions", "Cross-rank operations", |counters| counters.transactions_total),
    ("revokes", "Capabilities taken back", |counters| counters.revokes_total),
    ("confirmations", "Questions whether a change is still wanted", |counters| counters.confirmations_total),
    ("evictions", "Sessions evicted", |counters| counters.evictions_total),
    ("deposits", "Deposits handed in for ranks that were late", |counters| counters.deposits_total),
    ("throttled", "Times that a change waited for the store to catch up", |counters| {
        counters.throttled_total
    }),
    ("directories_exported", "Directories moved to other ranks", |counters| {
        counters.directories_exported_total
    }),
];

const LEVELS: &[Field] = &[
    ("inodes", "Inodes on the rank", |counters| counters.inodes),
    ("sessions", "Clients with a session", |counters| counters.sessions),
    ("delayed_sessions", "Sessions that find the way to the holder slow", |counters| {
        counters.delayed_sessions
    }),
    ("absent_sessions", "Sessions not back since the takeover", |counters| counters.absent_sessions),
    ("sessions_owing_replays", "Absent sessions whose early replies no witness kept", |counters| {
        counters.sessions_owing_replays
    }),
    ("capabilities", "What clients may have cached", |counters| counters.capabilities),
    ("prepared_transactions", "Cross-rank operations in doubt", |counters| counters.prepared_transactions),
    ("blocked_requests", "Requests that wait", |counters| counters.blocked_requests),
    ("journal_bytes", "What a cold takeover would replay", |counters| counters.journal_bytes),
    ("table_bytes", "The tables in the store", |counters| counters.table_bytes),
    ("packs", "Objects in the data pool that hold small files", |counters| counters.packs),
    ("live_pack_bytes", "The bytes in those that are in use", |counters| counters.live_pack_bytes),
    ("dead_pack_bytes", "The rest, which repacking will free", |counters| counters.dead_pack_bytes),
    ("cache_bytes", "Blocks of tables and pages of packs in memory", |counters| counters.cache_bytes),
];

pub fn render(status: &ClusterStatus) -> String {
    let mut registry = Registry::with_prefix("rankfs");
    of_ranks(registry.sub_registry_with_prefix("rank"), status);
    of_cluster(&mut registry, status);
    of_pools(&mut registry, status);
    of_quotas(&mut registry, status);
    of_busiest(&mut registry, status, "user", |busiest| &busiest.users);
    of_busiest(&mut registry, status, "job", |busiest| &busiest.jobs);
    of_busiest(&mut registry, status, "node", |busiest| &busiest.nodes);
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a string");
    text
}

fn of_ranks(registry: &mut Registry, status: &ClusterStatus) {
    let label = |info: &RankInfo| vec![("rank", info.rank.to_string())];
    let by_phase = |info, phase: Phase| [label(info), vec![("phase", phase.to_string())]].concat();
    let reports = || status.living_ranks().filter_map(|info| Some((info, info.status.as_ref()?)));
    for &(name, help, value) in TOTALS {
        let family = Family::<Labels, Counter>::default();
        reports().for_each(|(info, report)| {
            _ = family.get_or_create(&label(info)).inc_by(value(&report.counters))
        });
        registry.register(name, help, family);
    }
    let late = Family::<Labels, Counter>::default();
    for (info, report) in reports() {
        for (reason, count) in report.counters.late_replies_total.by_reason() {
            late.get_or_create(&[label(info), vec![("reason", reason.to_owned())]].concat()).inc_by(count);
        }
    }
    registry.register("late_replies", "Changes that were answered only when safe, by the reason", late);
    let calls = Family::<Labels, Counter>::default();
    for (info, report) in reports() {
        let bounds = CallTimes::BOUNDS.map(|micros| (micros as f64 / 1e6).to_string());
        let mut within = 0_u64;
        for (bound, count) in bounds.into_iter().chain(["+Inf".into()]).zip(report.counters.calls_total.0) {
            within = within.wrapping_add(count);
            calls.get_or_create(&[label(info), vec![("le", bound)]].concat()).inc_by(within);
        }
    }
    registry.register("calls", "Clients' calls that left their caches, and took at most `le` seconds", calls);
    let (waited, busy) = <(Seconds, Seconds)>::default();
    for (info, report) in reports() {
        for (cause, millis) in report.counters.waited_ms_total.by_cause() {
            let labels = [label(info), vec![("cause", cause.to_owned())]].concat();
            waited.get_or_create(&labels).inc_by(millis as f64 / 1e3);
        }
        busy.get_or_create(&label(info)).inc_by(report.counters.busy_micros_total as f64 / 1e6);
    }
    registry.register("waited_seconds", "How long all requests together have waited, by what for", waited);
    registry.register("busy_seconds", "How long the rank's one thread has worked", busy);
    for &(name, help, value) in LEVELS {
        gauge(
            registry,
            name,
            help,
            reports().map(|(info, report)| (label(info), value(&report.counters) as f64)),
        );
    }
    let witnesses = reports().map(|(info, report)| (label(info), report.witnesses.len() as f64));
    gauge(registry, "witnesses", "Other servers that keep what is not yet durable", witnesses);
    let epochs = status.living_ranks().map(|info| (label(info), info.epoch as f64));
    gauge(registry, "epoch", "Rises with each takeover", epochs);
    let phases = status.living_ranks().flat_map(|info| {
        Phase::ALL.map(|phase| (by_phase(info, phase), f64::from(info.phase == Some(phase))))
    });
    gauge(registry, "phase", "1 for the phase that the rank is in, and for none while it is down", phases);
    let times = reports().flat_map(|(info, report)| {
        report.phase_micros.iter().map(move |&(phase, micros)| (by_phase(info, phase), micros as f64 / 1e6))
    });
    gauge(registry, "takeover_seconds", "How long each phase of the latest takeover took", times);
}

fn of_busiest(
    registry: &mut Registry,
    status: &ClusterStatus,
    who: &'static str,
    loads: fn(&Busiest) -> &[Load],
) {
    let (mut requests, mut bytes, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
    for info in status.living_ranks() {
        for load in info.status.iter().flat_map(|report| loads(&report.busiest)) {
            let labels = |kind: Option<&str>| {
                let mut labels = vec![("rank", info.rank.to_string())];
                labels.extend(kind.map(|kind| ("kind", kind.to_owned())));
                labels.extend(load.uid.map(|uid| ("uid", uid.to_string())));
                // Prometheus has a label `job` of its own.
                let name = if who == "job" { "job_id" } else { who };
                labels.extend(load.name.iter().map(|value| (name, value.to_string())));
                labels
            };
            let of_kind = |(kind, rate): (&str, u64)| (labels(Some(kind)), rate as f64);
            requests.extend([("queries", load.queries_per_s), ("changes", load.changes_per_s)].map(of_kind));
            bytes.extend(
                [("read", load.read_bytes_per_s), ("written", load.written_bytes_per_s)].map(of_kind),
            );
            waiting.push((labels(None), load.waited_ms_per_s as f64 / 1e3));
        }
    }
    for (name, what, values) in [
        ("requests_per_second", "load", requests),
        ("bytes_per_second", "reads and writes of contents", bytes),
        ("calls_waiting", "mean number of waiting calls", waiting),
    ] {
        gauge(
            registry,
            &format!("{who}_{name}"),
            &format!("The {what} of each rank's busiest {who}s"),
            values,
        );
    }
}

fn of_cluster(registry: &mut Registry, status: &ClusterStatus) {
    let standbys = [true, false].map(|warm| {
        let count = status.standbys.iter().filter(|standby| standby.warm == warm).count();
        (vec![("warm", warm.to_string())], count as f64)
    });
    gauge(registry, "standbys", "Servers that wait for a rank", standbys);
    let monitors =
        || status.monitors.iter().map(|monitor| (vec![("monitor", monitor.name.clone())], monitor));
    let up = monitors().map(|(labels, monitor)| (labels, f64::from(monitor.pid.is_some())));
    gauge(registry, "monitor_up", "1 if this monitor hears that one", up);
    let leader = monitors().map(|(labels, monitor)| (labels, f64::from(monitor.leader)));
    gauge(registry, "monitor_leader", "1 for the monitor that leads", leader);
    let backups = status
        .backups
        .iter()
        .map(|it| (vec![("contents", it.has_contents.to_string())], it.age_seconds as f64));
    gauge(
        registry,
        "backup_age_seconds",
        "Of the last good backup with contents, and of any later one without",
        backups,
    );
    let warnings =
        health::warnings(status).into_iter().map(|warning| (vec![("code", warning.code.into())], 1.0));
    gauge(registry, "warnings", "How many of each kind `rankfs status` shows", warnings);
}

/// All ranks see the same pools, so one of them speaks for all.
fn of_pools(registry: &mut Registry, status: &ClusterStatus) {
    let counters = || status.living_ranks().filter_map(|info| Some(&info.status.as_ref()?.counters));
    let pools = [
        ("metadata", counters().find_map(|it| it.metadata_pool)),
        ("data", counters().find_map(|it| it.data_pool)),
    ];
    let pools = || pools.iter().filter_map(|&(name, space)| Some((vec![("pool", name.to_owned())], space?)));
    let sizes = pools().map(|(labels, space)| (labels, space.total_bytes as f64));
    gauge(registry, "pool_size_bytes", "What the pool can hold", sizes);
    let room = pools().map(|(labels, space)| (labels, space.free_bytes as f64));
    gauge(registry, "pool_free_bytes", "What is left of that for new writes", room);
}

fn of_quotas(registry: &mut Registry, status: &ClusterStatus) {
    let Some(quotas) = quotas::of(status) else { return };
    gauge(
        registry,
        "quotas_nearly_full",
        "Quotas of which 90% or more is used",
        [(vec![], quotas.nearly_full as f64)],
    );
    gauge(registry, "quotas_full", "Quotas that are used up", [(vec![], quotas.full as f64)]);
    let fullest = quotas.fullest.iter().filter_map(|quota| {
        let labels =
            vec![("tree", quota.account.tree.to_string()), ("owner", quota.account.owner.to_string())];
        Some((labels, quota.percent_used()? as f64 / 100.0))
    });
    gauge(registry, "quota_used_ratio", "How full the fullest of those are", fullest);
}

/// Values with the same labels add up.
fn gauge(registry: &mut Registry, name: &str, help: &str, values: impl IntoIterator<Item = (Labels, f64)>) {
    let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
    values.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&labels).inc_by(value));
    registry.register(name, help, family);
}
