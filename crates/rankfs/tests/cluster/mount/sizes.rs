//! A reader finds the end that another mount gave a file, whatever its own mount is doing to that file meanwhile.

use std::{
    fs::{self, File},
    io::{Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use rankfs_mount::SEEK_COMMAND;
use rustix::fs::{FlockOperation, flock, inotify};

use super::{Mounts, eventually};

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

/// The kernel may keep that answer and drop both of the seeker's, so the next lock must seek again.
#[test]
fn a_seek_proves_nothing_if_another_size_was_told_before_its_look_up() {
    let mounts = Mounts::start();
    let (path, there) = (mounts.a.join("one/file"), File::create(mounts.b.join("one/file")).unwrap());
    let here = File::open(&path).unwrap();
    mounts.take_down(0);
    thread::scope(|scope| {
        // While this waits for its rank it has the top directory's lock, which the seeker's look-up needs.
        let mut mkdir = mounts.shell("exec mkdir a/new").spawn().unwrap();
        let state = format!("/proc/{}/stat", mkdir.id());
        eventually("mkdir waits", || fs::read_to_string(&state).unwrap().contains("(mkdir) S"));
        there.set_len(5).unwrap();
        scope.spawn(|| under_lock(&here, |_| 0));
        eventually("a seeker has started", || has_seeker(&mounts.a));
        for length in [7, 5] {
            there.set_len(length).unwrap();
            assert_eq!(here.metadata().unwrap().len(), length);
        }
        mounts.start_missing();
        assert!(mkdir.wait().unwrap().success());
    });
    assert_eq!([(); 2].map(|()| lock_runs_a_seeker(&path, &here)), [true, false]);
}

fn has_seeker(mount: &Path) -> bool {
    let words = format!("{SEEK_COMMAND}\0{}/", mount.display());
    let command = |process: fs::DirEntry| fs::read_to_string(process.path().join("cmdline")).ok();
    fs::read_dir("/proc").unwrap().flatten().filter_map(command).any(|command| command.contains(&words))
}

/// Nobody else opens the file.
fn lock_runs_a_seeker(path: &Path, file: &File) -> bool {
    let openings = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&openings, path, inotify::WatchFlags::OPEN).unwrap();
    under_lock(file, |_| 0);
    File::from(openings).read(&mut [0; 256]).is_ok()
}
