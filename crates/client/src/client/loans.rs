//! Loans from the cache. See the machine's methods of the same names.

use std::time::Duration;

use rankfs_proto::Ino;

use super::Client;
use crate::machine::{Loan, LoanKey};

impl Client {
    pub fn lend(&self, loan: Loan) -> bool {
        self.0.driver.read(|shell, now| shell.machine.lend(now.instant, loan))
    }

    pub fn end_loan(&self, key: LoanKey) {
        self.0.driver.read(|shell, _| shell.machine.end_loan(key));
    }

    /// Gives those that have ended, and for how long the others' leases last.
    pub fn review_loans(&self) -> (Vec<LoanKey>, Duration) {
        let (review, now) =
            self.0.driver.read(|shell, now| (shell.machine.review_loans(now.instant), now.instant));
        if review.needs_poll {
            self.0.driver.with(|_, _, _| ());
        }
        (review.ended, review.until.max(now) - now)
    }

    /// `shut` is called under the client's lock, so it must not wait, or call the client.
    pub fn shut_gates_by(&self, shut: impl Fn(Ino) + Send + 'static) {
        self.0.driver.read(|shell, _| shell.shut_gate = Box::new(shut));
    }
}
