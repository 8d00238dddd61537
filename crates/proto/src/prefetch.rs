//! Asking the processor for memory ahead of its use.
//!
//! A server with thousands of sessions finds almost nothing of a request's state in its caches. Each miss takes 250 to 470 ns
//! if it waits for the one before, and an eighth of that if several are under way at once. See journal 261.

const LINE_BYTES: usize = 64;

/// All of the value itself, and nothing that it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// The same, with the two counts that lie before it.
#[inline]
pub fn prefetch_shared<T: ?Sized>(value: &std::sync::Arc<T>) {
    let counts = size_of::<[usize; 2]>();
    prefetch_at(std::sync::Arc::as_ptr(value).addr() - counts, counts + size_of_val(&**value));
}

/// It is only a hint, so the memory may have been freed.
#[inline]
pub fn prefetch_at(address: usize, bytes: usize) {
    (address / LINE_BYTES..(address + bytes).div_ceil(LINE_BYTES)).for_each(|line| hint(line * LINE_BYTES));
}

/// Runs a look-up for each item only for the memory that it touches. In so tight a loop their misses overlap.
#[inline]
pub fn touch_each<T, R>(items: impl IntoIterator<Item = T>, mut look: impl FnMut(T) -> R) {
    items.into_iter().for_each(|item| _ = std::hint::black_box(look(item)));
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no stable, safe form of this instruction")]
#[inline]
fn hint(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has it, and it neither faults nor yields a value, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

#[cfg(not(target_arch = "x86_64"))]
fn hint(_address: usize) {}
