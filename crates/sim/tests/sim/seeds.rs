//! A sample of random runs. `rankfs-sim run` does the rest.

use parking_lot::Mutex;
use rankfs_sim::{
    seeds::{Tally, run_many, run_one},
    world::Trace,
};

#[test]
fn three_hundred_seeds_pass() {
    let (total, failures) = (Mutex::new(Tally::default()), Mutex::new(Vec::new()));
    run_many(0..300, 2, |seed, result| {
        match result {
            Ok(tally) => total.lock().add(tally),
            Err(failure) => failures.lock().push(format!("seed {seed} {failure}")),
        }
        true
    });
    assert!(failures.lock().is_empty(), "{}", failures.lock().join("\n\n"));
    let total = total.into_inner();
    assert!(
        total.takeovers > 300 && total.early_replies > 3000 && total.lost_changes > 0,
        "too tame: {total:?}"
    );
}

#[test]
fn a_seed_replays_exactly() {
    let story = |seed| {
        let trace = Trace::on();
        (run_one(seed, trace.clone()).map(|tally| tally.steps), trace.take())
    };
    for seed in 0..5 {
        let (steps, text) = story(seed);
        let elsewhere = std::thread::spawn(move || story(seed)).join().unwrap();
        assert!(
            text.lines().count() > 1000 && (&steps, &text) == (&elsewhere.0, &elsewhere.1),
            "seed {seed} differs"
        );
        assert_eq!(run_one(seed, Trace::OFF).map(|tally| tally.steps), steps, "tracing changes the run");
    }
}

/// Each failed once. A change to the workload or the protocol's timing can take a seed off its old path.
#[test]
fn seeds_that_found_bugs_pass() {
    let early_chmod_under_an_undurable_parent_grant = 95_343;
    let exports_that_wait_for_each_others_sweeps = [40_901, 97_470];
    for seed in exports_that_wait_for_each_others_sweeps
        .into_iter()
        .chain([early_chmod_under_an_undurable_parent_grant])
    {
        run_one(seed, Trace::OFF).map(drop).unwrap();
    }
}
