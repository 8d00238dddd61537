//! Which sessions run which programs, so that a writer can be refused as Linux would refuse it.
//!
//! This is only in memory. A session announces its programs on each connection, so a successor has them from its hello.
//! A client withdraws a program only some time after its last run, unless it is told that somebody wants to write.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino,
    session::{MAX_PROGRAMS, ToClient},
    time::EVICT_AFTER,
    token::{Access, OpenToken},
};

use crate::{context::Context, sessions::Sessions};

#[derive(Default)]
pub struct Programs {
    /// Whether each has been told that its program is wanted.
    runners: BTreeMap<(Ino, SessionNo), bool>,
    by_session: BTreeMap<SessionNo, BTreeSet<Ino>>,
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
            self.runners.insert((file, no), false);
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
    pub fn is_running(&mut self, cx: &mut Context, sessions: &Sessions, file: Ino, asker: SessionNo) -> bool {
        let mut is_running = false;
        for (&(_, no), is_told) in self.runners.range_mut((file, 0)..=(file, SessionNo::MAX)) {
            if no == asker
                || sessions.contact(no, cx.now.instant).is_none_or(|(_, silence)| silence >= EVICT_AFTER)
            {
                continue;
            }
            is_running = true;
            if let Some(conn) = sessions.welcomed_conn(no).filter(|_| !*is_told) {
                *is_told = true;
                cx.send_without_lease(conn, ToClient::ProgramWanted(file));
            }
        }
        is_running
    }

    pub fn sweep(&mut self, cx: &Context) {
        let ended = self.by_session.keys().filter(|no| !cx.db.ledger().sessions.contains_key(no));
        ended.copied().collect::<Vec<_>>().into_iter().for_each(|no| self.forget(no));
    }
}
