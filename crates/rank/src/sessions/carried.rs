//! Taking in the steps at other ranks that a change [carries](crate::deposits::carrying).

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    mark,
    probe::Breach,
    session::{Deposit, WINDOW},
};

use super::{Sessions, Violation};
use crate::{context::Context, deposits::genuine_entries, ledger::Edit};

/// Of all that a rank carries. Limited credentials are not trusted to leave room for others, and may fill only half.
const MAX_CARRIED_BYTES: usize = 16 << 20;

impl Sessions {
    /// If not, the client waits for those steps to be safe, or deposits them.
    pub fn may_carry(&self, cx: &Context, no: SessionNo, steps: &[Deposit]) -> bool {
        let (Some(identity), carried) = (self.identity(no), &cx.db.ledger().carried) else { return false };
        let room = if identity.is_limited() { MAX_CARRIED_BYTES / 2 } else { MAX_CARRIED_BYTES };
        let is_taken = |deposit: &Deposit| {
            let known = cx.deposits.sources.epoch_of(deposit.rank);
            let is_current = known == deposit.epoch || Breach::LateCarrying.planted();
            let kept = carried.get(&deposit.rank).map_or(0, |load| load.of(deposit.session).len());
            known > 0 && is_current && (kept as u64) < WINDOW && !cx.has_retired(deposit.rank)
        };
        !cx.db.throttled()
            && cx.heir().is_none()
            && carried.values().map(|load| load.bytes).sum::<usize>() < room
            && steps.iter().all(is_taken)
    }

    /// Journals those that are new. The change that came with them must follow.
    pub fn carry(&self, cx: &mut Context, no: SessionNo, steps: &[Deposit]) -> Result<(), Violation> {
        let Some(identity) = self.identity(no) else { return Ok(()) };
        for deposit @ &Deposit { rank, session, .. } in steps {
            let is_a_peer = rank != cx.id && cx.map.service(rank).is_some();
            let entries = genuine_entries(deposit, identity, &cx.key).filter(|_| is_a_peer);
            for entry in entries.ok_or(Violation("a carried step that no other rank has answered"))? {
                let load = cx.db.ledger().carried.get(&rank);
                if !load.is_some_and(|load| load.of(session).any(|step| step.id == entry.id)) {
                    mark!("deposit: a rank carries another's step");
                    cx.db.commit_unhurried([], [Edit::Carry { rank, step: entry.into() }]);
                }
            }
        }
        Ok(())
    }
}
