//! The few inodes and names that workers have met lately. Keeping them few is what makes calls collide.

use rankfs_client::{
    Error,
    machine::{Call, Read, Value},
};
use rankfs_proto::{
    Errno, Handle, Ino, Kind, Name,
    ops::{Change, Outcome},
};

use crate::{
    check::history::{History, Record},
    dice::Dice,
};

#[derive(Clone)]
struct Named {
    dir: Handle,
    name: Name,
    directory: bool,
}

#[derive(Default)]
pub struct Known {
    /// The first few of each are never displaced.
    dirs: Vec<Handle>,
    files: Vec<Handle>,
    names: Vec<Named>,
    lasting: usize,
    focus: usize,
}

/// Picks the arguments of one worker's next call.
pub struct Choices<'a> {
    pub dice: &'a mut Dice,
    pub history: &'a History,
    pub known: &'a Known,
    /// `known` is the worker's own, so it may use inodes that no other client could have heard of.
    pub private: bool,
    pub names: usize,
    pub initial: Option<u8>,
    /// Files that its client has open.
    pub open: &'a [Handle],
}

fn remember<T>(list: &mut Vec<T>, item: T, lasting: usize, focus: usize, dice: &mut Dice) {
    if list.len() >= lasting + focus {
        list.remove(lasting + dice.below(focus.div_ceil(2)));
    }
    list.push(item);
}

impl Known {
    pub fn new(focus: usize) -> Known {
        Known { focus, ..Known::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.dirs.is_empty()
    }

    pub fn any_dir(&self, dice: &mut Dice) -> Handle {
        dice.one_of(&self.dirs)
    }

    pub fn keep(&mut self, dir: Handle, file: Option<Handle>) {
        self.dirs.push(dir);
        self.files.extend(file);
        self.lasting += 1;
    }

    pub fn name_directory(&mut self, dir: Handle, name: &str, dice: &mut Dice) {
        self.name(Named { dir, name: Name::new(name), directory: true }, dice);
    }

    pub fn learn(&mut self, record: &Record, dice: &mut Dice) {
        match (&record.call, record.result()) {
            (Call::Change { change, .. }, _) => {
                record.outcome().into_iter().for_each(|outcome| self.learn_change(change, outcome, dice))
            }
            (Call::Read { read: Read::Lookup { dir, name }, .. }, Some(Ok(Value::Attr(attr)))) => {
                self.meet(*dir, name, attr.handle, attr.core.kind, dice);
            }
            (Call::Read { read: Read::List { dir, .. }, .. }, Some(Ok(Value::Page(page)))) => {
                // Longer names belong to jobs that must be left alone.
                if let Some(listed) = dice.pick(&page.entries).filter(|listed| listed.name.len() <= 2) {
                    self.meet(*dir, &listed.name, listed.entry.handle, listed.entry.kind, dice);
                }
            }
            (Call::Read { read: Read::GetAttr { node }, .. }, Some(Err(Error::Errno(Errno::Stale)))) => {
                self.forget(node.ino)
            }
            _ => {}
        }
    }

    fn learn_change(&mut self, change: &Change, outcome: Outcome, dice: &mut Dice) {
        match (change, outcome) {
            (Change::Make { dir, name, .. } | Change::Link { dir, name, .. }, Outcome::Node(attr)) => {
                self.meet(*dir, name, attr.handle, attr.core.kind, dice);
            }
            (
                Change::Unlink { dir, name, .. } | Change::Rmdir { dir, name, .. },
                Outcome::Done | Outcome::Error(Errno::NotFound),
            ) => {
                self.unname(*dir, name);
            }
            (Change::Rename { from_dir, from_name, to_dir, to_name, .. }, Outcome::Done) => {
                let directory = self.unname(*from_dir, from_name);
                self.name(Named { dir: *to_dir, name: to_name.clone(), directory }, dice);
            }
            (Change::Make { dir, .. }, Outcome::Error(Errno::NotFound)) => self.forget(dir.ino),
            (Change::Link { file, .. }, Outcome::Error(Errno::NotFound | Errno::Stale)) => {
                self.forget(file.ino)
            }
            (_, Outcome::Error(Errno::Stale)) => self.forget(change.home().ino),
            _ => {}
        }
    }

    fn meet(&mut self, dir: Handle, name: &Name, node: Handle, kind: Kind, dice: &mut Dice) {
        let directory = kind == Kind::Directory;
        self.name(Named { dir, name: name.clone(), directory }, dice);
        let list = if directory { &mut self.dirs } else { &mut self.files };
        match list.iter_mut().find(|known| known.ino == node.ino) {
            // An old handle, with its old rank, has to work too.
            Some(known) => *known = dice.one_of(&[*known, node]),
            None => remember(list, node, self.lasting, self.focus, dice),
        }
    }

    fn name(&mut self, named: Named, dice: &mut Dice) {
        self.unname(named.dir, &named.name);
        remember(&mut self.names, named, 0, self.focus * 3, dice);
    }

    /// Whether it was a directory's name.
    fn unname(&mut self, dir: Handle, name: &Name) -> bool {
        let found = self.names.iter().position(|named| named.dir.ino == dir.ino && named.name == *name);
        found.is_some_and(|index| self.names.remove(index).directory)
    }

    fn forget(&mut self, ino: Ino) {
        self.dirs.retain(|dir| dir.ino != ino);
        self.files.retain(|file| file.ino != ino);
        self.names.retain(|named| named.dir.ino != ino);
    }
}

impl Choices<'_> {
    fn usable(&self, handle: &Handle) -> bool {
        self.private || self.history.is_public(handle.ino)
    }

    pub fn dir(&mut self) -> Handle {
        self.dice.pick(&self.known.dirs).filter(|dir| self.usable(dir)).unwrap_or(Handle::ROOT)
    }

    pub fn file(&mut self) -> Handle {
        let open = self.dice.pick(self.open).filter(|_| self.dice.chance(0.4));
        let known = self.dice.pick(&self.known.files).filter(|file| self.usable(file));
        open.or(known).unwrap_or_else(|| self.dir())
    }

    pub fn name(&mut self) -> Name {
        let letter = b'a' + self.dice.below(self.names) as u8;
        self.initial.map_or(Name::new([letter]), |initial| Name::new([initial, letter]))
    }

    /// A name that probably exists.
    pub fn taken_name(&mut self, directory: bool) -> (Handle, Name) {
        let fits = |named: &&Named| named.directory == directory && self.usable(&named.dir);
        let fitting: Vec<_> = self.known.names.iter().filter(fits).collect();
        match self.dice.pick(&fitting).filter(|_| self.dice.chance(0.85)) {
            Some(named) => (named.dir, named.name.clone()),
            None => (self.dir(), self.name()),
        }
    }
}
