//! Names that are lent on to the kernel's cache. Their capabilities are not given back, and a revoke
//! of them is not answered, until the loan is repaid.

use rankfs_proto::{Entry, Handle, Instant, Topic};

use super::{ClientMachine, Out, SessionId};

#[derive(Clone, Copy, Debug)]
pub struct Loan {
    session: SessionId,
    topics: [Topic; 2],
}

impl ClientMachine {
    /// Lends a name that still refers to `entry`, if it stays leased until `until`.
    pub fn lend(&mut self, dir: Handle, name: &[u8], entry: Entry, until: Instant) -> Option<Loan> {
        let session = self.sessions.get_mut(&self.routes.rank_of(dir)).filter(|session| !session.leaving)?;
        let topics = session.cache.lend(dir.ino, name, entry.handle.ino, until)?;
        Some(Loan { session: session.id, topics })
    }

    pub fn repay(&mut self, loan: Loan, out: &mut Out) {
        if let Some(session) = self.sessions.get_mut(&loan.session.rank).filter(|s| s.id == loan.session) {
            session.cache.loans.repay(loan.topics);
            session.answer_revokes(&mut self.env);
            if session.leaving {
                self.env.wake_by(self.env.now);
            }
            out.append(&mut self.env.out);
        }
    }
}
