//! The folder of a local cluster, and its `ceph.conf`.

use std::{
    fs::{self, DirBuilder},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
};

use anyhow::{Result, anyhow};
use rankfs_store::replace_file;

use super::{LocalCeph, MONITORS, Options};
use crate::free_port;

/// Does nothing to a cluster that has been made already.
pub fn create(ceph: &LocalCeph, options: &Options) -> Result<()> {
    if ceph.conf_path().exists() {
        return Ok(());
    }
    let dir = ceph.dir.to_string_lossy();
    if let Some(character) =
        dir.chars().find(|&character| character.is_whitespace() || "#;,=$\\".contains(character))
    {
        return Err(anyhow!("Ceph cannot use a path with {character:?} in it: choose another than {dir}"));
    }
    fs::create_dir_all(&ceph.dir)?;
    // Ceph's daemons keep their keys and their data in files that anyone may read.
    fs::set_permissions(&ceph.dir, fs::Permissions::from_mode(0o700))?;
    for folder in ["keys", "log", "run"] {
        DirBuilder::new().recursive(true).mode(0o700).create(ceph.dir.join(folder))?;
    }
    let quick_timers = include_str!("../../../../deploy/ceph/fast-failover.conf");
    let (monitors, timers) = if options.is_like_a_site { (MONITORS.len(), "") } else { (1, quick_timers) };
    let addresses = (0..monitors).map(|_| Ok(format!("[v2:{}:{}]", options.host, free_port()?)));
    let local = include_str!("local.conf")
        .replace("{fsid}", &random_uuid())
        .replace("{host}", &options.host.to_string())
        .replace("{monitors}", &addresses.collect::<Result<Vec<_>>>()?.join(" "))
        .replace("{osd_bytes}", &options.osd_bytes.to_string())
        .replace("{dir}", &dir);
    let text = format!("{local}\n{timers}\n[global]\n{}\n", options.extra_conf);
    Ok(replace_file(&ceph.conf_path(), &text)?)
}

pub fn setting(ceph: &LocalCeph, name: &str) -> Result<String> {
    let text = fs::read_to_string(ceph.conf_path())?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(" = "));
    value.map(str::to_owned).ok_or_else(|| anyhow!("{} lacks {name}", ceph.conf_path().display()))
}

pub fn random_uuid() -> String {
    uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string()
}
