//! Parsers for the values of options.

use anyhow::{Context, Result, anyhow};
use nix::unistd::{Group, User};

/// A number, or a name that this machine knows.
pub fn user(name: &str) -> Result<u32> {
    name.parse()
        .or_else(|_| Ok(User::from_name(name)?.context("this machine has no such user")?.uid.as_raw()))
}

pub fn group(name: &str) -> Result<u32> {
    name.parse()
        .or_else(|_| Ok(Group::from_name(name)?.context("this machine has no such group")?.gid.as_raw()))
}

/// As for `du`, 1K is 1,024.
pub fn size(size: &str) -> Result<u64> {
    let parsed = parse_size::Config::new().with_binary().parse_size(size);
    parsed.map_err(|_| anyhow!("give a number of bytes below 16E, such as 4096, 500M or 1.5T"))
}

/// 1k is 1,000.
pub fn count(number: &str) -> Result<u64> {
    let parsed = parse_size::Config::new().with_byte_suffix(parse_size::ByteSuffix::Deny).parse_size(number);
    parsed.map_err(|_| anyhow!("give a number, such as 5000, 200k or 1.5M"))
}
