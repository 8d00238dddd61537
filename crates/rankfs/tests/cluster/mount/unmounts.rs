//! `umount`, `syncfs` and `rankfs down` succeed only once all is safe.

use std::{fs, process::Command, thread, time::Duration};

use super::{Mounts, eventually};

#[test]
fn umount_and_syncfs_wait_for_a_rank_that_is_down() {
    enter_a_mount_namespace();
    for command in ["umount a", "sync -f a"] {
        let mounts = Mounts::start();
        mounts.sh("for n in $(seq 200); do test -e a/one; done");
        mounts.leave_changes_unsafe();
        let mut waiting = mounts.shell(command).spawn().unwrap();
        thread::sleep(Duration::from_secs(2));
        let early = waiting.try_wait().unwrap();
        mounts.start_missing();
        assert_eq!(early, None, "`{command}` did not wait");
        assert!(waiting.wait().unwrap().success());
        assert_eq!(fs::read(mounts.b.join("one/result")).unwrap(), b"data");
    }
}

#[test]
fn down_fails_rather_than_drop_changes() {
    enter_a_mount_namespace();
    let mounts = Mounts::start();
    mounts.leave_changes_unsafe();
    let down = mounts.shell("$RANKFS down").output().unwrap();
    assert!(
        !down.status.success() && String::from_utf8_lossy(&down.stderr).contains("not safe yet"),
        "{down:?}"
    );
    mounts.start_missing();
    eventually("the bytes arrive", || fs::read(mounts.b.join("one/result")).unwrap() == b"data");
}

#[test]
fn a_mount_that_is_the_last_in_its_namespace_can_be_killed() {
    enter_a_mount_namespace();
    let mounts = Mounts::start();
    let script = "mkdir c; exec unshare --mount sh -c 'umount a b; exec $RANKFS mount --foreground c'";
    let mut mount = mounts.shell(script).spawn().unwrap();
    let root = format!("/proc/{}/root{}/c/one", mount.id(), mounts.cluster.scratch().display());
    eventually("it serves", || fs::exists(&root).unwrap_or(false));
    mount.kill().unwrap();
    eventually("it has gone", || mount.try_wait().unwrap().is_some());
}

/// `mount -a` goes by the source in the table of mounts, and would fail if it tried again.
#[test]
fn a_line_of_fstab_is_known_to_be_mounted() {
    enter_a_mount_namespace();
    let mounts = Mounts::start();
    mounts.sh(r#"
        echo "$RANKFS_CLUSTER $PWD/a rankfs _netdev 0 0" > fstab
        [[ $(findmnt --noheadings --output FSTYPE "$PWD/a") == fuseblk.rankfs ]]
        mount --all --verbose --fstab fstab | grep 'already mounted'
    "#);
}

/// For this thread and all that it starts. The kernel ends a mount only with its last copy, so no other test may copy ours.
#[allow(unsafe_code, reason = "a call of the C library")]
fn enter_a_mount_namespace() {
    // SAFETY: the thread goes on sharing its descriptors with the others.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
    let script = "mount --make-rprivate / && { umount -alc -t fuse.rankfs,fuseblk.rankfs; true; }";
    assert!(Command::new("sh").args(["-c", script]).status().unwrap().success());
}

impl Mounts {
    /// A job on `a` writes to a file of rank 1. That rank's holder is killed with no standby left, and so is the job.
    fn leave_changes_unsafe(&self) {
        self.sh("touch a/one/result && sync a/one/result");
        let holders = [0, 1].map(|rank| self.holder(rank));
        for standby in self.cluster.servers().iter().filter(|name| !holders.contains(name)) {
            self.runtime.block_on(self.cluster.kill(standby));
        }
        let holder = self.cluster.pid(&holders[1]).unwrap();
        let job = format!(
            "os.write(os.open('a/one/result', os.O_WRONLY), b'data'); os.kill({holder}, 9); os.kill(os.getpid(), 9)"
        );
        self.sh(&format!("python3 -c \"import os; {job}\" || test $? = 137"));
    }
}
