//! Stands in for a mount's kernel: it borrows the directories that a client's cache shows, and later answers from those loans.

use std::collections::{BTreeMap, btree_map::Entry};

use rankfs_client::machine::{ClientMachine, Loan, Read, Value};
use rankfs_proto::{Caller, Core, Errno, Ino, Instant, Kind};

#[derive(Default)]
pub(super) struct Borrower {
    loans: BTreeMap<Ino, (Read, Value)>,
}

impl Borrower {
    /// Answers from a loan if there is one, and else from the cache.
    pub fn read(
        &mut self,
        machine: &mut ClientMachine,
        now: Instant,
        caller: &Caller,
        read: &Read,
    ) -> Option<Result<Value, Errno>> {
        machine.review_loans(now).ended.iter().for_each(|ino| _ = self.loans.remove(ino));
        // A kernel checks permissions for itself. This uses loans only for root, who owns what nobody does.
        if machine.owns(caller, &Core { uid: u32::MAX - 1, ..Core::new(Kind::File, 0) })
            && let Some((_, value)) = self.loans.values().find(|(lent, _)| lent == read)
        {
            return Some(Ok(value.clone()));
        }
        let hit = machine.cached(now, caller, read)?;
        if let (Read::Step { dir, name }, Ok(value @ Value::Step(step))) = (read, &hit)
            && step.core.kind == Kind::Directory
            && let Entry::Vacant(vacant) = self.loans.entry(step.entry.handle.ino)
            && machine.lend(now, Loan { dir: *dir, name: name.clone(), step: step.clone() })
        {
            vacant.insert((read.clone(), value.clone()));
        }
        Some(hit)
    }
}
