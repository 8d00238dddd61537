//! Who has lately had to wait for the journal. While somebody does, others may put only a little of their files' bytes
//! into each append, since a long append is a slow one.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::Instant;

const REMEMBERED_FOR: Duration = Duration::from_secs(1);

/// The last two sessions, of which one at least is not the one that asks.
#[derive(Default)]
pub struct Waiters([Option<(SessionNo, Instant)>; 2]);

impl Waiters {
    pub fn note(&mut self, session: SessionNo, now: Instant) {
        if self.0[0].is_some_and(|(last, _)| last != session) {
            self.0[1] = self.0[0];
        }
        self.0[0] = Some((session, now));
    }

    pub fn any_besides(&self, session: SessionNo, now: Instant) -> bool {
        self.0.iter().flatten().any(|&(other, at)| other != session && now - at < REMEMBERED_FOR)
    }
}

#[test]
fn a_session_that_keeps_waiting_neither_counts_against_itself_nor_hides_another() {
    let (mut waiters, now) = (Waiters::default(), Instant(1));
    [1, 2, 2].into_iter().for_each(|session| waiters.note(session, now));
    assert!(waiters.any_besides(1, now) && waiters.any_besides(2, now));
    waiters.note(2, now + REMEMBERED_FOR);
    assert!(!waiters.any_besides(2, now + REMEMBERED_FOR));
}
