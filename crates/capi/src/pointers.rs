//! The pointers that C passes, as types. All that is unsafe is here: it rests on the caller keeping to
//! the header, so that a pointer is either null, which is an error, or valid until the call returns.

use std::{
    ffi::{CStr, c_char},
    mem::MaybeUninit,
};

use crate::{Failure, Result};

const NULL: Failure = Failure(libc::EFAULT);

/// A `const char *` that ends with a zero.
#[repr(transparent)]
pub struct Text(*const c_char);

impl Text {
    pub fn bytes(&self) -> Result<&[u8]> {
        // SAFETY: see the module's comment.
        if self.0.is_null() { Err(NULL) } else { Ok(unsafe { CStr::from_ptr(self.0) }.to_bytes()) }
    }
}

/// A `const void *`, whose size is another argument.
#[repr(transparent)]
pub struct Input(*const u8);

impl Input {
    pub fn bytes(&self, size: usize) -> Result<&[u8]> {
        match size {
            0 => Ok(&[]),
            _ if self.0.is_null() => Err(NULL),
            // SAFETY: see the module's comment.
            _ => Ok(unsafe { std::slice::from_raw_parts(self.0, size) }),
        }
    }
}

/// A `void *` to fill, whose size is another argument.
#[repr(transparent)]
pub struct Output(*mut u8);

impl Output {
    /// What follows bytes that were filled before.
    pub fn after(&self, filled: usize) -> Output {
        Output(self.0.wrapping_add(filled))
    }

    /// Copies as much as fits, and returns how much that was.
    pub fn fill(self, size: usize, bytes: &[u8]) -> Result<u64> {
        match size.min(bytes.len()) {
            0 => Ok(0),
            _ if self.0.is_null() => Err(NULL),
            length => {
                // SAFETY: see the module's comment.
                unsafe { self.0.copy_from_nonoverlapping(bytes.as_ptr(), length) };
                Ok(length as u64)
            }
        }
    }
}

/// Where to put a result.
pub type Out<'a, T> = Option<&'a mut MaybeUninit<T>>;

pub fn given<T>(pointer: Option<T>) -> Result<T> {
    pointer.ok_or(NULL)
}

pub fn empty_stat() -> libc::stat {
    // SAFETY: it has only integers, some of them private padding.
    unsafe { std::mem::zeroed() }
}

pub fn empty_statvfs() -> libc::statvfs {
    // SAFETY: as above.
    unsafe { std::mem::zeroed() }
}
