//! Joins each call to its reply and its fate, and decides how far it can be relied on.

use rustc_hash::FxHashMap;

use crate::{
    history::{Answer, Clock, Event, Fate, Log, NEVER, Op, Time},
    layout::Cell,
};

pub struct Call<'a> {
    pub log: &'a Log,
    pub cell: Cell,
    pub op: Op,
    pub sent: Time,
    pub answered: Time,
    pub answer: Option<&'a Answer>,
    /// For a change that was not refused. It is `Unknown` if the client never learnt it.
    pub fate: Option<Fate>,
    /// When the client surely knew the fate.
    pub settled: Time,
    /// An `fsync` vouched for it.
    pub synced: bool,
    /// When the `fsync` began and ended whose failure is all that leaves it in doubt.
    pub failed_sync: Option<(Time, Time)>,
    /// It may rest on a change of its own client's that nobody else ever saw.
    pub tainted: bool,
}

impl Call<'_> {
    pub fn show(&self, clock: Clock) -> String {
        let answer = self.answer.map_or("no reply".to_owned(), |answer| format!("{answer:?}"));
        let fate =
            self.fate.map_or(String::new(), |fate| format!(", {fate:?} at {}", clock.show(self.settled)));
        let (sent, answered) = (clock.show(self.sent), clock.show(self.answered));
        format!("{sent}..{answered} {}: {:?} -> {answer}{fate}", self.log.name, self.op)
    }

    fn receive(&mut self, time: Time, answer: &Answer) {
        self.answered = time;
        (self.fate, self.settled) = match answer {
            Answer::Done { early: false, .. } => (Some(Fate::Safe), time),
            Answer::Discarded => (Some(Fate::Discarded), time),
            Answer::Done { .. } | Answer::Failed(_) | Answer::Held => return,
            Answer::Found(_)
            | Answer::Counted { .. }
            | Answer::Exists
            | Answer::Missing
            | Answer::NoSpace => (None, time),
        };
    }
}

/// One process's calls, in the order of sending.
pub fn of(log: &Log) -> Vec<Call<'_>> {
    let mut calls = join(log);
    apply_syncs(log, &mut calls);
    mark_tainted(&mut calls);
    calls
}

fn join(log: &Log) -> Vec<Call<'_>> {
    let (mut calls, mut places) = (Vec::new(), FxHashMap::default());
    for &(time, ref event) in &log.events {
        match *event {
            Event::Call(id, cell, op) => {
                places.insert(id, calls.len());
                calls.push(Call {
                    log,
                    cell,
                    op,
                    sent: time,
                    answered: NEVER,
                    answer: None,
                    fate: op.is_change().then_some(Fate::Unknown),
                    settled: NEVER,
                    synced: false,
                    failed_sync: None,
                    tainted: false,
                });
            }
            Event::Reply(id, ref answer) => {
                if let Some(&place) = places.get(&id) {
                    calls[place].answer = Some(answer);
                    calls[place].receive(time, answer);
                }
            }
            Event::Settled(id, fate) => {
                if let Some(&place) = places.get(&id) {
                    (calls[place].fate, calls[place].settled) = (Some(fate), time);
                }
            }
            _ => {}
        }
    }
    calls
}

/// The first `fsync` to begin after a reply settles it. One that fails does not say what was lost, so it
/// leaves in doubt all that was answered before it returned.
fn apply_syncs(log: &Log, calls: &mut [Call<'_>]) {
    let syncs = log.events.iter().filter_map(|(ended, event)| match event {
        Event::Synced { began, error } => Some((*began, *ended, error.is_none())),
        _ => None,
    });
    let syncs: Vec<_> = syncs.collect();
    for call in calls.iter_mut().filter(|call| matches!(call.answer, Some(Answer::Done { .. }))) {
        let later = &syncs[syncs.partition_point(|&(_, ended, _)| ended < call.answered)..];
        let Some(good) = later.iter().position(|&(began, _, good)| good && began > call.answered) else {
            continue;
        };
        call.synced = later[..good].iter().all(|&(_, _, good)| good);
        if call.settled == NEVER {
            call.settled = later[good].1;
            call.failed_sync =
                later[..good].iter().find(|sync| !sync.2).map(|&(began, ended, _)| (began, ended));
            call.fate = Some(if call.synced { Fate::Safe } else { Fate::Unknown });
        }
    }
}

/// A client sees its own changes before they are safe, and goes on seeing them until it learns of their loss.
fn mark_tainted(calls: &mut [Call<'_>]) {
    let mut doubts: FxHashMap<Cell, Vec<(Time, Time)>> = FxHashMap::default();
    let unsafe_changes = calls.iter().filter(|call| call.fate.is_some_and(|fate| fate != Fate::Safe));
    for call in unsafe_changes.filter(|call| call.answer != Some(&Answer::Held)) {
        doubts.entry(call.cell).or_default().push((call.sent, call.settled));
    }
    for call in calls.iter_mut().filter(|call| call.fate.is_none()) {
        let mut doubts = doubts.get(&call.cell).into_iter().flatten();
        call.tainted = doubts.any(|&(from, to)| call.answered >= from && call.sent <= to);
    }
}

/// A client shows the bytes that it holds for a full store to all of its processes, before any other client can see them.
pub fn mark_sights_of_held_bytes(calls: &mut [Call<'_>]) {
    let held = calls.iter().filter_map(|call| match (call.op, call.answer) {
        (Op::Set(_, value), Some(Answer::Held)) => Some((call.log.seat(), call.cell, value)),
        _ => None,
    });
    for (seat, cell, value) in held.collect::<Vec<_>>() {
        let sees = |call: &Call<'_>| call.cell == cell && call.answer == Some(&Answer::Found(Some(value)));
        // Once another client has seen them they have landed, and their own client's reads are judged like any.
        let foreign = calls.iter().filter(|call| sees(call) && call.log.seat() != seat);
        let landed = foreign.map(|call| call.answered).min();
        for call in calls.iter_mut().filter(|call| sees(call) && call.log.seat() == seat) {
            call.tainted |= landed.is_none_or(|landed| call.sent <= landed);
        }
    }
}
