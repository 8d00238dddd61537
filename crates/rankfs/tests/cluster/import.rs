//! A bulk `rankfs import` is all or nothing, whatever it is given and whoever dies.

use std::{
    fs,
    io::Write,
    os::unix::fs::{MetadataExt, symlink},
    path::Path,
    process::{Child, Command, Stdio},
    time::Duration,
};

use rankfs_admin::import::{Archive, FIND_FORMAT};
use rankfs_testbed::Plan;
use walkdir::WalkDir;

use crate::harness::{BINARY, Harness, eventually, small_plan};

on_the_local_store!(
    bad_input_is_named_and_changes_nothing,
    an_import_that_loses_its_holder_leaves_nothing,
    a_successor_finishes_an_import_that_was_taken_in,
    a_tree_whose_name_was_taken_gets_another,
    a_tree_whose_parent_went_is_kept_from_others,
    a_slow_listing_is_not_blamed_on_a_rank,
);

fn make_tree(top: &Path) {
    // "a.b" sorts between "a" and "a/b", unless paths are sorted a name at a time.
    for dir in ["a/b/c", "a.b", "empty"] {
        fs::create_dir_all(top.join(dir)).unwrap();
    }
    for (size, file) in ["a/b/c/deep", "a/z", "a.b/with space\nand a line", "linked"].iter().enumerate() {
        fs::write(top.join(file), vec![1; size * 1000]).unwrap();
    }
    fs::hard_link(top.join("linked"), top.join("a/b/again")).unwrap();
    fs::hard_link(top.join("a/z"), top.with_file_name("outside")).unwrap();
    symlink("../linked", top.join("a/pointer")).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_source_arrives_whole_and_can_be_changed() {
    let harness = Harness::start(Plan { ranks: 2, ..small_plan() }).await;
    let (top, listing) = (harness.scratch().join("top"), harness.scratch().join("listing"));
    make_tree(&top);
    let find = Command::new("find").arg(&top).args(["-depth", "-printf", FIND_FORMAT]).output().unwrap();
    fs::write(&listing, find.stdout).unwrap();
    let (paths, archive) = (harness.client().await, Archive { files: 10_000, seed: 5 });
    assert!(paths.stat("/walked").await.is_err());

    harness.run(&format!("import /walked --tree {}", top.display()));
    harness.run(&format!("import /walked/empty/listed --listing {} --rank 1", listing.display()));
    harness.run("import /made --generate 10000 --seed 5 --rank 1");
    harness.kill_holder(1).await;

    for (copy, rank) in [("/walked", 0), ("/walked/empty/listed", 1)] {
        for entry in WalkDir::new(&top).min_depth(1).into_iter().map(Result::unwrap) {
            let (name, source) =
                (entry.path().strip_prefix(&top).unwrap(), fs::symlink_metadata(entry.path()).unwrap());
            let found = paths.lstat(format!("{copy}/{}", name.display())).await.unwrap();
            assert_eq!((found.handle.rank, u32::from(found.core.mode)), (rank, source.mode() & 0o7777));
            if !source.is_dir() {
                let mtime = (found.counts.mtime.seconds, i64::from(found.counts.mtime.nanos));
                assert_eq!((found.core.size, mtime), (source.size(), (source.mtime(), source.mtime_nsec())));
            }
        }
        let stat = async |name: &str| paths.stat(format!("{copy}/{name}")).await.unwrap();
        assert_eq!(stat("a/pointer").await, stat("a/b/again").await);
        assert_eq!((stat("linked").await.counts.links, stat("a/z").await.counts.links), (2, 1));
    }
    for file in (0..archive.files).step_by(37) {
        assert_eq!(
            paths.stat(format!("/made/{}", archive.path(file))).await.unwrap().core,
            archive.core(file)
        );
    }
    paths.client().close().await.unwrap();
    // The root, twice 11 for the tree, and the archive's 10,000 files in 180 directories.
    eventually("the copy's stage is purged", async || {
        harness.run("check").starts_with("10203 inodes checked")
    })
    .await;
    harness.run(&format!("fs mv /made/{} /walked/moved", archive.path(7)));
    harness.run("fs touch /made/new /walked/a/new");
    harness.run("pin /made 0");
    harness.run("check");
}

fn record(kind: &str, path: &str) -> String {
    format!("{kind} 755 0 0 0 1.5 1 1 1 {path}\0\0")
}

async fn bad_input_is_named_and_changes_nothing(harness: &mut Harness) {
    let (top, listing) = (record("d", ""), harness.scratch().join("listing"));
    for (contents, complaint) in [
        (String::new(), "nothing to import"),
        ("./a\n./b\n".to_owned(), "record 1 is not what `find"),
        (top.clone() + "f 999 0 0 0 0 1 1 1 a\0\0", "its mode"),
        (top.clone() + "f 644 bob 0 0 0 1 1 1 a\0\0", "its owner is \"bob\""),
        (record("f", "a"), "the top must be a directory"),
        (top.clone() + &record("f", "a") + &record("d", "a"), "\"a\" is listed 2 times"),
        (top.clone() + &record("f", "a") + &record("f", "a/b"), "not the directory that it is in"),
        (top.clone() + &record("f", "../a"), "without . or .."),
        (top.clone() + &record("l", "a"), "its target is empty"),
    ] {
        fs::write(&listing, contents).unwrap();
        harness.refuses(&format!("import /new --listing {}", listing.display()), complaint);
    }
    harness.refuses("import /new --tree /nowhere", "/nowhere");
    harness.refuses("import /new --generate 5 --rank 9", "rank 9 does not exist");
    assert!(harness.run("check").starts_with("1 inodes checked"));
    harness.run("fs mkdir /old");
    harness.refuses("import /old --generate 5", "exists already");
}

fn start_import(harness: &Harness, source: &str) -> Child {
    start_import_to(harness, "/new", source)
}

fn start_import_to(harness: &Harness, path: &str, source: &str) -> Child {
    let mut command = Command::new(BINARY);
    command.args(["import", path]).args(source.split(' ')).env("RANKFS_CLUSTER", harness.dir());
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
}

fn complaint(importer: Child) -> String {
    String::from_utf8(importer.wait_with_output().unwrap().stderr).unwrap()
}

async fn an_import_that_loses_its_holder_leaves_nothing(harness: &mut Harness) {
    let (importer, store) = (start_import(harness, "--generate 1000000000"), harness.journal().await.0);
    eventually("it has stored something", async || !store.list("rank.0.table.").await.unwrap().is_empty())
        .await;
    harness.kill_holder(0).await;
    assert!(complaint(importer).contains("nothing was imported"));
    assert!(harness.run("check").starts_with("1 inodes checked"));
    harness.run("import /new --generate 100");
    assert!(harness.run("check").starts_with("105 inodes checked"));
}

async fn a_successor_finishes_an_import_that_was_taken_in(harness: &mut Harness) {
    const MARK: &str = "rank: attaches an imported tree";
    let servers = harness.servers();
    for server in &servers {
        harness.kill(server).await;
    }
    harness.start_doomed(&servers[0], MARK);
    harness.run("fs ls /");
    harness.start_node(&servers[1]).unwrap();

    harness.run("import /new --generate 100");
    harness.await_doom(&servers[0], MARK).await;
    assert!(harness.run("check").starts_with("105 inodes checked"));
}

async fn a_tree_whose_name_was_taken_gets_another(harness: &mut Harness) {
    let mut importer = start_import(harness, "--listing -");
    // More than a pipe holds, so the importer has found the name free by the time that this is written.
    let files: String = (0..20_000).map(|file| record("f", &file.to_string())).collect();
    importer.stdin.as_mut().unwrap().write_all((record("d", "") + &files).as_bytes()).unwrap();
    harness.run("fs touch /new");
    assert!(complaint(importer).contains("so it is \"imported-"));
    assert!(harness.run("check").starts_with("20003 inodes checked"));
}

async fn a_tree_whose_parent_went_is_kept_from_others(harness: &mut Harness) {
    harness.run("fs mkdir /private");
    let mut importer = start_import_to(harness, "/private/cohort", "--listing -");
    let files: String = (0..20_000).map(|file| record("f", &file.to_string())).collect();
    importer.stdin.as_mut().unwrap().write_all((record("d", "") + &files).as_bytes()).unwrap();
    harness.run("seal /private");
    assert!(complaint(importer).contains("in the root"));
    let names = harness.run("fs ls /");
    let name = names.split_whitespace().find(|name| name.starts_with("imported-")).expect(&names);
    let top = harness.client().await.stat(format!("/{name}")).await.unwrap().core;
    assert_eq!((top.uid, top.mode), (0, 0o700));
    harness.refuses("import /private/cohort --generate 5", "sealed tree");
    assert!(harness.run("check").starts_with("20003 inodes checked"));
}

/// Any command says that it is waiting if it has sent no request for a while, but only if one is unanswered.
async fn a_slow_listing_is_not_blamed_on_a_rank(harness: &mut Harness) {
    let mut importer = start_import(harness, "--listing -");
    tokio::time::sleep(Duration::from_secs(12)).await;
    importer.stdin.as_mut().unwrap().write_all(record("d", "").as_bytes()).unwrap();
    assert_eq!(complaint(importer), "");
}
