//! A shared mapping whose accesses report SIGBUS, and do not die of it.
#![allow(unsafe_code)]

use std::{
    fs::File,
    io,
    ops::Range,
    ptr::null_mut,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, mmap_anonymous, msync, munmap};

use crate::history::PAGE;

/// Longer than any round's file. Only the pages that are touched cost anything.
const LENGTH: usize = 1 << 30;
const NO_PAGE: usize = usize::MAX;

/// The lowest page that has raised SIGBUS in the present access.
static FAULTED_PAGE: AtomicUsize = AtomicUsize::new(NO_PAGE);

/// Puts a scratch page in the place of the missing one, so that the access can finish.
extern "C" fn on_bus_error(_: libc::c_int, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel passes a valid `info`. Only a `Mapping` can raise SIGBUS here, and no reference points into one.
    unsafe {
        let page = (*info).si_addr() as usize & !(PAGE as usize - 1);
        FAULTED_PAGE.fetch_min(page, SeqCst);
        let flags = MapFlags::PRIVATE | MapFlags::FIXED;
        if mmap_anonymous(page as *mut _, PAGE as usize, ProtFlags::READ | ProtFlags::WRITE, flags).is_err() {
            libc::abort();
        }
    }
}

pub fn catch_bus_errors() -> io::Result<()> {
    // SAFETY: zeros are a valid `sigaction`, and the handler makes only system calls.
    let result = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGBUS, &action, null_mut())
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Once an access has reported SIGBUS, the mapping has scratch pages in it, and must be dropped.
pub struct Mapping(*mut u8);

impl Mapping {
    pub fn new(file: &File, is_writable: bool) -> io::Result<Self> {
        let rights = if is_writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
        // SAFETY: the kernel chooses an unused address.
        Ok(Self(unsafe { mmap(null_mut(), LENGTH, rights, MapFlags::SHARED, file, 0) }?.cast()))
    }

    /// Returns the offset of the first page that raised SIGBUS, if any did.
    pub fn store(&self, range: Range<u64>, value: u8) -> Option<u64> {
        // SAFETY: `each_byte` keeps within the mapping. Each byte is stored once, which `memset` does not promise.
        self.each_byte(range, |byte| unsafe { byte.write_volatile(value) })
    }

    /// Returns the bytes before the first page that raised SIGBUS.
    pub fn load(&self, range: Range<u64>) -> Vec<u8> {
        let mut bytes = Vec::new();
        // SAFETY: `each_byte` keeps within the mapping.
        if let Some(page) = self.each_byte(range.clone(), |byte| bytes.push(unsafe { byte.read_volatile() }))
        {
            bytes.truncate(page.saturating_sub(range.start) as usize);
        }
        bytes
    }

    fn each_byte(&self, range: Range<u64>, mut access: impl FnMut(*mut u8)) -> Option<u64> {
        assert!(range.end <= LENGTH as u64);
        range.for_each(|at| access(self.0.wrapping_add(at as usize)));
        let page = FAULTED_PAGE.swap(NO_PAGE, SeqCst);
        (page != NO_PAGE).then(|| (page - self.0 as usize) as u64)
    }

    pub fn sync(&self) -> io::Result<()> {
        // SAFETY: this is the whole mapping.
        Ok(unsafe { msync(self.0.cast(), LENGTH, MsyncFlags::SYNC) }?)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and nothing points into it any more.
        unsafe { munmap(self.0.cast(), LENGTH) }.expect("a whole mapping can be unmapped");
    }
}
