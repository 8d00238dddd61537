//! The state that a checkpoint and the journal after it add up to.
//!
//! Only notes have to be applied in order. The ledger travels to a job for that, so that the follower's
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

/// Reading pauses while the notes of this many stretches wait for the ledger.
const MAX_WAITING_STRETCHES: usize = 8;

pub struct Replay<L: Ledger> {
    pub chain: Chain<L::Note>,
    stored: StoredLedger,
    ledger: Whereabouts<L>,
    notes: Vec<Vec<L::Note>>,
}

enum Whereabouts<L> {
    InStore,
    InJob,
    Here(L),
}

impl<L: Ledger> Replay<L> {
    pub fn new(checkpoint: Checkpoint) -> Self {
        let chain = Chain::new(checkpoint.position);
        Replay { chain, stored: checkpoint.ledger, ledger: Whereabouts::InStore, notes: Vec::new() }
    }

    pub fn poll(
        &mut self,
        now: Instant,
        seal: Option<Epoch>,
        objects: &Objects,
        tuning: &Tuning,
        jobs: &mut Jobs<L>,
    ) {
        match std::mem::replace(&mut self.ledger, Whereabouts::InJob) {
            Whereabouts::InStore => {
                let (stored, objects) = (self.stored, objects.clone());
                jobs.run(Job::heavy(async move { stored.read(&objects).await }), Finished::Ledger);
            }
            Whereabouts::Here(mut ledger) if !self.notes.is_empty() => {
                let notes = std::mem::take(&mut self.notes);
                let apply = async move {
                    notes.into_iter().flatten().for_each(|note| ledger.apply(note));
                    Ok(ledger)
                };
                jobs.run(Job::heavy(apply), Finished::Ledger);
            }
            unchanged => self.ledger = unchanged,
        }
        while self.notes.len() < MAX_WAITING_STRETCHES
            && let Some((ticket, job)) = self.chain.next_read(now, seal, objects, tuning)
        {
            jobs.run(job, move |result| Finished::Stretch(ticket, result));
        }
    }

    /// Only the first reading of the ledger can fail.
    pub fn ledger_returned(&mut self, result: Fallible<L>) -> Fallible<()> {
        self.ledger = Whereabouts::InStore;
        result.map(|ledger| self.ledger = Whereabouts::Here(ledger))
    }

    /// Takes the stretch that the chain has just stepped over.
    pub fn apply(&mut self, stretch: Stretch<L::Note>, recent: &mut Recent) {
        if let Some(run) = stretch.rows {
            recent.push(Frozen::Run(Arc::new(run)), self.chain.at.seq);
        }
        if !stretch.notes.is_empty() {
            self.notes.push(stretch.notes);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.chain.end.is_some() && self.is_applied()
    }

    pub fn is_applied(&self) -> bool {
        self.notes.is_empty() && matches!(self.ledger, Whereabouts::Here(_))
    }

    pub fn into_parts(self) -> Option<(Chain<L::Note>, L)> {
        let Whereabouts::Here(ledger) = self.ledger else { return None };
        Some((self.chain, ledger))
    }
}
