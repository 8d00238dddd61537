//! A connection to a pool that is replaced when it has stopped working.
//!
//! librados never gives a connection up. One whose tickets have expired, whose key was changed or that Ceph has
//! blocklisted waits, or fails, for ever. From the inside that looks just like an outage, in which replacing it would
//! only burden Ceph's monitors and leave every write in doubt. So the two are told apart by experiment: the old
//! connection and a new one are asked the same question, and the new one takes over only if it alone gets an answer.
//! It also takes over from one that [has lost a write](Pool::has_lost_a_write), since nothing else would end that write.
//!
//! What was open on the old connection then ends as [`StoreError::Unknown`], and may still land. That cannot get past
//! a fence, because the OSD checks a write's guard when it applies it, whichever connection it came by.

use std::{
    io,
    pin::pin,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    executor::block_on,
    future::{Either, select},
};
use rand::{Rng, seq::IndexedRandom};
use serde_json::json;

use super::{
    cluster::{Cluster, Login},
    exit,
    exit_helper::{Action, Errand},
    forks,
    pool::Pool,
    translate,
};
use crate::{Pending, SetupError, StoreError, Watch, layer::Layer, locks::RwLock, room, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// An operation that has been open for this long puts the connection under suspicion.
const SUSPECT_AFTER: Duration = Duration::from_secs(2);
/// How long each connection gets to answer. A store that is merely slow answers within 5 s.
const PATIENCE: Duration = Duration::from_secs(6);
/// When an outage ends, the old connection may hear of that a little later than the new.
const HEAD_START: Duration = Duration::from_secs(1);
/// The pause between experiments grows up to this, so that an outage does not bring a storm of connections.
/// A connection that the outage has spoilt stays in use for as long after its end.
const LONGEST_REST: Duration = Duration::from_secs(8);
/// More than librados starts for a connection.
const THREADS: usize = 24;
/// More than it opens before it has reached any OSD.
const DESCRIPTORS: usize = 24;

pub struct Connection {
    login: Login,
    pool: String,
    /// None if it was opened once the process was exiting, so that the helper does all.
    current: RwLock<Option<Arc<Pool>>>,
    watch: Watch,
}

impl Connection {
    /// It lasts, with a thread that looks after it, for as long as the process.
    pub fn open(login: &Login, pool: &str) -> Result<&'static Self, SetupError> {
        let current = RwLock::new(match connect(login, pool) {
            Err(_) if exit::has_shut_down() => None,
            connected => Some(connected?),
        });
        let (login, pool) = (login.clone(), pool.to_owned());
        let connection = &*Box::leak(Box::new(Self { login, pool, current, watch: Watch::default() }));
        let keeper = thread::Builder::new().name("rados-watch".into()).spawn(|| connection.keep_working());
        keeper.map_err(|error| SetupError::Wrong(format!("cannot start a thread: {error}")))?;
        Ok(connection)
    }

    /// Does `operation` on the connection that is current when the future is first polled.
    pub fn run<T: Send + 'static, F: Future<Output = Result<T, StoreError>> + Send>(
        &'static self,
        object: Option<&str>,
        operation: impl FnOnce(Arc<Pool>) -> F + Send + 'static,
    ) -> Pending<T> {
        let sent = async move {
            let pool = self.current.read().clone();
            let pool = pool.ok_or_else(|| StoreError::Unknown("the process is exiting".into()))?;
            match select(pin!(operation(pool.clone())), pin!(pool.retired.wait())).await {
                Either::Left((result, _)) => result,
                Either::Right(_) => Err(StoreError::Unknown("the connection to Ceph was replaced".into())),
            }
        };
        self.watch.around(object, Box::pin(sent))
    }

    /// Has the [helper](super::exit_helper) do the same, if the operation fails because the process is exiting.
    pub fn or_by_helper(
        &'static self,
        operation: impl Future<Output = Result<Bytes, StoreError>> + Send + 'static,
        object: &str,
        action: Action,
        input: Bytes,
    ) -> Pending<Bytes> {
        let object = object.to_owned();
        Box::pin(async move {
            match operation.await {
                Err(StoreError::Unknown(_)) if exit::has_shut_down() => {
                    let (login, pool) = (self.login.clone(), self.pool.clone());
                    Errand { login, pool, identity: self.identity(), object, action }.send(input).await
                }
                result => result,
            }
        })
    }

    pub fn identity(&self) -> Option<(Vec<u8>, i64)> {
        let (cluster, pool) = self.current.read().as_ref()?.identity;
        Some((cluster.into(), pool))
    }

    fn keep_working(&self) {
        let (began, mut rest) = (Instant::now(), LOOK_EVERY);
        loop {
            thread::sleep(rest.mul_f64(rand::rng().random_range(0.5..1.0)));
            // Any of them: the oldest may be in a part of the store that nobody can reach.
            let unanswered = self.watch.look(began.elapsed(), SUSPECT_AFTER);
            let suspect = unanswered.choose(&mut rand::rng());
            let explained = suspect.is_none_or(|it| block_on(self.examine(it.object.as_deref())));
            rest = if explained { LOOK_EVERY } else { LONGEST_REST.min(rest * 4) };
        }
    }

    /// Says whether a connection that answers for this object is now in use.
    async fn examine(&self, object: Option<&str>) -> bool {
        let Some(old) = self.current.read().clone() else { return true };
        let mut old_answers = pin!(answers(old.clone(), object).fuse());
        let is_answered = within(PATIENCE, &mut old_answers).await;
        if is_answered && !within(PATIENCE, pin!(old.has_lost_a_write(object.unwrap_or_default()))).await {
            return true;
        }
        let new = match connect(&self.login, &old.name) {
            // Another pool of the same name would be another cluster's.
            Ok(new) if new.identity == old.identity => new,
            Ok(_) => return false,
            Err(error) => {
                tracing::warn!("the connection to Ceph does not work, and a new one cannot be made: {error}");
                return false;
            }
        };
        if !within(PATIENCE, pin!(answers(new.clone(), object))).await {
            return false;
        }
        if is_answered || !within(HEAD_START, old_answers).await {
            tracing::warn!(pool = old.name, "replacing a connection to Ceph that has stopped working");
            *self.current.write() = Some(new);
            _ = old.retired.set(()).await;
        }
        true
    }
}

/// Whether the store gives a verdict on the object or, if there is none, Ceph's monitors answer.
async fn answers(pool: Arc<Pool>, object: Option<&str>) -> bool {
    match object {
        Some(name) => {
            !matches!(pool.read(name, 0, 0, false).await.map_err(translate), Err(StoreError::Unknown(_)))
        }
        None => {
            let ask = move || pool.cluster.command(&json!({"prefix": "fsid"})).is_ok();
            crate::off_thread(ask).await
        }
    }
}

async fn within(patience: Duration, answered: impl Future<Output = bool> + Unpin) -> bool {
    matches!(select(answered, sleep(patience)).await, Either::Left((true, _)))
}

/// It reads the configuration and the keyring afresh.
fn connect(login: &Login, pool: &str) -> Result<Arc<Pool>, SetupError> {
    let conf = login.ceph_conf.display();
    let _no_forks = forks::hold_back();
    let _staying = exit::stay().map_err(|error| SetupError::Wrong(error.to_string()))?;
    // Threads come free by themselves, but a program may close none of its descriptors until this has returned.
    room::for_descriptors(DESCRIPTORS).map_err(|error| {
        SetupError::Wrong(format!("a connection to Ceph needs {DESCRIPTORS} free descriptors: {error}"))
    })?;
    room::for_threads(THREADS)
        .map_err(|error| SetupError::Silent(format!("cannot start the threads for Ceph: {error}")))?;
    Pool::open(Cluster::connect(login)?, pool).map_err(|error| {
        let failure = format!("cannot open the pool {pool:?} of {conf}: {error}");
        match error.kind() {
            io::ErrorKind::NotFound => SetupError::NoPool(format!(
                "the Ceph cluster of {conf} has no pool {pool:?}: make it with `ceph osd pool create {pool}`"
            )),
            io::ErrorKind::TimedOut => SetupError::Silent(failure),
            _ => SetupError::Wrong(failure),
        }
    })
}
