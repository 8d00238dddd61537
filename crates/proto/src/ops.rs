//! What a client can ask of a rank: queries, which read, and changes, which take effect exactly once.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Attr, BlockId, Core, Counts, Entry, Errno, Handle, Ino, Kind, Level, Name, RankId, Timestamp,
    atime::ReadNote,
    block::Place,
    content::{Extent, Room},
    level::Newest,
    lock::{FileLock, WaitMark},
    manage::{Manage, Report},
    quota::{QuotaAnswer, QuotaRequest, TreeId},
    seal::{SealId, SealStep, SealedPage, Span, WriterSearch, Writers},
    snapshot::{SnapshotList, SnapshotRequest},
};

pub const MAX_PAGE_ENTRIES: u32 = 1024;
pub const MAX_LAYOUTS: usize = 64;
pub const MAX_SYMLINK_BYTES: usize = 4095;
/// For all of an inode's extended attributes together, names included.
pub const MAX_XATTR_BYTES: usize = 128 << 10;
/// How many block ids a session may hold unused.
pub const MAX_RESERVED_BLOCKS: usize = 4096;

/// A query is answered by one rank, as of one instant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Needs search permission. Without `counts` it is one step of a path walk, and only a file's may come.
    Lookup {
        dir: Ino,
        name: Name,
        counts: bool,
    },
    /// A path step answered from the rank's shadows of the directories above its subtrees, for when
    /// the owner of `dir` is down. The answer is a `Lookup`, or `NoShadow`.
    Shadow {
        dir: Ino,
        name: Name,
    },
    /// Without `counts` it is what an open asks, so it keeps an inode with no name through the census that is under way.
    GetAttr {
        node: Ino,
        counts: bool,
    },
    /// The directory's parent, as an `Entry`.
    Parent {
        dir: Ino,
    },
    /// Names after `after` in byte order, without `.` and `..`. Needs read permission.
    /// The answer is a `Page`, or a `Directory` if the first page would be all and can be leased so.
    List {
        dir: Ino,
        after: Name,
        limit: u32,
        attrs: bool,
    },
    /// A lease on the whole directory, if it is quiet and has no more than `limit` names.
    Directory {
        dir: Ino,
        limit: u32,
        /// If it is small and not quiet, a `Page` with attributes will do, where that takes no wait.
        or_page: bool,
    },
    ReadLink {
        node: Ino,
    },
    GetXattr {
        node: Ino,
        name: Name,
    },
    ListXattrs {
        node: Ino,
    },
    /// Like a write, it is judged by what the credential could open the file for, and not by the caller.
    Extents {
        file: Ino,
        first_chunk: u64,
    },
    /// The same for those of these files that have one chunk, that the caller may read, and that can be had without
    /// waiting for anybody. It is for reading ahead, so the others are simply left out. The answer is `Layouts`.
    Layouts {
        files: Vec<Ino>,
    },
    TestLock {
        file: Ino,
        lock: FileLock,
    },
    Usage,
    /// For administrators: the rank's rows from `from` on, in key order, as they are stored.
    Rows {
        from: Bytes,
    },
    /// For administrators. The answer is a `Report`.
    Manage(Manage),
    /// For administrators: a step of a bulk import, as the rank's own module encodes it. The answer is `Bytes`.
    Import(Bytes),
    /// Names of a sealed directory, with their attributes. `Stale` if it is not, or is being taken apart.
    /// A page gives `Again` if it would have to wait for a rank that is down.
    Sealed {
        dir: Ino,
        span: Span,
    },
    /// Whether any of this rank's clients has a file open for writing that this seal has marked.
    Writers {
        seal: SealId,
        search: Option<WriterSearch>,
    },
    /// For rank 0. The answer is `Snapshots`.
    Snapshots(SnapshotRequest),
    /// As an `Entry` whose rank means nothing: the last directory before the root on the way up from this one. In a
    /// removed sealed tree, that is the top.
    Outermost {
        dir: Ino,
    },
    /// A `TestLock`, which also sends the client in the way a [`LockAwaited`](crate::session::ToClient::LockAwaited).
    AwaitLock {
        file: Ino,
        lock: FileLock,
        mark: WaitMark,
        hops: u8,
    },
    /// The accounts that bind the caller in this inode's trees.
    Quotas {
        node: Ino,
    },
    /// For administrators.
    ManageQuotas(Box<QuotaRequest>),
    /// Whether a published seal has marked the inode. Unlike a change, this leaves an unfinished one alone.
    IsSealed {
        node: Ino,
    },
    /// Puts the client's [idle](crate::session::ToRank::ProgramIdle) lock to use again. The answer is `Resumed`.
    ResumeProgram {
        file: Ino,
        how: ProgramUse,
    },
    /// A `TestLock` that takes or renews a place in the queue. A waiter that has been called first counts as in the way.
    QueueForLock {
        file: Ino,
        lock: FileLock,
        waited: std::time::Duration,
    },
    /// A `TestLock` that passes over all of this client's locks, whoever owns them.
    TestOtherClients {
        file: Ino,
        lock: FileLock,
    },
    /// Moves times of access, where that is due and allowed. The answer is `NotNoted`.
    NoteReads(Vec<ReadNote>),
    /// Takes a lease on the file's pages. It is answered as `GetAttr` is, without the counts.
    Pages {
        file: Ino,
        /// Every other session's is recalled first.
        alone: bool,
    },
    /// For administrators, at the files' rank. The answer is a `Report`.
    Expire(crate::expiry::Expire),
    /// For administrators, at rank 0. It sets a limit, or lifts it with a rate of 0. The answer is a `Report` of them all.
    Limit(Option<(crate::load::Subject, u32)>),
    /// The directory's name in its parent, as `Names`. Like `Parent`, it is for whoever has the directory already.
    OwnName {
        dir: Ino,
    },
    /// Answered with no `Names` once every rank that keeps a shadow of the directory has answered, as each must for its rename.
    ReachShadows {
        dir: Ino,
    },
    /// Asks that other sessions' changes of the file's contents wait for a moment, so that a reader can reach its end. The rank
    /// may shorten or ignore that. It is answered with no `Names`.
    Turn {
        file: Ino,
        length: std::time::Duration,
    },
    /// For an opening for writing. Only clients of 0.3.0 ask it. It waits for any other's lines of this [log](Core::is_log), and is then answered as
    /// `GetAttr` is, without the counts.
    RecallLog {
        file: Ino,
    },
    /// As `Parent`, but a directory that has been removed names the one from which it was.
    LastParent(Newest<Ino>),
}

/// A value, and whether a capability comes with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leased<T> {
    pub value: T,
    pub cacheable: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub core: Leased<Core>,
    pub counts: Option<Leased<Counts>>,
    /// The ranks that keep a shadow of this directory. It is only a hint, which no revoke keeps true.
    pub shadows: RankMask,
}

/// A set of ranks in one word. Beyond 64 ranks, it may seem to have some that were never put in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankMask(u64);

impl RankMask {
    pub const ALL: RankMask = RankMask(u64::MAX);

    pub fn with(self, rank: RankId) -> RankMask {
        RankMask(self.0 | 1 << (rank % 64))
    }

    pub fn has(self, rank: RankId) -> bool {
        self.with(rank) == self
    }

    pub fn and(self, other: RankMask) -> RankMask {
        RankMask(self.0 | other.0)
    }

    pub fn covers(self, other: RankMask) -> bool {
        self.and(other) == self
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub name: Name,
    pub entry: Entry,
    /// Missing if not asked for, or if the inode is elsewhere or busy: ask for it separately.
    pub node: Option<Node>,
}

/// A directory, its names and its files, all under one capability.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeDirectory {
    pub core: Core,
    pub counts: Counts,
    pub parent: Handle,
    pub entries: Vec<(Name, Entry)>,
    /// In the order of their names. It lacks subdirectories, files on other ranks, and links to files that were made elsewhere.
    pub files: Vec<WholeFile>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeFile {
    pub ino: Ino,
    pub core: Core,
    /// Missing if the file has several names.
    pub counts: Option<Counts>,
}

/// All of a file's extents, which hold for as long as `core.version` does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub ino: Ino,
    pub core: Core,
    pub extents: Vec<Extent>,
}

/// The two uses of an executable file that exclude each other. Each is a hidden lock, which any number of clients can share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ProgramUse {
    Run,
    /// Having it open for writing.
    Write,
}

impl ProgramUse {
    pub fn opposite(self) -> ProgramUse {
        if self == ProgramUse::Run { ProgramUse::Write } else { ProgramUse::Run }
    }
}

/// What a client does with its lock for a [`ProgramUse`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UseStep {
    /// It fails with `TextBusy` beside a client that is known to use the file in the opposite way, and with `Again` while that is unknown.
    Begin,
    /// Says that the use goes on, and moves the lock to this session. For a run it fails with `TextBusy` if the lock was lost,
    /// and the file no longer has this version.
    GoOn {
        version: u64,
    },
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Error(Errno),
    /// The inode that the query names is now at this rank.
    Moved(RankId),
    /// `node` is missing if the name is, or if its inode is on another rank.
    Lookup {
        dir: Leased<Core>,
        entry: Leased<Option<Entry>>,
        node: Option<Node>,
    },
    NoShadow,
    Node(Node),
    Entry(Entry),
    /// Leased under the directory's counts. A page may be short, or empty, and still have a `next`,
    /// which is the `after` of the following page.
    Page {
        entries: Leased<Vec<Listed>>,
        next: Option<Name>,
    },
    /// None: ask name by name.
    Directory(Option<Box<WholeDirectory>>),
    /// A link target or an extended attribute, leased under the inode's core.
    Bytes(Leased<Bytes>),
    Names(Vec<Name>),
    /// Every extent in the chunks from `first_chunk` up to `next_chunk`, or to the end of the file.
    /// That is two chunks at least. They hold for as long as `core.version` does.
    Extents {
        core: Leased<Core>,
        extents: Vec<Extent>,
        next_chunk: Option<u64>,
    },
    Layouts(Vec<Layout>),
    /// A lock that is in the way, if any.
    Lock(Option<FileLock>),
    /// `exporting`: some directory is still on its way to another rank.
    Usage {
        inodes: u64,
        exporting: bool,
    },
    Rows {
        rows: Vec<(Bytes, Bytes)>,
        next: Option<Bytes>,
    },
    Report(Report),
    Sealed {
        dir: Core,
        page: Arc<SealedPage>,
    },
    Writers(Writers),
    Snapshots(Box<SnapshotList>),
    IsSealed(bool),
    Quota(QuotaAnswer),
    /// The file's version, or none if the lock must be taken anew.
    Resumed(Option<u64>),
    /// Those that must be sent again, each with the rank to send it to.
    NotNoted(Vec<Handle>),
}

/// A change goes to the rank of [`Change::home`], which involves other ranks as needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// create, mknod, mkdir and symlink. The outcome is a `Node`.
    Make {
        dir: Handle,
        name: Name,
        node: NewNode,
    },
    Unlink {
        dir: Handle,
        name: Name,
        expected: Expected,
    },
    Rmdir {
        dir: Handle,
        name: Name,
        expected: Expected,
    },
    Rename {
        from_dir: Handle,
        from_name: Name,
        to_dir: Handle,
        to_name: Name,
        mode: RenameMode,
        /// At the old name, and at the new.
        expected: [Expected; 2],
    },
    /// The outcome is a `Node`.
    Link {
        file: Handle,
        dir: Handle,
        name: Name,
    },
    /// The outcome is a `Node`.
    SetAttr {
        node: Handle,
        set: SetAttr,
    },
    /// No value removes the attribute.
    SetXattr {
        node: Handle,
        name: Name,
        value: Option<Bytes>,
        mode: XattrMode,
    },
    /// The outcome is a `Node`. A write that names blocks goes to the rank that reserved them, on
    /// the same session, wherever the file is now. If it fails they stay reserved.
    Write {
        file: Handle,
        write: Write,
    },
    /// The outcome is `Blocks`. Those still unused when the session ends are deleted.
    ReserveBlocks {
        rank: RankId,
        count: u32,
    },
    /// Fails with `Again` rather than wait.
    Lock {
        file: Handle,
        lock: FileLock,
    },
    /// For administrators. Starts to move the subtree; see `Answer::Usage` for the end.
    /// The balancer leaves a `pinned` subtree alone.
    Move {
        dir: Handle,
        to: RankId,
        pinned: bool,
    },
    // Off for every directory until `rankfs spread`. It shares a directory's children among the ranks with no pin
    // for each. Its own gain was not measured. It is off because links and renames between those children then
    // cross ranks, which is slower. Turn it on for a directory of jobs that each keep to their own child. It has no
    // journal entry of its own: journal 38 says what load it suits.
    /// For administrators. New child directories go to a rank chosen by their name.
    Spread {
        dir: Handle,
        on: bool,
    },
    /// Gives up ids that this session reserved at `rank`. What is stored under them is deleted, even if it has
    /// yet to arrive. Ids that the session does not hold are ignored.
    ReleaseBlocks {
        rank: RankId,
        ids: Vec<BlockId>,
    },
    /// It is never answered early.
    Seal {
        node: Handle,
        step: SealStep,
    },
    /// For administrators. Makes the directory the top of this quota tree, or of none.
    QuotaTop {
        dir: Handle,
        tree: Option<TreeId>,
    },
    /// The outcome is a `Node`, but for an `End`. It is never answered early.
    UseProgram {
        file: Handle,
        how: ProgramUse,
        step: UseStep,
    },
}

impl Query {
    /// The inode that it is about, or the first of them. A limited credential sends that one's token with it.
    pub fn subject(&self) -> Option<Ino> {
        use Query::*;
        match *self {
            Lookup { dir, .. }
            | Shadow { dir, .. }
            | Parent { dir }
            | List { dir, .. }
            | Directory { dir, .. }
            | Sealed { dir, .. }
            | OwnName { dir }
            | ReachShadows { dir }
            | Outermost { dir } => Some(dir),
            GetAttr { node, .. }
            | ReadLink { node }
            | GetXattr { node, .. }
            | ListXattrs { node }
            | Quotas { node }
            | IsSealed { node } => Some(node),
            Extents { file, .. }
            | TestLock { file, .. }
            | TestOtherClients { file, .. }
            | QueueForLock { file, .. }
            | AwaitLock { file, .. }
            | Pages { file, .. }
            | Turn { file, .. }
            | RecallLog { file }
            | ResumeProgram { file, .. } => Some(file),
            LastParent(ref dir) => dir.open(Level::NEWEST).copied(),
            NoteReads(ref notes) => notes.first().map(|note| note.node),
            Layouts { ref files } => files.first().copied(),
            Usage
            | Rows { .. }
            | Manage(_)
            | Import(_)
            | Writers { .. }
            | Snapshots(_)
            | ManageQuotas(_)
            | Expire(_)
            | Limit(_) => None,
        }
    }
}

impl Change {
    pub fn makes_an_inode(&self) -> bool {
        matches!(self, Change::Make { .. } | Change::Rename { mode: RenameMode::Whiteout, .. })
    }

    /// Whether it can change what a read of its file gives.
    pub fn alters_contents(&self) -> bool {
        match self {
            Change::Write { write, .. } => write.alters_contents(),
            Change::SetAttr { set, .. } => set.size.is_some(),
            _ => false,
        }
    }

    /// The executable file that it has made or changed, if any. Its client has got the writer's lock on that with it.
    pub fn written_program<'a>(&self, outcome: &'a Outcome) -> Option<&'a Attr> {
        let Outcome::Node(attr) = outcome else { return None };
        (attr.core.is_executable_file() && (self.alters_contents() || matches!(self, Change::Make { .. })))
            .then_some(attr)
    }

    /// The directory whose names it changes, if there is just one.
    pub fn only_directory(&self) -> Option<Ino> {
        match self {
            Change::Make { dir, .. }
            | Change::Link { dir, .. }
            | Change::Unlink { dir, .. }
            | Change::Rmdir { dir, .. } => Some(dir.ino),
            Change::Rename { from_dir, to_dir, .. } if from_dir.ino == to_dir.ino => Some(to_dir.ino),
            _ => None,
        }
    }

    /// It takes whatever has the name, as do the next two.
    pub fn unlink(dir: Handle, name: Name) -> Change {
        Change::Unlink { dir, name, expected: Expected::Anything }
    }

    pub fn rmdir(dir: Handle, name: Name) -> Change {
        Change::Rmdir { dir, name, expected: Expected::Anything }
    }

    pub fn rename(from: (Handle, Name), to: (Handle, Name), mode: RenameMode) -> Change {
        let ((from_dir, from_name), (to_dir, to_name)) = (from, to);
        Change::Rename { from_dir, from_name, to_dir, to_name, mode, expected: [Expected::Anything; 2] }
    }

    /// The inode whose rank should run the change.
    pub fn home(&self) -> Handle {
        match *self {
            Change::Make { dir, .. }
            | Change::Unlink { dir, .. }
            | Change::Rmdir { dir, .. }
            | Change::Rename { from_dir: dir, .. }
            | Change::Link { dir, .. }
            | Change::Move { dir, .. }
            | Change::QuotaTop { dir, .. }
            | Change::Spread { dir, .. } => dir,
            Change::SetAttr { node, .. } | Change::SetXattr { node, .. } | Change::Seal { node, .. } => node,
            Change::Write { file, .. } | Change::Lock { file, .. } | Change::UseProgram { file, .. } => file,
            Change::ReserveBlocks { rank, .. } | Change::ReleaseBlocks { rank, .. } => {
                Handle { ino: Ino::ROOT, rank }
            }
        }
    }

    /// The other inode that it names, which may be at another rank.
    pub fn other(&self) -> Option<Handle> {
        match *self {
            Change::Rename { to_dir: other, .. } | Change::Link { file: other, .. } => Some(other),
            _ => None,
        }
    }
}

/// What a name must hold for a change to take it. Otherwise a change that has no other fault fails with `Again`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expected {
    Anything,
    Nothing,
    /// This inode, with this [`Core::version`] of its contents.
    Node(Ino, u64),
    /// It is never answered early.
    InPlace(Newest<InPlace>),
}

/// For a command that works through a tree, of which users may have moved a part away since it looked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InPlace {
    pub ino: Ino,
    /// Of its contents, if those matter.
    pub version: Option<u64>,
    /// The [digest](crate::expiry::digest_of_path) of the path that the name's directory must still have.
    pub dir_path: u64,
}

impl Expected {
    /// Just what was found.
    pub fn exactly(found: Option<(Ino, &Core)>) -> Expected {
        found.map_or(Expected::Nothing, |(ino, core)| Expected::Node(ino, core.version))
    }

    pub fn is_met_by(self, found: Option<(Ino, &Core)>) -> bool {
        self == Expected::Anything || self == Expected::exactly(found)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewNode {
    pub kind: Kind,
    pub mode: u16,
    pub rdev: u32,
    /// Empty except for a symlink.
    pub target: Bytes,
}

impl NewNode {
    /// It goes with an empty name.
    pub fn unnamed(mode: u16) -> NewNode {
        NewNode { kind: Kind::File, mode, rdev: crate::attr::UNNAMED, target: Bytes::new() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
    /// Like `Replace`, but the old name is left to a new [whiteout](Core::is_whiteout).
    Whiteout,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum XattrMode {
    Any,
    Create,
    Replace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SetTime {
    Now,
    To(Timestamp),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "crate::set_attr_encoding::Encoded", into = "crate::set_attr_encoding::Encoded")]
pub struct SetAttr {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
    /// The caller has the file open for writing, so truncation needs no permission.
    pub opened: bool,
    /// Fails with `Again` unless the file has this version.
    pub if_version: Option<u64>,
    /// Raises the version to this, if it is lower. Only root may. An import knows its own copies by that.
    pub min_version: u64,
}

/// The most for [`SetAttr::min_version`]. It leaves room for all the writes that may follow.
pub const MAX_RAISED_VERSION: u64 = 1 << 49;

/// Above the set-id bits in [`SetAttr::mode`], it says to clear those and keep all others. No kind of file has these bits.
const ONLY_CLEARS: u16 = 0o170_000;

impl SetAttr {
    /// Clears these set-id bits of whatever the mode is by then.
    pub fn clearing(set_id: u16) -> SetAttr {
        SetAttr { mode: Some(ONLY_CLEARS | set_id), ..SetAttr::default() }
    }

    /// The mode that it gives to an inode which has this one, if it sets any.
    pub fn mode_after(&self, old: u16) -> Option<u16> {
        self.mode.map(|mode| if mode & !0o6000 == ONLY_CLEARS { old & !mode } else { mode & 0o7777 })
    }

    pub fn times(&self) -> Times {
        Times { atime: self.atime, mtime: self.mtime }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
}

impl From<Times> for SetAttr {
    fn from(Times { atime, mtime }: Times) -> SetAttr {
        SetAttr { atime, mtime, ..SetAttr::default() }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub kind: WriteKind,
    /// Laid over the file in this order.
    pub extents: Vec<Extent>,
    /// The file grows to this size, and to the end of every extent that is not a hole.
    pub min_size: u64,
    /// When the program wrote, if that was not now. See [`Counts::note_write`]. Only a compaction without one leaves
    /// the times alone, and it is refused if it would take the file's set-id bits or capabilities.
    pub mtime: Option<SetTime>,
    /// Set after the write, as if by a change of their own. If that is not allowed, nothing is written.
    pub then_times: Option<Box<Times>>,
    /// Fails with `Again` unless the file has this version.
    pub if_version: Option<u64>,
    /// Without it, the extents go on top of whatever is there.
    pub seen: Option<Seen>,
    /// Bytes that a late write of the same client has already replaced, each with the version that it saw. What that
    /// write must go beneath, this earlier one must too.
    pub superseded: Box<[(Range<u64>, u64)]>,
    /// A late write fails rather than lose bytes that nobody has replaced: with `TooBig` if later changes cut it into too many
    /// parts, and with `Inexact` if it would go beneath one that is known only roughly.
    pub must_be_exact: bool,
    /// Some of its bytes are only copies of what the file had, so it is itself known only roughly.
    pub is_rough: bool,
    /// Somebody is waiting for it to be safe, so it must not linger.
    pub is_awaited: bool,
    /// It carries more of a small file's bytes than metadata is worth, and the rank may refuse them with `Bulky`.
    pub is_bulky: bool,
    /// Fails with `Fragmented` if a chunk lacks this room.
    pub room: Room,
}

impl Write {
    pub fn alters_contents(&self) -> bool {
        !matches!(self.kind, WriteKind::Begin | WriteKind::Compact { .. })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    /// Each extent lies inside one chunk.
    #[default]
    Place,
    /// The extents' offsets count from where the file ends when the write is applied.
    Append,
    /// These bytes read as zeros from now on, however many they are. It has no extents.
    Erase(Range<u64>),
    /// The extents hold the same bytes as `read`, which is sorted, and zeros where that has none. They are all in
    /// one chunk, and replace only what is still as it was read.
    Compact { read: Vec<Extent> },
    /// An opening is about to write. It only raises the version, which puts those writes after all that a killed job has
    /// left with another client. So it overtakes every placed write that has not seen it.
    Begin,
    /// Like `Place`, but only these ranges have changed, which are sorted and apart. The other bytes are copies of what the file had.
    Rewrite { changed: Vec<Range<u64>> },
    /// An `Append` by which a client of 0.3.0 asks to buffer later ones, and to make the file its [log](Core::is_log). That is refused.
    AppendAndLease,
    /// An `Append` of lines that were acknowledged under that lease. It fails with `Overtaken` unless the file is still its
    /// client's log.
    AppendIfAlone,
}

/// What a writer knew of its file. Another client that has changed the same bytes since, or truncated them away, has *overtaken* it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub version: u64,
    pub size: u64,
    /// The writer has gone. If the write was overtaken it goes beneath, and does not fail with `Again`.
    pub late: bool,
}

/// A change's result. It is journaled with the change, and a retry gets the same one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Node(Attr),
    Blocks {
        first: BlockId,
        count: u32,
        /// Where the session's credential writes.
        place: Place,
    },
    Error(Errno),
    /// Nothing was done, and the home inode is now at this rank: ask there, as a new request.
    Moved(RankId),
    /// `marked` counts this step's names, and `complete` says that the directory has no more.
    Sealing {
        seal: SealId,
        marked: u32,
        complete: bool,
    },
}

impl Outcome {
    /// Whether nothing was done.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Outcome::Error(_) | Outcome::Moved(_))
    }
}
