//! Verifies the file contents in a rank's packs, by following every live pointer.

use std::{collections::BTreeSet, time::Duration};

use rankfs_store::SharedStore;
use serde::de::DeserializeOwned;

use super::Inspector;
use crate::{
    Failure, Key,
    format::row::Row,
    objects::{Object, Objects},
    pack::{PackStore, Pointer, tail_of},
    table::read::Version,
};

pub(super) const PATIENCE: Duration = Duration::from_secs(60);

/// A row whose tail cannot be read.
#[derive(Debug, PartialEq, Eq)]
pub struct LostTail {
    pub key: Key,
    pub pack: String,
}

#[derive(Debug, Default)]
pub struct PackReport {
    pub sound_bytes: u64,
    pub lost: Vec<LostTail>,
    /// Every row before this has been verified.
    position: Key,
}

impl Inspector {
    /// The name of each pack that the manifest knows, with its live bytes. One with none may have been deleted.
    pub fn packs(&self) -> impl Iterator<Item = (String, u32)> {
        self.manifest.packs.all().map(|(pack, live)| (self.objects.name(Object::Pack(pack)), live))
    }

    /// It keeps up with a running holder: when that has dropped a table or a pack, it goes on from the same key
    /// with the newer manifest.
    pub async fn verify_packs<N: DeserializeOwned>(
        mut self,
        data_pool: SharedStore,
    ) -> Result<PackReport, Failure> {
        let mut report = PackReport::default();
        while let Err(failure) = self.verify_the_rest::<N>(&data_pool, &mut report).await {
            let latest = self.reopen().await?;
            if !failure.is_missing() || latest.manifest.version == self.manifest.version {
                return Err(failure);
            }
            self = latest;
        }
        Ok(report)
    }

    async fn verify_the_rest<N: DeserializeOwned>(
        &self,
        data_pool: &SharedStore,
        report: &mut PackReport,
    ) -> Result<(), Failure> {
        let Some(secret) = self.manifest.packs.secret else { return Ok(()) };
        let data = Objects { store: data_pool.clone(), rank: self.objects.rank };
        let store = PackStore { data, secret, patience: PATIENCE };
        let mut reader = self.reader(&report.position);
        while self.manifest.packs.live_bytes() > 0 {
            let mut wanted = Vec::new();
            let gather = |row: Row, version| {
                let pointer = Pointer::of(row).filter(|_| matches!(version, Version::Newest(_)));
                wanted.extend(pointer.map(|pointer| (pointer, Key::from_slice(row.key))));
                true
            };
            if !reader.visit_batch(None, gather).await? {
                break;
            }
            let (mut sound_bytes, mut lost) = (0, Vec::new());
            let judge = |pointer: Pointer, key: &Key, opened: Option<&[u8]>| match opened
                .and_then(|opened| tail_of(key, opened))
            {
                Some(_) => sound_bytes += u64::from(pointer.length),
                None => lost.push((pointer.pack, key.clone())),
            };
            store.read_each(wanted, judge).await?;
            if !lost.is_empty() {
                let latest = self.reopen().await?.manifest.packs;
                if let Some((pack, _)) = lost.iter().find(|(pack, _)| !latest.is_in_use(*pack)) {
                    return Err(Failure::Missing(store.name(*pack)));
                }
            }
            report.sound_bytes += sound_bytes;
            report.lost.extend(lost.into_iter().map(|(pack, key)| LostTail { key, pack: store.name(pack) }));
            report.position = reader.position.clone();
        }
        if !report.lost.is_empty() {
            // A row that has been deleted or written anew since the checkpoint has lost nothing.
            let mut rewritten = BTreeSet::new();
            self.journal::<N>(|record| rewritten.extend(record.rows.into_iter().map(|(key, _)| key))).await?;
            report.lost.retain(|lost| !rewritten.contains(&lost.key));
        }
        Ok(())
    }

    pub(super) async fn reopen(&self) -> Result<Inspector, Failure> {
        let found = Inspector::open(self.objects.store.clone(), self.objects.rank).await?;
        found.ok_or_else(|| Failure::Missing(self.objects.name(Object::Manifest)))
    }
}
