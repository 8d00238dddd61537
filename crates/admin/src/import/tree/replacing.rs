//! Replacing an earlier run's copy only if no job has it open.
//!
//! Its version shows only committed writes. A job may have others in its node's memory, or be about to make some, and they
//! would go to a file with no name. So the file's rank holds a census and makes the rename itself, as for `rankfs find --delete`.

use std::{
    sync::{atomic::AtomicBool, mpsc},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use itertools::Itertools;
use rankfs_client::{Client, expiry::expire};
use rankfs_proto::{
    Attr, Caller, RankId, Timestamp,
    expiry::{Batch, Doomed, Fate, MAX_BATCH, Successor},
};
use tokio::{runtime, sync::oneshot, time::sleep};

use super::files::Place;
use crate::{live_ranks::LiveRanks, subtree::locate};

/// Any look at the file spares it, even the importer's own by another of its names. And a node holds a file that was
/// read for a second longer, until it has told the rank of that. These are the seconds to wait before each try.
const PAUSES: [u64; 6] = [0, 0, 0, 1, 1, 3];

pub const JUST_CHANGED: &str = "it has just been written, moved, removed or given other attributes in rankfs";

struct Request {
    rank: RankId,
    doomed: Doomed,
    fate: oneshot::Sender<rankfs_client::Result<Fate>>,
}

pub struct Replacer {
    client: Client,
    requests: mpsc::Sender<Request>,
}

impl Replacer {
    pub fn new(client: &Client) -> Replacer {
        let ((requests, queue), own, runtime) = (mpsc::channel(), client.clone(), runtime::Handle::current());
        std::thread::spawn(move || send_in_batches(&own, &runtime, &queue));
        Replacer { client: client.clone(), requests }
    }

    pub async fn replace(&self, old: &Attr, place: &Place, successor: Successor) -> Result<()> {
        let doomed = Doomed {
            file: old.handle.ino,
            home: place.dir.handle.ino,
            dir: place.dir.handle,
            name: place.name.clone(),
            path: place.dir.digest(),
            links: old.counts.links,
            state: place.settings,
            is_further_name: false,
            traceless_until: Timestamp::default(),
            successor: Some(successor.into()),
        };
        let mut rank = old.handle.rank;
        for pause in PAUSES.map(Duration::from_secs) {
            sleep(pause).await;
            let (fate, decided) = oneshot::channel();
            self.requests
                .send(Request { rank, doomed: doomed.clone(), fate })
                .ok()
                .context("the import has ended")?;
            match decided.await?? {
                Fate::Removed => return Ok(()),
                Fate::InUse => {}
                Fate::Moved => {
                    ensure!(
                        place.dir.is_still_there(&self.client.paths(Caller::root())).await?,
                        JUST_CHANGED
                    );
                    rank = locate(&self.client, old.handle).await?.rank
                }
                Fate::Refused(errno) => return Err(errno).context("cannot give its copy its name"),
                _ => bail!(JUST_CHANGED),
            }
        }
        bail!("a job in rankfs is using the file that has its name: run this again later, or use --overwrite")
    }
}

/// Those that come while a batch is with the ranks make up the next.
fn send_in_batches(client: &Client, runtime: &runtime::Handle, queue: &mpsc::Receiver<Request>) {
    let (progress, is_stopped) = (&ProgressBar::hidden(), &AtomicBool::new(false));
    let mut ranks = LiveRanks { client, runtime, progress, is_stopped, has_explained: false };
    while let Ok(first) = queue.recv() {
        let waiting =
            [first].into_iter().chain(queue.try_iter()).take(MAX_BATCH).into_group_map_by(|it| it.rank);
        // The rank's renames are in no client's order, and must not outlive the copies' contents.
        let synced = runtime.block_on(client.sync());
        for (rank, requests) in waiting {
            let (names, senders): (Vec<_>, Vec<_>) =
                requests.into_iter().map(|it| (it.doomed, it.fate)).unzip();
            let scanned_at = client.wall_time();
            let batch = Batch {
                id: rand::random(),
                names,
                scanned_at,
                sent_at: scanned_at,
                unused_since: None,
                per_second: u32::MAX,
            };
            // Attributes do not say which ranks a file has been on.
            let others = client.map().living().filter(|&other| other != rank).collect();
            let fates = synced.clone().and_then(|()| expire(&mut ranks, rank, &others, batch));
            for (place, sender) in senders.into_iter().enumerate() {
                _ = sender.send(fates.as_ref().map(|fates| fates[place]).map_err(Clone::clone));
            }
        }
    }
}
