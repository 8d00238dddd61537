//! Follows the chain of segments. When it is behind, it guesses the next names and reads them in parallel;
//! a guess is used only once the segment before it has named it.

use std::collections::{BTreeMap, VecDeque};

use rankfs_proto::{Epoch, Instant, machine::Job, mark};

use super::{
    Position,
    frame::Label,
    stretch::{self, Request, Stretch},
};
use crate::{
    Ledger, Tuning,
    failure::{Failure, Fallible, Flaw},
    objects::{Id, Object, Objects},
};

/// A new follower has a few segments to read as a rule.
const FIRST_PARALLEL_READS: usize = 4;
/// More than a server has threads for a replay, since some wait for the store and some for their turn to be applied.
const MAX_PARALLEL_READS: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket(u64);

pub struct Chain<N> {
    pub at: Position,
    /// Every segment that has not been seen trimmed, in order.
    pub segments: Vec<Id>,
    /// Of the last frame read.
    pub label: Option<Label>,
    /// The volume at which each writer has left off. A stretch counts for the last that wrote in it.
    terms: BTreeMap<Epoch, u64>,
    reads: VecDeque<Read<N>>,
    /// Doubles with each segment that turns out to be complete.
    width: usize,
    tickets: u64,
    /// When to look again, having found the end.
    rest_until: Instant,
    pub end: Option<End>,
}

/// The sealed end of the journal.
#[derive(Clone, Copy)]
pub struct End {
    /// Beyond the last sound frame if the tail is torn.
    pub offset: u64,
    /// The tail is not torn but rotten, and an administrator has given it up.
    pub is_abandoned: bool,
    pub sealed_at: Instant,
}

struct Read<N> {
    ticket: Ticket,
    request: Request,
    guessed: bool,
    result: Option<Fallible<Stretch<N>>>,
}

pub type ReadJob<N> = (Ticket, Job<Fallible<Stretch<N>>>);

impl<N: Send + 'static> Chain<N> {
    pub fn new(at: Position) -> Chain<N> {
        let (segments, reads, rest_until) = (vec![at.segment], VecDeque::new(), Instant(0));
        Chain {
            at,
            segments,
            label: None,
            terms: BTreeMap::new(),
            reads,
            width: FIRST_PARALLEL_READS,
            tickets: 0,
            rest_until,
            end: None,
        }
    }

    /// When there will be something to read, unless a job comes back first.
    pub fn wake(&self, now: Instant) -> Instant {
        if self.rest_until > now { self.rest_until } else { Instant::NEVER }
    }

    /// Whether it has found the end while tailing.
    pub fn has_rested(&self) -> bool {
        self.rest_until > Instant(0)
    }

    /// The journal's volume up to its sealed end, with any tail that is to be cut.
    pub fn sealed_volume(&self) -> Option<u64> {
        self.end.map(|end| self.at.volume + end.offset - self.at.offset)
    }

    /// The most that any one holder has written after the volume `since`.
    pub fn longest_term(&self, since: u64) -> u64 {
        let ends = self.terms.values().map(|end| since.max(*end));
        [since]
            .into_iter()
            .chain(ends.clone())
            .zip(ends)
            .map(|(start, end)| end.saturating_sub(start))
            .max()
            .unwrap_or(0)
    }

    /// The successor has itself appended to the sealed end, and must read that.
    pub fn reopen(&mut self) {
        self.end = None;
    }

    /// Stops resting, and stops waiting for reads that cannot find the sealed end.
    pub fn hurry(&mut self) {
        self.rest_until = Instant(0);
        self.reads.clear();
    }

    pub fn next_read<L: Ledger<Edit = N>>(
        &mut self,
        now: Instant,
        seal: Option<Epoch>,
        objects: &Objects,
        tuning: &Tuning,
    ) -> Option<ReadJob<N>> {
        if self.reads.front().is_some_and(|read| read.request.segment != self.at.segment) {
            self.reads.clear();
        }
        if self.end.is_some() || now < self.rest_until || self.reads.len() >= self.width {
            return None;
        }
        let guess = self.reads.back().map(|read| read.request.segment.next());
        let (segment, offset) = guess.map_or((self.at.segment, self.at.offset), |segment| (segment, 0));
        let request = Request { segment, offset, seal, block_bytes: tuning.block_bytes };
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        self.reads.push_back(Read { ticket, request, guessed: guess.is_some(), result: None });
        Some((ticket, Job::heavy(stretch::read::<L>(objects.clone(), request))))
    }

    pub fn deliver(&mut self, ticket: Ticket, result: Fallible<Stretch<N>>) {
        if let Some(read) = self.reads.iter_mut().find(|read| read.ticket == ticket) {
            read.result = Some(result);
        }
    }

    /// The next stretch in the journal's order, if it has come. `at` is then just after it.
    pub fn pop(
        &mut self,
        now: Instant,
        objects: &Objects,
        tuning: &Tuning,
        claimed: bool,
    ) -> Option<Fallible<Stretch<N>>> {
        let front = self.reads.front_mut().filter(|read| read.request.segment == self.at.segment)?;
        let (result, request, guessed) = (front.result.take()?, front.request, front.guessed);
        self.reads.pop_front();
        let result = result.and_then(|stretch| self.step_over(stretch, objects));
        let complete = self.at.segment != request.segment;
        if !complete {
            self.reads.clear();
        }
        self.width = if complete { (self.width * 2).min(MAX_PARALLEL_READS) } else { 1 };
        match &result {
            Err(Failure::Missing(_)) if guessed => {
                mark!("database: a segment was guessed before it existed");
                return None;
            }
            Ok(stretch) if !complete && request.seal.is_some() => {
                // Not when this read came back: a guess can be sealed before the append that names it.
                self.end =
                    Some(End { offset: stretch.position, is_abandoned: stretch.has_rot, sealed_at: now });
            }
            Ok(_) if !complete && !claimed => self.rest_until = now + tuning.tail_every,
            _ => {}
        }
        Some(result)
    }

    fn step_over(&mut self, stretch: Stretch<N>, objects: &Objects) -> Fallible<Stretch<N>> {
        let Some((first, last)) = stretch.labels.filter(|_| !stretch.cuts_earlier) else {
            return Ok(stretch);
        };
        if first.after != self.at.seq {
            return Err(Flaw::Malformed.at(&objects.name(Object::Segment(self.at.segment)), self.at.offset));
        }
        self.at.seq += stretch.records;
        self.at.advance(stretch.end, last.next);
        self.segments.extend(last.next);
        self.label = Some(last);
        self.terms.insert(last.epoch, self.at.volume);
        Ok(stretch)
    }
}
