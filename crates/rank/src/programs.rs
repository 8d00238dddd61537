//! Which sessions run which programs, so that a writer can be refused as Linux would refuse it.
//!
//! This is only in memory. A session announces its programs on each connection, so a successor has them from its hello.
//! A client withdraws a program only some time after its last run, unless it is told that somebody wants to write.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino,
    ops::Running,
    session::{MAX_PROGRAMS, ToClient},
    time::EVICT_AFTER,
    token::{Access, OpenToken},
};

use crate::{context::Context, sessions::Sessions};

#[derive(Default)]
pub struct Programs {
    runners: BTreeMap<(Ino, SessionNo), Stage>,
    by_session: BTreeMap<SessionNo, BTreeSet<Ino>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Announced,
    /// It has been told that its program is wanted.
    Asked,
    /// It has answered that the program runs, and will withdraw it as soon as it does not.
    Confirmed,
}

impl Programs {
    /// A limited credential is believed only of the files that it could read, so it cannot block a stranger's.
    pub fn add(
        &mut self,
        cx: &Context,
        sessions: &Sessions,
        no: SessionNo,
        file: Ino,
        token: Option<OpenToken>,
    ) {
        let is_believed = sessions.identity(no).is_some_and(|identity| {
            let proves = |it: OpenToken| {
                it.file == file && it.access >= Access::Read && cx.key.has_signed(&identity.name, &it)
            };
            !identity.needs_tokens() || token.is_some_and(proves)
        });
        let files = self.by_session.entry(no).or_default();
        if is_believed && files.len() < MAX_PROGRAMS && files.insert(file) {
            self.runners.insert((file, no), Stage::Announced);
        } else if let Some(stage @ Stage::Asked) = self.runners.get_mut(&(file, no)) {
            *stage = Stage::Confirmed;
        }
    }

    pub fn remove(&mut self, no: SessionNo, file: Ino) {
        self.runners.remove(&(file, no));
        self.by_session.entry(no).and_modify(|files| _ = files.remove(&file));
    }

    /// For a session that is about to announce all its programs again, or has ended.
    pub fn forget(&mut self, no: SessionNo) {
        for file in self.by_session.remove(&no).unwrap_or_default() {
            self.runners.remove(&(file, no));
        }
    }

    /// Whether another session than the asker may be running the file. Each is told once that it is wanted.
    /// One that has been silent for long enough to be evicted does not count, so a dead node blocks no file for good.
    pub fn is_running(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        file: Ino,
        asker: SessionNo,
    ) -> Running {
        let mut running = Running::No;
        for (&(_, no), stage) in self.runners.range_mut((file, 0)..=(file, SessionNo::MAX)) {
            if no == asker
                || sessions.contact(no, cx.now.instant).is_none_or(|(_, silence)| silence >= EVICT_AFTER)
            {
                continue;
            }
            running = running.max(if *stage == Stage::Confirmed { Running::Yes } else { Running::Perhaps });
            if let Some(conn) = sessions.welcomed_conn(no).filter(|_| *stage == Stage::Announced) {
                *stage = Stage::Asked;
                cx.send_without_lease(conn, ToClient::ProgramWanted(file));
                // Short runs end before the writer asks again, and show only as one new announcement after another.
                running = Running::Yes;
            }
        }
        running
    }

    pub fn sweep(&mut self, cx: &Context) {
        let ended = self.by_session.keys().filter(|no| !cx.db.ledger().sessions.contains_key(no));
        ended.copied().collect::<Vec<_>>().into_iter().for_each(|no| self.forget(no));
    }
}
