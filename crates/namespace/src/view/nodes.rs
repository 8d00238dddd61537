//! Inodes on top of rows: finding one wherever it has gone, who may use it, and storing it.

use rankfs_proto::{
    Caller, Core, Entry, Errno, Handle, Ino, Kind, Level, Name, RankId,
    access::{EXECUTE, WRITE},
    ids::MAX_RANKS,
    mark,
    probe::Breach,
    seal::Seal,
};

use super::{View, shadows};
use crate::{
    rows::{Directory, Inode, Key, Place, Purge},
    stop::{Step, Stop, require},
};

/// More stubs in a row than this are a loop, made of rows that were fetched at different times.
const MAX_FORWARDS: usize = 64;

/// An inode, and where it really is.
#[derive(Clone, Debug)]
pub struct Node {
    pub ino: Ino,
    pub rank: RankId,
    pub inode: Inode,
}

impl Node {
    pub fn handle(&self) -> Handle {
        Handle { ino: self.ino, rank: self.rank }
    }

    pub fn core(&self) -> &Core {
        &self.inode.core
    }

    pub fn entry(&self) -> Entry {
        Entry { handle: self.handle(), kind: self.core().kind }
    }

    pub fn scope(&self) -> Ino {
        self.inode.scope(self.ino)
    }

    pub fn is_directory(&self) -> bool {
        self.inode.directory.is_some()
    }

    pub fn directory(&self) -> Step<&Directory> {
        self.inode.directory.as_deref().ok_or(Errno::NotDirectory.into())
    }

    pub fn directory_mut(&mut self) -> Step<&mut Directory> {
        self.inode.directory.as_deref_mut().ok_or(Errno::NotDirectory.into())
    }

    pub fn parent(&self) -> Handle {
        Handle { ino: self.inode.parent, rank: self.inode.parent_rank }
    }

    pub fn set_parent(&mut self, parent: Handle) {
        (self.inode.parent, self.inode.parent_rank) = (parent.ino, parent.rank);
    }

    /// What is queued for it while it has no links.
    pub fn purge(&self) -> Purge {
        if self.core().is_unnamed() && !Breach::UnnamedIsAnOrphan.planted() {
            Purge::Unnamed(self.ino)
        } else {
            Purge::Orphan(self.ino)
        }
    }

    /// The rows that its attributes say it has, besides its counts.
    pub fn side_keys(&self) -> impl Iterator<Item = Key> + use<> {
        let target = (self.core().kind == Kind::Symlink).then_some(Key::Target(self.ino));
        let xattrs = self.core().has_xattrs.then_some(Key::Xattrs(self.ino));
        let marks = self.core().seal.has_marks().then_some(Key::Marks(self.ino));
        [target, xattrs, marks].into_iter().flatten()
    }

    /// Whether the caller may look `name` up in this directory.
    pub fn check_search(&self, caller: &Caller, name: &Name) -> Step<()> {
        self.directory()?;
        caller.may(EXECUTE, self.core())?;
        Ok(name.check()?)
    }

    /// Whether the caller may add a name to this directory.
    pub fn check_add(&self, caller: &Caller, level: Level) -> Step<()> {
        require(!self.directory()?.removed, Errno::NotFound)?;
        Ok(caller.may(to_change_names(level), self.core())?)
    }

    /// Whether the caller may take `child`'s name out of this directory.
    pub fn check_remove(&self, caller: &Caller, child: &Node, level: Level) -> Step<()> {
        caller.may(to_change_names(level), self.core())?;
        caller.check_sticky(self.core(), child.core())?;
        child.check_not_permanent()
    }

    pub fn check_not_permanent(&self) -> Step<()> {
        require(self.core().seal != Seal::Permanent, Errno::NotPermitted)
    }

    /// For operations on contents.
    pub fn check_regular(&self) -> Step<()> {
        require(!self.is_directory(), Errno::IsDirectory)?;
        require(self.core().kind == Kind::File, Errno::Invalid)
    }

    /// A file that was imported without its contents can only be emptied. Any other change would leave the rest of
    /// it reading as zeros.
    pub fn check_has_contents(&self) -> Step<()> {
        self.check_regular()?;
        require(!self.core().lacks_contents(), Errno::Io)
    }
}

/// One entry of an access list must give both rights. The level before asked for them in turn, and its changes may yet be replayed.
fn to_change_names(level: Level) -> u16 {
    if level >= Level::NEWEST { WRITE | EXECUTE } else { WRITE }
}

impl View<'_> {
    /// The inode that a request was sent here for.
    pub fn home(&mut self, ino: Ino) -> Step<Node> {
        let node = self.stored_here(ino)?;
        require(!node.core().is_expired(), Errno::Stale).map(|()| node)
    }

    fn stored_here(&mut self, ino: Ino) -> Step<Node> {
        match self.get(self.rank, Key::Inode(ino))? {
            Some(Place::Here(inode)) => Ok(Node { ino, rank: self.rank, inode }),
            Some(Place::Moved { to, .. }) => Err(Stop::Moved(self.map.resolve(to))),
            None => Err(Errno::Stale.into()),
        }
    }

    /// An inode, if it is on this rank.
    pub fn local(&mut self, ino: Ino) -> Step<Option<Node>> {
        match self.stored_here(ino) {
            Ok(node) => Ok(Some(node)),
            Err(Stop::Moved(_) | Stop::Fail(Errno::Stale)) => Ok(None),
            Err(stop) => Err(stop),
        }
    }

    /// An inode, wherever it has gone.
    pub fn node(&mut self, Handle { ino, rank }: Handle) -> Step<Node> {
        let mut rank = self.map.resolve(rank);
        require(rank < MAX_RANKS, Errno::Stale)?;
        for _ in 0..MAX_FORWARDS {
            let place = self.peek(rank, &Key::Inode(ino))?;
            if let Some(Place::Moved { to, .. }) = place {
                mark!("rank: follows a stub");
                rank = self.map.resolve(to);
                continue;
            }
            self.rely_on(rank, Key::Inode(ino))?;
            let Some(Place::Here(inode)) = place else {
                self.plan.safe_only = true;
                return Err(Errno::Stale.into());
            };
            return Ok(Node { ino, rank, inode });
        }
        Err(Stop::Retry)
    }

    /// Stores a changed inode, and its shadows.
    pub fn save(&mut self, node: &Node) -> Step<()> {
        self.save_alone(node)?;
        shadows::refresh(self, node)
    }

    /// Ends an empty directory that is about to lose its name.
    pub fn end_directory(&mut self, mut dir: Node) -> Step<()> {
        for rank in dir.directory()?.shadows.clone() {
            shadows::remove(self, &mut dir, rank)?;
        }
        dir.directory_mut()?.removed = true;
        self.save(&dir)?;
        self.count_links(&dir, -2)
    }

    /// For a change that no shadow shows, and that therefore need not wait for the ranks that keep one.
    pub fn save_alone(&mut self, node: &Node) -> Step<()> {
        self.put(node.rank, Key::Inode(node.ino), &Place::Here(node.inode.clone()))
    }
}
