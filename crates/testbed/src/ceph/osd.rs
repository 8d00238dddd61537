//! The OSDs of a local cluster, one at a time. To pause one, signal its pid.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};

use super::{Admin, Daemon, LocalCeph, OSDS, conf::random_uuid, items};

impl LocalCeph {
    /// None unless it is running. Ids are below `OSDS`.
    pub fn osd_pid(&self, id: u32) -> Option<u32> {
        self.osd(id).pid()
    }

    /// Makes the OSD if it is new or wiped, starts it unless it is running, and waits until it is up.
    pub fn start_osd(&self, id: u32) -> Result<()> {
        let (osd, admin) = (self.osd(id), self.admin()?);
        osd.format_once(|| self.format_osd(&admin, id))?;
        // The map shows a killed OSD as up until a peer reports it, so wait for a newer start than that.
        let stale = osd.pid().is_none().then(|| up_since(&admin, id)).transpose()?.flatten();
        osd.start()?;
        self.wait_until(&format!("osd.{id} to come up"), || match osd.pid() {
            Some(_) => Ok(up_since(&admin, id)? > stale),
            None => Err(self.failure(&format!("osd.{id} quit as it started"))),
        })
    }

    /// Where clients reach it.
    pub fn osd_port(&self, id: u32) -> Result<u16> {
        let entry = map_entry(&self.admin()?, id)?.unwrap_or_default();
        let address = entry["public_addrs"]["addrvec"][0]["addr"].as_str();
        let port = address.and_then(|address| address.rsplit_once(':')?.1.parse().ok());
        port.ok_or_else(|| self.failure(&format!("osd.{id} has no address")))
    }

    pub fn kill_osd(&self, id: u32) -> Result<()> {
        Daemon::kill_all(&[self.osd(id)])
    }

    /// Kills it and destroys its data. `start_osd` then brings an empty one in its place.
    pub fn wipe_osd(&self, id: u32) -> Result<()> {
        self.kill_osd(id)?;
        Ok(fs::remove_dir_all(self.osd(id).folder())?)
    }

    /// Waits until every object has its three copies again, as it must before another OSD is wiped.
    pub fn wait_until_clean(&self) -> Result<()> {
        let admin = self.admin()?;
        self.wait_until("every object to have three copies", || {
            let starts = (0..OSDS).map(|id| up_since(&admin, id)).collect::<Result<Option<Vec<_>>>>()?;
            let Some(last_start) = starts.into_iter().flatten().max() else { return Ok(false) };
            // The manager may still be starting.
            let report = admin.0.query(json!({"prefix": "pg ls"})).unwrap_or_default();
            let is_clean = |group: &Value| {
                let fresh = group["reported_epoch"].as_u64() >= Some(last_start);
                fresh && group["state"].as_str().is_some_and(|state| state.starts_with("active+clean"))
            };
            Ok(report["pg_stats"][0].is_object() && items(&report["pg_stats"]).all(is_clean))
        })
    }

    fn osd(&self, id: u32) -> Daemon<'_> {
        Daemon::new(self, "osd", id)
    }

    fn format_osd(&self, admin: &Admin, id: u32) -> Result<()> {
        if map_entry(admin, id)?.is_some() {
            // Ceph must not take the empty disk for the one that had the data.
            admin.run(json!({"prefix": "osd down", "ids": [id.to_string()]}))?;
            admin.run(json!({"prefix": "osd purge-actual", "id": id, "yes_i_really_mean_it": true}))?;
        }
        let uuid = random_uuid();
        admin.run(json!({"prefix": "osd new", "uuid": uuid, "id": id}))?;
        let caps = ["mon", "allow profile osd", "mgr", "allow profile osd", "osd", "allow *"];
        self.issue_key(admin, &self.osd(id).name(), &caps)?;
        self.osd(id).run(&["--mkfs", "--osd-uuid", &uuid])
    }
}

fn map_entry(admin: &Admin, id: u32) -> Result<Option<Value>> {
    Ok(items(&admin.query(json!({"prefix": "osd dump"}))?["osds"]).find(|osd| osd["osd"] == id).cloned())
}

/// The epoch of Ceph's map at which the OSD came up, unless it is down.
fn up_since(admin: &Admin, id: u32) -> Result<Option<u64>> {
    Ok(map_entry(admin, id)?.filter(|osd| osd["up"] == 1).and_then(|osd| osd["up_from"].as_u64()))
}
