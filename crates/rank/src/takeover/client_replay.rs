//! Client replay: run again the changes that were answered early and never reached the journal.
//! No session's early changes depend on another's, so each session replays by itself, in its own order.

use rankfs_proto::Instant;

use super::Waiting;
use crate::{Rank, sessions::Stage};

pub fn waiting(rank: &Rank, until: Instant) -> Option<Waiting> {
    let session = rank.first_absent(|stage| matches!(stage, Stage::Replaying(_) | Stage::Settling))?;
    Some(Waiting { what: format!("the replays of session {session}, and of any after it"), until })
}
