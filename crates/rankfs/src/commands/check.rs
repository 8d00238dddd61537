//! `rankfs check`: verifies the namespace and the packs of small files, looks for the blocks of large ones, and prints the damage.

use std::path::Path;

use anyhow::{Result, ensure};
use rankfs_admin::{
    check::{Verdict, check, check_blocks, check_packs},
    output::say,
};

use super::{Format, session};

pub async fn run(dir: &Path, Format { json }: Format) -> Result<()> {
    session::as_admin(dir, async |paths| {
        let Verdict { inodes, damage, unverified } = check(paths.client()).await?;
        let mut damage: Vec<_> = damage.iter().map(ToString::to_string).collect();
        damage.extend(check_packs(dir, &paths.client().map()).await?);
        damage.extend(check_blocks(dir, paths.client()).await?);
        if json {
            say(serde_json::json!({ "inodes": inodes, "damage": damage, "unverified": unverified }))?;
        } else {
            damage.iter().try_for_each(say)?;
            say(format_args!("{inodes} inodes checked, {} problems found", damage.len()))?;
        }
        if unverified > 0 {
            eprintln!("rankfs: {unverified} inodes kept changing and were not verified: check again when they are quiet");
        }
        ensure!(damage.is_empty(), "the namespace is damaged");
        Ok(())
    })
    .await
}
