//! A client's beginning and end.

use std::{
    cell::RefCell,
    env,
    ffi::{CString, OsStr, c_char},
    os::unix::ffi::OsStrExt,
};

use rankfs_client::{
    Client, ConnectError, Options, Paths, current_user, file::Files, protections::Protections,
};
use rankfs_net::locks::Mutex;
use rankfs_proto::{Caller, Errno, Kind, name::MAX_NAME};

use crate::{
    Failure, Result, count,
    exit::Listing,
    files::Descriptors,
    interruptions::{without_cancellation, without_signals},
    pointers::{Out, Text, empty_statvfs, given},
    status,
    threads::{self, on_next_reader},
};

/// `struct rankfs`.
pub struct Rankfs {
    pub client: Client,
    pub caller: Caller,
    pub files: Files,
    pub descriptors: Descriptors,
    paths: Mutex<Paths>,
    /// The process that connected. A forked child has none of the threads that serve this client.
    process: u32,
    _listing: Listing,
}

impl Rankfs {
    /// For a write, whose upload may begin after it has returned. If that were the first use of Ceph, the program could
    /// exit while librados was being started, which crashes it. So no byte is accepted until the connection has been made.
    pub async fn connect_to_data_pool(&self) -> Result<()> {
        Ok(self.client.data_store().await.map(drop)?)
    }
}

pub type Fs<'a> = Option<&'a Rankfs>;

/// A client that this process may use.
pub fn connected<'a>(fs: Fs<'a>) -> Result<&'a Rankfs> {
    given(fs).and_then(|fs| check_process(fs.process).map(|()| fs))
}

/// The same for any call but a close, which must work on a client that has stopped.
pub fn serving<'a>(fs: Fs<'a>) -> Result<&'a Rankfs> {
    connected(fs)?.client.check_not_stopped()?;
    connected(fs)
}

/// Fails in a child of the process that connected.
pub fn check_process(process: u32) -> Result<()> {
    if process == std::process::id() { Ok(()) } else { Err(Failure(libc::ENOTCONN)) }
}

pub fn paths(fs: Fs) -> Result<Paths> {
    Ok(serving(fs)?.paths.lock().clone())
}

thread_local! {
    pub(crate) static CONNECT_ERROR: RefCell<CString> = RefCell::default();
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_connect(cluster: Text, credential: Text, fs: Out<Box<Rankfs>>) -> i32 {
    if let Err(error) = without_cancellation(|| without_signals(threads::start)) {
        CONNECT_ERROR
            .set(CString::new(format!("cannot start the library's threads: {error}")).unwrap_or_default());
        return -error.raw_os_error().unwrap_or(libc::EAGAIN);
    }
    status(async {
        let fs = given(fs)?;
        // A forked child would otherwise draw the same numbers as its parent, and so the same keys for blocks.
        rand::rng().reseed().map_err(|_| Errno::Io)?;
        let dir = match cluster.bytes() {
            Ok(dir) => OsStr::from_bytes(dir).to_owned(),
            Err(_) => env::var_os("RANKFS_CLUSTER").unwrap_or(".rankfs".into()),
        };
        // The store's files are named from there, and are read later, when the program may be in another directory.
        let dir = std::path::absolute(&dir).unwrap_or(dir.into());
        let mut options = Options { dies_with_its_callers: true, ..Options::default() };
        if let Ok(name) = credential.bytes() {
            options.credential = String::from_utf8_lossy(name).into_owned();
        }
        let client = on_next_reader(Client::connect(dir, options)).await.map_err(|error| {
            CONNECT_ERROR.set(CString::new(error.to_string()).unwrap_or_default());
            Failure(if matches!(error, ConnectError::NoMonitor(_)) { libc::ETIMEDOUT } else { libc::EINVAL })
        })?;
        // All that goes through one client is one job's.
        let process = std::process::id();
        let caller = Caller { process_group: Some(process), ..current_user() };
        let (files, paths) = (
            Files::new(client.clone()),
            Mutex::new(client.paths(caller.clone()).with(Protections::of_this_machine())),
        );
        let (descriptors, _listing) = (Descriptors::default(), Listing::new(&client, &files));
        Ok(fs.write(Box::new(Rankfs { client, caller, files, descriptors, paths, process, _listing })))
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_connect_error() -> *const c_char {
    CONNECT_ERROR.with_borrow(|error| error.as_ptr())
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_disconnect(fs: Option<Box<Rankfs>>) -> i32 {
    status(async {
        let fs = given(fs)?;
        if let Err(failure) = connected(Some(&fs)) {
            // Dropping it would write to the parent's sockets.
            std::mem::forget(fs);
            return Err(failure);
        }
        let flushed = fs.descriptors.close_all().await;
        // Bytes that are held for a full store are nowhere else.
        fs.files.commit_all().await;
        fs.files.send_last_reads().await;
        // Closing the client waits only for a while.
        let synced = fs.files.sync().await;
        // On a client that has stopped, the first fails at once. This still waits for what can be saved.
        _ = fs.client.sync().await;
        fs.client.close().await?;
        flushed.and(Ok(synced?))
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_has_stopped(fs: Fs) -> i32 {
    count(async { Ok(connected(fs)?.client.check_not_stopped().is_err().into()) }) as i32
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_sync(fs: Fs) -> i32 {
    status(async {
        let fs = connected(fs)?;
        Ok(fs.files.sync_as(&fs.caller, std::future::ready(true)).await?)
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_chdir(fs: Fs, path: Text) -> i32 {
    status(async {
        let paths = paths(fs)?;
        let entry = paths.resolve(path.bytes()?, true).await?;
        if entry.kind != Kind::Directory {
            return Err(Errno::NotDirectory.into());
        }
        let paths = paths.at(entry.handle);
        // It takes the right to search the directory itself.
        paths.resolve(".", true).await?;
        *connected(fs)?.paths.lock() = paths;
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn rankfs_statfs(fs: Fs, out: Out<libc::statvfs>) -> i32 {
    const BLOCK: u64 = 4096;
    status(async {
        let fs = serving(fs)?;
        let stat = fs.client.statfs(&fs.caller).await?;
        let (out, free) = (given(out)?.write(empty_statvfs()), stat.free_bytes / BLOCK);
        (out.f_bsize, out.f_frsize, out.f_namemax) = (BLOCK, BLOCK, MAX_NAME as u64);
        (out.f_blocks, out.f_bfree, out.f_bavail) = (stat.total_bytes / BLOCK, free, free);
        (out.f_files, out.f_ffree, out.f_favail) = (stat.inodes + free, free, free);
        Ok(())
    })
}
