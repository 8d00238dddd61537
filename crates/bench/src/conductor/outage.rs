//! One failure of holders or other machines, from the fault until every call that it delayed is answered.

use anyhow::{Context, Result, ensure};
use rankfs_proto::RankId;
use rankfs_testbed::send_signal;
use rustix::{
    process::{Pid, Signal},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

use super::{
    Conductor,
    meter::Reading,
    pool::{Worker, WorkerPool},
};
use crate::{
    clock::{self, Micros},
    layout::Needs,
    report::{TAKEOVERS, Takeover},
    tally::Tally,
    testbed::RankState,
    worker::orders::Order,
};

pub struct Outage {
    holders: Vec<Holder>,
    /// Other processes that are stopped, each with the signal that it gets at the end.
    bystanders: Vec<(u32, Signal)>,
    silent_workers: Vec<Worker>,
    began: Micros,
}

struct Holder {
    rank: RankId,
    epoch: u64,
    pid: u32,
    stopped: bool,
    /// When the rank was first seen active again, and its state then.
    back: Option<(Micros, RankState)>,
}

impl Conductor<'_> {
    /// Kills a holder as the background to a later outage. Calls that need its rank count in no stall.
    pub fn kill_beforehand(&mut self, rank: RankId) -> Result<()> {
        self.killed_beforehand.push(rank);
        Outage::begin(self, "killing", &[rank])?.kill(rank)
    }

    pub fn kill_standbys(&mut self) -> Result<()> {
        self.pids_of("standby")?.into_iter().try_for_each(|pid| send_signal(pid, Signal::KILL))
    }

    /// Their calls count in no stall from now on. Returns their processes, and their mount's, which may then be stopped.
    pub fn set_doomed_clients_apart(&mut self) -> Result<Vec<u32>> {
        let mount = self.pids_of("mount")?.pop();
        Ok(self.pools.iter_mut().flat_map(WorkerPool::set_doomed_apart).chain(mount).collect())
    }

    pub fn take_doomed_clients_back(&mut self) {
        self.pools.iter_mut().for_each(WorkerPool::take_doomed_back);
    }

    /// The processes of one kind that run on this machine.
    pub fn pids_of(&mut self, kind: &str) -> Result<Vec<u32>> {
        let processes = self.testbed.processes()?;
        Ok(processes
            .iter()
            .filter(|process| process.kind == kind)
            .filter_map(|process| process.pid)
            .collect())
    }
}

impl Outage {
    /// The fault should follow at once, since time runs from here.
    pub fn begin(conductor: &mut Conductor, what: &str, ranks: &[RankId]) -> Result<Outage> {
        Outage::begin_when(conductor, what, ranks, |_| Ok(true))
    }

    /// The same, once the moment is `ripe`.
    pub fn begin_when(
        conductor: &mut Conductor,
        what: &str,
        ranks: &[RankId],
        ripe: impl FnMut(&mut Conductor) -> Result<bool>,
    ) -> Result<Outage> {
        ensure!(
            conductor.part.of == 1,
            "a run in parts injects no faults: give --faults 0, and cause them yourself"
        );
        conductor.wait_until("the standbys are ready", |conductor| conductor.testbed.standbys_ready())?;
        if let Some(cores) = conductor.options.standby_cores {
            confine_standbys(conductor, cores.into())?;
        }
        conductor.keep_window(TAKEOVERS, None)?;
        let states = conductor.testbed.ranks()?;
        let holder = |&rank: &RankId| {
            let state = states.get(usize::from(rank))?;
            Some(Holder { rank, epoch: state.epoch, pid: state.pid?, stopped: false, back: None })
        };
        let holders = ranks.iter().map(holder).collect::<Option<_>>();
        let holders = holders.context("faults need a cluster whose servers run on this machine")?;
        conductor.wait_until("the moment for the fault has come", ripe)?;
        conductor.announce(format!("{what} {}", Takeover::name_ranks(ranks)));
        Ok(Outage { holders, bystanders: Vec::new(), silent_workers: Vec::new(), began: clock::now() })
    }

    pub fn kill(&mut self, rank: RankId) -> Result<()> {
        send_signal(self.holder(rank).pid, Signal::KILL)
    }

    /// A stopped holder closes no socket. It is resumed at the end of the outage, if not before.
    pub fn set_stopped(&mut self, rank: RankId, stopped: bool) -> Result<()> {
        let holder = self.holder(rank);
        holder.stopped = stopped;
        send_signal(holder.pid, if stopped { Signal::STOP } else { Signal::CONT })
    }

    pub fn kill_doomed_clients(&self, conductor: &mut Conductor) {
        conductor.pools.iter_mut().for_each(WorkerPool::kill_doomed);
    }

    /// They close no socket until the outage is over.
    pub fn silence_doomed_clients(&mut self, conductor: &mut Conductor) -> Result<()> {
        self.silent_workers = conductor.pools.iter_mut().flat_map(WorkerPool::abandon_doomed).collect();
        let mount = conductor.pids_of("mount")?.pop();
        for pid in self.silent_workers.iter().map(Worker::pid).chain(mount) {
            self.bystanders.push((pid, Signal::KILL));
            send_signal(pid, Signal::STOP)?;
        }
        Ok(())
    }

    /// Until the calls that it has delayed are answered.
    pub fn stop_bystander(&mut self, pid: u32) -> Result<()> {
        self.bystanders.push((pid, Signal::CONT));
        send_signal(pid, Signal::STOP)
    }

    pub fn seconds(&self) -> f64 {
        clock::seconds_since(self.began)
    }

    fn holder(&mut self, rank: RankId) -> &mut Holder {
        self.holders.iter_mut().find(|holder| holder.rank == rank).expect("the rank is part of the outage")
    }

    /// Returns once each rank is active under a new holder. Until then it keeps calling `meanwhile`
    /// with the ranks that have a successor already.
    pub fn await_successors(
        &mut self,
        conductor: &mut Conductor,
        mut meanwhile: impl FnMut(&mut Outage, &[RankId]) -> Result<()>,
    ) -> Result<()> {
        conductor.order_all(Order::Fault)?;
        // Those were measured from an earlier fault.
        conductor.window.first_safe.clear();
        conductor.wait_until("the ranks are active again", |conductor| {
            let (states, mut replaced) = (conductor.testbed.ranks()?, Vec::new());
            for holder in &mut self.holders {
                let state = &states[usize::from(holder.rank)];
                if state.epoch > holder.epoch {
                    replaced.push(holder.rank);
                    holder.back = holder.back.take().or(state.active.then(|| (clock::now(), state.clone())));
                }
            }
            meanwhile(self, &replaced)?;
            Ok(self.holders.iter().all(|holder| holder.back.is_some()))
        })
    }

    /// Waits for the recovery and for every call that it delayed, and records the takeover.
    pub fn end(mut self, conductor: &mut Conductor) -> Result<()> {
        if self.holders.iter().any(|holder| holder.back.is_none()) {
            self.await_successors(conductor, |_, _| Ok(()))?;
        }
        let slowest = self.holders.iter().filter_map(|holder| holder.back.clone()).max_by_key(|(at, _)| *at);
        let (back_at, successor) = slowest.unwrap_or((self.began, RankState::default()));
        let memory_before = successor.pid.map(|pid| conductor.meter.last(pid).memory_mib);
        self.await_calls(conductor)?;
        self.resume();
        conductor.wait(conductor.options.calm)?;
        self.await_calls(conductor)?;

        let peak = successor.pid.and_then(Reading::of).map(|reading| reading.peak_memory_mib);
        let takeover = Takeover {
            active_after_s: clock::seconds(back_at - self.began),
            p99_normal_after_s: normal_again(conductor, back_at).map(|at| clock::seconds(at - self.began)),
            phases: successor.phases,
            successor_peak_memory_mib: peak,
            successor_added_memory_mib: peak.zip(memory_before).map(|(peak, before)| peak - before),
            ..self.stalls(&conductor.keep_window(TAKEOVERS, None)?, &conductor.killed_beforehand)
        };
        conductor.progress.print(&takeover.to_string());
        conductor.record.takeovers.push(takeover);
        Ok(())
    }

    /// Until the failed ranks have made a new change safe, and no earlier call is unanswered. Clients that
    /// got a wrong answer have stopped, so then there may be no such change.
    fn await_calls(&self, conductor: &mut Conductor) -> Result<()> {
        let now = clock::now();
        conductor.wait_until("the delayed calls are answered", |conductor| {
            let serving =
                self.holders.iter().all(|holder| self.first_safe(conductor.seen(), holder.rank).is_some());
            let answered =
                conductor.last_report > now && conductor.levels().oldest_call.is_none_or(|call| call > now);
            Ok(answered && (serving || conductor.record.problems.wrong_answers > 0))
        })
    }

    fn first_safe(&self, seen: &Tally, rank: RankId) -> Option<Micros> {
        seen.first_safe.get(&rank).map(|at| at.saturating_sub(self.began))
    }

    /// A job that waits for a read cannot ask for its next safe reply, so every call's wait counts.
    fn stalls(&self, seen: &Tally, killed_beforehand: &[RankId]) -> Takeover {
        let ranks: Vec<_> = self.holders.iter().map(|holder| holder.rank).collect();
        let and_rank = |needs: Needs, &rank: &RankId| needs.and(Needs::rank(rank));
        let excused = killed_beforehand.iter().fold(Needs::DEAD_CLIENT, and_rank);
        let failed = ranks.iter().fold(excused, and_rank);
        let first_safe = ranks.iter().filter_map(|&rank| self.first_safe(seen, rank)).max();
        let outside = seen.longest_where(|needs| !needs.any_of(excused));
        let longest_of = |kind| seen.longest_where(|needs| needs.any_of(kind)).map(clock::seconds);
        Takeover {
            ranks,
            at: self.began,
            stall_s: clock::seconds(outside.max(first_safe).unwrap_or_default()),
            other_ranks_stall_s: seen.longest_where(|needs| !needs.any_of(failed)).map(clock::seconds),
            inside_dead_grants_s: longest_of(Needs::DEAD_CLIENT),
            generator_pause_s: clock::seconds(seen.generator_pause),
            no_store_stall_s: longest_of(Needs::NO_STORE),
            directory_stall_s: longest_of(Needs::DIRECTORY_CHANGE),
            file_stall_s: seen
                .longest_where(|needs| !needs.any_of(excused.and(Needs::DIRECTORY_CHANGE)))
                .map(clock::seconds),
            ..Takeover::default()
        }
    }

    fn resume(&mut self) {
        self.bystanders.drain(..).for_each(|(pid, signal)| _ = send_signal(pid, signal));
        for holder in self.holders.iter_mut().filter(|holder| holder.stopped) {
            holder.stopped = false;
            _ = send_signal(holder.pid, Signal::CONT);
        }
    }
}

impl Drop for Outage {
    fn drop(&mut self) {
        self.resume();
    }
}

/// When the first of five reports in a row came whose reads had at most twice the p99 of the steady load.
fn normal_again(conductor: &Conductor, since: Micros) -> Option<Micros> {
    let usual = conductor.record.joined(|window| window.name != TAKEOVERS).tally.reads.quantile_ms(0.99)?;
    let is_normal = |&(at, p99): &(Micros, f64)| at >= since && p99 <= 2.0 * usual;
    conductor.read_p99s.windows(5).find(|reports| reports.iter().all(is_normal)).map(|reports| reports[0].0)
}

fn confine_standbys(conductor: &mut Conductor, count: usize) -> Result<()> {
    let (allowed, mut cores) = (sched_getaffinity(None)?, CpuSet::new());
    for core in (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(count) {
        cores.set(core);
    }
    for pid in conductor.pids_of("standby")? {
        for thread in procfs::process::Process::new(pid.try_into()?)?.tasks()?.flatten() {
            sched_setaffinity(Pid::from_raw(thread.tid), &cores)?;
        }
    }
    Ok(())
}
