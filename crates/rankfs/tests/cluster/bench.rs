//! Tiny runs of the load generator. They check what it reports, never how fast anything is.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{BINARY, PATIENCE};

fn rankfs(arguments: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments.split_whitespace()).env_remove("RANKFS_CLUSTER");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn start(arguments: &str) -> Child {
    rankfs(&format!("bench {arguments} --json --workers 2")).spawn().unwrap()
}

/// The result of a run that must be clean.
fn finish(run: Child) -> Value {
    let output = run.wait_with_output().unwrap();
    let [said, complained] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{complained}{said}");
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    for zero in ["wrong_answers", "live_clients_evicted", "healthy_servers_deposed"] {
        assert_eq!(result[zero], 0, "{zero}");
    }
    result
}

fn is_positive(value: &Value) -> bool {
    value.as_f64().is_some_and(|number| number > 0.0)
}

fn wait_until(mut done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !done() {
        assert!(began.elapsed() < PATIENCE);
        thread::sleep(Duration::from_millis(10));
    }
}

fn is_empty(dir: &Path) -> bool {
    fs::read_dir(dir).unwrap().next().is_none()
}

/// Eight jobs on a plain directory, returned once they are under way.
fn start_on_directory(dir: &Path) -> Child {
    let run = start(&format!(
        "pipeline --target posix:{} --seed 7 --ranks 1 --clients 8 --rate 2000 --seconds 3",
        dir.display()
    ));
    wait_until(|| dir.join("bench-7/r0/job7/in/sample31.fq").exists());
    run
}

#[test]
fn failover_reports_its_stall_and_can_be_plotted() {
    let dir = tempfile::tempdir().unwrap();
    let scratch = dir.path().display();
    let result = finish(start(&format!(
        "failover --ranks 2 --clients 8 --rate 2000 --seconds 1 --faults 1 --files 9000 --scratch {scratch}"
    )));

    for figure in
        ["requests_per_s", "cache_hits_per_s", "read_p99_ms", "safe_p99_ms", "stall_s", "other_ranks_stall_s"]
    {
        assert!(is_positive(&result[figure]), "{figure} is {}", result[figure]);
    }
    assert!(result["phases_s"]["replay"].is_number());
    assert!(is_empty(dir.path()), "the cluster's folder was left behind");

    let saved = dir.path().join("result.json");
    fs::write(&saved, result.to_string()).unwrap();
    let scaling = rankfs("bench plot-scaling").arg(&saved).output().unwrap();
    assert!(String::from_utf8_lossy(&scaling.stdout).contains("<circle"));
    let plot = rankfs("bench plot").arg(saved).output().unwrap();
    assert!(String::from_utf8_lossy(&plot.stdout).contains("the longest wait is"));
}

#[test]
fn nodes_die_silently_in_shared_directories_with_their_mount_too() {
    for target in ["rankfs", "rankfs-mount --mounts 2"] {
        let sizes = "--ranks 2 --clients 20 --rate 1000 --seconds 1 --calm 0.2";
        let result = finish(start(&format!("deaths --dying nodes --target {target} {sizes}")));
        assert!(is_positive(&result["record"]["takeovers"][0]["directory_stall_s"]), "{result}");
    }
}

#[test]
fn a_silent_rack_is_timed_and_its_nodes_come_back() {
    let sizes = "--ranks 2 --clients 20 --rate 1000 --seconds 1 --calm 0.2 --faults 1";
    let result = finish(start(&format!("machines --silence holder,rack {sizes}")));
    for fact in ["holder_worst_wait_s", "rack_worst_wait_s"] {
        assert!(is_positive(&result["record"]["facts"][fact]), "{result}");
    }
}

#[test]
fn a_peer_that_was_felled_is_not_counted_as_deposed() {
    let result = finish(start("slow-store --scale 0.01 --calm 0.2"));
    assert!(result["phases_s"]["replay"].is_number());
}

#[test]
fn two_targets_are_compared_in_one_run() {
    let dir = tempfile::tempdir().unwrap();
    let sizes = "--ranks 1 --clients 4 --rate 1000 --seconds 2 --workers 1";
    let run =
        rankfs(&format!("bench pipeline {sizes} --brief --against posix:{}", dir.path().display())).output();
    let text = String::from_utf8(run.unwrap().stdout).unwrap();
    let [ours, theirs, verdict] = text.lines().collect::<Vec<_>>()[..] else { panic!("{text}") };
    assert!([ours, theirs].iter().all(|line| line.ends_with("0 wrong, 0 evicted, 0 deposed")), "{text}");
    assert!(verdict.starts_with("rankfs") && verdict.ends_with("times the operations"), "{verdict}");
}

#[test]
fn kestrels_subtrees_can_be_spread_and_unpinned() {
    let sizes = "--ranks 2 --clients 16 --rate 1000 --seconds 2 --faults 0";
    assert!(is_positive(&finish(start(&format!("kestrel --spread 1 --unpinned {sizes}")))["requests_per_s"]));
}

#[test]
fn mdtest_has_every_stage() {
    let result = finish(start("mdtest --clients 2 --seconds 2"));
    let stages = result["stages"].as_object().unwrap();
    assert_eq!(stages.len(), 15);
    assert!(stages.values().all(|stage| is_positive(&stage["requests_per_s"])), "{stages:?}");
}

#[test]
fn imported_files_are_read_and_their_cost_is_reported() {
    let result = finish(start("archive --files 20000 --clients 4 --seconds 2"));
    assert!(is_positive(&result["stages"]["cold"]["requests_per_s"]));
    assert!(result["bytes_per_stored_file"].as_f64().unwrap() < 100.0);
    assert!(is_positive(&result["cache_bytes_per_cached_file"]));
}

#[test]
fn a_big_directory_goes_through_every_stage() {
    let result = finish(start("big-directory --scale 0.0002 --clients 32"));
    assert_eq!(result["stages"].as_object().unwrap().len(), 6);
}

#[test]
fn small_files_are_counted_in_the_store_and_flood_a_rank_through_takeovers() {
    let result = finish(start("small-files --scale 0.0002 --clients 4"));
    assert!(result["written_files"] == 2000.0 && is_positive(&result["kept_metadata_mib"]));
    finish(start("flood --scale 0.01 --clients 4 --rate 500 --faults 2 --calm 0.5"));
}

#[test]
fn a_wrong_answer_is_counted_and_fails_the_run() {
    let dir = tempfile::tempdir().unwrap();
    let run = start_on_directory(dir.path());
    let most_popular = dir.path().join("bench-7/r0/job0/in/sample0.fq");
    wait_until(|| fs::set_permissions(&most_popular, Permissions::from_mode(0o400)).is_ok());

    let output = run.wait_with_output().unwrap();
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success() && is_positive(&result["wrong_answers"]));
    assert!(
        result["record"]["problems"]["examples"][0].as_str().unwrap().contains("sample0.fq has mode 400")
    );
}

#[test]
fn the_audit_finds_a_link_that_no_job_made() {
    let dir = tempfile::tempdir().unwrap();
    let run = start_on_directory(dir.path());
    fs::hard_link(dir.path().join("bench-7/r0/ref/genome0.fa"), dir.path().join("extra")).unwrap();

    let result: Value = serde_json::from_slice(&run.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(result["wrong_answers"], 1);
    assert!(result["record"]["problems"]["examples"][0].as_str().unwrap().contains("is left with 2 links"));
}

#[test]
fn an_interrupted_run_leaves_nothing_behind() {
    let dir = tempfile::tempdir().unwrap();
    let run = start_on_directory(dir.path());
    kill_process(Pid::from_child(&run), Signal::INT).unwrap();

    let output = run.wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("interrupted"));
    assert!(is_empty(dir.path()));
}

#[test]
fn the_parts_of_a_run_add_up() {
    let (files, results) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let common = format!(
        "pipeline --target posix:{} --seed 7 --clients 16 --rate 2000 --seconds 1",
        files.path().display()
    );
    let parts = [0, 1].map(|part| start(&format!("{common} --part {part}/2"))).map(finish);

    let mut merge = rankfs("bench merge --json");
    for (number, part) in parts.iter().enumerate() {
        let saved = results.path().join(format!("{number}.json"));
        fs::write(&saved, part.to_string()).unwrap();
        merge.arg(saved);
    }
    let operations = |result: &Value| {
        result["timeline"]["operations"].as_array().unwrap().iter().filter_map(Value::as_u64).sum::<u64>()
    };
    assert!(parts.iter().all(|part| operations(part) > 0));
    assert_eq!(operations(&finish(merge.spawn().unwrap())), parts.iter().map(operations).sum::<u64>());
    assert!(is_empty(files.path()));
}

#[test]
fn real_programs_and_a_workflow_run_through_mounts_and_check_their_results() {
    let programs = start("programs --ranks 1 --mounts 2 --scale 0.05");
    let workflow = finish(start("workflow --ranks 2 --mounts 2 --clients 2 --scale 0.02"));
    assert!(is_positive(&workflow["tasks_per_hour"]) && is_positive(&workflow["run_requests"]));
    assert!(is_positive(&finish(programs)["warm_start_ms"]));
}

#[test]
fn streams_are_timed_at_two_sizes_beside_the_disk() {
    let streams = finish(start("streams --mounts 2 --scale 0.01"));
    assert!(
        ["small_write_s_on_disk", "large_query_times_the_disk"]
            .iter()
            .all(|name| is_positive(&streams[name]))
    );
}

#[test]
fn trees_are_timed_at_two_sizes_beside_the_disk() {
    let trees = finish(start("trees --ranks 1 --mounts 2 --scale 0.01 --stages scan"));
    assert!(
        ["small_scan_s_on_disk", "large_resume_times_the_disk"].iter().all(|name| is_positive(&trees[name]))
    );
}

#[test]
fn imports_runs_from_a_sealed_tree_and_removes_it() {
    let result = finish(start("imports --seal --clients 4"));
    assert!(result.to_string().contains("\"first_start\""), "{result}");
}

#[test]
fn jobs_share_locks_and_a_log_and_check_their_results() {
    let result = finish(start("locks --mounts 2 --scale 0.01"));
    assert!(is_positive(&result["large_queries_per_s"]) && is_positive(&result["small_turns_handover_ms"]));
}
