//! Reading and making objects once `exit` has destroyed librados, or has begun before that was started.
//!
//! A program's own exit handlers and static destructors may run after librados's, and may still close its files. That
//! library cannot be started again in the same process, so each transfer is then made by a run of the `rankfs` program.
//!
//! The same helper makes a [read that may be given up](glance). A connection that is still being made cannot be, and would abort
//! a program that exits.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io::{self, Read, Seek, Write},
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Once,
    thread,
    time::Duration,
};

use async_lock::Semaphore;
use bytes::Bytes;
use futures::executor::block_on;
use rustix::{
    fs::{MemfdFlags, memfd_create},
    process::geteuid,
};
use serde::{Deserialize, Serialize};

use super::{Login, RadosStore};
use crate::{Store, StoreError, off_thread};

/// The `rankfs` program must have this command, and give its one argument to [`run_exit_helper`].
pub const EXIT_HELPER_COMMAND: &str = "exit-helper";

/// Most programs have gone by then, and need no helper for the transfers that they left running.
const FIRST_AFTER: Duration = Duration::from_millis(500);
/// Each has a connection to Ceph of its own.
static HELPERS: Semaphore = Semaphore::new(4);

#[derive(Serialize, Deserialize)]
pub struct Errand {
    pub login: Login,
    pub pool: String,
    /// The Ceph cluster's id and the pool's. The same names may lead to another by now.
    pub identity: Option<(Vec<u8>, i64)>,
    pub object: String,
    pub action: Action,
}

#[derive(Serialize, Deserialize)]
pub enum Action {
    Read { offset: u64, length: usize },
    Create { epoch: u64 },
    Glance { patience: Duration },
}

/// Reads a whole object, or fails once `patience` is over. This process does not connect to Ceph.
pub async fn glance(
    login: Login,
    pool: String,
    object: String,
    patience: Duration,
) -> Result<Bytes, StoreError> {
    let errand = Errand { login, pool, identity: None, object, action: Action::Glance { patience } };
    let read = off_thread(move || errand.start_helper(&[])).await;
    read.unwrap_or_else(|error| Err(StoreError::Unknown(format!("its helper failed: {error}"))))
}

impl Errand {
    /// `input` is the contents of a new object. It gives what was read.
    pub async fn send(self, input: Bytes) -> Result<Bytes, StoreError> {
        let _turn = HELPERS.acquire().await;
        off_thread(move || {
            static WAIT: Once = Once::new();
            WAIT.call_once(|| thread::sleep(FIRST_AFTER));
            self.start_helper(&input).unwrap_or_else(|error| {
                Err(StoreError::Unknown(format!("the process is exiting, and its helper failed: {error}")))
            })
        })
        .await
    }

    /// The program may ignore SIGCHLD, and may not ignore SIGPIPE. So the input is a file, and the output has the verdict.
    fn start_helper(&self, input: &[u8]) -> io::Result<Result<Bytes, StoreError>> {
        let mut file = File::from(memfd_create("rankfs", MemfdFlags::CLOEXEC)?);
        file.write_all(input)?;
        file.rewind()?;
        let mut helper = Command::new(program()?)
            .args([EXIT_HELPER_COMMAND, &serde_json::to_string(self)?])
            .stdin(file)
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()?;
        let mut output = Vec::new();
        let read = helper.stdout.take().expect("it is piped").read_to_end(&mut output);
        _ = helper.wait();
        read?;
        let mut lines = output.splitn(2, |&byte| byte == b'\n');
        let verdict: Result<usize, StoreError> = serde_json::from_slice(lines.next().unwrap_or_default())?;
        match (verdict, lines.next().unwrap_or_default()) {
            (Ok(length), bytes) if length != bytes.len() => Err(io::ErrorKind::UnexpectedEof.into()),
            (verdict, bytes) => Ok(verdict.map(|_| Bytes::copy_from_slice(bytes))),
        }
    }

    fn run(&self, input: Bytes) -> Result<Bytes, StoreError> {
        let store = RadosStore::connect(&self.login, &self.pool)
            .map_err(|error| StoreError::Unknown(error.to_string()))?;
        if self.identity.is_some() && self.identity != store.0.identity() {
            return Err(StoreError::Foreign(format!("the pool {:?} is no longer the same", self.pool)));
        }
        match self.action {
            Action::Read { offset, length } => block_on(store.read(&self.object, offset, length)),
            Action::Glance { .. } => block_on(store.load(&self.object)).map(|(bytes, _)| bytes),
            Action::Create { epoch } => {
                block_on(store.create(&self.object, epoch, input)).map(|()| Bytes::new())
            }
        }
    }
}

/// All that the helper does.
pub fn run_exit_helper(errand: &str) -> io::Result<()> {
    let (errand, mut input): (Errand, _) = (serde_json::from_str(errand)?, Vec::new());
    io::stdin().read_to_end(&mut input)?;
    let patience =
        if let Action::Glance { patience } = errand.action { patience.as_millis() as i32 } else { -1 };
    thread::Builder::new().spawn(move || end_with_the_program(patience))?;
    let (result, mut output) = (errand.run(input.into()), io::stdout());
    writeln!(output, "{}", serde_json::to_string(&result.as_ref().map(Bytes::len))?)?;
    output.write_all(&result.unwrap_or_default())?;
    output.flush()
}

/// In an outage it would stay for as long as that lasts, with the program's descriptors, and so with their locks.
/// It also ends after so many milliseconds, unless that is -1.
fn end_with_the_program(patience: i32) {
    // A pipe reports the end of its reader, whatever it is asked.
    let mut output = libc::pollfd { fd: libc::STDOUT_FILENO, events: 0, revents: 0 };
    // SAFETY: `poll` is given one structure, and `_exit` runs no handlers.
    unsafe {
        while libc::poll(&mut output, 1, patience) < 0 {}
        libc::_exit(1)
    }
}

/// The one that came with this library, from a build or from a package.
fn program() -> io::Result<PathBuf> {
    let library = library()?;
    let folder = library.parent().unwrap_or(&library);
    // Either folder may be in one that all can write, such as `/tmp`. These users could change what runs here anyway.
    let owner = |path: &Path| fs::symlink_metadata(path).ok().map(|it| it.uid());
    let trusted = [Some(0), Some(geteuid().as_raw()), owner(&library), owner(folder)];
    let is_trusted = |path: &Path| owner(path).is_some_and(|uid| trusted.contains(&Some(uid)));
    let mut places = [folder.join("rankfs"), folder.join("../bin/rankfs")].into_iter();
    let found = places.find(|place| place.ancestors().take(2).all(is_trusted) && place.is_file());
    found.ok_or_else(|| io::Error::other("the rankfs program is not installed beside the library"))
}

/// The file that this code is in. The loader's name for it may be relative, and lead elsewhere by now.
fn library() -> io::Result<PathBuf> {
    // Those in `/proc/self` are empty once the first thread has ended.
    let (maps, here) = (fs::read("/proc/thread-self/maps")?, library as *const () as usize);
    let path_if_here = |line: &[u8]| {
        let (range, path) = line.split_at(line.iter().position(|&byte| byte == b'/')?);
        let mut ends =
            str::from_utf8(range).ok()?.split(['-', ' ']).map(|end| usize::from_str_radix(end, 16));
        (ends.next()?.ok()?..ends.next()?.ok()?).contains(&here).then(|| OsStr::from_bytes(path).into())
    };
    maps.split(|&byte| byte == b'\n').find_map(path_if_here).ok_or(io::ErrorKind::NotFound.into())
}
