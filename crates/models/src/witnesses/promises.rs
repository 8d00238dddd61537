//! What must hold in every state.

use stateright::Property;

use super::{
    SESSIONS, Stage, State, Witnesses, author,
    journal::{Ledger, Record},
};

pub const SAME_RESULT: &str =
    "a change that was answered or seen takes effect with that result, or not at all";
pub const NOT_MISSED: &str =
    "a read waits for a change that was answered or seen, until its client is evicted";
pub const NOT_UNDONE: &str = "no eviction undoes a change that another session has seen";
pub const STAYS_ABORTED: &str = "a transaction that was presumed aborted never commits";
pub const NOT_STUCK: &str = "a client that has come back can always go on";

pub fn all() -> Vec<Property<Witnesses>> {
    vec![
        Property::always(SAME_RESULT, |model: &Witnesses, state: &State| {
            let journaled = model.ledger(state.journal()).results;
            journaled.iter().zip(state.shown).all(|(&it, shown)| it.zip(shown).is_none_or(|(a, b)| a == b))
        }),
        Property::always(NOT_MISSED, |model: &Witnesses, state: &State| {
            let ledger = model.ledger(&state.newest().log);
            state.newest().stage != Stage::Serving
                || model.missing(state, &ledger).all(|request| {
                    let written =
                        state.shown[usize::from(request)].map(|it| model.change(request).writes(it));
                    let is_evicted = ledger.evicted >> author(request) & 1 == 1;
                    is_evicted || written.is_none_or(|names| names & !model.locked(&ledger, None) == 0)
                })
        }),
        Property::always(NOT_UNDONE, |model: &Witnesses, state: &State| {
            let ledger = model.ledger(state.journal());
            let mut lost = model.missing(state, &ledger).filter(|&it| ledger.evicted >> author(it) & 1 == 1);
            lost.all(|request| state.shown_to_others >> request & 1 == 0)
        }),
        Property::always(STAYS_ABORTED, |_, state: &State| {
            !(state.presumed_abort && state.journal().contains(&Record::Decide))
        }),
        Property::always(NOT_STUCK, |model: &Witnesses, state: &State| {
            let evicted = model.ledger(&state.newest().log).evicted;
            (0..SESSIONS).filter(|session| evicted >> session & 1 == 0).all(|session| {
                !state.clients[session].is_replaying || model.joining_step(state, session).is_some()
            })
        }),
        Property::sometimes(
            "the third holder replays an early change",
            |model: &Witnesses, state: &State| {
                let owed = model.ledger(state.journal()).owe_replays;
                let is_replay = |record: &Record| matches!(*record, Record::Change { request, .. } if owed >> author(request) & 1 == 1);
                state.holders.get(2).is_some_and(|third| third.log[third.durable..].iter().any(is_replay))
            },
        ),
        Property::sometimes("the third holder adopts an early change", |_, state: &State| {
            let is_answered = |record: &Record| matches!(*record, Record::Change { request, .. } if state.shown[usize::from(request)].is_some());
            let adopting = state.holders.get(2).filter(|third| third.stage == Stage::Adopting);
            adopting.is_some_and(|third| third.log[third.durable..].iter().any(is_answered))
        }),
    ]
}

impl Witnesses {
    /// The requests that were answered or seen, and that this ledger knows nothing of.
    fn missing(&self, state: &State, ledger: &Ledger) -> impl Iterator<Item = u8> {
        self.requests().filter(|&request| {
            state.shown[usize::from(request)].is_some() && ledger.results[usize::from(request)].is_none()
        })
    }
}
