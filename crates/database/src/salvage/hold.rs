//! Keeping holders out of the ranks that are being repaired, and changing all those ranks as one.
//!
//! A held rank's manifest is followed by a notice, at which every server stops. So the store keeps them out, whatever
//! becomes of the repair, and whether or not any monitor runs.
//!
//! Each rank's notice first gets its new manifest. The last one to get it is marked as deciding, and only then is any rank
//! released, that one last. So a repair that was killed has either changed nothing, or can be finished.

use std::{collections::BTreeSet, time::Duration};

use rankfs_proto::{Epoch, RankId, ids::Generation};
use rankfs_store::{SharedStore, overwrite, version_if_any};
use serde::{Deserialize, Serialize};

use super::{manifest, problem_of};
use crate::{
    Failure,
    failure::Fallible,
    fences,
    manifest::{Manifest, wrap},
    objects::{Id, Object, Objects},
};

/// Even an idle holder writes eight times a second. So the looks outlast one that is starved or held up for a while.
const LOOKS_FOR_A_HOLDER: usize = 12;
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

#[derive(Serialize, Deserialize)]
pub struct Notice {
    /// Tells one repair from another. A later one takes the rank from an earlier.
    run: u64,
    next: Option<Manifest>,
    decides: bool,
}

pub struct Hold {
    pub(super) objects: Objects,
    run: u64,
    /// No holder has worked under it, and none ever will.
    pub(super) epoch: Epoch,
    pub(super) next: Option<Manifest>,
}

pub async fn is_held(store: &SharedStore, rank: RankId) -> Result<bool, Failure> {
    Ok(notice_of(&Objects { store: store.clone(), rank }).await?.is_some())
}

/// Whether a server is writing to the rank's journal or its fences. One does that whatever has become of the monitors.
pub async fn has_a_holder(store: &SharedStore, rank: RankId) -> Result<bool, Failure> {
    let objects = Objects { store: store.clone(), rank };
    let mut written = objects.list().await?;
    written.retain(|object| matches!(object, Object::Segment(_)));
    written.extend(fences::all());
    let positions = async || {
        let mut all = Vec::new();
        for &object in &written {
            let position = match objects.guard(object).await {
                Err(Failure::Damaged(_)) => objects.remains(object).await.map(|bytes| bytes.len() as u64),
                other => other.map(|guard| guard.position),
            };
            all.push(problem_of(&position).map(|_| position.ok())?);
        }
        Fallible::Ok(all)
    };
    let at_first = positions().await?;
    for _ in 0..LOOKS_FOR_A_HOLDER {
        store.pause(BETWEEN_LOOKS).await;
        if positions().await? != at_first {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn notice_of(objects: &Objects) -> Fallible<Option<Notice>> {
    let loaded = manifest::load(objects, Object::Manifest).await;
    problem_of(&loaded)?;
    Ok(loaded.ok().and_then(|(_, notice, _)| notice))
}

/// Releases the ranks of a repair that had decided. Says whether there was one.
pub async fn finish_interrupted(store: &SharedStore, ranks: &[RankId]) -> Result<bool, Failure> {
    let mut held = Vec::new();
    for &rank in ranks {
        let objects = Objects { store: store.clone(), rank };
        held.extend(notice_of(&objects).await?.map(|notice| (objects, notice)));
    }
    held.sort_by_key(|(_, notice)| notice.decides);
    let Some(run) = held.last().filter(|(_, it)| it.decides).map(|(_, it)| it.run) else { return Ok(false) };
    for (objects, notice) in held.into_iter().filter(|(_, notice)| notice.run == run) {
        Hold { objects, run, epoch: 0, next: notice.next }.release().await?;
    }
    Ok(true)
}

impl Hold {
    /// Fences the rank's holder, and keeps out all later ones. `known` is the highest epoch that the monitors have given.
    pub async fn take(store: &SharedStore, rank: RankId, known: Epoch, run: u64) -> Result<Hold, Failure> {
        let objects = Objects { store: store.clone(), rank };
        while Hold::post_notice(&objects, known, run).await.map(|()| false).or_else(is_overtaken)? {}
        // Whoever has read the manifest without the notice had sealed it before.
        let epoch = objects.guard(Object::Manifest).await?.epoch + 1;
        let hold = Hold { objects, run, epoch, next: None };
        hold.fence().await.map(|()| hold)
    }

    /// The first that may hold the rank afterwards.
    pub fn next_epoch(&self) -> Epoch {
        self.epoch + 1
    }

    async fn post_notice(objects: &Objects, known: Epoch, run: u64) -> Fallible<()> {
        let found = objects.guard(Object::Manifest).await;
        if problem_of(&found)?.is_none() {
            // A holder takes a swap within its own epoch for its own.
            problem_of(&objects.seal(Object::Manifest, found?.epoch.max(known) + 1).await)?;
        }
        let (store, name) = (&objects.store, objects.name(Object::Manifest));
        let seen = version_if_any(store, &name).await.map_err(Failure::Store)?;
        let found = objects.load(Object::Manifest).await.map(|(_, guard)| guard);
        problem_of(&found)?;
        if notice_of(objects).await?.is_some_and(|notice| notice.decides) {
            return Err(taken_over());
        }
        let mut manifest = manifest::best(objects).await?.unwrap_or_default().0;
        manifest.version = manifest.version.max(found.as_ref().map_or(0, |guard| guard.position)) + 1;
        let bytes = wrap(objects, Object::Manifest, &(manifest, Notice { run, next: None, decides: false }));
        let posted = match found {
            Ok(guard) => store.swap(&name, guard, bytes).await,
            Err(_) => {
                let listed = objects.list().await?.into_iter();
                let writers =
                    listed.filter_map(|it| if let Object::Segment(id) = it { Some(id.epoch) } else { None });
                let sealers = fences::guards(objects).await.into_iter().flatten().map(|guard| guard.epoch);
                overwrite(store, &name, seen, writers.chain(sealers).fold(known, Epoch::max), bytes).await
            }
        };
        posted.map_err(|error| match error {
            rankfs_store::StoreError::Refused => Failure::Fenced,
            other => Failure::Store(other),
        })
    }

    async fn fence(&self) -> Fallible<()> {
        let (objects, epoch) = (&self.objects, self.next_epoch());
        fences::seal_all(objects, epoch).await.map(|_| false).or_else(is_overtaken)?;
        // The holder may go on to a new segment until its last one is sealed.
        let (mut sealed, mut unsealed) = (BTreeSet::new(), vec![Object::Manifest]);
        while !unsealed.is_empty() {
            for object in unsealed {
                problem_of(&objects.seal(object, epoch).await.map(|()| false).or_else(is_overtaken))?;
                sealed.insert(object);
            }
            unsealed = objects.list().await?;
            unsealed.retain(|object| matches!(object, Object::Segment(_)) && !sealed.contains(object));
        }
        Ok(())
    }

    /// Puts every rank's [rewritten](super::Salvage::rewrite) state in force, and lets holders in again.
    pub async fn commit(holds: Vec<Hold>) -> Result<(), Failure> {
        for (index, hold) in holds.iter().enumerate() {
            let notice = Notice { run: hold.run, next: hold.next.clone(), decides: index + 1 == holds.len() };
            hold.swap(None, &notice).await?;
        }
        for hold in holds {
            hold.release().await?;
        }
        Ok(())
    }

    async fn release(self) -> Fallible<()> {
        let (objects, manifest) = (&self.objects, self.swap(self.next.as_ref(), &()).await?);
        let first = manifest.checkpoint.position.segment;
        let spare = Object::SpareManifest(Id { epoch: first.epoch, number: manifest.version });
        objects.ensure(spare, first.epoch, wrap(objects, spare, &manifest)).await?;
        // A standby that still follows one of these finds out only by its going. The next holder deletes the rest.
        for object in objects.list().await? {
            if matches!(object, Object::Segment(id) if id < first) {
                objects.delete(object, Generation::of(first.epoch)).await?;
            }
        }
        Ok(())
    }

    /// Stores the manifest, or another, with this after it. Servers that try the rank move its epoch all the while.
    async fn swap(&self, other: Option<&Manifest>, notice: &impl Serialize) -> Fallible<Manifest> {
        let objects = &self.objects;
        loop {
            let (stored, posted, guard) = manifest::load(objects, Object::Manifest).await?;
            if posted.is_none_or(|posted| posted.run != self.run) {
                return Err(taken_over());
            }
            let version = stored.version.max(guard.position) + 1;
            let manifest = Manifest { version, ..other.cloned().unwrap_or(stored) };
            let bytes = wrap(objects, Object::Manifest, &(&manifest, notice));
            if !objects.swap(Object::Manifest, guard, bytes).await.map(|()| false).or_else(is_overtaken)? {
                return Ok(manifest);
            }
        }
    }
}

fn is_overtaken(failure: Failure) -> Fallible<bool> {
    if failure == Failure::Fenced { Ok(true) } else { Err(failure) }
}

fn taken_over() -> Failure {
    Failure::Damaged("another repair is at work: let it end, and then run one again".into())
}
