//! Errands through a bind of a part of the mount, when its top is gone or is read-only.
//!
//! The kernel moves the helper's one directory to wherever that is looked up, and can refuse that while a rename is under way.
//! So the helper stays with one bind for as long as that serves.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::io::{Errno, Result};

use crate::mount_table::Mounted;

static LAST: Mutex<Option<PathBuf>> = Mutex::new(None);

/// None unless the errand succeeds where the last one did.
pub(super) fn run_in_the_last<T>(errand: impl Fn(&Path) -> Result<T>) -> Option<T> {
    let last = LAST.lock().clone()?;
    errand(&last).inspect_err(|_| *LAST.lock() = None).ok()
}

/// None if no place leads to the file.
pub(super) fn run_in_any<T>(places: &[Mounted], errand: impl Fn(&Path) -> Result<T>) -> Option<Result<T>> {
    let (writable, others): (Vec<_>, Vec<_>) = places.iter().partition(|place| place.is_writable);
    let mut outcomes = writable.into_iter().chain(others).map(|place| (place, errand(&place.path)));
    let (place, outcome) = outcomes.find(|(_, outcome)| matches!(outcome, Ok(_) | Err(Errno::ROFS)))?;
    *LAST.lock() = Some(place.path.clone());
    Some(outcome)
}
