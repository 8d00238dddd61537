//! The state that is wholly in memory, and how a checkpoint stores it.

use futures::future::{join_all, try_join_all};
use rankfs_proto::{RankId, snapshot::SnapshotId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    failure::Fallible,
    format::{self, envelope::Place},
    objects::{Id, Object, Objects},
};

/// Sessions, results, grants and open transactions. A checkpoint clones it, and encodes the clone in a job.
pub trait Ledger: Clone + Default + Send + Sync + Serialize + DeserializeOwned + 'static {
    type Edit: Send + Serialize + DeserializeOwned + 'static;

    fn apply(&mut self, edit: Self::Edit);

    fn gatherer() -> impl Gather<Self::Edit> {
        Vec::new()
    }

    /// Whether a snapshot may need a retired rank. It is asked if that rank's manifest is too damaged to say.
    fn may_have_a_part(&self, _: SnapshotId, _: RankId) -> bool {
        true
    }
}

/// Takes the edits of one stretch of a replay, in order, and gives back any that come to the same.
pub trait Gather<E> {
    fn push(&mut self, edit: E);

    fn finish(self) -> Vec<E>;
}

impl<E> Gather<E> for Vec<E> {
    fn push(&mut self, edit: E) {
        Vec::push(self, edit);
    }

    fn finish(self) -> Vec<E> {
        self
    }
}

/// The default is the ledger of a new rank, which takes no object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredLedger {
    pub id: Id,
    pub parts: u16,
}

impl StoredLedger {
    pub fn objects(self) -> impl Iterator<Item = Object> {
        (0..self.parts).map(move |part| Object::Ledger(self.id, part.into()))
    }

    pub async fn write(objects: &Objects, id: Id, ledger: &impl Ledger, part_bytes: usize) -> Fallible<Self> {
        let mut plain = Vec::new();
        format::put(&mut plain, ledger);
        let pieces = plain.chunks(part_bytes.max(plain.len().div_ceil(u16::MAX.into())).max(1));
        let stored = StoredLedger { id, parts: pieces.len() as u16 };
        let writes = stored.objects().zip(pieces).map(|(object, piece)| {
            let mut bytes = Vec::new();
            Place { object: &objects.name(object), offset: 0 }.wrap(&[&format::compress(piece)], &mut bytes);
            objects.ensure(object, id.epoch, bytes.into())
        });
        let written = join_all(writes).await.into_iter().collect::<Fallible<()>>();
        objects.discard_unless(written.map(|()| stored), stored.objects()).await
    }

    pub async fn read<L: Ledger>(self, objects: &Objects) -> Fallible<L> {
        if self.parts == 0 {
            return Ok(L::default());
        }
        let reads = self.objects().map(|object| async move {
            let (bytes, _) = objects.load(object).await?;
            Place { object: &objects.name(object), offset: 0 }.decode(&bytes, format::decompress)
        });
        let plain = try_join_all(reads).await?.concat();
        format::take(&mut &plain[..]).map_err(|flaw| flaw.at(&objects.name(Object::Ledger(self.id, 0)), 0))
    }
}
