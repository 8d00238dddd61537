//! `rankfs top`: each rank's load, or whose the load is, refreshed.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, IsTerminal},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use rankfs_admin::{
    Admin,
    output::{or_dash, say, table},
    status::report,
};
use rankfs_proto::{
    RankId,
    control::{ClusterStatus, RankCounters, RankInfo},
    load::{Load, Tag, weight},
};
use serde::Serialize;
use serde_json::json;

use super::{Format, values};

const REFRESH: Duration = Duration::from_secs(2);
const SUBTREES_SHOWN: usize = 10;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    /// Stop after this many screens [default: at Ctrl-C, or after one with --json]
    #[arg(short = 'n', long, value_name = "N")]
    count: Option<u64>,
    /// Show the busiest users, scheduler jobs or nodes
    #[arg(long)]
    by: Option<By>,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
enum By {
    User,
    Job,
    Node,
}

pub async fn run(dir: &Path, Args { count, by, format: Format { json } }: Args) -> Result<()> {
    let admin = Admin::open_to_watch(dir)?;
    let clear = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    let (mut before, mut taken) = (admin.status().await?, Instant::now());
    for _ in 0..count.unwrap_or(if json { 1 } else { u64::MAX }) {
        tokio::time::sleep(REFRESH).await;
        let now = admin.status().await?;
        let (object, text) = match by {
            Some(by) => {
                let busiest = busiest(&now, by);
                (json!({ "by": by, "busiest": busiest }), table_of_busiest(&busiest, by))
            }
            None => {
                let (ranks, subtrees) = (rank_loads(&before, &now, taken.elapsed()), hot_subtrees(&now));
                let text = format!("{}\n\n{}", table_of_ranks(&ranks), table_of_subtrees(&subtrees));
                (json!({ "ranks": ranks, "subtrees": subtrees }), text)
            }
        };
        taken = Instant::now();
        if json { say(object) } else { say(format_args!("{clear}{text}\n\n{}", report::health(&now))) }?;
        before = now;
    }
    Ok(())
}

#[derive(Serialize)]
struct RankLoad {
    rank: RankId,
    phase: String,
    server: Option<String>,
    queries_per_s: Option<u64>,
    changes_per_s: Option<u64>,
    transactions_per_s: Option<u64>,
    revokes_per_s: Option<u64>,
    clients: Option<u64>,
    blocked: Option<u64>,
}

fn rank_loads(before: &ClusterStatus, now: &ClusterStatus, elapsed: Duration) -> Vec<RankLoad> {
    let counters = |rank: &RankInfo| rank.status.as_ref().map(|status| status.counters);
    let loads = now.living_ranks().map(|rank| {
        // Totals start again with each epoch.
        let old = before.ranks.get(usize::from(rank.rank)).filter(|old| old.epoch == rank.epoch);
        let (old, new) = (old.and_then(counters), counters(rank));
        let rate = |field: fn(RankCounters) -> u64| {
            let growth = old.zip(new).map(|(old, new)| field(new).saturating_sub(field(old)));
            growth.map(|growth| (growth as f64 / elapsed.as_secs_f64()).round() as u64)
        };
        RankLoad {
            rank: rank.rank,
            phase: report::state(rank),
            server: rank.server.clone(),
            queries_per_s: rate(|counters| counters.queries_total),
            changes_per_s: rate(|counters| counters.changes_total),
            transactions_per_s: rate(|counters| counters.transactions_total),
            revokes_per_s: rate(|counters| counters.revokes_total),
            clients: new.map(|counters| counters.sessions),
            blocked: new.map(|counters| counters.blocked_requests),
        }
    });
    loads.collect()
}

fn table_of_ranks(loads: &[RankLoad]) -> String {
    let rows = loads.iter().map(|load| {
        [
            load.rank.to_string(),
            load.phase.clone(),
            or_dash(load.server.as_ref()),
            or_dash(load.queries_per_s),
            or_dash(load.changes_per_s),
            or_dash(load.transactions_per_s),
            or_dash(load.revokes_per_s),
            or_dash(load.clients),
            or_dash(load.blocked),
        ]
    });
    table(
        [
            "RANK",
            "PHASE",
            "SERVER",
            "QUERIES/S",
            "CHANGES/S",
            "CROSS-RANK/S",
            "REVOKES/S",
            "CLIENTS",
            "BLOCKED",
        ],
        rows,
    )
}

#[derive(Serialize)]
struct SubtreeLoad<'a> {
    requests_per_s: u64,
    rank: RankId,
    path: &'a str,
}

fn hot_subtrees(status: &ClusterStatus) -> Vec<SubtreeLoad<'_>> {
    let mut subtrees = Vec::new();
    for rank in &status.ranks {
        let hot = rank.status.iter().flat_map(|status| &status.hot_subtrees);
        subtrees.extend(hot.map(|it| SubtreeLoad {
            requests_per_s: it.requests_per_s,
            rank: rank.rank,
            path: &it.path,
        }));
    }
    subtrees.sort_by_key(|it| Reverse(it.requests_per_s));
    subtrees.truncate(SUBTREES_SHOWN);
    subtrees
}

fn table_of_subtrees(subtrees: &[SubtreeLoad]) -> String {
    let rows =
        subtrees.iter().map(|it| [it.requests_per_s.to_string(), it.rank.to_string(), it.path.to_owned()]);
    table(["REQUESTS/S", "RANK", "SUBTREE"], rows)
}

/// A user's, job's or node's load on all the ranks that have it among their busiest.
#[derive(Serialize)]
struct Culprit {
    uid: Option<u32>,
    user: Option<String>,
    job: Option<Tag>,
    node: Option<Tag>,
    requests_per_s: u64,
    queries_per_s: u64,
    changes_per_s: u64,
    read_bytes_per_s: u64,
    written_bytes_per_s: u64,
    /// How many of its calls were waiting, on average.
    calls_waiting: f64,
    /// The one that gets most of it.
    rank: RankId,
    limit: Option<u32>,
}

fn busiest(status: &ClusterStatus, by: By) -> Vec<Culprit> {
    let mut all = BTreeMap::<_, Vec<(RankId, &Load)>>::new();
    for (rank, busiest) in
        status.living_ranks().filter_map(|it| Some((it.rank, &it.status.as_ref()?.busiest)))
    {
        let loads = match by {
            By::User => &busiest.users,
            By::Job => &busiest.jobs,
            By::Node => &busiest.nodes,
        };
        loads.iter().for_each(|load| all.entry((load.uid, &load.name)).or_default().push((rank, load)));
    }
    let culprits = all.into_iter().map(|((uid, name), mut loads)| {
        loads.sort_by_key(|(_, load)| Reverse(load.weight()));
        let sum =
            |field: fn(&Load) -> u64| loads.iter().map(|(_, load)| field(load)).fold(0, u64::saturating_add);
        let (queries_per_s, changes_per_s) = (sum(|it| it.queries_per_s), sum(|it| it.changes_per_s));
        Culprit {
            uid,
            user: uid.map(values::user_name),
            job: name.clone().filter(|_| by == By::Job),
            node: name.clone().filter(|_| by == By::Node),
            requests_per_s: queries_per_s + changes_per_s,
            queries_per_s,
            changes_per_s,
            read_bytes_per_s: sum(|it| it.read_bytes_per_s),
            written_bytes_per_s: sum(|it| it.written_bytes_per_s),
            calls_waiting: sum(|it| it.waited_ms_per_s) as f64 / 1000.0,
            rank: loads[0].0,
            limit: loads[0].1.limit,
        }
    });
    let mut culprits: Vec<_> = culprits.collect();
    culprits.sort_by_key(|it| {
        Reverse(weight(it.requests_per_s, it.read_bytes_per_s.saturating_add(it.written_bytes_per_s)))
    });
    culprits
}

fn table_of_busiest(culprits: &[Culprit], by: By) -> String {
    let rows = culprits.iter().map(|it| {
        let who = match by {
            By::User => or_dash(it.user.as_ref()),
            By::Job => format!("{} ({})", or_dash(it.job.as_ref()), or_dash(it.user.as_ref())),
            By::Node => or_dash(it.node.as_ref()),
        };
        [
            who,
            it.queries_per_s.to_string(),
            it.changes_per_s.to_string(),
            format!("{:.1}", it.read_bytes_per_s as f64 / 1e6),
            format!("{:.1}", it.written_bytes_per_s as f64 / 1e6),
            format!("{:.2}", it.calls_waiting),
            it.rank.to_string(),
            or_dash(it.limit),
        ]
    });
    let who = match by {
        By::User => "USER",
        By::Job => "JOB (USER)",
        By::Node => "NODE",
    };
    match culprits {
        [] => "Nobody is sending requests.".into(),
        _ => table(
            [
                who,
                "QUERIES/S",
                "CHANGES/S",
                "READ MB/S",
                "WRITTEN MB/S",
                "WAITING",
                "MOSTLY AT RANK",
                "LIMIT",
            ],
            rows,
        ),
    }
}
