//! The `read` or `write` in which a thread waits, and the files that it has mapped.
//!
//! A request says neither where its bytes lie in the caller's memory, nor whether more parts will follow, nor which flags
//! the call has. The mount sees these only in threads that it could trace, and not for io_uring. A thread can
//! forge them, and so misplace only what it may write anyway.

use std::{
    fs::File,
    io::{ErrorKind, IoSliceMut},
    ops::Range,
    os::unix::fs::FileExt,
    thread,
    time::Duration,
};

use bytes::Bytes;
use nix::{
    errno::Errno,
    sys::uio::{RemoteIoVec, process_vm_readv},
    unistd::Pid,
};
use rustc_hash::FxHashMap;

use super::{LOOKS_FOR_SLEEP, field, read};
use crate::readers::spawn_blocking;

/// The kernel refuses a call with more.
const MAX_BUFFERS: u64 = 1024;
/// How many of one `io_submit`'s transfers are looked at.
const MAX_SUBMITTED: u64 = 4096;
/// How many of a write's first bytes tell it from the others of its `io_submit`.
const COMPARED_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    descriptor: u64,
    writes: bool,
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
    /// The one in which the thread waits, or all those of its `io_submit`. The kernel runs them in turn, within that call.
    pub async fn all_of(pid: u32) -> Vec<Transfer> {
        spawn_blocking(move || transfers(pid)).await.unwrap_or_default()
    }

    /// The one that a request to write these bytes to that file is a part of. `appends` says whether a transfer with
    /// these flags takes its offset from the kernel's size.
    pub async fn write_of(
        pid: u32,
        (ino, offset): (u64, u64),
        data: Bytes,
        appends: impl Fn(Option<i32>) -> bool + Send + 'static,
    ) -> Option<Transfer> {
        let find = move || {
            let mut calls = writes_of_file(pid, ino);
            if calls.len() > 1 {
                let reaches = |call: &Transfer| {
                    call.offset
                        .and_then(|start| offset.checked_sub(start))
                        .is_some_and(|skip| skip < call.length())
                };
                calls.retain(|call| appends(call.flags) || reaches(call));
                // A later part of a long call begins like none of them.
                calls.sort_by_cached_key(|call| {
                    let is_alike = call.begins_with(pid, &data);
                    (is_alike, is_alike && call.length() == data.len() as u64, call.length())
                });
            }
            calls.pop()
        };
        spawn_blocking(find).await.ok()?
    }

    /// Whether the thread makes io_uring's transfers, which no call shows. Any user may see that of a
    /// worker. With `O_DIRECT` the thread that submits them may make them itself.
    pub async fn is_by_ring(pid: u32) -> bool {
        const PF_IO_WORKER: u32 = 0x10;
        let stat = read(pid, &format!("task/{pid}/stat"));
        let flags = stat.rsplit_once(") ").and_then(|(_, rest)| rest.split(' ').nth(6)?.parse::<u32>().ok());
        if flags.is_some_and(|flags| flags & PF_IO_WORKER != 0) {
            return true;
        }
        // A call shows only once its thread sleeps. One that does not come to that may be anything.
        let call = super::waiting_call(pid).await.unwrap_or_else(|| read(pid, "syscall"));
        call.starts_with("running")
            || call.split(' ').next().and_then(|it| it.parse().ok()) == Some(libc::SYS_io_uring_enter)
    }

    fn begins_with(&self, pid: u32, data: &[u8]) -> bool {
        self.buffers.iter().find(|buffer| !buffer.is_empty()).is_some_and(|buffer| {
            let length = (buffer.end - buffer.start).min(data.len().min(COMPARED_BYTES) as u64);
            memory(pid, buffer.start, length).is_some_and(|bytes| data.starts_with(&bytes))
        })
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
}

/// Those on any file system. None if we may not see them.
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

fn transfers(pid: u32) -> Vec<Transfer> {
    let call = sleeping_call(pid).unwrap_or_default();
    let mut words = call.split_whitespace();
    let Some(number) = words.next().and_then(|number| number.parse().ok()) else { return Vec::new() };
    let arguments: Vec<_> = words.take(6).filter_map(|word| hex(word.strip_prefix("0x")?)).collect();
    match (number, &arguments[..]) {
        (libc::SYS_io_submit, &[_, count, at, ..]) => {
            let blocks = words_at(pid, at, count.min(MAX_SUBMITTED)).unwrap_or_default();
            blocks.into_iter().filter_map(|block| parse_block(pid, block)).collect()
        }
        _ => parse_call(pid, number, &arguments).into_iter().collect(),
    }
}

fn writes_of_file(pid: u32, ino: u64) -> Vec<Transfer> {
    let mut calls = transfers(pid);
    if calls.len() > 1 {
        let mut known = FxHashMap::default();
        let is_of_file =
            |descriptor| field(&read(pid, &format!("fdinfo/{descriptor}")), "ino:").parse() == Ok(ino);
        calls.retain(|call| {
            call.writes && *known.entry(call.descriptor).or_insert_with(|| is_of_file(call.descriptor))
        });
    }
    calls
}

/// For a `struct iocb`, as a little-endian machine lays it out.
fn parse_block(pid: u32, at: u64) -> Option<Transfer> {
    const PREAD: u16 = 0;
    const PWRITE: u16 = 1;
    const PREADV: u16 = 7;
    const PWRITEV: u16 = 8;
    let [_, key_and_flags, command_and_descriptor, at, count, offset] = words_at(pid, at, 6)?[..] else {
        return None;
    };
    let command = command_and_descriptor as u16;
    let buffers = match command {
        PREAD | PWRITE => std::iter::once(at..at.checked_add(count)?).collect(),
        PREADV | PWRITEV => buffers_at(pid, at, count)?,
        _ => return None,
    };
    Some(Transfer {
        descriptor: command_and_descriptor >> 32,
        writes: matches!(command, PWRITE | PWRITEV),
        buffers,
        offset: Some(offset),
        flags: Some((key_and_flags >> 32) as i32),
    })
}

fn parse_call(pid: u32, number: libc::c_long, arguments: &[u64]) -> Option<Transfer> {
    use libc::*;
    let &[descriptor, at, count, offset, _, flags] = arguments else { return None };
    let is_any = |numbers: &[c_long]| numbers.contains(&number);
    let buffers = if is_any(&[SYS_read, SYS_write, SYS_pread64, SYS_pwrite64]) {
        std::iter::once(at..at.checked_add(count)?).collect()
    } else if is_any(&[SYS_readv, SYS_writev, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2]) {
        buffers_at(pid, at, count)?
    } else {
        return None;
    };
    let has_offset = !is_any(&[SYS_read, SYS_write, SYS_readv, SYS_writev]) && offset != u64::MAX;
    let flags = is_any(&[SYS_preadv2, SYS_pwritev2]).then_some(flags as i32);
    let writes = is_any(&[SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2]);
    Some(Transfer { descriptor, writes, buffers, offset: has_offset.then_some(offset), flags })
}

fn buffers_at(pid: u32, at: u64, count: u64) -> Option<Vec<Range<u64>>> {
    let words = words_at(pid, at, 2 * count.min(MAX_BUFFERS))?;
    words.as_chunks().0.iter().map(|&[start, length]| Some(start..start.checked_add(length)?)).collect()
}

fn words_at(pid: u32, at: u64, count: u64) -> Option<Vec<u64>> {
    Some(memory(pid, at, 8 * count)?.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)).collect())
}

pub(super) fn memory(pid: u32, at: u64, length: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    File::open(format!("/proc/{pid}/mem")).ok()?.read_exact_at(&mut bytes, at).ok()?;
    Some(bytes)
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
