//! Finding an inode that has left a rank which is now down.
//!
//! A handle names the rank where its inode was, and only that rank's stub says where it went. So while that rank cannot be reached,
//! the client asks the others for each inode that a call waits for. A change that has been sent stays where it is, since it may
//! have been made there before the inode left.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_proto::{
    Caller, Ino, Instant, RankId,
    control::RankMap,
    ops::{Answer, Query},
};

use super::{
    ClientMachine, Ticket,
    endings::Life,
    env::Env,
    session::{Asked, Purpose, Session},
};

/// Most takeovers are over by then.
const SEARCH_AFTER: Duration = Duration::from_secs(4);
/// Nearly every search is in vain, so a client opens sessions for them only slowly.
const BETWEEN_STRANGERS: Duration = Duration::from_secs(1);
const MAX_SOUGHT: usize = 1024;

#[derive(Default)]
pub(super) struct Searches {
    /// The ranks that have been asked for each inode that some call still waits for.
    asked: BTreeMap<Ino, BTreeSet<RankId>>,
    next_stranger_at: Instant,
}

impl Session {
    /// A holder that takes connections and is silent may be swamped, and more handshakes would help nobody.
    fn is_out_of_reach(&self, map: &RankMap, env: &mut Env) -> bool {
        let is_vacant = map.ranks.get(usize::from(self.host)).is_some_and(|slot| slot.holder.is_none());
        (is_vacant || self.link.is_unreachable(env)) && env.is_due(self.link.heard_at() + SEARCH_AFTER)
    }
}

impl ClientMachine {
    pub(super) fn tick_searches(&mut self) {
        let sought = self.stranded();
        self.searches.asked.retain(|ino, _| sought.contains_key(ino));
        let map = self.routes.map.clone();
        let is_within_reach =
            |rank: &RankId| self.sessions.get(rank).is_none_or(|it| !it.is_out_of_reach(&map, &mut self.env));
        let others: Vec<_> = map.living().filter(|_| !sought.is_empty()).filter(is_within_reach).collect();
        for (node, (ticket, mut caller)) in sought.into_iter().take(MAX_SOUGHT) {
            let mut query = Query::GetAttr { node, counts: false };
            self.tokens.attach_to_query(&mut caller, &mut query);
            for &rank in &others {
                let (is_stranger, asked) =
                    (!self.sessions.contains_key(&rank), self.searches.asked.entry(node).or_default());
                if asked.contains(&rank) || (is_stranger && !self.env.is_due(self.searches.next_stranger_at))
                {
                    continue;
                }
                asked.insert(rank);
                if is_stranger {
                    self.searches.next_stranger_at = self.env.now + self.env.jitter(BETWEEN_STRANGERS);
                }
                let (session, env) = self.session(rank);
                session.ask(
                    Asked {
                        ticket,
                        purpose: Purpose::Search(node),
                        caller: caller.clone(),
                        query: query.clone(),
                    },
                    env,
                );
            }
        }
    }

    /// The inodes of the reads and the unsent changes that have long waited for a rank that is out of reach, each with one such call.
    fn stranded(&mut self) -> BTreeMap<Ino, (Ticket, Caller)> {
        let mut calls = Vec::new();
        let is_serving = matches!(self.life, Life::Open) && !self.has_stopped();
        for (&rank, session) in self.sessions.iter_mut().filter(|_| is_serving) {
            if session.is_out_of_reach(&self.routes.map, &mut self.env) {
                let reads = self.reads.iter().filter(|(_, open)| open.rank == rank);
                calls.extend(reads.map(|(&ticket, open)| (open.subject(), (ticket, open.caller.clone()))));
                let changes = session.window.unsent().filter(|order| order.through.is_none());
                calls.extend(
                    changes.map(|order| (order.change.home().ino, (order.ticket, order.caller.clone()))),
                );
            }
        }
        calls.sort_by_key(|&(_, (ticket, _))| ticket);
        calls.into_iter().filter(|&(ino, _)| ino != Ino::ROOT).collect()
    }

    pub(super) fn on_search_answer(&mut self, rank: RankId, ino: Ino, answer: &Answer) {
        if !matches!(answer, Answer::Node(_)) {
            return;
        }
        self.routes.note_move(ino, rank);
        let reads = self.reads.iter().filter(|(_, open)| open.rank != rank && open.subject() == ino);
        for ticket in reads.map(|(&ticket, _)| ticket).collect::<BTreeSet<_>>() {
            let open = self.reads.remove(&ticket).expect("it was just there");
            self.ask(ticket, open);
        }
        let mut found = Vec::new();
        for session in self.sessions.values_mut().filter(|session| !session.link.is_welcomed()) {
            for order in session.window.take_unsent() {
                if order.through.is_none() && order.change.home().ino == ino {
                    found.push(order)
                } else {
                    session.window.push(order)
                }
            }
        }
        found.into_iter().for_each(|order| self.place(order));
    }
}
