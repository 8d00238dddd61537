//! Stands in for a mount's kernel: it borrows the directories that a client's cache shows, and later answers from those loans.

use std::collections::BTreeMap;

use rankfs_client::machine::{ClientMachine, Loan, LoanKey, Read, Value};
use rankfs_proto::{Caller, Core, Errno, Instant, Kind};

#[derive(Default)]
pub(super) struct Borrower(BTreeMap<LoanKey, (Read, Value)>);

impl Borrower {
    /// Answers from a loan if there is one, and else from the cache.
    pub fn read(
        &mut self,
        machine: &mut ClientMachine,
        now: Instant,
        caller: &Caller,
        read: &Read,
    ) -> Option<Result<Value, Errno>> {
        machine.review_loans(now).ended.iter().for_each(|key| _ = self.0.remove(key));
        // A kernel checks permissions for itself. This uses names only for root, who owns what nobody does.
        let may_use = |read: &Read| {
            matches!(read, Read::GetAttr { .. })
                || machine.owns(caller, &Core { uid: u32::MAX - 1, ..Core::new(Kind::File, 0) })
        };
        if let Some((_, value)) = self.0.values().find(|(lent, _)| lent == read && may_use(read)) {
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
        let key = loan.key();
        if !self.0.contains_key(&key) && machine.lend(now, loan) {
            self.0.insert(key, (read.clone(), hit.clone().ok()?));
        }
        Some(hit)
    }
}
