//! What goes into the machine, and what comes out.

use bytes::Bytes;
use rankfs_proto::{
    Attr, Caller, Core, Entry, Handle, Name, RankId,
    content::Extent,
    load::Tag,
    lock::FileLock,
    ops::{Answer, Change, Outcome, ProgramUse, Query},
    snapshot::SnapshotId,
};
use serde::{Deserialize, Serialize};

use crate::{Error, Lost};

/// Names a call in the notices about it. The caller chooses it, and never uses one twice.
pub type Ticket = u64;

/// One of this client's sessions. File locks and reserved blocks last as long as the session through
/// which they were taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SessionId {
    pub rank: RankId,
    pub serial: u64,
}

#[derive(Clone, Debug)]
pub struct Config {
    /// The monitors' addresses.
    pub monitors: Vec<String>,
    /// The source of the client's id, its session tokens and its jitter. No two clients may share one.
    pub seed: u64,
    /// Roughly how many names, attribute halves and listed entries to cache. Zero caches nothing.
    pub cache_entries: usize,
    /// The credential squashes root, so the cache must not answer as if for root.
    pub root_squash: bool,
    /// The credential is confined to a path.
    pub confined: bool,
    /// What administrators see this client as.
    pub label: String,
    /// The client sees this snapshot instead of the present, and can change nothing.
    pub snapshot: Option<SnapshotId>,
    // Off by default for a bare machine, since only its owner can name jobs and put calls off. `Client` does both, and turns it
    // on. It gains `rankfs top --by` and `rankfs limit`. See journal 282.
    /// Whether it tells the ranks whose its requests are.
    pub reports_load: bool,
    /// The scheduler's job that the client's own process belongs to.
    pub job: Option<Tag>,
    /// See [`ToRank::IsCommand`](rankfs_proto::session::ToRank::IsCommand).
    pub is_command: bool,
    /// The client can be killed along with the jobs that it serves, and then keeps none until its changes have expired.
    /// That is so for a program of the library, and for a mount.
    pub dies_with_its_callers: bool,
    /// Of its release.
    pub level: rankfs_proto::Level,
}

impl Config {
    pub const DEFAULT_CACHE_ENTRIES: usize = 256 << 10;

    pub fn new(monitors: Vec<String>, seed: u64) -> Config {
        Config {
            monitors,
            seed,
            cache_entries: Config::DEFAULT_CACHE_ENTRIES,
            root_squash: false,
            confined: false,
            label: String::new(),
            snapshot: None,
            reports_load: false,
            job: None,
            is_command: false,
            dies_with_its_callers: false,
            level: rankfs_proto::Level::NEWEST,
        }
    }
}

/// Each call gets exactly one [`Notice::Done`]. It waits through takeovers for as long as they last.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    Read {
        caller: Caller,
        read: Read,
    },
    /// Gives [`Value::Changed`]. With `session` the change goes through that session or fails with
    /// [`Error::SessionEnded`], as a write that names reserved blocks must.
    Change {
        caller: Caller,
        change: Change,
        session: Option<SessionId>,
    },
    /// Gives [`Value::Done`] once the changes that have been answered so far are safe: all of them, or those of one
    /// inode, of its rank and of the caller's job. It fails if the client has stopped by then.
    Sync {
        caller: Caller,
        of: Option<Handle>,
    },
    /// Gives [`Value::Done`] once the client has this lock, and fails with `TextBusy` if another uses the file in the opposite way.
    /// It lasts while the file counts as [run](super::ClientMachine::begin_run), or as [written](super::ClientMachine::begin_writing).
    UseProgram {
        file: Handle,
        how: ProgramUse,
    },
    /// Fails open reads and later calls, waits up to `patience` for every change to be safe, and ends
    /// the sessions. Its result is that of a sync.
    Close {
        patience: std::time::Duration,
    },
}

/// Each names the [`Value`] that it gives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Read {
    /// `Step`. One step of a path walk. Above a healthy subtree it works while `dir`'s rank is down.
    Step { dir: Handle, name: Name },
    /// `Attr`. If the inode is on another rank than `dir`, its attributes are read after the name.
    Lookup { dir: Handle, name: Name },
    /// `Attr`, as it was at sealing. `dir` must have been reached through a sealed top.
    SealedLookup { dir: Handle, name: Name },
    /// `Page`, whose entries all have such attributes, or none while a rank that has some of them is down.
    SealedList { dir: Handle, after: Name },
    /// `Attr`.
    GetAttr { node: Handle },
    /// `Core`. For a directory above a healthy subtree, it works while the directory's rank is down.
    Core { node: Handle },
    /// `Core`, with a lease on the file's pages. See [`PageNews`](super::PageNews). With `alone`, other clients' leases are recalled first,
    /// and this one must have none.
    Pages { file: Handle, alone: bool },
    /// `Entry`.
    Parent { dir: Handle },
    /// `Page`. An empty `after` starts at the beginning.
    List { dir: Handle, after: Name, limit: u32, attrs: bool },
    /// `Bytes`.
    ReadLink { node: Handle },
    /// `Bytes`.
    GetXattr { node: Handle, name: Name },
    /// `Names`.
    ListXattrs { node: Handle },
    /// `Quotas`. Never cached.
    Quotas { node: Handle },
    /// `IsSealed`. Never cached, since publishing a seal recalls only its top.
    IsSealed { node: Handle },
    /// `Resumed`. Only the machine itself asks this.
    ResumeProgram { file: Handle, how: ProgramUse },
    /// `Extents`. Never cached here: they hold for as long as the file's version does.
    Extents { file: Handle, first_chunk: u64 },
    /// `Lock`.
    TestLock { file: Handle, lock: FileLock },
    /// `Lock`, and never one of this client's.
    TestOtherClients { file: Handle, lock: FileLock },
    /// `Lock`. It takes or renews a place in the queue for that lock. None means that it is time to ask for it.
    QueueForLock { file: Handle, lock: FileLock, waited: std::time::Duration },
    /// `Usage`. It waits about a second at most.
    Usage,
    /// `Raw`: that rank's own answer, errors and `Moved` included, never from the cache.
    Raw { rank: RankId, query: Query },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    Step(Step),
    Attr(Attr),
    Core(Core),
    Entry(Entry),
    Page(Page),
    Bytes(Bytes),
    Names(Vec<Name>),
    Extents(Extents),
    /// A lock that is in the way, if any.
    Lock(Option<FileLock>),
    Quotas(Vec<rankfs_proto::quota::Quota>),
    IsSealed(bool),
    Resumed(Option<u64>),
    Usage(Usage),
    Raw(Answer),
    /// `outcome` may be an `Error`, but is never `Moved`. If `early`, a [`Notice::Settled`] follows.
    Changed {
        outcome: Outcome,
        early: bool,
        session: SessionId,
    },
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    pub entry: Entry,
    #[serde(with = "crate::saving::wire")]
    pub core: Core,
}

/// Names in byte order, without `.` and `..`. A page may be short, or empty, and still have a `next`,
/// which is the `after` of the following page.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub entries: Vec<PageEntry>,
    pub next: Option<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageEntry {
    pub name: Name,
    pub entry: Entry,
    /// Missing if not asked for, or if the inode is on another rank or busy: ask for it separately.
    pub attr: Option<Attr>,
}

/// Every extent in the chunks from the first one asked for up to `next_chunk`, or to the end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extents {
    pub core: Core,
    pub extents: Vec<Extent>,
    pub next_chunk: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// A rank that did not answer counts with the last figure that it gave.
    pub inodes: u64,
    pub silent_ranks: usize,
    /// Some directory is still on its way to another rank.
    pub exporting: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    Done {
        ticket: Ticket,
        result: Result<Value, Error>,
    },
    /// A change that was answered early is now safe, with this outcome, or is lost.
    Settled {
        ticket: Ticket,
        result: Result<Outcome, Lost>,
    },
    /// A change that was answered early is not safe yet, but no eviction can lose it any more. `Settled` still follows.
    Deposited {
        ticket: Ticket,
    },
    /// That rank has journaled this early change, so none of the client's later changes there can outlive it.
    Carried {
        ticket: Ticket,
        by: RankId,
    },
    /// It follows the notices about the changes that it lists.
    SessionEnded(SessionEnd),
    /// The client has [lost](super::ClientMachine::loss) something. No read or sync succeeds after this, and no change but
    /// one that a rank has already.
    Stopped,
}

/// The session's file locks and unused blocks are gone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionEnd {
    pub session: SessionId,
    pub why: Ending,
    /// Every change that had been sent and was not known to be safe, in the order of sending.
    pub changes: Vec<Casualty>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    Evicted,
    Refused(String),
    /// The rank is being retired, or has been.
    Retired,
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Casualty {
    pub ticket: Ticket,
    pub change: Change,
    /// The outcome of its early reply, if it had one.
    pub told: Option<Outcome>,
    /// The outcome with which it committed, unless it was lost.
    pub fate: Result<Outcome, Lost>,
}

/// Totals since the client started, except for `capabilities` and `sessions`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Queries and changes sent to ranks. Resends and shadow queries count; replays do not.
    pub requests_sent: u64,
    pub shadow_queries: u64,
    /// Reads answered with no request at all.
    pub cache_hits: u64,
    pub early_replies: u64,
    /// Sessions lost by eviction.
    pub evictions: u64,
    /// Connections dialed to ranks.
    pub dials: u64,
    pub capabilities: u64,
    /// Sessions that are connected and welcomed.
    pub sessions: u64,
}
