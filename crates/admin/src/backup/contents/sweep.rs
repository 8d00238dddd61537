//! Deletes the contents that none of a folder's backups names. Nothing else deletes any.
//!
//! The proof is read afresh from the folder's own tables each time, and is complete before the first deletion.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use rankfs_namespace::rows::Table;

use super::{CONTENTS, block_in, left_out, pack_file};
use crate::{
    backup::{
        folder::{Backup, Folder},
        named::Named,
    },
    frozen::{Frozen, own_tables, whole},
};

/// `backups` are all that the folder has.
pub fn sweep(folder: &Folder, backups: &[Backup]) -> Result<()> {
    let (mut blocks, mut others, mut last) = (Named::default(), BTreeSet::new(), None);
    for Backup { index, .. } in backups {
        let Some(catalog) = &index.contents else { continue };
        others.extend(catalog.packs.iter().map(|(pack, &hash)| pack_file(pack, hash)));
        others.extend(catalog.left_out.iter().map(|&(_, hash)| left_out::file_of(hash)));
        let earlier = last.replace((catalog.lineage, &index.ranks[..]));
        let earlier = earlier.filter(|(lineage, _)| *lineage == catalog.lineage).map_or(&[][..], |it| it.1);
        let named = Frozen::open(&own_tables(&index.ranks, earlier), &folder.as_store()).and_then(|rows| {
            rows.map([whole(Table::Inodes)], |rows| {
                let mut named = Named::default();
                rows.visit(|_, key, value| named.see(key, value));
                Ok(named)
            })
        });
        let named = named.with_context(|| format!("cannot read {}", index.snapshot.name))?;
        blocks = named.into_iter().fold(blocks, Named::join);
    }
    let is_unneeded = |file: &str| {
        let is_in = |kind| file[CONTENTS.len()..].starts_with(kind);
        match block_in(file) {
            Some(block) => !blocks.has(block) || file.ends_with(".part"),
            None => (is_in("/packs/rank.") || is_in("/left-out/")) && !others.contains(file),
        }
    };
    folder.remove_contents(backups, &is_unneeded)
}
