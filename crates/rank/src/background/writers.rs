//! The census of files that are open for writing, which a sealer asks for before it publishes.
//!
//! A sealed tree does not depend on it, since a rank refuses each write. It spares the writer from finding that out
//! only at its close. A file that is opened after it was marked is no concern here: that open asks the rank.

use std::{sync::Arc, time::Duration};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino, Instant,
    hash::HashSet,
    session::ToClient,
    token::{Access, OpenToken},
};

use super::{Background, census::Census};
use crate::{context::Context, sessions::Sessions};

/// Each asks every session, so sealers share them.
const BETWEEN_CENSUSES: Duration = Duration::from_secs(1);

pub struct WriterCensus {
    running: Option<Census>,
    last_begun: u64,
    next_at: Instant,
    /// The last that ended, and its files in order.
    ended: (u64, Arc<[Ino]>),
    /// Sessions that have ignored one. They are not waited for until they have answered.
    deaf: HashSet<SessionNo>,
}

impl WriterCensus {
    pub(super) fn new(now: Instant, epoch: u64) -> WriterCensus {
        let (ended, deaf) = Default::default();
        WriterCensus { running: None, last_begun: epoch << 32, next_at: now, ended, deaf }
    }

    /// The number of the first census that has not begun yet.
    pub fn next_number(&self) -> u64 {
        self.last_begun + 1
    }

    /// The census that this session must be told of on its new connection.
    pub fn rejoined(&mut self, session: SessionNo) -> Option<u64> {
        self.running.as_mut().and_then(|census| census.rejoined(session).then_some(census.number))
    }

    pub fn renewed(&mut self, session: SessionNo, now: Instant) {
        if self.running.as_mut().is_some_and(|census| census.renewed(session, now)) {
            self.excuse(session);
            self.deaf.insert(session);
        }
    }

    /// A session that has ended writes nothing.
    pub fn excuse(&mut self, session: SessionNo) {
        self.counted(session, self.last_begun, Vec::new());
    }

    fn counted(&mut self, session: SessionNo, number: u64, files: Vec<Ino>) {
        self.deaf.remove(&session);
        if let Some(census) = self.running.as_mut().filter(|census| census.number == number) {
            census.answered(session, files);
        }
    }
}

impl Background {
    /// The files that census `number` or a later one found. If none has ended, it sees that one is on its way.
    pub fn writers_as_of(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        number: u64,
    ) -> Option<Arc<[Ino]>> {
        let (now, writers) = (cx.now.instant, &mut self.writers);
        if let Some(census) = writers.running.take_if(|census| census.awaited().len() == 0) {
            writers.ended = (census.number, census.into_sorted().into());
        }
        if writers.ended.0 >= number {
            return Some(writers.ended.1.clone());
        }
        if writers.running.is_none() && now >= writers.next_at {
            (writers.last_begun, writers.next_at) = (writers.next_number(), now + BETWEEN_CENSUSES);
            let awaited = sessions.numbers().filter(|session| !writers.deaf.contains(session));
            let number = writers.last_begun;
            writers.running = Some(Census::new(number, now, awaited));
            sessions.tell_all_welcomed(cx, ToClient::WriterCensus(number));
        }
        None
    }

    /// A limited credential is believed only of the files that it could write, so it cannot hold up a stranger's seal.
    pub fn count_writer(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        no: SessionNo,
        census: u64,
        open: Vec<(Ino, Option<OpenToken>)>,
    ) {
        let Some(identity) = sessions.identity(no) else { return };
        let could_write = |&(file, token): &(Ino, Option<OpenToken>)| {
            !identity.read_only
                && (!identity.needs_tokens()
                    || token == Some(cx.key.open_token(&identity.name, file, Access::Write)))
        };
        let is_awaited = self.writers.running.as_ref().is_some_and(|running| running.awaits(no));
        let files =
            open.into_iter().filter(|it| is_awaited && could_write(it)).map(|(file, _)| file).collect();
        self.writers.counted(no, census, files);
    }
}
