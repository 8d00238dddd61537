//! What can go wrong in a job, and what ends a database.

use std::time::Duration;

use rankfs_proto::Instant;
use rankfs_store::StoreError;

use crate::{
    journal::Tail,
    pack::{PackId, Pointer},
    table::TableId,
};

/// Why a follower or a database has stopped for good.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Halt {
    #[error("a later epoch has taken the rank over")]
    Fenced,
    #[error("the rank was handed over")]
    HandedOver,
    #[error("{0}")]
    Damaged(String),
}

/// Why some work on the store did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("a later epoch has taken the rank over")]
    Fenced,
    #[error("{0}")]
    Damaged(String),
    /// Damage with nothing sound after it, so that it could be abandoned.
    #[error("{1}")]
    RottenTail(Tail, String),
    /// The journal's last segment takes no append, though nobody has taken the rank over.
    #[error("{0}")]
    LostSegment(String),
    /// Damage, unless a later manifest has dropped the object.
    #[error("{0} is missing from the object store: restore its latest copy from a backup")]
    Missing(String),
    /// Worth trying again.
    #[error(transparent)]
    Store(StoreError),
    /// The same for an operation on this pack, though work that needs no pack can go on.
    #[error("the data pool failed: {1}")]
    DataPool(PackId, StoreError),
    /// Only the row that points here is lost.
    #[error("a pack is missing or damaged")]
    DamagedPack(Pointer),
    /// Damage that costs only some rows of this table.
    #[error("{1}")]
    InTable(TableId, Box<Failure>),
}

impl Failure {
    pub(crate) fn is_damage(&self) -> bool {
        matches!(self, Failure::Damaged(_) | Failure::Missing(_))
    }

    /// Whichever table it is in.
    pub(crate) fn is_missing(&self) -> bool {
        match self {
            Failure::InTable(_, cause) => cause.is_missing(),
            other => matches!(other, Failure::Missing(_)),
        }
    }
}

pub type Fallible<T> = Result<T, Failure>;

/// What is wrong with some bytes. Decoders do not know where these came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("it ends too soon")]
    Truncated,
    #[error("its checksum is wrong")]
    Checksum,
    #[error("its contents make no sense")]
    Malformed,
    #[error("it has format version {0}, which this rankfs does not know: run the one that wrote it")]
    Version(u8),
}

impl Flaw {
    pub fn at(self, object: &str, offset: u64) -> Failure {
        Failure::Damaged(format!("cannot use {object} at offset {offset}: {self}"))
    }
}

/// The pause before a failed read or append is tried again.
pub const SHORT_PAUSE: Duration = Duration::from_millis(10);

/// Spaces out the retries of one kind of work, and remembers why it failed.
#[derive(Default)]
pub struct Backoff(Option<(Instant, StoreError)>);

impl Backoff {
    pub fn fail(&mut self, until: Instant, error: StoreError) {
        self.0 = Some((until, error));
    }

    pub fn succeed(&mut self) {
        self.0 = None;
    }

    /// The end of the pause, if that is still to come.
    pub fn pending(&self, now: Instant) -> Option<Instant> {
        self.0.as_ref().map(|(until, _)| *until).filter(|until| *until > now)
    }

    /// The error, unless the pause ended over `age` ago: then nothing needed to try again.
    pub fn fresh_error(&self, now: Instant, age: Duration) -> Option<&StoreError> {
        self.0.as_ref().filter(|(until, _)| now - *until <= age).map(|(_, error)| error)
    }

    pub fn error(&self) -> Option<&StoreError> {
        self.0.as_ref().map(|(_, error)| error)
    }
}
