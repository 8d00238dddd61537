//! Following a log file's name, so that it can be rotated with no signal and no restart.

use std::{
    ffi::OsString,
    fs,
    io::{self, Write},
    os::fd::{AsRawFd, OwnedFd},
};

use rustix::fs::{AtFlags, FileType, Mode, OFlags, fcntl_getfl, fstat, open, openat, statat};

/// If standard error appends to a file, and that has been renamed or removed, each write first opens its name again.
pub struct StandardError(Option<Place>);

/// The directory is kept open, and not found by its path again: a mount may come to cover that, and must never open a file of its own.
struct Place {
    dir: OwnedFd,
    name: OsString,
}

impl StandardError {
    pub fn new() -> StandardError {
        StandardError(Place::of_standard_error().ok().flatten())
    }
}

impl Write for StandardError {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        // If no new file can be had, the old one is better than none.
        _ = self.0.as_ref().filter(|place| !place.has_standard_error()).map(Place::open_again);
        io::stderr().write(lines)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Place {
    fn of_standard_error() -> io::Result<Option<Place>> {
        let is_a_log = FileType::from_raw_mode(fstat(io::stderr())?.st_mode).is_file()
            && fcntl_getfl(io::stderr())?.contains(OFlags::APPEND);
        let path = fs::read_link("/proc/self/fd/2")?;
        let (true, Some(dir), Some(name)) = (is_a_log, path.parent(), path.file_name()) else {
            return Ok(None);
        };
        let dir = open(dir, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Some(Place { dir, name: name.to_owned() }).filter(Place::has_standard_error))
    }

    fn has_standard_error(&self) -> bool {
        let files = [statat(&self.dir, &self.name, AtFlags::SYMLINK_NOFOLLOW), fstat(io::stderr())];
        let [named, ours] = files.map(|file| file.map(|file| (file.st_dev, file.st_ino)));
        named == ours
    }

    /// Whoever may write to the directory must not be able to aim the log at another file, or stop it with a pipe.
    #[allow(unsafe_code, reason = "a call of the C library")]
    fn open_again(&self) -> io::Result<()> {
        let how = OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let mode = Mode::from_raw_mode(fstat(io::stderr())?.st_mode);
        let file = openat(&self.dir, &self.name, how | OFlags::CLOEXEC, mode)?;
        let found = fstat(&file)?;
        if FileType::from_raw_mode(found.st_mode).is_file() && found.st_nlink == 1 {
            // SAFETY: standard error stays open, and only comes to stand for another file.
            unsafe { libc::dup2(file.as_raw_fd(), libc::STDERR_FILENO) };
        }
        Ok(())
    }
}
