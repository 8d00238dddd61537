//! Deleting unlinked inodes and stubs once nobody can be using them. Their blocks go to the collector.
//!
//! Opening a file seldom reaches the rank. So each round [asks](super::questions) every session, and purges only those
//! that [nobody claims](crate::coherence::Unclaimed).

use std::time::Duration;

use rankfs_namespace::{
    maintenance::Purging,
    rows::{self, Purge, SessionNo, Table},
};
use rankfs_proto::{
    Ino, Instant, RankId, control::Keeper, machine::Conn, session::PartsMask, token::OpenToken,
};

use super::{Background, census::Census, keepers::Keepers, questions::Round, row_scan::RowScan};
use crate::{
    coherence::Unclaimed,
    context::Context,
    sessions::Sessions,
    tasks::{Wait, Work},
};

/// Between choosing what to purge and the census. No promise rests on it. It lets a client that has just been given
/// a handle open it, where that would otherwise fail.
const GRACE: Duration = Duration::from_secs(4);
/// While the store is full, writers are waiting for these files to go.
const GRACE_WHEN_FULL: Duration = Duration::from_secs(1);
const ITEMS_PER_TASK: usize = 128;
/// Beside an expiry a round is worked off in shorter tasks, spread over this part of the time in which it built up. So it
/// still keeps up with any rate of deletions. See journal 281.
const ITEMS_PER_GENTLE_TASK: usize = 4;
const GENTLE_PERCENT: u32 = 60;
const ITEMS_PER_LOOK: usize = 1024;
/// The rest of the queue waits for the next round.
const MAX_PER_ROUND: usize = 1 << 20;
const SLOW_CENSUS: Duration = Duration::from_secs(90);
/// Only an administrator can tell whether a client has reason to keep this many deleted files, so the log names it.
const MANY_KEPT: usize = 1000;
const REPORT_EVERY: Duration = Duration::from_secs(600);

pub struct Purger {
    pub(super) scan: RowScan,
    state: State,
    /// The number of the next census's first question.
    next_number: u64,
    /// The ranks that had not retired when the census began.
    living: Vec<RankId>,
    next_report: Instant,
    keepers: Keepers,
    last_census_at: Instant,
    chosen_at: Instant,
    /// How long the round has taken to build up, and how many inodes it has.
    growth: (Duration, usize),
    next_task_at: Instant,
}

enum State {
    Resting {
        until: Instant,
    },
    /// The end of this round's share of the queue is chosen, and its candidates are read once the grace is over.
    Listing {
        inodes: Vec<Ino>,
        trees: Vec<Ino>,
    },
    Counting(Census<Round>),
    Purging,
}

impl Purger {
    pub(super) fn new(now: Instant, epoch: u64) -> Purger {
        let scan = RowScan::new(Table::Purges.start(), Table::Purges.start(), now);
        Purger {
            scan,
            state: State::Resting { until: now },
            next_number: epoch << 32,
            living: Vec::new(),
            next_report: now,
            keepers: Keepers::default(),
            last_census_at: now,
            chosen_at: now,
            growth: <_>::default(),
            next_task_at: now,
        }
    }

    fn start_purging(&mut self, now: Instant) {
        self.keepers.end_census();
        self.scan.restart(now);
        (self.state, self.next_task_at) = (State::Purging, now);
    }

    pub(super) fn waits_for(&self, no: SessionNo) -> bool {
        matches!(&self.state, State::Counting(census) if census.place_of(no).is_some())
    }

    pub(super) fn census(&mut self) -> Option<&mut Census<Round>> {
        if let State::Counting(census) = &mut self.state { Some(census) } else { None }
    }
}

/// A client may not have heard yet of a file that it has made. It could not claim that, though its job is about to have it open.
fn ask_more(cx: &mut Context, census: &mut Census<Round>, unclaimed: &mut Unclaimed, sessions: &Sessions) {
    for (_, record) in cx.db.ledger().among(census.next_to_ask()) {
        record.unacknowledged_inodes(cx.id).for_each(|ino| unclaimed.claim(ino));
    }
    census.ask_more(cx, sessions);
}

impl Background {
    pub(super) fn purge(&mut self, cx: &mut Context, unclaimed: &mut Unclaimed, sessions: &Sessions) {
        // A census costs a crowd as much as a renewal does.
        let is_too_soon =
            sessions.rest().is_some_and(|rest| cx.now.instant < self.purge.last_census_at + 2 * rest)
                && !cx.db.needs_all_room()
                && cx.heir().is_none();
        self.purge.census().into_iter().for_each(|census| ask_more(cx, census, unclaimed, sessions));
        match &self.purge.state {
            State::Resting { until } if *until <= cx.now.instant && !is_too_soon => self.choose_round(cx),
            State::Listing { .. } => self.list_candidates(cx, unclaimed, sessions),
            State::Counting(census) if census.is_over() => {
                self.purge.start_purging(cx.now.instant);
                self.purge_some(cx, unclaimed);
            }
            State::Purging => self.purge_some(cx, unclaimed),
            State::Resting { .. } | State::Counting(_) => {}
        }
    }

    /// A rank's stubs keep its clients' files from being purged elsewhere. They cease to when it retires, and its
    /// clients have gone to its heir by then. A census that began before that may not have asked them.
    pub fn follow_map(&mut self, cx: &Context, unclaimed: &mut Unclaimed) {
        let has_asked = matches!(self.purge.state, State::Counting(_) | State::Purging);
        if has_asked && self.purge.living.iter().copied().ne(cx.map.living()) {
            unclaimed.claim_all();
        }
    }

    /// A session's answer to the purge's census. A confined credential is told of every candidate, and must not be
    /// able to keep them all.
    pub fn count_open(
        &mut self,
        cx: &mut Context,
        unclaimed: &mut Unclaimed,
        sessions: &Sessions,
        (no, conn): (SessionNo, Conn),
        number: u64,
        (open, tokens): (&[Ino], &[OpenToken]),
    ) {
        if open.len() >= MANY_KEPT && cx.now.instant >= self.purge.next_report {
            self.purge.next_report = cx.now.instant + REPORT_EVERY;
            tracing::warn!("{} says that it has at least {} deleted files open", cx.name_of(no), open.len());
        }
        let (Some(census), Some(identity)) = (self.purge.census(), sessions.identity(no)) else { return };
        if let Some(place) = census.place_of(no).filter(|&place| census.questions.number_of(place) == number)
        {
            if identity.path.is_some() {
                let genuine = tokens.iter().filter(|token| cx.key.has_signed(&identity.name, token));
                genuine.for_each(|token| unclaimed.claim(token.file));
                unclaimed.claim_if_inside(open, identity);
            } else {
                open.iter().for_each(|&ino| unclaimed.claim(ino));
            }
            let next = census.questions.next_place(no, place, None);
            census.answered(cx, (no, conn), next, true);
            self.purge.keepers.note_claims(no, open.len());
        }
    }

    pub fn keeper(&self, cx: &Context) -> Option<Keeper> {
        let (deleted_files, no) = self.purge.keepers.greatest()?;
        Some(Keeper { client: cx.name_of(no), deleted_files })
    }

    /// Its answer to an outline.
    pub fn note_known_parts(
        &mut self,
        cx: &mut Context,
        (no, conn): (SessionNo, Conn),
        number: u64,
        parts: PartsMask,
    ) {
        if let Some(census) = self.purge.census()
            && let Some(place) =
                census.place_of(no).filter(|&place| census.questions.number_of(place) == number)
        {
            let next = census.questions.next_place(no, place, Some(parts));
            census.answered(cx, (no, conn), next, true);
        }
    }

    /// The clients that keep deleted files from being freed, in words. The dead do so for a bounded time, and are left out.
    pub fn purge_waits_for(&self, cx: &Context, sessions: &Sessions) -> Option<String> {
        let State::Counting(census) = &self.purge.state else { return None };
        let clients = census.waits_for(cx, SLOW_CENSUS, |no| sessions.seems_alive(no, cx.now.instant))?;
        Some(format!("{clients} to say what it has open; until then no deleted file is freed"))
    }

    fn choose_round(&mut self, cx: &mut Context) {
        let (purger, end) = (&mut self.purge, Table::Purges.end_of(cx.db.durable()));
        let mut queued = false;
        let Ok(resume) = cx.db.scan(&purger.scan.from, &end, |_, _| {
            queued = true;
            false
        }) else {
            return;
        };
        let until = cx.now.instant + if cx.db.needs_all_room() { GRACE_WHEN_FULL } else { GRACE };
        purger.growth.0 = cx.now.instant - std::mem::replace(&mut purger.chosen_at, cx.now.instant);
        if queued {
            purger.scan.to = end;
            purger.scan.restart(until);
            purger.state = State::Listing { inodes: Vec::new(), trees: Vec::new() };
        } else {
            // Only tombstones so far, which need not be crossed again.
            purger.state = State::Resting { until: if resume.is_some() { cx.now.instant } else { until } };
            purger.scan.from = resume.unwrap_or(end);
        }
    }

    fn list_candidates(&mut self, cx: &mut Context, unclaimed: &mut Unclaimed, sessions: &Sessions) {
        let purger = &mut self.purge;
        let State::Listing { inodes, trees } = &mut purger.state else { return };
        let Some(rows) = purger.scan.next(&mut cx.db, cx.now.instant, ITEMS_PER_LOOK) else { return };
        let mut is_complete = purger.scan.end_of_pass().is_some();
        for (key, value) in rows {
            if inodes.len() + trees.len() == MAX_PER_ROUND {
                (purger.scan.to, is_complete) = (key.encode(), true);
                break;
            }
            if let Some(purge) = rows::decode::<Purge>(&value)
                && let Some(ino) = purge.candidate()
            {
                unclaimed.add(ino);
                if let Purge::Tree(_) = purge { trees.push(ino) } else { inodes.push(ino) }
            }
        }
        if is_complete {
            purger.growth.1 = inodes.len() + trees.len();
            let mut round = Round::new(purger.next_number);
            inodes.sort_unstable();
            trees.sort_unstable();
            if sessions.rest().is_some() {
                round.add_with_outlines(inodes)
            } else {
                round.add(inodes, false)
            }
            // A client may use a file inside one without having met its top.
            round.add(trees, true);
            purger.next_number += round.len();
            purger.living = cx.map.living().collect();
            if round.len() == 0 {
                return purger.start_purging(cx.now.instant);
            }
            let confined = |no| sessions.identity(no).filter(|identity| identity.path.is_some());
            self.defiant.iter().filter_map(|&no| confined(no)).for_each(|it| unclaimed.claim_all_inside(it));
            let is_asked = |no| !self.defiant.contains(&no) || confined(no).is_none();
            let mut census = Census::begin_in_turns(cx, sessions, round, is_asked);
            ask_more(cx, &mut census, unclaimed, sessions);
            (purger.state, purger.last_census_at) = (State::Counting(census), cx.now.instant);
            // Nothing more is to be read until the census is over.
            purger.scan.rest();
        }
    }

    fn purge_some(&mut self, cx: &mut Context, unclaimed: &mut Unclaimed) {
        let (now, purger) = (cx.now.instant, &mut self.purge);
        let (took, inodes) = purger.growth;
        let is_gentle = self.expiry.is_recent(now)
            && (ITEMS_PER_LOOK..MAX_PER_ROUND).contains(&inodes)
            && !cx.db.needs_all_room();
        if is_gentle && now < purger.next_task_at {
            cx.tasks.wake_at(purger.next_task_at, Wait::Until(purger.next_task_at));
            return purger.scan.rest();
        }
        let most = if is_gentle { ITEMS_PER_GENTLE_TASK } else { ITEMS_PER_TASK };
        let Some(rows) = purger.scan.next(&mut cx.db, now, most) else { return };
        if is_gentle {
            purger.next_task_at =
                purger.next_task_at + took * GENTLE_PERCENT / 100 * rows.len() as u32 / inodes as u32;
        }
        let queued = rows.into_iter().filter_map(|(key, value)| Some((key, rows::decode(&value)?)));
        if let Some(purging) = Purging::new(queued) {
            purger.scan.start(cx, Work::Purge(purging));
        } else if purger.scan.end_of_pass().is_some() {
            unclaimed.claim_all();
            purger.scan.from = purger.scan.to.clone();
            purger.scan.rest();
            purger.state = State::Resting { until: now };
        }
    }
}
