//! Small files, in packs in the data pool.

use std::collections::BTreeSet;

use rand::{RngCore, SeedableRng, rngs::SmallRng};
use rankfs_client::{
    Paths,
    file::{Access, Files},
};
use rankfs_proto::{Errno, ops::SetAttr};
use rankfs_store::SharedStore;

use crate::harness::{Harness, Load, eventually};

on_the_local_store!(
    a_crash_in_the_middle_of_repacking_loses_nothing,
    small_files_share_packs_that_show_nothing_and_whose_damage_stays_small
);

const FILES: usize = 300;

fn contents(number: usize) -> Vec<u8> {
    let mut bytes = vec![0; 1000 + number * 10];
    SmallRng::seed_from_u64(number as u64).fill_bytes(&mut bytes);
    bytes
}

async fn read(fs: &Paths, number: usize) -> Result<Vec<u8>, Errno> {
    let handle = fs.stat(format!("/small/{number}")).await.unwrap().handle;
    let (files, access) = (Files::new(fs.client().clone()), Access { read: true, ..Access::default() });
    let (file, _) = files.open(fs.caller(), handle, access).await?;
    Ok(file.read(0, 1 << 20).await?.into())
}

/// From a successor and a new client, neither of which has anything cached.
async fn unreadable(cluster: &Harness, numbers: impl Iterator<Item = usize>) -> Vec<usize> {
    cluster.kill_all().await;
    cluster.heal().await;
    let (fs, mut failed) = (cluster.client().await, Vec::new());
    for number in numbers {
        match read(&fs, number).await {
            Ok(found) => assert!(found == contents(number), "file {number} differs"),
            Err(Errno::Io) => failed.push(number),
            Err(other) => panic!("file {number} gave {other}"),
        }
    }
    fs.client().close().await.unwrap();
    failed
}

async fn write_all(fs: &Paths, files: &Files) {
    let dir = fs.mkdir("/small", 0o755).await.unwrap().outcome.handle;
    for number in 0..FILES {
        let (name, access) = (number.to_string(), Access { write: true, ..Access::default() });
        let (file, _) = files.create(fs.caller(), (dir, name.as_bytes()), 0o600, access, true).await.unwrap();
        file.write(0, &contents(number)).await.unwrap();
        file.flush().await.unwrap();
    }
    fs.client().sync().await.unwrap();
}

async fn packs(data: &SharedStore) -> Vec<String> {
    data.list("rank.0.pack.").await.unwrap()
}

pub async fn small_files_share_packs_that_show_nothing_and_whose_damage_stays_small(cluster: &mut Harness) {
    let (fs, data) = (cluster.client().await, cluster.config().unwrap().store.open_data().unwrap());
    let (files, access) = (Files::new(fs.client().clone()), Access { write: true, ..Access::default() });
    let earlier = packs(&data).await;
    write_all(&fs, &files).await;
    eventually("the status shows packs", async || cluster.run("status").contains("small files: ")).await;
    assert_eq!(unreadable(cluster, 0..FILES).await, [0; 0]);
    cluster.run("check");

    let ours: Vec<_> = packs(&data).await.into_iter().filter(|name| !earlier.contains(name)).collect();
    assert!((1..FILES / 10).contains(&ours.len()), "{ours:?}");
    let beginnings: BTreeSet<_> = (0..FILES).map(|number| contents(number)[20..36].to_vec()).collect();
    let (sound, guard) = data.load(&ours[0]).await.unwrap();
    assert!(!sound.windows(16).any(|piece| beginnings.contains(piece)));

    let mut flipped = sound.to_vec();
    flipped[sound.len() / 2] ^= 1;
    data.swap(&ours[0], guard, flipped.into()).await.unwrap();
    let lost = unreadable(cluster, 0..FILES).await;
    assert_eq!(lost.len(), 1);
    eventually("the status names the pack", async || cluster.run("status").contains(&ours[0])).await;
    cluster.refuses("check", "damaged");

    // It can be written anew, which needs nothing of the old bytes.
    let handle = fs.stat(format!("/small/{}", lost[0])).await.unwrap().handle;
    let (file, _) = files.open(fs.caller(), handle, Access { truncate: true, ..access }).await.unwrap();
    file.write(0, &contents(lost[0])).await.unwrap();
    file.fsync().await.unwrap();
    drop(file);
    fs.client().close().await.unwrap();
    assert_eq!(unreadable(cluster, lost.into_iter()).await, [0; 0]);
    cluster.run("check");
}

pub async fn a_crash_in_the_middle_of_repacking_loses_nothing(cluster: &mut Harness) {
    const MARK: &str = "database: an entry was copied to a new pack";
    let (fs, data) = (cluster.client().await, cluster.config().unwrap().store.open_data().unwrap());
    write_all(&fs, &Files::new(fs.client().clone())).await;
    let doomed = cluster.holder(0).await.unwrap();
    for server in cluster.servers() {
        cluster.kill(&server).await;
    }
    cluster.start_doomed(&doomed, MARK);

    // The load brings checkpoints, and so compactions.
    let (before, load) = (packs(&data).await, Load::start(cluster.dir(), "/load").await);
    let empty_most = async {
        for number in (0..FILES).filter(|number| number % 4 != 0) {
            fs.setattr(format!("/small/{number}"), SetAttr { size: Some(0), ..SetAttr::default() })
                .await
                .unwrap();
        }
    };
    let recover = async {
        cluster.await_doom(&doomed, MARK).await;
        cluster.heal().await;
    };
    tokio::join!(empty_most, recover);
    eventually("the old packs go", async || !packs(&data).await.contains(&before[0])).await;
    load.finish().await;
    fs.client().close().await.unwrap();
    assert_eq!(unreadable(cluster, (0..FILES).step_by(4)).await, [0; 0]);
    cluster.run("check");
}
