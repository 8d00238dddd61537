//! A pack as the data pool holds it, and the operations on it.
//!
//! A pack is a row of entries. Each is a key and a compressed tail, sealed with AES-128-GCM under a key that only
//! this pack has, with the entry's offset as the nonce. Every client can read the data pool, and none is ever told a
//! pack's key, so the tag is both the checksum and the proof against forgery. An entry begins with its own lengths,
//! so whoever has the manifest can salvage a pack without any table.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select, try_join_all};
use rankfs_proto::{RankId, ids::Generation};
use rankfs_store::{Pending, StoreError, read_around};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::{
    failure::{Failure, Fallible},
    format::{self, row::Row},
    objects::{Id, Object, Objects},
};

/// Reading over dead entries costs less than another read, up to about this many bytes.
const MAX_SKIPPED_BYTES: u32 = 128 << 10;
const MAX_READ_BYTES: u32 = 1 << 20;
const READS_AT_ONCE: usize = 8;

/// A job numbers its packs from 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    pub writer: Id,
    pub part: u32,
}

/// Where an entry lies. In a table, it comes before the value's head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pointer {
    pub pack: PackId,
    pub offset: u32,
    pub length: u32,
}

impl Pointer {
    /// The pointer and the head that make up a packed value.
    pub fn split(mut packed: &[u8]) -> Option<(Pointer, &[u8])> {
        format::take(&mut packed).ok().map(|pointer| (pointer, packed))
    }

    pub fn of(row: Row) -> Option<Pointer> {
        row.value.filter(|_| row.is_packed).and_then(Pointer::split).map(|(pointer, _)| pointer)
    }

    pub fn end(self) -> u32 {
        self.offset.saturating_add(self.length)
    }
}

/// Appends an entry that has yet to be sealed.
pub fn put_entry(key: &[u8], tail: &[u8], out: &mut Vec<u8>) {
    Row::new(key, Some(&format::compress(tail))).put(out);
    out.extend([0; MAX_TAG_LEN]);
}

/// The tail in an entry that has been opened, if it belongs to this key.
pub fn tail_of(key: &[u8], mut opened: &[u8]) -> Option<Vec<u8>> {
    let row = Row::take(&mut opened).ok().filter(|row| row.key == key)?;
    format::decompress(row.value?).ok()
}

pub struct Cipher(LessSafeKey);

impl Cipher {
    /// Seals an entry whose last bytes are room for the tag.
    pub fn seal(&self, offset: u32, entry: &mut [u8]) {
        let (plain, room) = entry.split_at_mut(entry.len() - MAX_TAG_LEN);
        let tag = self.0.seal_in_place_separate_tag(nonce(offset), Aad::empty(), plain);
        room.copy_from_slice(tag.expect("an entry is short enough").as_ref());
    }

    /// `None` unless this is just what was sealed at that place.
    pub fn open<'a>(&self, offset: u32, entry: &'a mut [u8]) -> Option<&'a [u8]> {
        self.0.open_in_place(nonce(offset), Aad::empty(), entry).ok().map(|plain| &*plain)
    }
}

fn nonce(offset: u32) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..4].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// One rank's packs.
#[derive(Clone)]
pub struct PackStore {
    pub data: Objects,
    pub secret: [u8; 32],
    /// How long a job waits for the data pool.
    pub patience: Duration,
}

impl PackStore {
    /// Another rank's. Reading those takes that rank's secret too.
    pub fn of(&self, rank: RankId) -> PackStore {
        PackStore { data: Objects { rank, ..self.data.clone() }, ..self.clone() }
    }

    pub fn name(&self, pack: PackId) -> String {
        self.data.name(Object::Pack(pack))
    }

    /// No name is ever used for two packs, so no key is.
    pub fn cipher(&self, pack: PackId) -> Cipher {
        let key = blake3::keyed_hash(&self.secret, self.name(pack).as_bytes());
        let key = UnboundKey::new(&AES_128_GCM, &key.as_bytes()[..AES_128_GCM.key_len()]);
        Cipher(LessSafeKey::new(key.expect("the key has the right length")))
    }

    /// Tries once only. A second try could leave the first in flight, to bring the pack back after its deletion.
    pub async fn write(&self, pack: PackId, bytes: Bytes) -> Fallible<()> {
        self.in_time(pack, self.data.store.create(&self.name(pack), pack.writer.epoch, bytes)).await
    }

    /// Bytes that are missing or unreadable are left out or zeros, and so show as damage to each entry that has any.
    pub async fn read(&self, pack: PackId, offset: u32, length: usize) -> Fallible<Bytes> {
        let read =
            |offset, length| self.within_patience(self.data.store.read(&self.name(pack), offset, length));
        match read_around(offset.into(), length, read).await {
            Err(StoreError::Missing | StoreError::Damaged(_)) => Ok(Bytes::new()),
            other => other.map_err(|error| Failure::DataPool(pack, error)),
        }
    }

    pub async fn delete(&self, pack: PackId, deleter: Generation) -> Fallible<()> {
        self.in_time(pack, self.data.store.delete_up_to(&self.name(pack), deleter.last_epoch())).await
    }

    /// Succeeds if the pool answers for this pack, and has so much room.
    pub async fn probe(&self, pack: PackId, room: u64) -> Fallible<()> {
        self.read(pack, 0, 1).await?;
        let space = self.in_time(pack, self.data.store.space()).await?;
        if space.free_bytes >= room { Ok(()) } else { Err(Failure::DataPool(pack, StoreError::Full)) }
    }

    /// Reads many entries in few reads, and visits each one opened, or as `None` if it is damaged.
    pub async fn read_each<T: Send + Sync>(
        &self,
        mut wanted: Vec<(Pointer, T)>,
        mut visit: impl FnMut(Pointer, &T, Option<&[u8]>) + Send,
    ) -> Fallible<()> {
        wanted.sort_unstable_by_key(|(pointer, _)| *pointer);
        let runs: Vec<_> = wanted.chunk_by(|(a, _), (b, _)| can_share_a_read(*a, *b)).collect();
        for runs in runs.chunks(READS_AT_ONCE) {
            let mut reads = Vec::new();
            for run in runs {
                let (first, last) = (run[0].0, run[run.len() - 1].0);
                reads.push(self.read(first.pack, first.offset, (last.end() - first.offset) as usize));
            }
            for (run, bytes) in runs.iter().zip(try_join_all(reads).await?) {
                let (first, mut bytes) = (run[0].0, Vec::from(bytes));
                let cipher = self.cipher(first.pack);
                for (pointer, label) in *run {
                    let span =
                        (pointer.offset - first.offset) as usize..(pointer.end() - first.offset) as usize;
                    let opened = bytes.get_mut(span).and_then(|entry| cipher.open(pointer.offset, entry));
                    visit(*pointer, label, opened);
                }
            }
        }
        Ok(())
    }

    /// Checkpoints and compactions serve the metadata too, and so must not hang with the data pool.
    async fn in_time<T>(&self, pack: PackId, operation: Pending<T>) -> Fallible<T> {
        self.within_patience(operation).await.map_err(|error| Failure::DataPool(pack, error))
    }

    async fn within_patience<T>(&self, operation: Pending<T>) -> Result<T, StoreError> {
        match select(operation, self.data.store.pause(self.patience)).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => Err(StoreError::Unknown(format!("{:?} have passed", self.patience))),
        }
    }
}

fn can_share_a_read(a: Pointer, b: Pointer) -> bool {
    a.pack == b.pack
        && b.offset.saturating_sub(a.end()) <= MAX_SKIPPED_BYTES
        && a.offset / MAX_READ_BYTES == b.offset / MAX_READ_BYTES
}
