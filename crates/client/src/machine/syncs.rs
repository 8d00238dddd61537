//! Waiting for early replies to be safe.
//!
//! A sync of an inode covers three kinds of early reply: those that touched the inode, at whatever rank it was then;
//! those of its caller's job, at any rank, since programs such as git count on a sync to save the names that they
//! made before it; and all those of the inode's own rank, which cost no further wait. So it never waits for a rank
//! that neither the inode nor the job has used. For the second kind a [deposit](super::deposits) is enough, so it does
//! not wait long for a dead rank that only the job has used.

use std::collections::BTreeSet;

use rankfs_proto::{
    Caller, Handle, Ino, RankId,
    access::Job,
    ops::{Change, Write, WriteKind},
    probe::Breach,
    session::ToRank,
};

use super::{
    ClientMachine, Ticket, Value,
    window::{Early, Order},
};
use crate::{Error, Result};

/// What a sync is of: one inode, with its present rank, or everything.
type Target = Option<(Ino, RankId)>;

pub(super) struct Sync {
    ticket: Ticket,
    caller: Caller,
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
                self.caller.job().filter(|&job| order.is_step_of(job)).map(|_| Need::SafeOrDeposited)
            }
            _ => Some(Need::Safe),
        }
    }
}

/// Those whose writes are in a commit.
#[derive(Default)]
pub(super) struct Authors {
    pub jobs: BTreeSet<Job>,
    pub is_every_job: bool,
}

impl ClientMachine {
    pub(super) fn start_sync(&mut self, ticket: Ticket, caller: &Caller, of: Option<Handle>) {
        let (target, serial) = (self.target(of), self.env.next_serial());
        let mut sync = Sync { ticket, caller: caller.clone(), target, serial, awaited: Vec::new() };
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

    /// Says that the commit of this file which is about to be asked for has writes of all these jobs, or perhaps of any.
    pub fn note_writers(&mut self, file: Ino, jobs: BTreeSet<Job>, is_every_job: bool) {
        self.writers.insert(file, Authors { jobs, is_every_job });
    }

    pub(super) fn take_other_writers(&mut self, caller: &Caller, change: &Change) -> Authors {
        let Change::Write {
            file,
            write: Write { kind: WriteKind::Place | WriteKind::Append | WriteKind::Rewrite { .. }, .. },
        } = change
        else {
            return Authors::default();
        };
        let mut authors = self.writers.remove(&file.ino).unwrap_or_default();
        authors.jobs.retain(|&job| Some(job) != caller.job());
        authors
    }
}

pub(super) fn verdict(lost: Option<Error>) -> Result<Value> {
    lost.map_or(Ok(Value::Done), Err)
}
