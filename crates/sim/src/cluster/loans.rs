//! Stands in for a mount's kernel: it borrows the directories that a client's cache shows, and later answers from those loans.
//! It also stands in for the mount's readers, which repeat any hit, and leave a review out, while its receipt holds.

use std::collections::{BTreeMap, btree_map::Entry};

use rankfs_client::machine::{ClientMachine, Loan, Read, Receipt, Value};
use rankfs_proto::{Caller, Core, Errno, Ino, Instant, Kind};

#[derive(Default)]
pub(super) struct Borrower {
    loans: BTreeMap<Ino, (Read, Value)>,
    reviewed: Option<Receipt>,
    stored: Vec<Stored>,
}

struct Stored {
    caller: Caller,
    read: Read,
    hit: Result<Value, Errno>,
    receipt: Receipt,
}

impl Borrower {
    /// Answers from a loan if there is one, or from a stored hit, and else from the cache.
    pub fn read(
        &mut self,
        machine: &mut ClientMachine,
        now: Instant,
        caller: &Caller,
        read: &Read,
    ) -> Option<Result<Value, Errno>> {
        if !self.reviewed.as_ref().is_some_and(|receipt| receipt.holds(now)) {
            self.review(machine, now);
        }
        // A kernel checks permissions for itself. This uses loans only for root, who owns what nobody does.
        if machine.owns(caller, &Core { uid: u32::MAX - 1, ..Core::new(Kind::File, 0) })
            && let Some((_, value)) = self.loans.values().find(|(lent, _)| lent == read)
        {
            return Some(Ok(value.clone()));
        }
        self.stored.retain(|stored| stored.receipt.holds(now));
        if let Some(stored) = self.stored.iter().find(|it| (&it.caller, &it.read) == (caller, read)) {
            return Some(stored.hit.clone());
        }
        let Some((hit, receipt)) = machine.cached_with_receipt(now, caller, read) else {
            return machine.cached(now, caller, read);
        };
        self.stored.push(Stored { caller: caller.clone(), read: read.clone(), hit: hit.clone(), receipt });
        self.review(machine, now);
        if let (Read::Step { dir, name }, Ok(value @ Value::Step(step))) = (read, &hit)
            && step.core.kind == Kind::Directory
            && let Entry::Vacant(vacant) = self.loans.entry(step.entry.handle.ino)
            && machine.lend(now, Loan { dir: *dir, name: name.clone(), step: step.clone() })
        {
            vacant.insert((read.clone(), value.clone()));
        }
        Some(hit)
    }

    fn review(&mut self, machine: &mut ClientMachine, now: Instant) {
        let review = machine.review_loans(now);
        review.ended.iter().for_each(|ino| _ = self.loans.remove(ino));
        self.reviewed = Some(review.receipt);
    }
}
