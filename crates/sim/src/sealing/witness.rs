//! Holds all that is read of a sealed directory, in any way and by any client, to be the same.

use std::collections::BTreeMap;

use rankfs_client::machine::{Call, Page, Read, Value};
use rankfs_proto::{Attr, Counts, Errno, Handle, Ino, Name};

use crate::{check::history::Record, promise};

#[derive(Default)]
pub struct Witness {
    dirs: BTreeMap<Ino, Seen>,
}

#[derive(Default)]
struct Seen {
    /// Without what may change: the rank, the link count and the ctime.
    names: BTreeMap<Name, Option<Attr>>,
    /// As sealed reads show them.
    counts: BTreeMap<Name, Counts>,
    /// Each listed page: what it starts after, where it ends, and its names.
    pages: Vec<(Name, Option<Name>, Vec<Name>)>,
}

impl Witness {
    /// For a read that began after its directory was sealed. Returns the directories that it shows.
    pub fn hear(&mut self, record: &Record) -> Vec<Handle> {
        let (Call::Read { read, .. }, Some(result)) = (&record.call, record.result()) else {
            return Vec::new();
        };
        let is_frozen = matches!(read, Read::SealedLookup { .. } | Read::SealedList { .. });
        let (dir, found) = match (read, result) {
            (Read::Lookup { dir, name } | Read::SealedLookup { dir, name }, Ok(Value::Attr(attr))) => {
                (dir, vec![(name.clone(), Some(attr.clone()))])
            }
            (Read::Lookup { dir, name } | Read::SealedLookup { dir, name }, Err(error))
                if error.errno() == Errno::NotFound =>
            {
                (dir, vec![(name.clone(), None)])
            }
            (Read::List { dir, after, .. } | Read::SealedList { dir, after }, Ok(Value::Page(page))) => {
                let Page { entries, next } = page;
                let names = entries.iter().map(|listed| listed.name.clone()).collect();
                self.dirs.entry(dir.ino).or_default().pages.push((after.clone(), next.clone(), names));
                (
                    dir,
                    entries.iter().filter_map(|it| Some((it.name.clone(), Some(it.attr.clone()?)))).collect(),
                )
            }
            _ => panic!("broken promise: in a sealed tree, {read:?} gave {result:?}"),
        };
        let seen = self.dirs.entry(dir.ino).or_default();
        for (name, attr) in &found {
            let first = seen.names.entry(name.clone()).or_insert(attr.clone().map(lasting)).clone();
            promise!(
                first == attr.clone().map(lasting),
                "in the sealed {dir:?}, {name:?} was {first:?} and is {attr:?}"
            );
            if let Some(Attr { counts, .. }) = attr.clone().filter(|_| is_frozen) {
                let first = *seen.counts.entry(name.clone()).or_insert(counts);
                promise!(first == counts, "in the sealed {dir:?}, {name:?} had {first:?} and has {counts:?}");
            }
        }
        let attrs = found.into_iter().filter_map(|(_, attr)| attr);
        attrs.filter(|attr| attr.core.kind == rankfs_proto::Kind::Directory).map(|attr| attr.handle).collect()
    }

    /// Each page must have had exactly the names in its range that any read found.
    pub fn conclude(&self) {
        for (dir, seen) in &self.dirs {
            let listed = seen.pages.iter().flat_map(|(.., names)| names).map(|name| (name, true));
            let known: Vec<_> =
                seen.names.iter().map(|(name, attr)| (name, attr.is_some())).chain(listed).collect();
            for (after, through, names) in &seen.pages {
                let is_in_range =
                    |name: &Name| name > after && through.as_ref().is_none_or(|last| name <= last);
                for &(name, exists) in known.iter().filter(|(name, _)| is_in_range(name)) {
                    promise!(names.contains(name) == exists, "in the sealed {dir:?}, {name:?} came or went");
                }
            }
        }
    }
}

fn lasting(Attr { handle, core, counts }: Attr) -> Attr {
    Attr {
        handle: Handle { rank: 0, ..handle },
        core,
        counts: Counts { links: 0, ctime: Default::default(), ..counts },
    }
}
