//! A pipeline as Nextflow and Cromwell run one.
//!
//! The driver, on node 0, makes a hashed directory with two scripts for each task. Another node runs it: it stages
//! the inputs by link, starts Python from the shared tree, and writes logs, outputs and an exit code. The driver
//! polls for that, publishes the results, and submits the sample's next step.

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use rand_distr::LogNormal;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{Nodes, run};
use crate::layout::{Layout, Place};

/// Each step, and the median size of its output.
pub const STEPS: [(&str, f64); 3] = [("align", 512e3), ("sort", 256e3), ("call", 8e3)];
const INPUT_BYTES: f64 = 128e3;
const LARGEST_OUTPUT: f64 = 64e6;
const REFERENCES: usize = 24;
const REFERENCE_BYTES: usize = 1 << 20;
const POLL_EVERY: Duration = Duration::from_millis(50);
/// How many tasks the driver keeps submitted for each that can run.
const QUEUE_DEPTH: usize = 4;
const PUBLISHERS: usize = 4;
const DRIVER: usize = 0;

pub struct Workflow {
    pub layout: Layout,
    pub nodes: Nodes,
    pub samples: Range<usize>,
    /// How many tasks run at once.
    pub slots: usize,
    /// The interpreter, as each node finds it.
    pub pythons: Vec<PathBuf>,
}

#[derive(Clone, Copy)]
struct Task {
    sample: usize,
    step: usize,
}

/// A channel that many threads take from.
struct Queue<T>(Mutex<mpsc::Receiver<T>>);

impl<T> Queue<T> {
    fn new() -> (mpsc::Sender<T>, Queue<T>) {
        let (sender, receiver) = mpsc::channel();
        (sender, Queue(Mutex::new(receiver)))
    }

    fn take(&self) -> Option<T> {
        self.0.lock().recv().ok()
    }
}

/// What the other threads tell the driver's.
enum Update {
    Submitted(Task),
    Exited(Task, Instant),
    SampleDone,
}

impl Workflow {
    pub fn make_references(&self) -> Result<()> {
        fs::create_dir_all(self.on_driver(&self.folder(1, "references")))?;
        (0..REFERENCES).try_for_each(|n| self.write_noise(&self.reference(n), REFERENCE_BYTES))
    }

    pub fn make_inputs(&self) -> Result<()> {
        for folder in [self.folder(1, "inputs"), self.work(), self.results()] {
            fs::create_dir_all(self.on_driver(&folder))?;
        }
        let write = |input: Place| self.write_noise(&input, self.size(&input, INPUT_BYTES));
        self.samples.clone().map(|sample| self.input(Task { sample, step: 0 })).try_for_each(write)
    }

    /// Returns how many seconds after each task's end the driver saw it.
    pub fn run(&self) -> Result<Vec<f64>> {
        let ((to_nodes, scheduled), (to_publishers, due)) = (Queue::new(), Queue::new());
        let (tell, update) = mpsc::channel();
        thread::scope(|scope| {
            for slot in 0..self.slots {
                let (node, tell, scheduled) =
                    (1 + slot % (self.nodes.count() - 1).max(1), tell.clone(), &scheduled);
                scope.spawn(move || {
                    while let Some(task) = scheduled.take() {
                        _ = tell
                            .send(self.execute(node, task).map(|()| Update::Exited(task, Instant::now())));
                    }
                });
            }
            for _ in 0..PUBLISHERS {
                let (tell, due) = (tell.clone(), &due);
                scope.spawn(move || {
                    while let Some(task) = due.take() {
                        _ = tell.send(self.advance_to(task));
                    }
                });
            }
            self.drive(update, to_nodes, to_publishers)
        })
    }

    /// Checks every published byte, from a node that did not publish it.
    pub fn verify(&self) -> Result<()> {
        for sample in self.samples.clone() {
            let input = self.input(Task { sample, step: 0 });
            let mut expected = self.noise(&input, self.size(&input, INPUT_BYTES));
            for task in (0..STEPS.len()).map(|step| Task { sample, step }) {
                let reference = self.noise(&self.reference_of(task), REFERENCE_BYTES);
                let pairs = expected.iter().cycle().zip(reference.iter().cycle());
                expected = pairs.take(self.output_size(task)).map(|(one, other)| one ^ other).collect();
                let path = self.nodes.path(1, &self.published(task));
                ensure!(fs::read(&path)? == expected, "{} has the wrong contents", path.display());
            }
        }
        Ok(())
    }

    pub fn delete_work(&self) -> Result<()> {
        run(Command::new("rm").arg("-r").arg(self.on_driver(&self.work()))).map(drop)
    }

    fn drive(
        &self,
        update: mpsc::Receiver<Result<Update>>,
        to_nodes: mpsc::Sender<Task>,
        to_publishers: mpsc::Sender<Task>,
    ) -> Result<Vec<f64>> {
        let mut first_steps = self.samples.clone().map(|sample| Task { sample, step: 0 });
        first_steps.by_ref().take(QUEUE_DEPTH * self.slots).try_for_each(|task| to_publishers.send(task))?;
        let index = |task: Task| (task.sample - self.samples.start) * STEPS.len() + task.step;
        // When each task ended, and when the driver saw that.
        let mut times = vec![(None, None); self.samples.len() * STEPS.len()];
        let (mut running, mut unfinished, mut next_poll) = (Vec::new(), self.samples.len(), Instant::now());
        while unfinished > 0 || times.iter().any(|(exited, _)| exited.is_none()) {
            match update.recv_timeout(next_poll.saturating_duration_since(Instant::now())).ok().transpose()? {
                Some(Update::Submitted(task)) => {
                    running.push(task);
                    to_nodes.send(task)?;
                }
                Some(Update::Exited(task, at)) => times[index(task)].0 = Some(at),
                Some(Update::SampleDone) => {
                    unfinished -= 1;
                    first_steps.next().map_or(Ok(()), |task| to_publishers.send(task))?;
                }
                None => {}
            }
            if next_poll <= Instant::now() {
                for task in std::mem::take(&mut running) {
                    if self.has_exited(task)? {
                        times[index(task)].1 = Some(Instant::now());
                        to_publishers.send(Task { step: task.step + 1, ..task })?;
                    } else {
                        running.push(task);
                    }
                }
                next_poll = Instant::now() + POLL_EVERY;
            }
        }
        let late = |(exited, seen): (Option<Instant>, Option<Instant>)| Some((seen? - exited?).as_secs_f64());
        Ok(times.into_iter().filter_map(late).collect())
    }

    /// Publishes what the step before this one made, and prepares this one, if there are such steps.
    fn advance_to(&self, task: Task) -> Result<Update> {
        if let Some(step) = task.step.checked_sub(1) {
            self.publish(Task { step, ..task })?;
        }
        if task.step == STEPS.len() {
            return Ok(Update::SampleDone);
        }
        let dir = self.on_driver(&self.dir(task));
        fs::create_dir_all(&dir)?;
        let mut script = include_str!("task.sh").to_owned();
        let (reference, input, bytes) = (self.reference_of(task), self.input(task), self.output_size(task));
        script += &format!("REFERENCE={reference}\nINPUT={input}\nBYTES={bytes}\n");
        script.extend(
            (0..20 + bytes % 80).map(|n| format!("export SETTING_{n}='one of the settings of a site'\n")),
        );
        fs::write(dir.join(".command.py"), include_str!("task.py"))?;
        fs::write(dir.join(".command.run"), script + "main\n")?;
        Ok(Update::Submitted(task))
    }

    fn execute(&self, node: usize, task: Task) -> Result<()> {
        let mount = self.nodes.path(node, &Place { path: String::new(), ..self.work() });
        let mut shell = Command::new("bash");
        shell.args(["-c", "cd \"$0\" && exec bash .command.run >.command.log 2>&1"]);
        let dir = self.nodes.path(node, &self.dir(task));
        shell.arg(&dir).env("MOUNT", mount).env("PYTHON", &self.pythons[node % self.pythons.len()]);
        let logs = || [".command.log", ".command.err"].map(|name| fs::read_to_string(dir.join(name)).ok());
        run(&mut shell).map(drop).with_context(|| format!("a task failed, and logged {:?}", logs()))
    }

    fn has_exited(&self, task: Task) -> Result<bool> {
        match fs::read(self.on_driver(&self.dir(task)).join(".exitcode")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            code => Ok(code? == b"0"),
        }
    }

    /// The large output is published by link, and the small ones by copy.
    fn publish(&self, task: Task) -> Result<()> {
        let (dir, published) = (self.on_driver(&self.dir(task)), self.on_driver(&self.published(task)));
        let listed = fs::read_dir(&dir)?.count();
        ensure!(listed == 12, "{} lists {listed} names after its task has ended", dir.display());
        fs::create_dir_all(published.parent().unwrap_or(Path::new("/")))?;
        fs::hard_link(dir.join("output"), &published)?;
        for (name, extension) in [("output.index", "index"), ("metrics.json", "json")] {
            let copied = fs::copy(dir.join(name), published.with_extension(extension))?;
            ensure!(copied > 0, "{name} in {} is empty after its task has ended", dir.display());
        }
        Ok(())
    }

    /// Software, inputs, work and results are each on a rank of their own, if there are enough.
    fn folder(&self, rank: u16, name: impl std::fmt::Display) -> Place {
        self.layout.subtree(rank % self.layout.ranks).join(name)
    }

    fn work(&self) -> Place {
        self.folder(2, format_args!("work{}", self.samples.start))
    }

    fn results(&self) -> Place {
        self.folder(3, "results")
    }

    fn dir(&self, task: Task) -> Place {
        let name = format!("{} {}", task.sample, task.step);
        let hash = format!("{:032x}", xxh3_128_with_seed(name.as_bytes(), self.layout.seed));
        self.work().join(&hash[..2]).join(&hash[2..])
    }

    fn input(&self, task: Task) -> Place {
        match task.step.checked_sub(1) {
            Some(step) => self.dir(Task { step, ..task }).join("output"),
            None => self.folder(1, "inputs").join(format_args!("sample{}", task.sample)),
        }
    }

    fn reference(&self, number: usize) -> Place {
        self.folder(1, "references").join(format_args!("chromosome{number}"))
    }

    /// The first references are used far more than the last, and no sample uses one twice.
    fn reference_of(&self, task: Task) -> Place {
        let draw: f64 = self.dice(&self.dir(task)).random();
        self.reference((draw * draw * (REFERENCES / STEPS.len()) as f64) as usize * STEPS.len() + task.step)
    }

    fn published(&self, task: Task) -> Place {
        self.results().join(format_args!("sample{}/{}.out", task.sample, STEPS[task.step].0))
    }

    fn output_size(&self, task: Task) -> usize {
        self.size(&self.published(task), STEPS[task.step].1)
    }

    fn size(&self, file: &Place, median: f64) -> usize {
        let sizes = LogNormal::new(median.ln(), 1.2).expect("its spread is finite");
        self.dice(file).sample(sizes).clamp(1.0, LARGEST_OUTPUT) as usize
    }

    fn noise(&self, file: &Place, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.dice(file).fill_bytes(&mut bytes);
        bytes
    }

    fn write_noise(&self, file: &Place, length: usize) -> Result<()> {
        Ok(fs::write(self.on_driver(file), self.noise(file, length))?)
    }

    fn dice(&self, place: &Place) -> SmallRng {
        SmallRng::seed_from_u64(xxh3_128_with_seed(place.path.as_bytes(), self.layout.seed) as u64)
    }

    fn on_driver(&self, place: &Place) -> PathBuf {
        self.nodes.path(DRIVER, place)
    }
}
