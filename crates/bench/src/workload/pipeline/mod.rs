//! Genomics jobs: who runs where. What each does is in [`job`].
//!
//! A team is a ring of four jobs in one rank, each waiting for the output of the one before. Three need
//! no other rank, so they show whether a rank keeps serving while another is down. The fourth roams: it
//! links references from every rank, and watches the output of another team.

mod job;
mod outputs;

use std::{ops::Range, sync::Arc};

use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

pub use self::job::Job;
use crate::layout::{Layout, Needs, Place};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Placement {
    /// By Zipf's law, which gives the busiest of 16 ranks 30%.
    Skewed,
    /// One team in each rank, and all the rest in the busiest.
    Crowded,
    Even,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pipeline {
    pub teams: usize,
    pub placement: Placement,
    /// How many of the teams will die. They are in the busiest rank.
    pub doomed_teams: usize,
    /// How many capabilities each client gathers before the load.
    pub hoard: usize,
}

impl Pipeline {
    pub const TEAM: usize = 4;

    /// With more clients if that is what it takes to have a team in every rank.
    pub fn new(clients: usize, layout: Layout, placement: Placement) -> Pipeline {
        let teams = clients.div_ceil(Self::TEAM).max(layout.ranks.into());
        Pipeline { teams, placement, doomed_teams: 0, hoard: 0 }
    }

    /// Dooms whole teams, adding some if there would be a rank without survivors.
    pub fn losing(self, share: f64, layout: Layout) -> Pipeline {
        let doomed_teams = (self.teams as f64 * share).ceil() as usize;
        Pipeline { doomed_teams, teams: self.teams.max(doomed_teams + usize::from(layout.ranks)), ..self }
    }

    /// Bounded, because thousands of clients share one machine's memory.
    pub(super) fn cache(&self) -> usize {
        (self.hoard * 3 / 2).max(2048)
    }

    pub(super) fn team(self, layout: Layout, team: usize) -> impl Iterator<Item = Job> {
        let site = Arc::new(Site::new(self, layout));
        let outputs = Arc::default();
        (0..Self::TEAM)
            .map(move |member| Job::new(site.clone(), Arc::clone(&outputs), team * Self::TEAM + member))
    }
}

/// The map of all jobs, which every client works out for itself.
struct Site {
    pipeline: Pipeline,
    layout: Layout,
    /// The surviving teams of each rank, busiest rank first.
    teams_by_traffic: Vec<Range<usize>>,
}

impl Site {
    fn new(pipeline: Pipeline, layout: Layout) -> Site {
        let ranks = usize::from(layout.ranks);
        let weight = |place: usize| match pipeline.placement {
            Placement::Skewed => 1.0 / (place + 1) as f64,
            Placement::Crowded => f64::from(place == 0),
            Placement::Even => 1.0,
        };
        let total: f64 = (0..ranks).map(weight).sum();
        let spare = pipeline.teams - pipeline.doomed_teams - ranks;
        let first =
            |place| place + (spare as f64 * (0..place).map(weight).sum::<f64>() / total).round() as usize;
        Site {
            pipeline,
            layout,
            teams_by_traffic: (0..ranks).map(|place| first(place)..first(place + 1)).collect(),
        }
    }

    /// The rank of a job, and the surviving jobs there.
    fn home(&self, job: usize) -> (RankId, Range<usize>) {
        let team = job / Pipeline::TEAM;
        let place = self.teams_by_traffic.iter().position(|teams| teams.contains(&team)).unwrap_or(0);
        let teams = &self.teams_by_traffic[place];
        (self.layout.by_traffic(place), teams.start * Pipeline::TEAM..teams.end * Pipeline::TEAM)
    }

    fn is_doomed(&self, job: usize) -> bool {
        job / Pipeline::TEAM >= self.pipeline.teams - self.pipeline.doomed_teams
    }

    /// The job whose output a roaming job watches: the first of a team far away. Each team has one watcher.
    fn watched_by(&self, job: usize) -> usize {
        (job / Pipeline::TEAM + self.pipeline.teams / 2) % self.pipeline.teams * Pipeline::TEAM
    }

    fn job_dir(&self, job: usize) -> Place {
        self.layout.subtree(self.home(job).0).join(format_args!("job{job}"))
    }

    /// A dead client leaves intents where it published and read grants where it watched.
    fn out_dir(&self, job: usize) -> Place {
        let mut doomed =
            (0..self.pipeline.teams * Pipeline::TEAM).rev().take_while(|&job| self.is_doomed(job));
        let inside = self.is_doomed(job) || doomed.any(|dead| self.watched_by(dead) == job);
        self.job_dir(job).join("out").needing(if inside { Needs::DEAD_CLIENT } else { Needs::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_of_sixteen_ranks_has_about_thirty_percent_and_none_is_empty() {
        let layout = Layout::new(1, 16);
        for (clients, busiest) in [(12_000, 3480..3720), (1, 4..5)] {
            let pipeline = Pipeline::new(clients, layout, Placement::Skewed);
            let site = Site::new(pipeline, layout);
            let jobs_in =
                |rank| (0..pipeline.teams * Pipeline::TEAM).filter(|&job| site.home(job).0 == rank).count();
            assert!(busiest.contains(&jobs_in(layout.busiest())));
            assert!((0..16).all(|rank| jobs_in(rank) > 0));
        }
    }
}
