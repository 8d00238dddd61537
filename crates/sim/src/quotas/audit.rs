//! How a run with quotas ends. What rank 0 reports must be what a walk finds, to the byte:
//!
//! 1. Each account has the sum of the inodes that say they are charged to it.
//! 2. An inode that has never had a second name is charged to just the trees that it is in. Any is charged to a tree at the root.
//! 3. Once every tree has been counted again, each inode is charged to just the trees in which it has a name.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_client::machine::{Call, Read, Value};
use rankfs_proto::{
    Core, Handle, Ino, Kind,
    ops::Change,
    quota::{Account, Amount, Owner, Quota, QuotaAnswer, QuotaLimits, QuotaRequest, TreeId},
};

use super::{Administrator, ask};
use crate::{
    check::{
        audit::{check_rows, come_to_rest, eventually},
        history::ClientId,
    },
    cluster::Cluster,
    dice::seconds,
    promise,
    sealing::audit::list,
};

pub fn conclude(cluster: &mut Cluster, kill_all: bool) {
    come_to_rest(cluster, kill_all);
    let auditor = cluster.add_client(0);
    let linked = cluster.history.records.iter().filter_map(|record| match record.call {
        Call::Change { change: Change::Link { file, .. }, .. } => Some(file.ino),
        _ => None,
    });
    let linked = linked.collect();
    // Nobody waits for the count that follows a removal, and it may yet charge a file that has several names.
    eventually(cluster, |cluster| match cluster.by(auditor).read(Read::Usage) {
        Ok(Value::Usage(usage)) if !usage.exporting && usage.silent_ranks == 0 => {
            check_rows(cluster, auditor)
        }
        usage => Err(format!("the ranks never come to rest: {usage:?}")),
    });
    cluster.run_for(seconds(5));
    compare(cluster, auditor, &linked);
    for whole in reported(cluster, auditor, None).iter().filter(|it| it.account.owner == Owner::Anyone) {
        Administrator::new(whole.tree.top, Owner::Anyone, QuotaLimits::default()).set(cluster, auditor);
    }
    compare(cluster, auditor, &BTreeSet::new());
    eventually(cluster, |cluster| check_rows(cluster, auditor));
}

pub fn reported(cluster: &mut Cluster, client: ClientId, tree: Option<TreeId>) -> Vec<Quota> {
    match ask(cluster, client, QuotaRequest::List { tree, after: None }) {
        QuotaAnswer::Quotas(quotas) => quotas,
        other => panic!("broken promise: a list of quotas is {other:?}"),
    }
}

fn compare(cluster: &mut Cluster, auditor: ClientId, linked: &BTreeSet<Ino>) {
    let tops: BTreeMap<_, _> =
        reported(cluster, auditor, None).iter().map(|it| (it.tree.top.ino, it.account.tree)).collect();
    let mut sums = BTreeMap::<Account, Amount>::new();
    for (ino, (core, inside)) in walk(cluster, auditor, &tops) {
        let charged: BTreeSet<_> = tops.values().copied().filter(|&tree| core.trees.contains(tree)).collect();
        let is_excused =
            linked.contains(&ino) && tops.get(&Ino::ROOT).is_none_or(|all| charged.contains(all));
        promise!(
            charged == inside || is_excused,
            "inode {ino} is in {inside:?}, and is charged to {charged:?}"
        );
        for &tree in &charged {
            for owner in [Owner::Anyone, Owner::User(core.uid), Owner::Group(core.gid)] {
                let sum = sums.entry(Account { tree, owner }).or_default();
                (sum.bytes, sum.files) = (sum.bytes + core.size - core.holes, sum.files + 1);
            }
        }
    }
    // Deleted files count until they are purged.
    eventually(cluster, |cluster| {
        let all = tops.values().flat_map(|&tree| reported(cluster, auditor, Some(tree)));
        let said: BTreeMap<_, _> =
            all.map(|it| (it.account, it.used)).filter(|it| it.1 != Amount::default()).collect();
        if said == sums {
            Ok(())
        } else {
            Err(format!("usage is wrong: it is {sums:?}, and rank 0 says {said:?}"))
        }
    });
}

/// Every inode that has a name, with the trees in which it has one.
fn walk(
    cluster: &mut Cluster,
    auditor: ClientId,
    tops: &BTreeMap<Ino, TreeId>,
) -> BTreeMap<Ino, (Core, BTreeSet<TreeId>)> {
    let root = cluster.by(auditor).read(Read::GetAttr { node: Handle::ROOT });
    let Ok(Value::Attr(root)) = root else { panic!("broken promise: the root is {root:?}") };
    let (mut found, mut unread) = (BTreeMap::new(), vec![(root, BTreeSet::new())]);
    while let Some((attr, mut inside)) = unread.pop() {
        inside.extend(tops.get(&attr.handle.ino).copied());
        if attr.core.kind == Kind::Directory {
            unread.extend(
                list(cluster, auditor, attr.handle).into_iter().map(|(_, child)| (child, inside.clone())),
            );
        }
        found.entry(attr.handle.ino).or_insert((attr.core, BTreeSet::new())).1.extend(inside);
    }
    found
}
