//! Asking the monitors for the cluster's status, or to act.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

use anyhow::{Result, anyhow, bail};
use futures::{StreamExt, stream::FuturesUnordered};
use rankfs_client::revocations;
use rankfs_net::{ClusterConfig, Credential, Driver};
use rankfs_proto::{
    Instant, Message, Now, Role,
    control::{Action, AdminRequest, AdminResponse, ClusterStatus, Control, GoodBackup},
    machine::{Conn, Effect, Event, Machine},
};
use rankfs_store::StoreConfig;
use tokio::{
    sync::{OnceCell, oneshot},
    time::{self, sleep, timeout_at},
};

/// A monitor that takes longer than this has its connection closed.
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
/// How long to hope for the leader's status, once another monitor has given its own.
const LEADER_PATIENCE: Duration = Duration::from_millis(100);
const ACTION_PATIENCE: Duration = Duration::from_secs(30);
/// Less than a client's, since status and orders are needed most when Ceph is in trouble.
const PATIENCE_WITH_THE_DATA_POOL: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub struct Admin {
    monitors: Vec<String>,
    driver: Driver<MonitorClient>,
    store: StoreConfig,
    has_read_revocations: OnceCell<()>,
}

impl Admin {
    /// Uses the credential `admin`. Call it inside a tokio runtime.
    pub fn open(dir: &Path) -> Result<Admin> {
        Admin::open_as(dir, "admin")
    }

    /// With whichever credential the folder has, since any may ask for the status.
    pub fn open_to_watch(dir: &Path) -> Result<Admin> {
        let other = || Role::ALL.into_iter().find_map(|role| Admin::open_as(dir, role.name()).ok());
        Admin::open(dir).or_else(|error| other().ok_or(error))
    }

    pub fn open_as(dir: &Path, credential: &str) -> Result<Admin> {
        let (config, credential) = (ClusterConfig::load(dir)?, Credential::load(dir, credential)?);
        Ok(Admin {
            monitors: config.monitors,
            store: config.store.for_credential(&credential.identity().name),
            has_read_revocations: OnceCell::new(),
            driver: Driver::start(MonitorClient::default(), credential, None),
        })
    }

    /// The leader's view if it answers promptly, and otherwise the newest.
    pub async fn status(&self) -> Result<ClusterStatus> {
        self.read_revocations().await;
        let ask = |address| async move { (address, self.ask(address, AdminRequest::Status).await) };
        let mut answers: FuturesUnordered<_> = self.monitors.iter().map(String::as_str).map(ask).collect();
        let mut deadline = time::Instant::now() + ANSWER_PATIENCE;
        let mut views = Vec::new();
        while let Ok(Some((address, answer))) = timeout_at(deadline, answers.next()).await {
            let Some(AdminResponse::Status(status)) = answer else { continue };
            if status.monitors.iter().any(|monitor| monitor.leader && monitor.address == address) {
                return Ok(*status);
            }
            deadline = deadline.min(time::Instant::now() + LEADER_PATIENCE);
            views.push(*status);
        }
        views.into_iter().max_by_key(|status| status.map_version).ok_or_else(|| self.no_answer())
    }

    /// Each monitor's own answer, if it gives one.
    pub(crate) async fn ask_each(&self, request: AdminRequest) -> Vec<Option<AdminResponse>> {
        self.read_revocations().await;
        futures::future::join_all(self.monitors.iter().map(|address| self.ask(address, request.clone())))
            .await
    }

    /// Returns once the monitors have made the action durable.
    pub async fn act(&self, action: Action) -> Result<()> {
        let deadline = time::Instant::now() + ACTION_PATIENCE;
        loop {
            let status = self.status().await?;
            let leader = status.monitors.iter().find(|monitor| monitor.leader);
            let answer = match leader {
                Some(leader) => self.order(&leader.address, action.clone()).await,
                None => None,
            };
            let obstacle = match answer {
                Some(AdminResponse::Done) => return Ok(()),
                Some(AdminResponse::Refused(reason)) => bail!(reason),
                Some(AdminResponse::Unavailable(reason)) => reason,
                _ => "no monitor leads".to_owned(),
            };
            if time::Instant::now() > deadline {
                bail!("{obstacle}; the request may yet take effect, so look at `rankfs status`");
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub async fn record_backup(&self, backup: GoodBackup) -> Result<()> {
        self.act(Action::BackedUp(backup)).await
    }

    /// Polls the status until `check` finds something in it, or fails.
    pub async fn wait_for<T>(
        &self,
        patience: Duration,
        mut check: impl FnMut(&ClusterStatus) -> Result<Option<T>>,
    ) -> Result<T> {
        let started = time::Instant::now();
        loop {
            let status = self.status().await;
            if let Some(found) = status.as_ref().map_or(Ok(None), &mut check)? {
                return Ok(found);
            }
            if started.elapsed() > patience {
                bail!(
                    "gave up after {patience:?}, with the cluster like this:\n{}",
                    crate::status::report::Report(&status?)
                );
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// An action takes as long as the store does. Asking for the status meanwhile finds out if the monitor is gone.
    async fn order(&self, address: &str, action: Action) -> Option<AdminResponse> {
        let is_there = async {
            loop {
                sleep(CHECK_EVERY).await;
                self.ask(address, AdminRequest::Status).await?;
            }
        };
        tokio::select! {
            answer = self.ask(address, AdminRequest::Act(action)) => answer,
            gone = is_there => gone,
        }
    }

    /// Must come before any monitor is dialed.
    async fn read_revocations(&self) {
        let read = async || {
            let revoked = revocations::known_to(&self.store, PATIENCE_WITH_THE_DATA_POOL).await;
            self.driver.with(|asker, _, _| asker.revoked = revoked);
        };
        self.has_read_revocations.get_or_init(read).await;
    }

    async fn ask(&self, address: &str, request: AdminRequest) -> Option<AdminResponse> {
        self.driver.with(|asker, now, out| asker.ask(now, address, request, out)).await.ok()
    }

    fn no_answer(&self) -> anyhow::Error {
        match self.driver.last_refusal() {
            Some((address, refusal)) => anyhow!("cannot talk to the monitor at {address}: {refusal}"),
            None => anyhow!("no monitor answers at {}: is the cluster up?", self.monitors.join(", ")),
        }
    }
}

/// Keeps a connection to each monitor, and matches answers to questions.
#[derive(Default)]
struct MonitorClient {
    conns: BTreeMap<String, Conn>,
    /// By id.
    questions: BTreeMap<u64, Question>,
    last_id: u64,
    revoked: BTreeSet<String>,
}

struct Question {
    conn: Conn,
    deadline: Instant,
    answer: oneshot::Sender<AdminResponse>,
}

impl MonitorClient {
    fn ask(
        &mut self,
        now: Now,
        address: &str,
        request: AdminRequest,
        out: &mut Vec<Effect<()>>,
    ) -> oneshot::Receiver<AdminResponse> {
        self.last_id += 1;
        let id = self.last_id;
        let conn = *self.conns.entry(address.to_owned()).or_insert_with(|| {
            out.push(Effect::Dial {
                conn: Conn::Dialed(id),
                address: address.to_owned(),
                role: Role::Monitor,
            });
            Conn::Dialed(id)
        });
        let patience =
            if matches!(request, AdminRequest::Act(_)) { ACTION_PATIENCE } else { ANSWER_PATIENCE };
        out.push(Effect::Send { conn, message: Control::AdminRequest { id, request }.into() });
        let (answer, answered) = oneshot::channel();
        self.questions.insert(id, Question { conn, deadline: now.instant + patience, answer });
        answered
    }

    fn forget(&mut self, conn: Conn) {
        self.conns.retain(|_, other| *other != conn);
        self.questions.retain(|_, question| question.conn != conn);
    }
}

impl Machine for MonitorClient {
    type Done = ();

    fn knows_revoked(&self, credential: &str) -> bool {
        self.revoked.contains(credential)
    }

    fn handle(&mut self, _: Now, event: Event<()>, _: &mut Vec<Effect<()>>) {
        match event {
            Event::Message { message: Message::Control(control), .. } => {
                if let Control::AdminResponse { id, response } = *control
                    && let Some(question) = self.questions.remove(&id)
                {
                    let _ = question.answer.send(response);
                }
            }
            Event::Closed { conn } => self.forget(conn),
            _ => {}
        }
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Effect<()>>) -> Instant {
        while let Some(&Question { conn, deadline, .. }) =
            self.questions.values().min_by_key(|it| it.deadline)
        {
            if deadline > now.instant {
                return deadline;
            }
            self.forget(conn);
            out.push(Effect::Close { conn });
        }
        Instant::NEVER
    }
}
