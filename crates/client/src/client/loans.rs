//! Loans from the cache. See the machine's methods of the same names.

use rankfs_proto::Ino;

use super::Client;
use crate::machine::{Loan, Receipt};

impl Client {
    pub fn lend(&self, loan: Loan) -> bool {
        self.0.driver.read(|shell, now| shell.machine.lend(now.instant, loan))
    }

    pub fn end_loan(&self, ino: Ino) {
        self.0.driver.read(|shell, _| shell.machine.end_loan(ino));
    }

    /// Gives the directories whose loans have ended, and a receipt that holds until another review is needed.
    pub fn review_loans(&self) -> (Vec<Ino>, Receipt) {
        let review = self.0.driver.read(|shell, now| shell.machine.review_loans(now.instant));
        if review.needs_poll {
            self.0.driver.with(|_, _, _| ());
        }
        (review.ended, review.receipt)
    }
}
