//! The answer to a change, which may come before the change is safe.

use std::sync::{Arc, Weak};

use rankfs_proto::{Attr, Errno, ops::Outcome};
use tokio::sync::SetOnce;

use super::Inner;
use crate::{Lost, Result, SessionId};

pub(super) type Fate = SetOnce<Result<(), Lost>>;

#[derive(Clone, Debug)]
pub struct Reply<T = Outcome> {
    pub outcome: T,
    /// The change was not yet in the journal. Every client sees it already, and it is lost only if this
    /// client is evicted.
    pub early: bool,
    /// File locks and reserved blocks last as long as this session.
    pub session: SessionId,
    pub(super) fate: Option<Arc<Fate>>,
    pub(super) client: Weak<Inner>,
}

impl<T> Reply<T> {
    /// Waits until the change is in the journal.
    pub async fn safe(&self) -> Result<(), Lost> {
        if let (None, Some(client)) = (self.settled(), self.client.upgrade()) {
            client.driver.with(|shell, _, _| shell.machine.flush(self.session.rank));
        }
        match &self.fate {
            Some(fate) => *fate.wait().await,
            None => Ok(()),
        }
    }

    /// What [`safe`](Reply::safe) would return, if it would not wait.
    pub fn settled(&self) -> Option<Result<(), Lost>> {
        self.fate.as_ref().map_or(Some(Ok(())), |fate| fate.get().copied())
    }

    /// The outcome, once it is safe.
    pub async fn into_safe(self) -> Result<T> {
        self.safe().await?;
        Ok(self.outcome)
    }

    pub fn with<U>(self, outcome: U) -> Reply<U> {
        Reply { outcome, early: self.early, session: self.session, fate: self.fate, client: self.client }
    }
}

impl Reply {
    /// Turns an `Error` outcome into an error.
    pub fn done(self) -> Result<Reply<()>> {
        match self.outcome {
            Outcome::Error(errno) => Err(errno.into()),
            _ => Ok(self.with(())),
        }
    }

    /// The same, for a change whose outcome is a `Node`.
    pub fn node(self) -> Result<Reply<Attr>> {
        match self.outcome.clone() {
            Outcome::Node(attr) => Ok(self.with(attr)),
            _ => self.done().and(Err(Errno::Io.into())),
        }
    }
}
