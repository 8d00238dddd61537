//! Invents one call of a given kind.

use bytes::Bytes;
use rankfs_client::machine::Read;
use rankfs_proto::{
    Handle, Kind as NodeKind, Name, RankId, Timestamp,
    acl::{Acl, Which, Who},
    block::{Block, BlockName},
    content::{CHUNK_BYTES, Data, Extent},
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, RenameMode, SetAttr, SetTime, Write, XattrMode},
};

use super::known::Choices;
use crate::{
    cluster::{make, make_with_mode},
    reference::EXPLICIT_TIMES,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Create,
    Mkdir,
    Unlink,
    Rmdir,
    Rename,
    MoveDirectory,
    /// The one way in which another rank's transaction takes a directory from a parent on this one.
    SwapDirectories,
    Link,
    ChmodDirectory,
    SetAttr,
    SetXattr,
    SetAcl,
    Write,
    WriteBlock,
    Lock,
    Pin,
    Spread,
    Lookup,
    GetAttr,
    List,
    OtherRead,
    Open,
    Sync,
}

impl Kind {
    pub const WEIGHTS: &[(Kind, u32)] = &[
        (Kind::Create, 10),
        (Kind::Mkdir, 8),
        (Kind::Unlink, 8),
        (Kind::Rmdir, 4),
        (Kind::Rename, 10),
        (Kind::MoveDirectory, 5),
        (Kind::Link, 8),
        (Kind::ChmodDirectory, 3),
        (Kind::SetAttr, 5),
        (Kind::SetXattr, 4),
        (Kind::Write, 4),
        (Kind::WriteBlock, 4),
        (Kind::Lock, 4),
        (Kind::Pin, 2),
        (Kind::Spread, 1),
        (Kind::Lookup, 20),
        (Kind::GetAttr, 10),
        (Kind::List, 8),
        (Kind::OtherRead, 10),
        (Kind::Open, 4),
        (Kind::Sync, 1),
    ];

    /// Besides those.
    pub const UNDER_INTENTS: &[(Kind, u32)] = &[
        (Kind::Link, 20),
        (Kind::Rename, 20),
        (Kind::MoveDirectory, 10),
        (Kind::SwapDirectories, 20),
        (Kind::Mkdir, 10),
        (Kind::Rmdir, 10),
        (Kind::ChmodDirectory, 10),
        (Kind::SetAttr, 10),
    ];
}

impl Choices<'_> {
    pub fn change(&mut self, kind: Kind, ranks: &[RankId]) -> Change {
        match kind {
            Kind::Mkdir => make(self.dir(), &*self.name(), NodeKind::Directory),
            Kind::Unlink => {
                let (dir, name) = self.taken_name(false);
                Change::unlink(dir, name)
            }
            Kind::Rmdir => {
                let (dir, name) = self.taken_name(true);
                Change::rmdir(dir, name)
            }
            Kind::Rename | Kind::MoveDirectory => self.rename(kind == Kind::MoveDirectory),
            Kind::SwapDirectories => {
                let [(from_dir, from_name), (to_dir, to_name)] = [true; 2].map(|it| self.taken_name(it));
                Change::rename((from_dir, from_name), (to_dir, to_name), RenameMode::Exchange)
            }
            Kind::Link => Change::Link { file: self.file(), dir: self.dir(), name: self.name() },
            Kind::ChmodDirectory => {
                let mode = Some(self.dice.one_of(&[0o777, 0o777, 0o1777, 0o775, 0o733, 0o700]));
                Change::SetAttr { node: self.dir(), set: SetAttr { mode, ..SetAttr::default() } }
            }
            Kind::SetAttr => Change::SetAttr { node: self.file(), set: self.attributes() },
            Kind::SetXattr => {
                let value = self.dice.chance(0.7).then(|| self.bytes());
                let mode = self.dice.one_of(&[
                    XattrMode::Any,
                    XattrMode::Any,
                    XattrMode::Create,
                    XattrMode::Replace,
                ]);
                Change::SetXattr { node: self.node(), name: self.xattr(), value, mode }
            }
            Kind::SetAcl => {
                let which = self.dice.one_of(&Which::BOTH);
                let node = if which == Which::Default { self.dir() } else { self.node() };
                let value = self.dice.chance(0.8).then(|| self.acl().encode());
                Change::SetXattr { node, name: Name::new(which.name()), value, mode: XattrMode::Any }
            }
            Kind::Write => self.write(None),
            Kind::Lock => Change::Lock { file: self.file(), lock: self.lock(true) },
            Kind::Pin => {
                Change::Move { dir: self.dir(), to: self.dice.one_of(ranks), pinned: self.dice.chance(0.7) }
            }
            Kind::Spread => Change::Spread { dir: self.dir(), on: self.dice.chance(0.8) },
            _ => {
                let kind =
                    self.dice.weighted(&[(NodeKind::File, 10), (NodeKind::Symlink, 2), (NodeKind::Fifo, 1)]);
                make_with_mode(self.dir(), &*self.name(), kind.unwrap_or(NodeKind::File), 0o777)
            }
        }
    }

    pub fn read(&mut self, kind: Kind) -> Read {
        match (kind, self.dice.below(7)) {
            (Kind::Lookup, choice) => {
                let directory = self.dice.chance(0.4);
                let (dir, name) = if self.dice.chance(0.6) {
                    self.taken_name(directory)
                } else {
                    (self.dir(), self.name())
                };
                if choice < 3 { Read::Step { dir, name } } else { Read::Lookup { dir, name } }
            }
            (Kind::GetAttr, 0..2) => Read::Core { node: self.node() },
            (Kind::GetAttr, _) => Read::GetAttr { node: self.node() },
            (Kind::List, choice) => {
                let after = if choice == 0 { self.name() } else { Name::default() };
                Read::List {
                    dir: self.dir(),
                    after,
                    limit: self.dice.one_of(&[2, 100, 100]),
                    attrs: self.dice.chance(0.5),
                }
            }
            (_, 0) => Read::Parent { dir: self.dir() },
            (_, 1) => Read::ReadLink { node: self.file() },
            (_, 2) => Read::GetXattr { node: self.node(), name: self.xattr() },
            (_, 3) => Read::ListXattrs { node: self.node() },
            (_, 4) => Read::TestLock { file: self.file(), lock: self.lock(false) },
            _ => Read::Extents { file: self.file(), first_chunk: self.dice.one_of(&[0, 0, 1]) },
        }
    }

    fn rename(&mut self, directory: bool) -> Change {
        let (from_dir, from_name) = self.taken_name(directory);
        let (to_dir, to_name) = match self.dice.below(4) {
            0 => self.taken_name(directory),
            1 => (from_dir, self.name()),
            _ => (self.dir(), self.name()),
        };
        let modes = [
            RenameMode::Replace,
            RenameMode::Replace,
            RenameMode::Replace,
            RenameMode::NoReplace,
            RenameMode::Exchange,
        ];
        Change::rename((from_dir, from_name), (to_dir, to_name), self.dice.one_of(&modes))
    }

    fn attributes(&mut self) -> SetAttr {
        let mut set = SetAttr::default();
        match self.dice.below(4) {
            0 => set.mode = Some(0o600 | self.dice.below(0o100) as u16),
            1 => set.uid = Some(self.dice.below(3) as u32),
            2 => set.mtime = Some(self.explicit_time()),
            _ => (set.size, set.opened) = (Some(self.offset()), self.dice.chance(0.5)),
        }
        set
    }

    pub fn write(&mut self, block: Option<BlockName>) -> Change {
        let length = self.dice.within(1..=6) as u32;
        let data = match block {
            Some(name) => Data::Block { block: Block::unreadable(name, length), skip: 0, length },
            None if self.dice.chance(0.2) => Data::Hole { length },
            None => Data::Inline(self.bytes()),
        };
        let times = [None, Some(SetTime::Now), Some(self.explicit_time())];
        let write = Write {
            extents: vec![Extent { offset: self.offset(), data }],
            min_size: self.dice.one_of(&[0, 0, 20]),
            mtime: self.dice.one_of(&times),
            if_version: self.dice.chance(0.1).then(|| self.dice.within(0..=2)),
            ..Write::default()
        };
        Change::Write { file: self.file(), write }
    }

    fn lock(&mut self, may_unlock: bool) -> FileLock {
        let modes = [LockMode::Shared, LockMode::Exclusive, LockMode::Unlock];
        let mode = modes[self.dice.below(2 + usize::from(may_unlock))];
        let (family, (first, last)) = match self.dice.below(3) {
            0 => (LockFamily::Flock, (0, u64::MAX)),
            _ => {
                (LockFamily::Fcntl, self.dice.one_of(&[(0, 0), (1, 1), (0, 2), (2, u64::MAX), (0, u64::MAX)]))
            }
        };
        FileLock { family, mode, owner: self.dice.within(0..=1), pid: 1, first, last }
    }

    fn offset(&mut self) -> u64 {
        self.dice.one_of(&[0, 0, 0, 1, 7]) * CHUNK_BYTES + self.dice.within(0..=8)
    }

    fn explicit_time(&mut self) -> SetTime {
        let seconds = self.dice.within(EXPLICIT_TIMES.start as u64..=EXPLICIT_TIMES.end as u64 - 1) as i64;
        SetTime::To(Timestamp { seconds, nanos: 0 })
    }

    fn bytes(&mut self) -> Bytes {
        Bytes::copy_from_slice(&self.dice.any().to_le_bytes()[..4])
    }

    /// It names one of the workers' users, and the group of the other.
    fn acl(&mut self) -> Acl {
        let named = [Who::Owner, Who::User(1), Who::OwningGroup, Who::Group(2), Who::Mask, Who::Others];
        Acl::new(named.map(|who| (who, self.dice.one_of(&[7, 7, 7, 5, 0]))).into()).expect("it is in order")
    }

    fn xattr(&mut self) -> Name {
        Name::new(self.dice.one_of(&["user.a", "user.b"]))
    }

    fn node(&mut self) -> Handle {
        if self.dice.chance(0.4) { self.dir() } else { self.file() }
    }
}
