//! Hooks for tests. Release builds contain none of them.

use std::sync::atomic::AtomicU64;

/// A rare branch. The simulator fails if it never reaches one.
pub struct Mark {
    pub name: &'static str,
    pub hits: &'static AtomicU64,
}

inventory::collect!(Mark);

#[doc(hidden)]
pub use inventory::submit;

pub fn marks() -> impl Iterator<Item = &'static Mark> {
    inventory::iter::<Mark>.into_iter()
}

/// Counts a visit to a rare branch.
#[macro_export]
macro_rules! mark {
    ($name:literal) => {{
        #[cfg(debug_assertions)]
        {
            use std::sync::atomic::{AtomicU64, Ordering};
            static HITS: AtomicU64 = AtomicU64::new(0);
            $crate::probe::submit!($crate::probe::Mark { name: $name, hits: &HITS });
            HITS.fetch_add(1, Ordering::Relaxed);
            $crate::probe::die_if_asked($name);
        }
    }};
}

/// Set by a process whose log may lag, so that a planned crash comes last there.
pub static FLUSH_LOG: std::sync::OnceLock<fn()> = std::sync::OnceLock::new();

// These are off by default, and absent from release builds, because they kill the process. They put a crash at an
// exact branch, which has no gain to measure. Turn one on to test what follows such a crash. See journals 11 and
// 61.
/// `RANKFS_DIE_AT` names a mark at which a real process crashes. `RANKFS_PANIC_AT`, `RANKFS_HANG_AT` and
/// `RANKFS_OVERFLOW_AT`, which overflows the stack, are alike. At `RANKFS_BLOAT_AT` it takes up to 640 MiB, and ends after 0.8 s.
#[cfg(debug_assertions)]
#[doc(hidden)]
pub fn die_if_asked(mark: &str) {
    static FATAL: std::sync::LazyLock<[Option<String>; 5]> = std::sync::LazyLock::new(|| {
        ["RANKFS_DIE_AT", "RANKFS_PANIC_AT", "RANKFS_HANG_AT", "RANKFS_OVERFLOW_AT", "RANKFS_BLOAT_AT"]
            .map(|name| std::env::var(name).ok())
    });
    let [dies, panics, hangs, overflows, bloats] =
        FATAL.each_ref().map(|fatal| fatal.as_deref() == Some(mark));
    if dies {
        FLUSH_LOG.get().inspect(|flush| flush());
        eprintln!("dying, as asked, at: {mark}");
        std::process::abort();
    }
    if bloats {
        let killer = std::thread::spawn(|| {
            std::thread::sleep(std::time::Duration::from_millis(800));
            std::process::exit(137)
        });
        let _taken = std::hint::black_box(vec![1u8; 640 << 20]);
        _ = killer.join();
    }
    assert!(!panics, "panicking, as asked, at: {mark}");
    fn descend(depth: u64) -> u64 {
        if std::hint::black_box(true) { std::hint::black_box(descend(depth + 1)) } else { depth }
    }
    if overflows {
        descend(0);
    }
    if hangs {
        loop {
            std::thread::park();
        }
    }
}

// Each is off by default, and absent from release builds, because it loses data or gives wrong answers. They gain
// proof that a check can fail, and no speed that was measured. Turn one on only to test a check. See journal 26.
/// A safeguard that a test can take out, to show that its checks would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    /// What only the newest level has is sent and stored at the one before.
    NewestTooSoon,
    /// A machine dates files by its own wall clock, whatever the others' say.
    OwnWallClock,
    /// A successor does not seal the journal.
    NoFence,
    /// A holder calls changes safe although the fence refused them. That renews no lease, and spoils no journal.
    IgnoredFence,
    /// A holder answers without its lease, and a successor does not outwait it.
    NoLease,
    /// A successor leaves one of the rank's fences unsealed.
    UnsealedFence,
    /// A successor takes a journal that has stopped growing for a lease that has not been renewed.
    UnheededFences,
    /// A successor does not take the frame that the bookmark has and the journal lacks.
    UnheededBookmarkFrame,
    /// A retry runs again.
    NoResults,
    /// A change is called safe before it is durable.
    EagerSafe,
    /// A client forgets its early replies instead of replaying them.
    NoReplay,
    /// A change does not revoke capabilities.
    NoRevoke,
    /// A successor changes contents and grants locks without waiting for its clients' hellos.
    NoTimeForHellos,
    /// That wait ends although hellos are still pouring in.
    StormOutlastsHellos,
    /// A client with a lease on pages listens to only one monitor.
    PagesTrustOneMonitor,
    /// A recall's time runs while it has yet to leave its rank.
    UnsentRecallLapses,
    /// A change has no deadline for the sake of its client's locks.
    ChangeOutlivesLock,
    /// A lock is granted before its waiters can have followed a takeover or a move.
    QueueIsPassed,
    /// A client reads its cache after its lease has ended.
    EndlessCacheLease,
    /// What a client has lent on from its cache outlasts the lease.
    EndlessLoans,
    /// It outlasts a revoke.
    UnrecalledLoans,
    /// A receipt for a cache hit outlasts the lease.
    EndlessReceipts,
    /// It outlasts a revoke, or the client's own change.
    UnvoidedReceipts,
    /// A change of a file does not wait for other nodes to drop its pages.
    NoRecall,
    /// A rank goes on counting a range as dropped after its node has leased the file again.
    RangeStaysDropped,
    /// A change passes a node's pages, and its author is not told.
    UntoldPassing,
    /// A truncation does not wait for other nodes to lock the file.
    UnfencedTruncation,
    /// A client says that it holds a lock which it only keeps.
    KeptLockRefuses,
    /// A client takes locks ahead of an owner while another's test of that file is with the rank.
    AheadOfATest,
    /// A client takes a kept lock again, though it may have been evicted.
    KeptWithoutLease,
    /// A client starts a program under a lock that it has called idle.
    StartsUnderAnIdleLock,
    /// A change of an executable file does not take the writer's lock.
    CommitTakesNoLock,
    /// A run whose lock was lost gets it again, though its program has changed.
    RunGoesOnAtAnyVersion,
    /// A client gives a running program the pages of another version, without asking whether its lock still stands.
    RunReadsAnyVersion,
    /// A file that is made without a name is queued as an orphan at once.
    UnnamedIsAnOrphan,
    /// A client trusts its leases on pages after it has lost the connection on which they would have been recalled.
    UndoubtedPages,
    /// A rank lets a recall lapse though its node may store to the pages.
    StorerIsPassed,
    /// A change goes past a silent client's cache, and no successor is told.
    UnrecordedLapse,
    /// A successor does not wait for the cache leases that its predecessor granted.
    NoInheritedLeases,
    /// A participant that recovers a prepared transaction drops it.
    NoResolve,
    /// A rank serves nothing while another has no holder or is still unreachable.
    StallWithPeer,
    /// A successor serves what an absent session's intents cover.
    NoIntentLocks,
    /// A change is answered early although another session's undurable change has read what it writes.
    NoReadConflicts,
    /// A change is answered early under an intent that is not durable yet.
    UndurableIntents,
    /// A successor locks only the top of an absent session's subtree.
    ShallowIntents,
    /// A successor takes a roaming session's read grants to be complete.
    UnheededRoaming,
    /// The counts of a file with several names change under the caches that have them.
    LinksRevokeNothing,
    /// An early change may write what another session's undurable replay has read.
    ReplaysReadNothing,
    /// An intent reaches through a directory that a prepared transaction may move away.
    IntentsIgnorePreparedMoves,
    /// Others see a change before it is durable.
    NoHiding,
    /// A cross-rank change is answered before its participants have applied it.
    EagerReply,
    /// A popular file's readers come before a link that has been answered early.
    FormerCountsAfterAReply,
    /// A coordinator does not send a participant the shares that it has lost.
    ForgottenShares,
    /// A participant serves the directories in which it may have lost a share.
    UnguardedShares,
    /// A sync does not wait.
    EagerSync,
    /// A sync of an inode waits only for the rank that its handle names.
    OneRankSync,
    /// A job's change does not wait for its earlier ones at other ranks.
    UnorderedSteps,
    /// A session that owes replays is evicted without a look at its deposits.
    UnreadDeposits,
    /// A deposit is taken although an eviction has closed its document.
    UnclosedDeposits,
    /// The locks of a client that appeals are lifted after the first part of its replays.
    OnlyTheFirstRelayedPart,
    /// A session that owes replays is evicted without the steps that other ranks have carried.
    UncollectedSteps,
    /// A rank carries a step although its source's successor has collected.
    LateCarrying,
    /// Writes that are lost before their commit are reported only to the descriptors that are open just then.
    ForgottenWrites,
    /// A client goes on after an eviction has robbed it of a change, bytes or a lock.
    GoesOnAfterLoss,
    /// Sessions share inode numbers, after the first few.
    SharedInodes,
    /// A file lock keeps nobody out.
    NoLocks,
    /// A client is evicted after a second of silence.
    HastyEviction,
    /// A rank that a client has not used does not tell it of an administrator's eviction.
    NoStandIn,
    /// Each rank's first holder is deposed for nothing, after some seconds.
    HastyTakeover,
    /// A writer whose session may hold no more block ids loses its bytes, and does not wait.
    ReservationsFail,
    /// Writes that were accepted are given up when a full store refuses them.
    FullStoreDropsBytes,
    /// Writes whose blocks went with an evicted session are given up, and not uploaded again.
    StrandedBlocksAreLost,
    /// A mount's readers always go through the kernel's cache, and a file grows over the zeros in its last page.
    CachedReads,
    /// A mount lets the kernel find one inode at both names of a rename, which then succeeds by itself.
    KernelAnswersRenames,
    /// A mount knows no caller's system call, as if every program were of 32 bits. That may cost time, but no data.
    CallsAreUnknown,
    /// Lost writes are reported to one flush only.
    ErrorOnce,
    /// A killed job's writes go on top of later ones.
    LateOnTop,
    /// One process's death or error counts for all that share its descriptor.
    OneSpeaksForAll,
    /// An append whose caller has been killed still lands, after whatever its rerun has appended.
    AppendsAfterARerun,
    /// An opening writes without raising its file's version first.
    UnorderedReruns,
    /// A rank keeps all the requests that a client sends.
    NoMemoryLimit,
    /// A rank believes any open token.
    UncheckedTokens,
    /// A change leaves an unfinished seal to be published.
    NoVoiding,
    /// A participant of a transaction does not charge its rows to quotas.
    UnchargedShare,
    /// A renamed inode stays in the quota trees of its old directory.
    RenameKeepsTrees,
    /// A tree is called counted while ranks are still at it.
    HastyCount,
    /// A replay is held to quotas like a new change.
    QuotaRefusesReplay,
    /// A write does not look at its file's marks.
    WriteThroughSeal,
    /// A removed sealed tree is taken apart although a client holds it.
    HeldTreeGoes,
    /// An answer to the census stays good, although its client has opened the file since.
    StaleCensus,
    /// A file that a scan has found is removed although it has changed since.
    ExpiryOfChangedFiles,
    /// Or although a directory above it has been renamed.
    ExpiryOfMovedFiles,
    /// A client that has said that it does not use such a file goes on to open it from its cache.
    ExpiryBehindCaches,
    /// Such a file is removed although a client that may have used it has left, or has forgotten.
    ExpiryWithoutWitnesses,
    /// A note of a read is answered before it is durable.
    UndurableReadNote,
    /// A batch of removals goes on after its command has withdrawn it.
    UnwithdrawnExpiry,
    /// A rank that is being drained drops a stub by a census, although its clients may have left for the heir.
    CensusAfterClosing,
    /// An heir purges as soon as a drained rank has released its stub.
    NoCensusAfterRelease,
    /// A new holder knows of no quota until rank 0 tells it.
    ForgottenQuotas,
    /// While rank 0 is down, no rank tells the others what it uses.
    UnsharedRoom,
    /// A new holder does not tell them what its predecessors added since rank 0 last polled.
    ForgottenUnreportedUsage,
    /// A recount ends a tree's old id before its top has the new one.
    HastyRecount,
    /// A client says that it knows no part of a census's outline.
    NothingSeen,
    /// A rank holds the rest that it has allowed against its client.
    RestIsSilence,
    /// Ranks cut a snapshot as soon as they are told to, and go on with their changes and transactions.
    UnpausedSnapshot,
    /// A snapshot does not wait for clients that alone know of their early replies.
    SnapshotWithoutReplays,
    /// A rank that has been given files deletes their blocks before it has heard which snapshots there are.
    UninformedCollector,
    /// A read grant that an absent session gets by a replay holds up no change.
    UnheededReplayedGrant,
    /// A rank makes a change after its deadline.
    NoDeadline,
    /// A change goes ahead of an earlier one whose caller the rank has asked for.
    UnguardedQuestion,
    /// What a change will destroy can be read between the rank's question and the answer.
    UnbarredReaders,
    /// A change is not confirmed, although another session has read its rows since it was sent.
    UncountedLook,
    /// The same, although another session has had them cached.
    UncountedCache,
    /// The same, although a connection's reader has shown them, or has taken a capability back.
    UncountedReader,
    /// The same, although a scan, a snapshot, a predecessor or a whole cache may have shown them.
    UncountedLookAtAll,
    /// A rank believes any replay.
    UncheckedReplays,
    /// A dead holder is not replaced.
    NoTakeover,
    /// An OSD is marked down on the word of one monitor.
    OsdsOnOneReport,
    /// Silent OSDs are marked down although a pool is then left with too few.
    OsdsBelowMinSize,
    /// An OSD is marked down however often it has come back.
    OsdsWithoutBackOff,
    /// The ids that a session never used are looked for only once.
    NoSweep,
    /// The balancer's survey reads a whole tree in one turn, however deep.
    UnboundedSurvey,
    /// A journal segment goes on growing for as long as the next one cannot be made.
    UnboundedSegment,
    /// An early reply does not wait for witnesses.
    Unwitnessed,
    /// An early reply waits for only the quicker of two witnesses.
    OneWitnessOfTwo,
    /// An early reply no longer waits for a witness whose removal is not durable yet.
    OldWitnessIgnored,
    /// An early reply does not wait for a witness until the record that names it is known to be durable.
    NewWitnessIgnored,
    /// A session's other messages overtake an early reply that waits for witnesses.
    OvertakenEarlyReply,
    /// A witness that does not know a stream says that its tail is empty.
    RestartedWitnessAnswers,
    /// A witness goes on acknowledging records after a successor has taken their stream.
    WitnessNotFenced,
    /// A witness gives a tail only to the first successor that asks.
    WitnessForgetsOnceAsked,
    /// A successor serves before it has journaled what became of its predecessor's tail.
    HastyVerdict,
    /// A successor that gets no tail expects no replays either.
    NothingOwed,
    /// A successor that adopts a tail forgets the replays that were owed before it.
    AdoptionForgives,
    /// A reader does not check that its rows are still posted once it has entered their capabilities.
    UnconfirmedRead,
    /// Readers answer after their holder's lease has ended.
    ReaderWithoutLease,
    /// The read grants that readers have given to roaming sessions are never journaled.
    UnjournaledGrants,
}

#[cfg(debug_assertions)]
thread_local! {
    static PLANTED: std::cell::RefCell<String> = std::env::var("RANKFS_BREACH").unwrap_or_default().into();
}

thread_local! {
    static NEWEST_ENCODED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

pub(crate) fn note_newest() {
    if cfg!(debug_assertions) {
        NEWEST_ENCODED.set(true);
    }
}

/// Whether this thread has encoded a [`Newest`](crate::level::Newest) since it last asked.
pub fn has_encoded_newest() -> bool {
    NEWEST_ENCODED.take()
}

impl Breach {
    /// Plants the breach for this thread. `RANKFS_BREACH=NoFence` plants it for a whole process.
    #[cfg(debug_assertions)]
    pub fn plant(breach: Option<Breach>) {
        PLANTED.set(breach.map(|breach| format!("{breach:?}")).unwrap_or_default());
    }

    #[cfg(debug_assertions)]
    pub fn planted(self) -> bool {
        PLANTED.with_borrow(|name| !name.is_empty() && *name == format!("{self:?}"))
    }

    #[cfg(not(debug_assertions))]
    pub const fn planted(self) -> bool {
        false
    }
}
