//! Writes new packs beside new tables: the tails of new rows, and the live entries of packs that are being emptied.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use rankfs_proto::mark;

use super::{
    HeadLength, PackId, PackStore, Pointer,
    cache::{Page, pages_of},
    stored::{Cipher, put_entry},
};
use crate::{
    Tuning,
    failure::{Failure, Fallible},
    format::{self, row::Row},
    objects::{Id, Object, Objects},
};

/// A step of a compaction ends once it has copied this many packs' worth. That bounds its memory, and what a crash loses.
const PACKS_PER_STEP: usize = 8;

/// What a job has done to a rank's packs. It takes effect together with the job's tables.
#[derive(Default)]
pub struct PackChanges {
    /// New packs, with their sizes.
    pub written: Vec<(PackId, u32)>,
    /// The bytes of each pack whose pointers were dropped or replaced.
    pub released: BTreeMap<PackId, u32>,
    /// Of the new packs, for the cache.
    pub pages: Vec<Page>,
}

impl PackChanges {
    pub fn release(&mut self, pointer: Pointer) {
        *self.released.entry(pointer.pack).or_default() += pointer.length;
    }
}

pub struct Packer {
    store: PackStore,
    /// The metadata pool, for markers.
    objects: Objects,
    head_length: HeadLength,
    tuning: Tuning,
    /// The packs whose entries are copied.
    victims: Arc<BTreeSet<PackId>>,
    copied_bytes: usize,
    /// How much more of what it writes is to be cached.
    cached_bytes: usize,
    open: Unwritten,
    full: Vec<Unwritten>,
}

struct Unwritten {
    id: PackId,
    cipher: Cipher,
    bytes: Vec<u8>,
    /// Entries of other packs, each with the offset at which room is kept for it. A copy is as long as its
    /// original, so its pointer can be made before it has been read.
    copies: Vec<(Pointer, u32)>,
}

impl Unwritten {
    fn new(store: &PackStore, id: PackId) -> Unwritten {
        Unwritten { id, cipher: store.cipher(id), bytes: Vec::new(), copies: Vec::new() }
    }
}

impl Packer {
    pub fn new(
        store: PackStore,
        objects: Objects,
        writer: Id,
        head_length: HeadLength,
        tuning: Tuning,
    ) -> Packer {
        let open = Unwritten::new(&store, PackId { writer, part: 0 });
        let (victims, copied_bytes, cached_bytes, full) = Default::default();
        Packer { store, objects, head_length, tuning, victims, copied_bytes, cached_bytes, open, full }
    }

    /// For a checkpoint: what one job has just written, the next is likely to read.
    pub fn caching(self) -> Packer {
        Packer { cached_bytes: self.tuning.pack_cache_bytes / 2, ..self }
    }

    pub fn emptying(self, victims: Arc<BTreeSet<PackId>>) -> Packer {
        Packer { victims, ..self }
    }

    /// Takes the row's tail if that belongs in a new pack, and then returns the value for the table.
    #[inline]
    pub fn take(&mut self, row: Row, changes: &mut PackChanges) -> Option<Vec<u8>> {
        let (value, open) = (row.value?, &mut self.open);
        let offset = open.bytes.len() as u32;
        let head = if row.is_packed {
            let (old, head) = Pointer::split(value).filter(|(old, _)| self.victims.contains(&old.pack))?;
            open.bytes.resize((offset + old.length) as usize, 0);
            open.copies.push((old, offset));
            self.copied_bytes += old.length as usize;
            changes.release(old);
            head
        } else {
            let longest_head = value.len().checked_sub(self.tuning.min_packed_bytes)?;
            let head_length =
                Some((self.head_length)(row.key, value)).filter(|head| *head <= longest_head)?;
            put_entry(row.key, &value[head_length..], &mut open.bytes);
            open.cipher.seal(offset, &mut open.bytes[offset as usize..]);
            &value[..head_length]
        };
        let mut packed = Vec::new();
        format::put(
            &mut packed,
            &Pointer { pack: open.id, offset, length: open.bytes.len() as u32 - offset },
        );
        packed.extend_from_slice(head);
        if open.bytes.len() >= self.tuning.pack_bytes {
            self.end_pack();
        }
        Some(packed)
    }

    pub fn has_full_packs(&self) -> bool {
        !self.full.is_empty()
    }

    pub fn has_copied_enough(&self) -> bool {
        self.copied_bytes >= PACKS_PER_STEP * self.tuning.pack_bytes
    }

    pub fn end_pack(&mut self) {
        if !self.open.bytes.is_empty() {
            let next = Unwritten::new(&self.store, PackId { part: self.open.id.part + 1, ..self.open.id });
            self.full.push(std::mem::replace(&mut self.open, next));
        }
    }

    /// Stores the packs that are full. After a failure, their markers lead the holder to what was written.
    pub async fn write(&mut self, changes: &mut PackChanges) -> Fallible<()> {
        for mut pack in std::mem::take(&mut self.full) {
            self.fill_in_copies(&mut pack).await?;
            let Unwritten { id, bytes, .. } = pack;
            if let Some(rest) = self.cached_bytes.checked_sub(bytes.len()) {
                self.cached_bytes = rest;
                changes.pages.extend(pages_of(id, 0, &bytes, self.tuning.page_bytes));
            }
            changes.written.push((id, bytes.len() as u32));
            self.objects.ensure(Object::Marker(id), id.writer.epoch, Bytes::new()).await?;
            self.store.write(id, bytes.into()).await?;
        }
        Ok(())
    }

    async fn fill_in_copies(&self, pack: &mut Unwritten) -> Fallible<()> {
        let (Unwritten { cipher, bytes, copies, .. }, mut damaged) = (pack, None);
        let copy = |old: Pointer, offset: &u32, opened: Option<&[u8]>| {
            let Some(opened) = opened else { return damaged = Some(old) };
            mark!("database: an entry was copied to a new pack");
            let entry = &mut bytes[*offset as usize..][..old.length as usize];
            entry[..opened.len()].copy_from_slice(opened);
            cipher.seal(*offset, entry);
        };
        self.store.read_each(std::mem::take(copies), copy).await?;
        damaged.map_or(Ok(()), |old| Err(Failure::DamagedPack(old)))
    }
}
