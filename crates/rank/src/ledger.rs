//! The durable state that is wholly in memory: sessions, results, grants and open transactions.
//! It changes only by journaled notes, and every checkpoint carries it, so trimming waits for nobody.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rankfs_proto::{
    BlockId, Ino, Name, RankId,
    ops::Outcome,
    probe::Breach,
    session::{RequestId, SessionToken},
};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::{
    coherence::Sharers,
    rows::SessionNo,
    sessions::Absence,
    txn::{Decision, Prepared, TxnId},
};

/// An inode number is a rank, a range number, and this many low bits of the request that made it.
const RANGE_BITS: u32 = 16;
const RANK_SHIFT: u32 = 53;
/// A session is known as the maker of the inodes in this many of its latest ranges.
const RANGES_KEPT: usize = 16;
const MAX_TOMBSTONES: usize = 1 << 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Each is shared with the checkpoint being written, until it changes.
    pub(crate) sessions: FxHashMap<SessionNo, Arc<SessionRecord>>,
    pub(crate) tokens: FxHashMap<SessionToken, SessionNo>,
    pub(crate) tombstones: BTreeMap<SessionNo, Arc<SessionRecord>>,
    /// By directory. A write grant is exclusive.
    pub(crate) write_grants: FxHashMap<Ino, SessionNo>,
    /// By directory, and only in those where nobody has a write grant.
    pub(crate) prefix_grants: FxHashMap<Ino, Sharers>,
    pub(crate) prepared: BTreeMap<TxnId, Arc<Prepared>>,
    pub(crate) decisions: BTreeMap<TxnId, Decision>,
    pub(crate) inodes: u64,
    /// Numbers sessions and inode ranges alike, so a session's number is also its first range.
    last_range: u64,
    blocks_issued: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SessionRecord {
    pub token: SessionToken,
    pub client: u64,
    pub label: String,
    pub credential: String,
    pub acked: RequestId,
    pub results: BTreeMap<RequestId, Outcome>,
    /// By the high bits of the request ids that they serve.
    ranges: BTreeMap<u64, u64>,
    pub read_grants: Arc<FxHashSet<Ino>>,
    /// Reserved, and not yet part of a file.
    pub blocks: BTreeSet<BlockId>,
    pub absence: Absence,
}

/// An evicted session's record, on its way to another rank.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "SessionRecord")]
pub struct Tombstone(pub(crate) Arc<SessionRecord>);

/// An evicted session has no grants, whatever a peer says.
impl From<SessionRecord> for Tombstone {
    fn from(record: SessionRecord) -> Tombstone {
        Tombstone(Arc::new(SessionRecord { read_grants: Arc::default(), ..record }))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    Open {
        token: SessionToken,
        client: u64,
        label: String,
        credential: String,
    },
    End {
        session: SessionNo,
        tombstone: bool,
    },
    Range {
        session: SessionNo,
        request: RequestId,
    },
    Result {
        session: SessionNo,
        request: RequestId,
        outcome: Outcome,
    },
    Ack {
        session: SessionNo,
        below: RequestId,
    },
    ReadGrant {
        session: SessionNo,
        dir: Ino,
    },
    ClearReadGrants {
        session: SessionNo,
    },
    WriteGrant {
        session: SessionNo,
        dir: Ino,
    },
    DropWriteGrant {
        dir: Ino,
    },
    ReserveBlocks {
        session: SessionNo,
        first: BlockId,
        count: u32,
    },
    UseBlock {
        session: SessionNo,
        block: BlockId,
    },
    Prepare {
        txn: TxnId,
        prepared: Arc<Prepared>,
    },
    Finish {
        txn: TxnId,
    },
    Decide {
        txn: TxnId,
        decision: Decision,
    },
    Forget {
        txn: TxnId,
    },
    Inodes {
        added: i64,
    },
    /// From a rank that is retiring.
    Tombstone(Tombstone),
    /// For an import.
    ReserveInodes {
        count: u64,
    },
    /// All that the session now has in this directory.
    PrefixGrants {
        session: SessionNo,
        dir: Ino,
        prefixes: Vec<Name>,
    },
    /// Zero once it is back.
    Absent {
        session: SessionNo,
        absence: Absence,
    },
}

/// The first inode number, or block id, that a rank can issue.
pub fn number_base(rank: RankId) -> u64 {
    u64::from(rank) << RANK_SHIFT
}

impl Ledger {
    pub(crate) fn next_session(&self) -> SessionNo {
        self.last_range + 1
    }

    /// The first of the numbers that [`Note::ReserveInodes`] would reserve.
    pub(crate) fn next_imported(&self, rank: RankId) -> Ino {
        Ino(number_base(rank) | (self.last_range + 1) << RANGE_BITS)
    }

    pub(crate) fn next_block(&self, rank: RankId) -> BlockId {
        BlockId(number_base(rank) | self.blocks_issued)
    }

    /// Transactions that this rank has prepared, or decided and not yet forgotten.
    pub fn open_transactions(&self) -> usize {
        self.prepared.len() + self.decisions.len()
    }

    fn edit(&mut self, session: SessionNo, edit: impl FnOnce(&mut SessionRecord)) {
        if let Some(record) = self.sessions.get_mut(&session) {
            edit(Arc::make_mut(record));
        }
    }

    fn open(&mut self, token: SessionToken, client: u64, label: String, credential: String) {
        self.last_range += 1;
        let record = SessionRecord {
            token,
            client,
            label,
            credential,
            acked: 0,
            results: BTreeMap::new(),
            ranges: BTreeMap::from([(0, self.last_range)]),
            read_grants: Arc::default(),
            blocks: BTreeSet::new(),
            absence: Absence::default(),
        };
        self.tokens.insert(token, self.last_range);
        self.sessions.insert(self.last_range, Arc::new(record));
    }

    fn adopt(&mut self, record: Arc<SessionRecord>) {
        if !self.tokens.contains_key(&record.token) {
            self.last_range += 1;
            self.tokens.insert(record.token, self.last_range);
            self.sessions.insert(self.last_range, record);
            self.end(self.last_range, true);
        }
    }

    fn end(&mut self, session: SessionNo, tombstone: bool) {
        self.write_grants.retain(|_, holder| *holder != session);
        self.prefix_grants.retain(|_, sharers| sharers.set(session, Vec::new()));
        if let Some(mut record) = self.sessions.remove(&session) {
            let remains = Arc::make_mut(&mut record);
            (remains.read_grants, remains.blocks) = Default::default();
            self.tombstones.insert(session, record);
        }
        let erased = if !tombstone {
            self.tombstones.remove(&session)
        } else if self.tombstones.len() > MAX_TOMBSTONES {
            self.tombstones.pop_first().map(|(_, oldest)| oldest)
        } else {
            None
        };
        if let Some(record) = erased {
            self.tokens.remove(&record.token);
        }
    }
}

impl SessionRecord {
    /// The number of the inode that this request makes, once its range is journaled.
    pub fn new_ino(&self, rank: RankId, request: RequestId) -> Option<Ino> {
        let range = self.ranges.get(&(request >> RANGE_BITS))?;
        let range = if request > 500 && Breach::SharedInodes.planted() { 1 << 20 } else { *range };
        Some(Ino(number_base(rank) | range << RANGE_BITS | request & ((1 << RANGE_BITS) - 1)))
    }

    /// Whether one of this session's open or recent requests could make this inode.
    pub fn could_make(&self, rank: RankId, ino: Ino) -> bool {
        self.ranges.values().any(|range| (number_base(rank) >> RANGE_BITS | range) == ino.0 >> RANGE_BITS)
    }

    fn ack(&mut self, below: RequestId) {
        self.acked = self.acked.max(below);
        while let Some(first) = self.results.first_entry().filter(|first| *first.key() < self.acked) {
            first.remove();
        }
    }

    /// Old ranges go here, not with an acknowledgement, so that no replay takes a file from under the next.
    fn add_range(&mut self, request: RequestId, range: u64) {
        self.ranges.insert(request >> RANGE_BITS, range);
        if self.ranges.len() > RANGES_KEPT {
            self.ranges.pop_first();
        }
    }
}

impl rankfs_database::Ledger for Ledger {
    type Note = Note;

    fn apply(&mut self, note: Note) {
        match note {
            Note::Open { token, client, label, credential } => self.open(token, client, label, credential),
            Note::End { session, tombstone } => self.end(session, tombstone),
            Note::Range { session, request } => {
                self.last_range += 1;
                let range = self.last_range;
                self.edit(session, |record| record.add_range(request, range));
            }
            Note::Result { session, request, outcome } => {
                self.edit(session, |record| _ = record.results.insert(request, outcome));
            }
            Note::Ack { session, below } => self.edit(session, |record| record.ack(below)),
            Note::Absent { session, absence } => self.edit(session, |record| record.absence = absence),
            Note::ReadGrant { session, dir } => {
                self.edit(session, |record| _ = Arc::make_mut(&mut record.read_grants).insert(dir));
            }
            Note::ClearReadGrants { session } => {
                self.edit(session, |record| record.read_grants = Arc::default())
            }
            Note::WriteGrant { session, dir } => {
                self.write_grants.insert(dir, session);
                self.prefix_grants.remove(&dir);
            }
            Note::PrefixGrants { session, dir, prefixes } => {
                if !self.prefix_grants.entry(dir).or_default().set(session, prefixes) {
                    self.prefix_grants.remove(&dir);
                }
            }
            Note::DropWriteGrant { dir } => _ = self.write_grants.remove(&dir),
            Note::ReserveBlocks { session, first, count } => {
                self.blocks_issued += u64::from(count);
                let blocks = (first.0..).take(count as usize).map(BlockId);
                self.edit(session, |record| record.blocks.extend(blocks));
            }
            Note::UseBlock { session, block } => {
                self.edit(session, |record| _ = record.blocks.remove(&block))
            }
            Note::Prepare { txn, prepared } => _ = self.prepared.insert(txn, prepared),
            Note::Finish { txn } => _ = self.prepared.remove(&txn),
            Note::Decide { txn, decision } => _ = self.decisions.insert(txn, decision),
            Note::Forget { txn } => _ = self.decisions.remove(&txn),
            Note::Tombstone(Tombstone(record)) => self.adopt(record),
            Note::ReserveInodes { count } => self.last_range += count.div_ceil(1 << RANGE_BITS),
            Note::Inodes { added } => self.inodes = self.inodes.saturating_add_signed(added),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::PeerMessage;

    /// The fuzzer found it. Its grants came out in another order each time that it was encoded.
    #[test]
    fn a_forged_tombstone_loses_its_grants() {
        let mut forged = b"\x04\x0c\x01\r\0\0\0\0\0\0\0\x01\0\0\0\0\x0c\0\0\x0c\0\0\x080\0'\0\0\x7f".to_vec();
        forged.resize(42, 0);
        let Some(PeerMessage::Prepare { part, .. }) = PeerMessage::decode(&forged) else { panic!() };
        assert!(part.tombstones[0].0.read_grants.is_empty());
    }
}
