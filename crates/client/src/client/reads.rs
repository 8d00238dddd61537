//! Reads, by handle. Each is answered from the cache if it can be.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rankfs_proto::{
    Attr, Caller, Core, Entry, Errno, Handle, Name, RankId,
    lock::FileLock,
    ops::{Answer, MAX_PAGE_ENTRIES, Query},
};

use super::Client;
use crate::{
    Extents, Page, PageEntry, Read, Receipt, Result, Step, Usage, Value, contents::SizeFor, machine::Call,
};

const SPACE_PATIENCE: Duration = Duration::from_secs(3);
/// How long `statfs` waits for new figures if it has old ones.
const RENEWAL_PATIENCE: Duration = Duration::from_millis(100);
const STATFS_KEPT_FOR: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StatFs {
    pub inodes: u64,
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// What a quota has left besides those, and the store has no room for.
    pub unbacked_bytes: u64,
    /// None unless a quota limits them.
    pub free_inodes: Option<u64>,
}

/// Runs a read and unwraps the value of its kind. Any other would be a rank's mistake.
macro_rules! read {
    ($client:ident, $caller:expr, $read:expr, $kind:ident) => {
        match $client.read($caller, $read).await? {
            Value::$kind(value) => Ok(value),
            _ => Err(Errno::Io.into()),
        }
    };
}

impl Client {
    pub async fn read(&self, caller: &Caller, read: Read) -> Result<Value> {
        match self.cached(caller, &read) {
            Some(hit) => Ok(hit?),
            // Boxed, or every future that might miss would be as large, and be copied at each hit.
            None => Ok(Box::pin(self.call(Call::Read { caller: caller.clone(), read })).await?.value),
        }
    }

    /// The read's result, if the cache has it. It never waits.
    pub fn cached(&self, caller: &Caller, read: &Read) -> Option<Result<Value, Errno>> {
        self.0.driver.read(|shell, now| shell.machine.cached(now.instant, caller, read))
    }

    /// See [`ClientMachine::cached_with_receipt`](crate::machine::ClientMachine::cached_with_receipt).
    pub fn cached_with_receipt(
        &self,
        caller: &Caller,
        read: &Read,
    ) -> Option<(Result<Value, Errno>, Receipt)> {
        self.0.driver.read(|shell, now| shell.machine.cached_with_receipt(now.instant, caller, read))
    }

    /// An inode's cached attributes, unless this client has writes of its own to add to them.
    pub fn cached_if_unwritten(&self, caller: &Caller, node: Handle) -> Option<Attr> {
        self.0.driver.read(|shell, now| {
            let Value::Attr(attr) =
                shell.machine.cached(now.instant, caller, &Read::GetAttr { node })?.ok()?
            else {
                return None;
            };
            let contents = &shell.contents.machine;
            let is_written = contents.has_backlog(node.ino)
                || contents.is_size_unsure(attr.clone(), SizeFor::Reading)
                || contents.with_own_writes(attr.clone()) != attr;
            (!is_written).then_some(attr)
        })
    }

    /// As much of a path walk as the cache can do: the directory that it reached, and the rest of the path.
    pub(crate) fn cached_walk<'a>(&self, caller: &Caller, dir: Handle, path: &'a [u8]) -> (Handle, &'a [u8]) {
        self.0.driver.read(|shell, now| shell.machine.cached_walk(now.instant, caller, dir, path))
    }

    /// One step of a path walk. Above a healthy subtree it works while `dir`'s rank is down.
    pub async fn step(&self, caller: &Caller, dir: Handle, name: &[u8]) -> Result<Step> {
        read!(self, caller, Read::Step { dir, name: Name::new(name) }, Step)
    }

    pub async fn lookup(&self, caller: &Caller, dir: Handle, name: &[u8]) -> Result<Attr> {
        read!(self, caller, Read::Lookup { dir, name: Name::new(name) }, Attr)
    }

    /// For a directory that was reached through a sealed top. Link counts and ctimes are as they were at sealing.
    pub async fn sealed_lookup(&self, caller: &Caller, dir: Handle, name: &[u8]) -> Result<Attr> {
        read!(self, caller, Read::SealedLookup { dir, name: Name::new(name) }, Attr)
    }

    /// The same for a page of names, with their attributes unless a rank is down. It needs read and search permission.
    pub async fn sealed_list(&self, caller: &Caller, dir: Handle, after: &[u8]) -> Result<Page> {
        read!(self, caller, Read::SealedList { dir, after: Name::new(after) }, Page)
    }

    pub async fn getattr(&self, caller: &Caller, node: Handle) -> Result<Attr> {
        read!(self, caller, Read::GetAttr { node }, Attr)
    }

    /// The half of the attributes that stays cached however busy the inode is.
    pub async fn core(&self, caller: &Caller, node: Handle) -> Result<Core> {
        read!(self, caller, Read::Core { node }, Core)
    }

    /// Waits until the ranks that keep shadows of the directory have answered its own.
    pub async fn reach_shadows(&self, caller: &Caller, dir: Handle) -> Result<Answer> {
        let (rank, query) =
            (self.machine(|machine| machine.rank_of(dir)), Query::ReachShadows { dir: dir.ino });
        read!(self, caller, Read::Raw { rank, query }, Raw)
    }

    /// See [`Query::Turn`].
    pub(crate) async fn ask_for_turn(
        &self,
        caller: &Caller,
        file: Handle,
        length: Duration,
    ) -> Result<Answer> {
        let (rank, query) =
            (self.machine(|machine| machine.rank_of(file)), Query::Turn { file: file.ino, length });
        read!(self, caller, Read::Raw { rank, query }, Raw)
    }

    pub async fn parent(&self, caller: &Caller, dir: Handle) -> Result<Entry> {
        read!(self, caller, Read::Parent { dir }, Entry)
    }

    /// Up to `limit` names after `after`, which is empty for the first page.
    pub async fn list(
        &self,
        caller: &Caller,
        dir: Handle,
        after: &[u8],
        limit: u32,
        attrs: bool,
    ) -> Result<Page> {
        read!(self, caller, Read::List { dir, after: Name::new(after), limit, attrs }, Page)
    }

    /// Every page in turn. A name that is in the directory throughout appears exactly once.
    pub async fn list_all(&self, caller: &Caller, dir: Handle, attrs: bool) -> Result<Vec<PageEntry>> {
        let mut all = Vec::new();
        let mut next = Some(Name::default());
        while let Some(after) = next {
            let page = self.list(caller, dir, &after, MAX_PAGE_ENTRIES, attrs).await?;
            all.extend(page.entries);
            next = page.next;
        }
        Ok(all)
    }

    pub async fn readlink(&self, caller: &Caller, node: Handle) -> Result<Bytes> {
        read!(self, caller, Read::ReadLink { node }, Bytes)
    }

    pub async fn getxattr(&self, caller: &Caller, node: Handle, name: &[u8]) -> Result<Bytes> {
        read!(self, caller, Read::GetXattr { node, name: Name::new(name) }, Bytes)
    }

    pub async fn listxattrs(&self, caller: &Caller, node: Handle) -> Result<Vec<Name>> {
        read!(self, caller, Read::ListXattrs { node }, Names)
    }

    /// For an inode that has been reached by a name which does not show that.
    pub async fn is_sealed(&self, caller: &Caller, node: Handle) -> Result<bool> {
        read!(self, caller, Read::IsSealed { node }, IsSealed)
    }

    pub async fn extents(&self, caller: &Caller, file: Handle, first_chunk: u64) -> Result<Extents> {
        read!(self, caller, Read::Extents { file, first_chunk }, Extents)
    }

    /// A lock that is in the way of this one, if any.
    pub async fn test_lock(&self, caller: &Caller, file: Handle, lock: FileLock) -> Result<Option<FileLock>> {
        read!(self, caller, Read::TestLock { file, lock }, Lock)
    }

    pub(super) async fn queue_for_lock(
        &self,
        caller: &Caller,
        file: Handle,
        lock: FileLock,
        waited: std::time::Duration,
    ) -> Result<Option<FileLock>> {
        read!(self, caller, Read::QueueForLock { file, lock, waited }, Lock)
    }

    pub async fn test_other_clients(
        &self,
        caller: &Caller,
        file: Handle,
        lock: FileLock,
    ) -> Result<Option<FileLock>> {
        read!(self, caller, Read::TestOtherClients { file, lock }, Lock)
    }

    /// Summed over the ranks, without waiting long for one that is down.
    pub async fn usage(&self, caller: &Caller) -> Result<Usage> {
        read!(self, caller, Read::Usage, Usage)
    }

    /// The figures may be a few seconds old, or older while the store gives none, and are zero until it
    /// first has. Programs call this for the longest name too, so it must be cheap and must not fail.
    pub async fn statfs(&self, caller: &Caller) -> Result<StatFs> {
        let last = *self.0.last_statfs.lock();
        let Some((asked_at, old)) = last else { return self.ask_statfs(caller).await };
        if asked_at.elapsed() < STATFS_KEPT_FOR {
            return Ok(old);
        }
        *self.0.last_statfs.lock() = Some((Instant::now(), old));
        // It asks every rank, and the caller may have no other use for one that is down.
        let (client, caller) = (self.clone(), caller.clone());
        let asking = tokio::spawn(async move { client.ask_statfs(&caller).await });
        match tokio::time::timeout(RENEWAL_PATIENCE, asking).await {
            Ok(Ok(new)) => new,
            _ => Ok(old),
        }
    }

    async fn ask_statfs(&self, caller: &Caller) -> Result<StatFs> {
        let space = async { self.data_store().await.ok()?.space().await.ok() };
        let (usage, space) = tokio::join!(self.usage(caller), tokio::time::timeout(SPACE_PATIENCE, space));
        let mut last = self.0.last_statfs.lock();
        let mut stat = StatFs { inodes: usage?.inodes, ..last.map(|(_, stat)| stat).unwrap_or_default() };
        if let Ok(Some(space)) = space {
            (stat.total_bytes, stat.free_bytes) = (space.total_bytes, space.writable_bytes());
        }
        *last = Some((Instant::now(), stat));
        Ok(stat)
    }

    /// That rank's own answer to root, errors and `Moved` included, never from the cache.
    pub async fn query(&self, rank: RankId, query: Query) -> Result<Answer> {
        read!(self, &Caller::root(), Read::Raw { rank, query }, Raw)
    }
}
