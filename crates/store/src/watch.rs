//! Finding out which operations a store has left unanswered, and for how long.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::{
    Pending, SharedStore, StoreError,
    layer::{Layer, Layered},
    locks::Mutex,
};

/// Failures of further objects add nothing to the picture.
const MAX_FAILING: usize = 16;
/// A failure that has not been repeated for this long is of something that nobody is waiting for.
const FORGET_FAILURE_AFTER: Duration = Duration::from_secs(3);

/// It has no clock, so that a state machine can use it: an operation dates from the first [`look`](Watch::look)
/// that finds it.
#[derive(Clone, Default)]
pub struct Watch(Arc<Mutex<Operations>>);

#[derive(Default)]
struct Operations {
    last_serial: u64,
    open: BTreeMap<u64, Open>,
    failing: BTreeMap<Option<String>, Failing>,
}

struct Open {
    object: Option<String>,
    since: Option<Duration>,
}

/// An object whose operations have all failed lately, with no verdict from the store.
struct Failing {
    error: StoreError,
    since: Option<Duration>,
    latest: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unanswered {
    /// None for an operation on the whole store.
    pub object: Option<String>,
    pub waited: Duration,
    /// None if the operation is still open.
    pub error: Option<StoreError>,
}

impl Watch {
    /// The same store, with its operations watched.
    pub fn over(&self, store: SharedStore) -> SharedStore {
        Arc::new(Layered(self.clone(), store))
    }

    /// Counts as an open operation until it is dropped.
    pub fn note_open(&self, object: Option<String>) -> OpenOperation {
        OpenOperation { watch: self.clone(), serial: self.0.lock().begin(object) }
    }

    /// What keeps failing, and what has been open for `patience` or more, the longest first. `now` may count from
    /// any fixed moment.
    pub fn look(&self, now: Duration, patience: Duration) -> Vec<Unanswered> {
        let age = |since: &mut Option<Duration>| now.saturating_sub(*since.get_or_insert(now));
        let Operations { open, failing, .. } = &mut *self.0.lock();
        failing.retain(|_, it| age(&mut it.latest) < FORGET_FAILURE_AFTER);
        let late = open.values_mut().filter_map(|it| {
            let waited = age(&mut it.since);
            (waited >= patience).then(|| Unanswered { object: it.object.clone(), waited, error: None })
        });
        let failed = failing.iter_mut().map(|(object, it)| Unanswered {
            object: object.clone(),
            waited: age(&mut it.since),
            error: Some(it.error.clone()),
        });
        let mut unanswered: Vec<_> = late.chain(failed).collect();
        unanswered.sort_by_key(|it| std::cmp::Reverse(it.waited));
        unanswered
    }
}

impl Unanswered {
    /// As a sentence about `store`.
    pub fn describe(&self, store: &str) -> String {
        let object = self.object.as_ref().map_or(String::new(), |name| format!(" for {name}"));
        let seconds = self.waited.as_secs();
        match &self.error {
            None => format!("{store} has given no answer{object} in {seconds} s"),
            Some(error) => format!("{store} has given only errors{object} in {seconds} s: {error}"),
        }
    }
}

impl Layer for Watch {
    fn around<T: Send + 'static>(&self, object: Option<&str>, operation: Pending<T>) -> Pending<T> {
        let (watch, object) = (self.clone(), object.map(str::to_owned));
        Box::pin(async move {
            let open = watch.note_open(object);
            let result = operation.await;
            watch.0.lock().end(open.serial, result.as_ref().err());
            result
        })
    }
}

impl Operations {
    fn begin(&mut self, object: Option<String>) -> u64 {
        self.last_serial += 1;
        self.open.insert(self.last_serial, Open { object, since: None });
        self.last_serial
    }

    fn end(&mut self, serial: u64, error: Option<&StoreError>) {
        let Some(Open { object, since }) = self.open.remove(&serial) else { return };
        let since = self.failing.remove(&object).and_then(|earlier| earlier.since).or(since);
        if let Some(error @ (StoreError::Unknown(_) | StoreError::Foreign(_))) = error
            && self.failing.len() < MAX_FAILING
        {
            self.failing.insert(object, Failing { error: error.clone(), since, latest: None });
        }
    }
}

pub struct OpenOperation {
    watch: Watch,
    serial: u64,
}

impl Drop for OpenOperation {
    fn drop(&mut self) {
        self.watch.0.lock().open.remove(&self.serial);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future};

    use super::*;

    #[test]
    fn an_operation_is_unanswered_while_it_hangs_or_keeps_failing() {
        let watch = Watch::default();
        let waits = |now| {
            let found = watch.look(Duration::from_secs(now), Duration::from_secs(2));
            found.into_iter().map(|it| (it.object.unwrap(), it.waited.as_secs())).collect::<Vec<_>>()
        };
        let end =
            |result: Result<(), _>| watch.around(Some("bad"), future::ready(result).boxed()).now_or_never();
        let mut hung = watch.around::<()>(Some("hung"), future::pending().boxed());
        assert_eq!(((&mut hung).now_or_never(), waits(10)), (None, vec![]));
        for now in [11, 13, 15] {
            end(Err(StoreError::Unknown("no".into())));
            waits(now);
        }
        assert_eq!(waits(16), [("hung".into(), 6), ("bad".into(), 5)]);
        end(Err(StoreError::Missing));
        drop(hung);
        assert_eq!(waits(17), []);
    }
}
