//! The steps that empty a rank which is to retire.

use rankfs_database::Seq;
use rankfs_proto::{Handle, Ino, RankId, mark, snapshot::SnapshotId};

use crate::{
    rows::{self, Export, Key, Place, Purge},
    stop::{Step, Stop},
    view::{TaskName, View},
};

/// Does for each inode what its kind calls for, and returns how many that took in this step.
/// Once the rank is `closed`, only stubs are left.
pub fn evacuate(view: &mut View, inodes: &[Ino], heir: RankId, closed: bool) -> Step<usize> {
    if closed {
        inodes.iter().for_each(|&ino| view.prefetch(heir, Key::Inode(ino)));
    }
    for (done, &ino) in inodes.iter().enumerate() {
        if done > 0 && !view.has_room() {
            return Ok(done);
        }
        if view.host.begin(TaskName("the drain of", Some(ino))) {
            if closed { pass_on_stub(view, ino, heir) } else { send_off(view, ino, heir) }?;
        }
    }
    Ok(inodes.len())
}

/// Moves an inode now if that takes one step, and otherwise leaves it to migration.
fn send_off(view: &mut View, ino: Ino, heir: RankId) -> Step<()> {
    let Some(mut node) = view.local(ino)? else { return Ok(()) };
    if !node.directory().is_ok_and(|directory| !directory.removed) {
        let is_orphan = view.exact_counts(&node)?.links == 0;
        if node.is_directory() {
            view.move_directory(&mut node, heir)?;
        } else {
            view.move_if_small(&mut node, heir)?;
        }
        if node.rank == heir {
            view.part(heir).purges.extend(is_orphan.then(|| node.purge()));
            return Ok(());
        }
    } else if node.inode.parent != ino && view.local(node.inode.parent)?.is_some() {
        // Its parent's move will order its own. Side by side, they would cast the same shadows and undo each other.
        return Ok(());
    }
    let (here, key) = (view.rank, Key::Export(ino));
    if view.get_raw(here, key.clone())?.is_none() {
        view.put(here, key, &Export::new(heir, true))?;
    }
    Ok(())
}

/// The heir's stub must point straight at the inode: a chain that led back through this rank would be a loop.
fn pass_on_stub(view: &mut View, ino: Ino, heir: RankId) -> Step<()> {
    let stub = match view.node(Handle { ino, rank: view.rank }) {
        Ok(node) if node.rank == heir => return Ok(()),
        Ok(node) => Some(Place::Moved { to: node.rank, expires: None }),
        Err(Stop::Fail(_)) => None,
        Err(stop) => return Err(stop),
    };
    if let Some(Place::Here(_)) = view.get(heir, Key::Inode(ino))? {
        return Ok(());
    }
    view.write(heir, Key::Inode(ino), stub.as_ref().map(rows::encode))
}

/// A rank retires long before its watch ends, so its heir takes that over, and the blocks that snapshots keep.
/// What does not fit in this step waits for the drain's next pass. `cuts` are the snapshots, each with its last record.
pub fn pass_on_watched(view: &mut View, keys: &[Key], heir: RankId, cuts: &[(SnapshotId, Seq)]) -> Step<()> {
    for key in keys {
        mark!("rank: passes its watch for late uploads to its heir");
        let garbage: Option<Purge> = view.get(view.rank, key.clone())?;
        let later = cuts.iter().find(|(_, cut)| matches!(key, Key::Freed(freed, _) if freed <= cut));
        if let Some((garbage, before)) = garbage.and_then(Purge::into_blocks) {
            view.part(heir).purges.push(Purge::of_blocks(garbage, before.or(later.map(|&(id, _)| id))));
        }
        view.delete(view.rank, key.clone())?;
        if !view.has_room() {
            break;
        }
    }
    Ok(())
}
