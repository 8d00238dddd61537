//! File contents.

use std::{
    fs::{self, File},
    io::{IoSlice, Read, Write},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rankfs_proto::content::CHUNK_BYTES;
use rustix::{
    fs::{FallocateFlags, OFlags, fallocate},
    io::{ReadWriteFlags, pwritev2},
};

use super::{Mounts, eventually, noise};

const CHUNK: usize = CHUNK_BYTES as usize;

fn open(path: PathBuf) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

#[test]
fn random_writes_holes_and_truncations_match_a_model() {
    let mounts = Mounts::start();
    let (file, mut model, mut rng) = (open(mounts.a.join("f")), Vec::new(), SmallRng::seed_from_u64(1));
    for step in 0..1500 {
        // Mostly around the end of the first chunk, and often enough to fragment it.
        let offset = if rng.random_ratio(1, 10) {
            rng.random_range(0..2 * CHUNK)
        } else {
            rng.random_range(CHUNK - 99_000..CHUNK + 99_000)
        };
        let length = 1 + (rng.random_range(0..200_000) >> rng.random_range(0..16));
        let (start, end) = (offset.min(model.len()), (offset + length).min(model.len()));
        match rng.random_range(0..100) {
            0 => {
                file.set_len(offset as u64).unwrap();
                model.resize(offset, 0);
            }
            1..4 => {
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&file, punch, offset as u64, length as u64).unwrap();
                model[start..end].fill(0);
            }
            // Closing a copy of the descriptor commits.
            4..20 => drop(file.try_clone()),
            20 => {
                drop(file.try_clone());
                assert!(fs::read(mounts.b.join("f")).unwrap() == model, "step {step}");
            }
            21..40 => {
                // A new opening drops the kernel's pages if there has been a commit.
                let (reader, mut read) = (File::open(mounts.a.join("f")).unwrap(), vec![0; end - start]);
                reader.read_exact_at(&mut read, start as u64).unwrap();
                assert!(read == model[start..end], "step {step}");
            }
            _ => {
                let bytes = noise(step, length);
                file.write_all_at(&bytes, offset as u64).unwrap();
                model.resize(model.len().max(offset + length), 0);
                model[offset..][..length].copy_from_slice(&bytes);
            }
        }
        assert_eq!(file.metadata().unwrap().len(), model.len() as u64, "step {step}");
    }
    drop(file);
    assert!(fs::read(mounts.b.join("f")).unwrap() == model);
}

#[test]
fn writers_on_two_mounts_keep_each_others_bytes() {
    let mounts = Mounts::start();
    let (expected, line) = (noise(2, 600_000), |writer, number| format!("{writer} {number:0>100}\n"));
    thread::scope(|scope| {
        for (writer, mount) in [&mounts.a, &mounts.b].into_iter().enumerate() {
            let expected = &expected;
            scope.spawn(move || {
                let mut log = File::options().append(true).create(true).open(mount.join("one/log")).unwrap();
                for (number, stripe) in expected.chunks(3000).enumerate().skip(writer).step_by(2) {
                    open(mount.join("striped")).write_all_at(stripe, 3000 * number as u64).unwrap();
                    log.write_all(line(writer, number).as_bytes()).unwrap();
                    drop(log.try_clone());
                }
            });
        }
    });
    assert!(fs::read(mounts.a.join("striped")).unwrap() == expected);
    let log = fs::read_to_string(mounts.a.join("one/log")).unwrap();
    for writer in 0..2 {
        let own = log.split_inclusive('\n').filter(|line| line.starts_with(&writer.to_string()));
        assert!(own.eq((writer..200).step_by(2).map(|number| line(writer, number))), "{log}");
    }
}

#[test]
fn the_size_has_another_mounts_append_while_ours_is_buffered() {
    let mounts = Mounts::start();
    let append = |mount: &Path, line: &str| {
        let mut log = File::options().append(true).create(true).open(mount.join("log")).unwrap();
        log.write_all(line.as_bytes()).map(|()| log).unwrap()
    };
    let ours = append(&mounts.a, "a long line\n");
    drop(append(&mounts.b, "short\n"));
    assert_eq!(ours.metadata().unwrap().len(), 18);
}

#[test]
fn the_size_at_open_holds_our_earlier_appends_whatever_others_append_later() {
    let mounts = Mounts::start();
    let log = |mount: &Path| File::options().append(true).create(true).open(mount.join("log")).unwrap();
    let mut ours = log(&mounts.a);
    ours.write_all(b"ours\n").unwrap();
    let reader = File::open(mounts.a.join("log")).unwrap();
    let mut read = vec![0; reader.metadata().unwrap().len() as usize];
    log(&mounts.b).write_all(b"another's\n").unwrap();
    reader.read_exact_at(&mut read, 0).unwrap();
    assert_eq!(read, b"ours\n");
}

#[test]
fn what_is_never_closed_is_seen_all_the_same() {
    let mounts = Mounts::start();
    let file = open(mounts.a.join("file"));
    file.write_all_at(b"unflushed", 0).unwrap();
    eventually("the other mount reads it", || fs::read(mounts.b.join("file")).unwrap() == b"unflushed");
}

#[test]
fn a_file_that_is_open_outlives_its_name_and_then_its_blocks_go() {
    let mounts = Mounts::start();
    let contents = noise(3, 5 * CHUNK + 1);
    fs::write(mounts.a.join("kept"), &contents).unwrap();
    let (kept, its_blocks) = (File::open(mounts.b.join("kept")).unwrap(), mounts.blocks_stored());
    fs::write(mounts.a.join("dropped"), &contents).unwrap();
    assert!(its_blocks.len() >= 5 && mounts.blocks_stored().len() >= its_blocks.len() + 5);
    mounts.sh("rm a/kept a/dropped");
    mounts.kill_holder(0);
    eventually("the closed file is purged", || mounts.blocks_stored() == its_blocks);

    let mut read = vec![0; contents.len()];
    kept.read_exact_at(&mut read, 0).unwrap();
    assert!(read == contents);
    drop(kept);
    eventually("both are purged", || mounts.blocks_stored().is_empty());
}

#[test]
fn statfs_works_while_the_store_cannot_say_how_full_it_is() {
    let mounts = Mounts::start();
    let name_max =
        mounts.sh("mv cluster/store away; trap 'mv away cluster/store' EXIT; timeout 60 stat -fc %l a");
    assert_eq!(name_max, "255\n");
}

#[test]
fn attributes_and_names_can_change_while_writes_are_buffered() {
    let mounts = Mounts::start();
    let mut file = open(mounts.a.join("draft"));
    file.write_all(&noise(4, 10_000)).unwrap();
    fs::rename(mounts.a.join("draft"), mounts.a.join("one/final")).unwrap();
    assert_eq!(fs::read(mounts.b.join("one/final")).unwrap(), noise(4, 10_000));

    file.write_all(&noise(5, 10_000)).unwrap();
    file.set_modified(std::time::UNIX_EPOCH).unwrap();
    drop(file);
    let seen = mounts.b.join("one/final").metadata().unwrap();
    assert_eq!((seen.len(), seen.modified().unwrap()), (20_000, std::time::UNIX_EPOCH));
}

#[test]
fn appends_are_never_torn_and_a_reader_beside_them_sees_each_once() {
    let mounts = Mounts::start();
    let line = |writer: usize, number: usize| format!("{writer} {number:0>2998}\n");
    let is_sound = |log: &str| {
        let mut counts = [0; 4];
        log.split_inclusive('\n').filter(|found| found.ends_with('\n')).all(|found| {
            let Some(writer) = (0..4).find(|&writer| found == line(writer, counts[writer])) else {
                return false;
            };
            counts[writer] += 1;
            true
        })
    };
    drop(open(mounts.a.join("log")));
    thread::scope(|scope| {
        let append = |(writer, mount): (usize, &PathBuf)| {
            let path = mount.join("log");
            scope.spawn(move || {
                for number in 0..40 {
                    let mut log = File::options().append(true).open(&path).unwrap();
                    log.write_all(line(writer, number).as_bytes()).unwrap();
                }
            })
        };
        let writers: Vec<_> = [&mounts.a, &mounts.b].repeat(2).into_iter().enumerate().map(append).collect();
        while !writers.iter().all(|writer| writer.is_finished()) {
            assert!(is_sound(&fs::read_to_string(mounts.a.join("log")).unwrap()));
        }
    });
    let log = fs::read_to_string(mounts.b.join("log")).unwrap();
    assert!(is_sound(&log) && log.lines().count() == 160);
}

#[test]
fn those_who_follow_a_shared_log_read_no_zeros() {
    if procfs::KernelVersion::current().unwrap() < procfs::KernelVersion::new(6, 6, 0) {
        return;
    }
    let mounts = Mounts::start();
    mounts.sh("for mount in a b a; do echo line >> $mount/log; done");
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                let (mut log, mut bytes) = (File::open(mounts.a.join("log")).unwrap(), [0; 4096]);
                while !is_done.load(SeqCst) {
                    let length = log.read(&mut bytes).unwrap();
                    assert!(!bytes[..length].contains(&0));
                }
            });
        }
        let mut log = File::options().append(true).open(mounts.b.join("log")).unwrap();
        for _ in 0..1000 {
            log.write_all(b"line\n").unwrap();
            drop(log.try_clone());
            thread::sleep(Duration::from_millis(1));
        }
        is_done.store(true, SeqCst);
    });
}

/// Every append is committed before it returns, so only the other writes depend on their flags here. The case
/// `synchronous_append_returns_before_it_is_safe` shows what those add to an append.
#[test]
fn a_synchronous_write_or_append_outlives_its_mount() {
    let mounts = Mounts::start();
    let (none, once) = (ReadWriteFlags::empty(), ReadWriteFlags::DSYNC);
    let ways = [(OFlags::SYNC, none), (OFlags::DSYNC, none), (OFlags::empty(), once)];
    let ways = ways.into_iter().flat_map(|(flags, call)| [(flags, call), (flags | OFlags::APPEND, call)]);
    let write = |(number, (flags, call)): (usize, (OFlags, _))| {
        let (mut options, name) = (File::options(), number.to_string());
        options.write(true).create(true).custom_flags(flags.bits() as i32);
        let log = options.open(mounts.a.join(&name)).unwrap();
        pwritev2(&log, &[IoSlice::new(b"record")], 0, call).unwrap();
        (name, log)
    };
    let logs: Vec<_> = ways.enumerate().map(write).collect();
    mounts.runtime.block_on(mounts.cluster.kill("mount0"));
    for (name, _) in &logs {
        assert_eq!(fs::read_to_string(mounts.b.join(name)).unwrap(), "record", "{name}");
    }
}

#[test]
fn an_appender_whose_log_is_emptied_under_it_goes_on_appending() {
    let mounts = Mounts::start();
    let append = |path: PathBuf| File::options().append(true).open(path).unwrap();
    for round in 0..20 {
        let name = round.to_string();
        fs::write(mounts.a.join(&name), [b'-'; 1000]).unwrap();
        let (mut log, is_emptied) = (append(mounts.a.join(&name)), AtomicBool::new(false));
        thread::scope(|scope| {
            scope.spawn(|| {
                let _emptier = File::create(mounts.a.join(&name));
                is_emptied.store(true, SeqCst);
            });
            while !is_emptied.load(SeqCst) {
                log.write_all(b"early\n").unwrap();
            }
        });
        log.sync_all().unwrap();
        append(mounts.b.join(&name)).write_all(b"theirs\n").unwrap();
        log.write_all(b"ours\n").unwrap();
        drop(log);
        let log = fs::read_to_string(mounts.b.join(&name)).unwrap();
        assert_eq!(log.trim_start_matches("early\n"), "theirs\nours\n", "round {round}");
    }
}

#[test]
fn a_write_goes_where_and_when_the_program_made_it() {
    let mounts = Mounts::start();
    fs::write(mounts.a.join("f"), "0123456789").unwrap();
    let file = File::options().append(true).open(mounts.a.join("f")).unwrap();
    let no_append = ReadWriteFlags::from_bits_retain(0x20);
    // Linux has known that flag since 6.9.
    let placed = pwritev2(&file, &[IoSlice::new(b"AB")], 2, no_append).is_ok();
    (&file).write_all(b"!").unwrap();
    let times = |seen: fs::Metadata| (seen.modified().unwrap(), seen.ctime(), seen.ctime_nsec());
    let before = times(file.metadata().unwrap());
    drop(file);
    assert_eq!(times(mounts.b.join("f").metadata().unwrap()), before, "closing moves no time");
    assert_eq!(fs::read(mounts.b.join("f")).unwrap(), if placed { b"01AB456789!" } else { b"0123456789!" });
}

#[test]
fn what_is_written_through_a_mapping_after_close_is_seen_once_it_is_unmapped() {
    let mounts = Mounts::start();
    mounts.compile("maps", include_str!("maps.c"));
    for round in 0..3 {
        mounts.sh(&format!("./maps a/{round} b/{round}"));
    }
}
