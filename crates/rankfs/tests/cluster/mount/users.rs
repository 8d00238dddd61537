//! Many users on one mount, and other ways to mount. These need root.

use std::{
    fs::{self, File},
    io::{ErrorKind, Read, Write},
    os::{
        fd::AsRawFd,
        unix::{
            fs::MetadataExt,
            net::{UnixListener, UnixStream},
        },
    },
    path::Path,
    thread,
};

use rustix::{
    fs::{Dir, Gid, Mode, OFlags, Uid, getxattr, open},
    thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid},
};

use super::{Mounts, eventually};

pub fn as_root() -> Option<Mounts> {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        eprintln!("skipped: only root can act as other users");
    }
    is_root.then(Mounts::start)
}

/// Makes this thread that user, in a way that it can undo.
fn become_user(id: u32, groups: &[u32]) {
    set_thread_res_uid(None, Uid::ROOT, None).unwrap();
    set_thread_groups(&groups.iter().map(|&group| Gid::from_raw(group)).collect::<Vec<_>>()).unwrap();
    set_thread_res_gid(None, Gid::from_raw(id), None).unwrap();
    set_thread_res_uid(None, Uid::from_raw(id), None).unwrap();
}

pub fn as_user<T: Send>(id: u32, groups: &[u32], work: impl FnOnce() -> T + Send) -> T {
    let as_user = || {
        become_user(id, groups);
        work()
    };
    thread::scope(|scope| scope.spawn(as_user).join().unwrap())
}

fn group_reads(mount: &Path) -> u64 {
    let mut counters = [0; 256];
    let length = getxattr(mount, "system.rankfs.counters", &mut counters).unwrap();
    str::from_utf8(&counters[..length]).unwrap().rsplit("group_reads=").next().unwrap().parse().unwrap()
}

#[test]
fn groups_count_from_the_moment_that_they_change_and_are_read_only_if_they_matter() {
    let Some(mounts) = as_root() else { return };
    mounts.sh("cd a; install -m 640 -g 2000 /dev/null members; install -m 604 -g 2000 /dev/null others
        install -m 644 /dev/null public; install -d -o 1001 home; install -d -m 2777 -g 2000 project");
    as_user(1001, &[2000], || {
        fs::read(mounts.a.join("public")).unwrap();
        fs::create_dir(mounts.a.join("home/d")).unwrap();
        fs::write(mounts.a.join("home/d/f"), "x").unwrap();
        fs::rename(mounts.a.join("home/d/f"), mounts.a.join("home/f")).unwrap();
        assert_eq!(group_reads(&mounts.a), 0);

        for (round, groups) in [&[2000][..], &[], &[2000]].into_iter().enumerate() {
            become_user(1001, groups);
            let is_member = !groups.is_empty();
            let opens = ["members", "others"].map(|name| File::open(mounts.a.join(name)).is_ok());
            assert_eq!(opens, [is_member, !is_member]);
            let path = mounts.a.join(format!("project/{round}"));
            let made = File::from(open(path, OFlags::CREATE, Mode::from(0o2710)).unwrap());
            assert_eq!(made.metadata().unwrap().mode() & 0o2000 != 0, is_member);
        }
    });
}

#[test]
fn a_stranger_links_only_to_what_it_may_read_and_write() {
    let Some(mounts) = as_root() else { return };
    let is_protected = fs::read("/proc/sys/fs/protected_hardlinks").unwrap().starts_with(b"1");
    mounts
        .sh("cd a; chmod 777 one; install -m 644 /dev/null closed; install -m 660 -g 2000 /dev/null shared");
    let link = |name| fs::hard_link(mounts.a.join(name), mounts.a.join("one").join(name)).is_ok();
    assert_eq!(as_user(1001, &[2000], || ["closed", "shared"].map(link)), [!is_protected, true]);
}

#[test]
fn a_stranger_reaches_no_closed_pipe_or_socket() {
    let Some(mounts) = as_root() else { return };
    let (pipe, socket) = (mounts.a.join("pipe"), mounts.a.join("socket"));
    let _listener = UnixListener::bind(&socket).unwrap();
    mounts.sh("mkfifo -m 600 a/pipe; chmod 660 a/socket; chgrp 2000 a/socket");
    let both_ends =
        |path: &Path| File::from(open(path, OFlags::RDWR | OFlags::NONBLOCK, Mode::empty()).unwrap());
    let mut ours = both_ends(&pipe);
    as_user(1002, &[], || {
        let checked = open(mounts.a.join("pipe"), OFlags::PATH, Mode::empty()).unwrap();
        let reopened =
            open(format!("/proc/thread-self/fd/{}", checked.as_raw_fd()), OFlags::RDWR, Mode::empty());
        assert_eq!(reopened.unwrap_err(), rustix::io::Errno::ACCESS);
        assert!(UnixStream::connect(&socket).is_err());
    });
    assert_eq!(ours.read(&mut [0; 8]).unwrap_err().kind(), ErrorKind::WouldBlock);
    as_user(1001, &[2000], || UnixStream::connect(&socket).unwrap());
    both_ends(&pipe).write_all(b"x").unwrap();
    assert_eq!(ours.read(&mut [0; 8]).unwrap(), 1);
}

#[test]
fn an_open_directory_can_be_read_after_a_chmod() {
    let Some(mounts) = as_root() else { return };
    mounts.sh("install -d -o 1001 a/d; touch a/d/f");
    let directory = as_user(1001, &[], || File::open(mounts.a.join("d")).unwrap());
    mounts.sh("chmod 300 b/d");
    as_user(1001, &[], || {
        assert_eq!(Dir::new(directory).unwrap().map(Result::unwrap).count(), 3);
        assert!(File::open(mounts.a.join("d")).is_err());
    });
}

#[test]
fn a_detached_mount_that_is_stopped_leaves_its_successor_mounted() {
    let Some(mounts) = as_root() else { return };
    mounts.sh("mkdir c");
    let mut old = mounts.shell("exec $RANKFS mount --foreground c 2>old.log").spawn().unwrap();
    let path = mounts.a.with_file_name("c");
    eventually("it is mounted", || path.join("one").exists());
    let log = File::create(path.join("log")).unwrap();
    mounts.sh(&format!("umount -l c; $RANKFS mount c; kill {}", old.id()));
    eventually("it has tried", || mounts.sh("cat old.log").contains("unmounting"));
    drop(log);
    old.wait().unwrap();
    mounts.sh("fusermount3 -u c");
}

#[test]
fn each_user_has_their_own_permissions() {
    let Some(mounts) = as_root() else { return };
    mounts.sh(r#"
        member() { setpriv --reuid 1001 --regid 1001 --groups 2000 "$@"; }
        stranger() { setpriv --reuid 1002 --regid 1002 --clear-groups "$@"; }
        denied() { { "$@" 2>&1 && exit 1; true; } | grep -q 'Permission denied'; }
        install -d -m 2770 -g 2000 a/project
        member sh -c 'echo secret > a/project/f'
        [[ $(stat -c %u:%g b/project/f) == 1001:2000 ]]
        denied stranger cat a/project/f
        chmod 2775 b/project
        stranger cat a/project/f
        denied stranger sh -c 'echo >> a/project/f'
        denied stranger rm -f a/project/f
        chmod 640 b/project/f
        denied stranger cat a/project/f

        install -m 750 -g 2000 /bin/true a/program
        member sh -c b/program
        denied stranger sh -c b/program

        mkfifo -m 600 a/pipe
        stranger stat a/pipe
        denied stranger sh -c 'exec 3<>a/pipe'
    "#);
}

#[test]
fn open_heeds_the_limits_of_the_credential() {
    let Some(mounts) = as_root() else { return };
    mounts.sh(r#"
        install -m 600 -o 1001 /dev/null a/one/private; install -m 666 /dev/null a/one/public
        $RANKFS credential issue guest --root-squash --read-only --path /one
        mkdir c; $RANKFS --cluster guest mount c -o root=/one
        trap 'fusermount3 -uz c' EXIT
        cat c/public; [[ ! -w c/public ]] || exit 1
        { cat c/private 2>&1 && exit 1; true; } | grep 'Permission denied'
        { sh -c 'exec 3>>c/public' 2>&1 && exit 1; true; } | grep Read-only
    "#);
}

#[test]
fn a_helper_for_fstab_mounts_a_directory_in_the_background() {
    let Some(mounts) = as_root() else { return };
    mounts.sh(r#"
        echo hello > a/one/f
        mkdir c; ln -s "$RANKFS" mount.rankfs
        { ./mount.rankfs cluster c -o root=/none 2>&1 && exit 1; true; } | grep 'no such file'
        ./mount.rankfs cluster c -n -o ro,_netdev,root=/one
        trap 'fusermount3 -u c' EXIT
        [[ $(ls c) == f && $(< c/f) == hello ]]
        { touch c/g 2>&1 && exit 1; true; } | grep Read-only
    "#);
}

#[test]
fn the_helper_takes_the_flags_of_mount() {
    let Some(mounts) = as_root() else { return };
    mounts.sh(r#"
        mkdir c; ln -s "$RANKFS" mount.rankfs
        ./mount.rankfs cluster c -f -n -v -o rw
        [[ ! -e c/one ]]
        { ./mount.rankfs cluster c -f -o rsize=1 2>&1 && exit 1; true; } | grep 'unknown mount option'
        ./mount.rankfs cluster c -snv -o rsize=1,ro | grep 'is mounted on'
        trap 'fusermount3 -u c' EXIT
        { touch c/g 2>&1 && exit 1; true; } | grep Read-only
    "#);
}

#[test]
fn a_second_mount_in_one_place_is_refused_even_if_the_first_is_dead() {
    let Some(mounts) = as_root() else { return };
    let mount_again = r#"
        ln -sfn a link
        for place in a a/ link b/../a; do
            { $RANKFS mount $place 2>&1 && exit 1; true; } | grep 'already mounted'
        done
        [[ $(grep -c " $PWD/a " /proc/self/mounts) == 1 ]]
    "#;
    mounts.sh(mount_again);
    mounts.runtime.block_on(mounts.cluster.kill("mount0"));
    mounts.sh(mount_again);
}

#[test]
fn a_strangers_write_takes_a_files_privileges_whoever_opened_it() {
    let Some(mounts) = as_root() else { return };
    let (path, capability) = (mounts.a.join("tool"), "security.capability");
    let mut file = File::create(&path).unwrap();
    file.write_all(b"root's").unwrap();
    mounts.sh("chmod 4777 a/tool");
    let net_raw = [0x0200_0001_u32, 1 << 13, 0, 0, 0].map(u32::to_le_bytes).concat();
    rustix::fs::setxattr(&path, capability, &net_raw, rustix::fs::XattrFlags::empty()).unwrap();
    as_user(7001, &[], || file.write_all(b" no more").unwrap());
    assert_eq!(mounts.b.join("tool").metadata().unwrap().mode() & 0o7777, 0o777);
    assert_eq!(getxattr(mounts.b.join("tool"), capability, &mut [0; 64]), Err(rustix::io::Errno::NODATA));
}
