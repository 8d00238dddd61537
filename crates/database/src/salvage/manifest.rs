//! Finds the newest manifest that can be read.

use rankfs_proto::Epoch;
use rankfs_store::Guard;

use super::{Harm, Remedy, hold::Notice, problem_of};
use crate::{
    Failure,
    failure::Fallible,
    format::{self, envelope::Place},
    manifest::Manifest,
    objects::{Object, Objects},
};

/// The manifest or a spare, whether or not a repair holds the rank.
pub async fn load(objects: &Objects, object: Object) -> Fallible<(Manifest, Option<Notice>, Guard)> {
    let (bytes, guard) = objects.load(object).await?;
    Place { object: &objects.name(object), offset: 0 }.decode(&bytes, |mut body| {
        let manifest = format::take(&mut body)?;
        Ok((manifest, (!body.is_empty()).then(|| format::take(&mut body)).transpose()?, guard))
    })
}

/// None if the rank has never stored anything.
pub async fn best(objects: &Objects) -> Fallible<Option<(Manifest, Option<Harm>)>> {
    // A spare is written after its manifest, so it is read before.
    let (listed, mut spare) = (objects.list().await?, None::<(Epoch, Manifest)>);
    for &object in &listed {
        let Object::SpareManifest(id) = object else { continue };
        let loaded = load(objects, object).await;
        problem_of(&loaded)?;
        // A deposed holder may have left one late, whose version says nothing.
        let found = loaded.map(|(it, ..)| (id.epoch, it));
        spare = spare
            .into_iter()
            .chain(found)
            .max_by_key(|(epoch, it)| (*epoch, it.version, it.checkpoint.position.volume));
    }
    let (name, loaded) = (objects.name(Object::Manifest), load(objects, Object::Manifest).await);
    let mut problem = problem_of(&loaded)?;
    if let Ok((_, None, _)) = loaded {
        problem = problem_of(&Manifest::read(objects).await)?;
    }
    // A holder that has lost its manifest leaves a later checkpoint under the same version. That still counts if the
    // manifest has been put back, unless a successor has gone on from there. Each makes a segment as it begins.
    let is_later = |epoch, spare: &Manifest, stored: &Manifest| {
        let has_a_successor = listed.iter().any(|it| matches!(it, Object::Segment(id) if id.epoch > epoch));
        let has_more = spare.checkpoint.position.volume > stored.checkpoint.position.volume;
        spare.version > stored.version || (spare.version == stored.version && has_more && !has_a_successor)
    };
    let manifest = match (loaded, spare) {
        (Ok((stored, ..)), Some((epoch, spare)))
            if is_later(epoch, &spare, &stored) && epoch >= stored.checkpoint.position.segment.epoch =>
        {
            problem = Some(format!("{name} is an older copy"));
            spare
        }
        (Ok((manifest, ..)), _) | (Err(_), Some((_, manifest))) => manifest,
        (Err(_), None) => match before_any_checkpoint(objects, &listed).await? {
            Some(manifest) => manifest,
            None => return Ok(None),
        },
    };
    Ok(Some((manifest, problem.map(|problem| Harm { object: name, problem, remedy: Remedy::Rebuild }))))
}

/// A young rank may have no spare yet, but then its journal has everything.
async fn before_any_checkpoint(objects: &Objects, listed: &[Object]) -> Fallible<Option<Manifest>> {
    let mut first = None;
    for &object in listed {
        match object {
            Object::Segment(id) => {
                let found = objects.guard(object).await;
                let is_used = problem_of(&found)?.is_some() || found?.position > 0;
                first = first.into_iter().chain(is_used.then_some(id)).min()
            }
            Object::Table(..) | Object::Ledger(..) => {
                return Err(Failure::Damaged(format!(
                    "{} and its spare are both lost, and nothing else says which tables count: put either back, or \
                     use `rankfs restore`",
                    objects.name(Object::Manifest)
                )));
            }
            _ => {}
        }
    }
    if first.is_none() && objects.find(Object::Formatted).await?.is_none() {
        return Ok(None);
    }
    let mut manifest = Manifest::default();
    manifest.checkpoint.position.segment = first.unwrap_or_default();
    Ok(Some(manifest))
}
