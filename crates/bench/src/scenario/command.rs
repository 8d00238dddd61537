//! Any program, such as a real workflow engine, on the file system under test.

use std::{env, process::Command};

use anyhow::{Context, Result, ensure};

use crate::{conductor::Conductor, jobs::Nodes};

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let nodes = Nodes::of(conductor.testbed.access())?;
    let (program, words) = conductor.options.command.split_first().context("name the program after --")?;
    let dir = conductor.layout.subtree(0);
    if conductor.options.seals() {
        conductor.testbed.seal_names(&dir.path)?;
    }
    for stage in &conductor.options.stages {
        let mut command = Command::new(program);
        command.env("RANKFS", env::current_exe()?);
        command.args(words).arg(stage).args((0..nodes.count()).map(|node| nodes.path(node, &dir)));
        let status = conductor.time(stage, || {
            command.stdout(std::io::stderr()).status().with_context(|| format!("cannot run {program}"))
        })?;
        ensure!(status.success(), "{program} failed at the stage {stage}: {status}");
    }
    Ok(())
}
