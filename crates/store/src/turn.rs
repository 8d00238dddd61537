//! Fencing the commands that delete and overwrite: a restore, an undoing and a repair.
//!
//! Such a command may stall at any step, and Ceph may send any of its requests at any later time. Epochs cannot fence it,
//! since an undoing brings back objects with their old epochs. So it takes a *turn*, by moving the guard of the metadata
//! pool's label, and it loses that when anybody else moves the guard. It deletes an object in three steps: it reads the
//! object's [`Version`], sees that it still has its turn, and has the store delete just that version. Whatever a successor
//! has written has another version, however late the deletion lands.
//!
//! A read that gets no answer ends the turn too. So code that takes such a read for "not there" cannot act on that.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::{
    Change, Guard, NameFilter, Pending, PoolState, SharedStore, Space, Store, StoreError, Version,
    label::{LABEL, Label},
    locks::Mutex,
    version_if_any,
    writes::persist,
};

/// Clones are the same turn. Until it is taken or shared, its stores only read.
#[derive(Clone)]
pub struct Turn(Arc<Shared>);

struct Shared {
    label: Label,
    metadata: SharedStore,
    /// As this turn has left the label.
    held: Mutex<Option<(PoolState, Guard)>>,
    has_made_label: AtomicBool,
    is_yet_to_be_taken: async_lock::Mutex<bool>,
    /// The objects that are known to be damaged for good.
    hopeless: Mutex<BTreeSet<String>>,
    /// Why it may change nothing more.
    stopped: OnceLock<String>,
    /// Nobody else ever writes objects with this epoch.
    own_epoch: OnceLock<u64>,
}

impl Turn {
    pub(crate) fn new(label: Label, metadata: SharedStore) -> Turn {
        Turn(Arc::new(Shared {
            label,
            metadata,
            held: Mutex::default(),
            has_made_label: AtomicBool::new(false),
            is_yet_to_be_taken: false.into(),
            hopeless: Mutex::default(),
            stopped: OnceLock::new(),
            own_epoch: OnceLock::new(),
        }))
    }

    /// The store through which the command is to do all its work on a pool.
    pub fn over(&self, store: SharedStore) -> SharedStore {
        Arc::new(Fenced { turn: self.clone(), store })
    }

    /// For a repair, beside which the cluster may run. It takes the turn with its first write, unless somebody else has taken
    /// that since now.
    pub async fn take_at_the_first_write(&self) -> Result<(), StoreError> {
        self.share_while_open().await?;
        *self.0.is_yet_to_be_taken.lock().await = true;
        Ok(())
    }

    /// It ends nobody's turn, but is ended like any.
    pub async fn share_while_open(&self) -> Result<(), StoreError> {
        let found = self.0.label.load(&self.0.metadata).await?;
        *self.0.held.lock() = Some(found.filter(|it| it.0 == PoolState::Open).ok_or_else(overtaken)?);
        Ok(())
    }

    /// For a restore or an undoing. An open pool is then `Preparing`, and one with no label is `Closed`.
    ///
    /// It tries once, since a command that has stalled here must not take the turn from its rerun.
    pub async fn take_to_restore(&self) -> Result<PoolState, StoreError> {
        let found = self.0.label.load(&self.0.metadata).await?;
        let state = match found {
            Some((PoolState::Open, _)) => PoolState::Preparing,
            Some((state, _)) => state,
            None => PoolState::Closed,
        };
        self.take(found, state).await.map(|()| state)
    }

    async fn take(&self, found: Option<(PoolState, Guard)>, state: PoolState) -> Result<(), StoreError> {
        let Shared { label, metadata, held, has_made_label, .. } = &*self.0;
        let (written, guard) = match found {
            Some((_, guard)) => (metadata.swap(LABEL, guard, label.saying(state)), after_a_swap(guard)),
            None => {
                // An earlier label has had the same positions.
                let guard = Guard { epoch: rand::random::<u32>().into(), position: 0 };
                (metadata.create(LABEL, guard.epoch, label.saying(state)), guard)
            }
        };
        match written.await {
            Ok(()) => *held.lock() = Some((state, guard)),
            Err(StoreError::Refused | StoreError::Exists | StoreError::Missing) => return Err(overtaken()),
            Err(error) => return Err(label.unusable(error)),
        }
        has_made_label.store(found.is_none(), Relaxed);
        Ok(())
    }

    /// It fails if the turn has been lost, as to a daemon that has started.
    pub async fn leave_pool(&self, state: PoolState) -> Result<(), StoreError> {
        self.ensure_answered()?;
        let is_so_already = self.0.held.lock().is_some_and(|(present, _)| present == state);
        if is_so_already { self.ensure_held().await } else { self.swap_label(state).await }
    }

    /// For a command that has failed. Unless it has closed the pool, it leaves the label as it was found.
    pub async fn give_back(&self) -> Result<(), StoreError> {
        let (metadata, state) = (&self.0.metadata, self.0.held.lock().map(|(state, _)| state));
        match state {
            Some(PoolState::Preparing) => self.swap_label(PoolState::Open).await,
            Some(PoolState::Closed) if self.0.has_made_label.load(Relaxed) => {
                let version = metadata.version(LABEL).await?;
                self.is_held().await?.then_some(()).ok_or_else(overtaken)?;
                metadata.change_version(LABEL, version, Change::Delete).await
            }
            _ => Ok(()),
        }
    }

    async fn swap_label(&self, state: PoolState) -> Result<(), StoreError> {
        let Shared { label, metadata, held, .. } = &*self.0;
        let (_, guard) = held.lock().ok_or_else(overtaken)?;
        let next = Some((state, after_a_swap(guard)));
        match persist(metadata, || metadata.swap(LABEL, guard, label.saying(state))).await {
            Ok(()) => {}
            // An earlier try has landed. Whoever takes the turn leaves the state as it is.
            Err(StoreError::Refused) if label.load(metadata).await? == next => {}
            Err(StoreError::Refused | StoreError::Missing) => return Err(overtaken()),
            Err(error) => return Err(label.unusable(error)),
        }
        *held.lock() = next;
        Ok(())
    }

    /// No store can refuse to create an object that is not there. So one of this epoch is deleted again, if it has landed
    /// after the end of the turn.
    pub fn own_epoch(&self, epoch: u64) {
        _ = self.0.own_epoch.set(epoch);
    }

    /// For when something other than the pools has given no answer.
    pub fn stop(&self, why: String) {
        _ = self.0.stopped.set(why);
    }

    /// Fails if any read has had no answer. What has been concluded since then is not to be believed.
    pub fn ensure_answered(&self) -> Result<(), StoreError> {
        self.0.stopped.get().map_or(Ok(()), |why| Err(StoreError::Foreign(why.clone())))
    }

    async fn is_held(&self) -> Result<bool, StoreError> {
        let (metadata, held) = (&self.0.metadata, self.0.held.lock().map(|(_, guard)| guard));
        match persist(metadata, || metadata.guard(LABEL)).await {
            Err(StoreError::Missing) => Ok(false),
            found => Ok(Some(found?) == held),
        }
    }

    async fn ensure_held(&self) -> Result<(), StoreError> {
        self.ensure_answered()?;
        let mut is_yet_to_be_taken = self.0.is_yet_to_be_taken.lock().await;
        if *is_yet_to_be_taken {
            let found = *self.0.held.lock();
            self.take(found, PoolState::Open).await?;
            *is_yet_to_be_taken = false;
        }
        drop(is_yet_to_be_taken);
        self.is_held().await?.then_some(()).ok_or_else(overtaken)
    }
}

fn after_a_swap(guard: Guard) -> Guard {
    Guard { position: guard.position + 1, ..guard }
}

fn overtaken() -> StoreError {
    StoreError::Foreign(
        "a daemon, another restore or another repair has begun meanwhile, so this command has stopped".into(),
    )
}

#[derive(Clone)]
struct Fenced {
    turn: Turn,
    store: SharedStore,
}

impl Fenced {
    fn answered<T: Send + 'static>(
        &self,
        name: &str,
        read: impl Fn(&SharedStore, &str) -> Pending<T> + Send + Sync + 'static,
    ) -> Pending<T> {
        let (Fenced { turn, store }, name) = (self.clone(), name.to_owned());
        Box::pin(async move {
            turn.ensure_answered()?;
            let answer = persist(&store, || read(&store, &name)).await;
            let doubt = match &answer {
                Ok(_) | Err(StoreError::Missing) => None,
                // Reading round the damage meets it many times.
                Err(StoreError::Damaged(_)) if turn.0.hopeless.lock().contains(&name) => None,
                Err(StoreError::Damaged(_)) => {
                    let hope = persist(&store, || store.hope_for(&name)).await;
                    let doubt = hope.unwrap_or_else(|error| Some(error.to_string()));
                    turn.0.hopeless.lock().extend(doubt.is_none().then(|| name.clone()));
                    doubt
                }
                Err(error) => Some(error.to_string()),
            };
            let Some(doubt) = doubt else { return answer };
            turn.stop(format!("cannot read {name}: {doubt}"));
            turn.ensure_answered().and(answer)
        })
    }

    fn in_turn(&self, write: Pending<()>) -> Pending<()> {
        let turn = self.turn.clone();
        Box::pin(async move {
            turn.ensure_held().await?;
            match write.await {
                Err(StoreError::Refused) => turn.ensure_held().await.and(Err(StoreError::Refused)),
                written => written,
            }
        })
    }
}

impl Store for Fenced {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        self.answered(name, move |store, name| store.read(name, offset, length))
    }

    fn load(&self, name: &str) -> Pending<(Bytes, Guard)> {
        self.answered(name, |store, name| store.load(name))
    }

    fn scavenge(&self, name: &str) -> Pending<Option<Bytes>> {
        self.answered(name, |store, name| store.scavenge(name))
    }

    fn guard(&self, name: &str) -> Pending<Guard> {
        self.answered(name, |store, name| store.guard(name))
    }

    fn version(&self, name: &str) -> Pending<Version> {
        self.answered(name, |store, name| store.version(name))
    }

    fn list(&self, prefix: &str) -> Pending<Vec<String>> {
        self.answered(prefix, |store, prefix| store.list(prefix))
    }

    fn list_where(&self, wanted: NameFilter) -> Pending<Vec<String>> {
        let wanted = Arc::new(wanted);
        self.answered("the pool's names", move |store, _| {
            let wanted = wanted.clone();
            store.list_where(Box::new(move |name| wanted(name)))
        })
    }

    fn create(&self, name: &str, epoch: u64, data: Bytes) -> Pending<()> {
        let create = self.in_turn(self.store.create(name, epoch, data));
        if self.turn.0.own_epoch.get() != Some(&epoch) {
            return create;
        }
        let (Fenced { turn, store }, name) = (self.clone(), name.to_owned());
        Box::pin(async move {
            create.await?;
            if turn.is_held().await? {
                return Ok(());
            }
            let version = store.version(&name).await?;
            if store.guard(&name).await?.epoch == epoch {
                store.change_version(&name, version, Change::Delete).await?;
            }
            Err(overtaken())
        })
    }

    fn append(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.in_turn(self.store.append(name, expected, data))
    }

    fn swap(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.in_turn(self.store.swap(name, expected, data))
    }

    fn seal(&self, name: &str, epoch: u64) -> Pending<()> {
        // A restore seals every block with its own epoch, which only keeps earlier holders from deleting it.
        match self.turn.0.own_epoch.get() == Some(&epoch) {
            true => self.store.seal(name, epoch),
            false => self.in_turn(self.store.seal(name, epoch)),
        }
    }

    fn change_version(&self, name: &str, expected: Version, change: Change) -> Pending<()> {
        self.in_turn(self.store.change_version(name, expected, change))
    }

    fn delete_up_to(&self, name: &str, epoch: u64) -> Pending<()> {
        let (this, name): (SharedStore, _) = (Arc::new(self.clone()), name.to_owned());
        Box::pin(async move {
            let Some(version) = version_if_any(&this, &name).await? else { return Ok(()) };
            if epoch < u64::MAX && this.guard(&name).await.is_ok_and(|guard| guard.epoch > epoch) {
                return Ok(());
            }
            match persist(&this, || this.change_version(&name, version, Change::Delete)).await {
                Err(StoreError::Missing) => Ok(()),
                other => other,
            }
        })
    }

    fn space(&self) -> Pending<Space> {
        self.store.space()
    }

    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.store.pause(duration)
    }
}
