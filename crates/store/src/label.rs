//! The object that says whose a pool is, and whether a restore has closed it.
//!
//! It is only ever swapped, so the store puts all who would open or close the pool in one order.

use bytes::Bytes;

use crate::{Guard, SharedStore, StoreError, writes::persist};

pub const LABEL: &str = "cluster-id";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PoolState {
    Open,
    /// A restore has begun, and has erased nothing. Whoever opens the pool to change it makes it `Open`, which ends that restore.
    Preparing,
    /// A restore has found it with no label, or is filling it with another cluster's contents.
    Closed,
    /// A restore or an undoing has kept all that it was to keep, and may have begun to erase.
    Erasing,
}

impl PoolState {
    const ALL: [PoolState; 4] =
        [PoolState::Open, PoolState::Preparing, PoolState::Closed, PoolState::Erasing];

    /// What follows the pool's own words in its label. These are stored.
    fn words(self) -> &'static str {
        match self {
            PoolState::Open => "",
            PoolState::Preparing => ", which a restore is about to replace",
            PoolState::Closed => ", which a restore has closed",
            PoolState::Erasing => ", which a restore is replacing",
        }
    }
}

/// What the label of one pool should say.
#[derive(Clone)]
pub struct Label {
    /// The pool, in words for an error.
    pub pool: String,
    pub text: String,
}

impl Label {
    pub fn saying(&self, state: PoolState) -> Bytes {
        format!("{}{}", self.text, state.words()).into()
    }

    pub async fn write(&self, store: &SharedStore) -> Result<(), StoreError> {
        match persist(store, || store.create(LABEL, 0, self.saying(PoolState::Open))).await {
            Err(StoreError::Exists) => self.check(store).await.map(drop),
            other => other.map_err(|error| self.unusable(error)),
        }
    }

    /// Fails unless the pool is this cluster's, and no restore has closed it.
    pub async fn check(&self, store: &SharedStore) -> Result<PoolState, StoreError> {
        let found = persist(store, || store.read(LABEL, 0, 1024)).await;
        self.ensure_usable(self.state_in(found)?)
    }

    /// Ends a restore that has erased nothing yet. It fails if that has come first.
    pub async fn reopen(&self, store: &SharedStore) -> Result<(), StoreError> {
        loop {
            let found = self.load(store).await?;
            self.ensure_usable(found.map(|(state, _)| state))?;
            let Some((PoolState::Preparing, guard)) = found else { return Ok(()) };
            match persist(store, || store.swap(LABEL, guard, self.saying(PoolState::Open))).await {
                Err(StoreError::Refused) => {}
                swapped => return swapped.map_err(|error| self.unusable(error)),
            }
        }
    }

    /// None if the pool has no label. It fails if that is another cluster's.
    pub async fn load(&self, store: &SharedStore) -> Result<Option<(PoolState, Guard)>, StoreError> {
        let found = persist(store, || store.load(LABEL)).await;
        let guard = found.as_ref().ok().map(|(_, guard)| *guard);
        Ok(self.state_in(found.map(|(bytes, _)| bytes))?.zip(guard))
    }

    fn state_in(&self, found: Result<Bytes, StoreError>) -> Result<Option<PoolState>, StoreError> {
        let Label { pool, text } = self;
        match found {
            Ok(found) => match PoolState::ALL.into_iter().find(|&state| self.saying(state) == found) {
                None => Err(StoreError::Foreign(format!(
                    "{pool} holds {}, so it cannot hold {text}: give each cluster empty pools of its own. If the pool is \
                     this cluster's, its object `{LABEL}` is damaged, and should hold just the words `{text}`",
                    found.escape_ascii()
                ))),
                state => Ok(state),
            },
            Err(StoreError::Damaged(why)) => Err(StoreError::Foreign(format!(
                "the object `{LABEL}` in {pool} is damaged ({why}): it should hold just the words `{text}`"
            ))),
            Err(StoreError::Missing) => Ok(None),
            Err(error) => Err(self.unusable(error)),
        }
    }

    fn ensure_usable(&self, state: Option<PoolState>) -> Result<PoolState, StoreError> {
        let Label { pool, text } = self;
        match state {
            Some(state @ (PoolState::Open | PoolState::Preparing)) => Ok(state),
            Some(PoolState::Closed | PoolState::Erasing) => Err(StoreError::Foreign(format!(
                "a restore has closed {pool}: let it end, or run `rankfs restore` again if it was interrupted"
            ))),
            None => Err(StoreError::Foreign(format!(
                "{pool} has no object `{LABEL}`, so it is not the one that holds {text}: \
                 correct [store] in rankfs.toml, or `rankfs restore` a metadata pool that was lost"
            ))),
        }
    }

    pub fn unusable(&self, error: StoreError) -> StoreError {
        match error {
            StoreError::Unknown(why) => StoreError::Unknown(format!("{}: {why}", self.pool)),
            other => other,
        }
    }
}
