//! CephFS on a local cluster, as the peer in benchmarks. Its clients need only `LocalCeph::conf_path`.

use std::{
    fs,
    io::{Read, Write},
    os::unix::net::UnixStream,
    time::Duration,
};

use anyhow::Result;
use serde_json::{Value, json};

use super::{Admin, Daemon, LocalCeph, items};

const NAME: &str = "peer";
const POOLS: [&str; 2] = ["cephfs-metadata", "cephfs-data"];
const ANSWER_PATIENCE: Duration = Duration::from_secs(10);

/// A file system and its metadata servers, which `LocalCeph::stop` ends with everything else.
pub struct CephFs {
    ceph: LocalCeph,
    admin: Admin,
    ranks: u32,
    standbys: u32,
}

/// A metadata server, as the monitor's map has it.
pub struct MetadataServer {
    pub name: String,
    /// New each time that it starts.
    pub gid: u64,
    /// None for a standby, even one that follows a rank.
    pub rank: Option<u32>,
    /// Such as `replay` or `active`.
    pub state: String,
    /// None if it is not running, which the monitor may not know yet.
    pub pid: Option<u32>,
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
        let cephfs = CephFs { ceph: self.clone(), admin, ranks, standbys };
        cephfs.set("max_mds", &ranks.to_string())?;
        cephfs.start_missing()?;
        self.wait_until("CephFS's ranks and standbys", || cephfs.is_complete())?;
        Ok(cephfs)
    }
}

impl CephFs {
    /// As `ceph fs set`, for example `allow_standby_replay` or `session_timeout`.
    pub fn set(&self, variable: &str, value: &str) -> Result<()> {
        self.admin.run(json!({"prefix": "fs set", "fs_name": NAME, "var": variable, "val": value})).map(drop)
    }

    /// Gives the rank to a standby.
    pub fn fail(&self, rank: u32) -> Result<()> {
        self.admin.run(json!({"prefix": "mds fail", "role_or_gid": rank.to_string()})).map(drop)
    }

    pub fn start_missing(&self) -> Result<()> {
        let caps =
            ["mon", "allow profile mds", "mgr", "allow profile mds", "osd", "allow *", "mds", "allow *"];
        (0..self.ranks + self.standbys)
            .try_for_each(|server| self.ceph.start_with_key(&self.admin, "mds", &format!("m{server}"), &caps))
    }

    /// Whether every rank is active and every standby is in place.
    pub fn is_complete(&self) -> Result<bool> {
        let servers = self.servers()?;
        let count = |state| servers.iter().filter(|server| server.state.starts_with(state)).count() as u32;
        Ok(count("active") == self.ranks && count("standby") >= self.standbys)
    }

    pub fn servers(&self) -> Result<Vec<MetadataServer>> {
        let map = self.admin.query(json!({"prefix": "fs dump"}))?;
        let ranked =
            map["filesystems"][0]["mdsmap"]["info"].as_object().into_iter().flat_map(|info| info.values());
        let server = |info: &Value| {
            let (name, state) = (info["name"].as_str()?, info["state"].as_str()?.trim_start_matches("up:"));
            Some(MetadataServer {
                name: name.to_owned(),
                gid: info["gid"].as_u64()?,
                rank: info["rank"].as_u64().filter(|_| !state.starts_with("standby")).map(|rank| rank as u32),
                state: state.to_owned(),
                pid: Daemon::new(&self.ceph, "mds", name).pid(),
            })
        };
        Ok(ranked.chain(items(&map["standbys"])).filter_map(server).collect())
    }

    /// As `ceph daemon mds.NAME COMMAND`.
    pub fn ask(&self, server: &MetadataServer, command: &str) -> Result<Value> {
        let mut socket = UnixStream::connect(self.ceph.dir.join(format!("run/mds.{}.asok", server.name)))?;
        socket.set_read_timeout(Some(ANSWER_PATIENCE))?;
        socket.write_all(format!("{}\0", json!({"prefix": command})).as_bytes())?;
        let mut length = [0; 4];
        socket.read_exact(&mut length)?;
        let mut answer = Vec::new();
        socket.take(u32::from_be_bytes(length).into()).read_to_end(&mut answer)?;
        Ok(serde_json::from_slice(&answer).unwrap_or_default())
    }

    /// How many clients have been evicted, by the cluster's log.
    pub fn evictions(&self) -> Result<usize> {
        let log = fs::read_to_string(self.ceph.dir.join("log/cluster.log"))?;
        // The line ends "... client HOST (ID), after N seconds", and each rank may write one.
        let evicted = log.lines().filter_map(|line| line.split_once("evicting unresponsive client"));
        let clients = evicted.filter_map(|(_, rest)| rest.split(", after").next());
        Ok(clients.collect::<std::collections::BTreeSet<_>>().len())
    }
}
