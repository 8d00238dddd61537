//! The kernel counts a file's links too, and refuses to link to one that it believes to have none.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use rustix::{
    fs::{AtFlags, CWD, linkat, renameat, unlinkat},
    process::setpriority_process,
    thread::{CpuSet, gettid, sched_getcpu, sched_setaffinity},
};

use super::{Mounts, names};

/// By its descriptor, so that no look-up renews the count first.
fn link(file: &File, new: &Path) -> rustix::io::Result<()> {
    linkat(CWD, format!("/proc/self/fd/{}", file.as_raw_fd()), CWD, new, AtFlags::SYMLINK_FOLLOW)
}

#[test]
fn a_file_that_loses_one_of_two_names_during_a_stat_can_still_be_linked_to() {
    let mounts = Mounts::start();
    let (file, second) = (File::create(mounts.a.join("first")).unwrap(), mounts.a.join("one/second"));
    for _ in 0..300 {
        link(&file, &second).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| while file.metadata().unwrap().nlink() > 1 {});
            fs::remove_file(&second).unwrap();
        });
    }
}

/// Each file is new, so that no earlier `stat` gets its unlink a stand-in. The thread that unlinks has to share a
/// processor with a busy one, so that the `stat` is mostly answered before the kernel has counted the unlink.
#[test]
fn a_file_can_be_linked_to_after_a_stat_has_overtaken_the_thread_that_unlinked_it() {
    let mounts = Mounts::start();
    let mut one_processor = CpuSet::new();
    one_processor.set(sched_getcpu());
    for round in 0..20 {
        let [first, second] = ["first", "second"].map(|name| mounts.a.join(format!("{name}{round}")));
        let file = File::create(first).unwrap();
        link(&file, &second).unwrap();
        thread::scope(|scope| {
            let watcher = scope.spawn(|| while file.metadata().unwrap().nlink() > 1 {});
            scope.spawn(|| {
                sched_setaffinity(None, &one_processor).unwrap();
                setpriority_process(Some(gettid()), 10).unwrap();
                fs::remove_file(&second).unwrap();
            });
            scope.spawn(move || {
                sched_setaffinity(None, &one_processor).unwrap();
                while !watcher.is_finished() {}
            });
        });
        link(&file, &second).unwrap();
    }
}

/// The file is on rank 0, and the look-up of its only name waits for rank 1.
#[test]
fn a_file_that_gains_a_name_elsewhere_while_it_loses_one_here_can_still_be_linked_to() {
    let mounts = Mounts::start();
    mounts.sh("cd b; mkdir one/{d0,d1}; touch f0 f1 one/d1/new");
    let open = |path: &Path, name| File::open(path.join(name)).unwrap();
    let [here, there] = [&mounts.a, &mounts.b].map(|mount| ["f0", "f1"].map(|name| open(mount, name)));
    let dirs = ["one/d0", "one/d1"].map(|name| open(&mounts.a, name));
    mounts.sh("ls a/one/d1/new; cd b; ln f0 one/d0/old; ln f1 one/d1/old; rm f0 f1");
    mounts.take_down(1);
    thread::scope(|scope| {
        scope.spawn(|| unlinkat(&dirs[0], "old", AtFlags::empty()).unwrap());
        scope.spawn(|| renameat(&dirs[1], "new", &dirs[1], "old").unwrap());
        thread::sleep(Duration::from_millis(500));
        for number in 0..2 {
            assert_eq!(here[number].metadata().unwrap().nlink(), 1);
            link(&there[number], &mounts.b.join(format!("second{number}"))).unwrap();
        }
        mounts.start_missing();
    });
    assert_eq!(
        [0, 1].map(|number| link(&here[number], &mounts.a.join(format!("third{number}")))),
        [Ok(()); 2]
    );
    assert_eq!(here.map(|file| file.metadata().unwrap().nlink()), [2; 2]);
    assert_eq!(["one/d0", "one/d1"].map(|dir| names(&mounts.a.join(dir)).join(" ")), ["", "old"]);
}

#[test]
fn a_file_that_is_being_written_can_be_linked_to_after_its_name_has_changed_hands() {
    let mounts = Mounts::start();
    let here = File::create(mounts.a.join("ours")).unwrap();
    let there = File::open(mounts.b.join("ours")).unwrap();
    thread::scope(|scope| {
        let linker = scope.spawn(|| {
            for _ in 0..200 {
                assert_eq!(here.metadata().unwrap().nlink(), 1);
                link(&there, &mounts.b.join("theirs")).unwrap();
                fs::remove_file(mounts.a.join("ours")).unwrap();
                link(&here, &mounts.a.join("ours")).unwrap();
                fs::remove_file(mounts.b.join("theirs")).unwrap();
            }
        });
        while !linker.is_finished() {
            here.write_all_at(b"x", 0).unwrap();
        }
    });
}

/// On its second walk the kernel may be told that the name has gone, ask again, and find it back.
#[test]
fn a_name_that_comes_and_goes_is_never_stale_to_its_remover() {
    let mounts = Mounts::start();
    // Its walks are longer, which makes that likelier.
    mounts.sh("mkdir -p c a/dir; touch a/dir/file; $RANKFS mount c");
    let [here, there] = [mounts.a.with_file_name("c"), mounts.b.clone()].map(|mount| mount.join("dir"));
    let file = File::open(here.join("file")).unwrap();
    let finished = AtomicBool::new(false);
    let repeat = |step: &dyn Fn()| {
        while !finished.load(Ordering::Relaxed) {
            step();
        }
    };
    let come_and_go = || {
        _ = fs::hard_link(there.join("file"), there.join("name"));
        _ = fs::remove_file(there.join("name"));
    };
    let errors: Vec<_> = thread::scope(|scope| {
        scope.spawn(|| repeat(&come_and_go));
        scope.spawn(|| repeat(&come_and_go));
        scope.spawn(|| repeat(&|| drop(file.metadata())));
        let errors = (0..3000).filter_map(|_| fs::remove_file(here.join("name")).err());
        let errors = errors.filter(|error| error.kind() != ErrorKind::NotFound).collect();
        finished.store(true, Ordering::Relaxed);
        errors
    });
    mounts.sh("fusermount3 -uz c");
    assert!(errors.is_empty(), "{} times: {}", errors.len(), errors[0]);
}
