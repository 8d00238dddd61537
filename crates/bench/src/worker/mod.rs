//! A worker process, which runs some hundreds of clients for the conductor that started it.
//!
//! Library clients share one thread. Those whose calls block get a thread each, and run the same code.

pub mod orders;

use std::{
    collections::HashMap,
    io::Write,
    mem,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    runtime::{Builder, Handle},
    task::JoinSet,
};

use self::orders::{Levels, Order, Plan, Report};
use super::{
    clock::{self, Micros},
    probe::{Probe, SharedCounters},
    session::{Counters, Opener, Session, posix::Posix},
    workload::{Script, Stage},
};

const CONNECTING_AT_ONCE: usize = 32;
const MAX_THREADS: usize = 16 << 10;

pub fn run() -> Result<()> {
    Posix::keep_modes();
    let runtime = Builder::new_current_thread().enable_all().max_blocking_threads(MAX_THREADS).build()?;
    let result = runtime.block_on(serve());
    // A client may be stuck in a call to a file system that is no longer there.
    runtime.shutdown_background();
    result
}

async fn serve() -> Result<()> {
    rankfs_net::spin_before_sleeping();
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let plan = lines.next_line().await?.context("a worker takes its plan from `rankfs bench`")?;
    let mut worker = Worker::connect(serde_json::from_str(&plan)?).await?;
    tokio::spawn(watch_own_pauses(worker.board.clone()));
    while answer(&worker.report()?).is_ok() {
        let Some(order) = lines.next_line().await? else { break };
        worker.obey(serde_json::from_str(&order)?).await?;
    }
    worker.close().await;
    Ok(())
}

/// Hundreds of clients share this thread, and on a real site each has a machine. So a pause here is no fault of the servers'.
async fn watch_own_pauses(board: Arc<SharedCounters>) {
    const NAP: Micros = 20_000;
    loop {
        let due = clock::now() + NAP;
        tokio::time::sleep(Duration::from_micros(NAP)).await;
        let mut tally = board.tally.lock();
        tally.generator_pause = tally.generator_pause.max(clock::now().saturating_sub(due));
    }
}

fn answer(report: &Report) -> Result<()> {
    let mut line = serde_json::to_vec(report)?;
    line.push(b'\n');
    Ok(std::io::stdout().write_all(&line)?)
}

struct Client {
    number: usize,
    script: Script,
    probe: Probe,
}

struct Worker {
    plan: Plan,
    board: Arc<SharedCounters>,
    sessions: Vec<Arc<Session>>,
    idle: Vec<Client>,
    /// A client that got a wrong answer does not come back, since it no longer knows what to expect.
    running: JoinSet<Option<Client>>,
    reported: Counters,
}

impl Worker {
    async fn connect(plan: Plan) -> Result<Worker> {
        let scripts: Vec<_> =
            plan.teams.iter().flat_map(|&team| plan.workload.team(plan.layout, team)).collect();
        let mut numbers: Vec<_> = scripts.iter().map(|(number, _)| *number).collect();
        numbers.dedup();
        let opener = Opener::new(&plan.access, plan.workload.cache())?;
        let sessions: Vec<_> = stream::iter(&numbers)
            .map(|number| opener.open(*number))
            .buffered(CONNECTING_AT_ONCE)
            .map_ok(Arc::new)
            .try_collect()
            .await?;
        let board = Arc::new(SharedCounters::new(plan.layout, plan.access.is_library(), scripts.len()));
        let by_number: HashMap<_, _> = numbers.into_iter().zip(&sessions).collect();
        let clients = scripts.into_iter().enumerate().map(|(slot, (number, script))| Client {
            number,
            script,
            probe: Probe::new(by_number[&number].clone(), board.clone(), slot, number),
        });
        let idle = clients.collect();
        Ok(Worker { plan, board, sessions, idle, running: JoinSet::new(), reported: Counters::default() })
    }

    async fn obey(&mut self, order: Order) -> Result<()> {
        match order {
            Order::Begin { stage, rate } => {
                if stage == Stage::Audit {
                    self.change_to_new_session().await?;
                }
                self.board.stopping.store(false, Relaxed);
                for client in mem::take(&mut self.idle) {
                    self.start(client, stage, rate);
                }
            }
            Order::Stop => self.board.stopping.store(true, Relaxed),
            Order::Fault => self.board.fault_at.store(clock::now(), Relaxed),
            Order::Report => {}
        }
        Ok(())
    }

    /// An audit must not be answered from the cache of the client that made the changes.
    async fn change_to_new_session(&mut self) -> Result<()> {
        let stranger = self.idle.iter().map(|client| client.number + 1).max().unwrap_or_default();
        let session = Arc::new(Opener::new(&self.plan.access, None)?.open(stranger).await?);
        self.idle.iter_mut().for_each(|client| client.probe.session = session.clone());
        self.sessions.push(session);
        Ok(())
    }

    fn start(&mut self, mut client: Client, stage: Stage, rate: Option<f64>) {
        let board = self.board.clone();
        let work = async move {
            client.probe.begin_stage(rate);
            let result = client.script.run(stage, &mut client.probe).await;
            let mut tally = board.tally.lock();
            tally.last_finish = clock::now();
            result
                .map_err(|wrong| tally.problems.wrong(format!("client {}: {wrong:#}", client.number)))
                .ok()?;
            Some(client)
        };
        if self.plan.access.is_library() {
            self.running.spawn(work);
        } else {
            self.running.spawn_blocking(|| Handle::current().block_on(work));
        }
    }

    fn report(&mut self) -> Result<Report> {
        while let Some(finished) = self.running.try_join_next() {
            self.idle.extend(finished?);
        }
        let mut total = Counters::default();
        for counters in self.sessions.iter().filter_map(|session| session.counters()) {
            total.requests += counters.requests;
            total.shadow_queries += counters.shadow_queries;
            total.evictions += counters.evictions;
            total.capabilities += counters.capabilities;
        }
        // Before the tally, so that a call which ends meanwhile is in at least one of the two.
        let oldest_call = self.board.oldest_call();
        let mut tally = mem::take(&mut *self.board.tally.lock());
        let before = mem::replace(&mut self.reported, total);
        tally.requests = total.requests - before.requests;
        tally.shadow_queries = total.shadow_queries - before.shadow_queries;
        tally.problems.evictions = total.evictions - before.evictions;
        let levels = Levels {
            running: self.running.len(),
            oldest_call,
            capabilities: total.capabilities,
            arrears: self.board.arrears(),
        };
        Ok(Report { tally, levels })
    }

    async fn close(mut self) {
        self.board.stopping.store(true, Relaxed);
        self.running.abort_all();
        stream::iter(&self.sessions).for_each_concurrent(256, |session| session.close()).await;
    }
}
