//! What the monitors know of the servers, taken together. The leader needs no link of its own to any.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::control::{Beacon, Cause, Path, ServerId};

use crate::{pace::Pace, quorum::View, watch::Health};

#[derive(Default)]
struct Tally<'a> {
    latest: Option<&'a Beacon>,
    alive: usize,
    stranded: usize,
    deaf: bool,
    silent: usize,
    exited: usize,
    paces: Vec<Pace>,
    running_times: Vec<Duration>,
    silences: Vec<Duration>,
}

pub struct Survey<'a> {
    servers: BTreeMap<&'a ServerId, Tally<'a>>,
    majority: usize,
}

impl<'a> Survey<'a> {
    pub fn new(views: impl Iterator<Item = &'a View>, majority: usize) -> Survey<'a> {
        let mut servers = BTreeMap::<_, Tally>::new();
        for sighting in views.flat_map(|view| &view.sightings) {
            let tally = servers.entry(&sighting.server).or_default();
            let beacons = tally.latest.into_iter().chain(sighting.beacon.as_deref());
            tally.latest = beacons.max_by_key(|beacon| beacon.serial);
            tally.paces.push(sighting.pace);
            tally.running_times.push(sighting.running_time);
            tally.silences.push(sighting.silence);
            match sighting.health {
                Health::Alive => tally.alive += 1,
                Health::Stranded => tally.stranded += 1,
                Health::Deaf => (tally.alive, tally.deaf) = (tally.alive + 1, true),
                Health::Doubtful => {}
                Health::Silent => tally.silent += 1,
                Health::Exited => tally.exited += 1,
            }
        }
        Survey { servers, majority }
    }

    /// How the server died, if a majority of all the monitors say that it did.
    pub fn death(&self, server: &ServerId) -> Option<Cause> {
        let tally = self.servers.get(server).filter(|tally| tally.silent + tally.exited >= self.majority)?;
        Some(if tally.exited > 0 { Cause::Exited } else { Cause::Silent })
    }

    /// The worst that a majority of the monitors have seen. One that limps itself finds everybody late.
    pub fn pace(&self, server: &ServerId) -> Pace {
        let paces = self.servers.get(server).map_or(&[][..], |tally| &tally.paces);
        let is_agreed = |pace: &Pace| paces.iter().filter(|seen| *seen >= pace).count() >= self.majority;
        paces.iter().copied().filter(is_agreed).max().unwrap_or(Pace::Punctual)
    }

    /// For how much of the last seconds it has run at most, as a majority of the monitors have seen.
    pub fn running_time(&self, server: &ServerId) -> Option<Duration> {
        let mut times = self.servers.get(server)?.running_times.clone();
        times.sort_unstable();
        times.get(self.majority - 1).copied()
    }

    pub fn limps(&self, server: &ServerId) -> bool {
        self.pace(server) >= Pace::Limping
    }

    /// For how long no monitor has heard it.
    pub fn silence(&self, server: &ServerId) -> Duration {
        let shortest = self.servers.get(server).and_then(|tally| tally.silences.iter().min());
        shortest.copied().unwrap_or(Duration::MAX)
    }

    pub fn is_stranded(&self, server: &ServerId) -> bool {
        self.servers.get(server).is_some_and(|tally| tally.stranded >= self.majority)
    }

    /// Whether the server cannot reach an object that another can.
    pub fn is_cut_off(&self, beacon: &Beacon) -> bool {
        let others_reach = |object| self.all_living().any(|other| other.standing.reaches.contains(object));
        beacon.standing.cannot_reach.as_ref().is_some_and(others_reach)
    }

    /// In words, if some server's calls on this one go unanswered.
    pub fn path_trouble(&self, callee: &Beacon) -> Option<String> {
        let address = &callee.server.address;
        let caller = self.all_living().find(|caller| caller.paths.to(address) == Path::Lost)?;
        Some(format!("server {} cannot connect to it at {address}", caller.server.name))
    }

    pub fn is_deaf(&self, server: &ServerId) -> bool {
        self.servers.get(server).is_some_and(|tally| tally.deaf)
    }

    /// The server's latest beacon, however old.
    pub fn last_word(&self, server: &ServerId) -> Option<&'a Beacon> {
        self.servers.get(server)?.latest
    }

    /// The server's latest beacon, if some monitor still hears it and no majority has given it up.
    pub fn living(&self, server: &ServerId) -> Option<&'a Beacon> {
        self.servers
            .get(server)
            .filter(|tally| tally.alive + tally.stranded > 0 && self.death(server).is_none())?
            .latest
    }

    pub fn last_words(&self) -> impl Iterator<Item = &'a Beacon> {
        self.servers.values().filter_map(|tally| tally.latest)
    }

    pub fn all_living(&self) -> impl Iterator<Item = &'a Beacon> {
        self.servers.keys().filter_map(|server| self.living(server))
    }
}
