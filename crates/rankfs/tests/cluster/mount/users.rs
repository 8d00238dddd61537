//! Many users on one mount, and other ways to mount. These need root.

use super::Mounts;

fn as_root() -> Option<Mounts> {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        eprintln!("skipped: only root can act as other users");
    }
    is_root.then(Mounts::start)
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
        cat c/public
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
