//! Waiting for early replies to be safe.
//!
//! A sync of an inode covers three kinds of early reply: those that touched the inode, at whatever rank it was then;
//! all those of the inode's own rank, which cost no further wait; and all of the client's other [steps](super::sequences), at
//! any rank, since programs such as git count on a sync to save the names that were made before it. For the last kind a
//! [deposit](super::deposits) is enough, so a sync does not wait long for a dead rank that its inode was never on.

use std::collections::BTreeSet;

use rankfs_proto::{Caller, Handle, Ino, RankId, probe::Breach, session::ToRank};

use super::{
    ClientMachine, Ticket, Value,
    window::{Early, Order},
};
use crate::{Error, Result};

/// What a sync is of: one inode, with its present rank, or everything.
type Target = Option<(Ino, RankId)>;

pub(super) struct Sync {
    ticket: Ticket,
    /// See [`Caller::is_ordered`].
    is_ordered: bool,
    target: Target,
    /// It covers no early reply with a higher serial.
    serial: u64,
    awaited: Vec<Awaited>,
}

/// The last early reply of one kind that a sync covers at a rank. Those before it become safe, and are deposited, no later.
#[derive(Clone, Copy)]
struct Awaited {
    rank: RankId,
    serial: u64,
    need: Need,
}

#[derive(Clone, Copy, PartialEq)]
enum Need {
    Safe,
    SafeOrDeposited,
}

impl Sync {
    /// None if it does not cover this early reply.
    fn need(&self, rank: RankId, order: &Order, early: &Early) -> Option<Need> {
        match self.target {
            _ if early.serial >= self.serial => None,
            Some((_, home)) if home == rank => Some(Need::Safe),
            Some(_) if Breach::OneRankSync.planted() => None,
            Some((ino, _)) if order.touched(Some(early.outcome.clone())).all(|touched| touched != ino) => {
                self.is_ordered.then_some(Need::SafeOrDeposited)
            }
            _ => Some(Need::Safe),
        }
    }
}

impl ClientMachine {
    pub(super) fn start_sync(&mut self, ticket: Ticket, caller: &Caller, of: Option<Handle>) {
        self.env.sync_habit.note_sync();
        let (target, serial) = (self.target(of), self.env.next_serial());
        let mut sync = Sync { ticket, is_ordered: caller.is_ordered(), target, serial, awaited: Vec::new() };
        sync.awaited = self.awaited_by(&sync);
        sync.awaited.iter().for_each(|awaited| self.flush(awaited.rank));
        self.syncs.push(sync);
    }

    fn awaited_by(&self, sync: &Sync) -> Vec<Awaited> {
        let mut awaited = Vec::new();
        for (&rank, session) in &self.sessions {
            for need in [Need::Safe, Need::SafeOrDeposited] {
                let mut early = session.window.early();
                let last = early.rfind(|(_, sent, early)| sync.need(rank, &sent.order, early) == Some(need));
                awaited.extend(last.map(|(_, _, early)| Awaited { rank, serial: early.serial, need }));
            }
        }
        awaited
    }

    fn target(&self, of: Option<Handle>) -> Target {
        of.map(|node| {
            (node.ino, if Breach::OneRankSync.planted() { node.rank } else { self.routes.rank_of(node) })
        })
    }

    /// Tells a rank that somebody waits for its early replies to be safe. A poll must follow.
    pub fn flush(&mut self, rank: RankId) {
        if let Some(session) = self.sessions.get_mut(&rank)
            && session.window.take_unflushed()
        {
            session.link.send(ToRank::Flush, &mut self.env);
        }
    }

    pub(super) fn finish_syncs(&mut self) {
        let stopped = self.check_nothing_lost().err();
        let mut wanted_deposits = BTreeSet::new();
        self.syncs.retain_mut(|sync| {
            sync.awaited.retain(|&Awaited { rank, serial, need }| {
                let mut early =
                    self.sessions.get(&rank).into_iter().flat_map(|session| session.window.early());
                let oldest = early.find(|(_, _, early)| need == Need::Safe || !early.is_deposited);
                oldest.is_some_and(|(_, _, oldest)| oldest.serial <= serial) && !Breach::EagerSync.planted()
            });
            let of_its_job = sync.awaited.iter().filter(|awaited| awaited.need == Need::SafeOrDeposited);
            wanted_deposits.extend(of_its_job.filter_map(|awaited| Some((awaited.rank, sync.target?.1))));
            if sync.awaited.is_empty() {
                self.env.finish(sync.ticket, verdict(stopped.clone()));
            }
            !sync.awaited.is_empty()
        });
        wanted_deposits.into_iter().for_each(|(late, home)| self.deposit_if_late(late, home));
    }

    /// Says whether the call was a sync that waited.
    pub(super) fn abandon_sync(&mut self, ticket: Ticket) -> bool {
        self.syncs.extract_if(.., |sync| sync.ticket == ticket).count() > 0
    }
}

pub(super) fn verdict(lost: Option<Error>) -> Result<Value> {
    lost.map_or(Ok(Value::Done), Err)
}
