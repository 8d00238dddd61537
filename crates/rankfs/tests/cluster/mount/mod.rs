//! Unmodified programs on real mounts.

mod c_interface;
mod coherence;
mod contents;
mod jobs;
mod locks;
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
use rankfs::cluster::{Launch, LocalCluster, Plan};
use tempfile::TempDir;
use tokio::runtime::Runtime;

const RANKFS: &str = env!("CARGO_BIN_EXE_rankfs");
const PATIENCE: Duration = Duration::from_secs(90);

/// A cluster of two ranks that is mounted twice, on `a` and `b`. Rank 1 has `/one`.
struct Mounts {
    cluster: LocalCluster,
    runtime: Runtime,
    a: PathBuf,
    b: PathBuf,
    scratch: TempDir,
}

impl Mounts {
    fn start() -> Mounts {
        let (scratch, runtime) = (TempDir::new().unwrap(), Runtime::new().unwrap());
        let [dir, a, b] = ["cluster", "a", "b"].map(|name| scratch.path().join(name));
        let cluster = runtime.block_on(async {
            let plan = Plan { ranks: 2, ..Plan::default() };
            let cluster = LocalCluster::start(&dir, plan, Launch::tied(RANKFS)).await.unwrap();
            cluster.mount(&a).await.unwrap();
            cluster.mount(&b).await.unwrap();
            cluster
        });
        let mounts = Mounts { cluster, runtime, a, b, scratch };
        mounts.sh("chmod 755 . && mkdir a/one && $RANKFS pin /one 1");
        mounts
    }

    /// A shell in the folder that has `a` and `b`.
    fn shell(&self, script: &str) -> Command {
        let mut shell = Command::new("bash");
        shell.args(["-euo", "pipefail", "-c", script]).current_dir(self.scratch.path());
        shell.env("RANKFS", RANKFS).env("RANKFS_CLUSTER", self.cluster.dir()).env("LC_ALL", "C");
        shell.env("SOURCE", Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."));
        shell
    }

    /// Runs a script that must succeed, and returns what it printed.
    #[track_caller]
    fn sh(&self, script: &str) -> String {
        let output = self.shell(script).output().unwrap();
        let [out, errors] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        assert!(output.status.success(), "{script}\n{out}\n{errors}");
        out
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

fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

fn names(dir: &Path) -> Vec<String> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[track_caller]
fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
