//! A store in memory, for tests and simulation. It is also the shortest statement of the contract.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::{Change, Guard, Pending, Space, Store, StoreError, Version, locks::Mutex};

/// Every future is ready when it is first polled, and `pause` does not wait. Clones share their objects.
#[derive(Clone, Default)]
pub struct MemoryStore(Arc<Mutex<Objects>>);

struct Objects {
    by_name: BTreeMap<String, Object>,
    used: u64,
    capacity: u64,
    reserve: u64,
    objects_made: u64,
}

struct Object {
    /// Tells it from the others that have had its name.
    number: u64,
    data: Vec<u8>,
    guard: Guard,
    is_readable: bool,
    bad_sectors: Range<usize>,
}

impl Object {
    fn version(&self) -> Version {
        Version::of((self.number, self.guard.epoch, self.guard.position))
    }

    fn read(&self, offset: u64, length: usize) -> Result<Bytes, StoreError> {
        let start = offset.min(self.data.len() as u64) as usize;
        let end = start.saturating_add(length).min(self.data.len());
        if start.max(self.bad_sectors.start) < end.min(self.bad_sectors.end) {
            return Err(StoreError::Damaged("a part of it cannot be read".into()));
        }
        Ok(Bytes::copy_from_slice(&self.data[start..end]))
    }
}

impl Default for Objects {
    fn default() -> Self {
        Self { by_name: BTreeMap::new(), used: 0, capacity: 1 << 40, reserve: 0, objects_made: 0 }
    }
}

impl Objects {
    fn get(&mut self, name: &str) -> Result<&mut Object, StoreError> {
        let object = self.by_name.get_mut(name).ok_or(StoreError::Missing)?;
        if object.is_readable { Ok(object) } else { Err(StoreError::Damaged("it cannot be read".into())) }
    }

    /// The object's length, if its guard is the expected one.
    fn check(&mut self, name: &str, expected: Guard) -> Result<usize, StoreError> {
        let object = self.get(name)?;
        if object.guard == expected { Ok(object.data.len()) } else { Err(StoreError::Refused) }
    }

    fn insert(&mut self, name: &str, data: Bytes, guard: Guard) -> Option<Object> {
        self.objects_made += 1;
        let object = Object {
            number: self.objects_made,
            data: data.into(),
            guard,
            is_readable: true,
            bad_sectors: 0..0,
        };
        self.by_name.insert(name.to_owned(), object)
    }

    fn resize(&mut self, from: usize, to: usize) -> Result<(), StoreError> {
        let used = self.used - from as u64 + to as u64;
        if used > self.capacity && to > 0 {
            return Err(StoreError::Full);
        }
        self.used = used;
        Ok(())
    }
}

impl MemoryStore {
    pub fn new() -> Self {
        Self::default()
    }

    /// Writes that would leave more than this many bytes stored fail with `Full`.
    pub fn set_capacity(&self, bytes: u64) {
        self.0.lock().capacity = bytes;
    }

    /// So much of the capacity is not reported as space. Every writer may use it.
    pub fn set_reserve(&self, bytes: u64) {
        self.0.lock().reserve = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used
    }

    /// Changes an object's bytes behind its guard's back, to plant damage.
    pub fn tamper(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) -> Result<(), StoreError> {
        let mut objects = self.0.lock();
        let data = &mut objects.get(name)?.data;
        let before = data.len() as u64;
        change(data);
        let after = data.len() as u64;
        objects.used = objects.used - before + after;
        Ok(())
    }

    /// The object gives [`StoreError::Damaged`] until it is put back or deleted.
    pub fn make_unreadable(&self, name: &str) -> Result<(), StoreError> {
        self.0.lock().get(name).map(|object| object.is_readable = false)
    }

    /// The same, but only for reads that touch these bytes.
    pub fn make_unreadable_at(&self, name: &str, bytes: Range<usize>) -> Result<(), StoreError> {
        self.0.lock().get(name).map(|object| object.bad_sectors = bytes)
    }

    /// Replaces an object and its guard with what `load` once gave, as restoring a backup would.
    pub fn put_back(&self, name: &str, (data, guard): (Bytes, Guard)) {
        let mut objects = self.0.lock();
        objects.used += data.len() as u64;
        let replaced = objects.insert(name, data, guard);
        objects.used -= replaced.map_or(0, |object| object.data.len() as u64);
    }

    fn run<T: 'static>(
        &self,
        name: &str,
        operation: impl FnOnce(&mut Objects, &str) -> Result<T, StoreError> + Send + 'static,
    ) -> Pending<T> {
        let (objects, name) = (self.0.clone(), name.to_owned());
        Box::pin(async move { operation(&mut objects.lock(), &name) })
    }
}

impl Store for MemoryStore {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        self.run(name, move |objects, name| objects.get(name)?.read(offset, length))
    }

    fn load(&self, name: &str) -> Pending<(Bytes, Guard)> {
        self.run(name, |objects, name| {
            objects.get(name).and_then(|object| Ok((object.read(0, usize::MAX)?, object.guard)))
        })
    }

    fn guard(&self, name: &str) -> Pending<Guard> {
        self.run(name, |objects, name| Ok(objects.get(name)?.guard))
    }

    fn create(&self, name: &str, epoch: u64, data: Bytes) -> Pending<()> {
        self.run(name, move |objects, name| {
            if objects.by_name.contains_key(name) {
                return Err(StoreError::Exists);
            }
            objects.resize(0, data.len())?;
            objects.insert(name, data, Guard { epoch, position: 0 });
            Ok(())
        })
    }

    fn append(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.run(name, move |objects, name| {
            let (before, start) = (objects.check(name, expected)?, expected.position as usize);
            objects.resize(before, start + data.len())?;
            let object = objects.get(name)?;
            object.data.resize(start, 0);
            object.data.extend_from_slice(&data);
            object.guard.position += data.len() as u64;
            Ok(())
        })
    }

    fn swap(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.run(name, move |objects, name| {
            let before = objects.check(name, expected)?;
            objects.resize(before, data.len())?;
            let object = objects.get(name)?;
            object.data = data.into();
            object.guard.position += 1;
            Ok(())
        })
    }

    fn seal(&self, name: &str, epoch: u64) -> Pending<()> {
        self.run(name, move |objects, name| {
            let guard = &mut objects.get(name)?.guard;
            if guard.epoch > epoch {
                return Err(StoreError::Refused);
            }
            guard.epoch = epoch;
            Ok(())
        })
    }

    fn delete_up_to(&self, name: &str, epoch: u64) -> Pending<()> {
        self.run(name, move |objects, name| {
            if objects.by_name.get(name).is_some_and(|object| object.guard.epoch <= epoch) {
                objects.used -= objects.by_name.remove(name).map_or(0, |object| object.data.len() as u64);
            }
            Ok(())
        })
    }

    fn version(&self, name: &str) -> Pending<Version> {
        self.run(name, |objects, name| {
            objects.by_name.get(name).map(Object::version).ok_or(StoreError::Missing)
        })
    }

    fn change_version(&self, name: &str, expected: Version, change: Change) -> Pending<()> {
        self.run(name, move |objects, name| {
            let object = objects.by_name.get(name).ok_or(StoreError::Missing)?;
            let before =
                (object.version() == expected).then_some(object.data.len()).ok_or(StoreError::Refused)?;
            match change {
                Change::Delete => objects.resize(before, 0).map(|()| _ = objects.by_name.remove(name)),
                Change::Replace(epoch, data) => {
                    objects.resize(before, data.len())?;
                    objects.insert(name, data, Guard { epoch, position: 0 });
                    Ok(())
                }
            }
        })
    }

    fn list(&self, prefix: &str) -> Pending<Vec<String>> {
        self.run(prefix, |objects, prefix| {
            let names = objects.by_name.range(prefix.to_owned()..).map(|(name, _)| name);
            Ok(names.take_while(|name| name.starts_with(prefix)).cloned().collect())
        })
    }

    fn space(&self) -> Pending<Space> {
        self.run("", |objects, _| {
            let total_bytes = objects.capacity.saturating_sub(objects.reserve);
            let free_bytes = total_bytes.saturating_sub(objects.used);
            Ok(Space { total_bytes, free_bytes, reserve_bytes: objects.reserve })
        })
    }

    fn pause(&self, _: Duration) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }
}
