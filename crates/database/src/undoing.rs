//! Keeping the servers of a restore that has been undone away from the file system that is back.
//!
//! Everywhere else the higher epoch wins. But an undoing brings back an earlier generation, and a server of the later one may
//! only have been frozen. A restore makes every object anew in its own generation. So a server that meets one of an earlier
//! generation where it expects its own knows that its file system has gone. A cluster that was never restored pays nothing.

use rankfs_proto::{Epoch, ids::Generation};
use rankfs_store::Guard;

use crate::{
    Failure,
    failure::Fallible,
    objects::{Object, Objects},
};

/// An object that an administrator has put back by hand has epoch 0, whatever its generation.
pub fn is_from_before(found: Guard, epoch: Epoch) -> bool {
    found.epoch != 0 && Generation::of(found.epoch) < Generation::of(epoch)
}

/// Comes before a successor seals anything, since no later holder could pass its epoch.
pub async fn ensure_not_undone(objects: &Objects, epoch: Epoch) -> Fallible<()> {
    if Generation::of(epoch) == Generation::default() {
        return Ok(());
    }
    match objects.guard(Object::Manifest).await {
        Ok(found) if is_from_before(found, epoch) => Err(Failure::Damaged(format!(
            "cannot use {}: it is from before the last restore. Unless that was undone, restore the latest copy",
            objects.name(Object::Manifest)
        ))),
        Err(failure) if !failure.is_damage() => Err(failure),
        _ => Ok(()),
    }
}

/// The rank's objects, or none if they may be another generation's. The holder deletes those that it has no use for.
pub async fn list_own(objects: &Objects, epoch: Epoch) -> Fallible<Vec<Object>> {
    let listed = objects.list().await?;
    if Generation::of(epoch) == Generation::default() {
        return Ok(listed);
    }
    match objects.guard(Object::Manifest).await {
        Ok(found) if !is_from_before(found, epoch) => Ok(listed),
        Err(failure) if !failure.is_damage() => Err(failure),
        _ => Ok(Vec::new()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use rankfs_store::MemoryStore;

    use super::*;

    #[test]
    fn a_server_of_an_undone_restore_claims_nothing_and_finds_no_garbage() {
        let (objects, later) =
            (Objects { store: Arc::new(MemoryStore::new()), rank: 0 }, Generation(1).first_epoch());
        for object in [Object::Manifest, Object::Table(Default::default(), 0)] {
            objects.ensure(object, 5, Default::default()).now_or_never().unwrap().unwrap();
        }
        let outcome = || {
            let may_claim = ensure_not_undone(&objects, later + 1).now_or_never().unwrap().is_ok();
            (may_claim, list_own(&objects, later + 1).now_or_never().unwrap().unwrap().len())
        };
        assert_eq!(outcome(), (false, 0));
        objects.seal(Object::Manifest, later).now_or_never().unwrap().unwrap();
        assert_eq!(outcome(), (true, 1));
    }
}
