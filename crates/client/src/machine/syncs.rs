//! Waiting for early replies to be safe.
//!
//! A sync of an inode covers three kinds of early reply: those that touched the inode, at whatever rank it was then;
//! those of its caller's job, at any rank, since programs such as git count on a sync to save the names that they
//! made before it; and all those of the inode's own rank, which cost no further wait. So it never waits for a rank
//! that neither the inode nor the job has used.

use std::collections::BTreeSet;

use rankfs_proto::{
    Caller, Handle, Ino, RankId,
    access::{Job, Lineage},
    ops::{Change, Write, WriteKind},
    probe::Breach,
    session::ToRank,
};

use super::{
    ClientMachine, Holdup, Ticket, Value,
    window::{Early, Order},
};
use crate::{Error, Result};

/// What a sync is of: one inode, with its present rank, or everything.
type Target = Option<(Ino, RankId)>;

pub(super) struct Sync {
    ticket: Ticket,
    caller: Caller,
    /// The processes of its job whose changes it need not cover.
    beside: Vec<Lineage>,
    target: Target,
    /// It covers no early reply with a higher serial.
    serial: u64,
    /// By rank, the serial of the last early reply that it covers. A rank makes them safe in their order.
    awaited: Vec<(RankId, u64)>,
}

impl Sync {
    fn covers(&self, rank: RankId, order: &Order, early: Early) -> bool {
        let is_its_own = |ino| {
            let is_of_its_job =
                order.jobs().any(|job| Some(job) == self.caller.job()) && !order.is_by_any(&self.beside);
            !Breach::OneRankSync.planted()
                && (is_of_its_job || order.touched(Some(early.outcome)).any(|touched| touched == ino))
        };
        early.serial < self.serial && self.target.is_none_or(|(ino, home)| home == rank || is_its_own(ino))
    }
}

impl ClientMachine {
    pub(super) fn start_sync(&mut self, ticket: Ticket, caller: &Caller, of: Option<Handle>) {
        let (target, serial) = (self.target(of), self.env.next_serial());
        let (caller, beside) = (caller.clone(), Vec::new());
        let mut sync = Sync { ticket, caller, beside, target, serial, awaited: Vec::new() };
        sync.awaited = self.awaited_by(&sync);
        sync.awaited.iter().for_each(|&(rank, _)| self.flush(rank));
        self.syncs.push(sync);
    }

    fn awaited_by(&self, sync: &Sync) -> Vec<(RankId, u64)> {
        let last_of_each = self.sessions.iter().filter_map(|(&rank, session)| {
            let last = session
                .window
                .early()
                .rfind(|(_, sent, early)| sync.covers(rank, &sent.order, early.clone()));
            last.map(|(_, _, early)| (rank, early.serial))
        });
        last_of_each.collect()
    }

    pub(super) fn holdups_of_syncs(&self) -> impl Iterator<Item = Holdup> {
        self.syncs.iter().flat_map(move |sync| {
            // At the inode's own rank it covers everybody's.
            let is_other = |rank| sync.target.is_some_and(|(_, home)| home != rank);
            let others = self.sessions.iter().filter(move |(rank, _)| is_other(**rank));
            others.flat_map(move |(&rank, session)| {
                let early = session.window.early();
                let covered = early.filter(move |(_, sent, early)| {
                    sync.covers(rank, &sent.order, early.clone()) && !sent.order.is_by_any(&sync.beside)
                });
                covered.filter_map(|(_, sent, _)| Holdup::of(sync.ticket, &sync.caller, &sent.order))
            })
        })
    }

    pub(super) fn narrow_sync(&mut self, ticket: Ticket, beside: Lineage) {
        if let Some(place) = self.syncs.iter().position(|sync| sync.ticket == ticket) {
            self.syncs[place].beside.push(beside);
            self.syncs[place].awaited = self.awaited_by(&self.syncs[place]);
        }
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
        self.syncs.retain(|sync| {
            let is_unsafe = |&(rank, last): &(RankId, u64)| {
                let oldest = self.sessions.get(&rank).and_then(|session| session.window.early().next());
                oldest.is_some_and(|(_, _, oldest)| oldest.serial <= last)
            };
            let waits = !Breach::EagerSync.planted() && sync.awaited.iter().any(is_unsafe);
            if !waits {
                self.env.finish(sync.ticket, verdict(stopped.clone()));
            }
            waits
        });
    }

    /// Says whether the call was a sync that waited.
    pub(super) fn abandon_sync(&mut self, ticket: Ticket) -> bool {
        self.syncs.extract_if(.., |sync| sync.ticket == ticket).count() > 0
    }

    /// Says that the commit of this file which is about to be asked for has writes of all these jobs.
    pub fn note_writers(&mut self, file: Ino, jobs: BTreeSet<Job>) {
        self.writers.insert(file, jobs);
    }

    pub(super) fn take_other_writers(&mut self, caller: &Caller, change: &Change) -> Vec<Job> {
        let Change::Write { file, write: Write { kind: WriteKind::Place | WriteKind::Append, .. } } = change
        else {
            return Vec::new();
        };
        let jobs = self.writers.remove(&file.ino).unwrap_or_default();
        jobs.into_iter().filter(|&job| Some(job) != caller.job()).collect()
    }
}

pub(super) fn verdict(lost: Option<Error>) -> Result<Value> {
    lost.map_or(Ok(Value::Done), Err)
}
