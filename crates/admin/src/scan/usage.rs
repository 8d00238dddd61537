//! Summing a tree's files, for `rankfs du`.

use std::{collections::BTreeMap, ops::AddAssign};

use anyhow::Result;
use parking_lot::Mutex;
use rankfs_client::Client;
use rankfs_proto::Core;
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::{
    Top, Unapplied,
    tree::{DirNo, Tree},
    with_scan,
};

/// A file with several names counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Sum {
    /// Without holes.
    pub bytes: u64,
    pub apparent_bytes: u64,
    /// All but directories.
    pub files: u64,
}

impl AddAssign for Sum {
    /// A few sparse files can be longer than any number.
    fn add_assign(&mut self, other: Sum) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.apparent_bytes = self.apparent_bytes.saturating_add(other.apparent_bytes);
        self.files += other.files;
    }
}

/// A directory, and all below it.
pub struct Subtree {
    pub path: Vec<u8>,
    pub sum: Sum,
    /// With itself.
    pub directories: u64,
}

#[derive(Default)]
pub struct Usage {
    /// The top is first.
    pub subtrees: Vec<Subtree>,
    pub by_user: BTreeMap<u32, Sum>,
    pub by_group: BTreeMap<u32, Sum>,
}

/// It has a subtree for each directory down to `depth` levels below the top.
pub async fn usage(client: &Client, top: Top, depth: u32) -> Result<Usage> {
    with_scan(client, Unapplied::Apply, move |scan| {
        let tree = Tree::below(scan, top)?;
        let (mut usage, mut counted_in) = (Usage::default(), Vec::<DirNo>::new());
        for (number, dir) in (0..).zip(&tree.directories) {
            if dir.depth <= depth {
                let path =
                    Some(tree.shown_path(number)).filter(|path| !path.is_empty()).unwrap_or(b"/".into());
                usage.subtrees.push(Subtree { path, sum: Sum::default(), directories: 0 });
            }
            let subtree = if dir.depth <= depth { number } else { counted_in[dir.parent as usize] };
            counted_in.push(subtree);
            usage.subtrees[subtree as usize].directories += 1;
        }
        let usage = Mutex::new(usage);
        tree.files(
            |_, _| (),
            |sums: &mut FxHashMap<_, Sum>, file| {
                let Core { uid, gid, size, holes, .. } = file.inode.core;
                *sums.entry((counted_in[file.names[0].dir as usize], uid, gid)).or_default() +=
                    Sum { bytes: size.saturating_sub(holes), apparent_bytes: size, files: 1 };
                Ok(())
            },
            |sums| {
                let mut usage = usage.lock();
                for ((subtree, uid, gid), sum) in sums {
                    usage.subtrees[subtree as usize].sum += sum;
                    *usage.by_user.entry(uid).or_default() += sum;
                    *usage.by_group.entry(gid).or_default() += sum;
                }
                Ok(())
            },
        )?;
        let mut usage = usage.into_inner();
        for number in (1..usage.subtrees.len()).rev() {
            let Subtree { sum, directories, .. } = usage.subtrees[number];
            let parent = &mut usage.subtrees[tree.directories[number].parent as usize];
            parent.sum += sum;
            parent.directories += directories;
        }
        Ok(usage)
    })
    .await
}
