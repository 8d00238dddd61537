//! Proposing what a search finds to the ranks for removal, for `rankfs find --delete`.
//!
//! A scan meets the inodes by number, and so mostly one rank's after another's. So that all ranks can work at once, it
//! first writes each rank's names to a temporary file.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fs::File,
    io::{Read, Seek, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use itertools::Itertools;
use parking_lot::Mutex;
use rankfs_client::{Client, expiry::expire};
use rankfs_namespace::maintenance::doom;
use rankfs_proto::{
    Errno, RankId,
    expiry::{Batch, Doomed, Fate, MAX_BATCH},
};
use serde::{Deserialize, Serialize};

use super::{Scan, Unapplied, find::Search, with_scan};
use crate::live_ranks::LiveRanks;

const LOOK_FOR_A_STOP_EVERY: Duration = Duration::from_millis(50);
const NO_ROOM: &str =
    "cannot use a temporary file: point TMPDIR at a folder with 200 bytes free for each name";

pub struct Removal {
    pub search: Search,
    /// At each rank.
    pub per_second: u32,
    /// Once it is set, no further name is removed.
    pub is_stopped: Arc<AtomicBool>,
}

#[derive(Serialize, Deserialize)]
struct Proposal {
    doomed: Doomed,
    path: Vec<u8>,
    former_ranks: Vec<RankId>,
}

/// One rank's proposals.
struct Backlog {
    file: File,
    /// The length of each list in the file.
    lists: Vec<usize>,
    names: usize,
}

/// Hands each path that matches to `emit` with its fate, some at a time and in no order.
pub async fn remove(
    client: &Client,
    removal: Removal,
    emit: impl Fn(Vec<(Vec<u8>, Fate)>) -> Result<()> + Send + Sync + 'static,
) -> Result<()> {
    removal.search.refuse_a_wrong_clock(client)?;
    with_scan(client, Unapplied::Apply, move |scan| {
        let backlogs = removal.propose(scan)?;
        scan.announce("removing", backlogs.values().map(|backlog| backlog.names).sum());
        thread::scope(|scope| {
            let work_off = |(rank, backlog)| {
                let (removal, emit) = (&removal, &emit);
                scope.spawn(move || {
                    let outcome = removal.work_off(scan, rank, backlog, emit);
                    outcome.inspect_err(|_| removal.is_stopped.store(true, Relaxed))
                })
            };
            let threads = backlogs.into_iter().map(work_off).collect_vec();
            threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
        })
    })
    .await
}

impl Removal {
    fn propose(&self, scan: &Scan) -> Result<BTreeMap<RankId, Backlog>> {
        let backlogs = Mutex::new(BTreeMap::new());
        self.search.run(
            scan,
            |by_rank: &mut BTreeMap<RankId, Vec<Proposal>>, file, counts, places| {
                let proposals =
                    doom(file.handle.ino, file.inode, counts, places).zip(places).map(|(doomed, place)| {
                        Proposal {
                            doomed,
                            path: self.search.path_of(place),
                            former_ranks: file.inode.came_from.to_vec(),
                        }
                    });
                by_rank.entry(file.handle.rank).or_default().extend(proposals);
            },
            |by_rank| {
                anyhow::ensure!(!self.is_stopped.load(Relaxed), "interrupted before anything was removed");
                for (rank, proposals) in by_rank {
                    let (list, mut backlogs) = (postcard::to_stdvec(&proposals)?, backlogs.lock());
                    let backlog = match backlogs.entry(rank) {
                        Entry::Occupied(known) => known.into_mut(),
                        Entry::Vacant(new) => new.insert(Backlog {
                            file: tempfile::tempfile().context(NO_ROOM)?,
                            lists: Vec::new(),
                            names: 0,
                        }),
                    };
                    backlog.file.write_all(&list).context(NO_ROOM)?;
                    backlog.lists.push(list.len());
                    backlog.names += proposals.len();
                }
                Ok(())
            },
        )?;
        Ok(backlogs.into_inner())
    }

    fn work_off(
        &self,
        scan: &Scan,
        rank: RankId,
        Backlog { mut file, lists, .. }: Backlog,
        emit: impl Fn(Vec<(Vec<u8>, Fate)>) -> Result<()>,
    ) -> Result<()> {
        file.rewind()?;
        let (mut lists, mut waiting) = (lists.into_iter(), Vec::<Proposal>::new().into_iter());
        // A second's worth at most, since a rank spaces only the steps within a batch.
        let most = MAX_BATCH.min(self.per_second as usize);
        let (client, runtime, progress) = (&scan.origin.client, &scan.origin.runtime, &scan.progress);
        let mut ranks =
            LiveRanks { client, runtime, progress, is_stopped: &self.is_stopped, has_explained: false };
        let mut due = Instant::now();
        while !self.is_stopped.load(Relaxed) {
            while waiting.len() < most
                && let Some(length) = lists.next()
            {
                let mut list = vec![0; length];
                file.read_exact(&mut list)?;
                waiting = waiting.chain(postcard::from_bytes::<Vec<_>>(&list)?).collect_vec().into_iter();
            }
            let (names, paths, former): (Vec<_>, Vec<_>, BTreeSet<_>) =
                waiting.by_ref().take(most).map(|it| (it.doomed, it.path, it.former_ranks)).multiunzip();
            if names.is_empty() {
                break;
            }
            while Instant::now() < due && !self.is_stopped.load(Relaxed) {
                thread::sleep(LOOK_FOR_A_STOP_EVERY.min(due - Instant::now()));
            }
            due = Instant::now() + Duration::from_secs(names.len() as u64) / self.per_second;
            let batch = Batch {
                id: rand::random(),
                names,
                scanned_at: self.search.began,
                sent_at: client.wall_time(),
                unused_since: self.search.unused_since(),
                per_second: self.per_second,
            };
            let fates = expire(&mut ranks, rank, &former.into_iter().flatten().collect(), batch)
                .with_context(|| format!("the removals at rank {rank} have stopped"))?;
            anyhow::ensure!(
                !fates.contains(&Fate::Refused(Errno::Invalid)),
                "rank {rank} has refused the removals, since this machine's clock is far ahead of its own, or the monitors' clocks differ: set the one that is wrong"
            );
            scan.progress.inc(paths.len() as u64);
            let no_room = Fate::Refused(Errno::NoSpace);
            let has_room = !fates.contains(&no_room);
            emit(paths.into_iter().zip(fates).filter(|(_, fate)| *fate != no_room).collect())?;
            anyhow::ensure!(
                has_room,
                "the removals at rank {rank} have stopped: beside a snapshot, the store has no room for them"
            );
        }
        Ok(())
    }
}
