//! Finds all that is damaged among a rank's objects in the metadata pool, whatever its holder has cached.
//!
//! A running holder deletes objects all the time, but only after it has stored a manifest without them. So a finding
//! counts only if a manifest that is read afterwards still needs the object.

use rankfs_proto::{Epoch, RankId};
use rankfs_store::SharedStore;

use super::Inspector;
use crate::{
    Failure, Ledger,
    failure::Fallible,
    manifest::Manifest,
    salvage::is_given_up,
    table::{Findings, TableId},
};

/// A holder that overtakes the reading of its journal this often has no more need of what was being read.
const TRIES: usize = 8;

impl Inspector {
    /// In words that name the objects. It fails only if the store does.
    pub async fn find_damage<L: Ledger>(store: SharedStore, rank: RankId) -> Result<Vec<String>, Failure> {
        let mut found = Vec::new();
        let search = async {
            let Some(inspector) = Inspector::open_unless_lost(store, rank).await? else { return Ok(()) };
            found.extend(inspector.damage_since_the_checkpoint::<L>().await?);
            let inspector = inspector.reopen().await?;
            for (id, snapshot) in &inspector.manifest.snapshots.all {
                if let Some(damage) =
                    in_words(snapshot.checkpoint.ledger.read::<L>(&inspector.objects).await)?
                    && inspector.reopen().await?.manifest.snapshots.all.contains_key(id)
                {
                    found.push(damage);
                }
            }
            for (id, table) in inspector.manifest.all_tables() {
                let findings = Findings::of(table.clone(), inspector.objects.clone(), Epoch::MAX).await?;
                if let Some(damage) = findings.into_reason()
                    && inspector.reopen().await?.relies_on(id).await?
                {
                    found.push(damage);
                }
            }
            Ok(())
        };
        let of_the_manifest = in_words(search.await)?;
        found.extend(of_the_manifest);
        // A snapshot shares its ledger with the latest checkpoint for a while.
        found.dedup();
        Ok(found)
    }

    async fn relies_on(&self, table: TableId) -> Fallible<bool> {
        Ok(self.manifest.tables.iter().any(|present| present.id == table)
            || (self.manifest.all_tables().contains_key(&table)
                && !is_given_up(&self.objects, table).await?))
    }

    /// In the ledger or the journal.
    pub async fn damage_since_the_checkpoint<L: Ledger>(&self) -> Result<Option<String>, Failure> {
        for _ in 0..TRIES {
            let latest = self.reopen().await?;
            let read = async {
                latest.ledger::<L>().await?;
                latest.journal::<L::Edit>(|_| {}).await
            };
            let explain = |failure: Failure| match failure {
                Failure::Missing(_) => Failure::Damaged(Manifest::explain(&self.objects, &failure)),
                other => other,
            };
            let damage = in_words(read.await.map_err(explain))?;
            if damage.is_none() || self.reopen().await?.manifest.checkpoint == latest.manifest.checkpoint {
                return Ok(damage);
            }
        }
        Ok(None)
    }
}

fn in_words<T>(result: Fallible<T>) -> Fallible<Option<String>> {
    match result {
        Ok(_) => Ok(None),
        Err(outage @ Failure::Store(_)) => Err(outage),
        Err(damage) => Ok(Some(damage.to_string())),
    }
}
