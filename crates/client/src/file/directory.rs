//! An open directory, with offsets that `seekdir` can return to.

use std::sync::Arc;

use rankfs_proto::{Caller, Entry, Errno, Handle, Kind, Name, access::READ, ops::MAX_PAGE_ENTRIES};

use super::Result;
use crate::{Client, Held};

/// An offset is a page's number and a place in it. Page 0 has the two dots.
const PLACE_BITS: u32 = 16;
/// Offsets in older pages shift if names before them in the same page come or go.
const PAGES_KEPT: usize = 16;

type Entries = Arc<[(Name, Entry)]>;

pub struct Directory {
    client: Client,
    caller: Caller,
    handle: Handle,
    /// Those that have been read and, unless the end was reached, the next.
    pages: Vec<Page>,
    _held: Held,
}

struct Page {
    after: Name,
    entries: Option<Entries>,
}

/// The entries from some offset to the end of its page. It is empty at the end of the directory.
#[derive(Default)]
pub struct Listing {
    page: usize,
    skip: usize,
    entries: Entries,
}

impl Listing {
    /// Each with the offset of the one after it.
    pub fn entries(&self) -> impl Iterator<Item = (u64, &Name, Entry)> {
        let offsets = ((self.page as u64) << PLACE_BITS) + self.skip as u64 + 1..;
        offsets.zip(&self.entries[self.skip..]).map(|(next, (name, entry))| (next, name, *entry))
    }
}

impl Directory {
    pub async fn open(client: &Client, caller: &Caller, handle: Handle) -> Result<Directory> {
        let _held = client.hold(handle.ino);
        let core = client.core(caller, handle).await?;
        if core.kind != Kind::Directory {
            return Err(Errno::NotDirectory);
        }
        client.may(caller, READ, &core)?;
        Ok(Directory { client: client.clone(), caller: caller.clone(), handle, pages: Vec::new(), _held })
    }

    /// Offset 0 starts afresh. With `attrs`, the entries' attributes are fetched into the cache.
    pub async fn read(&mut self, offset: u64, attrs: bool) -> Result<Listing> {
        if offset == 0 || self.pages.is_empty() {
            self.pages = vec![Page::after(Name::default()), Page::after(Name::default())];
            // Now, because the kernel says only on its first request whether attributes are wanted.
            self.page(1, attrs).await?;
        }
        let (mut page, mut skip) = ((offset >> PLACE_BITS) as usize, offset as usize % (1 << PLACE_BITS));
        // An offset may come from before a rewind, or from an earlier opening.
        while page >= self.pages.len() && self.pages.last().is_some_and(|last| last.entries.is_none()) {
            self.page(self.pages.len() - 1, attrs).await?;
        }
        while page < self.pages.len() {
            let entries = self.page(page, attrs).await?;
            if skip < entries.len() {
                return Ok(Listing { page, skip, entries });
            }
            (page, skip) = (page + 1, 0);
        }
        Ok(Listing::default())
    }

    async fn page(&mut self, number: usize, attrs: bool) -> Result<Entries> {
        if let Some(entries) = &self.pages[number].entries {
            return Ok(entries.clone());
        }
        let entries = if number == 0 { self.dots().await? } else { self.fetch(number, attrs).await? };
        if let Some(old) = number.checked_sub(PAGES_KEPT) {
            self.pages[old].entries = None;
        }
        Ok(self.pages[number].entries.insert(entries).clone())
    }

    async fn dots(&self) -> Result<Entries> {
        let itself = Entry { handle: self.handle, kind: Kind::Directory };
        // A removed directory has no parent, and a credential may not see above its own path.
        let parent = self.client.parent(&self.caller, self.handle).await.unwrap_or(itself);
        Ok(Arc::new([(Name::new("."), itself), (Name::new(".."), parent)]))
    }

    async fn fetch(&mut self, number: usize, attrs: bool) -> Result<Entries> {
        let (mut entries, mut after) = (Vec::new(), self.pages[number].after.clone());
        // A page that is read again must end where the next begins.
        let end = self.pages.get(number + 1).map(|next| next.after.clone());
        loop {
            let page = self.client.list(&self.caller, self.handle, &after, MAX_PAGE_ENTRIES, attrs).await?;
            let ours =
                page.entries.into_iter().filter(|listed| end.as_ref().is_none_or(|end| listed.name <= *end));
            entries.extend(ours.map(|listed| (listed.name, listed.entry)));
            match (page.next, &end) {
                (Some(next), Some(end)) if next < *end && entries.len() < 1 << (PLACE_BITS - 1) => {
                    after = next
                }
                (Some(next), None) => break self.pages.push(Page::after(next)),
                _ => break,
            }
        }
        Ok(entries.into())
    }
}

impl Page {
    fn after(after: Name) -> Page {
        Page { after, entries: None }
    }
}
