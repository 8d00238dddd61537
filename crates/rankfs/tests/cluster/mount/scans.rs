//! `rankfs du` and `rankfs find`, beside what a walk of a mount finds. The simulator has the races of `--delete`.

use serde_json::Value;

use super::Mounts;

fn json(mounts: &Mounts, words: &str) -> Value {
    serde_json::from_str(&mounts.sh(&format!("RANKFS_TINY_SCAN=1 $RANKFS {words} --json"))).unwrap()
}

#[test]
fn du_and_find_go_by_names_across_ranks() {
    let mounts = Mounts::start();
    mounts.sh(r#"mkdir -p a/t/work a/t/out a/other; $RANKFS pin /t/out 1; cd a/t
        head -c 70000 /dev/zero > work/published; ln work/published out/; rm -r work
        head -c 300 /dev/zero > twice; ln twice out/again; chown 1234:99 twice
        echo 1234 > left; ln left ../other/; rm left
        truncate -s 1G out/sparse; ln -s twice link; touch $'odd\n\\\xff'"#);
    let usage = json(&mounts, "du /t --depth 1 --by user");
    let sums = |of: &Value| ["bytes", "apparent_bytes", "files"].map(|field| of[field].as_u64().unwrap());
    assert_eq!((sums(&usage), &usage["directories"]), ([70_305, 70_305 + (1 << 30), 5], &2.into()));
    assert_eq!(sums(&usage["below"][0]), [70_000, 70_000 + (1 << 30), 2]);
    assert_eq!((sums(&usage["owners"][1]), &usage["owners"][1]["id"]), ([300, 300, 1], &1234.into()));
    assert_eq!(sums(&json(&mounts, "du a/other")), [5, 5, 1]);

    mounts.sh(r"cmp <($RANKFS find / -0 | sort -z) <(cd a; find . ! -type d -printf '/%P\0' | sort -z)");
    let found = |tests: &str| mounts.sh(&format!("$RANKFS find /t {tests} | sort"));
    assert_eq!(found("--user 1234 --group 99"), "/t/out/again\n/t/twice\n");
    assert_eq!(found("--larger-than 1K --smaller-than 1M"), "/t/out/published\n");
    assert_eq!(found("--smaller-than 1"), "/t/odd\\x0a\\\\\\xff\n");
    assert_eq!(json(&mounts, "find /t --type symlink")["paths"], serde_json::json!(["/t/link"]));
    assert_eq!(json(&mounts, "find /t --older-than 1d")["found"], 0);

    let [all, one] =
        ["check", "check --rank 1"].map(|words| json(&mounts, words)["inodes"].as_u64().unwrap());
    assert!((2..all).contains(&one));

    mounts.cluster.refuses("du /t/twice", "ot a directory");
    mounts.cluster.refuses("du /absent", "/absent, from the root of the file system");
    mounts.cluster.refuses("find /t/link", "is a symbolic link");
    mounts.cluster.refuses("find /t --delete", "--delete needs a test");
}

#[test]
fn find_removes_only_what_is_unused() {
    let mounts = Mounts::start();
    let said = mounts.sh(r#"cd a; mkdir -p t/env; names="t/old t/open t/read t/env/sealed one/linked"
        for name in $names t/new; do echo x > $name; done
        ln one/linked t/linked; touch -d '60 days ago' $names; $RANKFS seal /t/env > /dev/null
        test $($RANKFS find / --unused-for 30d --unchanged-for 0s --delete --dry-run | wc -l) = 6
        test $($RANKFS find / --unused-for 30d | wc -l) = 0
        exec 3>> ../b/t/open; cat ../b/t/read > /dev/null
        $RANKFS find / --unused-for 30d --unchanged-for 0s --delete 2> ../errors | sort
        grep -q 'spared /t/open: it is in use' ../errors; grep -q 'spared /t/env/sealed: it is sealed' ../errors
        cd ../b; find . -type f | sort; $RANKFS check > /dev/null"#);
    let expected =
        ["/one/linked", "/t/linked", "/t/old", "./t/env/sealed", "./t/new", "./t/open", "./t/read"];
    assert_eq!(Vec::from_iter(said.lines()), expected);
}

#[test]
fn find_spares_a_fifo_that_only_a_kernel_knows_to_be_open() {
    Mounts::start().sh("mkfifo a/pipe; touch -d '60 days ago' a/pipe; exec 3<> b/pipe; echo work >&3
        $RANKFS find / --unused-for 30d --unchanged-for 0s --delete 2> errors
        test -p a/pipe; grep -q 'spared /pipe' errors");
}

#[test]
fn du_is_exact_while_a_tree_moves_between_ranks() {
    let mounts = Mounts::start();
    mounts.sh("$RANKFS import /t --generate 20000");
    let still = json(&mounts, "du /t");
    assert_eq!(still["files"], 20_000);
    let mut mover = mounts.shell("for rank in 1 0 1 0 1; do $RANKFS pin /t $rank; done").spawn().unwrap();
    while mover.try_wait().unwrap().is_none() {
        assert_eq!(json(&mounts, "du /t"), still);
    }
    assert!(mover.wait().unwrap().success());
    assert_eq!(json(&mounts, "check")["inodes"], 20_002 + still["directories"].as_u64().unwrap());
    assert_eq!(json(&mounts, "find /t --older-than 30d --delete")["removed"], 20_000);
    assert_eq!(json(&mounts, "du /t")["files"], 0);
}

#[test]
fn check_passes_a_quota_tree_that_spans_many_pieces() {
    let mounts = Mounts::start();
    // The first import's files are numbered between the second's top and its parent.
    mounts.sh("$RANKFS import /t --generate 5000; $RANKFS import /t/far --generate 10");
    mounts.sh("$RANKFS quota set /t --files 1M");
    for words in ["check", "check --rank 0"] {
        assert!(json(&mounts, words)["inodes"].as_u64().unwrap() > 5_000);
    }
}
