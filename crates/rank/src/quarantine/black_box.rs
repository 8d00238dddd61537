//! What a holder was doing when it died without a word, as by a segmentation fault or the kernel's lack of memory.
//!
//! It is in memory that another process shares. That cannot tell such a death from an administrator's `kill -9`, and a busy job
//! may well be running at two of those. So it names one single request. Even that may be harmless, since each successor runs it at once.

use std::{
    fmt,
    sync::atomic::{
        AtomicU64,
        Ordering::{Acquire, Relaxed, Release},
    },
};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Ino, RankId, control::Seat, session::RequestId};

use super::{Running, Suspect};

/// Every holder that is sent it gives it the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OneRequest {
    Change {
        session: SessionNo,
        id: RequestId,
    },
    /// A query has no lasting id. But one that is never answered soon comes at the same `place` among those that a new holder gets.
    Query {
        session: SessionNo,
        place: u64,
        subject: Ino,
    },
    /// The operation keeps its `birth`, whichever transaction it is tried as.
    Transaction {
        coordinator: RankId,
        birth: u64,
    },
}

impl OneRequest {
    /// No other suspect's name begins with it.
    pub(super) const PREFIX: &str = "a single ";
}

impl fmt::Display for OneRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(Self::PREFIX)?;
        match self {
            Self::Change { session, id } => write!(f, "change, number {id} of session {session}"),
            Self::Query { session, place, subject } => {
                write!(f, "query about inode {subject}, number {place} of session {session}")
            }
            Self::Transaction { coordinator, birth } => {
                write!(f, "operation of rank {coordinator}, number {birth}")
            }
        }
    }
}

/// All zeros are an empty one.
#[derive(Default)]
#[repr(C)]
pub struct BlackBox {
    /// Zero between requests. It is written last.
    kind: AtomicU64,
    words: [AtomicU64; 5],
}

impl BlackBox {
    pub(super) fn record(&self, (rank, epoch): Seat, request: OneRequest) {
        let (kind, sender, number, subject) = match request {
            OneRequest::Change { session, id } => (1, session, id, 0),
            OneRequest::Query { session, place, subject } => (2, session, place, subject.0),
            OneRequest::Transaction { coordinator, birth } => (3, coordinator.into(), birth, 0),
        };
        for (word, value) in self.words.iter().zip([rank.into(), epoch, sender, number, subject]) {
            word.store(value, Release);
        }
        self.kind.store(kind, Release);
    }

    pub fn clear(&self) {
        self.kind.store(0, Release);
    }

    pub fn read(&self) -> Option<Running> {
        let kind = self.kind.load(Acquire);
        let [rank, epoch, sender, number, subject] = self.words.each_ref().map(|word| word.load(Relaxed));
        let request = match kind {
            1 => OneRequest::Change { session: sender, id: number },
            2 => OneRequest::Query { session: sender, place: number, subject: Ino(subject) },
            3 => OneRequest::Transaction { coordinator: sender.try_into().ok()?, birth: number },
            _ => return None,
        };
        Some(Running { rank: rank.try_into().ok()?, epoch, task: Suspect::One(request), serial: 0 })
    }
}

#[test]
fn it_shows_each_kind_of_request_until_it_is_cleared() {
    let black_box = BlackBox::default();
    for request in [
        OneRequest::Change { session: 3, id: 4 },
        OneRequest::Query { session: 3, place: 4, subject: Ino(5) },
        OneRequest::Transaction { coordinator: 3, birth: 4 },
    ] {
        assert_eq!(black_box.read(), None);
        black_box.record((1, 2), request);
        assert_eq!(
            black_box.read(),
            Some(Running { rank: 1, epoch: 2, task: Suspect::One(request), serial: 0 })
        );
        black_box.clear();
    }
}
