//! Working off a batch of names that `rankfs find --delete` proposes. See `rankfs_proto::expiry`.
//!
//! As for a [purge](super::purge), the files' cores are no longer leased, a census asks every session, and a file is spared
//! if it is claimed in an answer or by a later open. All this is only in memory. The command sends the batch again to a successor.
//!
//! A client that has left, or has forgotten what it had open, cannot answer. Every file is then spared whose times would
//! not show that client's use.

use std::{collections::VecDeque, time::Duration};

use itertools::Itertools;
use rankfs_database::ChangesRoom;
use rankfs_namespace::{maintenance::Expiring, rows::SessionNo};
use rankfs_proto::{
    Errno, Ino, Instant, RankId, Timestamp,
    expiry::{Batch, Expire, Fate, Stage},
    machine::Conn,
    probe::Breach,
    session::PartsMask,
};

use super::{census::Census, questions::Round};
use crate::{
    coherence::Unclaimed,
    context::Context,
    sessions::Sessions,
    tasks::{Goal, Progress, Wait, Work},
};

/// So a command that has been killed removes nothing for long after that.
const GIVE_UP_AFTER: Duration = Duration::from_secs(8);
const SLOW_CENSUS: Duration = Duration::from_secs(3);
/// Steps make up for this much of a delay, such as the one between two batches.
const CATCH_UP: Duration = Duration::from_millis(50);
/// The last files of a batch have been purged by then.
const ECHO: Duration = Duration::from_secs(20);
/// A command that is further ahead would take fresh files for old. It checks more closely itself, except at level 2.
const MAX_SECONDS_BEHIND: i64 = 3600;
/// It is set in the number of each question, and in none of a purge's.
const OWN_NUMBERS: u64 = 1 << 31;
/// Other commands' batches may be finished before one has asked for its fates.
const BATCHES_REMEMBERED: usize = 16;

pub struct Expiry {
    /// The monitors' clocks differ, and too few are heard to tell which is right.
    pub is_time_disputed: bool,
    running: Option<Running>,
    /// The last batches that were finished.
    done: VecDeque<(u64, Vec<Fate>)>,
    next_number: u64,
    last_step_at: Option<Instant>,
}

struct Running {
    /// Its names go to the task when the census is over.
    batch: Batch,
    census: Option<Census<Round>>,
    /// The ranks that had not retired when the census began. The clients of one that does may not have been asked.
    living: Vec<RankId>,
    polled_at: Instant,
    is_given_up: bool,
    /// It has been given up because the store has no room even for removals.
    lacks_room: bool,
    has_forgetful_client: bool,
    /// How far this machine's clock is behind the command's.
    seconds_behind: i64,
    next_step_at: Instant,
    /// How many names that allows for.
    paced: usize,
}

impl Running {
    fn review(&mut self, cx: &Context) {
        self.lacks_room |= cx.db.room_for_changes() == ChangesRoom::NoneBesideSnapshots;
        self.is_given_up |= self.lacks_room
            || cx.now.instant - self.polled_at > GIVE_UP_AFTER
            || self.living.iter().copied().ne(cx.map.living());
    }

    /// Since when a use would spare a file, if some client's uses in that time are unknown.
    fn blind_since(&self, cx: &Context) -> Option<Timestamp> {
        let Batch { scanned_at, unused_since, .. } = self.batch;
        if unused_since.is_some() && cx.db.ledger().reads_missed_until >= unused_since {
            return Some(Timestamp { seconds: i64::MIN, nanos: 0 });
        }
        let since = unused_since.unwrap_or(scanned_at);
        let by_our_clock = Timestamp { seconds: since.seconds.saturating_sub(self.seconds_behind), ..since };
        let has_left = cx.db.ledger().last_departure >= Some(by_our_clock);
        let blind = has_left.then_some(since).or(self.has_forgetful_client.then_some(scanned_at));
        blind.filter(|_| !Breach::ExpiryWithoutWitnesses.planted())
    }
}

impl Expiry {
    pub(super) fn new(epoch: u64) -> Expiry {
        Expiry {
            is_time_disputed: false,
            running: None,
            done: VecDeque::new(),
            last_step_at: None,
            next_number: epoch << 32 | OWN_NUMBERS,
        }
    }

    pub(super) fn census(&mut self) -> Option<&mut Census<Round>> {
        self.running.as_mut()?.census.as_mut()
    }

    /// A command waits for each batch's census, and the next would wait for whoever is silent by then.
    pub(super) fn waits_for(&self, no: SessionNo) -> bool {
        let census = self.running.as_ref().and_then(|running| running.census.as_ref());
        census.is_some_and(|census| census.place_of(no).is_some())
    }

    /// Whether the files that wait to be purged are likely to be an expiry's. Nobody is in a hurry for those.
    pub fn is_recent(&self, now: Instant) -> bool {
        self.last_step_at.is_some_and(|last| now < last + ECHO)
    }

    /// Whether the question with this number is an expiry's.
    pub fn has_asked(&self, number: u64) -> bool {
        number & OWN_NUMBERS != 0
    }

    pub fn request(
        &mut self,
        cx: &mut Context,
        unclaimed: &mut Unclaimed,
        sessions: &Sessions,
        request: &Expire,
    ) -> Stage {
        let id = match request {
            Expire::Begin(batch) => batch.id,
            Expire::Poll(id) | Expire::Withdraw(id) => *id,
        };
        if let Some((_, fates)) = self.done.iter().find(|(done, _)| *done == id) {
            return Stage::Done(fates.clone());
        }
        if let (Expire::Begin(batch), None) = (request, &self.running) {
            self.begin(cx, unclaimed, sessions, Batch::clone(batch));
        }
        let Some(running) = self.running.as_mut().filter(|it| it.batch.id == id) else {
            return Stage::Unknown;
        };
        running.polled_at = cx.now.instant;
        running.is_given_up |= matches!(request, Expire::Withdraw(_)) && !Breach::UnwithdrawnExpiry.planted();
        Stage::Running {
            waits_for: running.census.as_ref().and_then(|it| it.waits_for(cx, SLOW_CENSUS, |_| true)),
        }
    }

    fn begin(&mut self, cx: &mut Context, unclaimed: &mut Unclaimed, sessions: &Sessions, batch: Batch) {
        cx.budget.count_entries(batch.names.len());
        unclaimed.set_expiring(batch.names.iter().map(|it| (it.file, it.home)));
        let files = batch.names.iter().map(|it| it.file).sorted_unstable().dedup().collect_vec();
        let mut round = Round::of_expiry(self.next_number, batch.scanned_at);
        if sessions.rest().is_some() {
            round.add_with_outlines(&files)
        } else {
            round.add(&files, false)
        }
        self.next_number += round.len();
        let is_asked = |no| !files.is_empty() && !cx.db.ledger().commands.contains(&no);
        let (theirs, ours) = (batch.sent_at, cx.now.wall);
        self.running = Some(Running {
            seconds_behind: if theirs > ours { theirs.seconds.saturating_sub(ours.seconds - 1) } else { 0 },
            batch,
            census: Some(Census::begin_in_turns(cx, sessions, round, is_asked)),
            living: cx.map.living().collect(),
            polled_at: cx.now.instant,
            is_given_up: false,
            lacks_room: false,
            has_forgetful_client: false,
            next_step_at: Instant(0),
            paced: 0,
        });
    }

    /// Its memory of what it has had open does not reach back to the scan.
    pub fn note_forgetful_client(&mut self) {
        self.running.iter_mut().for_each(|running| running.has_forgetful_client = true);
    }

    /// A session's answer: the files that it uses or, to an outline, the `parts` that it knows. A lie can only keep
    /// files, as opening them would, so it needs no proof.
    pub fn hear(
        &mut self,
        cx: &mut Context,
        unclaimed: &mut Unclaimed,
        (no, conn): (SessionNo, Conn),
        number: u64,
        (used, parts): (&[Ino], Option<PartsMask>),
    ) {
        if let Some(census) = self.census()
            && let Some(place) =
                census.place_of(no).filter(|&place| census.questions.number_of(place) == number)
        {
            used.iter().for_each(|&file| unclaimed.spare(file));
            let next = census.questions.next_place(no, place, parts);
            census.answered(cx, (no, conn), next, true);
        }
    }

    /// Says whether there are sessions left to ask.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        unclaimed: &mut Unclaimed,
        sessions: &Sessions,
    ) -> bool {
        let Some(running) = &mut self.running else {
            unclaimed.end_expiry();
            return false;
        };
        running.review(cx);
        let Some(census) = &mut running.census else { return false };
        if !running.is_given_up {
            census.ask_more(cx, sessions);
            if !census.is_over() {
                return census.is_beginning();
            }
        }
        running.census = None;
        let (names, blind_since) = (std::mem::take(&mut running.batch.names), running.blind_since(cx));
        let is_time_unsure = self.is_time_disputed || running.seconds_behind > MAX_SECONDS_BEHIND;
        if is_time_unsure && names.iter().any(|it| it.successor.is_none()) {
            self.finished(&vec![Fate::Refused(Errno::Invalid); names.len()]);
        } else if running.batch.per_second > 0 {
            let expiring = Expiring::new(names, running.batch.unused_since, blind_since);
            cx.spawn(Goal::background(Work::Expire(Box::new(expiring)), None));
        } else {
            let fates = names.iter().map(|name| match () {
                () if running.is_given_up => Fate::Untried,
                () if !unclaimed.is_expiring(name.file) => Fate::InUse,
                () if blind_since.is_some_and(|since| since < name.traceless_until) => Fate::Unproven,
                () => Fate::Idle,
            });
            let fates = fates.collect_vec();
            self.finished(&fates);
        }
        false
    }

    /// Waits until the next step is due, and returns those of its files that nobody uses.
    pub(super) fn begin_step(
        &mut self,
        cx: &Context,
        unclaimed: &Unclaimed,
        expiring: &mut Expiring,
    ) -> Progress<Vec<Ino>> {
        let running = self.running.as_mut().expect("a batch runs until its task has ended");
        running.review(cx);
        let unpaid = expiring.fates().len() - std::mem::replace(&mut running.paced, expiring.fates().len());
        running.next_step_at = running.next_step_at.max(cx.now.instant.minus(CATCH_UP))
            + Duration::from_secs(unpaid as u64) / running.batch.per_second;
        // One step in a turn, so that requests which have come meanwhile go first.
        let due = running.next_step_at.max(self.last_step_at.unwrap_or_default() + Duration::from_nanos(1));
        if running.is_given_up {
            expiring.give_up();
        } else if cx.now.instant < due {
            return Err(Wait::Until(due).into());
        }
        self.last_step_at = Some(cx.now.instant);
        Ok(expiring.next_files().filter(|&file| unclaimed.is_expiring(file)).collect())
    }

    pub(super) fn finished(&mut self, fates: &[Fate]) {
        if let Some(running) = self.running.take() {
            self.done.truncate(BATCHES_REMEMBERED - 1);
            let untried = if running.lacks_room { Fate::Refused(Errno::NoSpace) } else { Fate::Untried };
            let fates = fates.iter().map(|&fate| if fate == Fate::Untried { untried } else { fate });
            self.done.push_front((running.batch.id, fates.collect()));
        }
    }
}
