//! The mount's top directory, as a snapshot has it.

use rankfs_client::Client;
use rankfs_fuse::INodeNo;
use rankfs_proto::{
    Attr, Caller, Core, Errno, Handle, Ino,
    ops::{Answer, Query},
};

use crate::serve::{Result, Shared};

impl Shared {
    /// A mount stays on its directory when that is renamed, so the path in its options may lead to a stranger's. That path
    /// counts only in a snapshot from before the directory was made, and only while the directory still has it.
    ///
    /// Its users skip the way to that path, but not the way to any other place where it has been. That is added to `through`.
    pub(super) async fn top_in(&self, past: &Client, through: &mut Vec<Core>) -> Result<Attr> {
        let top = self.kernel.handle(INodeNo::ROOT)?;
        let at_path = self.at_the_path(past).await?;
        if let Some(attr) = at_path.clone().filter(|attr| attr.handle.ino == top.ino) {
            return Ok(attr);
        }
        if let Some(attr) = find(past, top).await? {
            through.extend(above(past, attr.handle).await?);
            return Ok(attr);
        }
        let has_stayed = self.at_the_path(&self.client).await?.is_some_and(|attr| attr.handle.ino == top.ino);
        at_path.filter(|_| has_stayed).ok_or(Errno::NotFound)
    }

    /// A user's symbolic link there could lead into anybody's directory, and its users would skip the way to that.
    async fn at_the_path(&self, client: &Client) -> Result<Option<Attr>> {
        match client
            .paths(Caller::root())
            .distrusting_links()
            .stat(&self.past.root)
            .await
            .map_err(Errno::from)
        {
            Err(Errno::NotFound | Errno::NotDirectory | Errno::Denied | Errno::Loop) => Ok(None),
            found => found.map(Some),
        }
    }
}

/// As far up as the credential sees.
async fn above(past: &Client, mut dir: Handle) -> Result<Vec<Core>> {
    let mut cores = Vec::new();
    while dir.ino != Ino::ROOT {
        dir = match past.parent(&Caller::root(), dir).await.map_err(Errno::from) {
            Err(Errno::Denied) if !cores.is_empty() => break,
            parent => parent?.handle,
        };
        cores.push(past.core(&Caller::root(), dir).await?);
    }
    Ok(cores)
}

/// Stubs lead to it from the rank that made it. No other rank is asked, since any may be down.
async fn find(past: &Client, Handle { ino, rank: later }: Handle) -> Result<Option<Attr>> {
    let (mut ranks, mut asked) = (vec![later, ino.issuer()], Vec::new());
    while let Some(rank) = ranks.pop() {
        if asked.contains(&rank) {
            continue;
        }
        asked.push(rank);
        match past.query(rank, Query::GetAttr { node: ino, counts: true }).await? {
            Answer::Node(_) => return Ok(Some(past.getattr(&Caller::root(), Handle { ino, rank }).await?)),
            Answer::Moved(to) => ranks.push(to),
            Answer::Error(Errno::Stale | Errno::Denied) => {}
            _ => return Err(Errno::Io),
        }
    }
    Ok(None)
}
