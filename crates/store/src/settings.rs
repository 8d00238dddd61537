//! Saving the small local files that say how to reach a store or a cluster.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

/// Whole or not at all, even through a loss of power.
pub fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    replace(path, text.as_bytes(), 0o666)
}

/// The same for a key. Its folder may be closed too, but a copy of the file leaves that behind.
pub fn replace_secret(path: &Path, bytes: &(impl AsRef<[u8]> + ?Sized)) -> io::Result<()> {
    replace(path, bytes.as_ref(), 0o600)
}

fn replace(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let mut draft = path.as_os_str().to_owned();
    draft.push(".draft");
    let mut file = File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)
}
