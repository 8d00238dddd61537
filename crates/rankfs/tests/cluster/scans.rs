//! A scan reads tables and journals that their holder may delete at any time.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use rankfs_admin::{
    check::check,
    scan::{Top, usage::usage},
};
use rankfs_client::{Client, Options};
use rankfs_proto::Caller;

use crate::harness::Harness;

on_the_local_store!(scans_keep_up_with_checkpoints_and_compactions);

async fn scans_keep_up_with_checkpoints_and_compactions(cluster: &mut Harness) {
    cluster.run("import /still --generate 20000");
    let (job, is_over) = (cluster.client().await, AtomicBool::new(false));
    let churn = join_all((0..32).map(async |n| {
        let path = format!("/churn{n}");
        while !is_over.load(Relaxed) {
            job.create(&path, 0o644).await.unwrap();
            job.unlink(&path).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }));
    let options = Options { credential: "admin".into(), ..Options::default() };
    let admin = Client::connect(cluster.dir(), options).await.unwrap();
    let scans = async {
        for _ in 0..10 {
            let top = Top::at(&admin.paths(Caller::root()), b"/still").await.unwrap();
            assert_eq!(usage(&admin, top, 0).await.unwrap().subtrees[0].sum.files, 20_000);
        }
        assert_eq!(check(&admin).await.unwrap().damage, []);
        is_over.store(true, Relaxed);
    };
    tokio::join!(churn, scans);
    admin.close().await.unwrap();
    job.client().close().await.unwrap();
}
