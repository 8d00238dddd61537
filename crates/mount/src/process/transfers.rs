//! The `read` or `write` in which a thread waits, and the files that it has mapped.
//!
//! A request says neither where its bytes lie in the caller's memory, nor whether more parts will follow, nor which flags
//! the call has. The mount sees these only in threads that it could trace, and not for asynchronous calls. A thread can
//! forge them, and so misplace only what it may write anyway.

use std::{
    fs::File,
    io::{ErrorKind, IoSliceMut},
    ops::Range,
    os::unix::fs::FileExt,
    thread,
    time::Duration,
};

use nix::{
    errno::Errno,
    sys::uio::{RemoteIoVec, process_vm_readv},
    unistd::Pid,
};

use super::{LOOKS_FOR_SLEEP, field, read};
use crate::readers::spawn_blocking;

/// The kernel refuses a call with more.
const MAX_BUFFERS: u64 = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    descriptor: u64,
    /// Their addresses, in order.
    pub buffers: Vec<Range<u64>>,
    /// None for the descriptor's own position.
    offset: Option<u64>,
    /// Such as `RWF_APPEND`. None for the calls that can have none.
    pub flags: Option<i32>,
}

/// A shared mapping of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mapping {
    pub addresses: Range<u64>,
    /// As `MAJOR:MINOR`.
    pub device: String,
    pub ino: u64,
    pub offset: u64,
    pub is_writable: bool,
}

impl Transfer {
    pub async fn of(pid: u32) -> Option<Transfer> {
        spawn_blocking(move || parse_call(&sleeping_call(pid)?, |at, count| buffers_at(pid, at, count)))
            .await
            .ok()?
    }

    pub fn length(&self) -> u64 {
        self.buffers.iter().fold(0, |sum, buffer| sum.saturating_add(buffer.end - buffer.start))
    }

    /// Whether the kernel will send more of this write, once `sent` bytes have brought it to the offset `end`. It stops
    /// early at the thread's limit on the size of files, and at an address that cannot be read.
    pub async fn goes_on(&self, pid: u32, sent: usize, end: u64) -> bool {
        let Some(next) = self.buffers.iter().cloned().flatten().nth(sent) else { return false };
        let goes_on = move || {
            let limits = read(pid, "limits");
            let limit =
                field(&limits, "Max file size").split_whitespace().next().and_then(|it| it.parse().ok());
            let (pid, byte) = (Pid::from_raw(pid as i32), RemoteIoVec { base: next as usize, len: 1 });
            end < limit.unwrap_or(u64::MAX)
                && process_vm_readv(pid, &mut [IoSliceMut::new(&mut [0])], &[byte]) != Err(Errno::EFAULT)
        };
        spawn_blocking(goes_on).await.unwrap_or(false)
    }

    /// Where in its file it begins. A descriptor's position moves only when the call ends.
    pub async fn start(&self, pid: u32) -> Option<u64> {
        let name = format!("fdinfo/{}", self.descriptor);
        match self.offset {
            None => spawn_blocking(move || field(&read(pid, &name), "pos:").parse().ok()).await.ok()?,
            offset => offset,
        }
    }
}

/// Those on any file system. None if we may not see them.
pub async fn shared_mappings(pid: Option<u32>) -> Option<Vec<Mapping>> {
    spawn_blocking(move || read_shared_mappings(pid?)).await.ok()?
}

/// The same on this thread.
pub fn read_shared_mappings(pid: u32) -> Option<Vec<Mapping>> {
    let maps = match std::fs::read(format!("/proc/{pid}/maps")) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return None,
        // A process that has gone has written its pages back.
        read => read.unwrap_or_default(),
    };
    Some(String::from_utf8_lossy(&maps).lines().filter_map(parse_mapping).collect())
}

/// It says "running" until the thread has gone to sleep for the answer.
fn sleeping_call(pid: u32) -> Option<String> {
    let call = (0..LOOKS_FOR_SLEEP).find_map(|look| {
        thread::sleep(Duration::from_micros(u64::from(look) * 20));
        Some(read(pid, "syscall")).filter(|call| !call.starts_with("running"))
    });
    call.filter(|call| super::can_be_believed(call))
}

fn parse_call(call: &str, buffers_at: impl Fn(u64, u64) -> Option<Vec<Range<u64>>>) -> Option<Transfer> {
    use libc::*;
    let mut words = call.split_whitespace();
    let number = words.next()?.parse().ok()?;
    let arguments: Vec<_> = words.take(6).filter_map(|word| hex(word.strip_prefix("0x")?)).collect();
    let [descriptor, at, count, offset, _, flags] = arguments[..] else { return None };
    let is_any = |numbers: &[c_long]| numbers.contains(&number);
    let buffers = if is_any(&[SYS_read, SYS_write, SYS_pread64, SYS_pwrite64]) {
        std::iter::once(at..at.checked_add(count)?).collect()
    } else if is_any(&[SYS_readv, SYS_writev, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2]) {
        buffers_at(at, count.min(MAX_BUFFERS))?
    } else {
        return None;
    };
    let has_offset = !is_any(&[SYS_read, SYS_write, SYS_readv, SYS_writev]) && offset != u64::MAX;
    let flags = is_any(&[SYS_preadv2, SYS_pwritev2]).then_some(flags as i32);
    Some(Transfer { descriptor, buffers, offset: has_offset.then_some(offset), flags })
}

fn buffers_at(pid: u32, at: u64, count: u64) -> Option<Vec<Range<u64>>> {
    let mut bytes = vec![0; count as usize * 16];
    File::open(format!("/proc/{pid}/mem")).ok()?.read_exact_at(&mut bytes, at).ok()?;
    let words: Vec<_> = bytes.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)).collect();
    words.as_chunks().0.iter().map(|&[start, length]| Some(start..start.checked_add(length)?)).collect()
}

pub(super) fn parse_mapping(line: &str) -> Option<Mapping> {
    let mut words = line.split_whitespace();
    let (start, end) = words.next()?.split_once('-')?;
    let rights = words.next().filter(|rights| rights.ends_with('s'))?;
    let (offset, (major, minor)) = (hex(words.next()?)?, words.next()?.split_once(':')?);
    let (addresses, ino) = (hex(start)?..hex(end)?, words.next()?.parse().ok()?);
    let device = format!("{}:{}", hex(major)?, hex(minor)?);
    Some(Mapping { addresses, device, ino, offset, is_writable: rights.contains('w') })
}

fn hex(digits: &str) -> Option<u64> {
    u64::from_str_radix(digits, 16).ok()
}

#[test]
fn only_shared_mappings_count() {
    let parse = |rights| parse_mapping(&format!("7f00-8f00 {rights} 00002000 00:34 99    /mnt/a b"));
    let (addresses, device) = (0x7f00..0x8f00, "0:52".into());
    assert_eq!(
        parse("rw-s"),
        Some(Mapping { addresses, device, ino: 99, offset: 0x2000, is_writable: true })
    );
    assert_eq!(parse("rw-p"), None);
}
