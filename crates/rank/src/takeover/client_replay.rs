//! Client replay: run again the changes that were answered early and never reached the journal.
//! No session's early changes depend on another's, so each session replays by itself, in its own order.

use rankfs_proto::Instant;

use super::{Waiting, first_absent};
use crate::{
    coherence::Coherence,
    sessions::{Sessions, Stage},
};

pub fn waiting(sessions: &Sessions, coherence: &Coherence, until: Instant) -> Option<Waiting> {
    let session =
        first_absent(sessions, coherence, |stage| matches!(stage, Stage::Replaying(_) | Stage::Settling))?;
    Some(Waiting { what: format!("the replays of session {session}, and of any after it"), until })
}
