//! Reads all that is left of a rank, around any damage, and stores that as a sound rank again.
//!
//! Only bytes whose checksum is right are ever believed. Reading changes nothing, and can run beside a holder. Storing
//! needs a [`Hold`], which keeps holders out. It adds new objects and swaps the manifest, so it is all or nothing.

mod estate;
mod hold;
mod journal;
mod manifest;
mod rewrite;
mod tables;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
pub use hold::{Hold, finish_interrupted, has_a_holder, is_held};
pub(crate) use manifest::best as best_manifest;
use rankfs_proto::{RankId, control::Reached, snapshot::SnapshotId};
use rankfs_store::SharedStore;
pub(crate) use tables::is_given_up;

use crate::{
    Failure, Key, Ledger, Seq, Value,
    failure::Fallible,
    format::{self, block::Block, envelope::Place, row::Row},
    journal::Position,
    manifest::Manifest,
    objects::{Object, Objects},
    pack::{PackStore, Pointer, tail_of},
    table::{
        StoredTable, Table, TableId,
        read::{Input, Reader, Version},
    },
};

/// A damaged object.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Harm {
    pub object: String,
    pub problem: String,
    pub remedy: Remedy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Remedy {
    /// A backup has the object.
    PutBack,
    /// Other objects have all that it had.
    Rebuild,
    /// A holder that is running has all that it had. Without one, the rest is salvaged.
    MemoryOrSalvage,
    Salvage,
    /// Only snapshots have it, and they cannot be changed. They go on giving errors for what lay there.
    GiveUp,
}

/// Records that the journal has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub first: Seq,
    /// None at the journal's end.
    pub last: Option<Seq>,
}

/// What is known of the last change to a row, which is lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Trace {
    /// It may have written the row or deleted it. No earlier value shows in its place.
    Unknown,
    /// Damaged bytes of the journal seem to say this. The row still has its earlier value.
    Seen(Option<Value>),
}

pub enum Found<'a> {
    /// A value whose tail is in a pack comes without it.
    Row(&'a [u8], Option<Pointer>),
    Lost(&'a Trace),
}

/// What there is to read a rank from.
#[derive(Clone, Copy)]
pub struct Sources<'a> {
    pub store: &'a SharedStore,
    /// A verified copy of an object that never changes. It is None only if the backups have answered that they lack it.
    pub backup: &'a (dyn Fn(&str) -> Result<Option<Bytes>, Failure> + Sync),
    /// By the monitors' record.
    pub reached: Option<Reached>,
}

pub struct Salvage<L> {
    objects: Objects,
    manifest: Manifest,
    /// With every record that is left.
    pub ledger: L,
    pub has_lost_ledger: bool,
    pub harm: Vec<Harm>,
    pub gaps: Vec<Gap>,
    /// A table has lost rows.
    pub has_lost_rows: bool,
    /// And nothing says which, so older ones show in their place.
    pub has_lost_keys: bool,
    /// These rows may build on lost ones.
    pub written_after_a_gap: BTreeSet<Key>,
    /// The journal ends soundly with its holder's leave, so no server has more in memory.
    pub was_handed_over: bool,
    /// The rows since the checkpoint.
    recent: BTreeMap<Key, Option<Value>>,
    traces: BTreeMap<Key, Trace>,
    end: Position,
    /// What is left of each damaged table.
    remains: BTreeMap<TableId, Vec<Vec<u8>>>,
    /// Tables that snapshots have, and that cannot be put back.
    hopeless: BTreeSet<TableId>,
    /// Those whose whole part here is lost.
    lost_snapshots: BTreeSet<SnapshotId>,
    verified: BTreeSet<TableId>,
}

impl<L: Ledger> Salvage<L> {
    fn new(objects: Objects, manifest: Manifest, harm: Option<Harm>, verified: BTreeSet<TableId>) -> Self {
        Salvage {
            objects,
            end: manifest.checkpoint.position,
            manifest,
            ledger: L::default(),
            has_lost_ledger: false,
            harm: Vec::from_iter(harm),
            gaps: Vec::new(),
            has_lost_rows: false,
            has_lost_keys: false,
            written_after_a_gap: BTreeSet::new(),
            was_handed_over: false,
            recent: BTreeMap::new(),
            traces: BTreeMap::new(),
            remains: BTreeMap::new(),
            hopeless: BTreeSet::new(),
            lost_snapshots: BTreeSet::new(),
            verified,
        }
    }

    /// None if the rank has never stored anything.
    pub async fn read(sources: Sources<'_>, rank: RankId) -> Result<Option<Self>, Failure> {
        Self::read_but(sources, Objects { store: sources.store.clone(), rank }, BTreeSet::new()).await
    }

    async fn read_but(
        sources: Sources<'_>,
        objects: Objects,
        mut verified: BTreeSet<TableId>,
    ) -> Fallible<Option<Self>> {
        let mut suspected = Vec::new();
        loop {
            let Some((manifest, harm)) = manifest::best(&objects).await? else { return Ok(None) };
            let mut salvage = Salvage::new(objects.clone(), manifest, harm, verified);
            salvage.read_ledgers(sources).await?;
            salvage.read_journal(sources.reached).await?;
            salvage.read_tables(sources).await?;
            // A running holder deletes what its next manifest no longer names. Only real damage is found twice.
            let damaged = Vec::from_iter(salvage.harm.iter().map(|harm| harm.object.clone()));
            if damaged.iter().all(|object| suspected.contains(object)) {
                return Ok(Some(salvage));
            }
            (suspected, verified) = (damaged, salvage.verified);
        }
    }

    async fn read_ledgers(&mut self, sources: Sources<'_>) -> Fallible<()> {
        let present = self.manifest.checkpoint.ledger;
        let of_snapshots = self.manifest.snapshots.all.values().map(|it| it.checkpoint.ledger);
        let all: BTreeMap<_, _> = of_snapshots.chain([present]).map(|it| (it.id, it)).collect();
        for stored in all.into_values() {
            let mut read = stored.read::<L>(&self.objects).await;
            if let Some(problem) = problem_of(&read)? {
                let (copies, put_back) = self.with_backup(sources, stored.objects(), &problem).await?;
                read = stored.read::<L>(&copies).await;
                let object = self.objects.name(Object::Ledger(stored.id, 0));
                match read {
                    Ok(_) => self.harm.extend(put_back),
                    Err(_) if stored == present => {
                        self.has_lost_ledger = true;
                        // A new checkpoint would leave the snapshot with the damaged one.
                        if self.manifest.snapshots.all.values().any(|it| it.checkpoint.ledger == stored) {
                            let (object, problem) = (object.clone(), format!("a snapshot has {object} too"));
                            self.harm.push(Harm { object, problem, remedy: Remedy::Rebuild });
                        }
                        self.harm.push(Harm { object, problem, remedy: Remedy::MemoryOrSalvage });
                    }
                    Err(_) => self.harm.push(Harm { object, problem, remedy: Remedy::Rebuild }),
                }
            }
            match read {
                Ok(ledger) if stored == present => self.ledger = ledger,
                Ok(_) => {}
                // A snapshot's is read only by the backup that takes the snapshot, so an empty one will do.
                Err(_) => (self.manifest.snapshots.all.values_mut())
                    .filter(|it| it.checkpoint.ledger == stored)
                    .for_each(|it| it.checkpoint.ledger = Default::default()),
            }
        }
        Ok(())
    }

    /// Visits the older ledgers that can be read: those of snapshots, and those that earlier repairs have recovered.
    pub async fn older_ledgers(&self, mut visit: impl FnMut(L)) -> Result<(), Failure> {
        let mut see = |read: Fallible<L>| problem_of(&read).map(|_| read.into_iter().for_each(&mut visit));
        for snapshot in self.manifest.snapshots.all.values() {
            see(snapshot.checkpoint.ledger.read(&self.objects).await)?;
        }
        let listed = self.objects.list().await?;
        for object in listed.into_iter().filter(|it| matches!(it, Object::RecoveredLedger(_))) {
            let place = Place { object: &self.objects.name(object), offset: 0 };
            let loaded = self.objects.load(object).await;
            see(loaded.and_then(|(bytes, _)| place.decode(&bytes, |mut body| format::take(&mut body))))?;
        }
        Ok(())
    }

    /// Copies what is left of these objects into memory, or what the backup has. Also returns those that differ there.
    async fn with_backup(
        &self,
        sources: Sources<'_>,
        wanted: impl Iterator<Item = Object>,
        problem: &str,
    ) -> Fallible<(Objects, Vec<Harm>)> {
        let store = std::sync::Arc::new(rankfs_store::MemoryStore::new());
        let (copies, mut differing) = (Objects { store, rank: self.objects.rank }, Vec::new());
        for wanted in wanted {
            let (object, loaded) = (self.objects.name(wanted), self.objects.load(wanted).await);
            problem_of(&loaded)?;
            let (mut stored, copy) = (loaded.ok().map(|(bytes, _)| bytes), (sources.backup)(&object)?);
            if stored.is_none() && copy.is_none() {
                stored = self.remains_of(wanted).await?;
            }
            if copy.is_some() && copy != stored {
                differing.push(Harm { object, problem: problem.to_owned(), remedy: Remedy::PutBack });
            }
            if let Some(bytes) = copy.or(stored) {
                copies.ensure(wanted, 0, bytes).await?;
            }
        }
        Ok((copies, differing))
    }

    /// None if nothing of it can be read.
    async fn remains_of(&self, object: Object) -> Fallible<Option<Bytes>> {
        let remains = self.objects.remains(object).await;
        problem_of(&remains).map(|_| remains.ok())
    }

    pub fn snapshots(&self) -> impl Iterator<Item = SnapshotId> {
        self.manifest.snapshots.all.keys().copied()
    }

    /// The number of the record that [`rewrite`](Self::rewrite) stands for. No lost record had it, as far as is known.
    pub fn next_record(&self) -> Seq {
        self.end.seq + 1
    }

    /// Visits every row and every trace of a lost one, in no particular order.
    ///
    /// If a running holder drops a table meanwhile, it goes on with what that has stored since.
    pub async fn rows(
        &mut self,
        sources: Sources<'_>,
        mut visit: impl FnMut(&[u8], Found),
    ) -> Result<(), Failure> {
        let mut reader = self.reader(&Key::new());
        let mut from = Key::new();
        loop {
            let see = |row: Row, version| {
                if matches!(version, Version::Newest(_)) && !self.recent.contains_key(row.key) {
                    let packed = row.value.filter(|_| row.is_packed).and_then(Pointer::split);
                    match (packed, row.value) {
                        (Some((pointer, head)), _) => visit(row.key, Found::Row(head, Some(pointer))),
                        (None, Some(value)) => visit(row.key, Found::Row(value, None)),
                        (None, None) if row == tables::lost(row.key) => {
                            visit(row.key, Found::Lost(&Trace::Unknown))
                        }
                        (None, None) => {}
                    }
                }
                true
            };
            let failure = match reader.visit_batch(None, see).await {
                Ok(true) => continue,
                Ok(false) => None,
                Err(failure) => Some(failure),
            };
            let is_passed = |key: &Key| failure.is_none() || *key < reader.position;
            for (key, value) in self.recent.range(from.clone()..).take_while(|(key, _)| is_passed(key)) {
                value.iter().for_each(|value| visit(key, Found::Row(value, None)));
            }
            let Some(failure) = failure else { break };
            let latest = Self::read_but(sources, self.objects.clone(), self.verified.clone()).await?;
            *self = latest.filter(|it| it.manifest.version > self.manifest.version).ok_or(failure)?;
            from = from.max(reader.position.clone());
            reader = self.reader(&from);
        }
        self.traces.iter().for_each(|(key, trace)| visit(key, Found::Lost(trace)));
        Ok(())
    }

    fn reader(&self, from: &Key) -> Reader {
        let input = |mut stored: StoredTable| {
            let remains = self.remains.get(&stored.id);
            let input = stored.trim(from).then(|| Input::new(&Table::cold(stored)))?;
            Some(match remains {
                Some(blocks) => input.with_blocks(blocks.iter().flat_map(|it| Block::decode(it)).collect()),
                None => input,
            })
        };
        let layers = self.manifest.tables.chunk_by(|a, b| a.layer == b.layer).rev();
        let layers = layers.map(|layer| layer.iter().cloned().filter_map(input).collect());
        Reader::new(self.objects.clone(), layers)
    }

    pub fn packs(&self, data_pool: SharedStore) -> Packs {
        Packs::new(data_pool, self.objects.rank, &self.manifest)
    }
}

/// One rank's.
pub struct Packs(PackStore);

impl Packs {
    pub(crate) fn new(data_pool: SharedStore, rank: RankId, manifest: &Manifest) -> Packs {
        Packs(PackStore {
            data: Objects { store: data_pool, rank },
            secret: manifest.packs.secret.unwrap_or_default(),
            patience: std::time::Duration::from_secs(120),
        })
    }

    /// The same packs in another place.
    pub fn copied_to(&self, store: SharedStore) -> Packs {
        Packs(PackStore { data: Objects { store, rank: self.0.data.rank }, ..self.0.clone() })
    }

    pub fn name(&self, pointer: Pointer) -> String {
        self.0.name(pointer.pack)
    }

    /// Visits each of these rows with its tail, which is None if it cannot be read.
    pub async fn read_tails(
        &self,
        rows: Vec<(Pointer, Key)>,
        mut visit: impl FnMut(&Key, Pointer, Option<Vec<u8>>) + Send,
    ) -> Result<(), Failure> {
        let open = |pointer, key: &Key, opened: Option<&[u8]>| {
            visit(key, pointer, opened.and_then(|opened| tail_of(key, opened)))
        };
        self.0.read_each(rows, open).await
    }
}

/// Damage in words. Any other failure is passed on: a store that does not answer has lost nothing.
fn problem_of<T>(result: &Fallible<T>) -> Fallible<Option<String>> {
    match result {
        Ok(_) => Ok(None),
        Err(Failure::Missing(name)) => Ok(Some(format!("{name} is missing"))),
        // What follows the first sentence is advice for those who have yet to repair it.
        Err(Failure::Damaged(words) | Failure::RottenTail(_, words)) => {
            Ok(words.split(". ").next().map(str::to_owned))
        }
        Err(other) => Err(other.clone()),
    }
}
