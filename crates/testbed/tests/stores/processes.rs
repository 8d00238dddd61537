//! Writers in processes of their own, stopped and killed at random points while a seal races them.

use std::{
    env,
    io::{BufRead, BufReader, Lines},
    process::{Child, ChildStdout, Command, Stdio},
    thread,
    time::Duration,
};

use bytes::Bytes;
use rankfs_store::{Guard, Pending, Store, StoreConfig, StoreError};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

use crate::finish;

const TASK: &str = "RANKFS_TEST_WRITER";
const WRITERS_EPOCH: u64 = 1;

/// Either way, the object grows by whole records.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Growth {
    Append,
    Swap,
}

impl Growth {
    fn add(self, store: &dyn Store, name: &str, guard: Guard, contents: &[u8], record: &[u8]) -> Pending<()> {
        match self {
            Self::Append => store.append(name, guard, Bytes::copy_from_slice(record)),
            Self::Swap => store.swap(name, guard, [contents, record].concat().into()),
        }
    }
}

/// Its first eight bytes determine the rest, so a torn or mixed one shows.
fn record(seed: u64) -> Vec<u8> {
    seed.to_le_bytes().repeat(1 + (seed % 1500) as usize)
}

/// Each record's offset and seed.
fn parse(contents: &[u8]) -> Vec<(usize, u64)> {
    let (mut records, mut offset) = (Vec::new(), 0);
    while offset < contents.len() {
        let seed = u64::from_le_bytes(*contents[offset..].first_chunk().expect("a whole seed"));
        assert!(contents[offset..].starts_with(&record(seed)), "the record at {offset} is torn");
        records.push((offset, seed));
        offset += record(seed).len();
    }
    records
}

/// Adds records until it is fenced, and prints each one that is acknowledged.
#[test]
#[ignore = "the body of the processes that other tests start"]
fn writer() {
    let Ok(task) = env::var(TASK) else { return };
    let (config, name, growth): (StoreConfig, String, Growth) = serde_json::from_str(&task).unwrap();
    let store = config.open_metadata().unwrap();
    loop {
        let (contents, mut guard) = finish(store.load(&name)).unwrap();
        if guard.epoch != WRITERS_EPOCH {
            return;
        }
        let mut contents = contents.to_vec();
        loop {
            let seed = rand::random();
            match finish(growth.add(&*store, &name, guard, &contents, &record(seed))) {
                Ok(()) => println!("\nacknowledged {} {seed}", contents.len()),
                Err(StoreError::Refused) => break,
                Err(error) => panic!("{error}"),
            }
            contents.extend(record(seed));
            guard.position = match growth {
                Growth::Append => contents.len() as u64,
                Growth::Swap => guard.position + 1,
            };
        }
        // Gives the others a turn.
        thread::sleep(Duration::from_micros(rand::random_range(0..500)));
    }
}

pub struct Writer {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
    acknowledged: Vec<(usize, u64)>,
}

impl Writer {
    /// Makes the object unless it exists.
    pub fn start(config: &StoreConfig, name: &str, growth: Growth) -> Self {
        let created = finish(config.open_metadata().unwrap().create(name, WRITERS_EPOCH, Bytes::new()));
        assert!(matches!(created, Ok(()) | Err(StoreError::Exists)), "{created:?}");
        let mut child = Command::new(env::current_exe().unwrap())
            .args(["--exact", "processes::writer", "--ignored", "--nocapture"])
            .env(TASK, serde_json::to_string(&(config, name, growth)).unwrap())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let output = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, output, acknowledged: Vec::new() }
    }

    /// False once the process has ended.
    pub fn wait_for_a_write(&mut self) -> bool {
        let next = self.output.find_map(|line| {
            let line = line.unwrap();
            let (offset, seed) = line.strip_prefix("acknowledged ")?.split_once(' ')?;
            Some((offset.parse().unwrap(), seed.parse().unwrap()))
        });
        self.acknowledged.extend(next);
        next.is_some()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Waits for its end, and checks that `contents` has all that it was told was written.
    pub fn check_against(mut self, contents: &[u8]) {
        while self.wait_for_a_write() {}
        assert!(matches!(self.child.wait().unwrap().code(), None | Some(0)), "the writer failed");
        let records = parse(contents);
        for write in &self.acknowledged {
            assert!(records.contains(write), "{write:?} was acknowledged, but is not among {records:?}");
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

pub fn race_seals(config: &StoreConfig, rounds: usize) {
    for round in 0..rounds {
        for growth in [Growth::Append, Growth::Swap] {
            race_a_seal(config, &format!("race.{growth:?}.{round}"), growth);
        }
    }
}

/// Of three writers, one is stopped until the successor has written, one is killed, and one runs on.
fn race_a_seal(config: &StoreConfig, name: &str, growth: Growth) {
    let store = config.open_metadata().unwrap();
    let mut writers = Vec::new();
    for signal in [Signal::STOP, Signal::KILL, Signal::CONT] {
        let mut writer = Writer::start(config, name, growth);
        assert!(writer.wait_for_a_write(), "a stopped or killed writer must not hold up the next");
        thread::sleep(Duration::from_micros(rand::random_range(0..5000)));
        writer.signal(signal);
        writers.push(writer);
    }
    // Two at the same epoch must not both win a position, nor overwrite each other.
    writers[0].signal(Signal::CONT);
    thread::sleep(Duration::from_micros(rand::random_range(0..10_000)));
    writers[0].signal(Signal::STOP);

    finish(store.seal(name, WRITERS_EPOCH + 1)).unwrap();
    let (sealed, guard) = finish(store.load(name)).unwrap();
    finish(growth.add(&*store, name, guard, &sealed, &record(1499))).unwrap();

    writers[0].signal(Signal::CONT);
    writers.into_iter().for_each(|writer| writer.check_against(&sealed));
    assert!(finish(store.load(name)).unwrap().0 == [&sealed[..], &record(1499)].concat());
}
