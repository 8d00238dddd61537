//! What the client has read of sealed directories. It never changes, so it needs no capability and no lease.
//!
//! A directory counts as sealed once a read has shown it to be a top, or a page of a sealed directory has named it.
//! Look-ups there are then answered from its page. A file's attributes by handle are not: the file may have other
//! names, and can change again once the tree has been removed.

use std::{collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;
use rankfs_proto::{
    Attr, Caller, Core, Entry, Errno, Handle, Ino, Kind, Name,
    access::{EXECUTE, READ},
    seal::{SealedEntry, SealedPage, Span},
};
use rustc_hash::FxHashMap;

use super::{ClientMachine, Page, PageEntry, Read, Step, Value};

/// What an entry of the ordinary cache is taken to weigh, so that one setting bounds both.
const BYTES_PER_CACHE_ENTRY: usize = 256;
/// Look-ups fetch no more pages of one directory than this. In a larger one they would mostly bring unwanted names.
const MAX_PAGES_FOR_LOOKUPS: usize = 16;

/// What was read longest ago is forgotten, a whole generation at a time.
pub(super) struct SealedCache {
    generation_bytes: usize,
    newer: Generation,
    older: Generation,
}

#[derive(Default)]
struct Generation {
    bytes: usize,
    dirs: FxHashMap<Ino, Directory>,
    targets: FxHashMap<Ino, Bytes>,
}

struct Directory {
    core: Core,
    /// By where they start.
    pages: BTreeMap<Name, Arc<SealedPage>>,
    /// Names that were asked for alone.
    names: FxHashMap<Name, Arc<SealedPage>>,
}

impl Generation {
    fn directory(&mut self, dir: Ino, core: Core) -> &mut Directory {
        self.dirs.entry(dir).or_insert_with(|| {
            self.bytes += size_of::<Directory>();
            Directory { core, pages: BTreeMap::new(), names: FxHashMap::default() }
        })
    }
}

impl SealedCache {
    pub fn new(cache_entries: usize) -> SealedCache {
        let (newer, older) = Default::default();
        SealedCache {
            generation_bytes: cache_entries.saturating_mul(BYTES_PER_CACHE_ENTRY) / 2,
            newer,
            older,
        }
    }

    /// It keeps nothing from now on.
    pub fn clear(&mut self) {
        *self = SealedCache::new(0);
    }

    /// Takes note of a top that a read has shown.
    pub fn note(&mut self, value: &Value) {
        let (Value::Step(Step { entry: Entry { handle, .. }, core })
        | Value::Attr(Attr { handle, core, .. })) = value
        else {
            return;
        };
        if core.seal.is_top() {
            self.note_top(handle.ino, core.clone());
        }
    }

    pub fn note_top(&mut self, top: Ino, core: Core) {
        if let Some(generation) = self.with_room() {
            generation.directory(top, core);
        }
    }

    pub fn learn(&mut self, dir: Ino, core: Core, span: Span, page: &Arc<SealedPage>) {
        let Some(generation) = self.with_room() else { return };
        generation.bytes += page.bytes();
        for SealedEntry { attr, target, .. } in &page.entries {
            match attr.core.kind {
                Kind::Directory => _ = generation.directory(attr.handle.ino, attr.core.clone()),
                Kind::Symlink => _ = generation.targets.insert(attr.handle.ino, target.clone()),
                _ => {}
            }
        }
        let dir = generation.directory(dir, core);
        match span {
            Span::After(after) => dir.pages.insert(after, page.clone()),
            Span::Only(name) => dir.names.insert(name, page.clone()),
        };
    }

    fn with_room(&mut self) -> Option<&mut Generation> {
        if self.newer.bytes > self.generation_bytes {
            self.older = mem::take(&mut self.newer);
        }
        (self.generation_bytes > 0).then_some(&mut self.newer)
    }

    fn directories(&self, dir: Ino) -> impl Iterator<Item = &Directory> {
        [&self.newer, &self.older].into_iter().filter_map(move |generation| generation.dirs.get(&dir))
    }

    /// None if the directory is not known to be sealed.
    pub fn core(&self, dir: Ino) -> Option<Core> {
        self.directories(dir).next().map(|dir| dir.core.clone())
    }

    fn target(&self, link: Ino) -> Option<Bytes> {
        self.newer.targets.get(&link).or_else(|| self.older.targets.get(&link)).cloned()
    }

    /// A page that has the names which follow this one.
    fn page_after(&self, dir: Ino, after: &Name) -> Option<&Arc<SealedPage>> {
        let mut pages =
            self.directories(dir).filter_map(|dir| Some(dir.pages.range(..=after).next_back()?.1));
        pages.find(|page| page.next.as_ref().is_none_or(|next| after < next))
    }

    /// A page that has this name if the directory does.
    fn page_for(&self, dir: Ino, name: &Name) -> Option<&Arc<SealedPage>> {
        self.directories(dir).find_map(|dir| {
            let listed = dir.pages.range(..name).next_back().map(|(_, page)| page);
            listed.filter(|page| page.reaches(name)).or_else(|| dir.names.get(name))
        })
    }

    fn wants_pages_of(&self, dir: Ino) -> bool {
        self.generation_bytes > 0 && self.directories(dir).all(|dir| dir.pages.len() < MAX_PAGES_FOR_LOOKUPS)
    }

    /// What to ask for to look a name up: the page that follows those at hand, or the first.
    fn next_page_for(&self, dir: Ino, name: &Name) -> Name {
        let before = self.directories(dir).filter_map(|dir| dir.pages.range(..name).next_back());
        let start = |(after, page): (&Name, &Arc<SealedPage>)| match &page.next {
            Some(next) if !page.reaches(name) => next.clone(),
            _ => after.clone(),
        };
        before.map(start).max().unwrap_or_default()
    }
}

impl ClientMachine {
    /// Whether the read is one for sealed pages to answer.
    pub(super) fn is_of_sealed(&self, caller: &Caller, read: &Read) -> bool {
        match read {
            Read::SealedLookup { .. } | Read::SealedList { .. } => true,
            Read::Step { dir, .. } | Read::Lookup { dir, .. } => self.sealed.core(dir.ino).is_some(),
            Read::List { dir, .. } => self.may_list_sealed(caller, dir.ino),
            Read::ReadLink { node } => self.sealed.target(node.ino).is_some(),
            _ => false,
        }
    }

    fn may_list_sealed(&self, caller: &Caller, dir: Ino) -> bool {
        self.sealed.core(dir).is_some_and(|core| self.may(caller, READ | EXECUTE, &core).is_ok())
    }

    pub(super) fn cached_sealed(&mut self, caller: &Caller, read: &Read) -> Option<Result<Value, Errno>> {
        Some(match read {
            Read::SealedLookup { dir, name } | Read::Step { dir, name } | Read::Lookup { dir, name } => {
                self.cached_sealed_attr(caller, dir.ino, name)?.map(|attr| looked_up(read, attr))
            }
            Read::SealedList { dir, after } | Read::List { dir, after, .. }
                if self.may_list_sealed(caller, dir.ino) =>
            {
                let page = listing(read, self.sealed.page_after(dir.ino, after)?);
                let mut attrs = page.entries.iter().filter_map(|listed| listed.attr.clone());
                let has_tokens =
                    attrs.all(|it| self.tokens.covers(it.handle.ino, it.core.kind, Some(&it.core)));
                Ok(Value::Page(has_tokens.then_some(page)?))
            }
            Read::ReadLink { node } => Ok(Value::Bytes(self.sealed.target(node.ino)?)),
            _ => return None,
        })
    }

    /// What to ask a rank for first, if the read is of a sealed directory.
    pub(super) fn sealed_span(&self, caller: &Caller, read: &Read) -> Option<(Handle, Span)> {
        match read {
            _ if !self.is_of_sealed(caller, read) => None,
            Read::SealedList { dir, after } | Read::List { dir, after, .. } => {
                Some((*dir, Span::After(after.clone())))
            }
            Read::SealedLookup { dir, name } | Read::Step { dir, name } | Read::Lookup { dir, name } => {
                let keeps_pages = self.sealed.wants_pages_of(dir.ino) && name.check().is_ok();
                let page = keeps_pages.then(|| Span::After(self.sealed.next_page_for(dir.ino, name)));
                Some((*dir, page.unwrap_or_else(|| Span::Only(name.clone()))))
            }
            _ => None,
        }
    }

    pub(super) fn cached_sealed_attr(
        &mut self,
        caller: &Caller,
        dir: Ino,
        name: &Name,
    ) -> Option<Result<Attr, Errno>> {
        if let Err(errno) = self.may(caller, EXECUTE, &self.sealed.core(dir)?).and_then(|()| name.check()) {
            return Some(Err(errno));
        }
        let Some(attr) = self.sealed.page_for(dir, name)?.find(name).map(|found| found.attr.clone()) else {
            return Some(Err(Errno::NotFound));
        };
        self.tokens.covers(attr.handle.ino, attr.core.kind, Some(&attr.core)).then_some(Ok(attr))
    }
}

/// The value of a look-up that has found these attributes.
pub(super) fn looked_up(read: &Read, attr: Attr) -> Value {
    match read {
        Read::Step { .. } => Value::Step(Step { entry: entry_of(&attr), core: attr.core }),
        _ => Value::Attr(attr),
    }
}

/// The part of a page that a listing asks for.
pub(super) fn listing(read: &Read, page: &SealedPage) -> Page {
    let (after, limit, attrs) = match read {
        Read::List { after, limit, attrs, .. } => (&after[..], (*limit).max(1) as usize, *attrs),
        Read::SealedList { after, .. } => (&after[..], usize::MAX, true),
        _ => unreachable!("it is not a listing"),
    };
    let rest = &page.entries[page.entries.partition_point(|it| *it.name <= *after)..];
    let listed = |it: &SealedEntry| PageEntry {
        name: it.name.clone(),
        entry: entry_of(&it.attr),
        attr: attrs.then_some(it.attr.clone()),
    };
    let next = if limit < rest.len() { Some(rest[limit - 1].name.clone()) } else { page.next.clone() };
    Page { entries: rest.iter().take(limit).map(listed).collect(), next }
}

fn entry_of(attr: &Attr) -> Entry {
    Entry { handle: attr.handle, kind: attr.core.kind }
}
