//! Makes up requests. Most are near enough to sense to get deep into the rank.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rankfs_proto::{
    Caller, Entry, Handle, Ino, Kind, Name, RankId, Resource, Timestamp,
    block::{Block, BlockId, BlockName},
    content::{CHUNK_BYTES, Data, Extent, MAX_FILE_BYTES, Room},
    ids::MAX_RANKS,
    lock::{FileLock, LockFamily, LockMode},
    manage::Manage,
    ops::{
        Answer, Change, MAX_LAYOUTS, MAX_RESERVED_BLOCKS, NewNode, Outcome, Query, RenameMode, Seen, SetAttr,
        SetTime, Times, Write, WriteKind, XattrMode,
    },
    seal::{SealId, SealStep, Span, WriterSearch},
    session::{MAX_RESOURCES, ToClient},
    token::{Access, OpenToken},
    validate::{MAX_GROUPS, MAX_PATH_BYTES, MAX_XATTR_VALUE_BYTES},
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Targets, aim,
    mood::{Mood, Verb, one_of},
};

/// How many it remembers of each kind of thing.
const MEMORY: usize = 256;
/// There are no quotas, so it must not fill the store. With this many more names made than removed, it removes.
const MAX_SURPLUS: i64 = 3000;
const MAX_SEALS: usize = 3;
/// It does not hear of every removal.
const SURPLUS_FORGOTTEN_A_SECOND: i64 = 5;

/// What to send.
pub enum Invention {
    Query(Query),
    Change(Change),
    Release(Vec<Resource>),
    Holding,
    Flush,
    /// What no client may send.
    Swelling,
}

pub struct Inventor {
    rng: SmallRng,
    targets: Targets,
    /// The mood's, for the request that is being made up.
    trespass: f64,
    astray: f64,
    large: Option<usize>,
    /// Where the request will go. It prefers inodes that are there.
    rank: RankId,
    dirs: Vec<Handle>,
    files: Vec<Handle>,
    names: Vec<(Handle, Name, Kind)>,
    tokens: Vec<OpenToken>,
    seals: Vec<SealId>,
    surplus: i64,
}

fn remember<T>(rng: &mut SmallRng, known: &mut Vec<T>, item: T) {
    if known.len() < MEMORY { known.push(item) } else { known[rng.random_range(0..MEMORY)] = item }
}

impl Inventor {
    pub fn new(seed: u64, targets: Targets) -> Inventor {
        let (trespass, astray, large, rank, dirs, files, names, tokens, seals, surplus) = Default::default();
        let rng = SmallRng::seed_from_u64(seed);
        Inventor { rng, targets, trespass, astray, large, rank, dirs, files, names, tokens, seals, surplus }
    }

    pub fn forget_surplus(&mut self, time: Duration) {
        self.surplus = 0.max(self.surplus - SURPLUS_FORGOTTEN_A_SECOND * time.as_secs() as i64);
    }

    /// `about` is the directory that the request was about, and the name that it made or looked for.
    pub fn learn(&mut self, message: &ToClient, about: Option<&(Handle, Name)>) {
        match (message, about) {
            (ToClient::Tokens(tokens), _) => {
                tokens.iter().for_each(|&it| remember(&mut self.rng, &mut self.tokens, it))
            }
            (ToClient::Answer { answer: Answer::Page { entries, .. }, .. }, Some((dir, _))) => {
                entries.value.iter().take(MEMORY / 4).for_each(|it| self.found(*dir, &it.name, it.entry));
            }
            (ToClient::Answer { answer: Answer::Directory(Some(whole)), .. }, Some((dir, _))) => {
                whole
                    .entries
                    .iter()
                    .take(MEMORY / 4)
                    .for_each(|(name, entry)| self.found(*dir, name, *entry));
            }
            (ToClient::Reply { outcome: Outcome::Node(attr), .. }, Some((dir, name))) => {
                self.surplus += 1;
                self.found(*dir, name, Entry { handle: attr.handle, kind: attr.core.kind });
            }
            (ToClient::Reply { outcome: Outcome::Sealing { seal, .. }, .. }, _)
                if !self.seals.contains(seal) =>
            {
                self.seals.insert(0, *seal);
                self.seals.truncate(MAX_SEALS);
            }
            (ToClient::Reply { outcome: Outcome::Done, .. }, Some(_)) => self.surplus -= 1,
            _ => {}
        }
    }

    fn found(&mut self, dir: Handle, name: &Name, entry: Entry) {
        if self.targets.homes.iter().all(|home| home.ino != entry.handle.ino) {
            remember(&mut self.rng, &mut self.names, (dir, name.clone(), entry.kind));
            let known = if entry.kind == Kind::Directory { &mut self.dirs } else { &mut self.files };
            remember(&mut self.rng, known, entry.handle);
        }
    }

    /// Sets the odds for the next message, which goes to `rank`.
    pub fn prepare(&mut self, mood: &Mood, rank: RankId) {
        (self.trespass, self.astray, self.rank) = (mood.trespass, mood.astray, rank);
        self.large = self.rng.random_bool(mood.large).then_some(mood.bytes);
    }

    /// `blocks` are those that the session has reserved.
    pub fn invent(&mut self, mood: &Mood, blocks: &mut Vec<BlockName>) -> Invention {
        let verb = match one_of(&mut self.rng, &mood.verbs) {
            Verb::Make | Verb::Link if self.surplus > MAX_SURPLUS => {
                self.one_of(&[Verb::List, Verb::Remove, Verb::Remove, Verb::Remove])
            }
            verb => verb,
        };
        let (dir, node, name, flag) = (self.dir(), self.node(), self.name(), self.rng.random());
        let (query, change) = (Invention::Query, Invention::Change);
        match verb {
            Verb::Lookup => query(Query::Lookup { dir: dir.ino, name, counts: flag }),
            Verb::Shadow => query(Query::Shadow { dir: dir.ino, name }),
            Verb::GetAttr => query(Query::GetAttr { node: node.ino, counts: flag }),
            Verb::Parent if flag => query(Query::Directory {
                dir: dir.ino,
                limit: self.number() as u32,
                or_page: self.number().is_multiple_of(2),
            }),
            Verb::Parent => query(Query::Parent { dir: dir.ino }),
            Verb::List => {
                let after = if self.rng.random() { Name::default() } else { name };
                query(Query::List { dir: dir.ino, after, limit: self.number() as u32, attrs: flag })
            }
            Verb::ReadLink => query(Query::ReadLink { node: node.ino }),
            Verb::GetXattr => query(Query::GetXattr { node: node.ino, name: self.xattr_name() }),
            Verb::ListXattrs => query(Query::ListXattrs { node: node.ino }),
            Verb::Extents if flag => query(Query::Layouts { files: vec![node.ino, dir.ino] }),
            Verb::Extents => query(Query::Extents { file: node.ino, first_chunk: self.number() }),
            Verb::TestLock => query(Query::TestLock { file: node.ino, lock: self.lock() }),
            Verb::Usage => query(Query::Usage),
            Verb::Administer => query(match self.rng.random_range(0..4) {
                0 => Query::Rows { from: self.bytes(usize::MAX) },
                1 => Query::Import(self.bytes(usize::MAX)),
                2 => Query::Manage(Manage::Clients { after: 0 }),
                _ => Query::Manage(Manage::Evict { client: self.number(), up_to_session: u64::MAX }),
            }),
            Verb::Make => change(Change::Make { dir, name, node: self.new_node() }),
            Verb::Remove => change(match self.known_name(dir, name) {
                (dir, name, Kind::Directory) => Change::rmdir(dir, name),
                (dir, name, _) => Change::unlink(dir, name),
            }),
            Verb::Rename => {
                let (from_dir, from_name, _) = self.known_name(dir, name);
                let mode = self.one_of(&[RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange]);
                change(Change::rename((from_dir, from_name), (self.dir(), self.name()), mode))
            }
            Verb::Link => change(Change::Link { file: node, dir, name }),
            Verb::SetAttr => change(Change::SetAttr { node, set: self.attributes() }),
            Verb::SetXattr => {
                let value = flag.then(|| self.bytes(MAX_XATTR_VALUE_BYTES));
                let mode =
                    self.one_of(&[XattrMode::Any, XattrMode::Any, XattrMode::Create, XattrMode::Replace]);
                change(Change::SetXattr { node, name: self.xattr_name(), value, mode })
            }
            Verb::Write => change(Change::Write { file: node, write: self.write(blocks) }),
            Verb::Blocks if flag => change(Change::ReserveBlocks {
                rank: dir.rank,
                count: self.count(MAX_RESERVED_BLOCKS * 8, 8) as u32,
            }),
            Verb::Blocks => {
                let mut ids: Vec<_> = blocks.drain(..blocks.len() / 2).map(|block| block.id).collect();
                ids.push(BlockId(self.number()));
                change(Change::ReleaseBlocks { rank: dir.rank, ids })
            }
            Verb::Lock => change(Change::Lock { file: node, lock: self.lock() }),
            Verb::Place if flag => change(Change::Spread { dir, on: true }),
            Verb::Place => change(Change::Move { dir, to: node.rank, pinned: true }),
            Verb::Release => Invention::Release(self.resources()),
            Verb::Holding => Invention::Holding,
            Verb::Flush => Invention::Flush,
            Verb::Seal => self.seal(dir, node, name),
            Verb::Aim => self.aim(mood.bytes),
        }
    }

    /// Its sessions keep to one file, so that each writes beneath the others' changes.
    fn aim(&mut self, bytes: usize) -> Invention {
        let file =
            self.files.iter().find(|file| file.rank == self.rank).copied().unwrap_or_else(|| self.node());
        match self.rng.random_range(0..8) {
            0 | 1 => Invention::Change(Change::Write { file, write: aim::stripes(bytes) }),
            2..5 => Invention::Change(Change::Write { file, write: aim::holes_beneath_stripes(bytes) }),
            5 => Invention::Release(
                aim::colliding_numbers().map(Resource).take(MAX_RESOURCES.min(bytes / 8)).collect(),
            ),
            6 => Invention::Query(Query::Layouts { files: aim::colliding_inodes(bytes, MAX_LAYOUTS) }),
            _ => Invention::Swelling,
        }
    }

    /// It keeps to a few attempts, so that some are published, and leaves its homes open for the other verbs.
    fn seal(&mut self, dir: Handle, node: Handle, name: Name) -> Invention {
        let (serial, at) = (self.number(), self.rng.random_range(0..=MAX_SEALS));
        let seal = self.seals.get(at).copied().unwrap_or(SealId { top: dir, serial, sealer: 0 });
        let is_home = self.targets.homes.iter().any(|home| home.ino == dir.ino);
        let (node, step) = match self.rng.random_range(0..12) {
            0 if !is_home => (dir, SealStep::Begin),
            0 | 1 => (dir, SealStep::Enter(seal)),
            2 => (dir, SealStep::Mark(seal)),
            3 | 4 => (seal.top, SealStep::Mark(seal)),
            5 => (self.one_of(&[dir, seal.top, seal.top]), SealStep::Publish(seal)),
            6 => (node, if self.rng.random() { SealStep::OpenForWriting } else { SealStep::MakePermanent }),
            7 | 8 => {
                let (dir, name, _) = self.known_name(dir, name);
                (dir, SealStep::Remove(name))
            }
            9 => {
                let search =
                    WriterSearch { rank: self.rank, census: self.number(), from: Ino(self.number()) };
                return Invention::Query(Query::Writers {
                    seal,
                    search: Some(search).filter(|_| self.rng.random()),
                });
            }
            _ => {
                let span = if self.rng.random() { Span::Only(name) } else { Span::After(Name::default()) };
                return Invention::Query(Query::Sealed { dir: self.one_of(&[dir, seal.top]).ino, span });
            }
        };
        Invention::Change(Change::Seal { node, step })
    }

    /// `file` is what the request is about. The token is a true one for that, or for another file, or an altered one.
    pub fn caller(&mut self, file: Option<Ino>) -> Caller {
        let own = self.tokens.iter().find(|token| Some(token.file) == file).copied();
        let other = self.tokens.choose(&mut self.rng).copied();
        let altered = other.zip(file).map(|(token, file)| OpenToken { file, access: Access::Write, ..token });
        let groups = if self.rng.random_bool(0.3) { self.count(MAX_GROUPS, 4) } else { 0 };
        Caller {
            uid: self.one_of(&[0, 0, 0, 0, 1000]),
            gid: self.one_of(&[0, 1000]),
            groups: (0..groups as u32).collect(),
            umask: 0,
            token: self.one_of(&[own, own.or(altered), other, None]),
            process_group: None,
            process: None,
            must_confirm: false,
            thread: <_>::default(),
        }
    }

    /// Some that others will want to change, and then a run that would collide in a naive hash table.
    pub fn resources(&mut self) -> Vec<Resource> {
        let (dir, name, step) = (self.dir().ino, self.name(), self.one_of(&[0, 1, 1 << 20, 1 << 45]));
        let real = [
            Resource::core(dir),
            Resource::counts(dir),
            Resource::name(dir, &name),
            Resource::own_names(dir),
        ];
        let (count, first) = (self.count(MAX_RESOURCES, 8), self.number());
        real.into_iter()
            .chain((0..).map(|at: u64| Resource(first.wrapping_add(at.wrapping_mul(step)))))
            .take(count)
            .collect()
    }

    pub fn inodes(&mut self) -> Vec<Ino> {
        let first = self.node().ino.0;
        (0..self.count(usize::MAX, 8) as u64).map(|at| Ino(first.wrapping_add(at))).collect()
    }

    /// Changes a few bytes of the encoding, if it still decodes then. That reaches fields which nothing here sets.
    pub fn garble<T: Serialize + DeserializeOwned>(&mut self, value: T) -> T {
        let mut bytes = postcard::to_stdvec(&value).expect("it encodes");
        for _ in 0..self.rng.random_range(1..4) {
            let (at, byte) = (self.rng.random_range(0..bytes.len()), self.rng.random());
            bytes[at] = self.one_of(&[0, 1, 2, 0x7f, byte]);
        }
        postcard::from_bytes(&bytes).unwrap_or(value)
    }

    pub fn number(&mut self) -> u64 {
        let (small, any) = (self.rng.random_range(0..8), self.rng.random());
        self.one_of(&[
            0,
            small,
            small,
            1024,
            CHUNK_BYTES * small,
            MAX_FILE_BYTES - small,
            u64::MAX - small,
            any,
        ])
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        one_of(&mut self.rng, choices)
    }

    /// How many items of `size` bytes to put in a field that may have `most`.
    fn count(&mut self, most: usize, size: usize) -> usize {
        match self.large {
            Some(bytes) => most.min(bytes / size / self.one_of(&[1, 16, 256])),
            None => self.rng.random_range(0..8),
        }
    }

    fn bytes(&mut self, most: usize) -> Bytes {
        let mut bytes = vec![0; self.count(most, 1)];
        self.rng.fill(&mut bytes[..]);
        bytes.into()
    }

    fn dir(&mut self) -> Handle {
        let at_home = self.dirs.is_empty() || self.rng.random_bool(0.7);
        self.handle(|it| if at_home { &it.targets.homes } else { &it.dirs })
    }

    fn node(&mut self) -> Handle {
        if self.files.is_empty() || self.rng.random_bool(0.2) {
            self.dir()
        } else {
            self.handle(|it| &it.files)
        }
    }

    fn handle(&mut self, inside: impl Fn(&Inventor) -> &Vec<Handle>) -> Handle {
        let (trespass, above) = (self.rng.random_bool(self.trespass), self.rng.random_bool(0.2));
        let draws: [u32; 3] = self.rng.random();
        let known = match (trespass, above) {
            (false, _) => inside(self),
            (true, false) => &self.targets.outside,
            (true, true) => &self.targets.above,
        };
        let draws = draws.map(|draw| known[draw as usize % known.len()]);
        let mut handle = draws.into_iter().find(|handle| handle.rank == self.rank).unwrap_or(draws[0]);
        if trespass && self.rng.random_bool(0.3) {
            // Its neighbours were made by the same client.
            handle.ino.0 += self.rng.random_range(1..200);
        }
        if self.rng.random_bool(self.astray) {
            handle.rank = self.one_of(&[0, 1, 9, MAX_RANKS - 1]);
        }
        handle
    }

    fn name(&mut self) -> Name {
        let number = self.rng.random_range(0..MAX_SURPLUS) >> self.one_of(&[0, 8]);
        match self.rng.random_range(0..10) {
            0 => Name::new(self.one_of(&["", ".", "..", "../b0", "f", "d", "labs", "a", "b0", "ab", "a\0"])),
            1..5 if self.large.is_some() => {
                Name::new(format!("{number:x<0$}", self.one_of(&[255, 255, 256, MAX_PATH_BYTES])))
            }
            _ => Name::new(format!("n{number}")),
        }
    }

    fn known_name(&mut self, dir: Handle, name: Name) -> (Handle, Name, Kind) {
        let known =
            self.names.choose(&mut self.rng).cloned().filter(|_| !self.rng.random_bool(self.trespass));
        known.unwrap_or_else(|| (dir, name, self.one_of(&[Kind::File, Kind::Directory])))
    }

    fn xattr_name(&mut self) -> Name {
        Name::new(self.one_of(&["user.a", "user.b", "trusted.a", "security.a", "system.a", ""]))
    }

    fn new_node(&mut self) -> NewNode {
        let kind = self.one_of(&[
            Kind::File,
            Kind::File,
            Kind::File,
            Kind::Directory,
            Kind::Symlink,
            Kind::CharDevice,
        ]);
        let target = if kind == Kind::Symlink { self.bytes(MAX_PATH_BYTES) } else { Bytes::new() };
        NewNode { kind, mode: self.one_of(&[0o777, 0o7777, 0, u16::MAX]), rdev: self.rng.random(), target }
    }

    fn time(&mut self) -> Option<SetTime> {
        let time = Timestamp {
            seconds: self.one_of(&[0, i64::MIN, i64::MAX]),
            nanos: self.one_of(&[0, 999_999_999, u32::MAX]),
        };
        self.one_of(&[None, None, Some(SetTime::Now), Some(SetTime::To(time))])
    }

    fn attributes(&mut self) -> SetAttr {
        let (mode, size) = (self.rng.random(), self.number());
        SetAttr {
            mode: self.one_of(&[None, None, Some(mode)]),
            uid: self.one_of(&[None, None, Some(0), Some(1000)]),
            size: self.one_of(&[None, Some(0), Some(size)]),
            atime: self.time(),
            mtime: self.time(),
            opened: self.rng.random(),
            ..SetAttr::default()
        }
    }

    fn write(&mut self, blocks: &mut Vec<BlockName>) -> Write {
        let (first, step) = (self.number(), self.one_of(&[0, 9, 9, CHUNK_BYTES]));
        let length = self.one_of(&[1, 8, 4096, u32::MAX]);
        let extents = (0..self.count(20_000, 128) as u64).map(|at| {
            let data = match self.rng.random_range(0..3) {
                0 => Data::Hole { length },
                1 if !blocks.is_empty() => {
                    Data::Block { block: Block::unreadable(blocks.swap_remove(0), length), skip: 0, length }
                }
                _ => Data::Inline(vec![at as u8; if at == 0 { length.min(4096) as usize } else { 8 }].into()),
            };
            Extent { offset: first.wrapping_add(at * step), data }
        });
        let extents: Vec<_> = extents.collect();
        let (version, size) = (self.number(), self.number());
        let (kind, extents) = match self.rng.random_range(0..6) {
            0 => {
                let kinds = [WriteKind::Append, WriteKind::AppendAndLease, WriteKind::AppendIfAlone];
                (kinds[size as usize % kinds.len()].clone(), extents)
            }
            1 => (WriteKind::Erase(version..size), Vec::new()),
            2 => (WriteKind::Compact { read: extents.iter().take(8).cloned().collect() }, extents),
            _ if extents.is_empty() => (WriteKind::Begin, extents),
            3 => (WriteKind::Rewrite { changed: vec![0..first, version..size] }, extents),
            _ => (WriteKind::Place, extents),
        };
        let seen = Seen { version, size, late: self.rng.random() };
        Write {
            kind,
            extents,
            min_size: self.one_of(&[0, 0, first]),
            mtime: self.time(),
            then_times: self.time().map(|time| Times { atime: None, mtime: Some(time) }.into()),
            if_version: self.one_of(&[None, None, None, Some(version)]),
            seen: self.one_of(&[None, Some(seen)]),
            superseded: [(version..size, self.number())].into(),
            is_awaited: false,
            is_bulky: false,
            must_be_exact: first.is_multiple_of(2),
            is_rough: size.is_multiple_of(2),
            room: self.one_of(&[Room::default(), Room::MOST]),
        }
    }

    fn lock(&mut self) -> FileLock {
        let (first, length) = (self.rng.random_range(0..4096), self.one_of(&[0, 0, 100, u64::MAX]));
        FileLock {
            family: self.one_of(&[LockFamily::Flock, LockFamily::Fcntl]),
            mode: self.one_of(&[LockMode::Shared, LockMode::Exclusive, LockMode::Unlock]),
            owner: self.number(),
            pid: 1,
            first,
            last: length.saturating_add(first),
        }
    }
}
