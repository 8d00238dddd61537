//! A client as a workload sees it. Each call is paced, timed and tallied here, and an error that the
//! workload did not expect is a wrong answer.

use std::{
    future::poll_fn,
    io, mem,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp1, Zipf};
use rankfs_proto::{RankId, SLOW_LOG};

use super::{
    clock::{self, Micros},
    layout::{Layout, Needs, Place},
    session::{Call, CallKind, Contents, Node, Reply, Session},
    tally::{TICK, Tally},
    worker::orders::Arrears,
};

const NEVER: Micros = Micros::MAX;
const LOGGED_FROM: Micros = 1_000_000;

/// What the clients of one process share with its main loop.
pub struct SharedCounters {
    layout: Layout,
    /// With the library, a call that never had to wait was answered from the cache.
    sees_hits: bool,
    pub tally: Mutex<Tally>,
    pub stopping: AtomicBool,
    pub fault_at: AtomicU64,
    /// For each client, when its unanswered call began.
    calling_since: Vec<AtomicU64>,
    /// For each client, how late its latest call began.
    arrears: Vec<AtomicU64>,
}

impl SharedCounters {
    pub fn new(layout: Layout, sees_hits: bool, clients: usize) -> SharedCounters {
        SharedCounters {
            layout,
            sees_hits,
            tally: Mutex::default(),
            stopping: AtomicBool::new(false),
            fault_at: AtomicU64::new(NEVER),
            calling_since: (0..clients).map(|_| AtomicU64::new(NEVER)).collect(),
            arrears: (0..clients).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    pub fn arrears(&self) -> Arrears {
        self.arrears
            .iter()
            .map(|late| Arrears::of_one(late.load(Relaxed)))
            .fold(Arrears::default(), Arrears::and)
    }

    pub fn oldest_call(&self) -> Option<Micros> {
        self.calling_since.iter().map(|since| since.load(Relaxed)).min().filter(|&since| since != NEVER)
    }
}

/// When a call was due and when it began. They differ when a client at a fixed rate has fallen behind.
#[derive(Clone, Copy, Default)]
struct Start {
    intended: Micros,
    actual: Micros,
}

pub struct Probe {
    pub session: Arc<Session>,
    pub rng: SmallRng,
    pub is_for_small_files: bool,
    board: Arc<SharedCounters>,
    slot: usize,
    rate: Option<f64>,
    next_due: Micros,
    /// How many of the session's requests have had their turn.
    requests: u64,
    last_change: Start,
    last_change_needs: Needs,
}

impl Probe {
    pub fn new(session: Arc<Session>, board: Arc<SharedCounters>, slot: usize, client: usize) -> Probe {
        let rng = SmallRng::seed_from_u64(board.layout.seed.rotate_left(32) ^ client as u64);
        let (last_change, last_change_needs) = Default::default();
        Probe {
            session,
            rng,
            is_for_small_files: false,
            board,
            slot,
            rate: None,
            next_due: 0,
            requests: 0,
            last_change,
            last_change_needs,
        }
    }

    pub fn begin_stage(&mut self, rate: Option<f64>) {
        let now = clock::now();
        (self.rate, self.last_change) = (rate, Start { intended: now, actual: now });
        self.requests = self.session.counters().map_or(0, |counters| counters.requests);
        self.next_due = now + rate.map_or(0, |rate| self.interval(rate));
    }

    pub fn stopping(&self) -> bool {
        self.board.stopping.load(Relaxed)
    }

    /// A number below `count`, where `n` is drawn in proportion to 1 / (n + 1).
    pub fn zipf(&mut self, count: usize) -> usize {
        self.rng.sample(Zipf::new(count as f64, 1.0).expect("there is something to choose from")) as usize - 1
    }

    pub async fn look(&mut self, place: &Place) -> Result<Option<Node>> {
        match self.read(place, Call::Stat(&place.path)).await {
            Ok(Reply::Node(node)) => Ok(Some(node)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            other => bail!("stat of {place} gave {other:?}"),
        }
    }

    pub async fn stat(&mut self, place: &Place) -> Result<Node> {
        self.look(place).await?.with_context(|| format!("{place} is missing"))
    }

    /// Checks that `place` is the file that [`Probe::create`] made at `origin`.
    pub async fn expect_file(&mut self, place: &Place, origin: &Place) -> Result<Node> {
        let (node, mode) = (self.stat(place).await?, self.board.layout.mode_of(origin));
        ensure!(node.mode == mode, "{place} has mode {:o}, not {mode:o}", node.mode);
        Ok(node)
    }

    pub async fn expect_absent(&mut self, place: &Place) -> Result<()> {
        ensure!(self.look(place).await?.is_none(), "{place} should not exist");
        Ok(())
    }

    pub async fn list(&mut self, dir: &Place) -> Result<Vec<String>> {
        match self.read(dir, Call::List(&dir.path)).await {
            Ok(Reply::Names(names)) => Ok(names),
            other => bail!("listing {dir} gave {other:?}"),
        }
    }

    /// Checks that `dir` holds each of these names once, and no other.
    pub async fn expect_names(&mut self, dir: &Place, names: impl IntoIterator<Item = String>) -> Result<()> {
        let (mut found, mut expected) = (self.list(dir).await?, Vec::from_iter(names));
        found.sort_unstable();
        expected.sort_unstable();
        let same = found.iter().zip(&expected).take_while(|(found, expected)| found == expected).count();
        let (found, expected) = (found.get(same), expected.get(same));
        ensure!(found == expected, "{dir} lists {found:?} where {expected:?} belongs");
        Ok(())
    }

    pub async fn create(&mut self, file: &Place) -> Result<()> {
        self.create_with_mode(file, self.board.layout.mode_of(file)).await
    }

    pub async fn create_with_mode(&mut self, file: &Place, mode: u32) -> Result<()> {
        self.change(file.needs, Call::Create { path: &file.path, mode }).await
    }

    pub async fn write_file(&mut self, file: &Place, contents: &[u8]) -> Result<()> {
        self.change(file.needs, Call::Write { path: &file.path, contents: Contents(contents) }).await
    }

    pub async fn expect_contents(&mut self, file: &Place, expected: &[u8]) -> Result<()> {
        let read =
            self.read(file, Call::Read(&file.path)).await.with_context(|| format!("reading {file}"))?;
        ensure!(matches!(read, Reply::Contents(found) if found == expected), "{file} has the wrong contents");
        Ok(())
    }

    pub async fn mkdir(&mut self, dir: &Place) -> Result<()> {
        self.change(dir.needs, Call::Mkdir(&dir.path)).await
    }

    pub async fn rmdir(&mut self, dir: &Place) -> Result<()> {
        self.change(dir.needs, Call::Rmdir(&dir.path)).await
    }

    pub async fn seal(&mut self, dir: &Place) -> Result<()> {
        self.change(dir.needs, Call::Seal(&dir.path)).await
    }

    pub async fn remove_sealed(&mut self, dir: &Place) -> Result<()> {
        self.change(dir.needs, Call::RemoveSealed(&dir.path)).await
    }

    pub async fn link(&mut self, from: &Place, to: &Place) -> Result<()> {
        self.change(from.needs.and(to.needs), Call::Link { from: &from.path, to: &to.path }).await
    }

    pub async fn rename(&mut self, from: &Place, to: &Place) -> Result<()> {
        self.change(from.needs.and(to.needs), Call::Rename { from: &from.path, to: &to.path }).await
    }

    pub async fn unlink(&mut self, file: &Place) -> Result<()> {
        self.change(file.needs, Call::Unlink(&file.path)).await
    }

    /// Waits until the last change, which was in `dir` on `rank`, is safe. It is part of that change,
    /// not an operation of its own.
    pub async fn make_safe(&mut self, dir: &Place, rank: RankId) -> Result<()> {
        let Start { intended, actual } = self.last_change;
        self.board.calling_since[self.slot].store(actual, Relaxed);
        let (call, began) = (Call::Sync(&dir.path), clock::now());
        let result = self.session.call(call).await;
        let end = clock::now();
        log_if_slow(call, end - began);
        let mut tally = self.board.tally.lock();
        tally.waits.entry(CallKind::Sync).or_default().record(end - began);
        tally.safe.record(end - intended);
        tally.note_wait(dir.needs.and(self.last_change_needs), actual, end);
        if actual >= self.board.fault_at.load(Relaxed) {
            tally.first_safe.entry(rank).or_insert(end);
        }
        self.board.calling_since[self.slot].store(NEVER, Relaxed);
        result.map(drop).with_context(|| format!("fsync of {dir} failed"))
    }

    async fn read(&mut self, place: &Place, call: Call<'_>) -> io::Result<Reply> {
        self.timed(place.needs, call).await.1
    }

    async fn change(&mut self, needs: Needs, call: Call<'_>) -> Result<()> {
        let (start, result) = self.timed(needs, call).await;
        (self.last_change, self.last_change_needs) = (start, needs);
        result.map(drop).with_context(|| format!("{call:?} failed"))
    }

    async fn timed(&mut self, needs: Needs, call: Call<'_>) -> (Start, io::Result<Reply>) {
        let start = self.wait_until_due().await;
        self.board.calling_since[self.slot].store(start.actual, Relaxed);
        let (result, waited) = noting_waits(self.session.call(call)).await;
        let is_read = matches!(call, Call::Stat(_) | Call::List(_) | Call::Read(_));
        let hit = is_read && !waited && self.board.sees_hits;
        let end = clock::now();
        log_if_slow(call, end - start.actual);
        self.board.arrears[self.slot].store(start.actual - start.intended, Relaxed);
        {
            let mut tally = self.board.tally.lock();
            if !hit {
                tally.waits.entry(call.kind()).or_default().record(end - start.actual);
                tally.arrears.record(start.actual - start.intended);
            }
            match (hit, is_read) {
                (true, _) => tally.cache_hits += 1,
                _ if self.is_for_small_files => tally.small_files.record(end - start.intended),
                (false, true) => tally.reads.record(end - start.intended),
                (false, false) => tally.changes.record(end - start.intended),
            }
            tally.inside_dead_grants += u64::from(needs.any_of(Needs::DEAD_CLIENT));
            tally.note_wait(needs, start.actual, end);
            *tally.timeline.entry(end / TICK).or_default() += 1;
        }
        self.board.calling_since[self.slot].store(NEVER, Relaxed);
        if hit {
            // A run of hits must not keep the thread from the other clients.
            tokio::task::coop::consume_budget().await;
        } else {
            self.schedule_next();
        }
        (start, result)
    }

    async fn wait_until_due(&self) -> Start {
        let mut actual = clock::now();
        if self.rate.is_none() || self.stopping() {
            return Start { intended: actual, actual };
        }
        if actual < self.next_due {
            tokio::time::sleep(Duration::from_micros(self.next_due - actual)).await;
            actual = clock::now();
        }
        Start { intended: self.next_due.min(actual), actual }
    }

    /// Arrivals are a Poisson process, and do not depend on when answers come. A call that took several
    /// requests to walk its path uses up as many turns, so that the servers get the rate that was asked for.
    fn schedule_next(&mut self) {
        let Some(rate) = self.rate else { return };
        let requests = self.session.counters().map_or(self.requests + 1, |counters| counters.requests);
        for _ in mem::replace(&mut self.requests, requests)..requests {
            self.next_due += self.interval(rate);
        }
    }

    fn interval(&mut self, rate: f64) -> Micros {
        clock::micros(self.rng.sample::<f64, _>(Exp1) / rate)
    }
}

/// The library's own line comes just before, and says where the call waited.
fn log_if_slow(call: Call<'_>, took: Micros) {
    if took >= LOGGED_FROM {
        tracing::info!(target: SLOW_LOG, "{call:?} took {:.2} s", clock::seconds(took));
    }
}

/// The future's output, and whether it ever had to wait.
async fn noting_waits<T>(future: impl Future<Output = T>) -> (T, bool) {
    let (mut future, mut polls) = (pin!(future), 0);
    let output = poll_fn(|context| {
        polls += 1;
        future.as_mut().poll(context)
    })
    .await;
    (output, polls > 1)
}
