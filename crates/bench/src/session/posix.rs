//! System calls on a mounted file system.

use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use rustix::{fs::Mode, process::umask};

use super::{Call, Node, Reply};

pub struct Posix {
    mount: PathBuf,
}

impl Posix {
    pub fn new(mount: &Path) -> Result<Posix> {
        ensure!(mount.is_dir(), "{} is not a directory", mount.display());
        Ok(Posix { mount: mount.to_owned() })
    }

    /// Files are checked by their modes, so the process that makes them must mask nothing.
    pub fn keep_modes() {
        umask(Mode::empty());
    }

    pub fn call(&self, call: Call) -> io::Result<Reply> {
        let at = |path: &str| self.mount.join(path.trim_start_matches('/'));
        let done = |()| Reply::Done;
        match call {
            Call::Stat(path) => fs::metadata(at(path)).map(node),
            Call::List(path) => fs::read_dir(at(path))?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect::<io::Result<_>>()
                .map(Reply::Names),
            Call::Create { path, mode } => {
                File::options().write(true).create_new(true).mode(mode).open(at(path)).map(|_| Reply::Done)
            }
            Call::Write { path, contents } => fs::write(at(path), contents.0).map(done),
            Call::Read(path) => fs::read(at(path)).map(Reply::Contents),
            Call::Mkdir(path) => fs::create_dir(at(path)).map(done),
            Call::Link { from, to } => fs::hard_link(at(from), at(to)).map(done),
            Call::Rename { from, to } => fs::rename(at(from), at(to)).map(done),
            Call::Unlink(path) => fs::remove_file(at(path)).map(done),
            Call::Rmdir(path) => fs::remove_dir(at(path)).map(done),
            Call::Seal(_) | Call::RemoveSealed(_) => Err(super::only_the_library_seals()),
            Call::Sync(path) => File::open(at(path))?.sync_all().map(done),
        }
    }
}

fn node(metadata: Metadata) -> Reply {
    Reply::Node(Node {
        mode: metadata.mode() & 0o7777,
        links: metadata.nlink() as u32,
        size: metadata.size(),
    })
}
