//! What an operation read and means to write.

use std::collections::BTreeMap;

use rankfs_database::{Database, Key as RawKey, Ledger, Miss, Seq, Value};
use rankfs_proto::{Counts, Ino, RankId, Resource, Timestamp, block::Block, ops::SetTime};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Pending;
use crate::{
    budget::cost_of_row,
    rows::{self, BlockIds, Garbage, Key, LateUpload, Purge, StoredCounts},
};

#[derive(Default)]
pub struct Plan {
    pub local: Part,
    pub remote: BTreeMap<RankId, Part>,
    /// The local resources that it touched.
    pub claims: SmallVec<[Claim; 12]>,
    /// The counts that it read without claiming them.
    pub glanced_at: SmallVec<[Resource; 2]>,
    /// The parents of the local directories whose own rows it changes.
    pub parents: SmallVec<[Ino; 2]>,
    /// The ids, reserved for its author, of the blocks that it gives to a file or to the collector.
    pub blocks_used: BlockIds,
    /// It saw what this record wrote, and must not reveal that before the record is durable.
    pub depends_on: Seq,
    /// A replay might not reproduce it, or an absent session's intents would not protect it.
    pub safe_only: bool,
    /// It makes a file shorter.
    pub shortens: bool,
    /// The sizes before and after, if it writes or truncates a file.
    pub sizes: Option<(u64, u64)>,
    /// About how many of a file's stored bytes it erases.
    pub erased_bytes: u64,
    /// Its author has no business in one of the directories that it touches.
    pub earns_no_intent: bool,
    /// It lists a directory that none of the credential's users may search.
    pub earns_no_tokens: bool,
    /// A directory that leaves the rank with this plan.
    pub vacates: Option<Ino>,
    /// The other rank on which a file gains or loses a link. No operation does that to two files.
    pub counts_links_on: Option<RankId>,
}

impl Plan {
    /// What a transaction must lock on this rank.
    pub fn locks(&self) -> Vec<(Resource, Mode)> {
        let mut locks: Vec<_> = self.claims.iter().map(|claim| (claim.resource, claim.mode)).collect();
        for adjust in self.local.adjusts.iter().filter(|adjust| adjust.links != 0) {
            locks.push(if adjust.links > 0 { Pending::Link } else { Pending::Unlink }.lock(adjust.ino));
        }
        locks.sort_unstable();
        locks.dedup();
        locks
    }

    /// The directories in which a lost copy of this change would have to keep others out. Its home comes first.
    pub fn scopes(&self) -> SmallVec<[Ino; 4]> {
        let mut scopes = SmallVec::new();
        for dir in self.claims.iter().filter_map(|claim| claim.scope).chain(self.parents.iter().copied()) {
            if !scopes.contains(&dir) {
                scopes.push(dir);
            }
        }
        scopes
    }

    /// An error changes nothing, but what it was based on must still be found true.
    pub fn keep_only_reads(&mut self) {
        self.local = Part::default();
        self.remote.retain(|_, part| {
            *part = Part { reads: std::mem::take(&mut part.reads), ..Part::default() };
            !part.reads.is_empty()
        });
        self.claims.retain(|claim| claim.mode == Mode::Shared);
        self.parents.clear();
        self.blocks_used = BlockIds::default();
        (self.vacates, self.counts_links_on) = (None, None);
    }
}

/// One rank's share of a plan.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Part {
    /// Fetched rows, which their owner must find unchanged.
    pub reads: BTreeMap<Key, Option<Value>>,
    pub writes: BTreeMap<Key, Option<Value>>,
    pub adjusts: SmallVec<[Adjust; 2]>,
    pub purges: Vec<Purge>,
    pub inodes_added: i64,
    /// Roughly what its writes take to send.
    #[serde(skip)]
    pub bytes: usize,
    /// An inode that is known to have no row yet.
    #[serde(skip)]
    pub made: Option<Ino>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mode {
    Shared,
    /// For adjustments, which commute with each other but not with an exact read.
    Adjusting,
    Exclusive,
    /// For casting or dropping a shadow. That changes nothing that readers rely on, so they need not wait for it.
    Casting,
}

impl Mode {
    pub const ALL: [Mode; 4] = [Mode::Shared, Mode::Adjusting, Mode::Exclusive, Mode::Casting];

    pub fn conflicts_with(self, other: Mode) -> bool {
        use Mode::{Adjusting, Casting, Shared};
        !matches!((self, other), (Shared, Shared | Casting) | (Casting, Shared) | (Adjusting, Adjusting))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub resource: Resource,
    pub mode: Mode,
    /// The directory whose intents and grants cover the resource. None for what no client can have seen.
    pub scope: Option<Ino>,
    /// It changes something that a client may have cached, other than the counts of a file with several names.
    pub revokes: bool,
}

impl Claim {
    pub fn new(resource: Resource, mode: Mode, scope: Option<Ino>, revokes: bool) -> Claim {
        Claim { resource, mode, scope, revokes }
    }

    /// Whether it only counts a directory's names or sets its times, which any number of changes may do in any order.
    /// A file's link count is not like that, because replies show it.
    pub fn commutes(&self) -> bool {
        self.mode == Mode::Adjusting && self.scope.map(Resource::counts) == Some(self.resource)
    }

    /// The claim as caches see it, if it concerns any.
    pub fn on_caches(self) -> Option<Claim> {
        match self.scope {
            _ if self.revokes => Some(self),
            Some(dir) if self.mode == Mode::Adjusting => {
                Some(Claim { scope: Some(rows::scope_of_links(dir)), ..self })
            }
            _ => None,
        }
    }

    pub fn reading(resource: Resource, scope: Option<Ino>) -> Claim {
        Claim::new(resource, Mode::Shared, scope, false)
    }
}

/// A change to an inode's counts that does not depend on their value.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Adjust {
    pub ino: Ino,
    pub links: i32,
    pub entries: i32,
    /// The time of the change, which becomes the ctime.
    pub at: Option<Timestamp>,
    pub mtime: Option<SetTime>,
    pub atime: Option<SetTime>,
    /// The time of a write that is committed only now.
    pub written: Option<Timestamp>,
}

/// Times from other ranks, and from transactions that took a while, may arrive this far out of order.
const CLOCK_SLACK_SECONDS: i64 = 60;

impl Adjust {
    /// Moves the ctime alone.
    pub fn touch(ino: Ino, at: Timestamp) -> Adjust {
        Adjust { ino, links: 0, entries: 0, at: Some(at), mtime: None, atime: None, written: None }
    }

    /// For a write that its client says was made `at`, which is believed as far as clocks may differ.
    pub fn written(ino: Ino, at: Timestamp, now: Timestamp) -> Adjust {
        let at = if Adjust::is_far_ahead(at, now) { now } else { at };
        Adjust { at: None, written: Some(at), ..Adjust::touch(ino, now) }
    }

    /// By more than clocks may differ.
    pub fn is_far_ahead(time: Timestamp, now: Timestamp) -> bool {
        time.seconds.saturating_sub(now.seconds) >= CLOCK_SLACK_SECONDS
    }

    pub fn apply(&self, counts: &mut Counts) {
        counts.links = counts.links.saturating_add_signed(self.links);
        counts.entries = counts.entries.saturating_add_signed(self.entries.into());
        if let Some(at) = self.written {
            counts.note_write(at);
        }
        let Some(at) = self.at else { return };
        // A time that is a little late must not take the times back, nor leave them as they were: programs tell by them
        // whether anything has changed.
        let slightly_late = at < counts.ctime && !Adjust::is_far_ahead(counts.ctime, at);
        let now = if slightly_late { counts.ctime.next() } else { at };
        counts.ctime = now;
        for (set, time) in [(self.mtime, &mut counts.mtime), (self.atime, &mut counts.atime)] {
            match set {
                Some(SetTime::Now) => *time = now,
                Some(SetTime::To(given)) => *time = given,
                None => {}
            }
        }
    }
}

pub type Rows = SmallVec<[(RawKey, Option<Value>); 6]>;

/// A row of the collector's queue holds this many, so that no job of it is long.
const MAX_FREED_PER_ROW: usize = 256;

impl Part {
    /// Has a block deleted, once this part is durable.
    pub fn free(&mut self, &Block { name, resent, .. }: &Block) {
        let late = if resent { LateUpload::InFlight } else { LateUpload::Impossible };
        match self.purges.last_mut() {
            Some(Purge::Blocks(garbage))
                if (garbage.place, garbage.late) == (name.place, late)
                    && garbage.ids.len() < MAX_FREED_PER_ROW =>
            {
                garbage.ids.insert(name.id, 1)
            }
            _ => self.purges.push(Purge::Blocks(Garbage::new(
                name.place,
                [name.id].into_iter().collect(),
                late,
            ))),
        }
    }

    pub fn changes_nothing(&self) -> bool {
        self.writes.is_empty() && self.adjusts.is_empty() && self.purges.is_empty()
    }

    pub fn work_besides_rows(&self) -> usize {
        let purges = self.purges.iter().map(|purge| cost_of_row(rows::encode(purge).len()));
        self.adjusts.len() + purges.sum::<usize>()
    }

    pub fn lost_links(&self, ino: Ino) -> usize {
        let adjusts = self.adjusts.iter().filter(|adjust| adjust.ino == ino);
        adjusts.map(|adjust| adjust.links.min(0).unsigned_abs() as usize).sum()
    }

    /// The rows that carry this part out, if they are the next record.
    pub fn rows(&self, db: &mut Database<impl Ledger>) -> Result<Rows, Miss> {
        let mut rows = Rows::new();
        let mut purges = self.purges.clone();
        for adjust in &self.adjusts {
            let key = Key::Counts(adjust.ino).encode();
            let earlier = rows.iter().position(|(done, _)| *done == key).map(|at| rows.swap_remove(at).1);
            let stored = match &earlier {
                Some(value) => value.as_deref(),
                None => db.get(&key)?,
            };
            let Some(counts) = stored.and_then(rows::decode::<StoredCounts>) else { continue };
            let counts = counts.changed(|counts| adjust.apply(counts));
            if adjust.links != 0 && Counts::from(counts).links == 0 {
                purges.push(Purge::Orphan(adjust.ino));
            }
            rows.push((key, Some(rows::encode(&counts))));
        }
        rows.extend(self.writes.iter().map(|(key, value)| (key.encode(), value.clone())));
        let seq = db.submitted() + 1;
        rows.extend((0..).zip(purges).map(|(at, purge)| purge.row(seq, at)));
        Ok(rows)
    }
}
