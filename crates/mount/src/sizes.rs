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
    /// Every answer that the kernel may have kept has had this size.
    sure: Option<u64>,
    seeking: bool,
    /// Known from its look-up on.
    seeker: Option<u32>,
}

impl Size {
    /// The kernel keeps what it first hears of an inode.
    pub fn new(size: u64) -> Size {
        Size { sure: Some(size), seeking: false, seeker: None }
    }

    pub fn is(&self, size: u64) -> bool {
        self.sure == Some(size) && !self.seeking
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

    /// The seeker's look-up will make the kernel drop all answers so far. Its seek may still be beaten by
    /// a later one, so that proves a size only if they all agree.
    pub fn begin_seek(&mut self, size: u64) {
        (self.seeking, self.sure) = (true, Some(size));
    }

    pub fn meet_seeker(&mut self, pid: u32) {
        self.seeker = Some(pid);
    }

    pub fn end_seek(&mut self, succeeded: bool) {
        *self = Size { sure: self.sure.filter(|_| succeeded), seeking: false, seeker: None };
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

#[test]
fn a_seek_proves_a_size_only_once_it_has_ended_and_if_no_other_was_told_meanwhile() {
    let after = |answers: &[u64], succeeded| {
        let mut size = Size::new(1);
        size.begin_seek(answers[0]);
        answers.iter().for_each(|&answer| size.offer(answer));
        assert!(!size.is(3));
        size.end_seek(succeeded);
        size.is(3)
    };
    assert!(after(&[3, 3], true));
    assert!(!after(&[3, 3], false));
    assert!(!after(&[2, 2, 3], true));
    assert!(!after(&[3, 2, 3], true));
}
