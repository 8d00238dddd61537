//! The leader's decisions: a pure function from a record and a survey to the next record. It
//! remembers nothing, so a new leader carries on where the last one stopped.

mod action;
mod follow;
mod handover;
mod level;
mod paths;
mod reached;
mod service;
mod takeover;

use std::{sync::Arc, time::Duration};

use rankfs_proto::{
    RankId, Timestamp,
    control::{Beacon, Cause, Duty, RankMap, RankSlot, Reach, ServerId, Service},
    mark,
};

pub use self::service::UNKNOWN_STOLEN_PERCENT;
use crate::{
    placement::Nearness,
    record::{RankDetails, Record},
    survey::Survey,
};

pub struct Draft<'a> {
    before: &'a Record,
    record: Record,
    survey: &'a Survey<'a>,
    wall: Timestamp,
}

impl<'a> Draft<'a> {
    pub fn new(before: &'a Record, survey: &'a Survey<'a>, wall: Timestamp) -> Draft<'a> {
        Draft { before, record: before.clone(), survey, wall }
    }

    /// Servers and clients go by this list, and so follow a monitor that has moved.
    pub fn list_monitors(&mut self, addresses: &[String]) {
        self.record.monitors = addresses.len();
        if self.record.map.monitors != addresses {
            self.map_mut().monitors = addresses.to_vec();
        }
    }

    pub fn finish(mut self) -> Record {
        for rank in self.wanted_ranks() {
            self.note_progress(rank);
        }
        self.learn_racks();
        self.replace_holders();
        for rank in self.wanted_ranks() {
            self.advance_handover(rank);
        }
        self.assign_followers();
        self.forget_racks();
        let standbys = self.record.follows.keys().map(|server| &server.address);
        if !standbys.clone().eq(&self.record.map.standbys) {
            self.map_mut().standbys = standbys.cloned().collect();
        }
        let on_trial = self.trials();
        if on_trial != self.record.map.on_trial {
            self.map_mut().on_trial = on_trial;
        }
        if self.record.map != self.before.map {
            self.map_mut().version += 1;
        }
        self.note_reached();
        self.record
    }

    /// Records the phases of a takeover that has ended, and retires a rank that has drained.
    fn note_progress(&mut self, rank: RankId) {
        let Some(beacon) = self.working_holder(rank) else { return };
        let Duty::Holding { epoch, active: true, drained, .. } = beacon.standing.duty else { return };
        let takeover = self.record.takeovers.iter_mut().find(|past| (past.rank, past.epoch) == (rank, epoch));
        if let Some(takeover) = takeover.filter(|takeover| takeover.phase_micros.is_empty()) {
            takeover.phase_micros = beacon.status.iter().flat_map(|s| s.phase_micros.clone()).collect();
        }
        if let (Service::Draining { heir }, true) = (self.slot(rank).service, drained) {
            mark!("monitor: a drained rank retired");
            *self.slot_mut(rank) = RankSlot { epoch, holder: None, service: Service::Retired { heir } };
            *self.note_mut(rank) = RankDetails::default();
        }
    }

    fn learn_racks(&mut self) {
        let racks = self.survey.last_words().filter_map(|it| Some((it.server.clone(), it.rack.clone()?)));
        self.record.racks.extend(racks);
    }

    fn forget_racks(&mut self) {
        let Record { racks, follows, map, .. } = &mut self.record;
        racks.retain(|server, _| follows.contains_key(server) || map.held_by(server).is_some());
    }

    /// The ranks that should have a holder.
    fn wanted_ranks(&self) -> Vec<RankId> {
        let wanted =
            |rank: &RankId| !self.slot(*rank).service.is_retired() && self.note(*rank).damage.is_none();
        (0..).take(self.record.notes.len()).filter(wanted).collect()
    }

    /// The holder's beacon, if it lives and knows that it holds the rank.
    fn working_holder(&self, rank: RankId) -> Option<&'a Beacon> {
        let slot = self.slot(rank);
        self.survey
            .living(slot.holder.as_ref()?)
            .filter(|beacon| beacon.standing.duty.holds(rank, slot.epoch))
    }

    /// The servers that could take a rank now.
    fn standbys(&self) -> impl Iterator<Item = &'a Beacon> {
        self.spares().filter(|beacon| is_fit(beacon))
    }

    /// The servers that have no rank, fit or not.
    fn spares(&self) -> impl Iterator<Item = &'a Beacon> {
        self.survey.all_living().filter(|beacon| {
            matches!(beacon.standing.duty, Duty::Standby { .. })
                && self.record.map.held_by(&beacon.server).is_none()
                && self.knows_the_level(beacon)
        })
    }

    /// How long ago the server lost a rank for this cause, for each time that is on record.
    fn deposals(&self, beacon: &Beacon, cause: Cause) -> impl Iterator<Item = Duration> {
        let its = self.record.takeovers.iter().filter(|past| past.from.as_ref() == Some(&beacon.server.name));
        its.filter(move |past| past.cause == cause)
            .map(|past| Duration::from_secs(past.at.seconds.abs_diff(self.wall.seconds)))
    }

    fn nearness_to_holder(&self, rank: RankId, server: &ServerId) -> Nearness {
        let holder = self.slot(rank).holder.as_ref();
        holder.map_or(Nearness::OtherHost, |holder| self.record.nearness(holder, server))
    }

    fn slot(&self, rank: RankId) -> &RankSlot {
        &self.record.map.ranks[usize::from(rank)]
    }

    fn note(&self, rank: RankId) -> &RankDetails {
        &self.record.notes[usize::from(rank)]
    }

    fn map_mut(&mut self) -> &mut RankMap {
        Arc::make_mut(&mut self.record.map)
    }

    fn slot_mut(&mut self, rank: RankId) -> &mut RankSlot {
        &mut self.map_mut().ranks[usize::from(rank)]
    }

    fn note_mut(&mut self, rank: RankId) -> &mut RankDetails {
        &mut self.record.notes[usize::from(rank)]
    }
}

fn is_fit(beacon: &Beacon) -> bool {
    let standing = &beacon.standing;
    !standing.stopping && standing.hears_monitors && standing.store <= Reach::Recovering
}

fn has_the_store(standby: &Beacon) -> bool {
    standby.standing.store == Reach::Steady && !standby.standing.is_stranded()
}

fn is_warm(beacon: &Beacon, rank: RankId) -> bool {
    beacon.standing.duty == Duty::Standby { following: Some(rank), warm: true }
}
