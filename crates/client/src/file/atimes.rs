//! Telling the ranks what has been read, in the background. See `rankfs_proto::atime`.
//!
//! The notes go as queries. So they are in no job's order, no sync waits for them, and an eviction that takes one is no loss.
//! Each is kept until its rank has stored it.

use std::{
    sync::{Arc, OnceLock, Weak, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::future::join_all;
use itertools::Itertools;
use rankfs_net::locks::Mutex;
use rankfs_proto::{
    Attr, Caller, Counts, Errno, Handle, Ino, RankId, Timestamp,
    atime::{MAX_NOTES, ReadNote},
    ops::{Answer, Query},
};
use rustc_hash::FxHashMap;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::{File, Files, Shared};
use crate::{Held, Read, Value};

/// Long enough for many notes to share a message.
const GATHER_FOR: Duration = Duration::from_millis(100);
/// A note that finds its inode busy, or its rank behind, is sent again this much later.
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// How long a note waits for its opener's first look.
const OPENER_LOOKS_WITHIN: Duration = Duration::from_secs(1);
/// The same for one that a read waits for.
const URGE_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// A program that sets a time of access and closes the file within this time, as `tar` does, has not read it in between.
const CLOSES_WITHIN: Duration = Duration::from_secs(2);
/// The times of a file with several names are never cached, so only its rank knows whether a read is due. It is asked again
/// after a second, and then twice as late each time, up to this.
const LONGEST_QUIET: Duration = Duration::from_secs(512);
/// An opening may be read through the kernel's pages for months, so it counts as a read this often.
const RENEW_EVERY: Duration = Duration::from_secs(3600);
const LAST_PATIENCE: Duration = Duration::from_secs(1);
/// Beyond so many unanswered notes, as while a rank is down, further reads wait for theirs.
const MAX_KEPT: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Atimes {
    notes: Mutex<Notes>,
    has_news: Arc<Notify>,
    /// Where the notes are sent from. A file may be closed on any thread.
    runtime: OnceLock<tokio::runtime::Handle>,
}

#[derive(Default)]
struct Notes {
    unanswered: FxHashMap<Ino, Noted>,
    /// Those count as open, or `rankfs find --delete` could take a file whose read the rank has yet to hear of.
    held: FxHashMap<Ino, Held>,
    /// Some may have been taken back since.
    to_send: Vec<Handle>,
    /// They may have changed nothing, or nothing that the cache shows.
    answered: FxHashMap<Ino, Noted>,
    /// The last read of each file that has got no note, though the cache could not show that it needs none.
    in_doubt: FxHashMap<Ino, (Timestamp, Handle, Held)>,
}

#[derive(Clone, Copy)]
struct Noted {
    note: ReadNote,
    /// The inode's ctime, if that was cached.
    ctime: Option<Timestamp>,
    since: Instant,
    /// This thread has only opened the file, and has yet to look at it.
    opener: Option<u32>,
    /// For so long another note would tell the rank nothing new, unless the inode has changed.
    quiet: Duration,
    /// Whether reads must wait for it, if the file's times were cached.
    is_urgent: Option<bool>,
    /// The time of access before it, for its opener's first look.
    old_time: Option<Timestamp>,
}

impl File {
    /// For an opening whose reads may not be seen. It counts as a read now, and for as long as the file stays open.
    ///
    /// `tar` and `cp` look at a file between opening and reading it, and keep the time of access that they find, to restore it
    /// or to give it to their copy. So the first look of the thread that has opened it still shows the old time.
    pub fn note_opened_to_read(&self, thread: u32) {
        self.inode.is_being_read.store(true, Relaxed);
        self.inode.files().note(self.handle(), Some(thread));
    }

    /// For an opening whose first read will be seen, or else the read by another opening that fetches those bytes for it.
    pub fn await_first_read(&self) {
        self.inode.awaits_read.store(true, Relaxed);
    }

    /// For any read that is seen. Says whether it was awaited. Later ones may not be seen, so it counts for as long as the
    /// file stays open.
    pub fn note_first_read(&self) -> bool {
        let is_first = self.inode.awaits_read.swap(false, Relaxed);
        if is_first {
            self.inode.is_being_read.store(true, Relaxed);
            self.inode.files().note_read(self.handle());
        }
        is_first
    }

    /// Whether a first read is awaited, and nothing has counted in its place.
    pub fn is_unread(&self) -> bool {
        self.inode.awaits_read.load(Relaxed) && !self.inode.is_being_read.load(Relaxed)
    }

    pub fn cached_counts(&self) -> Option<Counts> {
        self.inode.files().cached_counts(self.handle())
    }
}

impl Files {
    /// It never waits, and sends nothing if the cache shows that the time of access is fresh.
    pub fn note_read(&self, node: Handle) {
        self.note(node, None);
    }

    /// Before a read of a file that looks unused may end, its note must be durable. Otherwise this node's death would let a
    /// purge take the file. `last_seen` gives its times, for a file whose times are not cached.
    pub async fn await_urgent_note(&self, mut node: Handle, last_seen: impl Fn() -> Option<Counts>) {
        let Shared { client, atimes, .. } = &*self.0;
        loop {
            let (noted, is_one_too_many) = {
                let notes = atimes.notes.lock();
                (notes.unanswered.get(&node.ino).copied(), notes.unanswered.len() > MAX_KEPT)
            };
            let Some(Noted { note, is_urgent, .. }) = noted else { return };
            if !is_urgent.unwrap_or_else(|| last_seen().is_none_or(|counts| note.is_urgent(&counts)))
                && !is_one_too_many
            {
                return;
            }
            let old_time = note.replaces.or_else(|| Some(last_seen()?.atime));
            atimes
                .notes
                .lock()
                .unanswered
                .entry(node.ino)
                .and_modify(|it| it.old_time = it.old_time.or(old_time));
            let rank = client.map().resolve(node.rank);
            match self.offer(rank, &[note]).await.as_deref() {
                Some([]) => {}
                Some([moved, ..]) if moved.rank != rank => node = *moved,
                Some(_) => sleep(URGE_AGAIN_AFTER).await,
                // The rank has noted that it misses some reads. It may be this reader who is about to make room.
                None if is_one_too_many => return self.forget_read(node.ino),
                None => return,
            }
        }
    }

    /// The kernel may have served reads until now, and the times may have been set back since the last that was seen.
    pub(super) fn note_last_close(&self, node: Handle, was_open_for: Duration) {
        if was_open_for > CLOSES_WITHIN {
            let now = self.0.client.wall_time();
            let at = Timestamp { seconds: now.seconds - CLOSES_WITHIN.as_secs() as i64, ..now };
            match self.cached_counts(node) {
                Some(counts) if counts.ctime < at => self.note_if_due(node, at, Some(counts), None),
                Some(_) => {}
                None => self.doubt(&mut self.0.atimes.notes.lock(), node, at, Duration::ZERO),
            }
        }
    }

    /// Has the file's times looked up `after` a while, and the read noted if it is due.
    fn doubt(&self, notes: &mut Notes, node: Handle, at: Timestamp, after: Duration) {
        if let Some((last, ..)) = notes.in_doubt.get_mut(&node.ino) {
            *last = at.max(*last);
        } else if notes.in_doubt.len() < MAX_KEPT && self.0.client.snapshot().is_none() {
            notes.in_doubt.insert(node.ino, (at, node, self.0.client.hold_for_note(node.ino)));
            self.runtime().spawn(settle_doubt(Arc::downgrade(&self.0), node, after));
        }
    }

    /// It is first called for a read, and so in a runtime. From then on open files are renewed, though no note has been due yet.
    fn runtime(&self) -> &tokio::runtime::Handle {
        self.0.atimes.runtime.get_or_init(|| {
            tokio::spawn(send_in_turns(Arc::downgrade(&self.0), self.0.atimes.has_news.clone()));
            tokio::runtime::Handle::current()
        })
    }

    fn cached_counts(&self, node: Handle) -> Option<Counts> {
        match self.0.client.cached(&Caller::root(), &Read::GetAttr { node }) {
            Some(Ok(Value::Attr(attr))) => Some(attr.counts),
            _ => None,
        }
    }

    fn note(&self, node: Handle, opener: Option<u32>) {
        self.runtime();
        let counts = self.cached_counts(node);
        self.note_if_due(node, self.0.client.wall_time(), counts, opener);
    }

    fn note_if_due(&self, node: Handle, at: Timestamp, counts: Option<Counts>, opener: Option<u32>) {
        let Shared { client, atimes, .. } = &*self.0;
        let note = ReadNote::new(node.ino, at, counts.map(|counts| counts.atime));
        if client.snapshot().is_some() || counts.is_some_and(|counts| !note.is_due(&counts)) {
            return;
        }
        let mut notes = atimes.notes.lock();
        if notes.add(node, note, counts, opener) {
            notes.held.entry(node.ino).or_insert_with(|| client.hold_for_note(node.ino));
            client.machine(|machine| machine.void_receipts_of(node.ino));
            atimes.has_news.notify_one();
        } else if counts.is_none() {
            let quiet = notes.answered.get(&node.ino).map_or(OPENER_LOOKS_WITHIN, |last| last.quiet);
            self.doubt(&mut notes, node, at, quiet);
        }
    }

    /// Shows this client's own read before the rank has heard of it.
    pub fn with_own_read(&self, mut attr: Attr, thread: Option<u32>) -> Attr {
        let mut notes = self.0.atimes.notes.lock();
        // An urgent note has not waited for its opener.
        if let Some(Noted { note, opener, since, old_time, .. }) = notes.answered.get_mut(&attr.handle.ino)
            && opener.take_if(|opener| Some(*opener) == thread).is_some()
            && since.elapsed() < OPENER_LOOKS_WITHIN
            && attr.counts.atime == note.at
        {
            attr.counts.atime = old_time.unwrap_or(note.at);
        } else if let Some(Noted { note, opener, .. }) = notes.unanswered.get_mut(&attr.handle.ino)
            && opener.take_if(|opener| Some(*opener) == thread).is_none()
            && note.is_due(&attr.counts)
            && !attr.core.seal.has_marks()
        {
            attr.counts.atime = note.at;
        }
        attr
    }

    /// Whether that depends on the thread. If not, a note that begins or ends voids the receipts for the inode's attributes.
    pub fn awaits_an_openers_look(&self, node: Ino) -> bool {
        let notes = self.0.atimes.notes.lock();
        [&notes.unanswered, &notes.answered]
            .iter()
            .any(|all| all.get(&node).is_some_and(|it| it.opener.is_some()))
    }

    /// Before the time of access is set by hand, which an earlier read must not undo.
    pub(super) fn forget_read(&self, node: Ino) {
        let mut notes = self.0.atimes.notes.lock();
        if notes.unanswered.remove(&node).is_some() {
            self.0.client.machine(|machine| machine.void_receipts_of(node));
        }
        notes.held.remove(&node);
        notes.answered.remove(&node);
        notes.in_doubt.remove(&node);
    }

    pub(super) fn has_unsent_reads(&self) -> bool {
        !self.0.atimes.notes.lock().unanswered.is_empty()
    }

    pub(super) fn reads_in_doubt(&self) -> Vec<(Handle, Timestamp)> {
        self.0.atimes.notes.lock().in_doubt.values().map(|&(at, node, _)| (node, at)).collect()
    }

    pub(super) fn resume_reads(&self, in_doubt: Vec<(Handle, Timestamp)>) {
        self.runtime();
        let mut notes = self.0.atimes.notes.lock();
        in_doubt.into_iter().for_each(|(node, at)| self.doubt(&mut notes, node, at, OPENER_LOOKS_WITHIN));
    }

    /// For just before the client is closed or saved. It waits only for a moment.
    pub async fn send_last_reads(&self) {
        self.0.atimes.notes.lock().unanswered.values_mut().for_each(|it| it.opener = None);
        let all_answered = async {
            while !self.0.atimes.notes.lock().unanswered.is_empty() {
                // By itself, since nobody else would send the notes that it has taken, if it were given up.
                let files = self.clone();
                tokio::spawn(async move { files.send_reads().await });
                sleep(GATHER_FOR / 100).await;
            }
        };
        _ = timeout(LAST_PATIENCE, all_answered).await;
    }

    async fn send_reads(&self) {
        let map = self.0.client.map();
        let (ready, are_any_left) = self.0.atimes.notes.lock().take_ready();
        if are_any_left {
            self.0.atimes.has_news.notify_one();
        }
        let by_rank = ready.into_iter().map(|(rank, note)| (map.resolve(rank), note)).into_group_map();
        let batches =
            by_rank.iter().flat_map(|(&rank, notes)| notes.chunks(MAX_NOTES).map(move |it| (rank, it)));
        join_all(batches.map(|(rank, batch)| self.send_batch(rank, batch))).await;
    }

    /// Returns the notes that must be sent again, or None if the store has no room for any.
    async fn offer(&self, rank: RankId, batch: &[ReadNote]) -> Option<Vec<Handle>> {
        let left = match self.0.client.query(rank, Query::NoteReads(batch.to_vec())).await {
            Ok(Answer::NotNoted(left)) => left,
            Ok(Answer::Error(Errno::NoSpace)) => return None,
            // The client has stopped, or is shut out.
            _ => Vec::new(),
        };
        let mut notes = self.0.atimes.notes.lock();
        notes.on_answer(batch, &left);
        self.0.client.machine(|machine| batch.iter().for_each(|note| machine.void_receipts_of(note.node)));
        Some(left)
    }

    async fn send_batch(&self, rank: RankId, batch: &[ReadNote]) {
        let atimes = &self.0.atimes;
        let all = || batch.iter().map(|note| Handle { ino: note.node, rank }).collect();
        let left = self.offer(rank, batch).await.unwrap_or_else(all);
        if left.iter().any(|node| node.rank == rank) {
            sleep(SEND_AGAIN_AFTER).await;
        }
        if !left.is_empty() {
            atimes.notes.lock().to_send.extend(left);
            atimes.has_news.notify_one();
        }
    }

    fn note_open_files(&self) {
        let open: Vec<_> = self.0.open.lock().values().cloned().collect();
        let being_read =
            open.iter().filter_map(Weak::upgrade).filter(|inode| inode.is_being_read.load(Relaxed));
        being_read.for_each(|inode| self.note_read(inode.handle));
    }
}

/// Another node may have changed the file, or set its times back, between the last note and a read that got none.
async fn settle_doubt(shared: Weak<Shared>, node: Handle, after: Duration) {
    sleep(after).await;
    let Some(files) = shared.upgrade().map(Files) else { return };
    let Some((at, _, _held)) = files.0.atimes.notes.lock().in_doubt.remove(&node.ino) else { return };
    if let Ok(Attr { counts, .. }) = files.0.client.getattr(&Caller::root(), node).await
        && counts.ctime < at
    {
        files.note_if_due(node, at, Some(counts), None);
    }
}

async fn send_in_turns(shared: Weak<Shared>, has_news: Arc<Notify>) {
    let mut renewals = tokio::time::interval_at((Instant::now() + RENEW_EVERY).into(), RENEW_EVERY);
    loop {
        let is_time_to_renew = tokio::select! {
            () = has_news.notified() => false,
            _ = renewals.tick() => true,
        };
        sleep(GATHER_FOR).await;
        let Some(files) = shared.upgrade().map(Files) else { return };
        if is_time_to_renew {
            files.note_open_files();
        }
        // By itself, since one of its ranks may be down.
        tokio::spawn(async move { files.send_reads().await });
    }
}

impl Notes {
    /// Says whether it is to be sent.
    fn add(&mut self, node: Handle, note: ReadNote, counts: Option<Counts>, opener: Option<u32>) -> bool {
        let (ctime, is_urgent) = counts.map(|counts| (counts.ctime, note.is_urgent(&counts))).unzip();
        let is_alike = |it: &&Noted| it.ctime == ctime;
        let last = self.answered.get(&node.ino).filter(is_alike);
        if self.unanswered.get(&node.ino).filter(is_alike).is_some()
            // Only those of directories and symlinks come so far, since nobody waits for them.
            || self.unanswered.len() >= 2 * MAX_KEPT
            || last.is_some_and(|last| last.since.elapsed() < last.quiet)
        {
            return false;
        }
        let quiet = last.map_or(Duration::from_secs(1), |last| LONGEST_QUIET.min(2 * last.quiet));
        self.unanswered.insert(
            node.ino,
            Noted { note, ctime, since: Instant::now(), opener, quiet, is_urgent, old_time: note.replaces },
        );
        self.to_send.push(node);
        true
    }

    /// Says too whether any must wait.
    fn take_ready(&mut self) -> (Vec<(RankId, ReadNote)>, bool) {
        let mut ready = Vec::new();
        self.to_send.retain(|node| {
            let Some(noted) = self.unanswered.get(&node.ino) else { return false };
            let waits = noted.opener.is_some() && noted.since.elapsed() < OPENER_LOOKS_WITHIN;
            ready.extend((!waits).then_some((node.rank, noted.note)));
            waits
        });
        (ready, !self.to_send.is_empty())
    }

    fn on_answer(&mut self, batch: &[ReadNote], left: &[Handle]) {
        if self.answered.len() >= MAX_KEPT {
            self.answered.clear();
        }
        for note in batch {
            let Some(&sent) = self.unanswered.get(&note.node).filter(|it| it.note == *note) else { continue };
            if left.iter().all(|node| node.ino != note.node) {
                self.unanswered.remove(&note.node);
                self.held.remove(&note.node);
                self.answered.insert(note.node, sent);
            }
        }
    }
}
