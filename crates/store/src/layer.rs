//! A store with something done around each operation of another.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::{Change, Guard, NameFilter, Pending, SharedStore, Space, Store, Version};

pub trait Layer: Send + Sync + 'static {
    /// `object` is None for an operation on the whole store. Nothing has been sent until `operation` is polled.
    fn around<T: Send + 'static>(&self, object: Option<&str>, operation: Pending<T>) -> Pending<T>;

    fn read(&self, store: &SharedStore, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        self.around(Some(name), store.read(name, offset, length))
    }

    fn load(&self, store: &SharedStore, name: &str) -> Pending<(Bytes, Guard)> {
        self.around(Some(name), store.load(name))
    }

    fn delete_up_to(&self, store: &SharedStore, name: &str, epoch: u64) -> Pending<()> {
        self.around(Some(name), store.delete_up_to(name, epoch))
    }
}

pub struct Layered<L>(pub L, pub SharedStore);

impl<L: Layer> Store for Layered<L> {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        self.0.read(&self.1, name, offset, length)
    }

    fn load(&self, name: &str) -> Pending<(Bytes, Guard)> {
        self.0.load(&self.1, name)
    }

    fn scavenge(&self, name: &str) -> Pending<Option<Bytes>> {
        self.0.around(Some(name), self.1.scavenge(name))
    }

    fn hope_for(&self, name: &str) -> Pending<Option<String>> {
        self.0.around(Some(name), self.1.hope_for(name))
    }

    fn guard(&self, name: &str) -> Pending<Guard> {
        self.0.around(Some(name), self.1.guard(name))
    }

    fn create(&self, name: &str, epoch: u64, data: Bytes) -> Pending<()> {
        self.0.around(Some(name), self.1.create(name, epoch, data))
    }

    fn append(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.0.around(Some(name), self.1.append(name, expected, data))
    }

    fn swap(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.0.around(Some(name), self.1.swap(name, expected, data))
    }

    fn seal(&self, name: &str, epoch: u64) -> Pending<()> {
        self.0.around(Some(name), self.1.seal(name, epoch))
    }

    fn delete_up_to(&self, name: &str, epoch: u64) -> Pending<()> {
        self.0.delete_up_to(&self.1, name, epoch)
    }

    fn version(&self, name: &str) -> Pending<Version> {
        self.0.around(Some(name), self.1.version(name))
    }

    fn change_version(&self, name: &str, expected: Version, change: Change) -> Pending<()> {
        self.0.around(Some(name), self.1.change_version(name, expected, change))
    }

    fn list(&self, prefix: &str) -> Pending<Vec<String>> {
        self.0.around(None, self.1.list(prefix))
    }

    fn list_where(&self, wanted: NameFilter) -> Pending<Vec<String>> {
        self.0.around(None, self.1.list_where(wanted))
    }

    fn space(&self) -> Pending<Space> {
        self.0.around(None, self.1.space())
    }

    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.1.pause(duration)
    }
}
