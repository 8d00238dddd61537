//! The `read` or `write` in which a thread waits, and the files that it has mapped.
//!
//! A request says neither where its bytes lie in the caller's memory, nor whether more parts will follow, nor which flags
//! the call has. The mount sees these only in threads that it could trace, and not for io_uring. A thread can
//! forge them, and so misplace only what it may write anyway.

use std::{fs::File, io::IoSliceMut, ops::Range, os::unix::fs::FileExt, thread, time::Duration};

use bytes::Bytes;
use nix::{
    errno::Errno,
    sys::uio::{RemoteIoVec, process_vm_readv},
    unistd::Pid,
};
use rustc_hash::FxHashMap;

use super::{Known, LOOK_AGAIN_AFTER, LOOKS_FOR_SLEEP, SystemCall, Unknown, aside, field, path, read};

/// The longest write that the kernel sends. It may cut a read there too, but no sooner.
pub const MAX_TRANSFER_BYTES: u32 = 1 << 20;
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
    /// Their addresses, in order. A call that copies from another file, such as `sendfile`, has none.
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
    pub async fn all_of(pid: u32) -> Known<Vec<Transfer>> {
        aside(move || transfers(pid)).await
    }

    /// The one that a request to write these bytes to that file is a part of. `appends` says whether a transfer with
    /// these flags takes its offset from the kernel's size.
    ///
    /// If the request `may_be_a_rings`, its thread can be in any other call, so the file and the bytes must match.
    ///
    /// It is never [`Unknown::Failed`]. If one part of a call were seen and the part before it were not, it would count as the first.
    pub async fn write_of(
        pid: u32,
        (ino, offset): (u64, u64),
        data: Bytes,
        may_be_a_rings: bool,
        appends: impl Fn(Option<i32>) -> bool + Clone + Send + 'static,
    ) -> Known<Transfer> {
        let find = move || {
            let mut calls = transfers(pid)?;
            calls.retain(|call| call.writes);
            if calls.len() > 1 || may_be_a_rings {
                let mut positions = FxHashMap::default();
                let mut may_be_it = |call: &Transfer| {
                    let position =
                        positions.entry(call.descriptor).or_insert_with(|| call.position_in(pid, ino));
                    let Some(position) = (*position)? else { return Ok(false) };
                    if appends(call.flags) {
                        // Nothing says where a long one began.
                        return Ok(call.has_at(pid, 0, &data)? || call.length() > MAX_TRANSFER_BYTES.into());
                    }
                    let skip = offset.checked_sub(call.offset.unwrap_or(position));
                    skip.map_or(Ok(false), |skip| {
                        Ok(call.buffers.is_empty() || call.has_at(pid, skip, &data)?)
                    })
                };
                let matching = calls.into_iter().map(|call| Ok(may_be_it(&call)?.then_some(call)));
                calls = matching.filter_map(Known::transpose).collect::<Known<_>>()?;
            }
            if calls.len() > 1 {
                let likeness = |call: Transfer| {
                    let is_alike = call.has_at(pid, 0, &data)?;
                    Ok(((is_alike, is_alike && call.length() == data.len() as u64, call.length()), call))
                };
                let judged: Vec<_> = calls.into_iter().map(likeness).collect::<Known<_>>()?;
                calls = judged.into_iter().max_by_key(|it| it.0).map(|it| it.1).into_iter().collect();
            }
            calls.pop().ok_or(Unknown::Hidden)
        };
        until_known(find).await
    }

    /// Its descriptor's, as it was when the call began. None unless that is seen to be of this file.
    fn position_in(&self, pid: u32, ino: u64) -> Known<Option<u64>> {
        let info = read(pid, &format!("fdinfo/{}", self.descriptor as u32))?;
        Ok(field(&info, "pos:").parse().ok().filter(|_| field(&info, "ino:").parse() == Ok(ino)))
    }

    /// Whether its bytes from `skip` on begin as these do.
    fn has_at(&self, pid: u32, mut skip: u64, data: &[u8]) -> Known<bool> {
        for buffer in &self.buffers {
            let length = buffer.end - buffer.start;
            if skip < length {
                let compared = (length - skip).min(data.len().min(COMPARED_BYTES) as u64);
                let bytes = memory(pid, buffer.start + skip, compared)?;
                return Ok(bytes.is_some_and(|bytes| data.starts_with(&bytes)));
            }
            skip -= length;
        }
        Ok(false)
    }

    pub fn length(&self) -> u64 {
        self.buffers.iter().fold(0, |sum, buffer| sum.saturating_add(buffer.end - buffer.start))
    }

    /// Whether the kernel will send more of this write, once `sent` bytes have brought it to the offset `end`. It stops
    /// early at the thread's limit on the size of files, and at an address that cannot be read.
    ///
    /// An address in a file of the mount's own `device` is judged by the `largest_size` that the kernel may have for that inode.
    /// A look at it could need a fill that waits for this write.
    ///
    /// Neither guess is safe, so a look that fails is repeated. A thread that can no longer be seen most likely goes on.
    pub async fn goes_on(
        &self,
        (pid, device): (u32, &str),
        largest_size: impl Fn(u64) -> Option<u64>,
        sent: usize,
        end: u64,
    ) -> bool {
        let Some(next) = self.buffers.iter().cloned().flatten().nth(sent) else { return false };
        let device = device.to_owned();
        let mapping = match until_known(move || what_follows(pid, &device, next, end)).await {
            Ok(Rest::Refused) => return false,
            Ok(Rest::InFile(mapping)) => mapping,
            Ok(Rest::Readable) | Err(_) => return true,
        };
        let offset = mapping.offset + (next - mapping.addresses.start);
        largest_size(mapping.ino)
            .is_none_or(|size| offset < size.next_multiple_of(rustix::param::page_size() as u64))
    }
}

/// Repeats a look for as long as the mount is too short of descriptors or memory for it.
async fn until_known<T: Send + 'static>(
    look: impl FnOnce() -> Known<T> + Clone + Send + 'static,
) -> Known<T> {
    loop {
        match aside(look.clone()).await {
            Err(Unknown::Failed) => tokio::time::sleep(LOOK_AGAIN_AFTER).await,
            seen => return seen,
        }
    }
}

/// The bytes of a write that the kernel has yet to send.
enum Rest {
    Refused,
    Readable,
    /// They begin in this mapping of one of the mount's own files.
    InFile(Mapping),
}

/// For a rest that is at the address `next`, and belongs at the offset `end`.
fn what_follows(pid: u32, device: &str, next: u64, end: u64) -> Known<Rest> {
    let limits = read(pid, "limits")?;
    let limit = field(&limits, "Max file size").split_whitespace().next().and_then(|it| it.parse().ok());
    if end >= limit.unwrap_or(u64::MAX) {
        return Ok(Rest::Refused);
    }
    Ok(match mapping_at(pid, next, device)? {
        Some(mapping) => Rest::InFile(mapping),
        None if can_be_read(pid, next) => Rest::Readable,
        None => Rest::Refused,
    })
}

fn can_be_read(pid: u32, at: u64) -> bool {
    let (pid, byte) = (Pid::from_raw(pid as i32), RemoteIoVec { base: at as usize, len: 1 });
    process_vm_readv(pid, &mut [IoSliceMut::new(&mut [0])], &[byte]) != Err(Errno::EFAULT)
}

/// The readable mapping at this address, shared or private, if it is of a file on that device.
fn mapping_at(pid: u32, at: u64, device: &str) -> Known<Option<Mapping>> {
    let maps = read(pid, "maps")?;
    let mut readable =
        maps.lines().filter_map(|line| parse_mapping_if(line, |rights| rights.starts_with('r')));
    Ok(readable.find(|it| it.addresses.contains(&at) && it.device == device))
}

/// Those on any file system.
pub fn read_shared_mappings(pid: u32) -> Known<Vec<Mapping>> {
    Ok(read(pid, "maps")?.lines().filter_map(parse_mapping).collect())
}

/// It says "running" until the thread has gone to sleep for the answer.
fn sleeping_call(pid: u32) -> Known<SystemCall> {
    for look in 0..LOOKS_FOR_SLEEP {
        thread::sleep(Duration::from_micros(u64::from(look) * 20));
        let line = read(pid, "syscall")?;
        if !line.starts_with("running") {
            return SystemCall::of_a_caller(&line);
        }
    }
    Err(Unknown::Hidden)
}

fn transfers(pid: u32) -> Known<Vec<Transfer>> {
    Ok(match sleeping_call(pid)? {
        SystemCall { number: libc::SYS_io_submit, arguments: [_, count, at, ..] } => {
            let blocks = words_at(pid, at, count.min(MAX_SUBMITTED))?;
            blocks
                .into_iter()
                .filter_map(|block| unless_senseless(parse_block(pid, block)))
                .collect::<Known<_>>()?
        }
        call => unless_senseless(parse_call(pid, call)).into_iter().collect::<Known<_>>()?,
    })
}

/// What the mount cannot make sense of is no transfer, but a look that has failed may have missed one.
fn unless_senseless(transfer: Known<Transfer>) -> Option<Known<Transfer>> {
    Some(transfer).filter(|it| *it != Err(Unknown::Hidden))
}

/// For a `struct iocb`, as a little-endian machine lays it out.
fn parse_block(pid: u32, at: u64) -> Known<Transfer> {
    const PREAD: u16 = 0;
    const PWRITE: u16 = 1;
    const PREADV: u16 = 7;
    const PWRITEV: u16 = 8;
    let [_, key_and_flags, command_and_descriptor, at, count, offset] = words_at(pid, at, 6)?[..] else {
        return Err(Unknown::Hidden);
    };
    let command = command_and_descriptor as u16;
    let buffers = match command {
        PREAD | PWRITE => vec![addresses(at, count)?],
        PREADV | PWRITEV => buffers_at(pid, at, count)?,
        _ => return Err(Unknown::Hidden),
    };
    Ok(Transfer {
        descriptor: command_and_descriptor >> 32,
        writes: matches!(command, PWRITE | PWRITEV),
        buffers,
        offset: Some(offset),
        flags: Some((key_and_flags >> 32) as i32),
    })
}

fn parse_call(pid: u32, call: SystemCall) -> Known<Transfer> {
    use libc::*;
    let [descriptor, at, count, offset, _, flags] = call.arguments;
    let is_any = |numbers: &[c_long]| call.is_any(numbers);
    let copy_to = |descriptor, offset| {
        Ok(Transfer { descriptor, writes: true, buffers: Vec::new(), offset, flags: None })
    };
    if is_any(&[SYS_sendfile]) {
        return copy_to(descriptor, None);
    } else if is_any(&[SYS_splice, SYS_copy_file_range]) {
        let [_, _, descriptor, offset_at, ..] = call.arguments;
        return copy_to(descriptor, if offset_at == 0 { None } else { words_at(pid, offset_at, 1)?.pop() });
    }
    let buffers = if is_any(&[SYS_read, SYS_write, SYS_pread64, SYS_pwrite64]) {
        vec![addresses(at, count)?]
    } else if is_any(&[SYS_readv, SYS_writev, SYS_preadv, SYS_pwritev, SYS_preadv2, SYS_pwritev2]) {
        buffers_at(pid, at, count)?
    } else {
        return Err(Unknown::Hidden);
    };
    let has_offset = !is_any(&[SYS_read, SYS_write, SYS_readv, SYS_writev]) && offset != u64::MAX;
    let flags = is_any(&[SYS_preadv2, SYS_pwritev2]).then_some(flags as i32);
    let writes = is_any(&[SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2]);
    Ok(Transfer { descriptor, writes, buffers, offset: has_offset.then_some(offset), flags })
}

fn addresses(start: u64, length: u64) -> Known<Range<u64>> {
    Ok(start..start.checked_add(length).ok_or(Unknown::Hidden)?)
}

fn buffers_at(pid: u32, at: u64, count: u64) -> Known<Vec<Range<u64>>> {
    let words = words_at(pid, at, 2 * count.min(MAX_BUFFERS))?;
    words.as_chunks().0.iter().map(|&[start, length]| addresses(start, length)).collect()
}

fn words_at(pid: u32, at: u64, count: u64) -> Known<Vec<u64>> {
    let bytes = memory(pid, at, 8 * count)?.ok_or(Unknown::Hidden)?;
    Ok(bytes.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)).collect())
}

/// None if the thread has no such memory, or has gone.
fn memory(pid: u32, at: u64, length: u64) -> Known<Option<Vec<u8>>> {
    let mut bytes = vec![0; length as usize];
    match File::open(path(pid, "mem")).and_then(|memory| memory.read_exact_at(&mut bytes, at)) {
        Ok(()) => Ok(Some(bytes)),
        Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM)) => {
            Err(Unknown::Failed)
        }
        Err(_) => Ok(None),
    }
}

pub fn parse_mapping(line: &str) -> Option<Mapping> {
    parse_mapping_if(line, |rights| rights.ends_with('s'))
}

fn parse_mapping_if(line: &str, has_rights: fn(&str) -> bool) -> Option<Mapping> {
    let mut words = line.split_whitespace();
    let (start, end) = words.next()?.split_once('-')?;
    let rights = words.next().filter(|rights| has_rights(rights))?;
    let (offset, device) = (hex(words.next()?)?, device_in_maps(words.next()?)?);
    let (addresses, ino) = (hex(start)?..hex(end)?, words.next()?.parse().ok()?);
    Some(Mapping { addresses, device, ino, offset, is_writable: rights.contains('w') })
}

pub(super) fn device_in_maps(word: &str) -> Option<String> {
    let (major, minor) = word.split_once(':')?;
    Some(format!("{}:{}", hex(major)?, hex(minor)?))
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
