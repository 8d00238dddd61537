//! A short run of the differential test, and the wrong answers that longer ones have found. These need root.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::{MetadataExt, OpenOptionsExt, chown},
    path::Path,
};

use rankfs_differential::{Options, run};
use rustix::{
    fs::{
        AtFlags, CWD, Dir, FallocateFlags, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT, XattrFlags,
        fallocate, getxattr, listxattr, removexattr, setxattr, utimensat,
    },
    io::Errno,
};

use super::users::{as_root, as_user};
use crate::harness::BINARY;

const CAPABILITY: &str = "security.capability";

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().mode() & 0o7777
}

#[test]
fn random_calls_get_the_answers_of_a_local_disk() {
    compare_with_a_disk(false);
}

#[test]
fn random_calls_get_the_answers_of_a_local_disk_while_the_mounts_are_replaced() {
    compare_with_a_disk(true);
}

fn compare_with_a_disk(replace: bool) {
    const EXT4: i64 = 0xEF53;
    let (disk, scratch) = (std::env::temp_dir(), std::env::temp_dir());
    if !rustix::process::geteuid().is_root() || rustix::fs::statfs(&disk).unwrap().f_type != EXT4 {
        return eprintln!("skipped: it needs root, and ext4 in {}", disk.display());
    }
    let report =
        run(&Options { binary: BINARY.into(), seed: 1, steps: 1400, disk, scratch, replace }).unwrap();
    assert_eq!(report.faults.replacements > 0, replace, "{report}");
    assert!(report.faults.moves > 0 && report.faults.takeovers > 0 && report.tally.holes > 0, "{report}");
    assert!(report.under_jobs.0 > 0 && report.under_jobs.1 > 0, "{report}");
}

#[test]
fn set_id_bits_and_times_follow_the_rules_of_a_local_disk() {
    let Some(mounts) = as_root() else { return };
    mounts.sh("cd a; install -m 4777 /dev/null by-root; install -m 4777 /dev/null by-user; install -d -m 2777 -g 2000 d");
    let open = |name| File::options().write(true).open(mounts.a.join(name)).unwrap();
    let allocate = |file: &File| fallocate(file, FallocateFlags::empty(), 0, 10).unwrap();
    let (by_root, by_user) = (open("by-root"), as_user(1001, &[], || open("by-user")));
    as_user(1001, &[], || allocate(&by_root));
    allocate(&by_user);
    assert_eq!([mode(&mounts.b.join("by-root")), mode(&mounts.b.join("by-user"))], [0o777, 0o4777]);

    // Without group execute, set-gid survives the change of a member and of nobody else.
    mounts.sh("install -m 2666 -g 2000 /dev/null a/shared");
    for (groups, left) in [(&[2000][..], 0o2666), (&[], 0o666)] {
        as_user(1001, groups, || {
            let mut file = File::create(mounts.a.join("shared")).unwrap();
            file.write_all(b"data").and_then(|()| file.set_len(2)).unwrap();
            allocate(&file);
        });
        assert_eq!(mode(&mounts.b.join("shared")), left);
    }

    as_user(1001, &[], || {
        for (name, asked, given) in [("d/data", 0o2600, 0o2600), ("d/program", 0o2710, 0o710)] {
            File::options().write(true).create_new(true).mode(asked).open(mounts.a.join(name)).unwrap();
            assert_eq!(mode(&mounts.b.join(name)), given);
        }
        let touch = |access, modification| {
            let [last_access, last_modification] =
                [access, modification].map(|tv_nsec| Timespec { tv_sec: 0, tv_nsec });
            let times = Timestamps { last_access, last_modification };
            utimensat(CWD, mounts.a.join("by-root"), &times, AtFlags::empty())
        };
        assert_eq!([touch(UTIME_OMIT, UTIME_NOW), touch(UTIME_NOW, UTIME_NOW)], [Err(Errno::PERM), Ok(())]);
    });
}

#[test]
fn capabilities_go_with_a_change_and_stay_if_it_is_refused() {
    let Some(mounts) = as_root() else { return };
    let path = mounts.a.join("tool");
    mounts.sh("install -m 666 -o 1001 /dev/null a/tool");
    let net_raw = [0x0200_0001_u32, 1 << 13, 0, 0, 0].map(u32::to_le_bytes).concat();
    let grant = || setxattr(&path, CAPABILITY, &net_raw, XattrFlags::empty()).unwrap();
    let is_granted = || getxattr(&path, CAPABILITY, &mut [0; 64]).is_ok();

    grant();
    as_user(1002, &[], || {
        assert!(chown(&path, Some(1002), None).is_err() && removexattr(&path, CAPABILITY).is_err())
    });
    assert!(is_granted());
    as_user(1001, &[], || chown(&path, None, Some(1001)).unwrap());
    assert!(!is_granted());

    for appends in [false, true] {
        let mut file = File::options().write(true).append(appends).open(&path).unwrap();
        mounts.sh("chmod 600 a/tool");
        grant();
        as_user(1002, &[], || file.write_all(b"by a stranger who has the descriptor").unwrap());
        assert!(!is_granted());
        grant();
        as_user(1002, &[], || file.write_all(b"again").unwrap());
        assert_eq!(listxattr(&path, &mut [0; 64]), Ok(0));
    }
}

#[test]
fn a_directory_that_another_mount_has_removed_lists_nothing() {
    let Some(mounts) = as_root() else { return };
    fs::create_dir(mounts.a.join("d")).unwrap();
    let directory = Dir::new(File::open(mounts.a.join("d")).unwrap()).unwrap();
    fs::remove_dir(mounts.b.join("d")).unwrap();
    assert_eq!(directory.count(), 0);
}
