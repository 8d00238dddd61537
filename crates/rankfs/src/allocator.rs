//! The program's allocator: mimalloc, with a note of whether memory has run out.

#![expect(unsafe_code, reason = "an allocator")]

use std::{
    alloc::{GlobalAlloc, Layout},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use mimalloc::MiMalloc;

/// As numbered in `mimalloc.h`. Its crate has no name for it.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const PURGE_DELAY_MS: std::ffi::c_long = 10_000;
/// No sound task asks for this much at once.
const SUSPECT_BYTES: usize = 64 << 20;

static HAS_RUN_OUT: AtomicBool = AtomicBool::new(false);

/// A failed allocation aborts, as a panic does. But a small one fails in whichever task happens to be running, and a successor
/// must not take that task for the cause.
pub fn has_run_out() -> bool {
    HAS_RUN_OUT.load(Relaxed)
}

/// Keeps a mount's allocator from handing a stream's buffers back to the kernel each second, only to fault them in again.
/// See journal 201.
pub fn keep_buffers() {
    // SAFETY: it takes only numbers.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, PURGE_DELAY_MS) }
}

struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn noted(memory: *mut u8, bytes: usize) -> *mut u8 {
    if memory.is_null() && bytes < SUSPECT_BYTES {
        HAS_RUN_OUT.store(true, Relaxed);
    }
    memory
}

// SAFETY: each call goes to mimalloc as it is, and its result comes back as it is.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        noted(unsafe { MiMalloc.alloc(layout) }, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        noted(unsafe { MiMalloc.alloc_zeroed(layout) }, layout.size())
    }

    unsafe fn realloc(&self, memory: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        noted(unsafe { MiMalloc.realloc(memory, layout, bytes) }, bytes)
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        unsafe { MiMalloc.dealloc(memory, layout) }
    }
}
