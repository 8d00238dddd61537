//! What each kind of job does.

use std::{
    fmt, fs, io,
    ops::RangeInclusive,
    os::fd::AsFd,
    path::PathBuf,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::{fs::OFlags, process::Uid, thread::set_thread_uid};
use serde::{Deserialize, Serialize};

use super::{
    bindings::Mapping,
    file::{File, FileCall, Opening},
    interface::{Descriptor, Interface, LockKind},
    queue::Queue,
    stamp::WORD,
    trees::TreeJob,
};
use crate::{
    history::{Event, History, Recorder, SECOND, Time, now},
    layout::Layout,
};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
/// Jobs turn to new shared files this often, so that a read of one stays short.
const SHARED_FILE_LIFE: Time = 4 * SECOND;
/// A user id. All other jobs are root's.
const BYSTANDER: u32 = 7001;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum JobKind {
    /// Write one long file
    Stream,
    /// Keep thousands of files open, write to each in turn, and run a child meanwhile
    Outputs,
    /// Append records to a log that every client shares
    Append,
    /// Write ranges of a file that every client shares
    Ranges,
    /// Store through a shared mapping, which may outlive its descriptor
    Mapping,
    /// Share one opening with child processes, some of which write
    Fork,
    /// Write until killed
    Killed,
    /// Write again what a killed job was writing
    Rerun,
    /// Read and write under a lock, from several threads, with copied descriptors and children
    Lock,
    /// Read the shared files while they are written
    Watch,
    /// Follow the shared log as it grows, with several readers
    Follow,
    /// Read the outputs of other jobs, and remove most
    Read,
    /// As another user of each mount, keep to one rank, and time each call
    Bystander,
    /// Build a tree, seal it, point a link at it, and remove the one before
    Publish,
    /// Read and change a tree that is about to be sealed
    Meddle,
    /// Resolve such a link, and go on reading that version, linking to its files and trying to change it
    Launch,
}

impl fmt::Display for JobKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// What a job's process is told.
#[derive(clap::Args, Clone)]
pub struct Args {
    pub history: PathBuf,
    /// The name of its scheduler's log
    pub client: String,
    pub kind: JobKind,
    pub seed: u64,
    pub mount: PathBuf,
    /// The files, the directory or the client's link that it is to work on, if it does not choose them
    pub paths: Vec<String>,
    /// Only write at this offset of the standard output, which is a copy of the opening with this number
    #[arg(long, num_args = 2)]
    pub inherited: Vec<u64>,
}

impl Args {
    pub fn log_name(&self) -> String {
        format!("{}.{}.{:x}", self.client, self.kind, self.seed)
    }

    pub fn command(&self) -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["chaos", "job"]).arg(&self.history).arg(&self.client);
        command.args([self.kind.to_string(), self.seed.to_string()]).arg(&self.mount).args(&self.paths);
        command.stdin(Stdio::null());
        Ok(command)
    }
}

/// A job's own process.
pub fn main(args: Args) -> Result<()> {
    run(&Interface::Mount(args.mount.clone()), &args)
}

pub fn run(interface: &Interface, args: &Args) -> Result<()> {
    let (layout, recorder) =
        (History::layout(&args.history)?, Recorder::create(&args.history, &args.log_name())?);
    recorder.record(Event::JobBegan { client: args.client.clone(), job: args.log_name() });
    let mut job = Job {
        interface,
        args,
        layout: &layout,
        recorder: &recorder,
        random: StdRng::seed_from_u64(args.seed),
    };
    if let [id, at] = args.inherited[..] {
        let descriptor = Descriptor::Kernel(io::stdout().as_fd().try_clone_to_owned()?.into());
        File { opening: Opening { id, recorder: &recorder }, descriptor }.write(Some(at), Job::FORK_STEP);
        return Ok(());
    }
    let mut tree_job = TreeJob { args, layout: &layout, recorder: &recorder, random: job.random.clone() };
    let outputs = match args.kind {
        JobKind::Publish => return tree_job.publish(args.paths[0].parse()?),
        JobKind::Meddle => return tree_job.meddle(),
        JobKind::Launch => return tree_job.launch(),
        JobKind::Stream => job.stream(),
        JobKind::Outputs => job.outputs(),
        JobKind::Append => job.append(),
        JobKind::Ranges => job.ranges(),
        JobKind::Mapping => job.mapping(),
        JobKind::Fork => job.fork()?,
        JobKind::Killed => job.write_until_killed(),
        JobKind::Rerun => job.rerun(),
        JobKind::Lock => job.lock(),
        JobKind::Watch => job.watch(),
        JobKind::Follow => job.follow(),
        JobKind::Read => job.read(),
        JobKind::Bystander => job.stand_by()?,
    };
    match outputs {
        Some(paths) if !paths.is_empty() => Queue::of(&args.history, JobKind::Read)?.put(&paths),
        _ => Ok(()),
    }
}

/// The files that a job leaves for another to read. None if it could not even open them.
type Outputs = Option<Vec<String>>;

struct Job<'a> {
    interface: &'a Interface,
    args: &'a Args,
    layout: &'a Layout,
    recorder: &'a Recorder,
    random: StdRng,
}

impl<'a> Job<'a> {
    const FORK_STEP: u64 = 640 * KIB;

    fn stream(&mut self) -> Outputs {
        let (path, total) = (self.own_path(0), self.scaled(16 * MIB..=256 * MIB));
        let (file, mut at) = (self.open(&path, OFlags::WRONLY)?, 0);
        while at < total {
            let length = self.length(16 * KIB..=4 * MIB);
            file.write(Some(at), length);
            at += length;
            if self.random.random_ratio(1, 200) {
                file.sync();
            }
        }
        self.finish(file);
        Some(vec![path])
    }

    fn outputs(&mut self) -> Outputs {
        let paths: Vec<_> = (0..self.scaled(2000..=8000)).map(|number| self.own_path(number)).collect();
        let files: Vec<_> = paths.iter().filter_map(|path| self.open(path, OFlags::WRONLY)).collect();
        let length = self.length(2 * KIB..=12 * KIB);
        // After a hole of this size each file needs a block. Without it, all their bytes go to the rank.
        let start = if self.random.random() { 64 * KIB } else { 0 };
        for round in 0..3 {
            files.iter().for_each(|file| _ = file.write(Some(start + round * length), length));
        }
        self.rest(0..=self.layout.job_scale * 70);
        self.run_a_child();
        files.into_iter().for_each(|file| _ = file.close());
        Some(paths)
    }

    fn append(&mut self) -> Outputs {
        let file = self.open(&self.shared_path("log"), OFlags::WRONLY | OFlags::APPEND)?;
        for _ in 0..self.random.random_range(1..20) {
            let longest = if self.random.random_ratio(1, 8) { 100 * KIB } else { 400 };
            file.write(None, self.length(WORD..=longest));
            self.rest(0..=20);
        }
        self.finish(file);
        None
    }

    /// Most ranges are short, and so share pages and blocks with those of others but no bytes.
    fn ranges(&mut self) -> Outputs {
        let file = self.open(&self.shared_path("ranges"), OFlags::WRONLY)?;
        for _ in 0..self.random.random_range(1..40) {
            let at = self.random.random_range(0..3) * 4 * MIB + self.random.random_range(0..64 * KIB) * WORD;
            file.write(Some(at.saturating_sub(256 * KIB)), self.length(WORD..=64 * KIB));
            self.rest(0..=5);
        }
        self.finish(file);
        None
    }

    fn mapping(&mut self) -> Outputs {
        let (path, size) = (self.own_path(0), self.scaled(MIB..=20 * MIB) / WORD * WORD + WORD);
        let file = self.open(&path, OFlags::RDWR)?;
        file.truncate(size).then_some(())?;
        let (opening, mut mapping) = (file.opening, Mapping::new(file.in_kernel()?, size as usize).ok()?);
        let file = if self.random.random() { Some(file) } else { file.close().then_some(None)? };
        for _ in 0..self.random.random_range(1..20) {
            let length = self.length(WORD..=size);
            let at = self.random.random_range(0..=(size - length) / WORD) * WORD;
            opening.write(Some(at), length, |bytes| {
                mapping.store(bytes, at as usize);
                Ok(())
            });
        }
        if self.random.random_ratio(1, 4) {
            opening.record(FileCall::Sync, || mapping.sync());
        }
        opening.record(FileCall::Unmap, || {
            drop(mapping);
            Ok(())
        });
        file.map(File::close);
        Some(vec![path])
    }

    /// A child's copy of the descriptor is closed as it exits, with nobody to see an error.
    fn fork(&mut self) -> Result<Outputs> {
        let path = self.own_path(0);
        let Some(file) = self.open(&path, OFlags::WRONLY) else { return Ok(None) };
        for at in (0..self.random.random_range(2..12)).map(|step| step * Self::FORK_STEP) {
            if self.random.random_ratio(1, 3) {
                let mut child = Args { seed: self.random.random(), ..self.args.clone() }.command()?;
                child.args(["--inherited".into(), file.opening.id.to_string(), at.to_string()]);
                child.stdout(file.in_kernel().context("only mounts can fork")?.try_clone()?).status()?;
            } else {
                file.write(Some(at), Self::FORK_STEP);
            }
            self.rest(0..=self.layout.job_scale * 8);
            self.run_a_child();
        }
        self.finish(file);
        Ok(Some(vec![path]))
    }

    fn write_until_killed(&mut self) -> Outputs {
        let files: Vec<_> =
            self.args.paths.iter().filter_map(|path| self.open(path, OFlags::WRONLY)).collect();
        let mut at = 0;
        loop {
            let length = self.length(KIB..=64 * KIB);
            files.iter().for_each(|file| _ = file.write(Some(at), length));
            at = (at + length) % MIB;
            self.rest(0..=40);
        }
    }

    fn rerun(&mut self) -> Outputs {
        for path in &self.args.paths {
            let Some(file) = self.open(path, OFlags::WRONLY) else { continue };
            if self.random.random() {
                file.truncate(0);
            }
            file.write(Some(0), self.length(WORD..=MIB));
            self.finish(file);
        }
        // They stay for the audit, since the killed job's writes may land at any time.
        None
    }

    fn lock(&mut self) -> Outputs {
        let kind = match self.interface {
            Interface::Mount(_) | Interface::Directory(_) => {
                *[LockKind::Flock, LockKind::Process, LockKind::Opening].choose(&mut self.random)?
            }
            Interface::Library(_) => LockKind::Flock,
        };
        thread::scope(|threads| {
            for _ in 0..if kind == LockKind::Process { 1 } else { 3 } {
                let mut thread = Job { random: StdRng::from_rng(&mut self.random), ..*self };
                threads.spawn(move || (0..4).for_each(|_| _ = thread.update_under_lock(kind)));
            }
        });
        None
    }

    fn update_under_lock(&mut self, kind: LockKind) -> Option<()> {
        let name = if kind == LockKind::Flock { "flock" } else { "fcntl" };
        let file = self.open(&self.shared_path(name), OFlags::RDWR)?;
        let turns = self.random.random_range(1..3);
        for turn in 1..=turns {
            if !file.lock(kind) {
                break;
            }
            match self.random.random_range(0..8) {
                0 => self.run_a_child(),
                1 if kind != LockKind::Process => drop(file.in_kernel().map(|file| file.try_clone())),
                // It goes on even if that fails, since only a close ends a lock of the C library's.
                2 if kind != LockKind::Process => {
                    _ = self.open(&self.shared_path(name), OFlags::RDONLY).map(File::close)
                }
                _ => {}
            }
            file.read(64 * KIB);
            self.rest(0..=5);
            file.write(Some(0), self.length(WORD..=12 * KIB));
            if turn < turns || self.random.random() {
                file.unlock(kind);
            }
        }
        file.close().then_some(())
    }

    fn watch(&mut self) -> Outputs {
        for name in ["log", "ranges", "log"] {
            self.read_whole(&self.shared_path(name));
        }
        None
    }

    /// One reader's `open` tells the kernel a new size while the others are reading at the old one.
    fn follow(&mut self) -> Outputs {
        thread::scope(|threads| {
            for _ in 0..3 {
                let mut thread = Job { random: StdRng::from_rng(&mut self.random), ..*self };
                threads.spawn(move || (0..4).for_each(|_| _ = thread.follow_once()));
            }
        });
        None
    }

    fn follow_once(&mut self) -> Option<()> {
        let file = self.open(&self.shared_path("log"), OFlags::RDONLY)?;
        file.follow(self.length(4 * KIB..=MIB), Duration::from_millis(self.random.random_range(0..200)));
        file.close().then_some(())
    }

    fn read(&mut self) -> Outputs {
        for path in &self.args.paths {
            self.read_whole(path);
            if self.random.random_ratio(7, 8) {
                self.remove(path);
            }
        }
        None
    }

    fn stand_by(&mut self) -> Result<Outputs> {
        let directory = self.args.paths.first().context("a bystander needs a directory")?;
        let interface = Interface::Directory(fs::File::open(self.args.mount.join(directory))?);
        set_thread_uid(Uid::from_raw(BYSTANDER))?;
        let mut job = Job { interface: &interface, random: StdRng::from_rng(&mut self.random), ..*self };
        for number in 0..50 {
            let path = format!("{directory}/{:x}.{number}", self.args.seed);
            let Some(file) = job.open(&path, OFlags::WRONLY) else { continue };
            file.write(Some(0), job.length(WORD..=64 * KIB));
            job.finish(file);
            job.read_whole(&path);
            job.remove(&path);
            job.rest(0..=100);
        }
        Ok(None)
    }

    fn remove(&self, path: &str) {
        self.recorder.record(Event::Removing(path.into()));
        _ = self.interface.remove(path);
    }

    fn read_whole(&mut self, path: &str) {
        let Some(file) = self.open(path, OFlags::RDONLY) else { return };
        file.read(self.length(32 * KIB..=MIB));
        file.close();
    }

    fn open(&self, path: &str, flags: OFlags) -> Option<File<'a>> {
        File::open(self.interface, self.recorder, path, flags)
    }

    fn finish(&mut self, file: File<'_>) {
        if self.random.random_ratio(1, 3) {
            file.sync();
        }
        file.close();
    }

    /// It closes its copy of every descriptor that the job has.
    fn run_a_child(&self) {
        if matches!(self.interface, Interface::Mount(_)) {
            _ = Command::new("true").status();
        }
    }

    fn own_path(&self, number: u64) -> String {
        own_path(self.layout, self.args, number)
    }

    fn shared_path(&self, name: &str) -> String {
        let period = now() / SHARED_FILE_LIFE;
        format!("{}/{name}.{period}", self.layout.job_directory(period))
    }

    /// Each order of magnitude is as likely as any other.
    fn length(&mut self, range: RangeInclusive<u64>) -> u64 {
        let exponent = self.random.random_range((*range.start() as f64).ln()..=(*range.end() as f64).ln());
        (exponent.exp().round() as u64).clamp(*range.start(), *range.end()) / WORD * WORD
    }

    fn scaled(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.random.random_range(range) * self.layout.job_scale / 100
    }

    fn rest(&mut self, milliseconds: RangeInclusive<u64>) {
        thread::sleep(Duration::from_millis(self.random.random_range(milliseconds)));
    }
}

/// The name of one of a job's own files.
pub fn own_path(layout: &Layout, job: &Args, number: u64) -> String {
    format!("{}/{}.{:x}.{number}", layout.job_directory(job.seed), job.kind, job.seed)
}
