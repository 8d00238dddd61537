//! Measures guarded appends, one at a time, on a local directory and on a local Ceph cluster.
//!
//!     cargo run --release -p rankfs-testbed --example append_latency
//!
//! Arguments are added to `ceph.conf`.

use std::{error::Error, time::Instant};

use bytes::Bytes;
use futures::executor::block_on;
use rankfs_store::{Guard, LocalStore, Store};
use rankfs_testbed::ceph::{LocalCeph, Options};

const APPENDS: usize = 500;

fn main() -> Result<(), Box<dyn Error>> {
    let dir = tempfile::tempdir()?;
    block_on(measure("local", &LocalStore::open(dir.path().join("local"))?))?;
    let ceph = LocalCeph::new(dir.path().join("ceph"));
    let outcome = measure_rados(&ceph);
    ceph.stop()?;
    outcome
}

fn measure_rados(ceph: &LocalCeph) -> Result<(), Box<dyn Error>> {
    let extra_conf = std::env::args().skip(1).collect::<Vec<_>>().join("\n");
    ceph.start(&Options { extra_conf, ..Options::default() })?;
    block_on(measure("rados", &*ceph.store_config().open_metadata()?))
}

async fn measure(label: &str, store: &dyn Store) -> Result<(), Box<dyn Error>> {
    for bytes in [100, 4000, 4096, 30_000, 100_000] {
        let (name, mut written, mut times) = (format!("journal.{bytes}"), Vec::new(), Vec::new());
        store.create(&name, 1, Bytes::new()).await?;
        for _ in 0..APPENDS {
            let data: Bytes = (0..bytes).map(|_| rand::random::<u8>()).collect();
            let sent = Instant::now();
            store.append(&name, Guard { epoch: 1, position: written.len() as u64 }, data.clone()).await?;
            times.push(sent.elapsed());
            written.extend(data);
        }
        assert!(store.load(&name).await?.0 == written);
        times.sort();
        println!(
            "{label} {bytes:>6} bytes: median {:.2?}, p99 {:.2?}",
            times[APPENDS / 2],
            times[APPENDS * 99 / 100]
        );
    }
    Ok(())
}
