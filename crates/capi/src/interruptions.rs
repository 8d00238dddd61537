//! Keeping the program's signals and cancellations away from the library's code.

use std::{ffi::c_int, mem::MaybeUninit, ptr::null_mut};

/// These cannot wait, and a program may handle those that its own buffers raise.
const FAULTS: [c_int; 5] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSYS];
const PTHREAD_CANCEL_DISABLE: c_int = 1;

unsafe extern "C" {
    safe fn pthread_setcancelstate(state: c_int, earlier: &mut c_int) -> c_int;
}

/// A thread that `work` starts inherits the mask, so it never takes a signal that the program has blocked or waits for.
pub fn without_signals<T>(work: impl FnOnce() -> T) -> T {
    let (mut blocked, mut earlier) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: the first call fills one set, and the last fills the other.
    unsafe {
        libc::sigfillset(blocked.as_mut_ptr());
        for fault in FAULTS {
            libc::sigdelset(blocked.as_mut_ptr(), fault);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, blocked.as_ptr(), earlier.as_mut_ptr());
    }
    let result = work();
    // SAFETY: it has been filled.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, earlier.as_ptr(), null_mut()) };
    result
}

/// A cancellation unwinds the stack, which aborts the process if that has Rust's frames.
pub fn without_cancellation<T>(work: impl FnOnce() -> T) -> T {
    let mut earlier = 0;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut earlier);
    let result = work();
    pthread_setcancelstate(earlier, &mut 0);
    result
}
