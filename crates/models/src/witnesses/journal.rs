//! The changes that clients ask for, the records that holders write, and what a run of records adds up to.

use smallvec::SmallVec;

use super::{Flaw, SESSIONS, Witnesses};

/// One bit for each name, session or stream.
pub type Set = u8;

pub fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..8).filter(move |member| set >> member & 1 == 1)
}

/// For each of two names, the inode that it leads to, or zero.
pub type Names = [u8; 2];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Create(usize),
    Unlink(usize),
    /// Gives the first name's inode the second name. So it reads a name that it does not write.
    Link,
}

impl Change {
    pub fn reads(self) -> Set {
        match self {
            Change::Create(name) | Change::Unlink(name) => 1 << name,
            Change::Link => 0b11,
        }
    }

    pub fn may_write(self) -> Set {
        if self == Change::Link { 0b10 } else { self.reads() }
    }

    /// All that it read. Two runs with the same result have the same effect.
    pub fn result(self, names: Names) -> Names {
        [0, 1].map(|name| names[name] * (self.reads() >> name & 1))
    }

    /// The name that it sets, and to what. None if it fails.
    fn effect(self, request: u8, found: Names) -> Option<(usize, u8)> {
        match self {
            Change::Create(name) if found[name] == 0 => Some((name, 2 + request)),
            Change::Unlink(name) if found[name] != 0 => Some((name, 0)),
            Change::Link if found[0] != 0 && found[1] == 0 => Some((1, found[0])),
            _ => None,
        }
    }

    pub fn writes(self, found: Names) -> Set {
        self.effect(0, found).map_or(0, |(name, _)| 1 << name)
    }
}

/// Who, besides the holder, knows of the early replies to the records that follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cover {
    /// There are none.
    Nothing,
    /// Only the clients that got them.
    Clients,
    /// The witness of each of these streams.
    Witnesses(Set),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    Change {
        request: u8,
        result: Names,
        /// The holder means to answer it early.
        early: bool,
    },
    Cover(Cover),
    /// A successor has committed all of its predecessor's tail.
    Adopted,
    /// A successor could not get the tail.
    Abandoned,
    Intent(u8),
    DropIntent(u8),
    /// The session has run all of its replays.
    Replayed(u8),
    Evict(u8),
    /// A coordinator's decision to commit a transaction.
    Decide,
}

pub type Log = SmallVec<[Record; 14]>;

#[derive(Clone, Copy)]
pub struct Ledger {
    pub names: Names,
    pub results: [Option<Names>; 4],
    pub cover: Cover,
    /// These three are sets of sessions.
    pub intents: Set,
    pub owe_replays: Set,
    pub evicted: Set,
    pub decided: bool,
}

impl Witnesses {
    pub fn ledger(&self, log: &[Record]) -> Ledger {
        let mut ledger = Ledger {
            names: self.scene.names,
            results: [None; 4],
            cover: self.scene.cover,
            intents: if self.scene.intent_changes == 0 { (1 << SESSIONS) - 1 } else { 0 },
            owe_replays: 0,
            evicted: 0,
            decided: false,
        };
        log.iter().for_each(|&record| self.apply(&mut ledger, record));
        ledger
    }

    fn apply(&self, ledger: &mut Ledger, record: Record) {
        match record {
            Record::Change { request, result, .. } => {
                ledger.results[usize::from(request)] = Some(result);
                if let Some((name, inode)) = self.change(request).effect(request, result) {
                    ledger.names[name] = inode;
                }
            }
            Record::Cover(cover) => ledger.cover = cover,
            Record::Adopted => {
                ledger.cover = Cover::Nothing;
                if self.has(Flaw::AdoptionForgivesOlderDebts) {
                    ledger.owe_replays = 0;
                }
            }
            Record::Abandoned => {
                ledger.cover = Cover::Nothing;
                ledger.owe_replays |= ledger.intents;
            }
            Record::Intent(session) => ledger.intents |= 1 << session,
            Record::DropIntent(session) => ledger.intents &= !(1 << session),
            Record::Replayed(session) => ledger.owe_replays &= !(1 << session),
            Record::Evict(session) => {
                ledger.evicted |= 1 << session;
                ledger.intents &= !(1 << session);
                ledger.owe_replays &= !(1 << session);
            }
            Record::Decide => ledger.decided = true,
        }
    }

    /// The names that a session's intent covers.
    fn intent(&self, session: usize) -> Set {
        let names = if self.has(Flaw::IntentsCoverOnlyWrites) { Change::may_write } else { Change::reads };
        self.scene.changes[session].iter().fold(0, |all, &change| all | names(change))
    }

    /// The names that are locked against everyone but `except`.
    pub fn locked(&self, ledger: &Ledger, except: Option<usize>) -> Set {
        let holders = members(ledger.owe_replays & ledger.intents).filter(|&session| Some(session) != except);
        holders.filter(|_| !self.has(Flaw::NoLocks)).fold(0, |all, session| all | self.intent(session))
    }
}
