//! A snapshot as the namespace's operations see it. Nothing in it is locked, hidden or about to change.

use rankfs_database::{Key as RawKey, Miss, Seq, SnapshotReader, Wanted};
use rankfs_namespace::{Area, Holders, Host, RemoteRows, Step, TaskName, Use, View, Visitor};
use rankfs_proto::{BlockId, Errno, Ino, Resource, snapshot::SnapshotId};

use crate::context::Context;

/// Runs an operation that only reads. Once the snapshot has been removed it fails with `Io`, since `Stale` would
/// say that the file was not there.
pub fn read_snapshot<T>(
    cx: &mut Context,
    id: SnapshotId,
    remote: &mut RemoteRows,
    operation: impl FnOnce(&mut View) -> Step<T>,
) -> Step<T> {
    let mut host = SnapshotHost(cx.db.read_snapshot(id).ok_or(Errno::Io)?);
    operation(&mut View::new((cx.id, &cx.map), cx.now.wall, &mut host, &mut cx.budget, remote))
}

struct SnapshotHost<'a>(SnapshotReader<'a>);

impl Host for SnapshotHost<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.0.get(key, Wanted::Whole)
    }

    fn get_head(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.0.get(key, Wanted::Head)
    }

    fn scan(
        &mut self,
        from: &[u8],
        to: &[u8],
        wanted: Wanted,
        visit: &mut Visitor,
    ) -> Result<Option<RawKey>, Miss> {
        self.0.scan(wanted, from, to, visit)
    }

    fn last_record(&self) -> Seq {
        0
    }

    fn lock_holders(&self, _: Resource) -> Holders {
        Holders::default()
    }

    fn hidden_until(&self, _: Resource) -> Seq {
        0
    }

    fn awaits_writers(&self) -> bool {
        false
    }

    fn wait_for_writers(&mut self, _: Area) -> Step<()> {
        Ok(())
    }

    /// It will never have to be revoked, so the rank keeps no record of it.
    fn lease(&mut self, _: Resource, _: Ino, _: Seq, _: bool) -> bool {
        true
    }

    fn would_lease(&mut self, _: Resource, _: Ino) -> bool {
        true
    }

    fn vacate(&mut self, _: Ino) -> bool {
        false
    }

    fn use_of(&self, _: Ino) -> Use {
        Use::Possible
    }

    fn is_reserved(&self, _: BlockId) -> bool {
        false
    }

    fn begin(&self, _: TaskName) -> bool {
        false
    }
}
