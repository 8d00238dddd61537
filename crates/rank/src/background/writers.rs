//! The census of files that are open for writing, which a sealer asks for before it publishes.
//!
//! A sealed tree does not depend on it, since a rank refuses each write. It spares the writer from finding that out
//! only at its close. A file that is opened after it was marked is no concern here: that open asks the rank.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rankfs_namespace::{Step, rows::SessionNo};
use rankfs_proto::{
    Errno, Ino, Instant,
    machine::Conn,
    seal::MAX_WRITERS,
    session::ToClient,
    token::{Access, OpenToken},
};

use super::{
    Background,
    census::{Census, Questions},
};
use crate::{context::Context, sessions::Sessions};

/// Each asks every session, so sealers share them.
const BETWEEN_CENSUSES: Duration = Duration::from_secs(1);
/// If the clients are writing more files than this, no tree can be sealed.
const MAX_FILES: usize = 1 << 24;
/// For four million files, which is more than a machine's memory lets it have open.
const MAX_ANSWERS: usize = 256;
/// A client that has missed two renewals is unlikely to answer soon.
const SLOW_CENSUS: Duration = Duration::from_secs(8);

pub struct WriterCensus {
    pub(super) running: Option<Census<Search>>,
    last_begun: u64,
    next_at: Instant,
    /// The last that ended, and its files in order, unless they were too many.
    ended: (u64, Option<Arc<[Ino]>>),
}

/// A question's place is the last file that the session has named.
pub(super) struct Search {
    number: u64,
    found: BTreeSet<Ino>,
}

impl Search {
    pub(super) fn add(&mut self, files: impl IntoIterator<Item = Ino>) {
        if self.found.len() <= MAX_FILES {
            self.found.extend(files);
        }
    }
}

impl Questions for Search {
    /// What a client says unasked has all the files that it is writing, and one that hears nothing can open no more.
    const NEED_ANSWERS: bool = false;

    fn at(&self, place: u64) -> impl IntoIterator<Item = ToClient> {
        [match place {
            0 => ToClient::WriterCensus(self.number),
            after => ToClient::MoreWriters { census: self.number, after: Ino(after) },
        }]
    }
}

impl WriterCensus {
    pub(super) fn new(now: Instant, epoch: u64) -> WriterCensus {
        WriterCensus { running: None, last_begun: epoch << 32, next_at: now, ended: (0, None) }
    }

    /// The number of the first census that has not begun yet.
    pub fn next_number(&self) -> u64 {
        self.last_begun + 1
    }
}

impl Background {
    /// The files that census `number` or a later one found. If none has ended, it sees that one is on its way.
    pub fn writers_as_of(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        number: u64,
    ) -> Step<Option<Arc<[Ino]>>> {
        let (now, writers) = (cx.now.instant, &mut self.writers);
        if let Some(census) = writers.running.take_if(|census| census.is_over()) {
            let Search { number, found } = census.questions;
            writers.ended = (number, (found.len() <= MAX_FILES).then(|| found.into_iter().collect()));
        }
        if writers.ended.0 >= number {
            return Ok(Some(writers.ended.1.clone().ok_or(Errno::TooBig)?));
        }
        if writers.running.is_none() && now >= writers.next_at {
            (writers.last_begun, writers.next_at) = (writers.next_number(), now + BETWEEN_CENSUSES);
            let search = Search { number: writers.last_begun, found: BTreeSet::new() };
            let is_asked = |no| !self.defiant.contains(&no) && sessions.may_write(no);
            writers.running = Some(Census::begin(cx, sessions, search, is_asked));
        }
        Ok(None)
    }

    /// A limited credential is believed only of the files that it could write, so it cannot hold up a stranger's seal.
    pub fn count_writers(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        (no, conn): (SessionNo, Conn),
        number: u64,
        open: &[(Ino, Option<OpenToken>)],
    ) {
        let is_awaited =
            |it: &&mut Census<Search>| it.questions.number == number && it.place_of(no).is_some();
        let (Some(census), Some(identity)) =
            (self.writers.running.as_mut().filter(is_awaited), sessions.identity(no))
        else {
            return;
        };
        let could_write = |&&(file, token): &&(Ino, Option<OpenToken>)| {
            !identity.read_only
                && (!identity.needs_tokens()
                    || token == Some(cx.key.open_token(&identity.name, file, Access::Write)))
        };
        let after = census.place_of(no).unwrap_or_default();
        let believed: BTreeSet<_> =
            open.iter().filter(could_write).map(|&(file, _)| file).filter(|file| file.0 > after).collect();
        // The session chooses how many answers it gives, so only one that is full of further files buys it time.
        let is_progress = believed.len() == MAX_WRITERS && believed.last() == open.last().map(|(it, _)| it);
        cx.budget.count_entries(open.len());
        census.questions.add(believed);
        let next = open.last().filter(|_| open.len() == MAX_WRITERS).map(|(last, _)| last.0);
        if census.answered(cx, (no, conn), next, is_progress) > MAX_ANSWERS {
            census.excuse(no);
        }
    }

    /// The clients that keep a tree from being sealed, in words.
    pub fn seal_waits_for(&self, cx: &Context) -> Option<String> {
        let clients = self.writers.running.as_ref()?.waits_for(cx, SLOW_CENSUS, |_| true)?;
        Some(format!("{clients} to say what it is writing; until then no tree is sealed"))
    }
}
