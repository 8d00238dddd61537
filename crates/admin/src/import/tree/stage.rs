//! Where a file is kept until it is whole.
//!
//! A file gets its name by a rename, once it has been verified and has all its attributes. So whatever has a name in the
//! imported tree is whole, whenever the importer is killed, and no tool can take half a copy for its original.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rankfs_client::Client;
use rankfs_namespace::import::{STAGE_PREFIX, is_stage};
use rankfs_proto::{
    Attr, Caller, Core, Handle, Kind, Name,
    ops::{Change, Expected, MAX_PAGE_ENTRIES, RenameMode, SetAttr},
};

use super::{
    attributes::{self, XattrFilter},
    files::Place,
};

const MODE: u16 = 0o700;

pub struct Stage {
    pub top: Handle,
    pub name: Name,
    pub dir: Handle,
    names_given: AtomicU64,
}

impl Stage {
    /// Removes those of earlier runs. If one is still running, either may fail, and neither does harm: no two share a stage.
    pub async fn replace_all_in(client: &Client, top: Handle) -> Result<Stage> {
        let root = &Caller::root();
        let page = client.list(root, top, STAGE_PREFIX.as_bytes(), MAX_PAGE_ENTRIES, false).await?;
        for old in page.entries.iter().take_while(|entry| entry.name.starts_with(STAGE_PREFIX.as_bytes())) {
            if is_stage(&old.name, &client.core(root, old.entry.handle).await?) {
                let removed = remove(client, top, &old.name, old.entry.handle).await;
                removed.with_context(|| format!("cannot remove {}: is another import running?", old.name))?;
            }
        }
        let name = Name::new(format!("{STAGE_PREFIX}{:016x}", rand::random::<u64>()));
        let made = client.mkdir(root, top, &name, MODE).await?.outcome;
        // It must pass on no access list and no group.
        let inherited = XattrFilter { left_out: Vec::new() }.found_at(client, made.handle).await?;
        let plain = (&Core::new(Kind::Directory, MODE), &<_>::default());
        attributes::apply(client, (&made, &inherited), plain, SetAttr::default()).await?;
        Ok(Stage { top, name, dir: made.handle, names_given: 0.into() })
    }

    pub fn new_name(&self) -> Name {
        Name::new(self.names_given.fetch_add(1, Relaxed).to_string())
    }

    /// It fails if somebody has put anything else at that place since it was found to hold `replaced`, has written to that, or
    /// has moved it away with its directory.
    pub async fn publish(
        &self,
        client: &Client,
        (staged, whole): (Name, &Attr),
        Place { dir, name, .. }: &Place,
        replaced: Option<&Attr>,
    ) -> Result<()> {
        let as_found = |node: Option<&Attr>| Expected::exactly(node.map(|it| (it.handle.ino, &it.core)));
        // Naming the file lets the client give back its capabilities, which saves a revoke.
        let in_place =
            replaced.and_then(|old| dir.still_holds(client, old.handle.ino, Some(old.core.version)));
        let (mode, expected) =
            (RenameMode::Replace, [as_found(Some(whole)), in_place.unwrap_or(as_found(replaced))]);
        let (to_dir, to_name) = (dir.handle, name.clone());
        let change =
            Change::Rename { from_dir: self.dir, from_name: staged, to_dir, to_name, mode, expected };
        let renamed = client.change(&Caller::root(), change).await.and_then(|reply| reply.done());
        renamed.context("cannot give its copy its name")?;
        Ok(())
    }

    pub async fn remove(&self, client: &Client) -> Result<()> {
        remove(client, self.top, &self.name, self.dir).await
    }
}

async fn remove(client: &Client, top: Handle, name: &[u8], stage: Handle) -> Result<()> {
    let root = &Caller::root();
    let left = client.list_all(root, stage, false).await?;
    try_join_all(left.iter().map(|entry| client.unlink(root, stage, &entry.name))).await?;
    client.rmdir(root, top, name).await?;
    Ok(())
}
