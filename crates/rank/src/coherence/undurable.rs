//! What the records that are not yet durable have changed, and what the early ones among them have read.

use std::hash::Hash;

use rankfs_database::Seq;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Ino, Resource, hash::HashMap, probe::Breach};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Grant {
    Read(SessionNo, Ino),
    Intent(SessionNo, Ino),
    /// A prepared transaction has let go of it. A successor might lock it again, and keep a replay waiting.
    Unlocked(Resource),
}

#[derive(Default)]
pub struct Undurable {
    resources: HashMap<Resource, Uses>,
    grants: HashMap<Grant, Seq>,
    /// The last record that could bear on any resource.
    everything: Seq,
}

#[derive(Default)]
struct Uses {
    written: LastUse,
    read: LastUse,
}

#[derive(Default)]
struct LastUse {
    seq: Seq,
    /// The session that got an early reply for that record, and the last record that was not its own.
    author: Option<(SessionNo, Seq)>,
}

impl LastUse {
    fn set(&mut self, seq: Seq, early_for: Option<SessionNo>) {
        *self = LastUse { seq, author: early_for.map(|author| (author, self.until(early_for))) };
    }

    fn until(&self, reader: Option<SessionNo>) -> Seq {
        self.author.filter(|&(author, _)| Some(author) == reader).map_or(self.seq, |(_, seq)| seq)
    }
}

impl Undurable {
    pub fn hide(&mut self, resource: Resource, seq: Seq, early_for: Option<SessionNo>) {
        self.resources.entry(resource).or_default().written.set(seq, early_for);
    }

    pub fn read_early(&mut self, resource: Resource, seq: Seq, reader: SessionNo) {
        self.resources.entry(resource).or_default().read.set(seq, Some(reader));
    }

    /// The last record of another session's early change that has read the resource.
    pub fn read_until(&self, resource: Resource, writer: SessionNo) -> Seq {
        let uses = self.resources.get(&resource).filter(|_| !Breach::NoReadConflicts.planted());
        uses.map_or(0, |uses| uses.read.until(Some(writer)))
    }

    pub fn hide_everything(&mut self, seq: Seq) {
        self.everything = seq;
    }

    pub fn hides_everything(&self, durable: Seq) -> bool {
        self.everything > durable
    }

    /// The last record that has changed the resource, or zero.
    pub fn written_by(&self, resource: Resource) -> Seq {
        self.resources.get(&resource).map_or(0, |uses| uses.written.seq)
    }

    /// The record that must be durable before `reader` learns anything of this resource.
    pub fn hidden_until(&self, resource: Resource, reader: Option<SessionNo>) -> Seq {
        self.resources
            .get(&resource)
            .filter(|_| !Breach::NoHiding.planted())
            .map_or(0, |uses| uses.written.until(reader))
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
        self.resources.retain(|_, uses| uses.written.seq.max(uses.read.seq) > durable);
        // `retain` visits the whole table, so one burst must not leave it large.
        self.resources.shrink_to(4 * batch + 1024);
        let batch = self.grants.len();
        self.grants.retain(|_, seq| *seq > durable);
        self.grants.shrink_to(4 * batch + 1024);
    }
}
