//! Calls that contend for one file or directory take turns, whichever rank they come from and however slow the store is.

use std::time::Duration;

use rankfs_client::machine::{Call, Read};
use rankfs_proto::{Caller, Handle, Kind, Name, ops::Change};
use rankfs_sim::{
    check::history::CallId,
    cluster::{Fault, Shape, change},
    dice::{Dice, millis, seconds},
};

use crate::scene::*;

/// Each makes its own changes over and over, with a pause of up to `pause` between two.
struct Jobs {
    each: Vec<Job>,
    pause: Duration,
    dice: Dice,
    finished: usize,
    /// The most calls that have finished while any one was open.
    most_passed: usize,
    longest_wait: Duration,
}

struct Job {
    steps: Vec<Change>,
    next: usize,
    /// With how many had finished when it began.
    open: Option<(CallId, usize)>,
    rest: Duration,
}

impl Jobs {
    fn new(steps: impl Iterator<Item = Vec<Change>>, pause: Duration) -> Jobs {
        let mut dice = Dice::new(0);
        let each =
            steps.map(|steps| Job { steps, next: 0, open: None, rest: dice.evenly(Duration::ZERO, pause) });
        Jobs { each: each.collect(), pause, dice, finished: 0, most_passed: 0, longest_wait: Duration::ZERO }
    }

    fn run_for(&mut self, scene: &mut Scene, duration: Duration) {
        let (step, end) = (millis(2), scene.now() + duration);
        while scene.now() < end {
            for job in &mut self.each {
                job.rest = job.rest.saturating_sub(step);
                match job.open {
                    Some((call, _)) if scene.is_answered(call) => {
                        (job.open, job.rest) = (None, self.dice.evenly(Duration::ZERO, self.pause));
                        self.finished += 1;
                    }
                    Some((call, before)) => {
                        self.most_passed = self.most_passed.max(self.finished - before);
                        let waited = scene.now() - scene.history.records[call].began.time;
                        self.longest_wait = self.longest_wait.max(waited);
                    }
                    None if job.rest.is_zero() => {
                        job.open = Some((scene.begin(A, job.steps[job.next].clone()), self.finished));
                        job.next = (job.next + 1) % job.steps.len();
                    }
                    None => {}
                }
            }
            scene.run_for(step);
        }
    }
}

fn with_a_reference(ranks: u16) -> (Scene, Handle) {
    let mut scene = Scene::with(Shape { tuning: <_>::default(), ..Shape::new(ranks, 0) }, 0);
    let home = scene.dirs[0];
    let reference = scene.by(C).make(home, "reference", Kind::File);
    (scene, reference)
}

const JOBS: usize = 90;

/// Jobs on three ranks link one file, rename that link and remove it.
fn stage_one_file(beside: impl Fn(Handle) -> Vec<Vec<Change>>, commit: Duration, duration: Duration) -> Jobs {
    let (mut scene, reference) = with_a_reference(3);
    let stage = |job: usize| {
        let top = scene.dirs[job % 3];
        let home = scene.by(A).make(top, &format!("job{job}"), Kind::Directory);
        let inputs = scene.by(A).make(home, "in", Kind::Directory);
        vec![link(reference, home, "staged"), rename((home, "staged"), (inputs, "it")), unlink(inputs, "it")]
    };
    let mut jobs = Jobs::new((0..JOBS).map(stage).chain(beside(reference)), millis(20));
    scene.inflict(Fault::StoreSlow(commit));
    jobs.run_for(&mut scene, duration);
    println!("{} calls finished, and one was passed by {}", jobs.finished, jobs.most_passed);
    println!("the longest wait was {:?}", jobs.longest_wait);
    jobs
}

fn changers_of(file: Handle) -> Vec<Vec<Change>> {
    vec![vec![chmod(file, 0o444), chmod(file, 0o644)]; 10]
}

#[test]
fn renames_of_one_files_links_take_turns_on_all_ranks() {
    let jobs = stage_one_file(changers_of, millis(5), seconds(30));
    assert!(jobs.most_passed <= 30 * JOBS && jobs.finished > 10 * JOBS);
}

#[test]
#[should_panic(expected = "G1101 is open")]
fn behind_a_slow_store_the_line_for_a_changing_file_takes_under_a_minute() {
    let jobs = stage_one_file(changers_of, seconds(2), seconds(150));
    assert!(jobs.longest_wait < seconds(60), "G1101 is open");
}

#[test]
fn renames_of_a_resting_files_links_need_no_turns() {
    assert!(stage_one_file(|_| Vec::new(), millis(5), seconds(2)).most_passed <= 3 * JOBS);
}

#[test]
fn behind_a_slow_store_a_stream_of_transactions_lets_a_conflicting_call_through() {
    for (commit, kind) in
        [250, 1000].into_iter().flat_map(|commit| (0..3).map(move |kind| (millis(commit), kind)))
    {
        let (mut scene, reference) = with_a_reference(2);
        let (home, far) = (scene.dirs[0], scene.dirs[1]);
        let aside = scene.by(C).make(far, "aside", Kind::Directory);
        scene.by(C).change(link(reference, far, "link"));
        let stage = |job| {
            let name = format!("job{job}");
            match kind {
                0 | 1 => vec![link(reference, far, &name), unlink(far, &name)],
                _ => vec![create(far, &name), rename((far, &name), (home, &name))],
            }
        };
        let mut jobs = Jobs::new((0..60).map(stage), 4 * commit);
        scene.inflict(Fault::StoreSlow(commit));
        jobs.run_for(&mut scene, 20 * commit);

        let list = Read::List { dir: home, after: Name::default(), limit: 100, attrs: false };
        let calls = [
            change(chmod(reference, 0o444)),
            change(rename((far, "link"), (aside, "link"))),
            Call::Read { caller: Caller::root(), read: list },
        ];
        let (call, began) = (scene.submit(C, calls[kind].clone()), scene.now());
        while !scene.is_answered(call) {
            assert!(
                scene.now() - began < 25 * commit,
                "at {commit:?} a commit: {}",
                scene.history.describe(call)
            );
            jobs.run_for(&mut scene, millis(50));
        }
        println!("at {commit:?} a commit, call {kind} took {:?}", scene.now() - began);
    }
}
