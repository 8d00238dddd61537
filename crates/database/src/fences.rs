//! Keeping the lease while an append hangs.
//!
//! One silent disk holds up every write to the objects that it has a copy of, for several seconds. If only appends
//! proved the lease, the rank would then answer nothing, though most calls need nothing from the store.
//!
//! So a rank has several empty *fence* objects, which the store spreads over its disks. A successor seals them all
//! before it begins to outwait the lease. A holder that writes to any one under its own epoch, and is not refused, has
//! therefore proved as much as by an append that was sent at the same moment. It does so only while its appends are late.
//! The write moves the fence's position, by which a successor can tell that there has been none (`follower/quiet.rs`).
//!
//! A read would not do. A disk that has been cut off and replaced may go on answering reads, but its copies take no write.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use rankfs_proto::{Epoch, Instant, machine::Job, mark, probe::Breach, time::HOLDER_LEASE};
use rankfs_store::Guard;

use crate::{
    bookmark,
    failure::{Failure, Fallible},
    journal::Writer,
    objects::{Object, Objects},
    undoing,
};

/// Even if half of all objects hang, one rank in 256 has none left.
const FENCES: u8 = 8;
/// They are written once this little is left of the lease.
const MARGIN: Duration = HOLDER_LEASE.checked_div(2).unwrap();
const RENEW_EVERY: Duration = HOLDER_LEASE.checked_div(4).unwrap();

/// One for each fence.
pub type Guards = Vec<Guard>;

pub fn all() -> impl Iterator<Item = Object> {
    (0..FENCES).map(Object::Fence)
}

pub async fn guards(objects: &Objects) -> Option<Guards> {
    try_join_all(all().map(|fence| objects.guard(fence))).await.ok()
}

/// Says whether it was sound. One that is lost or cannot be read is made anew: nobody can have written to that since.
pub async fn seal_or_replace(objects: &Objects, object: Object, epoch: Epoch) -> Fallible<bool> {
    match objects.seal(object, epoch).await {
        Err(failure) if failure.is_damage() => {
            if let Failure::Damaged(_) = failure {
                // A later successor may have replaced it meanwhile, and counts on its seal.
                objects.store.delete_up_to(&objects.name(object), epoch).await.map_err(Failure::Store)?;
            }
            objects.ensure(object, epoch, Default::default()).await?;
            objects.seal(object, epoch).await.map(|()| false)
        }
        other => other.map(|()| true),
    }
}

/// Returns their guards afterwards, unless one had to be made anew or cannot be read.
pub async fn seal_all(objects: &Objects, epoch: Epoch) -> Fallible<Option<Guards>> {
    let seal = |fence| seal_or_replace(objects, fence, epoch);
    let spared = u8::from(Breach::UnsealedFence.planted() && epoch > 1);
    let were_sound = try_join_all((spared..FENCES).map(|number| seal(Object::Fence(number)))).await?;
    let found = if were_sound.contains(&false) { None } else { guards(objects).await };
    // A guard that does not show the seal was read from before it, and may hide a later write.
    Ok(found.filter(|guards| guards.iter().all(|guard| guard.epoch >= epoch)))
}

async fn write(objects: &Objects, fence: Object, epoch: Epoch) -> Fallible<()> {
    let found = objects.guard(fence).await?;
    if undoing::is_from_before(found, epoch) {
        return Err(Failure::Fenced);
    }
    if found.epoch < epoch {
        objects.seal(fence, epoch).await?;
    }
    // Not `Objects::swap`, which takes a read's word that a refused write had landed before.
    let swap = objects.store.swap(&objects.name(fence), Guard { epoch, ..found }, Default::default());
    swap.await.map_err(Failure::Store)
}

/// Whether a holder that has met damage may store anew what it has in memory. It has left the bookmark as in `bookmarked`.
///
/// The manifest says whose the rank is. If that is lost, the fences do: a successor or a repair seals them all before it
/// changes anything, and a restore erases them.
///
/// If the bookmark has gone back, the whole store has, and blocks may have gone as well. A holder that went on would keep
/// an administrator from bringing the right store back.
pub async fn is_still_held(objects: &Objects, epoch: Epoch, bookmarked: bookmark::Guards) -> Fallible<bool> {
    let epoch_of = async |object| match objects.guard(object).await {
        Err(failure) if failure.is_damage() => Ok(None),
        other => other.map(|guard| Some(guard.epoch)),
    };
    let mut latest = epoch_of(Object::Manifest).await?;
    if latest.is_none() {
        for sealed in join_all(all().map(epoch_of)).await {
            latest = latest.max(sealed?);
        }
    }
    Ok(latest == Some(epoch) && !bookmark::has_gone_back(objects, epoch, bookmarked).await?)
}

pub struct Renewal {
    number: u8,
    sent: Instant,
    is_ours: bool,
}

#[derive(Default)]
pub struct Fences {
    /// A fence that hangs has one write waiting for it, and no more.
    is_busy: [bool; FENCES as usize],
    rest_until: Instant,
    lease_end: Instant,
}

impl Fences {
    pub fn lease_end(&self) -> Instant {
        self.lease_end
    }

    pub fn next_renewal_at(&self, journal: &Writer) -> Instant {
        // Until a holder has appended, nothing tells a successor that there is a lease to outwait.
        let has_appended = journal.lease_end > Instant(0);
        // Where the whole store is slow, more writes would only add to its load.
        let is_slow = journal.latency.usual() >= HOLDER_LEASE;
        if !has_appended || is_slow || self.is_busy.iter().all(|&is| is) {
            return Instant::NEVER;
        }
        self.rest_until.max(journal.lease_end.max(self.lease_end).minus(MARGIN))
    }

    pub fn renew(&mut self, now: Instant, objects: &Objects, epoch: Epoch) -> Vec<Job<Renewal>> {
        self.rest_until = now + RENEW_EVERY;
        let idle = (0..FENCES)
            .zip(&mut self.is_busy)
            .filter_map(|(number, is_busy)| (!std::mem::replace(is_busy, true)).then_some(number));
        let renew = |number| {
            let objects = objects.clone();
            Job::light(async move {
                let is_ours = write(&objects, Object::Fence(number), epoch).await.is_ok();
                Renewal { number, sent: now, is_ours }
            })
        };
        idle.map(renew).collect()
    }

    pub fn finish(&mut self, Renewal { number, sent, is_ours }: Renewal) {
        self.is_busy[usize::from(number)] = false;
        if is_ours {
            mark!("database: a fence proved the lease while an append was late");
            self.lease_end = self.lease_end.max(sent + HOLDER_LEASE);
        }
    }
}

#[test]
fn an_unreadable_fence_is_not_replaced_by_one_of_a_lower_epoch() {
    use futures::FutureExt;
    let store = rankfs_store::MemoryStore::default();
    let objects = Objects { store: std::sync::Arc::new(store.clone()), rank: 0 };
    let seal = |epoch| seal_all(&objects, epoch).now_or_never().unwrap();
    seal(5).unwrap();
    (0..FENCES).for_each(|number| store.make_unreadable(&objects.name(Object::Fence(number))).unwrap());
    assert!(seal(3).is_err());
    seal(6).unwrap();
}

#[cfg(test)]
mod with_stale_reads {
    use std::{any::Any, sync::Arc, sync::Mutex};

    use futures::FutureExt;
    use rankfs_store::{Layer, Layered, MemoryStore, Pending};

    use super::*;

    /// Reads of guards return these, from the last to the first.
    struct Stale(Mutex<Vec<Guard>>);

    impl Layer for Stale {
        fn around<T: Send + 'static>(&self, _: Option<&str>, mut operation: Pending<T>) -> Pending<T> {
            if let Some(read) = (&mut operation as &mut dyn Any).downcast_mut::<Pending<Guard>>() {
                *read = std::future::ready(Ok(self.0.lock().unwrap().pop().unwrap())).boxed();
            }
            operation
        }
    }

    /// The holder of epoch 1 has written the first fence once.
    fn objects_that_read(positions: &[u64]) -> Objects {
        let objects = Objects { store: Arc::new(MemoryStore::default()), rank: 0 };
        seal_all(&objects, 1).now_or_never().unwrap().unwrap();
        write(&objects, Object::Fence(0), 1).now_or_never().unwrap().unwrap();
        let guards = positions.iter().rev().map(|&position| Guard { epoch: 1, position }).collect();
        Objects { store: Arc::new(Layered(Stale(Mutex::new(guards)), objects.store)), rank: 0 }
    }

    #[test]
    fn a_deposed_holder_gets_no_lease() {
        let objects = objects_that_read(&[0, 1]);
        objects.seal(Object::Fence(0), 2).now_or_never().unwrap().unwrap();
        assert!(write(&objects, Object::Fence(0), 1).now_or_never().unwrap().is_err());
    }

    #[test]
    fn a_successor_does_not_take_the_fences_for_unmoved() {
        let objects = objects_that_read(&[0; FENCES as usize]);
        assert_eq!(seal_all(&objects, 2).now_or_never().unwrap(), Ok(None));
    }
}
