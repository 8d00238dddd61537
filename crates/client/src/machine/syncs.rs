//! Waiting for early replies to be safe.
//!
//! A sync of an inode covers three kinds of early reply: those that touched the inode, at whatever rank it was then;
//! those of its caller's job, at any rank, since programs such as git count on a sync to save the names that they
//! made before it; and all those of the inode's own rank, which cost no further wait. So it never waits for a rank
//! that neither the inode nor the job has used.

use std::collections::BTreeSet;

use rankfs_proto::{
    Caller, Errno, Handle, Ino, RankId,
    access::{Job, Lineage},
    ops::{Change, Write, WriteKind},
    probe::Breach,
    session::ToRank,
};

use super::{
    ClientMachine, Holdup, Ticket, Value,
    losses::Target,
    window::{Early, Order},
};
use crate::{Error, Result};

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
    /// It is kept here, since another sync may be heard before this one ends.
    lost: Option<Error>,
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
        let lost = self.losses.for_sync(caller, target, self.env.now);
        let (caller, beside) = (caller.clone(), Vec::new());
        let mut sync = Sync { ticket, caller, beside, target, serial, awaited: Vec::new(), lost };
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
                self.env.finish(sync.ticket, verdict(stopped.clone().or(sync.lost.clone())));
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

    /// Puts on record that writes were acknowledged, and will never be committed.
    pub fn note_lost_writes(&mut self, file: Ino, writer: &Caller, errno: Errno) {
        if !Breach::ForgottenWrites.planted() {
            self.losses.note_writes(file, writer, errno);
        }
        if self.held.contains_key(&file) {
            self.losses.note_open(file, errno.into());
        }
    }

    /// Says that the job's writes were lost, and that the only error for it went to a call which reports none.
    /// That counts as a lost change.
    pub fn note_unheard_writes(&mut self, job: Job, errno: Errno) {
        self.losses.note_unheard_writes(job, errno);
    }

    /// Says that the error of such a sync has reached its caller. Until then the losses that it reports stay on record,
    /// so a caller that is killed takes none with it.
    pub fn hear(&mut self, caller: &Caller, of: Option<Handle>) {
        self.losses.hear(caller, self.target(of), self.env.now);
    }

    /// Refuses a write that may build on a loss.
    pub fn check_write(&mut self, caller: &Caller, file: Ino) -> Result<()> {
        self.losses.check_write(caller, file, self.env.now)
    }

    /// The same, once it is known that the write would replace bytes.
    pub fn check_overwrite(&mut self, caller: &Caller, file: Ino) -> Result<()> {
        self.losses.check_overwrite(caller, file, self.env.now)
    }

    /// A loss of the job's since the [count](Self::loss_count) was this, of which no sync has told it.
    pub fn loss_of_job_since(&self, job: Job, count: u64) -> Option<Error> {
        self.losses.of_job_since(job, count)
    }

    /// A descriptor keeps this from when it is opened, or last hears of a loss, to ask [`loss_since`](Self::loss_since).
    pub fn loss_count(&self) -> u64 {
        self.losses.count()
    }

    /// A later loss of an inode that has been held all along, whoever else has heard of it.
    pub fn loss_since(&self, ino: Ino, count: u64) -> Option<Error> {
        self.losses.since(ino, count)
    }

    /// Forgets what only ended jobs had yet to hear, since their numbers will be used again.
    pub fn forget_jobs(&mut self, has_ended: impl Fn(Job) -> bool) {
        let mut ended: BTreeSet<_> = self.losses.jobs().collect();
        ended.retain(|&job| has_ended(job));
        if !ended.is_empty() {
            self.losses.forget_jobs(|job| ended.contains(&job));
        }
    }
}

pub(super) fn verdict(lost: Option<Error>) -> Result<Value> {
    lost.map_or(Ok(Value::Done), Err)
}
