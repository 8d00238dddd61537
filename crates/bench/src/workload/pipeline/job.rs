//! One job, step after step: stage a reference by link, read inputs, poll for another node's output,
//! publish by rename and fsync, and sweep. A step is 20 reads and 5 changes.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rankfs_proto::RankId;

use super::{Pipeline, Site, outputs::Outputs};
use crate::{
    layout::Place,
    probe::Probe,
    workload::{Popularity, Stage, archive::Shelf},
};

const REFERENCES_PER_RANK: usize = 4;
const INPUTS_PER_JOB: usize = 32;
const OUTPUTS_KEPT: u64 = 8;

pub struct Job {
    site: Arc<Site>,
    team: Arc<[Outputs; Pipeline::TEAM]>,
    number: usize,
    rank: RankId,
    work: Place,
    out: Place,
    upstream_out: Place,
    shelf: Option<Shelf>,
    /// Only for the job that roams.
    watched: Option<Watched>,
    steps: u64,
}

struct Watched {
    out: Place,
    oldest_seen: u64,
}

impl Job {
    pub(super) fn new(site: Arc<Site>, team: Arc<[Outputs; Pipeline::TEAM]>, number: usize) -> Job {
        let roams = number % Pipeline::TEAM == Pipeline::TEAM - 1;
        Job {
            number,
            rank: site.home(number).0,
            work: site.job_dir(number).join("work"),
            out: site.out_dir(number),
            upstream_out: site.out_dir(upstream_of(number)),
            watched: roams.then(|| Watched { out: site.out_dir(site.watched_by(number)), oldest_seen: 0 }),
            shelf: Shelf::on(site.home(number).0, site.layout),
            steps: 0,
            site,
            team,
        }
    }

    pub async fn run(&mut self, stage: Stage, probe: &mut Probe) -> Result<()> {
        match stage {
            Stage::PrepareShared if self.keeps_references() => self.make_references(probe).await,
            Stage::Prepare => self.prepare(probe).await,
            Stage::Hoard => self.hoard(probe).await,
            Stage::Load => {
                while !probe.stopping() {
                    self.step(probe).await?;
                }
                probe.make_safe(&self.out, self.rank).await
            }
            Stage::Audit => self.audit(probe).await,
            _ => Ok(()),
        }
    }

    fn keeps_references(&self) -> bool {
        self.site.home(self.number).1.start == self.number
    }

    fn reference(&self, rank: RankId, number: usize) -> Place {
        self.site.layout.subtree(rank).join(format_args!("ref/genome{number}.fa"))
    }

    fn input(&self, job: usize, number: usize) -> Place {
        self.site.job_dir(job).join(format_args!("in/sample{number}.fq"))
    }

    fn draft(&self, step: u64) -> Place {
        self.work.join(format_args!("part{step}.tmp"))
    }

    async fn make_references(&self, probe: &mut Probe) -> Result<()> {
        let dir = self.site.layout.subtree(self.rank).join("ref");
        probe.mkdir(&dir).await?;
        for number in 0..REFERENCES_PER_RANK {
            probe.create(&self.reference(self.rank, number)).await?;
        }
        probe.make_safe(&dir, self.rank).await
    }

    async fn prepare(&self, probe: &mut Probe) -> Result<()> {
        let dir = self.site.job_dir(self.number);
        let inputs = dir.join("in");
        for dir in [&dir, &self.work, &self.out, &inputs] {
            probe.mkdir(dir).await?;
        }
        for number in 0..INPUTS_PER_JOB {
            probe.create(&self.input(self.number, number)).await?;
        }
        probe.make_safe(&inputs, self.rank).await
    }

    /// Reads its neighbours' inputs until it holds enough capabilities. It makes a few passes, because
    /// the first reads in a directory are not cached. It reads only a few in each, or one lease would cover them all.
    async fn hoard(&self, probe: &mut Probe) -> Result<()> {
        const READ_PER_JOB: usize = 3;
        let (wanted, neighbours) = (self.site.pipeline.hoard, self.site.home(self.number).1);
        let files = wanted.min(neighbours.len() * READ_PER_JOB);
        for file in (0..files).cycle().take(3 * files) {
            if probe.session.counters().is_some_and(|counters| counters.capabilities >= wanted as u64) {
                break;
            }
            let job = neighbours.start + (self.number + file / READ_PER_JOB) % neighbours.len();
            let input = self.input(job, file % READ_PER_JOB);
            probe.expect_file(&input, &input).await?;
        }
        Ok(())
    }

    async fn step(&mut self, probe: &mut Probe) -> Result<()> {
        let staged = self.stage_reference(probe).await?;
        self.read_inputs(probe).await?;
        let draft = self.draft(self.steps);
        probe.create(&draft).await?;
        probe.expect_file(&draft, &draft).await?;
        self.poll_upstream(probe).await?;
        self.look_around(probe).await?;
        self.publish(&draft, probe).await?;
        self.sweep(&staged, probe).await
    }

    async fn stage_reference(&self, probe: &mut Probe) -> Result<Place> {
        let layout = self.site.layout;
        let rank = if self.watched.is_some() {
            layout.by_traffic(probe.zipf(layout.ranks.into()))
        } else {
            self.rank
        };
        let reference = self.reference(rank, probe.zipf(REFERENCES_PER_RANK));
        let staged = self.work.join(format_args!("genome{}.fa", self.steps)).needing(reference.needs);
        probe.link(&reference, &staged).await?;
        let links = probe.expect_file(&staged, &reference).await?.links;
        ensure!(links >= 2, "{staged} has {links} links");
        Ok(staged)
    }

    /// Some inputs are far more popular than others, and tools try names that are not there.
    /// If the rank has imported files, a quarter of the inputs are among those.
    async fn read_inputs(&self, probe: &mut Probe) -> Result<()> {
        let neighbours = self.site.home(self.number).1;
        for round in 0..4 {
            let job = neighbours.start + probe.zipf(neighbours.len());
            for _ in 0..2 {
                if let (0, Some(shelf)) = (round, &self.shelf) {
                    shelf.read(Popularity::Skewed, probe).await?;
                    continue;
                }
                let input = self.input(job, probe.zipf(INPUTS_PER_JOB));
                probe.expect_file(&input, &input).await?;
            }
            let absent = self.input(job, probe.rng.random_range(INPUTS_PER_JOB..1 << 30));
            probe.expect_absent(&absent).await?;
        }
        Ok(())
    }

    /// Caches the next output as absent and the oldest as present: both are about to change.
    async fn poll_upstream(&self, probe: &mut Probe) -> Result<()> {
        let upstream = &self.team[upstream_of(self.number) % Pipeline::TEAM];
        let (next, oldest) = (upstream.published.answered(), upstream.swept.answered());
        for number in [next.saturating_sub(1), next, oldest.saturating_sub(1), oldest] {
            let output = self.upstream_out.join(output_name(number));
            let possible = upstream.judge(number);
            let found = probe.look(&output).await?.is_some();
            ensure!(
                possible(found),
                "stale read: {output} was {}",
                if found { "found" } else { "not found" }
            );
        }
        Ok(())
    }

    async fn look_around(&mut self, probe: &mut Probe) -> Result<()> {
        let Some(watched) = &mut self.watched else {
            let names = [format!("genome{}.fa", self.steps), format!("part{}.tmp", self.steps)];
            return probe.expect_names(&self.work, names).await;
        };
        let mut numbers = Vec::new();
        for name in probe.list(&watched.out).await? {
            let number = name.strip_prefix("part").and_then(|rest| rest.strip_suffix(".bam")?.parse().ok());
            numbers.push(number.with_context(|| format!("{} lists {name}", watched.out))?);
        }
        let oldest = numbers.into_iter().min().unwrap_or(watched.oldest_seen);
        ensure!(oldest >= watched.oldest_seen, "{} lists output {oldest} again", watched.out);
        watched.oldest_seen = oldest;
        Ok(())
    }

    async fn publish(&mut self, draft: &Place, probe: &mut Probe) -> Result<()> {
        let output = self.out.join(output_name(self.steps));
        self.outputs().published.next(probe.rename(draft, &output)).await?;
        self.steps += 1;
        probe.make_safe(&self.out, self.rank).await
    }

    async fn sweep(&self, staged: &Place, probe: &mut Probe) -> Result<()> {
        probe.unlink(staged).await?;
        probe.expect_absent(staged).await?;
        if let Some(old) = self.steps.checked_sub(OUTPUTS_KEPT + 1) {
            self.outputs().swept.next(probe.unlink(&self.out.join(output_name(old)))).await?;
        }
        Ok(())
    }

    fn outputs(&self) -> &Outputs {
        &self.team[self.number % Pipeline::TEAM]
    }

    async fn audit(&self, probe: &mut Probe) -> Result<()> {
        let kept = self.steps.saturating_sub(OUTPUTS_KEPT)..self.steps;
        probe.expect_names(&self.work, []).await?;
        probe.expect_names(&self.out, kept.clone().map(output_name)).await?;
        for step in kept {
            probe.expect_file(&self.out.join(output_name(step)), &self.draft(step)).await?;
        }
        if self.keeps_references() {
            self.audit_references(probe).await?;
        }
        Ok(())
    }

    /// A link or an unlink that was lost or repeated shows in the count. A dead job may have left one.
    async fn audit_references(&self, probe: &mut Probe) -> Result<()> {
        let most = 1 + (self.site.pipeline.doomed_teams * Pipeline::TEAM) as u32;
        for number in 0..REFERENCES_PER_RANK {
            let reference = self.reference(self.rank, number);
            let links = probe.expect_file(&reference, &reference).await?.links;
            ensure!((1..=most).contains(&links), "{reference} is left with {links} links");
        }
        Ok(())
    }
}

fn upstream_of(job: usize) -> usize {
    job - job % Pipeline::TEAM + (job + Pipeline::TEAM - 1) % Pipeline::TEAM
}

fn output_name(step: u64) -> String {
    format!("part{step}.bam")
}
