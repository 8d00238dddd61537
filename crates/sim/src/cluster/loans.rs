//! Stands in for a mount's kernel: it borrows the directories that a client's cache shows, and later answers from those loans.

use std::collections::BTreeMap;

use rankfs_client::machine::{ClientMachine, Loan, LoanKey, Read, Value};
use rankfs_proto::{Caller, Core, Errno, Ino, Instant, Kind};

#[derive(Default)]
pub(super) struct Borrower {
    /// Each with its gate.
    loans: BTreeMap<LoanKey, (Read, Value, Ino)>,
    /// When each shuts by itself.
    open_gates: BTreeMap<Ino, Instant>,
}

impl Borrower {
    /// Answers from a loan if there is one, and else from the cache. Behind an open gate it asks for no review.
    pub fn read(
        &mut self,
        machine: &mut ClientMachine,
        now: Instant,
        caller: &Caller,
        read: &Read,
    ) -> Option<Result<Value, Errno>> {
        while let Some(gate) = machine.next_gate_to_shut() {
            self.open_gates.remove(&gate);
        }
        let gate = self.loans.values().find(|(lent, ..)| lent == read).map(|&(.., gate)| gate);
        if gate.and_then(|gate| self.open_gates.get(&gate)).is_none_or(|&until| until <= now) {
            let review = machine.review_loans(now);
            review.ended.iter().for_each(|key| _ = self.loans.remove(key));
            self.open_gates.extend(gate.zip(Some(review.until)));
        }
        // A kernel checks permissions for itself. This uses names only for root, who owns what nobody does.
        let may_use = |read: &Read| {
            matches!(read, Read::GetAttr { .. })
                || machine.owns(caller, &Core { uid: u32::MAX - 1, ..Core::new(Kind::File, 0) })
        };
        if let Some((_, value, _)) = self.loans.values().find(|(lent, ..)| lent == read && may_use(read)) {
            return Some(Ok(value.clone()));
        }
        let hit = machine.cached(now, caller, read)?;
        let loan = match (read, &hit) {
            (Read::GetAttr { .. }, Ok(Value::Attr(attr))) if attr.core.kind == Kind::Directory => {
                Loan::Attributes(attr.clone())
            }
            (Read::Step { dir, name }, Ok(Value::Step(step))) if step.core.kind == Kind::Directory => {
                Loan::Name { dir: *dir, name: name.clone(), step: step.clone() }
            }
            _ => return Some(hit),
        };
        let (key, gate) = (loan.key(), loan.gate());
        if !self.loans.contains_key(&key) && machine.lend(now, loan) {
            // Its lease may end sooner.
            self.open_gates.remove(&gate);
            self.loans.insert(key, (read.clone(), hit.clone().ok()?, gate));
        }
        Some(hit)
    }
}
