//! Logs each call that has taken over a second, with the ranks that it went to and what it waited for.

use std::{fmt, time::Duration};

use itertools::Itertools;
use rankfs_proto::{Instant, RankId, SLOW_LOG};

use super::{Call, Payer};

const LOGGED_FROM: Duration = Duration::from_secs(1);
/// A younger call is not looked at, so that the usual one costs nothing.
pub(super) const WATCHED_FROM: Duration = Duration::from_millis(250);
/// A takeover ends thousands of a busy mount's calls at once.
const LINES_PER_SECOND: u32 = 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    NoMap,
    Unreachable(RankId),
    NotWelcomed(RankId),
    NoRoom(RankId),
    Congested(RankId),
    /// Nothing at all has come from the rank lately: it, or the network, stands still.
    Silent(RankId),
    /// The rank answers other messages. Its own log says what it waits for.
    Unanswered(RankId),
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Cause::NoMap => write!(f, "it has no rank map that says where to send a call"),
            Cause::Unreachable(rank) => write!(f, "it cannot connect to the holder of rank {rank}"),
            Cause::NotWelcomed(rank) => write!(f, "the holder of rank {rank} has yet to take its session in"),
            Cause::NoRoom(rank) => write!(f, "rank {rank} has no room for a call"),
            Cause::Congested(rank) => write!(f, "the link to the holder of rank {rank} is overfull"),
            Cause::Silent(rank) => write!(f, "rank {rank} has not answered a call, nor sent anything else"),
            Cause::Unanswered(rank) => write!(f, "rank {rank} has not answered a call"),
        }
    }
}

pub(super) struct OpenCall {
    pub began: Instant,
    /// Where it was last sent.
    pub rank: Option<RankId>,
    pub payer: Option<Payer>,
    first_rank: Option<RankId>,
    kind: &'static str,
    sendings: u32,
    /// Each cause that was seen, and the call's age when it first was.
    causes: Vec<(Cause, Duration)>,
}

impl OpenCall {
    pub fn new(call: &Call, began: Instant) -> OpenCall {
        let (kind, caller) = match call {
            Call::Read { caller, .. } => ("read", Some(caller)),
            Call::Change { caller, .. } => ("change", Some(caller)),
            Call::Sync { caller, .. } => ("sync", Some(caller)),
            Call::Close { .. } => ("close", None),
            Call::UseProgram { .. } => ("lock on a program", None),
        };
        OpenCall {
            began,
            rank: None,
            payer: caller.map(Payer::of),
            first_rank: None,
            kind,
            sendings: 0,
            causes: Vec::new(),
        }
    }

    pub fn sent(&mut self, to: RankId) {
        self.first_rank.get_or_insert(to);
        self.rank = Some(to);
        self.sendings = self.sendings.saturating_add(1);
    }

    pub fn waits_for(&mut self, cause: Cause, now: Instant) {
        if self.causes.iter().all(|(seen, _)| *seen != cause) {
            self.causes.push((cause, now - self.began));
        }
    }

    fn describe(&self, took: Duration) -> String {
        let route = match self.first_rank.zip(self.rank) {
            None => String::new(),
            Some((rank, _)) if self.sendings == 1 => format!(" at rank {rank}"),
            Some((first, last)) => format!(" and {} tries, from rank {first} to rank {last}", self.sendings),
        };
        let causes = self
            .causes
            .iter()
            .map(|(cause, age)| format!("; at {:.1} s {cause}", age.as_secs_f64()))
            .join("");
        format!("a {} took {:.2} s{route}{causes}", self.kind, took.as_secs_f64())
    }
}

#[derive(Default)]
pub(super) struct SlowLog {
    second_ends: Instant,
    lines: u32,
    left_out: u64,
}

impl SlowLog {
    pub fn note_end(&mut self, call: &OpenCall, now: Instant) {
        self.line_for(call, now).inspect(|line| tracing::info!(target: SLOW_LOG, "{line}"));
    }

    fn line_for(&mut self, call: &OpenCall, now: Instant) -> Option<String> {
        let took = Some(now - call.began).filter(|&took| took >= LOGGED_FROM)?;
        if now >= self.second_ends {
            (self.second_ends, self.lines) = (now + Duration::from_secs(1), 0);
        }
        if self.lines == LINES_PER_SECOND {
            self.left_out += 1;
            return None;
        }
        self.lines += 1;
        Some(match std::mem::take(&mut self.left_out) {
            0 => call.describe(took),
            more => format!("{} ({more} earlier slow calls are not logged)", call.describe(took)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_slow_calls_is_counted_and_not_logged() {
        let at = |millis| Instant(0) + Duration::from_millis(millis);
        let (mut log, mut call) =
            (SlowLog::default(), OpenCall::new(&Call::Close { patience: LOGGED_FROM }, at(0)));
        call.sent(3);
        call.waits_for(Cause::Unreachable(3), at(300));
        call.waits_for(Cause::Unreachable(3), at(600));
        assert_eq!(log.line_for(&call, at(999)), None);
        assert_eq!((0..25).filter_map(|_| log.line_for(&call, at(1500))).count(), 10);
        assert_eq!(
            log.line_for(&call, at(2500)).unwrap(),
            "a close took 2.50 s at rank 3; at 0.3 s it cannot connect to the holder of rank 3 \
             (15 earlier slow calls are not logged)"
        );
    }
}
