//! Which capabilities have lost some of their value lately, for the loans and receipts that may rest on them.

use rankfs_proto::Resource;

use super::{Table, receipts::Issuer};

/// Beyond this, all loans are looked at.
const MAX_LOSSES: usize = 1024;

#[derive(Default)]
pub(super) struct Losses {
    since_review: SinceReview,
    pub issuer: Option<Issuer>,
}

#[derive(Default)]
enum SinceReview {
    #[default]
    Unwatched,
    These(Vec<Resource>),
    Any,
}

impl Losses {
    pub fn note(&mut self, resource: Resource) {
        self.issuer.iter().for_each(|issuer| issuer.void(resource));
        match &mut self.since_review {
            SinceReview::These(lost) if lost.len() < MAX_LOSSES => lost.push(resource),
            since => since.note_any(),
        }
    }

    pub fn note_any(&mut self) {
        self.issuer.iter().for_each(Issuer::void_all);
        self.since_review.note_any();
    }
}

impl SinceReview {
    fn note_any(&mut self) {
        if !matches!(self, SinceReview::Unwatched) {
            *self = SinceReview::Any;
        }
    }
}

impl Table {
    pub fn watch_losses(&mut self) {
        if matches!(self.losses.since_review, SinceReview::Unwatched) {
            self.losses.since_review = SinceReview::These(Vec::new());
        }
    }

    /// Those since the last call. None if any may be among them.
    pub fn take_losses(&mut self) -> Option<Vec<Resource>> {
        match std::mem::replace(&mut self.losses.since_review, SinceReview::These(Vec::new())) {
            SinceReview::These(lost) => Some(lost),
            _ => None,
        }
    }
}
