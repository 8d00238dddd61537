//! The summary for a person.

use std::fmt::{self, Display, Formatter};

use indicatif::HumanCount;

use super::{Summary, Takeover, summary::Figures};

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let record = self.record;
        let pace =
            record.offered_rate.map_or("closed loop".to_owned(), |rate| format!("{}/s offered", count(rate)));
        writeln!(f, "{} on {}", self.scenario, self.target)?;
        writeln!(f, "{} clients, {} ranks, {pace}, seed {}", self.clients, record.ranks, self.seed)?;
        writeln!(f, "{} cores, with a load of {:.1} beforehand\n", record.cores, record.load_before)?;
        self.write_stages(f)?;
        self.write_waits(f)?;
        self.write_phases(f)?;
        write_costs(f, &self.figures)?;
        self.write_takeovers(f)?;
        for (name, &value) in self.facts {
            let value = if value.fract() == 0.0 { count(value) } else { format!("{value:.2}") };
            writeln!(f, "{}: {value}", name.replace('_', " "))?;
        }
        let Summary {
            wrong_answers: wrong,
            live_clients_evicted: evicted,
            healthy_servers_deposed: deposed,
            ..
        } = self;
        writeln!(
            f,
            "\n{wrong} wrong answers, {evicted} live clients evicted, {deposed} healthy servers deposed"
        )?;
        record.problems.examples.iter().try_for_each(|example| writeln!(f, "  {example}"))
    }
}

impl Summary<'_> {
    fn write_stages(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let width = self.stages.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
        let mut row = |name: &str, cells: [String; 7]| {
            let [seconds, operations, requests, hits, reads, changes, safe] = cells;
            write!(f, "{name:width$} {seconds:>7} {operations:>12} {requests:>10} {hits:>12}")?;
            writeln!(f, " {reads:>15} {changes:>15} {safe:>15}")
        };
        row("", ["", "", "", "", "read ms", "change ms", "safe ms"].map(String::from))?;
        let pair = "p50 / p99";
        row(
            "",
            ["seconds", "operations/s", "requests/s", "cache hits/s", pair, pair, pair].map(String::from),
        )?;
        for (name, stage) in &self.stages {
            let cells = [
                format!("{:.1}", stage.seconds),
                count(stage.operations_per_s),
                count(stage.requests_per_s),
                count(stage.cache_hits_per_s),
                latencies(stage.read_p50_ms, stage.read_p99_ms),
                latencies(stage.change_p50_ms, stage.change_p99_ms),
                latencies(stage.safe_p50_ms, stage.safe_p99_ms),
            ];
            row(name, cells)?;
        }
        Ok(())
    }

    /// At a fixed rate, the stages' latencies include arrears. These do not.
    fn write_waits(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (name, stage) in self.stages.iter().filter(|_| self.record.offered_rate.is_some()) {
            writeln!(
                f,
                "\n{name}: calls waited {} ms, and {:.2} s at most. They began {} ms late, and {} clients ended up to {:.1} s behind",
                latencies(stage.wait_p50_ms, stage.wait_p99_ms),
                stage.longest_wait_s.unwrap_or_default(),
                latencies(stage.arrears_p50_ms, stage.arrears_p99_ms),
                stage.clients_behind,
                stage.longest_arrears_s,
            )?;
            for (kind, waits) in &stage.calls {
                let (kind, usual) =
                    (format!("{kind:?}").to_lowercase(), latencies(waits.p50_ms, waits.p99_ms));
                writeln!(f, "  {kind:7} {usual:>15} ms {:>5.1}% of the clients' time", 100.0 * waits.share)?;
            }
        }
        Ok(())
    }

    /// Only for a run in several parts.
    fn write_phases(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if self.record.phases.iter().any(|phase| phase.seconds.len() > 1) {
            writeln!(f, "\n{:16} {:>7} {:>7} {:>7}", "finished after s", "half", "90%", "last")?;
            for phase in &self.record.phases {
                let [half, most, last] = phase.finishes();
                writeln!(f, "{:16} {half:>7.1} {most:>7.1} {last:>7.1}", phase.name)?;
            }
        }
        Ok(())
    }

    fn write_takeovers(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Some(worst) = &self.worst else { return Ok(()) };
        writeln!(f)?;
        self.takeovers.iter().try_for_each(|takeover| writeln!(f, "{takeover}"))?;
        write!(f, "worst: ")?;
        write_stalls(f, worst.stall_s, worst.other_ranks_stall_s, worst.inside_dead_grants_s)?;
        writeln!(f)?;
        if worst.inside_dead_grants_s.is_some() {
            let (dead, percent) = (self.record.dead_clients, 100.0 * self.figures.share_inside_dead_grants);
            writeln!(f, "{dead} clients died; their grants had covered {percent:.1}% of operations")?;
        }
        Ok(())
    }
}

fn write_costs(f: &mut Formatter<'_>, figures: &Figures) -> fmt::Result {
    writeln!(f, "\n{:10} {:>7} {:>6} {:>9}", "", "CPU s", "cores", "peak MiB")?;
    for (kind, cost) in &figures.processes {
        let cores = cost.cpu_s / figures.seconds;
        writeln!(f, "{kind:10} {:>7.1} {cores:>6.1} {:>9}", cost.cpu_s, count(cost.peak_memory_mib))?;
    }
    if let Some((holders, all)) = figures.requests_per_holder_core_s.zip(figures.requests_per_cluster_core_s)
    {
        writeln!(
            f,
            "{} requests per core-second of holders, {} of the whole cluster",
            count(holders),
            count(all)
        )?;
    }
    Ok(())
}

fn write_stalls(f: &mut Formatter<'_>, stall: f64, others: Option<f64>, inside: Option<f64>) -> fmt::Result {
    write!(f, "stall {stall:.3} s")?;
    others.iter().try_for_each(|stall| write!(f, ", other ranks {stall:.3} s"))?;
    inside.iter().try_for_each(|stall| write!(f, ", inside dead clients' grants {stall:.1} s"))
}

impl Display for Takeover {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}: ", Takeover::name_ranks(&self.ranks))?;
        write_stalls(f, self.stall_s, self.other_ranks_stall_s, self.inside_dead_grants_s)?;
        if let Some((directories, others)) = self.directory_stall_s.zip(self.file_stall_s) {
            write!(f, ", changes of directories {directories:.3} s, other calls {others:.3} s")?;
        }
        self.no_store_stall_s
            .iter()
            .try_for_each(|stall| write!(f, ", reads that need no store {stall:.3} s"))?;
        write!(f, "; the generator paused for {:.3} s", self.generator_pause_s)?;
        if self.ranks.is_empty() {
            return Ok(());
        }
        let phases: Vec<_> =
            self.phases.iter().map(|(phase, seconds)| format!("{phase} {seconds:.3}")).collect();
        write!(f, "; active at {:.2} s ({})", self.active_after_s, phases.join(", "))?;
        self.p99_normal_after_s.iter().try_for_each(|after| write!(f, "; p99 normal at {after:.1} s"))?;
        self.successor_added_memory_mib.iter().try_for_each(|&added| write!(f, "; {} MiB more", count(added)))
    }
}

fn count(value: f64) -> String {
    HumanCount(value.round() as u64).to_string()
}

fn latencies(p50: Option<f64>, p99: Option<f64>) -> String {
    let short = |ms: f64| format!("{ms:.*}", if ms < 10.0 { 2 } else { 0 });
    p50.zip(p99).map_or("-".to_owned(), |(p50, p99)| format!("{} / {}", short(p50), short(p99)))
}
