//! A reader finds the end that another mount gave a file, whatever its own mount is doing to that file meanwhile.

use std::{
    fs::{self, File},
    io::{Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use rustix::fs::{FlockOperation, flock};

use super::Mounts;

/// Grows and shrinks the file on `b`, and each time has `measure` find its length on `a`, where `busy` is repeated.
fn resize_and_measure(rounds: u64, busy: &[fn(&Path, &File)], measure: impl Fn(&Path, &File) -> u64 + Sync) {
    let mounts = Mounts::start();
    let (here, there) = (mounts.a.join("file"), File::create(mounts.b.join("file")).unwrap());
    there.set_len(1).unwrap();
    let (reader, writer) = (File::open(&here).unwrap(), File::options().write(true).open(&here).unwrap());
    let done = AtomicBool::new(false);
    let wrong: Vec<_> = thread::scope(|scope| {
        for busy in busy {
            scope.spawn(|| {
                while !done.load(Ordering::Relaxed) {
                    busy(&here, &writer);
                }
            });
        }
        let lengths = (1..=rounds).map(|round| 1 + round * 7919 % 20_000);
        let measured = scope.spawn(|| {
            let lengths = lengths.inspect(|&length| there.set_len(length).unwrap());
            lengths.map(|length| (length, measure(&here, &reader))).filter(|(is, seen)| is != seen).collect()
        });
        let wrong = measured.join();
        done.store(true, Ordering::Relaxed);
        wrong.unwrap()
    });
    assert_eq!(wrong, [], "the true lengths, and those that were seen");
}

fn write(_: &Path, writer: &File) {
    writer.write_all_at(b"x", 0).unwrap();
}

fn link_and_unlink(path: &Path, _: &File) {
    let second = path.with_file_name("second");
    fs::hard_link(path, &second).and_then(|()| fs::remove_file(&second)).unwrap();
}

fn stat(_: &Path, writer: &File) {
    writer.metadata().unwrap();
}

/// Reads with no `stat` first, which would give the kernel another chance.
fn read_through(file: &File) -> u64 {
    file.read_at(&mut [0; 30_000], 0).unwrap() as u64
}

fn under_lock(file: &File, measure: impl FnOnce(&File) -> u64) -> u64 {
    flock(file, FlockOperation::LockShared).unwrap();
    let length = measure(file);
    flock(file, FlockOperation::Unlock).unwrap();
    length
}

#[test]
fn after_an_open_beside_a_writer() {
    // To create, the kernel takes the lock of the directory, which the mount's remedy needs too.
    let open = |path: &Path| File::options().read(true).append(true).create(true).open(path).unwrap();
    resize_and_measure(60, &[write], |path, _| read_through(&open(path)));
}

#[test]
fn after_a_lock_beside_a_writer() {
    resize_and_measure(60, &[write], |_, reader| under_lock(reader, read_through));
}

#[test]
fn after_a_lock_beside_unlinks_and_stats() {
    let seek = |mut file: &File| file.seek(SeekFrom::End(0)).unwrap();
    resize_and_measure(300, &[link_and_unlink, stat], |_, reader| under_lock(reader, seek));
}

#[test]
fn after_a_lock_while_the_rank_of_the_top_directory_is_down() {
    let mounts = Mounts::start();
    let there = File::create(mounts.b.join("one/file")).unwrap();
    let here = File::open(mounts.a.join("one/file")).unwrap();
    mounts.take_down(0);
    there.set_len(5).unwrap();
    assert_eq!(under_lock(&here, read_through), 5);
    mounts.start_missing();
}
