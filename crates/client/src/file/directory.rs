//! An open directory, with offsets that `seekdir` can return to.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use rankfs_proto::{Caller, Entry, Errno, Handle, Kind, Name, access::READ, ops::MAX_PAGE_ENTRIES};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use super::Result;
use crate::saving::whole_caller;
use crate::{Client, Error, Held, PageEntry};

/// An offset is a page's number and a place in it. Page 0 has the two dots.
const PLACE_BITS: u32 = u16::BITS;
/// Older pages are fetched again if they are needed, and their names given the [places](Places) that they had.
const PAGES_KEPT: usize = 16;
/// Once a share has used this many bytes, its directories keep only the pages that reading on needs.
const FEW_PAGES_AT: usize = 16 << 20;
const FEW_PAGES: usize = 2;
/// From here on they also fetch short pages.
const SHORT_PAGES_AT: usize = 32 << 20;
const SHORT_PAGE_ENTRIES: u32 = 32;
/// Beyond this, reading fails. Waiting would not help, since only the same user's `closedir` frees anything.
const SHARE_BYTES: usize = 128 << 20;

/// Each with its place in the page, and in that order.
type Entries = Arc<[(u16, Name, Entry)]>;

pub struct Directory {
    client: Client,
    caller: Caller,
    handle: Handle,
    /// Those that have been read and, unless the end was reached, the next.
    pages: Vec<Page>,
    /// The numbers of those that have their entries, oldest first.
    kept: VecDeque<usize>,
    /// A successor must find the same hashes, which the standard library's hasher does not promise.
    key: [u8; 16],
    share: ListingShare,
    /// What this directory has added to its share.
    charged_bytes: usize,
    _held: Held,
}

/// The memory that several open directories use together.
#[derive(Clone, Default)]
pub struct ListingShare(Arc<AtomicUsize>);

impl ListingShare {
    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    fn used_bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Page {
    after: Name,
    entries: Option<Entries>,
    /// Known once the entries have been dropped.
    places: Option<Places>,
}

/// Which name had each place in a page, in little room.
#[derive(Clone, Serialize, Deserialize)]
enum Places {
    /// A hash of each.
    Each(Box<[u32]>),
    /// One of them all, for when the share is short. It shows only whether the page is still the same.
    All(u32),
}

/// The entries from some offset to the end of its page. It is empty at the end of the directory.
#[derive(Default)]
pub struct Listing {
    /// They come with the first page. An overlay reads only once to see whether entries have types.
    dots: Entries,
    page: usize,
    skip: usize,
    entries: Entries,
}

impl Listing {
    /// Each with the offset of the one after it.
    pub fn entries(&self) -> impl Iterator<Item = (u64, &Name, Entry)> {
        let next = |place: u16| ((self.page as u64) << PLACE_BITS) + u64::from(place) + 1;
        let dots = self.dots.iter().map(|(place, name, entry)| (u64::from(*place) + 1, name, *entry));
        dots.chain(
            self.entries[self.skip..].iter().map(move |(place, name, entry)| (next(*place), name, *entry)),
        )
    }
}

impl Directory {
    pub fn handle(&self) -> Handle {
        self.handle
    }

    pub async fn open(client: &Client, caller: &Caller, handle: Handle) -> Result<Directory> {
        let _held = client.hold(handle.ino);
        let core = client.core(caller, handle).await?;
        if core.kind != Kind::Directory {
            return Err(Errno::NotDirectory);
        }
        client.may(caller, READ, &core)?;
        Ok(Directory {
            client: client.clone(),
            caller: caller.clone(),
            handle,
            pages: Vec::new(),
            kept: VecDeque::new(),
            key: rand::random(),
            share: ListingShare::default(),
            charged_bytes: 0,
            _held,
        })
    }

    /// Makes a directory that has not been read yet count against this share, instead of one of its own.
    pub fn sharing(mut self, share: ListingShare) -> Directory {
        self.share = share;
        self
    }

    /// Returns once the directory's changes, and those of the caller's job, are safe.
    pub async fn fsync_as(&self, caller: &Caller) -> Result<()> {
        // This finds its present rank.
        let dir = Some(self.client.getattr(caller, self.handle).await?.handle);
        Ok(self.client.sync_as(caller, dir).await?)
    }

    /// Offset 0 starts afresh. With `attrs`, the entries' attributes are fetched into the cache.
    pub async fn read(&mut self, offset: u64, attrs: bool) -> Result<Listing> {
        self.client.check_not_stopped()?;
        if offset == 0 || self.pages.is_empty() {
            self.refund(self.charged_bytes);
            self.kept.clear();
            self.pages = vec![Page::after(Name::default()), Page::after(Name::default())];
            // Now, because the kernel says only on its first request whether attributes are wanted.
            let entries = self.page(1, attrs).await?;
            if offset == 0 && !entries.is_empty() {
                return Ok(Listing { dots: self.page(0, attrs).await?, page: 1, skip: 0, entries });
            }
        }
        let (mut page, mut first) = ((offset >> PLACE_BITS) as usize, offset as u16);
        // An offset may come from before a rewind, or from an earlier opening.
        while page >= self.pages.len()
            && self.pages.last().is_some_and(|last| last.entries.is_none() && last.places.is_none())
        {
            self.page(self.pages.len() - 1, attrs).await?;
            // The pages may all be cached, and other callers need this thread.
            tokio::task::yield_now().await;
        }
        while page < self.pages.len() {
            let entries = self.page(page, attrs).await?;
            let skip = entries.partition_point(|(place, ..)| *place < first);
            if skip < entries.len() {
                return Ok(Listing { dots: Entries::default(), page, skip, entries });
            }
            (page, first) = (page + 1, 0);
        }
        Ok(Listing::default())
    }

    async fn page(&mut self, number: usize, attrs: bool) -> Result<Entries> {
        if let Some(entries) = &self.pages[number].entries {
            return Ok(entries.clone());
        }
        let most_kept = if self.share.used_bytes() < FEW_PAGES_AT { PAGES_KEPT } else { FEW_PAGES };
        while self.kept.len() >= most_kept
            && let Some(old) = self.kept.pop_front()
        {
            self.drop_page(old);
        }
        let entries = if number == 0 { self.dots().await? } else { self.fetch(number, attrs).await? };
        self.charge(bytes_of(&entries))?;
        self.kept.push_back(number);
        Ok(self.pages[number].entries.insert(entries).clone())
    }

    fn drop_page(&mut self, number: usize) {
        let Some(entries) = self.pages[number].entries.take() else { return };
        self.refund(bytes_of(&entries));
        if self.pages[number].places.is_none() {
            let has_room = self.share.used_bytes() < FEW_PAGES_AT
                && self.charge(entries.len() * size_of::<u32>()).is_ok();
            self.pages[number].places = Some(match has_room {
                true => Places::Each(entries.iter().map(|(_, name, _)| self.hash(name)).collect()),
                false => Places::All(self.hash_all(&entries)),
            });
        }
    }

    fn hash(&self, name: &Name) -> u32 {
        SipHasher13::new_with_key(&self.key).hash(name) as u32
    }

    fn hash_all(&self, entries: &[(u16, Name, Entry)]) -> u32 {
        entries.iter().fold(0, |sum, (_, name, _)| sum.wrapping_add(self.hash(name)))
    }

    /// The place of a page's next name, which is `free` or later. A name that is newer than the listing may have none.
    fn place_of(&self, number: usize, name: &Name, free: usize) -> Option<u16> {
        let Some(Places::Each(hashes)) = &self.pages[number].places else { return u16::try_from(free).ok() };
        let hash = self.hash(name);
        hashes[free..].iter().position(|old| *old == hash).map(|skipped| (free + skipped) as u16)
    }

    fn charge(&mut self, bytes: usize) -> Result<()> {
        let add = |used: usize| Some(used + bytes).filter(|&used| used <= SHARE_BYTES);
        self.share.0.fetch_update(Relaxed, Relaxed, add).map_err(|_| Errno::NoMemory)?;
        self.charged_bytes += bytes;
        Ok(())
    }

    fn refund(&mut self, bytes: usize) {
        self.share.0.fetch_sub(bytes, Relaxed);
        self.charged_bytes -= bytes;
    }

    /// Permission was checked when the directory was opened, so a later `chmod` must not end its listing.
    async fn list(&self, after: &Name, attrs: bool) -> Result<crate::Page> {
        let limit =
            if self.share.used_bytes() < SHORT_PAGES_AT { MAX_PAGE_ENTRIES } else { SHORT_PAGE_ENTRIES };
        let listed = match self.client.list(&self.caller, self.handle, after, limit, attrs).await {
            Err(Error::Errno(Errno::Denied)) => self.client.own_list(self.handle, after, limit).await,
            listed => listed,
        };
        match listed {
            Err(error) if self.shows_removal(&error) => Ok(crate::Page { entries: Vec::new(), next: None }),
            listed => Ok(listed?),
        }
    }

    /// Only a removed directory is purged. But the same error comes if its snapshot has gone.
    fn shows_removal(&self, error: &Error) -> bool {
        matches!(error, Error::Errno(Errno::Stale)) && self.client.snapshot().is_none()
    }

    async fn dots(&self) -> Result<Entries> {
        let itself = Entry { handle: self.handle, kind: Kind::Directory };
        let parent = match self.client.parent(&self.caller, self.handle).await {
            // A removed directory has not even these.
            Err(error) if error.errno() == Errno::NotFound || self.shows_removal(&error) => {
                return Ok(Entries::default());
            }
            // A credential may not see above its own path.
            parent => parent.unwrap_or(itself),
        };
        Ok(Arc::new([(0, Name::new("."), itself), (1, Name::new(".."), parent)]))
    }

    async fn fetch(&mut self, number: usize, attrs: bool) -> Result<Entries> {
        let (mut entries, mut after) = (Vec::<(u16, Name, Entry)>::new(), self.pages[number].after.clone());
        // A page that is read again must end where the next begins.
        let end = self.pages.get(number + 1).map(|next| next.after.clone());
        let is_again = self.pages[number].places.is_some();
        loop {
            let page = self.list(&after, attrs).await?;
            let ours =
                page.entries.into_iter().filter(|listed| end.as_ref().is_none_or(|end| listed.name <= *end));
            for PageEntry { name, entry, .. } in ours {
                let free = entries.last().map_or(0, |(place, ..)| usize::from(*place) + 1);
                entries.extend(self.place_of(number, &name, free).map(|place| (place, name, entry)));
            }
            match (page.next, &end) {
                (Some(next), end)
                    if is_again
                        && end.as_ref().is_none_or(|end| next < *end)
                        && entries.len() < 1 << (PLACE_BITS - 1) =>
                {
                    after = next
                }
                (Some(next), None) if !is_again => {
                    self.charge(size_of::<Page>() + next.len())?;
                    break self.pages.push(Page::after(next));
                }
                _ => break,
            }
        }
        // Going on would skip or repeat names that nobody has touched.
        if matches!(self.pages[number].places, Some(Places::All(old)) if old != self.hash_all(&entries)) {
            return Err(Errno::NoMemory);
        }
        let files = entries.iter().filter(|(.., entry)| entry.kind == Kind::File);
        self.client.note_listing(self.handle, files.map(|(.., entry)| entry.handle));
        Ok(entries.into())
    }
}

impl Drop for Directory {
    fn drop(&mut self) {
        self.refund(self.charged_bytes);
    }
}

fn bytes_of(entries: &Entries) -> usize {
    entries.iter().map(|entry| size_of_val(entry) + entry.1.len()).sum()
}

impl Page {
    fn after(after: Name) -> Page {
        Page { after, entries: None, places: None }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedDirectory {
    #[serde(with = "whole_caller")]
    pub caller: Caller,
    handle: Handle,
    pages: Vec<Page>,
    kept: VecDeque<usize>,
    key: [u8; 16],
    charged_bytes: usize,
}

impl Directory {
    pub fn save(&self) -> SavedDirectory {
        let &Directory {
            ref caller,
            handle,
            ref pages,
            ref kept,
            key,
            charged_bytes,
            client: _,
            share: _,
            _held: _,
        } = self;
        SavedDirectory {
            caller: caller.clone(),
            handle,
            pages: pages.clone(),
            kept: kept.clone(),
            key,
            charged_bytes,
        }
    }

    pub fn resume(client: &Client, saved: SavedDirectory, share: ListingShare) -> Directory {
        let SavedDirectory { caller, handle, pages, kept, key, charged_bytes } = saved;
        share.0.fetch_add(charged_bytes, Relaxed);
        let (client, _held) = (client.clone(), client.hold(handle.ino));
        Directory { client, caller, handle, pages, kept, key, share, charged_bytes, _held }
    }
}
