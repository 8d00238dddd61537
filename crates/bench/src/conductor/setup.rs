//! What comes before and after every scenario, however it ends.

use std::{
    path::Path,
    sync::{Arc, atomic::AtomicBool},
    thread,
};

use anyhow::{Context, Result, ensure};
use procfs::Current;
use rankfs_proto::RankId;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::{Conductor, fixture::Fixture, pool::WorkerPool, progress::Progress};
use crate::{
    clock,
    layout::{Layout, Place},
    options::{Options, Part, Target},
    report::Record,
    testbed::{self, Shape, Testbed},
};

/// Runs `scenario` on `cluster`, or on a new one of this shape.
pub fn conduct(
    name: &str,
    options: &Options,
    shape: Shape,
    cluster: Option<&Path>,
    scenario: impl FnOnce(&mut Conductor) -> Result<()>,
) -> Result<Record> {
    let part = options.part.unwrap_or(Part::WHOLE);
    let borrowed = cluster.is_some() || matches!(options.target, Target::Posix(_));
    ensure!(borrowed || part.of == 1, "the parts of a run share a cluster: name it with --cluster");
    let interrupted = catch_interrupts()?;
    let load_before = procfs::LoadAverage::current()?.one;
    let mut progress = Progress::new();
    let scratch = make_scratch(options, &progress)?;

    progress.announce(format!("setting up {}", options.target));
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let _context = runtime.enter();
    let mut testbed = testbed::start(options, shape, cluster, scratch.path())?;
    let layout = layout_for(options, shape);
    let record = Record { load_before, ..blank_record(name, &*testbed, layout)? };
    let mut conductor = Conductor {
        fixture: Fixture::connect(runtime.handle().clone(), &testbed.access())?,
        testbed: &mut *testbed,
        options,
        layout,
        record,
        part,
        progress,
        interrupted,
        pools: Vec::new(),
        meter: Default::default(),
        window: Default::default(),
        window_began: clock::now(),
        last_report: 0,
        meetings: 0,
        has_doomed_mount: false,
        killed_beforehand: Vec::new(),
        read_p99s: Vec::new(),
    };
    conductor.perform_and_clean_up(scenario, borrowed)?;
    Ok(conductor.record)
}

fn layout_for(options: &Options, shape: Shape) -> Layout {
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    Layout {
        files: options.files.unwrap_or(0),
        files_everywhere: options.everywhere,
        ..Layout::new(seed, shape.ranks)
    }
}

fn blank_record(scenario: &str, testbed: &dyn Testbed, layout: Layout) -> Result<Record> {
    Ok(Record {
        scenario: scenario.to_owned(),
        target: testbed.describe(),
        seed: layout.seed,
        ranks: layout.ranks,
        cores: thread::available_parallelism()?.get(),
        counts_hits: testbed.access().is_library(),
        ..Record::default()
    })
}

/// The first signal asks for an orderly end. The second ends the process at once.
fn catch_interrupts() -> Result<Arc<AtomicBool>> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, interrupted.clone())?;
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    Ok(interrupted)
}

fn make_scratch(options: &Options, progress: &Progress) -> Result<tempfile::TempDir> {
    let parent = std::path::absolute(options.scratch.clone().unwrap_or_else(std::env::temp_dir))?;
    let scratch =
        tempfile::Builder::new().prefix("rankfs-bench.").disable_cleanup(options.keep).tempdir_in(&parent);
    let scratch = scratch.with_context(|| format!("cannot make a folder in {}", parent.display()))?;
    if options.keep {
        progress.print(&format!("keeping {}", scratch.path().display()));
    }
    Ok(scratch)
}

impl Conductor<'_> {
    /// A `borrowed` file system outlives the run, and so is left as it was found.
    fn perform_and_clean_up(
        &mut self,
        scenario: impl FnOnce(&mut Conductor) -> Result<()>,
        borrowed: bool,
    ) -> Result<()> {
        if self.leads() {
            let root = self.layout.root();
            ensure!(!self.fixture.exists(&root)?, "{root} exists already: remove it, or use another seed");
        }
        let outcome = self.perform(scenario);
        self.announce("cleaning up");
        let cleaned = if borrowed { self.leave_as_found() } else { Ok(()) };
        outcome.and(cleaned)
    }

    fn perform(&mut self, scenario: impl FnOnce(&mut Conductor) -> Result<()>) -> Result<()> {
        if self.leads() {
            self.lay_out()?;
        }
        let meetings = self.meeting_place();
        self.wait_until("part 0 has made the tree", |this| this.fixture.exists(&meetings))?;
        self.import_archives()?;
        let (holders, evictions) = (self.holders_so_far()?, self.testbed.evictions()?);

        scenario(self)?;

        if self.leads() {
            let faults =
                self.record.takeovers.iter().map(|takeover| takeover.ranks.len() as u64).sum::<u64>()
                    + self.killed_beforehand.len() as u64;
            self.record.healthy_servers_deposed = self.holders_so_far()?.saturating_sub(holders + faults);
            if !self.record.counts_hits {
                let expected = evictions + self.record.dead_clients as u64;
                self.record.problems.evictions = self.testbed.evictions()?.saturating_sub(expected);
            }
        }
        // Part 0 will remove the tree, so it is the only one that waits.
        if self.leads() { self.meet() } else { self.arrive() }
    }

    fn lay_out(&mut self) -> Result<()> {
        self.fixture.mkdir(&self.layout.root())?;
        for rank in 0..self.layout.ranks {
            self.fixture.mkdir(&self.layout.subtree(rank))?;
            self.fixture.mkdir(&self.anchor(rank))?;
        }
        self.testbed.pin(self.layout)?;
        self.fixture.mkdir(&self.meeting_place())
    }

    /// CephFS does not move an empty directory.
    pub(super) fn anchor(&self, rank: RankId) -> Place {
        self.layout.subtree(rank).join("anchor")
    }

    /// The parts share the work.
    fn import_archives(&mut self) -> Result<()> {
        for rank in (0..self.layout.ranks).skip(self.part.index).step_by(self.part.of) {
            if let Some((top, archive)) = self.layout.archive(rank)
                && !self.fixture.exists(&top)?
            {
                self.announce(format!("importing {top}"));
                let (began, bytes) = (clock::now(), self.testbed.import(&top, archive, rank)?);
                self.record.add_finish("import", clock::seconds_since(began));
                self.note("import_s", clock::seconds_since(began));
                self.note("bytes_per_stored_file", bytes as f64 / archive.files as f64);
            }
        }
        self.meet()
    }

    pub fn mkdir(&self, dir: &Place) -> Result<()> {
        self.fixture.mkdir(dir)
    }

    fn holders_so_far(&mut self) -> Result<u64> {
        Ok(self.testbed.ranks()?.iter().map(|rank| rank.epoch).sum())
    }

    fn leave_as_found(&mut self) -> Result<()> {
        self.pools.iter_mut().for_each(WorkerPool::dismiss);
        if !self.record.takeovers.is_empty() {
            self.testbed.restart_missing()?;
        }
        if self.leads() && !self.options.keep {
            self.fixture.remove_tree(&self.layout.root())?;
        }
        self.fixture.close();
        Ok(())
    }
}
