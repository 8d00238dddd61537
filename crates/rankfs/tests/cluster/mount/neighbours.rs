//! Jobs that share a mount do not hold each other up, and a killed one goes. In each test the wait that must not
//! happen would last for as long as the rank is down, or for minutes.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    process::{Child, Stdio},
    thread,
    time::Duration,
};

use rustix::{
    fs::{Dir, Mode, OFlags, open},
    process::{Pid, Signal, kill_process},
};

use super::{Mounts, eventually, names};

/// Runs the work beside the test, which fails if it does not end.
#[track_caller]
fn ends<T: Send + 'static>(what: &str, work: impl FnOnce() -> T + Send + 'static) -> T {
    let worker = thread::spawn(work);
    eventually(what, || worker.is_finished());
    worker.join().unwrap()
}

/// A job with 900 written outputs open, whose rank is then taken down. SIGTERM makes it exit as a shell would.
fn job_with_outputs(mounts: &Mounts) -> Child {
    let source = "#include <fcntl.h>\n#include <signal.h>\n#include <stdio.h>\n#include <unistd.h>
        void leave(int signal) { _exit(128 + signal); }
        int main(void) { char name[32]; signal(SIGTERM, leave);
        for (int n = 0; n < 900; n++) { sprintf(name, \"a/one/%d\", n); write(creat(name, 0644), \"x\", 1); }
        creat(\"written\", 0644); pause(); }";
    mounts.compile("job", source);
    let job = mounts.shell("exec ./job").spawn().unwrap();
    eventually("it has written", || mounts.cluster.scratch().join("written").exists());
    mounts.sh("sync a/one");
    mounts.take_down(1);
    job
}

#[test]
fn a_job_with_many_outputs_dies_while_their_rank_is_down_and_its_writes_are_kept() {
    for signal in [Signal::KILL, Signal::TERM] {
        let mounts = Mounts::start();
        let mut job = job_with_outputs(&mounts);
        kill_process(Pid::from_child(&job), signal).unwrap();
        eventually("it has gone", || job.try_wait().unwrap().is_some());
        mounts.start_missing();
        eventually("its writes are there", || mounts.sh("cat b/one/*").len() == 900);
    }
}

/// If it went, it could be run again elsewhere, and its pages would then land on top of the rerun's writes.
#[test]
fn a_killed_job_stays_until_its_mapped_pages_are_committed() {
    let mounts = Mounts::start();
    let source = "#include <fcntl.h>\n#include <sys/mman.h>\n#include <unistd.h>
        int main(void) { char *page = mmap(0, 1, PROT_WRITE, MAP_SHARED, open(\"a/one/f\", O_RDWR), 0);
        *page = 'x'; creat(\"written\", 0644); pause(); }";
    mounts.compile("job", source);
    mounts.sh("printf o > b/one/f; sync b/one/f");
    let mut job = mounts.shell("exec ./job").spawn().unwrap();
    eventually("it has written", || mounts.cluster.scratch().join("written").exists());
    mounts.take_down(1);
    job.kill().unwrap();
    thread::sleep(Duration::from_secs(1));
    let early_end = job.try_wait().unwrap();
    mounts.start_missing();
    job.wait().unwrap();
    assert_eq!((early_end, mounts.sh("cat b/one/f").as_str()), (None, "x"));
}

#[test]
fn reading_ahead_from_a_rank_that_is_down_holds_up_no_other_reader() {
    let mounts = Mounts::start();
    mounts.sh("truncate -s 1G b/one/input; sync b/one/input; head -c 1M /dev/zero > b/other");
    let source = "#include <fcntl.h>\n#include <stdio.h>\n#include <sys/wait.h>\n#include <unistd.h>
        int main(void) { int input = open(\"a/one/input\", O_RDONLY); creat(\"opened\", 0644); getchar();
        for (long part = 0; part < 300; part++) if (!fork()) _exit(posix_fadvise(input, part << 20, 4096, POSIX_FADV_WILLNEED));
        while (wait(0) > 0) {} }";
    mounts.compile("prefetch", source);
    let mut job = mounts.shell("exec ./prefetch").stdin(Stdio::piped()).spawn().unwrap();
    eventually("it has opened its input", || mounts.cluster.scratch().join("opened").exists());
    mounts.take_down(1);
    drop(job.stdin.take());
    thread::sleep(Duration::from_millis(500));
    let other = mounts.a.join("other");
    assert_eq!(ends("the other file is read", || fs::read(other).unwrap().len()), 1 << 20);
    mounts.start_missing();
    assert!(job.wait().unwrap().success());
}

/// The file is on rank 0, and its only name on rank 1.
#[test]
fn a_stat_does_not_wait_for_another_process_to_remove_a_name() {
    let mounts = Mounts::start();
    mounts.sh("touch b/f; ln b/f b/one/f; rm b/f");
    let file = File::from(open(mounts.a.join("one/f"), OFlags::PATH, Mode::empty()).unwrap());
    mounts.take_down(1);
    let mut remover = mounts.shell("exec unlink a/one/f").spawn().unwrap();
    thread::sleep(Duration::from_millis(500));
    assert_eq!(ends("the stat returns", move || file.metadata().unwrap().nlink()), 1);
    mounts.start_missing();
    assert!(remover.wait().unwrap().success());
}

#[test]
fn open_directories_keep_to_their_share_of_memory_and_still_list_every_name() {
    let mounts = Mounts::start();
    let (top, count) = (mounts.a.join("one"), 1100);
    (0..count).for_each(|number| drop(File::create(top.join(format!("{number:0250}"))).unwrap()));
    let process = procfs::process::Process::new(mounts.cluster.pid("mount0").unwrap() as i32).unwrap();
    let resident_mib = || process.status().unwrap().vmrss.unwrap() >> 10;
    let before = resident_mib();
    let start = |_| {
        let mut directory = Dir::new(File::open(&top).unwrap()).unwrap();
        directory.next().unwrap().unwrap();
        directory
    };
    // Each would keep 300 KiB.
    let _open: Vec<_> = (0..800).map(start).collect();
    assert!(resident_mib() < before + 100, "it has grown from {before} MiB to {}", resident_mib());

    let removed =
        fs::read_dir(&top).unwrap().map(|entry| fs::remove_file(entry.unwrap().path()).unwrap()).count();
    assert_eq!((removed, names(&top).len()), (count, 0));
}
