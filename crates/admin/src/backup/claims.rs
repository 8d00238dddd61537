//! A restore's claim to its generation. Only the data pool can remember earlier restores, since one backup may be
//! restored twice. Each leaves an object there, which says where it puts the metadata.
//!
//! Having claimed, a restore seals the backup's blocks and packs against holders of earlier generations. If it gets no
//! further, the old file system may be started again, and must be able to free those. A server cannot tell a restore
//! that has ended from one that is slow, so the two race to settle the claim: the restore before it erases anything, and
//! the server before its first deletion. Whoever comes second gives way.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rankfs_proto::ids::Generation;
use rankfs_store::{Layer, Layered, Pending, Places, SharedStore, StoreError, create_exactly};

/// Where the metadata goes, and a random number that tells one restore from another. Its outcome follows, once it has one.
type Claim = (Places, u64);

/// Its outcome is one of these. The restore may have replaced the file system.
const CONFIRMED: u8 = 1;
/// The restore has erased nothing and never will, or it has been undone.
const ABANDONED: u8 = 2;
const TRIES: u32 = 8;

pub fn object(generation: u8) -> String {
    format!("generation.{generation}")
}

pub fn owner(claim: &[u8]) -> Option<Places> {
    postcard::take_from_bytes::<Claim>(claim).ok().map(|((places, _), _)| places)
}

pub async fn make(data: &SharedStore, generation: Generation, places: Places) -> Result<()> {
    let claim = postcard::to_extend::<Claim, _>(&(places, rand::random()), Vec::new())?;
    match create_exactly(data, &object(generation.0), 0, claim.into()).await {
        Err(StoreError::Exists) => bail!("another restore has begun meanwhile, so this one changed nothing"),
        other => other.context("cannot write to the data pool"),
    }
}

/// After this the restore's seals hold for good. False if a server has come first.
pub async fn confirm(data: &SharedStore, generation: Generation) -> Result<bool> {
    Ok(settle(data, generation, CONFIRMED).await.context("cannot write to the data pool")? == Some(CONFIRMED))
}

/// For the file system of generation `own`, which has been put back and must be able to free what later restores have sealed.
/// Returns the last generation that has been claimed.
pub async fn take_back_after(data: &SharedStore, own: Generation) -> Result<Generation> {
    let mut last = own;
    for generation in own.0 + 1..=Generation::LAST.0 {
        let name = object(generation);
        let (claim, guard) = match data.load(&name).await {
            Err(StoreError::Missing | StoreError::Damaged(_)) => continue,
            loaded => loaded.context("cannot read the data pool")?,
        };
        last = Generation(generation);
        if let Ok((_, outcome @ ([] | [CONFIRMED]))) = postcard::take_from_bytes::<Claim>(&claim) {
            let abandoned = [&claim[..claim.len() - outcome.len()], &[ABANDONED]].concat();
            data.swap(&name, guard, abandoned.into()).await.context("cannot write to the data pool")?;
        }
    }
    Ok(last)
}

/// Gives the claim this outcome unless it has one, and returns the one that it has. None if there is no sound claim.
async fn settle(data: &SharedStore, generation: Generation, outcome: u8) -> Result<Option<u8>, StoreError> {
    let (name, mut last_error) = (object(generation.0), StoreError::Refused);
    for _ in 0..TRIES {
        let (claim, guard) = match data.load(&name).await {
            Err(StoreError::Missing | StoreError::Damaged(_)) => return Ok(None),
            loaded => loaded?,
        };
        match postcard::take_from_bytes::<Claim>(&claim) {
            Ok((_, [])) => {}
            Ok((_, &[settled])) => return Ok(Some(settled)),
            _ => return Ok(None),
        }
        // Whatever came of it, the next reading shows.
        let swapped = data.swap(&name, guard, [&claim[..], &[outcome]].concat().into()).await;
        last_error = swapped.err().unwrap_or(last_error);
    }
    Err(last_error)
}

/// The data pool for a server, whose deletions spare nothing for the sake of a restore that was not carried out.
pub fn without_abandoned_restores(data: SharedStore) -> SharedStore {
    Arc::new(Layered(PastAbandoned::default(), data))
}

/// Once it is known: a holder's generation, and the last of the abandoned ones that come straight after it.
#[derive(Default)]
struct PastAbandoned(Arc<Mutex<Option<(Generation, Generation)>>>);

impl Layer for PastAbandoned {
    fn around<T: Send + 'static>(&self, _: Option<&str>, operation: Pending<T>) -> Pending<T> {
        operation
    }

    fn delete_up_to(&self, data: &SharedStore, name: &str, epoch: u64) -> Pending<()> {
        let own = Generation::of(epoch);
        if own >= Generation::LAST || epoch != own.last_epoch() {
            return data.delete_up_to(name, epoch);
        }
        let (known, data, name) = (self.0.clone(), data.clone(), name.to_owned());
        Box::pin(async move {
            let cached = known.lock().filter(|(of, _)| *of == own);
            let last = match cached {
                Some((_, last)) => last,
                None => abandon_claims_after(&data, own).await?,
            };
            *known.lock() = Some((own, last));
            data.delete_up_to(&name, last.last_epoch()).await
        })
    }
}

async fn abandon_claims_after(data: &SharedStore, own: Generation) -> Result<Generation, StoreError> {
    let mut last = own;
    while last < Generation::LAST && settle(data, Generation(last.0 + 1), ABANDONED).await? == Some(ABANDONED)
    {
        last.0 += 1;
    }
    Ok(last)
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use rankfs_store::MemoryStore;

    use super::*;

    fn pool_with_a_block() -> SharedStore {
        let data: SharedStore = Arc::new(MemoryStore::new());
        block_on(data.create("block", 0, "contents".into())).unwrap();
        data
    }

    fn begin_restore(data: &SharedStore, number: u8) -> Generation {
        let places = Places { metadata: "metadata".into(), data: "data".into() };
        block_on(make(data, Generation(number), places)).unwrap();
        block_on(data.seal("block", Generation(number).first_epoch())).unwrap();
        Generation(number)
    }

    /// By a holder of the first generation.
    fn is_deleted_by(server: &SharedStore) -> bool {
        block_on(server.delete_up_to("block", Generation(0).last_epoch())).unwrap();
        block_on(server.guard("block")).is_err()
    }

    #[test]
    fn what_interrupted_restores_have_sealed_is_freed_and_they_cannot_go_on() {
        let data = pool_with_a_block();
        let begun = [1, 2].map(|number| begin_restore(&data, number));
        assert!(is_deleted_by(&without_abandoned_restores(data.clone())));
        assert!(begun.into_iter().all(|generation| !block_on(confirm(&data, generation)).unwrap()));
    }

    #[test]
    fn a_confirmed_restore_keeps_what_it_has_sealed_whatever_came_before_and_after() {
        let data = pool_with_a_block();
        begin_restore(&data, 1);
        assert!(block_on(confirm(&data, begin_restore(&data, 2))).unwrap());
        begin_restore(&data, 3);
        assert!(!is_deleted_by(&without_abandoned_restores(data.clone())));
        assert!(block_on(confirm(&data, Generation(3))).unwrap());
    }

    #[test]
    fn a_server_that_has_ended_one_restore_is_fenced_by_the_next() {
        let data = pool_with_a_block();
        begin_restore(&data, 1);
        let server = without_abandoned_restores(data.clone());
        block_on(server.delete_up_to("another", Generation(0).last_epoch())).unwrap();
        let next = begin_restore(&data, 2);
        assert!(!is_deleted_by(&server));
        assert!(block_on(confirm(&data, next)).unwrap());
    }
}
