//! Names of directory entries and extended attributes.

use std::{fmt, ops::Deref};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::Errno;

pub const MAX_NAME: usize = 255;

/// Any bytes. Whoever acts on a name calls [`Name::check`], so that a bad one gets a POSIX error.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(SmallVec<[u8; 32]>);

impl Name {
    pub fn new(bytes: impl AsRef<[u8]>) -> Name {
        Name(SmallVec::from_slice(bytes.as_ref()))
    }

    /// Whether a directory can hold this name.
    pub fn check(&self) -> Result<(), Errno> {
        match &**self {
            b"" | b"." | b".." => Err(Errno::Invalid),
            bytes if bytes.len() > MAX_NAME => Err(Errno::NameTooLong),
            bytes if bytes.iter().any(|&byte| byte == b'/' || byte == 0) => Err(Errno::Invalid),
            _ => Ok(()),
        }
    }
}

/// A path's first name, which is empty if there is none, and all that follows it.
pub fn first_component(path: &[u8]) -> (&[u8], &[u8]) {
    let path = &path[path.iter().take_while(|&&byte| byte == b'/').count()..];
    path.split_at(path.iter().take_while(|&&byte| byte != b'/').count())
}

/// A `SmallVec` would clone itself one byte at a time.
impl Clone for Name {
    fn clone(&self) -> Name {
        Name::new(&self.0)
    }
}

impl Deref for Name {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.escape_ascii().fmt(f)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{self}\"")
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Name, D::Error> {
        struct Visitor;
        impl serde::de::Visitor<'_> for Visitor {
            type Value = Name;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a name")
            }
            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Name, E> {
                Ok(Name::new(bytes))
            }
        }
        deserializer.deserialize_bytes(Visitor)
    }
}
