//! A job that needs nothing but one healthy rank. Whatever happens to the others, it must not wait.

use std::time::Duration;

use rankfs_proto::{Handle, Instant, Kind, Name, RankId, ops::Change};

use crate::{
    check::history::{CallId, ClientId},
    cluster::{Cluster, change, make},
    dice::{millis, seconds},
    promise,
};

/// For a safe reply. It allows for a store that is slow and loses answers, but not for a takeover.
const PATIENCE: Duration = seconds(2);
const EVERY: Duration = millis(400);

pub struct Bystander {
    pub client: ClientId,
    dir: Handle,
    last: Option<CallId>,
    exists: bool,
    pub next_time: Instant,
}

impl Bystander {
    pub fn set_up(cluster: &mut Cluster, rank: RankId) -> Bystander {
        let client = cluster.add_client(100);
        let dir = cluster.by(client).mkdir_on(Handle::ROOT, "bystander", rank);
        Bystander { client, dir, last: None, exists: false, next_time: cluster.now() }
    }

    pub fn poll(&mut self, cluster: &mut Cluster) {
        if cluster.now() < self.next_time {
            return;
        }
        self.next_time = cluster.now() + EVERY;
        if let Some(record) =
            self.last.map(|id| &cluster.history.records[id]).filter(|record| !record.is_finished())
        {
            let waited = cluster.now() - record.began.time;
            return promise!(
                waited < PATIENCE,
                "a healthy rank has stopped serving\n{}",
                cluster.situation()
            );
        }
        let (dir, name) = (self.dir, Name::new("job"));
        let next = if self.exists { Change::unlink(dir, name) } else { make(dir, &*name, Kind::File) };
        (self.last, self.exists) = (Some(cluster.submit(self.client, change(next))), !self.exists);
    }
}
