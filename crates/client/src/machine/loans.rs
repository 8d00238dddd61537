//! What the owner has lent on from the cache to somebody who uses it with no call of ours, as a mount does to its kernel.
//!
//! No rank knows of a loan. The owner keeps them true in two ways.
//!
//! - It [reviews](ClientMachine::review_loans) them within each of its borrower's calls, before any is used. A loan that survives
//!   a review is as good as a cache hit at that instant.
//! - For a call that it does not hear of, a directory's attributes are the *gate* to themselves and to the names in it. The owner
//!   opens a gate only [until](Review::until) a lease ends, and [shuts](ClientMachine::next_gate_to_shut) it before any rank hears
//!   that the cache has let go.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_proto::{Attr, Handle, Ino, Instant, Name, RankId, Resource, probe::Breach, time::CACHE_LEASE};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{ClientMachine, SessionId, Step, cache::Table};

/// Nothing shows whether a loan is still in use. So a rank's lease is kept alive for only this long after the last new one.
const RENEWED_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub enum Loan {
    Attributes(Attr),
    /// A directory's name, with its core.
    Name {
        dir: Handle,
        name: Name,
        step: Step,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LoanKey {
    Attributes(Ino),
    NameOf(Ino),
}

pub struct Review {
    /// These have ended, and must not be used again. They may still be true.
    pub ended: Vec<LoanKey>,
    /// When the first lease ends on which the others rest.
    pub until: Instant,
    /// A lease is to be renewed, so the machine needs a poll.
    pub needs_poll: bool,
}

#[derive(Default)]
pub(super) struct Loans {
    /// With the ranks whose tables have each of its parts.
    all: FxHashMap<LoanKey, (Loan, [RankId; 2])>,
    by_resource: FxHashMap<Resource, FxHashSet<LoanKey>>,
    lessors: BTreeMap<RankId, Lessor>,
    /// Since the last review.
    ended: Vec<LoanKey>,
    gates_to_shut: BTreeSet<Ino>,
}

struct Lessor {
    session: SessionId,
    last_lent_at: Instant,
    /// The end of the last lease whose renewal was asked for.
    renewed: Instant,
}

impl Loan {
    pub fn key(&self) -> LoanKey {
        match self {
            Loan::Attributes(attr) => LoanKey::Attributes(attr.handle.ino),
            Loan::Name { step, .. } => LoanKey::NameOf(step.entry.handle.ino),
        }
    }

    /// The directory whose attributes the borrower needs, to use this loan.
    pub fn gate(&self) -> Ino {
        match self {
            Loan::Attributes(attr) => attr.handle.ino,
            Loan::Name { dir, .. } => dir.ino,
        }
    }

    /// All the capabilities under which a part of it may be cached.
    fn resources(&self) -> Vec<Resource> {
        match self {
            Loan::Attributes(Attr { handle: Handle { ino, .. }, .. }) => {
                vec![Resource::core(*ino), Resource::counts(*ino), Resource::directory(*ino)]
            }
            Loan::Name { dir, name, step } => vec![
                Resource::name(dir.ino, name),
                Resource::counts(dir.ino),
                Resource::directory(dir.ino),
                Resource::core(step.entry.handle.ino),
                Resource::directory(step.entry.handle.ino),
            ],
        }
    }

    fn has_part_in(&self, part: usize, table: &mut Table) -> bool {
        match self {
            Loan::Attributes(attr) => {
                table.attr(attr.handle.ino).is_some_and(|it| it.core == attr.core && it.counts == attr.counts)
            }
            Loan::Name { dir, name, step } if part == 0 => {
                table.entry(dir.ino, name).flatten().is_some_and(|it| it.handle.ino == step.entry.handle.ino)
            }
            Loan::Name { step, .. } => table.core(step.entry.handle.ino).as_ref() == Some(&step.core),
        }
    }
}

impl ClientMachine {
    /// Only for directories. False unless all of it is cached under a lease. It must come straight after a review, and any
    /// earlier loan with its key must have ended.
    pub fn lend(&mut self, now: Instant, loan: Loan) -> bool {
        let nodes = match &loan {
            Loan::Attributes(attr) => [attr.handle; 2],
            Loan::Name { dir, step, .. } => [*dir, step.entry.handle],
        };
        let lessor_of = |part: usize| {
            let owner = self.routes.rank_of(nodes[part]);
            [owner].iter().chain(&self.lenders).find_map(|rank| {
                let session = self.sessions.get_mut(rank).filter(|session| !session.leaving)?;
                (session.cache.has_lease(now) && loan.has_part_in(part, &mut session.cache)).then(|| {
                    session.cache.watch_losses();
                    session.id
                })
            })
        };
        let [Some(first), Some(second)] = [0, 1].map(lessor_of) else { return false };
        let Loans { all, by_resource, lessors, .. } = &mut self.loans;
        for session in [first, second] {
            let new = Lessor { session, last_lent_at: now, renewed: Instant(0) };
            lessors.entry(session.rank).or_insert(new).last_lent_at = now;
        }
        for resource in loan.resources() {
            by_resource.entry(resource).or_default().insert(loan.key());
        }
        all.insert(loan.key(), (loan, [first.rank, second.rank]));
        true
    }

    pub fn end_loan(&mut self, key: LoanKey) {
        let Loans { all, by_resource, .. } = &mut self.loans;
        for resource in all.remove(&key).iter().flat_map(|(loan, _)| loan.resources()) {
            if by_resource.get_mut(&resource).is_some_and(|keys| keys.remove(&key) && keys.is_empty()) {
                by_resource.remove(&resource);
            }
        }
    }

    /// Ends the loans that the cache no longer vouches for. `now` must have been read after the borrower's call began.
    pub fn review_loans(&mut self, now: Instant) -> Review {
        self.end_unfounded_loans(now);
        let (mut until, mut needs_poll) = (Instant::NEVER, false);
        for (rank, lessor) in &mut self.loans.lessors {
            let session =
                self.sessions.get_mut(rank).expect("a lessor with no session has just been dropped");
            let end = session.cache.lease_end();
            until = until.min(end);
            if now + CACHE_LEASE / 2 > end && lessor.renewed != end && now < lessor.last_lent_at + RENEWED_FOR
            {
                (lessor.renewed, session.loans_want_renewal, needs_poll) = (end, true, true);
                self.env.wake_by(now);
            }
        }
        Review { ended: std::mem::take(&mut self.loans.ended), until, needs_poll }
    }

    /// The owner must take all of these after each poll, and shut them before it sends that turn's messages.
    pub fn next_gate_to_shut(&mut self) -> Option<Ino> {
        self.loans.gates_to_shut.pop_first()
    }

    pub(super) fn end_unfounded_loans(&mut self, now: Instant) {
        let (mut ended, has_stopped) = (Vec::new(), self.check_nothing_lost().is_err());
        let Loans { all, by_resource, lessors, .. } = &mut self.loans;
        lessors.retain(|rank, lessor| {
            let of_this_rank =
                || all.iter().filter(|(_, (_, ranks))| ranks.contains(rank)).map(|(&key, _)| key);
            let session = self
                .sessions
                .get_mut(rank)
                .filter(|it| it.id == lessor.session && !it.leaving && !has_stopped);
            let Some(session) =
                session.filter(|it| it.cache.has_lease(now) || Breach::EndlessLoans.planted())
            else {
                ended.extend(of_this_rank());
                return false;
            };
            let suspects: Vec<_> = match session.cache.take_losses() {
                _ if Breach::UnrecalledLoans.planted() => Vec::new(),
                Some(lost) => lost.iter().filter_map(|it| by_resource.get(it)).flatten().copied().collect(),
                None => of_this_rank().collect(),
            };
            ended.extend(suspects.into_iter().filter(|key| {
                let (loan, ranks) = &all[key];
                (0..2).any(|part| ranks[part] == *rank && !loan.has_part_in(part, &mut session.cache))
            }));
            // The borrower may have started its clock late.
            if now < session.cache.lease_end() {
                self.env.wake_by(session.cache.lease_end());
            }
            true
        });
        ended.sort_unstable();
        ended.dedup();
        for key in ended {
            if !Breach::OpenGates.planted() {
                self.loans.gates_to_shut.insert(self.loans.all[&key].0.gate());
            }
            self.loans.ended.push(key);
            self.end_loan(key);
        }
    }
}
