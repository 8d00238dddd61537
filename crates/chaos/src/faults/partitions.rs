//! Faults of the network.

use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use rand::{Rng, seq::SliceRandom};
use rankfs_proto::time::{CACHE_LEASE, HOLDER_LEASE};
use rankfs_testbed::ceph::OSDS;
use tokio::time::{Instant, sleep};

use super::{Injector, Kind, nodes::Role};
use crate::{
    check::Promise,
    history::Fault,
    load::client_name,
    testbed::network::{Packets, Path, STORE},
};

/// Claimed by whoever cuts a monitor off. Two that hear nothing may fairly depose any server.
const A_MONITORS_LINKS: &str = "a monitor's links";
/// Long enough for an eviction, and well inside the promised limit on a takeover.
const LONGEST_SHUNNING: Duration = Duration::from_secs(50);

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    Full,
    OneWay,
    Flapping,
    Refusing,
}

impl Injector<'_> {
    pub(super) async fn partition(&mut self, kind: Kind, style: Style) -> Result<bool> {
        let cluster = &self.stage.testbed.cluster;
        let (monitors, servers, clients) = (cluster.monitors(), cluster.servers(), self.clients());
        let candidates = match self.random.random_range(0..6) {
            0 => self.free(Role::Monitor),
            1 => clients.clone(),
            2 => self.free(Role::Standby),
            _ => self.free(Role::Holder),
        };
        let Some(victim) = self.pick(&candidates) else { return Ok(false) };
        let mut groups = vec![monitors.clone(), servers.clone(), clients, vec![STORE.to_owned()]];
        groups.shuffle(&mut self.random);
        groups.truncate(self.random.random_range(1..=groups.len()));
        let others: Vec<_> = groups.concat().into_iter().filter(|name| *name != victim).collect();

        let mut claims = vec![victim.clone()];
        claims.extend(monitors.contains(&victim).then(|| A_MONITORS_LINKS.to_owned()));
        let victim = [victim];
        let (paths, arrow) = match (style, self.random.random()) {
            (Style::OneWay, true) => (one_way(&victim, &others), "to"),
            (Style::OneWay, false) => (one_way(&others, &victim), "from"),
            _ => (both_ways(&victim, &others), "and"),
        };
        let is_server = servers.contains(&victim[0]);
        let silenced = self.stage.seats_among(if is_server { &others } else { &victim });
        let what = format!("{} {arrow} {}", victim[0], others.join(" "));
        let fault =
            Fault { kind, what, servers: victim.into_iter().filter(|_| is_server).collect(), silenced };
        let Some(_harm) = self.stage.begin(fault, &claims) else { return Ok(false) };
        if style != Style::Flapping {
            let packets = if style == Style::Refusing { Packets::Refused } else { Packets::Dropped };
            return self.bar(&paths, packets, 1.0, 7.0).await;
        }
        for _ in 0..self.random.random_range(3..7) {
            self.cut(&paths, 0.1, 1.5).await?;
            self.wait(0.05, 0.6).await;
        }
        Ok(true)
    }

    /// The holder keeps the monitors and the store. The fault is its own, so it excuses no eviction.
    pub(super) async fn shun_holder(&mut self) -> Result<bool> {
        let (stage, Some(holder)) = (self.stage, self.pick(&self.free(Role::Holder))) else {
            return Ok(false);
        };
        let (clients, mut peers) = (self.clients(), stage.testbed.cluster.servers());
        peers.retain(|server| *server != holder);
        let mut groups = vec![[clients.clone(), peers.clone()].concat(), clients];
        groups.extend((stage.layout.ranks > 1).then_some(peers));
        let (others, victim) = (self.pick(&groups).expect("there are some"), [holder.clone()]);
        let (paths, arrow) = match self.random.random_range(0..3) {
            0 => (one_way(&victim, &others), "to"),
            1 => (one_way(&others, &victim), "from"),
            _ => (both_ways(&victim, &others), "and"),
        };
        let packets = if self.random.random() { Packets::Dropped } else { Packets::Refused };
        let what = format!("{holder} {arrow} {}, {packets:?}", others.join(" "));
        let fault = Fault {
            kind: Kind::ShunHolder,
            what: what.clone(),
            servers: victim.to_vec(),
            silenced: Vec::new(),
        };
        let Some(_harm) = stage.begin(fault, &victim) else { return Ok(false) };
        let network = stage.testbed.network.as_ref().expect("it was checked");
        network.set_barrier(&paths, packets, true)?;
        let holds = || stage.status().ranks.iter().any(|rank| rank.server.as_ref() == Some(&holder));
        let (began, mut was_alone) = (Instant::now(), true);
        while holds() && began.elapsed() < LONGEST_SHUNNING {
            was_alone &= stage.harms_only(&holder) && !stage.status().standbys.is_empty();
            sleep(Duration::from_millis(100)).await;
        }
        if holds() && was_alone {
            stage.report(Promise::Takeover, format!("a holder kept its rank through a cut: {what}"));
        }
        self.wait(1.0, 3.0).await;
        network.set_barrier(&paths, packets, false).map(|()| true)
    }

    /// It lasts longer than the 15 s in which a holder must give up a rank that it cannot serve.
    pub(super) async fn cut_from_osd(&mut self) -> Result<bool> {
        let role = if self.random.random_ratio(1, 3) { Role::Standby } else { Role::Holder };
        let Some(server) = self.pick(&self.free(role)) else { return Ok(false) };
        let osd = self.random.random_range(0..OSDS);
        let what = format!("{server} and osd.{osd}");
        let fault =
            Fault { kind: Kind::CutFromOsd, what, servers: vec![server.clone()], silenced: Vec::new() };
        // An OSD that is started again may take another port.
        let Some(_harm) = self.stage.begin(fault, &[server.clone(), "Ceph".into()]) else { return Ok(false) };
        let port = self.ceph(move |ceph| ceph.osd_port(osd)).await?;
        self.cut(&[(server, format!("{STORE}:{port}"))], 18.0, 22.0).await
    }

    /// The holder is deposed, and neither it nor its followers are told.
    pub(super) async fn zombie(&mut self, kind: Kind, packets: Packets) -> Result<bool> {
        let Some(holder) = self.pick(&self.free(Role::Holder)) else { return Ok(false) };
        let mut side = self.clients();
        side.retain(|_| self.random.random());
        let silenced = self.stage.seats_among(&side);
        side.insert(0, holder.clone());
        let mut fault = Fault { kind, what: side.join(" "), servers: vec![holder.clone()], silenced };
        let mut paths = both_ways(&side, &self.stage.testbed.cluster.monitors());
        // Without the store it cannot find out that it is fenced, and after a cache lease its followers'
        // grants no longer hold its successor back.
        let stranded = self.random.random_ratio(1, 4);
        if stranded {
            paths.extend(both_ways(&side[..1], &[STORE.to_owned()]));
            // Any other server would tell the followers of the successor within seconds.
            let mut servers = self.stage.testbed.cluster.servers();
            servers.retain(|server| *server != holder);
            paths.extend(both_ways(&side[1..], &servers));
            fault.what += ", stranded";
        }
        let _harm = self.stage.begin(fault, &[holder]);
        let (least, most) = if stranded { (14.0, 16.0) } else { (3.0, 7.0) };
        self.bar(&paths, packets, least, most).await
    }

    /// The client never hears those revokes, so only the successor can tell it that its cache is stale.
    pub(super) async fn miss_revokes(&mut self) -> Result<bool> {
        let (stage, Some(client)) = (self.stage, self.pick(&self.clients())) else { return Ok(false) };
        let client = [client];
        let Some(_harm) = stage.harm(Kind::MissRevokes, &client) else { return Ok(false) };
        let network = stage.testbed.network.as_ref().expect("it was checked");
        let paths = both_ways(&client, &stage.testbed.cluster.servers());
        network.set_cut(&paths, true)?;
        self.wait(1.5, 3.0).await;
        if let Some(holder) = self.pick(&self.free(Role::Holder)) {
            self.kill_for(Kind::KillHolder, &[holder], (0.2, 2.5)).await?;
        }
        network.set_cut(&paths, false).map(|()| true)
    }

    /// For the length of a lease the holders serve, and store nothing. Any sight of those changes is then a breach.
    pub(super) async fn lose_changes(&mut self) -> Result<bool> {
        let (stage, holders) = (self.stage, self.free(Role::Holder));
        let (cluster, network) =
            (&stage.testbed.cluster, stage.testbed.network.as_ref().expect("it was checked"));
        if holders.is_empty() {
            return Ok(false);
        }
        // Any standby may become a witness meanwhile, and a successor would adopt what it kept.
        let servers = [holders.clone(), self.free(Role::Standby)].concat();
        let victims = [servers.clone(), self.clients()].concat();
        let Some(harm) = stage.harm(Kind::LoseChanges, &victims) else { return Ok(false) };
        let paths = both_ways(&holders, &[STORE.to_owned()]);
        network.set_cut(&paths, true)?;
        sleep(HOLDER_LEASE).await;
        join_all(stage.seats().into_iter().map(|seat| stage.clients.kill(seat))).await;
        join_all(servers.iter().map(|name| cluster.kill(name))).await;
        network.set_cut(&paths, false)?;
        servers.iter().try_for_each(|name| cluster.start_node(name))?;
        try_join_all(stage.seats().into_iter().map(|seat| stage.clients.seat(Some(seat)))).await?;
        drop(harm);
        // Until the dead clients' read grants have lapsed, there would be few changes to lose.
        sleep(CACHE_LEASE + Duration::from_secs(3)).await;
        Ok(true)
    }

    pub(super) async fn cut(&mut self, paths: &[Path], least: f64, most: f64) -> Result<bool> {
        self.bar(paths, Packets::Dropped, least, most).await
    }

    async fn bar(&mut self, paths: &[Path], packets: Packets, least: f64, most: f64) -> Result<bool> {
        let network = self.stage.testbed.network.as_ref().expect("it was checked");
        network.set_barrier(paths, packets, true)?;
        self.wait(least, most).await;
        network.set_barrier(paths, packets, false).map(|()| true)
    }

    pub(super) fn clients(&self) -> Vec<String> {
        self.stage.seats().into_iter().map(client_name).collect()
    }
}

fn one_way(from: &[String], to: &[String]) -> Vec<Path> {
    from.iter().flat_map(|from| to.iter().map(|to| (from.clone(), to.clone()))).collect()
}

pub(super) fn both_ways(side: &[String], other: &[String]) -> Vec<Path> {
    [one_way(side, other), one_way(other, side)].concat()
}
