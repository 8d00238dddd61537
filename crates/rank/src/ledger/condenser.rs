//! Shortens a stretch of the journal's edits to those that leave a trace at its end.
//!
//! Stretches are read side by side, but only one thread can apply their edits. Nearly all of those are a result that is
//! acknowledged a moment later, that acknowledgement, and additions to a few sums.

use std::collections::VecDeque;

use rankfs_database::Gather;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    hash::HashMap,
    ops::Outcome,
    quota::TreeId,
    session::{Acked, RequestId},
};

use super::{Edit, QuotaCharge, QuotaEdit};

#[derive(Default)]
pub struct Condenser {
    kept: Vec<Edit>,
    // These are held back until an edit comes that may depend on them.
    sessions: HashMap<SessionNo, Results>,
    charges: HashMap<(TreeId, u32, u32), QuotaCharge>,
    inodes: i64,
}

#[derive(Default)]
struct Results {
    acked: Acked,
    open: VecDeque<(RequestId, Outcome)>,
}

impl Results {
    fn ack(&mut self, acked: Acked) {
        self.acked.merge(acked);
        while self.open.front().is_some_and(|&(id, _)| self.acked.covers(id)) {
            self.open.pop_front();
        }
        if !self.acked.except.is_empty() {
            self.open.retain(|&(id, _)| !self.acked.covers(id));
        }
    }

    fn into_edits(self, session: SessionNo) -> impl Iterator<Item = Edit> {
        let Results { acked, mut open } = self;
        open.retain(|&(id, _)| !acked.covers(id));
        let results =
            open.into_iter().map(move |(request, outcome)| Edit::Result { session, request, outcome });
        results.chain((acked.below > 0).then_some(Edit::Ack { session, acked }))
    }
}

impl Condenser {
    fn release_session(&mut self, session: SessionNo) {
        self.kept.extend(self.sessions.remove(&session).into_iter().flat_map(|it| it.into_edits(session)));
    }

    fn release_all(&mut self) {
        let (sessions, charges) = (std::mem::take(&mut self.sessions), std::mem::take(&mut self.charges));
        self.kept.extend(sessions.into_iter().flat_map(|(session, it)| it.into_edits(session)));
        self.kept.extend(charges.into_values().map(|charge| Edit::Quota(QuotaEdit::Charge(charge))));
        self.kept
            .extend((self.inodes != 0).then(|| Edit::Inodes { added: std::mem::take(&mut self.inodes) }));
    }
}

impl Gather<Edit> for Condenser {
    #[inline]
    fn push(&mut self, edit: Edit) {
        match edit {
            Edit::Result { session, request, outcome } => {
                return self.sessions.entry(session).or_default().open.push_back((request, outcome));
            }
            Edit::Ack { session, acked } => return self.sessions.entry(session).or_default().ack(acked),
            Edit::Inodes { added } => return self.inodes = self.inodes.saturating_add(added),
            Edit::Quota(QuotaEdit::Charge(charge)) => {
                let nothing = QuotaCharge { bytes: 0, files: 0, ..charge };
                let sum = self.charges.entry((charge.tree, charge.uid, charge.gid)).or_insert(nothing);
                sum.bytes = sum.bytes.saturating_add(charge.bytes);
                return sum.files = sum.files.saturating_add(charge.files);
            }
            Edit::Numbers { session, .. } => self.release_session(session),
            // The common ones among those that look at none of that.
            Edit::ReadGrant { .. }
            | Edit::ClearReadGrants { .. }
            | Edit::Roams { .. }
            | Edit::Intent { .. }
            | Edit::DropIntent { .. }
            | Edit::UseBlocks { .. }
            | Edit::Prepare { .. }
            | Edit::Voted { .. }
            | Edit::Finish { .. }
            | Edit::Decide { .. }
            | Edit::KeepVote { .. }
            | Edit::Forget { .. } => {}
            _ => self.release_all(),
        }
        self.kept.push(edit);
    }

    fn finish(mut self) -> Vec<Edit> {
        self.release_all();
        self.kept
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rankfs_database::Ledger as _;
    use rankfs_proto::session::SessionToken;
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::ledger::Ledger;

    /// Three sessions make changes that end out of order, and acknowledge them with exceptions. One is evicted.
    fn history(seed: u64) -> Vec<Edit> {
        let join = |no| Edit::Join {
            token: SessionToken(no),
            client: 0,
            label: String::new(),
            credential: String::new(),
        };
        let mut edits = Vec::from_iter((0..3).map(join));
        let (first, mut next) = (Ledger::default().next_session(), [0_u64; 3]);
        for step in 0..600_u64 {
            let lot = xxh3_64(&(seed << 16 | step).to_le_bytes());
            let (index, added) = (lot % 3, (lot >> 8) as i64 % 5);
            let (session, next) = (first + index, &mut next[index as usize]);
            match (lot >> 16) % 8 {
                _ if step == 400 => edits.push(Edit::End { session, tombstone: true }),
                0 => {
                    let except = Vec::from_iter(next.checked_sub(4).filter(|_| added == 0));
                    edits.push(Edit::Ack { session, acked: Acked { below: next.saturating_sub(1), except } });
                }
                1 => edits.push(Edit::Inodes { added }),
                2 => {
                    let charge = QuotaCharge { tree: 0, uid: index as u32, gid: 0, bytes: added, files: 1 };
                    edits.push(Edit::Quota(QuotaEdit::Charge(charge)));
                }
                _ => {
                    let result = |request| Edit::Result { session, request, outcome: Outcome::Done };
                    edits.extend([*next + 1, *next].map(result));
                    *next += 2;
                }
            }
        }
        edits
    }

    fn describe(Ledger { sessions, tombstones, inodes, quotas, .. }: &Ledger) -> String {
        format!("{:?} {tombstones:?} {inodes} {quotas:?}", BTreeMap::from_iter(sessions))
    }

    #[test]
    fn far_fewer_edits_leave_the_same_ledger_wherever_the_stretches_end() {
        for seed in 0..100 {
            let (edits, mut expected, mut found) = (history(seed), Ledger::default(), Ledger::default());
            edits.iter().for_each(|edit| expected.apply(edit.clone()));
            let mut applied = 0;
            for stretch in edits.chunks(300 + 7 * seed as usize) {
                let mut condenser = Condenser::default();
                stretch.iter().for_each(|edit| condenser.push(edit.clone()));
                let condensed = condenser.finish();
                applied += condensed.len();
                condensed.into_iter().for_each(|edit| found.apply(edit));
            }
            assert_eq!(describe(&found), describe(&expected), "seed {seed}");
            assert!(applied < edits.len() / 3, "{applied} of {}", edits.len());
        }
    }
}
