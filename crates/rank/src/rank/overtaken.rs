//! Lets a writer through a file that keeps changing, and a reader reach its end.
//!
//! A change of contents names the version that it is meant for, so that a killed job's cannot land on its rerun's. If
//! others have changed the file since, it is refused and sent again. So a few appenders could keep a log from ever being
//! truncated. When one session has been refused several times in a row, the others wait a moment for its next try.
//! Each such turn is followed by as long again with none, since a client can be refused on purpose.
//! A reader asks for its turn, on the same terms.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rankfs_database::Seq;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Errno, Ino, Instant, Resource,
    ops::{Change, Outcome, SetAttr},
    session::{Proviso, Request},
};

use crate::{
    context::Context,
    tasks::{Progress, Wait},
};

const REFUSALS_FOR_A_TURN: u32 = 4;
/// How long others wait for a try that may never come, once its client can have heard of the refusal.
const TURN: Duration = Duration::from_millis(200);
/// A client may be slower than that, so each further refusal doubles its turn, this many times at most.
const MAX_DOUBLINGS: u32 = 5;
/// However often others are refused, a change waits no longer than this for their turns.
const LONGEST_WAIT: Duration = TURN.saturating_mul(2 << MAX_DOUBLINGS);
/// Writers wait for all of it, and no job is to wait long for a reader.
const LONGEST_TURN_OF_A_READER: Duration = Duration::from_secs(1);
/// Long enough for another try behind a slow store.
const REMEMBERED_FOR: Duration = Duration::from_secs(20);
const MAX_FILES: usize = 4096;

/// For each file, the one session that is next to get a turn.
#[derive(Default)]
pub struct Overtaken(BTreeMap<Ino, Loser>);

struct Loser {
    session: SessionNo,
    /// Zero once it has got through.
    refusals: u32,
    /// The record of the last refusal that counted, and the last time at which that was not known to be durable.
    refused: (Seq, Instant),
    /// The file's latest turn, whosever that was.
    turn: Range<Instant>,
}

impl Loser {
    fn length_of_turn(&self) -> Duration {
        TURN * (1 << self.refusals.saturating_sub(REFUSALS_FOR_A_TURN).min(MAX_DOUBLINGS))
    }

    fn next_turn_from(&self) -> Instant {
        self.turn.end + (self.turn.end - self.turn.start)
    }

    fn has_turn(&self) -> bool {
        self.refusals >= REFUSALS_FOR_A_TURN
    }
}

impl Overtaken {
    pub fn note(
        &mut self,
        cx: &mut Context,
        (session, request): (SessionNo, &Request),
        outcome: Outcome,
        seq: Seq,
    ) {
        let Some(file) = file_of(&request.change) else { return };
        let now = cx.now.instant;
        if outcome != Outcome::Error(Errno::Again) || request.proviso == Proviso::Abandoned {
            if let Some(loser) = self.0.get_mut(&file).filter(|it| it.session == session && it.refusals > 0) {
                (loser.refusals, loser.turn.end) = (0, loser.turn.end.min(now));
                cx.tasks.wake(Wait::Unlock(Resource::core(file)));
            }
            return;
        }
        self.make_room(now);
        let loser = self.loser_at(file, session, now);
        if loser.refusals == 0 || now >= loser.refused.1 + REMEMBERED_FOR {
            (loser.session, loser.refusals) = (session, 0);
        }
        let earns_a_turn = loser.refusals >= REFUSALS_FOR_A_TURN - 1;
        if loser.session != session || (earns_a_turn && now < loser.next_turn_from()) {
            return;
        }
        (loser.refusals, loser.refused) = (loser.refusals.saturating_add(1), (seq, now));
        if earns_a_turn {
            loser.turn = now..now + loser.length_of_turn();
        }
    }

    pub fn give_reader_a_turn(&mut self, now: Instant, session: SessionNo, file: Ino, length: Duration) {
        self.make_room(now);
        if self.0.len() >= MAX_FILES {
            return;
        }
        let last = self.loser_at(file, session, now);
        let is_writer_next = last.refusals > 0 && now < last.refused.1 + REMEMBERED_FOR;
        if now >= last.next_turn_from() && !is_writer_next {
            (last.session, last.refusals) = (session, 0);
            last.turn = now..now + length.min(LONGEST_TURN_OF_A_READER);
        }
    }

    fn make_room(&mut self, now: Instant) {
        if self.0.len() >= MAX_FILES {
            self.0.retain(|_, loser| now < loser.next_turn_from());
        }
    }

    fn loser_at(&mut self, file: Ino, session: SessionNo, now: Instant) -> &mut Loser {
        self.0.entry(file).or_insert(Loser { session, refusals: 0, refused: (0, now), turn: now..now })
    }

    /// Waits if it is another session's turn at this file.
    pub fn give_way(
        &mut self,
        cx: &mut Context,
        (session, change): (SessionNo, &Change),
        waiting_since: Instant,
    ) -> Progress<()> {
        let Some((file, loser)) = file_of(change).and_then(|file| Some((file, self.0.get_mut(&file)?)))
        else {
            return Ok(());
        };
        if loser.has_turn() && loser.refused.0 > cx.db.durable() {
            loser.refused.1 = cx.now.instant;
            loser.turn = cx.now.instant..cx.now.instant + loser.length_of_turn();
        }
        let (until, wait) =
            (loser.turn.end.min(waiting_since + LONGEST_WAIT), Wait::Unlock(Resource::core(file)));
        if loser.session == session || cx.now.instant >= until {
            return Ok(());
        }
        cx.tasks.wake_at(until, wait);
        Err(wait.into())
    }
}

/// The file to which the change would give a new version.
fn file_of(change: &Change) -> Option<Ino> {
    match change {
        Change::Write { file, .. } | Change::SetAttr { node: file, set: SetAttr { size: Some(_), .. } } => {
            Some(file.ino)
        }
        _ => None,
    }
}
