//! When the kernel may keep a file's pages.

/// What a file's cached pages are good for. The kernel keeps the pages of a write that fails at `close`,
/// which leaves the file's own version as it was.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub losses: u64,
    pub file: u64,
}

/// The kernel has no page of the file from before this version.
#[derive(Default)]
pub struct Pages(Option<Version>);

impl Pages {
    pub fn are_of(&self, version: Version) -> bool {
        self.0 == Some(version)
    }

    /// Only once the kernel has surely dropped older pages: another opening may rely on it at once.
    pub fn note_none_before(&mut self, version: Version) {
        self.0 = self.0.max(Some(version));
    }
}
