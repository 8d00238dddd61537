//! `rankfs repair`: says what is damaged and what mending it would lose, and with `--yes` mends it.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rankfs_admin::{
    Admin,
    check::Look,
    output::say,
    repair::{Damaged, Diagnosis, Loss, Options, Repair, Report},
};
use rankfs_net::ClusterConfig;
use rankfs_proto::{
    Epoch, RankId,
    control::{Phase, RankInfo},
    manage::{MAX_RESCUED, Manage},
};
use rankfs_testbed::{Launch, LocalCluster};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use super::{Format, session, survey};

/// For a checkpoint, or a takeover.
const PATIENCE: Duration = Duration::from_secs(90);
/// A rank that has had no live server for this long, with no standby, has none to wait for.
const VACANT_AFTER: Duration = Duration::from_secs(5);
/// A holder that is merely starved, or being replaced, is heard again sooner.
const UNHEARD_AFTER: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "The cluster may be running or stopped. If a repair is interrupted, run it again.")]
pub struct Args {
    /// Do it, and give up what cannot be saved. Without this, nothing is changed
    #[arg(long)]
    yes: bool,
    /// A folder that `rankfs backup` has filled, from which damaged objects are put back. It may be given again
    #[arg(long, value_name = "FOLDER")]
    backup: Vec<PathBuf>,
    /// Where the damaged objects and the report are kept [default: repairs, in the cluster's folder]
    #[arg(long, value_name = "FOLDER")]
    aside: Option<PathBuf>,
    // Off by default, like that of `rankfs check`, which has the reasons. Turn it on when a check has found no damaged
    // block, so that the contents are not all read again. See journal 285.
    /// Only look whether the blocks of large files are there and long enough, without reading them
    #[arg(long)]
    skim: bool,
    #[command(flatten)]
    format: Format,
}

pub async fn run(dir: &Path, Args { yes, backup, aside, skim, format }: Args) -> Result<()> {
    if let Some(folder) = &aside {
        super::typed_path::refuse_own_mounts(dir, folder)
            .with_context(|| format!("cannot use {}", folder.display()))?;
    }
    let admin = Admin::open(dir)?;
    let serving = serving(&admin).await;
    // `rankfs down` stops the Ceph that `rankfs up` made, too.
    if let (None, Ok(local)) = (&serving, LocalCluster::open(dir, Launch::lasting()?)) {
        local.start_store().await?;
    }
    let has_backup = !backup.is_empty();
    let look = if skim { Look::AtTheEnd } else { Look::Throughout };
    let options = Options { backups: backup, aside: aside.unwrap_or_else(|| dir.join("repairs")), look };
    let (folder, pools) = (dir.to_owned(), ClusterConfig::load(dir)?.pools());
    let repair = Arc::new(spawn_blocking(move || Repair::open(&folder, pools, options)).await??);

    let is_running = serving.is_some();
    if yes {
        step(&repair, Repair::finish_an_earlier_one).await?;
    }
    let mut diagnosis = step(&repair, move |it| it.examine(&serving.unwrap_or_default())).await?;
    if yes && is_running && diagnosis.report.is_clean() {
        // A repair may have been killed at its very end, before the monitors had put its ranks back to work.
        let all = admin.status().await?.living_ranks().map(|it| (it.rank, 0)).collect();
        let reopened = timeout(PATIENCE, reopen(&admin, &repair, all)).await;
        reopened.context("nothing is damaged, but not every rank serves: `rankfs status` says why")??;
    }
    let tell = async |report| {
        let report = step(&repair, |it| it.with_untold(report)).await?;
        show(&report, yes && !report.is_clean(), has_backup, &format)?;
        if yes { repair.forget_untold() } else { Ok(()) }
    };
    if !yes || diagnosis.report.is_clean() {
        return tell(diagnosis.report).await;
    }
    let diagnosis = step(&repair, |it| it.put_back(&mut diagnosis).map(|()| diagnosis)).await?;
    for &rank in BTreeSet::from_iter(diagnosis.to_refresh.iter().chain(diagnosis.to_rescue.keys())) {
        let saved = timeout(PATIENCE, save_from_memory(dir, &admin, &repair, &diagnosis, rank)).await;
        saved.unwrap_or_else(|late| Err(late.into())).with_context(|| {
            format!(
                "the server of rank {rank} has not stored what it has in memory, so the rank was left as it is. Run \
                 `rankfs repair` again once `rankfs status` shows it active, or stop the cluster to do without that"
            )
        })?;
    }
    let (report, ranks) = step(&repair, |it| it.salvage(diagnosis)).await?;
    let reopened = timeout(PATIENCE, reopen(&admin, &repair, ranks)).await;
    tell(report).await?;
    reopened.context("the store is repaired, but not every rank serves yet: `rankfs status` says why")?
}

async fn step<T: Send + 'static>(
    repair: &Arc<Repair>,
    work: impl FnOnce(&Repair) -> Result<T> + Send + 'static,
) -> Result<T> {
    let repair = repair.clone();
    spawn_blocking(move || work(&repair)).await?
}

/// None if no monitor answers.
async fn serving(admin: &Admin) -> Option<BTreeSet<RankId>> {
    let ranks = admin.status().await.ok()?.ranks.into_iter();
    Some(ranks.filter(|it| it.phase == Some(Phase::Active)).map(|it| it.rank).collect())
}

async fn ask(dir: &Path, rank: RankId, requests: impl Iterator<Item = Manage>) -> Result<()> {
    session::as_admin(dir, async |paths| {
        for request in requests {
            survey::ask(paths.client(), rank, request).await?;
        }
        Ok(())
    })
    .await
}

async fn save_from_memory(
    dir: &Path,
    admin: &Admin,
    repair: &Arc<Repair>,
    diagnosis: &Diagnosis,
    rank: RankId,
) -> Result<()> {
    let asked = async {
        let began = Instant::now();
        while !admin.status().await?.ranks.iter().any(|it| it.rank == rank && it.phase.is_some()) {
            ensure!(began.elapsed() < UNHEARD_AFTER, "the monitors do not hear it");
            sleep(LOOK_EVERY).await;
        }
        let keys = diagnosis.to_rescue.get(&rank).into_iter().flat_map(|keys| keys.chunks(MAX_RESCUED));
        let refresh = diagnosis.to_refresh.contains(&rank).then_some(Manage::Refresh);
        ask(dir, rank, keys.map(|keys| Manage::Rescue(keys.to_vec())).chain(refresh.clone())).await?;
        while refresh.is_some() && !step(repair, move |it| it.has_a_sound_journal(rank)).await? {
            if !serving(admin).await.is_some_and(|ranks| ranks.contains(&rank)) {
                return Ok(false);
            }
            sleep(LOOK_EVERY).await;
        }
        Ok(true)
    };
    // A holder without a manifest stores its memory unasked, and stops.
    let stopped = async {
        let has_stopped = |it: &RankInfo| it.rank == rank && it.damage.is_some();
        while !admin.status().await.is_ok_and(|status| status.ranks.iter().any(has_stopped)) {
            sleep(LOOK_EVERY).await;
        }
    };
    let still_serves = tokio::select! {
        serves = asked => serves?,
        () = stopped => false,
    };
    ensure!(
        still_serves || step(repair, move |it| it.has_left_a_sound_journal(rank)).await?,
        "its server has stopped"
    );
    Ok(())
}

/// Waits for the ranks only if the cluster is running, and has servers to spare.
async fn reopen(admin: &Admin, repair: &Arc<Repair>, ranks: BTreeMap<RankId, Epoch>) -> Result<()> {
    let began = Instant::now();
    loop {
        // The word of a server that met the repair may reach the monitors only now, and stop the rank again.
        let all = ranks.clone();
        step(repair, move |it| it.reopen(&all)).await?;
        let Ok(status) = admin.status().await else { return Ok(()) };
        let is_awaited = |it: &&RankInfo| {
            ranks.get(&it.rank).is_some_and(|&least| it.epoch < least || it.phase != Some(Phase::Active))
        };
        let mut awaited = status.ranks.iter().filter(is_awaited);
        let is_vacant =
            |it: &RankInfo| it.server.is_none() || (it.phase.is_none() && began.elapsed() >= VACANT_AFTER);
        if awaited.all(|it| is_vacant(it) && it.damage.is_none() && status.standbys.is_empty()) {
            return Ok(());
        }
        sleep(LOOK_EVERY).await;
    }
}

fn show(report: &Report, is_done: bool, has_backup: bool, format: &Format) -> Result<()> {
    if format.json {
        let mut json = serde_json::to_value(report)?;
        (json["clean"], json["repaired"]) = (report.is_clean().into(), is_done.into());
        return say(json);
    }
    if report.left_out_blocks > 0 {
        say(format_args!(
            "A restored backup had left out {} blocks that files need. Those files stay, and give EIO: remove them. \
             `rankfs check` names them.",
            report.left_out_blocks
        ))?;
    }
    if report.is_clean() {
        return say("Nothing needs repair.");
    }
    for Damaged { problem, remedy_in_words, .. } in &report.damaged {
        say(format_args!("{problem}\n    remedy: {remedy_in_words}"))?;
    }
    for Loss { path, detail, found_at, .. } in &report.lost {
        let place = found_at.as_ref().map(|it| format!("; it goes to {it}")).unwrap_or_default();
        say(format_args!("{path:?} {detail}{place}"))?;
    }
    report
        .gaps
        .iter()
        .try_for_each(|gap| say(format_args!("{gap}: other paths may have lost changes too")))?;
    report.lost_settings.iter().try_for_each(|setting| say(&setting.detail))?;
    for name in &report.damaged_snapshots {
        say(format_args!("the snapshot {name} gives errors for what lay in a damaged object"))?;
    }
    for (ranks, effect) in [
        (&report.ranks_to_pause, "Ranks that do not serve during the repair"),
        (&report.ranks_that_evict, "Ranks that evict their clients, which should mount again"),
        (&report.stopped_ranks, "Ranks that had stopped, and start again"),
    ] {
        if !ranks.is_empty() {
            say(format_args!(
                "{effect}: {}",
                Vec::from_iter(ranks.iter().map(ToString::to_string)).join(", ")
            ))?;
        }
    }
    let losses = report.count_losses();
    if report.may_lose_less && losses > 0 && !is_done {
        say("What a running server still has in memory is saved first, so less may be lost.")?;
    }
    match &report.kept_in {
        Some(folder) if is_done => say(format_args!(
            "Repaired, with {losses} losses. The damaged objects and this report are in {folder}. Run `rankfs check`, \
             and take a backup."
        )),
        _ => {
            let may_help = !has_backup
                && report
                    .damaged
                    .iter()
                    .any(|it| [".table.", ".pack.", "block."].iter().any(|kind| it.object.contains(kind)));
            let hint = if may_help { " With --backup FOLDER it may lose less." } else { "" };
            say(format_args!("Nothing was changed. Add --yes to repair this, with {losses} losses.{hint}"))
        }
    }
}
