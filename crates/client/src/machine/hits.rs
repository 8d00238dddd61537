//! Answering reads from the cache. Everything that one answer uses is under a lease at the same instant.

use rankfs_proto::{
    Attr, Caller, Core, Entry, Errno, Handle, Ino, Instant, Kind, Name, RankId, Resource,
    access::{EXECUTE, READ},
    acl::Which,
    name::first_component,
    ops::MAX_PAGE_ENTRIES,
};

use super::{ClientMachine, Page, PageEntry, Read, Receipt, Step, Value, cache::Table};

/// None: the cache does not know.
type Hit<T> = Option<Result<T, Errno>>;

impl ClientMachine {
    /// The read's result, if the cache has it. `now` must have been read after the call began.
    pub fn cached(&mut self, now: Instant, caller: &Caller, read: &Read) -> Option<Result<Value, Errno>> {
        self.env.now = now;
        self.check_nothing_lost().ok()?;
        let hit = if self.is_of_sealed(caller, read) {
            self.cached_sealed(caller, read)?
        } else {
            self.cached_under_lease(caller, read)?
        };
        hit.iter().for_each(|value| self.sealed.note(value));
        self.env.stats.cache_hits += 1;
        Some(hit)
    }

    /// The same, with a receipt. The hit may be repeated to the same caller for as long as that holds.
    pub fn cached_with_receipt(
        &mut self,
        now: Instant,
        caller: &Caller,
        read: &Read,
    ) -> Option<(Result<Value, Errno>, Receipt)> {
        // What is sealed rests on no lease, so nothing could void its receipt.
        if self.is_of_sealed(caller, read) {
            return None;
        }
        self.tables_used = Some(Vec::new());
        let (hit, mut receipt) = (self.cached(now, caller, read), Receipt::default());
        for rank in self.tables_used.take()? {
            self.sessions.get_mut(&rank)?.cache.end_receipt(&mut receipt);
        }
        Some((hit?, receipt))
    }

    /// For what the owner adds to an inode's cached attributes, such as a read that the rank has yet to hear of.
    pub fn void_receipts_of(&self, node: Ino) {
        for session in self.sessions.values() {
            let home = session.cache.home_of(node).unwrap_or(node);
            session.cache.void_receipts_of(Resource::core(node));
            session.cache.void_receipts_of(Resource::directory(home));
        }
    }

    fn cached_under_lease(&mut self, caller: &Caller, read: &Read) -> Hit<Value> {
        Some(match read {
            Read::Step { dir, name } | Read::Lookup { dir, name } => {
                match self.cached_entry(caller, *dir, name)? {
                    Ok(entry) => Ok(self.cached_node(read, entry)?),
                    Err(errno) => Err(errno),
                }
            }
            Read::GetAttr { node } => Ok(Value::Attr(self.cached_attr(*node)?)),
            Read::Core { node } => Ok(Value::Core(self.cached_core(*node)?)),
            Read::Parent { dir } => {
                let handle = self.table_of(*dir)?.whole(dir.ino)?.parent;
                Ok(Value::Entry(Entry { handle, kind: Kind::Directory }))
            }
            Read::List { dir, after, limit, attrs } => {
                Ok(Value::Page(self.cached_page(caller, *dir, after, *limit, *attrs)?))
            }
            Read::ReadLink { node } => {
                Ok(Value::Bytes(self.table_of(*node)?.core_and_extras(node.ino)?.1?.target.clone()?))
            }
            Read::GetXattr { node, name } => self.cached_xattr(caller, *node, name)?,
            Read::ListXattrs { node } => {
                let core = self.cached_core(*node).filter(|core| !core.has_xattrs)?;
                Ok(Value::Names(core.acls.names().collect()))
            }
            _ => return None,
        })
    }

    /// Walks from `dir` through cached directories, and returns where it got to and the rest of the path.
    pub fn cached_walk<'a>(
        &mut self,
        now: Instant,
        caller: &Caller,
        mut dir: Handle,
        mut path: &'a [u8],
    ) -> (Handle, &'a [u8]) {
        self.env.now = now;
        if self.has_stopped() {
            return (dir, path);
        }
        loop {
            let (name, rest) = first_component(path);
            if name.is_empty() {
                return (dir, rest);
            }
            match self.cached_entry(caller, dir, &Name::new(name)) {
                Some(Ok(Entry { handle, kind: Kind::Directory })) => {
                    (dir, path) = (self.routes.update(handle), rest)
                }
                _ => return (dir, path),
            }
            self.env.stats.cache_hits += 1;
        }
    }

    pub(super) fn cached_entry(&mut self, caller: &Caller, dir: Handle, name: &Name) -> Hit<Entry> {
        if self.sealed.core(dir.ino).is_some() {
            let attr = self.cached_sealed_attr(caller, dir.ino, name)?;
            return Some(attr.map(|attr| Entry { handle: attr.handle, kind: attr.core.kind }));
        }
        let core = self.cached_core(dir)?;
        if core.seal.is_top() {
            self.sealed.note_top(dir.ino, core);
            return None;
        }
        if let Err(errno) = self.may_enter(caller, EXECUTE, &core).and_then(|()| name.check()) {
            return Some(Err(errno));
        }
        let entry = self.owned_or_lent(dir, |table| table.entry(dir.ino, name))?;
        let Some(entry) = entry else { return Some(Err(Errno::NotFound)) };
        self.routes.note_entry(entry);
        self.tokens.covers(entry.handle.ino, entry.kind, None).then_some(Ok(entry))
    }

    /// The value of a step or a look-up that has come to this entry.
    pub(super) fn cached_node(&mut self, read: &Read, entry: Entry) -> Option<Value> {
        if matches!(read, Read::Step { .. }) {
            let core = self.cached_core(entry.handle)?;
            // A file's name always knows where it is, and an old note may not.
            let handle =
                if entry.kind == Kind::Directory { self.routes.update(entry.handle) } else { entry.handle };
            return Some(Value::Step(Step { entry: Entry { handle, ..entry }, core }));
        }
        // With no links left, the name must have gone since it was read.
        self.cached_attr(entry.handle).filter(|attr| attr.counts.links > 0).map(Value::Attr)
    }

    fn cached_core(&mut self, node: Handle) -> Option<Core> {
        let core = self.owned_or_lent(node, |table| table.core(node.ino))?;
        self.tokens.covers(node.ino, core.kind, Some(&core)).then_some(core)
    }

    fn cached_attr(&mut self, node: Handle) -> Option<Attr> {
        let attr = self.table_of(node)?.attr(node.ino)?;
        self.tokens.covers(node.ino, attr.core.kind, Some(&attr.core)).then_some(attr)
    }

    /// If attributes are wanted and the rank has some that we lack, one request for the page is cheaper.
    fn cached_page(
        &mut self,
        caller: &Caller,
        dir: Handle,
        after: &Name,
        limit: u32,
        attrs: bool,
    ) -> Option<Page> {
        let core = self.cached_core(dir)?;
        self.may_enter(caller, if attrs { READ | EXECUTE } else { READ }, &core).ok()?;
        let listing = self.table_of(dir)?.listing(dir.ino, true)?;
        let (listed, next) = listing.page(after, limit.min(MAX_PAGE_ENTRIES) as usize)?;
        let mut entries: Vec<_> = listed
            .iter()
            .map(|(name, entry)| PageEntry { name: name.clone(), entry: *entry, attr: None })
            .collect();
        let is_whole = self.table_of(dir)?.whole(dir.ino).is_some_and(|whole| whole.listing.is_intact());
        for listed in entries.iter_mut().filter(|_| attrs) {
            let Entry { handle, kind } = listed.entry;
            listed.attr = self.cached_attr(handle);
            // A page seldom leases a subdirectory's attributes, so asking for it again would not bring them.
            let is_to_be_had = !is_whole && kind != Kind::Directory;
            if listed.attr.is_none()
                && is_to_be_had
                && self.routes.rank_of(handle) == self.routes.rank_of(dir)
            {
                return None;
            }
        }
        Some(Page { entries, next })
    }

    /// Whatever could be refused is left to the rank.
    fn cached_xattr(&mut self, caller: &Caller, node: Handle, name: &Name) -> Hit<Value> {
        let core = self.cached_core(node)?;
        if let Some(which) = Which::named(name) {
            return Some(core.acl_attribute(which).map(Value::Bytes));
        } else if !core.has_xattrs {
            return Some(Err(Errno::NoAttribute));
        }
        if !(name.starts_with(b"security.")
            || (name.starts_with(b"user.") && self.may(caller, READ, &core).is_ok()))
        {
            return None;
        }
        let (_, extras) = self.table_of(node)?.core_and_extras(node.ino)?;
        Some(Ok(Value::Bytes(extras?.xattr(name)?.clone())))
    }

    fn may_enter(&self, caller: &Caller, wanted: u16, dir: &Core) -> Result<(), Errno> {
        if dir.kind == Kind::Directory { self.may(caller, wanted, dir) } else { Err(Errno::NotDirectory) }
    }

    pub(super) fn may(&self, caller: &Caller, wanted: u16, core: &Core) -> Result<(), Errno> {
        if self.env.config.root_squash {
            return caller.squashed().may(wanted, core);
        }
        caller.may(wanted, core)
    }

    pub fn owns(&self, caller: &Caller, core: &Core) -> bool {
        if self.env.config.root_squash { caller.squashed().owns(core) } else { caller.owns(core) }
    }

    /// Looks in the table of the inode's own rank, and then among the shadows that others have lent.
    fn owned_or_lent<T>(&mut self, node: Handle, look: impl Fn(&mut Table) -> Option<T>) -> Option<T> {
        if let Some(owned) = self.table_of(node).and_then(&look) {
            return Some(owned);
        }
        (0..self.lenders.len()).find_map(|index| self.table(self.lenders[index]).and_then(&look))
    }

    pub(super) fn table_of(&mut self, node: Handle) -> Option<&mut Table> {
        self.table(self.routes.rank_of(node))
    }

    fn table(&mut self, rank: RankId) -> Option<&mut Table> {
        let table = &mut self.sessions.get_mut(&rank)?.cache;
        if let Some(used) = self.tables_used.as_mut().filter(|used| !used.contains(&rank)) {
            used.push(rank);
            table.begin_receipt();
        }
        table.has_lease(self.env.now).then_some(table)
    }
}
