//! The cluster as this monitor sees it, for `rankfs status` and the web page.

use rankfs_proto::{
    Instant, RankId,
    control::{
        Apart, BEACON_EVERY, BackupInfo, Beacon, ClusterStatus, Duty, GoodBackup, MonitorInfo, RankInfo,
        StandbyInfo,
    },
};

use crate::{Monitor, SETTLING, quorum::View, record::Record, survey::Survey, watch::Health};

impl Monitor {
    pub fn status(&self, now: Instant) -> ClusterStatus {
        let view = self.view(now);
        let survey = Survey::new(self.quorum.views(now, &view), self.quorum.majority());
        let views: Vec<_> = self.views(now, &view).collect();
        let monitors = (0..views.len()).map(|index| self.monitor_info(now, index, &views, &survey));
        // A client that waits tells every monitor that it reaches, so their counts overlap.
        let waiting = self.quorum.views(now, &view).filter_map(|view| view.waiting.clone());
        let waiting = waiting.max_by_key(|waits| (waits.clients, waits.longest.seconds));
        // A client may have told several monitors.
        let mut stopped: Vec<_> =
            self.quorum.views(now, &view).flat_map(|view| view.stopped.clone()).collect();
        stopped.sort_by(|one, other| one.client.cmp(&other.client));
        stopped.dedup_by(|one, other| one.client == other.client);
        let fallen_back = self.quorum.views(now, &view).flat_map(|view| view.fallen_back.clone());
        let fallen_back = std::collections::BTreeSet::from_iter(fallen_back).into_iter().collect();
        let mut mounts: Vec<_> = self.quorum.views(now, &view).flat_map(|view| view.mounts.clone()).collect();
        mounts.sort();
        mounts.dedup_by(|one, other| one.build == other.build);
        let status = ClusterStatus {
            monitors: monitors.collect(),
            waiting,
            stopped,
            fallen_back,
            mounts,
            osd_watch: self.ceph.is_some().then(|| self.osds.status(&self.quorum.reporters(now, &view))),
            ..ClusterStatus::default()
        };
        let Some(record) = self.map_store.record() else { return status };
        let idle = survey.all_living().filter(|beacon| record.map.held_by(&beacon.server).is_none());
        ClusterStatus {
            map_version: record.map.version,
            level: Some(record.map.level),
            ranks: (0..).take(record.notes.len()).map(|rank| rank_info(rank, record, &survey)).collect(),
            standbys: idle.filter_map(|beacon| standby_info(beacon, &survey)).collect(),
            takeovers: record.takeovers.iter().cloned().collect(),
            revoked: record.map.revoked.iter().cloned().collect(),
            balancer: record.map.balancer,
            backups: record.backups.iter().map(|it| self.backup_info(it)).collect(),
            ..status
        }
    }

    fn backup_info(&self, &GoodBackup { time, has_contents, warn_after }: &GoodBackup) -> BackupInfo {
        // A clock that has been set far back must not silence the warning.
        let age_seconds = self.wall.seconds.abs_diff(time.seconds);
        BackupInfo { has_contents, age_seconds, warn_after_seconds: warn_after.map(|it| it.as_secs()) }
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

    fn monitor_info(
        &self,
        now: Instant,
        index: usize,
        views: &[Option<&View>],
        survey: &Survey,
    ) -> MonitorInfo {
        let view = views[index];
        let settled = view.filter(|view| view.is_settled);
        MonitorInfo {
            name: monitor_name(index),
            rack: view.and_then(|view| view.rack.clone()),
            leader: self.quorum.leader(now) == Some(index),
            pid: view.map(|view| view.pid),
            build: view.map(|view| view.build.clone()),
            level: view.map(|view| view.level),
            address: self.config.monitors[index].clone(),
            subscribers: view.map_or(0, |view| view.subscribers),
            trouble: view.and_then(|view| view.trouble.clone().or_else(|| self.short_list())),
            apart: settled.and_then(|view| self.other_list(view).or_else(|| unheard(view, views, survey))),
        }
    }

    fn other_list(&self, view: &View) -> Option<Apart> {
        let in_map = &self.map()?.monitors;
        let differs = !in_map.is_empty() && *in_map != view.monitors;
        differs.then(|| Apart::OtherList { configured: view.monitors.clone(), in_map: in_map.clone() })
    }
}

pub fn monitor_name(index: usize) -> String {
    ('a'..='z').nth(index).map_or_else(|| index.to_string(), String::from)
}

/// A takeover needs a majority of monitors that hear each other and miss the holder. So a path that is broken while all
/// run, by a firewall or a wrong address, would show only once a monitor had died, and then as no takeover.
fn unheard(view: &View, views: &[Option<&View>], survey: &Survey) -> Option<Apart> {
    let peers = (0..views.len()).filter(|&index| views[index].is_some_and(|peer| peer.is_settled));
    let monitors: Vec<_> = peers.filter(|index| !view.hears.contains(index)).map(monitor_name).collect();
    let is_heard = |beacon: &&Beacon| {
        let sighting = view.sightings.iter().find(|sighting| sighting.server == beacon.server);
        sighting.is_some_and(|sighting| !matches!(sighting.health, Health::Silent | Health::Exited))
    };
    let settled =
        survey.all_living().filter(|beacon| beacon.serial > SETTLING.div_duration_f32(BEACON_EVERY) as u64);
    let servers: Vec<_> =
        settled.filter(|it| !is_heard(it)).map(|beacon| beacon.server.name.clone()).collect();
    (monitors.len() + servers.len() > 0).then_some(Apart::Unheard { monitors, servers })
}

fn rank_info(rank: RankId, record: &Record, survey: &Survey) -> RankInfo {
    let (slot, note) = (&record.map.ranks[usize::from(rank)], &record.notes[usize::from(rank)]);
    let holder = slot.holder.as_ref();
    let living = holder.and_then(|holder| survey.living(holder));
    let working = living.filter(|beacon| beacon.standing.duty.holds(rank, slot.epoch));
    let status = working.and_then(|beacon| beacon.status.clone());
    let last_word = holder.and_then(|holder| survey.last_word(holder));
    RankInfo {
        rank,
        epoch: slot.epoch,
        phase: status.as_ref().map(|status| status.phase),
        server: holder.map(|holder| holder.name.clone()),
        rack: holder.and_then(|holder| record.racks.get(holder).cloned()),
        limps: holder.is_some_and(|holder| survey.limps(holder)),
        pid: last_word.map(|beacon| beacon.pid),
        build: last_word.map(|beacon| beacon.build.clone()),
        level: last_word.map(|beacon| beacon.level),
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
        rack: beacon.rack.clone(),
        limps: survey.limps(&beacon.server),
        pid: beacon.pid,
        build: beacon.build.clone(),
        level: beacon.level,
        address: beacon.server.address.clone(),
        following,
        warm,
        progress: beacon.progress.clone(),
        store: beacon.standing.store,
        trouble: trouble(beacon, survey),
    })
}
