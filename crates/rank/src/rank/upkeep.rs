//! What is done for each session now and then. A round goes through them all in slices, so that no turn grows with their number.

use std::{mem, time::Duration};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::Instant;

use super::Rank;
use crate::sessions::Contacts;

const SESSIONS_PER_SLICE: usize = 256;
/// So a round of 50,000 sessions takes two seconds.
const BETWEEN_SLICES: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Upkeep {
    /// Those that this round has yet to visit. Some may have ended.
    left: Vec<SessionNo>,
    next_slice: Instant,
    gathered: Contacts,
    read_grants: usize,
    capabilities_so_far: usize,
    /// These two are as of the last whole round.
    pub contacts: Contacts,
    pub capabilities: usize,
}

impl Rank {
    /// Unless one is under way.
    pub(super) fn begin_round(&mut self) {
        if self.upkeep.left.is_empty() {
            self.upkeep.left.extend(self.sessions.numbers());
            self.cx.accounts.forget_unused_credentials();
            self.visit_slice();
        }
    }

    /// Returns when there is more to do.
    pub(super) fn continue_round(&mut self) -> Instant {
        if !self.upkeep.left.is_empty() && self.upkeep.next_slice <= self.cx.now.instant {
            self.visit_slice();
        }
        if self.upkeep.left.is_empty() { Instant::NEVER } else { self.upkeep.next_slice }
    }

    fn visit_slice(&mut self) {
        let slice = self.upkeep.left.split_off(self.upkeep.left.len().saturating_sub(SESSIONS_PER_SLICE));
        self.judge_silence(&slice);
        let Rank { cx, coherence, sessions, upkeep, .. } = self;
        sessions.measure_accounts(cx, coherence, &slice);
        coherence.drop_idle_intents(cx, &slice);
        coherence.stop_roaming(cx, &slice);
        sessions.note_contacts(cx.now.instant, &slice, &mut upkeep.gathered);
        upkeep.read_grants += cx.db.ledger().among(&slice).map(|(_, it)| it.read_grants.len()).sum::<usize>();
        upkeep.capabilities_so_far += coherence.capabilities_among(&slice);
        upkeep.next_slice = cx.now.instant + BETWEEN_SLICES;
        if upkeep.left.is_empty() {
            coherence.ration_read_grants(cx, mem::take(&mut upkeep.read_grants));
            upkeep.capabilities = mem::take(&mut upkeep.capabilities_so_far);
            mem::swap(&mut upkeep.contacts, &mut upkeep.gathered);
            upkeep.gathered.nodes.clear();
            upkeep.gathered.silent.clear();
        }
    }
}
