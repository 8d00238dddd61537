//! Rejoin: rebuild the table of capabilities from what the clients say they hold. File locks are rows, and
//! need nothing. It leaves behind the grants of sessions whose lists are still arriving.

use rankfs_proto::Instant;

use super::{Waiting, first_absent};
use crate::{
    coherence::Coherence,
    sessions::{Sessions, Stage},
};

pub fn waiting(sessions: &Sessions, coherence: &Coherence, until: Instant) -> Option<Waiting> {
    let session = first_absent(sessions, coherence, |stage| matches!(stage, Stage::Rejoining(_)))?;
    Some(Waiting { what: format!("the capabilities of session {session}, and of any after it"), until })
}
