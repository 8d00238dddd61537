//! Which sessions run which programs, and which have one open for writing, so that each can be refused beside the other, as
//! Linux would refuse it.
//!
//! Who they are is only in memory, and [`unheard`] covers a takeover or a move. A session announces its uses
//! on each connection.
//! A client announces a use and then asks for its rivals, so of two that begin at once, at least one sees the other.
//! It withdraws a run only some time after its end, unless it is told that somebody wants to write.
//!
//! A writer does neither if the file is not executable as it opens it. So the rank also guards each change of contents.

mod unheard;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino, Instant, RankId,
    lock::HOLDERS_TIME,
    ops::{Change, ProgramUse, Running},
    session::{MAX_PROGRAMS, ToClient},
    token::{Access, OpenToken},
};

use crate::{
    coherence::{Absent, alters_contents},
    context::Context,
    sessions::Sessions,
    tasks::{Progress, Wait},
};

pub const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// Then a runner is asked again, since one that has fallen silent cannot withdraw.
const CONFIRMED_FOR: Duration = Duration::from_secs(1);
/// A client that waits for a rival asks again several times in this time.
const WAIT_ENDS_AFTER: Duration = Duration::from_secs(1);
/// Longer than anybody waits for a rival that answers.
const LONG_WAIT: Duration = Duration::from_secs(5);

pub struct Programs {
    users: BTreeMap<(Ino, ProgramUse, SessionNo), Stage>,
    by_session: BTreeMap<(SessionNo, ProgramUse), BTreeSet<Ino>>,
    unheard: unheard::Unheard,
    /// From when to when each session has been in somebody's way, without having said that its use goes on.
    awaited: BTreeMap<SessionNo, Range<Instant>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Announced,
    /// It has been told that its program is wanted.
    Asked,
    /// It answered then that the use goes on, and will withdraw it as soon as it has ended.
    Confirmed(Instant),
}

impl Programs {
    pub fn new(cx: &Context) -> Programs {
        let unheard = unheard::Unheard::new(cx.now.instant, cx.db.ledger());
        Programs { users: BTreeMap::new(), by_session: BTreeMap::new(), unheard, awaited: BTreeMap::new() }
    }

    /// A limited credential is believed only of what it could do, so it cannot block a stranger's file.
    pub fn add(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        no: SessionNo,
        (file, how): (Ino, ProgramUse),
        token: Option<OpenToken>,
    ) {
        let needed = if how == ProgramUse::Run { Access::Read } else { Access::Write };
        let is_believed = could_open(cx, sessions, no, (file, needed), token);
        let files = self.by_session.entry((no, how)).or_default();
        if is_believed && files.len() < MAX_PROGRAMS && files.insert(file) {
            self.users.insert((file, how, no), Stage::Announced);
            if how == ProgramUse::Run {
                self.unheard.note_start(cx, file);
            }
        } else if let Some(stage @ Stage::Asked) = self.users.get_mut(&(file, how, no)) {
            *stage = Stage::Confirmed(cx.now.instant);
            self.awaited.remove(&no);
        }
    }

    pub fn remove(&mut self, cx: &Context, no: SessionNo, (file, how): (Ino, ProgramUse)) {
        self.unheard.note_end(cx.now.instant, cx.db.ledger(), file);
        self.users.remove(&(file, how, no));
        self.by_session.entry((no, how)).and_modify(|files| _ = files.remove(&file));
    }

    /// For a session that is about to announce all its programs again, or has ended.
    pub fn forget(&mut self, cx: &Context, no: SessionNo) {
        for how in [ProgramUse::Run, ProgramUse::Write] {
            for file in self.by_session.remove(&(no, how)).unwrap_or_default() {
                self.unheard.note_end(cx.now.instant, cx.db.ledger(), file);
                self.users.remove(&(file, how, no));
            }
        }
    }

    /// Whether another session than the asker may be using the file in this way. Each is told once that it is wanted.
    pub fn is_used(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        (file, how): (Ino, ProgramUse),
        asker: SessionNo,
    ) -> Running {
        let mut running = Running::No;
        for (&(.., no), stage) in self.users.range_mut((file, how, 0)..=(file, how, SessionNo::MAX)) {
            if no == asker || !counts(cx, sessions, no) {
                continue;
            }
            if how == ProgramUse::Run
                && matches!(*stage, Stage::Confirmed(at) if cx.now.instant - at > CONFIRMED_FOR)
            {
                *stage = Stage::Asked;
                sessions
                    .welcomed_conn(no)
                    .into_iter()
                    .for_each(|conn| cx.send_without_lease(conn, ToClient::ProgramWanted(file, how)));
            }
            if let Stage::Confirmed(_) = stage {
                running = Running::Yes;
            } else {
                running = running.max(Running::Perhaps);
                let (now, awaited) = (cx.now.instant, self.awaited.entry(no).or_default());
                *awaited = if now - awaited.end < WAIT_ENDS_AFTER { awaited.start..now } else { now..now };
            }
            if let Some(conn) = sessions.welcomed_conn(no).filter(|_| *stage == Stage::Announced) {
                *stage = Stage::Asked;
                cx.send_without_lease(conn, ToClient::ProgramWanted(file, how));
                // Short runs end before the writer asks again, and show only as one new announcement after another.
                running = Running::Yes;
            }
        }
        running
    }

    /// In words, a client for whose answer a start or an `open` has long waited. Those ask again and again, so no request shows it.
    pub fn waits_for(&self, cx: &Context) -> Option<String> {
        let is_long =
            |it: &Range<Instant>| it.end - it.start >= LONG_WAIT && cx.now.instant - it.end < WAIT_ENDS_AFTER;
        let (&no, _) = self.awaited.iter().find(|(_, awaited)| is_long(awaited))?;
        Some(format!(
            "{} to say whether it still runs or writes a program that another node wants",
            cx.name_of(no)
        ))
    }

    /// A client announces its uses only to the ranks that it has sessions with, and an idle writer would not come to the new one.
    pub fn send_writers_after(&self, cx: &mut Context, sessions: &Sessions, file: Ino, to: RankId) {
        for conn in self.users_of(file, ProgramUse::Write).filter_map(|no| sessions.welcomed_conn(no)) {
            cx.send_without_lease(conn, ToClient::ProgramMoves(to));
        }
    }

    pub fn users_of(&self, file: Ino, how: ProgramUse) -> impl Iterator<Item = SessionNo> {
        self.users.range((file, how, 0)..=(file, how, SessionNo::MAX)).map(|(&(.., no), _)| no)
    }

    /// Whether a change must be refused, since it would alter a program that another session runs. It waits until that is
    /// known, and then a while for the run to end. `met_at` is kept with the change.
    pub fn bars(
        &mut self,
        cx: &mut Context,
        (sessions, absent): (&Sessions, &Absent),
        (no, change): (SessionNo, &Change),
        met_at: &mut Option<Instant>,
    ) -> Progress<bool> {
        let file = match change {
            Change::Write { file, .. } | Change::SetAttr { node: file, .. } if alters_contents(change) => {
                file.ino
            }
            _ => return Ok(false),
        };
        let now = cx.now.instant;
        match self.is_used(cx, sessions, (file, ProgramUse::Run), no) {
            Running::No if !self.may_run_unannounced(cx, sessions, absent, file) => Ok(false),
            Running::Yes if *met_at.get_or_insert(now) + HOLDERS_TIME <= now => Ok(true),
            _ => Err(Wait::Until(now + LOOK_AGAIN_AFTER).into()),
        }
    }

    pub fn sweep(&mut self, cx: &mut Context, sessions: &Sessions, absent: &Absent) {
        self.sweep_unheard(cx, sessions, absent);
        self.awaited.retain(|_, awaited| cx.now.instant - awaited.end < WAIT_ENDS_AFTER);
        let ended = self.by_session.keys().filter(|(no, _)| !cx.db.ledger().sessions.contains_key(no));
        ended.copied().collect::<Vec<_>>().into_iter().for_each(|(no, _)| self.forget(cx, no));
    }
}

/// Whether the session's credential allows that, as a limited one must prove by its token.
pub fn could_open(
    cx: &Context,
    sessions: &Sessions,
    no: SessionNo,
    (file, needed): (Ino, Access),
    token: Option<OpenToken>,
) -> bool {
    sessions.identity(no).is_some_and(|identity| {
        let proves =
            |it: OpenToken| it.file == file && it.access >= needed && cx.key.has_signed(&identity.name, &it);
        (!identity.needs_tokens() || token.is_some_and(proves))
            && (needed < Access::Write || !identity.read_only)
    })
}

/// A session that has been silent for long enough to be evicted does not count, so a dead node blocks no file for good.
/// One that appeals is not silent.
fn counts(cx: &Context, sessions: &Sessions, no: SessionNo) -> bool {
    sessions.seems_alive(no, cx.now.instant)
}

fn any_counts(cx: &Context, sessions: &Sessions, absent: &Absent) -> bool {
    absent.sessions().iter().any(|&no| counts(cx, sessions, no))
}
