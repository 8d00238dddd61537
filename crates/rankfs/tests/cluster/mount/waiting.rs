//! While a rank is down.

use std::{
    fs::{self, File},
    io::Write,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use rankfs_proto::time::CACHE_LEASE;
use rustix::{
    fs::{FlockOperation, flock},
    process::{Pid, Signal, kill_process},
};

use super::{Mounts, eventually, names};

fn signal(child: &Child, signal: Signal) {
    kill_process(Pid::from_child(child), signal).unwrap();
}

#[test]
fn calls_wait_for_their_rank_and_others_go_on() {
    let mounts = Mounts::start();
    mounts.sh("mkdir -p a/zero a/one/deep/job; cat b/one/deep/job/none || true");
    mounts.take_down(0);
    thread::scope(|scope| {
        // Far more than the mount has threads.
        for number in 0..50 {
            let path = mounts.b.join(format!("zero/{number}"));
            scope.spawn(|| fs::write(path, "x").unwrap());
        }
        thread::sleep(CACHE_LEASE + Duration::from_secs(1));
        for mount in [&mounts.a, &mounts.b] {
            let mut file =
                File::options().append(true).create(true).open(mount.join("one/deep/job/out")).unwrap();
            file.write_all(&[1; 100_000]).unwrap();
            file.sync_all().unwrap();
        }
        assert_eq!(mounts.a.join("one/deep/job/out").metadata().unwrap().len(), 200_000);
        mounts.start_missing();
    });
    assert_eq!(names(&mounts.a.join("zero")).len(), 50);
}

#[test]
fn a_waiting_process_can_be_killed_and_a_caught_signal_repeats_nothing() {
    let mounts = Mounts::start();
    // It catches SIGUSR1 without SA_RESTART, so it would see any EINTR. Listing first caches the absence.
    let source = "#include <signal.h>\n#include <sys/stat.h>\n#include <stdio.h>\nvoid ignore(int s) {}
        int main(int c, char **v) { sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, 0);
        fclose(fopen(v[2], \"w\")); return mkdir(v[1], 0755) != 0; }";
    mounts.compile("mkdir", source);
    mounts.sh("mkdir a/one/{killed,caught}; sync a/one; ls a/one/{killed,caught}");
    mounts.take_down(1);
    let [mut killed, mut caught] = ["killed", "caught"].map(|name| {
        let (program, started) =
            (mounts.cluster.scratch().join("mkdir"), mounts.cluster.scratch().join(name));
        let child =
            Command::new(program).arg(mounts.a.join("one").join(name).join("new")).arg(&started).spawn();
        eventually("it has started", || started.exists());
        child.unwrap()
    });
    for _ in 0..10 {
        thread::sleep(Duration::from_millis(50));
        signal(&caught, Signal::USR1);
    }
    signal(&killed, Signal::TERM);
    eventually("it dies", || killed.try_wait().unwrap().is_some());
    assert!(caught.try_wait().unwrap().is_none());

    mounts.start_missing();
    assert!(caught.wait().unwrap().success());
    assert_eq!(names(&mounts.b.join("one/caught")), ["new"]);
}

#[test]
fn an_exec_that_closes_a_written_file_waits_for_its_rank_and_no_longer() {
    let mounts = Mounts::start();
    let source = "#include <fcntl.h>\n#include <unistd.h>
        int main(void) { char go; write(open(\"a/one/f\", O_CREAT | O_WRONLY | O_CLOEXEC, 0644), \"x\", 1);
        creat(\"written\", 0644); read(0, &go, 1); return execlp(\"true\", \"true\", NULL); }";
    mounts.compile("exec", source);
    let mut child = mounts.shell("exec ./exec").stdin(Stdio::piped()).spawn().unwrap();
    eventually("it has written", || mounts.cluster.scratch().join("written").exists());
    mounts.take_down(1);
    drop(child.stdin.take());
    thread::sleep(Duration::from_secs(1));
    mounts.start_missing();
    eventually("it ends", || child.try_wait().unwrap().is_some());
    assert_eq!(mounts.sh("cat b/one/f"), "x");
}

/// The writer is a process of its own. Any child of this one would close its copies of the descriptors, and so commit them.
#[test]
fn writes_that_an_eviction_loses_are_reported() {
    let mounts = Mounts::start();
    let source = "#include <assert.h>\n#include <errno.h>\n#include <fcntl.h>\n#include <sys/file.h>\n#include <unistd.h>
        static char bytes[9 << 20];
        int main(void) { int uploaded = creat(\"a/uploaded\", 0644), locked = creat(\"a/locked\", 0644);
        assert(flock(locked, LOCK_EX) == 0);
        assert(write(uploaded, bytes, sizeof bytes) == sizeof bytes && write(locked, \"under the lock\", 14) == 14);
        write(1, bytes, 1); read(0, bytes, 1);
        assert(fsync(uploaded) == -1 && errno == EIO); assert(fsync(locked) == -1 && errno == EIO); }";
    mounts.compile("writer", source);
    let mut writer =
        mounts.shell("exec ./writer").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(writer.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    mounts.cluster.pause("mount0");
    let other = File::open(mounts.b.join("locked")).unwrap();
    flock(&other, FlockOperation::LockExclusive).unwrap();
    mounts.cluster.resume("mount0");

    assert!(writer.wait().unwrap().success(), "an fsync did not give EIO");
    assert_eq!(
        mounts.sh("touch a/after || test -e b/after || { cat b/uploaded b/locked; echo refused; }"),
        "refused\n"
    );
}

/// The reader is a process of its own too. Each child of this one would wait for the paused mount, to close its copy of the descriptor.
#[test]
fn a_read_under_a_lock_that_an_eviction_took_fails_even_once_the_lock_is_given_up() {
    let mounts = Mounts::start();
    fs::write(mounts.b.join("count"), "1").unwrap();
    let source = "#include <assert.h>\n#include <errno.h>\n#include <fcntl.h>\n#include <sys/file.h>\n#include <unistd.h>
        int main(void) { char bytes[2] = {0}; int ours = open(\"a/count\", O_RDONLY);
        assert(flock(ours, LOCK_EX) == 0);
        write(1, bytes, 1); read(0, bytes, 1);
        assert(pread(ours, bytes, 1, 0) == -1 && errno == EIO);
        assert(open(\"a/count\", O_RDONLY) == -1 && errno == EIO);
        assert(flock(ours, LOCK_UN) == -1 && errno == EIO);
        assert(pread(ours, bytes, 1, 0) == -1 && errno == EIO); }";
    mounts.compile("reader", source);
    let mut reader =
        mounts.shell("exec ./reader").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    std::io::Read::read_exact(reader.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    let theirs = File::open(mounts.b.join("count")).unwrap();
    mounts.cluster.pause("mount0");
    flock(&theirs, FlockOperation::LockExclusive).unwrap();
    mounts.cluster.resume("mount0");

    assert!(reader.wait().unwrap().success(), "the reader got a wrong answer");
}

/// Linux ends the other threads of such a program as if they were killed, and the last of them closes its files.
#[test]
fn a_program_with_threads_that_exits_waits_until_its_output_is_committed() {
    let mounts = Mounts::start();
    let source = "#include <fcntl.h>\n#include <pthread.h>\n#include <unistd.h>
        void *idle(void *nothing) { for (;;) pause(); }
        int main(void) { char go; pthread_t thread; for (int n = 0; n < 32; n++) pthread_create(&thread, 0, idle, 0);
        write(creat(\"a/one/f\", 0644), \"x\", 1); creat(\"written\", 0644); read(0, &go, 1); return 0; }";
    mounts.compile("threads", source);
    let mut child = mounts.shell("exec ./threads").stdin(Stdio::piped()).spawn().unwrap();
    eventually("it has written", || mounts.cluster.scratch().join("written").exists());
    mounts.take_down(1);
    drop(child.stdin.take());
    thread::sleep(Duration::from_secs(1));
    assert_eq!(child.try_wait().unwrap(), None);
    mounts.start_missing();
    assert!(child.wait().unwrap().success());
    assert_eq!(mounts.sh("cat b/one/f"), "x");
}

/// The first two changes are sent to a holder that never reads them, and the others are not sent while their jobs live.
/// Landing late, they would undo the work of a rerun.
#[test]
fn a_killed_jobs_changes_do_not_happen_when_their_rank_comes_back() {
    let mounts = Mounts::start();
    mounts.sh("mkdir b/one/{1..4}; install -m 644 /dev/null b/one/out; for n in {1..4}; do cp -p b/one/out b/one/$n; done");
    // The look-ups must come from the cache, which a client may use once its read grants are durable.
    mounts.sh("for _ in {1..4}; do stat a/one/?/out; touch a/one/mark; sync a/one; done");
    let start_and_kill = |(program, arguments): (&str, &str)| {
        let mut job = mounts.shell(&format!("exec {program} {arguments}")).spawn().unwrap();
        let state = format!("/proc/{}/stat", job.id());
        eventually("it waits", || fs::read_to_string(&state).unwrap().contains(&format!("({program}) S")));
        thread::sleep(Duration::from_millis(100));
        job.kill().unwrap();
        job.wait().unwrap();
    };
    let (holder, survivor) = (mounts.holder(1), mounts.holder(0));
    let kill = |name: &String| mounts.runtime.block_on(mounts.cluster.kill(name));
    mounts.cluster.servers().iter().filter(|name| ![&holder, &survivor].contains(name)).for_each(kill);
    mounts.cluster.pause(&holder);
    [("unlink", "a/one/1/out"), ("chmod", "0 a/one/2/out")].into_iter().for_each(start_and_kill);
    kill(&holder);
    [("unlink", "a/one/3/out"), ("chmod", "0 a/one/4/out")].into_iter().for_each(start_and_kill);

    mounts.start_missing();
    mounts.sh("touch a/one/mark; sync a/one");
    assert_eq!(mounts.sh("stat -c %a b/one/{1..4}/out"), "644\n".repeat(4));
}
