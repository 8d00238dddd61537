//! What `/proc` shows of the whole machine.

use std::{
    fs::{self, File},
    io::{self, Read},
};

const READINGS_OF_MANY_LOCKS: usize = 5;

pub fn boot_id() -> io::Result<Vec<u8>> {
    fs::read("/proc/sys/kernel/random/boot_id")
}

/// Whether `fs.protected_hardlinks` is surely off.
pub fn lets_anybody_link() -> bool {
    fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|setting| setting.starts_with(b"0"))
}

/// An `open` would break a lease for writing, whose holder the signal for that may kill.
///
/// The kernel keeps its list of locks still only during one `read`, of a page at most. Between two, a line is skipped if an
/// earlier one goes. So the first `read` has room for a page, and a longer list is read several times.
pub fn may_be_leased(id: &str) -> bool {
    let (page_bytes, number) = (rustix::param::page_size(), format!(":{id} "));
    for _ in 0..READINGS_OF_MANY_LOCKS {
        let mut locks = String::with_capacity(2 * page_bytes);
        _ = File::open("/proc/locks").and_then(|file| file.take(u64::MAX).read_to_string(&mut locks));
        if locks.lines().any(|lock| lock.contains(" LEASE ") && lock.contains(&number)) {
            return true;
        } else if locks.len() < page_bytes / 2 {
            break;
        }
    }
    false
}
