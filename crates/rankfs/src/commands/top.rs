//! `rankfs top`: each rank's load, refreshed.

use std::{
    cmp::Reverse,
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
use rankfs_proto::control::{ClusterStatus, RankCounters, RankInfo};

const REFRESH: Duration = Duration::from_secs(2);
const SUBTREES_SHOWN: usize = 10;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct Args {
    /// Stop after this many screens [default: at Ctrl-C]
    #[arg(short = 'n', long, value_name = "N")]
    count: Option<u64>,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let admin = Admin::open_to_watch(dir)?;
    let clear = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
    let (mut before, mut taken) = (admin.status().await?, Instant::now());
    for _ in 0..args.count.unwrap_or(u64::MAX) {
        tokio::time::sleep(REFRESH).await;
        let now = admin.status().await?;
        let (load, health) = (load(&before, &now, taken.elapsed()), report::health(&now));
        taken = Instant::now();
        say(format_args!("{clear}{load}\n\n{}\n\n{health}", hot_subtrees(&now)))?;
        before = now;
    }
    Ok(())
}

fn load(before: &ClusterStatus, now: &ClusterStatus, elapsed: Duration) -> String {
    let counters = |rank: &RankInfo| rank.status.as_ref().map(|status| status.counters);
    let rows = now.living_ranks().map(|rank| {
        // Totals start again with each epoch.
        let old = before.ranks.get(usize::from(rank.rank)).filter(|old| old.epoch == rank.epoch);
        let (old, new) = (old.and_then(counters), counters(rank));
        let level = |field: fn(RankCounters) -> u64| or_dash(new.map(field));
        let rate = |field: fn(RankCounters) -> u64| {
            let growth = old.zip(new).map(|(old, new)| field(new).saturating_sub(field(old)));
            or_dash(growth.map(|growth| (growth as f64 / elapsed.as_secs_f64()).round()))
        };
        [
            rank.rank.to_string(),
            report::state(rank),
            or_dash(rank.server.as_ref()),
            rate(|counters| counters.queries_total),
            rate(|counters| counters.changes_total),
            rate(|counters| counters.transactions_total),
            rate(|counters| counters.revokes_total),
            level(|counters| counters.sessions),
            level(|counters| counters.blocked_requests),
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

fn hot_subtrees(status: &ClusterStatus) -> String {
    let mut subtrees = Vec::new();
    for rank in &status.ranks {
        subtrees
            .extend(rank.status.iter().flat_map(|status| &status.hot_subtrees).map(|hot| (rank.rank, hot)));
    }
    subtrees.sort_by_key(|(_, hot)| Reverse(hot.requests_per_s));
    let rows = subtrees.into_iter().take(SUBTREES_SHOWN);
    let rows = rows.map(|(rank, hot)| [hot.requests_per_s.to_string(), rank.to_string(), hot.path.clone()]);
    table(["REQUESTS/S", "RANK", "SUBTREE"], rows)
}
