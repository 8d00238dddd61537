//! Which machines fail together.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

const MAX_RACK_BYTES: usize = 63;

/// An administrator's name for machines that share a switch or a power supply.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rack(String);

impl FromStr for Rack {
    type Err = String;

    fn from_str(name: &str) -> Result<Rack, String> {
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if is_plain && (1..=MAX_RACK_BYTES).contains(&name.len()) {
            Ok(Rack(name.to_owned()))
        } else {
            Err(format!("a rack's name has 1 to {MAX_RACK_BYTES} letters, digits, `-`, `_` or `.`"))
        }
    }
}

impl Rack {
    /// Where a cluster on one machine, or a simulated one, puts the `index`th daemon of a kind. None if it has no racks.
    pub fn dealt(index: usize, racks: u16) -> Option<Rack> {
        Some(Rack(format!("r{}", index.checked_rem(racks.into())?)))
    }
}

impl fmt::Display for Rack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
