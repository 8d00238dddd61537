//! A sample of random runs. `rankfs-sim run` does the rest.

use std::ops::Range;

use parking_lot::Mutex;
use rankfs_sim::{
    random::Jobs,
    seeds::{Tally, run_many, run_one},
    world::Trace,
};

fn all_pass(seeds: Range<u64>, jobs: Jobs) -> Tally {
    let (total, failures) = (Mutex::new(Tally::default()), Mutex::new(Vec::new()));
    run_many(seeds, jobs, 2, |seed, result| {
        match result {
            Ok(tally) => total.lock().add(tally),
            Err(failure) => failures.lock().push(format!("seed {seed} {failure}")),
        }
        true
    });
    assert!(failures.lock().is_empty(), "{}", failures.lock().join("\n\n"));
    total.into_inner()
}

#[test]
fn three_hundred_seeds_pass() {
    let total = all_pass(0..300, Jobs::Mixed);
    assert!(
        total.takeovers > 300 && total.early_replies > 3000 && total.lost_changes > 0,
        "too tame: {total:?}"
    );
}

#[test]
fn sixty_seeds_of_jobs_that_share_a_directory_pass() {
    let total = all_pass(0..60, Jobs::Sharing);
    assert!(total.takeovers > 60 && total.early_replies > 3000, "too tame: {total:?}");
}

#[test]
fn thirty_seeds_in_which_clients_replay_in_any_order_pass() {
    let total = all_pass(0..30, Jobs::Intents);
    assert!(total.takeovers > 40 && total.early_replies > 2000, "too tame: {total:?}");
}

#[test]
fn sixty_seeds_with_access_lists_pass() {
    let total = all_pass(0..60, Jobs::Acls);
    assert!(total.takeovers > 30 && total.early_replies > 1000, "too tame: {total:?}");
}

#[test]
fn sixty_seeds_of_jobs_that_pass_dead_ranks_pass() {
    let total = all_pass(0..60, Jobs::Order);
    assert!(total.takeovers > 60 && total.evictions > 15 && total.lost_changes > 0, "too tame: {total:?}");
}

#[test]
fn twenty_seeds_in_which_clients_cannot_reach_a_successor_pass() {
    let total = all_pass(0..20, Jobs::Appeals);
    assert!(total.takeovers > 10, "too tame: {total:?}");
}

/// A client that was cut off had sent its deposit a hundred times, and the rank checked them all in one turn.
#[test]
fn the_seed_with_a_pile_of_deposits_passes() {
    run_one(1275, Jobs::Order, Trace::OFF).map(drop).unwrap();
}

/// H2205. A change to the protocol can deal this seed anew, so the budget has a test of its own too.
#[test]
fn a_hostile_replay_keeps_to_the_bound_on_a_turn() {
    run_one(60_002_837, Jobs::Hostile, Trace::OFF).map(drop).unwrap();
}

#[test]
fn thirty_seeds_of_long_outages_pass() {
    // Any change to the protocol deals these seeds anew, and few of them evict anybody. So until they have met enough, thirty
    // more must pass too.
    let is_wild = |total: &Tally| total.evictions > 15 && total.lost_changes > 0;
    let mut total = all_pass(0..30, Jobs::Outages);
    for first in (30..180).step_by(30) {
        if !is_wild(&total) {
            total.add(all_pass(first..first + 30, Jobs::Outages));
        }
    }
    assert!(is_wild(&total), "too tame: {total:?}");
}

#[test]
fn thirty_seeds_in_which_clients_miss_revokes_pass() {
    let total = all_pass(0..30, Jobs::Leases);
    assert!(total.takeovers > 10, "too tame: {total:?}");
}

#[test]
fn twenty_seeds_with_deposed_holders_pass() {
    let total = all_pass(0..20, Jobs::Zombies);
    assert!(total.takeovers > 10, "too tame: {total:?}");
}

#[test]
fn forty_seeds_at_the_stores_limits_pass() {
    all_pass(0..40, Jobs::StoreLimits);
}

#[test]
fn a_hundred_seeds_of_file_contents_pass() {
    let total = all_pass(0..100, Jobs::Contents);
    assert!(total.takeovers > 100 && total.evictions > 10, "too tame: {total:?}");
}

#[test]
fn sixty_seeds_of_logs_pass() {
    let total = all_pass(0..60, Jobs::Logs);
    assert!(total.takeovers > 30, "too tame: {total:?}");
}

#[test]
fn two_clients_that_compact_one_chunk_do_not_undo_each_other_for_ever() {
    all_pass(30_306_055..30_306_056, Jobs::Contents);
}

#[test]
fn sixty_seeds_of_quotas_pass() {
    let total = all_pass(0..60, Jobs::Quotas);
    assert!(total.takeovers > 60 && total.early_replies > 100, "too tame: {total:?}");
}

#[test]
fn sixty_seeds_of_sealing_pass() {
    let total = all_pass(0..60, Jobs::Sealing);
    assert!(total.takeovers > 60, "too tame: {total:?}");
}

#[test]
fn a_seed_replays_exactly() {
    let story = |seed| {
        let trace = Trace::on();
        (run_one(seed, Jobs::Mixed, trace.clone()).map(|tally| tally.steps), trace.take())
    };
    for seed in 0..5 {
        let (steps, text) = story(seed);
        let elsewhere = std::thread::spawn(move || story(seed)).join().unwrap();
        assert!(
            text.lines().count() > 1000 && (&steps, &text) == (&elsewhere.0, &elsewhere.1),
            "seed {seed} differs"
        );
        assert_eq!(
            run_one(seed, Jobs::Mixed, Trace::OFF).map(|tally| tally.steps),
            steps,
            "tracing changes the run"
        );
    }
}

/// Each failed once. A change to the workload or the protocol's timing can take a seed off its old path.
#[test]
fn seeds_that_found_bugs_pass() {
    let early_chmod_under_an_undurable_parent_grant = 95_343;
    let exports_that_wait_for_each_others_sweeps = [40_901, 97_470];
    let import_to_a_retired_rank = 9_075_003;
    let goodbye_on_an_old_map = 64_006_226;
    let wait_for_a_retired_rank = 64_224_800;
    let stub_of_an_absent_maker = 21_096_196;
    let import_answered_before_its_parent_counted = 22_074_646;
    let evicted_by_a_rank_that_then_retired = 85_013_118;
    for seed in exports_that_wait_for_each_others_sweeps.into_iter().chain([
        early_chmod_under_an_undurable_parent_grant,
        import_to_a_retired_rank,
        goodbye_on_an_old_map,
        wait_for_a_retired_rank,
        stub_of_an_absent_maker,
        import_answered_before_its_parent_counted,
        evicted_by_a_rank_that_then_retired,
    ]) {
        run_one(seed, Jobs::Mixed, Trace::OFF).map(drop).unwrap();
    }
    let count_that_lagged_after_its_commit = 49;
    run_one(count_that_lagged_after_its_commit, Jobs::Leases, Trace::OFF).map(drop).unwrap();
    let write_across_ranks_replied_with_an_old_mtime = 2_006_770;
    run_one(write_across_ranks_replied_with_an_old_mtime, Jobs::StoreLimits, Trace::OFF).map(drop).unwrap();
    let deposed_as_deaf_by_a_monitor_that_had_not_spoken = 85_118_659;
    run_one(deposed_as_deaf_by_a_monitor_that_had_not_spoken, Jobs::Outages, Trace::OFF).map(drop).unwrap();
}

#[test]
fn sixty_seeds_with_a_hostile_client_pass() {
    let total = all_pass(0..60, Jobs::Hostile);
    assert!(total.takeovers > 20, "too tame: {total:?}");
}

#[test]
fn thirty_seeds_with_little_memory_pass() {
    all_pass(0..30, Jobs::LittleMemory);
}

/// In each, a killed job's write once ended in the wrong order.
#[test]
fn seeds_that_found_bugs_in_contents_pass() {
    let made_late_with_another_jobs = 1573;
    let beneath_its_own_clients = [1760, 2601];
    let on_top_after_a_living_jobs_was_sent_again = [1863, 4875];
    let with_a_version_that_was_taken_back = [2829, 5_715_508];
    let seeds = beneath_its_own_clients.into_iter().chain(on_top_after_a_living_jobs_was_sent_again);
    for seed in seeds.chain(with_a_version_that_was_taken_back).chain([made_late_with_another_jobs]) {
        run_one(seed, Jobs::Contents, Trace::OFF).map(drop).unwrap();
    }
}

/// A full store refused an append, and then the one before it, which the file's size came to count twice.
#[test]
fn the_seed_with_appends_refused_out_of_order_passes() {
    run_one(20369, Jobs::Contents, Trace::OFF).map(drop).unwrap();
}

/// B2000.
#[test]
fn a_read_may_fail_while_a_killed_jobs_append_is_held_for_a_fault() {
    all_pass(299..300, Jobs::Contents);
}

/// In each, old bytes once showed through a later change.
#[test]
fn seeds_that_found_stale_contents_pass() {
    let (read_from_a_commit_that_had_landed, late_into_a_hole_beyond_the_end) = (1_056_066, 1_062_956);
    for seed in [read_from_a_commit_that_had_landed, late_into_a_hole_beyond_the_end] {
        run_one(seed, Jobs::Contents, Trace::OFF).map(drop).unwrap();
    }
}

#[test]
fn sixty_seeds_with_failing_witnesses_pass() {
    let total = all_pass(0..60, Jobs::Witnesses);
    assert!(total.takeovers > 120 && total.early_replies > 2000, "too tame: {total:?}");
}

#[test]
fn forty_seeds_with_silent_racks_and_limping_pass() {
    let total = all_pass(0..40, Jobs::Racks);
    assert!(total.takeovers > 60 && total.early_replies > 1000, "too tame: {total:?}");
}

#[test]
fn forty_seeds_with_snapshots_pass() {
    let total = all_pass(0..40, Jobs::Snapshots);
    assert!(total.takeovers > 40, "too tame: {total:?}");
}

#[test]
fn a_write_is_not_refused_for_a_fault_that_a_truncation_is_ending() {
    all_pass(3_501_846..3_501_847, Jobs::Contents);
}

#[test]
fn sixty_seeds_with_busy_readers_pass() {
    all_pass(0..60, Jobs::Readers);
}

/// D580.
#[test]
fn the_drain_of_a_runaway_tree_ends_in_time() {
    all_pass(12_068_199..12_068_200, Jobs::Mixed);
}

/// G680.
#[test]
fn late_beacons_of_a_restarted_server_depose_nobody() {
    all_pass(13_003_645..13_003_646, Jobs::Mixed);
}
