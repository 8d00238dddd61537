//! Fetching small directories ahead of a program that goes through many, as `find`, `rm -r` and a resumed workflow do.
//!
//! A step into a directory whose name is cached and whose attributes are not is a *descent*. After several in quick
//! succession the client is *scanning*, and asks for each such directory whole, where it would ask for one name after another.
//! While descents also follow the order of their listing, it asks for the next directories too, twice as many each time, and
//! for what is below those. They are ordinary queries, so a wrong guess costs only their work, and the cache's hits cost nothing.
//!
//! A directory's lease lacks the attributes of hard links, which take a page of their own. Once a program has missed enough of
//! those to earn a page, the next directories get theirs as they arrive.

use std::time::Duration;

use rankfs_proto::{
    Caller, Entry, Handle, Ino, Instant, Kind, Name, RankId, mark,
    ops::{Answer, Query},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    ClientMachine, Ticket,
    cache::Table,
    session::{Asked, Purpose},
};

const DESCENTS_BEFORE_SCANNING: usize = 4;
/// A directory that is large or busy is refused. That takes away as much evidence as this many descents have given.
const COST_OF_A_REFUSAL: usize = 8;
const MOST_EVIDENCE: usize = 64;
/// A scan is over after this long with no descent.
const PAUSE: Duration = Duration::from_secs(1);
const MOST_AHEAD: usize = 64;
/// For each directory that is fetched ahead, so many may be from below them.
const BELOW_EACH: usize = 3;
/// The most names that a directory may have. One that is entered out of order may be wanted for a single name.
const NAMES_IN_ORDER: u32 = 256;
const NAMES_OUT_OF_ORDER: u32 = 32;
const PAGES_FOR_ONE_EARNED: usize = 64;
const MOST_REMEMBERED: usize = 1024;
const LARGEST_NAMESAKE: u64 = 16 << 10;

#[derive(Default)]
pub(super) struct Scan {
    until: Instant,
    evidence: usize,
    /// How many directories to fetch beyond the next descent, and how many may yet be fetched below such.
    ahead: usize,
    below: usize,
    /// How many pages of attributes may yet be fetched ahead.
    pages: usize,
    /// None is asked for twice.
    asked: FxHashSet<Ino>,
    paged: FxHashSet<Ino>,
    /// For each name of a file that has been read, the last directory in which.
    read_in: FxHashMap<Name, Ino>,
}

impl ClientMachine {
    /// For a read that must ask about `child`, which has this name in `dir`. Returns what to ask instead, if this is a scan.
    pub(super) fn descend(
        &mut self,
        (ticket, caller): (Ticket, &Caller),
        (dir, name): (Handle, &Name),
        child: Handle,
    ) -> Option<(Handle, Query)> {
        let rank = self.routes.rank_of(dir);
        let table = self.table_of(dir)?;
        let (is_in_order, most_names) = (is_next(table, dir.ino, name)?, table.most_in_a_whole() as u32);
        self.go_on_scanning();
        let scan = &mut self.scan;
        if scan.asked.len() >= MOST_REMEMBERED {
            scan.asked.clear();
        }
        scan.evidence = MOST_EVIDENCE.min(scan.evidence + 1);
        // A tiny cache takes only tiny directories, so it has little to lose.
        let enough = DESCENTS_BEFORE_SCANNING.min((most_names / NAMES_IN_ORDER) as usize);
        if scan.evidence < enough || most_names == 0 || !scan.asked.insert(child.ino) {
            return None;
        }
        scan.ahead = if is_in_order { (2 * scan.ahead).clamp(1, MOST_AHEAD) } else { 0 };
        scan.below = BELOW_EACH * scan.ahead;
        let ahead = scan.ahead;
        let listing = self.table_of(dir)?.listing(dir.ino, false)?;
        let next = directories(&listing.entries[listing.place_of(name)? + 1..]).take(ahead).collect();
        // Those go first, so that they have mostly come by the time that the caller goes on.
        self.fetch_ahead((ticket, caller), rank, next, NAMES_IN_ORDER.min(most_names));
        let limit = most_names.min(if is_in_order { NAMES_IN_ORDER } else { NAMES_OUT_OF_ORDER });
        Some((child, Query::Directory { dir: child.ino, limit, or_page: false }))
    }

    fn fetch_ahead(
        &mut self,
        (ticket, caller): (Ticket, &Caller),
        rank: RankId,
        dirs: Vec<Handle>,
        limit: u32,
    ) {
        for dir in dirs {
            let is_wanted = self.routes.rank_of(dir) == rank
                && self.table_of(dir).is_some_and(|table| table.whole(dir.ino).is_none());
            if is_wanted && self.scan.asked.insert(dir.ino) {
                mark!("client: fetches a directory ahead of a scan");
                let query = Query::Directory { dir: dir.ino, limit, or_page: false };
                let (session, env) = self.session(rank);
                session.ask(Asked { ticket, purpose: Purpose::Ahead, caller: caller.clone(), query }, env);
            }
        }
    }

    /// For a read that has missed something in `dir`, and perhaps `asks` for more than it needs.
    pub(super) fn note_miss_in(&mut self, who: (Ticket, &Caller), dir: Handle, asks: Option<&Query>) {
        if self.table_of(dir).is_none_or(|table| table.whole(dir.ino).is_none()) {
            return;
        }
        if let Some(Query::List { .. }) = asks {
            self.go_on_scanning();
            self.scan.pages = PAGES_FOR_ONE_EARNED;
        }
        self.fetch_pages(who, dir, asks);
    }

    fn go_on_scanning(&mut self) {
        if self.env.now >= self.scan.until {
            self.scan = Scan::default();
        }
        self.scan.until = self.env.now + PAUSE;
    }

    fn fetch_pages(&mut self, (ticket, caller): (Ticket, &Caller), dir: Handle, asked: Option<&Query>) {
        let scan = &mut self.scan;
        if scan.paged.len() >= MOST_REMEMBERED {
            scan.paged.clear();
        }
        if scan.pages == 0 || self.env.now >= scan.until || !scan.paged.insert(dir.ino) {
            return;
        }
        let whole = self.table_of(dir).and_then(|table| table.whole(dir.ino));
        let pages = whole.map(|whole| whole.missing_pages()).unwrap_or_default();
        for query in pages.into_iter().filter(|page| Some(page) != asked).take(self.scan.pages) {
            mark!("client: fetches a page of attributes ahead of a scan");
            self.scan.pages -= 1;
            let (session, env) = self.session(self.routes.rank_of(dir));
            session.ask(Asked { ticket, purpose: Purpose::Ahead, caller: caller.clone(), query }, env);
        }
    }

    /// For any answer, once the cache has taken what it leases.
    pub(super) fn continue_scan(&mut self, rank: RankId, asked: &Asked, answer: &Answer) {
        if let (Query::Directory { dir, .. } | Query::List { dir, .. }, Answer::Directory(Some(_))) =
            (&asked.query, answer)
        {
            self.fetch_pages((asked.ticket, &asked.caller), Handle { ino: *dir, rank }, None);
        }
        let (Query::Directory { dir, limit, .. }, scan) = (&asked.query, &mut self.scan) else { return };
        match answer {
            _ if !scan.asked.contains(dir) => {}
            Answer::Directory(Some(whole)) => {
                let below: Vec<_> = directories(&whole.entries).take(scan.below).collect();
                scan.below -= below.len();
                scan.evidence = MOST_EVIDENCE.min(scan.evidence + 1);
                self.fetch_ahead((asked.ticket, &asked.caller), rank, below, *limit);
            }
            _ => {
                (scan.evidence, scan.ahead) =
                    (scan.evidence.saturating_sub(COST_OF_A_REFUSAL), scan.ahead / 2)
            }
        }
    }

    /// For a read of a file's beginning. Returns its name, if a scan has read a file of that name in another directory.
    pub(crate) fn note_scanned_file(&mut self, file: Handle) -> Option<Name> {
        if self.scan.ahead == 0 || self.env.now >= self.scan.until {
            return None;
        }
        let (home, name) = self.table_of(file)?.name_of(file.ino)?;
        if self.scan.read_in.len() >= MOST_REMEMBERED {
            self.scan.read_in.clear();
        }
        (self.scan.read_in.insert(name.clone(), home)? != home).then_some(name)
    }

    /// The small files of that name in the next directories, as far as those have been fetched.
    pub(crate) fn namesakes(&mut self, file: Handle, name: &Name, most: usize) -> Option<Vec<Ino>> {
        let table = self.table_of(file)?;
        let home = table.home_of(file.ino)?;
        let parent = table.whole(home)?.parent.ino;
        let later =
            directories(&table.listing(parent, false)?.entries).skip_while(|dir| dir.ino != home).skip(1);
        let later: Vec<_> = later.take(most).collect();
        let namesake = |dir: Handle| {
            let ino = table.entry(dir.ino, name)??.handle.ino;
            let core = table.core(ino)?;
            (core.kind == Kind::File && (1..=LARGEST_NAMESAKE).contains(&core.size)).then_some(ino)
        };
        Some(later.into_iter().filter_map(namesake).collect::<Vec<_>>()).filter(|files| !files.is_empty())
    }
}

/// Whether the subdirectory before this one, if any, has been entered or removed. None if the listing is not cached.
fn is_next(table: &mut Table, dir: Ino, name: &Name) -> Option<bool> {
    let listing = table.listing(dir, false)?;
    let earlier = &listing.entries[..listing.place_of(name)?];
    let last = earlier.iter().rev().take(MOST_REMEMBERED).find(|(_, entry)| entry.kind == Kind::Directory);
    let left = last.and_then(|(name, _)| listing.find(name)).flatten();
    Some(left.is_none_or(|entry| table.core(entry.handle.ino).is_some()))
}

fn directories(entries: &[(Name, Entry)]) -> impl Iterator<Item = Handle> {
    entries.iter().filter(|(_, entry)| entry.kind == Kind::Directory).map(|(_, entry)| entry.handle)
}
