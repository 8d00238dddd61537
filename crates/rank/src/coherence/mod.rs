//! Why nobody reads old state after a reply, or sees a change that a crash could undo.
//!
//! - A *capability* lets a client cache one resource. It is revoked before a conflicting change is applied.
//! - A lease on a file's [`pages`] lets a node's kernel keep its contents. It is recalled before another node changes those.
//! - A *read grant* is a journaled note that a session may hold capabilities in a directory, and an *intent* that it
//!   may have early replies there. A successor may know nothing finer until the session is back.

mod absent;
mod absent_readers;
mod arrivals;
mod atimes;
mod cache_lease;
mod caches;
mod capabilities;
mod former_counts;
mod hellos;
mod holders;
mod intents;
mod lessor;
mod logs;
mod looks;
mod pages;
mod readers;
mod reclaimed;
mod revokes;
mod table;
pub mod tokens;
mod unclaimed;
mod undurable;
mod vacating;

use std::{collections::BTreeSet, sync::Arc};

use rankfs_database::Seq;
use rankfs_namespace::{FormerCounts, Mode, Plan, rows::SessionNo};
use rankfs_proto::{Ino, Instant, Resource, hash::HashMap};

pub use self::{
    absent::Absent,
    atimes::AtimeNews,
    intents::Late,
    lessor::{Lessor, Offer},
    pages::Cause,
    unclaimed::Unclaimed,
};
use self::{
    absent_readers::AbsentReaders,
    arrivals::Arrivals,
    caches::SessionCache,
    capabilities::Capabilities,
    hellos::Hellos,
    intents::Intents,
    logs::LogClaims,
    looks::Looks,
    pages::PageLeases,
    readers::{Board, Readers},
    undurable::{Grant, Undurable},
    vacating::Vacating,
};
use crate::context::Context;

pub struct Coherence {
    sessions: HashMap<SessionNo, SessionCache>,
    capabilities: Capabilities,
    readers: Readers,
    pages: PageLeases,
    pub logs: LogClaims,
    revokes_queued: BTreeSet<SessionNo>,
    revokes_unanswered: BTreeSet<SessionNo>,
    absent_readers: AbsentReaders,
    /// For each session.
    most_read_grants: usize,
    /// The record that last said whether long cache leases are granted.
    lease_recorded: Seq,
    /// By now every long one has surely ended.
    long_leases_end: Instant,
    vacating: Vacating,
    undurable: Undurable,
    former_counts: HashMap<Ino, Vec<FormerCounts>>,
    intents: Intents,
    absent: Absent,
    pub hellos: Hellos,
    pub arrivals: Arrivals,
    pub unclaimed: Unclaimed,
    pub looks: Looks,
}

impl Coherence {
    pub fn new(cx: &Context) -> Coherence {
        let capabilities = Capabilities::new(cx.key.hash_seed());
        let board = Arc::new(Board::new(capabilities.holders().clone()));
        Coherence {
            sessions: HashMap::default(),
            capabilities,
            readers: Readers::new(board.clone()),
            pages: PageLeases::default(),
            logs: LogClaims::default(),
            revokes_queued: BTreeSet::new(),
            revokes_unanswered: BTreeSet::new(),
            absent_readers: AbsentReaders::new(cx.db.ledger().sessions.keys().copied()),
            most_read_grants: lessor::MAX_READ_GRANTS,
            lease_recorded: 0,
            long_leases_end: Instant(0),
            vacating: Vacating::default(),
            undurable: Undurable::default(),
            former_counts: HashMap::default(),
            intents: Intents::default(),
            absent: Absent::new(cx.db.ledger()),
            hellos: Hellos::new(cx),
            arrivals: Arrivals::default(),
            unclaimed: Unclaimed::new(board),
            looks: Looks::default(),
        }
    }

    /// Record `seq` has made these claims. `early_for` has been told so, and may see it before it is durable.
    pub fn wrote(
        &mut self,
        now: Instant,
        claims: impl Iterator<Item = (Resource, Mode)>,
        seq: Seq,
        early_for: Option<SessionNo>,
    ) {
        for (resource, mode) in claims.filter(|&(_, mode)| mode != Mode::Shared) {
            self.undurable.hide(resource, seq, early_for);
            self.capabilities.changed(resource, mode, early_for, now);
        }
    }

    /// Record `seq` was answered early, by this holder or by a predecessor. Until it is durable it may be replayed, so no
    /// other session's early change may write what it read.
    pub fn read_early(&mut self, plan: &Plan, seq: Seq, session: SessionNo) {
        let claimed =
            plan.claims.iter().filter(|claim| claim.mode == Mode::Shared).map(|claim| claim.resource);
        for resource in claimed.chain(plan.glanced_at.iter().copied()) {
            self.undurable.read_early(resource, seq, session);
        }
    }

    /// A prepared transaction has let go of the resource with record `seq`.
    pub fn unlocked(&mut self, resource: Resource, seq: Seq) {
        self.undurable.granted(Grant::Unlocked(resource), seq);
    }

    /// The record that must be durable before `reader` learns anything of the resource.
    pub fn hidden_until(&self, resource: Resource, reader: Option<SessionNo>) -> Seq {
        self.undurable.hidden_until(resource, reader)
    }

    pub fn became_durable(&mut self, durable: Seq) {
        self.undurable.advance(durable);
        self.forget_former_counts(durable);
    }

    /// Whether nobody has anything of the directory cached. If somebody may have, [`Coherence::vacate`] sees to it.
    pub fn is_vacant(&mut self, dir: Ino, now: Instant) -> bool {
        self.vacating.require(dir, now)
    }

    pub fn has_left(&mut self, dir: Ino) {
        self.vacating.has_left(dir);
    }

    pub fn sweep(&mut self, now: Instant) {
        self.capabilities.sweep(now);
        self.vacating.sweep(now);
        self.arrivals.sweep(now);
    }
}
