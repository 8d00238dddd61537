//! The mount's top directory, as a snapshot has it.

use fuser::INodeNo;
use rankfs_client::Client;
use rankfs_proto::{
    Attr, Caller, Errno, Handle, Ino,
    ops::{Answer, Query},
};

use crate::serve::{Result, Shared};

impl Shared {
    /// A mount stays on its directory when that is renamed, so the path in its options may lead to a stranger's. That path
    /// counts only in a snapshot from before the directory was made, and only while the directory still has it.
    pub(super) async fn top_in(&self, past: &Client) -> Result<Attr> {
        let top = self.kernel.handle(INodeNo::ROOT)?.ino;
        let at_path = self.at_the_path(past).await?;
        if let Some(attr) = at_path.clone().filter(|attr| attr.handle.ino == top) {
            return Ok(attr);
        }
        if let Some(attr) = find(past, top).await? {
            return Ok(attr);
        }
        let has_stayed = self.at_the_path(&self.client).await?.is_some_and(|attr| attr.handle.ino == top);
        at_path.filter(|_| has_stayed).ok_or(Errno::NotFound)
    }

    async fn at_the_path(&self, client: &Client) -> Result<Option<Attr>> {
        match client.paths(Caller::root()).stat(&self.past.root).await.map_err(Errno::from) {
            Err(Errno::NotFound | Errno::NotDirectory | Errno::Denied | Errno::Loop) => Ok(None),
            found => found.map(Some),
        }
    }
}

/// Nothing says which rank had the directory then, so each is asked.
async fn find(past: &Client, ino: Ino) -> Result<Option<Attr>> {
    let mut outcome = Ok(None);
    for rank in Vec::from_iter(past.map().living()) {
        match past.query(rank, Query::GetAttr { node: ino, counts: true }).await? {
            Answer::Node(_) => return Ok(Some(past.getattr(&Caller::root(), Handle { ino, rank }).await?)),
            Answer::Moved(_) | Answer::Error(Errno::Stale | Errno::Denied) => {}
            _ => outcome = Err(Errno::Io),
        }
    }
    outcome
}
