//! No call of a pipeline waits for long once the balancer has split its subtree.
//!
//! This is the load under which [G630](../../../../journal/bug-G630-calls-starve-after-a-split.md) showed, on a far smaller
//! cluster. It has never shown here, so these tests guard the protocols' fairness and do not prove that bug gone.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use rankfs_client::machine::{Call, Read};
use rankfs_proto::{Caller, Handle, Kind, Name};
use rankfs_sim::{
    check::history::{CallId, ClientId},
    cluster::{Shape, change},
    dice::{Dice, micros, millis, seconds},
    world::Weather,
};

use crate::scene::*;

const RANKS: u16 = 4;
const JOBS: usize = 100;
const NODES: usize = 40;
const OUTPUTS_KEPT: u64 = 8;
/// With this, the jobs ask for more than one rank can serve.
const STEP_EVERY: Duration = millis(250);

struct Job {
    client: ClientId,
    inputs: Handle,
    work: Handle,
    out: Handle,
    steps: u64,
    rest_of_step: VecDeque<Call>,
    open: Option<CallId>,
}

struct Pipeline {
    subtree: Handle,
    references: [Handle; 4],
    jobs: Vec<Job>,
    dice: Dice,
}

fn read(read: Read) -> Call {
    Call::Read { caller: Caller::root(), read }
}

fn look_up(dir: Handle, name: &str) -> Call {
    read(Read::Lookup { dir, name: Name::new(name) })
}

impl Pipeline {
    fn new(scene: &mut Scene, seed: u64) -> Pipeline {
        let subtree = scene.by(C).make(Handle::ROOT, "pipeline", Kind::Directory);
        let shelf = scene.by(C).make(subtree, "references", Kind::Directory);
        let references = ["a", "b", "c", "d"].map(|name| scene.by(C).make(shelf, name, Kind::File));
        let nodes = [(); NODES].map(|()| scene.add_client(1000));
        let job = |number| {
            let top = scene.by(C).make(subtree, &format!("job{number}"), Kind::Directory);
            let [inputs, work, out] =
                ["in", "work", "out"].map(|name| scene.by(C).make(top, name, Kind::Directory));
            scene.by(C).make(inputs, "sample", Kind::File);
            let client = nodes[number % NODES];
            Job { client, inputs, work, out, steps: 0, rest_of_step: VecDeque::new(), open: None }
        };
        Pipeline { subtree, references, jobs: (0..JOBS).map(job).collect(), dice: Dice::new(seed) }
    }

    /// The first few get most of the choices.
    fn skewed(&mut self, count: usize) -> usize {
        (0..3).fold(count, |bound, _| 1 + self.dice.below(bound)) - 1
    }

    /// It stages a reference by a link, reads neighbours' inputs and outputs, publishes by a rename, and sweeps.
    fn next_step(&mut self, number: usize) -> VecDeque<Call> {
        let (reference, neighbour) = (self.skewed(self.references.len()), self.skewed(JOBS));
        let (job, neighbour) = (&self.jobs[number], &self.jobs[neighbour]);
        let [staged, output] = ["genome", "part"].map(|name| format!("{name}{}", job.steps));
        let list = |dir| read(Read::List { dir, after: Name::default(), limit: 100, attrs: true });
        let mut calls = VecDeque::from([
            change(link(self.references[reference], job.work, &staged)),
            look_up(job.work, &staged),
            look_up(neighbour.inputs, "sample"),
            look_up(neighbour.inputs, &output),
            change(create(job.work, &output)),
            look_up(neighbour.out, &format!("part{}", neighbour.steps)),
            list(if number.is_multiple_of(4) { neighbour.out } else { job.work }),
            change(rename((job.work, &output), (job.out, &output))),
            Call::Sync { caller: Caller::root(), of: None },
            change(unlink(job.work, &staged)),
        ]);
        calls.extend(
            job.steps.checked_sub(OUTPUTS_KEPT).map(|old| change(unlink(job.out, &format!("part{old}")))),
        );
        self.jobs[number].steps += 1;
        calls
    }

    /// Returns the longest wait. A call that is still open counts too.
    fn run_for(&mut self, scene: &mut Scene, duration: Duration) -> Duration {
        let (tick, end, mut longest) = (millis(2), scene.now() + duration, Duration::ZERO);
        while scene.now() < end {
            for number in 0..JOBS {
                if let Some(call) = self.jobs[number].open.filter(|&call| !scene.is_answered(call)) {
                    longest = longest.max(scene.now() - scene.history.records[call].began.time);
                    continue;
                }
                if self.jobs[number].rest_of_step.is_empty()
                    && self.dice.chance(tick.div_duration_f64(STEP_EVERY))
                {
                    self.jobs[number].rest_of_step = self.next_step(number);
                }
                let job = &mut self.jobs[number];
                job.open = job.rest_of_step.pop_front().map(|call| scene.submit(job.client, call));
            }
            scene.run_for(tick);
        }
        longest
    }

    fn ranks_in_use(&self, scene: &mut Scene) -> usize {
        let rank_of = |number| scene.by(C).lookup(self.subtree, &format!("job{number}")).unwrap().handle.rank;
        (0..JOBS).map(rank_of).collect::<BTreeSet<_>>().len()
    }
}

fn waits_after_a_split(weather: Weather, seed: u64, periods: usize) -> Vec<Duration> {
    let shape = Shape { tuning: <_>::default(), witnesses: 1, weather, ..Shape::new(RANKS, 1) };
    let mut scene = Scene::with(shape, seed);
    let mut pipeline = Pipeline::new(&mut scene, seed);
    for server in scene.servers.clone() {
        scene.world.set_time_per_event(server, micros(280));
    }
    let waits: Vec<_> = (0..periods).map(|_| pipeline.run_for(&mut scene, seconds(10))).collect();
    let steps = pipeline.jobs.iter().map(|job| job.steps);
    println!("{:?} to {:?} steps for a job, and waits of {waits:.2?}", steps.clone().min(), steps.max());
    assert!(pipeline.ranks_in_use(&mut scene) > 1, "the balancer split nothing");
    waits
}

/// One trip in 200 takes as long as a packet that is sent again.
const LOSSY: Weather = Weather { stragglers: 0.005, straggle: millis(200), ..Weather::FAIR };

#[test]
fn no_call_waits_for_long_after_a_split() {
    assert!(waits_after_a_split(LOSSY, 0, 4).iter().all(|&wait| wait < seconds(5)));
}

#[test]
#[ignore = "it takes minutes"]
fn waits_do_not_grow_in_the_minutes_after_a_split() {
    for (seed, weather) in [(1, Weather::FAIR), (2, LOSSY)] {
        assert!(waits_after_a_split(weather, seed, 30).iter().all(|&wait| wait < seconds(5)));
    }
}
