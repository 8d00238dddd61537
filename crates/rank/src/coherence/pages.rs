//! Leases on the pages that a node's kernel keeps of a file.
//!
//! A change of a file's contents first *recalls* the [ranges] that it alters from every other session, and waits until they are gone.
//! This is apart from the capabilities, since a node may take long to drop its pages, and may have to commit some first.
//! Its other revokes must not queue behind that.
//!
//! A recall that is not answered [in time](patience) *lapses*. The client still gets it before it can learn of the change, or else it has a new
//! connection, and doubts all its leases. So a lapse leaves a node with old pages only until it next opens or locks the file,
//! and nothing here needs to be journaled.
//!
//! But a store to an old page can be lost. So a recall lapses only after a long time if its node is a [storer](storers).
//!
//! A lease also covers the file's [size](sizes), which only a truncation that shortens it recalls.

mod patience;
mod ranges;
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
    Ino, Instant, Resource,
    hash::HashMap,
    mark,
    ops::{Change, SetAttr, WriteKind},
    probe::Breach,
    session::{RangeRecall, RecallNo, ToClient},
    time::RECALL_PATIENCE,
};

use self::{
    patience::Patience,
    ranges::{Ranges, Recall, Recalls},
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
    /// The files that have an unanswered recall.
    owed: BTreeSet<Ino>,
    last_recall: RecallNo,
}

#[derive(Default)]
struct Leases {
    /// All that go by the file's size. Those that may have pages are also in one of the other sets.
    holders: BTreeSet<SessionNo>,
    unrecalled: BTreeSet<SessionNo>,
    recalled: BTreeSet<SessionNo>,
    /// For all that are recalled, and for the others that have dropped a range.
    asked: BTreeMap<SessionNo, Recalls>,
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

    /// The recall that it would have answered may have gone with its last connection.
    pub(super) fn note_reconnected(&mut self, no: SessionNo) {
        self.sessions.entry(no).and_modify(|holder| holder.is_deaf = false);
    }

    pub fn is_leased_but_to(&self, no: SessionNo, file: Ino) -> bool {
        self.holders(file).any(|holder| holder != no) && !Breach::UncountedCache.planted()
    }

    fn holders(&self, file: Ino) -> impl Iterator<Item = SessionNo> {
        self.files.get(&file).into_iter().flat_map(|leases| leases.holders.iter().copied())
    }

    /// Whether the session's next query for a lease must not wait: it has all the pages, or puts a recall off until the answer.
    fn is_at_hand(&self, no: SessionNo, file: Ino) -> bool {
        self.files.get(&file).is_some_and(|it| {
            it.recalled.contains(&no) || (it.unrecalled.contains(&no) && !it.asked.contains_key(&no))
        })
    }
}

impl Leases {
    /// The sessions that a change of these ranges must wait for.
    fn awaited(&self, ranges: &Ranges) -> impl Iterator<Item = SessionNo> {
        self.recalled.iter().copied().filter(|no| self.asked[no].holds_up(ranges))
    }
}

impl Coherence {
    fn end_lease(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        self.looks.note_given_up(&[Resource::core(file)], no, cx.now.instant);
        self.pages.sessions.entry(no).and_modify(|holder| _ = holder.files.remove(&file));
        self.note_pages_dropped(cx, no, file);
        self.pages.note_size_answered(cx, no, file);
        if self.pages.files.get_mut(&file).is_some_and(|it| it.holders.remove(&no) && it.holders.is_empty()) {
            self.pages.files.remove(&file);
        }
    }

    pub(super) fn end_leases_of(&mut self, cx: &mut Context, no: SessionNo) {
        let files = self.pages.sessions.remove(&no).unwrap_or_default().files;
        files.into_iter().for_each(|file| self.end_lease(cx, no, file));
    }

    fn note_pages_dropped(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        let Some(leases) = self.pages.files.get_mut(&file) else { return };
        leases.unrecalled.remove(&no);
        leases.recalled.remove(&no);
        leases.storers.remove(&no);
        for recall in leases.asked.remove(&no).unwrap_or_default().open {
            self.end_recall(cx, file, recall);
        }
    }

    pub fn note_ranges_dropped(&mut self, cx: &mut Context, no: SessionNo, file: Ino, answered: RecallNo) {
        let Some(leases) = self.pages.files.get_mut(&file) else { return };
        let Some(asked) = leases.asked.get_mut(&no) else { return };
        let Some(recall) = asked.open.extract_if(.., |it| it.no == answered).next() else { return };
        asked.dropped.extend(recall.ranges.iter().cloned());
        if asked.open.is_empty() {
            leases.recalled.remove(&no);
            leases.unrecalled.insert(no);
        }
        if asked.open.iter().all(|it| !it.patience.is_over(cx.now.instant)) {
            leases.storers.entry(no).and_modify(|overdue| *overdue = None);
        }
        self.pages.sessions.entry(no).and_modify(|holder| holder.is_deaf = false);
        self.end_recall(cx, file, recall);
    }

    pub fn let_changes_pass(&mut self, cx: &mut Context, no: SessionNo, file: Ino, recall: RecallNo) {
        let asked = self.pages.files.get_mut(&file).and_then(|leases| leases.asked.get_mut(&no));
        if let Some(recall) = asked.and_then(|asked| asked.open.iter_mut().find(|it| it.no == recall)) {
            recall.passed_by.get_or_insert_default();
            cx.tasks.wake(Wait::Recalled(file));
        }
    }

    /// For one that has been taken off its session's list.
    fn end_recall(&mut self, cx: &mut Context, file: Ino, recall: Recall) {
        for &author in recall.passed_by.iter().flatten() {
            self.tell(cx, author, ToClient::PassedAreGone(file, recall.no));
        }
        let PageLeases { files, recalls, owed, .. } = &mut self.pages;
        let leases = &files[&file];
        if leases.recalled.is_empty() {
            owed.remove(&file);
            recalls.entry(file).and_modify(|until| *until = cx.now.instant + TURN);
        }
        // A change need not try again after each of thousands of answers. It does not wait for its own author, which may be the last.
        let covers = |it: &Recall| it.passed_by.is_none() && it.ranges == recall.ranges;
        if leases.recalled.iter().filter(|no| leases.asked[no].open.iter().any(covers)).nth(1).is_none() {
            cx.tasks.wake(Wait::Recalled(file));
        }
    }

    /// A waiting change goes before new leases, or readers could hold it up for ever. A session that has the lease already
    /// does not wait, since it puts a recall off until it has its answer. Nor does one that is trying to lock the file.
    pub fn await_turn_for_pages(&self, no: SessionNo, file: Ino) -> Progress<()> {
        let PageLeases { recalls, kept_free, truncations, .. } = &self.pages;
        let is_change_waiting =
            recalls.contains_key(&file) || kept_free.contains_key(&file) || truncations.contains_key(&file);
        if is_change_waiting && !self.pages.is_at_hand(no, file) && !self.pages.is_size_recalled(no, file) {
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
        let Some(asked) = leases.asked.get_mut(&no).filter(|_| leases.recalled.contains(&no)) else {
            if !Breach::RangeStaysDropped.planted() {
                leases.asked.remove(&no);
            }
            leases.unrecalled.insert(no);
            return;
        };
        let dropped = std::mem::take(&mut asked.dropped);
        let again: Vec<_> = asked.open.iter().map(|recall| message_for(file, recall)).collect();
        again.into_iter().for_each(|message| self.tell(cx, no, message));
        // This lease has gone before the waiting changes. If each asked for its range by itself, they might take turns for ever.
        if self.pages.recalls.contains_key(&file) && !dropped.is_empty() {
            self.send_recall(cx, no, file, dropped);
        }
    }

    pub fn release_pages(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        self.pages.sessions.entry(no).and_modify(|holder| holder.is_deaf = false);
        self.end_lease(cx, no, file);
    }

    pub fn keep_only_size(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        // The file may have left while its client was still dropping pages, and so took no notice.
        if !self.pages.files.get(&file).is_some_and(|leases| leases.holders.contains(&no)) {
            self.tell(cx, no, ToClient::SizeUnleased(file));
        }
        self.pages.sessions.entry(no).and_modify(|holder| holder.is_deaf = false);
        self.note_pages_dropped(cx, no, file);
    }

    /// Waits until no other node has pages that the plan would make wrong, and until `revoked`, which runs side by side with that.
    pub fn recall_pages(
        &mut self,
        cx: &mut Context,
        plan: &Plan,
        cause: Cause,
        revoked: Progress<()>,
    ) -> Progress<()> {
        self.hellos.await_leases(cx.now.instant, || cause.ends_leases(plan, |_| true).next().is_some())?;
        self.logs.await_lines_for(cx, plan, cause)?;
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
        let ranges = match (cause, &files[..]) {
            (Cause::Change(_, change), [(_, Some(_))]) => ranges::altered_by(change, plan),
            (_, []) => return revoked,
            _ => ranges::all(),
        };
        let recalled = self.recall_files(cx, &files, &ranges, revoked);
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

    /// For a session that wants the lease for itself alone.
    pub fn recall_from_others(&mut self, cx: &mut Context, no: SessionNo, file: Ino) -> Progress<()> {
        self.recall_files(cx, &[(file, Some(no))], &ranges::all(), Ok(()))
    }

    /// Each file comes with the session that keeps its pages, if the change has an author.
    fn recall_files(
        &mut self,
        cx: &mut Context,
        files: &[(Ino, Option<SessionNo>)],
        ranges: &Ranges,
        revoked: Progress<()>,
    ) -> Progress<()> {
        let mut awaited = None;
        for &(file, spared) in files {
            self.recall(cx, file, spared, ranges);
            let leases = self.pages.files.get(&file).filter(|_| !Breach::NoRecall.planted());
            if leases.is_some_and(|leases| leases.awaited(ranges).any(|no| Some(no) != spared)) {
                self.pages.recalls.insert(file, cx.now.instant + RECALL_PATIENCE);
                awaited.get_or_insert(file);
            }
        }
        awaited.map_or(revoked, |file| Err(Wait::Recalled(file).into()))?;
        for &(file, author) in files {
            author.inspect(|&author| self.tell_of_passing(cx, author, file, ranges));
            // Leases get their turn too. A change that is still waiting holds up those that come after it.
            if self.pages.recalls.remove(&file).is_some() {
                cx.tasks.wake(Wait::Recalled(file));
            }
        }
        Ok(())
    }

    fn recall(&mut self, cx: &mut Context, file: Ino, spared: Option<SessionNo>, ranges: &Ranges) {
        let is_quiet = !self.pages.recalls.contains_key(&file);
        let Some(leases) = self.pages.files.get_mut(&file) else { return };
        let mut wanted = Vec::new();
        for &no in leases.unrecalled.iter().chain(&leases.recalled).filter(|&&no| Some(no) != spared) {
            let Some(asked) = leases.asked.get_mut(&no) else {
                wanted.push((no, ranges.clone()));
                continue;
            };
            if is_quiet && asked.open.is_empty() {
                asked.forget_beyond_bound();
            }
            let unasked = asked.unasked(ranges);
            // Only this is answered by giving the lease up, as a file that moves needs.
            let is_all_owed = asked.open.iter().any(|it| ranges::is_all(&it.ranges));
            wanted.push((no, if ranges::is_all(ranges) && !is_all_owed { ranges.clone() } else { unasked }));
        }
        for (no, ranges) in wanted.into_iter().filter(|(_, ranges)| !ranges.is_empty()) {
            mark!("rank: recalls a lease on pages");
            if self.is_gone_deaf(no, file, cx.now.instant) {
                self.lapse(cx, no, file);
                continue;
            }
            // It may be waiting for a lease, and would put this off until then.
            if !self.pages.is_at_hand(no, file) {
                cx.tasks.wake(Wait::Recalled(file));
            }
            self.send_recall(cx, no, file, ranges);
        }
    }

    fn send_recall(&mut self, cx: &mut Context, no: SessionNo, file: Ino, ranges: Ranges) {
        self.pages.last_recall += 1;
        let patience = Patience::new(cx.now.instant);
        let recall = Recall { no: self.pages.last_recall, ranges, patience, passed_by: None };
        self.tell(cx, no, message_for(file, &recall));
        let leases = self.pages.files.get_mut(&file).expect("the session has a lease");
        leases.unrecalled.remove(&no);
        leases.recalled.insert(no);
        leases.asked.entry(no).or_default().open.push(recall);
        self.pages.owed.insert(file);
    }

    fn tell_of_passing(&mut self, cx: &mut Context, author: SessionNo, file: Ino, ranges: &Ranges) {
        let Some(Leases { recalled, asked, .. }) = self.pages.files.get_mut(&file) else { return };
        let mut passed = Vec::new();
        for no in recalled.iter().filter(|&&no| no != author && !Breach::UntoldPassing.planted()) {
            for recall in asked.get_mut(no).into_iter().flat_map(|it| &mut it.open) {
                if recall.overlaps(ranges) && recall.passed_by.as_mut().is_some_and(|it| it.insert(author)) {
                    mark!("rank: a change passes pages that are being written back");
                    passed.push(recall.no);
                }
            }
        }
        passed.into_iter().for_each(|recall| self.tell(cx, author, ToClient::Passed(file, recall)));
    }

    /// Before a welcome. The session may have lost its connection, or its process, since its changes passed these.
    pub fn tell_of_passed_pages(&self, cx: &mut Context, author: SessionNo) {
        for (&file, leases) in self.pages.owed.iter().filter_map(|file| self.pages.files.get_key_value(file))
        {
            let open =
                leases.recalled.iter().filter_map(|no| leases.asked.get(no)).flat_map(|asked| &asked.open);
            for recall in
                open.filter(|recall| recall.passed_by.as_ref().is_some_and(|it| it.contains(&author)))
            {
                self.tell(cx, author, ToClient::Passed(file, recall.no));
            }
        }
    }

    /// The rank stops counting any of the node's pages, so those must all go.
    fn lapse(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        self.tell(cx, no, ToClient::RecallPages(file));
        self.note_pages_dropped(cx, no, file);
    }

    /// A dead node costs one wait, and not one for each file that it had read.
    fn is_gone_deaf(&self, no: SessionNo, file: Ino, now: Instant) -> bool {
        self.pages.sessions[&no].is_deaf && self.has_lapsed(no, now) && !self.pages.is_storer(no, file)
    }

    /// With `was_held_up`, the rank itself has not run for a while.
    pub fn lapse_recalls(&mut self, cx: &mut Context, was_held_up: bool, silence: impl Silence) {
        self.note_unsent_recalls(cx, was_held_up);
        self.lapse_size_recalls(cx, &silence);
        let unwanted = self.pages.kept_free.extract_if(|_, until| *until <= cx.now.instant);
        for file in unwanted.map(|(file, _)| file).collect::<BTreeSet<_>>() {
            cx.tasks.wake(Wait::Recalled(file));
        }
        let due = self.pages.recalls.iter().filter(|(_, until)| **until <= cx.now.instant);
        for file in due.map(|(&file, _)| file).collect::<BTreeSet<_>>() {
            self.pages.recalls.remove(&file);
            cx.tasks.wake(Wait::Recalled(file));
        }
        let now = cx.now.instant;
        for file in self.pages.owed.clone() {
            let leases = &self.pages.files[&file];
            // Its cache lease may have outlasted its first recall by a moment, in which this one was sent.
            let is_overdue =
                |no| leases.asked[&no].open[0].patience.is_over(now) || self.is_gone_deaf(no, file, now);
            let overdue = leases.recalled.iter().filter(|&&no| is_overdue(no));
            for no in overdue.copied().collect::<Vec<_>>() {
                if !self.pages.waits_for_storer(no, file, now, &silence) {
                    mark!("rank: a recall of pages lapses unanswered");
                    self.pages.sessions.entry(no).and_modify(|holder| holder.is_deaf = true);
                    self.lapse(cx, no, file);
                }
            }
        }
    }

    fn tell(&self, cx: &mut Context, no: SessionNo, message: ToClient) {
        if let Some(conn) = self.sessions.get(&no).and_then(|session| session.conn) {
            cx.send_without_lease(conn, message);
        }
    }
}

fn message_for(file: Ino, recall: &Recall) -> ToClient {
    if ranges::is_all(&recall.ranges) {
        return ToClient::RecallPages(file);
    }
    ToClient::RecallRanges(
        file,
        RangeRecall { no: recall.no, ranges: recall.ranges.iter().cloned().collect() },
    )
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
