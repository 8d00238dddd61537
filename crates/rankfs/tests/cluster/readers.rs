//! Look-ups that are answered on the connections' threads, while real threads race and the holder dies.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use rankfs_client::{Client, Options};
use rankfs_net::Tuning;
use rankfs_proto::{
    Caller, Errno,
    ops::{RenameMode, SetAttr},
};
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
            answered_by_readers(&harness).await >= ANSWERS_BY_EACH_HOLDERS_READERS
        })
        .await;
    }
    is_over.store(true, SeqCst);
    readers.join_all().await;
}

async fn answered_by_readers(harness: &Harness) -> u64 {
    let status = harness.status().await.unwrap().ranks.remove(0).status;
    status.map_or(0, |it| it.counters.queries_by_readers_total)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_serve_a_limited_credential_only_what_is_within_its_limits() {
    let tuning = Tuning { readers_from: Some(0), ..small_plan().tuning };
    let harness = Harness::start(Plan { tuning, ..small_plan() }).await;
    let owner = harness.client().await;
    owner.mkdir_all("/lab/above/dir", 0o755).await.unwrap();
    owner.create("/lab/above/dir/f", 0o644).await.unwrap();
    let (dir, root) = (owner.stat("/lab/above/dir").await.unwrap().handle, Caller::root());
    let folder = harness.issue("lab", "--path /lab --root-squash");
    let node = Client::connect(&folder, Options { cache_entries: 0, ..Options::default() }).await.unwrap();
    let look = async || node.lookup(&root, dir, b"f").await.map(drop).map_err(Errno::from);
    let look_until_readers_answer = async || {
        let enough = answered_by_readers(&harness).await + 20;
        eventually("readers to answer", async || {
            look().await.unwrap();
            answered_by_readers(&harness).await >= enough
        })
        .await
    };
    let chmod = async |mode| {
        owner.setattr("/lab/above", SetAttr { mode: Some(mode), ..SetAttr::default() }).await.unwrap()
    };

    look_until_readers_answer().await;
    chmod(0o700).await;
    assert_eq!(look().await, Err(Errno::Denied));
    chmod(0o755).await;
    look_until_readers_answer().await;
    owner.rename("/lab/above", "/outside", RenameMode::Replace).await.unwrap();
    assert_eq!(look().await, Err(Errno::Denied));
}
