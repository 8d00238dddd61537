//! Runs a machine for contents beside each client's own machine, as the library does, and records its calls.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rankfs_client::{
    Error, Lost, Ticket,
    contents::{Contents, Done, IfHeld, Op, OpeningId, Output, Settings, SizeFor, Transferred},
    machine::{self, ClientMachine, Ending, Notice, Value},
};
use rankfs_proto::{
    Attr, Caller, Errno, Handle, Ino, Instant, RankId, Timestamp,
    content::{Data, Extent},
    machine::{Effect, Job},
    mark,
    ops::{Change, Outcome, SetAttr, SetTime},
};
use rankfs_store::SharedStore;

use super::{
    files::FileId,
    record::{self, Action, Call, Loss, NEVER, Opening, Record, Tick},
};
use crate::{
    check::history::{CallId, ClientId},
    cluster::Cluster,
    dice::{Dice, millis, seconds},
    promise,
    random::Plan,
};

/// A machine that needs more rounds than this to come to rest is spinning.
const MOST_ROUNDS: usize = 10_000;
const TOUCHED: Timestamp = Timestamp { seconds: 7, nanos: 7 };
const PATIENCE: Duration = seconds(30);

pub struct Clients {
    pub record: Record,
    pub settings: Settings,
    clients: BTreeMap<ClientId, Client>,
    /// For each opening of the record, how the machine knows it.
    openings: Vec<(OpeningId, Caller, Handle)>,
    /// When the data pool last had no room, which is now if it has none.
    data_full_until: Tick,
    has_reserve: bool,
    /// When each client last heard of an eviction.
    last_evictions: BTreeMap<ClientId, Tick>,
    /// The openings whose writes are stores through a mapping.
    mappings: BTreeSet<usize>,
    /// The calls whose answer reaches no program.
    unheard: BTreeSet<usize>,
}

struct Client {
    contents: Contents,
    store: SharedStore,
    /// The machine's own calls that are not yet safe, with its tickets for them and the ticks of their sending.
    calls: BTreeMap<CallId, (Ticket, Tick)>,
    notices: Vec<Notice>,
    /// With the ticks at which they began.
    transferred: Arc<Mutex<Vec<(Tick, Transferred)>>>,
    wakes_at: Instant,
    /// So many of its next uploads fail for good, as with a key that may not write.
    failing_uploads: usize,
    /// The files with changes that may yet be lost.
    unsettled: BTreeSet<Ino>,
    /// The openings that have found their file there, and have not been closed.
    confirmed: BTreeSet<usize>,
}

impl Clients {
    pub fn start(cluster: &mut Cluster, plan: &Plan, dice: &mut Dice) -> Clients {
        let tiny = Settings::tiny();
        let commit_after = dice.one_of(&[millis(5), tiny.commit_after, seconds(5)]);
        let settings =
            if dice.chance(0.05) { Settings::default() } else { Settings { commit_after, ..tiny } };
        let mut clients = Clients::new(cluster, settings);
        plan.clients.iter().for_each(|&(cache_entries, _)| _ = clients.add(cluster, cache_entries, dice));
        clients
    }

    pub fn new(cluster: &mut Cluster, settings: Settings) -> Clients {
        cluster.notices = Some(Vec::new());
        let (record, clients, openings, data_full_until, last_evictions, mappings, unheard) =
            Default::default();
        Clients {
            record,
            settings,
            clients,
            openings,
            data_full_until,
            has_reserve: false,
            last_evictions,
            mappings,
            unheard,
        }
    }

    pub fn add(&mut self, cluster: &mut Cluster, cache_entries: usize, dice: &mut Dice) -> ClientId {
        let id = cluster.add_client(cache_entries);
        self.attach(cluster, id, dice);
        id
    }

    /// The client itself or, if that has stopped, one that has been connected in its place.
    pub fn serving(&mut self, cluster: &mut Cluster, client: ClientId, dice: &mut Dice) -> ClientId {
        let id = cluster.serving(client);
        if !self.clients.contains_key(&id) {
            self.attach(cluster, id, dice);
        }
        id
    }

    fn attach(&mut self, cluster: &mut Cluster, id: ClientId, dice: &mut Dice) {
        let (calls, notices, transferred, unsettled, confirmed) = Default::default();
        let contents = Contents::new(self.settings, std::array::from_fn(|_| dice.any() as u8));
        let store = Arc::new(cluster.world.reach(&cluster.data));
        self.clients.insert(
            id,
            Client {
                contents,
                store,
                calls,
                notices,
                transferred,
                wakes_at: Instant::NEVER,
                failing_uploads: 0,
                unsettled,
                confirmed,
            },
        );
    }

    pub fn ids(&self) -> impl Iterator<Item = ClientId> {
        self.clients.keys().copied()
    }

    /// Forgets the clients, once they have closed, and notes the losses that they learnt of as they did.
    pub fn retire(&mut self, cluster: &mut Cluster) {
        self.sort_notices(cluster);
        for id in self.ids().collect::<Vec<_>>() {
            std::mem::take(&mut self.client(id).notices)
                .iter()
                .for_each(|notice| self.observe(cluster, id, notice));
        }
        self.clients.clear();
    }

    pub fn are_idle(&self) -> bool {
        self.clients.values().all(|client| client.contents.is_idle())
    }

    pub fn set_data_full(&mut self, cluster: &Cluster, full: bool) {
        cluster.data.set_capacity(if full { 0 } else { 1 << 40 });
        self.data_full_until = if full { NEVER } else { self.record.tick() };
        if full && self.has_reserve {
            let tick = self.record.tick();
            self.record.first_full.get_or_insert(tick);
        }
    }

    pub fn fail_next_upload(&mut self, client: ClientId) {
        self.client(client).failing_uploads += 1;
    }

    /// Without a reserve the ranks never call the pool full, so that clients accept writes which it then refuses.
    pub fn give_data_pool_a_reserve(&mut self, cluster: &Cluster) {
        cluster.data.set_reserve(1 << 20);
        self.has_reserve = true;
    }

    /// Returns the opening's number. Its caller must go on to check that the file still has a name.
    pub fn open(
        &mut self,
        cluster: &mut Cluster,
        client: ClientId,
        caller: Caller,
        file: FileId,
        handle: Handle,
    ) -> usize {
        let id =
            self.with(cluster, client, |contents, machine, _| contents.open(machine, caller.clone(), handle));
        let opened = self.record.tick();
        self.record.openings.push(Opening {
            client,
            file,
            ino: handle.ino,
            job: caller.job(),
            opened,
            killed: NEVER,
        });
        self.openings.push((id, caller, handle));
        self.openings.len() - 1
    }

    /// Another process gets the descriptor. In the record it has an opening of its own.
    #[cfg(test)]
    pub fn inherit(&mut self, opening: usize, process: Option<u32>) -> usize {
        let (id, caller, handle) = self.openings[opening].clone();
        self.record.openings.push(self.record.openings[opening].clone());
        self.openings.push((id, Caller { process, ..caller }, handle));
        self.openings.len() - 1
    }

    /// The same for the kernel, which writes a mapping's pages back through it.
    #[cfg(test)]
    pub fn map(&mut self, opening: usize) -> usize {
        let kernels = self.inherit(opening, None);
        self.mappings.insert(kernels);
        kernels
    }

    #[cfg(test)]
    pub fn submit_unheard(&mut self, cluster: &mut Cluster, opening: usize, action: Action) -> usize {
        self.unheard.insert(self.record.calls.len());
        self.submit(cluster, opening, action)
    }

    /// That check has succeeded.
    pub fn confirm_open(&mut self, cluster: &mut Cluster, opening: usize) {
        let (client, id) = (self.record.openings[opening].client, self.openings[opening].0);
        self.with(cluster, client, |contents, _, _| contents.confirm_open(id));
        self.client(client).confirmed.insert(opening);
    }

    /// As if a job had listed a directory with these files.
    pub fn list(&mut self, client: ClientId, rank: RankId, files: impl Iterator<Item = Handle>) {
        self.client(client).contents.note_listing(rank, files);
    }

    /// Records the size that a mount would report, given what the opening read of the file's attributes.
    pub fn stat(&mut self, cluster: &Cluster, opening: usize, attr: Attr) {
        let Opening { client, opened: began, .. } = self.record.openings[opening];
        let contents = &self.clients[&client].contents;
        if !cluster.history.has_stopped(client) && !contents.is_size_unsure(attr.clone(), SizeFor::Showing) {
            let (action, result) =
                (Action::Stat(contents.with_own_writes(attr).core.size), Some(Ok(Bytes::new())));
            let (time, ended) = (cluster.now(), self.record.tick());
            self.record.calls.push(Call { opening, action, time, began, ended, ended_at: time, result });
        }
    }

    /// Once all is idle, only the caches may count against the bounds.
    pub fn check_memory(&self) {
        for (id, client) in &self.clients {
            let (kept, most) =
                (client.contents.memory(), self.settings.cache_bytes + self.settings.layout_bytes);
            promise!(kept <= most, "client {id} is idle, and still charged for {kept} bytes");
        }
    }

    pub fn close(&mut self, cluster: &mut Cluster, opening: usize) {
        let (client, id) = (self.record.openings[opening].client, self.openings[opening].0);
        cluster.world.note(cluster.clients[client], format_args!("JOB closes opening {opening}"));
        self.with(cluster, client, |contents, machine, _| contents.close(machine, id));
        self.client(client).confirmed.remove(&opening);
    }

    /// Returns the call's number in the record.
    pub fn submit(&mut self, cluster: &mut Cluster, opening: usize, action: Action) -> usize {
        let (op, id, began) = (self.op(opening, &action), self.record.calls.len(), self.record.tick());
        let call = Call {
            opening,
            action,
            time: cluster.now(),
            began,
            ended: NEVER,
            ended_at: Instant::NEVER,
            result: None,
        };
        let client = self.record.client_of(&call);
        let Opening { file, .. } = self.record.openings[opening];
        let what = format_args!("JOB {id}, file {file}, opening {opening}, tick {began}: {:?}", call.action);
        cluster.world.note(cluster.clients[client], what);
        self.record.calls.push(call);
        self.with(cluster, client, |contents, machine, now| contents.submit(now, machine, op, id as u64));
        id
    }

    pub fn abandon(&mut self, cluster: &mut Cluster, call: usize) {
        let client = self.record.client_of(&self.record.calls[call]);
        if self.record.calls[call].result.is_none() {
            cluster.world.note(cluster.clients[client], format_args!("JOB {call} is abandoned"));
            self.with(cluster, client, |contents, _, _| contents.abandon(call as u64));
        }
    }

    fn op(&self, opening: usize, action: &Action) -> Op {
        let is_mapping = self.mappings.contains(&opening);
        let (opening, caller, file) = self.openings[opening].clone();
        match *action {
            Action::Write { stamp, offset, length, appends } => {
                let data = (0..length).map(|at| record::byte(stamp, offset.unwrap_or(0) + at)).collect();
                if let Some(offset) = offset.filter(|_| is_mapping) {
                    return Op::WriteBack { opening, caller, offset, data };
                } else if appends && self.record.commits_appends {
                    return Op::Append { opening, caller, data, is_begun: false };
                }
                Op::Write { opening, caller, offset: offset.filter(|_| !appends), data }
            }
            Action::Truncate(size) => {
                Op::SetAttr { caller, file, set: SetAttr { size: Some(size), ..SetAttr::default() } }
            }
            Action::Allocate { min_size, ref zero } => {
                Op::Allocate { opening, caller, min_size, zero: zero.clone() }
            }
            Action::Read(ref range) => {
                Op::Read { opening, offset: range.start, length: (range.end - range.start) as usize }
            }
            Action::Stat(_) => unreachable!("the machine has no such operation"),
            Action::Flush => Op::Flush { opening },
            Action::Exit => Op::FlushBy { opening, process: caller.process, if_held: IfHeld::Exit },
            Action::Fsync => Op::Fsync { opening, caller },
            Action::Commit => Op::Commit { file: file.ino },
            Action::Touch => {
                let set = SetAttr { mtime: Some(SetTime::To(TOUCHED)), ..SetAttr::default() };
                Op::SetAttr { caller, file, set }
            }
            Action::Sync => Op::Sync { caller },
        }
    }

    /// A client that is paused hears nothing, and its timers wait.
    pub fn next_time(&self, cluster: &Cluster) -> Instant {
        let running = self.clients.iter().filter(|(id, _)| !cluster.world.is_paused(cluster.clients[**id]));
        let due = |client: &Client| if client.has_news() { cluster.now() } else { client.wakes_at };
        let news = cluster.notices.iter().flatten().map(|_| cluster.now());
        running.map(|(_, client)| due(client)).chain(news).min().unwrap_or(Instant::NEVER)
    }

    /// Call after every step.
    pub fn poll(&mut self, cluster: &mut Cluster) {
        self.sort_notices(cluster);
        let is_due = |(id, client): &(&ClientId, &Client)| {
            (client.wakes_at <= cluster.now() || client.has_news())
                && !cluster.world.is_paused(cluster.clients[**id])
        };
        for id in self.clients.iter().filter(is_due).map(|(id, _)| *id).collect::<Vec<_>>() {
            self.settle(cluster, id);
        }
    }

    /// Requires progress, with the machines for contents running.
    pub fn expect(&mut self, cluster: &mut Cluster, what: &str, done: impl Fn(&Clients, &Cluster) -> bool) {
        let deadline = cluster.now() + PATIENCE;
        while !done(self, cluster) {
            let waiting = || self.record.unfinished() + &cluster.situation();
            promise!(cluster.now() < deadline, "{what}: not within {PATIENCE:?}\n{}", waiting());
            cluster.step(self.next_time(cluster).min(deadline));
            self.poll(cluster);
        }
    }

    fn sort_notices(&mut self, cluster: &mut Cluster) {
        for (id, notice) in cluster.notices.iter_mut().flat_map(|notices| notices.drain(..)) {
            self.clients.get_mut(&id).into_iter().for_each(|client| client.notices.push(notice.clone()));
        }
    }

    fn with<T>(
        &mut self,
        cluster: &mut Cluster,
        id: ClientId,
        input: impl FnOnce(&mut Contents, &mut ClientMachine, rankfs_proto::Now) -> T,
    ) -> T {
        self.settle(cluster, id);
        let result = self.client(id).input(cluster, id, input);
        self.settle(cluster, id);
        result
    }

    fn client(&mut self, id: ClientId) -> &mut Client {
        self.clients.get_mut(&id).expect("it has contents")
    }

    /// Passes outputs and notices between the two machines until both are at rest.
    fn settle(&mut self, cluster: &mut Cluster, id: ClientId) {
        let node = cluster.clients[id];
        for _ in 0..MOST_ROUNDS {
            self.sort_notices(cluster);
            for notice in std::mem::take(&mut self.client(id).notices) {
                self.pass_on(cluster, id, notice);
            }
            let transferred = std::mem::take(&mut *self.client(id).transferred.lock());
            for (began, transferred) in transferred {
                if began < self.data_full_until {
                    self.note_refusal(id);
                }
                self.client(id).contents.on_transferred(transferred);
            }
            let wanted =
                self.client(id).input(cluster, id, |contents, machine, now| contents.poll(now, machine));
            self.client(id).wakes_at = cluster.world.when(node, wanted);
            self.note_discards(id);
            let mut is_at_rest = true;
            while let Some(output) = self.client(id).contents.next_output() {
                is_at_rest = false;
                self.perform(cluster, id, output);
            }
            if is_at_rest {
                self.note_settlings(cluster, id);
                return cluster.poll_client(id);
            }
        }
        promise!(false, "the contents of client {id} are spinning");
    }

    fn note_discards(&mut self, id: ClientId) {
        while let Some(ino) = self.client(id).contents.next_loss() {
            let tick = self.record.tick();
            self.record.discards.push((id, ino, tick));
        }
    }

    /// As a mount does, just before it answers a program with an error.
    fn tell(&mut self, cluster: &mut Cluster, id: ClientId, call: usize, errno: Errno) {
        let Call { opening, action: Action::Write { .. } | Action::Fsync, .. } = self.record.calls[call]
        else {
            return;
        };
        let (opening, process) = (self.openings[opening].0, self.openings[opening].1.process);
        self.client(id)
            .input(cluster, id, |contents, machine, _| contents.tell(machine, opening, process, errno));
        self.note_discards(id);
    }

    fn perform(&mut self, cluster: &mut Cluster, id: ClientId, output: Output) {
        if let Output::Done { op, result: Err(errno) } = output
            && !self.unheard.contains(&(op as usize))
        {
            self.tell(cluster, id, op as usize, errno);
        }
        let (node, tick) = (cluster.clients[id], self.record.tick());
        match output {
            Output::Done { op, mut result } => {
                if let Call { action: Action::Touch, opening, .. } = self.record.calls[op as usize] {
                    result = check_touch(&self.openings[opening].1, result);
                }
                let found =
                    |done| if let Done::Bytes(parts) = done { parts.into_bytes() } else { Bytes::new() };
                let (call, result) = (&mut self.record.calls[op as usize], result.map(found));
                cluster.world.note(
                    node,
                    format_args!("JOB {op} at tick {tick} gives {:?}", result.as_ref().map(Bytes::len)),
                );
                promise!(call.result.replace(result).is_none(), "call {op} of a job was answered twice");
                (call.ended, call.ended_at) = (tick, cluster.now());
                self.on_done(id, op as usize);
            }
            Output::Call { ticket, call } => {
                _ = self.client(id).calls.insert(cluster.submit(id, call), (ticket, tick))
            }
            Output::Abandon(ticket) => {
                let call = self.client(id).calls.iter().rfind(|(_, (own, _))| *own == ticket);
                cluster.abandon(*call.expect("it has been submitted").0);
            }
            Output::Transfer(transfer) if transfer.is_upload() && self.client(id).failing_uploads > 0 => {
                self.note_trouble(id);
                let client = self.client(id);
                client.failing_uploads -= 1;
                client.contents.on_transferred(transfer.fail("as planned".into()));
            }
            Output::Transfer(transfer) => {
                let (store, transferred) =
                    (self.client(id).store.clone(), self.client(id).transferred.clone());
                let job = Job::light(transfer.run(store))
                    .map(move |result| transferred.lock().push((tick, result)));
                cluster.world.with(node, |_: &mut ClientMachine, _, out| out.push(Effect::Run(job)));
            }
        }
    }

    fn on_done(&mut self, id: ClientId, call: usize) {
        let call = &self.record.calls[call];
        let (opening, caller, file) = self.openings[call.opening].clone();
        match (&call.action, call.failed()) {
            _ if call.lacked_room() => {}
            (Action::Sync, true) => self.client(id).contents.hear_sync(&caller),
            (Action::Fsync, true) => self.client(id).contents.hear(opening, &caller),
            (Action::Write { .. } | Action::Truncate(_) | Action::Allocate { .. }, false) => {
                self.client(id).unsettled.insert(file.ino);
            }
            _ => {}
        }
    }

    fn note_settlings(&mut self, cluster: &Cluster, id: ClientId) {
        let (client, history) = (self.clients.get_mut(&id).expect("it has contents"), &cluster.history);
        if !client.contents.has_any_backlog() {
            let tick = self.record.tick();
            let own = self.record.refusals.iter_mut().filter(|(who, _)| *who == id);
            own.for_each(|(_, span)| span.end = span.end.min(tick));
        }
        let open =
            || history.unfinished().iter().map(|&call| &history.records[call]).filter(|it| it.client == id);
        let is_settled =
            |ino: &Ino| !client.contents.has_backlog(*ino) && !open().any(|call| call.touches(*ino));
        for ino in client.unsettled.iter().copied().filter(is_settled).collect::<Vec<_>>() {
            client.unsettled.remove(&ino);
            let tick = self.record.tick();
            self.record.settlings.entry((id, ino)).or_default().push(tick);
        }
    }

    /// The history numbers the calls itself, so each ticket is turned back into the machine's.
    fn pass_on(&mut self, cluster: &mut Cluster, id: ClientId, mut notice: Notice) {
        self.observe(cluster, id, &notice);
        if let Notice::Done { ticket, .. } = notice
            && self.clients[&id].calls.contains_key(&(ticket as CallId))
        {
            let open = self.clients[&id].confirmed.iter().map(|&opening| &self.record.openings[opening]);
            let evicted_at = self.last_evictions.get(&id);
            let exposed =
                open.filter(|opening| evicted_at > Some(&opening.opened)).map(|opening| opening.ino);
            cluster.history.note_if_purged(ticket as CallId, exposed);
        }
        let calls = &self.client(id).calls;
        let translate =
            |ticket: &mut Ticket| calls.get(&(*ticket as CallId)).map(|own| *ticket = own.0).is_some();
        let is_for_contents = match &mut notice {
            Notice::Done { ticket, .. }
            | Notice::Settled { ticket, .. }
            | Notice::Deposited { ticket }
            | Notice::Carried { ticket, .. } => translate(ticket),
            Notice::SessionEnded(end) => {
                end.changes.iter_mut().for_each(|casualty| _ = translate(&mut casualty.ticket));
                true
            }
            Notice::Stopped => true,
        };
        if is_for_contents {
            self.client(id).input(cluster, id, |contents, machine, _| contents.on_notice(machine, &notice));
        }
    }

    fn observe(&mut self, cluster: &Cluster, client: ClientId, notice: &Notice) {
        match *notice {
            Notice::SessionEnded(ref end) if end.why == Ending::Evicted => {
                self.record.evicted.insert(client);
                self.last_evictions.insert(client, self.record.tick());
            }
            Notice::Done {
                result:
                    Err(Error::Errno(Errno::Stale))
                    | Ok(Value::Changed { outcome: Outcome::Error(Errno::Stale), .. }),
                ..
            } => {
                let tick = self.record.tick();
                self.record.purges.push((client, tick));
            }
            Notice::Done {
                result:
                    Err(Error::Lost(Lost::Unknown))
                    | Ok(Value::Changed { outcome: Outcome::Error(Errno::Inexact), .. }),
                ..
            } => self.note_trouble(client),
            Notice::Done {
                result: Ok(Value::Changed { outcome: Outcome::Error(Errno::NoSpace), .. }),
                ..
            } => self.note_refusal(client),
            Notice::Stopped => {
                self.note_trouble(client);
                let tick = self.record.tick();
                self.record.stops.insert(client, tick);
            }
            Notice::Done { ticket, .. } => check_blocks(cluster, ticket as CallId),
            Notice::Settled { ticket, result: Err(_) } => {
                self.note_trouble(client);
                let machine::Call::Change { change, .. } = &cluster.history.records[ticket as usize].call
                else {
                    return;
                };
                let Some(opening) =
                    self.openings.iter().position(|opening| opening.2.ino == change.home().ino)
                else {
                    return;
                };
                let span = self.client(client).calls[&(ticket as CallId)].1..self.record.tick();
                mark!("contents: an eviction takes back a commit that was answered early");
                self.record.losses.push(Loss { client, file: self.record.openings[opening].file, span });
            }
            _ => {}
        }
    }

    fn note_refusal(&mut self, client: ClientId) {
        let tick = self.record.tick();
        if !self.record.refusals.iter().any(|(who, span)| *who == client && span.end == NEVER) {
            self.record.refusals.push((client, tick..NEVER));
        }
    }

    fn note_trouble(&mut self, client: ClientId) {
        let tick = self.record.tick();
        self.record.troubles.push((client, tick));
    }
}

impl Client {
    fn has_news(&self) -> bool {
        !self.notices.is_empty() || !self.transferred.lock().is_empty()
    }

    fn input<T>(
        &mut self,
        cluster: &mut Cluster,
        id: ClientId,
        input: impl FnOnce(&mut Contents, &mut ClientMachine, rankfs_proto::Now) -> T,
    ) -> T {
        let (node, now) = (cluster.clients[id], cluster.world.clock(cluster.clients[id]));
        input(&mut self.contents, cluster.world.machine_mut(node).expect("clients are never killed"), now)
    }
}

/// Returns any error that the caller did not bring on itself.
fn check_touch(caller: &Caller, result: Result<Done, Errno>) -> Result<Done, Errno> {
    match result {
        Err(Errno::NotPermitted) if !caller.is_root() => Ok(Done::Nothing),
        Ok(Done::Attr(ref attr)) => {
            promise!(caller.is_root() && attr.counts.mtime == TOUCHED, "a touch by {caller:?} gave {attr:?}");
            result
        }
        result => result,
    }
}

/// No rank may accept or give out an extent whose block had been deleted before it was asked.
fn check_blocks(cluster: &Cluster, id: CallId) {
    let record = &cluster.history.records[id];
    let extents: &[Extent] = match (&record.call, record.result()) {
        (_, Some(Ok(Value::Extents(found)))) if found.core.version > 0 => &found.extents,
        (machine::Call::Change { change: Change::Write { write, .. }, .. }, _)
            if matches!(record.outcome(), Some(Outcome::Node(_))) =>
        {
            &write.extents
        }
        _ => &[],
    };
    for extent in extents {
        let Data::Block { block, .. } = &extent.data else { continue };
        let deleted = cluster.world.watcher.deleted.get(&block.name.object());
        let was_deleted = deleted.is_some_and(|&time| time < record.began.time);
        promise!(!was_deleted, "{} was deleted early: {}", block.name.object(), cluster.history.describe(id));
    }
}
