//! How jobs are handed out, and how their results find the way back.

use std::sync::Arc;

use rankfs_proto::machine::Job;

use crate::{Ledger, database, follower};

/// What a job returns. One from an earlier [`Follower`](crate::Follower) or
/// [`Database`](crate::Database) is ignored.
pub struct Done<L: Ledger> {
    owner: Owner,
    outcome: Box<Outcome<L>>,
}

pub enum Outcome<L: Ledger> {
    Follower(follower::Finished<L>),
    Database(database::Finished),
    Dropped,
}

/// An identity. Taking a new one disowns every job that is running.
#[derive(Clone, Default)]
pub struct Owner(Arc<()>);

impl Owner {
    pub fn accept<L: Ledger>(&self, done: Done<L>) -> Option<Outcome<L>> {
        Arc::ptr_eq(&self.0, &done.owner.0).then_some(*done.outcome)
    }
}

pub struct Jobs<'a, L: Ledger> {
    pub owner: Owner,
    pub out: &'a mut Vec<Job<Done<L>>>,
}

impl<L: Ledger> Jobs<'_, L> {
    /// Runs the job, if there is one, and has `wrap` label its result.
    pub fn run<T: 'static, F: Into<Outcome<L>>>(
        &mut self,
        job: impl Into<Option<Job<T>>>,
        wrap: impl FnOnce(T) -> F + Send + 'static,
    ) {
        let Some(job) = job.into() else { return };
        let owner = self.owner.clone();
        self.out.push(job.map(move |result| Done { owner, outcome: Box::new(wrap(result).into()) }));
    }

    pub fn empty(&mut self, trash: &mut Trash) {
        if !trash.0.is_empty() {
            let trash = std::mem::take(trash);
            self.run(Job::heavy(async move { drop(trash) }), |()| Outcome::Dropped);
        }
    }
}

/// Things that take long to free, on their way to a job that frees them.
#[derive(Default)]
pub struct Trash(Vec<Box<dyn Send>>);

impl Trash {
    pub fn put(&mut self, thing: impl Send + 'static) {
        self.0.push(Box::new(thing));
    }
}
