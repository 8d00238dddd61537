//! Words of memory that several processes share, in a file with no name.

use std::{fs::File, io, ptr, sync::atomic::AtomicU64};

use rustix::{
    fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create},
    mm::{MapFlags, ProtFlags, mmap},
};

/// It grows by this much, which is a whole number of pages on every machine.
pub const PART_BYTES: usize = 64 << 10;
pub type Part = [AtomicU64; PART_BYTES / size_of::<u64>()];

/// It has one part, of zeros.
pub fn create(name: &str) -> io::Result<File> {
    let memory = File::from(memfd_create(name, MemfdFlags::CLOEXEC)?);
    fallocate(&memory, FallocateFlags::empty(), 0, PART_BYTES as u64)?;
    Ok(memory)
}

#[allow(unsafe_code, reason = "shared memory")]
pub fn map(memory: &File, offset: u64) -> io::Result<&'static Part> {
    if memory.metadata()?.len() < offset + PART_BYTES as u64 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is new, lies within the file, and is never removed. Any bits are valid atomics.
    unsafe { Ok(&*mmap(ptr::null_mut(), PART_BYTES, access, MapFlags::SHARED, memory, offset)?.cast()) }
}
