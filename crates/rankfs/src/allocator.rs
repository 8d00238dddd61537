//! Keeps a mount's allocator from handing a stream's buffers back to the kernel each second, only to fault them in again.
//! See journal 201.

/// As numbered in `mimalloc.h`. Its crate has no name for it.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 10_000;

#[allow(unsafe_code, reason = "a call of a C library")]
pub fn keep_buffers() {
    // SAFETY: it takes only numbers.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, PURGE_DELAY_MS) }
}
