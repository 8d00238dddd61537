//! [`Osds`] on a real Ceph cluster, and the key and settings that this needs there.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

use super::{
    Cluster, Login, RadosStore,
    dumps::{GroupDump, GroupsDump, LONG_LEASE_SECONDS, MapDump, PoolDump, READ_LEASE, SHORT_LEASE_SECONDS},
    is_denied, ping,
};
use crate::{
    Pending, PerProcess, SetupError, StoreConfig, StoreError,
    locks::Mutex,
    off_thread, on_threads_of,
    osds::{Lease, Osd, OsdId, OsdMap, Osds, PlacementGroup, Setup},
    pool, replace_secret,
};

/// Each with the kind of Ceph's daemons that it is for.
const TIMERS: [(&str, Limit); 5] = [
    // The group also needs two new maps, and by default Ceph's monitors make one a second at most.
    ("mon", Limit { name: "paxos_propose_interval", seconds: 0.05 }),
    // If one of them has died too, they make none until two leases and an election have passed, by default of 5 s each.
    ("mon", Limit { name: "mon_lease", seconds: 1.0 }),
    ("mon", Limit { name: "mon_election_timeout", seconds: 0.5 }),
    // The OSDs that listened to that one must find another, which by default they do after 30 s.
    ("osd", Limit { name: "mon_client_ping_interval", seconds: 0.5 }),
    ("osd", Limit { name: "mon_client_ping_timeout", seconds: 2.0 }),
];

struct Limit {
    name: &'static str,
    seconds: f64,
}

/// A ping blocks a thread. Those that a silent rack holds must not hold up marking it down.
static PINGS: PerProcess<Runtime> =
    PerProcess::new(|| pool(Builder::new_current_thread().thread_name("osd-ping")));

/// It uses a Ceph user of its own, who may mark OSDs down and set the two pools' leases, and cannot touch any object. Only monitors get that key.
#[derive(Clone)]
pub struct CephOsds {
    ceph_conf: PathBuf,
    keyring: PathBuf,
    pools: [String; 2],
    connected: Arc<OnceLock<RadosStore>>,
    /// By the latest map.
    up: Arc<Mutex<BTreeMap<OsdId, Osd>>>,
}

impl CephOsds {
    /// The key's file, in a cluster's folder or a monitor's.
    pub const KEYRING: &str = "osd-watch.keyring";

    /// None if the cluster does not use Ceph.
    pub fn of(folder: &Path, store: &StoreConfig) -> Option<CephOsds> {
        let StoreConfig::Rados { ceph_conf, metadata_pool, data_pool, .. } = store.clone() else {
            return None;
        };
        let keyring = folder.join(Self::KEYRING);
        Some(CephOsds {
            ceph_conf,
            keyring,
            pools: [metadata_pool, data_pool],
            connected: Arc::default(),
            up: Arc::default(),
        })
    }

    /// As Ceph's administrator, lowers the settings that are too high, and saves the key. It returns what it has changed,
    /// in words, and blocks the thread.
    pub fn prepare(&self) -> Result<Vec<String>, SetupError> {
        let admin =
            Cluster::connect(&Login { ceph_conf: self.ceph_conf.clone(), user: None, keyring: None })?;
        self.prepare_as(&admin).map_err(|error| SetupError::Wrong(error.to_string()))
    }

    fn prepare_as(&self, admin: &Cluster) -> io::Result<Vec<String>> {
        let entity = format!("client.{}", self.user());
        let leases = self
            .pools
            .iter()
            .map(|pool| format!(r#", allow command "osd pool set" with pool="{pool}" var={READ_LEASE}"#));
        let caps = ["mon", &format!(r#"allow r, allow command "osd down"{}"#, leases.collect::<String>())];
        let key = admin.command(&json!({"prefix": "auth get-or-create", "entity": entity}))?;
        admin.command(&json!({"prefix": "auth caps", "entity": entity, "caps": caps}))?;
        let mut changes = Vec::new();
        for (setting, command) in self.missing_settings(admin)? {
            admin.command(&command)?;
            changes.push(format!("Ceph now has {setting}"));
        }
        replace_secret(&self.keyring, &key)?;
        changes.push(format!("{entity} may mark OSDs down, with the key in {}", self.keyring.display()));
        Ok(changes)
    }

    /// No two clusters share a metadata pool, so their users' names differ too.
    fn user(&self) -> String {
        format!("{}-osd-watch", self.pools[0])
    }

    /// Each in words, and as the command that makes it.
    fn missing_settings(&self, ceph: &Cluster) -> io::Result<Vec<(String, Value)>> {
        let mut missing = Vec::new();
        let pools: Vec<PoolDump> = ask(ceph, json!({"prefix": "osd pool ls", "detail": "detail"}))?;
        for pool in pools.iter().filter(|it| self.pools.contains(&it.pool_name) && it.lease().is_none()) {
            let words = format!("a {READ_LEASE} of {SHORT_LEASE_SECONDS} s for the pool {}", pool.pool_name);
            missing.push((words, lease_command(&pool.pool_name, Lease::Short)));
        }
        for (who, Limit { name, seconds }) in TIMERS {
            let found = ceph.command(&json!({"prefix": "config get", "who": who, "key": name}))?;
            if found.trim().parse::<f64>().map_err(io::Error::other)? > seconds {
                let set =
                    json!({"prefix": "config set", "who": who, "name": name, "value": seconds.to_string()});
                let whom = if who == "mon" { "own monitors" } else { "OSDs" };
                missing.push((format!("a {name} of {seconds} s for its {whom}"), set));
            }
        }
        Ok(missing)
    }

    fn lacks(&self, ceph: &Cluster) -> io::Result<Vec<String>> {
        let settings = self.missing_settings(ceph)?.into_iter();
        let mut lacks: Vec<_> = settings.map(|(setting, _)| format!("Ceph lacks {setting}")).collect();
        match mark_down(ceph, &[]) {
            Err(error) if is_denied(&error) => {
                lacks.push(format!("client.{} may not mark OSDs down", self.user()))
            }
            other => other?,
        }
        // Ceph looks at the right before the value, so this changes nothing.
        let probe =
            json!({"prefix": "osd pool set", "pool": self.pools[0], "var": READ_LEASE, "val": "none"});
        if ceph.command(&probe).is_err_and(|error| is_denied(&error)) {
            lacks.push(format!("client.{} may not lengthen a read lease", self.user()));
        }
        Ok(lacks)
    }

    fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Cluster) -> io::Result<T> + Send + 'static,
    ) -> Pending<T> {
        let Some(RadosStore(connection, _)) = self.connected.get() else {
            return Box::pin(async { Err(StoreError::Unknown("there is no connection to Ceph".into())) });
        };
        connection.run(None, move |pool| {
            off_thread(move || call(&pool.cluster).map_err(|error| StoreError::Unknown(error.to_string())))
        })
    }
}

impl Osds for CephOsds {
    fn check(&self) -> Pending<Setup> {
        let (osds, keyring, pool) = (self.clone(), self.keyring.clone(), self.pools[0].clone());
        let login = Login {
            ceph_conf: self.ceph_conf.clone(),
            user: Some(self.user()),
            keyring: Some(keyring.clone()),
        };
        let connected = self.connected.get().copied();
        let connect = move || {
            keyring.exists().then(|| connected.map_or_else(|| RadosStore::connect(&login, &pool), Ok))
        };
        Box::pin(async move {
            match off_thread(connect).await {
                None => return Ok(Setup::NoKey),
                Some(Err(SetupError::Silent(why))) => return Err(StoreError::Unknown(why)),
                Some(Err(refusal)) => return Ok(Setup::BadKey(refusal.to_string())),
                Some(Ok(store)) => _ = osds.connected.set(store),
            }
            let lacks = osds.clone().run(move |ceph| osds.lacks(ceph)).await?;
            Ok(Setup::Working { lacks })
        })
    }

    fn map(&self, known: u64) -> Pending<Option<OsdMap>> {
        let (ours, up) = (self.pools.clone(), self.up.clone());
        self.run(move |ceph| {
            if ceph.query(json!({"prefix": "osd stat"}))?["epoch"] == known {
                return Ok(None);
            }
            let map = ask::<MapDump>(ceph, json!({"prefix": "osd dump"}))?.into_map(&ours);
            up.lock().clone_from(&map.up);
            Ok(Some(map))
        })
    }

    fn groups(&self) -> Pending<BTreeMap<String, PlacementGroup>> {
        self.run(|ceph| groups(ceph, |_| true))
    }

    fn laggy_groups(&self) -> Pending<BTreeMap<String, PlacementGroup>> {
        self.run(|ceph| {
            let is_laggy = |state: &str| state.contains("laggy");
            // The summary is short, however many groups there are.
            let summary = ceph.query(json!({"prefix": "pg stat"}))?.to_string();
            if is_laggy(&summary) { groups(ceph, is_laggy) } else { Ok(BTreeMap::new()) }
        })
    }

    fn set_lease(&self, pool: &str, lease: Lease) -> Pending<()> {
        let command = lease_command(pool, lease);
        self.run(move |ceph| ceph.command(&command).map(drop))
    }

    fn ping(&self, osd: OsdId) -> Pending<()> {
        let up = self.up.clone();
        let life = move || up.lock().get(&osd).map(|it| (it.address.clone(), it.up_from));
        Box::pin(on_threads_of(&PINGS, move || {
            let is_answered =
                life().is_some_and(|ours| ping::until_greeted(&ours.0, || life().as_ref() == Some(&ours)));
            if is_answered { Ok(()) } else { Err(StoreError::Missing) }
        }))
    }

    fn mark_down(&self, osds: &[OsdId]) -> Pending<()> {
        let osds = osds.to_vec();
        self.run(move |ceph| mark_down(ceph, &osds))
    }
}

/// Never with `definitely_dead`, which skips the wait for the read lease: the OSD may still be serving somebody.
fn mark_down(ceph: &Cluster, osds: &[OsdId]) -> io::Result<()> {
    let ids: Vec<_> = osds.iter().map(OsdId::to_string).collect();
    ceph.command(&json!({"prefix": "osd down", "ids": ids})).map(drop)
}

fn lease_command(pool: &str, lease: Lease) -> Value {
    let seconds = if lease == Lease::Short { SHORT_LEASE_SECONDS } else { LONG_LEASE_SECONDS };
    json!({"prefix": "osd pool set", "pool": pool, "var": READ_LEASE, "val": seconds.to_string()})
}

fn groups(ceph: &Cluster, has_state: impl Fn(&str) -> bool) -> io::Result<BTreeMap<String, PlacementGroup>> {
    let dump: GroupsDump = ask(ceph, json!({"prefix": "pg dump", "dumpcontents": ["pgs_brief"]}))?;
    let group = |GroupDump { pgid, acting, .. }| {
        let pool = pgid.split('.').next().unwrap_or_default().parse().map_err(io::Error::other)?;
        Ok((pgid, PlacementGroup { pool, acting }))
    };
    dump.pg_stats.into_iter().filter(|it| has_state(&it.state)).map(group).collect()
}

fn ask<T: DeserializeOwned>(ceph: &Cluster, command: Value) -> io::Result<T> {
    Ok(serde_json::from_value(ceph.query(command)?)?)
}
