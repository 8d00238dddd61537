//! What the records that are not yet durable have changed.

use rankfs_database::Seq;
use rankfs_proto::{Ino, Topic, probe::Breach};
use rustc_hash::FxHashMap;

use crate::rows::SessionNo;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Grant {
    Read(SessionNo, Ino),
    Write(Ino),
}

#[derive(Default)]
pub struct Undurable {
    /// The last record to write each topic, and the session that got an early reply for it.
    topics: FxHashMap<Topic, (Seq, Option<SessionNo>)>,
    grants: FxHashMap<Grant, Seq>,
}

impl Undurable {
    pub fn hide(&mut self, topic: Topic, seq: Seq, early_for: Option<SessionNo>) {
        self.topics.insert(topic, (seq, early_for));
    }

    /// The record that must be durable before `reader` learns anything of this topic.
    pub fn hidden_until(&self, topic: Topic, reader: Option<SessionNo>) -> Seq {
        match self.topics.get(&topic) {
            Some(&(seq, author)) if (author.is_none() || author != reader) && !Breach::NoHiding.planted() => {
                seq
            }
            _ => 0,
        }
    }

    pub fn granted(&mut self, grant: Grant, seq: Seq) {
        self.grants.insert(grant, seq);
    }

    pub fn includes(&self, grant: Grant) -> bool {
        self.grants.contains_key(&grant)
    }

    pub fn advance(&mut self, durable: Seq) {
        let batch = self.topics.len();
        self.topics.retain(|_, (seq, _)| *seq > durable);
        // `retain` visits the whole table, so one burst must not leave it large.
        self.topics.shrink_to(4 * batch + 1024);
        self.grants.retain(|_, seq| *seq > durable);
    }
}
