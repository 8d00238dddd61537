//! What the records that are not yet durable have changed.

use rankfs_database::Seq;
use rankfs_proto::{Ino, Topic, probe::Breach};
use rustc_hash::FxHashMap;

use crate::rows::SessionNo;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Grant {
    Read(SessionNo, Ino),
    Write(Ino),
    Prefix(SessionNo, Ino),
    /// A prepared transaction has let go of it. A successor might lock it again, and keep a replay waiting.
    Unlocked(Topic),
}

#[derive(Default)]
pub struct Undurable {
    topics: FxHashMap<Topic, Hidden>,
    grants: FxHashMap<Grant, Seq>,
    /// The last record that could bear on any topic.
    everything: Seq,
}

#[derive(Default)]
struct Hidden {
    /// The last record to write the topic.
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
    pub fn hide(&mut self, topic: Topic, seq: Seq, early_for: Option<SessionNo>) {
        let hidden = self.topics.entry(topic).or_default();
        *hidden = Hidden { seq, author: early_for.map(|author| (author, hidden.until(early_for))) };
    }

    pub fn hide_everything(&mut self, seq: Seq) {
        self.everything = seq;
    }

    /// The record that must be durable before `reader` learns anything of this topic.
    pub fn hidden_until(&self, topic: Topic, reader: Option<SessionNo>) -> Seq {
        self.topics
            .get(&topic)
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
        let batch = self.topics.len();
        self.topics.retain(|_, hidden| hidden.seq > durable);
        // `retain` visits the whole table, so one burst must not leave it large.
        self.topics.shrink_to(4 * batch + 1024);
        let batch = self.grants.len();
        self.grants.retain(|_, seq| *seq > durable);
        self.grants.shrink_to(4 * batch + 1024);
    }
}
