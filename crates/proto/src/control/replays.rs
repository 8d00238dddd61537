//! Replays that go round a broken path.
//!
//! A holder that lacks a client's early replies keeps their directories locked. If that client appeals, the holder asks for
//! them through the monitor or the standby that has vouched for it, a part at a time. Neither that nor the client keeps any state.

use serde::{Deserialize, Serialize};

use super::Seat;
use crate::{
    ops::Outcome,
    session::{Deposit, Request, RequestId, SessionToken},
    token::Receipt,
};

/// A part ends with the request that takes it past this. It shares a connection with the holder's orders.
pub const RELAYED_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplaysWanted {
    pub seat: Seat,
    pub client: u64,
    pub session: SessionToken,
    /// The last that the holder has been sent.
    pub after: Option<RequestId>,
}

/// It is also the client's word that it hears no earlier holder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replays {
    pub question: ReplaysWanted,
    /// In the order of their early replies.
    pub replays: Vec<RelayedReplay>,
    pub are_the_last: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayedReplay {
    pub request: Request,
    pub outcome: Outcome,
    pub receipt: Receipt,
    pub carried: Vec<Deposit>,
}

impl RelayedReplay {
    /// None if a field is out of bounds.
    pub fn bytes(&self) -> Option<usize> {
        Some(size_of::<Self>() + self.request.check().ok()? + Deposit::check_carried(&self.carried).ok()?)
    }
}

impl Replays {
    pub fn is_within_bounds(&self) -> bool {
        let add = |sum, replay: &RelayedReplay| Some(sum + replay.bytes().filter(|_| sum < RELAYED_BYTES)?);
        self.replays.iter().try_fold(0, add).is_some_and(|sum| sum > 0 || self.are_the_last)
    }
}
