//! Keeps a file's attributes inside one of its directory entries, so that a look-up reads one row, not three.
//!
//! The rest of the rank still sees an `Entry`, an `Inode` and a `Counts` row. As stored, the entry is followed
//! by the other two, and the inode's own key holds a pointer to that entry. A file whose entry goes, or is on
//! another rank, has its rows apart, as every directory has.

use rankfs_database::{Cold, Database, Key as RawKey, Value};
use rankfs_proto::{Entry, Ino, Kind};
use smallvec::SmallVec;

use super::Rows;
use crate::{
    ledger::Ledger,
    rows::{self, Key, Place},
};

/// No [`Place`] starts with this byte.
const POINTER: u8 = 0x7f;

/// The file that was read last, as of an unchanged database.
#[derive(Default)]
pub struct Memo(Option<(Ino, Value, Value)>);

/// A stored entry in its parts: the entry, and its file's inode and counts if they are inside.
pub struct Split<'a> {
    pub entry: &'a [u8],
    pub inside: Option<(Ino, &'a [u8], &'a [u8])>,
}

pub fn split(stored: &[u8]) -> Split<'_> {
    let Ok((Entry { handle, .. }, rest)) = postcard::take_from_bytes(stored) else {
        return Split { entry: stored, inside: None };
    };
    let inside = rest.split_first().and_then(|(&length, rest)| rest.split_at_checked(length.into()));
    Split {
        entry: &stored[..stored.len() - rest.len()],
        inside: inside.map(|(inode, counts)| (handle.ino, inode, counts)),
    }
}

pub fn is_pointer(stored: &[u8]) -> bool {
    stored.first() == Some(&POINTER)
}

impl Memo {
    pub fn get(&mut self, db: &mut Database<Ledger>, key: &Key) -> Result<Option<Value>, Cold> {
        let (Key::Inode(ino) | Key::Counts(ino)) = *key else {
            let stored = db.get(&key.encode())?;
            return Ok(stored
                .map(|stored| if let Key::Entry(..) = key { self.note(stored) } else { stored })
                .map(Value::from_slice));
        };
        if self.0.as_ref().is_none_or(|(last, ..)| *last != ino) {
            let stored = db.get(&Key::Inode(ino).encode())?.map(Value::from_slice);
            match stored {
                Some(pointer) if is_pointer(&pointer) => {
                    _ = db.get(&pointer[1..])?.map(|entry| self.note(entry))
                }
                _ if matches!(key, Key::Inode(_)) => return Ok(stored),
                _ => return Ok(db.get(&key.encode())?.map(Value::from_slice)),
            }
        }
        let found = self.0.as_ref().filter(|(last, ..)| *last == ino);
        Ok(found.map(|(_, inode, counts)| if matches!(key, Key::Inode(_)) { inode } else { counts }.clone()))
    }

    fn note<'a>(&mut self, stored: &'a [u8]) -> &'a [u8] {
        let Split { entry, inside } = split(stored);
        if let Some((ino, inode, counts)) = inside {
            self.0 = Some((ino, Value::from_slice(inode), Value::from_slice(counts)));
        }
        entry
    }
}

/// An inode that a record changes, or whose entry it changes.
#[derive(Default)]
struct File {
    inode: Option<Option<Value>>,
    counts: Option<Option<Value>>,
    /// The entry that holds it now.
    was_in: Option<(RawKey, Value)>,
    /// One that the record gives it.
    named: Option<(RawKey, Value)>,
}

/// Turns rows as the rank sees them into rows as they are stored.
pub fn store(
    db: &mut Database<Ledger>,
    changes: Vec<(&Key, Option<Value>)>,
    arrivals: bool,
) -> Result<Rows, Cold> {
    let mut files = SmallVec::<[(Ino, File); 3]>::new();
    fn file(files: &mut SmallVec<[(Ino, File); 3]>, ino: Ino) -> &mut File {
        let at = files.iter().position(|(other, _)| *other == ino).unwrap_or_else(|| {
            files.push((ino, File::default()));
            files.len() - 1
        });
        &mut files[at].1
    }
    let (mut rows, mut entries) = (Rows::new(), SmallVec::<[(RawKey, Option<Value>); 2]>::new());
    for (key, value) in changes {
        match *key {
            Key::Inode(ino) => file(&mut files, ino).inode = Some(value),
            Key::Counts(ino) => file(&mut files, ino).counts = Some(value),
            Key::Entry(..) => {
                let raw = key.encode();
                if let Some(stored) = db.get(&raw)?
                    && let Some((ino, ..)) = split(stored).inside
                {
                    file(&mut files, ino).was_in = Some((raw.clone(), Value::from_slice(stored)));
                }
                entries.push((raw, value));
            }
            _ => rows.push((key.encode(), value)),
        }
    }
    for (key, value) in &entries {
        let entry =
            value.as_deref().and_then(rows::decode::<Entry>).filter(|entry| entry.kind != Kind::Directory);
        if let Some((_, file)) =
            entry.and_then(|entry| files.iter_mut().find(|(ino, _)| *ino == entry.handle.ino))
        {
            file.named = value.clone().map(|value| (key.clone(), value));
        }
    }
    for (ino, mut file) in files {
        let (inode_key, counts_key) = (Key::Inode(ino).encode(), Key::Counts(ino).encode());
        let arrives = arrivals && file.inode.is_some() && file.counts.is_some() && file.named.is_some();
        if file.was_in.is_none()
            && !arrives
            && let Some(pointer) = db
                .get(&inode_key)?
                .filter(|stored| is_pointer(stored))
                .map(|stored| RawKey::from_slice(&stored[1..]))
        {
            file.was_in = db.get(&pointer)?.map(|stored| (pointer.clone(), Value::from_slice(stored)));
        }
        let mut kept = None;
        if let Some((key, stored)) = &file.was_in
            && let Split { entry, inside: Some((_, inode, counts)) } = split(stored)
        {
            file.inode.get_or_insert_with(|| Some(Value::from_slice(inode)));
            file.counts.get_or_insert_with(|| Some(Value::from_slice(counts)));
            kept = entries
                .iter()
                .all(|(written, _)| written != key)
                .then(|| (key.clone(), Value::from_slice(entry)));
        }
        let inside = match (&file.inode, &file.counts) {
            (Some(Some(inode)), Some(Some(counts)))
                if inode.len() < 256 && matches!(rows::decode(inode), Some(Place::Here(_))) =>
            {
                Some([&[inode.len() as u8][..], inode, counts].concat())
            }
            _ => None,
        };
        match (inside, kept.clone().or(file.named)) {
            (Some(inside), Some((key, mut entry))) => {
                if file.was_in.is_none() && !arrives {
                    rows.push((counts_key, None));
                }
                if file.was_in.is_none_or(|(old, _)| old != key) {
                    rows.push((inode_key, Some([POINTER].into_iter().chain(key.iter().copied()).collect())));
                }
                entry.extend_from_slice(&inside);
                entries.retain(|(written, _)| *written != key);
                entries.push((key, Some(entry)));
            }
            _ => {
                rows.extend(kept.map(|(key, entry)| (key, Some(entry))));
                rows.extend(file.inode.map(|value| (inode_key, value)));
                rows.extend(file.counts.map(|value| (counts_key, value)));
            }
        }
    }
    rows.extend(entries);
    Ok(rows)
}
