//! A job's own log, whose appends are buffered like other writes.
//!
//! An append is usually committed before it returns, since a killed job's could otherwise land after its rerun's. But while this
//! client is the only writer of a file that it has made or emptied, it takes a lease on that, and buffers its appends as *lines*.
//! Another writer recalls the lease and waits for those.
//!
//! If this client is out of touch, the other writer goes on, and the rank refuses the lines as *overtaken*. Those of processes that
//! have gone are then dropped, since the other may be their rerun. The rest are appended as any overtaken append is, for as long
//! as their writers live.

use std::{collections::VecDeque, time::Duration};

use rankfs_proto::{Attr, Core, Ino, Instant, ops::WriteKind};

use super::{
    Contents, OpeningId,
    backlog::{Commit, Writer},
    file::Committer,
    outbox::Purpose,
};
use crate::{
    Read,
    machine::{ClientMachine, LogRecall, Recent},
};

/// Of the files that have been closed. A script may well write a heading before it starts the program that adds to it.
const FILES_REMEMBERED: usize = 4096;
/// `echo >> log` would gain nothing by a lease, and only make other openings of its file ask.
const APPENDS_FOR_A_LEASE: u32 = 2;
/// A directory moves only when none of its files has a lease.
const REST_FOR_A_MOVE: Duration = Duration::from_secs(5);

pub struct Logs {
    /// For the files that this client has made or emptied: the version up to which only it has changed them.
    own_versions: Recent<u64>,
    /// If the owner vouches for writers: the files that wait for that.
    doubts: Option<VecDeque<Ino>>,
}

/// One open file's part of that.
#[derive(Default)]
pub struct Log {
    /// How many appends could have been buffered.
    appends: u32,
    rests_until: Instant,
    /// The commit that is with the rank asks for the lease.
    is_asking: bool,
    /// The lease is released once this piece has been committed.
    recalled_at: Option<u64>,
    /// Another client has changed the file since its last lease.
    is_overtaken: bool,
    /// No other client has lines for this version. A new lease comes with a new one.
    is_complete_at: Option<u64>,
}

impl Default for Logs {
    fn default() -> Logs {
        Logs { own_versions: Recent::new(FILES_REMEMBERED), doubts: None }
    }
}

impl Logs {
    /// A successor takes the leases anew.
    pub fn save(&self) -> Vec<(Ino, u64)> {
        let Logs { own_versions, doubts: _ } = self;
        own_versions.all()
    }

    pub fn resume(&mut self, saved: Vec<(Ino, u64)>) {
        saved.into_iter().for_each(|(ino, version)| self.own_versions.insert(ino, version));
    }

    pub fn note_open(&mut self, ino: Ino) {
        self.own_versions.hold(ino);
    }

    pub fn note_closed(&mut self, ino: Ino) {
        self.own_versions.let_go(ino);
    }

    /// This client has made the file, or emptied it.
    pub fn note_begun(&mut self, attr: &Attr) {
        self.own_versions.insert(attr.handle.ino, attr.core.version);
    }

    /// For each of its other changes. The answers to a commit and a compaction can come in either order, so a gap proves no
    /// other writer. But an append under the lease, which has succeeded, proves that there was none.
    pub fn note_changed(&mut self, attr: &Attr, was_alone: bool) {
        let (ino, version) = (attr.handle.ino, attr.core.version);
        if self.own_versions.get(ino).is_some_and(|own| own + 1 == version || (was_alone && own < version)) {
            self.own_versions.insert(ino, version);
        }
    }

    fn is_own_at(&self, ino: Ino, version: u64) -> bool {
        self.own_versions.get(ino) == Some(version)
    }
}

impl Contents {
    /// Whether [`Read::RecallLog`] must be asked before anybody is shown this end of the file. An opening for writing may write
    /// there, and may be older than the lease.
    pub fn must_recall_log(&self, ino: Ino, core: &Core) -> bool {
        core.is_log()
            && !self.logs.is_own_at(ino, core.version)
            && self.files.get(&ino).is_some_and(|file| {
                file.log.is_complete_at != Some(core.version)
                    && file.openings.iter().any(|id| !self.openings[id].is_read_only)
            })
    }

    /// For the answer to that.
    pub fn note_log_recalled(&mut self, ino: Ino, core: &Core) {
        self.files.entry(ino).and_modify(|file| file.log.is_complete_at = Some(core.version));
    }

    /// For an owner that can tell whether a process is being killed. It may have been paused, and have yet to hear of that. So
    /// overtaken lines wait until it has [vouched](Self::vouch) for their writers.
    pub fn refer_doubts(&mut self) {
        self.logs.doubts.get_or_insert_default();
    }

    /// A file whose lines have been overtaken, with the processes that wrote them.
    pub fn next_doubt(&mut self) -> Option<(Ino, Vec<u32>)> {
        let ino = self.logs.doubts.as_mut()?.pop_front()?;
        let mut processes: Vec<_> =
            self.files[&ino].backlog.line_writers().filter_map(|it| it.process).collect();
        processes.sort_unstable();
        processes.dedup();
        Some((ino, processes))
    }

    /// All of those live, but for the `killed`.
    pub fn vouch(&mut self, ino: Ino, killed: &[u32]) {
        let is_killed = |writer: &Writer| writer.process.is_some_and(|process| killed.contains(&process));
        let writers: std::collections::BTreeSet<_> =
            self.files[&ino].backlog.line_writers().filter(is_killed).collect();
        writers.into_iter().for_each(|writer| self.make_late(ino, Some(writer)));
        let file = &self.files[&ino];
        self.outbox.read(Purpose::Overtaken(ino), &file.writer, Read::Core { node: file.handle });
    }

    /// Where the last of this opening's appends that have been committed ends.
    pub fn end_of_appends(&self, opening: OpeningId) -> Option<u64> {
        self.openings.get(&opening)?.appended_to
    }

    /// For an append that a `close` is sure to follow. `core` is what the cache had for it.
    pub(super) fn takes_line(&mut self, client: &ClientMachine, ino: Ino, core: Option<&Core>) -> bool {
        let log = &mut self.woken(ino).log;
        log.appends = log.appends.saturating_add(1);
        client.has_log_lease(ino) && core.is_some_and(|core| core.is_log() && !core.has_set_id())
    }

    /// For the commit of appends that has just been begun. `is_next` says that it names the file's version.
    pub(super) fn kind_of_append(
        &mut self,
        client: &mut ClientMachine,
        ino: Ino,
        commit: &Commit,
        is_next: bool,
    ) -> WriteKind {
        let file = self.files.get_mut(&ino).expect("it is being committed");
        if file.log.keeps_to_its_lease(commit) {
            return WriteKind::AppendIfAlone;
        }
        file.log.is_asking = is_next
            && !commit.has_lines
            && file.log.appends >= APPENDS_FOR_A_LEASE
            && file.log.rests_until <= self.now.instant
            && self.logs.is_own_at(ino, file.seen().version)
            && client.ask_for_log(file.handle);
        if file.log.is_asking { WriteKind::AppendAndLease } else { WriteKind::Append }
    }

    /// For the answer to any commit, with its rank and the file's attributes if it has been made.
    pub(super) fn on_log_commit(
        &mut self,
        client: &mut ClientMachine,
        ino: Ino,
        commit: &Commit,
        made: Option<(rankfs_proto::RankId, &Attr)>,
    ) {
        let log = &mut self.woken(ino).log;
        let was_alone = log.keeps_to_its_lease(commit);
        log.is_complete_at = made.map(|(_, attr)| attr.core.version);
        if std::mem::take(&mut log.is_asking) {
            // Every line of an earlier lease has gone before this append.
            log.is_overtaken = false;
            client.on_log_answer(ino, made);
        }
        made.inspect(|(_, attr)| self.logs.note_changed(attr, was_alone));
    }

    pub(super) fn on_lines_overtaken(&mut self, ino: Ino, commit: &Commit) {
        self.on_log_recalled(ino, LogRecall::Shared);
        let file = self.woken(ino);
        if commit.late.is_some() {
            let pieces = file.backlog.end_commit();
            let bytes: u64 = pieces.iter().flat_map(|it| &it.extents).map(|it| it.length()).sum();
            tracing::warn!(
                %ino,
                "dropped the last {bytes} bytes that a killed process had appended, since another node has written to the file"
            );
            self.discard(ino, pieces);
            return self.wake_waiters(ino);
        }
        file.backlog.cancel_commit();
        (file.committer, file.log.is_overtaken) = (Committer::Asking, true);
        match &mut self.logs.doubts {
            Some(doubts) => doubts.push_back(ino),
            None => self.vouch(ino, &[]),
        }
    }

    pub(super) fn on_log_recalled(&mut self, ino: Ino, why: LogRecall) {
        if !self.files.contains_key(&ino) {
            return;
        }
        let (last_line, now) = (self.hurry(ino), self.now.instant);
        let log = &mut self.woken(ino).log;
        log.recalled_at.get_or_insert(last_line);
        match why {
            LogRecall::Shared => self.logs.own_versions.remove(ino),
            LogRecall::Moving => log.rests_until = now + REST_FOR_A_MOVE,
            LogRecall::Doubted => {}
        }
    }

    pub(super) fn release_log_if_done(&mut self, client: &mut ClientMachine, ino: Ino) {
        let file = self.files.get_mut(&ino).expect("the caller has found it");
        let is_answered = file.log.recalled_at.take_if(|last| file.backlog.has_passed(*last)).is_some();
        if is_answered || (file.log.appends > 0 && file.is_unused()) {
            client.release_log(ino);
        }
    }
}

impl Log {
    /// Whether the commit must be refused if another client has changed the file.
    pub fn keeps_to_its_lease(&self, commit: &Commit) -> bool {
        commit.has_lines && (commit.late.is_some() || !self.is_overtaken)
    }
}
