//! A cluster in a temporary folder, with clients, load and the command line at hand.

mod cord;
mod load;
mod raw;

use std::{
    env, fs,
    ops::{Deref, DerefMut},
    path::{Path, PathBuf},
    process::{Command, Output},
    thread,
    time::Duration,
};

use rankfs_client::{Client, Options, Paths};
use rankfs_net::Tuning;
use rankfs_proto::{Caller, RankId};
use rankfs_store::SharedStore;
use rankfs_testbed::{Launch, LocalCluster, Plan};
use tempfile::TempDir;

pub use self::{
    cord::Cord,
    load::Load,
    raw::{Raw, make},
};

pub const BINARY: &str = env!("CARGO_BIN_EXE_rankfs");
/// For anything that should simply happen. Speeds belong in benchmarks.
pub const PATIENCE: Duration = Duration::from_secs(120);
const LOG_LINES_SHOWN: usize = 25;

/// Makes a test of each `async fn scenario(&mut Harness)`, on a cluster of its own with the local store.
macro_rules! on_the_local_store {
    ($($scenario:ident),+ $(,)?) => {
        mod local {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $scenario() {
                super::$scenario(&mut $crate::harness::Harness::start($crate::harness::small_plan()).await).await;
            })+
        }
    };
}

/// One rank, which rolls its journal, takes checkpoints and trims all the time.
pub fn small_plan() -> Plan {
    let tuning = Tuning {
        memtable_bytes: Some(16 << 10),
        checkpoint_bytes: Some(64 << 10),
        segment_bytes: Some(16 << 10),
        threads: Some(2),
        ..Tuning::default()
    };
    Plan { tuning, ..Plan::default() }
}

/// Runs the calling test again in a new process, where this gives false. It is for a test that must say when its files
/// are committed. Each program that another test starts gets a copy of every descriptor, and commits its file by closing that.
pub fn has_passed_in_a_process_of_its_own() -> bool {
    const IS_ALONE: &str = "RANKFS_TEST_IS_ALONE";
    if env::var_os(IS_ALONE).is_some() {
        return false;
    }
    let mut again = Command::new(env::current_exe().unwrap());
    again.args(["--exact", thread::current().name().unwrap()]).env(IS_ALONE, "1");
    let output = again.output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && said.contains(" 1 passed"), "{said}");
    true
}

pub struct Harness {
    cluster: LocalCluster,
    /// Last, so that it outlives the processes.
    scratch: TempDir,
}

impl Harness {
    pub async fn start(plan: Plan) -> Harness {
        let scratch = tempfile::tempdir().unwrap();
        let cluster = LocalCluster::start(&scratch.path().join("cluster"), plan, Launch::tied(BINARY)).await;
        Harness { cluster: cluster.unwrap(), scratch }
    }

    /// A folder for the test's own files.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    /// A new client, acting as root. Close it, or its grants hold others up until it is evicted.
    pub async fn client(&self) -> Paths {
        connect(self.dir()).await
    }

    /// Issues a credential with these options, and returns its folder.
    pub fn issue(&self, name: &str, options: &str) -> PathBuf {
        let out = self.scratch().join(format!("kit-{name}"));
        self.run(format!("credential issue {name} --out {} {options}", out.display()).trim_end());
        out
    }

    /// Starts the nodes that are down, and waits until all is well.
    pub async fn heal(&self) {
        self.nodes().iter().for_each(|name| self.start_node(name).unwrap());
        self.wait_until_serving().await.unwrap();
    }

    /// `kill -9`, and returns the victim's name.
    pub async fn kill_holder(&self, rank: RankId) -> String {
        let holder = self.holder(rank).await.unwrap();
        self.kill(&holder).await;
        holder
    }

    /// Starts a node that will crash when it reaches the `mark!` with this text.
    pub fn start_doomed(&mut self, name: &str, mark: &str) {
        self.launch.environment.push(("RANKFS_DIE_AT".into(), mark.into()));
        self.start_node(name).unwrap();
        self.launch.environment.pop();
    }

    pub async fn await_doom(&self, name: &str, mark: &str) {
        eventually(&format!("{name} dies at \"{mark}\""), async || self.pid(name).is_none()).await;
        let log = fs::read_to_string(self.log(name)).unwrap();
        assert!(log.trim_end().ends_with(mark), "{name} died, but not at \"{mark}\"");
    }

    /// The metadata store, and the names of rank 0's journal objects, oldest first, without empty spares.
    pub async fn journal(&self) -> (SharedStore, Vec<String>) {
        let store = self.config().unwrap().store.open_metadata().unwrap();
        let mut names = Vec::new();
        for name in store.list("rank.0.journal.").await.unwrap() {
            if store.guard(&name).await.is_ok_and(|guard| guard.position > 0) {
                names.push(name);
            }
        }
        (store, names)
    }

    /// Runs `rankfs` with these words, and returns what it printed. It must succeed.
    pub fn run(&self, words: &str) -> String {
        succeeds(self.dir(), words)
    }

    /// Runs `rankfs` with these words. It must fail, and say this.
    pub fn refuses(&self, words: &str, complaint: &str) {
        fails(self.dir(), words, complaint);
    }
}

impl Deref for Harness {
    type Target = LocalCluster;
    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for Harness {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for Harness {
    fn drop(&mut self) {
        let logs = self
            .nodes()
            .into_iter()
            .map(|name| (fs::read_to_string(self.log(&name)).unwrap_or_default(), name));
        let mut panicked = false;
        for (log, name) in logs {
            let lines: Vec<_> = log.lines().collect();
            let panic = lines.iter().position(|line| line.contains("panicked at"));
            if panic.is_some() || std::thread::panicking() {
                let first = panic.unwrap_or(lines.len().saturating_sub(LOG_LINES_SHOWN));
                eprintln!(
                    "--- {name}\n{}",
                    lines[first..lines.len().min(first + LOG_LINES_SHOWN)].join("\n")
                );
            }
            panicked |= panic.is_some();
        }
        // A takeover would hide it.
        assert!(!panicked || std::thread::panicking(), "a node panicked");
    }
}

pub async fn connect(dir: &Path) -> Paths {
    Client::connect(dir, Options::default()).await.unwrap().paths(Caller::root())
}

pub async fn within<T>(what: &str, work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.unwrap_or_else(|_| panic!("gave up waiting until {what}"))
}

pub async fn eventually(what: &str, mut check: impl AsyncFnMut() -> bool) {
    within(what, async {
        while !check().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

fn rankfs(dir: &Path, words: &str) -> Output {
    let mut command = Command::new("timeout");
    command.arg(PATIENCE.as_secs().to_string()).arg(BINARY).args(words.split(' ')).env("RANKFS_CLUSTER", dir);
    command.output().unwrap()
}

pub fn succeeds(dir: &Path, words: &str) -> String {
    let Output { status, stdout, stderr } = rankfs(dir, words);
    assert!(status.success(), "`rankfs {words}` ended with {status}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

pub fn fails(dir: &Path, words: &str, complaint: &str) {
    let Output { status, stderr, .. } = rankfs(dir, words);
    let stderr = String::from_utf8_lossy(&stderr);
    assert!(
        status.code() == Some(1) && stderr.contains(complaint),
        "`rankfs {words}` ended with {status}: {stderr}"
    );
}
