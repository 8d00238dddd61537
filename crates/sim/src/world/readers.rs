//! Runs a machine's [`Reader`]s as their threads would: beside it, and now and then held up between two steps.

use std::{collections::BTreeMap, sync::Arc};

use rankfs_proto::{
    Instant, Message, Now,
    machine::{Conn, Event, Reader, Reading},
};

use super::process::Output;
use crate::dice::{Dice, micros, millis};

const CHANCE_OF_A_DELAY: f64 = 0.2;

pub struct Readers<T> {
    by_conn: BTreeMap<Conn, Arc<dyn Reader>>,
    delayed: BTreeMap<Conn, Delayed<T>>,
    dice: Dice,
    /// What is ready for the network.
    pub outputs: Vec<Output>,
}

struct Delayed<T> {
    until: Instant,
    step: Box<dyn FnOnce() -> Reading>,
    /// The message that is being read, and all that has come since.
    events: Vec<Event<T>>,
    /// What the machine has sent since.
    outputs: Vec<Output>,
}

impl<T> Readers<T> {
    pub fn new(dice: Dice) -> Readers<T> {
        Readers { by_conn: BTreeMap::new(), delayed: BTreeMap::new(), dice, outputs: Vec::new() }
    }

    pub fn delegate(&mut self, conn: Conn, reader: Arc<dyn Reader>) {
        assert!(self.by_conn.insert(conn, reader).is_none(), "{conn:?} has two readers");
    }

    /// Returns what the machine must handle now.
    pub fn offer(&mut self, now: Now, event: Event<T>) -> Option<Event<T>> {
        let (Event::Message { conn, .. } | Event::Closed { conn }) = event else { return Some(event) };
        if let Some(delayed) = self.delayed.get_mut(&conn) {
            delayed.events.push(event);
            return None;
        }
        let (Some(reader), Event::Message { message, .. }) = (self.by_conn.get(&conn), &event) else {
            self.by_conn.remove(&conn);
            return Some(event);
        };
        let reading = reader.clone().read(now, message);
        self.go_on(now.instant, conn, reading, vec![event], Vec::new()).pop()
    }

    pub fn send(&mut self, conn: Conn, output: Output) {
        self.delayed.get_mut(&conn).map_or(&mut self.outputs, |delayed| &mut delayed.outputs).push(output);
    }

    /// Goes on with those whose delay is over, and returns what the machine must handle now.
    pub fn resume(&mut self, now: Instant) -> Vec<Event<T>> {
        let due: BTreeMap<_, _>;
        (due, self.delayed) =
            std::mem::take(&mut self.delayed).into_iter().partition(|(_, it)| it.until <= now);
        due.into_iter()
            .flat_map(|(conn, it)| self.go_on(now, conn, (it.step)(), it.events, it.outputs))
            .collect()
    }

    pub fn next_due(&self) -> Instant {
        self.delayed.values().map(|delayed| delayed.until).min().unwrap_or(Instant::NEVER)
    }

    fn go_on(
        &mut self,
        now: Instant,
        conn: Conn,
        mut reading: Reading,
        mut events: Vec<Event<T>>,
        outputs: Vec<Output>,
    ) -> Vec<Event<T>> {
        let answer: Vec<Message> = loop {
            match reading {
                Reading::Next(step) if self.dice.chance(CHANCE_OF_A_DELAY) => {
                    let until = now + self.dice.any_scale(micros(200), millis(30));
                    self.delayed.insert(conn, Delayed { until, step, events, outputs });
                    return Vec::new();
                }
                Reading::Next(step) => reading = step(),
                Reading::Declined => break Vec::new(),
                Reading::Done(answer) => {
                    events.remove(0);
                    break answer;
                }
            }
        };
        self.outputs
            .extend(answer.into_iter().map(|answer| Output::Send(conn, Box::new(answer))).chain(outputs));
        events
    }
}
