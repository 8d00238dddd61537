//! Whatever a release has stored must decode in every later build.
//!
//! Encodings are positional, so a field that is added, or a variant that moves, makes old bytes mean something else,
//! often without an error. The archives in `fixtures/` hold only the common types. So each release also leaves the layout
//! of every stored type there, and this test fails if a line of that no longer holds. New types, and new variants at the
//! end of an enum, only add lines.

mod layout;
mod messages;

use std::{collections::BTreeSet, fs, path::Path};

use itertools::Itertools;
use rankfs_admin::backup::{BackupCatalog, BackupIndex};
use rankfs_database::{BookmarkHeading, FrameLabel, PackPointer};
use rankfs_monitor::backup::Record;
use rankfs_namespace::rows::{self, Key};
use rankfs_proto::{
    Entry, Ino, Name, TxnId,
    control::{GoodBackup, RankMap4, RankMap8},
};
use rankfs_rank::{Deposited, DepositsDocument, Edit, Ledger};

use self::layout::{Layouts, NEWEST};

fn present_layouts() -> BTreeSet<String> {
    let mut layouts = Layouts::new();
    layouts.add::<Record<RankMap4, ()>>("rank map 4");
    layouts.add::<Record<RankMap8, ()>>("rank map 5");
    layouts.add::<Record<RankMap8>>("rank map 6");
    layouts.add::<Record>("rank map 9");
    layouts.add::<(Record, Vec<GoodBackup>)>("rank map 10");
    layouts.add::<BackupIndex<RankMap4, ()>>("backup index 3");
    layouts.add::<BackupIndex<RankMap8>>("backup index 4");
    layouts.add::<BackupIndex>("backup index 5");
    layouts.add::<BackupCatalog>("backup contents");
    layouts.add::<FrameLabel>("journal frame");
    layouts.add::<BookmarkHeading>("bookmark");
    layouts.add::<Edit>("journal record");
    layouts.add::<Ledger>("ledger");
    layouts.add::<DepositsDocument>("deposits");
    layouts.add::<Deposited>("deposited request");
    layouts.add::<PackPointer>("packed row");
    layouts.add::<Entry>("Entry row");
    layouts.add::<rows::Place>("Inode row");
    layouts.add::<rows::StoredCounts>("Counts row");
    layouts.add::<rows::LockTable>("Locks row");
    layouts.add::<rows::HeldLock>("Lock row");
    layouts.add::<rows::ProgramUsers>("ProgramUsers row");
    layouts.add::<rows::ProgramUser>("ProgramUser row");
    layouts.add::<rows::Chunk>("Chunk row");
    layouts.add::<rows::Shadow>("Shadow row");
    layouts.add::<rows::Export>("Export row");
    layouts.add::<rows::Arrival>("Arrival row");
    layouts.add::<rows::Purge>("Purge row");
    layouts.add::<Vec<rows::Mark>>("Marks row");
    layouts.add::<rows::Dismantle>("Dismantle row");
    layouts.add::<rows::Recount>("Recount row");
    with_shorter_ledger(with_former_bools(layouts.lines.into_iter().chain(keys()).collect()))
}

/// A ledger may end before the fields that have been added to it.
fn with_shorter_ledger(mut lines: BTreeSet<String>) -> BTreeSet<String> {
    let ledger = lines.iter().find(|line| line.starts_with("Ledger {")).unwrap();
    let (older, added) = ledger.split_once(", sessions_without_ranges").unwrap();
    // Each empty field is one byte.
    let bytes = rows::encode(&Ledger::default());
    rows::decode::<Ledger>(&bytes[..bytes.len() - added.matches(": ").count()]).unwrap();
    let ends = ledger.match_indices(", ").map(|(end, _)| end).filter(|&end| end >= older.len());
    let shorter = ends.map(|end| format!("{} }}", &ledger[..end])).collect_vec();
    lines.extend(shorter);
    lines
}

/// These `bool`s have become enums, which read the same bytes for as long as their first two variants have no fields.
fn with_former_bools(mut lines: BTreeSet<String>) -> BTreeSet<String> {
    for (owner, was, is, variants) in [
        ("Core {", "has_xattrs: bool", "rest: Rest", ["Rest #00 Nothing", "Rest #01 OnlyXattrs"]),
        ("SetAttr {", "opened: bool", "opened: Opened", ["Opened #00 No", "Opened #01 Yes"]),
    ] {
        if variants.iter().all(|variant| lines.contains(*variant)) {
            let owner = lines.iter().find(|line| line.starts_with(owner)).unwrap();
            lines.insert(owner.replace(is, was));
        }
    }
    lines
}

/// Rows' keys are encoded by hand, so that they sort well.
fn keys() -> impl Iterator<Item = String> {
    let (ino, name) = (Ino(0x0102), || Name::new("a"));
    let of_an_inode = [
        Key::Inode,
        Key::Counts,
        Key::Target,
        Key::Xattrs,
        Key::Marks,
        Key::Locks,
        Key::Shadow,
        Key::Export,
        Key::Sweep,
        Key::Gather,
        Key::Arrival,
        Key::Dismantle,
        Key::Recount,
        Key::ProgramUsers,
    ];
    let others = [
        Key::Entry(ino, name()),
        Key::Lock(ino, name()),
        Key::ShadowName(ino, name()),
        Key::Chunk(ino, 7),
        Key::ProgramUser(ino, rankfs_proto::ops::ProgramUse::Run, 7),
        Key::ProgramUser(ino, rankfs_proto::ops::ProgramUse::Write, 7),
        Key::Session(3, 9),
        Key::Purge(5, 6),
        Key::Freed(5, 6),
        Key::Watched { due: 4, seq: 5, at: 6 },
        Key::Transaction(TxnId { coordinator: 1, epoch: 2, serial: 3 }),
    ];
    let all = of_an_inode.map(|key| key(ino)).into_iter().chain(others);
    all.map(|key| format!("[key] {key:?} {:02x}", key.encode().iter().format("")))
}

/// The next release's file is a copy of this one, so it leaves out what only this release must wait for. Returns its path.
fn write_draft(name: &str, lines: &BTreeSet<String>) -> String {
    let draft = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    fs::write(&draft, lines.iter().map(|line| line.replace(NEWEST, "") + "\n").join("")).unwrap();
    draft.display().to_string()
}

/// The name and the lines of each such file in `fixtures/`.
fn releases(extension: &str) -> Vec<(String, BTreeSet<String>)> {
    let fixtures = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fixtures")).unwrap();
    let paths = fixtures.map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension().is_some_and(|it| it == extension));
    let lines = |path: &Path| fs::read_to_string(path).unwrap().lines().map(str::to_owned).collect();
    paths.map(|path| (path.file_stem().unwrap().display().to_string(), lines(&path))).collect()
}

#[test]
fn no_stored_type_of_a_release_has_been_altered() {
    let present = present_layouts();
    let (draft, releases) = (write_draft("present.layouts", &present), releases("layouts"));
    assert!(!releases.is_empty());
    for (release, released) in releases {
        let altered = released.difference(&present).join("\n");
        assert!(
            altered.is_empty(),
            "stores of {release} have these, which this build would misread:\n{altered}\n\
             Add a new row or a last variant instead. If only a name has changed, keep the old one with #[serde(rename)]. \
             This build's layouts are in {draft}"
        );
    }
}

/// An older build must stop at the map, before its servers take a journal for damaged.
#[test]
fn the_maps_format_rises_with_the_stores() {
    let (store, map) = (rankfs_database::FORMAT_VERSION, rankfs_proto::control::MAP_FORMAT);
    let (released_store, released_map) = (14, 7);
    assert!(store == released_store || map > released_map);
}
