//! Keeping the program's signals and cancellations away from the library's code.
//!
//! A handler may call the library, as it may make a system call. So, as in the kernel, none runs amid a call, whose locks
//! the handler's own call could need. A signal with no handler still ends or stops a program that waits.

use std::{
    ffi::c_int,
    io,
    mem::{MaybeUninit, zeroed},
    ptr::null,
    sync::atomic::{AtomicU32, Ordering::SeqCst},
};

use libc::sigset_t;

/// These cannot wait, and a program may handle those that its own buffers raise.
const FAULTS: [c_int; 5] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSYS];
const PTHREAD_CANCEL_DISABLE: c_int = 1;

unsafe extern "C" {
    safe fn pthread_setcancelstate(state: c_int, earlier: &mut c_int) -> c_int;
}

/// Signals are blocked for as long as this lasts. A thread that is started meanwhile inherits the mask, so it never takes a
/// signal that the program has blocked or waits for.
pub struct Deferral {
    programs_mask: sigset_t,
}

impl Deferral {
    pub fn begin() -> Deferral {
        let mut blocked = MaybeUninit::uninit();
        // SAFETY: the first call fills the set.
        let blocked = unsafe {
            libc::sigfillset(blocked.as_mut_ptr());
            for fault in FAULTS {
                libc::sigdelset(blocked.as_mut_ptr(), fault);
            }
            blocked.assume_init()
        };
        Deferral { programs_mask: change_mask(libc::SIG_BLOCK, &blocked) }
    }

    /// Defers only the signals that have handlers. `wait` must start no thread.
    pub fn with_default_actions<T>(&self, wait: impl FnOnce() -> T) -> T {
        let mut mask = self.programs_mask;
        for signal in
            (1..=libc::SIGRTMAX()).filter(|signal| !FAULTS.contains(signal) && handler_of(*signal).is_some())
        {
            // SAFETY: it is a valid set.
            unsafe { libc::sigaddset(&mut mask, signal) };
        }
        let _restored = Deferral { programs_mask: change_mask(libc::SIG_SETMASK, &mask) };
        wait()
    }

    /// Lets handlers run until the bell has rung, or until one makes system calls give EINTR, and says if one has.
    pub fn is_interrupted_before(&self, bell: &Bell) -> bool {
        let was_interrupted = self.has_deferred_an_interruption();
        let _restored = Deferral { programs_mask: change_mask(libc::SIG_SETMASK, &self.programs_mask) };
        was_interrupted || bell.wait_is_interrupted()
    }

    fn has_deferred_an_interruption(&self) -> bool {
        // SAFETY: zeros are an empty set, which the call fills.
        let pending = unsafe {
            let mut pending = zeroed();
            libc::sigpending(&mut pending);
            pending
        };
        // SAFETY: it is a valid set.
        let has = |set: &sigset_t, signal: c_int| unsafe { libc::sigismember(set, signal) == 1 };
        let is_due = |signal: &c_int| has(&pending, *signal) && !has(&self.programs_mask, *signal);
        let mut handlers = (1..=libc::SIGRTMAX()).filter(is_due).filter_map(handler_of);
        handlers.any(|handler| handler.sa_flags & libc::SA_RESTART == 0)
    }
}

impl Drop for Deferral {
    fn drop(&mut self) {
        change_mask(libc::SIG_SETMASK, &self.programs_mask);
    }
}

/// A futex, since the kernel ends or restarts a wait for that just as it does one for a lock.
#[derive(Default)]
pub struct Bell(AtomicU32);

impl Bell {
    pub fn ring(&self) {
        self.0.store(1, SeqCst);
        self.futex(libc::FUTEX_WAKE, 1);
    }

    pub fn has_rung(&self) -> bool {
        self.0.load(SeqCst) == 1
    }

    fn wait_is_interrupted(&self) -> bool {
        self.futex(libc::FUTEX_WAIT, 0) < 0 && io::Error::last_os_error().kind() == io::ErrorKind::Interrupted
    }

    fn futex(&self, operation: c_int, value: u32) -> libc::c_long {
        // SAFETY: the word outlives the call, which has no timeout.
        unsafe { libc::syscall(libc::SYS_futex, self.0.as_ptr(), operation, value, null::<libc::timespec>()) }
    }
}

pub fn without_signals<T>(work: impl FnOnce() -> T) -> T {
    let _deferral = Deferral::begin();
    work()
}

/// Returns the earlier mask.
fn change_mask(how: c_int, signals: &sigset_t) -> sigset_t {
    // SAFETY: zeros are an empty set, and both pointers outlive the call.
    unsafe {
        let mut earlier = zeroed();
        libc::pthread_sigmask(how, signals, &mut earlier);
        earlier
    }
}

fn handler_of(signal: c_int) -> Option<libc::sigaction> {
    // SAFETY: zeros are the default action, and this only asks.
    let action = unsafe {
        let mut action: libc::sigaction = zeroed();
        libc::sigaction(signal, null(), &mut action);
        action
    };
    (![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction)).then_some(action)
}

/// A cancellation unwinds the stack, which aborts the process if that has Rust's frames.
pub fn without_cancellation<T>(work: impl FnOnce() -> T) -> T {
    let mut earlier = 0;
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &mut earlier);
    let result = work();
    pthread_setcancelstate(earlier, &mut 0);
    result
}
