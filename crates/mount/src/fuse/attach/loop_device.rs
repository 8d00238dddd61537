//! A loop device of the mount's own.

use std::{
    fs::File,
    io,
    os::fd::{AsRawFd, BorrowedFd},
};

use super::{checked, open_to_write};

/// From Linux's `loop.h`.
const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4c82;
const LOOP_CONFIGURE: libc::Ioctl = 0x4c0a;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
/// Others may take a free loop device first.
const TRIES: usize = 1000;

/// Linux's `struct loop_config`, with names only for the fields that are set.
#[repr(C)]
struct LoopConfig {
    file: u32,
    before_flags: [u32; 14],
    flags: u32,
    after_flags: [u64; 30],
}

/// Its path. The kernel frees it once it is neither open nor mounted, however this process ends.
#[allow(unsafe_code, reason = "calls of the C library")]
pub fn backed_by(file: BorrowedFd) -> io::Result<(String, File)> {
    let (control, file) = (open_to_write("/dev/loop-control")?, file.as_raw_fd() as u32);
    let config = LoopConfig { file, before_flags: [0; 14], flags: LO_FLAGS_AUTOCLEAR, after_flags: [0; 30] };
    for _ in 0..TRIES {
        // SAFETY: this request takes no argument.
        let number = checked(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) })?;
        let path = format!("/dev/loop{number}");
        let configured = open_to_write(&path).and_then(|device| {
            // SAFETY: the kernel only reads the structure, which has the size and layout that it expects.
            checked(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, &raw const config) })
                .map(|_| device)
        });
        match configured {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO)) => {}
            configured => return Ok((path, configured?)),
        }
    }
    Err(io::ErrorKind::ResourceBusy.into())
}
