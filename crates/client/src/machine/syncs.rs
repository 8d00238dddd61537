//! Waiting for early replies to be safe, and reporting those that were lost.

use std::collections::BTreeMap;

use rankfs_proto::{RankId, probe::Breach, session::ToRank};

use super::{ClientMachine, Ticket, Value};
use crate::{Lost, Result};

struct Sync {
    ticket: Ticket,
    /// None: every rank.
    rank: Option<RankId>,
    /// It covers the early replies with a lower serial.
    serial: u64,
    lost: Option<Lost>,
}

impl Sync {
    fn covers(&self, rank: RankId, serial: u64) -> bool {
        self.rank.is_none_or(|only| only == rank) && serial < self.serial
    }
}

#[derive(Default)]
pub(super) struct Syncs {
    waiting: Vec<Sync>,
    /// Losses that no sync has reported yet.
    unreported: BTreeMap<RankId, Lost>,
}

impl Syncs {
    pub fn note_loss(&mut self, rank: RankId, serial: u64, lost: Lost) {
        let mut reported = false;
        for sync in self.waiting.iter_mut().filter(|sync| sync.covers(rank, serial)) {
            sync.lost = Some(lost);
            reported = true;
        }
        if !reported {
            self.unreported.insert(rank, lost);
        }
    }

    pub fn take_loss(&mut self, rank: Option<RankId>) -> Option<Lost> {
        match rank {
            Some(rank) => self.unreported.remove(&rank),
            None => std::mem::take(&mut self.unreported).into_values().next(),
        }
    }
}

impl ClientMachine {
    pub(super) fn start_sync(&mut self, ticket: Ticket, rank: Option<RankId>) {
        self.flush(rank);
        let lost = self.syncs.take_loss(rank);
        self.syncs.waiting.push(Sync { ticket, rank, serial: self.env.next_serial(), lost });
    }

    /// Tells one rank, or all, that somebody waits for its early replies to be safe. A poll must follow.
    pub fn flush(&mut self, rank: Option<RankId>) {
        for session in
            self.sessions.values_mut().filter(|session| rank.is_none_or(|rank| rank == session.id.rank))
        {
            if session.window.take_unflushed() {
                session.link.send(ToRank::Flush, &mut self.env);
            }
        }
    }

    pub(super) fn finish_syncs(&mut self) {
        self.syncs.waiting.retain(|sync| {
            let waits = !Breach::EagerSync.planted()
                && self.sessions.iter().any(|(&rank, session)| {
                    session
                        .window
                        .early()
                        .next()
                        .is_some_and(|(_, _, oldest)| sync.covers(rank, oldest.serial))
                });
            if !waits {
                self.env.finish(sync.ticket, verdict(sync.lost));
            }
            waits
        });
    }
}

pub(super) fn verdict(lost: Option<Lost>) -> Result<Value> {
    lost.map_or(Ok(Value::Done), |lost| Err(lost.into()))
}
