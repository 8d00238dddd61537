//! A holder's streams and its witnesses, joined by hand. The simulator tries them inside whole servers.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Instant, Message,
    machine::{Conn, Effect},
    witness::Records,
};
use rankfs_witness::{Cover, Streams, Witness};

type Out = Vec<Effect<()>>;

struct Rig {
    now: Instant,
    streams: Streams,
    witnesses: BTreeMap<String, Witness>,
    dialed: BTreeMap<Conn, String>,
    /// These get nothing, and answer nothing.
    silent: Vec<&'static str>,
    last: u64,
}

impl Rig {
    /// It has journaled its first cover, durably.
    fn new(wanted: usize, candidates: &[&str]) -> Rig {
        let candidates: Vec<_> = candidates.iter().map(ToString::to_string).collect();
        let witnesses = candidates.iter().map(|name| (name.clone(), Witness::default())).collect();
        let mut streams = Streams::new(Instant(1), 0, 1, wanted, 0);
        streams.set_candidates(&candidates);
        let mut rig = Rig { now: Instant(1), streams, witnesses, dialed: [].into(), silent: vec![], last: 0 };
        rig.pass(1);
        rig.streams.set_durable(rig.last);
        rig
    }

    fn record(&mut self, bytes: usize) -> Option<Records> {
        self.last += 1;
        Some(Records { after: self.last - 1, last: self.last, bytes: vec![0; bytes].into() })
    }

    /// Says whether the early reply can leave without the store.
    fn change(&mut self, bytes: usize) -> bool {
        let (record, mut out) = (self.record(bytes), Out::new());
        self.streams.must_await(self.last);
        self.streams.send(self.now, record, &mut out);
        self.deliver(out);
        self.streams.covered() >= self.last
    }

    fn pass(&mut self, millis: u64) {
        for _ in 0..=millis {
            let (mut record, mut out) = (None, Out::new());
            if let Some(cover) = self.streams.review(self.now, &mut out) {
                record = self.record(1);
                self.streams.journaled(self.last, cover);
            }
            self.streams.send(self.now, record, &mut out);
            self.deliver(out);
            self.now = self.now + Duration::from_millis(1);
        }
    }

    fn deliver(&mut self, out: Out) {
        let mut answers = Out::new();
        for effect in out {
            match effect {
                Effect::Dial { conn, address, .. } => _ = self.dialed.insert(conn, address),
                Effect::Send { conn, message: Message::ToWitness(message) } => {
                    let address = &self.dialed[&conn];
                    if !self.silent.contains(&address.as_str()) {
                        self.witnesses.get_mut(address).unwrap().hear(self.now, conn, message, &mut answers);
                    }
                }
                _ => {}
            }
        }
        for answer in answers {
            match answer {
                Effect::Send { conn, message: Message::FromWitness(it) } => {
                    self.streams.hear(self.now, conn, it)
                }
                Effect::Close { conn } => self.streams.closed(self.now, conn),
                _ => {}
            }
        }
    }

    fn named(&self) -> Vec<&str> {
        self.streams.cover().sources().iter().map(|source| source.address.as_str()).collect()
    }

    fn take(&mut self) -> Option<Records> {
        let (source, mut out) = (self.streams.cover().sources()[0].clone(), Out::new());
        let tail = self.witnesses.get_mut(&source.address).unwrap().take(source.stream, &mut out);
        out.iter().for_each(|_| self.streams.closed(self.now, Conn::Dialed(source.stream.number)));
        tail
    }
}

#[test]
fn a_holder_that_is_alone_answers_early_at_once() {
    let mut rig = Rig::new(1, &[]);
    assert_eq!(*rig.streams.cover(), Cover::Clients);
    assert!(rig.change(10));
}

#[test]
fn a_witness_keeps_only_what_is_not_durable_and_acknowledges_nothing_once_asked() {
    let mut rig = Rig::new(1, &["a", "b"]);
    assert!(rig.change(10));
    rig.streams.set_durable(rig.last);
    assert!(rig.change(20) && rig.change(30));
    let tail = rig.take().unwrap();
    assert_eq!((tail.after, tail.last, tail.bytes.len()), (rig.last - 2, rig.last, 50));
    assert!(!rig.change(10));
    assert_eq!(rig.take(), Some(tail));
}

#[test]
fn a_silent_witness_hurries_the_journal_and_is_replaced() {
    let mut rig = Rig::new(2, &["a", "b", "c"]);
    rig.silent.push("a");
    assert!(!rig.change(10));
    assert_eq!(rig.streams.overdue(rig.now), None);
    assert_eq!(rig.streams.wake(rig.now), rig.now + Duration::from_millis(1));
    rig.pass(0);
    assert_eq!(rig.streams.overdue(rig.now), Some(rig.last));

    rig.pass(1200);
    assert_eq!(rig.named(), ["b", "c"]);
    assert!(!rig.change(10), "a successor could still ask the silent one");
    rig.streams.set_durable(rig.last);
    assert!(rig.change(10));
}

#[test]
fn a_better_witness_takes_over_and_one_that_is_no_longer_offered_is_left() {
    let mut rig = Rig::new(1, &["a", "b"]);
    rig.streams.set_candidates(&["b".into(), "a".into()]);
    rig.pass(1);
    assert_eq!(rig.named(), ["b"]);
    rig.streams.set_candidates(&[]);
    rig.pass(1);
    assert_eq!(*rig.streams.cover(), Cover::Clients);
}

#[test]
fn at_the_bound_replies_wait_for_the_store_and_the_witness_is_kept() {
    let mut rig = Rig::new(1, &["a"]);
    let early = (0..1000).take_while(|_| rig.change(64 << 10)).count();
    assert!((100..200).contains(&early), "{early}");
    assert_eq!(rig.streams.overdue(rig.now), Some(rig.last));
    rig.pass(2000);
    rig.streams.set_durable(rig.last);
    assert!(rig.change(64 << 10));
    assert_eq!(rig.take().map(|tail| tail.bytes.len()), Some(64 << 10));
}

#[test]
fn a_witness_that_is_full_forgets_the_quietest_stream_and_says_so() {
    use rankfs_proto::witness::{StreamId, ToWitness};
    let (mut witness, out) = (Witness::default(), &mut Out::new());
    let id = |rank| StreamId { rank, epoch: 1, number: 0 };
    let records = Records { after: 0, last: 1, bytes: vec![0; 8 << 20].into() };
    for rank in 0..40 {
        let (now, conn) = (Instant(rank.into()), Conn::Accepted(rank.into()));
        witness.hear(now, conn, ToWitness::Open(id(rank)), out);
        witness.hear(now, conn, ToWitness::Keep { records: Some(records.clone()), durable: 0 }, out);
    }
    let known: Vec<_> = (0..40).filter(|&rank| witness.take(id(rank), out).is_some()).collect();
    assert_eq!(known, Vec::from_iter(8..40));
}
