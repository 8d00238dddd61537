//! What `--seal` does in the scenarios that run programs.

use anyhow::{Context, Result};

use crate::{conductor::Conductor, jobs::Nodes};

/// Seals the software tree through a mount, as its owner would, and makes the names above it permanent.
pub fn seal_software(conductor: &mut Conductor, nodes: &Nodes) -> Result<()> {
    let tree = conductor.layout.software();
    let (above, _) = tree.path.rsplit_once('/').context("the tree has a parent")?;
    conductor.testbed.seal_names(above)?;
    let top = nodes.path(0, &tree);
    conductor.time("seal", || {
        rankfs_mount::seal(&top).with_context(|| rankfs_mount::seal_report(&top).unwrap_or_default())
    })
}
