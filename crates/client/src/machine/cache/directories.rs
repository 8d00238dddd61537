//! Directories that are leased whole, and when to ask for one.
//!
//! Whoever holds a whole directory must be asked before anything in it changes, and a dead holder makes that change
//! wait. So we get one only where we have shown an interest in the whole: by listing it, or by missing several names.
//! A path that merely passes through does neither.

use rankfs_proto::{
    Core, Counts, Handle, Ino, Kind, Name, Resource,
    ops::{MAX_PAGE_ENTRIES, Query, WholeDirectory, WholeFile},
};
use rustc_hash::FxHashMap;

use super::{Cached, Listing, Table};

/// We ask at this many misses. After each refusal it takes as many again as there have been in all.
const MISSES_BEFORE_ASKING: u32 = 4;
/// How many files' attributes are worth asking for ahead of need, at least and at most.
const FEWEST_AHEAD: usize = 3;
const MOST_AHEAD: usize = 128;
/// With no name to follow, the rank would lease the whole again.
const LEAST_NAME: [u8; 1] = [1];
const MAX_DIRECTORIES_COUNTED: usize = 4096;
/// One directory's names may fill this fraction of the cache, and its files as much again.
const SHARE: usize = 8;

pub(in crate::machine) struct Whole {
    pub ino: Ino,
    pub core: Core,
    /// None once we have changed a name.
    pub counts: Option<Counts>,
    pub parent: Handle,
    pub listing: Listing,
    /// By inode number.
    pub files: Vec<WholeFile>,
    /// What its files' access lists took when it came.
    pub acl_bytes: usize,
}

impl Whole {
    /// The lease lacks the counts of files with several names, and all of those that were made elsewhere. In a tree of hard
    /// links that is every file, so whoever misses several gets a page of them.
    fn page_around(&self, name: &[u8]) -> Option<Query> {
        let entries = &self.listing.entries;
        let place = self.listing.place_of(name).filter(|&place| entries[place].1.kind != Kind::Directory)?;
        self.listing.is_intact().then(|| self.page(place / MOST_AHEAD))
    }

    fn page(&self, nth: usize) -> Query {
        let before = (nth * MOST_AHEAD).checked_sub(1).map(|place| self.listing.entries[place].0.clone());
        let after = before.unwrap_or_else(|| Name::new(LEAST_NAME));
        Query::List { dir: self.ino, after, limit: MOST_AHEAD as u32, attrs: true }
    }

    /// The pages that have a file whose counts it lacks.
    pub fn missing_pages(&self) -> Vec<Query> {
        let has_counts = |ino| {
            self.files
                .binary_search_by_key(&ino, |file| file.ino)
                .is_ok_and(|at| self.files[at].counts.is_some())
        };
        let pages = self.listing.entries.chunks(MOST_AHEAD).enumerate().filter(|(_, page)| {
            page.iter().any(|(_, entry)| entry.kind != Kind::Directory && !has_counts(entry.handle.ino))
        });
        pages.filter(|_| self.listing.is_intact()).map(|(nth, _)| self.page(nth)).collect()
    }

    pub(super) fn forget_file(&mut self, ino: Ino) {
        if let Ok(at) = self.files.binary_search_by_key(&ino, |file| file.ino) {
            self.files.remove(at);
        }
    }

    pub(super) fn new(ino: Ino, directory: &WholeDirectory) -> Whole {
        let WholeDirectory { core, counts, parent, entries, mut files } = directory.clone();
        files.sort_unstable_by_key(|file| file.ino);
        // A file comes once for each of its names, and `forget_file` must leave no copy.
        files.dedup_by_key(|file| file.ino);
        let acl_bytes = files.iter().map(|file| file.core.acls.bytes()).sum();
        Whole {
            ino,
            core,
            counts: Some(counts),
            parent,
            listing: Listing::new(entries, None),
            files,
            acl_bytes,
        }
    }
}

#[derive(Default)]
pub(super) struct Directories {
    /// The directory whose lease covered each file when we last heard. That lease may have gone since.
    homes: FxHashMap<Ino, Ino>,
    misses: FxHashMap<Ino, Misses>,
}

struct Misses {
    count: u32,
    ask_at: u32,
    /// A name that is missed over and over counts once.
    last_name: Option<Resource>,
    /// We have listed it, and have not changed it since.
    is_listed: bool,
    /// A place in its listing.
    ask_ahead_from: usize,
}

impl Directories {
    pub(super) fn note_leased(&mut self, whole: &Whole) {
        self.misses.remove(&whole.ino);
        self.homes.extend(whole.files.iter().map(|file| (file.ino, whole.ino)));
    }

    /// It is no use asking for a directory that we are changing ourselves.
    pub(super) fn note_change(&mut self, dir: Ino) {
        let misses = self.misses_in(dir);
        (misses.count, misses.is_listed) = (0, false);
        misses.ask_at = misses.ask_at.max(2 * MISSES_BEFORE_ASKING);
    }

    /// Whoever lists a directory and then looks into it is likely to look at more, so the next miss asks.
    pub(super) fn note_listing(&mut self, dir: Ino, names: usize) {
        if names >= MISSES_BEFORE_ASKING as usize {
            let misses = self.misses_in(dir);
            if !std::mem::replace(&mut misses.is_listed, true) && misses.ask_at == MISSES_BEFORE_ASKING {
                misses.ask_at = misses.count + 1;
            }
        }
    }

    fn misses_in(&mut self, dir: Ino) -> &mut Misses {
        if self.misses.len() >= MAX_DIRECTORIES_COUNTED {
            self.misses.clear();
        }
        self.misses.entry(dir).or_insert(Misses {
            count: 0,
            ask_at: MISSES_BEFORE_ASKING,
            last_name: None,
            is_listed: false,
            ask_ahead_from: 0,
        })
    }
}

impl Table {
    /// Counts a miss of a name. If it is time to ask for more than that name, says how.
    pub fn note_miss(&mut self, dir: Ino, name: &[u8]) -> Option<Query> {
        if let Some(query) = self.ask_ahead_of_removal(dir, name) {
            return Some(query);
        }
        let limit = self.most_in_a_whole() as u32;
        if limit == 0 {
            return None;
        }
        let query = match self.whole(dir) {
            Some(whole) => Some(whole.page_around(name)?),
            None => None,
        };
        let (misses, name) = (self.directories.misses_in(dir), Some(Resource::name(dir, name)));
        misses.count =
            misses.count.saturating_add((std::mem::replace(&mut misses.last_name, name) != name).into());
        let is_due = misses.count >= misses.ask_at;
        if is_due {
            misses.ask_at = misses.count.saturating_mul(2);
        }
        is_due.then(|| query.unwrap_or(Query::Directory { dir, limit, or_page: misses.is_listed }))
    }

    /// The same for a miss of the counts of a file in a whole directory, which it also returns.
    pub fn note_miss_of_counts(&mut self, file: Ino) -> Option<(Ino, Query)> {
        let (home, name) = self.name_of(file)?;
        Some((home, self.note_miss(home, &name)?))
    }

    /// For a file that a whole directory covers.
    pub fn name_of(&mut self, file: Ino) -> Option<(Ino, Name)> {
        let home = self.home_of(file)?;
        let (name, _) = self.whole(home)?.listing.entries.iter().find(|(_, it)| it.handle.ino == file)?;
        Some((home, name.clone()))
    }

    /// Somebody who is emptying a directory that we have listed comes to each file in turn. If we lack one's attributes,
    /// as we do in a large directory or in a tree of hard links, we will lack the next ones' too.
    fn ask_ahead_of_removal(&mut self, dir: Ino, name: &[u8]) -> Option<Query> {
        let listing = self.listing(dir, false).filter(|listing| !listing.is_intact())?;
        let place = listing.place_of(name).filter(|&place| place + FEWEST_AHEAD < listing.entries.len())?;
        listing.find(name).flatten().filter(|entry| entry.kind != Kind::Directory)?;
        let after = listing.entries[place.saturating_sub(1)].0.clone();
        let misses = self.directories.misses_in(dir);
        (place >= misses.ask_ahead_from).then(|| {
            // An answer that cannot be cached is not asked for again at once.
            misses.ask_ahead_from = place + MOST_AHEAD / 4;
            Query::List { dir, after, limit: MOST_AHEAD as u32, attrs: true }
        })
    }

    pub fn most_in_a_whole(&self) -> usize {
        (self.capacity / SHARE).min(MAX_PAGE_ENTRIES as usize)
    }

    pub(in crate::machine) fn whole(&mut self, dir: Ino) -> Option<&Whole> {
        match self.get(Resource::directory(dir))? {
            Cached::Directory(whole) if whole.ino == dir => Some(whole),
            _ => None,
        }
    }

    /// What a whole directory's lease says of the directory itself, or of one of its files.
    pub(super) fn covered(&mut self, ino: Ino) -> Option<(Core, Option<Counts>)> {
        let Some(home) = self.home_of(ino) else {
            return self.whole(ino).map(|whole| (whole.core.clone(), whole.counts));
        };
        let files = &self.whole(home)?.files;
        let file = files[files.binary_search_by_key(&ino, |file| file.ino).ok()?].clone();
        Some((file.core, file.counts))
    }

    /// The capability under which a file's core is cached, if it is.
    pub fn resource_of_core(&mut self, file: Ino) -> Option<Resource> {
        let has_its_own = self.core_and_extras(file).is_some();
        if has_its_own { Some(Resource::core(file)) } else { self.home_of(file).map(Resource::directory) }
    }

    pub fn home_of(&self, file: Ino) -> Option<Ino> {
        self.directories.homes.get(&file).copied()
    }

    /// Forgets the files of leases that have gone, once they outnumber all that the table holds.
    pub(super) fn prune_homes(&mut self) {
        if self.directories.homes.len() > 2 * self.weight {
            let is_held =
                |dir| self.slots.get(&Resource::directory(dir)).is_some_and(|slot| slot.value.weight() > 1);
            self.directories.homes.retain(|_, dir| is_held(*dir));
        }
    }
}

#[test]
fn a_file_with_several_names_in_a_directory_is_forgotten_wholly() {
    use rankfs_proto::Kind;
    let (core, counts) = (Core::new(Kind::File, 0), Counts::default());
    let files = [7, 8, 7].map(|ino| WholeFile { ino: Ino(ino), core: core.clone(), counts: None }).into();
    let directory = WholeDirectory { core, counts, parent: Handle::ROOT, entries: Vec::new(), files };
    let mut whole = Whole::new(Ino(2), &directory);
    whole.forget_file(Ino(7));
    assert_eq!(whole.files.iter().map(|file| file.ino).collect::<Vec<_>>(), [Ino(8)]);
}
