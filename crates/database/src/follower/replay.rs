//! The state that a checkpoint and the journal after it add up to.
//!
//! Only edits have to be applied in order. The ledger travels to a job for that, so that the follower's
//! thread does no work for each record.

use std::sync::Arc;

use rankfs_proto::{Epoch, Instant, machine::Job};

use super::Finished;
use crate::{
    Ledger, Tuning,
    failure::Fallible,
    journal::{Chain, stretch::Stretch},
    ledger::StoredLedger,
    manifest::Checkpoint,
    memory::{Frozen, Recent},
    objects::Objects,
    work::Jobs,
};

/// Reading pauses while the edits of this many stretches wait for the ledger.
const MAX_WAITING_STRETCHES: usize = 8;

pub struct Replay<L: Ledger> {
    pub chain: Chain<L::Edit>,
    stored: StoredLedger,
    ledger: Whereabouts<L>,
    edits: Vec<Vec<L::Edit>>,
}

enum Whereabouts<L> {
    InStore,
    InJob,
    Here(L),
}

impl<L: Ledger> Replay<L> {
    pub fn new(checkpoint: Checkpoint) -> Self {
        let chain = Chain::new(checkpoint.position);
        Replay { chain, stored: checkpoint.ledger, ledger: Whereabouts::InStore, edits: Vec::new() }
    }

    pub fn poll(
        &mut self,
        now: Instant,
        seal: Option<Epoch>,
        objects: &Objects,
        tuning: &Tuning,
        jobs: &mut Jobs<L>,
    ) {
        let is_pressing = seal.is_some();
        match std::mem::replace(&mut self.ledger, Whereabouts::InJob) {
            Whereabouts::InStore => {
                let (stored, objects) = (self.stored, objects.clone());
                let read = Job::heavy(async move { stored.read(&objects).await });
                jobs.run(Job { is_pressing, ..read }, Finished::Ledger);
            }
            Whereabouts::Here(mut ledger) if !self.edits.is_empty() => {
                let edits = std::mem::take(&mut self.edits);
                let apply = async move {
                    edits.into_iter().flatten().for_each(|edit| ledger.apply(edit));
                    Ok(ledger)
                };
                jobs.run(Job { is_pressing, ..Job::heavy(apply) }, Finished::Ledger);
            }
            unchanged => self.ledger = unchanged,
        }
        while self.edits.len() < MAX_WAITING_STRETCHES
            && let Some((ticket, job)) = self.chain.next_read::<L>(now, seal, objects, tuning)
        {
            jobs.run(Job { is_pressing, ..job }, move |result| Finished::Stretch(ticket, result));
        }
    }

    /// Only the first reading of the ledger can fail.
    pub fn ledger_returned(&mut self, result: Fallible<L>) -> Fallible<()> {
        self.ledger = Whereabouts::InStore;
        result.map(|ledger| self.ledger = Whereabouts::Here(ledger))
    }

    /// Takes the stretch that the chain has just stepped over.
    pub fn apply(&mut self, stretch: Stretch<L::Edit>, recent: &mut Recent) {
        if let Some(run) = stretch.rows {
            recent.push(Frozen::Run(Arc::new(run)), self.chain.at.seq);
        }
        if !stretch.edits.is_empty() {
            self.edits.push(stretch.edits);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.chain.end.is_some() && self.is_applied()
    }

    pub fn is_applied(&self) -> bool {
        self.edits.is_empty() && matches!(self.ledger, Whereabouts::Here(_))
    }

    pub fn into_parts(self) -> Option<(Chain<L::Edit>, L)> {
        let Whereabouts::Here(ledger) = self.ledger else { return None };
        Some((self.chain, ledger))
    }
}
