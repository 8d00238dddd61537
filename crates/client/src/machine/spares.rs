//! For each session, a spare connection to the standby that would take its rank over.
//!
//! A handshake costs each end about half a millisecond, and in a takeover thousands of clients would all need one at once.
//! So they make it beforehand. A spare carries nothing until the map gives its server the rank, and is then like any new
//! connection. If the hint was wrong, or the spare has broken, the session dials as it would have.

use std::{collections::BTreeMap, mem, time::Duration};

use rankfs_proto::{Instant, RankId, control::Control, machine::Conn, mark};

use super::{ClientMachine, env::Peer};

/// A spare is dialed after half of this, or up to all of it. So a short command never has one, and those for a new standby
/// come well after the takeover that made it one.
const DIAL_WITHIN: Duration = Duration::from_secs(8);
const REVIEW_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Spares {
    by_rank: BTreeMap<RankId, Spare>,
    next_review: Instant,
}

struct Spare {
    address: String,
    dial_at: Instant,
    conn: Option<Conn>,
}

impl Spares {
    pub fn take(&mut self, rank: RankId, address: &str) -> Option<Conn> {
        self.by_rank.get(&rank).filter(|spare| spare.address == address)?;
        self.by_rank
            .remove(&rank)?
            .conn
            .inspect(|_| mark!("client: joined a new holder on a spare connection"))
    }

    pub fn on_closed(&mut self, conn: Conn) {
        self.by_rank.retain(|_, spare| spare.conn != Some(conn));
    }
}

impl ClientMachine {
    pub(super) fn review_spares(&mut self) {
        let env = &mut self.env;
        if env.now < env.spares.next_review {
            return;
        }
        let mut former = mem::take(&mut env.spares.by_rank);
        env.spares.next_review = env.now + REVIEW_EVERY;
        for (&rank, session) in &self.sessions {
            // A client that has lost its monitor has no hint, and may be about to need its spare.
            let hint = self.monitors.successor(rank).filter(|_| session.link.is_welcomed());
            let is_right =
                |spare: &Spare| hint.map_or(spare.conn.is_some(), |address| *address == spare.address);
            let kept = former.get(&rank).is_some_and(is_right).then(|| former.remove(&rank)).flatten();
            let new = || {
                Some(Spare { address: hint?.clone(), dial_at: env.now + env.jitter(DIAL_WITHIN), conn: None })
            };
            let Some(mut spare) = kept.or_else(new) else { continue };
            if spare.conn.is_none() && env.now >= spare.dial_at {
                let conn = *spare.conn.insert(env.dial(Peer::Rank(rank), spare.address.clone()));
                env.send(conn, Control::Spare);
            }
            env.spares.by_rank.insert(rank, spare);
        }
        former.into_values().filter_map(|spare| spare.conn).for_each(|conn| env.close(conn));
    }

    pub(super) fn close_spares(&mut self) {
        let spares = mem::take(&mut self.env.spares.by_rank);
        spares.into_values().filter_map(|spare| spare.conn).for_each(|conn| self.env.close(conn));
    }
}
