//! Workers that make one call after another, in bursts.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use rankfs_client::machine::{Call, Read, SessionId, Value};
use rankfs_proto::{
    Caller, Handle, Instant, Kind as NodeKind, Name,
    block::BlockName,
    control::Phase,
    ops::{Change, Outcome, RenameMode, SetAttr},
};
use rankfs_store::Store;

use super::{
    Jobs, Plan,
    calls::Kind,
    known::{Choices, Known},
};
use crate::{
    check::{
        history::{CallId, ClientId},
        wire::CueKind,
    },
    cluster::{Cluster, change, make},
    dice::{Dice, micros, seconds},
    world::Agenda,
};

/// How many of its last reads a client repeats from its cache, after others' changes.
const WATCHED_READS: usize = 6;
const MOST_OPEN_FILES: usize = 2;
/// The chance that a worker whose client has stopped connects again, and does not try one more call.
const CONNECTS_AGAIN: f64 = 0.3;

pub struct Workload {
    plan: Plan,
    dice: Dice,
    shared: Known,
    workers: Vec<Worker>,
    clients: BTreeMap<ClientId, Client>,
    wakeups: Agenda<usize>,
    /// The deposited directories that another client has been sent into, by the calls that made them.
    entered: BTreeMap<CallId, Handle>,
}

struct Worker {
    client: ClientId,
    /// Calls still to make.
    quota: usize,
    state: State,
    /// What is in the directory that it made for itself, or what it has met in the one that all share.
    own: Known,
    block: Option<(BlockName, SessionId)>,
    /// The block's session, until the write is answered or the worker rests.
    stay: Option<SessionId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Idle,
    Thinking,
    Calling(CallId, Purpose),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Shared,
    Private,
    OwnDirectory,
    Open(Handle),
}

#[derive(Default)]
struct Client {
    open: Vec<Handle>,
    opening: bool,
    read_back: Option<CallId>,
    reads: VecDeque<(Caller, Read)>,
}

impl Workload {
    /// Adds the clients, and gives every rank a directory with a file in it.
    pub fn set_up(cluster: &mut Cluster, plan: &Plan, dice: Dice) -> Workload {
        let (mut workers, mut clients) = (Vec::new(), BTreeMap::new());
        for &(cache_entries, count) in &plan.clients {
            let client = cluster.add_client(cache_entries);
            let worker = |_| Worker {
                client,
                quota: 0,
                state: State::Idle,
                own: Known::new(plan.focus),
                block: None,
                stay: None,
            };
            workers.extend((0..count).map(worker));
            clients.insert(client, Client::default());
        }
        let mut workload = Workload {
            plan: plan.clone(),
            dice,
            shared: Known::new(plan.focus),
            workers,
            clients,
            wakeups: Agenda::default(),
            entered: <_>::default(),
        };
        let set = SetAttr { mode: Some(0o777), ..SetAttr::default() };
        cluster.by(0).change(Change::SetAttr { node: Handle::ROOT, set });
        let mut parent = Handle::ROOT;
        for rank in 0..plan.shape.ranks {
            let dir = cluster.by(0).mkdir_on(parent, &char::from(b'a' + rank as u8).to_string(), rank);
            let file = cluster.by(0).make(dir, "hot", NodeKind::File);
            workload.shared.keep(dir, Some(file));
            if matches!(plan.jobs, Jobs::Order | Jobs::Appeals) {
                workload.workers.iter_mut().for_each(|worker| worker.own.keep(dir, None));
            }
            parent = workload.dice.one_of(&[Handle::ROOT, parent, dir]);
        }
        if plan.jobs == Jobs::Large {
            super::large::set_up(cluster, &mut workload.shared, &mut workload.dice);
        }
        if plan.jobs == Jobs::Intents {
            super::branches::set_up(cluster, &mut workload.shared, &mut workload.dice);
        }
        if plan.jobs == Jobs::Sharing {
            let dir = workload.shared.any_dir(&mut workload.dice);
            workload.workers.iter_mut().for_each(|worker| worker.own.keep(dir, None));
        }
        workload
    }

    pub fn next_time(&self) -> Instant {
        self.wakeups.next_time()
    }

    pub fn is_idle(&self) -> bool {
        self.workers.iter().all(|worker| worker.state == State::Idle)
    }

    /// Gives every worker up to `calls` more to make.
    pub fn burst(&mut self, now: Instant, calls: usize) {
        for index in 0..self.workers.len() {
            let worker = &mut self.workers[index];
            worker.quota = worker.quota.max(self.dice.below(calls + 1));
            if worker.state == State::Idle {
                self.think(now, index);
            }
        }
    }

    fn think(&mut self, now: Instant, index: usize) {
        let worker = &mut self.workers[index];
        worker.state = if worker.quota == 0 { State::Idle } else { State::Thinking };
        if worker.quota > 0 {
            worker.quota -= 1;
            self.wakeups.add(now + self.dice.any_scale(micros(10), self.plan.think), index);
        }
    }

    /// Call after every step.
    pub fn poll(&mut self, cluster: &mut Cluster) {
        if (self.plan.outages > 0.0 || self.plan.jobs == Jobs::Intents)
            && cluster.cues().iter().any(|cue| cue.kind == CueKind::Enters(Phase::Active))
        {
            self.look_at_unsafe_changes(cluster);
        }
        if self.plan.jobs == Jobs::Appeals {
            self.enter_deposited_directories(cluster);
        }
        while let Some((_, index)) = self.wakeups.take(cluster.now()) {
            self.workers[index].state = self.call(cluster, index);
        }
        while let Some(id) = cluster.news.pop() {
            let waits = |worker: &Worker| matches!(worker.state, State::Calling(call, _) if call == id);
            if let Some(index) = self.workers.iter().position(waits) {
                let had_block = self.workers[index].block.is_some();
                self.answered(cluster, index);
                self.think(cluster.now(), index);
                self.workers[index].keep_session(cluster, had_block);
            }
        }
    }

    fn call(&mut self, cluster: &mut Cluster, index: usize) -> State {
        let Workload { plan, dice, shared, workers, clients, .. } = self;
        let (worker, kind) = (&mut workers[index], dice.weighted(&plan.calls).unwrap_or(Kind::Create));
        if cluster.history.has_stopped(worker.client) && dice.chance(CONNECTS_AGAIN) {
            (worker.client, worker.block, worker.stay) = (cluster.serving(worker.client), None, None);
        }
        let (id, client) = (worker.client, clients.entry(worker.client).or_default());
        let uid = if dice.chance(plan.unprivileged) { dice.within(1..=2) as u32 } else { 0 };
        let process_group = matches!(plan.jobs, Jobs::Order | Jobs::Appeals).then_some(index as u32);
        let caller = Caller { uid, gid: uid, process_group, ..Caller::root() };
        let wants_private = dice.chance(plan.private);
        let private = wants_private && !worker.own.is_empty();
        let (known, history) = (if private { &worker.own } else { &*shared }, &cluster.history);
        let initial = plan.initials.then_some(b'A' + (id % 26) as u8);
        let mut choices =
            Choices { dice, history, known, private, names: plan.names, initial, open: &client.open };
        let mut purpose = if private { Purpose::Private } else { Purpose::Shared };
        let call = match (kind, worker.block) {
            _ if wants_private && !private => {
                purpose = Purpose::OwnDirectory;
                change(make(choices.dir(), [b'p', b'0' + choices.dice.below(10) as u8], NodeKind::Directory))
            }
            (Kind::Open, _) if !client.opening => {
                let file = choices.file();
                return client.open_or_close(cluster, id, file);
            }
            (Kind::Sync, _) if caller.job().is_some() => Call::Sync { caller, of: Some(choices.file()) },
            (Kind::Sync | Kind::Open, _) => Call::Sync { caller: Caller::root(), of: None },
            (Kind::WriteBlock, None) => change(Change::ReserveBlocks { rank: choices.file().rank, count: 2 }),
            (Kind::WriteBlock, Some((block, session))) => {
                worker.block = None;
                Call::Change { caller, change: choices.write(Some(block)), session: Some(session) }
            }
            (Kind::Lookup | Kind::GetAttr | Kind::List | Kind::OtherRead, _) => {
                let read = choices.read(kind);
                client.watch(&caller, &read);
                Call::Read { caller, read }
            }
            (Kind::Pin | Kind::Spread, _) => change(choices.change(kind, &cluster.live_ranks())),
            _ => Call::Change { caller, change: choices.change(kind, &[]), session: None },
        };
        let syncs = matches!(call, Call::Sync { .. });
        let call = cluster.submit(id, call);
        if syncs {
            sync_latest_change(cluster, id);
        }
        State::Calling(call, purpose)
    }

    fn answered(&mut self, cluster: &mut Cluster, index: usize) {
        let worker = &mut self.workers[index];
        let State::Calling(id, purpose) = worker.state else { return };
        let record = &cluster.history.records[id];
        match (purpose, record.result()) {
            (Purpose::Open(file), _) => {
                return self.clients.entry(worker.client).or_default().opened(cluster, id, file);
            }
            (Purpose::OwnDirectory, Some(Ok(Value::Changed { outcome: Outcome::Node(attr), .. }))) => {
                worker.own.keep(attr.handle, None);
            }
            (_, Some(Ok(Value::Changed { outcome: Outcome::Blocks { first, place, .. }, session, .. }))) => {
                let name = BlockName { place: *place, id: *first };
                let stored = cluster.data.create(&name.object(), 0, Bytes::new()).now_or_never();
                crate::promise!(stored == Some(Ok(())), "{first:?} was issued twice");
                worker.block = Some((name, *session));
            }
            (Purpose::Private, _) => worker.own.learn(record, &mut self.dice),
            _ => {}
        }
        // Now and then a private directory is found out.
        if purpose == Purpose::Shared || self.dice.chance(0.1) {
            self.shared.learn(record, &mut self.dice);
        }
        let succeeded = matches!(record.outcome(), Some(Outcome::Done | Outcome::Node(_)));
        if succeeded && self.plan.jobs == Jobs::Intents {
            look_at_an_exchange(cluster, id);
        }
        if succeeded && self.dice.chance(0.3) {
            self.read_back(cluster, id);
            self.read_caches(cluster);
        }
    }

    /// Has every client that is not still waiting for the last such read look at what a change touched.
    fn read_back(&mut self, cluster: &mut Cluster, call: CallId) {
        let Call::Change { change, .. } = &cluster.history.records[call].call else { return };
        let node = change.home();
        if cluster.history.is_public(node.ino) && self.dice.chance(self.plan.read_back) {
            for (&id, client) in &mut self.clients {
                if client.read_back.is_none_or(|read| cluster.history.records[read].is_finished()) {
                    client.read_back = Some(
                        cluster
                            .submit(id, Call::Read { caller: Caller::root(), read: Read::GetAttr { node } }),
                    );
                }
            }
        }
    }

    /// A new holder may not know of them, and must keep these readers waiting until it does.
    fn look_at_unsafe_changes(&mut self, cluster: &mut Cluster) {
        let records = cluster.history.unfinished().iter().map(|&id| &cluster.history.records[id]);
        let changed: Vec<_> = records
            .filter(|record| self.clients.contains_key(&record.client))
            .filter_map(|record| match &record.call {
                Call::Change { change, .. } if record.was_early() => Some(change.home()),
                _ => None,
            })
            .filter(|node| cluster.history.is_public(node.ino))
            .collect();
        for &client in self.clients.keys() {
            if let Some(node) = self.dice.pick(&changed) {
                cluster.submit(client, Call::Read { caller: Caller::root(), read: Read::GetAttr { node } });
            }
        }
    }

    /// Workers use only inodes whose makers know them to be safe. But others can find these while their makers are cut off.
    fn enter_deposited_directories(&mut self, cluster: &mut Cluster) {
        for id in cluster.history.unfinished().to_vec() {
            let record = &cluster.history.records[id];
            if record.is_deposited
                && let (Call::Change { change: Change::Make { .. }, .. }, Some(Outcome::Node(made))) =
                    (&record.call, record.outcome())
                && made.core.kind == NodeKind::Directory
                && let Some(&other) = self.clients.keys().find(|&&other| other != record.client)
                && self.entered.insert(id, made.handle).is_none()
            {
                cluster.submit(other, change(make(made.handle, "done", NodeKind::File)));
            }
        }
        let safe: BTreeMap<_, _>;
        (safe, self.entered) = std::mem::take(&mut self.entered)
            .into_iter()
            .partition(|&(id, _)| cluster.history.records[id].is_finished());
        for (id, dir) in safe {
            let (maker, read) =
                (cluster.history.records[id].client, Read::Lookup { dir, name: Name::new("done") });
            self.clients.entry(maker).or_default().watch(&Caller::root(), &read);
            cluster.submit(maker, Call::Read { caller: Caller::root(), read });
        }
    }

    /// The instant after a reply is when a stale cache would show.
    fn read_caches(&self, cluster: &mut Cluster) {
        for (&id, client) in &self.clients {
            client.reads.iter().for_each(|(caller, read)| _ = cluster.peek(id, caller, read));
        }
    }

    /// Uses each once more, often after the ranks have had time to purge it.
    pub fn close_files(&mut self, cluster: &mut Cluster) {
        if self.clients.values().any(|client| !client.open.is_empty()) {
            cluster.run_for(self.dice.one_of(&[Duration::ZERO, seconds(14)]));
        }
        for (&id, client) in &mut self.clients {
            for file in client.open.drain(..) {
                _ = cluster.by(id).read(Read::Extents { file, first_chunk: 0 });
                cluster.close(id, file.ino);
            }
        }
    }
}

/// Its reply says nothing of what it swapped. If nobody looked, the search for an order would have to carry every order
/// of overlapping exchanges along, until some late call told them apart.
fn look_at_an_exchange(cluster: &mut Cluster, call: CallId) {
    let record = &cluster.history.records[call];
    let (client, Call::Change { change, .. }) = (record.client, record.call.clone()) else { return };
    if let Change::Rename { from_dir, from_name, to_dir, to_name, mode: RenameMode::Exchange, .. } = change {
        for (dir, name) in [(from_dir, from_name), (to_dir, to_name)] {
            cluster.submit(client, Call::Read { caller: Caller::root(), read: Read::Step { dir, name } });
        }
    }
}

/// Syncs what the client's latest early reply touched, by the handle that its caller had, which may be old.
fn sync_latest_change(cluster: &mut Cluster, client: ClientId) {
    let latest = cluster.history.records.iter().rfind(|record| record.client == client && record.was_early());
    if let Some(Call::Change { change, .. }) = latest.map(|record| &record.call) {
        let of = change.other().or(Some(change.home()));
        cluster.submit(client, Call::Sync { caller: Caller::root(), of });
    }
}

impl Worker {
    /// Call after each answer. A drain must not take a block's session away while the worker is busy.
    fn keep_session(&mut self, cluster: &mut Cluster, had_block: bool) {
        if let Some((_, session)) = self.block.filter(|_| !had_block) {
            self.stay = cluster.stay(self.client, session);
        }
        if let Some(session) = self.stay.take_if(|_| self.block.is_none() || self.state == State::Idle) {
            cluster.end_stay(self.client, session);
        }
    }
}

impl Client {
    fn watch(&mut self, caller: &Caller, read: &Read) {
        self.reads.truncate(WATCHED_READS - 1);
        self.reads.push_front((caller.clone(), read.clone()));
    }

    /// Makes room if need be. A file that is open already is opened afresh.
    fn open_or_close(&mut self, cluster: &mut Cluster, id: ClientId, file: Handle) -> State {
        let same = self.open.iter().position(|open| open.ino == file.ino);
        if let Some(index) = same.or((self.open.len() == MOST_OPEN_FILES).then_some(0)) {
            cluster.close(id, self.open.remove(index).ino);
        }
        self.opening = true;
        let open = if cluster.history.records.len().is_multiple_of(2) {
            Cluster::begin_open
        } else {
            Cluster::begin_open_by_core
        };
        State::Calling(open(cluster, id, Caller::root(), file), Purpose::Open(file))
    }

    fn opened(&mut self, cluster: &mut Cluster, call: CallId, file: Handle) {
        self.opening = false;
        match cluster.opened(call) {
            Some(handle) => self.open.push(handle),
            None => cluster.close(cluster.history.records[call].client, file.ino),
        }
    }
}
