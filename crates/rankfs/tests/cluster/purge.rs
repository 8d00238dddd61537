//! Removing the largest files, on real servers.

use std::time::{Duration, Instant};

use futures::{StreamExt, future::join_all, stream};
use rankfs_client::Paths;
use rankfs_proto::{
    block::{Block, BlockName},
    content::{CHUNK_BYTES, Data, Extent, MAX_CHUNKS_WRITTEN},
    ops::Write,
};
use rankfs_testbed::Plan;

use crate::harness::Harness;

const FILES: usize = 1000;
const CHUNKS: u64 = (100 << 30) / CHUNK_BYTES;

/// Gives the file all of its rows, and returns the name of its last block. No block is stored.
async fn make_large(fs: &Paths, path: &str) -> BlockName {
    let (client, caller) = (fs.client(), fs.caller());
    let file = fs.create(path, 0o644).await.unwrap().outcome.handle;
    let mut last = None;
    for first in (0..CHUNKS).step_by(MAX_CHUNKS_WRITTEN) {
        let reserved = client.reserve_blocks(caller, file.rank, MAX_CHUNKS_WRITTEN as u32).await.unwrap();
        let length = CHUNK_BYTES as u32;
        let extent = |(chunk, &name): (u64, &BlockName)| Extent {
            offset: chunk * CHUNK_BYTES,
            data: Data::Block { block: Block::unreadable(name, length), skip: 0, length },
        };
        let write =
            Write { extents: (first..).zip(&reserved.outcome).map(extent).collect(), ..Write::default() };
        client.write(caller, file, write, Some(reserved.session)).await.unwrap();
        last = reserved.outcome.last().copied();
    }
    last.expect("the file has blocks")
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes many minutes and 4 GB of disk, and its limit needs a quiet machine"]
async fn removing_1000_files_of_100_gib_frees_them_all_and_delays_nobody() {
    let cluster = Harness::start(Plan { standbys: 1, ..Plan::default() }).await;
    let (fs, bystander) = (cluster.client().await, cluster.client().await);
    let (data, began) = (cluster.config().unwrap().store.open_data().unwrap(), Instant::now());
    let paths: Vec<_> = (0..FILES).map(|file| format!("/{file}")).collect();
    let made = stream::iter(&paths).map(|path| make_large(&fs, path)).buffered(4096 / MAX_CHUNKS_WRITTEN);
    let samples: Vec<_> = made.collect().await;
    join_all(samples.iter().map(async |name| data.create(&name.object(), 0, "x".into()).await.unwrap()))
        .await;
    println!("made in {:.0?}", began.elapsed());

    bystander.mkdir("/job", 0o755).await.unwrap();
    let (began, mut slowest) = (Instant::now(), Duration::ZERO);
    join_all(paths.iter().map(async |path| fs.unlink(path).await.unwrap())).await;
    while !data.list("block.").await.unwrap().is_empty() {
        for _ in 0..100 {
            let asked = Instant::now();
            bystander.create("/job/file", 0o644).await.unwrap().into_safe().await.unwrap();
            slowest = slowest.max(asked.elapsed());
            bystander.unlink("/job/file").await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert!(began.elapsed() < Duration::from_secs(3600), "the blocks are still there");
    }
    println!("freed in {:.0?}, and the slowest safe create took {slowest:.0?}", began.elapsed());
    let rank = cluster.status().await.unwrap().ranks.remove(0);
    let process = std::fs::read_to_string(format!("/proc/{}/status", rank.pid.unwrap())).unwrap();
    let memory = process.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"));
    println!("the holder: {:?}, {:?}", Vec::from_iter(memory), rank.status.unwrap().counters);
    assert_eq!(rank.epoch, 1);
    assert!(slowest <= Duration::from_millis(250));
}
