//! Summing usage over the ranks, without waiting long for one that is down.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Caller, Instant, RankId,
    ops::{Answer, Query},
};

use super::{
    ClientMachine, Ticket, Usage, Value,
    env::Env,
    session::{Asked, Purpose},
};

const PATIENCE: Duration = Duration::from_secs(1);

struct Tally {
    deadline: Instant,
    waiting_for: Vec<RankId>,
    sum: Usage,
}

#[derive(Default)]
pub(super) struct Tallies {
    open: BTreeMap<Ticket, Tally>,
    /// What each rank said last.
    inodes: BTreeMap<RankId, u64>,
}

impl Tallies {
    pub fn contains(&self, ticket: Ticket) -> bool {
        self.open.contains_key(&ticket)
    }

    pub fn on_answer(&mut self, rank: RankId, ticket: Ticket, answer: &Answer, env: &mut Env) {
        let &Answer::Usage { inodes, exporting } = answer else { return };
        self.inodes.insert(rank, inodes);
        if let Some(tally) = self.open.get_mut(&ticket) {
            tally.waiting_for.retain(|waited| *waited != rank);
            tally.sum.inodes = tally.sum.inodes.saturating_add(inodes);
            tally.sum.exporting |= exporting;
            self.tick(env);
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.open.retain(|&ticket, Tally { deadline, waiting_for, sum }| {
            if !waiting_for.is_empty() && !env.is_due(*deadline) {
                return true;
            }
            let remembered = waiting_for.iter().filter_map(|rank| self.inodes.get(rank));
            let inodes = remembered.fold(sum.inodes, |sum, inodes| sum.saturating_add(*inodes));
            env.finish(ticket, Ok(Value::Usage(Usage { inodes, silent_ranks: waiting_for.len(), ..*sum })));
            false
        });
    }

    pub fn take_tickets(&mut self) -> impl Iterator<Item = Ticket> + use<> {
        std::mem::take(&mut self.open).into_keys()
    }
}

impl ClientMachine {
    pub(super) fn start_tally(&mut self, ticket: Ticket, caller: Caller) {
        let map = &self.routes.map;
        // Rank 0 exists even before the first map.
        let ranks: Vec<_> =
            (0..map.ranks.len().max(1) as RankId).filter(|&rank| map.resolve(rank) == rank).collect();
        for &rank in &ranks {
            let (session, env) = self.session(rank);
            session.ask(
                Asked { ticket, purpose: Purpose::Tally, caller: caller.clone(), query: Query::Usage },
                env,
            );
        }
        let deadline = self.env.now + PATIENCE;
        self.env.wake_by(deadline);
        self.tallies.open.insert(ticket, Tally { deadline, waiting_for: ranks, sum: Usage::default() });
    }
}
