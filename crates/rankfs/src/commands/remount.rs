//! `mount -o remount`, which mount(8) hands to the helper. The kernel can change its own flags, and the rest must stay as it is.
//!
//! `systemctl reload` of a mount is a remount too. So a mount that runs another program than this one is then replaced.

use std::{path::Path, process::Command};

use anyhow::{Context, Result, ensure};

use super::replace;

const THE_KERNELS: [&str; 8] = ["ro", "rw", "dev", "nodev", "suid", "nosuid", "exec", "noexec"];
/// The kernel has these too, and would drop any that it is not given again.
const SHARED_WITH_THE_KERNEL: [&str; 4] = ["noatime", "nodiratime", "sync", "nosymfollow"];

/// `options` has those of the mount's line in fstab, which mount(8) adds.
pub fn run(path: &Path, options: &[String]) -> Result<()> {
    let table = |which, column| {
        let found = Command::new("findmnt")
            .args([which, "--noheadings", "--output", column, "--mountpoint"])
            .arg(path)
            .output();
        let lines = String::from_utf8(found.context("cannot run findmnt")?.stdout)?;
        anyhow::Ok(lines.lines().last().unwrap_or_default().trim().to_owned())
    };
    let can_change = table("--kernel", "FSTYPE")? == "fuseblk.rankfs";
    let (listed, present) = (table("--fstab", "OPTIONS")?, table("--kernel", "OPTIONS")?);
    let stays = |option: &str| listed.split(',').chain(present.split(',')).any(|it| it == option);
    // Without `dev` and `suid`, in so many words, a mount has neither.
    let mut flags = vec!["remount", "nodev", "nosuid"];
    flags.extend(present.split(',').filter(|it| SHARED_WITH_THE_KERNEL.contains(it)));
    for option in options.iter().map(String::as_str).filter(|&it| it != "remount") {
        // mount(8) adds it to any line that lacks `ro`, also to that of a mount which can never be written.
        if option == "rw" && !can_change && !listed.is_empty() && !listed.split(',').any(|it| it == "ro") {
            continue;
        } else if THE_KERNELS.contains(&option) {
            ensure!(
                can_change || present.split(',').any(|it| it == option),
                "only a mount of the type fuseblk.rankfs can be made {option} by a remount: unmount {} and mount it again",
                path.display()
            );
            flags.push(option);
        } else {
            ensure!(stays(option), "a remount cannot change {option}: unmount it and mount again");
        }
    }
    if can_change {
        let mut mount = Command::new("mount");
        mount
            .args(["--internal-only", "--options-mode", "ignore", "-o", &flags.join(","), "--target"])
            .arg(path);
        ensure!(mount.status().context("cannot run mount")?.success(), "the kernel has refused the remount");
    }
    replace::if_outdated(path)
}
