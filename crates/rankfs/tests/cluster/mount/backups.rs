//! Backups of the metadata, and restores after its pool is lost.

use std::fs;

use rankfs_store::StoreConfig;

use super::Mounts;

impl Mounts {
    fn stop(&self) {
        self.runtime.block_on(self.cluster.unmount_all()).unwrap();
        self.runtime.block_on(self.cluster.kill_all());
    }

    fn start_again(&self) {
        self.start_missing();
        self.runtime.block_on(self.cluster.wait_until_serving()).unwrap();
        self.runtime.block_on(self.cluster.mount(&self.a)).unwrap();
    }

    fn destroy_the_metadata_pool(&self) {
        let StoreConfig::Local { dir } = self.cluster.config().unwrap().store else { unreachable!() };
        fs::remove_dir_all(dir.join("metadata")).unwrap();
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
        $RANKFS backup copy
        echo later > a/one/tree/later; cp a/one/tree/later original/tree/
        exec 3<a/large; flock 3
        $RANKFS backup copy
        test "$($RANKFS snapshot list | grep -c backup-)" = 1
        if $RANKFS backup original || $RANKFS restore copy; then exit 1; fi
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
    mounts.sh("$RANKFS snapshot remove restored");
    super::eventually("the backup's blocks are deleted", || mounts.blocks_stored().len() < blocks);
}

#[test]
fn a_damaged_backup_is_refused_before_anything_is_changed_and_the_next_backup_mends_it() {
    let mounts = Mounts::start();
    mounts.sh(r#"
        $RANKFS backup copy; touch a/since; sync a/since
        for table in copy/rank.0.table.*; do echo >> $table; done
    "#);
    mounts.stop();
    mounts
        .cluster
        .refuses(&format!("restore {}", mounts.cluster.scratch().join("copy").display()), "is damaged");
    mounts.start_again();
    mounts.sh("test -e a/since; $RANKFS backup copy");
    mounts.stop();
    mounts.sh("$RANKFS restore copy");
}
