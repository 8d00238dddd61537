//! One round: a new file, a process for each worker, and a last look from each node.

use std::{
    fs::{self, File},
    io::{Read, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{self, Child, Command, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;

use crate::{
    history::{Call, Event, FILLING, History, MOST_WORKERS, Runs, Way, now},
    shapes::Shape,
    worker::{self, Orders},
};

/// A worker that takes this much longer than its round is taken to hang.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Round<'a> {
    pub shape: &'static Shape,
    pub seed: u64,
    pub length: Duration,
    pub directories: [&'a Path; 2],
}

impl Round<'_> {
    pub fn run(&self) -> Result<History> {
        self.race().with_context(|| format!("{}, seed {}", self.shape.name, self.seed))
    }

    fn race(&self) -> Result<History> {
        let name = format!("{}-{}-{}", self.shape.name, self.seed, process::id());
        let paths = self.directories.map(|directory| directory.join(&name));
        let mut file =
            File::create_new(&paths[0]).with_context(|| format!("cannot make {}", paths[0].display()))?;
        file.write_all(&vec![FILLING; self.shape.first_size as usize])?;
        file.sync_all()?;
        drop(file);
        ensure!(paths[1].exists(), "the two directories are not the same one");

        let start = now() - 1;
        let workers = self.shape.workers.iter().enumerate();
        let children = workers.map(|(worker, &(node, _))| self.start(worker, &paths[node])).try_collect()?;
        let mut events = self.collect(children)?;
        let last_contents = [last_look(&paths[0], 0, &mut events)?, last_look(&paths[1], 1, &mut events)?];
        fs::remove_file(&paths[0])?;

        for event in &mut events {
            (event.begin, event.end) = (event.begin - start, event.end - start);
        }
        events.sort_by_key(|event| event.begin);
        Ok(History { first_size: self.shape.first_size, events, last_contents })
    }

    fn start(&self, worker: usize, path: &Path) -> Result<Child> {
        // To a mount, a process group is a job.
        let mut command = Command::new(std::env::current_exe()?);
        let child = command
            .arg(worker::ARGUMENT)
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let orders = Orders {
            shape: self.shape.name.into(),
            worker,
            seed: self.seed,
            length: self.length,
            path: path.into(),
        };
        child.stdin.as_ref().expect("it is piped").write_all(&postcard::to_stdvec(&orders)?)?;
        Ok(child)
    }

    /// Lets the workers begin, and returns their events.
    fn collect(&self, mut children: Vec<Child>) -> Result<Vec<Event>> {
        let (sender, outputs) = mpsc::channel();
        for child in &mut children {
            child.stdin = None;
            let (mut output, sender) = (child.stdout.take().expect("it is piped"), sender.clone());
            thread::spawn(move || {
                let mut bytes = Vec::new();
                sender.send(output.read_to_end(&mut bytes).map(|_| bytes))
            });
        }
        let mut events = Vec::new();
        for _ in 0..children.len() {
            let Ok(output) = outputs.recv_timeout(self.length + PATIENCE) else {
                bail!(
                    "it hangs, at these places in the kernel:\n{}",
                    children.iter_mut().map(kill_hung).join("")
                );
            };
            events.extend(postcard::from_bytes::<Vec<Event>>(&output?).context("a worker died")?);
        }
        for child in &mut children {
            ensure!(child.wait()?.success(), "a worker failed");
        }
        Ok(events)
    }
}

/// Returns its stack in the kernel, which only root may read.
fn kill_hung(child: &mut Child) -> String {
    let stack =
        fs::read_to_string(format!("/proc/{}/stack", child.id())).unwrap_or_else(|error| error.to_string());
    let _ = child.kill();
    format!("process {}:\n{stack}\n", child.id())
}

/// Reads the whole file, as one more worker.
fn last_look(path: &Path, node: usize, events: &mut Vec<Event>) -> Result<Runs> {
    let worker = MOST_WORKERS + node;
    let begin = now();
    events.push(Event { worker, node, begin, end: begin, call: Call::Open });
    let got = Runs::of(&fs::read(path).context("the last read")?);
    let call = Call::Look { way: Way::Read, range: 0..got.length() + 1, got: got.clone() };
    events.push(Event { worker, node, begin: begin + 1, end: now(), call });
    Ok(got)
}
