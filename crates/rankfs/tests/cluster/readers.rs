//! Look-ups that are answered on the connections' threads, while real threads race and the holder dies.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use rankfs_client::{Client, Options};
use rankfs_net::Tuning;
use rankfs_proto::{Caller, ops::SetAttr};
use rankfs_testbed::Plan;
use tokio::task::{JoinSet, yield_now};

use crate::harness::{Harness, eventually, small_plan};

const FILES: usize = 16;
const ANSWERS_BY_EACH_HOLDERS_READERS: u64 = 5000;

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn no_reader_shows_a_size_older_than_the_last_reply() {
    let tuning = Tuning { readers_from: Some(0), ..small_plan().tuning };
    let harness = Harness::start(Plan { tuning, ..small_plan() }).await;
    let (writer, mut readers) = (harness.client().await, JoinSet::new());
    for file in 0..FILES {
        writer.create(format!("/{file}"), 0o644).await.unwrap();
    }
    let (sizes, is_over) = (Arc::<[AtomicU64; FILES]>::default(), Arc::new(AtomicBool::new(false)));
    // The small caches keep giving capabilities back, and getting them again.
    for cache_entries in [0, 0, 24, 40, 48, 1000] {
        let client = Client::connect(harness.dir(), Options { cache_entries, ..Options::default() }).await;
        let (reader, sizes, is_over) =
            (client.unwrap().paths(Caller::root()), sizes.clone(), is_over.clone());
        readers.spawn(async move {
            while !is_over.load(SeqCst) {
                let file = rand::random_range(0..FILES);
                let least = sizes[file].load(SeqCst);
                let size = reader.stat(format!("/{file}")).await.unwrap().core.size;
                assert!(size >= least, "file {file} showed {size} after {least} had been answered");
                yield_now().await;
            }
        });
    }
    for is_successor in [false, true] {
        if is_successor {
            harness.kill_holder(0).await;
        }
        eventually("readers to answer", async || {
            let file = rand::random_range(0..FILES);
            let longer = SetAttr { size: Some(sizes[file].load(SeqCst) + 1), ..SetAttr::default() };
            writer.setattr(format!("/{file}"), longer).await.unwrap();
            sizes[file].fetch_add(1, SeqCst);
            let status = harness.status().await.unwrap().ranks.remove(0).status;
            status.is_some_and(|it| it.counters.queries_by_readers_total >= ANSWERS_BY_EACH_HOLDERS_READERS)
        })
        .await;
    }
    is_over.store(true, SeqCst);
    readers.join_all().await;
}
