//! A cluster and its clients on this machine, each where faults can reach it.

mod clocks;
pub mod network;
pub mod sandbox;
pub mod store_probe;

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::Result;
use rankfs_net::Tuning;
use rankfs_store::CephOsds;
use rankfs_testbed::{
    Launch, LocalCluster, Place, Plan, StoreChoice, TiedCeph,
    ceph::{self, LocalCeph},
    node_names,
};

use self::{clocks::Clocks, network::Network};
use super::{
    check::Promise,
    history::{Event, Recorder},
    layout::Layout,
    load::{PROBE, client_name},
};

const STANDBYS: u16 = 2;

pub struct Testbed {
    pub cluster: LocalCluster,
    pub ceph: Option<TiedCeph>,
    pub network: Option<Network>,
    pub clocks: Option<Clocks>,
    /// By name, the words to put before each node's or client's command.
    pub prefixes: BTreeMap<String, Vec<String>>,
}

impl Testbed {
    pub async fn start(
        folder: &Path,
        layout: &Layout,
        mut store: StoreChoice,
        witnesses: Option<usize>,
        clocks: bool,
    ) -> Result<Testbed> {
        let hosts = hosts(layout);
        let network = sandbox::folder().map(|_| Network::build(&hosts)).transpose()?;
        let clocks = if clocks { Clocks::new(folder.join("clocks"), &hosts)? } else { None };
        let mut launch = Launch::tied(std::env::current_exe()?);
        for name in hosts {
            let mut place = Place::default();
            if let Some(network) = &network {
                place = Place { host: network.address(&name).into(), prefix: Network::prefix(&name) };
            }
            place.prefix.extend(clocks.iter().flat_map(|clocks| clocks.prefix(&name)));
            launch.places.insert(name, place);
        }
        let prefixes =
            launch.places.iter().map(|(name, place)| (name.clone(), place.prefix.clone())).collect();
        let ceph = matches!(store, StoreChoice::OwnCeph { .. })
            .then(|| TiedCeph(LocalCeph::new(folder.join("ceph"))));
        if let Some(TiedCeph(ceph)) = &ceph {
            let usual = ceph::Options::default();
            let host = network.as_ref().map_or(usual.host, |network| network.address(network::STORE));
            ceph.start(&ceph::Options { host, ..usual })?;
            CephOsds::of(folder, &ceph.store_config()).expect("the store is Ceph").prepare()?;
            store = StoreChoice::Given(ceph.store_config());
        }
        let plan = Plan {
            ranks: layout.ranks,
            standbys: STANDBYS,
            // So that the standbys and the monitors outside any one are enough.
            racks: (layout.ranks + STANDBYS).div_ceil(STANDBYS).max(3),
            store,
            tuning: Tuning { witnesses, ..restless() },
        };
        let cluster = LocalCluster::start(folder, plan, launch).await?;
        Ok(Testbed { cluster, ceph, network, clocks, prefixes })
    }

    /// A takeover would hide a panic.
    pub fn record_panics(&self, recorder: &Recorder) {
        for name in self.prefixes.keys() {
            let log = fs::read_to_string(self.cluster.log(name)).unwrap_or_default();
            if let Some(at) = log.find("panicked at") {
                let last_words: Vec<_> = log[at..].lines().take(2).collect();
                recorder
                    .record(Event::Broken(Promise::NoCrashes, format!("{name} {}", last_words.join(" "))));
            }
        }
    }
}

fn hosts(layout: &Layout) -> Vec<String> {
    let clients = (0..layout.seats).map(client_name).chain([PROBE.to_owned()]);
    node_names((layout.ranks + STANDBYS).into()).chain(clients).collect()
}

/// Small enough that faults also meet journals that roll, checkpoints, compactions and cold reads.
fn restless() -> Tuning {
    Tuning {
        cache_bytes: Some(256 << 10),
        memtable_bytes: Some(64 << 10),
        checkpoint_bytes: Some(256 << 10),
        segment_bytes: Some(64 << 10),
        threads: Some(2),
        readers_from: Some(0),
        crowded_from: Some(4),
        ..Tuning::default()
    }
}
