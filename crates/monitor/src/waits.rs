//! What clients say that they are waiting for. Only they know all of it, so this is what keeps `status` honest.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Instant,
    control::{ClientWait, ClientWaits, Fallback, MAX_STOPPED_NAMED, StoppedClient},
    machine::Conn,
};

/// A client repeats its report every second, or every few if a server has to pass it on.
const FORGET_AFTER: Duration = Duration::from_secs(6);
const MAX_REPORTS: usize = 64 << 10;

/// A report that a server passes on is known by its client's label too.
type Source = (Conn, Option<String>);

#[derive(Default)]
pub struct Waits {
    reports: BTreeMap<Source, (Instant, ClientWait)>,
    fallbacks: BTreeMap<Conn, Fallback>,
}

impl Waits {
    /// None takes the connection's own report back.
    pub fn hear(&mut self, now: Instant, conn: Conn, relayed: bool, wait: Option<ClientWait>) {
        let Some(wait) = wait.map(ClientWait::printable) else {
            self.reports.remove(&(conn, None));
            return;
        };
        let source = (conn, relayed.then(|| wait.client.clone()));
        if self.reports.len() < MAX_REPORTS || self.reports.contains_key(&source) {
            self.reports.insert(source, (now, wait));
        }
    }

    pub fn hear_of_fallback(&mut self, conn: Conn, fallback: Fallback) {
        self.fallbacks.insert(conn, fallback.printable());
    }

    pub fn fallen_back(&self) -> Vec<Fallback> {
        self.fallbacks.values().take(MAX_STOPPED_NAMED).cloned().collect()
    }

    pub fn forget(&mut self, conn: Conn) {
        self.fallbacks.remove(&conn);
        self.reports.remove(&(conn, None));
    }

    pub fn expire(&mut self, now: Instant) {
        self.reports.retain(|_, (heard, _)| now - *heard < FORGET_AFTER);
    }

    pub fn summary(&self) -> Option<ClientWaits> {
        let waits = self.reports.values().map(|(_, wait)| wait).filter(|wait| !wait.has_stopped);
        let longest = waits.clone().max_by_key(|wait| wait.seconds)?;
        Some(ClientWaits { clients: waits.count() as u64, longest: longest.clone() })
    }

    pub fn stopped(&self) -> Vec<StoppedClient> {
        let mut stops: Vec<_> =
            self.reports.values().map(|(_, wait)| wait).filter(|it| it.has_stopped).collect();
        stops.sort_by_key(|stop| Reverse(stop.seconds));
        let named = stops.into_iter().take(MAX_STOPPED_NAMED).cloned();
        named.map(|it| StoppedClient { client: it.client, seconds: it.seconds, lost: it.cause }).collect()
    }
}
