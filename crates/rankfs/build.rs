//! Gives the program the name of its commit.

use std::{env, path::Path, process::Command};

fn git(arguments: &[&str]) -> Option<String> {
    let output =
        Command::new("git").args(arguments).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

fn main() {
    // Whoever builds from an archive of the sources can name it.
    println!("cargo::rerun-if-env-changed=RANKFS_COMMIT");
    let commit = env::var("RANKFS_COMMIT").ok().or_else(|| git(&["rev-parse", "--short=8", "HEAD"]));
    println!("cargo::rustc-env=RANKFS_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
    // It grows whenever HEAD moves.
    if let Some(log) = git(&["rev-parse", "--git-path", "logs/HEAD"]).filter(|log| Path::new(log).exists()) {
        println!("cargo::rerun-if-changed={log}");
    }
}
