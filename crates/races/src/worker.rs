//! One process of a round. It takes its orders on its input, and gives its events on its output.

use std::{
    fs::File,
    io::{self, IoSlice, Read, Seek, Write},
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use io_uring::{IoUring, opcode, types::Fd};
use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::{
    fs::{FlockOperation, MemfdFlags, flock, memfd_create, sendfile},
    io::pread,
};
use serde::{Deserialize, Serialize};

use crate::{
    history::{Call, Event, PAGE, Runs, Way, now, value_of},
    mapping::{self, Mapping},
    shapes::{Place, SHAPES, Shape, Step},
};

/// The first argument with which the program is a worker.
pub const ARGUMENT: &str = "--worker";

/// The longest sleep between moves. Without one, loads and stores would fill the history in a millisecond.
const PAUSE_MICROSECONDS: u64 = 200;
/// A FUSE request takes 256 buffers at most.
const BUFFERS_OF_A_LONG_APPEND: usize = 300;

#[derive(Serialize, Deserialize)]
pub struct Orders {
    pub shape: String,
    pub worker: usize,
    pub seed: u64,
    pub length: Duration,
    pub path: PathBuf,
}

pub fn main() -> Result<()> {
    // The input ends once all the workers have been started, so they begin together.
    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    let orders: Orders = postcard::from_bytes(&input)?;
    mapping::catch_bus_errors()?;
    let mut worker = Worker::new(orders)?;
    if let Err(error) = worker.race() {
        worker.record(now(), Call::Failed(format!("{error:#}")));
    }
    Ok(io::stdout().write_all(&postcard::to_stdvec(&worker.events)?)?)
}

/// Where a round's cells meet: at the ends of pages, right beside those, and at a few other offsets.
fn edges(shape: &Shape, seed: u64) -> Vec<u64> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut edges = vec![0, shape.first_size, shape.largest_size];
    for _ in 0..8 {
        let page = random.random_range(0..=shape.largest_size / PAGE) * PAGE;
        edges.push((page + random.random_range(0..3)).saturating_sub(1));
        edges.push(random.random_range(0..shape.largest_size));
    }
    // Evenly spread ones give each worker cells of its own, whatever the seed.
    edges.extend((1..12).map(|n| n * shape.first_size / 12));
    edges.into_iter().filter(|&edge| edge <= shape.largest_size).sorted().dedup().collect()
}

struct Worker {
    orders: Orders,
    shape: &'static Shape,
    random: StdRng,
    edges: Vec<u64>,
    /// A worker that only looks opens the file only for reading, since the mount may treat that differently.
    is_writer: bool,
    file: Option<File>,
    log: Option<File>,
    mapping: Option<Mapping>,
    ring: Option<IoUring>,
    last_size: u64,
    changes: u64,
    events: Vec<Event>,
}

impl Worker {
    fn new(orders: Orders) -> Result<Self> {
        let shape = SHAPES.iter().find(|shape| shape.name == orders.shape).context("no such shape")?;
        let mut steps = shape.workers[orders.worker].1.iter().copied().flatten();
        Ok(Self {
            shape,
            random: StdRng::seed_from_u64(orders.seed ^ ((orders.worker as u64 + 1) << 56)),
            edges: edges(shape, orders.seed),
            is_writer: steps.any(|step| {
                matches!(step, Step::Write(_) | Step::Store(_) | Step::Resize | Step::Cut | Step::Lengthen)
            }),
            file: None,
            log: None,
            mapping: None,
            ring: None,
            last_size: shape.first_size,
            changes: 0,
            events: Vec::new(),
            orders,
        })
    }

    fn race(&mut self) -> Result<()> {
        self.open()?;
        let began = Instant::now();
        loop {
            let steps =
                *self.shape.workers[self.orders.worker].1.choose(&mut self.random).context("no moves")?;
            self.lock(FlockOperation::LockExclusive, Call::Lock)?;
            steps.iter().try_for_each(|&step| self.take(step))?;
            self.lock(FlockOperation::Unlock, Call::Unlock)?;
            if began.elapsed() >= self.orders.length {
                return self.take(Step::Fsync);
            }
            if self.random.random() {
                self.take(Step::Pause(PAUSE_MICROSECONDS))?;
            }
        }
    }

    fn record(&mut self, begin: u64, call: Call) {
        let worker = self.orders.worker;
        self.events.push(Event { worker, node: self.shape.workers[worker].0, begin, end: now(), call });
    }

    fn file(&self) -> &File {
        self.file.as_ref().expect("the file is closed only within a step")
    }

    fn open(&mut self) -> Result<()> {
        let begin = now();
        self.file =
            Some(File::options().read(true).write(self.is_writer).open(&self.orders.path).context("open")?);
        self.record(begin, Call::Open);
        Ok(())
    }

    fn lock(&mut self, operation: FlockOperation, call: Call) -> Result<()> {
        if self.shape.takes_turns {
            let begin = now();
            flock(self.file(), operation).context("flock")?;
            self.record(begin, call);
        }
        Ok(())
    }

    fn take(&mut self, step: Step) -> Result<()> {
        let begin = now();
        let call = match step {
            Step::Write(place) => {
                let (range, value) = (self.choose(place), self.next_value());
                let bytes = vec![value; (range.end - range.start) as usize];
                self.file().write_all_at(&bytes, range.start).context("write")?;
                Call::Write { range, value }
            }
            Step::Store(place) => {
                let (range, value) = (self.choose(place), self.next_value());
                let bus_error_at = self.mapping()?.store(range.clone(), value);
                self.mapping.take_if(|_| bus_error_at.is_some());
                Call::Store { range, value, bus_error_at }
            }
            Step::Look(way, place) => {
                let range = self.choose(place);
                let got = Runs::of(
                    &self.look(way, range.clone()).with_context(|| format!("{way:?} of {range:?}"))?,
                );
                Call::Look { way, range, got }
            }
            Step::Append => self.append().context("append")?,
            Step::LongAppend => self.append_through_ring().context("append through io_uring")?,
            Step::Resize => {
                let least = self.edges.partition_point(|&edge| edge < self.shape.first_size);
                let size = self.edges[self.random.random_range(least..self.edges.len())];
                self.truncate(size)?
            }
            Step::Cut => self.truncate(self.shape.first_size)?,
            Step::Lengthen => self.truncate(self.shape.largest_size)?,
            Step::Empty => {
                File::options()
                    .write(true)
                    .truncate(true)
                    .open(&self.orders.path)
                    .context("open with O_TRUNC")?;
                Call::Truncate { size: 0 }
            }
            Step::Stat => {
                self.last_size = self.file().metadata().context("stat")?.len();
                Call::Stat { size: self.last_size }
            }
            Step::AwaitEmpty => {
                let began = Instant::now();
                self.take(Step::Stat)?;
                while self.last_size > 0 && began.elapsed() < self.orders.length / 4 {
                    // Only the last answer is kept, or these would be most of the history.
                    self.events.pop();
                    self.take(Step::Stat)?;
                }
                return Ok(());
            }
            Step::Fsync => self.file().sync_all().context("fsync").map(|()| Call::Fsync)?,
            Step::Msync => self.mapping()?.sync().context("msync").map(|()| Call::Msync)?,
            Step::Munmap => {
                self.mapping = None;
                Call::Munmap
            }
            Step::Reopen => {
                self.file = None;
                self.record(begin, Call::Close);
                return self.open();
            }
            Step::Pause(most) => {
                std::thread::sleep(Duration::from_micros(self.random.random_range(0..most)));
                return Ok(());
            }
        };
        self.record(begin, call);
        Ok(())
    }

    fn next_value(&mut self) -> u8 {
        self.changes += u64::from(!self.shape.repeats_values);
        value_of(self.orders.worker, self.changes)
    }

    fn choose(&mut self, place: Place) -> Range<u64> {
        let cells = self.edges.len() - 1;
        match place {
            Place::Anywhere => {
                let first = self.random.random_range(0..cells);
                self.edges[first]..self.edges[cells.min(first + self.random.random_range(1..=8))]
            }
            Place::Own => {
                let all = 0..self.edges.partition_point(|&edge| edge < self.shape.first_size);
                let own = all.skip(self.orders.worker).step_by(self.shape.workers.len()).collect_vec();
                let cell = own[self.random.random_range(0..own.len())];
                self.edges[cell]..self.edges[cell + 1]
            }
            Place::Whole => 0..self.shape.largest_size,
            Place::Flag => 0..1,
            // Records have even lengths, so this spares the even offsets, by which the judge finds them.
            Place::LastByte => {
                let at = self.last_size.saturating_sub(1) | 1;
                at..at + 1
            }
            Place::Tail => self.last_size.saturating_sub(600)..self.last_size + 600,
        }
    }

    fn mapping(&mut self) -> Result<&Mapping> {
        let mapping = match self.mapping.take() {
            Some(mapping) => mapping,
            None => Mapping::new(self.file(), self.is_writer).context("mmap")?,
        };
        Ok(self.mapping.insert(mapping))
    }

    fn look(&mut self, way: Way, range: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let length = match way {
            Way::Read => pread(self.file(), &mut bytes[..], range.start)?,
            Way::Sendfile => {
                let copy = File::from(memfd_create("copy", MemfdFlags::CLOEXEC)?);
                sendfile(&copy, self.file(), Some(&mut range.start.clone()), bytes.len())?;
                copy.read_at(&mut bytes, 0)?
            }
            Way::Mapping => {
                let loaded = self.mapping()?.load(range);
                self.mapping.take_if(|_| loaded.len() < bytes.len());
                return Ok(loaded);
            }
        };
        bytes.truncate(length);
        Ok(bytes)
    }

    fn truncate(&self, size: u64) -> Result<Call> {
        self.file().set_len(size).context("ftruncate")?;
        Ok(Call::Truncate { size })
    }

    fn log(&mut self) -> Result<&mut File> {
        let log = match self.log.take() {
            Some(log) => log,
            None => File::options().append(true).open(&self.orders.path)?,
        };
        Ok(self.log.insert(log))
    }

    fn append(&mut self) -> Result<Call> {
        let length = [2, 20, 20, 100, 100, 700, 5000][self.random.random_range(0..7)];
        let value = self.next_value();
        ensure!(self.log()?.write(&vec![value; length as usize])? as u64 == length, "it was short");
        let at = if self.shape.takes_turns { Some(self.log()?.stream_position()? - length) } else { None };
        Ok(Call::Append { at, length, value })
    }

    #[allow(unsafe_code)]
    fn append_through_ring(&mut self) -> Result<Call> {
        let value = self.next_value();
        let part = [value; 10];
        let buffers = [IoSlice::new(&part); BUFFERS_OF_A_LONG_APPEND];
        let length = (part.len() * buffers.len()) as u64;
        let entry =
            opcode::Writev::new(Fd(self.log()?.as_raw_fd()), buffers.as_ptr().cast(), buffers.len() as u32);
        let mut ring = self.ring.take().map_or_else(|| IoUring::new(1), Ok)?;
        // SAFETY: an `IoSlice` is an `iovec`, and the buffers outlive the wait for the call.
        unsafe { ring.submission().push(&entry.build()) }?;
        ring.submit_and_wait(1)?;
        let result = ring.completion().next().context("it did not complete")?.result();
        ensure!(i64::from(result) == length as i64, "it gave {result}");
        self.ring = Some(ring);
        Ok(Call::Append { at: None, length, value })
    }
}
