//! An object's whole mutable state, spelled as a file name.

use crate::Guard;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Head {
    pub guard: Guard,
    pub length: u64,
    /// Holds the object's last bytes, and leads to those before.
    pub extent: ExtentId,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ExtentId {
    /// The guard's position that its writer expected. Once the object is past that, an extent that the
    /// head does not lead to can never be committed.
    pub position: u64,
    pub nonce: u64,
}

impl Head {
    pub fn file_name(&self) -> String {
        let Self { guard: Guard { epoch, position }, length, extent } = self;
        format!("head.{epoch}.{position}.{length}.{}.{}", extent.position, extent.nonce)
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let [epoch, position, length, extent_position, nonce] = numbers(file_name.strip_prefix("head.")?)?;
        Some(Self {
            guard: Guard { epoch, position },
            length,
            extent: ExtentId { position: extent_position, nonce },
        })
    }
}

impl ExtentId {
    /// The file that `create` wrote.
    pub const ORIGINAL: Self = Self { position: 0, nonce: 0 };

    pub fn fresh(position: u64) -> Self {
        Self { position, nonce: rand::random::<u64>() | 1 }
    }

    pub fn file_name(&self) -> String {
        format!("extent.{}.{}", self.position, self.nonce)
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let [position, nonce] = numbers(file_name.strip_prefix("extent.")?)?;
        Some(Self { position, nonce })
    }
}

fn numbers<const N: usize>(text: &str) -> Option<[u64; N]> {
    text.split('.').map(|number| number.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
}
