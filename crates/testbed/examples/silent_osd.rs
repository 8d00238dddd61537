//! Measures how long a journal's appends stall when an OSD goes silent, for each OSD in turn.
//!
//!     cargo run --release -p rankfs-testbed --example silent_osd -- 'osd_heartbeat_grace = 20'
//!
//! Arguments are added to `ceph.conf`. There is one journal, as in a rank: replies about other objects
//! would bring the client Ceph's new map early, and flatter the result.

use std::{
    error::Error,
    thread,
    time::{Duration, Instant},
};

use futures::executor::block_on;
use rankfs_store::Guard;
use rankfs_testbed::ceph::{LocalCeph, OSDS, Options};
use rustix::process::{Pid, Signal, kill_process};

fn main() -> Result<(), Box<dyn Error>> {
    let dir = tempfile::tempdir()?;
    let ceph = LocalCeph::new(dir.path());
    let outcome = measure(&ceph);
    ceph.stop()?;
    outcome
}

fn measure(ceph: &LocalCeph) -> Result<(), Box<dyn Error>> {
    let extra_conf = std::env::args().skip(1).collect::<Vec<_>>().join("\n");
    ceph.start(&Options { extra_conf, ..Options::default() })?;
    let store = ceph.store_config().open_metadata()?;
    block_on(store.create("journal", 1, "".into()))?;
    let mut position = 0;
    let mut longest_append = |period: Duration| -> Result<Duration, Box<dyn Error>> {
        let (start, mut longest) = (Instant::now(), Duration::ZERO);
        while start.elapsed() < period {
            let sent = Instant::now();
            block_on(store.append("journal", Guard { epoch: 1, position }, vec![7; 1000].into()))?;
            position += 1000;
            longest = longest.max(sent.elapsed());
        }
        Ok(longest)
    };
    for id in 0..OSDS {
        ceph.wait_until_clean()?;
        longest_append(Duration::from_millis(rand::random_range(3000..8000)))?;
        let pid = ceph.osd_pid(id).and_then(|pid| Pid::from_raw(pid as i32)).ok_or("an OSD has died")?;
        kill_process(pid, Signal::STOP)?;
        println!("osd.{id} silent: {:.1?}", longest_append(Duration::from_secs(2))?);
        kill_process(pid, Signal::CONT)?;
        thread::sleep(Duration::from_secs(1));
        ceph.start_osd(id)?;
    }
    Ok(())
}
