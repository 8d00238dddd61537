//! Keeps `fork` out of the start of librados, whose locks a child would inherit with nobody to release them.

use std::{cell::RefCell, sync::Once};

use crate::locks::{RwLock, RwLockReadGuard, RwLockWriteGuard};

static GATE: RwLock<()> = RwLock::new(());

thread_local! {
    static FORKING: RefCell<Option<RwLockWriteGuard<'static, ()>>> = const { RefCell::new(None) };
}

/// Any `fork` waits until the result is dropped.
pub fn hold_back() -> RwLockReadGuard<'static, ()> {
    static HANDLERS: Once = Once::new();
    // SAFETY: the handlers are functions of this library, and the C library forgets them if it is unloaded.
    HANDLERS.call_once(|| _ = unsafe { libc::pthread_atfork(Some(shut), Some(open), Some(open)) });
    GATE.read()
}

extern "C" fn shut() {
    _ = FORKING.try_with(|forking| forking.replace(Some(GATE.write())));
}

extern "C" fn open() {
    _ = FORKING.try_with(RefCell::take);
}
