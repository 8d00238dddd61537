//! A directory's names: reading, listing and setting them.

use rankfs_proto::{Entry, Errno, Ino, Kind, Name, RankId, mark, name::MAX_NAME};

use super::{Node, View};
use crate::{
    rows::{self, Export, Key, Table},
    stop::{Step, Stop},
};

pub type Entries = Vec<(Name, Entry)>;

impl View<'_> {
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
        let mut entries: Entries = entries.collect::<Step<_>>()?;
        entries.retain(|(name, _)| !rows::is_hidden(name));
        Ok((entries, scanned.resume.as_deref().and_then(next_after).map(rows::past_hidden)))
    }

    /// The inode behind a name.
    pub fn child(&mut self, dir: &Node, name: &Name) -> Step<Option<Node>> {
        let Some(entry) = self.entry(dir, name)? else { return Ok(None) };
        self.prefetch_remote_counts(entry.handle);
        self.node(entry.handle).map(Some)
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
