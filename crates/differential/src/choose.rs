//! Draws steps and faults. It looks only at the local tree, so a seed always gives the same calls.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rustix::fs::{
    Access, FallocateFlags, FileType, OFlags, RenameFlags, Timespec, UTIME_NOW, UTIME_OMIT, XattrFlags,
    lgetxattr,
};

use crate::{
    call::{Bits, Call, Noise, Place, Slot, Step, Target},
    cluster::{Fault, MOUNTS, RANKS},
    compare::LONG_AGO,
    pair::{Pair, SLOTS},
    users::{GROUPS, ROOT, USERS, User},
};

/// So few that calls keep meeting each other's files.
const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];
const MAX_DEPTH: usize = 4;
const CAPABILITY: &str = "security.capability";
const ACCESS_LIST: &str = "system.posix_acl_access";
const DEFAULT_LIST: &str = "system.posix_acl_default";
const XATTRS: [&str; 7] =
    ["user.a", "user.b", "trusted.a", "security.a", CAPABILITY, ACCESS_LIST, DEFAULT_LIST];
const XATTR_ROOM: usize = 128;
/// `cap_net_raw=p`, as `setcap` stores it.
const A_CAPABILITY: [u8; 20] = [0, 0, 0, 2, 0, 32, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
const STEPS_PER_MOVE: u64 = 150;
const STEPS_PER_TAKEOVER: u64 = 1000;

pub struct Chooser {
    random: SmallRng,
    local: PathBuf,
    /// The mount of the step that is being drawn.
    mount: usize,
    /// The last path from the top. To use it again, often from another mount, is what finds stale caches.
    last_path: String,
}

/// What a path should end in. It is only a leaning, since errors need testing too.
#[derive(Clone, Copy, PartialEq)]
enum Wanted {
    Anything,
    File,
    Directory,
    Symlink,
    FreeName,
}

impl Chooser {
    pub fn new(seed: u64, local: PathBuf) -> Chooser {
        Chooser { random: SmallRng::seed_from_u64(seed), local, mount: 0, last_path: NAMES[0].into() }
    }

    pub fn fault(&mut self, step: u64) -> Option<Fault> {
        let rank = self.random.random_range(0..RANKS);
        if step % STEPS_PER_TAKEOVER == STEPS_PER_TAKEOVER / 2 {
            return Some(Fault::KillHolder { rank });
        }
        step.is_multiple_of(STEPS_PER_MOVE)
            .then(|| Fault::Move { directory: self.path_in(&self.local.clone(), Wanted::Directory), rank })
    }

    pub fn step(&mut self, pair: &Pair) -> Step {
        if self.percent(40) {
            self.mount = self.random.random_range(0..MOUNTS);
        }
        let call = match self.random.random_range(0..100) {
            0..30 => self.call_on_names(pair),
            30..60 => self.call_on_attributes(pair),
            _ => self.call_on_descriptor(pair),
        };
        Step { user: self.user(pair, &call), mount: self.mount, call }
    }

    /// Steps that look at everything in the tree.
    pub fn audit(&mut self) -> Vec<Step> {
        let (mut calls, mut paths) = (Vec::new(), vec![".".to_owned()]);
        while let Some(path) = paths.pop() {
            let (local, place) = (self.local.join(&path), Place { from: None, path: path.clone() });
            let target = Target::NoFollow(place.clone());
            calls.extend([Call::Stat(target.clone()), Call::ListXattrs(target.clone())]);
            let present =
                XATTRS.iter().filter(|name| lgetxattr(&local, **name, &mut [0; XATTR_ROOM]).is_ok());
            calls.extend(present.map(|name| Call::GetXattr(target.clone(), name, XATTR_ROOM)));
            let kind = local.symlink_metadata().expect("the local tree is at rest").file_type();
            if kind.is_dir() {
                calls.push(Call::List(target));
                paths.extend(children(&local).iter().map(|(name, _)| format!("{path}/{name}")));
            } else if kind.is_file() {
                calls.push(Call::ReadSparse(place));
            } else if kind.is_symlink() {
                calls.push(Call::Readlink(place));
            }
        }
        calls.into_iter().map(|call| Step { user: ROOT, mount: self.mount, call }).collect()
    }

    fn call_on_names(&mut self, pair: &Pair) -> Call {
        use Wanted::*;
        match self.random.random_range(0..100) {
            0..9 => Call::Mkdir(self.place(pair, FreeName), self.mode()),
            9..14 => {
                let kind = self.one_of(&[FileType::RegularFile, FileType::Fifo, FileType::Socket]);
                Call::Mknod(self.place(pair, FreeName), kind, self.mode())
            }
            14..18 => {
                let names: Vec<_> =
                    (0..self.random.random_range(1..3)).map(|_| self.one_of(&NAMES)).collect();
                Call::Symlink(self.place(pair, FreeName), names.join("/"))
            }
            18..28 => Call::Link(self.place(pair, File), self.place(pair, FreeName)),
            28..50 => {
                let (plain, wanted) = (RenameFlags::empty(), self.one_of(&[Anything, FreeName]));
                let flags = self.one_of(&[plain, plain, RenameFlags::NOREPLACE, RenameFlags::EXCHANGE]);
                Call::Rename(self.place(pair, Anything), self.place(pair, wanted), flags)
            }
            50..58 => Call::Unlink(self.place(pair, File)),
            58..66 => Call::Unlink(self.place(pair, Anything)),
            66..78 => Call::Rmdir(self.place(pair, Directory)),
            78..80 => Call::Readlink(self.place(pair, Symlink)),
            80..85 => {
                let wanted = Access::from_bits_retain(self.random.random_range(0..8));
                Call::Access(self.place(pair, Anything), wanted)
            }
            85..92 => Call::List(Target::Follow(self.place(pair, Directory))),
            92..96 => Call::ReadAll(self.place(pair, File)),
            _ => Call::ReadSparse(self.place(pair, File)),
        }
    }

    fn call_on_attributes(&mut self, pair: &Pair) -> Call {
        let choice = self.random.random_range(0..100);
        // Linux has only the one form of `chmod`, and one form of the calls on extended attributes is enough.
        let follows = choice < 20 || (choice < 70 && self.percent(50));
        let slot = self.random.random_range(0..SLOTS);
        let target = match pair.open(slot).filter(|_| self.percent(30)) {
            Some(open) => {
                self.mount = open.mount;
                Target::Open(slot)
            }
            None if follows => Target::Follow(self.place(pair, Wanted::Anything)),
            None => Target::NoFollow(self.place(pair, Wanted::Anything)),
        };
        let name = self.one_of(&XATTRS);
        match choice {
            0..20 => Call::Chmod(target, self.mode()),
            20..30 => {
                let (uid, gid) = (self.one_of(&USERS).uid, self.one_of(&GROUPS));
                let (uid, gid) = self.one_of(&[(Some(uid), None), (None, Some(gid)), (Some(uid), Some(gid))]);
                Call::Chown(target, uid, gid)
            }
            30..40 => Call::SetTimes(target, self.time(), self.time()),
            40..62 => Call::Stat(target),
            62..70 => {
                let name = self.one_of(&[ACCESS_LIST, DEFAULT_LIST]);
                Call::SetXattr(target, name, self.access_list(), XattrFlags::empty())
            }
            70..82 => {
                let noise = vec![self.random.random(); self.random.random_range(0..12)];
                let value = match name {
                    CAPABILITY => A_CAPABILITY.to_vec(),
                    _ if is_a_list(name) && self.percent(90) => self.access_list(),
                    _ => noise,
                };
                let any = XattrFlags::empty();
                Call::SetXattr(
                    target,
                    name,
                    value,
                    self.one_of(&[any, any, XattrFlags::CREATE, XattrFlags::REPLACE]),
                )
            }
            82..90 => Call::GetXattr(target, name, self.one_of(&[0, 4, XATTR_ROOM, XATTR_ROOM])),
            90..94 => Call::RemoveXattr(target, name),
            _ => Call::ListXattrs(target),
        }
    }

    fn call_on_descriptor(&mut self, pair: &Pair) -> Call {
        let slot = self.random.random_range(0..SLOTS);
        let Some(open) = pair.open(slot) else { return self.open(pair, slot) };
        self.mount = open.mount;
        let (offset, length) = (self.size(), self.size());
        match self.random.random_range(0..100) {
            0..12 => Call::Close(slot),
            12..16 => Call::Fsync(slot),
            16..24 => Call::Stat(Target::Open(slot)),
            _ if open.is_directory => Call::List(Target::Open(slot)),
            24..46 => Call::Read { slot, offset, length: length as usize },
            46..76 => Call::Write {
                slot,
                offset,
                bytes: Noise { seed: self.random.random(), length: length as usize },
            },
            76..84 => Call::Truncate(slot, offset),
            84..92 => {
                let (keep, zero) = (FallocateFlags::KEEP_SIZE, FallocateFlags::ZERO_RANGE);
                let flags =
                    [FallocateFlags::empty(), keep, keep | FallocateFlags::PUNCH_HOLE, zero, zero | keep];
                Call::Allocate { slot, flags: self.one_of(&flags), offset, length }
            }
            92..95 => Call::SeekToEnd(slot),
            _ => {
                let from = self.slot_here(pair, false).unwrap_or(slot);
                Call::Copy { from, to: slot, offsets: (self.size(), offset), length: length as usize }
            }
        }
    }

    fn open(&mut self, pair: &Pair, slot: Slot) -> Call {
        if self.percent(15) {
            return Call::Open(slot, self.place(pair, Wanted::Directory), OFlags::DIRECTORY, Bits(0));
        }
        let mut flags =
            self.one_of(&[OFlags::RDONLY, OFlags::WRONLY, OFlags::RDWR, OFlags::RDWR, OFlags::RDWR]);
        let chances = [
            (OFlags::CREATE, 50),
            (OFlags::EXCL, 10),
            (OFlags::TRUNC, 20),
            (OFlags::APPEND, 25),
            (OFlags::NOFOLLOW, 10),
        ];
        for (flag, chance) in chances {
            flags.set(flag, self.percent(chance));
        }
        let wanted =
            if flags.contains(OFlags::CREATE) && self.percent(50) { Wanted::FreeName } else { Wanted::File };
        // A file that is open already, so that mounts share it.
        let shared = pair.open(self.random.random_range(0..SLOTS)).filter(|_| self.percent(40));
        let place = match shared.filter(|open| open.place.from.is_none()) {
            Some(open) => open.place.clone(),
            None => self.place(pair, wanted),
        };
        Call::Open(slot, place, flags, self.mode())
    }

    /// Often the owner, or few changes would be allowed.
    fn user(&mut self, pair: &Pair, call: &Call) -> User {
        let owner = pair.local().stat(&call.targets()[0]).ok().filter(|_| self.percent(30));
        let is_owner = |user: &User| owner.is_none_or(|owner| owner.st_uid == user.uid);
        let users: Vec<_> = USERS.into_iter().filter(is_owner).collect();
        if self.percent(15) { ROOT } else { self.one_of(&users) }
    }

    fn place(&mut self, pair: &Pair, wanted: Wanted) -> Place {
        if self.percent(if wanted == Wanted::Anything { 30 } else { 10 }) {
            return Place { from: None, path: self.last_path.clone() };
        }
        let from = self.slot_here(pair, true).filter(|_| self.percent(30));
        let base = pair.local().path(&Place { from, path: String::new() });
        let mut path = self.path_in(base.as_ref(), wanted);
        if from.is_none() {
            self.last_path = path.clone();
        }
        match self.random.random_range(0..200) {
            0..3 => path += "/",
            3..6 => path += "/a",
            6 => path += &"long".repeat(64),
            7..40 => {
                let is_below_the_top = from
                    .and_then(|slot| pair.local().known_path(slot))
                    .is_some_and(|path| path != Path::new(""));
                path = self.with_dots(path, is_below_the_top);
            }
            _ => {}
        }
        Place { from, path }
    }

    /// No path may leave the top, or end at it: few calls would succeed once that had been closed.
    fn with_dots(&mut self, path: String, starts_below_the_top: bool) -> String {
        let name = self.one_of(&NAMES);
        match self.random.random_range(0..6) {
            0..3 if starts_below_the_top => format!("../{name}"),
            0 | 3 => format!("{path}/../{name}"),
            1 => format!("{name}/../{path}"),
            4 if path.contains('/') => format!("{path}/.."),
            5 => format!("{path}/."),
            _ => path.replace('/', "/./"),
        }
    }

    fn path_in(&mut self, base: &Path, wanted: Wanted) -> String {
        let mut path = PathBuf::new();
        for depth in 1.. {
            let children = children(&base.join(&path));
            let names = |is_wanted: fn(&fs::Metadata) -> bool| -> Vec<&str> {
                children.iter().filter(|(_, about)| is_wanted(about)).map(|(name, _)| name.as_str()).collect()
            };
            let (directories, taken) = (names(|about| about.is_dir()), names(|_| true));
            let fitting = match wanted {
                Wanted::Anything => taken,
                Wanted::File => names(|about| about.is_file()),
                Wanted::Symlink => names(|about| about.is_symlink()),
                Wanted::Directory => directories.clone(),
                Wanted::FreeName => NAMES.into_iter().filter(|name| !taken.contains(name)).collect(),
            };
            let goes_deeper = depth < MAX_DEPTH && (fitting.is_empty() || self.percent(55));
            if goes_deeper && !directories.is_empty() {
                path.push(self.one_of(&directories));
            } else {
                let is_astray = fitting.is_empty() || self.percent(8);
                path.push(self.one_of(if is_astray { &NAMES } else { &fitting }));
                break;
            }
        }
        path.to_string_lossy().into_owned()
    }

    /// A file or directory that is open on this step's mount.
    fn slot_here(&mut self, pair: &Pair, is_directory: bool) -> Option<Slot> {
        let fits = |slot: &Slot| {
            pair.open(*slot).is_some_and(|open| (open.mount, open.is_directory) == (self.mount, is_directory))
        };
        let slots: Vec<_> = (0..SLOTS).filter(fits).collect();
        slots.choose(&mut self.random).copied()
    }

    fn mode(&mut self) -> Bits {
        let usual = self.one_of(&[0o777, 0o777, 0o777, 0o775, 0o770, 0o755, 0o767, 0o707]);
        let rights = if self.percent(15) { self.random.random_range(0..0o1000) } else { usual };
        let special = if self.percent(35) { self.random.random_range(0..8) } else { 0 };
        Bits(special << 9 | rights)
    }

    /// As Linux encodes one. A few lack the mask that they need.
    fn access_list(&mut self) -> Vec<u8> {
        const VERSION: u32 = 2;
        const NO_ID: u32 = u32::MAX;
        let [owner, user, owning_group, group, mask, others]: [u16; 6] = [1, 2, 4, 8, 16, 32];
        let mut entries = vec![(owner, NO_ID)];
        entries.extend([0, 1001, 1002, 1003].map(|uid| (user, uid)).into_iter().filter(|_| self.percent(30)));
        entries.push((owning_group, NO_ID));
        entries.extend(GROUPS.map(|gid| (group, gid)).into_iter().filter(|_| self.percent(25)));
        if self.percent(if entries.len() > 2 { 97 } else { 40 }) {
            entries.push((mask, NO_ID));
        }
        entries.push((others, NO_ID));
        let mut value = VERSION.to_le_bytes().to_vec();
        for (tag, id) in entries {
            let rights: u16 = if self.percent(55) { 7 } else { self.random.random_range(0..8) };
            value.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
        }
        value
    }

    fn time(&mut self) -> Timespec {
        let tv_nsec = self.random.random_range(0..1_000_000_000);
        let tv_nsec = self.one_of(&[UTIME_NOW, UTIME_OMIT, tv_nsec, tv_nsec]);
        Timespec { tv_sec: self.random.random_range(-1000..LONG_AGO), tv_nsec }
    }

    /// Mostly within a few pages, and now and then beyond what the kernel sends at once.
    fn size(&mut self) -> u64 {
        let limit =
            if self.percent(1) { 1_500_000 } else { self.one_of(&[1, 100, 100, 5000, 20_000, 100_000]) };
        let size = self.random.random_range(0..=limit);
        if self.percent(15) { size / 4096 * 4096 } else { size }
    }

    fn percent(&mut self, chance: u32) -> bool {
        self.random.random_ratio(chance, 100)
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there is always a choice")
    }
}

pub fn is_a_list(xattr: &str) -> bool {
    [ACCESS_LIST, DEFAULT_LIST].contains(&xattr)
}

fn children(directory: &Path) -> Vec<(String, fs::Metadata)> {
    NAMES
        .iter()
        .filter_map(|name| Some((name.to_string(), directory.join(name).symlink_metadata().ok()?)))
        .collect()
}
