//! Making an object with a key that can neither change nor delete one.
//!
//! Ceph has no right to create alone. But a key can be limited to one method of a class, and the class `cas`, which every
//! OSD loads by default, has one that writes its data only if the object is missing. Otherwise it just counts a reference.

use std::ffi::CStr;

use bytes::{BufMut, Bytes};

use super::pool::Step;

const CLASS: &CStr = c"cas";
const METHOD: &CStr = c"chunk_create_or_get_ref";
/// The method's input begins with the name of the object that refers to the new one. Zeros make an empty name.
const REFERRER_BYTES: usize = 33;
/// Fail if the object exists with other contents.
const VERIFY: u64 = 1;

/// As it is written in a key's capabilities.
pub fn right() -> String {
    format!("class {} {}", CLASS.to_string_lossy(), METHOD.to_string_lossy())
}

/// If the object exists it succeeds only for the same contents. For others it fails with `ENOMSG`, and in an
/// erasure-coded pool, where a method cannot read, always with `EOPNOTSUPP`.
pub fn create(data: &[u8]) -> Step {
    // Each of Ceph's structures begins with its version, the oldest that can read it, and its length.
    let mut head = vec![4, 3];
    head.put_u32_le(REFERRER_BYTES as u32);
    head.put_bytes(0, REFERRER_BYTES);
    head.put_u64_le(VERIFY);
    head.put_u32_le(data.len() as u32);
    let length = (head.len() + data.len()) as u32;
    Step::Call(CLASS, METHOD, [&[1, 1][..], &length.to_le_bytes(), &head, data].concat().into())
}

/// It makes nothing, and fails with `EINVAL` if the key has the right.
pub fn probe() -> Step {
    Step::Call(CLASS, METHOD, Bytes::new())
}
