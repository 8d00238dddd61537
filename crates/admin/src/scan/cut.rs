//! Every rank's rows as of about one moment, read from the store while the ranks serve.

use std::{collections::BTreeSet, thread};

use anyhow::{Context, Result, bail};
use futures::{executor::block_on, future::try_join_all};
use rankfs_client::Client;
use rankfs_database::{
    Failure, Key as RawKey, Ledger as _, Seq, Value,
    inspect::{Inspector, LoadedRange, RankRows},
};
use rankfs_namespace::{
    Part,
    rows::{Export, Key, Table, decode, head_length},
};
use rankfs_proto::{
    Ino, RankId, TxnId,
    control::RankMap,
    manage::{Manage, Report},
    ops::{Answer, Query},
};
use rankfs_rank::{Edit, Ledger};
use rankfs_store::SharedStore;
use rustc_hash::FxHashSet;
use tokio::runtime::Handle;

/// Tells an object that a holder has just replaced from one that is lost or damaged. Only that fails in the same way again.
#[derive(Default)]
pub struct Setbacks(Option<Failure>);

impl Setbacks {
    /// It succeeds if another try is worth making.
    pub fn note(&mut self, failure: Failure) -> Result<()> {
        let is_repeated = self.0.replace(failure.clone()).is_some_and(|last| {
            last == failure || matches!((last, &failure), (Failure::Store(_), Failure::Store(_)))
        });
        if is_repeated { Err(failure).context("cannot read the metadata pool") } else { Ok(()) }
    }
}

/// What to do about a transaction that has committed, and that a participant has yet to apply.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unapplied {
    /// Otherwise what is moving between two ranks would be on neither.
    Apply,
    Leave,
}

/// Where cuts come from.
pub struct Origin {
    pub client: Client,
    /// The client's. It must be running on another thread.
    pub runtime: Handle,
    pub store: SharedStore,
    pub unapplied: Unapplied,
}

pub struct Cut {
    pub map: RankMap,
    pub ranks: Vec<RankRows>,
    /// Those that each rank has prepared, or decided and not yet forgotten.
    pub transactions: Vec<(RankId, TxnId)>,
    /// The directories of which a rank has names that do not count, since a migration is bringing them or has taken them.
    pub copies: FxHashSet<(RankId, Ino)>,
}

/// One rank's journal, up to its record of the cut.
struct Replayed {
    inspector: Inspector,
    history: Vec<(RawKey, Option<Value>)>,
    open: Vec<TxnId>,
    committed: Vec<TxnId>,
    /// The shares that it had not applied by then, in their order. Some were prepared only later.
    unapplied: Vec<(TxnId, Part)>,
}

impl Origin {
    /// It has every change that was answered before the call. It waits for a rank that is down.
    pub fn cut(&self, earlier: Option<&Cut>) -> Result<Cut> {
        let mut setbacks = Setbacks::default();
        loop {
            match self.try_to_cut(earlier) {
                Err(error) => setbacks.note(error.downcast()?)?,
                cut => return cut,
            }
        }
    }

    /// The records are chosen before any journal is read. So if a commit is in the cut, the journals have all its shares.
    fn try_to_cut(&self, earlier: Option<&Cut>) -> Result<Cut> {
        let (map, inspectors, records) = loop {
            let map = self.client.map();
            let opened = map.living().map(|rank| Inspector::open(self.store.clone(), rank));
            let inspectors = block_on(try_join_all(opened))?;
            let records =
                self.runtime.block_on(try_join_all(map.living().map(|rank| self.last_record(rank))))?;
            // A rank that has retired meanwhile has had its heir answer.
            if map.living().eq(self.client.map().living()) {
                break (map, inspectors, records);
            }
        };
        let replayed = on_threads(map.living().zip(inspectors).zip(records), |((rank, inspector), last)| {
            let inspector =
                inspector.ok_or_else(|| Failure::Missing(format!("the manifest of rank {rank}")))?;
            block_on(self.replay_or_follow(rank, inspector, last))
        })?;
        let committed: BTreeSet<_> = replayed.iter().flat_map(|it| &it.committed).copied().collect();
        let open =
            map.living().zip(&replayed).flat_map(|(rank, it)| it.open.iter().map(move |&txn| (rank, txn)));
        let transactions = open.collect();
        let ranks = on_threads(map.living().zip(replayed), |(rank, mut replayed)| {
            for (txn, part) in replayed.unapplied {
                if self.unapplied == Unapplied::Apply && committed.contains(&txn) {
                    replayed
                        .history
                        .extend(part.writes.into_iter().map(|(key, value)| (key.encode(), value)));
                }
            }
            let earlier = earlier.and_then(|cut| cut.ranks.iter().find(|rows| rows.rank() == rank));
            block_on(replayed.inspector.rows(&replayed.history, earlier))
        })?;
        Ok(Cut { copies: copies(&ranks)?, map, ranks, transactions })
    }

    /// Among many busy ranks, some will always have trimmed its journal meanwhile. Its new checkpoint will mostly do as well.
    async fn replay_or_follow(
        &self,
        rank: RankId,
        inspector: Inspector,
        last: Seq,
    ) -> Result<Replayed, Failure> {
        let replayed = replay(inspector, last).await;
        if let Err(Failure::Missing(_)) = replayed
            && let Some(later) = Inspector::open(self.store.clone(), rank).await?
            && later.summary().checkpoint <= last
        {
            return replay(later, last).await;
        }
        replayed
    }

    async fn last_record(&self, rank: RankId) -> Result<Seq> {
        match self.client.query(rank, Query::Manage(Manage::LastRecord)).await? {
            Answer::Report(Report::LastRecord(record)) => Ok(record),
            Answer::Error(errno) => bail!("rank {rank} refuses: {errno}"),
            other => bail!("rank {rank} answered {other:?}"),
        }
    }
}

/// One for each item. Those of the scan's pool may all be waiting for this cut.
fn on_threads<T: Send, U: Send>(
    items: impl Iterator<Item = T>,
    work: impl Fn(T) -> Result<U, Failure> + Sync,
) -> Result<Vec<U>, Failure> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
    })
}

async fn replay(inspector: Inspector, last: Seq) -> Result<Replayed, Failure> {
    let mut ledger: Ledger = inspector.ledger().await?;
    let (mut history, mut committed, mut later) = (Vec::new(), Vec::from_iter(ledger.decided()), Vec::new());
    let journal = inspector.journal::<Edit>(|record| {
        for edit in record.edits {
            match &edit {
                Edit::Prepare { txn, prepared } if record.seq > last => {
                    later.push((*txn, prepared.share.part.clone()))
                }
                Edit::Decide { txn, .. } if record.seq <= last => committed.push(*txn),
                _ => {}
            }
            if record.seq <= last {
                ledger.apply(edit);
            }
        }
        for (key, value) in record.rows.into_iter().filter(|_| record.seq <= last) {
            let head = value.map(|value| Value::from_slice(&value[..head_length(&key, &value)]));
            history.push((key, head));
        }
    });
    journal.await?;
    let open = ledger.prepared_parts().map(|(txn, _)| txn).chain(ledger.decided()).collect();
    let unapplied = ledger.prepared_parts().map(|(txn, part)| (txn, part.clone())).chain(later).collect();
    Ok(Replayed { inspector, history, open, committed, unapplied })
}

fn copies(ranks: &[RankRows]) -> Result<FxHashSet<(RankId, Ino)>, Failure> {
    let (start, end, mut copies) = (Table::Exports.start(), Table::Exports.end(), FxHashSet::default());
    block_on(LoadedRange::load(ranks, &start..&end))?.visit(|rank, key, value| match Key::decode(key) {
        Some(Key::Sweep(dir)) => _ = copies.insert((rank, dir)),
        Some(Key::Export(dir)) => {
            copies.extend(decode::<Export>(value).filter(|it| it.to != rank).map(|it| (it.to, dir)))
        }
        _ => {}
    });
    Ok(copies)
}
