//! `rankfs chaos`: a short run on RADOS, and that it notices a missing safeguard.

use std::{fs, path::Path, process::Command};

use serde_json::Value;

use crate::harness::BINARY;

/// `is_right` gets whether the run passed, and its report, which a second check of the saved history must repeat.
/// A failure leaves the history and the logs behind.
fn chaos(breach: &str, words: &str, is_right: impl FnOnce(bool, &Value) -> bool) {
    chaos_with_logs(breach, words, |kept, report, _| is_right(kept, report));
}

/// The same, where `is_right` also gets the folder of the nodes' logs.
fn chaos_with_logs(breach: &str, words: &str, is_right: impl FnOnce(bool, &Value, &Path) -> bool) {
    let mut folder = tempfile::Builder::new().disable_cleanup(true).tempdir().unwrap();
    println!("The run's files are in {}", folder.path().display());
    let rankfs = |command: &mut Command| {
        let output = command.args(["--json", "--starved"]).env("RANKFS_BREACH", breach).output().unwrap();
        let report = serde_json::from_slice::<Value>(&output.stdout);
        (
            output.status.success(),
            report.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr))),
        )
    };
    let verdict =
        rankfs(Command::new(BINARY).arg("chaos").args(words.split(' ')).arg("--keep").arg(folder.path()));
    assert_eq!(
        rankfs(Command::new(BINARY).args(["chaos", "check"]).arg(folder.path().join("history"))),
        verdict
    );
    let (kept, report) = verdict;
    assert!(is_right(kept, &report, &folder.path().join("logs")), "{report:#}");
    folder.disable_cleanup(false);
}

/// How much a run of some seconds gets done depends on its draws and on the machine. So while a report `lacks` something,
/// another run follows that is twice as long. Every one of them must be right.
fn until_enough(
    breach: &str,
    (seconds, words): (u32, &str),
    lacks: impl Fn(&Value) -> bool,
    mut is_right: impl FnMut(bool, &Value) -> bool,
) {
    for factor in [1, 2, 4, 8, 16] {
        let mut is_enough = false;
        chaos(breach, &format!("--seconds {} {words}", seconds * factor), |kept, report| {
            is_enough = !lacks(report);
            is_right(kept, report) && (is_enough || factor < 16)
        });
        if is_enough {
            return;
        }
    }
}

/// No promise may be broken, and each of these totals of the report must come to more than zero. Only those that are
/// `drawn` may take another run: the jobs always try the rest, so a lack of one is the fault of rankfs.
fn keeps_every_promise(run: (u32, &str), always: &[&str], drawn: &[&str]) {
    let lacks =
        |report: &Value, totals: &[&str]| totals.iter().any(|total| report.pointer(total).unwrap() == 0);
    until_enough("", run, |report| lacks(report, drawn), |kept, report| kept && !lacks(report, always));
}

/// Runs may miss the breach only while that total of their reports, taken together, is below `enough`.
#[cfg(debug_assertions)]
fn notices(breach: &str, promise: &str, run: (u32, &str), (total, enough): (&str, u64)) {
    let has_missed = |report: &Value| report["broken"].get(promise).is_none();
    let mut done = 0;
    until_enough(breach, run, has_missed, |_, report| {
        done += report[total].as_u64().unwrap();
        !has_missed(report) || done < enough
    });
}

#[test]
fn a_short_run_on_rados_keeps_every_promise() {
    // Without those that take half a minute or more.
    let faults = "kill-holder,kill-successor,kill-migrating,kill-two-holders,kill-monitor,restart-holder,pause-holder,\
                  partition,one-way-partition,zombie,jump-clock,upset-witness,kill-witnessed";
    let words = format!("--store rados --clients 3 --mounts 1 --no-jobs --faults {faults}");
    keeps_every_promise((15, &words), &[], &["/faults"]);
}

#[test]
fn a_short_run_of_jobs_keeps_every_promise_about_contents() {
    let faults = "kill-holder,kill-migrating,restart-holder,pause-holder,partition";
    let words = format!("--clients 1 --job-scale 5 --overlap 1 --faults {faults}");
    keeps_every_promise(
        (8, &words),
        &["/contents/writes", "/contents/reads", "/contents/locks"],
        &["/faults"],
    );
}

/// The jobs on sealed trees, with little else.
const TREES: &str = "--jobs publish,meddle,launch --clients 1";

#[test]
fn a_short_run_keeps_every_promise_about_sealed_trees() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("Skipped: chaos has mounts only as root");
    }
    let words = format!("{TREES} --job-scale 5 --overlap 1 --faults kill-holder,kill-migrating");
    keeps_every_promise((15, &words), &["/trees/sealed"], &["/trees/looks", "/trees/changes_made"]);
}

#[cfg(debug_assertions)]
#[test]
fn a_stale_cache_is_noticed() {
    notices("NoRevoke", "Linearizable", (3, "--overlap 0 --mounts 0 --no-jobs"), ("calls", 3000));
}

#[cfg(debug_assertions)]
#[test]
fn a_shared_lock_is_noticed() {
    notices("NoLocks", "Locks", (3, "--overlap 0 --mounts 0 --no-jobs"), ("locks", 20));
}

#[cfg(debug_assertions)]
#[test]
fn two_winners_of_one_rename_are_noticed() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("Skipped: chaos has mounts only as root");
    }
    let words = "--overlap 0 --mounts 4 --clients 1 --no-jobs";
    notices("KernelAnswersRenames", "Linearizable", (5, words), ("calls", 30_000));
}

#[cfg(debug_assertions)]
#[test]
#[ignore = "slow"]
fn an_undurable_intent_is_noticed() {
    let words =
        "--no-jobs --store rados --faults kill-with-witnesses --wandering --ranks 1 --overlap 1 --mounts 0";
    notices("UndurableIntents", "Linearizable", (40, words), ("faults", 8));
}

#[test]
#[ignore = "slow"]
fn a_quotas_usage_stays_exact() {
    chaos("", "--quotas --seconds 30 --job-scale 10", |kept, _| kept);
}

#[test]
#[ignore = "slow"]
fn what_would_let_a_sealed_tree_change_or_go_too_soon_is_noticed() {
    for (breach, promise) in [("NoVoiding", "SealedTrees"), ("HeldTreeGoes", "RemovedTrees")] {
        let words = format!("{TREES} --seconds 60 --mounts 3 --overlap 0");
        chaos(breach, &words, |_, report| report["broken"].get(promise).is_some());
    }
}

/// The run that must notice a glimpse, with the safeguard in place.
#[test]
#[ignore = "slow"]
fn nobody_has_seen_the_changes_that_are_lost() {
    chaos("", "--no-jobs --seconds 30 --store rados --overlap 1 --faults lose-changes", |kept, report| {
        kept && report["unknown_changes"].as_u64() > Some(0)
    });
}

/// The run that must notice a breach of the rules for intents, with the safeguards in place.
#[test]
#[ignore = "slow"]
fn wanderers_replay_what_they_were_told() {
    let words = "--no-jobs --seconds 40 --store rados --faults kill-with-witnesses --wandering --ranks 1 --overlap 1 --mounts 0";
    chaos("", words, |kept, report| kept && report["faults"].as_u64() > Some(0));
}

/// Makes a test of each planted breach, which must get this verdict from a run with these options.
macro_rules! is_noticed {
    ($($(#[$attribute:meta])* $test:ident: $breach:ident => $promise:ident, $words:literal;)+) => {$(
        #[cfg(debug_assertions)]
        #[test]
        $(#[$attribute])*
        fn $test() {
            chaos(stringify!($breach), concat!($words, " --no-jobs"), |_, report| {
                report["broken"].get(stringify!($promise)).is_some()
            });
        }
    )+};
}

// These need a fault to land in a narrow window, or wait out a long timer.
is_noticed! {
    #[ignore = "slow"] an_eager_sync_is_noticed: EagerSync => Fsync, "--seconds 20 --faults kill-holder";
    #[ignore = "slow"] a_false_safe_reply_is_noticed: EagerSafe => Linearizable, "--seconds 40 --faults kill-holder";
    #[ignore = "slow"] a_lost_early_reply_is_noticed: NoReplay => Linearizable, "--seconds 40 --faults kill-holder --witnesses 0";
    #[ignore = "slow"] a_read_without_a_lease_is_noticed: EndlessCacheLease => Linearizable, "--seconds 40 --faults miss-revokes";
    #[ignore = "slow"] a_missed_revoke_is_noticed: UnrecordedLapse => Linearizable, "--seconds 60 --faults miss-revokes";
    #[ignore = "slow"] a_second_run_is_noticed: NoResults => Linearizable, "--seconds 40 --faults kill-holder,partition";
    #[ignore = "slow"] half_a_rename_is_noticed: NoResolve => Linearizable, "--seconds 40 --faults kill-holder";
    #[ignore = "slow"] a_late_count_is_noticed: EagerReply => Linearizable, "--seconds 60 --overlap 0 --clients 16";
    #[ignore = "slow"] a_glimpse_is_noticed: NoHiding => Linearizable, "--seconds 30 --store rados --overlap 1 --faults lose-changes";
    #[ignore = "slow"] an_ignored_grant_is_noticed: NoIntentLocks => Linearizable, "--seconds 60 --faults kill-holder,zombie --witnesses 0";
    #[ignore = "slow"] an_unwitnessed_reply_is_noticed: Unwitnessed => Linearizable, "--seconds 40 --store rados --faults kill-past-witness";
    #[ignore = "slow"] one_witness_of_two_is_noticed: OneWitnessOfTwo => Linearizable, "--seconds 60 --store rados --overlap 1 --faults kill-past-witness --witnesses 2";
    #[ignore = "slow"] a_witness_with_no_memory_is_noticed: RestartedWitnessAnswers => Linearizable, "--seconds 40 --store rados --faults kill-with-witnesses";
    #[ignore = "slow"] a_forgotten_debt_is_noticed: NothingOwed => Linearizable, "--seconds 40 --store rados --faults kill-with-witnesses";
    #[ignore = "slow"] a_change_behind_an_early_refusal_is_noticed: NoReadConflicts => Linearizable, "--seconds 60 --store rados --faults kill-with-witnesses --wandering --ranks 1 --overlap 1 --mounts 0";
    #[ignore = "slow"] a_shallow_intent_is_noticed: ShallowIntents => Linearizable, "--seconds 40 --store rados --faults kill-with-witnesses --wandering --ranks 1 --overlap 1 --mounts 0";
    #[ignore = "slow"] a_zombies_commit_is_noticed: IgnoredFence => Linearizable, "--seconds 40 --faults zombie";
    #[ignore = "slow"] a_zombies_read_is_noticed: NoLease => Linearizable, "--seconds 100 --store rados --overlap 1 --faults zombie";
    #[ignore = "slow"] a_wrong_usage_is_noticed: UnchargedShare => Intact, "--seconds 20 --overlap 0 --quotas";
    #[ignore = "slow"] a_reused_inode_is_noticed: SharedInodes => FreshInodes, "--seconds 20 --overlap 0";
    #[ignore = "slow"] a_hasty_eviction_is_noticed: HastyEviction => LiveClients, "--seconds 20 --faults pause-client";
    #[ignore = "slow"] a_stalled_rank_is_noticed: StallWithPeer => OtherRanks, "--seconds 40 --overlap 1 --faults kill-with-standbys";
    #[ignore = "slow"] a_needless_takeover_is_noticed: HastyTakeover => HealthyServers, "--seconds 20 --overlap 0";
    #[ignore = "slow"] other_faults_excuse_no_takeover: HastyTakeover => HealthyServers, "--seconds 20 --store rados --faults pause-store,kill-monitor,jump-clock";
    #[ignore = "slow"] a_missing_takeover_is_noticed: NoTakeover => Takeover, "--seconds 5 --faults kill-holder";
}

/// Its zombies spoil the journals, and the ranks may stop before anyone can read that a commit was lost. Then one must
/// have stopped for that reason.
#[test]
#[ignore = "slow"]
fn a_missing_fence_is_noticed() {
    chaos_with_logs("NoFence", "--seconds 40 --faults zombie --no-jobs", |kept, report, logs| {
        let logs = fs::read_dir(logs).unwrap().map(|log| fs::read_to_string(log.unwrap().path()).unwrap());
        let names_a_spoilt_journal =
            |line: &str| line.contains("the rank is damaged") && line.contains(".journal.");
        let is_spoilt = logs.into_iter().any(|log| log.lines().any(names_a_spoilt_journal));
        let broke = |promise| report["broken"].get(promise).is_some();
        !kept && (broke("Linearizable") || (broke("Checked") && is_spoilt))
    });
}

#[test]
#[ignore = "slow, and it needs a read to land in a narrow window"]
fn zeros_at_the_end_of_a_growing_log_are_noticed() {
    chaos("CachedReads", "--seconds 30 --overlap 0 --jobs append,follow --clients 1", |_, report| {
        report["broken"].get("TrueBytes").is_some()
    });
}

#[test]
#[ignore = "slow: it waits for the attacker's leases to end"]
fn a_hostile_client_stays_inside_its_path_and_its_memory() {
    let output =
        Command::new(BINARY).args("chaos hostile --seconds 20 --starved".split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
