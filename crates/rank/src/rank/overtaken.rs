//! Lets a writer through a file that keeps changing.
//!
//! A change of contents names the version that it is meant for, so that a killed job's cannot land on its rerun's. If
//! others have changed the file since, it is refused and sent again. So a few appenders could keep a log from ever being
//! truncated. When one session has been refused several times in a row, the others wait a moment for its next try.

use std::{collections::BTreeMap, time::Duration};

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
/// Long enough for another try behind a slow store.
const REMEMBERED_FOR: Duration = Duration::from_secs(20);
const MAX_FILES: usize = 4096;

/// For each file, the one session that is next to get a turn.
#[derive(Default)]
pub struct Overtaken(BTreeMap<Ino, Loser>);

struct Loser {
    session: SessionNo,
    refusals: u32,
    /// The record of the last refusal, and the last time at which that was not known to be durable.
    refused: (Seq, Instant),
}

impl Loser {
    fn turn_ends(&self) -> Instant {
        self.refused.1 + TURN * (1 << self.refusals.saturating_sub(REFUSALS_FOR_A_TURN).min(MAX_DOUBLINGS))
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
        let (now, is_its_own) = (cx.now.instant, self.0.get(&file).is_some_and(|it| it.session == session));
        if outcome != Outcome::Error(Errno::Again) || request.proviso == Proviso::Abandoned {
            if is_its_own && self.0.remove(&file).is_some() {
                cx.tasks.wake(Wait::Unlock(Resource::core(file)));
            }
            return;
        }
        if self.0.len() >= MAX_FILES {
            self.0.retain(|_, loser| now < loser.turn_ends());
        }
        let first = Loser { session, refusals: 1, refused: (seq, now) };
        match self.0.get_mut(&file) {
            Some(loser) if now >= loser.refused.1 + REMEMBERED_FOR => *loser = first,
            Some(loser) if is_its_own => {
                *loser = Loser { refusals: loser.refusals.saturating_add(1), ..first }
            }
            Some(_) => {}
            None => _ = self.0.insert(file, first),
        }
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
        if loser.refused.0 > cx.db.durable() {
            loser.refused.1 = cx.now.instant;
        }
        let (until, wait) =
            (loser.turn_ends().min(waiting_since + LONGEST_WAIT), Wait::Unlock(Resource::core(file)));
        if loser.session == session || loser.refusals < REFUSALS_FOR_A_TURN || cx.now.instant >= until {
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
