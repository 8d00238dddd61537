//! Quotas, for a person.

use std::collections::BTreeSet;

use indicatif::{HumanBytes, HumanCount};
use rankfs_proto::{
    control::ClusterStatus,
    quota::{CountStage, Owner, Quota, QuotaStatus, TreeId},
};

use crate::output::{or_dash, table};

/// None while rank 0 is down.
pub fn of(status: &ClusterStatus) -> Option<&QuotaStatus> {
    Some(&status.ranks.first()?.status.as_ref()?.quotas)
}

/// A full quota is its owner's business and no fault of the cluster's, so this is not among the warnings.
pub(super) fn nearly_full(status: &ClusterStatus) -> String {
    match of(status) {
        Some(QuotaStatus { nearly_full: count @ 1.., full, fullest }) => {
            format!(
                "quotas: {full} full and {} nearly full\n{}",
                count - full,
                as_table(fullest, &BTreeSet::new(), |owner| owner.to_string())
            )
        }
        _ => String::new(),
    }
}

pub fn as_table(quotas: &[Quota], deleted: &BTreeSet<TreeId>, name_of: fn(Owner) -> String) -> String {
    let rows = quotas.iter().map(|quota @ Quota { account, tree, used, limits }| {
        let note = match tree.stage {
            _ if deleted.contains(&account.tree) => "its directory is deleted",
            CountStage::Opened => "unfinished: set it again",
            CountStage::Counting => "still being counted",
            CountStage::Counted => "",
        };
        [
            tree.path.escape_debug().to_string(),
            name_of(account.owner),
            HumanBytes(used.bytes).to_string(),
            or_dash(limits.and_then(|it| it.bytes).map(HumanBytes)),
            HumanCount(used.files).to_string(),
            or_dash(limits.and_then(|it| it.files).map(HumanCount)),
            or_dash(quota.percent_used().map(|percent| format!("{percent}%"))),
            note.into(),
        ]
    });
    table(["PATH", "OWNER", "BYTES", "LIMIT", "FILES", "LIMIT", "USED", ""], rows)
}
