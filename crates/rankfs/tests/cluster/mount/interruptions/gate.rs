//! Comes between a command and both its pools, and brings a fault about at one of its operations.

use std::sync::{Arc, Condvar, Mutex};

use rankfs_store::{Layer, Pending, StoreError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// From then on, nothing that is sent to that object is carried out or answered.
    ObjectFails,
    /// The operation is carried out, and only its answer is lost.
    AnswerIsLost,
    /// Neither it nor any later one reaches the store.
    Kill,
    /// It and all later ones are carried out once they are released.
    Hold,
}

#[derive(Clone)]
pub struct Gate {
    fault: Fault,
    /// The number of the operation, from 0.
    at: usize,
    shared: Arc<(Mutex<State>, Condvar)>,
}

#[derive(Default)]
struct State {
    operations: usize,
    /// That of the operation, once it has come. It is empty for a listing.
    object: Option<String>,
    is_released: bool,
    has_ended: bool,
}

impl Gate {
    pub fn new(fault: Fault, at: usize) -> Gate {
        Gate { fault, at, shared: Arc::default() }
    }

    /// Returns once the fault has come, with its object, or else once the command has ended.
    pub fn await_fault(&self) -> Option<String> {
        let (state, changed) = &*self.shared;
        changed
            .wait_while(state.lock().unwrap(), |it| it.object.is_none() && !it.has_ended)
            .unwrap()
            .object
            .clone()
    }

    pub fn release(&self) {
        self.change(|state| state.is_released = true);
    }

    pub fn note_end(&self) {
        self.change(|state| state.has_ended = true);
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut self.shared.0.lock().unwrap());
        self.shared.1.notify_all();
    }

    /// Whether the operation is carried out, and whether it is answered.
    fn pass(&self, object: String) -> (bool, bool) {
        let (mut state, changed) = (self.shared.0.lock().unwrap(), &self.shared.1);
        let number = state.operations;
        state.operations += 1;
        if number == self.at {
            state.object = Some(object.clone());
            changed.notify_all();
        }
        match self.fault {
            _ if number < self.at => (true, true),
            Fault::ObjectFails if state.object == Some(object) => (false, false),
            Fault::ObjectFails => (true, true),
            Fault::AnswerIsLost => (true, number > self.at),
            Fault::Kill => (false, false),
            Fault::Hold => (changed.wait_while(state, |it| !it.is_released).is_ok(), true),
        }
    }
}

impl Layer for Gate {
    fn around<T: Send + 'static>(&self, object: Option<&str>, operation: Pending<T>) -> Pending<T> {
        let (gate, object) = (self.clone(), object.unwrap_or_default().to_owned());
        Box::pin(async move {
            let (is_carried_out, is_answered) = gate.pass(object);
            let answer = if is_carried_out { Some(operation.await) } else { None };
            answer.filter(|_| is_answered).unwrap_or(Err(StoreError::Unknown("the gate is shut".into())))
        })
    }
}
