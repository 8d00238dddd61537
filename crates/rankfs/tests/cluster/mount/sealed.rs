//! Sealed trees through mounts: what the kernel keeps, who may read it, and publishing a new version.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, ErrorKind, Write},
    path::Path,
    process::Stdio,
};

use rankfs_client::Client;
use rankfs_mount::{Mount, Options};

use super::{
    Mounts, OwnMount, eventually, noise,
    users::{as_root, as_user},
};

/// `refused WORDS COMMAND...` requires the command to fail, and to say those words.
const REFUSED: &str = r#"refused() { local said; if said=$("${@:2}" 2>&1) || [[ $said != *"$1"* ]]; then
    echo "not refused with '$1': ${*:2}: $said" >&2; exit 1; fi; }"#;
/// All that a tree shows, but for its top's own attributes.
const DESCRIBE: &str = r#"describe() { (cd "$1"; find . -mindepth 1 -printf '%p %i %y %m %U %s %n %T@ %C@ %l\n'
    find . -type f -size +0 -exec cksum {} +); }"#;

/// `map FILE COMMAND...` runs the command while the file is mapped for writing.
const MAP_AND_RUN: &str = r#"#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **words) {
    int file = open(words[1], O_RDWR), status;
    if (mmap(0, 1, PROT_WRITE, MAP_SHARED, file, 0) == MAP_FAILED || close(file)) return 2;
    if (!fork()) execv(words[2], words + 2);
    wait(&status);
    return status != 0;
}"#;

/// A tree's own mount, which ends when this is dropped.
impl OwnMount {
    fn new(mounts: &Mounts, tree: &str, name: &str) -> OwnMount {
        mounts.sh(&format!("mkdir {name}; $RANKFS mount --sealed {tree} {name}"));
        OwnMount(mounts.cluster.scratch().join(name))
    }
}

/// How often the kernel asks this mount while the work is done for the second time.
fn warm_trips(mount: &Path, work: impl Fn()) -> u64 {
    let root = File::open(mount).unwrap();
    let trips = || -> u64 {
        let mut counters = [0; 256];
        let length = rustix::fs::fgetxattr(&root, "system.rankfs.counters", &mut counters).unwrap();
        str::from_utf8(&counters[..length]).unwrap().split(['=', ' ']).nth(1).unwrap().parse().unwrap()
    };
    work();
    let before = trips();
    (0..100).for_each(|_| work());
    // A request is counted just after it has been answered, so a few of the earlier ones may be among these.
    (trips() - before + 50) / 100
}

#[test]
fn the_kernel_keeps_a_sealed_tree_and_nothing_changes_what_it_shows() {
    let mounts = Mounts::start();
    mounts.sh("mkdir -p a/sw/env/{lib/deep,many}; cd a/sw/env; echo text > lib/deep/file; ln lib/deep/file twin
        ln -s lib/deep link; cp /bin/true program; (cd many; seq -f 'a-rather-long-name-%g' 1100 | xargs touch)
        ln lib/deep/file ../../one/outside");
    let writer = File::options().append(true).open(mounts.b.join("one/outside")).unwrap();
    mounts.sh(&format!("{REFUSED}; refused 'is open for writing' $RANKFS seal a/sw/env"));
    drop(writer);
    // A mapping can write after its descriptor has been closed.
    mounts.compile("map", MAP_AND_RUN);
    eventually("the mapping is blamed", || {
        let sealing = mounts.shell("./map b/sw/env/program $RANKFS seal a/sw/env").output().unwrap();
        assert!(!sealing.status.success());
        String::from_utf8_lossy(&sealing.stderr).contains("./program is open for writing")
    });
    eventually("the writer has gone", || {
        mounts.shell("$RANKFS seal a/sw/env").output().unwrap().status.success()
    });
    mounts.sh("$RANKFS seal --name /; $RANKFS seal --name /sw");
    let own = OwnMount::new(&mounts, "/sw/env", "own");

    let described = mounts.sh(&format!(
        r#"{REFUSED}; {DESCRIBE}; describe a/sw/env > before; cat before
        [[ $(stat -c %i a/sw/env/twin) = $(stat -c %i a/one/outside) ]]
        for tree in a/sw/env b/sw/env own; do
            why='not permitted'; [[ $tree != own ]] || why='Read-only'
            for change in 'touch new' 'touch twin' 'mkdir lib/new' 'rm twin' 'mv twin other' 'chmod 600 twin' \
                'truncate -s 0 twin' 'tee -a twin' 'ln twin lib/third'; do
                (cd $tree; refused "$why" $change </dev/null)
            done
            $tree/program; flock -s $tree/twin true
        done
        [[ ! -w a/sw/env/twin && ! -w own/twin ]]
        refused 'not permitted' tee b/one/outside </dev/null; refused 'not permitted' chmod 600 a/one/outside
        ln a/sw/env/twin a/one/second; ln a/sw/env/twin a/third; [[ $(stat -c %h b/third) = 5 ]]
        rm a/one/outside a/one/second a/third; ln a/sw/env/twin a/fourth; [[ $(cat b/fourth) = text ]]
        $RANKFS pin /sw/env/lib 1; flock a/sw/env/twin bash -c '! flock -n b/fourth true'
        for tree in a/sw/env b/sw/env own; do describe $tree | cmp - before; done"#
    ));
    assert_eq!(described.lines().filter(|line| line.starts_with("./many/")).count(), 1100);

    let look = |tree: &Path| {
        assert_eq!(fs::metadata(tree.join("link/file")).unwrap().len(), 5);
        assert_eq!(fs::metadata(tree.join("lib/absent")).unwrap_err().kind(), ErrorKind::NotFound);
    };
    // The top's name for each path, the modes of the top and of the two directories above it, and the top's again for the link.
    mounts.sh("mkdir ro; $RANKFS mount ro -o ro,nolend");
    let read_only = OwnMount(mounts.cluster.scratch().join("ro"));
    assert_eq!(warm_trips(&read_only.0, || look(&read_only.0.join("sw/env"))), 9);
    // Where `access` could allow writing, also those of the two directories inside and the file, and the first's again.
    mounts.sh("mkdir rw; $RANKFS mount rw -o nolend");
    let writable = OwnMount(mounts.cluster.scratch().join("rw"));
    assert_eq!(warm_trips(&writable.0, || look(&writable.0.join("sw/env"))), 13);
    assert!(warm_trips(&mounts.a, || look(&mounts.a.join("sw/env"))) <= 13);
    let read = || {
        look(&own.0);
        assert_eq!(fs::read(own.0.join("twin")).unwrap(), b"text\n");
        assert_eq!(fs::read_dir(own.0.join("many")).unwrap().count(), 1100);
    };
    // Only the file's opening and its end, without which an `flock` could not be ended.
    assert_eq!(warm_trips(&own.0, read), 2);
    mounts.sh(
        "flock b/fourth bash -c '! flock -n own/twin true'; flock own/twin bash -c '! flock -n b/fourth true'
        timeout 600 flock b/fourth true",
    );

    mounts.sh("mv b/sw/env b/sw/renamed; [[ ! -e a/sw/env/twin && $(cat a/sw/renamed/twin) = text ]]");
}

#[test]
fn the_kernels_cache_shows_nobody_what_they_may_not_read_and_only_an_owner_can_seal() {
    let Some(mounts) = as_root() else { return };
    mounts.sh("cd a; mkdir -p env/{private,unlisted,members} closed/lib home/env
        for file in env/{public,secret,private/file,unlisted/file,members/file} closed/lib/file home/env/file; do
            echo text > $file; done
        chmod 600 env/secret; chmod 700 env/private closed home; chmod 711 env/unlisted; chmod 750 env/members
        chgrp 2000 env/members; chown -R 1001 env closed home");
    let seal = |user, tree: &str| {
        as_user(user, &[], || rankfs_mount::seal(&mounts.a.join(tree)).map_err(|e| e.kind()))
    };
    assert_eq!(seal(1002, "env"), Err(ErrorKind::PermissionDenied));
    let report = |user| as_user(user, &[], || rankfs_mount::seal_report(&mounts.a.join("env")));
    assert!(report(1002).unwrap().contains("another user") && report(1003).is_none());
    assert_eq!(["env", "closed", "home/env"].map(|tree| seal(1001, tree)), [Ok(()); 3]);
    assert!(as_user(1002, &[], || rankfs_mount::remove_sealed(&mounts.a.join("env"))).is_err());
    mounts.sh(&format!(
        "{REFUSED}; mkdir spare; refused 'not every user' $RANKFS mount --sealed /home/env spare
        refused 'not the top' $RANKFS mount --sealed /env/private spare"
    ));
    let own = [("/env", "env"), ("/closed", "closed")].map(|(tree, name)| OwnMount::new(&mounts, tree, name));

    for base in [&mounts.a, own[0].0.parent().unwrap()] {
        // What a stat, a read or a listing, and the stat of an absent name beside it, were allowed.
        let allowed = |user, groups: &[u32], path: &str| {
            let path = base.join(path);
            as_user(user, groups, || {
                let read =
                    fs::read(&path).map(drop).or_else(|_| fs::read_dir(&path).map(|it| _ = it.count()));
                let absent = fs::metadata(path.with_file_name("absent")).unwrap_err().kind();
                [fs::metadata(&path).is_ok(), read.is_ok(), absent == ErrorKind::NotFound]
            })
        };
        for (path, for_a_stranger) in [
            ("env/public", [true; 3]),
            ("env/secret", [true, false, true]),
            ("env/unlisted", [true, false, true]),
            ("env/unlisted/file", [true; 3]),
            ("env/private/file", [false; 3]),
            ("env/members/file", [false; 3]),
            ("closed/lib/file", [false; 3]),
        ] {
            assert_eq!(allowed(1001, &[], path), [true; 3], "{path} in {base:?}");
            assert_eq!(allowed(1002, &[], path), for_a_stranger, "{path} in {base:?}");
        }
        assert_eq!(allowed(1002, &[2000], "env/members/file"), [true; 3]);
    }

    // The kernel's own checks would let root in.
    mounts.sh("$RANKFS credential issue squashed --root-squash; $RANKFS --cluster squashed mount --sealed /env spare");
    let squashed = OwnMount(mounts.cluster.scratch().join("spare"));
    for path in ["secret", "private/file"].map(|path| squashed.0.join(path)) {
        assert_eq!(as_user(1001, &[], || fs::read(&path)).unwrap(), b"text\n");
        assert_eq!(fs::read(&path).unwrap_err().kind(), ErrorKind::PermissionDenied);
    }
}

#[test]
fn jobs_keep_their_version_while_a_new_one_is_published_and_its_space_comes_back_after_them() {
    let mounts = Mounts::start();
    mounts.sh("mkdir -p a/one/{v1,v2}/lib; echo one > a/one/v1/lib/version; echo two > a/one/v2/lib/version");
    let data = noise(1, 1 << 20);
    fs::write(mounts.a.join("one/v1/lib/data"), &data).unwrap();
    mounts.sh("$RANKFS seal a/one/v1; $RANKFS seal /one/v2; ln -s v1 a/one/current; ls -lR a/one b/one");
    let own = OwnMount::new(&mounts, "/one/current", "own");
    let job = "cd -P b/one/current; n=0; while read -r; do [[ ! -e absent$((++n)) && ! -e lib/absent$n ]]; cat lib/version; done";
    let mut job = mounts.shell(job).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut orders, mut said) =
        (job.stdin.take().unwrap(), BufReader::new(job.stdout.take().unwrap()).lines());
    let mut version = move || writeln!(orders).and_then(|()| said.next().unwrap()).unwrap();
    assert_eq!(version(), "one");

    mounts.sh("ln -s v2 a/one/next; mv -T a/one/next a/one/current; $RANKFS seal --remove a/one/v1
        [[ ! -e b/one/v1 && $(cat b/one/current/lib/version) = two ]]");
    // Another file's purge shows that the ranks have asked who holds what.
    let purge_another = || {
        let blocks = mounts.blocks_stored();
        fs::write(mounts.a.join("other"), &data).unwrap();
        fs::remove_file(mounts.a.join("other")).unwrap();
        eventually("the other file has been purged", || {
            mounts.blocks_stored().iter().all(|it| blocks.contains(it))
        });
    };
    purge_another();
    assert_eq!(fs::read(own.0.join("lib/data")).unwrap(), data);
    drop(own);
    mounts.kill_holder(0);
    purge_another();
    assert_eq!(version(), "one");
    assert_eq!(fs::read(format!("/proc/{}/cwd/lib/data", job.id())).unwrap(), data);

    drop(version);
    assert!(job.wait().unwrap().success());
    eventually("the old version's space is free", || mounts.blocks_stored().is_empty());
}

#[test]
fn a_name_that_a_mount_lacks_is_not_looked_for_in_the_root() {
    Mounts::start().sh(&format!(
        "{REFUSED}; mkdir a/v1 a/data a/one/v1; $RANKFS seal a/v1; $RANKFS seal a/one/v1
        refused 'starting with /' $RANKFS seal data
        cd a/one; $RANKFS seal --remove v1
        refused 'No such file' $RANKFS seal --remove v1; refused 'No such file' $RANKFS seal data
        refused 'no such file' $RANKFS seal --name data
        [[ -e ../v1 ]]; touch ../data/new"
    ));
}

#[test]
fn a_removed_tree_lasts_for_a_mount_of_a_part_of_it_and_for_whoever_sealed_it_from_inside() {
    let mounts = Mounts::start();
    mounts.sh("mkdir -p part a/one/{mounted,entered,unused}/lib; cd a/one
        for tree in mounted entered unused; do echo text > $tree/lib/file; ln $tree/lib/file $tree.file; done");
    mounts.sh("$RANKFS mount -o root=/one/mounted/lib part");
    let part = OwnMount(mounts.cluster.scratch().join("part"));
    let entered = mounts.sh(r#"b=$PWD/b; cd a/one/entered/lib; $RANKFS seal ..
        $RANKFS seal /one/mounted; $RANKFS seal /one/unused
        for tree in mounted entered unused; do $RANKFS seal --remove /one/$tree; done
        timeout 60 bash -c "until touch $b/one/unused.file; do sleep 0.1; done"; sleep 0.5; cat file"#);
    assert_eq!(entered, "text\n");
    assert_eq!(fs::read(part.0.join("file")).unwrap(), b"text\n");
    drop(part);
    eventually("both trees have gone", || {
        mounts.shell("touch b/one/mounted.file b/one/entered.file").output().unwrap().status.success()
    });
}

#[test]
fn a_confined_mount_can_read_a_sealed_file_long_after_its_look_up() {
    let mounts = Mounts::start();
    mounts.sh("mkdir -p confined a/packages a/one/env/many; echo text > a/packages/file; ln a/packages/file a/one/env
        (cd a/one/env/many; seq 2200 | xargs touch); $RANKFS seal a/one/env
        $RANKFS credential issue tenant --path /one");
    let (path, mut options) = (mounts.cluster.scratch().join("confined"), Options::new("tenant".into()));
    (options.root, options.keeper) = ("/one".into(), crate::harness::BINARY.into());
    // The mount runs here, since only so can its client's memory for tokens be made small.
    let forgetful = rankfs_client::Options { cache_entries: 1024, ..Default::default() };
    let client =
        mounts.runtime.block_on(Client::connect(mounts.cluster.scratch().join("tenant"), forgetful)).unwrap();
    mounts.runtime.spawn(mounts.runtime.block_on(Mount::new(client, &path, &options)).unwrap().serve(drop));
    let _confined = OwnMount(path);
    let read = mounts
        .sh("stat confined/env/file > /dev/null; ls confined/env/many > /dev/null; cat confined/env/file");
    assert_eq!(read, "text\n");
}

#[test]
fn a_mount_that_is_refused_leaves_no_session_for_seals_to_wait_for() {
    Mounts::start().sh(&format!(
        "{REFUSED}; $RANKFS credential issue refused; mkdir own
        refused 'not the top' $RANKFS --cluster refused mount --sealed /one own
        [[ $($RANKFS client list) != *refused* ]]"
    ));
}
