//! Deleting the rows of orphans and stubs, in an order that leaves no open handle without its trail.

use std::collections::BTreeSet;

use rankfs_proto::{Ino, RankId, control::Service, mark};

use crate::{
    namespace::{Node, Step, View, blocks_in},
    rows::{Key, Place, Purge, Stamp},
};

const CHUNKS_PER_STEP: usize = 4096;

/// What cannot go yet is queued again, for a later round.
pub fn purge(view: &mut View, items: &[(Key, Purge, bool)], draining: bool) -> Step<()> {
    let here = view.rank;
    for (_, item, _) in items {
        if let Purge::Orphan(ino) | Purge::Stub(ino, _) = *item {
            view.prefetch(here, Key::Inode(ino));
        }
    }
    let mut orphans = Vec::new();
    for (key, item, held) in items {
        view.delete(here, key.clone())?;
        match *item {
            // A rank that is draining passes its stubs to its heir.
            Purge::Stub(..) if draining => {}
            _ if *held => {
                mark!("rank: keeps an inode or a stub that is still open");
                view.plan.local.purges.push(*item);
            }
            Purge::Stub(ino, stamp) => purge_stub(view, ino, stamp)?,
            Purge::Orphan(ino) => orphans.extend(view.local(ino)?),
            Purge::Block(_) => {}
        }
    }
    orphans.sort_unstable_by_key(|orphan| orphan.ino);
    orphans.dedup_by_key(|orphan| orphan.ino);
    for orphan in &orphans {
        former_ranks(view, orphan).into_iter().for_each(|rank| view.prefetch(rank, Key::Inode(orphan.ino)));
    }
    orphans.iter().try_for_each(|orphan| purge_orphan(view, orphan))
}

fn former_ranks(view: &View, node: &Node) -> BTreeSet<RankId> {
    node.inode
        .came_from
        .iter()
        .map(|&rank| view.map.resolve(rank))
        .filter(|&rank| rank != view.rank)
        .collect()
}

fn purge_stub(view: &mut View, ino: Ino, stamp: Stamp) -> Step<()> {
    match view.get(view.rank, Key::Inode(ino))? {
        Some(Place::Moved { expires, .. }) if expires == Some(stamp) => {
            view.delete(view.rank, Key::Inode(ino))
        }
        _ => {
            mark!("rank: spares a stub that is newer than its purge");
            Ok(())
        }
    }
}

/// Has each former rank drop the orphan's stub once its own clients let go, and says whether any stub is left.
/// They are all pointed straight here in the same step, so that no rank's going breaks another's trail.
fn expire_stubs(view: &mut View, orphan: &Node) -> Step<bool> {
    let (here, key) = (view.rank, Key::Inode(orphan.ino));
    let mut stubs = Vec::new();
    for rank in former_ranks(view, orphan) {
        if let Some(Place::Moved { to, expires }) = view.peek(rank, &key)? {
            stubs.push((rank, expires.is_some() && view.map.resolve(to) == here));
        }
    }
    // A rank that is draining passes its stub to its heir first.
    if stubs.iter().all(|&(rank, _)| view.map.service(rank) == Some(Service::Serving)) {
        let stamp = (here, view.db.submitted());
        for &(rank, _) in stubs.iter().filter(|(_, expiring)| !expiring) {
            view.rely_on(rank, key.clone())?;
            view.put(rank, key.clone(), &Place::Moved { to: here, expires: Some(stamp) })?;
            view.part(rank).purges.push(Purge::Stub(orphan.ino, stamp));
        }
    }
    Ok(!stubs.is_empty())
}

fn purge_orphan(view: &mut View, orphan: &Node) -> Step<()> {
    let (here, ino) = (view.rank, orphan.ino);
    if view.exact_counts(orphan)?.links > 0 {
        return Ok(());
    }
    // A client that opened it on another rank may have no session here.
    if expire_stubs(view, orphan)? {
        view.plan.local.purges.push(Purge::Orphan(ino));
        return Ok(());
    }
    let (chunks, more) = view.chunks(orphan, 0, CHUNKS_PER_STEP)?;
    for (index, extents) in chunks {
        view.save_chunk(orphan, index, &[], blocks_in(&extents))?;
    }
    let locks = view.scan_fully(&Key::Locks(ino).encode(), &Key::Chunk(ino, 0).encode(), usize::MAX)?;
    locks.rows.into_iter().try_for_each(|(key, _)| view.delete(here, key))?;
    if more.is_some() || locks.resume.is_some() {
        view.plan.local.purges.push(Purge::Orphan(ino));
        return Ok(());
    }
    view.side_rows(orphan)?.into_iter().try_for_each(|(key, _)| view.delete(here, key))?;
    view.plan.local.inodes_added -= 1;
    view.delete(here, Key::Inode(ino))
}
