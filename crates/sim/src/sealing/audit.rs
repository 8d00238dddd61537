//! How a run with seals ends. Each inode must refuse changes if and only if a sealed tree has it, and nothing may be
//! left of the trees that were removed.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Attr, Errno, Handle, Ino, Kind, Name,
    ops::{Change, Outcome, SetAttr, SetTime},
    seal::Seal,
};

use crate::{
    check::{
        audit::{check_rows, come_to_rest, eventually},
        history::ClientId,
    },
    cluster::Cluster,
    promise,
};

/// Returns the tops of the sealed trees.
pub fn conclude(cluster: &mut Cluster, kill_all: bool) -> BTreeSet<Ino> {
    come_to_rest(cluster, kill_all);
    let auditor = cluster.add_client(0);
    let (mut reachable, mut tops) = (BTreeMap::from([(Ino::ROOT, (Handle::ROOT, false))]), BTreeSet::new());
    let mut unread = vec![(Handle::ROOT, false)];
    while let Some((dir, is_in_sealed)) = unread.pop() {
        for (_, Attr { handle, core, .. }) in list(cluster, auditor, dir) {
            promise!(core.seal != Seal::Removed, "the removed tree {handle:?} has a name");
            promise!(
                !(is_in_sealed && core.seal == Seal::Top),
                "the sealed tree {handle:?} is inside another"
            );
            tops.extend((core.seal == Seal::Top).then_some(handle.ino));
            let is_sealed = is_in_sealed || core.seal == Seal::Top;
            reachable.entry(handle.ino).or_insert((handle, false)).1 |= is_sealed;
            unread.extend((core.kind == Kind::Directory).then_some((handle, is_sealed)));
        }
    }
    eventually(cluster, |cluster| match cluster.by(auditor).read(Read::Usage) {
        Ok(Value::Usage(usage)) if usage.inodes == reachable.len() as u64 && !usage.exporting => {
            check_rows(cluster, auditor)
        }
        usage => Err(format!("{} inodes have names, but the ranks report {usage:?}", reachable.len())),
    });
    for (node, is_sealed) in reachable.into_values() {
        let set = SetAttr { mtime: Some(SetTime::Now), ..SetAttr::default() };
        let outcome = cluster.by(auditor).change(Change::SetAttr { node, set });
        let as_due = if is_sealed {
            outcome == Outcome::Error(Errno::NotPermitted)
        } else {
            matches!(outcome, Outcome::Node(_))
        };
        promise!(as_due, "a change to {node:?} gave {outcome:?}, and whether it is sealed is {is_sealed}");
    }
    eventually(cluster, |cluster| check_rows(cluster, auditor));
    tops
}

/// A directory's names with their attributes. A client with no cache reads them as it would any others.
pub fn list(cluster: &mut Cluster, client: ClientId, dir: Handle) -> Vec<(Name, Attr)> {
    let (mut all, mut next) = (Vec::new(), Some(Name::default()));
    while let Some(after) = next {
        let listing = cluster.by(client).read(Read::List { dir, after, limit: 100, attrs: false });
        let Ok(Value::Page(page)) = listing else {
            panic!("broken promise: listing {dir:?} gave {listing:?}")
        };
        for listed in page.entries {
            let found = cluster.by(client).read(Read::Lookup { dir, name: listed.name.clone() });
            let Ok(Value::Attr(attr)) = found else { panic!("broken promise: {listed:?} gave {found:?}") };
            all.push((listed.name, attr));
        }
        next = page.next;
    }
    all
}
