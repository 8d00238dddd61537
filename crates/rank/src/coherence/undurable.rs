//! What the records that are not yet durable have changed.

use std::hash::Hash;

use rankfs_database::Seq;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Ino, Resource, probe::Breach};
use rustc_hash::FxHashMap;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Grant {
    Read(SessionNo, Ino),
    Write(Ino),
    Prefix(SessionNo, Ino),
    /// A prepared transaction has let go of it. A successor might lock it again, and keep a replay waiting.
    Unlocked(Resource),
}

#[derive(Default)]
pub struct Undurable {
    resources: FxHashMap<Resource, Hidden>,
    grants: FxHashMap<Grant, Seq>,
    /// The last record that could bear on any resource.
    everything: Seq,
}

#[derive(Default)]
struct Hidden {
    /// The last record to write the resource.
    seq: Seq,
    /// The session that got an early reply for that record, and the last one that it may not see.
    author: Option<(SessionNo, Seq)>,
}

impl Hidden {
    fn until(&self, reader: Option<SessionNo>) -> Seq {
        self.author.filter(|&(author, _)| Some(author) == reader).map_or(self.seq, |(_, seq)| seq)
    }
}

impl Undurable {
    pub fn hide(&mut self, resource: Resource, seq: Seq, early_for: Option<SessionNo>) {
        let hidden = self.resources.entry(resource).or_default();
        *hidden = Hidden { seq, author: early_for.map(|author| (author, hidden.until(early_for))) };
    }

    pub fn hide_everything(&mut self, seq: Seq) {
        self.everything = seq;
    }

    /// The record that must be durable before `reader` learns anything of this resource.
    pub fn hidden_until(&self, resource: Resource, reader: Option<SessionNo>) -> Seq {
        self.resources
            .get(&resource)
            .filter(|_| !Breach::NoHiding.planted())
            .map_or(0, |hidden| hidden.until(reader))
            .max(self.everything)
    }

    pub fn granted(&mut self, grant: Grant, seq: Seq) {
        self.grants.insert(grant, seq);
    }

    pub fn includes(&self, grant: Grant) -> bool {
        self.grants.contains_key(&grant)
    }

    pub fn advance(&mut self, durable: Seq) {
        let batch = self.resources.len();
        self.resources.retain(|_, hidden| hidden.seq > durable);
        // `retain` visits the whole table, so one burst must not leave it large.
        self.resources.shrink_to(4 * batch + 1024);
        let batch = self.grants.len();
        self.grants.retain(|_, seq| *seq > durable);
        self.grants.shrink_to(4 * batch + 1024);
    }
}
