//! Which ready task runs next. Sessions, peers and migrations get equal shares of a turn's work, if they
//! want them. A peer holds locks while it waits, and a migration is the way out of an overload, so
//! neither should have to queue behind thousands of sessions.

use std::collections::VecDeque;

use super::{Task, fair_queue::FairQueue};
use crate::rows::SessionNo;

pub enum Lane {
    /// Here each session takes its turn. The chores that can wait count as one more.
    Sessions(Option<SessionNo>),
    Peers,
    /// At the head of the peers' lane.
    First,
    Migration,
}

/// Places in `Lanes::spent`. The first wins a tie.
const PEERS: usize = 0;
const SESSIONS: usize = 1;
const MIGRATION: usize = 2;

#[derive(Default)]
pub struct Lanes {
    peers: VecDeque<Task>,
    sessions: FairQueue<Option<SessionNo>, Task>,
    migration: VecDeque<Task>,
    /// The work that each of those three has done in this turn.
    spent: [usize; 3],
    /// Which ran last, and how much the turn had done before.
    last: (usize, usize),
}

impl Lanes {
    pub fn push(&mut self, lane: Lane, task: Task) {
        match lane {
            Lane::Sessions(session) => self.sessions.push(session, task),
            Lane::Peers => self.peers.push_back(task),
            Lane::First => self.peers.push_front(task),
            Lane::Migration => self.migration.push_back(task),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.sessions.is_empty() && self.peers.is_empty() && self.migration.is_empty()
    }

    pub fn begin_turn(&mut self) {
        (self.spent, self.last) = Default::default();
    }

    pub fn pop(&mut self, spent: usize) -> Option<Task> {
        self.spent[self.last.0] += spent - self.last.1;
        let lanes = [
            (PEERS, self.peers.is_empty()),
            (SESSIONS, self.sessions.is_empty()),
            (MIGRATION, self.migration.is_empty()),
        ];
        let waiting = lanes.into_iter().filter_map(|(lane, is_empty)| (!is_empty).then_some(lane));
        let lane = waiting.min_by_key(|&lane| self.spent[lane]);
        self.last = (lane.unwrap_or_default(), spent);
        match lane? {
            PEERS => self.peers.pop_front(),
            SESSIONS => self.sessions.pop(),
            _ => self.migration.pop_front(),
        }
    }

    pub fn retain(&mut self, session: SessionNo, wanted: impl Fn(&Task) -> bool) {
        self.peers.retain(&wanted);
        self.sessions.retain(Some(session), wanted);
    }
}
