//! Letting a reader reach the end of a file that keeps growing.
//!
//! If other nodes append faster than a round trip, each read finds what came during the last, and `cat` never ends. Giving it
//! an end that is no longer true would be a wrong answer. So it asks the rank for a short *turn*, in which the writers wait.

use std::time::{Duration, Instant};

/// A reader that rests for more than this many times its longest read is not trying to reach the end.
const LONGEST_REST: u32 = 8;
/// Each turn doubles these, so a reader that follows a log for good costs its writers only a few.
const ROUNDS_FOR_A_TURN: u32 = 8;
const TIME_FOR_A_TURN: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u32 = 16;
/// The round that is under way, one for the last bytes, one that finds none, and one to spare.
const ROUNDS_IN_A_TURN: u32 = 4;

#[derive(Default)]
pub(super) struct Chase {
    run: Option<Run>,
    turns: u32,
}

/// Reads that have followed each other closely since one of them first came to the end.
struct Run {
    began: Instant,
    last_ended: Instant,
    longest_read: Duration,
    end: u64,
    /// How often that has moved on.
    rounds: u32,
}

impl Chase {
    /// `end` is the file's, if the read has come to it. Returns the length of a turn to ask for.
    pub fn note_read(&mut self, began: Instant, now: Instant, end: Option<u64>) -> Option<Duration> {
        self.run.take_if(|run| began - run.last_ended > LONGEST_REST * run.longest_read.max(now - began));
        let run = match &mut self.run {
            Some(run) => run,
            none => {
                none.insert(Run { began, last_ended: now, longest_read: now - began, end: end?, rounds: 0 })
            }
        };
        (run.last_ended, run.longest_read) = (now, run.longest_read.max(now - began));
        run.end = end.filter(|&end| end > run.end)?;
        run.rounds += 1;
        let (rounds, lasted, times) = (run.rounds, now - run.began, 1 << self.turns.min(MAX_DOUBLINGS));
        if rounds < ROUNDS_FOR_A_TURN * times || lasted < TIME_FOR_A_TURN * times {
            return None;
        }
        (self.run, self.turns) = (None, self.turns + 1);
        Some(lasted / rounds * ROUNDS_IN_A_TURN)
    }

    /// For a read that has found nothing.
    pub fn end(&mut self) {
        self.run = None;
    }
}

#[test]
fn only_a_reader_that_never_rests_gets_turns_and_they_grow_rare() {
    let turns_in_an_hour = |read: u32, rest: u32, growth: u64| {
        let (mut chase, start, ms) = (Chase::default(), Instant::now(), Duration::from_millis(1));
        let rounds = (0..3_600_000 / (read + rest))
            .map(|round| (start + ms * round * (read + rest), u64::from(round)));
        let turns =
            rounds.filter_map(|(at, round)| chase.note_read(at, at + ms * read, Some(round * growth)));
        turns.map(|turn| turn.as_millis()).collect::<Vec<_>>()
    };
    let turns = turns_in_an_hour(60, 0, 100);
    assert!(turns.len() == 11 && turns.iter().all(|turn| (240..270).contains(turn)), "{turns:?}");
    assert_eq!([turns_in_an_hour(60, 1000, 100), turns_in_an_hour(60, 0, 0)], [[]; 2]);
}
