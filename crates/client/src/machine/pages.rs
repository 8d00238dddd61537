//! Leases on files' pages, for an owner that keeps file contents where they are read with no call of ours.
//!
//! The owner takes a lease by [`Read::Pages`](super::Read::Pages), one call at a time for each file. While
//! [`has_page_lease`](ClientMachine::has_page_lease), no other client's change has reached the file, unless this client was out of
//! touch for [`RECALL_PATIENCE`](rankfs_proto::time::RECALL_PATIENCE). Even then the lease has ended before any read shows that change.
//!
//! A recall may name [ranges](ClientMachine::recalled_ranges). The lease then goes on for the other pages, but the owner must take it
//! again before it gets any new one.
//!
//! An owner that gives up its pages may [keep the size](ClientMachine::keep_only_size). With the same exception, no other client then
//! shortens the file before the owner has released that too.
//!
//! An owner whose programs [may store](ClientMachine::note_storing) to the pages is waited for much longer, unless it is in touch
//! and still cannot drop them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rankfs_proto::{
    Attr, Core, Handle, Ino, Instant, RankId, mark,
    ops::Outcome,
    probe::Breach,
    session::{MAX_RESOURCES, RangeRecall, RecallNo, ToRank},
};
use serde::{Deserialize, Serialize};

use super::{ClientMachine, Out, Ticket, Value, env::Env, link::Link, tokens::Tokens};
use crate::Result;

/// A storer's time for a recall is counted in looks, so that a pause of its own uses up only one. It is a little less than the rank's.
const LOOKS_AT_A_RECALL: u32 = 8;
const LOOK_AT_A_RECALL_EVERY: Duration = Duration::from_millis(100);

/// What the owner must do about a file's pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageNews {
    /// A change is waiting. Drop them, and [release](ClientMachine::release_pages) the lease, or keep only the size. If
    /// only ranges are recalled, it is enough to [drop those](ClientMachine::note_ranges_dropped).
    Recalled(Ino),
    /// A truncation is waiting. Keep programs from going by the size, and then release the lease. It lasts until then.
    SizeRecalled(Ino),
    /// A recall may have been missed. Take the lease again, and keep them only if the file's version is the same.
    Doubted(Ino),
    /// Some of this client's own writes have been lost. Drop the pages, which may have those bytes.
    Lost(Ino),
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    Held,
    /// It covers the pages that the owner has, but for the ranges that have been recalled.
    Partial,
    OnlySize,
    Doubted,
    Recalled,
}

/// What ranks have said of a lease while it was being asked for. An answer can be held back until a record is durable, so
/// these may have overtaken it. They count as if they had come after it.
#[derive(Default)]
struct Meanwhile {
    recalls: Vec<(RankId, Option<RangeRecall>)>,
    is_refused: bool,
}

#[derive(Default)]
pub(super) struct PageLeases {
    leases: BTreeMap<Ino, (RankId, State)>,
    asked_for: BTreeMap<Ino, Meanwhile>,
    /// The unanswered recalls of the leases that are partial. No list is empty.
    ranges: BTreeMap<Ino, Vec<RangeRecall>>,
    /// The version that this client's own last change of a file left, if all the pages that it had then were right.
    own_versions: BTreeMap<Ino, u64>,
    /// The leases that are known to have missed no change when they were last granted.
    unbroken: BTreeSet<Ino>,
    /// Other clients' recalls that this one's changes have passed.
    pub passed: BTreeSet<(Ino, RankId, RecallNo)>,
    /// Those of an earlier connection. Before its welcome, a rank names again all that are still unanswered.
    passed_earlier: BTreeSet<(Ino, RankId, RecallNo)>,
    /// The ranks that have yet to welcome this process, and to tell it what its predecessor's changes have passed.
    pub unheard: BTreeSet<RankId>,
    /// Each with the rank that waits.
    size_recalls: BTreeMap<Ino, RankId>,
    storing: BTreeSet<Ino>,
    /// Those of them whose pages or size have been recalled.
    owed: BTreeMap<Ino, Owed>,
    news: VecDeque<PageNews>,
}

struct Owed {
    rank: RankId,
    looks_left: u32,
    look_at: Instant,
}

impl PageLeases {
    /// For a new connection. A successor knows of no lease, so it is told of them before it serves.
    pub fn rejoin(env: &mut Env, rank: RankId, link: &Link, tokens: &Tokens) {
        let mut files = env.pages.doubt(rank);
        for files in files.chunks(MAX_RESOURCES) {
            let claim = if env.config.confined {
                ToRank::HoldPagesByTokens(files.iter().filter_map(|&file| tokens.get(file)).collect())
            } else {
                ToRank::HoldPages(files.to_vec())
            };
            link.send(claim, env);
        }
        files.retain(|file| env.pages.storing.contains(file));
        files.into_iter().for_each(|file| link.send(ToRank::MayStore { file, token: tokens.get(file) }, env));
    }

    /// Those that are being asked for count. A tick soon follows each such query, and each claim.
    pub fn has_leases(&self) -> bool {
        !(self.leases.is_empty() && self.asked_for.is_empty())
    }

    fn note_recall(env: &mut Env, rank: RankId, file: Ino) {
        if env.pages.storing.contains(&file) {
            let look_at = env.now + LOOK_AT_A_RECALL_EVERY;
            env.pages.owed.entry(file).or_insert(Owed { rank, looks_left: LOOKS_AT_A_RECALL, look_at });
            env.wake_by(look_at);
        }
    }

    /// For a rank that has welcomed this client, or whose session has ended.
    pub fn forget_earlier_connections(&mut self, rank: RankId) {
        self.passed_earlier.retain(|&(_, recaller, _)| recaller != rank);
        self.unheard.remove(&rank);
    }

    /// Returns the files that this rank has leased.
    pub fn doubt(&mut self, rank: RankId) -> Vec<Ino> {
        // A recall's number means nothing on another connection.
        let put_off = self.asked_for.values_mut().flat_map(|meanwhile| &mut meanwhile.recalls);
        put_off.filter(|(recaller, _)| *recaller == rank).for_each(|(_, ranges)| *ranges = None);
        self.passed_earlier.extend(self.passed.iter().filter(|&&(_, recaller, _)| recaller == rank));
        self.passed.retain(|&(_, recaller, _)| recaller != rank);
        let mut files = Vec::new();
        for (&file, (_, state)) in self.leases.iter_mut().filter(|(_, (lessor, _))| *lessor == rank) {
            if self.ranges.remove(&file).is_some() {
                *state = State::Recalled;
                self.news.push_back(PageNews::Recalled(file));
            } else if !matches!(state, State::Doubted | State::Recalled) && !Breach::UndoubtedPages.planted()
            {
                mark!("client: doubts a lease on pages");
                *state = State::Doubted;
                self.news.push_back(PageNews::Doubted(file));
            }
            files.push(file);
        }
        files
    }
}

impl ClientMachine {
    pub fn has_page_lease(&self, file: Ino) -> bool {
        self.env.config.snapshot.is_some()
            || matches!(self.env.pages.leases.get(&file), Some((_, State::Held)))
    }

    pub fn are_pages_recalled(&self, file: Ino) -> bool {
        matches!(self.env.pages.leases.get(&file), Some((_, State::Recalled)))
            || self.env.pages.ranges.contains_key(&file)
    }

    /// None if all the pages are recalled.
    pub fn recalled_ranges(&self, file: Ino) -> Option<&[RangeRecall]> {
        let are_all = matches!(self.env.pages.leases.get(&file), Some((_, State::Recalled)));
        (!are_all).then(|| self.env.pages.ranges.get(&file).map_or(&[][..], Vec::as_slice))
    }

    /// Whether the pages that the owner has are under a lease, though new ones may not be.
    pub fn are_pages_leased(&self, file: Ino) -> bool {
        self.has_page_lease(file) || matches!(self.env.pages.leases.get(&file), Some((_, State::Partial)))
    }

    /// For a lease that has just been taken: whether every change since the last has recalled its pages. The others are then
    /// right, whatever the file's version.
    pub fn is_page_lease_unbroken(&self, file: Ino) -> bool {
        self.env.pages.unbroken.contains(&file)
    }

    /// Once nothing can read the pages of this recall any more.
    pub fn note_ranges_dropped(&mut self, file: Ino, recall: RecallNo, out: &mut Out) {
        let PageLeases { leases, ranges, owed, size_recalls, .. } = &mut self.env.pages;
        let (Some(open), Some(&(rank, _))) = (ranges.get_mut(&file), leases.get(&file)) else { return };
        open.retain(|it| it.no != recall);
        if open.is_empty() {
            ranges.remove(&file);
            if !size_recalls.contains_key(&file) {
                owed.remove(&file);
            }
        }
        self.tell_lessor(rank, ToRank::RangesDropped(file, recall));
        out.append(&mut self.env.out);
    }

    /// For a recall whose pages may be unable to go before its change has been made.
    pub fn let_changes_pass(&mut self, file: Ino, recall: RecallNo, out: &mut Out) {
        if let Some(&(rank, State::Partial)) = self.env.pages.leases.get(&file) {
            self.tell_lessor(rank, ToRank::MayPass(file, recall));
            out.append(&mut self.env.out);
        }
    }

    /// The recalls of other clients' pages that this one's changes of a file, or of any, have passed, and that are still unanswered.
    /// Until they are, a program must not be told that it has synced: a store to such a page could be lost.
    ///
    /// There are none while the size is recalled. Those pages may then be waiting for a truncation, and that for the sync's lock.
    pub fn passed_recalls(&self, file: Option<Ino>) -> Vec<(Ino, RankId, RecallNo)> {
        let counts = |passed: Ino| file.is_none_or(|file| file == passed) && !self.is_size_recalled(passed);
        let passed = self.env.pages.passed.union(&self.env.pages.passed_earlier);
        passed.copied().filter(|it| counts(it.0) && !self.has_stopped()).collect()
    }

    /// Whether that list may lack some that this client's predecessor has passed.
    pub fn may_lack_passed_recalls(&self, file: Option<Handle>) -> bool {
        let mut unheard = self.env.pages.unheard.iter();
        unheard.any(|&rank| file.is_none_or(|file| self.routes.rank_of(file) == rank)) && !self.has_stopped()
    }

    pub fn is_size_recalled(&self, file: Ino) -> bool {
        self.env.pages.size_recalls.contains_key(&file)
    }

    pub fn next_page_news(&mut self) -> Option<PageNews> {
        self.env.pages.news.pop_front()
    }

    /// Whether programs can store to the file's pages from now on. It outlasts the lease.
    pub fn note_storing(&mut self, file: Ino, may_store: bool, out: &mut Out) {
        if may_store {
            self.env.pages.storing.insert(file);
            self.announce_storing(file);
        } else if self.env.pages.storing.remove(&file)
            && let Some(&(rank, _)) = self.env.pages.leases.get(&file)
        {
            self.tell_lessor(rank, ToRank::RecallMayLapse(file));
        }
        out.append(&mut self.env.out);
    }

    fn announce_storing(&mut self, file: Ino) {
        if let Some(&(rank, State::Held | State::Partial | State::Doubted)) = self.env.pages.leases.get(&file)
            && self.env.pages.storing.contains(&file)
        {
            self.tell_lessor(rank, ToRank::MayStore { file, token: self.tokens.get(file) });
            if self.is_size_recalled(file) {
                PageLeases::note_recall(&mut self.env, rank, file);
            }
        }
    }

    /// The owner may be waiting for another node, which waits for it. So the rank is told when it has had its time.
    pub(super) fn tick_recalls(&mut self) {
        let now = self.env.now;
        let mut over = Vec::new();
        self.env.pages.owed.retain(|&file, owed| {
            if now >= owed.look_at {
                (owed.looks_left, owed.look_at) = (owed.looks_left - 1, now + LOOK_AT_A_RECALL_EVERY);
            }
            over.extend((owed.looks_left == 0).then_some((file, owed.rank)));
            owed.looks_left > 0
        });
        for (file, rank) in over {
            let passable: Vec<_> =
                self.recalled_ranges(file).unwrap_or_default().iter().map(|it| it.no).collect();
            if passable.is_empty() || self.is_size_recalled(file) {
                self.tell_lessor(rank, ToRank::RecallMayLapse(file));
            }
            passable.into_iter().for_each(|recall| self.tell_lessor(rank, ToRank::MayPass(file, recall)));
        }
        self.env.pages.owed.values().map(|owed| owed.look_at).min().inspect(|&next| self.env.wake_by(next));
    }

    /// Once nothing can read the file's pages any more, or go by its size.
    pub fn release_pages(&mut self, file: Ino, out: &mut Out) {
        self.env.pages.owed.remove(&file);
        self.env.pages.ranges.remove(&file);
        self.env.pages.unbroken.remove(&file);
        self.env.pages.own_versions.remove(&file);
        let (lease, recaller) =
            (self.env.pages.leases.remove(&file), self.env.pages.size_recalls.remove(&file));
        if let (Some((rank, State::Held)), None) = (lease, recaller)
            && let Some(session) = self.sessions.get(&rank)
        {
            return session.link.send_soon(ToRank::ReleasePages(file), &mut self.env);
        }
        let lessor = lease.map(|(rank, _)| rank);
        let recaller = recaller.filter(|&rank| Some(rank) != lessor);
        lessor.into_iter().chain(recaller).for_each(|rank| self.send_release(rank, file));
        out.append(&mut self.env.out);
    }

    /// Once nothing can read the file's pages any more.
    pub fn keep_only_size(&mut self, file: Ino, out: &mut Out) {
        let Some((rank, state)) = self.env.pages.leases.get_mut(&file) else { return };
        *state = State::OnlySize;
        self.env.pages.own_versions.remove(&file);
        self.env.pages.ranges.remove(&file);
        if !self.env.pages.size_recalls.contains_key(&file) {
            self.env.pages.owed.remove(&file);
        }
        if let Some(session) = self.sessions.get(rank) {
            session.link.send(ToRank::KeepOnlySize(file), &mut self.env);
            out.append(&mut self.env.out);
        }
    }

    /// Returns the file's core if the lease needs no query. That is so if the core is cached: a change must revoke that, and
    /// our answer to the revoke travels behind our claim. A rank cannot check a claim, so it takes none from a confined client.
    pub(super) fn claim_pages(&mut self, file: Handle, alone: bool) -> Option<Core> {
        self.env.pages.unbroken.remove(&file.ino);
        let rank = self.routes.rank_of(file);
        let is_new = self.env.pages.leases.get(&file.ino).is_none_or(|&it| it == (rank, State::OnlySize));
        let may_claim = is_new && !alone && !self.env.config.confined && self.env.config.snapshot.is_none();
        let core = self.table_of(file).filter(|_| may_claim).and_then(|table| table.core(file.ino));
        let core = core.filter(|core| !self.env.programs.doubts_run(file.ino, core.version));
        match self.sessions.get(&rank).filter(|_| core.is_some()) {
            Some(session) => {
                mark!("client: claims a lease on pages");
                session.link.send_soon(ToRank::HoldPages(vec![file.ino]), &mut self.env);
                self.env.pages.leases.insert(file.ino, (rank, State::Held));
                self.announce_storing(file.ino);
            }
            None => _ = self.env.pages.asked_for.insert(file.ino, Meanwhile::default()),
        }
        core
    }

    /// For the reply to a change. Otherwise a node's own writes would cost it all its pages at the next takeover.
    pub(super) fn note_own_version(&mut self, rank: RankId, outcome: &Outcome) {
        if let Outcome::Node(Attr { handle: Handle { ino: file, .. }, core, .. }) = outcome
            && let Some(&(lessor, State::Held | State::Partial)) = self.env.pages.leases.get(file)
            && lessor == rank
            && !self.are_pages_recalled(*file)
            && !self.env.pages.asked_for.contains_key(file)
        {
            self.env.pages.own_versions.insert(*file, core.version);
        }
    }

    /// For the end of a query, whose last answer came from `rank`.
    pub(super) fn finish_page_lease(
        &mut self,
        ticket: Ticket,
        file: Ino,
        rank: RankId,
        result: Result<Value>,
    ) {
        let Meanwhile { recalls, is_refused } = self.env.pages.asked_for.remove(&file).unwrap_or_default();
        let own_version = self.env.pages.own_versions.get(&file).copied();
        if result.is_ok() && !is_refused && self.env.config.snapshot.is_none() {
            let is_recalled = self.env.pages.ranges.contains_key(&file);
            let older = self.env.pages.leases.insert(file, (rank, State::Held));
            let is_as_left = matches!(&result, Ok(Value::Core(core)) if Some(core.version) == own_version);
            if older == Some((rank, State::Partial))
                || (is_as_left && matches!(older, Some((_, State::Doubted))))
            {
                self.env.pages.unbroken.insert(file);
            }
            // The owner had not heard of that recall when it asked.
            if is_recalled && older == Some((rank, State::Partial)) {
                self.env.pages.leases.insert(file, (rank, State::Partial));
            } else {
                self.env.pages.ranges.remove(&file);
            }
            older
                .into_iter()
                .filter(|&(other, _)| other != rank)
                .for_each(|(other, _)| self.send_release(other, file));
            self.announce_storing(file);
        }
        recalls.into_iter().for_each(|(rank, ranges)| self.on_recall(rank, file, ranges));
        self.env.finish(ticket, result);
    }

    /// With no ranges, it is for all the pages.
    pub(super) fn on_recall(&mut self, rank: RankId, file: Ino, recall: Option<RangeRecall>) {
        PageLeases::note_recall(&mut self.env, rank, file);
        let PageLeases { leases, asked_for, ranges, news, .. } = &mut self.env.pages;
        if let Some(meanwhile) = asked_for.get_mut(&file) {
            mark!("client: a recall of pages comes while their lease is asked for");
            meanwhile.recalls.push((rank, recall));
        } else if let Some((_, state)) = leases.get_mut(&file).filter(|(lessor, _)| *lessor == rank) {
            if let (Some(recall), State::Held | State::Partial) = (recall, *state) {
                *state = State::Partial;
                let open = ranges.entry(file).or_default();
                if !open.contains(&recall) {
                    open.push(recall);
                    news.push_back(PageNews::Recalled(file));
                }
            } else if std::mem::replace(state, State::Recalled) != State::Recalled {
                ranges.remove(&file);
                news.push_back(PageNews::Recalled(file));
            }
        } else {
            self.send_release(rank, file);
        }
    }

    pub(super) fn on_size_recall(&mut self, rank: RankId, file: Ino) {
        PageLeases::note_recall(&mut self.env, rank, file);
        let PageLeases { leases, asked_for, size_recalls, news, .. } = &mut self.env.pages;
        if !asked_for.contains_key(&file) && leases.get(&file).is_none_or(|(lessor, _)| *lessor != rank) {
            self.send_release(rank, file);
        } else if size_recalls.insert(file, rank).is_none() {
            news.push_back(PageNews::SizeRecalled(file));
        }
    }

    pub(super) fn on_size_unleased(&mut self, rank: RankId, file: Ino) {
        let PageLeases { leases, news, .. } = &mut self.env.pages;
        if let Some((_, state)) = leases.get_mut(&file).filter(|it| **it == (rank, State::OnlySize)) {
            mark!("client: follows a file with its lease on the size");
            *state = State::Doubted;
            news.push_back(PageNews::Doubted(file));
        }
    }

    /// The rank has no room to track it. The owner does without, and so compares versions whenever it would have relied on it.
    pub(super) fn on_pages_refused(&mut self, file: Ino) {
        self.env.pages.asked_for.entry(file).and_modify(|meanwhile| meanwhile.is_refused = true);
        self.env.pages.unbroken.remove(&file);
        self.env.pages.own_versions.remove(&file);
        if !self.are_pages_recalled(file) {
            self.env.pages.leases.remove(&file);
        }
    }

    fn send_release(&mut self, rank: RankId, file: Ino) {
        self.tell_lessor(rank, ToRank::ReleasePages(file));
    }

    fn tell_lessor(&mut self, rank: RankId, message: ToRank) {
        if let Some(session) = self.sessions.get(&rank) {
            session.link.send(message, &mut self.env);
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SavedLeases {
    leases: BTreeMap<Ino, (RankId, State)>,
    own_versions: BTreeMap<Ino, u64>,
    storing: BTreeSet<Ino>,
}

impl PageLeases {
    pub fn is_at_rest(&self) -> bool {
        self.asked_for.is_empty()
            && self.ranges.is_empty()
            && self.size_recalls.is_empty()
            && self.news.is_empty()
    }

    pub fn save(&self) -> SavedLeases {
        // These are empty at rest, or last only for one connection or one grant.
        let PageLeases {
            leases,
            own_versions,
            storing,
            asked_for: _,
            ranges: _,
            size_recalls: _,
            news: _,
            unbroken: _,
            owed: _,
            // The successor hears these from the ranks.
            passed: _,
            passed_earlier: _,
            unheard: _,
        } = self;
        SavedLeases { leases: leases.clone(), own_versions: own_versions.clone(), storing: storing.clone() }
    }

    /// The other leases come into doubt as their sessions connect.
    pub fn resume(&mut self, SavedLeases { leases, own_versions, storing }: SavedLeases) {
        self.news.extend(leases.iter().filter_map(|(&file, (_, state))| match state {
            State::Doubted => Some(PageNews::Doubted(file)),
            State::Recalled => Some(PageNews::Recalled(file)),
            State::Held | State::Partial | State::OnlySize => None,
        }));
        (self.leases, self.own_versions, self.storing) = (leases, own_versions, storing);
    }
}
