//! What ranks tell each other about snapshots. The `snapshots` module has the protocol.

use std::sync::Arc;

use rankfs_namespace::rows::BlockIds;
use rankfs_proto::{BlockId, snapshot::SnapshotId};
use serde::{Deserialize, Serialize};

use crate::ledger::Catalog;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotMessage {
    Catalog(Arc<Catalog>),
    /// The sender has journaled this version of the catalog, or a later one.
    Knows(u64),
    Order(SnapshotId, Order),
    Report(SnapshotId, Report),
    /// From any rank that keeps blocks for this snapshot whose ids the receiver has issued. It is repeated until answered.
    AskUnused(SnapshotId),
    /// Ids that the sender had issued by its cut, and that no file had been given.
    Unused(SnapshotId, BlockIds),
}

/// Each is sent once. If one is lost, the attempt fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    Prepare,
    Pause,
    Resume,
    Cancel,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Report {
    Ready,
    /// `ranks` is how many the sender's map has.
    Cut {
        next_block: BlockId,
        ranks: usize,
    },
    Stored,
    Failed(String),
}
