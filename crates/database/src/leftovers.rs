//! What a restore finds in the data pool that its backup does not need.
//!
//! Those blocks and packs were written after the backup, or are only older backups'. No row or catalog names them, so
//! nothing else would ever delete them. But other backups need them for as long as the snapshot stays that the restore has
//! left. So the restore stores lists of them, and rank 0 works those off once that snapshot has gone.

use futures::{StreamExt, TryStreamExt, stream};
use rankfs_proto::ids::Generation;
use rankfs_store::SharedStore;

use crate::{
    Failure,
    failure::Fallible,
    format::{self, envelope::Place},
    manifest::wrap,
    objects::{Id, Object, Objects},
};

const NAMES_PER_LIST: usize = 10_000;
const DELETIONS_AT_ONCE: usize = 32;

/// The names must be of objects in the data pool that none of the restored ranks needs.
pub async fn store(store: SharedStore, generation: Generation, names: &[String]) -> Result<(), Failure> {
    let (objects, epoch) = (Objects { store, rank: 0 }, generation.first_epoch());
    for (number, names) in (0..).zip(names.chunks(NAMES_PER_LIST)) {
        let list = Object::Leftovers(Id { epoch, number });
        objects.ensure(list, epoch, wrap(&objects, list, &names)).await?;
    }
    Ok(())
}

/// Deletes all that a list names. A damaged one names nothing.
pub(crate) async fn delete(
    objects: &Objects,
    data: &SharedStore,
    list: Object,
    deleter: Generation,
) -> Fallible<()> {
    let place = Place { object: &objects.name(list), offset: 0 };
    let read =
        objects.load(list).await.and_then(|(bytes, _)| place.decode(&bytes, |mut it| format::take(&mut it)));
    let names: Vec<String> = match read {
        Err(failure) if failure.is_damage() => return Ok(()),
        other => other?,
    };
    let deletions = stream::iter(names).map(|name| data.delete_up_to(&name, deleter.last_epoch()));
    deletions.buffer_unordered(DELETIONS_AT_ONCE).try_collect().await.map_err(Failure::Store)
}
