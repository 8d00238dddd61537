//! Inflicting faults. Several injectors each inflict one fault after another, so faults overlap with each other and
//! with the recoveries that they cause, while directories keep moving between ranks.
//!
//! A fault claims its victims, records itself, does its harm, and heals it. It returns `Ok(false)` if it
//! found no victim free.

mod clients;
mod kind;
mod machines;
mod nodes;
mod partitions;
mod ranks;
mod stage;
mod store;
mod witnesses;

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    select,
    time::{Instant, sleep, sleep_until},
};

pub use self::{kind::Kind, stage::Stage};
use self::{nodes::Role, partitions::Style};
use crate::{load::quotas, testbed::network::Packets};

pub struct Schedule {
    pub kinds: Vec<Kind>,
    pub injectors: usize,
    pub seed: u64,
    /// No fault begins after this.
    pub end: Instant,
}

/// Returns once the last fault is healed.
pub async fn inflict(stage: &Stage<'_>, schedule: &Schedule) -> Result<()> {
    let mut seeds = StdRng::seed_from_u64(schedule.seed);
    let mut injector = || Injector { stage, random: StdRng::from_rng(&mut seeds) };
    let injectors: Vec<_> = (0..schedule.injectors).map(|_| injector().run(schedule)).collect();
    let injectors = async { try_join_all(injectors).await.map(drop) };
    select! {
        (result, ()) = async { tokio::join!(injectors, sleep_until(schedule.end)) } => result,
        never = injector().keep_migrating() => never,
        never = quotas::keep_recounting(&stage.admin, stage.layout) => match never {},
    }
}

struct Injector<'a> {
    stage: &'a Stage<'a>,
    random: StdRng,
}

impl Injector<'_> {
    async fn run(mut self, schedule: &Schedule) -> Result<()> {
        self.wait(1.0, 3.0).await;
        while Instant::now() < schedule.end {
            let Ok(&kind) = schedule.kinds.choose_weighted(&mut self.random, |kind| kind.weight()) else {
                break;
            };
            let rest = if self.strike(kind).await? { 3.0 } else { 0.2 };
            self.wait(0.0, rest).await;
        }
        Ok(())
    }

    async fn strike(&mut self, kind: Kind) -> Result<bool> {
        match kind {
            Kind::KillHolder => self.kill(kind, Role::Holder, 1).await,
            Kind::KillTwoHolders => self.kill(kind, Role::Holder, 2).await,
            Kind::KillStandby => self.kill(kind, Role::Standby, 1).await,
            Kind::KillMonitor => self.kill(kind, Role::Monitor, 1).await,
            Kind::KillWithStandbys => self.kill_with_standbys().await,
            Kind::KillEverything => self.kill_everything().await,
            Kind::KillSuccessor => self.kill_successor().await,
            Kind::KillPacking => self.kill_packing().await,
            Kind::KillMigrating => self.kill_migrating().await,
            Kind::RestartHolder => self.restart_holder().await,
            Kind::PauseHolder => self.pause(kind, Role::Holder).await,
            Kind::PauseStandby => self.pause(kind, Role::Standby).await,
            Kind::PauseMonitor => self.pause(kind, Role::Monitor).await,
            Kind::SilentRack => self.silence_rack().await,
            Kind::LimpHolder => self.limp(kind, Role::Holder).await,
            Kind::LimpStandby => self.limp(kind, Role::Standby).await,
            Kind::LimpMonitor => self.limp(kind, Role::Monitor).await,
            Kind::KillClient => self.kill_client().await,
            Kind::MissRevokes => self.miss_revokes().await,
            Kind::PauseClient => self.pause_client().await,
            Kind::EvictClient => self.evict_client().await,
            Kind::EvictByHand => self.evict_by_hand().await,
            Kind::JumpClock => self.jump_clock().await,
            Kind::Partition => self.partition(kind, Style::Full).await,
            Kind::OneWayPartition => self.partition(kind, Style::OneWay).await,
            Kind::FlappingPartition => self.partition(kind, Style::Flapping).await,
            Kind::AddAndDrain => self.add_and_drain().await,
            Kind::LoseChanges => self.lose_changes().await,
            Kind::CutFromOsd => self.cut_from_osd().await,
            Kind::RefusingPartition => self.partition(kind, Style::Refusing).await,
            Kind::Zombie => self.zombie(kind, Packets::Dropped).await,
            Kind::RefusingZombie => self.zombie(kind, Packets::Refused).await,
            Kind::ShunHolder => self.shun_holder().await,
            Kind::UpsetWitness => self.upset_witness().await,
            Kind::KillWitnessed | Kind::KillPastWitness | Kind::KillWithWitnesses => {
                self.kill_with_a_tail(kind).await
            }
            Kind::KillOsd
            | Kind::PauseOsd
            | Kind::WipeOsd
            | Kind::PauseStore
            | Kind::SlowStore
            | Kind::FillStore => self.hinder_store(kind).await,
        }
    }

    async fn keep_migrating(mut self) -> Result<()> {
        let directories = self.stage.layout.movable();
        loop {
            self.wait(0.5, 3.0).await;
            let directory = self.pick(&directories).expect("there are directories");
            self.stage.migrate(&directory, self.random.random_range(0..self.stage.layout.ranks)).await;
        }
    }

    /// Between these numbers of seconds.
    async fn wait(&mut self, least: f64, most: f64) {
        sleep(Duration::from_secs_f64(self.random.random_range(least..=most))).await;
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> Option<T> {
        choices.choose(&mut self.random).cloned()
    }
}
