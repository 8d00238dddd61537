//! librados aborts the process if it cannot start a thread. The store tries beforehand whether there is room, but
//! another process may take that in the moment between.
//!
//! A program's own symbols come before those of its libraries. So this one stands in for `pthread_create`, and has a library
//! wait until there is room. Our own code is told at once, since it can do without.

#![expect(unsafe_code, reason = "it stands in for a function of the C library")]

use std::{
    ffi::{c_int, c_void},
    mem,
    sync::LazyLock,
    thread,
    time::Duration,
};

use libc::{pthread_attr_t, pthread_t};

const TRY_EVERY: Duration = Duration::from_millis(100);

type Routine = extern "C" fn(*mut c_void) -> *mut c_void;
type Create = unsafe extern "C" fn(*mut pthread_t, *const pthread_attr_t, Routine, *mut c_void) -> c_int;

static REAL: LazyLock<Create> = LazyLock::new(|| {
    // SAFETY: the C library's function has this signature.
    let real: Option<Create> =
        unsafe { mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr())) };
    real.expect("the C library can start threads")
});

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    id: *mut pthread_t,
    attributes: *const pthread_attr_t,
    routine: Routine,
    argument: *mut c_void,
) -> c_int {
    loop {
        // SAFETY: the arguments are the caller's, and a call that fails has not used them up.
        let error = unsafe { REAL(id, attributes, routine, argument) };
        if error != libc::EAGAIN || file_of(routine as _) == file_of(file_of as _) {
            return error;
        }
        thread::sleep(TRY_EVERY);
    }
}

/// Where the program or the library that has this code is loaded.
fn file_of(code: *const c_void) -> *mut c_void {
    // SAFETY: zeros are a valid `Dl_info`, and `dladdr` only writes to it.
    unsafe {
        let mut info: libc::Dl_info = mem::zeroed();
        libc::dladdr(code, &mut info);
        info.dli_fbase
    }
}
