//! Reading a sealed directory, and looking for the writers of a tree that is being sealed.
//!
//! What a sealed directory shows never changes, so an answer takes no capability and no grant, and the pages that
//! are in demand are kept ready.

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard},
};

use rankfs_proto::{
    Attr, Caller, Counts, Entry, Errno, Handle, Ino, Kind, Name,
    access::{EXECUTE, READ},
    hash::HashMap,
    mark,
    name::MAX_NAME,
    ops::{Answer, MAX_PAGE_ENTRIES},
    seal::{SealId, SealedEntry, SealedPage, Span, WriterSearch, Writers},
};

use crate::{
    budget::cost_of_row,
    rows::{Key, Stage},
    stop::{Step, Stop, require},
    view::{Node, View},
};

/// About what it costs to read a name and its attributes.
const WORK_PER_NAME: usize = 8;
/// Sending a name that is ready takes about as long as reading this many bytes of rows.
const BYTES_PER_READY_NAME: usize = 8;
/// For each of the two generations of ready pages.
const GENERATION_BYTES: usize = 32 << 20;

/// A directory, the serial of its seal, and where the page starts.
type PageKey = (Ino, u64, Name);

/// Those that were asked for longest ago are forgotten, a whole generation at a time.
#[derive(Default)]
pub struct ReadyPages(Mutex<Generations>);

impl ReadyPages {
    fn lock(&self) -> MutexGuard<'_, Generations> {
        self.0.lock().expect("a panic ends the process")
    }
}

#[derive(Default)]
struct Generations {
    newer: HashMap<PageKey, Arc<SealedPage>>,
    newer_bytes: usize,
    older: HashMap<PageKey, Arc<SealedPage>>,
}

impl Generations {
    fn get(&mut self, key: &PageKey) -> Option<Arc<SealedPage>> {
        if let Some(page) = self.older.remove(key) {
            self.keep(key.clone(), page);
        }
        self.newer.get(key).cloned()
    }

    fn keep(&mut self, key: PageKey, page: Arc<SealedPage>) {
        if self.newer_bytes >= GENERATION_BYTES {
            (self.older, self.newer_bytes) = (mem::take(&mut self.newer), 0);
        }
        self.newer_bytes += page.bytes();
        self.newer.insert(key, page);
    }
}

/// It does not ask whether the seal is published. The client knows that from the top, and a page of a seal that never
/// is shows nothing that a listing would not.
pub fn read(view: &mut View, ready: &ReadyPages, caller: &Caller, dir: Ino, span: &Span) -> Step<Answer> {
    let dir = view.home(dir)?;
    match span {
        Span::Only(name) => dir.check_search(caller, name)?,
        Span::After(after) => {
            dir.directory()?;
            caller.may(READ | EXECUTE, dir.core())?;
            require(after.len() <= MAX_NAME, Errno::NameTooLong)?;
        }
    }
    let seal = view.marks(&dir)?.pop().filter(|mark| mark.stage == Stage::Complete).ok_or(Errno::Stale)?.seal;
    let page = match span {
        Span::Only(name) => {
            let found = view.entry(&dir, name)?.map(|entry| describe(view, seal, name.clone(), entry));
            Arc::new(SealedPage { entries: found.transpose()?.into_iter().collect(), next: None })
        }
        Span::After(after) => page(view, ready, &dir, seal, after)?,
    };
    Ok(Answer::Sealed { dir: dir.core().clone(), page })
}

fn page(
    view: &mut View,
    ready: &ReadyPages,
    dir: &Node,
    seal: SealId,
    after: &Name,
) -> Step<Arc<SealedPage>> {
    let key = (dir.ino, seal.serial, after.clone());
    if let Some(page) = ready.lock().get(&key) {
        mark!("seal: answers with a page that is ready");
        view.budget.spend(cost_of_row(page.entries.len() * BYTES_PER_READY_NAME))?;
        return Ok(page);
    }
    let limit = view.budget.step().div_ceil(WORK_PER_NAME).min(MAX_PAGE_ENTRIES as usize);
    let (mut entries, mut next) = view.entries(dir.ino, after, limit)?;
    // A scan stops at a cold block. This page will be sent many times, so it is worth waiting to fill it.
    while let Some(after) = next.take_if(|_| entries.len() < limit && view.has_room()) {
        let more;
        (more, next) = view.entries(dir.ino, &after, limit - entries.len())?;
        entries.extend(more);
    }
    for (_, Entry { handle, kind }) in &entries {
        view.prefetch_marked(*handle);
        if *kind == Kind::Symlink {
            view.prefetch(view.map.resolve(handle.rank), Key::Target(handle.ino));
        }
    }
    let mut page = SealedPage { entries: Vec::with_capacity(entries.len()), next };
    for (name, entry) in entries {
        if let Some(last) = page.entries.last().filter(|_| !view.has_room()) {
            page.next = Some(last.name.clone());
            break;
        }
        page.entries.push(describe(view, seal, name, entry)?);
    }
    let page = Arc::new(page);
    ready.lock().keep(key, page.clone());
    Ok(page)
}

fn describe(view: &mut View, seal: SealId, name: Name, entry: Entry) -> Step<SealedEntry> {
    let node = view.node(entry.handle)?;
    let counts = Counts::from(view.peek_counts(node.handle())?);
    // A file on another rank whose marks are missing has moved since its inode was fetched.
    let has_moved = node.rank != view.rank && !node.is_directory() && node.core().seal.has_marks();
    let marks = view.marks(&node)?;
    if marks.is_empty() && has_moved {
        return Err(Stop::Retry);
    }
    let mark = marks.into_iter().find(|mark| mark.seal == seal).ok_or(Errno::Stale)?;
    let target = match entry.kind {
        Kind::Symlink => view.get(node.rank, Key::Target(node.ino))?.ok_or(Stop::Retry)?,
        _ => Default::default(),
    };
    let counts = Counts { links: mark.links, ctime: mark.ctime, ..counts };
    Ok(SealedEntry { name, attr: Attr { handle: node.handle(), core: node.core().clone(), counts }, target })
}

pub fn is_sealed(view: &mut View, ino: Ino) -> Step<Answer> {
    let node = view.home(ino)?;
    Ok(Answer::IsSealed(view.is_sealed(&node)?))
}

/// Goes on through the files of a census, if that has ended. Those that have left this rank are followed, since
/// their writers may have no session where they are now.
pub fn find_writer(
    view: &mut View,
    seal: SealId,
    search: WriterSearch,
    open: Option<&[Ino]>,
) -> Step<Answer> {
    let Some(open) = open else { return Ok(Answer::Writers(Writers::Searching(search))) };
    let open = &open[open.partition_point(|&ino| ino < search.from)..];
    let (batch, rest) = open.split_at(open.len().min(view.budget.step().div_ceil(WORK_PER_NAME)));
    batch.iter().for_each(|&ino| view.prefetch(view.rank, Key::Inode(ino)));
    let (mut next, mut fetch) = (rest.first(), None);
    for (done, ino) in batch.iter().enumerate() {
        if done > 0 && !view.has_room() {
            next = Some(ino);
            break;
        }
        match is_marked_file(view, *ino, seal) {
            Ok(true) => return Ok(Answer::Writers(Writers::Found(*ino))),
            Ok(false) | Err(Stop::Fail(Errno::Stale)) => {}
            // Going on notes the rows that the other files need, so that all come in one trip.
            Err(stop @ Stop::Fetch(_)) => fetch = fetch.or(Some(stop)),
            Err(stop) => return Err(stop),
        }
    }
    let next = next.map(|&from| WriterSearch { from, ..search });
    fetch.map_or(Ok(Answer::Writers(next.map_or(Writers::None, Writers::Searching))), Err)
}

fn is_marked_file(view: &mut View, ino: Ino, seal: SealId) -> Step<bool> {
    let file = view.node(Handle { ino, rank: view.rank })?;
    Ok(!file.is_directory() && view.mark_of(&file, seal)?.is_some())
}
