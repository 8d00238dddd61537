//! The asynchronous shell around the machine.

mod changes;
mod contents;
mod data_pool;
mod loans;
mod lock_queue;
mod own_reads;
mod pacing;
mod pages;
mod quotas;
mod reads;
mod reply;
mod seals;
mod shell;
mod succession;
mod syncs;
mod watches;

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{Arc, Weak, atomic::AtomicBool},
    time::Duration,
};

use futures::future::try_join_all;
use rankfs_net::{ClusterConfig, Credential, Driver, Refusal};
use rankfs_proto::{
    Caller, Core, Errno, Ino, Kind, access::WRITE, control::RankMap, load::Tag, manage::Manage, ops::Query,
    session::Candidates, snapshot::SnapshotId, token::Access,
};
use rankfs_store::{Pools, SetupError, SharedStore, Watch};
use tokio::{
    sync::{Semaphore, SetOnce, broadcast, oneshot},
    time::sleep,
};

pub use reads::StatFs;
pub use reply::Reply;
use shell::{Finished, Shell, Waiter};
pub(crate) use succession::SavedClient;

use crate::{
    ConnectError, Error, Loss, Paths, Result, SessionEnd, SessionId, Stats, Ticket,
    machine::{Call, ClientMachine, Config, Inquiry, LockNews},
    revocations,
};

/// Beyond this many unanswered calls, a caller waits before its own is taken.
const MAX_OPEN_CALLS: usize = 64 << 10;
const SNAPSHOT_CACHE_ENTRIES: usize = 32 << 10;
const REFUSAL_CHECK: Duration = Duration::from_millis(250);
const CLOSE_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct Options {
    /// The name of a credential in the cluster's folder.
    pub credential: String,
    /// Roughly how many names, attribute halves and listed entries to cache. Zero caches nothing.
    pub cache_entries: usize,
    /// How long `connect` waits for a monitor. No later call has a time limit.
    pub connect_timeout: Duration,
    /// To see this snapshot, read-only, instead of the present.
    pub snapshot: Option<SnapshotId>,
    /// It is one of our own commands, and serves no job.
    pub is_command: bool,
    /// See [`Config::dies_with_its_callers`].
    pub dies_with_its_callers: bool,
    // Off by default. It keeps a revoked monitor from guiding a new client. It is off because on RADOS it starts a child process,
    // which a library's host would see. Turn it on in a program of our own, as mounts and commands do. See journal bug-H1520.
    /// It reads the [list of revocations](crate::revocations) before it believes a monitor.
    pub reads_revocations: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            credential: "client".to_owned(),
            cache_entries: Config::DEFAULT_CACHE_ENTRIES,
            connect_timeout: Duration::from_secs(30),
            snapshot: None,
            is_command: false,
            dies_with_its_callers: false,
            reads_revocations: false,
        }
    }
}

/// What all of one process's clients can share: the configuration, the credential and the data store.
#[derive(Clone)]
pub struct Connector(Arc<Cluster>);

struct Cluster {
    monitors: Vec<String>,
    pools: Pools,
    credential: Credential,
    options: Options,
    data: tokio::sync::OnceCell<SharedStore>,
    data_watch: Watch,
    revoked: tokio::sync::OnceCell<Arc<BTreeSet<String>>>,
    /// A mount has begun to serve though the data pool was silent, so that must yet give this proof.
    is_unproven: AtomicBool,
    proof: tokio::sync::OnceCell<()>,
}

impl Cluster {
    async fn data_store(&self) -> Result<SharedStore> {
        if let Some(store) = self.data.get() {
            return Ok(store.clone());
        }
        let _connecting = self.data_watch.note_open(None);
        self.await_proof().await?;
        loop {
            match self.try_to_open_data().await {
                // Reads and writes wait through an outage, and so does the first.
                Err(Some(SetupError::Silent(_))) => {}
                Err(Some(error)) => return Err(Error::Store(error.to_string())),
                Err(None) => return Err(Error::Closed),
                Ok(store) => return Ok(store.clone()),
            }
        }
    }

    /// It fails with no error if the runtime is stopping.
    async fn try_to_open_data(&self) -> Result<&SharedStore, Option<SetupError>> {
        let open = || async {
            let pools = self.pools.clone();
            let store = tokio::task::spawn_blocking(move || pools.open_data()).await.map_err(|_| None)??;
            Ok(self.data_watch.over(store))
        };
        self.data.get_or_try_init(open).await
    }
}

impl Connector {
    /// Reads `rankfs.toml` and the credential from the cluster's folder.
    pub fn load(cluster_dir: impl AsRef<Path>, options: Options) -> Result<Connector, ConnectError> {
        let dir = cluster_dir.as_ref();
        let setup = |error: &dyn std::fmt::Display| ConnectError::Setup(format!("{error:#}"));
        let mut config = ClusterConfig::load(dir).map_err(|error| setup(&error))?;
        let credential = Credential::load(dir, &options.credential).map_err(|error| setup(&error))?;
        config.store = config.store.for_credential(&credential.identity().name);
        let (pools, monitors) = (config.pools(), config.monitors);
        Ok(Connector(Arc::new(Cluster {
            monitors,
            pools,
            credential,
            options,
            data: <_>::default(),
            data_watch: <_>::default(),
            revoked: <_>::default(),
            is_unproven: <_>::default(),
            proof: <_>::default(),
        })))
    }

    /// Starts a new client on the current runtime, and returns once it has a rank map.
    pub async fn connect(&self) -> Result<Client, ConnectError> {
        self.connect_to(self.0.options.snapshot, self.0.options.cache_entries, None).await
    }

    /// With a `sibling` it waits for no monitor.
    async fn connect_to(
        &self,
        snapshot: Option<SnapshotId>,
        cache_entries: usize,
        sibling: Option<&Client>,
    ) -> Result<Client, ConnectError> {
        let cluster = self.0.clone();
        let config = Config {
            cache_entries,
            root_squash: cluster.credential.identity().root_squash,
            confined: cluster.credential.identity().path.is_some(),
            label: label(),
            snapshot,
            reports_load: true,
            is_command: cluster.options.is_command,
            dies_with_its_callers: cluster.options.dies_with_its_callers,
            job: Tag::of_job(|name| Some(std::env::var_os(name)?.into_encoded_bytes())),
            ..Config::new(cluster.monitors.clone(), rand::random())
        };
        let (mapped, has_map) = oneshot::channel();
        let machine = match sibling {
            Some(sibling) => sibling.machine(|machine| machine.sibling(config)),
            None => ClientMachine::new(config),
        };
        let mut shell = Shell::new(machine, cluster.credential.clone(), cluster.data_watch.clone(), mapped);
        if cluster.options.reads_revocations {
            let read =
                async || Arc::new(revocations::known_to(&cluster.pools.store, revocations::PATIENCE).await);
            shell.revoked = cluster.revoked.get_or_init(read).await.clone();
        }
        let (stopped, pacing) = (shell.stopped.clone(), shell.pacing.clone());
        let driver = Driver::start(shell, cluster.credential.clone(), None);
        tokio::select! {
            _ = has_map => {}
            () = std::future::ready(()), if sibling.is_some() => {}
            error = refusal(&driver, &cluster.credential) => return Err(error),
            () = sleep(cluster.options.connect_timeout) => {
                return Err(driver.last_refusal().map_or_else(|| ConnectError::NoMonitor(cluster.monitors.clone()), refused));
            }
        }
        let is_listed = sibling.is_none() && !cluster.options.is_command;
        let client = Client(Arc::new(Inner {
            driver,
            cluster,
            snapshot,
            stopped,
            pacing,
            room: Arc::new(Semaphore::new(MAX_OPEN_CALLS)),
            is_synchronous: AtomicBool::new(false),
            last_statfs: <_>::default(),
        }));
        if is_listed {
            client.report_release();
        }
        Ok(client)
    }
}

/// What administrators see this process's clients as.
pub fn label() -> String {
    let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    format!("{}, pid {}", host.trim(), std::process::id())
}

fn refused((address, reason): (String, Refusal)) -> ConnectError {
    ConnectError::Refused { address, reason: reason.to_string() }
}

/// Waiting longer does not help a client whose credential or version is wrong. It does if one monitor's clock is.
async fn refusal(driver: &Driver<Shell>, credential: &Credential) -> ConnectError {
    loop {
        sleep(REFUSAL_CHECK).await;
        let is_final = |(_, reason): &_| match reason {
            Refusal::Outdated => credential.has_ended(),
            // One revoked monitor is no reason to give up on the others.
            Refusal::Revoked(_) => false,
            _ => true,
        };
        if let Some(refusal) = driver.last_refusal().filter(is_final) {
            return refused(refusal);
        }
        if let Some(misfit) = driver.read(|shell, _| shell.machine.misfit()) {
            return ConnectError::Misfit(misfit);
        }
        if driver.read(|shell, _| shell.machine.is_revoked()) && !credential.has_ended() {
            return ConnectError::Revoked;
        }
    }
}

/// One client of the file system, with its own sessions, cache and file locks. Clones share them.
///
/// Calls wait through takeovers. If a call's future is dropped, its change happens once or not at all.
/// Call [`close`](Client::close) at the end: to the ranks, dropping the last clone looks like a crash.
#[derive(Clone)]
pub struct Client(Arc<Inner>);

pub(crate) struct Inner {
    driver: Driver<Shell>,
    cluster: Arc<Cluster>,
    snapshot: Option<SnapshotId>,
    stopped: Arc<SetOnce<()>>,
    pacing: Arc<pacing::Pacing>,
    room: Arc<Semaphore>,
    is_synchronous: AtomicBool,
    last_statfs: rankfs_net::locks::Mutex<Option<(std::time::Instant, StatFs)>>,
}

impl Client {
    /// For many clients in one process, use one [`Connector`].
    pub async fn connect(cluster_dir: impl AsRef<Path>, options: Options) -> Result<Client, ConnectError> {
        Connector::load(cluster_dir, options)?.connect().await
    }

    /// Waits up to 30 s for every change to be safe, then ends the sessions. It fails as a sync does.
    pub async fn close(&self) -> Result<()> {
        self.close_within(CLOSE_PATIENCE).await
    }

    pub async fn close_within(&self, patience: Duration) -> Result<()> {
        self.call(Call::Close { patience }).await.map(drop)
    }

    /// Operations by path, on behalf of `caller`.
    pub fn paths(&self, caller: Caller) -> Paths {
        Paths::new(self.clone(), caller)
    }

    /// Keeps an inode from being purged after its last name goes. Hold it first, and read its
    /// [`core`](Client::core) afterwards: if that is still there, the hold came in time.
    pub fn hold(&self, ino: Ino) -> Held {
        self.0.driver.read(|shell, _| shell.machine.hold(ino));
        Held {
            client: Arc::downgrade(&self.0),
            ino,
            release: |machine, ino| {
                machine.let_go(ino);
                false
            },
        }
    }

    /// For a file whose read its rank has yet to store. No expiry takes it, but it is freed if somebody deletes it.
    pub(crate) fn hold_for_note(&self, ino: Ino) -> Held {
        self.0.driver.read(|shell, _| shell.machine.hold_for_note(ino));
        Held {
            client: Arc::downgrade(&self.0),
            ino,
            release: |machine, ino| {
                machine.let_go_of_note(ino);
                false
            },
        }
    }

    /// For a caller that uses inodes without holding them. Before a rank purges any or has their names expire, `in_use`
    /// picks those that it must keep for now.
    pub fn also_hold<F>(&self, in_use: impl Fn(Candidates) -> F + Send + 'static)
    where
        F: Future<Output = Vec<Ino>> + Send + 'static,
    {
        let mut questions = self.0.driver.read(|shell, _| shell.refer_censuses());
        let client = Arc::downgrade(&self.0);
        tokio::spawn(async move {
            while let Some(question) = questions.recv().await {
                let (client, picking) = (client.clone(), in_use(question.candidates.clone()));
                tokio::spawn(async move {
                    let mut in_use = picking.await;
                    in_use.sort_unstable();
                    if let Some(client) = client.upgrade() {
                        client
                            .driver
                            .with(|shell, _, out| shell.machine.answer_census(question, &in_use, out));
                    }
                });
            }
        });
    }

    /// For such a caller, if an eviction has let a rank purge a file that it was using. The client [stops](Self::loss).
    pub fn stop_for_purged_file(&self, file: Ino) {
        self.0.driver.with(|shell, _, _| shell.machine.stop_for_purged_file(file));
    }

    /// If this has not risen since before an inode was made, a hold of that has come in time.
    pub(crate) fn missed_holds(&self) -> u64 {
        self.0.driver.read(|shell, _| shell.machine.missed_holds())
    }

    /// Keeps a file from being sealed. Hold it first, and read its core afterwards, to see whether it is marked already.
    pub(crate) fn hold_for_writing(&self, ino: Ino) -> Held {
        self.0.driver.read(|shell, _| shell.machine.begin_writing(ino));
        Held { client: Arc::downgrade(&self.0), ino, release: ClientMachine::end_writing }
    }

    /// The file counts as run for as long as the result is kept.
    pub(crate) fn hold_to_run(&self, ino: Ino) -> Held {
        self.0.driver.read(|shell, _| shell.machine.begin_run(ino));
        Held { client: Arc::downgrade(&self.0), ino, release: ClientMachine::end_run }
    }

    /// See [`Call::UseProgram`].
    pub(crate) async fn use_program(
        &self,
        file: rankfs_proto::Handle,
        how: rankfs_proto::ops::ProgramUse,
    ) -> Result<()> {
        self.call(Call::UseProgram { file, how }).await.map(drop)
    }

    /// Checks a permission as a rank would for this credential, for what no rank is asked about.
    pub fn may(&self, caller: &Caller, wanted: u16, core: &Core) -> Result<(), Errno> {
        let identity = self.0.cluster.credential.identity();
        if identity.read_only && wanted & WRITE != 0 && matches!(core.kind, Kind::File | Kind::Directory) {
            return Err(Errno::ReadOnly);
        }
        // No rank would give it the file's extents, without which it can neither run the file nor go on writing to it.
        if core.kind == Kind::File
            && wanted != 0
            && Access::to(Some(core), identity.root_squash) < Access::Read
        {
            return Err(Errno::Denied);
        }
        if identity.root_squash { caller.squashed().may(wanted, core) } else { caller.may(wanted, core) }
    }

    /// Whether the session's file locks and reserved blocks still stand, as far as the client knows.
    pub fn is_live(&self, session: SessionId) -> bool {
        self.0.driver.read(|shell, _| shell.machine.is_live(session))
    }

    /// Whether they are sure to stand now, even if the client has been asleep or cut off.
    pub(crate) fn is_surely_live(&self, session: SessionId) -> bool {
        self.0.driver.read(|shell, now| shell.machine.is_surely_live(now.instant, session))
    }

    /// See [`ClientMachine::refer_lock_news`].
    pub fn lock_news(&self) -> tokio::sync::mpsc::Receiver<LockNews> {
        self.0.driver.read(|shell, _| shell.refer_lock_news())
    }

    /// See [`ClientMachine::stop_keeping`].
    pub(crate) fn stop_keeping(&self, file: Ino, like: rankfs_proto::lock::FileLock) -> bool {
        self.0.driver.read(|shell, _| shell.machine.stop_keeping(file, (like.family, like.owner)))
    }

    pub fn confirm_locks(&self, inquiry: Inquiry) {
        self.0.driver.with(|shell, _, out| shell.machine.confirm_locks(inquiry, out));
    }

    pub(crate) fn give_up_lock_request(&self, inquiry: &Inquiry) {
        self.0.driver.with(|shell, _, out| shell.machine.give_up_lock_request(inquiry, out));
    }

    /// What an eviction has robbed the client of, if anything. It has then stopped, and every call fails.
    pub fn loss(&self) -> Option<Loss> {
        self.machine(|machine| machine.loss().cloned())
    }

    /// See [`ClientMachine::why_shut_out`].
    pub fn why_shut_out(&self) -> Option<Error> {
        self.machine(|machine| machine.why_shut_out().cloned())
    }

    /// Fails once the client has stopped. It takes no lock.
    pub fn check_not_stopped(&self) -> Result<()> {
        if self.0.stopped.initialized() { Err(Error::Stopped) } else { Ok(()) }
    }

    /// The future does not keep the client alive.
    pub fn until_stopped(&self) -> impl Future<Output = ()> + use<> {
        let stopped = self.0.stopped.clone();
        async move { *stopped.wait().await }
    }

    /// See [`ClientMachine::knows_of_an_outage`].
    pub fn knows_of_an_outage(&self) -> bool {
        self.machine(ClientMachine::knows_of_an_outage)
    }

    /// False while the inode's rank is known to be down, or out of reach.
    pub fn is_connected_for(&self, node: rankfs_proto::Handle) -> bool {
        self.machine(|machine| machine.is_connected_for(node))
    }

    pub(crate) fn machine<T>(&self, look: impl FnOnce(&ClientMachine) -> T) -> T {
        self.0.driver.read(|shell, _| look(&shell.machine))
    }

    /// Every session that ends from now on, evictions included, with the fate of its changes.
    pub fn session_ends(&self) -> broadcast::Receiver<SessionEnd> {
        self.0.driver.read(|shell, _| shell.session_ends())
    }

    /// How many calls wait for their answer.
    pub fn open_calls(&self) -> usize {
        MAX_OPEN_CALLS - self.0.room.available_permits()
    }

    /// The one that this client sees instead of the present.
    pub fn snapshot(&self) -> Option<SnapshotId> {
        self.0.snapshot
    }

    /// Another client with the same credential and data store, and a small cache, which sees this snapshot.
    pub async fn connect_to_snapshot(&self, snapshot: SnapshotId) -> Result<Client, ConnectError> {
        Connector(self.0.cluster.clone()).connect_to(Some(snapshot), SNAPSHOT_CACHE_ENTRIES, Some(self)).await
    }

    /// Whoever has this and the same credential can [have the client evicted](Client::report_death).
    pub fn secret(&self) -> u64 {
        self.0.driver.read(|shell, _| shell.machine.secret())
    }

    /// Has a client of the same credential evicted, which must surely be dead. It waits for every rank.
    pub async fn report_death(&self, secret: u64) -> Result<()> {
        for is_cut_off_everywhere in [false, true] {
            let report = Query::Manage(Manage::Dead { secret, is_cut_off_everywhere });
            let ranks: Vec<_> = self.map().living().collect();
            try_join_all(ranks.into_iter().map(|rank| self.query(rank, report.clone()))).await?;
        }
        Ok(())
    }

    pub fn stats(&self) -> Stats {
        self.0.driver.read(|shell, _| shell.machine.stats())
    }

    /// The newest rank map that the client has seen.
    pub fn map(&self) -> RankMap {
        self.0.driver.read(|shell, _| shell.machine.map().clone())
    }

    /// The time by which the cluster dates files. Until a rank has answered, it is this machine's.
    pub fn wall_time(&self) -> rankfs_proto::Timestamp {
        self.0.driver.read(|shell, now| shell.machine.wall_clock().correct(now).wall)
    }

    /// How far this machine's wall clock is from that, if a rank has said.
    pub fn clock_error(&self) -> Option<Duration> {
        let error = self.0.driver.read(|shell, now| shell.machine.wall_clock().error(now))?;
        Some(Duration::from_nanos(error.unsigned_abs()))
    }

    /// Where the cluster keeps its objects. Only an administrator may open the metadata pool.
    pub fn pools(&self) -> &Pools {
        &self.0.cluster.pools
    }

    /// The pool of file contents. It is opened on first use, once for each [`Connector`].
    pub async fn data_store(&self) -> Result<SharedStore> {
        self.0.cluster.data_store().await
    }

    /// Begins to connect to the data pool, which takes tens of milliseconds, so that the first job need not wait for that.
    /// If it fails, whoever needs the pool tries again. The attempt can be awaited.
    pub fn connect_to_data_pool(&self) -> tokio::task::JoinHandle<()> {
        let cluster = self.0.cluster.clone();
        tokio::spawn(async move { _ = cluster.try_to_open_data().await })
    }

    async fn call(&self, call: Call) -> Result<Finished> {
        self.pace(pacing::payer_of_call(&call)).await;
        let room = self.0.room.clone().acquire_owned().await.map_err(|_| Error::Closed)?;
        let (finish, finished) = oneshot::channel();
        let ticket = self
            .0
            .driver
            .with(|shell, now, out| shell.submit(now, call, Waiter { finish, _room: room }, out));
        let awaited = Awaited { client: self, ticket };
        let finished = finished.await.unwrap_or(Err(Error::Closed));
        std::mem::forget(awaited);
        finished
    }
}

/// A call whose future is dropped with this, which [abandons](ClientMachine::abandon) it.
struct Awaited<'a> {
    client: &'a Client,
    ticket: Ticket,
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.client.0.driver.with(|shell, _, _| shell.machine.abandon(self.ticket));
    }
}

/// See [`Client::hold`]. Dropping it lets go.
pub struct Held {
    client: Weak<Inner>,
    ino: Ino,
    /// It says whether the machine has anything to do about that.
    release: fn(&mut ClientMachine, Ino) -> bool,
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(client) = self.client.upgrade() {
            let must_poll = client.driver.read(|shell, now| {
                let now = shell.machine.wall_clock().correct(now);
                shell.machine.note_use(now.wall, self.ino);
                (self.release)(&mut shell.machine, self.ino)
            });
            if must_poll {
                client.driver.with(|_, _, _| ());
            }
        }
    }
}
