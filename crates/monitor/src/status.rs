//! The cluster as this monitor sees it, for `rankfs status` and the web page.

use rankfs_proto::{
    Instant, RankId,
    control::{Beacon, ClusterStatus, Duty, MonitorInfo, RankInfo, StandbyInfo},
};

use crate::{Monitor, quorum::View, record::Record, survey::Survey};

impl Monitor {
    pub fn status(&self, now: Instant) -> ClusterStatus {
        let view = self.view(now);
        let monitors = (0..self.config.monitors.len()).map(|index| self.monitor_info(now, index, &view));
        // A client that waits tells every monitor that it reaches, so their counts overlap.
        let waiting = self.quorum.views(now, &view).filter_map(|view| view.waiting.clone());
        let waiting = waiting.max_by_key(|waits| (waits.clients, waits.longest.seconds));
        // A client may have told several monitors.
        let mut stopped: Vec<_> =
            self.quorum.views(now, &view).flat_map(|view| view.stopped.clone()).collect();
        stopped.sort_by(|one, other| one.client.cmp(&other.client));
        stopped.dedup_by(|one, other| one.client == other.client);
        let status =
            ClusterStatus { monitors: monitors.collect(), waiting, stopped, ..ClusterStatus::default() };
        let Some(record) = self.map_store.record() else { return status };
        let survey = Survey::new(self.quorum.views(now, &view), self.quorum.majority());
        let idle = survey.all_living().filter(|beacon| record.map.held_by(&beacon.server).is_none());
        ClusterStatus {
            map_version: record.map.version,
            ranks: (0..).take(record.notes.len()).map(|rank| rank_info(rank, record, &survey)).collect(),
            standbys: idle.filter_map(|beacon| standby_info(beacon, &survey)).collect(),
            takeovers: record.takeovers.iter().cloned().collect(),
            revoked: record.map.revoked.iter().cloned().collect(),
            balancer: record.map.balancer,
            ..status
        }
    }

    fn short_list(&self) -> Option<String> {
        let record = self.map_store.record().filter(|record| self.is_stray(record))?;
        Some(format!(
            "its configuration lists {} of the cluster's {} monitors, so it moves no rank. If the others have gone for \
             good, give it any order, such as `rankfs rank fail 0`",
            self.config.monitors.len(),
            record.monitors
        ))
    }

    fn monitor_info(&self, now: Instant, index: usize, own: &View) -> MonitorInfo {
        let view = if index == self.config.index { Some(own) } else { self.quorum.view_of(now, index) };
        MonitorInfo {
            name: ('a'..='z').nth(index).map_or_else(|| index.to_string(), String::from),
            leader: self.quorum.leader(now) == Some(index),
            pid: view.map(|view| view.pid),
            address: self.config.monitors[index].clone(),
            subscribers: view.map_or(0, |view| view.subscribers),
            trouble: view.and_then(|view| view.trouble.clone().or_else(|| self.short_list())),
        }
    }
}

fn rank_info(rank: RankId, record: &Record, survey: &Survey) -> RankInfo {
    let (slot, note) = (&record.map.ranks[usize::from(rank)], &record.notes[usize::from(rank)]);
    let holder = slot.holder.as_ref();
    let living = holder.and_then(|holder| survey.living(holder));
    let working = living.filter(|beacon| beacon.standing.duty.holds(rank, slot.epoch));
    let status = working.and_then(|beacon| beacon.status.clone());
    RankInfo {
        rank,
        epoch: slot.epoch,
        phase: status.as_ref().map(|status| status.phase),
        server: holder.map(|holder| holder.name.clone()),
        pid: holder.and_then(|holder| survey.last_word(holder)).map(|beacon| beacon.pid),
        address: holder.map(|holder| holder.address.clone()),
        service: slot.service,
        status,
        handing_over: note.handover.is_some(),
        trouble: living.and_then(|beacon| trouble(beacon, survey)),
        damage: note.damage.clone(),
    }
}

fn trouble(beacon: &Beacon, survey: &Survey) -> Option<String> {
    beacon.trouble.clone().or_else(|| survey.path_trouble(beacon))
}

fn standby_info(beacon: &Beacon, survey: &Survey) -> Option<StandbyInfo> {
    let Duty::Standby { following, warm } = beacon.standing.duty else { return None };
    (!beacon.standing.stopping).then(|| StandbyInfo {
        server: beacon.server.name.clone(),
        pid: beacon.pid,
        address: beacon.server.address.clone(),
        following,
        warm,
        progress: beacon.progress.clone(),
        store: beacon.standing.store,
        trouble: trouble(beacon, survey),
    })
}
