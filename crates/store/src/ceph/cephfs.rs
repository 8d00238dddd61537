//! CephFS on a local cluster, as the peer in benchmarks. Its clients need only `LocalCeph::conf_path`.

use serde_json::{Value, json};

use super::{Admin, Daemon, LocalCeph, Result, items};

const NAME: &str = "peer";
const POOLS: [&str; 2] = ["cephfs-metadata", "cephfs-data"];

/// A file system and its metadata servers, which `LocalCeph::stop` ends with everything else.
#[derive(Debug, Clone)]
pub struct CephFs {
    ceph: LocalCeph,
    ranks: u32,
    standbys: u32,
}

impl LocalCeph {
    /// Returns once every rank is active. The cluster must be running, and ceph-mds installed. Settings
    /// such as `mds_beacon_grace` go in `Options::extra_conf`.
    pub fn start_cephfs(&self, ranks: u32, standbys: u32) -> Result<CephFs> {
        let admin = self.admin()?;
        if items(&admin.query(json!({"prefix": "fs ls"}))?).next().is_none() {
            POOLS.iter().try_for_each(|pool| admin.create_pool(pool, "cephfs"))?;
            admin
                .run(json!({"prefix": "fs new", "fs_name": NAME, "metadata": POOLS[0], "data": POOLS[1]}))?;
        }
        let cephfs = CephFs { ceph: self.clone(), ranks, standbys };
        cephfs.set("max_mds", &ranks.to_string())?;
        cephfs.restart()?;
        Ok(cephfs)
    }
}

impl CephFs {
    /// As `ceph fs set`, for example `allow_standby_replay` or `session_timeout`.
    pub fn set(&self, variable: &str, value: &str) -> Result<()> {
        let command = json!({"prefix": "fs set", "fs_name": NAME, "var": variable, "val": value});
        self.ceph.admin()?.run(command).map(drop)
    }

    /// Starts every server that is not running, and waits until all ranks and standbys are in place.
    pub fn restart(&self) -> Result<()> {
        let admin = self.ceph.admin()?;
        let caps =
            ["mon", "allow profile mds", "mgr", "allow profile mds", "osd", "allow *", "mds", "allow *"];
        for server in 0..self.ranks + self.standbys {
            self.ceph.start_with_key(&admin, "mds", &format!("m{server}"), &caps)?;
        }
        self.ceph.wait_until("CephFS's ranks and standbys", || {
            let servers = servers(&admin)?;
            let count = |state: &str| {
                let is_in =
                    |server: &&Value| server["state"].as_str().is_some_and(|its| its.starts_with(state));
                servers.iter().filter(is_in).count() as u32
            };
            Ok(count("up:active") == self.ranks && count("up:standby") >= self.standbys)
        })
    }

    /// None unless a running server is active in that rank.
    pub fn rank_pid(&self, rank: u32) -> Result<Option<u32>> {
        let servers = servers(&self.ceph.admin()?)?;
        let holder = servers.iter().find(|server| server["rank"] == rank && server["state"] == "up:active");
        Ok(holder.and_then(|holder| Daemon::new(&self.ceph, "mds", holder["name"].as_str()?).pid()))
    }

    /// Of every running server, standbys included.
    pub fn pids(&self) -> Vec<u32> {
        let pid = |server| Daemon::new(&self.ceph, "mds", format!("m{server}")).pid();
        (0..self.ranks + self.standbys).filter_map(pid).collect()
    }
}

fn servers(admin: &Admin) -> Result<Vec<Value>> {
    let map = admin.query(json!({"prefix": "fs dump"}))?;
    let ranked =
        map["filesystems"][0]["mdsmap"]["info"].as_object().into_iter().flat_map(|info| info.values());
    Ok(ranked.chain(items(&map["standbys"])).cloned().collect())
}
