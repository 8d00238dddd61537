//! The rank's side of a bulk import, which never stops it serving.
//!
//! The importer gets inode numbers and a layer's name, and writes a whole tree into that layer by itself. The
//! tree's last row is its [`Arrival`]. So the one swap of the manifest that takes the layer in also leaves a
//! task to give the tree its name, which this holder or any successor will do.

use std::time::Duration;

use bytes::Bytes;
use rankfs_database::{Loaded, Reservation};
use rankfs_proto::{Core, Errno, Handle, Ino, Kind, Name, RankId, mark, ops::Query};
use serde::{Deserialize, Serialize};

use crate::{
    rows::{self, Arrival, Key},
    stop::{Step, Stop},
    view::{Node, View, shadows},
};

/// An importer that is silent for this long is given up, and what it wrote is deleted.
pub const RESERVATION_LASTS: Duration = Duration::from_secs(60);
/// So that no one request can use up a rank's inode numbers.
pub const MAX_INODES: u64 = 1 << 36;

/// Begins the name of the directory in which the import of a tree keeps each file until it is whole.
pub const STAGE_PREFIX: &str = ".rankfs-import-";

/// Only root can make one, and nobody else can enter it.
pub fn is_stage(name: &[u8], core: &Core) -> bool {
    name.starts_with(STAGE_PREFIX.as_bytes())
        && (core.kind, core.uid, core.mode & 0o077) == (Kind::Directory, 0, 0)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Begin {
        inodes: u64,
    },
    Renew(Reservation),
    /// To be repeated until the reply is no longer `Pending`.
    Commit {
        layer: Loaded,
        top: Ino,
    },
}

impl Request {
    /// It names its rank, because a retired rank's queries go to the heir, and a layer is stored under one rank's name.
    pub fn query_for(&self, rank: RankId) -> Query {
        Query::Import(Bytes::copy_from_slice(&rows::encode(&(rank, self))))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The inode numbers from `first` up are the importer's.
    Begun {
        layer: Reservation,
        first: Ino,
    },
    Pending,
    Attached {
        parent: Ino,
        name: Name,
    },
    /// Nothing was imported, and nothing will be.
    Lost,
}

/// What has become of a tree that the importer has committed.
pub fn fate(view: &mut View, top: Ino) -> Step<Reply> {
    if view.get_raw(view.rank, Key::Arrival(top))?.is_some() {
        return Ok(Reply::Pending);
    }
    let Some(top) = existing(view.node(Handle { ino: top, rank: view.rank }))? else {
        return Ok(Reply::Lost);
    };
    let name = top.directory()?.name.clone();
    // The name is locked until the parent's rank has applied it, and counted it.
    if let Some(parent) = existing(view.node(top.parent()))? {
        view.entry(&parent, &name)?;
    }
    Ok(Reply::Attached { parent: top.inode.parent, name })
}

/// Gives an imported tree its name. It is too late to fail, so if the place is gone it takes one
/// in the root, which only root may enter.
/// The layer that holds the tree must be `published` first.
pub fn attach(view: &mut View, top: Ino, published: bool) -> Step<()> {
    let (here, key) = (view.rank, Key::Arrival(top));
    let Some(Arrival { inodes }) = view.get(here, key.clone())? else { return Ok(()) };
    if !published {
        return Err(Stop::Retry);
    }
    mark!("rank: attaches an imported tree");
    let (ino, mut top) = (top, view.home(top)?);
    let wanted = existing(view.node(top.parent()))?;
    let parent = match wanted.filter(|dir| dir.directory().is_ok_and(|dir| !dir.removed)) {
        Some(mut parent) => match view.unmark(&mut parent) {
            Err(Stop::Fail(Errno::NotPermitted)) => view.node(Handle::ROOT)?,
            unmarked => unmarked.map(|()| parent)?,
        },
        None => view.node(Handle::ROOT)?,
    };
    let mut spare_names = (0..).map(|clashes| Name::new(format!("imported-{ino}-{clashes}")));
    let mut name = top.directory()?.name.clone();
    if parent.ino != top.inode.parent {
        // The directories that were to be above it may have kept others out, even of its name.
        (top.inode.core.uid, top.inode.core.mode) = (0, 0o700);
        name = spare_names.next().expect("they have no end");
    }
    while view.entry(&parent, &name)?.is_some() {
        name = spare_names.next().expect("they have no end");
    }
    top.directory_mut()?.name = name.clone();
    view.inherit_trees(&mut top, &parent)?;
    shadows::settle(view, &mut top, parent.handle())?;
    view.set_entry(&parent, &name, Some(top.entry()))?;
    view.count_entries(&parent, 1, 1)?;
    view.part(here).inodes_added += inodes.cast_signed();
    view.delete(here, key)
}

fn existing(node: Step<Node>) -> Step<Option<Node>> {
    match node {
        Err(Stop::Fail(Errno::Stale)) => Ok(None),
        other => other.map(Some),
    }
}
