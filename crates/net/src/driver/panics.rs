//! A machine that has panicked is in no state to go on, and a standby is waiting.

pub struct AbortOnPanic {
    /// The turn was taken by a destructor, during somebody else's panic.
    unwinding: bool,
}

impl AbortOnPanic {
    pub fn arm() -> AbortOnPanic {
        AbortOnPanic { unwinding: std::thread::panicking() }
    }
}

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() && !self.unwinding {
            abort()
        }
    }
}

pub fn abort() -> ! {
    eprintln!("rankfs: stopping, because a state machine or one of its jobs panicked");
    std::process::abort()
}
