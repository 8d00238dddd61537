//! The system call in which a thread waits.
//!
//! It is unknown for a worker of io_uring, and for a program of 32 bits, whose calls have other numbers.
//! Nor need it be the call that has made the request: the kernel runs a ring's linked `O_DIRECT` transfer
//! on the thread that submitted it, whatever that is doing.

use std::{fs::File, os::unix::fs::FileExt, time::Duration};

use crossbeam_utils::CachePadded;
use libc::c_long;
use parking_lot::Mutex;
use rankfs_proto::probe::Breach;
use tokio::time::sleep;

use super::{
    Known, LOOKS_FOR_SLEEP, UNSEEN, Unknown,
    files::{path, read_aside},
};

const SLOTS: usize = 128;
/// A reader may have taken the core from its caller, just before that would have gone to sleep.
const YIELDS: u32 = 4;

type Slot = Mutex<Option<(u32, File)>>;

/// Open files of `/proc`, for a few threads. Opening one costs several times as much as reading it.
static OPEN: [CachePadded<Slot>; SLOTS] = [const { CachePadded::new(Mutex::new(None)) }; SLOTS];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SystemCall {
    pub number: c_long,
    pub arguments: [u64; 6],
}

impl SystemCall {
    /// The number of a thread that is in the kernel for something else, such as a page fault.
    pub const NONE: c_long = -1;

    pub async fn of(pid: u32) -> Known<SystemCall> {
        SystemCall::of_a_caller(&line_once_asleep(pid).await?)
    }

    /// The same for a thread that cannot be closing its files in `execve`. That mostly takes no other thread.
    pub async fn of_writer(pid: u32) -> Known<SystemCall> {
        match line_if_asleep(pid) {
            Some(line) => SystemCall::of_a_caller(&line),
            None => SystemCall::of(pid).await,
        }
    }

    /// The same, if a first look shows it.
    pub fn at_first_look(pid: u32) -> Known<SystemCall> {
        with_line_if_asleep(pid, SystemCall::of_a_caller).ok_or(Unknown::Hidden)?
    }

    pub(super) fn of_a_caller(line: &str) -> Known<SystemCall> {
        if Breach::CallsAreUnknown.planted() { Err(Unknown::Hidden) } else { SystemCall::parse(line) }
    }

    /// A line has the number, any arguments, the stack pointer and the program counter.
    pub(super) fn parse(line: &str) -> Known<SystemCall> {
        let mut words = line.split_ascii_whitespace();
        let number = words.next().and_then(|number| number.parse().ok()).ok_or(Unknown::Hidden)?;
        let mut values = [0; 8];
        let count =
            values.iter_mut().zip(words.map_while(hexadecimal)).map(|(to, value)| *to = value).count();
        match values[..count].split_last_chunk() {
            Some((arguments, &[stack, place])) if stack != 0 && stack.max(place) > u32::MAX.into() => {
                Ok(SystemCall { number, arguments: arguments.try_into().unwrap_or_default() })
            }
            _ => Err(Unknown::Hidden),
        }
    }

    pub fn is_any(&self, numbers: &[c_long]) -> bool {
        numbers.contains(&self.number)
    }

    /// Whether it writes, and can have no flags.
    pub fn writes_plainly(&self) -> bool {
        use libc::*;
        self.is_any(&[SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev])
            || self.is_any(&[SYS_sendfile, SYS_splice, SYS_copy_file_range])
    }

    /// None unless it is `open` or `openat`.
    pub fn open_flags(&self) -> Option<i32> {
        match self.number {
            libc::SYS_openat => Some(self.arguments[2] as i32),
            #[cfg(target_arch = "x86_64")]
            libc::SYS_open => Some(self.arguments[1] as i32),
            _ => None,
        }
    }
}

/// Its line, by which one call can be told from another, in a program of 32 bits too. None if that is unknown.
pub async fn waiting_call(pid: u32) -> Option<String> {
    line_once_asleep(pid).await.ok().filter(|line| can_be_believed(line))
}

async fn line_once_asleep(pid: u32) -> Known<String> {
    for _ in (0..LOOKS_FOR_SLEEP).take_while(|_| pid != UNSEEN) {
        // It says "running" until the thread has gone to sleep for the answer.
        match read_aside(pid, "syscall").await? {
            line if line.starts_with("running") => sleep(Duration::from_millis(1)).await,
            line => return Ok(line),
        }
    }
    Err(Unknown::Hidden)
}

pub(super) fn line_if_asleep(pid: u32) -> Option<String> {
    with_line_if_asleep(pid, str::to_owned)
}

fn with_line_if_asleep<T>(pid: u32, take: impl FnOnce(&str) -> T) -> Option<T> {
    let (mut slot, mut line) = (OPEN[pid as usize % SLOTS].try_lock().filter(|_| pid != UNSEEN)?, [0; 256]);
    let file = match slot.take().filter(|(owner, _)| *owner == pid) {
        Some((_, file)) => file,
        None => File::open(path(pid, "syscall")).ok()?,
    };
    for _ in 0..YIELDS {
        let length = file.read_at(&mut line, 0).ok()?;
        if !line.starts_with(b"running") {
            *slot = Some((pid, file));
            return str::from_utf8(&line[..length]).ok().map(take);
        }
        std::thread::yield_now();
    }
    *slot = Some((pid, file));
    None
}

/// A worker of io_uring has no stack, and shows for good the call that its program was in when it began.
pub(super) fn can_be_believed(line: &str) -> bool {
    line.rsplit(' ').nth(1).and_then(hexadecimal).is_some_and(|stack| stack != 0)
}

pub(super) fn hexadecimal(word: &str) -> Option<u64> {
    u64::from_str_radix(word.strip_prefix("0x")?, 16).ok()
}

#[test]
fn only_a_call_of_64_bits_by_a_programs_own_thread_is_known() {
    let number = |line| SystemCall::parse(line).map(|call| (call.number, call.arguments[5]));
    assert_eq!(number("328 0x1 0x2 0x1 0x0 0x0 0x10 0x7ffd00000000 0x401000\n"), Ok((328, 16)));
    assert_eq!(number("-1 0x7ffd00000000 0x401000\n"), Ok((SystemCall::NONE, 0)));
    for line in
        ["379 0x1 0x2 0x1 0x0 0x0 0x10 0xffd00000 0x8049000\n", "1 0x1 0x2 0x1 0x0 0x0 0x0 0x0 0x0\n", ""]
    {
        assert_eq!(number(line), Err(Unknown::Hidden));
    }
}
