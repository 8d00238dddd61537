//! What the owner has lent on from the cache to somebody who uses it with no call of ours, as a mount does to its kernel.
//!
//! No rank knows of a loan. The owner [reviews](ClientMachine::review_loans) them within each of its borrower's calls, before any
//! is used. A loan that survives a review is as good as a cache hit at that instant.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{Handle, Ino, Instant, Name, RankId, Resource, probe::Breach, time::CACHE_LEASE};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::{
    ClientMachine, Receipt, SessionId, Step,
    cache::{Issuer, Table, Watcher},
};

/// Nothing shows whether a loan is still in use. So a rank's lease is kept alive for only this long after the last new one.
const RENEWED_FOR: Duration = Duration::from_secs(10);

/// A directory's name, with its core.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Loan {
    pub dir: Handle,
    pub name: Name,
    pub step: Step,
}

pub struct Review {
    /// These have ended, and must not be used again. They may still be true.
    pub ended: Vec<Ino>,
    /// A lease is to be renewed, so the machine needs a poll.
    pub needs_poll: bool,
    /// For as long as it holds, another review would end no loan and renew no lease, and so may be left out.
    pub receipt: Receipt,
}

#[derive(Default)]
pub(super) struct Loans {
    /// With the ranks whose tables have each of its parts.
    all: FxHashMap<Ino, (Loan, [RankId; 2])>,
    by_resource: FxHashMap<Resource, FxHashSet<Ino>>,
    lessors: BTreeMap<RankId, Lessor>,
    /// A new loan voids its receipts. They run out when a lease is next to be renewed.
    reviews: Option<Issuer>,
}

struct Lessor {
    session: SessionId,
    last_lent_at: Instant,
    /// The end of the last lease whose renewal was asked for.
    renewed: Instant,
}

impl Loan {
    /// The directory that has the name. It has one loan at most.
    pub fn ino(&self) -> Ino {
        self.step.entry.handle.ino
    }

    /// All the capabilities under which a part of it may be cached.
    fn resources(&self) -> [Resource; 5] {
        [
            Resource::name(self.dir.ino, &self.name),
            Resource::counts(self.dir.ino),
            Resource::directory(self.dir.ino),
            Resource::core(self.ino()),
            Resource::directory(self.ino()),
        ]
    }

    fn has_part_in(&self, part: usize, table: &mut Table) -> bool {
        match part {
            0 => {
                table.entry(self.dir.ino, &self.name).flatten().is_some_and(|it| it.handle.ino == self.ino())
            }
            _ => table.core(self.ino()).as_ref() == Some(&self.step.core),
        }
    }
}

impl ClientMachine {
    /// Only for directories. False unless all of it is cached under a lease. It must come straight after a review, and any
    /// earlier loan of that directory must have ended.
    pub fn lend(&mut self, now: Instant, loan: Loan) -> bool {
        let nodes = [loan.dir, loan.step.entry.handle];
        let lessor_of = |part: usize| {
            let owner = self.routes.rank_of(nodes[part]);
            [owner].iter().chain(&self.lenders).find_map(|rank| {
                let session = self.sessions.get_mut(rank).filter(|session| !session.leaving)?;
                (session.cache.has_lease(now) && loan.has_part_in(part, &mut session.cache)).then(|| {
                    session.cache.watch_losses(Watcher::Loans);
                    session.id
                })
            })
        };
        let [Some(first), Some(second)] = [0, 1].map(lessor_of) else { return false };
        let Loans { all, by_resource, lessors, reviews } = &mut self.loans;
        reviews.iter().for_each(Issuer::void_receipts_for_all);
        for session in [first, second] {
            let new = Lessor { session, last_lent_at: now, renewed: Instant(0) };
            lessors.entry(session.rank).or_insert(new).last_lent_at = now;
        }
        for resource in loan.resources() {
            by_resource.entry(resource).or_default().insert(loan.ino());
        }
        all.insert(loan.ino(), (loan, [first.rank, second.rank]));
        true
    }

    pub fn end_loan(&mut self, key: Ino) {
        let Loans { all, by_resource, .. } = &mut self.loans;
        for resource in all.remove(&key).iter().flat_map(|(loan, _)| loan.resources()) {
            if by_resource.get_mut(&resource).is_some_and(|keys| keys.remove(&key) && keys.is_empty()) {
                by_resource.remove(&resource);
            }
        }
    }

    /// Ends the loans that the cache no longer vouches for. `now` must have been read after the borrower's call began.
    pub fn review_loans(&mut self, now: Instant) -> Review {
        let (ended, mut needs_poll) = (self.end_unfounded_loans(now), false);
        let reviews = self.loans.reviews.get_or_insert_with(|| Issuer::new(now));
        if !ended.is_empty() {
            reviews.void_receipts_for_all();
        }
        let (mut receipt, mut due) = (reviews.receipt_for_all(), Instant::NEVER);
        for (rank, lessor) in &mut self.loans.lessors {
            let session =
                self.sessions.get_mut(rank).expect("a lessor with no session has just been dropped");
            let (end, is_in_use) = (session.cache.lease_end(), now < lessor.last_lent_at + RENEWED_FOR);
            if now + CACHE_LEASE / 2 > end && lessor.renewed != end && is_in_use {
                (lessor.renewed, session.loans_want_renewal, needs_poll) = (end, true, true);
                self.env.wake_by(now);
            }
            if is_in_use {
                // A renewal that is on its way will itself be half spent soon after this.
                let is_renewing = lessor.renewed == end;
                due = due.min(if is_renewing { now + CACHE_LEASE / 4 } else { end.minus(CACHE_LEASE / 2) });
            }
            receipt.join(session.cache.receipt_for_all());
        }
        reviews.note_lease(due);
        Review { ended, needs_poll, receipt }
    }

    fn end_unfounded_loans(&mut self, now: Instant) -> Vec<Ino> {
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
            let suspects: Vec<_> = match session.cache.take_losses(Watcher::Loans) {
                _ if Breach::UnrecalledLoans.planted() => Vec::new(),
                Some(lost) => lost.iter().filter_map(|it| by_resource.get(it)).flatten().copied().collect(),
                None => of_this_rank().collect(),
            };
            ended.extend(suspects.into_iter().filter(|key| {
                let (loan, ranks) = &all[key];
                (0..2).any(|part| ranks[part] == *rank && !loan.has_part_in(part, &mut session.cache))
            }));
            true
        });
        ended.sort_unstable();
        ended.dedup();
        ended.iter().for_each(|&ino| self.end_loan(ino));
        ended
    }
}
