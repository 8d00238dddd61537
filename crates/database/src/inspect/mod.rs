//! Reads and verifies a rank's objects without sealing or changing any.
//!
//! It can run beside a holder, but then finds an object missing if a checkpoint overtakes it.

mod backup;
mod damage;
mod packs;
mod past;
mod ranges;

use std::collections::{BTreeMap, BTreeSet};

pub use backup::{PackUse, RankImage, erase_ranks, find_a_holder, last_epoch};
pub use packs::{LostTail, PackReport};
pub use past::Past;
pub use ranges::{LoadedRange, RankRows, StoredRow};
use rankfs_proto::{Epoch, RankId};
use rankfs_store::{SharedStore, StoreError};
use serde::de::DeserializeOwned;

use crate::{
    Failure, Key, Ledger, Seq, Value, bookmark,
    failure::Flaw,
    format::{envelope::was_one_envelope, row::Row},
    journal::{
        ensure_last,
        frame::{Frame, Item, Span},
        stretch,
    },
    manifest::Manifest,
    objects::{Object, Objects, PREFIX},
    pack::{PackId, Pointer},
    table::{
        StoredTable, Table,
        read::{Input, Reader, Version},
    },
};

pub struct Inspector {
    objects: Objects,
    manifest: Manifest,
    epoch: Epoch,
}

#[derive(Debug)]
pub struct Summary {
    /// The latest that has sealed the manifest.
    pub epoch: Epoch,
    /// The last record that the tables and the stored ledger hold.
    pub checkpoint: Seq,
    /// The journal is known to go as far as this object.
    pub reached_segment: String,
}

#[derive(Debug)]
pub struct Record<N> {
    pub seq: Seq,
    pub epoch: Epoch,
    pub rows: Vec<(Key, Option<Value>)>,
    pub edits: Vec<N>,
}

/// How much of a journal an administrator is willing to lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consent {
    OneAppend,
    AnyLength,
}

#[derive(Debug)]
pub struct JournalEnd {
    pub seq: Seq,
    pub object: String,
    pub offset: u64,
    /// What the next takeover will cut.
    pub torn_bytes: u64,
}

impl Inspector {
    /// `None` if the rank has never existed.
    pub async fn open(store: SharedStore, rank: RankId) -> Result<Option<Inspector>, Failure> {
        let objects = Objects { store, rank };
        let found = Manifest::read(&objects).await?;
        Ok(found.map(|(manifest, guard)| Inspector { objects, manifest, epoch: guard.epoch }))
    }

    /// Those that have any object in the store, with or without a manifest. It lists the pool.
    pub async fn ranks(store: &SharedStore) -> Result<BTreeSet<RankId>, Failure> {
        let names = store.list(PREFIX).await.map_err(Failure::Store)?;
        Ok(names.iter().filter_map(|name| name[PREFIX.len()..].split('.').next()?.parse().ok()).collect())
    }

    /// Like [`open`](Self::open), but it lists the pool before it takes a rank for one that has never existed.
    pub async fn open_unless_lost(store: SharedStore, rank: RankId) -> Result<Option<Inspector>, Failure> {
        let opened = Inspector::open(store.clone(), rank).await?;
        if opened.is_none() {
            Manifest::ensure_not_lost(&Objects { store, rank }).await?;
        }
        Ok(opened)
    }

    pub fn summary(&self) -> Summary {
        Summary {
            epoch: self.epoch,
            checkpoint: self.manifest.checkpoint.position.seq,
            reached_segment: self.objects.name(Object::Segment(self.manifest.reached.segment)),
        }
    }

    /// As of the checkpoint.
    pub async fn ledger<L: Ledger>(&self) -> Result<L, Failure> {
        self.manifest.checkpoint.ledger.read(&self.objects).await
    }

    /// Verifies every block of every layer, and that each pack has as many live bytes as the manifest says. Visits
    /// the checkpoint's live rows in order, without their packed tails.
    pub async fn tables(&self, mut visit: impl FnMut(&[u8], &[u8])) -> Result<(), Failure> {
        let pointed = self.count_pointers(|key, head, _| visit(key, head)).await?;
        let counted: BTreeMap<_, _> = self.manifest.packs.all().filter(|(_, live)| *live > 0).collect();
        let miscounted =
            pointed.keys().chain(counted.keys()).find(|pack| pointed.get(pack) != counted.get(pack));
        miscounted.map_or(Ok(()), |pack| {
            let name = self.objects.name(Object::Pack(*pack));
            Err(Failure::Damaged(format!(
                "the manifest and the tables differ on how much of {name} is in use"
            )))
        })
    }

    /// Returns how many bytes of each pack the tables point to, in hidden rows too.
    async fn count_pointers(
        &self,
        mut visit: impl FnMut(&[u8], &[u8], Option<Pointer>),
    ) -> Result<BTreeMap<PackId, u32>, Failure> {
        let (mut reader, mut pointed) = (self.reader(&Key::new()), BTreeMap::new());
        let mut visit_live = |row: Row, version| {
            let packed = row.value.filter(|_| row.is_packed).and_then(Pointer::split);
            if let Some((pointer, _)) = packed {
                *pointed.entry(pointer.pack).or_default() += pointer.length;
            }
            if let (Some(value), Version::Newest(_)) = (row.value, version) {
                visit(row.key, packed.map_or(value, |(_, head)| head), packed.map(|(pointer, _)| pointer));
            }
            true
        };
        while reader.visit_batch(None, &mut visit_live).await? {}
        Ok(pointed)
    }

    fn reader(&self, from: &Key) -> Reader {
        let input = |mut stored: StoredTable| stored.trim(from).then(|| Input::new(&Table::cold(stored)));
        let layers = self.manifest.tables.chunk_by(|a, b| a.layer == b.layer).rev();
        Reader::new(
            self.objects.clone(),
            layers.map(|layer| layer.iter().cloned().filter_map(input).collect()),
        )
    }

    /// Verifies the journal after the checkpoint, and visits its records in order.
    pub async fn journal<N: DeserializeOwned>(
        &self,
        mut visit: impl FnMut(Record<N>),
    ) -> Result<JournalEnd, Failure> {
        let start = self.manifest.checkpoint.position;
        let (mut segment, mut offset, mut seq, mut volume) =
            (start.segment, start.offset, start.seq, start.volume);
        let (mut announced, bookmark) = (0, bookmark::read(&self.objects, segment.epoch).await?);
        loop {
            let object = self.objects.name(Object::Segment(segment));
            let (bytes, position) = stretch::fetch(&self.objects, segment, offset).await?;
            let (bytes, position) = bookmark.complete(segment, bytes, position);
            let frames = Span { object: &object, offset, bytes: &bytes, position }.frames()?;
            stretch::check_tail(&self.objects, segment, &frames, position).await?;
            for frame in &frames.sound {
                visit_records(frame, &mut seq, &mut visit).map_err(|flaw| flaw.at(&object, frame.offset))?;
            }
            volume += position - offset;
            announced = frames.sound.last().map_or(announced, |frame| frame.label.manifest);
            match frames.sound.last().and_then(|frame| frame.label.next) {
                Some(next) => (segment, offset) = (next, 0),
                None => {
                    let offset = frames.end;
                    ensure_last(&self.objects, segment, offset, position).await?;
                    self.manifest.ensure_reached(&self.objects, segment, volume)?;
                    bookmark.ensure_reached(&self.objects, segment, volume)?;
                    if announced > self.manifest.version {
                        // A holder may have written another since this one was read.
                        let latest = Manifest::read(&self.objects).await?;
                        let latest = latest.as_ref().map_or(&self.manifest, |(manifest, _)| manifest);
                        latest.ensure_version(&self.objects, announced)?;
                    }
                    return Ok(JournalEnd { seq, object, offset, torn_bytes: position - offset });
                }
            }
        }
    }

    /// Lets the next takeover cut an end of the journal that has rotted. Returns its length, or `None` if there is none.
    ///
    /// `first` gives up whatever else may build on that end. It runs only if there is one that `consent` covers, and
    /// nothing is abandoned unless it succeeds.
    pub async fn abandon_tail<N: DeserializeOwned>(
        &self,
        consent: Consent,
        first: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<Option<u64>, Failure> {
        let mut last_sound = self.manifest.checkpoint.position.seq;
        let tail = match self.journal::<N>(|record| last_sound = record.seq).await {
            Err(Failure::RottenTail(tail, _)) => tail,
            other => return other.map(|_| None),
        };
        let length = tail.end - tail.offset;
        let (bytes, _) = stretch::fetch(&self.objects, tail.segment, tail.offset).await?;
        if consent == Consent::OneAppend && !was_one_envelope(&bytes, length) {
            return Err(Failure::Damaged(format!(
                "the journal's last {length} bytes are damaged, and may be many appends. They had at least {} records, \
                 and perhaps many more. To give them all up, add --any-length",
                self.manifest.reached.seq.saturating_sub(last_sound)
            )));
        }
        first.await.map_err(Failure::Store)?;
        // A segment that was put back by hand may have become shorter than it was.
        bookmark::remove(&self.objects, tail.segment.epoch).await?;
        tail.abandon(&self.objects).await.map(|()| Some(length))
    }
}

fn visit_records<N: DeserializeOwned>(
    frame: &Frame,
    seq: &mut Seq,
    visit: &mut impl FnMut(Record<N>),
) -> Result<(), Flaw> {
    if frame.label.after != *seq {
        return Err(Flaw::Malformed);
    }
    let (mut rows, mut edits) = (Vec::new(), Vec::new());
    frame.visit(|item| match item {
        Item::Row(row) => rows.push((row.key.into(), row.value.map(Value::from))),
        Item::Edit(edit) => edits.push(edit),
        Item::EndOfRecord => {
            *seq += 1;
            let (rows, edits) = (std::mem::take(&mut rows), std::mem::take(&mut edits));
            visit(Record { seq: *seq, epoch: frame.label.epoch, rows, edits });
        }
    })
}
