//! A reader finds the end that another mount gave a file, whatever its own mount is doing to that file meanwhile.

use std::{
    fs::{self, File},
    io::{Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use rustix::fs::{AtFlags, FlockOperation, StatxFlags, flock, inotify, statx};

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

/// Reads with no `stat` first, which would give the kernel another chance. `sendfile` ends at the kernel's own size.
fn read_through(file: &File) -> u64 {
    let sink = File::options().write(true).open("/dev/null").unwrap();
    let sent = rustix::fs::sendfile(sink, file, Some(&mut 0), 30_000).unwrap();
    assert_eq!(file.read_at(&mut [0; 30_000], 0).unwrap(), sent);
    sent as u64
}

fn under_lock(file: &File, measure: impl FnOnce(&File) -> u64) -> u64 {
    flock(file, FlockOperation::LockShared).unwrap();
    let length = measure(file);
    flock(file, FlockOperation::Unlock).unwrap();
    length
}

#[test]
fn after_an_open_beside_a_writer() {
    // To create, the kernel takes the lock of the directory, which the mount's remedy must not need.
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

/// While the `mkdir` waits for its rank it has the top directory's lock, which the remedy must not need.
#[test]
fn after_a_lock_while_a_change_waits_in_the_top_directory() {
    let mounts = Mounts::start();
    let there = File::create(mounts.b.join("one/file")).unwrap();
    let here = File::open(mounts.a.join("one/file")).unwrap();
    there.set_len(3).unwrap();
    assert_eq!(under_lock(&here, read_through), 3);
    mounts.take_down(0);
    let mut mkdir = mounts.shell("exec mkdir a/new").spawn().unwrap();
    let state = format!("/proc/{}/stat", mkdir.id());
    eventually("mkdir waits", || fs::read_to_string(&state).unwrap().contains("(mkdir) S"));
    there.set_len(5).unwrap();
    let reader = thread::spawn(move || under_lock(&here, read_through));
    eventually("the file is locked and read", || reader.is_finished());
    assert_eq!(reader.join().unwrap(), 5);
    mounts.start_missing();
    assert!(mkdir.wait().unwrap().success());
}

/// The kernel may have kept the other size and dropped the later answer. It must have the last, with no touch left for a lock to make.
#[test]
fn a_size_is_renewed_if_another_was_told_since_the_kernel_surely_had_it() {
    let mounts = Mounts::start();
    let (path, there) = (mounts.a.join("one/file"), File::create(mounts.b.join("one/file")).unwrap());
    let here = File::open(&path).unwrap();
    let kernels_size = || {
        statx(&here, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).unwrap().stx_size
    };
    there.set_len(5).unwrap();
    assert_eq!((lock_touches_the_file(&path, &here), kernels_size()), (false, 5));
    for length in [7, 5] {
        there.set_len(length).unwrap();
        assert_eq!((here.metadata().unwrap().len(), kernels_size()), (length, length));
    }
    assert!(!lock_touches_the_file(&path, &here));
    there.set_len(3).unwrap();
    let before = there.metadata().unwrap();
    assert_eq!(under_lock(&here, |_| kernels_size()), 3);
    assert!(!lock_touches_the_file(&path, &here));
    assert_eq!(there.metadata().unwrap().accessed().unwrap(), before.accessed().unwrap());
}

/// A touch looks like an access, and nobody else reads the file.
fn lock_touches_the_file(path: &Path, file: &File) -> bool {
    let accesses = inotify::init(inotify::CreateFlags::NONBLOCK | inotify::CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&accesses, path, inotify::WatchFlags::ACCESS).unwrap();
    under_lock(file, |_| 0);
    File::from(accesses).read(&mut [0; 256]).is_ok()
}

#[test]
fn on_a_read_only_mount_a_lock_renews_the_size_that_a_mapping_ends_at() {
    let mounts = Mounts::start();
    // Touching a mapped page asks for no size, and is fatal beyond the one that the kernel has.
    let source = "#include <fcntl.h>\n#include <sys/file.h>\n#include <sys/mman.h>\n#include <unistd.h>
        int main(void) { int here = open(\"c/f\", O_RDONLY); truncate(\"b/f\", 9000); flock(here, LOCK_SH);
        return ((volatile char *) mmap(0, 9000, PROT_READ, MAP_SHARED, here, 0))[8999]; }";
    mounts.compile("map", source);
    mounts.sh("mkdir c; touch b/f; $RANKFS mount c -o ro; trap 'fusermount3 -uz c' EXIT; ./map");
}

/// Opening the file would wait for the lease's holder, and tell it to give the lease up.
#[test]
fn a_renewal_breaks_no_lease() {
    let mounts = Mounts::start();
    let source = "#include <fcntl.h>\n#include <sys/file.h>\n#include <unistd.h>
        int main(void) { int here = open(\"a/f\", O_CREAT | O_RDWR, 0644); if (fcntl(here, F_SETLEASE, F_WRLCK)) return 2;
        truncate(\"b/f\", 5); flock(here, LOCK_SH); return fcntl(here, F_GETLEASE) != F_WRLCK; }";
    mounts.compile("lease", source);
    mounts.sh("./lease");
}
