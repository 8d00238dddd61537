//! Which capabilities have lost some of their value lately, for the loans, watches and receipts that may rest on them.

use rankfs_proto::Resource;

use super::{Table, receipts::Issuer};

/// Beyond this, all loans or watches are looked at.
const MAX_LOSSES: usize = 1024;

/// Each reviews the losses in its own time.
#[derive(Clone, Copy)]
pub enum Watcher {
    Loans,
    Files,
}

#[derive(Default)]
pub(super) struct Losses {
    since_review: [SinceReview; 2],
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
        for since in &mut self.since_review {
            match since {
                SinceReview::These(lost) if lost.len() < MAX_LOSSES => lost.push(resource),
                since => since.note_any(),
            }
        }
    }

    pub fn note_any(&mut self) {
        self.issuer.iter().for_each(Issuer::void_all);
        self.since_review.iter_mut().for_each(SinceReview::note_any);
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
    pub fn watch_losses(&mut self, watcher: Watcher) {
        if let since @ SinceReview::Unwatched = &mut self.losses.since_review[watcher as usize] {
            *since = SinceReview::These(Vec::new());
        }
    }

    /// Those since the last call. None if any may be among them.
    pub fn take_losses(&mut self, watcher: Watcher) -> Option<Vec<Resource>> {
        match std::mem::replace(
            &mut self.losses.since_review[watcher as usize],
            SinceReview::These(Vec::new()),
        ) {
            SinceReview::These(lost) => Some(lost),
            _ => None,
        }
    }
}
