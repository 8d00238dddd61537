//! `rankfs check`: verifies the stored metadata, the namespace and the files' contents, and prints the damage.

use std::path::Path;

use anyhow::{Result, ensure};
use rankfs_admin::{
    check::{
        Look, Scope, Totals, Verdict, check_blocks, check_metadata, check_namespace, check_packs,
        check_snapshots,
    },
    output::say,
};

use super::{Format, session};

#[derive(clap::Args)]
pub struct Args {
    // Off by default. It saves reading all contents, a gain that was not measured. It is off because a flipped byte
    // in a block then goes unseen. Turn it on for frequent checks of a large store, between whole ones. See journal
    // bug-E20.
    /// Only look whether the blocks of large files are there and long enough, without reading them
    #[arg(long)]
    skim: bool,
    /// Only this rank's objects, inodes, names and contents. A cycle of directories through several ranks is then missed
    #[arg(long)]
    rank: Option<rankfs_proto::RankId>,
    #[command(flatten)]
    format: Format,
}

pub async fn run(dir: &Path, Args { skim, rank, format: Format { json } }: Args) -> Result<()> {
    let scope = Scope(rank);
    let damage = check_metadata(dir, scope).await?;
    if !damage.is_empty() {
        report(json, Totals::default(), &damage, 0)?;
    }
    // The rest could wait for ever for a rank that has stopped.
    ensure!(
        damage.is_empty(),
        "the store is damaged: put that right, and check again, or see `rankfs repair`"
    );
    session::as_admin(dir, async |paths| {
        let Verdict { totals, damage, unverified } = check_namespace(paths.client(), scope).await?;
        let mut damage: Vec<_> = damage.iter().map(ToString::to_string).collect();
        damage.extend(check_packs(dir, &paths.client().map(), scope).await?);
        let look = if skim { Look::AtTheEnd } else { Look::Throughout };
        let (of_files, flaws) = check_blocks(dir, paths.client(), scope, look).await?;
        damage.extend(of_files);
        damage.extend(check_snapshots(dir, paths.client(), scope, look, flaws).await?);
        damage.extend(rankfs_admin::quotas::verify(paths.client()).await?);
        report(json, totals, &damage, unverified)?;
        ensure!(damage.is_empty(), "the namespace is damaged: see `rankfs repair`");
        Ok(())
    })
    .await
}

fn report(json: bool, totals: Totals, damage: &[String], unverified: usize) -> Result<()> {
    let Totals { inodes, without_contents, unfinished_imports } = totals;
    if json {
        say(serde_json::json!({
            "inodes": inodes,
            "damage": damage,
            "unverified": unverified,
            "without_contents": without_contents,
            "unfinished_imports": unfinished_imports,
        }))?;
    } else {
        damage.iter().try_for_each(say)?;
        say(format_args!("{inodes} inodes checked, {} problems found", damage.len()))?;
        if without_contents > 0 {
            say(format_args!(
                "{without_contents} files have no contents yet: keep their source, and run `rankfs import --tree`"
            ))?;
        }
        if unfinished_imports > 0 {
            say(format_args!(
                "{unfinished_imports} imports have not finished: keep their sources, and run any that was killed again"
            ))?;
        }
    }
    if unverified > 0 {
        eprintln!(
            "rankfs: {unverified} inodes kept changing and were not verified: check again when they are quiet"
        );
    }
    Ok(())
}
