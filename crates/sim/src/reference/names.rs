//! The changes that add, remove and move names.

use rankfs_proto::{
    Caller, Core, Errno, Ino, Kind, Level, Name,
    access::{EXECUTE, WRITE},
    attr::STICKY,
    expiry::digest_of_path,
    ops::{Expected, NewNode, RenameMode},
};

use super::{FileSystem, Node, Objections};

type Place<'a> = (Ino, &'a Name);

pub fn fresh_core(kind: Kind, mode: u16, caller: &Caller) -> Core {
    Core { uid: caller.uid, gid: caller.gid, ..Core::new(kind, mode) }
}

impl FileSystem {
    /// What a name in a directory that is about to change refers to.
    fn enter(
        &self,
        objections: &mut Objections,
        caller: &Caller,
        (dir, name): Place,
    ) -> Option<(Ino, &Node)> {
        let dir = self.open(objections, dir)?;
        objections.raise(!dir.is_dir(), Errno::NotDirectory);
        objections.raise(dir.links == 0, Errno::NotFound);
        objections.require(name.check());
        objections.require(caller.may(WRITE | EXECUTE, &dir.core));
        let ino = *dir.entries.get(name)?;
        Some((ino, self.get(ino)?))
    }

    /// The same, for a name that is about to go or be replaced.
    fn victim(&self, objections: &mut Objections, caller: &Caller, place: Place) -> Option<(Ino, &Node)> {
        let (ino, node) = self.enter(objections, caller, place)?;
        let dir = &self.get(place.0)?.core;
        let protected = dir.mode & STICKY != 0 && !caller.owns(dir) && !caller.owns(&node.core);
        objections.raise(protected, Errno::NotPermitted);
        Some((ino, node))
    }

    pub(super) fn object_to_new_name(
        &self,
        objections: &mut Objections,
        caller: &Caller,
        dir: Ino,
        name: &Name,
    ) {
        let taken = self.enter(objections, caller, (dir, name)).is_some();
        objections.raise(taken, Errno::Exists);
    }

    pub(super) fn object_to_link(
        &self,
        objections: &mut Objections,
        caller: &Caller,
        file: Ino,
        dir: Ino,
        name: &Name,
    ) {
        self.object_to_new_name(objections, caller, dir, name);
        if let Some(file) = self.open(objections, file) {
            objections.raise(file.is_dir(), Errno::NotPermitted);
            objections.raise(file.links == 0 && !file.core.is_unnamed(), Errno::NotFound);
        }
    }

    pub(super) fn object_to_removal(
        &self,
        objections: &mut Objections,
        caller: &Caller,
        dir: Ino,
        name: &Name,
        rmdir: bool,
    ) {
        match self.victim(objections, caller, (dir, name)) {
            Some((_, node)) => object_to_replacing(objections, node, rmdir),
            None => objections.raise(true, Errno::NotFound),
        }
    }

    pub(super) fn object_to_surprise(
        &self,
        objections: &mut Objections,
        (dir, name): Place,
        expected: Expected,
    ) {
        let ino = self.get(dir).and_then(|dir| dir.entries.get(name));
        let found = ino.and_then(|&ino| Some((ino, &self.get(ino)?.core)));
        let is_met = match expected {
            Expected::InPlace(place) => place.open(Level::NEWEST).is_some_and(|place| {
                found.is_some_and(|(ino, core)| {
                    ino == place.ino && place.version.is_none_or(|it| it == core.version)
                }) && digest_of_path(&self.path_of(dir)) == place.dir_path
            }),
            _ => expected.is_met_by(found),
        };
        objections.raise(!is_met, Errno::Again);
    }

    fn path_of(&self, dir: Ino) -> Vec<u8> {
        let way = Vec::from_iter(self.path_up(dir));
        let name_of =
            |pair: &[Ino]| Some(self.get(pair[1])?.entries.iter().find(|(_, ino)| **ino == pair[0])?.0);
        way.windows(2).rev().filter_map(name_of).flat_map(|name| [b"/", &name[..]].concat()).collect()
    }

    pub(super) fn object_to_rename(
        &self,
        objections: &mut Objections,
        caller: &Caller,
        from: Place,
        to: Place,
        mode: RenameMode,
    ) {
        let (source, target) = (self.victim(objections, caller, from), self.victim(objections, caller, to));
        let Some((moved, source)) = source else { return objections.raise(true, Errno::NotFound) };
        let same = target.is_some_and(|(ino, _)| ino == moved);
        if same {
            // Nothing happens, so POSIX leaves it open whether permissions count.
            let (waived, kept) = objections
                .certain
                .iter()
                .partition(|errno| matches!(errno, Errno::Denied | Errno::NotPermitted));
            objections.certain = kept;
            objections.possible.extend::<Vec<_>>(waived);
        } else {
            self.object_to_move(objections, caller, moved, from.0, to.0);
        }
        for (named, parent, other) in [(Some((moved, source)), from.0, to.0), (target, to.0, from.0)] {
            if let Some((dir, _)) = named.filter(|(_, node)| node.is_dir()) {
                objections.allow(self.is_too_far_below(other, [dir, parent]), Errno::Loop);
            }
        }
        match (mode, target) {
            (RenameMode::NoReplace, Some(_)) => objections.raise(true, Errno::Exists),
            (RenameMode::Exchange, None) => objections.raise(true, Errno::NotFound),
            (RenameMode::Exchange, Some((ino, _))) if !same => {
                self.object_to_move(objections, caller, ino, to.0, from.0)
            }
            (RenameMode::Replace, Some((_, target))) if !same => {
                object_to_replacing(objections, target, source.is_dir())
            }
            _ => {}
        }
    }

    fn object_to_move(&self, objections: &mut Objections, caller: &Caller, moved: Ino, from: Ino, to: Ino) {
        let Some(node) = self.get(moved).filter(|node| node.is_dir() && from != to) else { return };
        // Its `..` changes.
        objections.require(caller.may(WRITE, &node.core));
        objections.raise(self.path_up(to).any(|ino| ino == moved), Errno::Invalid);
    }

    /// From a directory to the root.
    fn path_up(&self, dir: Ino) -> impl Iterator<Item = Ino> {
        std::iter::successors(Some(dir), |&ino| {
            self.get(ino).filter(|node| node.links > 0 && ino != Ino::ROOT).map(|node| node.parent)
        })
    }

    /// Whether a rank may give up the walk from `dir` before it meets the root or one of `ends`.
    fn is_too_far_below(&self, dir: Ino, ends: [Ino; 2]) -> bool {
        let mut walk = self.path_up(dir).take(self.longest_walk);
        !walk.any(|ino| ino == Ino::ROOT || ends.contains(&ino))
            && self.path_up(dir).last() == Some(Ino::ROOT)
    }

    /// None if the number has been used before.
    pub(super) fn make(
        &mut self,
        caller: &Caller,
        dir: Ino,
        name: &Name,
        new: &NewNode,
        ino: Ino,
    ) -> Option<Ino> {
        let mut core =
            Core { rdev: new.rdev, size: new.target.len() as u64, ..fresh_core(new.kind, new.mode, caller) };
        if new.kind != Kind::Symlink {
            core.inherit(&self.get(dir)?.core, caller.umask);
        }
        self.insert(ino, Node::new(core, Ino::ROOT, new.target.clone())).then(|| {
            if name.is_empty() { self.edit(ino, |file| file.links = 0) } else { self.attach(dir, name, ino) }
        })?;
        Some(ino)
    }

    pub(super) fn attach(&mut self, dir: Ino, name: &Name, ino: Ino) {
        let is_dir = self.get(ino).is_some_and(Node::is_dir);
        if is_dir {
            self.edit(ino, |child| child.parent = dir);
        }
        self.edit(dir, |dir| {
            dir.entries.insert(name.clone(), ino);
            dir.links += u32::from(is_dir);
            dir.mtime = None;
        });
    }

    fn detach(&mut self, (dir, name): Place) -> Option<Ino> {
        let ino = *self.get(dir)?.entries.get(name)?;
        let is_dir = self.get(ino)?.is_dir();
        self.edit(dir, |dir| {
            dir.entries.remove(name);
            dir.links -= u32::from(is_dir);
            dir.mtime = None;
        });
        Some(ino)
    }

    pub(super) fn remove(&mut self, dir: Ino, name: &Name) {
        if let Some(ino) = self.detach((dir, name)) {
            self.edit(ino, |node| node.links = if node.is_dir() { 0 } else { node.links - 1 });
        }
    }

    pub(super) fn rename(&mut self, user: u32, from: Place, to: Place, mode: RenameMode) {
        let named = |(dir, name): Place| self.get(dir).and_then(|dir| dir.entries.get(name)).copied();
        if named(from) == named(to) {
            return;
        }
        let moved = self.detach(from).expect("objections came first");
        if mode == RenameMode::Exchange {
            let other = self.detach(to).expect("objections came first");
            self.attach(from.0, from.1, other);
            self.mark_if_planted(user, from);
        }
        self.remove(to.0, to.1);
        self.attach(to.0, to.1, moved);
        self.mark_if_planted(user, to);
    }

    pub(super) fn mark_if_planted(&mut self, user: u32, (dir, name): Place) {
        let dir = self.get(dir).expect("it has just gained the name");
        let (ino, dir) = (dir.entries[name], dir.core.clone());
        self.edit(ino, |node| {
            if node.core.is_planted_by(user, &dir) {
                node.core.rdev = rankfs_proto::attr::PLANTED;
            }
        });
    }
}

fn object_to_replacing(objections: &mut Objections, node: &Node, as_dir: bool) {
    objections.raise(as_dir && !node.is_dir(), Errno::NotDirectory);
    objections.raise(!as_dir && node.is_dir(), Errno::IsDirectory);
    objections.raise(!node.entries.is_empty(), Errno::NotEmpty);
}
