//! The cluster's folder remembers the generation of its last restore.
//!
//! The pools do too, but a backup with contents is restored when both are gone. Two such restores would then begin the same
//! generation, and give the same names to different packs and blocks, which the backups of one would pass for the other's.

use std::{fs, io, io::Write, os::unix::fs::PermissionsExt, path::Path};

use anyhow::{Context, Result};
use rankfs_proto::ids::Generation;

const FILE: &str = "last-restore";

pub fn read(dir: &Path) -> Result<Option<Generation>> {
    let path = dir.join(FILE);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let number = text.trim().parse().with_context(|| {
        format!("{} must have the number of restores that the cluster has had, or more", path.display())
    })?;
    Ok(Some(Generation(number)))
}

pub fn write(dir: &Path, generation: Generation) -> Result<()> {
    let write = || {
        let mut draft =
            tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o644)).tempfile_in(dir)?;
        writeln!(draft, "{}", generation.0)?;
        draft.as_file().sync_all()?;
        draft.persist(dir.join(FILE))?;
        fs::File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", dir.join(FILE).display()))
}
