//! Leases on logs. A client that has one buffers its appends to that file, as it does other writes.
//!
//! Another client's opening for writing, or change of the contents, first *recalls* the lease, and waits until those lines are
//! committed. So while the holder is in touch, the file ends up just as if each append had been committed before it returned.
//!
//! A recall that is not answered *lapses*. That only lets the other writer go first: the mark in the file's row then refuses the
//! lines, and their client appends those whose writers still live. So nothing here needs to be journaled.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino, Instant,
    hash::HashMap,
    ops::{Change, Outcome, WriteKind},
    probe::Breach,
    session::{MAX_LOG_LEASES, ToClient},
    time::RECALL_PATIENCE,
};

use super::Coherence;
use crate::{
    context::Context,
    tasks::{Progress, Wait},
};

#[derive(Default)]
pub struct LogLeases {
    /// Each with the time at which its recall lapses, once it has one. A file has two only if a client has claimed one that
    /// had lapsed.
    leases: BTreeMap<(Ino, SessionNo), Option<Instant>>,
    sessions: HashMap<SessionNo, Holder>,
}

#[derive(Default)]
struct Holder {
    files: BTreeSet<Ino>,
    /// It has let a recall lapse, and has released nothing since.
    is_deaf: bool,
}

impl LogLeases {
    pub fn is_leased(&self, file: Ino) -> bool {
        self.holders(file).next().is_some()
    }

    fn holders(&self, file: Ino) -> impl Iterator<Item = SessionNo> {
        self.leases.range((file, SessionNo::MIN)..=(file, SessionNo::MAX)).map(|(&(_, no), _)| no)
    }

    fn end(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        self.sessions.entry(no).and_modify(|holder| _ = holder.files.remove(&file));
        if let Some(Some(_)) = self.leases.remove(&(file, no)) {
            cx.tasks.wake(Wait::Log(file));
        }
    }

    pub fn release(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        self.sessions.entry(no).and_modify(|holder| holder.is_deaf = false);
        self.end(cx, no, file);
    }

    pub(super) fn end_session(&mut self, cx: &mut Context, no: SessionNo) {
        let files = self.sessions.remove(&no).unwrap_or_default().files;
        files.into_iter().for_each(|file| self.end(cx, no, file));
    }
}

impl Coherence {
    /// For a new change that has been made. After a replay, the client claims its lease if it still has that.
    pub fn lease_log_if_asked(
        &mut self,
        cx: &mut Context,
        no: SessionNo,
        change: &Change,
        outcome: &Outcome,
    ) {
        if let (Change::Write { write, .. }, Outcome::Node(attr)) = (change, outcome)
            && write.kind == WriteKind::AppendAndLease
            && attr.core.is_log()
            && attr.handle.rank == cx.id
        {
            self.lease_log(cx, no, attr.handle.ino);
        }
    }

    pub fn lease_log(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        if !self.sessions.contains_key(&no) {
            return;
        }
        let holder = self.logs.sessions.entry(no).or_default();
        if holder.files.len() >= MAX_LOG_LEASES && !holder.files.contains(&file) {
            return self.tell(cx, no, ToClient::RecallLog { file, is_moving: false });
        }
        holder.files.insert(file);
        self.logs.leases.entry((file, no)).or_default();
    }

    /// Waits until no session but the writer's has lines for the file. With no writer, the file is leaving this rank.
    pub fn recall_log(&mut self, cx: &mut Context, file: Ino, writer: Option<SessionNo>) -> Progress<()> {
        let (now, mut until) = (cx.now.instant, None);
        let others =
            self.logs.holders(file).filter(|&no| Some(no) != writer && !Breach::UnrecalledLog.planted());
        for no in others.collect::<Vec<_>>() {
            if self.logs.leases[&(file, no)].is_none() {
                self.tell(cx, no, ToClient::RecallLog { file, is_moving: writer.is_none() });
            }
            // A dead node costs one wait, and not one for each of its jobs.
            let is_gone = self.logs.sessions[&no].is_deaf && self.has_lapsed(no, now);
            let lapses =
                *self.logs.leases.entry((file, no)).or_default().get_or_insert(now + RECALL_PATIENCE);
            if is_gone || lapses <= now {
                self.logs.sessions.entry(no).and_modify(|holder| holder.is_deaf = true);
                self.logs.end(cx, no, file);
            } else {
                until = until.max(Some(lapses));
            }
        }
        let Some(until) = until else { return Ok(()) };
        cx.tasks.wake_at(until, Wait::Log(file));
        Err(Wait::Log(file).into())
    }
}
