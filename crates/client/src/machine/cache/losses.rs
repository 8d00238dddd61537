//! Which capabilities have lost some of their value lately, for the loans that may rest on them.

use rankfs_proto::Resource;

use super::Table;

/// Beyond this, all loans are looked at.
const MAX_LOSSES: usize = 1024;

#[derive(Default)]
pub(super) enum Losses {
    #[default]
    Unwatched,
    These(Vec<Resource>),
    Any,
}

impl Losses {
    pub fn note(&mut self, resource: Resource) {
        match self {
            Losses::These(lost) if lost.len() < MAX_LOSSES => lost.push(resource),
            _ => self.note_any(),
        }
    }

    pub fn note_any(&mut self) {
        if !matches!(self, Losses::Unwatched) {
            *self = Losses::Any;
        }
    }
}

impl Table {
    pub fn watch_losses(&mut self) {
        if matches!(self.losses, Losses::Unwatched) {
            self.losses = Losses::These(Vec::new());
        }
    }

    /// Those since the last call. None if any may be among them.
    pub fn take_losses(&mut self) -> Option<Vec<Resource>> {
        match std::mem::replace(&mut self.losses, Losses::These(Vec::new())) {
            Losses::These(lost) => Some(lost),
            _ => None,
        }
    }
}
