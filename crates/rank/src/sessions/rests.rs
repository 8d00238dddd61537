//! Letting a crowd renew less often.
//!
//! A session must be heard every few seconds only if others would wait for it, were it dead: for its locks or its changes. One
//! that has neither may rest, and its silence then counts only from when the longest rest would have ended.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Instant,
    machine::Conn,
    probe::Breach,
    session::ToClient,
    time::{LONGEST_REST, RENEW_EVERY},
};

use super::{Session, Sessions};
use crate::context::Context;

impl Session {
    pub(super) fn silent_since(&self) -> Instant {
        if self.is_resting && !Breach::RestIsSilence.planted() {
            self.heard + (LONGEST_REST - RENEW_EVERY)
        } else {
            self.heard
        }
    }
}

impl Sessions {
    /// It keeps the rate of renewals that [`Limits::crowd`](crate::Limits::crowd) sessions would have. None if they are few.
    pub fn rest(&self) -> Option<Duration> {
        let crowds = (self.sessions.len() / self.crowd) as u32;
        (crowds > 1).then(|| LONGEST_REST.min(RENEW_EVERY * crowds))
    }

    pub(super) fn offer_rest(&mut self, cx: &mut Context, no: SessionNo, conn: Conn) {
        // Behind a slow store, only renewals grant a lease that is of any use.
        let rest = self.rest().filter(|_| !cx.db.ledger().long_leases);
        if self.sessions.get_mut(&no).is_some_and(|it| std::mem::replace(&mut it.may_rest, rest) != rest) {
            cx.send_without_lease(conn, ToClient::MayRest(rest));
        }
    }

    pub fn set_resting(&mut self, no: SessionNo, is_resting: bool) {
        self.sessions.entry(no).and_modify(|session| session.is_resting = is_resting);
    }
}
