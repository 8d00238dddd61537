//! Plants each kind of damage in a small, sound namespace.

use std::collections::BTreeMap;

use rankfs_database::Value;
use rankfs_proto::{
    Core, Counts, Entry, Handle, Ino, Kind, Name, RankId, Timestamp, TxnId,
    control::RankMap,
    seal::{Seal, SealId},
};
use serde::Serialize;

use super::{Damage, Passes};
use crate::rows::{Directory, Inode, Key, Mark, Place, Shadow, Stage, StoredCounts, decode, encode};

pub const A: Handle = Handle { ino: Ino(10), rank: 0 };
pub const B: Handle = Handle { ino: Ino(11), rank: 1 };
pub const FILE: Handle = Handle { ino: Ino(12), rank: 1 };

pub struct Rows(pub BTreeMap<(RankId, Key), Value>);

impl Rows {
    /// `/a/b/file`, with `b` on rank 1 and a second name `/link`.
    pub fn sound() -> Rows {
        let mut rows = Rows(BTreeMap::new());
        rows.directory(Handle::ROOT, Ino::ROOT, "", 3, 2);
        rows.directory(A, Ino::ROOT, "a", 3, 1);
        rows.directory(B, A.ino, "b", 2, 1);
        rows.put(1, Key::Inode(FILE.ino), &Place::Here(inode(Kind::File, B.ino, None)));
        rows.counts(FILE, 2, 0);
        rows.name(Handle::ROOT, "a", A, Kind::Directory);
        rows.name(A, "b", B, Kind::Directory);
        rows.name(B, "file", FILE, Kind::File);
        rows.name(Handle::ROOT, "link", FILE, Kind::File);
        rows
    }

    fn put(&mut self, rank: RankId, key: Key, row: &impl Serialize) {
        self.0.insert((rank, key), encode(row));
    }

    pub fn directory(&mut self, dir: Handle, parent: Ino, name: &str, links: u32, entries: u64) {
        let directory = Directory { name: Name::new(name), ..Directory::default() };
        self.put(
            dir.rank,
            Key::Inode(dir.ino),
            &Place::Here(inode(Kind::Directory, parent, Some(directory))),
        );
        self.counts(dir, links, entries);
    }

    fn counts(&mut self, node: Handle, links: u32, entries: u64) {
        self.put(
            node.rank,
            Key::Counts(node.ino),
            &StoredCounts::from(Counts { links, entries, ..Counts::default() }),
        );
    }

    pub fn name(&mut self, dir: Handle, name: &str, handle: Handle, kind: Kind) {
        self.put(dir.rank, Key::Entry(dir.ino, Name::new(name)), &Entry { handle, kind });
    }

    pub fn unname(&mut self, dir: Handle, name: &str) {
        self.0.remove(&(dir.rank, Key::Entry(dir.ino, Name::new(name))));
    }

    fn mark(&mut self, node: Handle, seal: Seal, id: SealId, stage: Stage) {
        let Some(Place::Here(mut inode)) = decode(&self.0[&(node.rank, Key::Inode(node.ino))]) else {
            panic!("it is there")
        };
        inode.core.seal = seal;
        self.put(node.rank, Key::Inode(node.ino), &Place::Here(inode));
        self.put(
            node.rank,
            Key::Marks(node.ino),
            &vec![Mark { seal: id, links: 2, ctime: Timestamp::default(), stage }],
        );
    }

    fn pass(&self) -> Vec<Damage> {
        let rows: Vec<_> = self.0.iter().map(|((rank, key), value)| (*rank, key.encode(), value)).collect();
        super::check(rows.iter().map(|(rank, key, value)| (*rank, &key[..], &value[..])), &RankMap::default())
    }

    fn damage(&self) -> String {
        self.pass().iter().map(|damage| format!("{damage}\n")).collect()
    }
}

fn inode(kind: Kind, parent: Ino, directory: Option<Directory>) -> Inode {
    Inode::new(Core::new(kind, 0o755), Handle { ino: parent, rank: 0 }, directory)
}

#[track_caller]
fn finds(expected: &str, plant: impl FnOnce(&mut Rows)) {
    let mut rows = Rows::sound();
    plant(&mut rows);
    assert!(rows.damage().contains(expected), "wanted {expected:?} in:\n{}", rows.damage());
}

#[test]
fn a_sound_namespace_has_no_damage() {
    assert_eq!(Rows::sound().damage(), "");
}

#[test]
fn unreachable_inodes() {
    finds("0xb is a directory, and is unreachable", |rows| rows.unname(A, "b"));
    finds("0xc counts 2 links, and is unreachable", |rows| {
        rows.unname(B, "file");
        rows.unname(Handle::ROOT, "link");
    });
    finds("is the root, and is missing", |rows| _ = rows.0.remove(&(0, Key::Inode(Ino::ROOT))));
}

#[test]
fn a_cycle_whose_counts_are_all_right() {
    let mut rows = Rows::sound();
    rows.unname(Handle::ROOT, "a");
    rows.counts(Handle::ROOT, 2, 1);
    rows.directory(A, B.ino, "a", 3, 1);
    rows.name(B, "a", A, Kind::Directory);
    rows.counts(B, 3, 2);
    let damage = rows.damage();
    assert!(damage.lines().count() == 1 && damage.contains("is its own ancestor"), "{damage}");
}

#[test]
fn wrong_counts() {
    finds("counts 3 links, and has 2 names", |rows| rows.counts(FILE, 3, 0));
    finds("counts 4 links, and has 1 subdirectories", |rows| rows.counts(A, 4, 1));
    finds("counts 7 entries, and has 1", |rows| rows.counts(A, 3, 7));
    finds("is not queued for purging", |rows| rows.counts(FILE, 0, 0));
}

#[test]
fn a_sealed_tree_that_lacks_a_mark() {
    let id = SealId { top: A, serial: 2, sealer: 0 };
    let seal = |rows: &mut Rows| {
        for (node, seal) in [(A, Seal::Top), (B, Seal::Marked), (FILE, Seal::Marked)] {
            rows.mark(node, seal, id, Stage::Complete);
        }
        assert_eq!(rows.damage(), "");
    };
    let lacks = |node: Handle| format!("{} is in a sealed tree, and lacks", node.ino);
    for node in [A, B, FILE] {
        finds(&lacks(node), |rows| {
            seal(rows);
            rows.0.remove(&(node.rank, Key::Marks(node.ino)));
        });
    }
    finds(&lacks(FILE), |rows| {
        seal(rows);
        rows.mark(FILE, Seal::Marked, SealId { serial: 1, ..id }, Stage::Complete);
    });
    finds(&lacks(B), |rows| {
        seal(rows);
        rows.mark(B, Seal::Marked, id, Stage::Marking(Name::default()));
    });
}

#[test]
fn a_seal_that_is_not_published_needs_no_marks() {
    for top in [Seal::Marked, Seal::Removed] {
        let mut rows = Rows::sound();
        rows.mark(A, top, SealId { top: A, serial: 1, sealer: 0 }, Stage::Complete);
        assert_eq!(rows.damage(), "");
    }
}

#[test]
fn a_stub_that_leads_to_itself() {
    finds("leads to itself", |rows| rows.put(0, Key::Inode(Ino(99)), &Place::Moved { to: 0, expires: None }));
}

#[test]
fn wrong_owners() {
    finds("more than one owner", |rows| rows.directory(Handle { rank: 2, ..B }, A.ino, "b", 2, 1));
    finds("has rows or entries on rank 0", |rows| {
        rows.name(Handle { rank: 0, ..B }, "stray", FILE, Kind::File)
    });
    finds("a name that leads to rank 3", |rows| rows.name(B, "file", Handle { rank: 3, ..FILE }, Kind::File));
}

#[test]
fn wrong_names() {
    finds("0x63 has 1 names, and does not exist", |rows| {
        rows.name(A, "x", Handle { ino: Ino(99), rank: 0 }, Kind::File)
    });
    finds("is a directory, and has 2 names", |rows| rows.name(Handle::ROOT, "b", B, Kind::Directory));
    finds("takes itself for \"c\"", |rows| rows.directory(B, A.ino, "c", 2, 1));
    finds("has a name for a Fifo", |rows| rows.name(B, "file", FILE, Kind::Fifo));
}

#[test]
fn a_stub_that_leads_nowhere() {
    finds("its stub on rank 0 leads elsewhere", |rows| {
        rows.put(0, Key::Inode(FILE.ino), &Place::Moved { to: 2, expires: None })
    });
}

#[test]
fn a_stale_shadow() {
    let (directory, stale) = (Directory::default(), inode(Kind::Directory, Ino::ROOT, None));
    finds("differs from its shadows", |rows| {
        rows.put(1, Key::Shadow(A.ino), &Shadow::of(A, &stale, &directory))
    });
}

#[test]
fn leftovers_and_garbage() {
    let txn = TxnId { coordinator: 1, epoch: 2, serial: 3 };
    finds("rank 0 has a leftover transaction, 1.2.3", |rows| rows.put(0, Key::Transaction(txn), &()));
    finds("has not finished leaving rank 0", |rows| rows.put(0, Key::Sweep(A.ino), &()));
    finds("rank 1 has an unreadable row", |rows| rows.put(1, Key::Inode(FILE.ino), &u8::MAX));
}

/// The damaged inodes and the number of unverified ones, if each pass reads what `plant` makes of its number.
fn verdict(plant: impl Fn(&mut Rows, u32)) -> (Vec<Ino>, usize) {
    let mut found = (0..).map(|number| {
        let mut rows = Rows::sound();
        plant(&mut rows, number);
        rows.pass()
    });
    let mut passes = Passes::new(found.next().unwrap());
    while passes.needs_another() {
        passes.add(&found.next().unwrap());
    }
    let mut damaged: Vec<_> = passes.damage().map(|damage| damage.ino).collect();
    damaged.dedup();
    (damaged, passes.unverified())
}

#[test]
fn a_link_that_is_made_during_every_pass_is_no_damage_and_hides_none() {
    let busy = |rows: &mut Rows, nanos| {
        let counts = Counts { links: 3, ctime: Timestamp { seconds: 0, nanos }, ..Counts::default() };
        rows.put(FILE.rank, Key::Counts(FILE.ino), &StoredCounts::from(counts));
    };
    assert_eq!(verdict(busy), (vec![], 1));
    assert_eq!(verdict(|rows, _| busy(rows, 0)), (vec![FILE.ino], 0));
    let beside_damage = |rows: &mut Rows, number| {
        busy(rows, number);
        rows.counts(A, 3, 7);
    };
    assert_eq!(verdict(beside_damage), (vec![A.ino], 1));
}

#[test]
fn a_half_moved_directory_is_damage_only_if_no_migration_gets_further() {
    let half_moved = |rows: &mut Rows, copies| {
        rows.put(0, Key::Sweep(B.ino), &());
        rows.name(Handle { rank: 0, ..B }, "file", FILE, Kind::File);
        for number in 0..copies {
            rows.name(
                Handle { rank: 0, ..B },
                &format!("f{number}"),
                Handle { ino: Ino(99), rank: 1 },
                Kind::File,
            );
        }
    };
    assert_eq!(verdict(half_moved).0, []);
    assert_eq!(verdict(|rows, _| half_moved(rows, 0)).0, [B.ino, FILE.ino]);
}
