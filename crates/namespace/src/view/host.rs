//! All that an operation needs of the server that runs it.

use std::{
    fmt::{self, Debug},
    sync::Arc,
};

use rankfs_database::{Key as RawKey, Miss, Seq, Wanted};
use rankfs_proto::{BlockId, Identity, Ino, Resource, quota::TreeId};

use super::{Mode, TreeState};
use crate::{rows::StoredCounts, stop::Step};

/// What is known of whether a client has an inode open.
pub enum Use {
    /// A census has shown that none has, and none has opened it since.
    None,
    /// The same, except that these confined credentials may have, and have shown no token.
    ClaimedBy(Vec<Arc<Identity>>),
    Possible,
}

pub trait Host {
    // The rank's own rows.

    fn get(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss>;

    /// Without any tail that lies in a pack.
    fn get_head(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss>;

    /// Visits rows in order until `visit` says to stop or a block is cold. Returns where to go on, if any are left.
    fn scan(
        &mut self,
        from: &[u8],
        to: &[u8],
        wanted: Wanted,
        visit: &mut Visitor,
    ) -> Result<Option<RawKey>, Miss>;

    /// The number of the last record that changed them.
    fn last_record(&self) -> Seq;

    // Other operations that are not over yet.

    fn lock_holders(&self, resource: Resource) -> Holders;

    /// The record that must be durable before this operation's author learns anything of the resource.
    fn hidden_until(&self, resource: Resource) -> Seq;

    /// A popular file's counts before each of its latest changes, for as far back as those are links and unlinks that are
    /// neither durable nor answered. The oldest come first.
    fn former_counts(&self, _file: Ino) -> &[FormerCounts] {
        &[]
    }

    /// Whether any changes may have been lost that have yet to be sent again.
    fn awaits_writers(&self) -> bool;

    /// Waits if such a change may lie in this area.
    fn wait_for_writers(&mut self, area: Area) -> Step<()>;

    /// Waits if another rank may have committed a share of this kind, or of a greater, that has been lost here. With no directory,
    /// one that brings a file.
    fn wait_for_coordinators(&self, _dir: Option<Ino>, _kind: ShareKind) -> Step<()> {
        Ok(())
    }

    // Clients' caches.

    /// Whether the author may cache the resource, which it is told of as of record `seen`.
    /// If it is `worth_a_grant`, a refusal may lead to a yes next time.
    fn lease(&mut self, resource: Resource, scope: Ino, seen: Seq, worth_a_grant: bool) -> bool;

    /// Whether [`Host::lease`] is likely to say yes, for an answer that is dear to work out.
    fn would_lease(&mut self, resource: Resource, scope: Ino) -> bool;

    /// An earlier lease of the whole directory, whose names and files are still as it says.
    fn ready_directory(&mut self, _dir: Ino) -> Option<rankfs_proto::ops::WholeDirectory> {
        None
    }

    /// Whether nobody has anything of the directory cached. If somebody has, it sets about changing that.
    fn vacate(&mut self, dir: Ino) -> bool;

    fn use_of(&self, ino: Ino) -> Use;

    /// Whether a node other than the author's can store to the file's pages. If that is silent, their recall takes 45 s.
    fn has_other_storers(&self, _file: Ino) -> bool {
        false
    }

    // The rest.

    fn tree_state(&self, _tree: TreeId) -> TreeState {
        TreeState::Counting
    }

    /// Whether the id is reserved for the author.
    fn is_reserved(&self, block: BlockId) -> bool;

    /// Says which background task is running now. False if that one must be left out.
    fn begin(&self, task: TaskName) -> bool;
}

#[derive(Clone, Copy)]
pub struct FormerCounts {
    pub counts: StoredCounts,
    /// Zero if that record has long been durable.
    pub written_by: Seq,
    pub replaced_by: Seq,
    /// How many the record that replaced them took away.
    pub lost_links: usize,
}

pub type Visitor<'a> = dyn FnMut(&[u8], &[u8]) -> bool + 'a;

/// How many hold a lock on one resource, in each [`Mode`].
#[derive(Clone, Copy, Default)]
pub struct Holders(pub [u32; Mode::ALL.len()]);

impl Holders {
    pub fn count(self, mode: Mode) -> usize {
        self.0[mode as usize] as usize
    }

    pub fn conflict_with(self, wanted: Mode) -> bool {
        Mode::ALL.into_iter().any(|mode| self.count(mode) > 0 && mode.conflicts_with(wanted))
    }

    pub fn any(self) -> bool {
        self.conflict_with(Mode::Exclusive)
    }

    pub fn may_change_it(self) -> bool {
        self.conflict_with(Mode::Shared)
    }
}

/// What open transactions may yet do to an inode's counts. Each is a shared lock on a resource of its own.
#[derive(Clone, Copy)]
pub enum Pending {
    Link,
    Unlink,
    /// A predecessor may have applied it and told the coordinator so, and then lost the record.
    MaybeAnswered,
}

impl Pending {
    pub fn lock(self, ino: Ino) -> (Resource, Mode) {
        (Resource::part(ino, &[b'/', self as u8]), Mode::Shared)
    }
}

/// A part of the namespace that a lost change may have touched.
#[derive(Clone, Copy)]
pub enum Area {
    /// A directory's names and counts, and the files that were made in it or last renamed into it.
    In(Ino),
    /// A directory's own name and permissions.
    Step { parent: Ino, dir: Ino },
    /// An inode that has no row.
    Unmade(Ino),
}

/// What a transaction does in one directory of a participant's. Each kind keeps out all that those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum ShareKind {
    /// It is answered only once it is durable, as for the links of a popular file. So only changes must wait for it.
    Unanswered,
    /// So must readers of other files' counts.
    Counts,
    /// So must readers of the directory's names.
    Names,
}

/// What a background task is called. Every holder gives the same work the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskName(pub &'static str, pub Option<Ino>);

impl fmt::Display for TaskName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.0)?;
        self.1.map_or(Ok(()), |ino| write!(f, " inode {ino}"))
    }
}
