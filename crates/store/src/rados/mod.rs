//! The store on a RADOS pool. A guard is two attributes of the object, which the OSD compares and
//! changes in the same transaction as the write.

#[allow(unsafe_code, reason = "calls librados")]
mod cluster;
mod connection;
mod create_only;
mod dumps;
#[allow(unsafe_code, reason = "calls librados")]
mod exit;
#[allow(unsafe_code, reason = "waits for the end of a pipe")]
mod exit_helper;
#[allow(unsafe_code, reason = "loads librados")]
mod ffi;
#[allow(unsafe_code, reason = "registers handlers for `fork`")]
mod forks;
mod osds;
mod ping;
#[allow(unsafe_code, reason = "calls librados")]
mod pool;
mod users;

use std::{
    collections::HashMap,
    ffi::{CStr, CString},
    fs, io,
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use bytes::Bytes;
use futures::{TryFutureExt, executor::block_on, future::BoxFuture};
use serde_json::{Value, json};

pub use self::{
    cluster::{Cluster, Login},
    exit::{begin_exit, expect_any_exit, has_shut_down},
    exit_helper::{EXIT_HELPER_COMMAND, glance, run_exit_helper},
    osds::CephOsds,
    users::DataUser,
};
use self::{
    connection::Connection,
    exit_helper::Action,
    pool::{Snapshot, Step},
};
use crate::{
    BYTES_PER_OBJECT, Change, Guard, Pending, PerProcess, Reserve, SetupError, Space, Store, StoreError,
    Version, locks::Mutex, off_thread, sleep,
};

const EPOCH: &CStr = c"rankfs.epoch";
const POSITION: &CStr = c"rankfs.position";

/// The buffer comes before the object's size is known. A larger object costs a second round trip.
const FIRST_BUFFER_BYTES: usize = 16 << 20;

/// About what Ceph's defaults leave between the full ratio and the fail-safe limit.
const RESERVE_ONE_IN: u64 = 40;
const USUAL_COPIES: u64 = 3;
/// A pool may lie on only a few of the OSDs, so no more than this is counted on for the sake of the others.
const MOST_SHARED_RESERVE_BYTES: u64 = 1 << 30;

/// Operations wait for as long as the cluster is paused, but fail with `Full` if it has no room.
#[derive(Clone, Copy)]
pub struct RadosStore(&'static Connection, Reserve);

/// The configuration's text tells a cluster from an earlier one in the same place.
type Key = (Login, String, String);

/// It is locked during each attempt to connect. A forked child has none of the threads of its parent's connections.
static STORES: PerProcess<Mutex<Stores>> = PerProcess::new(Mutex::default);

#[derive(Default)]
struct Stores {
    open: HashMap<Key, RadosStore>,
}

impl Stores {
    fn connect(&mut self, login: &Login, pool: &str) -> Result<RadosStore, SetupError> {
        let conf = login.ceph_conf.display();
        let text = fs::read_to_string(&login.ceph_conf).map_err(|error| {
            SetupError::Wrong(format!("cannot read Ceph's configuration from {conf}: {error}"))
        })?;
        let key = (login.clone(), text, pool.to_owned());
        if let Some(store) = self.open.get(&key) {
            return Ok(*store);
        }
        let store = RadosStore(Connection::open(login, pool)?, Reserve::Spared);
        self.open.insert(key, store);
        Ok(store)
    }
}

impl RadosStore {
    /// It waits about 10 s if the cluster does not answer. A connection costs a dozen threads, so
    /// a process makes one for each login and pool, and keeps it.
    pub fn connect(login: &Login, pool: &str) -> Result<Self, SetupError> {
        STORES.get().lock().connect(login, pool)
    }

    /// The reserve is what lies beyond Ceph's full ratio, or the pool's quota.
    pub fn with(self, reserve: Reserve) -> Self {
        Self(self.0, reserve)
    }

    /// Whether the key may make this object, in either of the ways that [`Store::create`] tries. The OSD is sent a write
    /// that it can only turn down, and its reason shows whether the key got that far. So nothing is made.
    pub fn may_create(&self, name: &str) -> Pending<bool> {
        let (object, reserve) = (name.to_owned(), self.1);
        self.0.run(Some(name), move |pool| async move {
            let mut probed = pool.write(&object, &[Step::MustExist, Step::MustBeNew], reserve).await;
            if probed.as_ref().is_err_and(is_denied) {
                probed = pool.write(&object, &[create_only::probe()], reserve).await;
            }
            let Err(error) = probed else { return Ok(true) };
            match error.raw_os_error() {
                Some(libc::ENOENT | libc::EEXIST | libc::EINVAL) => Ok(true),
                // The last is from an OSD that lacks the class.
                Some(libc::EPERM | libc::EACCES | libc::EOPNOTSUPP) => Ok(false),
                _ => Err(translate(error)),
            }
        })
    }

    /// It blocks the thread.
    pub fn is_erasure_coded(&self) -> Result<bool, StoreError> {
        const ERASURE_CODED: u64 = 3;
        block_on(self.0.run(None, |pool| async move {
            let pools = pool.cluster.query(json!({"prefix": "osd pool ls", "detail": "detail"}));
            let pools = pools.map_err(|error| StoreError::Unknown(error.to_string()))?;
            let mut pools = pools.as_array().into_iter().flatten();
            Ok(pools.any(|it| it["pool_name"] == *pool.name && it["type"] == ERASURE_CODED))
        }))
    }

    fn write(&self, name: &str, steps: Vec<Step>) -> Pending<()> {
        let (object, reserve) = (name.to_owned(), self.1);
        self.0.run(Some(name), move |pool| async move {
            pool.write(&object, &steps, reserve).await.map_err(translate)
        })
    }

    /// Does `change` and moves to `position`, if the guard is `expected`.
    fn write_guarded(&self, name: &str, expected: Guard, change: Step, position: u64) -> Pending<()> {
        let (store, name) = (*self, name.to_owned());
        Box::pin(async move {
            let write = |first: &[Step]| {
                let last = [change.clone(), Step::Set(POSITION, position)];
                store.write(&name, [&[Step::MustExist], first, &last].concat())
            };
            let same_epoch = Step::MustEqual(EPOCH, expected.epoch);
            let written = write(&[same_epoch.clone(), Step::MustEqual(POSITION, expected.position)]).await;
            // A server's probe names a position beyond any object's length, and must take only one trip.
            if written != Err(StoreError::Refused) || expected.position > u32::MAX.into() {
                return written;
            }
            // It may have been put there by hand, and lack the attributes. Only one writer can find it so.
            let mut found = store.snapshot(&name, 0, 0, true).await?;
            let numbers = found.take_numbers();
            if found.size != expected.position || number(&numbers, POSITION).is_some() {
                return written;
            }
            if expected.epoch == 0 && number(&numbers, EPOCH).is_none() {
                return write(&[Step::MustLack(POSITION), Step::MustLack(EPOCH), Step::Set(EPOCH, 0)]).await;
            }
            write(&[Step::MustLack(POSITION), same_epoch]).await
        })
    }

    fn snapshot(&self, name: &str, offset: u64, length: usize, with_guard: bool) -> Pending<Snapshot> {
        let object = name.to_owned();
        self.0.run(Some(name), move |pool| async move {
            let mut buffer_bytes = length.min(FIRST_BUFFER_BYTES);
            loop {
                let snapshot =
                    pool.read(&object, offset, buffer_bytes, with_guard).await.map_err(unreadable)?;
                let wanted = snapshot.size.saturating_sub(offset).min(length as u64) as usize;
                if wanted <= buffer_bytes {
                    return Ok(snapshot);
                }
                // With room to spare, in case it is growing.
                buffer_bytes = length.min(2 * wanted);
            }
        })
    }
}

impl Store for RadosStore {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        let read = self.snapshot(name, offset, length, false).map_ok(|mut snapshot| take_data(&mut snapshot));
        self.0.or_by_helper(read, name, Action::Read { offset, length }, Bytes::new())
    }

    fn load(&self, name: &str) -> Pending<(Bytes, Guard)> {
        let snapshot = self.snapshot(name, 0, usize::MAX, true);
        Box::pin(async {
            let mut snapshot = snapshot.await?;
            Ok((take_data(&mut snapshot), take_guard(&mut snapshot)))
        })
    }

    fn hope_for(&self, name: &str) -> Pending<Option<String>> {
        let object = name.to_owned();
        self.0.run(None, |pool| {
            off_thread(move || {
                let ask = |command| {
                    pool.cluster.query(command).map_err(|error| StoreError::Unknown(error.to_string()))
                };
                let place = ask(json!({"prefix": "osd map", "pool": pool.name, "object": object}))?;
                Ok(absent_osds(&place, &ask(json!({"prefix": "osd dump"}))?))
            })
        })
    }

    fn guard(&self, name: &str) -> Pending<Guard> {
        let snapshot = self.snapshot(name, 0, 0, true);
        Box::pin(async { Ok(take_guard(&mut snapshot.await?)) })
    }

    fn create(&self, name: &str, epoch: u64, data: Bytes) -> Pending<()> {
        let (object, reserve, input) = (name.to_owned(), self.1, data.clone());
        let create = self.0.run(Some(name), move |pool| async move {
            if epoch > 0 || !pool.only_creates.load(Relaxed) {
                let contents = Step::Replace(data.clone());
                let steps = [Step::MustBeNew, contents, Step::Set(EPOCH, epoch), Step::Set(POSITION, 0)];
                match pool.write(&object, &steps, reserve).await {
                    Err(error) if epoch == 0 && is_denied(&error) => {}
                    other => return other.map_err(translate),
                }
            }
            let created = pool.write(&object, &[create_only::create(&data)], reserve).await;
            pool.only_creates.store(!created.as_ref().is_err_and(is_denied), Relaxed);
            let Err(error) = created else { return Ok(()) };
            // An OSD that lacks the class gives one of these too.
            let may_exist = matches!(error.raw_os_error(), Some(libc::ENOMSG | libc::EOPNOTSUPP));
            if may_exist && pool.read(&object, 0, 0, false).await.is_ok() {
                return Err(StoreError::Exists);
            }
            Err(translate(error))
        });
        let create = create.map_ok(|()| Bytes::new());
        Box::pin(self.0.or_by_helper(create, name, Action::Create { epoch }, input).map_ok(drop))
    }

    fn append(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        let end = expected.position + data.len() as u64;
        self.write_guarded(name, expected, Step::Write(expected.position, data), end)
    }

    fn swap(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.write_guarded(name, expected, Step::Replace(data), expected.position + 1)
    }

    fn seal(&self, name: &str, epoch: u64) -> Pending<()> {
        self.write(name, vec![Step::MustExist, Step::MustNotExceed(EPOCH, epoch), Step::Set(EPOCH, epoch)])
    }

    fn delete_up_to(&self, name: &str, epoch: u64) -> Pending<()> {
        let steps = match epoch {
            u64::MAX => vec![Step::Remove],
            _ => vec![Step::MustExist, Step::MustNotExceed(EPOCH, epoch), Step::Remove],
        };
        // Only such a write passes even the fail-safe limit.
        let removal = self.with(Reserve::Spared).write(name, steps);
        Box::pin(async {
            match removal.await {
                Err(StoreError::Missing | StoreError::Refused) => Ok(()),
                other => other,
            }
        })
    }

    fn version(&self, name: &str) -> Pending<Version> {
        Box::pin(self.snapshot(name, 0, 0, false).map_ok(|snapshot| Version(snapshot.version)))
    }

    fn change_version(&self, name: &str, Version(expected): Version, change: Change) -> Pending<()> {
        let (reserve, last) = match change {
            Change::Delete => (Reserve::Spared, vec![Step::Remove]),
            Change::Replace(epoch, data) => {
                (self.1, vec![Step::Replace(data), Step::Set(EPOCH, epoch), Step::Set(POSITION, 0)])
            }
        };
        let (object, steps) =
            (name.to_owned(), [vec![Step::MustExist, Step::MustHaveVersion(expected)], last].concat());
        self.0.run(Some(name), move |pool| async move {
            pool.write(&object, &steps, reserve).await.map_err(|error| match error.raw_os_error() {
                Some(libc::ERANGE | libc::EOVERFLOW) => StoreError::Refused,
                _ => translate(error),
            })
        })
    }

    fn list(&self, prefix: &str) -> Pending<Vec<String>> {
        let prefix = prefix.to_owned();
        self.0.run(None, |pool| {
            off_thread(move || {
                let mut names = pool.list(|name| name.starts_with(&prefix)).map_err(translate)?;
                names.sort_unstable();
                Ok(names)
            })
        })
    }

    fn list_where(&self, wanted: crate::NameFilter) -> Pending<Vec<String>> {
        self.0.run(None, |pool| off_thread(move || pool.list(wanted).map_err(translate)))
    }

    fn space(&self) -> Pending<Space> {
        self.0.run(None, |pool| {
            off_thread(move || {
                let ask = |command| {
                    pool.cluster.query(command).map_err(|error| StoreError::Unknown(error.to_string()))
                };
                let quota = || ask(json!({"prefix": "osd pool get-quota", "pool": pool.name}));
                space_of(&pool.name, &ask(json!({"prefix": "df", "detail": "detail"}))?, quota)
            })
        })
    }

    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()> {
        sleep(duration)
    }
}

fn take_data(snapshot: &mut Snapshot) -> Bytes {
    snapshot.data.shrink_to_fit();
    std::mem::take(&mut snapshot.data).into()
}

/// `rados put` gives a new object no attributes. Checksums decide whether its contents are of any use.
fn take_guard(snapshot: &mut Snapshot) -> Guard {
    let numbers = snapshot.take_numbers();
    let position = number(&numbers, POSITION).unwrap_or(snapshot.size);
    Guard { epoch: number(&numbers, EPOCH).unwrap_or(0), position }
}

fn number(attributes: &[(CString, u64)], wanted: &CStr) -> Option<u64> {
    attributes.iter().find(|(name, _)| **name == *wanted).map(|(_, number)| *number)
}

/// Ceph waits while copies of an object are out of reach. It answers EIO when those that it has are bad.
fn unreadable(error: io::Error) -> StoreError {
    match error.raw_os_error() {
        Some(libc::EIO) => StoreError::Damaged(format!("Ceph cannot read it: {error}")),
        _ => translate(error),
    }
}

/// An erasure-coded pool answers EIO if the shards that are in reach are too few, though an OSD that is down has a sound one.
/// `place` is Ceph's answer to `osd map`, and `map` that to `osd dump`.
fn absent_osds(place: &Value, map: &Value) -> Option<String> {
    const NO_OSD: u64 = i32::MAX as u64;
    let lacks_a_shard = place["acting"].as_array()?.iter().any(|osd| osd == NO_OSD);
    let may_return = |osd: &&Value| {
        let is_destroyed =
            osd["state"].as_array().is_some_and(|states| states.iter().any(|it| it == "destroyed"));
        osd["up"] == 0 && !is_destroyed && osd["lost_at"].as_u64() < osd["down_at"].as_u64()
    };
    let down = Vec::from_iter(
        map["osds"].as_array()?.iter().filter(may_return).map(|it| format!("osd.{}", it["osd"])),
    );
    (lacks_a_shard && !down.is_empty()).then(|| {
        format!(
            "a part of it may be on {}, which is down. Bring that back, or tell Ceph by `ceph osd lost` that it is gone for good",
            down.join(" or ")
        )
    })
}

fn is_denied(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied
}

fn translate(error: io::Error) -> StoreError {
    match error.raw_os_error() {
        Some(libc::ENOENT) => StoreError::Missing,
        Some(libc::EEXIST) => StoreError::Exists,
        Some(libc::ECANCELED) => StoreError::Refused,
        Some(libc::ENOSPC | libc::EDQUOT) => StoreError::Full,
        Some(libc::EPERM | libc::EACCES) => {
            StoreError::Unknown("permission denied: a daemon's cephx user needs `allow rw` on the pool, and a client's needs the OSDs to load the class `cas`".into())
        }
        _ => StoreError::Unknown(format!("RADOS: {error}")),
    }
}

/// `usage` is Ceph's answer to `df detail`, and `get_quota` asks it for `osd pool get-quota`.
fn space_of(
    pool: &str,
    usage: &Value,
    get_quota: impl FnOnce() -> Result<Value, StoreError>,
) -> Result<Space, StoreError> {
    let mut pools = usage["pools"].as_array().into_iter().flatten();
    let ours = pools.find(|entry| entry["name"] == pool).cloned().unwrap_or_default();
    let figure = |name: &str| ours["stats"][name].as_u64().unwrap_or(0);
    let quota = |name| Some(figure(name)).filter(|&quota| quota > 0).unwrap_or(u64::MAX);
    let in_objects =
        quota("quota_objects").saturating_sub(figure("objects")).saturating_mul(BYTES_PER_OBJECT);
    // `stored` is an estimate, which rises by half while a copy of three is down. Ceph holds a quota against the true size.
    let counted = if figure("quota_bytes") > 0 { get_quota()?["current_num_bytes"].as_u64() } else { None };
    let stored = counted.unwrap_or(figure("stored"));
    let total_bytes = quota("quota_bytes").min(stored + figure("max_avail").min(in_objects));
    if total_bytes == 0 {
        return Err(StoreError::Unknown("Ceph has yet to measure the pool: is ceph-mgr running?".into()));
    }
    // Once another pool has filled the OSDs, this one's size is only what it holds. They have as much in reserve as ever.
    let of_all_osds = usage["stats"]["total_bytes"].as_u64().unwrap_or(0) / USUAL_COPIES / RESERVE_ONE_IN;
    let reserve_bytes = total_bytes.div_ceil(RESERVE_ONE_IN).max(of_all_osds.min(MOST_SHARED_RESERVE_BYTES));
    Ok(Space { total_bytes, free_bytes: total_bytes.saturating_sub(stored), reserve_bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_of_objects_bounds_the_room_as_one_of_bytes_does() {
        let space = |quota_objects: u64| {
            let stats = json!({"stored": 1u64 << 32, "max_avail": 1u64 << 40, "objects": 1000, "quota_objects": quota_objects});
            space_of("data", &json!({"pools": [{"name": "data", "stats": stats}]}), || unreachable!())
                .unwrap()
        };
        assert_eq!(
            [0, 1 << 30, 1010, 1000, 5].map(|it| space(it).free_bytes),
            [1 << 40, 1 << 40, 40 << 20, 0, 0]
        );
        assert_eq!([0, 2000, 1010, 1000].map(|it| space(it).is_low()), [false, false, true, true]);
    }

    #[test]
    fn a_quota_of_bytes_goes_by_the_true_size_while_an_osd_is_down() {
        let stats = json!({"stored": 210, "max_avail": 5000, "quota_bytes": 200});
        let usage = json!({"pools": [{"name": "data", "stats": stats}]});
        let space = space_of("data", &usage, || Ok(json!({"current_num_bytes": 140}))).unwrap();
        assert_eq!((space.total_bytes, space.free_bytes), (200, 60));
    }

    #[test]
    fn a_small_pool_has_a_reserve_on_osds_that_another_has_filled() {
        let space = |of_all_osds: u64| {
            let pool = json!({"name": "small", "stats": {"stored": 60_000, "max_avail": 0}});
            space_of(
                "small",
                &json!({"stats": {"total_bytes": of_all_osds}, "pools": [pool]}),
                || unreachable!(),
            )
            .unwrap()
        };
        assert_eq!(
            space(6_000_000_000),
            Space { total_bytes: 60_000, free_bytes: 0, reserve_bytes: 50_000_000 }
        );
        assert_eq!(space(1 << 50).reserve_bytes, 1 << 30);
    }
}
