//! Backups of only the metadata, and restores after its pool is lost. `cases/backups/backups.py` has those with contents.

use std::{fs, os::unix::fs::symlink, path::PathBuf};

use rankfs_proto::ids::Generation;
use rankfs_store::StoreConfig;

use super::{Mounts, eventually};
use crate::harness::{fails, succeeds};

impl Mounts {
    pub(super) fn stop(&self) {
        self.runtime.block_on(self.cluster.unmount_all()).unwrap();
        self.runtime.block_on(self.cluster.kill_all());
    }

    fn start_again(&self) {
        self.start_missing();
        self.runtime.block_on(self.cluster.wait_until_serving()).unwrap();
        self.runtime.block_on(self.cluster.mount(&self.a)).unwrap();
    }

    fn store_folder(&self) -> PathBuf {
        let StoreConfig::Local { dir } = self.cluster.config().unwrap().store else { unreachable!() };
        dir
    }

    fn destroy_the_metadata_pool(&self) {
        fs::remove_dir_all(self.store_folder().join("metadata")).unwrap();
    }

    fn refuses_to_restore(&self, folder: &str, complaint: &str) {
        self.cluster
            .refuses(&format!("restore {}", self.cluster.scratch().join(folder).display()), complaint);
    }

    fn restore(&self, folder: &str) {
        self.stop();
        self.sh(&format!("timeout 120 $RANKFS restore {folder}"));
        self.start_again();
    }

    /// Blocks are deleted in the order of their freeing, so this returns once rank 0 has judged all earlier ones.
    fn await_collection(&self) {
        for _ in 0..2 {
            let before = self.blocks_stored();
            self.sh("head -c 100000 /dev/urandom > a/passing; sync a/passing");
            let block = self.blocks_stored().into_iter().find(|it| !before.contains(it)).unwrap();
            self.sh("rm a/passing");
            eventually("a new block is deleted", || !self.blocks_stored().contains(&block));
        }
    }
}

#[test]
fn a_restore_gives_back_the_tree_with_its_contents_though_they_were_deleted_and_the_pool_destroyed() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        mkdir original
        cp -a "$SOURCE/crates/proto" original/tree
        head -c 3000000 /dev/urandom > original/large
        cp -a original/large a/; cp -a original/tree a/one/
        $RANKFS backup copy --metadata-only
        echo later > a/one/tree/later; cp a/one/tree/later original/tree/
        exec 3<a/large; flock 3
        $RANKFS backup copy --metadata-only --keep 1
        test "$($RANKFS snapshot list | grep -c backup-)" = 1
        if $RANKFS backup original --metadata-only || $RANKFS restore copy; then exit 1; fi
        exec 3<&-
        rm -r a/one/tree a/large
    "#);
    // Each time, a new rank and an old one issue block ids that the backup knows nothing of.
    for round in 0..2 {
        mounts.sh(r#"
            $RANKFS rank add; mkdir a/two; $RANKFS pin /two 2
            for file in a/new a/two/new; do head -c 200000 /dev/urandom | tee new > $file; cmp new $file; done
            stat -c %i a/new a/two/new >> inodes
        "#);
        mounts.stop();
        if round == 0 {
            mounts.destroy_the_metadata_pool();
        }
        mounts.sh("$RANKFS restore copy");
        mounts.start_again();
        mounts.sh(r#"
            test "$(echo a/*)" = "a/large a/one"
            diff -r original/tree a/one/tree; cmp original/large a/large
            flock -n a/large true
            $RANKFS check; $RANKFS journal verify
            rm -r a/one/tree a/large
        "#);
    }
    assert_eq!(mounts.sh("sort inodes | uniq -d"), "");
    let blocks = mounts.blocks_stored().len();
    mounts.sh("$RANKFS snapshot remove restored --yes");
    eventually("the backup's blocks are deleted", || mounts.blocks_stored().len() < blocks);
}

#[test]
fn yesterdays_copy_of_a_folder_restores_and_so_does_each_backup_that_the_folder_keeps() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        for day in monday tuesday; do head -c 200000 /dev/urandom > $day; done
        cp monday a/file; $RANKFS backup nightly --metadata-only; cp -a nightly copy
        cp tuesday a/file; $RANKFS backup nightly --metadata-only; rm a/file
        for _ in {1..8}; do $RANKFS backup nightly --metadata-only; done
    "#);
    mounts.await_collection();
    mounts.restore("copy");
    mounts.sh("cmp monday a/file");
    mounts.restore("nightly --snapshot $($RANKFS backup nightly --list | awk 'NR == 3 { print $1 }')");
    mounts.sh("cmp tuesday a/file; $RANKFS check");
    mounts.restore("nightly");
    mounts.sh("test ! -e a/file");
}

#[test]
fn a_folder_remembers_how_many_backups_it_keeps_and_frees_all_of_the_others() {
    let mounts = Mounts::start();
    mounts
        .sh("head -c 200000 /dev/urandom > a/file; $RANKFS backup copy --metadata-only --keep 2; rm a/file");
    mounts.await_collection();
    assert_eq!(mounts.blocks_stored().len(), 1);
    mounts.sh(r#"
        first=$(ls copy/rank.0.ledger.*)
        for _ in 1 2 3; do touch a/$RANDOM; $RANKFS backup copy --metadata-only; done
        test ! -e $first
        test "$($RANKFS backup copy --list | grep -c backup-)" = 2
        test "$($RANKFS backup copy --list)" = "$($RANKFS snapshot list)"
    "#);
    eventually("the first one's block is deleted", || mounts.blocks_stored().is_empty());
}

#[test]
fn a_damaged_index_is_never_passed_over_and_costs_only_its_own_backup() {
    let mounts = Mounts::start();
    mounts.sh("$RANKFS backup copy --metadata-only; touch a/later; $RANKFS backup copy --metadata-only");
    let names = mounts.sh("$RANKFS backup copy --list | grep -o 'backup-[0-9]*'");
    let [first, second] = names.lines().collect::<Vec<_>>()[..] else { panic!("{names}") };
    mounts.sh(&format!(
        "echo >> copy/rankfs-backup.{second}; if $RANKFS backup copy --metadata-only; then exit 1; fi"
    ));
    mounts.stop();
    mounts.refuses_to_restore("copy", &format!("{second}, for it is damaged"));
    mounts.refuses_to_restore("copy --snapshot backup-1", "it has no backup");
    mounts.restore(&format!("copy --snapshot {first}"));
    mounts.sh("test ! -e a/later");
}

#[test]
fn a_damaged_backup_is_refused_before_anything_is_changed_and_the_next_backup_mends_it() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        $RANKFS backup copy --metadata-only; touch a/since; sync a/since
        for table in copy/rank.0.table.*; do echo >> $table; done
    "#);
    mounts.stop();
    mounts.refuses_to_restore("copy", "is damaged");
    mounts.start_again();
    mounts.sh("test -e a/since; $RANKFS backup copy --metadata-only");
    mounts.stop();
    mounts.sh("$RANKFS restore copy");
}

#[test]
fn a_restored_table_has_its_keys_again_and_a_restore_does_without_damaged_ones() {
    let mounts = Mounts::start();
    mounts.sh("touch a/{1..200} a/one/{1..200}; $RANKFS backup copy --metadata-only; test -n \"$(ls copy/rank.1.keys.*)\"");
    mounts.sh("for keys in copy/rank.1.keys.*; do echo >> $keys; done");
    mounts.stop();
    mounts.sh("$RANKFS restore copy");
    let store = mounts.cluster.config().unwrap().store.open_metadata().unwrap();
    let keys = |rank| mounts.runtime.block_on(store.list(&format!("rank.{rank}.keys."))).unwrap().len();
    assert!(keys(0) > 0 && keys(1) == 0);
}

#[test]
fn a_restore_erases_a_pool_of_many_objects() {
    let mounts = Mounts::start();
    mounts.sh("$RANKFS backup copy --metadata-only");
    mounts.stop();
    let store = mounts.cluster.config().unwrap().store.open_metadata().unwrap();
    for number in 0..400 {
        mounts.runtime.block_on(store.create(&format!("rank.9.fence.{number}"), 1, "".into())).unwrap();
    }
    mounts.sh("timeout 120 $RANKFS restore copy");
    assert!(mounts.runtime.block_on(store.list("rank.9.")).unwrap().is_empty());
}

#[test]
fn older_and_newer_backups_outlast_the_restore_of_another_and_its_replacement() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        for file in early late; do head -c 200000 /dev/urandom > $file; done
        cp early late a/; $RANKFS backup monday --metadata-only; rm a/early
    "#);
    mounts.await_collection();
    mounts.sh("$RANKFS backup tuesday --metadata-only; $RANKFS backup wednesday --metadata-only");
    mounts.restore("tuesday");
    mounts.sh("test ! -e a/early; rm a/late");
    mounts.await_collection();
    mounts.sh("$RANKFS backup tuesday --metadata-only --keep 1");
    mounts.await_collection();
    mounts.restore("wednesday");
    mounts.sh("cmp late a/late");
    mounts.restore("monday");
    mounts.sh("cmp early a/early");
}

#[test]
fn a_backup_whose_contents_are_gone_is_refused_and_check_finds_them_missing() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        head -c 200000 /dev/urandom > a/one/large
        $RANKFS backup aside --metadata-only; rm a/one/large
        $RANKFS snapshot remove --yes $($RANKFS snapshot list | grep -o 'backup-[0-9]*')
    "#);
    eventually("the block is deleted", || mounts.blocks_stored().is_empty());
    mounts.stop();
    mounts.refuses_to_restore("aside", "which the data pool has lost");
    mounts.start_again();
    mounts.sh("test ! -e a/one/large; $RANKFS check");
    mounts.restore("aside --accept-lost-contents");
    assert!(mounts.sh("$RANKFS check || true").contains("has lost contents, since block."));
}

#[test]
fn what_a_restore_needs_outlasts_the_deletions_of_earlier_holders_and_not_those_of_later_ones() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        head -c 200000 /dev/urandom > large; head -c 5000 large > small
        cp large small a/; $RANKFS backup copy --metadata-only
    "#);
    mounts.stop();
    mounts.sh("$RANKFS restore copy");
    let pools = mounts.cluster.config().unwrap().pools();
    for store in [pools.open_metadata().unwrap(), pools.open_data().unwrap()] {
        let names = ["block.", "rank."].map(|prefix| mounts.runtime.block_on(store.list(prefix)).unwrap());
        for name in names.concat() {
            mounts.runtime.block_on(store.delete_up_to(&name, Generation(0).last_epoch())).unwrap();
        }
    }
    mounts.start_again();
    mounts.sh(
        "cmp large a/large; cmp small a/small; $RANKFS check; rm a/large; $RANKFS snapshot remove restored --yes",
    );
    eventually("the block is deleted", || mounts.blocks_stored().is_empty());
}

#[test]
fn a_backup_whose_block_has_lost_its_last_bytes_is_refused() {
    let mounts = Mounts::start();
    mounts.sh("head -c 200000 /dev/urandom > a/large; $RANKFS backup copy --metadata-only");
    mounts.stop();
    mounts.sh(&format!("truncate -s -20 {}/data/*/block.*", mounts.store_folder().display()));
    mounts.refuses_to_restore("copy", "needs block.");
}

/// The daemons have these in memory, or never read them, so nothing else would notice before they were needed.
#[test]
fn check_names_a_flipped_byte_in_what_a_backup_or_a_successor_would_need() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        head -c 200000 /dev/urandom > a/large; head -c 5000 /dev/urandom > a/small
        $RANKFS credential issue stolen --out kit; $RANKFS credential revoke stolen
        $RANKFS backup copy --metadata-only; $RANKFS check
    "#);
    let in_the_backup =
        |kind: &str| mounts.sh(&format!("cd copy; ls rank.0.{kind}.* | tail -n 1")).trim().to_owned();
    let (table, ledger) = (in_the_backup("table"), in_the_backup("ledger"));
    let pools = mounts.cluster.config().unwrap().pools();
    let (metadata, data) = (pools.open_metadata().unwrap(), pools.open_data().unwrap());
    let in_the_data_pool = ["block.", "rank.0.pack.", "revoked-credentials"].map(|prefix| (&data, prefix));
    for (store, prefix) in [(&metadata, &*table), (&metadata, &ledger), (&metadata, "map-copy")]
        .into_iter()
        .chain(in_the_data_pool)
    {
        let name = mounts.runtime.block_on(store.list(prefix)).unwrap().remove(0);
        let flip = || {
            let (bytes, guard) = mounts.runtime.block_on(store.load(&name)).unwrap();
            let flipped = bytes.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == bytes.len() / 2));
            mounts.runtime.block_on(store.swap(&name, guard, flipped.collect())).unwrap();
        };
        flip();
        let said = mounts.sh("if $RANKFS check; then exit 1; fi");
        assert!(said.contains(&name), "{name}: {said}");
        flip();
    }
    mounts.sh("$RANKFS check");
}

#[test]
fn no_generation_comes_twice_though_the_data_pool_has_lost_its_record_of_one() {
    let mounts = Mounts::start();
    mounts.sh("$RANKFS backup copy --metadata-only");
    for _ in 0..2 {
        mounts.restore("copy");
        mounts.sh("touch a/new; stat -c %i a/new >> inodes; rm $RANKFS_CLUSTER/last-restore");
        mounts.sh(&format!("rm -r {}/data/*/generation.*", mounts.store_folder().display()));
    }
    assert_eq!(mounts.sh("sort inodes | uniq -d"), "");
}

#[test]
fn no_generation_comes_twice_though_the_rank_map_is_lost_too() {
    let mounts = Mounts::start();
    mounts.sh("$RANKFS backup copy --metadata-only");
    for _ in 0..2 {
        mounts.restore("copy");
        mounts.sh("touch a/new; stat -c %i a/new >> inodes; rm $RANKFS_CLUSTER/last-restore");
        mounts.stop();
        mounts.sh(&format!("cd {}; rm -r data/*/generation.* */*/rank-map", mounts.store_folder().display()));
    }
    assert_eq!(mounts.sh("sort inodes | uniq -d"), "");
}

#[test]
fn no_generation_comes_twice_though_only_the_journals_are_left_to_tell() {
    let mounts = Mounts::start();
    mounts.sh("$RANKFS backup copy --metadata-only");
    for _ in 0..2 {
        mounts.restore("copy");
        mounts.sh("touch a/new; stat -c %i a/new >> inodes; rm $RANKFS_CLUSTER/last-restore");
        mounts.stop();
        let store = mounts.store_folder();
        mounts.sh(&format!("cd {}; rm -r data/*/generation.* */*/rank-map* */*/map-copy*", store.display()));
    }
    assert_eq!(mounts.sh("sort inodes | uniq -d"), "");
}

#[test]
fn a_backup_whose_pack_is_gone_is_refused() {
    let mounts = Mounts::start();
    mounts.sh("head -c 5000 /dev/urandom > a/small; $RANKFS backup copy --metadata-only");
    mounts.stop();
    mounts.sh(&format!("rm {}/data/*/rank.0.pack.*", mounts.store_folder().display()));
    mounts.refuses_to_restore("copy", "needs rank.0.pack.");
}

#[test]
fn a_backup_leaves_a_folder_alone_that_another_is_using_and_spares_the_snapshot_of_one_that_it_was_copied_from()
 {
    let mounts = Mounts::start();
    let said =
        mounts.sh("$RANKFS backup copy --metadata-only; flock copy/rankfs-backup.lock $RANKFS backup copy --metadata-only 2>&1 || true");
    assert!(said.contains("another backup or restore is using it"), "{said}");
    mounts.sh(r#"
        cp -a copy other; $RANKFS backup other --metadata-only --keep 1; $RANKFS backup other --metadata-only
        test "$($RANKFS snapshot list | grep -c backup-)" = 2
    "#);
}

#[test]
fn a_restore_is_refused_beside_a_holder_and_a_standby_that_was_left_running_forgets_what_it_had_read() {
    let mounts = Mounts::start();
    mounts.sh("touch a/kept; $RANKFS backup copy --metadata-only; touch a/undone; sync a/undone");
    let (cluster, holders) = (&mounts.cluster, [mounts.holder(0), mounts.holder(1)]);
    mounts.runtime.block_on(cluster.unmount_all()).unwrap();
    cluster.monitors().iter().for_each(|name| mounts.runtime.block_on(cluster.kill(name)));
    // On a busy machine a holder can seem to stand still, so this restore is one that would fail later anyway.
    mounts.sh("cp -a copy spoilt; rm spoilt/rank.0.ledger.*");
    eventually("a holder is noticed", || {
        mounts.sh("$RANKFS restore spoilt 2>&1 || true").contains("a server is running")
    });
    holders.iter().for_each(|name| mounts.runtime.block_on(cluster.kill(name)));
    mounts.sh("$RANKFS restore copy");
    mounts.start_again();
    (0..2).for_each(|rank| mounts.kill_holder(rank));
    assert_eq!(mounts.sh("echo a/*; $RANKFS check >/dev/null"), "a/kept a/one\n");
}

#[test]
fn a_second_metadata_pool_cannot_be_restored_beside_the_first_one_with_the_same_data_pool() {
    let mounts = Mounts::start();
    mounts.sh("$RANKFS backup copy --metadata-only; mkdir trial trial-store");
    mounts.stop();
    let [trial, dir, copy] = ["trial", "trial-store", "copy"].map(|name| mounts.cluster.scratch().join(name));
    symlink(mounts.store_folder().join("data"), dir.join("data")).unwrap();
    let mut config = mounts.cluster.config().unwrap();
    config.store = StoreConfig::Local { dir };
    config.save(&trial).unwrap();
    let restore = format!("restore {}", copy.display());
    fails(&trial, &restore, "the data pool belongs to the file system in");
    mounts.destroy_the_metadata_pool();
    succeeds(&trial, &restore);
    mounts.refuses_to_restore("copy", "the data pool belongs to the file system in");
}

#[test]
fn a_credential_stays_revoked_through_the_loss_of_the_pool_and_a_restore() {
    let mounts = Mounts::start();
    mounts.sh(
        "$RANKFS credential issue stolen --out kit; $RANKFS backup copy --metadata-only; $RANKFS credential revoke stolen",
    );
    mounts.stop();
    mounts.destroy_the_metadata_pool();
    mounts.restore("copy");
    fails(&mounts.cluster.scratch().join("kit"), "fs ls /", "revoked");
}

#[test]
fn backups_go_on_when_there_is_room_for_no_other_snapshot() {
    let mounts = Mounts::start();
    mounts.sh(
        "$RANKFS backup copy --metadata-only; for n in $(seq 64); do $RANKFS snapshot create s$n; done; $RANKFS backup copy --metadata-only",
    );
    mounts.cluster.refuses("snapshot create another", "there are 64 snapshots already");
}

#[test]
fn a_mount_that_outlives_a_restore_shows_nothing_of_a_seal_that_was_undone() {
    let mounts = Mounts::start();
    mounts.sh("mkdir a/env; $RANKFS backup copy --metadata-only; touch a/env/undone; $RANKFS seal /env; ls -l b/env");
    mounts.runtime.block_on(mounts.cluster.kill_all());
    mounts.sh("$RANKFS restore copy");
    mounts.start_missing();
    eventually("the old mount fails", || {
        mounts
            .sh("ls b/env 2>&1 || true; stat b/env/undone 2>&1 || true")
            .matches("Input/output error")
            .count()
            == 2
    });
}
