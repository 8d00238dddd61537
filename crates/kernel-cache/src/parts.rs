//! A mount's tables, each under a name.
//!
//! One function both saves and loads each table, so the two cannot differ. A successor leaves a table as new if it has been given none of
//! that name, and refuses to take over if it has been given one that it does not know.

use std::{
    cell::Cell,
    collections::BTreeMap,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Instant,
};

use parking_lot::Mutex;
use rankfs_client::saving::ages::Aged;
use serde::{Serialize, de::DeserializeOwned};

/// Beyond this many, threads would only wait for the allocator.
const MOST_THREADS: usize = 8;

thread_local! {
    static IS_SAVING: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread is saving a table. That changes nothing, so a panic there should only refuse the replacement, where any
/// other must end the mount.
pub fn is_saving() -> bool {
    IS_SAVING.get()
}

fn saving<T>(save: impl FnOnce() -> T) -> io::Result<T> {
    let was_saving = IS_SAVING.replace(true);
    let saved = catch_unwind(AssertUnwindSafe(save));
    IS_SAVING.set(was_saving);
    saved.map_err(|_| io::Error::other("it has met a state that it cannot save, which its log names"))
}

pub fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    rmp_serde::to_vec_named(value).map_err(io::Error::other)
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    rmp_serde::from_slice(bytes).map_err(io::Error::other)
}

pub struct Parts {
    is_loading: bool,
    /// For saving. A successor that is late is killed.
    deadline: Option<Instant>,
    by_name: BTreeMap<String, Vec<u8>>,
    /// The first. Nothing is saved or loaded after it.
    error: Option<io::Error>,
}

pub trait Table: Sync {
    fn save(&self) -> io::Result<Vec<u8>>;
    fn load(&self, bytes: &[u8]) -> io::Result<()>;
}

impl<T: Serialize + DeserializeOwned + Send> Table for Mutex<T> {
    fn save(&self) -> io::Result<Vec<u8>> {
        encode(&*self.lock())
    }

    fn load(&self, bytes: &[u8]) -> io::Result<()> {
        decode(bytes).map(|table| *self.lock() = table)
    }
}

impl Parts {
    pub fn to_save(deadline: Instant) -> Parts {
        Parts { is_loading: false, deadline: Some(deadline), by_name: BTreeMap::new(), error: None }
    }

    pub fn to_load(by_name: BTreeMap<String, Vec<u8>>) -> Parts {
        Parts { is_loading: true, deadline: None, by_name, error: None }
    }

    pub fn is_loading(&self) -> bool {
        self.is_loading
    }

    /// Passes all the tables that `pass` names.
    pub fn pass_all(&mut self, pass: impl FnOnce(&mut Parts)) {
        if self.is_loading {
            pass(self);
        } else if let Err(error) = saving(|| pass(self)) {
            self.error.get_or_insert(error);
        }
    }

    /// Calls one of the two.
    pub fn pass<S: Serialize, L: DeserializeOwned>(
        &mut self,
        name: &str,
        save: impl FnOnce() -> S,
        load: impl FnOnce(L),
    ) {
        if self.error.is_some() {
            return;
        }
        let passed = match self.is_loading {
            true => self.by_name.remove(name).map_or(Ok(()), |bytes| decode(&bytes).map(load)),
            false => encode(&save()).map(|bytes| self.insert(name.to_owned(), bytes)),
        };
        self.note(name, passed);
    }

    pub fn flag(&mut self, name: &str, flag: &AtomicBool) {
        self.pass(name, || flag.load(Relaxed), |value| flag.store(value, Relaxed));
    }

    pub fn table(&mut self, name: &str, table: &dyn Table) {
        self.large_tables(vec![(name.to_owned(), table)]);
    }

    pub fn aged_table<T: Aged>(&mut self, name: &str, table: &Mutex<T>) {
        self.pass(name, || table.lock().save(), |saved| *table.lock() = T::load(saved));
    }

    /// Several threads share them, and begin with the first.
    pub fn large_tables(&mut self, tables: Vec<(String, &dyn Table)>) {
        let threads =
            thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS).min(tables.len());
        let (is_loading, rest, parts) = (self.is_loading, Mutex::new(tables.into_iter()), Mutex::new(self));
        let next = || rest.lock().next().filter(|_| parts.lock().error.is_none());
        let work = || {
            while let Some((name, table)) = next() {
                let passed = if is_loading {
                    let bytes = parts.lock().by_name.remove(&name);
                    bytes.map_or(Ok(()), |bytes| table.load(&bytes))
                } else {
                    saving(|| table.save().map(|bytes| parts.lock().insert(name.clone(), bytes)))
                        .and_then(|saved| saved)
                };
                parts.lock().note(&name, passed);
            }
        };
        thread::scope(|scope| {
            // At the limit on threads, this one does it all.
            (1..threads).for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, work));
            work();
        });
    }

    fn insert(&mut self, name: String, bytes: Vec<u8>) {
        assert!(self.by_name.insert(name, bytes).is_none(), "two tables have one name");
    }

    fn note(&mut self, name: &str, passed: io::Result<()>) {
        let is_late = self.deadline.is_some_and(|it| Instant::now() > it);
        if is_late {
            self.error.get_or_insert(io::Error::other("it has not saved its tables in time"));
        } else if let Err(error) = passed {
            self.error.get_or_insert(io::Error::other(format!("cannot pass the table {name:?}: {error}")));
        }
    }

    pub fn into_saved(self) -> io::Result<BTreeMap<String, Vec<u8>>> {
        self.error.map_or(Ok(self.by_name), Err)
    }

    pub fn check_all_loaded(self) -> io::Result<()> {
        let unknown = |name| io::Error::other(format!("it does not know the table {name:?}"));
        self.error.or(self.by_name.into_keys().next().map(unknown)).map_or(Ok(()), Err)
    }
}

#[test]
fn a_broken_assertion_while_saving_refuses_the_replacement() {
    let mut parts = Parts::to_save(Instant::now() + std::time::Duration::from_secs(3600));
    let mut was_saving = false;
    let save = || {
        was_saving = is_saving();
        assert!(!was_saving, "it is not at rest");
    };
    parts.pass_all(|parts| parts.pass("files", save, |()| ()));
    assert!(was_saving && !is_saving() && parts.into_saved().is_err());
}
