//! Look-ups of `.snap`, of a snapshot in it, and of all below that.

use std::sync::Arc;

use rankfs_client::Client;
use rankfs_fuse::{INodeNo, ReplyEntry};
use rankfs_proto::{
    Attr, Core, Errno, Kind, Name,
    access::{EXECUTE, READ},
    ops::{self, Query},
    snapshot::{Snapshot, SnapshotId, SnapshotRequest},
};

use super::{
    is_past,
    nodes::{Index, Inode, Node, Way},
};
use crate::{
    fuse::answer::{Answer, GENERATION, NO_CACHING},
    sealed::Lookup,
    serve::{Call, Result, Shared},
};

/// No path that the kernel takes has more steps.
const MAX_DEPTH: usize = 2048;

pub enum Found {
    Present(u32, Box<Lookup>),
    Past(INodeNo, Node),
}

impl Call {
    pub async fn find_in_past(self, dir: INodeNo, name: Name) -> Result<Found> {
        if !is_past(dir) {
            return self.find_index(dir, name).await;
        }
        match self.mount.past.node(dir)? {
            Node::Index(index) => self.find_snapshot(dir, &index, &name).await,
            Node::Inode(parent) => {
                let reader = self.mount.past.clients.of(parent.snapshot).await?;
                let attr = reader.client.lookup(&self.caller, parent.attr.handle, &name).await?;
                Ok(Found::Past(dir, Node::Inode(Inode { attr, ..*parent }.into())))
            }
        }
    }

    async fn find_snapshot(&self, dir: INodeNo, index: &Index, name: &Name) -> Result<Found> {
        let named = self.snapshots().await?.into_iter().find(|it| *it.name.as_bytes() == **name);
        let Snapshot { id: snapshot, time, .. } = named.ok_or(Errno::NotFound)?;
        let mut attr = self.top(index, snapshot).await?;
        // So users can tell when it was taken, and no copy gets a wrong time.
        attr.counts.ctime = time;
        Ok(Found::Past(dir, Node::Inode(Inode { index: dir, snapshot, attr }.into())))
    }

    fn index_in(&self, dir: INodeNo) -> Result<Arc<Index>> {
        let (ino, path) = (self.handle(dir)?.ino, self.path_to(dir).ok_or(Errno::NotFound)?);
        Ok(self.mount.past.nodes.lock().index_in((dir, ino), path))
    }

    async fn find_index(mut self, dir: INodeNo, name: Name) -> Result<Found> {
        match self.clone().find(dir, name.clone()).await {
            Err(Errno::NotFound) | Ok(Lookup::AbsentForGood) => {}
            real => return Ok(Found::Present(self.pid, real?.into())),
        }
        self.learn_groups();
        let index = self.index_in(dir)?;
        // One that is damaged must not hide the others.
        let mut failure = Errno::NotFound;
        for snapshot in self.snapshots().await?.iter().rev() {
            match self.can_reach(&index, snapshot.id).await {
                Ok(true) => return Ok(Found::Past(dir, Node::Index(index))),
                Ok(false) => {}
                Err(errno) => failure = errno,
            }
        }
        Err(failure)
    }

    pub(crate) fn path_to(&self, mut dir: INodeNo) -> Option<Vec<Name>> {
        let mut path = Vec::new();
        while dir != INodeNo::ROOT {
            path.push(self.mount.kernel.true_name(dir).filter(|_| path.len() < MAX_DEPTH)?);
            dir = self.mount.kernel.position(dir)?.parent;
        }
        path.reverse();
        Some(path)
    }

    /// Oldest first. It is never cached, since a name can be given to another snapshot.
    ///
    /// Backups' are only for a caller who may read everything anyway. A site that takes backups has not chosen to let users read
    /// what has been closed to them since.
    pub(super) async fn snapshots(&self) -> Result<Vec<Snapshot>> {
        let reads_all = self.mount.client.may(&self.caller, READ, &Core::new(Kind::File, 0)).is_ok();
        match self.mount.client.query(0, Query::Snapshots(SnapshotRequest::List)).await? {
            ops::Answer::Snapshots(list) => {
                Ok(list.snapshots.into_iter().filter(|it| reads_all || !it.is_needed_by_backups()).collect())
            }
            _ => Err(Errno::Io),
        }
    }

    /// It fails if the snapshot is still there, and cannot be asked.
    pub(super) async fn can_reach(&self, index: &Index, snapshot: SnapshotId) -> Result<bool> {
        match self.top(index, snapshot).await {
            Ok(_) => Ok(true),
            Err(Errno::NotFound | Errno::Denied) => Ok(false),
            Err(errno) => {
                let is_removed = self.snapshots().await?.iter().all(|it| it.id != snapshot);
                if is_removed { Ok(false) } else { Err(errno) }
            }
        }
    }

    /// The directory that a snapshot has at the index's path, if the caller could have reached it then.
    async fn top(&self, index: &Index, snapshot: SnapshotId) -> Result<Attr> {
        let known = index.ways.lock().get(&snapshot).cloned();
        let way = match known {
            Some(way) => way,
            None => {
                let (reader, mut through) = (self.mount.past.clients.of(snapshot).await?, Vec::new());
                let end = match self.walk(&reader.client, &index.path, &mut through).await {
                    Err(Errno::NotFound | Errno::NotDirectory) => None,
                    end => Some(end?).filter(|attr| attr.core.kind == Kind::Directory),
                };
                index.ways.lock().entry(snapshot).or_insert(Arc::new(Way { through, end })).clone()
            }
        };
        way.through.iter().try_for_each(|core| self.mount.client.may(&self.caller, EXECUTE, core))?;
        way.end.clone().ok_or(Errno::NotFound)
    }

    async fn walk(&self, client: &Client, path: &[Name], through: &mut Vec<Core>) -> Result<Attr> {
        let mut at = self.mount.top_in(client, through).await?;
        for name in path {
            through.extend(Some(at.core).filter(|core| core.kind == Kind::Directory));
            at = client.lookup(&self.caller, at.handle, name).await?;
        }
        Ok(at)
    }
}

impl Answer<Found> for ReplyEntry {
    fn answer(self, mount: &Shared, found: Found) {
        match found {
            Found::Present(pid, lookup) => self.answer(mount, (pid, *lookup)),
            Found::Past(dir, node) => {
                let id = mount.past.nodes.lock().remember(dir, node.clone());
                // This gives the node id as the inode number, so `stat` must ask.
                self.entry(&NO_CACHING, &mount.attr_to_keep(id, &node.core(), &node.counts()), GENERATION)
            }
        }
    }
}
