//! What the watch asks of Ceph, as values, so that a test can answer in Ceph's place.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{Instant, machine::Job};
use rankfs_store::{
    StoreError,
    osds::{Lease, OsdId, OsdMap, Osds, PlacementGroup, Setup},
};

/// One for each method of [`Osds`].
#[derive(Debug)]
pub enum Call {
    Check,
    Map { known: u64 },
    Groups,
    LaggyGroups,
    SetLease(String, Lease),
    Ping(OsdId),
    MarkDown(Vec<OsdId>),
}

pub enum Answer {
    Check(Result<Setup, StoreError>),
    Map(Result<Option<OsdMap>, StoreError>),
    Groups(Result<BTreeMap<String, PlacementGroup>, StoreError>),
    LaggyGroups(Result<BTreeMap<String, PlacementGroup>, StoreError>),
    SetLease(Result<(), StoreError>),
    Ping(OsdId, Result<(), StoreError>),
    MarkDown(Result<(), StoreError>),
}

impl Call {
    pub fn job(self, ceph: &dyn Osds) -> Job<Answer> {
        match self {
            Call::Check => Job::light(ceph.check()).map(Answer::Check),
            Call::Map { known } => Job::light(ceph.map(known)).map(Answer::Map),
            Call::Groups => Job::light(ceph.groups()).map(Answer::Groups),
            Call::LaggyGroups => Job::light(ceph.laggy_groups()).map(Answer::LaggyGroups),
            Call::SetLease(pool, lease) => Job::light(ceph.set_lease(&pool, lease)).map(Answer::SetLease),
            Call::Ping(osd) => Job::light(ceph.ping(osd)).map(move |result| Answer::Ping(osd, result)),
            Call::MarkDown(osds) => Job::light(ceph.mark_down(&osds)).map(Answer::MarkDown),
        }
    }
}

/// A call that is made again and again, but never while the last is open.
#[derive(Default)]
pub struct Repeated {
    started: Option<Instant>,
    is_open: bool,
}

impl Repeated {
    /// Says whether to make it now.
    pub fn start(&mut self, now: Instant, every: Duration) -> bool {
        let is_due = !self.is_open && self.started.is_none_or(|at| now - at >= every);
        if is_due {
            *self = Repeated { started: Some(now), is_open: true };
        }
        is_due
    }

    /// Returns when it was made.
    pub fn finish(&mut self) -> Instant {
        self.is_open = false;
        self.started.expect("only a call that was made is answered")
    }
}
