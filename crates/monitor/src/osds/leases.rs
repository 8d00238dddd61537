//! Gives the pools Ceph's long read lease back while the short one stops them.
//!
//! A lease counts from when the primary asks for it. If its replicas take longer than that to answer, the group stays
//! `laggy` and serves nothing, and nobody is marked down. Each monitor looks after this by itself, since either lease
//! is safe.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::Instant;
use rankfs_store::{
    StoreError,
    osds::{Lease, OsdMap, PlacementGroup},
};

use super::calls::{Call, Repeated};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Longer than Ceph's manager still shows a group as laggy after a pause of one of its OSDs.
const LENGTHEN_AFTER: Duration = Duration::from_secs(8);
/// Under the long lease nothing shows whether the link is still slow, so the short one is tried again.
const SHORTEN_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Leases {
    /// Each of our groups that is laggy although all its OSDs answer, and since when.
    starved: BTreeMap<String, Instant>,
    long_since: Option<Instant>,
    reads: Repeated,
    orders: Repeated,
}

impl Leases {
    pub fn poll(&mut self, now: Instant, map: &OsdMap) -> Vec<Call> {
        let with = |lease| map.pools.values().find(|pool| pool.is_ours && pool.lease == Some(lease));
        self.long_since = with(Lease::Long).map(|_| self.long_since.unwrap_or(now));
        let wants_long = self.starved.values().any(|&since| now - since >= LENGTHEN_AFTER);
        if wants_long {
            self.long_since = Some(now);
        }
        let order = match self.long_since {
            Some(_) if wants_long => with(Lease::Short).zip(Some(Lease::Long)),
            Some(since) if now - since >= SHORTEN_AFTER => with(Lease::Long).zip(Some(Lease::Short)),
            _ => None,
        };
        let order = order.filter(|_| self.orders.start(now, LOOK_EVERY));
        let order = order.inspect(|(pool, lease)| tracing::warn!(pool.name, ?lease, "changing a read lease"));
        let order = order.map(|(pool, lease)| Call::SetLease(pool.name.clone(), lease));
        order.into_iter().chain(self.reads.start(now, LOOK_EVERY).then_some(Call::LaggyGroups)).collect()
    }

    /// A group that waits for a silent OSD is not starved: a longer lease would only make that wait longer.
    pub fn finish_read(
        &mut self,
        now: Instant,
        laggy: Result<BTreeMap<String, PlacementGroup>, StoreError>,
        is_starved: impl Fn(&PlacementGroup) -> bool,
    ) {
        self.reads.finish();
        let starved = laggy.unwrap_or_default().into_iter().filter(|(_, group)| is_starved(group));
        let with_start = |(id, _)| {
            let since = self.starved.get(&id).copied().unwrap_or(now);
            (id, since)
        };
        self.starved = starved.map(with_start).collect();
    }

    pub fn finish_order(&mut self, result: Result<(), StoreError>) {
        self.orders.finish();
        if let Err(error) = result {
            tracing::warn!("cannot change a pool's read lease: {error}");
        }
    }
}
