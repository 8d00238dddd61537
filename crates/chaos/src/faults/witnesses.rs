//! Faults of witnesses, and deaths of holders at the moment when a witness matters.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::{Rng, seq::IndexedRandom};
use rankfs_proto::RankId;
use tokio::time::timeout;

use super::{Injector, Kind, partitions::both_ways};
use crate::{history::Fault, testbed::network::STORE};

const SUCCESSOR_PATIENCE: Duration = Duration::from_secs(3);

struct Witnessed {
    rank: RankId,
    holder: String,
    witnesses: Vec<String>,
    /// One of them.
    victim: String,
}

impl Injector<'_> {
    fn witnessed_rank(&mut self) -> Option<Witnessed> {
        let status = self.stage.status();
        let info = status.ranks.choose(&mut self.random)?;
        let servers = self.stage.testbed.cluster.servers();
        let mut witnesses: Vec<_> = status.witnesses_of(info).into_iter().map(String::from).collect();
        witnesses.retain(|name| servers.contains(name));
        Some(Witnessed {
            rank: info.rank,
            holder: info.server.clone()?,
            victim: self.pick(&witnesses)?,
            witnesses,
        })
    }

    /// The holder is not a victim, so this excuses nothing of its rank's.
    pub(super) async fn upset_witness(&mut self) -> Result<bool> {
        let Some(Witnessed { holder, victim, .. }) = self.witnessed_rank() else { return Ok(false) };
        let victims = [victim];
        if self.random.random_ratio(1, 3) {
            return self.kill_for(Kind::UpsetWitness, &victims, (0.0, 2.0)).await;
        }
        let Some(_harm) = self.stage.harm(Kind::UpsetWitness, &victims) else { return Ok(false) };
        if self.random.random() {
            return self.cut(&both_ways(&[holder], &victims), 0.2, 3.0).await;
        }
        self.stage.testbed.cluster.pause(&victims[0]);
        self.wait(0.2, 3.0).await;
        self.stage.testbed.cluster.resume(&victims[0]);
        Ok(true)
    }

    /// For most of a lease the holder answers early and stores nothing. The clients that are then cut off cannot replay
    /// what they were told, while the others look for it.
    pub(super) async fn kill_with_a_tail(&mut self, kind: Kind) -> Result<bool> {
        let Some(Witnessed { rank, holder, witnesses, victim }) = self.witnessed_rank() else {
            return Ok(false);
        };
        let (stage, cluster) = (self.stage, &self.stage.testbed.cluster);
        let network = stage.testbed.network.as_ref().expect("it was checked");
        let (mut doomed, mut deaf) = (vec![holder.clone()], vec![STORE.to_owned()]);
        match kind {
            Kind::KillWithWitnesses => doomed.extend(witnesses),
            Kind::KillPastWitness => deaf.push(victim),
            _ => {}
        }
        let mut late = self.clients();
        late.retain(|_| self.random.random());
        let what = format!("{}, with {} late", doomed.join(", "), late.join(" "));
        let fault = Fault { kind, what, servers: doomed.clone(), silenced: stage.seats_among(&late) };
        let Some(_harm) = stage.begin(fault, &doomed) else { return Ok(false) };

        let mut others = cluster.servers();
        others.retain(|server| *server != holder);
        let (jammed, apart) = (both_ways(&doomed[..1], &deaf), both_ways(&late, &others));
        network.set_cut(&jammed, true)?;
        self.wait(0.05, 0.3).await;
        network.set_cut(&apart, true)?;
        join_all(doomed.iter().map(|name| cluster.kill(name))).await;
        doomed[1..].iter().try_for_each(|name| cluster.start_node(name))?;

        let successor = cluster.wait_for(|status| {
            status.ranks.get(usize::from(rank))?.server.clone().filter(|it| *it != holder)
        });
        if self.random.random_ratio(1, 3)
            && let Ok(Ok(successor)) = timeout(SUCCESSOR_PATIENCE, successor).await
        {
            self.wait(0.0, 1.0).await;
            self.kill_for(Kind::KillSuccessor, &[successor], (0.0, 0.5)).await?;
        }
        self.wait(2.0, 4.0).await;
        network.set_cut(&[jammed, apart].concat(), false)?;
        cluster.start_node(&holder).map(|()| true)
    }
}
