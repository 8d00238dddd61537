//! `rankfs top --by` and `rankfs limit` with real processes. A slow machine only makes these limits easier to meet.

use std::{fs, time::Instant};

use serde_json::Value;

use super::{Mounts, eventually, names};

#[test]
fn a_flooding_job_is_named_and_limited_and_its_neighbour_is_not() {
    let mounts = Mounts::start();
    mounts.sh("mkdir a/one/flood a/one/calm; touch going");
    let mut flood = mounts.shell("for ((n = 0; ; n++)); do test -e going || break; : > a/one/flood/$n; done");
    let mut flood = flood.env("RANKFS_JOB", "47\"}\n11").spawn().unwrap();
    eventually("top names the job", || {
        let top: Value = serde_json::from_str(&mounts.sh("$RANKFS top --by job --json")).unwrap();
        top["busiest"][0]["job"] == "47___11" && top["busiest"][0]["rank"] == 1
    });
    let status: Value = serde_json::from_str(&mounts.sh("$RANKFS status --json")).unwrap();
    let fetch = format!(
        "python3 -c 'import urllib.request as r; print(r.urlopen(\"{}/metrics\").read().decode())'",
        status["web"].as_str().unwrap()
    );
    eventually("the metrics name it", || {
        mounts.sh(&format!("no_proxy=* {fetch}")).contains(r#"job_id="47___11""#)
    });

    mounts.sh("$RANKFS limit --job 47___11 2");
    eventually("its rank has the limit", || {
        mounts.sh("$RANKFS top --by job --json").contains(r#""limit":2"#)
    });
    mounts.kill_holder(1);
    let (began, made) = (Instant::now(), || names(&mounts.b.join("one/flood")).len() as u64);
    let before = made();
    // At the flood's rate this would take over a quarter of an hour.
    mounts
        .sh("RANKFS_JOB=calm timeout 120 bash -c 'for n in {1..2000}; do : > a/one/calm/$n; done'; sleep 3");
    assert!(made() - before <= 2 * began.elapsed().as_secs() + 10);
    mounts.sh("$RANKFS limit --job 47___11 off");
    eventually("the flood is free again", || made() > before + 1000);
    fs::remove_file(mounts.cluster.scratch().join("going")).unwrap();
    assert!(flood.wait().unwrap().success());
    mounts.cluster.refuses("limit --job 47___11 off", "there is no such limit");
}
