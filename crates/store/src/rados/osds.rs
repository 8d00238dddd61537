//! [`Osds`] on a real Ceph cluster, and the key and settings that this needs there.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

use super::{Cluster, Login, RadosStore, Service, is_denied};
use crate::{
    Pending, PerProcess, SetupError, StoreConfig, StoreError, THREADS, off_thread, on_threads_of,
    osds::{Osd, OsdId, OsdMap, Osds, PlacementGroup, PoolInfo, Setup},
    pool, replace_secret,
};

/// A placement group that has lost an OSD waits until that OSD's read lease has run out, by default for up to 16 s.
const READ_LEASE: Limit = Limit { name: "read_lease_interval", seconds: 1.5 };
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

/// librados can only ping by blocking a thread. Those that a silent rack holds must not hold up marking it down.
static PINGS: PerProcess<Runtime> =
    PerProcess::new(|| pool(Builder::new_current_thread().thread_name("osd-ping")));

/// It uses a Ceph user of its own, who may mark OSDs down and cannot touch any object. Only monitors get that key.
#[derive(Clone)]
pub struct CephOsds {
    ceph_conf: PathBuf,
    keyring: PathBuf,
    pools: [String; 2],
    connected: Arc<OnceLock<RadosStore>>,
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
        Some(CephOsds { ceph_conf, keyring, pools: [metadata_pool, data_pool], connected: Arc::default() })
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
        let caps = ["mon", r#"allow r, allow command "osd down""#, "mgr", r#"allow command "pg dump""#];
        let key =
            admin.command(Service::Monitor, &json!({"prefix": "auth get-or-create", "entity": entity}))?;
        admin.command(Service::Monitor, &json!({"prefix": "auth caps", "entity": entity, "caps": caps}))?;
        let mut changes = Vec::new();
        for (setting, command) in self.missing_settings(admin)? {
            admin.command(Service::Monitor, &command)?;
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
        let Limit { name, seconds } = READ_LEASE;
        let pools: Vec<PoolDump> =
            ask(ceph, Service::Monitor, json!({"prefix": "osd pool ls", "detail": "detail"}))?;
        for PoolDump { pool_name: pool, options, .. } in pools {
            if self.pools.contains(&pool) && options[name].as_f64().is_none_or(|lease| lease > seconds) {
                let set =
                    json!({"prefix": "osd pool set", "pool": pool, "var": name, "val": seconds.to_string()});
                missing.push((format!("a {name} of {seconds} s for the pool {pool}"), set));
            }
        }
        for (who, Limit { name, seconds }) in TIMERS {
            let found =
                ceph.command(Service::Monitor, &json!({"prefix": "config get", "who": who, "key": name}))?;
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
        Ok(lacks)
    }

    fn run<T: Send + 'static>(
        &self,
        threads: &'static PerProcess<Runtime>,
        call: impl FnOnce(&Cluster) -> io::Result<T> + Send + 'static,
    ) -> Pending<T> {
        let Some(RadosStore(connection, _)) = self.connected.get() else {
            return Box::pin(async { Err(StoreError::Unknown("there is no connection to Ceph".into())) });
        };
        connection.run(None, move |pool| {
            on_threads_of(threads, move || {
                call(&pool.cluster).map_err(|error| StoreError::Unknown(error.to_string()))
            })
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
            let lacks = osds.clone().run(&THREADS, move |ceph| osds.lacks(ceph)).await?;
            Ok(Setup::Working { lacks })
        })
    }

    fn map(&self, known: u64) -> Pending<Option<OsdMap>> {
        let ours = self.pools.clone();
        self.run(&THREADS, move |ceph| {
            if ceph.query(Service::Monitor, json!({"prefix": "osd stat"}))?["epoch"] == known {
                return Ok(None);
            }
            Ok(Some(ask::<MapDump>(ceph, Service::Monitor, json!({"prefix": "osd dump"}))?.into_map(&ours)))
        })
    }

    fn groups(&self) -> Pending<BTreeMap<String, PlacementGroup>> {
        self.run(&THREADS, |ceph| {
            let dump: GroupsDump =
                ask(ceph, Service::Manager, json!({"prefix": "pg dump", "dumpcontents": ["pgs_brief"]}))?;
            let group = |GroupDump { pgid, acting }| {
                let pool = pgid.split('.').next().unwrap_or_default().parse().map_err(io::Error::other)?;
                Ok((pgid, PlacementGroup { pool, acting }))
            };
            dump.pg_stats.into_iter().map(group).collect()
        })
    }

    // A read would not do: a sound OSD holds reads back while a peer of its own is silent. A command is looked at by the
    // thread that receives it. This key may run none, so the answer is a refusal, which is as good as any.
    fn ping(&self, osd: OsdId) -> Pending<()> {
        self.run(&PINGS, move |ceph| match ceph.command(Service::Osd(osd), &json!({"prefix": "version"})) {
            Err(error) if !is_denied(&error) => Err(error),
            _ => Ok(()),
        })
    }

    fn mark_down(&self, osds: &[OsdId]) -> Pending<()> {
        let osds = osds.to_vec();
        self.run(&THREADS, move |ceph| mark_down(ceph, &osds))
    }
}

/// Never with `definitely_dead`, which skips the wait for the read lease: the OSD may still be serving somebody.
fn mark_down(ceph: &Cluster, osds: &[OsdId]) -> io::Result<()> {
    let ids: Vec<_> = osds.iter().map(OsdId::to_string).collect();
    ceph.command(Service::Monitor, &json!({"prefix": "osd down", "ids": ids})).map(drop)
}

fn ask<T: DeserializeOwned>(ceph: &Cluster, service: Service, command: Value) -> io::Result<T> {
    Ok(serde_json::from_value(ceph.query(service, command)?)?)
}

#[derive(Deserialize)]
struct MapDump {
    epoch: u64,
    flags_set: Vec<String>,
    crush_node_flags: BTreeMap<String, Vec<String>>,
    device_class_flags: BTreeMap<String, Vec<String>>,
    osds: Vec<OsdDump>,
    pools: Vec<PoolDump>,
}

#[derive(Deserialize)]
struct OsdDump {
    osd: OsdId,
    up: u8,
    up_from: u64,
    public_addr: String,
    state: Vec<String>,
}

#[derive(Deserialize)]
struct PoolDump {
    #[serde(alias = "pool_id", default)]
    pool: u64,
    pool_name: String,
    min_size: usize,
    options: Value,
}

#[derive(Deserialize)]
struct GroupsDump {
    pg_stats: Vec<GroupDump>,
}

#[derive(Deserialize)]
struct GroupDump {
    pgid: String,
    acting: Vec<OsdId>,
}

impl MapDump {
    fn into_map(self, ours: &[String]) -> OsdMap {
        let protects = |flags: &Vec<String>| flags.iter().any(|flag| flag == "nodown" || flag == "noup");
        // The dump does not say which OSDs a host or a class has, so a flag on one of those protects all.
        let of_groups = self.crush_node_flags.values().chain(self.device_class_flags.values());
        let all_are_protected = of_groups.chain([&self.flags_set]).any(protects);
        let up = self.osds.into_iter().filter(|it| it.up == 1).map(|it| {
            let is_protected = all_are_protected || protects(&it.state);
            (it.osd, Osd { address: it.public_addr, up_from: it.up_from, is_protected })
        });
        let pools = self.pools.into_iter().map(|it| {
            (
                it.pool,
                PoolInfo { is_ours: ours.contains(&it.pool_name), name: it.pool_name, min_size: it.min_size },
            )
        });
        OsdMap { epoch: self.epoch, up: up.collect(), pools: pools.collect() }
    }
}
