//! Followers and holders of one rank on a stepped store, checked against a `BTreeMap` at every step.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rankfs_database::{
    Database, Done, Follower, Halt, Key, Ledger, Miss, Packing, Tuning, UnusableTail, Value,
};
use rankfs_proto::{Epoch, Instant, RankId, machine::Job, time::HOLDER_LEASE, witness::Records};
use rankfs_store::{Guard, MemoryStore, Store};
use serde::{Deserialize, Serialize};

use crate::stepped::{Fate, Operation, Queue, SteppedStore, Straggler};

pub type Record = Vec<(Key, Option<Value>)>;
pub type Model = BTreeMap<Vec<u8>, Vec<u8>>;

const PATIENCE: usize = 200_000;

/// Which records a database holds, in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History(pub Vec<usize>);

impl Ledger for History {
    type Edit = usize;

    fn apply(&mut self, record: usize) {
        self.0.push(record);
    }
}

enum Role {
    Follower(Box<Follower<History>>),
    Holder(Box<Database<History>>),
    Dead,
}

pub struct Node {
    role: Role,
    epoch: Epoch,
    jobs: Vec<Job<Done<History>>>,
    /// It is polled no sooner than a real driver would, so that a forgotten timer shows as a hang.
    wake: Instant,
    pub model: Model,
    /// It does nothing, and its operations stay in the network.
    pub frozen: bool,
}

pub struct World {
    pub store: MemoryStore,
    pub data: MemoryStore,
    pub rank: RankId,
    /// Unless a test changes this, no row has a tail.
    pub head_length: fn(&[u8], &[u8]) -> usize,
    clock: Arc<Mutex<Instant>>,
    pub tuning: Tuning,
    pub rng: SmallRng,
    pub now: Instant,
    pub nodes: Vec<Node>,
    /// Out of 100 operations.
    pub faults: u32,
    /// Every operation performed: node, verb, object, and whether it writes.
    pub log: Vec<(usize, &'static str, String, bool)>,
    pub queue: Queue,
    pub stragglers: Vec<Straggler>,
    /// Operations with this verb, and this in their object's name, stay in the queue.
    pub hanging: Option<(&'static str, String)>,
    records: Vec<Record>,
    /// The longest history that any holder has called durable.
    acknowledged: Vec<usize>,
    /// For each takeover: the epoch, the history that it began with, and when older leases have ended.
    takeovers: Vec<(Epoch, Vec<usize>, Instant)>,
    epoch: Epoch,
}

pub fn key(number: u32) -> Key {
    let mut key = Key::from_slice(&[(number % 3) as u8]);
    key.extend(u64::from(number / 30).to_be_bytes());
    key.extend(format!("{:1$}", number % 30, number as usize % 7 * 9).bytes());
    key
}

impl World {
    pub fn new(seed: u64, tuning: Tuning) -> World {
        World {
            store: MemoryStore::new(),
            data: MemoryStore::new(),
            rank: 3,
            head_length: |_, value| value.len(),
            clock: Arc::new(Mutex::new(Instant(1))),
            tuning,
            rng: SmallRng::seed_from_u64(seed),
            now: Instant(1),
            nodes: Vec::new(),
            faults: 0,
            log: Vec::new(),
            queue: Queue::default(),
            stragglers: Vec::new(),
            hanging: None,
            records: Vec::new(),
            acknowledged: Vec::new(),
            takeovers: Vec::new(),
            epoch: 0,
        }
    }

    pub fn add_follower(&mut self) -> usize {
        let stepped = |inner: &MemoryStore| {
            let (queue, clock) = (self.queue.clone(), self.clock.clone());
            Arc::new(SteppedStore { node: self.nodes.len(), inner: inner.clone(), queue, clock })
        };
        // Each is told another secret, and must go by the manifest's.
        let secret = [self.nodes.len() as u8; 32];
        let packing = Packing { data_pool: stepped(&self.data), secret, head_length: self.head_length };
        let role = Role::Follower(Box::new(Follower::new(
            stepped(&self.store),
            packing,
            self.rank,
            self.tuning.clone(),
        )));
        self.nodes.push(Node {
            role,
            epoch: 0,
            jobs: Vec::new(),
            wake: self.now,
            model: Model::new(),
            frozen: false,
        });
        self.nodes.len() - 1
    }

    /// Does nothing unless the node is a follower.
    pub fn begin_takeover(&mut self, node: usize) {
        if let Role::Follower(follower) = &mut self.nodes[node].role {
            self.epoch += 1;
            follower.take_over(self.epoch);
            (self.nodes[node].epoch, self.nodes[node].wake) = (self.epoch, self.now);
        }
    }

    /// Returns once the node holds the rank or has halted.
    pub fn take_over(&mut self, node: usize) -> usize {
        self.begin_takeover(node);
        self.run_until(|world| world.is_holder(node) || world.halted(node).is_some());
        node
    }

    pub fn cold_takeover(&mut self) -> usize {
        let node = self.add_follower();
        self.take_over(node)
    }

    /// What it has already sent may still arrive.
    pub fn kill(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        (node.role, node.frozen) = (Role::Dead, false);
        node.jobs.clear();
    }

    /// For tests that destroy acknowledged records on purpose.
    pub fn forgive_loss(&mut self) {
        self.acknowledged.clear();
    }

    pub fn is_holder(&self, node: usize) -> bool {
        matches!(&self.nodes[node].role, Role::Holder(database) if database.halted().is_none())
    }

    pub fn halted(&self, node: usize) -> Option<&Halt> {
        match &self.nodes[node].role {
            Role::Follower(follower) => follower.halted(),
            Role::Holder(database) => database.halted(),
            Role::Dead => None,
        }
    }

    pub fn database(&mut self, node: usize) -> &mut Database<History> {
        let halt = self.halted(node).cloned();
        let Role::Holder(database) = &mut self.nodes[node].role else {
            panic!("{node} holds nothing: {halt:?}")
        };
        database
    }

    pub fn objects(&self, kind: &str) -> Vec<String> {
        self.store.list(&format!("rank.{}.{kind}", self.rank)).now_or_never().unwrap().unwrap()
    }

    pub fn copy(&self, name: &str) -> (Bytes, Guard) {
        self.store.load(name).now_or_never().unwrap().unwrap()
    }

    pub fn commit(&mut self, node: usize, record: Record) {
        let id = self.records.len();
        apply(&mut self.nodes[node].model, &record);
        self.records.push(record.clone());
        self.nodes[node].wake = self.now;
        let database = self.database(node);
        assert_eq!(database.commit(record, [id]), database.ledger().0.len() as u64);
    }

    /// Has a new holder commit what it lacks of a predecessor's records.
    pub fn adopt(&mut self, node: usize, tail: &Records) -> Result<usize, UnusableTail> {
        let known = self.database(node).ledger().0.len();
        let adopted = self.database(node).adopt(tail)?;
        for record in self.database(node).ledger().0.clone().split_off(known) {
            apply(&mut self.nodes[node].model, &self.records[record]);
        }
        self.nodes[node].wake = self.now;
        Ok(adopted)
    }

    pub fn commit_random(&mut self, node: usize) {
        let rng = &mut self.rng;
        let record = (0..rng.random_range(0..5)).map(|_| {
            let value = Value::from_elem(rng.random(), rng.random_range(0..50));
            (key(rng.random_range(0..300)), rng.random_bool(0.7).then_some(value))
        });
        let record = record.collect();
        self.commit(node, record);
    }

    /// Reads a row, and then deletes it if it is there or makes it if not.
    pub fn toggle(&mut self, node: usize, key: Key) {
        self.check_get(node, &key);
        let absent = !self.nodes[node].model.contains_key(&key[..]);
        self.commit(node, vec![(key, absent.then(|| Value::from_slice(b"row")))]);
    }

    /// Commits while it is allowed to, and waits until all of it is durable.
    pub fn write(&mut self, node: usize, records: usize) {
        for _ in 0..records {
            self.run_until(|world| !world.database(node).throttled());
            self.commit_random(node);
            self.run(3);
        }
        self.sync(node);
    }

    pub fn sync(&mut self, node: usize) {
        self.run_until(|world| world.database(node).durable() == world.database(node).submitted());
    }

    pub fn run(&mut self, steps: usize) {
        (0..steps).for_each(|_| self.step());
    }

    pub fn run_until(&mut self, mut reached: impl FnMut(&mut World) -> bool) {
        for _ in 0..PATIENCE {
            if reached(self) {
                return;
            }
            self.step();
        }
        panic!("no progress");
    }

    /// Lets every node work, and then performs at most one store operation.
    pub fn step(&mut self) {
        self.work();
        self.perform_one();
    }

    pub fn work(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        *self.clock.lock() = self.now;
        for node in 0..self.nodes.len() {
            if !self.nodes[node].frozen {
                self.drive(node);
                self.check_promises(node);
            }
        }
        if self.faults > 0 && !self.stragglers.is_empty() && self.rng.random_ratio(1, 40) {
            self.stragglers.swap_remove(self.rng.random_range(0..self.stragglers.len()))();
        }
    }

    pub fn perform_one(&mut self) {
        let mut queue = self.queue.lock();
        let hangs = |operation: &Operation| {
            self.hanging
                .as_ref()
                .is_some_and(|(verb, part)| operation.verb == *verb && operation.name.contains(part))
        };
        let ready: Vec<usize> =
            (0..queue.len()).filter(|i| !self.nodes[queue[*i].node].frozen && !hangs(&queue[*i])).collect();
        if ready.is_empty() {
            return;
        }
        let operation = queue.remove(ready[self.rng.random_range(0..ready.len())]);
        let fates = [Fate::Unanswered, Fate::Late, Fate::Full];
        let fate = match self.rng.random_ratio(self.faults, 100) {
            true => fates[self.rng.random_range(0..2 + usize::from(operation.is_write()))],
            false => Fate::Normal,
        };
        self.log.push((operation.node, operation.verb, operation.name.clone(), operation.is_write()));
        self.stragglers.extend((operation.perform)(fate));
    }

    pub fn drive(&mut self, index: usize) {
        let (node, now) = (&mut self.nodes[index], self.now);
        for mut job in std::mem::take(&mut node.jobs) {
            let eager = self.rng.random_bool(if job.heavy { 0.5 } else { 0.9 });
            let done = eager.then(|| job.future.as_mut().now_or_never()).flatten();
            node.wake = if done.is_some() { now } else { node.wake };
            match (done, &mut node.role) {
                (None, _) => node.jobs.push(job),
                (Some(done), Role::Follower(follower)) => follower.finish(now, done),
                (Some(done), Role::Holder(database)) => database.finish(now, done),
                (Some(_), Role::Dead) => {}
            }
        }
        match &mut node.role {
            Role::Follower(follower) if follower.is_ready() => self.promote(index),
            Role::Follower(follower) if now >= node.wake => node.wake = follower.poll(now, &mut node.jobs),
            Role::Holder(database) if now >= node.wake => node.wake = database.poll(now, &mut node.jobs),
            _ => {}
        }
    }

    fn promote(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let Role::Follower(follower) = std::mem::replace(&mut node.role, Role::Dead) else { return };
        let database = follower.into_database();
        let history = database.ledger().0.clone();
        assert_eq!([database.durable(), database.submitted()], [history.len() as u64; 2]);
        history.iter().for_each(|record| apply(&mut node.model, &self.records[*record]));
        let leases_end = database.sealed_at().map_or(self.now, |sealed| sealed + HOLDER_LEASE);
        self.takeovers.push((node.epoch, history, leases_end));
        node.role = Role::Holder(Box::new(database));
    }

    fn check_promises(&mut self, index: usize) {
        let Node { role: Role::Holder(database), epoch, .. } = &self.nodes[index] else { return };
        let durable = &database.ledger().0[..database.durable() as usize];
        for (_, inherited, leases_end) in self.takeovers.iter().filter(|(later, ..)| later > epoch) {
            assert!(inherited.starts_with(durable), "epoch {epoch} acknowledged what a successor lacks");
            assert!(database.lease_end() <= *leases_end, "epoch {epoch} has a lease beside its successor");
        }
        let is_latest = self.takeovers.iter().all(|(later, ..)| later <= epoch);
        if is_latest || durable.len() > self.acknowledged.len() {
            assert!(durable.starts_with(&self.acknowledged), "epoch {epoch} lost an acknowledged record");
            self.acknowledged = durable.to_vec();
        }
    }

    /// Runs `read` again each time that the piece it lacked has come. `None` if the holder halts.
    pub fn retry<T>(
        &mut self,
        node: usize,
        mut read: impl FnMut(&mut Database<History>) -> Result<T, Miss>,
    ) -> Option<T> {
        for _ in 0..10_000 {
            self.nodes[node].wake = self.now;
            match read(self.database(node)) {
                Ok(answer) => return Some(answer),
                Err(Miss::Damaged) => panic!("a row is damaged"),
                Err(Miss::Cold(cold)) => self.run_until(|world| {
                    world.halted(node).is_some() || world.database(node).take_warmed().contains(&cold)
                }),
            }
            if self.halted(node).is_some() {
                return None;
            }
        }
        panic!("a read never found all that it needs in the cache");
    }

    /// `None` if it meets damage.
    pub fn try_read<T>(
        &mut self,
        node: usize,
        mut read: impl FnMut(&mut Database<History>) -> Result<T, Miss>,
    ) -> Option<T> {
        let tried = self.retry(node, |database| match read(database) {
            Err(Miss::Damaged) => Ok(None),
            other => other.map(Some),
        });
        tried.expect("damage to a row does not halt the holder")
    }

    pub fn check_get(&mut self, node: usize, key: &[u8]) {
        if let Some(found) = self.retry(node, |database| Ok(database.get(key)?.map(<[u8]>::to_vec))) {
            assert_eq!(found.as_ref(), self.nodes[node].model.get(key), "{key:?}");
        }
    }

    /// Scans in pages of `page` rows.
    pub fn check_scan(&mut self, node: usize, from: &[u8], to: &[u8], page: usize) {
        let (mut found, mut next) = (Vec::new(), Some(Key::from_slice(from)));
        while let Some(start) = next {
            let scan = |database: &mut Database<History>| {
                database.scan(&start, to, |key, value| {
                    found.push((key.to_vec(), value.to_vec()));
                    found.len() % page != 0
                })
            };
            let Some(resume) = self.retry(node, scan) else { return };
            assert!(resume.as_ref().is_none_or(|resume| *resume > start), "a scan made no progress");
            next = resume;
        }
        let expected = self.nodes[node].model.iter().filter(|(key, _)| (from..to).contains(&&key[..]));
        assert!(found.iter().map(|(key, value)| (key, value)).eq(expected), "a scan differs from the model");
    }

    pub fn check_everything(&mut self, node: usize) {
        self.check_scan(node, &[], &[0xff], usize::MAX);
        (0..300).step_by(7).for_each(|number| self.check_get(node, &key(number)));
        assert_eq!(self.halted(node), None);
    }
}

pub fn apply(model: &mut Model, record: &Record) {
    for (key, value) in record {
        match value {
            Some(value) => model.insert(key.to_vec(), value.to_vec()),
            None => model.remove(&key[..]),
        };
    }
}
