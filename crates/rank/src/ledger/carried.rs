//! Other ranks' unsafe requests, which came with changes that must not outlive them. `deposits::carrying` has the rules.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankfs_proto::{
    Epoch, RankId,
    session::{RequestId, SessionToken},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CarriedStep {
    pub session: SessionToken,
    pub id: RequestId,
    /// Of the holder that answered it.
    pub epoch: Epoch,
    /// As in a deposit.
    pub contents: Bytes,
}

impl CarriedStep {
    pub fn bytes(&self) -> usize {
        self.contents.len() + size_of::<CarriedStep>()
    }
}

/// By the rank that answered them.
pub type Carried = BTreeMap<RankId, Load>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// Each session's in the order of their early replies, and numbered in the order of their arrival here.
    sessions: BTreeMap<SessionToken, Vec<(u64, CarriedStep)>>,
    pub last_number: u64,
    pub bytes: usize,
}

/// A rank's word on what it can no longer lose.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Spent {
    pub through: u64,
    /// It may still need those that were answered before this epoch.
    pub from_epoch: Epoch,
}

impl Spent {
    fn includes(&self, (number, step): &(u64, CarriedStep)) -> bool {
        *number <= self.through && step.epoch >= self.from_epoch
    }
}

impl Load {
    pub fn of(&self, session: SessionToken) -> impl ExactSizeIterator<Item = &CarriedStep> {
        self.sessions.get(&session).map_or(&[][..], Vec::as_slice).iter().map(|(_, step)| step)
    }

    pub(super) fn add(&mut self, step: CarriedStep) {
        self.last_number += 1;
        self.bytes += step.bytes();
        self.sessions.entry(step.session).or_default().push((self.last_number, step));
    }

    pub fn has_any(&self, spent: Spent) -> bool {
        self.sessions.values().flatten().any(|step| spent.includes(step))
    }

    pub(super) fn remove(&mut self, spent: Spent) {
        self.sessions.retain(|_, steps| {
            steps.retain(|step| !spent.includes(step));
            !steps.is_empty()
        });
        self.bytes = self.sessions.values().flatten().map(|(_, step)| step.bytes()).sum();
    }
}
