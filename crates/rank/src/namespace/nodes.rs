//! Inodes and directory entries on top of rows.

use rankfs_proto::{
    Attr, Caller, Core, Counts, Entry, Errno, Handle, Ino, Kind, Name, RankId, Topic,
    access::{EXECUTE, WRITE},
    attr::STICKY,
    ids::MAX_RANKS,
    mark,
    name::MAX_NAME,
    ops::SetTime,
};

use super::{Adjust, Claim, Mode, Step, Stop, View, require, shadows};
use crate::{
    coherence::Portion,
    rows::{self, Directory, Export, Inode, Key, Place, StoredCounts, Table},
    tasks::Wait,
    txn::Pending,
};

/// More stubs in a row than this are a loop, made of rows that were fetched at different times.
const MAX_FORWARDS: usize = 64;

pub type Entries = Vec<(Name, Entry)>;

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

    /// Whether the caller may look `name` up in this directory.
    pub fn check_search(&self, caller: &Caller, name: &Name) -> Step<()> {
        self.directory()?;
        caller.may(EXECUTE, self.core())?;
        Ok(name.check()?)
    }

    /// Whether the caller may add a name to this directory.
    pub fn check_add(&self, caller: &Caller) -> Step<()> {
        require(!self.directory()?.removed, Errno::NotFound)?;
        Ok(caller.may(WRITE, self.core())?)
    }

    /// Whether the caller may take `child`'s name out of this directory.
    pub fn check_remove(&self, caller: &Caller, child: &Node) -> Step<()> {
        caller.may(WRITE, self.core())?;
        let sticky = self.core().mode & STICKY != 0;
        require(!sticky || caller.owns(self.core()) || caller.owns(child.core()), Errno::NotPermitted)
    }

    /// For operations on contents.
    pub fn check_regular(&self) -> Step<()> {
        require(!self.is_directory(), Errno::IsDirectory)?;
        require(self.core().kind == Kind::File, Errno::Invalid)
    }
}

impl View<'_> {
    /// The inode that a request was sent here for.
    pub fn home(&mut self, ino: Ino) -> Step<Node> {
        match self.get(self.rank, Key::Inode(ino))? {
            Some(Place::Here(inode)) => Ok(Node { ino, rank: self.rank, inode }),
            Some(Place::Moved { to, .. }) => Err(Stop::Moved(self.map.resolve(to))),
            None => Err(Errno::Stale.into()),
        }
    }

    /// An inode, if it is on this rank.
    pub fn local(&mut self, ino: Ino) -> Step<Option<Node>> {
        match self.home(ino) {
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

    /// For a change that no shadow shows, and that therefore need not wait for the ranks that keep one.
    pub fn save_alone(&mut self, node: &Node) -> Step<()> {
        self.put(node.rank, Key::Inode(node.ino), &Place::Here(node.inode.clone()))
    }

    pub fn stored_counts(&mut self, Handle { ino, rank }: Handle) -> Step<StoredCounts> {
        if rank == self.rank {
            self.require_current_counts(ino)?;
        }
        self.peek(rank, &Key::Counts(ino))?.ok_or(Stop::Retry)
    }

    /// Waits if a local inode's counts may lack a change whose client has had its reply.
    pub fn require_current_counts(&self, ino: Ino) -> Step<()> {
        if self.locks.pending(Pending::MaybeAnswered, ino) > 0 {
            mark!("rank: a reader waits to learn what a predecessor may have acknowledged");
            return Err(Wait::Unlock(Pending::MaybeAnswered.lock(ino).0).into());
        }
        Ok(())
    }

    /// The counts as they were a moment ago, with this operation's own adjustments.
    pub fn rough_counts(&mut self, node: &Node) -> Step<Counts> {
        // Each sharer's replay would find them different.
        self.plan.safe_only |= self.db.ledger().prefix_grants.contains_key(&node.ino);
        let mut counts = Counts::from(self.stored_counts(node.handle())?);
        let adjusts = self.planned(node.rank).into_iter().flat_map(|part| &part.adjusts);
        adjusts.filter(|adjust| adjust.ino == node.ino).for_each(|adjust| adjust.apply(&mut counts));
        Ok(counts)
    }

    /// The counts, which no other operation adjusts until this one has committed.
    pub fn exact_counts(&mut self, node: &Node) -> Step<Counts> {
        let counts = self.rough_counts(node)?;
        self.rely_on(node.rank, Key::Counts(node.ino))?;
        Ok(counts)
    }

    pub fn attr(&mut self, node: &Node) -> Step<Attr> {
        let counts = self.rough_counts(node)?;
        Ok(Attr { handle: node.handle(), core: *node.core(), counts })
    }

    pub fn adjust(&mut self, rank: RankId, adjust: Adjust) -> Step<()> {
        let (key, handle) = (Key::Counts(adjust.ino), Handle { ino: adjust.ino, rank });
        if self.planned(rank).is_some_and(|part| part.writes.contains_key(&key)) {
            let counts = self.stored_counts(handle)?.changed(|counts| adjust.apply(counts));
            return self.put(rank, key, &counts);
        }
        if rank == self.rank {
            let scope = self.scope(&key)?;
            let is_directory = scope == Some(adjust.ino);
            if adjust.links != 0 && !is_directory {
                self.require_a_sure_link(adjust)?;
            }
            // With nobody absent, revoking what no one holds is cheaper than finding that out.
            let revokes =
                self.inherited.is_empty() || is_directory || self.stored_counts(handle)?.are_steady(false);
            let portion = if is_directory { Portion::Common } else { Portion::File(adjust.ino) };
            self.claim(Claim::new(key.topic(), Mode::Intent, scope, revokes), portion)?;
        }
        self.part(rank).adjusts.push(adjust);
        Ok(())
    }

    /// A local file may gain a link only while it keeps one that no open transaction can take away.
    /// So its count never comes back from zero, whichever of them commit and in whatever order.
    fn require_a_sure_link(&mut self, Adjust { ino, links, .. }: Adjust) -> Step<()> {
        let gains = usize::from(links > 0) + self.locks.pending(Pending::Link, ino);
        let losses = usize::from(links < 0) + self.locks.pending(Pending::Unlink, ino);
        if gains == 0 || losses == 0 {
            return Ok(());
        }
        let stored: StoredCounts = self.peek(self.rank, &Key::Counts(ino))?.ok_or(Stop::Retry)?;
        if Counts::from(stored).links as usize <= losses {
            mark!("rank: a change waits to learn whether a file keeps a name");
            return Err(Wait::Unlock(Topic::counts(ino)).into());
        }
        Ok(())
    }

    /// Notes that a directory has gained or lost names, and subdirectories among them.
    pub fn count_entries(&mut self, dir: &Node, entries: i32, links: i32) -> Step<()> {
        let touch = Adjust::touch(dir.ino, self.time);
        self.adjust(dir.rank, Adjust { entries, links, mtime: Some(SetTime::Now), ..touch })
    }

    pub fn count_links(&mut self, node: &Node, links: i32) -> Step<()> {
        if links != 0 && node.rank != self.rank && !node.is_directory() {
            self.plan.counts_links_on = Some(node.rank);
        }
        self.adjust(node.rank, Adjust { links, ..Adjust::touch(node.ino, self.time) })
    }

    pub fn entry(&mut self, dir: &Node, name: &Name) -> Step<Option<Entry>> {
        self.get(dir.rank, Key::Entry(dir.ino, name.clone()))
    }

    /// Up to `limit` of a local directory's names after `after`, and the `after` from which to go on.
    pub fn entries(&mut self, dir: Ino, after: &Name, limit: usize) -> Step<(Entries, Option<Name>)> {
        self.claim_listing(dir)?;
        let mut from = Key::Entry(dir, after.clone()).encode();
        from.push(0);
        let end = Table::Entries.end_of(dir.0);
        let next_after = |resume: &[u8]| match Key::decode(resume) {
            Some(Key::Entry(within, first_unseen)) if within == dir => Some(just_before(&first_unseen)),
            _ => None,
        };
        let mut scanned = self.scan(&from, &end, limit)?;
        // A name cannot say "at the start of that cold block", so a page that got only so far must wait for it.
        let stuck = |resume: &[u8]| next_after(resume).is_some_and(|next| next <= *after);
        while let Some(resume) = scanned.resume.take_if(|resume| scanned.rows.is_empty() && stuck(resume)) {
            scanned = self.scan(&resume, &end, limit)?;
        }
        let entries = scanned.rows.into_iter().map(|(key, value)| match (key, rows::decode(&value)) {
            (Key::Entry(_, name), Some(entry)) => Ok((name, entry)),
            _ => Err(Errno::Io.into()),
        });
        let entries: Vec<_> = entries.collect::<Step<_>>()?;
        Ok((entries, scanned.resume.as_deref().and_then(next_after)))
    }

    /// The inode behind a name.
    pub fn child(&mut self, dir: &Node, name: &Name) -> Step<Option<Node>> {
        let Some(entry) = self.entry(dir, name)? else { return Ok(None) };
        self.prefetch_remote_counts(entry.handle);
        self.node(entry.handle).map(Some)
    }

    pub fn prefetch_remote_counts(&mut self, Handle { ino, rank }: Handle) {
        if rank != self.rank {
            self.prefetch(self.map.resolve(rank), Key::Counts(ino));
        }
    }

    /// Sets or removes a name, on both ranks if the directory is half moved.
    pub fn set_entry(&mut self, dir: &Node, name: &Name, entry: Option<Entry>) -> Step<()> {
        let (key, value) = (Key::Entry(dir.ino, name.clone()), entry.as_ref().map(rows::encode));
        if dir.directory()?.leaving {
            let export: Export = self.get(dir.rank, Key::Export(dir.ino))?.ok_or(Stop::Retry)?;
            if *name <= export.copied_through && self.map.resolve(export.to) == export.to {
                mark!("rank: writes a name on both sides of a migration");
                self.write(export.to, key.clone(), value.clone())?;
                if let Some(entry) = entry {
                    self.export_along(entry, dir.rank, export.to)?;
                }
            }
        }
        self.write(dir.rank, key, value)
    }

    /// Has a subdirectory follow its parent from one rank to another.
    pub fn export_along(&mut self, entry: Entry, from: RankId, to: RankId) -> Step<()> {
        let key = Key::Export(entry.handle.ino);
        let beside = entry.kind == Kind::Directory && self.map.resolve(entry.handle.rank) == from;
        if beside && self.get_raw(from, key.clone())?.is_none() {
            self.put(from, key, &Export::new(to, false))?;
        }
        Ok(())
    }
}

/// Bytes that sort below `bytes`, with no valid name in between.
fn just_before(bytes: &[u8]) -> Name {
    match bytes.split_last() {
        Some((&last, rest)) if last > 0 => {
            let mut before = [rest, &[last - 1]].concat();
            before.resize(MAX_NAME.max(before.len()), u8::MAX);
            Name::new(before)
        }
        Some((_, rest)) => Name::new(rest),
        None => Name::default(),
    }
}
