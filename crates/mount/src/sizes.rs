//! Makes the kernel take a size that another client has given a file.
//!
//! A read ends at the size that the kernel has. The kernel asks us first, but drops the answer if a write, an
//! unlink or our own notice overlaps the question, and no notice sets a size. Only `lseek` to the end keeps the first two out
//! while it asks. So when it matters, we have a *seeker* open the file, under a name that only it sees, and do that.
//!
//! The seeker is a child process, because a mount that is killed while it waits for itself can never end.

use std::{
    fs::File,
    io::{self, Seek, SeekFrom},
    path::Path,
    process::{Command, Stdio},
};

use fuser::INodeNo;
use tokio::task::spawn_blocking;

use crate::process;

/// The program that mounts must answer `PROGRAM seek-end PATH` by calling [`seek_end`].
pub const SEEK_COMMAND: &str = "seek-end";
const NAME_PREFIX: &str = ".rankfs-seek-";

/// What is known of the size that the kernel has for one file.
pub struct Size {
    sure: Option<u64>,
    /// Whether this mount has done anything to the file that makes the kernel drop answers.
    disturbed: bool,
    seeker: Option<u32>,
}

impl Size {
    /// The kernel keeps what it first hears of an inode.
    pub fn new(size: u64) -> Size {
        Size { sure: Some(size), disturbed: false, seeker: None }
    }

    pub fn is(&self, size: u64) -> bool {
        self.sure == Some(size)
    }

    /// Whether an `open` may follow a look-up whose answer was dropped.
    pub fn is_disturbed(&self) -> bool {
        self.disturbed
    }

    pub fn disturb(&mut self) {
        self.disturbed = true;
    }

    /// For an answer that the kernel cannot drop.
    pub fn set(&mut self, size: u64) {
        self.sure = Some(size);
    }

    /// For one that it may.
    pub fn offer(&mut self, size: u64) {
        self.sure = self.sure.filter(|&sure| sure == size);
    }

    pub fn note_write(&mut self, end: u64) {
        self.sure = self.sure.map(|sure| sure.max(end));
    }

    pub fn set_seeker(&mut self, pid: Option<u32>) {
        self.seeker = pid;
    }

    pub fn has_seeker(&self) -> bool {
        self.seeker.is_some()
    }

    pub fn is_seeker(&self, pid: u32) -> bool {
        self.seeker == Some(pid)
    }
}

/// The file that a look-up is for, if it comes from a seeker.
pub fn sought(pid: u32, (dir, name): (INodeNo, &[u8])) -> Option<INodeNo> {
    let id = str::from_utf8(name.strip_prefix(NAME_PREFIX.as_bytes())?).ok()?.parse().ok()?;
    (dir == INodeNo::ROOT && process::is_our_child(pid)).then_some(INodeNo(id))
}

/// Runs a seeker to its end. It fails if the mount is no longer at its path.
pub async fn run_seeker(mount_point: &Path, id: INodeNo) -> io::Result<()> {
    let mut seeker = Command::new("/proc/self/exe");
    seeker.arg(SEEK_COMMAND).arg(mount_point.join(format!("{NAME_PREFIX}{}", id.0))).stdin(Stdio::null());
    let output = spawn_blocking(move || seeker.output()).await??;
    if output.status.success() {
        Ok(())
    } else {
        Err(io::Error::other(String::from_utf8_lossy(output.stderr.trim_ascii())))
    }
}

/// All that a seeker does.
pub fn seek_end(path: &Path) -> io::Result<()> {
    File::open(path)?.seek(SeekFrom::End(0)).map(drop)
}
