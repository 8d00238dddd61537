//! One client's process: the jobs that it runs side by side until its [`Ending`].

use std::{
    mem,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rand_distr::Zipf;
use rankfs_proto::ops::RenameMode;
use tokio::time::{sleep, timeout};

use super::{
    contents::LENGTHS,
    ending::Ending,
    library::Library,
    posix::{Disturbance, Posix},
    session::{Interface, Session, connect},
};
use crate::{
    history::{Event, History, Op, Recorder, SECOND, Time, now},
    layout::{Cell, Layout, SLOTS, Seat, Slot, Use},
};

const WATCH_PATIENCE: Duration = Duration::from_millis(100);
/// Time for the file to be resized between its opening and its lock.
const DESCRIPTOR_AGE: Duration = Duration::from_millis(30);
/// All the clients have one clock, so they claim at its multiples of this.
const CLAIM_EVERY: Time = SECOND / 20;

#[derive(clap::Args)]
pub struct Args {
    history: PathBuf,
    seed: u64,
    /// Without one, this is the client that probes each rank
    seat: Option<Seat>,
    mount: Option<PathBuf>,
}

#[derive(Clone, Copy)]
enum Job {
    Contend,
    WorkAlone(Seat),
    Peek,
    /// Keeps reading, while the other jobs may be stuck on a rank that has failed.
    Watch,
    Sync(Seat),
    Lock,
    /// Reads link counts, and like `Watch` does not wait long for one.
    Count(Seat),
    /// Reads a link count the moment that its own change to it is answered.
    Recount,
    /// Keeps early replies coming, while `WorkAlone` may be stuck on another rank.
    Chown(Seat),
    /// Reads all of this seat's own names at each takeover, when some of its early replies may await their replay.
    Inspect(Seat),
    Resize,
    /// Reads a file that others resize, after an `open` or a lock.
    Measure,
    /// Writes, unlinks and locks those files on the same mount.
    Disturb(Seat),
    /// Races the other mounts for one rename.
    Claim,
    Probe(Cell),
    /// Changes the deep cells, and reads nothing, since a read would wait for a jammed journal.
    Wander,
    /// Keeps the intent under which that is done.
    Sweep,
    /// Makes all of an island's names at once, so that some follow the change that earns the intent. It removes them on
    /// its next visit, since nobody could notice the loss of a visit that left the island as it was.
    Visit(Seat),
}

impl Job {
    /// The longest rest between two turns.
    fn rest(self) -> Duration {
        Duration::from_millis(match self {
            Job::WorkAlone(_) | Job::Chown(_) => 2,
            Job::Contend => 6,
            Job::Wander => 40,
            Job::Visit(_) => 200,
            Job::Count(_) | Job::Inspect(_) | Job::Measure | Job::Disturb(_) => 10,
            Job::Recount | Job::Claim => 20,
            Job::Probe(_) | Job::Lock | Job::Watch => 50,
            Job::Resize => 100,
            Job::Peek | Job::Sweep => 400,
            Job::Sync(_) => 1000,
        })
    }
}

pub async fn run(cluster: &Path, Args { history, seed, seat, mount }: Args) -> Result<()> {
    let layout = History::layout(&history)?;
    let kind = if mount.is_some() { "mount" } else { "library" };
    let recorder = Recorder::create(&history, &seat.map_or("probe".into(), |seat| format!("{kind}{seat}")))?;
    seat.into_iter().for_each(|seat| recorder.record(Event::Seated(seat)));
    let jobs = match seat {
        Some(seat) => [
            &[Job::Contend; 3][..],
            &[Job::WorkAlone(seat), Job::Peek, Job::Watch, Job::Sync(seat), Job::Lock, Job::Count(seat)],
            &[Job::Recount, Job::Chown(seat)],
            &(0..layout.seats).filter(|&other| other != seat).map(Job::Inspect).collect::<Vec<_>>(),
            &if mount.is_some() {
                [[Job::Measure, Job::Disturb(seat)].repeat(2), vec![Job::Claim]].concat()
            } else {
                vec![Job::Resize]
            },
            &if layout.islands(seat).is_empty() {
                vec![]
            } else {
                vec![Job::Wander, Job::Wander, Job::Wander, Job::Sweep, Job::Visit(seat)]
            },
        ]
        .concat(),
        None => (0..layout.ranks).map(|rank| Job::Probe(Cell::Probe(rank))).collect(),
    };
    let interface = match mount {
        Some(mount) => Interface::Mount(Arc::new(Posix { mount, layout: layout.clone() })),
        None => Interface::Library(Library::new(connect(cluster, "client").await?, layout.clone())),
    };
    let session = Session::new(interface, layout, recorder);
    let ending = Ending::watch();
    let mut seeds = StdRng::seed_from_u64(seed);
    let workers = jobs.into_iter().map(|job| {
        (job, Worker { session: &session, random: StdRng::from_rng(&mut seeds), map_version: 0, visits: 0 })
    });
    let working = join_all(workers.map(async |(job, mut worker)| {
        // On a busy machine a short run may be over before its clients have started.
        loop {
            // One more turn after a stop shows that nothing succeeds.
            let is_last = ending.has_stopped();
            worker.take_turn(job).await;
            sleep(job.rest().mul_f64(worker.random.random())).await;
            if is_last || (ending.is_due() && !ending.has_stopped()) {
                break;
            }
        }
    }));
    let watching = async {
        while !ending.is_due() {
            sleep(WATCH_PATIENCE).await;
            if session.has_stopped().await {
                ending.note_stop(&session.recorder);
            }
        }
    };
    tokio::join!(working, watching);
    if let Some(seat) = seat {
        session.sync(seat).await;
    }
    if session.has_stopped().await {
        ending.note_stop(&session.recorder);
    }
    session.close().await;
    ending.exit_if_stopped();
    Ok(())
}

/// Gives up on a read that waits, unless it is a system call.
async fn briefly(session: &Session, read: impl Future) {
    match session.interface {
        Interface::Library(_) => _ = timeout(WATCH_PATIENCE, read).await,
        Interface::Mount(_) => _ = read.await,
    }
}

struct Worker<'a> {
    session: &'a Session,
    random: StdRng,
    /// That of the last inspection.
    map_version: u64,
    visits: usize,
}

impl Worker<'_> {
    async fn take_turn(&mut self, job: Job) {
        let slot = self.random.random_range(0..SLOTS);
        match job {
            Job::Contend => self.work(&Layout::shared_cells(), 0.45).await,
            Job::WorkAlone(seat) => self.work(&Layout::private_cells(seat), 0.8).await,
            Job::Peek => {
                let seat = self.random.random_range(0..self.session.layout.seats);
                self.work(&Layout::private_cells(seat), 0.0).await;
            }
            Job::Watch => briefly(self.session, self.work(&Layout::shared_cells(), 0.0)).await,
            Job::Count(seat) => {
                let cell =
                    self.cell_for(Use::Files, [Layout::shared_cells(), Layout::private_cells(seat)].concat());
                briefly(self.session, self.session.call(cell, Op::Count(slot))).await;
            }
            Job::Recount => self.recount(slot).await,
            Job::Chown(seat) => {
                let cell = self.cell_for(Use::Owners, Layout::private_cells(seat));
                self.work(&[cell], 1.0).await;
            }
            Job::Inspect(seat) => self.inspect(seat).await,
            Job::Resize => {
                let length = self.random.random_range(LENGTHS) as u64;
                self.session.call(Cell::Resized, Op::Set(slot, length)).await;
            }
            Job::Measure if self.random.random() => {
                _ = self.session.call(Cell::Resized, Op::Read(slot)).await
            }
            Job::Measure => self.session.read_under_lock(slot, DESCRIPTOR_AGE).await,
            Job::Disturb(seat) => {
                let ways = [Disturbance::Write, Disturbance::Unlink, Disturbance::Lock];
                self.session
                    .disturb(slot, seat, *ways.choose(&mut self.random).expect("there are ways"))
                    .await;
            }
            Job::Claim => {
                self.session.call(Cell::Claimed, Op::Make(0)).await;
                sleep(Duration::from_micros(CLAIM_EVERY - now() % CLAIM_EVERY)).await;
                self.session.call(Cell::Claimed, Op::Rename(0, 1, RenameMode::Replace)).await;
            }
            Job::Sync(seat) => self.session.sync(seat).await,
            Job::Lock => {
                self.session
                    .hold_lock(slot, self.random.random_range(Duration::ZERO..Duration::from_secs(1)))
                    .await
            }
            Job::Sweep => self.session.sweep().await,
            Job::Wander => self.work(&Layout::deep_cells(), 1.0).await,
            Job::Visit(seat) => {
                let islands = self.session.layout.islands(seat);
                self.visits += 1;
                let island = islands[self.visits % islands.len()];
                let op = [Op::Make, Op::Remove][self.visits / islands.len() % 2];
                join_all((0..SLOTS).map(|slot| self.session.call(island, op(slot)))).await;
            }
            Job::Probe(cell) => {
                for op in [Op::Make(slot), Op::Read(slot), Op::Remove(slot)] {
                    if let Some(settled) = self.session.call(cell, op).await {
                        _ = settled.await;
                    }
                }
            }
        }
    }

    /// One call to one of the cells, the first of which are the busiest.
    async fn work(&mut self, cells: &[Cell], changes: f64) {
        let skew = Zipf::new(cells.len() as f64, 0.8).expect("there are cells");
        let cell = cells[self.random.sample(skew) as usize - 1];
        let slot = self.random.random_range(0..SLOTS);
        let other = self.other_than(slot);
        let (change, usage) = (self.random.random_bool(changes), cell.usage());
        let op = match self.random.random_range(0..10) {
            0 if !change && !usage.is_lasting() => Op::List(slot),
            _ if !change => Op::Read(slot),
            _ if usage.is_lasting() => Op::Set(slot, self.random.random_range(1..1 << 31)),
            0 if usage == Use::Files => return drop(self.session.link(cell, slot, other).await),
            0..4 => Op::Make(slot),
            4..6 => Op::Remove(slot),
            _ => Op::Rename(slot, other, self.rename_mode()),
        };
        self.session.call(cell, op).await;
    }

    async fn recount(&mut self, slot: Slot) {
        let (cell, other) = (self.cell_for(Use::Files, Layout::shared_cells()), self.other_than(slot));
        self.session.call(cell, Op::Make(slot)).await;
        self.session.link(cell, slot, other).await;
        for op in [Op::Count(slot), Op::Remove(other), Op::Count(slot)] {
            self.session.call(cell, op).await;
        }
    }

    /// It reads only when the map changes, since a reader makes the holder commit, which leaves less to replay.
    async fn inspect(&mut self, seat: Seat) {
        let Interface::Library(library) = &self.session.interface else { return };
        let version = library.paths.client().map().version;
        if mem::replace(&mut self.map_version, version) == version {
            return;
        }
        // A wait for contents would hold up this client's other jobs.
        let cells = Layout::private_cells(seat).into_iter().filter(|cell| cell.usage() != Use::Contents);
        join_all(cells.chain(self.session.layout.islands(seat)).map(async |cell| {
            for slot in 0..SLOTS {
                self.session.call(cell, Op::Read(slot)).await;
            }
        }))
        .await;
    }

    fn cell_for(&mut self, usage: Use, mut cells: Vec<Cell>) -> Cell {
        cells.retain(|cell| cell.usage() == usage);
        *cells.choose(&mut self.random).expect("there are cells")
    }

    fn other_than(&mut self, slot: Slot) -> Slot {
        (slot + self.random.random_range(1..SLOTS)) % SLOTS
    }

    fn rename_mode(&mut self) -> RenameMode {
        let modes = [RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange];
        *modes.choose(&mut self.random).expect("there are modes")
    }
}
