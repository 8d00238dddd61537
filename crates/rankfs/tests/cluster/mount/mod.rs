//! Unmodified programs on real mounts.

mod backups;
pub mod c_interface;
mod coherence;
mod confined;
mod contents;
mod differential;
mod followers;
mod imported;
mod interruptions;
mod jobs;
mod links;
mod locks;
mod neighbours;
mod rate_limits;
mod scans;
mod sealed;
mod sizes;
mod small_files;
mod snapshots;
mod unmounts;
mod upgrade;
mod users;
mod waiting;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

use rand::{RngCore, SeedableRng, rngs::SmallRng};
use rankfs_testbed::Plan;
use tokio::runtime::{Builder, Runtime};

use crate::harness::{BINARY, Harness, PATIENCE};

/// A cluster of two ranks that is mounted twice, on `a` and `b`. Rank 1 has `/one`.
struct Mounts {
    cluster: Harness,
    runtime: Runtime,
    a: PathBuf,
    b: PathBuf,
}

impl Mounts {
    fn start() -> Mounts {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let cluster = runtime.block_on(Harness::start(Plan { ranks: 2, ..Plan::default() }));
        let [a, b] = ["a", "b"].map(|name| cluster.scratch().join(name));
        for path in [&a, &b] {
            runtime.block_on(cluster.mount(path)).unwrap();
        }
        let mounts = Mounts { cluster, runtime, a, b };
        mounts.sh("chmod 755 . && mkdir a/one && $RANKFS pin /one 1");
        mounts
    }

    fn shell(&self, script: &str) -> Command {
        shell(&self.cluster, script)
    }

    #[track_caller]
    fn sh(&self, script: &str) -> String {
        sh(&self.cluster, script)
    }

    /// Compiles a C program into the folder that has `a` and `b`.
    fn compile(&self, name: &str, source: &str) {
        fs::write(self.cluster.scratch().join(format!("{name}.c")), source).unwrap();
        self.sh(&format!("cc -D_GNU_SOURCE {name}.c -o {name}"));
    }

    fn holder(&self, rank: u16) -> String {
        self.runtime.block_on(self.cluster.holder(rank)).unwrap()
    }

    /// Kills a rank's holder, and brings it back as a standby.
    fn kill_holder(&self, rank: u16) {
        self.runtime.block_on(self.cluster.restart(&self.holder(rank))).unwrap();
    }

    /// Kills every standby and then the rank's holder, so that it stays down until `start_missing`.
    fn take_down(&self, rank: u16) {
        let (holder, survivor) = (self.holder(rank), self.holder(1 - rank));
        let standbys =
            self.cluster.servers().into_iter().filter(|name| ![&holder, &survivor].contains(&name));
        for name in standbys.chain([holder.clone()]) {
            self.runtime.block_on(self.cluster.kill(&name));
        }
    }

    fn start_missing(&self) {
        self.runtime.block_on(self.cluster.start_missing()).unwrap();
    }

    fn blocks_stored(&self) -> Vec<String> {
        let store = self.cluster.config().unwrap().store.open_data().unwrap();
        self.runtime.block_on(store.list("block.")).unwrap()
    }
}

/// A mount that the cluster knows nothing of.
struct OwnMount(PathBuf);

impl Drop for OwnMount {
    fn drop(&mut self) {
        _ = rankfs_mount::unmount(&self.0);
    }
}

/// A shell in the folder that has `a` and `b`.
fn shell(cluster: &Harness, script: &str) -> Command {
    let mut shell = Command::new("bash");
    shell.args(["-euo", "pipefail", "-c", script]).current_dir(cluster.scratch());
    shell.env("RANKFS", BINARY).env("RANKFS_CLUSTER", cluster.dir()).env("LC_ALL", "C");
    shell.env("SOURCE", Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
    shell
}

/// Runs a script that must succeed, and returns what it printed.
#[track_caller]
fn sh(cluster: &Harness, script: &str) -> String {
    let output = shell(cluster, script).output().unwrap();
    let [out, errors] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(output.status.success(), "{script}\n{out}\n{errors}");
    out
}

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn names(dir: &Path) -> Vec<String> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
