//! Loans from the cache. See the machine's methods of the same names.

use super::Client;
use crate::machine::{Loan, LoanKey};

impl Client {
    pub fn lend(&self, loan: Loan) -> bool {
        self.0.driver.read(|shell, now| shell.machine.lend(now.instant, loan))
    }

    pub fn end_loan(&self, key: LoanKey) {
        self.0.driver.read(|shell, _| shell.machine.end_loan(key));
    }

    pub fn review_loans(&self) -> Vec<LoanKey> {
        let review = self.0.driver.read(|shell, now| shell.machine.review_loans(now.instant));
        if review.needs_poll {
            self.0.driver.with(|_, _, _| ());
        }
        review.ended
    }
}
