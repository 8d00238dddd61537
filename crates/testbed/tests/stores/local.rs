//! The store in a local directory: racing processes, leftovers, a full disk and a loss of power.

use std::{fs, path::Path, process::Command, thread, time::Duration};

use bytes::Bytes;
use rankfs_store::{Guard, LocalStore, Store, StoreConfig, StoreError, conformance};
use rustix::process::Signal;
use tempfile::tempdir;

use crate::{
    finish,
    processes::{Growth, Writer, race_seals},
};

#[test]
fn conforms() {
    finish(conformance::run(&LocalStore::open(tempdir().unwrap().path()).unwrap()));
    finish(conformance::no_version_comes_twice(&LocalStore::open(tempdir().unwrap().path()).unwrap()));
}

/// With hundreds of threads, a server that was purging once took three gigabytes more than it used.
#[test]
fn a_flood_of_operations_takes_few_threads() {
    let dir = tempdir().unwrap();
    let store = LocalStore::open(dir.path()).unwrap();
    finish(futures::future::try_join_all((0..2000).map(|number| {
        let name = number.to_string();
        futures::future::try_join(store.create(&name, 1, "x".into()), store.delete(&format!("absent{name}")))
    })))
    .unwrap();
    let names = fs::read_dir("/proc/self/task").unwrap();
    let names = names.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("comm")).ok());
    let threads = names.filter(|name| name.starts_with("store")).count();
    assert!((1..128).contains(&threads), "{threads} threads");
}

#[test]
fn a_seal_fences_stopped_and_killed_processes() {
    let dir = tempdir().unwrap();
    race_seals(&StoreConfig::Local { dir: dir.path().into() }, 50);
}

#[test]
fn swaps_and_deletes_leave_no_files_behind() {
    let dir = tempdir().unwrap();
    let store = LocalStore::open(dir.path()).unwrap();
    finish(store.create("map", 1, "first".into())).unwrap();
    for position in 0..20 {
        finish(store.swap("map", Guard { epoch: 1, position }, "next".into())).unwrap();
        assert_eq!(
            finish(store.swap("map", Guard { epoch: 1, position }, "late".into())),
            Err(StoreError::Refused)
        );
    }
    assert_eq!(count_files(dir.path()), 3, "the original, the head and one extent");
    finish(store.delete("map")).unwrap();
    assert_eq!(count_files(dir.path()), 0);
}

#[test]
fn a_writer_cannot_bring_back_what_another_deleted() {
    let dir = tempdir().unwrap();
    let [writer, other] = [(); 2].map(|()| LocalStore::open(dir.path()).unwrap());
    finish(writer.create("journal", 1, Bytes::new())).unwrap();
    finish(writer.append("journal", Guard { epoch: 1, position: 0 }, "a".into())).unwrap();
    finish(other.delete("journal")).unwrap();
    let late = finish(writer.append("journal", Guard { epoch: 1, position: 1 }, "b".into()));
    assert_eq!((late, count_files(dir.path())), (Err(StoreError::Missing), 0));
}

#[test]
fn a_listing_finishes_an_interrupted_delete() {
    let dir = tempdir().unwrap();
    let store = LocalStore::open(dir.path()).unwrap();
    for name in ["gone", "kept"] {
        finish(store.create(name, 1, Bytes::new())).unwrap();
        finish(store.seal(name, 2)).unwrap();
    }
    let mut shards = fs::read_dir(dir.path()).unwrap();
    assert!(shards.any(|shard| fs::remove_file(shard.unwrap().path().join("gone")).is_ok()));
    assert_eq!(finish(store.list("")).unwrap(), ["kept"]);
    assert_eq!(count_files(dir.path()), 2, "the original and the head of what is kept");
}

#[test]
fn an_unusable_folder_is_named() {
    let error = LocalStore::open("/dev/null/store").err().unwrap().to_string();
    assert!(error.contains("/dev/null/store"), "{error}");
}

/// A copy of a loop device's file has what the device was given, and nothing of the page cache above it.
#[test]
#[ignore = "needs root, to mount a loop device"]
fn acknowledged_writes_survive_a_loss_of_power() {
    for _ in 0..25 {
        let disk = Disk::format();
        let config = disk.config();
        let objects = [("journal", Growth::Append), ("document", Growth::Swap)];
        // One at a time, since any sync on ext4 may save the other's changes too.
        let (name, growth) = objects[rand::random_range(0..2)];
        let mut writer = Writer::start(&config, name, growth);
        assert!(writer.wait_for_a_write());
        thread::sleep(Duration::from_micros(rand::random_range(0..20_000)));
        writer.signal(Signal::STOP);
        thread::sleep(Duration::from_millis(100));
        let survivor = disk.after_power_loss();
        writer.signal(Signal::KILL);
        let store = survivor.config().open_metadata().unwrap();
        finish(store.seal(name, 2)).unwrap();
        writer.check_against(&finish(store.load(name)).unwrap().0);
    }
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn each_kind_of_write_is_on_disk_when_it_returns() {
    let disk = Disk::format();
    let store = disk.config().open_metadata().unwrap();
    let at = |position| Guard { epoch: 1, position };
    let writes = [
        store.create("journal", 1, Bytes::new()),
        store.append("journal", at(0), "first".into()),
        store.append("journal", at(5), "second".into()),
        store.seal("journal", 2),
        store.create("document", 1, "first".into()),
        store.swap("document", at(0), "second".into()),
        store.delete("journal"),
    ];
    for write in writes {
        finish(write).unwrap();
        let survivor = disk.after_power_loss();
        for name in ["journal", "document"] {
            assert_eq!(
                finish(survivor.config().open_metadata().unwrap().load(name)),
                finish(store.load(name))
            );
        }
    }
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn a_full_disk_refuses_writes_until_something_is_deleted() {
    let disk = Disk::format();
    let store = disk.config().open_metadata().unwrap();
    let (block, at) = (Bytes::from(vec![7; 1 << 20]), |position| Guard { epoch: 1, position });
    finish(store.create("journal", 1, Bytes::new())).unwrap();
    finish(store.append("journal", at(0), "a".into())).unwrap();
    let refusal = (0..).find_map(|n| finish(store.create(&format!("block.{n}"), 0, block.clone())).err());
    assert_eq!(refusal, Some(StoreError::Full));
    let record = Bytes::from(block.repeat(2));
    assert_eq!(finish(store.append("journal", at(1), record.clone())), Err(StoreError::Full));
    assert_eq!(finish(store.load("journal")), Ok(("a".into(), at(1))));
    (0..4).for_each(|n| finish(store.delete(&format!("block.{n}"))).unwrap());
    finish(store.append("journal", at(1), record.clone())).unwrap();
    assert!(finish(store.read("journal", 1, usize::MAX)).unwrap() == record);
}

/// A small ext4 file system, mounted.
struct Disk(tempfile::TempDir);

impl Disk {
    fn format() -> Self {
        Self::mount("mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 image 32M >/dev/null")
    }

    fn after_power_loss(&self) -> Self {
        Self::mount(&format!("cp {}/image image", self.0.path().display()))
    }

    fn mount(make_image: &str) -> Self {
        let disk = Self(tempdir().unwrap());
        assert!(disk.shell(&format!("{make_image} && mkdir root && mount -o loop,commit=300 image root")));
        disk
    }

    fn shell(&self, script: &str) -> bool {
        Command::new("sh").args(["-c", script]).current_dir(self.0.path()).status().unwrap().success()
    }

    fn config(&self) -> StoreConfig {
        StoreConfig::Local { dir: self.0.path().join("root") }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.shell("umount --lazy root");
    }
}

fn count_files(dir: &Path) -> usize {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| if path.is_dir() { count_files(&path) } else { 1 }).sum()
}

/// What is ever seen there is what a writer would leave behind if it were killed just then.
#[test]
fn an_object_that_is_being_created_has_no_draft_to_leave_behind() {
    let dir = tempdir().unwrap();
    let store = LocalStore::open(dir.path()).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            (0..20).for_each(|n| {
                finish(store.create(&format!("block.{n}"), 0, vec![0; 1 << 20].into())).unwrap()
            })
        });
        while !writer.is_finished() {
            assert_eq!(fs::read_dir(dir.path().join("drafts")).unwrap().count(), 0);
        }
    });
}

/// Each operation either works or gives no answer. None says that an object is missing, or has changed.
#[test]
fn a_folder_that_keeps_vanishing_for_an_instant_is_only_an_outage() {
    let dir = tempdir().unwrap();
    let (home, away) = (dir.path().join("store"), dir.path().join("away"));
    let store = LocalStore::open(&home).unwrap();
    finish(store.create("journal", 1, Bytes::new())).unwrap();
    finish(store.append("journal", Guard { epoch: 1, position: 0 }, "x".into())).unwrap();
    thread::scope(|scope| {
        let mover = scope.spawn(|| {
            for _ in 0..20_000 {
                fs::rename(&home, &away).and_then(|()| fs::rename(&away, &home)).unwrap();
                thread::yield_now();
            }
        });
        while !mover.is_finished() {
            let guards = finish(futures::future::join_all((0..8).map(|_| store.guard("journal"))));
            for guard in guards.into_iter().filter(|it| !matches!(it, Err(StoreError::Unknown(_)))) {
                assert_eq!(guard, Ok(Guard { epoch: 1, position: 1 }));
            }
        }
    });
}

#[test]
fn an_emptied_object_is_damage_and_not_an_outage() {
    let dir = tempdir().unwrap();
    let store = LocalStore::open(dir.path()).unwrap();
    finish(store.create("block", 1, "contents".into())).unwrap();
    let mut paths = fs::read_dir(dir.path()).unwrap().map(|shard| shard.unwrap().path().join("block"));
    fs::write(paths.find(|path| path.exists()).unwrap(), "").unwrap();
    assert!(matches!(finish(store.read("block", 0, 8)), Err(StoreError::Damaged(_))));
    finish(store.delete("block")).unwrap();
}
