//! A whole Ceph cluster on loopback, kept in one folder: for trying rankfs on RADOS, for tests and for
//! benchmarks. It needs Ceph's programs, but no privileges.

mod cephfs;
mod conf;
mod daemon;
mod osd;

use std::{
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow};
use futures::{
    executor::block_on,
    future::{Either, join_all, select},
};
use serde_json::{Value, json};

pub use self::cephfs::{CephFs, MetadataServer};
use self::daemon::Daemon;
use rankfs_store::{Cluster, Login, RadosStore, Store, StoreConfig};

pub const OSDS: u32 = 3;
/// There are as many as `ceph.conf` has addresses for.
const MONITORS: [&str; 3] = ["a", "b", "c"];
pub const METADATA_POOL: &str = "rankfs-metadata";
pub const DATA_POOL: &str = "rankfs-data";
const SERVER_USER: &str = "rankfs-server";
const CLIENT_USER: &str = "rankfs-client";
const PLACEMENT_GROUPS: u32 = 16;

/// How long any one step may take, on a small and busy machine.
const PATIENCE: Duration = Duration::from_secs(180);

/// These take effect when the cluster is first made.
#[derive(Debug, Clone)]
pub struct Options {
    /// The address of this machine on which every daemon listens.
    pub host: Ipv4Addr,
    /// Of each OSD's sparse file. The pools can hold a little less than this together.
    pub osd_bytes: u64,
    // Off by default, and `--store rados-ec` turns it on. Contents then take 1.5 times their size in place of 3, by
    // arithmetic: the two were not measured side by side. It is off because three copies are what the README's
    // figures and the comparison with CephFS use. Turn it on to test a site that has such a pool. See journals 137
    // and 138.
    /// The data pool keeps two halves and their parity, in place of three copies.
    pub erasure_coded: bool,
    // Off by default, and `--racks` turns it on. A rack can then take one of Ceph's monitors with it. It is off
    // because one monitor starts sooner, and tests that leave a fault to Ceph end sooner. See journal 265.
    /// As at a site: three monitors in place of one, and Ceph's own timers in place of `fast-failover.conf`.
    pub is_like_a_site: bool,
    /// Lines for the end of `ceph.conf`, in `[global]` unless they say otherwise.
    pub extra_conf: String,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            host: Ipv4Addr::LOCALHOST,
            osd_bytes: 8 << 30,
            erasure_coded: false,
            is_like_a_site: false,
            extra_conf: String::new(),
        }
    }
}

/// Only a name for the folder: the daemons outlive this value, and the process that started them.
#[derive(Debug, Clone)]
pub struct LocalCeph {
    dir: PathBuf,
}

impl LocalCeph {
    pub fn new(dir: impl AsRef<Path>) -> Self {
        let dir = dir.as_ref();
        Self { dir: std::path::absolute(dir).unwrap_or_else(|_| dir.to_owned()) }
    }

    /// Makes or restarts whatever is missing, and returns once both pools answer.
    pub fn start(&self, options: &Options) -> Result<()> {
        daemon::check_installed()?;
        conf::create(self, options)?;
        self.start_monitors()?;
        if self.monitor_pid(1).is_some() {
            // Two elections outlast one attempt to connect.
            self.wait_until("Ceph's monitors to elect a leader", || {
                Ok(self.has_full_quorum().unwrap_or(false))
            })?;
        }
        let admin = self.admin()?;
        // The manager measures pools, and so enforces quotas. It runs without its modules on purpose.
        admin.run(json!({"prefix": "health mute", "code": "MGR_MODULE_ERROR", "sticky": true}))?;
        self.start_with_key(
            &admin,
            "mgr",
            "a",
            &["mon", "allow profile mgr", "osd", "allow *", "mds", "allow *"],
        )?;
        thread::scope(|scope| {
            let osds: Vec<_> = (0..OSDS).map(|id| scope.spawn(move || self.start_osd(id))).collect();
            osds.into_iter().try_for_each(|osd| osd.join().expect("starting an OSD does not panic"))
        })?;
        self.create_pools_and_users(&admin, options)?;
        [METADATA_POOL, DATA_POOL].into_iter().try_for_each(|pool| self.wait_for_pool(pool))
    }

    /// Ends every daemon of this folder, and waits until they are gone. The data stays.
    pub fn stop(&self) -> Result<()> {
        Daemon::kill_all(&Daemon::all(self))
    }

    /// Servers get a key to both pools. The default client's is for the caller to make: see [`DataUser`].
    pub fn store_config(&self) -> StoreConfig {
        StoreConfig::Rados {
            ceph_conf: self.conf_path(),
            user: Some(SERVER_USER.into()),
            keyring: Some(self.keyring(&format!("client.{SERVER_USER}"))),
            data_user: Some(CLIENT_USER.into()),
            data_keyring: Some(self.keyring(&format!("client.{CLIENT_USER}"))),
            metadata_pool: METADATA_POOL.into(),
            data_pool: DATA_POOL.into(),
        }
    }

    /// It leads to the administrator's key too, so `ceph -c PATH status` works.
    pub fn conf_path(&self) -> PathBuf {
        self.dir.join("ceph.conf")
    }

    /// Of every daemon that is running.
    pub fn pids(&self) -> Vec<u32> {
        Daemon::all(self).iter().filter_map(Daemon::pid).collect()
    }

    /// None unless there is such a monitor, and it is running.
    pub fn monitor_pid(&self, index: usize) -> Option<u32> {
        Daemon::new(self, "mon", MONITORS.get(index)?).pid()
    }

    /// Whether every monitor is in the quorum.
    pub fn has_full_quorum(&self) -> Result<bool> {
        let status = self.admin()?.query(json!({"prefix": "quorum_status"}))?;
        Ok(items(&status["quorum"]).count() == items(&status["monmap"]["mons"]).count())
    }

    /// Zero lifts the quota. Ceph takes a few seconds to notice that a pool is over it, or back under.
    pub fn set_quota(&self, pool: &str, bytes: u64) -> Result<()> {
        let command = json!({"prefix": "osd pool set-quota", "pool": pool, "field": "max_bytes", "val": bytes.to_string()});
        self.admin()?.run(command).map(drop)
    }

    fn keyring(&self, entity: &str) -> PathBuf {
        self.dir.join("keys").join(entity)
    }

    fn admin_login(&self) -> Login {
        Login { ceph_conf: self.conf_path(), user: None, keyring: None }
    }

    fn admin(&self) -> Result<Admin> {
        Ok(Admin(Cluster::connect(&self.admin_login())?))
    }

    fn start_monitors(&self) -> Result<()> {
        let addresses = conf::setting(self, "mon_host")?;
        let monitors: Vec<_> = MONITORS.into_iter().zip(addresses.split(' ')).collect();
        let keys = self.keyring("mon.a").display().to_string();
        let map = self.dir.join("run/first.monmap").display().to_string();
        for &(id, _) in &monitors {
            let monitor = Daemon::new(self, "mon", id);
            monitor.format_once(|| {
                if id == MONITORS[0] {
                    self.create_first_keys(&keys)?;
                    self.create_first_map(&map, &monitors)?;
                } else {
                    fs::copy(&keys, self.keyring(&monitor.name()))?;
                }
                monitor.run(&["--mkfs", "--monmap", &map])
            })?;
            monitor.start()?;
        }
        Ok(())
    }

    fn create_first_keys(&self, keys: &str) -> Result<()> {
        for (entity, create) in [("mon.", &["--create-keyring"][..]), ("client.admin", &[])] {
            let caps = ["mon", "mgr", "osd", "mds"].map(|service| ["--cap", service, "allow *"]).concat();
            self.run("ceph-authtool", &[create, &[keys, "--gen-key", "--name", entity], &caps].concat())?;
        }
        Ok(fs::copy(keys, self.keyring("client.admin")).map(drop)?)
    }

    /// Takes each monitor's name and address.
    fn create_first_map(&self, map: &str, monitors: &[(&str, &str)]) -> Result<()> {
        let fsid = conf::setting(self, "fsid")?;
        let mut words = vec!["--create", "--clobber", "--fsid", &fsid, map];
        words.extend(monitors.iter().flat_map(|&(id, address)| ["--addv", id, address]));
        self.run("monmaptool", &words)
    }

    fn start_with_key(&self, admin: &Admin, kind: &'static str, id: &str, caps: &[&str]) -> Result<()> {
        let daemon = Daemon::new(self, kind, id);
        daemon.format_once(|| self.issue_key(admin, &daemon.name(), caps))?;
        daemon.start()
    }

    fn issue_key(&self, admin: &Admin, entity: &str, caps: &[&str]) -> Result<()> {
        let key = admin.run(json!({"prefix": "auth get-or-create", "entity": entity, "caps": caps}))?;
        Ok(rankfs_store::replace_secret(&self.keyring(entity), &key)?)
    }

    fn create_pools_and_users(&self, admin: &Admin, options: &Options) -> Result<()> {
        if options.erasure_coded && !admin.has_pool(DATA_POOL)? {
            admin.create_erasure_coded_pool(DATA_POOL)?;
        }
        for pool in [METADATA_POOL, DATA_POOL] {
            admin.create_pool(pool, "rankfs")?;
        }
        let pools = format!("allow rw pool={METADATA_POOL}, allow rw pool={DATA_POOL}");
        self.issue_key(admin, &format!("client.{SERVER_USER}"), &["mon", "allow r", "osd", &pools])
    }

    /// Asks about enough names to reach every placement group. Ceph's own reports lag, and may be stale.
    fn wait_for_pool(&self, pool: &str) -> Result<()> {
        let store = RadosStore::connect(&self.admin_login(), pool)?;
        let probes = join_all((0..16 * PLACEMENT_GROUPS).map(|probe| store.guard(&format!("probe.{probe}"))));
        match block_on(select(probes, store.pause(PATIENCE))) {
            Either::Left(_) => {
                self.wait_until("Ceph to measure its pools", || Ok(block_on(store.space()).is_ok()))
            }
            Either::Right(_) => Err(self.failure(&format!("the pool {pool} does not answer"))),
        }
    }

    fn wait_until(&self, what: &str, mut done: impl FnMut() -> Result<bool>) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !done()? {
            if Instant::now() > deadline {
                return Err(self.failure(&format!("gave up waiting for {what}")));
            }
            thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    fn failure(&self, what: &str) -> anyhow::Error {
        anyhow!("{what}: see the logs in {}", self.dir.join("log").display())
    }
}

/// A connection with every permission.
struct Admin(Cluster);

impl Admin {
    fn run(&self, command: Value) -> Result<String> {
        Ok(self.0.command(&command)?)
    }

    fn query(&self, command: Value) -> Result<Value> {
        Ok(self.0.query(command)?)
    }

    fn has_pool(&self, pool: &str) -> Result<bool> {
        Ok(items(&self.query(json!({"prefix": "osd pool ls"}))?).any(|name| name == pool))
    }

    /// Without `allow_ec_overwrites`, since nothing in the data pool is ever overwritten.
    fn create_erasure_coded_pool(&self, pool: &str) -> Result<()> {
        let profile = ["k=2", "m=1", "crush-failure-domain=osd"];
        self.run(json!({"prefix": "osd erasure-code-profile set", "name": pool, "profile": profile}))?;
        self.run(json!({
            "prefix": "osd pool create", "pool": pool, "pg_num": PLACEMENT_GROUPS,
            "pool_type": "erasure", "erasure_code_profile": pool,
        }))?;
        // It goes on with any one of the three OSDs down.
        self.run(json!({"prefix": "osd pool set", "pool": pool, "var": "min_size", "val": "2"})).map(drop)
    }

    fn create_pool(&self, pool: &str, application: &str) -> Result<()> {
        if !self.has_pool(pool)? {
            self.run(json!({"prefix": "osd pool create", "pool": pool, "pg_num": PLACEMENT_GROUPS}))?;
        }
        self.run(json!({"prefix": "osd pool application enable", "pool": pool, "app": application})).map(drop)
    }
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}
