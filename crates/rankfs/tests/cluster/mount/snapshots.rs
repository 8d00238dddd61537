//! Snapshots, through mounts.

use super::{Mounts, eventually};

#[test]
fn a_snapshot_outlasts_rm_and_takeovers_and_its_removal_frees_its_blocks() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        mkdir original past
        cp -a "$SOURCE/crates/proto" original/tree
        head -c 5000000 /dev/urandom > original/large
        ln original/large original/tree/second; ln -s large original/link; chmod 600 original/large
        cp -a original a/one/work; mv a/one/work/tree a/tree
        $RANKFS snapshot create before
        if $RANKFS snapshot create before; then exit 1; fi
        if $RANKFS mount --snapshot other past; then exit 1; fi
        echo changed > b/one/work/large; rm -r b/tree b/one/work/link; touch b/new
        $RANKFS snapshot create after
        $RANKFS snapshot list | grep -q before
        rm -r b/one/work
    "#);
    (0..2).for_each(|rank| mounts.kill_holder(rank));
    mounts.sh(r#"
        $RANKFS mount --snapshot before past
        trap 'fusermount3 -uz past' EXIT
        test "$(echo past/*)" = "past/one past/tree"
        diff -r original/tree past/tree; cmp original/large past/one/work/link
        test "$(stat -c '%a %h' past/one/work/large)" = "600 2"
        flock past/one/work/large true; df past >/dev/null
        if touch past/new || rm past/one/work/large; then exit 1; fi
        $RANKFS check
        $RANKFS rank drain 1
        fusermount3 -u past; $RANKFS mount --snapshot before past
        diff -r original/tree past/tree; cmp original/large past/one/work/link
    "#);
    assert!(!mounts.blocks_stored().is_empty());
    mounts.sh("$RANKFS snapshot remove before");
    eventually("its blocks are deleted", || mounts.blocks_stored().is_empty());
    mounts.sh(r#"
        $RANKFS mount past -o snapshot=after
        trap 'fusermount3 -uz past' EXIT
        test "$(cat past/one/work/large)" = changed
        fusermount3 -u past
        $RANKFS credential issue lab --path /one/work --root-squash --out kit
        if $RANKFS --cluster kit mount past -o snapshot=after,root=/; then ls past && exit 1; fusermount3 -u past; fi
        $RANKFS --cluster kit mount past --snapshot after
        test "$(echo past/*)" = past/large
        if [ "$(id -u)" = 0 ] && cat past/large; then exit 1; fi
    "#);
}

#[test]
fn a_schedule_replaces_its_oldest_snapshots() {
    let mounts = Mounts::start();
    let names = || mounts.sh("$RANKFS snapshot list | grep -o 'auto-[0-9]*' || true");
    mounts.sh("$RANKFS snapshot schedule --every 1s --keep 1");
    eventually("one is taken", || !names().is_empty());
    let first = names();
    eventually("another takes its place", || names() != first);
    mounts.sh("$RANKFS snapshot schedule --off");
    assert_eq!(names().lines().count(), 1);
}

#[test]
fn a_snapshot_keeps_no_block_that_was_written_after_it_under_an_id_from_before() {
    let mounts = Mounts::start();
    mounts.sh("head -c 200000 /dev/urandom > a/early; sync a/early; $RANKFS snapshot create kept");
    let early = mounts.blocks_stored();
    mounts.sh("head -c 200000 /dev/urandom > a/late; sync a/late");
    mounts.kill_holder(0);
    mounts.sh("rm a/early a/late");
    eventually("only the early block is left", || mounts.blocks_stored() == early);
}
