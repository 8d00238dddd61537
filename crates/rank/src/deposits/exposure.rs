//! Giving a limited credential no more early replies than it could deposit.
//!
//! An early reply that cannot be deposited holds up every later change of its node, at any rank, until it is safe. A change that
//! has had no reply holds up only its caller. Any number of nodes may share the credential, so only the rank can keep the count.

use std::collections::{BTreeMap, VecDeque};

use rankfs_database::Seq;

use super::document::fits_limited_shares;
use crate::accounts::Tenant;

/// The rest of each share is for the deposits of an earlier stall or holder, which have yet to be swept away.
const PART_OF_A_SHARE: usize = 2;

/// The bytes that the limited credentials' undurable early replies would take in the document.
#[derive(Default)]
pub(super) struct Exposure {
    replies: VecDeque<(Seq, Tenant, usize)>,
    by_tenant: BTreeMap<Tenant, usize>,
    total: usize,
}

impl Exposure {
    /// Counts the reply to record `seq`, unless that would be too much for a document with this limit.
    pub fn admit(&mut self, seq: Seq, tenant: Tenant, bytes: usize, limit: usize) -> bool {
        let own = bytes + self.by_tenant.get(&tenant).unwrap_or(&0);
        let fits = fits_limited_shares(own, self.total + bytes, limit / PART_OF_A_SHARE);
        if fits {
            self.replies.push_back((seq, tenant, bytes));
            self.by_tenant.insert(tenant, own);
            self.total += bytes;
        }
        fits
    }

    pub fn advance(&mut self, durable: Seq) {
        let safe = self.replies.partition_point(|&(seq, ..)| seq <= durable);
        for (_, tenant, bytes) in self.replies.drain(..safe) {
            self.total -= bytes;
            self.by_tenant.entry(tenant).and_modify(|own| *own -= bytes);
        }
        self.by_tenant.retain(|_, own| *own > 0);
    }
}
