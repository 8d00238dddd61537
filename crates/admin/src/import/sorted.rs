//! Turns paths that come in any order into rows, in bounded memory, by sorting in temporary files.
//!
//! Sorted by path, a directory comes just before all that is in it, so one stack finds every parent. Sorted by
//! source inode, the names of a hard link come together. Sorted by key, the rows are ready to be stored.

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use rankfs_proto::{Kind, Name, content::MAX_FILE_BYTES, ops::MAX_SYMLINK_BYTES};

use super::{
    listing::Found,
    rows::{Attributes, Member, Row, Sink, Site, Tree},
};
use crate::{external_sort::ExternalSort, output::progress};

pub struct Sorted {
    by_path: ExternalSort,
    count: u64,
}

impl Sorted {
    pub fn new(source: impl Iterator<Item = Result<Found>>) -> Result<Sorted> {
        let style = ProgressStyle::with_template("reading  {human_pos} entries")?;
        let mut sorted = Sorted { by_path: ExternalSort::new(), count: 0 };
        for found in ProgressBar::no_length().with_style(style).wrap_iter(source) {
            let mut found = found?;
            vet(&mut found)
                .with_context(|| format!("\"{}\" cannot be imported", found.path.escape_ascii()))?;
            // No name has a NUL, so this sorts a name at a time.
            let key: Vec<_> = found.path.iter().map(|&byte| if byte == b'/' { 0 } else { byte }).collect();
            sorted.by_path.put(&[b"/", &key[..]].concat(), &found)?;
            sorted.count += 1;
        }
        ensure!(sorted.count > 0, "there is nothing to import");
        Ok(sorted)
    }
}

/// Refuses what the file system cannot hold, and clears what means nothing for this kind of inode.
fn vet(Found { path, attributes: Attributes { core, target, .. }, shared }: &mut Found) -> Result<()> {
    for name in path.split(|&byte| byte == b'/').filter(|_| !path.is_empty()) {
        ensure!(
            Name::new(name).check().is_ok(),
            "a path is made of names of 1 to 255 bytes, without . or .."
        );
    }
    match core.kind {
        Kind::File => ensure!(core.size <= MAX_FILE_BYTES, "a file has {MAX_FILE_BYTES} bytes at most"),
        Kind::Symlink => {
            ensure!((1..=MAX_SYMLINK_BYTES).contains(&target.len()), "its target is empty or too long");
            core.size = target.len() as u64;
        }
        Kind::Directory => (core.size, *shared) = (0, None),
        _ => core.size = 0,
    }
    Ok(())
}

impl Tree for Sorted {
    fn most_inodes(&self) -> u64 {
        self.count
    }

    fn rows(self: Box<Self>, site: &Site, sink: Sink) -> Result<u64> {
        let mut numbering = Numbering {
            site,
            rows: ExternalSort::new(),
            links: ExternalSort::new(),
            open: Vec::new(),
            next: 0,
        };
        let progress = progress("sorting", self.count);
        self.by_path.drain(|_, same: Vec<Found>| {
            progress.inc(1);
            let path = same[0].path.clone();
            ensure!(same.len() == 1, "\"{}\" is listed {} times", path.escape_ascii(), same.len());
            same.into_iter().try_for_each(|found| numbering.visit(found))
        })?;
        let (rows, inodes) = numbering.finish()?;
        progress.finish_and_clear();
        rows.drain(|key, values| values.into_iter().try_for_each(|value| sink((key.into(), value))))?;
        Ok(inodes)
    }
}

struct Numbering<'a> {
    site: &'a Site,
    rows: ExternalSort,
    /// The names of files that may have several.
    links: ExternalSort,
    /// The directories from the top down to the last one visited.
    open: Vec<Member>,
    next: u64,
}

impl Numbering<'_> {
    fn visit(&mut self, Found { path, attributes, shared }: Found) -> Result<()> {
        let kind = attributes.core.kind;
        if self.open.is_empty() {
            let is_top = path.is_empty() && kind == Kind::Directory;
            ensure!(is_top, "the top must be a directory, and be listed with an empty path");
            let top = self.member(0, Name::default(), 2, attributes);
            self.open.push(top);
            return Ok(());
        }
        let mut above: Vec<_> = path.split(|&byte| byte == b'/').collect();
        let name = Name::new(above.pop().expect("a split has a piece"));
        self.close_down_to(above.len() + 1)?;
        if !self.open[1..].iter().map(|dir| &*dir.name).eq(above) {
            bail!("\"{}\" is listed, but not the directory that it is in", path.escape_ascii());
        }
        let dir = self.open.last_mut().expect("the top stays open");
        dir.entries += 1;
        dir.links += u32::from(kind == Kind::Directory);
        let parent = dir.number;
        match (kind, shared) {
            (Kind::Directory, _) => {
                let dir = self.member(parent, name.clone(), 2, attributes);
                self.put(self.site.entry(parent, name, dir.number, kind))?;
                self.open.push(dir);
                Ok(())
            }
            (_, Some(id)) => {
                // A source that is in use can give a removed file's number to another while it is being listed.
                let key = postcard::to_stdvec(&(id, kind, attributes.core.uid, &attributes.target))?;
                self.links.put(&key, &(parent, name, attributes))
            }
            (_, None) => self.file(vec![(parent, name, attributes)]),
        }
    }

    /// One inode, and each of its names with the directory that holds it.
    fn file(&mut self, names: Vec<(u64, Name, Attributes)>) -> Result<()> {
        let (parent, _, attributes) = names[0].clone();
        let file = self.member(parent, Name::default(), names.len().try_into()?, attributes);
        for (dir, name, _) in names {
            self.put(self.site.entry(dir, name, file.number, file.attributes.core.kind))?;
        }
        self.store(file)
    }

    fn member(&mut self, parent: u64, name: Name, links: u32, attributes: Attributes) -> Member {
        self.next += 1;
        Member { number: self.next - 1, parent, name, links, entries: 0, attributes }
    }

    fn close_down_to(&mut self, depth: usize) -> Result<()> {
        let closed = self.open.split_off(depth.min(self.open.len()));
        closed.into_iter().try_for_each(|dir| self.store(dir))
    }

    fn store(&mut self, member: Member) -> Result<()> {
        self.site.inode(member, &mut |row| self.put(row))
    }

    fn put(&mut self, (key, value): Row) -> Result<()> {
        self.rows.put(&key, &value)
    }

    fn finish(mut self) -> Result<(ExternalSort, u64)> {
        self.close_down_to(0)?;
        std::mem::replace(&mut self.links, ExternalSort::new()).drain(|_, names| self.file(names))?;
        Ok((self.rows, self.next))
    }
}
