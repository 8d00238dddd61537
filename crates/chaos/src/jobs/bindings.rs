//! The C functions that jobs call: those of `librankfs.so`, and `mmap`.
#![allow(unsafe_code)]

use std::{
    env,
    ffi::{CStr, CString, c_char, c_int, c_void},
    fs::File,
    io,
    os::{fd::AsRawFd, unix::ffi::OsStrExt},
    path::Path,
    ptr,
    sync::LazyLock,
};

use anyhow::{Context, Result, ensure};
use libloading::Library;

type Fs = *mut c_void;

/// The one that was built with this program, or else the one that is installed.
static LIBRARY: LazyLock<Option<Library>> = LazyLock::new(|| {
    let program = env::current_exe().ok()?;
    let beside = ["deps/librankfs.so", "librankfs.so"].map(|name| program.with_file_name(name));
    // SAFETY: the library runs nothing when it is loaded.
    beside.into_iter().chain(["librankfs.so".into()]).find_map(|path| unsafe { Library::new(path) }.ok())
});

pub fn library_is_installed() -> bool {
    LIBRARY.is_some()
}

/// Calls a function of the library, whose arguments must be as rankfs.h declares them.
macro_rules! call {
    ($name:ident($($value:expr => $argument:ty),*) -> $result:ty) => {{
        let library = LIBRARY.as_ref().expect("a client has loaded it");
        // SAFETY: the signature is that of rankfs.h, and each pointer is valid for the length of the call.
        unsafe {
            let function = library.get::<unsafe extern "C" fn($($argument),*) -> $result>(stringify!($name).as_bytes());
            function.expect("the library is whole")($($value),*)
        }
    }};
}

fn checked(result: impl Into<i64>) -> io::Result<usize> {
    let result = result.into();
    result.try_into().map_err(|_| io::Error::from_raw_os_error(-result as i32))
}

/// A client of the C library.
pub struct CClient(Fs);

// SAFETY: rankfs.h lets any thread use a client.
unsafe impl Sync for CClient {}

impl CClient {
    pub fn connect(cluster: &Path) -> Result<CClient> {
        LIBRARY.as_ref().context("librankfs.so is not installed")?;
        let (cluster, mut fs) = (CString::new(cluster.as_os_str().as_bytes())?, ptr::null_mut());
        let result = call!(rankfs_connect(
            cluster.as_ptr() => *const c_char, ptr::null() => *const c_char, &mut fs => *mut Fs
        ) -> c_int);
        let why = call!(rankfs_connect_error() -> *const c_char);
        // SAFETY: the text lasts until this thread connects again.
        ensure!(result == 0, "{:?}", unsafe { CStr::from_ptr(why) });
        Ok(CClient(fs))
    }

    pub fn has_stopped(&self) -> bool {
        call!(rankfs_has_stopped(self.0 => Fs) -> c_int) == 1
    }

    pub fn open(&self, path: &str, flags: c_int) -> io::Result<c_int> {
        let path = CString::new(path)?;
        let fd = call!(rankfs_open(self.0 => Fs, path.as_ptr() => *const c_char, flags => c_int, 0o644 => u32) -> c_int);
        checked(fd).map(|_| fd)
    }

    pub fn unlink(&self, path: &str) -> io::Result<()> {
        let path = CString::new(path)?;
        checked(call!(rankfs_unlink(self.0 => Fs, path.as_ptr() => *const c_char) -> c_int)).map(drop)
    }

    pub fn read(&self, fd: c_int, room: &mut [u8], at: u64) -> io::Result<usize> {
        checked(call!(rankfs_read(
            self.0 => Fs, fd => c_int, room.as_mut_ptr() => *mut u8, room.len() => usize, at as i64 => i64
        ) -> i64))
    }

    pub fn write(&self, fd: c_int, bytes: &[u8], at: Option<u64>) -> io::Result<usize> {
        let at = at.map_or(-1, |at| at as i64);
        checked(call!(rankfs_write(
            self.0 => Fs, fd => c_int, bytes.as_ptr() => *const u8, bytes.len() => usize, at => i64
        ) -> i64))
    }

    pub fn truncate(&self, fd: c_int, length: u64) -> io::Result<()> {
        checked(call!(rankfs_ftruncate(self.0 => Fs, fd => c_int, length as i64 => i64) -> c_int)).map(drop)
    }

    pub fn flock(&self, fd: c_int, operation: c_int) -> io::Result<()> {
        checked(call!(rankfs_flock(self.0 => Fs, fd => c_int, operation => c_int) -> c_int)).map(drop)
    }

    pub fn fsync(&self, fd: c_int) -> io::Result<()> {
        checked(call!(rankfs_fsync(self.0 => Fs, fd => c_int) -> c_int)).map(drop)
    }

    pub fn close(&self, fd: c_int) -> io::Result<()> {
        checked(call!(rankfs_close(self.0 => Fs, fd => c_int) -> c_int)).map(drop)
    }
}

impl Drop for CClient {
    /// Whatever this could report, the files' own calls have.
    fn drop(&mut self) {
        call!(rankfs_disconnect(self.0 => Fs) -> c_int);
    }
}

/// A shared, writable mapping of a file's start. It outlives the descriptor.
pub struct Mapping {
    start: *mut c_void,
    length: usize,
}

impl Mapping {
    pub fn new(file: &File, length: usize) -> io::Result<Mapping> {
        let (access, fd) = (libc::PROT_READ | libc::PROT_WRITE, file.as_raw_fd());
        // SAFETY: the kernel chooses the address, so nothing else is there.
        match unsafe { libc::mmap(ptr::null_mut(), length, access, libc::MAP_SHARED, fd, 0) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Mapping { start, length }),
        }
    }

    pub fn store(&mut self, bytes: &[u8], at: usize) {
        assert!(at + bytes.len() <= self.length);
        // SAFETY: the range is inside the mapping, to which no reference exists.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), self.start.cast::<u8>().add(at), bytes.len()) }
    }

    pub fn sync(&self) -> io::Result<()> {
        // SAFETY: the range is the mapping's.
        match unsafe { libc::msync(self.start, self.length, libc::MS_SYNC) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is the mapping's, and is not used again.
        unsafe { libc::munmap(self.start, self.length) };
    }
}
