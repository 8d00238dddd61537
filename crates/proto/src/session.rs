//! The conversation between a client and one rank.
//!
//! A connection delivers in order or breaks, and a session has one connection at a time.
//!
//! **Joining.** The client dials the holder in its newest rank map, never returns to an older epoch,
//! and sends `Hello`, each `Replay`, each `Rejoin` and `Ready`. It sends requests only after
//! `Welcome`, starting with those that were never answered. It renews from `Hello` on, every
//! `RENEW_EVERY`, answered or not: that is how the rank knows that it lives. A crowded rank says that it `MayRest`. A session
//! with no lock then lets its changes stand for renewals, and says that it `Rests` once it has none open.
//!
//! **Changes** are numbered from 0 without gaps, and at most `WINDOW` are open at once. One is forgotten
//! only once it is safe. Early replies become safe, and are replayed, in the order of their arrival.
//! Each replay gets a safe `Reply` of its own, before the `Welcome`.
//!
//! **A change whose caller may be killed** has [`Terms`]. Where those keep the rank from making it, the rank asks whether it is
//! `StillWanted`, and the client answers `Wanted` or `Withdraw`.
//!
//! **Capabilities** count only while the cache lease runs. Every `Answer` renews it, from when its query was sent, as do
//! `Welcome` and `Renewed`. So a cache that is not in use costs nothing, and one that is costs a miss a second at most.
//! A lapse does not empty the cache. The client handles a `Revoke` before anything that follows on the connection, and
//! a new connection begins with those that are unanswered, so no renewal overtakes one.
//!
//! **A census** asks its questions one at a time, and the open one again on each new connection. A question may come
//! before `Welcome`, and overtakes whatever waits at the rank. A client that is heard may itself hear nothing, and must
//! lose nothing by that. So one that needs tokens says `Unasked` what it holds, whenever it may have missed a question.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Caller, Counts, Epoch, Ino, Instant, RankId, Resource, Timestamp,
    lock::{FileLock, WaitMark},
    ops::{Answer, Change, Outcome, ProgramUse, Query},
    quota::Account,
    snapshot::SnapshotId,
    time::CHANGE_LIFETIME,
    token::{OpenToken, Receipt},
};

/// How many changes, and how many queries, a session may have open.
pub const WINDOW: u64 = 1024;
/// Of the steps that one change carries, as [`Deposit::check_carried`] counts them. Beyond that it waits for them.
pub const MAX_CARRIED_BYTES: usize = 32 << 10;
/// The most resources in one message.
pub const MAX_RESOURCES: usize = 16 << 10;
/// A rank gives a session no more capabilities than this.
pub const MAX_CAPABILITIES: usize = 1 << 20;
/// Nor more leases on logs than this.
pub const MAX_LOG_LEASES: usize = 4096;

/// The most inodes that one question of a census names.
pub const MAX_CANDIDATES: usize = 4 << 10;

/// A client that needs tokens sends at most this many renewals in a row without either sending [`ToRank::Unasked`], or
/// learning that it has answered all that was asked before its latest renewal or its welcome.
pub const BLIND_RENEWALS: u32 = 3;

/// Fewer [delayed](ToRank::Delayed) sessions than this cannot have filled a link's queue with a packet each.
pub const LEAST_DELAYED_CROWD: u32 = 32;
/// A client pauses for at most this long for each delayed session that it is told of.
pub const PAUSE_PER_DELAYED_SESSION: Duration = Duration::from_millis(4);

pub type RequestId = u64;

/// The changes that the client knows to be safe. It never sends them again, so the rank may forget their results.
/// It lists the exceptions, so that a change which waits for a long time holds up no other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acked {
    pub below: RequestId,
    /// In rising order.
    pub except: Vec<RequestId>,
}

impl Acked {
    pub fn covers(&self, id: RequestId) -> bool {
        id < self.below && self.except.binary_search(&id).is_err()
    }

    /// Whether a client that has acknowledged this much may have this change open.
    pub fn admits(&self, id: RequestId) -> bool {
        !self.covers(id) && id.saturating_sub(self.below) < WINDOW
    }

    /// Covers from now on all that either did. They may arrive in any order.
    pub fn merge(&mut self, mut other: Acked) {
        if other.below > self.below {
            std::mem::swap(self, &mut other);
        }
        self.except.retain(|&id| !other.covers(id));
    }
}

/// Inodes in rising order. Every session is sent them, so each is given as its distance from the last, which is short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidates {
    distances: Arc<[u64]>,
    /// They are the tops of removed sealed trees.
    pub are_trees: bool,
    /// They still have names, and [lose those](crate::expiry) unless a client has had them open since this time.
    pub unless_used_since: Option<Timestamp>,
}

/// A bit for each part of an outline, from the lowest up.
pub type PartsMask = u64;

/// Inodes that one session has made at about one time share it.
pub fn stretch_of(ino: Ino) -> Ino {
    Ino(ino.0 >> 12)
}

impl Candidates {
    pub fn parts_with(outline: &[Candidates], is_known: impl Fn(Ino) -> bool) -> PartsMask {
        let known =
            (0..PartsMask::BITS).zip(outline).filter(|(_, stretches)| stretches.iter().any(&is_known));
        known.map(|(bit, _)| 1 << bit).sum()
    }

    pub fn new(inodes: &[Ino], are_trees: bool) -> Candidates {
        let before = [&Ino(0)].into_iter().chain(inodes);
        let distances = inodes.iter().zip(before).map(|(ino, before)| ino.0.wrapping_sub(before.0)).collect();
        Candidates { distances, are_trees, unless_used_since: None }
    }

    pub fn iter(&self) -> impl Iterator<Item = Ino> {
        self.distances.iter().scan(Ino(0), |ino, distance| {
            ino.0 = ino.0.wrapping_add(*distance);
            Some(*ino)
        })
    }
}

/// Chosen at random by the client, anew for each session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionToken(pub u128);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub rank: RankId,
    /// The server holds the connection until it has this epoch, and closes it if it has a later one.
    pub epoch: Epoch,
    pub token: SessionToken,
    /// Random, and the same in all of one client's sessions. The rank makes the client's id from it.
    pub secret: u64,
    /// For administrators to know the client by.
    pub label: String,
    /// Rises with each connection, so that a delayed one cannot displace a newer.
    pub attempt: u64,
    /// The session has never been welcomed, so the rank may have to create it.
    pub new: bool,
    pub sent: Instant,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub id: RequestId,
    pub acked: Acked,
    pub caller: Caller,
    pub change: Change,
    /// Saves the rank revoking these from the sender, which has dropped them and caches none of them
    /// again until this change is answered.
    pub released: SmallVec<[Resource; 6]>,
    /// Listings and whole directories from which the sender has struck out all that this change can touch. So the rank
    /// need not revoke them from it either.
    pub kept: SmallVec<[Resource; 2]>,
    pub proviso: Proviso,
}

/// What an early reply leases in the directory whose names it has changed. Its caller's next call would ask for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeasedInDirectory {
    /// The name of a new directory or link.
    pub name: bool,
    /// Only if the request has [kept](Request::kept) something of the directory.
    pub counts: Option<Counts>,
}

/// One session's early replies, for another rank to store. They are then replayed before that session can be evicted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    pub rank: RankId,
    /// Of the holder that gave them.
    pub epoch: Epoch,
    pub session: SessionToken,
    /// The answer repeats it.
    pub number: u64,
    /// In the order of their arrival, from the oldest that is neither safe nor known to be deposited.
    pub replies: Vec<(Request, Outcome, Receipt)>,
}

/// What makes a rank refuse a request that it has not run yet, whatever the change is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proviso {
    #[default]
    None,
    /// Its caller has gone and the job may have been run again, or its client may have lost a lock. It is sent only to learn what became of an earlier
    /// sending, so a rank that has not committed one refuses it.
    Abandoned,
    /// It fails with `LockLost` unless the client still has these locks on the change's file. They were taken through
    /// other sessions, which may have ended while this one lives. A list of the greatest length may have been cut
    /// short, and then their sessions must be alive too.
    Holds(Box<[FileLock]>),
}

/// What goes with one sending of a request. None of it is stored, or holds for a replay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// By the holder's [clock](ToClient::Clock). From then on the change is not made, unless its client gives a later one.
    /// If the change destroys something, it is at most [`CHANGE_LIFETIME`] after a time that the clock had reached at the sending.
    pub deadline: Option<Instant>,
    /// See [`Caller::must_confirm`].
    pub must_confirm: bool,
    /// Nothing keeps its caller if its client is killed too. So it is confirmed if another client has looked at what it changes
    /// since its sending, and from the question on nobody may even read that.
    pub bars_readers: bool,
    /// A sync is expected to follow, so that an early reply would be wasted.
    pub is_before_sync: bool,
}

impl Terms {
    /// Whether the rank may have to ask for its caller even before its deadline.
    pub fn may_be_asked(&self) -> bool {
        self.must_confirm || self.bars_readers
    }

    /// Its caller was alive when the holder's clock showed this.
    pub fn sent_after(&self) -> Option<Instant> {
        Some(self.deadline?.minus(CHANGE_LIFETIME))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRank {
    // New variants go last, since `cases/library/protocol.py` knows these by their places.
    Hello(Hello),
    /// A change that was answered early, with what that reply said.
    Replay {
        request: Request,
        outcome: Box<Outcome>,
        receipt: Receipt,
    },
    /// Capabilities that the client still holds. Only a new holder needs to be told.
    Rejoin(Vec<Resource>),
    Ready,
    Query {
        id: u64,
        caller: Caller,
        query: Query,
        /// It is about the namespace as it was then. Nothing there needs a capability, so none is kept or revoked.
        snapshot: Option<SnapshotId>,
    },
    Change(Request),
    Renew {
        sent: Instant,
        acked: Acked,
    },
    /// Answers every `Revoke` up to this serial.
    Revoked {
        serial: u64,
    },
    /// Capabilities dropped to save memory. The client takes none from the answers to requests that
    /// it sent before this.
    Release(Vec<Resource>),
    /// Answers a census: which of its candidates the client has open. It has dropped what it had cached of the cores of
    /// them all, so it cannot open another without asking.
    Holding {
        census: u64,
        open: Vec<Ino>,
    },
    /// The client has dropped its cache and wants no more results. It also erases a tombstone.
    Goodbye,
    /// Somebody waits for the early replies so far to be safe. Without this they take a few milliseconds longer.
    Flush,
    /// Answers a census of writers: the files that the client has open for writing, in order, each with its token if it
    /// has one. If they are [`MAX_WRITERS`](crate::seal::MAX_WRITERS), the rank asks for more.
    Writing {
        census: u64,
        open: Vec<(Ino, Option<OpenToken>)>,
    },
    /// `Holding`, with the tokens that the client has for those. A confined credential needs one to keep a file that
    /// lies outside its path.
    HoldingByTokens {
        census: u64,
        open: Vec<Ino>,
        tokens: Vec<OpenToken>,
    },
    /// The tokens of the files that the client holds, and whether it is writing each. It is sent even if there are none,
    /// in parts of [`MAX_CANDIDATES`], and a renewal follows the last.
    Unasked(Vec<(OpenToken, bool)>),
    /// Answers the `LockWanted` with this number.
    LocksKept {
        file: Ino,
        number: u64,
    },
    /// `LocksKept` must wait for the end of this request for a lock, whose caller has gone. So the rank may refuse it
    /// without asking a holder, who could be waiting in the same way.
    LockGivenUp {
        file: Ino,
        request: RequestId,
    },
    /// It gives up its place in the queue for this lock.
    WaitsNoMore {
        file: Ino,
        lock: FileLock,
    },
    /// If this change is still waiting at the rank, it is refused as if it had come [abandoned](Proviso::Abandoned).
    Withdraw(RequestId),
    /// The client does not use this lock, and will not before the rank has granted or resumed it. So the rank may take it away.
    ProgramIdle(Ino, ProgramUse),
    /// It gets no answer unless it has been stored.
    Deposit(Deposit),
    /// Claims leases on these files' pages: the client has their cores cached, or had the leases on its last connection.
    HoldPages(Vec<Ino>),
    /// Ends a lease on a file's pages and its size, which also answers a recall of either.
    ReleasePages(Ino),
    /// The same for only the pages.
    KeepOnlySize(Ino),
    /// A change that must not outlive these unsafe requests at other ranks. If the rank will not journal them too, it says
    /// [`ToClient::NotCarried`] and does nothing.
    Carrying {
        steps: Vec<Deposit>,
        request: Box<Request>,
        terms: Terms,
    },
    /// What the `Replay` just before this was carrying when it was answered.
    Carried(Vec<Deposit>),
    /// Its renewals will be as rare as `MayRest` allows, until its next change or connection.
    Rests,
    /// Answers an `Outline`. The client has met no inode of the other parts, and caches nothing from answers that are still due.
    Knows {
        census: u64,
        parts: PartsMask,
    },
    Load(crate::load::LoadReport),
    ChangeOn(Terms, Request),
    /// Answers a `StillWanted`: the change's caller was alive when that came.
    Wanted {
        id: RequestId,
        question: u32,
        deadline: Option<Instant>,
        /// If the caller is killed, it will be kept until the deadline. So nothing that comes before that is its rerun's.
        is_kept: bool,
    },
    /// Just before a `Goodbye`, or the answer to an expiry's census: it has had files open that no answer will name.
    HasUntoldUses,
    /// It is one of our own commands, or reads only a snapshot. So an expiry need not ask it, and a purge is not patient with its silence.
    IsCommand,
    /// A `HoldPages` of a confined client.
    HoldPagesByTokens(Vec<OpenToken>),
    /// Programs can store to the leased pages, or an append relies on them. A recall of that lease must not lapse.
    MayStore {
        file: Ino,
        token: Option<OpenToken>,
    },
    /// It may lapse again. That also goes without saying once the pages have been given up.
    RecallMayLapse(Ino),
    /// Answers a [`RangeRecall`]. The client gets no page there until it has leased the file again.
    RangesDropped(Ino, RecallNo),
    /// The pages of this recall can go only after a write-back, which may be waiting for the recaller. So changes may pass them.
    MayPass(Ino, RecallNo),
    /// Claims the lease on a log that a client of 0.3.0 had on its last connection. A `ReleaseLog` follows, unasked.
    HoldLog {
        file: Ino,
        token: Option<OpenToken>,
    },
    /// The lines that were buffered under the lease have been committed, and no more will be buffered.
    ReleaseLog(Ino),
    /// Its renewals take much longer than they did, as behind an overfull link.
    Delayed,
}

/// Tells a recall from the others that one holder of a rank has made.
pub type RecallNo = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRecall {
    pub no: RecallNo,
    /// Of bytes. They are sorted and apart.
    pub ranges: Vec<std::ops::Range<u64>>,
}

impl ToRank {
    /// The new change that it asks for.
    pub fn request(&self) -> Option<&Request> {
        match self {
            ToRank::Change(request) | ToRank::ChangeOn(_, request) => Some(request),
            ToRank::Carrying { request, .. } => Some(request),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToClient {
    // New variants go last, since `cases/library/protocol.py` knows these by their places.
    /// The session is durable and so is every replay. This also grants a lease from `Hello::sent`.
    Welcome,
    /// The session is over; open a new one. Of its unacknowledged changes, these committed and the
    /// rest never will. None: the tombstone is gone, so nobody knows. Answer with `Goodbye`.
    Evicted {
        committed: Option<Vec<(RequestId, Outcome)>>,
    },
    /// The credential may not have this session. Retrying is useless.
    Refused {
        reason: String,
    },
    Answer {
        id: u64,
        answer: Answer,
    },
    /// `early` comes with a change that is not yet safe. `cacheable` leases a `Node` outcome's core
    /// and counts. For `Make` it also leases a file's name, or a directory's [`Resource::own_names`].
    Reply {
        id: RequestId,
        outcome: Outcome,
        early: Option<Receipt>,
        cacheable: bool,
        directory: LeasedInDirectory,
        /// An early one goes with the next append whoever waits for it, so a [`ToRank::Flush`] would add nothing.
        /// A busy rank is spared one packet in four.
        hurried: bool,
    },
    /// The early reply to `through` is now safe, and so is each that arrived before it.
    Safe {
        through: RequestId,
    },
    /// `sent` echoes the renewal. It may come before `Welcome`. With no `lease` it only shows life.
    Renewed {
        sent: Instant,
        lease: Option<Duration>,
    },
    /// No resources means all. It may come before `Welcome`. Serials start anew with each connection.
    Revoke {
        serial: u64,
        resources: Vec<Resource>,
    },
    /// The rank wants to purge the `Candidates` that it has just named. Answer with `Holding`.
    Census(u64),
    /// The rank is being retired. Finish what is open, say `Goodbye`, and open no new session here
    /// unless a request needs one.
    Leave,
    /// Answers `Goodbye`.
    Farewell,
    /// For the files in the answer or reply that follows, if the credential needs any.
    Tokens(Vec<OpenToken>),
    /// The rank keeps too much for this session or its credential already, and has not taken the request.
    /// Send it again after a pause, with the same id.
    Busy(Deferred),
    /// Somebody is about to seal a tree. Answer with `Writing`.
    WriterCensus(u64),
    /// The same for the files after this one.
    MoreWriters {
        census: u64,
        after: Ino,
    },
    /// For the `Census` that follows.
    Candidates(Candidates),
    /// Another client is about to be refused a lock on this file. Give up those whose openings have been closed, and
    /// answer with `LocksKept`.
    LockWanted {
        file: Ino,
        number: u64,
    },
    /// Somebody waits for this lock. The mark has been passed on `hops` times.
    LockAwaited {
        file: Ino,
        held: FileLock,
        mark: WaitMark,
        hops: u8,
    },
    /// Whether the store has room only for the writes that clients have accepted already. A `Welcome` says that it has more.
    StoreFull(bool),
    /// Whether each of these accounts has used up its bytes. A `Welcome` says that none has.
    QuotasFull(Arc<[(Account, bool)]>),
    /// It is the turn of the one who waits for this lock.
    LockFree {
        file: Ino,
        lock: FileLock,
    },
    /// This lock is in somebody's way. Say that its use [goes on](crate::ops::UseStep::GoOn), and give it back once that has ended.
    ProgramWanted(crate::Handle, ProgramUse),
    /// The deposit is in the store.
    Deposited {
        rank: RankId,
        number: u64,
    },
    /// New times of access, for inodes whose counts the client may have cached. It is not answered.
    Accessed(Vec<(Ino, Timestamp)>),
    /// A change of this file waits for `KeepOnlySize` or `ReleasePages`.
    RecallPages(Ino),
    /// The same for some of its pages, for which `RangesDropped` will do too.
    RecallRanges(Ino, RangeRecall),
    /// This client's change has passed another's pages, by its leave. It comes before the change's reply.
    Passed(Ino, RecallNo),
    /// Those pages have gone since.
    PassedAreGone(Ino, RecallNo),
    /// A truncation of this file waits for `ReleasePages`.
    RecallSize(Ino),
    /// This file is leaving the rank, so the lease on its size has ended.
    SizeUnleased(Ino),
    /// There is no room for the lease on this file's pages that the client has claimed, or is asking for.
    PagesRefused(Ino),
    NotCarried(RequestId),
    /// Like `Answer`, but it does not renew the cache lease, since it may have passed a `Revoke` that waits at the rank.
    AnswerWithoutLease {
        id: u64,
        answer: Answer,
    },
    /// How long a session with no lock may leave between renewals, on this connection.
    MayRest(Option<Duration>),
    /// A question of a census: the [stretches](stretch_of) of each of several parts. Answer with `Knows`.
    Outline {
        census: u64,
        parts: Arc<[Candidates]>,
    },
    /// One for each limit, in place of all earlier ones. It also answers each `Load` that any limit concerns, or did.
    Allowances(Arc<[crate::load::Allowance]>),
    /// The holder's monotonic clock. It comes before each `Welcome`.
    Clock(Instant),
    /// This change is next, but for its [`Terms`]. Answer with `Wanted` or `Withdraw`.
    StillWanted {
        id: RequestId,
        question: u32,
        clock: Instant,
    },
    /// This request for a writer's lock has been granted, and its reply will follow once that is durable.
    MayWriteProgram(RequestId),
    /// Only a holder of 0.3.0 sends it, when somebody waits for `ReleaseLog`.
    RecallLog {
        file: Ino,
        is_moving: bool,
    },
    /// So many sessions have lately said that they are `Delayed`. It answers that, and any renewal while they are a crowd.
    /// A holder that serves them quickly, or loses no packets, tells of fewer.
    /// With none, it says that the holder has just stood still, so that the renewal shows nothing of the network.
    Delayed {
        sessions: u32,
    },
    /// The holder's wall clock. It answers each hello and each renewal, at once.
    Time(crate::level::Newest<crate::cluster_clock::ToldTime>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deferred {
    Query(u64),
    Change(RequestId),
}
