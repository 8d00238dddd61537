//! Faults of clients' processes.

use std::{collections::BTreeSet, env, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use rankfs_proto::time::EVICT_AFTER;
use rustix::process::Signal;
use serde_json::Value;
use tokio::{process::Command, time::sleep};

use super::{Injector, Kind, stage::ActiveFault};
use crate::{
    layout::{Cell, Seat},
    load::client_name,
};

impl<'a> Injector<'a> {
    fn harm_client(&mut self, kind: Kind) -> Option<(Seat, ActiveFault<'a>)> {
        let seat = self.pick(&self.stage.seats())?;
        Some((seat, self.stage.harm(kind, &[client_name(seat)])?))
    }

    pub(super) async fn kill_client(&mut self) -> Result<bool> {
        let Some((seat, _harm)) = self.harm_client(Kind::KillClient) else { return Ok(false) };
        self.stage.clients.kill(seat).await;
        self.wait(0.0, 2.0).await;
        self.stage.clients.seat(Some(seat)).await.map(|()| true)
    }

    /// For less than a cache lease, or for more.
    pub(super) async fn pause_client(&mut self) -> Result<bool> {
        let Some((seat, _harm)) = self.harm_client(Kind::PauseClient) else { return Ok(false) };
        self.stage.clients.signal(seat, Signal::STOP);
        let longest = self.pick(&[1.0, 3.0, 3.0, 14.0]).expect("there are lengths");
        self.wait(longest * 0.7, longest).await;
        self.stage.clients.signal(seat, Signal::CONT);
        Ok(true)
    }

    /// A rank that is down meanwhile may keep its session with the client.
    pub(super) async fn evict_by_hand(&mut self) -> Result<bool> {
        let Some((seat, _harm)) = self.harm_client(Kind::EvictByHand) else { return Ok(false) };
        let rankfs = async |words: &[&str]| {
            let mut command = Command::new(env::current_exe()?);
            command.arg("--cluster").arg(self.stage.testbed.cluster.dir()).arg("client").args(words);
            anyhow::Ok(command.kill_on_drop(true).output().await?.stdout)
        };
        let list: Value = serde_json::from_slice(&rankfs(&["list", "--json"]).await?).unwrap_or_default();
        let pids: Vec<_> = self.stage.clients.pids(seat).iter().map(u32::to_string).collect();
        let victims: BTreeSet<_> = (list["found"].as_array().into_iter().flatten())
            .filter_map(|session| Some((session["label"].as_str()?, session["client"].as_str()?)))
            .filter(|(label, _)| label.rsplit_once("pid ").is_some_and(|(_, pid)| pids.contains(&pid.into())))
            .map(|(_, client)| client)
            .collect();
        try_join_all(victims.into_iter().map(async |client| rankfs(&["evict", "--partly", client]).await))
            .await?;
        Ok(true)
    }

    pub(super) async fn evict_client(&mut self) -> Result<bool> {
        let stage = self.stage;
        let seat = self.pick(&stage.seats()).expect("there are clients");
        let rank = stage.rank_of(&stage.layout.directory(Cell::Private(seat, 0), 0)).await;
        let holder = rank.and_then(|rank| stage.holder(rank)).filter(|holder| stage.is_free(holder));
        let Some(holder) = holder else { return Ok(false) };
        let Some(_harm) = stage.harm(Kind::EvictClient, &[client_name(seat)]) else { return Ok(false) };
        stage.clients.signal(seat, Signal::STOP);
        self.kill_for(Kind::KillHolder, &[holder], (0.0, 1.0)).await?;
        sleep(EVICT_AFTER + Duration::from_secs(8)).await;
        stage.clients.signal(seat, Signal::CONT);
        Ok(true)
    }
}
