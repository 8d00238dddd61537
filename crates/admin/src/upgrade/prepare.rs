//! Making one daemon dispensable, so that its restart holds up no job.
//!
//! A server that is stopped hands its rank over by itself, but waits only a few seconds for a standby to read the journal, and
//! cannot know that the daemon before it is not back yet. Here there is time for both.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rankfs_proto::control::{Action, ClusterStatus, Phase, Reach};
use tokio::time::{Instant, sleep};

use crate::Admin;

/// By then every client has heard of a daemon that has come back.
const WHOLE_FOR: Duration = Duration::from_secs(3);
/// And by then each has a spare connection to a new standby. A rank with many clients waits for that, since their handshakes
/// would hold up its successor, by half a millisecond each.
const WHOLE_WITH_SPARES_FOR: Duration = Duration::from_secs(12);
const MANY_CLIENTS: u64 = 200;
const CHECK_EVERY: Duration = Duration::from_millis(100);
const TELL_AFTER: Duration = Duration::from_secs(5);

/// Returns once the monitor or server of this name holds no rank, and the cluster can do without it. `tell` is given
/// whatever it waits long for.
pub async fn prepare(admin: &Admin, name: &str, patience: Duration, tell: impl Fn(&str)) -> Result<()> {
    let (began, mut whole_since, mut told) = (Instant::now(), Instant::now(), None);
    let mut has_moved = false;
    loop {
        let status = admin.status().await?;
        let held = status.living_ranks().find(|it| it.server.as_deref() == Some(name));
        let is_monitor = status.monitors.iter().any(|it| it.name == name);
        let is_known = is_monitor || held.is_some() || status.standbys.iter().any(|it| it.server == name);
        let is_busy =
            held.and_then(|it| it.status.as_ref()).is_some_and(|it| it.counters.sessions >= MANY_CLIENTS);
        let whole_for = if is_busy { WHOLE_WITH_SPARES_FOR } else { WHOLE_FOR };
        if let Some(lack) = lack(&status, name, is_monitor) {
            ensure!(
                began.elapsed() < patience,
                "{name} cannot be spared, because {lack}: see `rankfs status`"
            );
            if began.elapsed() >= TELL_AFTER && told.as_ref() != Some(&lack) {
                tell(told.insert(lack));
            }
            whole_since = Instant::now();
        } else if whole_since.elapsed() >= whole_for || (has_moved && held.is_none() && is_known) {
            match held {
                _ if !is_known => {
                    bail!("no monitor or running server is called {name}: see `rankfs upgrade`")
                }
                None => return Ok(()),
                Some(held) => admin.act(Action::HandOver { rank: held.rank, epoch: held.epoch }).await?,
            }
            (has_moved, whole_since) = (true, Instant::now());
        }
        sleep(CHECK_EVERY).await;
    }
}

/// Why the cluster cannot spare this daemon now. A monitor's own trouble is no reason, since a restart may be its cure.
fn lack(status: &ClusterStatus, name: &str, is_monitor: bool) -> Option<String> {
    let others = status.monitors.iter().filter(|it| it.name != name);
    let monitors = others.filter(|it| it.pid.is_none() || it.trouble.is_some() || it.apart.is_some());
    let monitors = monitors.map(|it| format!("monitor {} is down or in trouble", it.name));
    let leaderless = status.ranks.is_empty() || !status.monitors.iter().any(|it| it.leader);
    let ranks = status.living_ranks().filter(|it| it.phase != Some(Phase::Active) || it.handing_over);
    let ranks = ranks.map(|it| format!("rank {} is not settled on a server", it.rank));
    let standbys = status.standbys.iter().filter(|it| !it.warm || it.store > Reach::Recovering);
    let standbys = standbys.map(|it| format!("standby {} has not caught up", it.server));
    let no_standby = !is_monitor && status.standbys.is_empty();
    (leaderless.then(|| "no monitor leads".to_owned()).into_iter())
        .chain(monitors)
        .chain(ranks)
        .chain(standbys)
        .chain(no_standby.then(|| "there is no standby".to_owned()))
        .next()
}
