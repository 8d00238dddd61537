//! Saving the small local files that say how to reach a store or a cluster.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

/// Whole or not at all, even through a loss of power.
pub fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    let mut draft = path.as_os_str().to_owned();
    draft.push(".draft");
    let mut file = File::create(&draft)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)
}
