//! What a purge asks each session.
//!
//! Most clients have never been shown most deleted files. So a crowd first gets an outline of several parts, which names only
//! their stretches of inode numbers, and each session is then asked about the parts that it says it may know.

use std::{ops::Range, sync::Arc};

use itertools::Itertools;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino, Timestamp,
    hash::HashMap,
    session::{Candidates, MAX_CANDIDATES, PartsMask, ToClient, stretch_of},
};

use super::census::Questions;

/// Shorter than other parts, since a client that knows one candidate is sent them all.
const OUTLINED_CANDIDATES: usize = MAX_CANDIDATES / 4;

#[derive(Default)]
pub struct Round {
    first_number: u64,
    /// For an expiry. See [`Candidates::unless_used_since`].
    unless_used_since: Option<Timestamp>,
    questions: Vec<Question>,
    /// The parts of its latest outline that each session has yet to be asked about, if there are any.
    wanted: HashMap<SessionNo, PartsMask>,
}

struct Question {
    about: About,
    /// The places of the parts that share its outline. For a part with no outline, only its own.
    group: Range<u64>,
}

enum About {
    Outline(Arc<[Candidates]>),
    Part(Candidates),
}

impl Questions for Round {
    /// What a client says unasked may not arrive, and lacks the files that a kernel uses without opening them.
    const NEED_ANSWERS: bool = true;

    fn at(&self, place: u64) -> impl IntoIterator<Item = ToClient> {
        let census = self.first_number + place;
        match &self.questions[place as usize].about {
            About::Outline(parts) => vec![ToClient::Outline { census, parts: parts.clone() }],
            About::Part(part) => vec![ToClient::Candidates(part.clone()), ToClient::Census(census)],
        }
    }
}

impl Round {
    pub fn new(first_number: u64) -> Round {
        Round { first_number, ..Round::default() }
    }

    pub fn of_expiry(first_number: u64, scanned_at: Timestamp) -> Round {
        Round { first_number, unless_used_since: Some(scanned_at), ..Round::default() }
    }

    fn candidates(&self, sorted: &[Ino], are_trees: bool) -> Candidates {
        let mut candidates = Candidates::new(sorted, are_trees);
        candidates.unless_used_since = self.unless_used_since;
        candidates
    }

    pub fn len(&self) -> u64 {
        self.questions.len() as u64
    }

    pub fn number_of(&self, place: u64) -> u64 {
        self.first_number + place
    }

    pub fn add(&mut self, sorted: &[Ino], are_trees: bool) {
        for part in sorted.chunks(MAX_CANDIDATES) {
            let group = self.len()..self.len() + 1;
            self.questions.push(Question { about: About::Part(self.candidates(part, are_trees)), group });
        }
    }

    pub fn add_with_outlines(&mut self, sorted: &[Ino]) {
        let stretches = |part: &[Ino]| part.iter().copied().map(stretch_of).dedup().collect_vec();
        let mut parts = sorted.chunks(OUTLINED_CANDIDATES).map(|part| (part, stretches(part))).peekable();
        while parts.peek().is_some() {
            let (mut chosen, mut room) = (Vec::new(), MAX_CANDIDATES);
            while chosen.len() < PartsMask::BITS as usize
                && let Some((part, stretches)) = parts.next_if(|(_, stretches)| stretches.len() <= room)
            {
                room -= stretches.len();
                chosen.push((self.candidates(part, false), self.candidates(&stretches, false)));
            }
            let group = self.len() + 1..self.len() + 1 + chosen.len() as u64;
            let (parts, outline): (Vec<_>, Vec<_>) = chosen.into_iter().unzip();
            let abouts =
                [About::Outline(outline.into())].into_iter().chain(parts.into_iter().map(About::Part));
            self.questions.extend(abouts.map(|about| Question { about, group: group.clone() }));
        }
    }

    /// The session has answered the question at `place`, with `known` if that was an outline. Returns its next.
    pub fn next_place(&mut self, session: SessionNo, place: u64, known: Option<PartsMask>) -> Option<u64> {
        let group = &self.questions[place as usize].group;
        let wanted = self.wanted.remove(&session).or(known).unwrap_or_default();
        let next = (group.start + u64::from(wanted.trailing_zeros())).clamp(place + 1, group.end);
        if next < group.end && !wanted.is_power_of_two() {
            self.wanted.insert(session, wanted & (wanted - 1));
        }
        (next < self.len()).then_some(next)
    }
}

#[test]
fn a_session_is_asked_about_every_candidate_in_a_stretch_that_it_knows() {
    let sorted = (0..200_000).map(|n| Ino(if n < 150_000 { n } else { n * 1000 })).collect_vec();
    let mut round = Round::new(7);
    round.add_with_outlines(&sorted);
    round.add(&[Ino(u64::MAX)], true);
    for every in [1, 7, 1000, u64::MAX] {
        let knows = |stretch: Ino| stretch.0 % every == every - 1;
        let (mut place, mut asked) = (Some(0), Vec::new());
        while let Some(now) = place {
            let known = match &round.questions[now as usize].about {
                About::Outline(parts) => Some(Candidates::parts_with(parts, knows)),
                About::Part(part) => {
                    asked.extend(part.iter());
                    None
                }
            };
            place = round.next_place(1, now, known);
        }
        let known = sorted.iter().filter(|&&ino| knows(stretch_of(ino))).collect_vec();
        assert!(
            known.iter().all(|ino| asked.binary_search(ino).is_ok()) && asked.pop() == Some(Ino(u64::MAX))
        );
        assert!(asked.len() <= known.len() * OUTLINED_CANDIDATES && asked.is_sorted_by(|a, b| a < b));
    }
}
