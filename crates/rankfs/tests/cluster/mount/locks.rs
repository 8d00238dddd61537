//! File locks between mounts.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    process::Stdio,
    thread,
    time::Duration,
};

use rustix::{
    fs::{FlockOperation, fcntl_lock, flock},
    io::Errno,
};

use super::{Mounts, eventually};

#[test]
fn a_counter_under_a_lock_loses_no_increment_through_a_takeover() {
    let mounts = Mounts::start();
    mounts.sh("head -c 8 /dev/zero > a/counter");
    thread::scope(|scope| {
        for mount in [&mounts.a, &mounts.b, &mounts.b] {
            scope.spawn(|| {
                let file = File::options().read(true).write(true).open(mount.join("counter")).unwrap();
                for _ in 0..50 {
                    let mut count = [0; 8];
                    flock(&file, FlockOperation::LockExclusive).unwrap();
                    file.read_exact_at(&mut count, 0).unwrap();
                    file.write_all_at(&(u64::from_le_bytes(count) + 1).to_le_bytes(), 0).unwrap();
                    flock(&file, FlockOperation::Unlock).unwrap();
                }
            });
        }
        mounts.kill_holder(0);
    });
    assert_eq!(std::fs::read(mounts.a.join("counter")).unwrap(), 150u64.to_le_bytes());
}

#[test]
fn a_counter_under_a_lock_on_its_directory_loses_no_increment() {
    let script = r#"
        echo 0 > a/one/count
        add() { count=$(cat $1/count); sleep .02; echo $((count + 1)) > $1/count; }
        export -f add
        by_command() { for _ in {1..10}; do flock $1 bash -c "add $1"; done; }
        by_descriptor() { exec 9< $1; for _ in {1..10}; do flock 9; add $1; flock -u 9; done; }
        for mount in a b; do
            by_command $mount/one & by_descriptor $mount/one &
        done
        wait; cat b/one/count"#;
    assert_eq!(Mounts::start().sh(script), "40\n");
}

#[test]
fn a_call_that_waits_for_a_directorys_lock_does_not_wait_for_itself() {
    scene("directory");
}

/// In a PID namespace `/proc/locks` does not show such a lock, so only there can this fail.
#[test]
fn a_directorys_lock_lasts_while_an_orphan_of_its_taker_has_it() {
    let script = r#"
        setsid -w bash -c 'exec 9< a/one; flock 9; (sleep 2; ls a; touch begun; sleep 2; echo done > a/f) > /dev/null &'
        until [ -e begun ]; do sleep .1; done
        timeout -s KILL 600 flock b/one cat b/f"#;
    assert_eq!(Mounts::start().sh(script), "done\n");
}

#[test]
fn shared_locks_on_a_directory_do_not_wait_for_each_other() {
    Mounts::start().sh("timeout -s KILL 600 flock -s a/one flock -s b/one flock -s a/one ls a/one b/one");
}

#[test]
fn the_two_families_ignore_each_other_and_end_with_close() {
    use FlockOperation::{NonBlockingLockExclusive as Exclusive, NonBlockingLockShared as Shared};
    let mounts = Mounts::start();
    let other = File::create(mounts.b.join("f")).unwrap();
    let reader = File::open(mounts.a.join("f")).unwrap();
    fcntl_lock(&reader, Shared).unwrap();
    assert_eq!(fcntl_lock(&other, Exclusive), Err(Errno::AGAIN));
    flock(&other, Exclusive).unwrap();
    assert_eq!(flock(&reader, Shared), Err(Errno::AGAIN));

    // Closing any descriptor of a file ends the process's fcntl locks on it.
    drop(File::open(mounts.a.join("f")));
    fcntl_lock(&other, Exclusive).unwrap();
    drop(other);
    eventually("the flock ends", || flock(&reader, Shared).is_ok());
}

#[test]
fn a_signal_ends_the_wait_for_a_lock_and_leaves_none() {
    let mounts = Mounts::start();
    let holder = File::create(mounts.a.join("f")).unwrap();
    flock(&holder, FlockOperation::LockExclusive).unwrap();
    // flock(1) times out with an alarm, and then exits with this status.
    assert_eq!(mounts.shell("flock -w 0.3 -E 42 b/f true").status().unwrap().code(), Some(42));
    flock(&holder, FlockOperation::Unlock).unwrap();
    mounts.sh("flock -n a/f true");
}

/// The requests of both mounts wait for the rank, so those of whichever comes first are granted after their callers left.
#[test]
fn a_wait_that_was_given_up_gets_nobody_refused() {
    let mounts = Mounts::start();
    let script = r#"
        job() {
            exec 8< $2/one/$1 9< $3/one/$1; touch opened.$1
            until [ -e down ]; do sleep .1; done
            [ "$(flock -w 0.3 -E 42 8; echo $?)" = 42 ]
            touch gave_up.$1; flock -n 9
        }
        touch a/one/{1..8}; sync a/one
        for n in 1 3 5 7; do
            job $n a b & jobs+=($!)
            job $((n + 1)) b a & jobs+=($!)
        done
        for job in ${jobs[@]}; do wait $job; done"#;
    let mut jobs = mounts.shell(script).spawn().unwrap();
    let all_have = |word| (1..=8).all(|n| mounts.cluster.scratch().join(format!("{word}.{n}")).exists());
    eventually("all have opened their files", || all_have("opened"));
    mounts.take_down(1);
    mounts.sh("touch down");
    eventually("all have given up", || all_have("gave_up"));
    mounts.start_missing();
    assert!(jobs.wait().unwrap().success());
}

/// The kernel gives a new opening the owner's name of one that has just ended, often before it has told the mount.
#[test]
fn a_counter_whose_file_is_opened_anew_for_each_lock_loses_no_increment() {
    let mounts = Mounts::start();
    mounts.sh("head -c 8 /dev/zero > a/counter");
    let open = || File::options().read(true).write(true).open(mounts.a.join("counter")).unwrap();
    thread::scope(|scope| {
        let count = || {
            for _ in 0..40 {
                let (file, mut count) = (open(), [0; 8]);
                flock(&file, FlockOperation::LockExclusive).unwrap();
                file.read_exact_at(&mut count, 0).unwrap();
                thread::sleep(Duration::from_millis(5));
                file.write_all_at(&(u64::from_le_bytes(count) + 1).to_le_bytes(), 0).unwrap();
            }
        };
        let counters = [(); 3].map(|()| scope.spawn(count));
        // Its writes make the end of each opening slow.
        let other = open();
        while !counters.iter().all(|counter| counter.is_finished()) {
            other.write_all_at(&[1; 8192], 8192).and_then(|()| other.sync_all()).unwrap();
        }
    });
    assert_eq!(std::fs::read(mounts.b.join("counter")).unwrap()[..8], 120u64.to_le_bytes());
}

#[test]
fn a_lock_that_was_waited_for_is_held_though_a_copy_of_the_descriptor_was_closed_meanwhile() {
    let mounts = Mounts::start();
    let [file, rival] = [&mounts.a, &mounts.b].map(|mount| File::create(mount.join("f")).unwrap());
    fcntl_lock(&rival, FlockOperation::LockExclusive).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| fcntl_lock(&file, FlockOperation::LockExclusive).unwrap());
        thread::sleep(Duration::from_millis(300));
        drop(file.try_clone().unwrap());
        fcntl_lock(&rival, FlockOperation::Unlock).unwrap();
    });
    assert_eq!(fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive), Err(Errno::AGAIN));
}

/// Runs one of the scenes in `locks.c`, on a cluster of its own.
fn scene(name: &str) {
    let mounts = Mounts::start();
    mounts.compile("locks", include_str!("locks.c"));
    mounts.sh(&format!("timeout -s KILL 600 ./locks {name}"));
}

#[test]
fn a_lock_passes_on_the_open_file_beside_it() {
    scene("beside");
}

#[test]
fn a_job_that_exits_passes_on_its_other_files_before_its_lock() {
    scene("exits");
}

#[test]
fn an_unlock_passes_on_stores_through_a_mapping() {
    scene("mapped");
}

#[test]
fn a_grant_renews_a_mapping_of_another_file() {
    scene("renewed");
}

#[test]
fn an_unlock_passes_on_a_childs_stores_to_a_file_that_it_inherited() {
    scene("mapped_by_child");
}

#[test]
fn an_unlock_passes_on_a_childs_stores_to_a_file_from_outside_the_job() {
    scene("mapped_by_grandchild");
}

#[test]
fn a_grant_does_not_write_back_a_strangers_stores() {
    scene("mapped_by_stranger");
}

#[test]
fn a_daemon_that_has_inherited_a_lock_changes_nothing_once_that_is_lost() {
    scene("daemon_evicted");
}

#[test]
fn a_daemon_that_closes_an_inherited_lock_passes_on_its_other_files() {
    scene("daemon_closes");
}

#[test]
fn an_orphan_in_a_holders_process_group_changes_nothing_once_the_lock_is_lost() {
    scene("orphan_evicted");
}

#[test]
fn stores_under_a_lost_lock_are_not_written_back() {
    scene("mapped_and_evicted");
    scene("mapped_and_evicted_with_record");
}

#[test]
fn a_holders_close_passes_on_its_other_files_before_it_returns() {
    scene("closes");
}

#[test]
fn a_mapping_shows_no_old_page_under_a_lost_lock() {
    scene("stale_page");
}

#[test]
fn an_exec_that_closes_a_locked_file_does_not_wait_for_itself() {
    scene("execs");
}

#[test]
fn a_job_that_has_lost_its_lock_changes_nothing_and_is_told_when_it_unlocks() {
    scene("evicted");
}

#[test]
fn a_lock_that_is_granted_after_its_descriptor_was_closed_is_not_kept() {
    scene("closed");
}

#[test]
fn one_of_two_processes_that_wait_for_each_other_is_told() {
    scene("crossed");
}

#[test]
fn so_is_one_of_two_on_different_mounts() {
    scene("crossed_between_mounts");
}

#[test]
fn those_who_wait_in_a_line_are_not_told_of_a_deadlock() {
    scene("queued");
}

#[test]
fn a_lock_is_not_refused_after_its_holders_last_close() {
    scene("closed_late");
}

#[test]
fn a_record_lock_on_a_sealed_file_ends_with_the_close_of_a_copy() {
    scene("sealed");
}

#[test]
fn a_drain_ends_while_a_job_keeps_its_lock() {
    Mounts::start().sh("exec 9> a/one/lock; flock 9
        timeout 600 $RANKFS rank drain 1
        if flock -n b/one/lock true; then false; fi
        echo kept >&9; flock -u 9
        flock -n b/one/lock grep kept b/one/lock");
}

#[test]
fn a_process_can_lock_over_any_number_of_its_own_ranges() {
    scene("ranges");
}

#[test]
fn a_dead_rank_holds_up_no_lock_of_a_job_that_never_used_it_and_a_signal_ends_a_wait_for_one_there() {
    let mounts = Mounts::start();
    mounts.compile("locks", include_str!("locks.c"));
    mounts.sh("echo old > a/one/f; touch a/one/lock");
    let mut stranger = mounts.shell("exec ./locks stuck").stdin(Stdio::piped()).spawn().unwrap();
    let said = |word: &str| fs::exists(mounts.cluster.scratch().join(word)).unwrap();
    eventually("it has written", || said("written"));
    mounts.take_down(1);
    mounts.sh("timeout -s KILL 600 ./locks beside");
    drop(stranger.stdin.take());
    eventually("its wait ends", || said("interrupted"));

    mounts.start_missing();
    mounts.sh("timeout 600 flock b/one/lock true");
    stranger.kill().unwrap();
    stranger.wait().unwrap();
}
