//! What all the openings of one file share. It lasts until the last of them is closed and its writes are committed.

use std::collections::BTreeSet;

use rankfs_proto::{
    Attr, Caller, Core, Errno, Handle, Instant, Timestamp,
    ops::{Seen, Times},
};
use serde::{Deserialize, Serialize};

use super::{
    OpId, OpeningId, SizeFor,
    backlog::{Backlog, Commit},
    compaction::Compactor,
    full::Hold,
    shares::Share,
};
use crate::Ticket;

/// The openings that wrote some bytes, and must hear if they are lost.
pub type Writers = BTreeSet<OpeningId>;

pub struct File {
    /// Where it was last seen.
    pub handle: Handle,
    pub openings: BTreeSet<OpeningId>,
    pub backlog: Backlog,
    /// If a full store has refused a part of the backlog.
    pub hold: Option<Hold>,
    /// It had no name at the last look, which is made only for a hold or a stall.
    pub is_removed: bool,
    /// A [stalled](super::stalls) write-back has been given up, so no opening may read it.
    pub lacks_stores: bool,
    /// For whom the backlog is committed, and who pays for it.
    pub writer: Caller,
    pub share: Share,
    /// When the last write was acknowledged.
    pub written: Timestamp,
    /// When the backlog is committed if nobody asks sooner.
    pub due: Option<Instant>,
    /// It is in a line for block ids and room to upload.
    pub in_line: bool,
    pub committer: Committer,
    pub rider: Option<Rider>,
    /// The next commit has had to wait for a compaction.
    pub has_compacted: bool,
    /// For a while, some rank did not know that it was open.
    pub has_outlasted_an_eviction: bool,
    /// Its uncommitted bytes count as an opening for writing, since a seal would lose them.
    pub bars_seals: bool,
    /// How many pieces the next commit may take, since more were too much work for the rank.
    pub most_pieces: usize,
    /// The next commit is a late one that may lose bytes, since the rank cannot tell exactly which others have replaced.
    pub is_inexact: bool,
    pub compactor: Compactor,
    /// The serial of the last piece of a rewrite that was overtaken.
    pub last_withdrawn: u64,
    /// Until then its commits name no version and [are confirmed](Caller::must_confirm), since one was overtaken.
    pub is_shared_until: Instant,
    /// The call of the commit that is with the rank, if it is one of those and none of its writers has gone.
    pub unconditional_commit: Option<Ticket>,
    /// The operations that wait for one of the above.
    pub waiting: BTreeSet<OpId>,
    /// The newest version and size that this client knows of.
    seen: Seen,
    /// The core that came with that, if it is charged to any quota.
    pub charged: Option<Core>,
    /// Every version after this one, up to `seen`, was made by this client.
    alone_since: u64,
    /// Writes here have brought the file to at least this length, and no version since can have been shorter.
    pub kept_length: u64,
    /// What this client's last change made of it.
    changed: Option<Attr>,
    /// When that was answered.
    pub changed_at: Instant,
}

/// An operation that only sets the file's times, and is waiting for the backlog. Archivers and copiers do that to
/// every file. The times go with the last commit, which saves a message. If that fails, it is tried without them.
pub struct Rider {
    pub op: OpId,
    pub caller: Caller,
    pub times: Times,
    /// The last piece that it waits for.
    pub after: u64,
    /// It is in the commit that is with the rank.
    pub is_sent: bool,
}

pub enum Committer {
    Idle,
    /// With what was known of the file when it was sent.
    Sent(Commit, Seen),
    /// It was overtaken, and is asking by what.
    Asking,
}

impl File {
    pub fn new(handle: Handle, caller: Caller, backlog: Backlog) -> File {
        File {
            handle,
            openings: BTreeSet::new(),
            backlog,
            hold: None,
            is_removed: false,
            lacks_stores: false,
            bars_seals: false,
            share: Share { rank: handle.rank, uid: caller.uid },
            writer: caller,
            written: Timestamp::default(),
            due: None,
            in_line: false,
            committer: Committer::Idle,
            rider: None,
            has_compacted: false,
            has_outlasted_an_eviction: false,
            most_pieces: usize::MAX,
            is_inexact: false,
            compactor: Compactor::default(),
            last_withdrawn: 0,
            is_shared_until: Instant(0),
            unconditional_commit: None,
            waiting: BTreeSet::new(),
            seen: Seen::default(),
            charged: None,
            alone_since: 0,
            kept_length: 0,
            changed: None,
            changed_at: Instant(0),
        }
    }

    pub fn is_unused(&self) -> bool {
        self.openings.is_empty()
            && self.waiting.is_empty()
            && self.backlog.is_empty()
            && self.is_between_commits()
            && self.compactor.is_idle()
    }

    pub fn is_between_commits(&self) -> bool {
        matches!(self.committer, Committer::Idle)
    }

    pub fn seen(&self) -> Seen {
        self.seen
    }

    /// For before a version is taken to be the newest. Of any that has been skipped, nothing is known.
    fn review_kept_length(&mut self, core: &Core) {
        let committed = if core.version == self.seen.version + 1 { core.size } else { 0 };
        if core.version > self.seen.version && committed < self.kept_length {
            let (_, uncommitted) = self.backlog.overlay(0..0);
            self.kept_length = self.kept_length.min(committed.max(uncommitted));
        }
    }

    pub fn see(&mut self, core: Core) {
        self.review_kept_length(&core);
        if core.version > self.seen.version {
            self.alone_since = core.version;
        }
        if core.version >= self.seen.version {
            (self.seen.version, self.seen.size) = (core.version, core.size);
            self.charged = Some(core).filter(|core| !core.trees.is_empty());
        }
    }

    /// Whether the file is still as this client's last change left it.
    pub fn is_as_changed(&self, attr: Attr) -> bool {
        self.changed == Some(attr) && self.backlog.is_empty()
    }

    pub fn on_changed(&mut self, now: Instant, attr: Attr) {
        if attr.core.version >= self.seen.version {
            (self.handle, self.changed, self.changed_at) = (attr.handle, Some(attr.clone()), now);
        }
        if attr.core.version == self.seen.version + 1 {
            self.review_kept_length(&attr.core);
            self.seen.version += 1;
        }
        self.see(attr.core);
    }

    /// The attributes as they will be once the backlog is committed.
    pub fn with_own_writes(&self, attr: Attr) -> Attr {
        let mut attr = self.newest(attr);
        let size = if self.is_held() && self.may_be_hidden_by_others(attr.core.version) {
            // Until there is room, nothing can tell whether another client has truncated those away.
            self.backlog.size_without_late(attr.core.size)
        } else {
            self.size_with_own_writes(attr.core.size)
        };
        attr.core.resize(size, self.backlog.most_bytes_gained().cast_signed());
        // `attr` may have the commit that is on its way.
        if !self.backlog.is_empty() && [attr.counts.mtime, attr.counts.ctime] != [self.written; 2] {
            attr.counts.note_write(self.written);
        }
        attr
    }

    /// For a write that is known to end here.
    pub fn note_length(&mut self, end: u64) {
        if end > self.kept_length {
            self.kept_length = end.min(self.size_with_own_writes(self.seen.size));
        }
    }

    fn size_with_own_writes(&self, mut size: u64) -> u64 {
        if let Committer::Sent(commit, seen) = &self.committer {
            let before = if commit.appends() { seen.size } else { size };
            size = size.max(self.backlog.size_after_commit(before));
        }
        self.backlog.size_after_unsent(size)
    }

    /// The time for the commit that has just been begun. Only the last one gets the time that `fstat` has shown. The rank
    /// moves the times at every commit, so the others leave it room for that.
    pub fn time_of_commit(&self) -> Timestamp {
        const ROOM_NANOS: u32 = 10_000_000;
        if self.backlog.has_unsent() { self.written.earlier_by(ROOM_NANOS) } else { self.written }
    }

    /// The last version over which the backlog can be laid. In a later one, the commit that is with the rank may
    /// have landed: its appends would count twice, and its other bytes may have been replaced since.
    pub fn overlay_holds_until(&self) -> u64 {
        match &self.committer {
            Committer::Sent(commit, seen) => seen.version + u64::from(!commit.appends()),
            Committer::Idle | Committer::Asking => u64::MAX,
        }
    }

    /// The version over which the backlog will land just as it is, if that is so for the newest known one.
    pub fn overlay_is_exact_at(&self) -> Option<u64> {
        let is_exact = !self.backlog.has_appends() && !self.may_be_hidden_by_others(self.seen.version);
        is_exact.then_some(self.seen.version)
    }

    /// Whether some late piece will go beneath another client's change, in a file that is at this version.
    fn may_be_hidden_by_others(&self, version: u64) -> bool {
        self.backlog.may_be_hidden_at(if version > self.seen.version { version } else { self.alone_since })
    }

    /// Whether only the rank can tell the size, since `attr` may or may not include the commit that is on its way,
    /// or a truncation that a late write will go beneath.
    pub fn is_size_unsure(&self, attr: Attr, purpose: SizeFor) -> bool {
        let version = self.newest(attr).core.version;
        if self.is_held() {
            return self.may_be_hidden_by_others(version);
        }
        version > self.overlay_holds_until()
            || self.backlog.may_be_hidden_at(version)
            || (purpose == SizeFor::Reading && self.backlog.has_unplaced())
    }

    /// `attr` may have been read before this client's last change.
    fn newest(&self, attr: Attr) -> Attr {
        self.changed.clone().filter(|changed| changed.core.version > attr.core.version).unwrap_or(attr)
    }
}

/// What a descriptor and all its copies stand for.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Opening {
    pub file: Handle,
    #[serde(with = "crate::saving::whole_caller")]
    pub caller: Caller,
    /// The file was there after it had been opened, so only an eviction can have let it be purged.
    pub is_confirmed: bool,
    /// The file as it was sealed, if it was opened by a name in a sealed tree.
    pub sealed: Option<Core>,
    /// Some of its own writes were lost. That is for good, since every copy of a descriptor is flushed when it
    /// is closed, and nothing says whose `close` is the one that matters.
    pub failed: Option<Errno>,
    /// They were lost to something other than a refusal. Its reads fail too, since they would show the file without them.
    pub is_unreadable: bool,
    /// It counts among the writers of a truncation, but cannot have lost bytes of its own.
    pub is_read_only: bool,
    /// The file has lost anybody's writes while it was open, and its next `fsync` reports that.
    pub unheard: Option<Errno>,
    /// The file has had a new version since it was opened, so its writes are known to follow any that were left before.
    pub has_begun: bool,
    /// Only 0.3.0 saves this, and nothing needs it.
    #[serde(default, skip_serializing, rename = "appended_to")]
    pub _appended_to: serde::de::IgnoredAny,
    #[serde(skip)]
    pub read_ahead: super::reads::ReadAhead,
}

/// What outlasts a file's writes. The rest is at rest, or only saves time.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedFile {
    handle: Handle,
    lacks_stores: bool,
    has_outlasted_an_eviction: bool,
    seen: Seen,
    alone_since: u64,
    kept_length: u64,
}

impl File {
    pub fn save(&self) -> SavedFile {
        let &File { handle, lacks_stores, has_outlasted_an_eviction, seen, alone_since, kept_length, .. } =
            self;
        SavedFile { handle, lacks_stores, has_outlasted_an_eviction, seen, alone_since, kept_length }
    }

    pub fn resume(&mut self, saved: SavedFile) {
        (self.handle, self.seen, self.alone_since) = (saved.handle, saved.seen, saved.alone_since);
        (self.lacks_stores, self.kept_length) = (saved.lacks_stores, saved.kept_length);
        self.has_outlasted_an_eviction = saved.has_outlasted_an_eviction;
    }
}

#[test]
fn a_length_is_kept_until_the_file_may_have_been_shorter() {
    let mut file = File::new(Handle::ROOT, Caller::root(), Backlog::default());
    let at = |version, size| Core { version, size, ..Core::new(rankfs_proto::Kind::File, 0o644) };
    file.see(at(1, 100));
    file.note_length(80);
    let kept = [at(0, 0), at(2, 200), at(3, 50), at(5, 200)].map(|core| {
        file.see(core);
        file.kept_length
    });
    assert_eq!(kept, [80, 80, 50, 0]);
}
