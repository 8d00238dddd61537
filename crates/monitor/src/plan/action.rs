//! What an administrator's actions do to the record. One that is refused changes nothing.

use itertools::Itertools;
use rankfs_proto::{
    Epoch, Level, RankId,
    control::{Action, Cause, GoodBackup, RankSlot, Service},
    ids::MAX_RANKS,
};

use super::Draft;
use crate::record::Handover;

/// Every server is sent the list with each new record, so it cannot grow for ever. This is 100,000 names of 20 bytes.
const MAX_REVOKED_BYTES: usize = 2 << 20;
const MAX_CREDENTIAL_NAME: usize = 255;

impl Draft<'_> {
    /// `monitors` has the level of each one's release, if that is heard.
    pub fn act(&mut self, action: &Action, monitors: &[Option<Level>]) -> Result<(), String> {
        match *action {
            Action::Grow { serving } => self.grow(serving),
            Action::Drain { rank, heir } => self.drain(rank, heir),
            Action::HandOver { rank, epoch } if self.is_at(rank, epoch)? => self.hand_over(rank),
            Action::Fail { rank, epoch } if self.is_at(rank, epoch)? => self.fail(rank),
            Action::HandOver { .. } | Action::Fail { .. } => Ok(()),
            Action::Revoke { ref credential } => self.revoke(credential),
            Action::Balancer { on } => {
                self.map_mut().balancer = on;
                Ok(())
            }
            Action::Raise(level) => self.raise(level, monitors),
            Action::BackedUp(backup) => {
                self.note_backup(backup);
                Ok(())
            }
        }
    }

    fn existing(&self, rank: RankId) -> Result<&RankSlot, String> {
        let ranks = &self.record.map.ranks;
        let unknown = || format!("there is no rank {rank}: the last is {}", ranks.len().saturating_sub(1));
        ranks.get(usize::from(rank)).ok_or_else(unknown)
    }

    /// False if the rank has moved on, perhaps through an earlier copy of this very request.
    fn is_at(&self, rank: RankId, epoch: Epoch) -> Result<bool, String> {
        let slot = self.existing(rank)?;
        if slot.service.is_retired() {
            Err(format!("rank {rank} has retired"))
        } else if slot.epoch < epoch {
            Err(format!("rank {rank} is only at epoch {}", slot.epoch))
        } else {
            Ok(slot.epoch == epoch)
        }
    }

    fn grow(&mut self, serving: u16) -> Result<(), String> {
        let missing = usize::from(serving).saturating_sub(self.record.map.serving().count());
        if self.record.notes.len() + missing > usize::from(MAX_RANKS) {
            return Err(format!("a cluster can have {MAX_RANKS} ranks at most, retired ones included"));
        }
        self.record.add_ranks(missing);
        Ok(())
    }

    fn drain(&mut self, rank: RankId, heir: RankId) -> Result<(), String> {
        match self.existing(rank)?.service {
            Service::Serving => {}
            Service::Draining { heir: other } | Service::Retired { heir: other } if other != heir => {
                return Err(format!("rank {rank} already has rank {other} as its heir"));
            }
            _ => return Ok(()),
        }
        if rank == 0 {
            return Err("rank 0 keeps the root directory, and cannot be drained".to_owned());
        }
        if rank == heir || self.existing(heir)?.service != Service::Serving {
            return Err(format!("rank {heir} cannot be the heir: choose another rank that is serving"));
        }
        let inheriting = Service::Draining { heir: rank };
        if let Some(other) = self.record.map.ranks.iter().position(|slot| slot.service == inheriting) {
            return Err(format!("rank {other} is draining into rank {rank}: wait until it has retired"));
        }
        self.slot_mut(rank).service = Service::Draining { heir };
        Ok(())
    }

    fn hand_over(&mut self, rank: RankId) -> Result<(), String> {
        if self.note(rank).handover.is_some() {
            return Ok(());
        }
        if self.slot(rank).holder.is_none() {
            return Err(format!("rank {rank} has no holder"));
        }
        if !self.expects_a_standby() {
            return Err(no_standby(rank));
        }
        self.note_mut(rank).handover = Some(Handover::Warming);
        Ok(())
    }

    fn fail(&mut self, rank: RankId) -> Result<(), String> {
        if self.replace(rank, Cause::Failed) { Ok(()) } else { Err(no_standby(rank)) }
    }

    /// Backups may end in another order than they began.
    fn note_backup(&mut self, new: GoodBackup) {
        // One that a wrong clock had put in the future would outdate all that follow. That may have been this clock.
        let new = GoodBackup { time: new.time.min(self.wall), ..new };
        let outdates = |one: &GoodBackup, other: &GoodBackup| {
            one.time >= other.time && one.has_contents >= other.has_contents
        };
        let earlier = self.record.backups.iter();
        let earlier =
            earlier.map(|&old| if old.time > self.wall { GoodBackup { time: new.time, ..old } } else { old });
        let kept = earlier.filter(|old| !outdates(&new, old));
        let is_news = !kept.clone().any(|old| outdates(&old, &new));
        self.record.backups = kept.chain(is_news.then_some(new)).sorted_by_key(|it| it.time).collect();
    }

    fn revoke(&mut self, credential: &str) -> Result<(), String> {
        let revoked = &self.record.map.revoked;
        if revoked.contains(credential) {
            return Ok(());
        }
        if credential.is_empty() || credential.len() > MAX_CREDENTIAL_NAME {
            return Err(format!("a credential's name has 1 to {MAX_CREDENTIAL_NAME} bytes"));
        }
        if revoked.iter().map(String::len).sum::<usize>() >= MAX_REVOKED_BYTES {
            return Err(format!(
                "{} credentials are revoked already: replace the cluster's authority",
                revoked.len()
            ));
        }
        self.map_mut().revoked.insert(credential.to_owned());
        Ok(())
    }
}

fn no_standby(rank: RankId) -> String {
    format!("no standby could take rank {rank}: start another server first")
}
