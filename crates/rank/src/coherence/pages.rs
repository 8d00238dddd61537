//! Leases on the pages that a node's kernel keeps of a file.
//!
//! A change of a file's contents first *recalls* every other session's lease, and waits until each has been released.
//! This is apart from the capabilities, since a node may take long to drop its pages, and may have to commit some first.
//! Its other revokes must not queue behind that.
//!
//! A recall that is not answered *lapses*. The client still gets it before it can learn of the change, or else it has a new
//! connection, and doubts all its leases. So a lapse leaves a node with old pages only until it next opens or locks the file,
//! and nothing here needs to be journaled.
//!
//! But a store to an old page can be lost. So a recall lapses only after a long time if its node is a [storer](storers).
//!
//! A lease also covers the file's [size](sizes), which only a truncation that shortens it recalls.

mod sizes;
mod storers;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_namespace::{
    Plan,
    rows::{self, Key, Place, SessionNo},
};
use rankfs_proto::{
    Ino, Instant,
    hash::HashMap,
    mark,
    ops::{Change, SetAttr, WriteKind},
    probe::Breach,
    session::ToClient,
    time::RECALL_PATIENCE,
};

use self::{
    sizes::Truncation,
    storers::{LOOK_AT_STORERS_EVERY, Silence},
};
use super::Coherence;
use crate::{
    context::Context,
    tasks::{Progress, Wait},
};

/// How long new leases still wait after a recall, for a change that may no longer want its turn.
const TURN: Duration = Duration::from_millis(50);
/// A session gets this many even if its credential's memory is used up.
const ASSURED_LEASES: usize = 64;

#[derive(Default)]
pub struct PageLeases {
    files: HashMap<Ino, Leases>,
    sessions: HashMap<SessionNo, Holder>,
    /// The files for which no lease is granted, since a change is waiting, each with the time at which that ends.
    recalls: HashMap<Ino, Instant>,
    /// The same for the files of a change that is waiting for others of its files.
    kept_free: HashMap<Ino, Instant>,
    truncations: HashMap<Ino, Truncation>,
}

#[derive(Default)]
struct Leases {
    /// All that go by the file's size. Those that may have pages are also in one of the other sets.
    holders: BTreeSet<SessionNo>,
    unrecalled: BTreeSet<SessionNo>,
    recalled: BTreeSet<SessionNo>,
    /// Those of both sets that may store to their pages, each with the time at which its recall would have lapsed, once it has.
    storers: BTreeMap<SessionNo, Option<Instant>>,
}

#[derive(Default)]
struct Holder {
    files: BTreeSet<Ino>,
    /// It has let a recall lapse, and has released nothing since.
    is_deaf: bool,
}

/// Why a plan is to be carried out.
#[derive(Clone, Copy)]
pub enum Cause<'a> {
    Change(SessionNo, &'a Change),
    /// Another rank's transaction, which does not say what it does to a file.
    Transaction,
    Upkeep,
}

impl Cause<'_> {
    fn ends_leases(
        self,
        plan: &Plan,
        among: impl Fn(Ino) -> bool,
    ) -> impl Iterator<Item = (Ino, Option<SessionNo>)> {
        plan.local.writes.iter().filter_map(move |(key, value)| {
            let &Key::Inode(file) = key else { return None };
            let stays = among(file).then(|| stays(value.as_deref()))?;
            match self {
                Cause::Change(author, change) if stays => {
                    alters_contents(change).then_some((file, Some(author)))
                }
                Cause::Upkeep if stays => None,
                _ => Some((file, None)),
            }
        })
    }
}

impl PageLeases {
    pub fn held_by(&self, no: SessionNo) -> usize {
        self.sessions.get(&no).map_or(0, |holder| holder.files.len())
    }

    /// Those of the plan's files that have leases or a recall, and whose leases it must end, each with the session that keeps its own.
    fn ended_by(&self, plan: &Plan, cause: Cause) -> Vec<(Ino, Option<SessionNo>)> {
        let is_leased = |file| {
            self.files.contains_key(&file)
                || self.recalls.contains_key(&file)
                || self.kept_free.contains_key(&file)
                || self.truncations.contains_key(&file)
        };
        cause.ends_leases(plan, is_leased).collect()
    }

    fn holders(&self, file: Ino) -> impl Iterator<Item = SessionNo> {
        self.files.get(&file).into_iter().flat_map(|leases| leases.holders.iter().copied())
    }

    fn end(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        self.sessions.entry(no).and_modify(|holder| _ = holder.files.remove(&file));
        self.note_pages_dropped(cx, no, file);
        self.note_size_answered(cx, no, file);
        if self.files.get_mut(&file).is_some_and(|it| it.holders.remove(&no) && it.holders.is_empty()) {
            self.files.remove(&file);
        }
    }

    fn note_pages_dropped(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        let Some(leases) = self.files.get_mut(&file) else { return };
        leases.unrecalled.remove(&no);
        leases.storers.remove(&no);
        // The last may be the author of one of the waiting changes, which does not wait for itself.
        if leases.recalled.remove(&no) && leases.recalled.len() <= 1 {
            if leases.recalled.is_empty() {
                self.recalls.insert(file, cx.now.instant + TURN);
            }
            cx.tasks.wake(Wait::Recalled(file));
        }
    }

    pub(super) fn end_session(&mut self, cx: &mut Context, no: SessionNo) {
        let files = self.sessions.remove(&no).unwrap_or_default().files;
        files.into_iter().for_each(|file| self.end(cx, no, file));
    }
}

impl Coherence {
    /// A waiting change goes before new leases, or readers could hold it up for ever. A session that has the lease already
    /// does not wait, since it puts a recall off until it has its answer. Nor does one that is trying to lock the file.
    pub fn await_turn_for_pages(&self, no: SessionNo, file: Ino) -> Progress<()> {
        let PageLeases { files, recalls, kept_free, truncations, .. } = &self.pages;
        let has_pages =
            files.get(&file).is_some_and(|it| it.unrecalled.contains(&no) || it.recalled.contains(&no));
        let is_change_waiting =
            recalls.contains_key(&file) || kept_free.contains_key(&file) || truncations.contains_key(&file);
        if is_change_waiting && !has_pages && !self.pages.is_size_recalled(no, file) {
            mark!("rank: a lease on pages waits for a change");
            return Err(Wait::Recalled(file).into());
        }
        Ok(())
    }

    /// A claim rests on the client's cache. If a change has gone past a revoke that the client has yet to answer, the claim may
    /// have been on its way then, and be for older contents.
    pub fn claim_pages(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        self.lease_pages(cx, no, file);
        if self.sessions.get(&no).is_some_and(|session| session.revokes.has_lapsed()) {
            mark!("rank: recalls a claim to pages that may be late");
            self.tell(cx, no, ToClient::RecallPages(file));
        }
    }

    pub fn lease_pages(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        let Some(session) = self.sessions.get(&no) else { return };
        let holder = self.pages.sessions.entry(no).or_default();
        if !holder.files.contains(&file) {
            if holder.files.len() >= ASSURED_LEASES && !session.account.may_cache() {
                return self.tell(cx, no, ToClient::PagesRefused(file));
            }
            holder.files.insert(file);
            session.account.count_capabilities(1);
        }
        // A first recall may have been lost with a connection.
        if self.pages.is_size_recalled(no, file) {
            self.tell(cx, no, ToClient::RecallSize(file));
        }
        let leases = self.pages.files.entry(file).or_default();
        leases.holders.insert(no);
        if leases.recalled.contains(&no) {
            self.tell(cx, no, ToClient::RecallPages(file));
        } else {
            leases.unrecalled.insert(no);
        }
    }

    pub fn release_pages(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        self.pages.sessions.entry(no).and_modify(|holder| holder.is_deaf = false);
        self.pages.end(cx, no, file);
    }

    pub fn keep_only_size(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        // The file may have left while its client was still dropping pages, and so took no notice.
        if !self.pages.files.get(&file).is_some_and(|leases| leases.holders.contains(&no)) {
            self.tell(cx, no, ToClient::SizeUnleased(file));
        }
        self.pages.sessions.entry(no).and_modify(|holder| holder.is_deaf = false);
        self.pages.note_pages_dropped(cx, no, file);
    }

    /// Waits until no other node has pages that the plan would make wrong, and until `revoked`, which runs side by side with that.
    pub fn recall_pages(
        &mut self,
        cx: &mut Context,
        plan: &Plan,
        cause: Cause,
        revoked: Progress<()>,
    ) -> Progress<()> {
        self.await_hellos(cx, || cause.ends_leases(plan, |_| true).next().is_some())?;
        let files = self.pages.ended_by(plan, cause);
        if let (true, &[(file, Some(author))]) = (plan.shortens, &files[..]) {
            self.recall_size(cx, file, author)?;
        }
        // That wait is long, so the other files' readers go on meanwhile.
        if let Some(&(file, _)) = files
            .iter()
            .find(|&&(file, spared)| files.len() > 1 && self.pages.has_overdue_storer(file, spared))
        {
            return Err(Wait::Recalled(file).into());
        }
        let recalled = self.recall_files(cx, &files, revoked);
        if recalled.is_err() && files.len() > 1 {
            // It needs them all free at once, and comes again when the recall that it waits for has ended or lapsed.
            let until = cx.now.instant + 2 * RECALL_PATIENCE;
            self.pages.kept_free.extend(files.iter().map(|&(file, _)| (file, until)));
        }
        recalled?;
        for (file, spared) in files {
            if self.pages.kept_free.remove(&file).is_some() {
                cx.tasks.wake(Wait::Recalled(file));
            }
            let mut writes = plan.local.writes.iter();
            if !plan.shortens
                && spared.is_none()
                && writes.any(|(key, value)| *key == Key::Inode(file) && !stays(value.as_deref()))
            {
                self.end_size_leases(cx, file);
            }
        }
        Ok(())
    }

    /// The same for these files, each with the session that keeps its lease.
    pub fn recall_files(
        &mut self,
        cx: &mut Context,
        files: &[(Ino, Option<SessionNo>)],
        revoked: Progress<()>,
    ) -> Progress<()> {
        files.iter().for_each(|&(file, spared)| self.recall(cx, file, spared));
        for &(file, spared) in files {
            let mut recalled = self.pages.files.get(&file).into_iter().flat_map(|leases| &leases.recalled);
            if recalled.any(|&no| Some(no) != spared) && !Breach::NoRecall.planted() {
                return Err(Wait::Recalled(file).into());
            }
        }
        revoked?;
        for &(file, _) in files {
            if self.pages.files.get(&file).is_none_or(|leases| leases.recalled.is_empty()) {
                self.pages.recalls.remove(&file);
                cx.tasks.wake(Wait::Recalled(file));
            }
        }
        Ok(())
    }

    fn recall(&mut self, cx: &mut Context, file: Ino, spared: Option<SessionNo>) {
        let holders = self.pages.files.get(&file).into_iter().flat_map(|leases| &leases.unrecalled);
        for no in holders.copied().filter(|&no| Some(no) != spared).collect::<Vec<_>>() {
            mark!("rank: recalls a lease on pages");
            self.tell(cx, no, ToClient::RecallPages(file));
            if self.is_gone_deaf(no, file, cx.now.instant) {
                self.pages.note_pages_dropped(cx, no, file);
            } else if let Some(leases) = self.pages.files.get_mut(&file) {
                leases.unrecalled.remove(&no);
                leases.recalled.insert(no);
                self.pages.recalls.insert(file, cx.now.instant + RECALL_PATIENCE);
            }
        }
    }

    /// A dead node costs one wait, and not one for each file that it had read.
    fn is_gone_deaf(&self, no: SessionNo, file: Ino, now: Instant) -> bool {
        self.pages.sessions[&no].is_deaf && self.has_lapsed(no, now) && !self.pages.is_storer(no, file)
    }

    pub fn lapse_recalls(&mut self, cx: &mut Context, silence: impl Silence) {
        self.lapse_size_recalls(cx, &silence);
        let unwanted = self.pages.kept_free.extract_if(|_, until| *until <= cx.now.instant);
        for file in unwanted.map(|(file, _)| file).collect::<BTreeSet<_>>() {
            cx.tasks.wake(Wait::Recalled(file));
        }
        let due = self.pages.recalls.iter().filter(|(_, until)| **until <= cx.now.instant);
        for file in due.map(|(&file, _)| file).collect::<BTreeSet<_>>() {
            self.pages.recalls.remove(&file);
            cx.tasks.wake(Wait::Recalled(file));
            for no in self.pages.files.get(&file).map(|leases| leases.recalled.clone()).unwrap_or_default() {
                if self.pages.waits_for_storer(no, file, cx.now.instant, &silence) {
                    self.pages.recalls.insert(file, cx.now.instant + LOOK_AT_STORERS_EVERY);
                    continue;
                }
                mark!("rank: a recall of pages lapses unanswered");
                self.pages.sessions.entry(no).and_modify(|holder| holder.is_deaf = true);
                self.pages.note_pages_dropped(cx, no, file);
            }
        }
    }

    fn tell(&self, cx: &mut Context, no: SessionNo, message: ToClient) {
        if let Some(conn) = self.sessions.get(&no).and_then(|session| session.conn) {
            cx.send_without_lease(conn, message);
        }
    }
}

/// Whether an inode's new row keeps it on this rank.
fn stays(row: Option<&[u8]>) -> bool {
    matches!(row.and_then(rows::decode), Some(Place::Here(_)))
}

pub fn alters_contents(change: &Change) -> bool {
    match change {
        Change::Write { write, .. } => !matches!(write.kind, WriteKind::Begin | WriteKind::Compact { .. }),
        Change::SetAttr { set: SetAttr { size, .. }, .. } => size.is_some(),
        _ => false,
    }
}
