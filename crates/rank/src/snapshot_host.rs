//! A snapshot as the namespace's operations see it. Nothing in it is locked, hidden or about to change.

use rankfs_database::{Key as RawKey, Miss, Seq, SnapshotReader, Wanted};
use rankfs_namespace::{
    Area, Holders, Host, RemoteRows, Step, Stop, TaskName, Use, View, Visitor, require,
    rows::{Key, Place, decode},
};
use rankfs_proto::{
    BlockId, Errno, Ino, RankId, Resource,
    control::{RankMap, Service},
    snapshot::SnapshotId,
};

use crate::context::Context;

/// Runs an operation that only reads. Once the snapshot has been removed it fails with `Io`, since `Stale` would
/// say that the file was not there.
pub fn read_snapshot<T>(
    cx: &mut Context,
    id: SnapshotId,
    remote: &mut RemoteRows,
    operation: impl FnOnce(&mut View) -> Step<T>,
) -> Step<T> {
    // The client may have heard sooner that a rank has retired to this one. It asks again, by the map that it has then.
    if answers_for_no_part(cx, id) {
        return Err(Stop::Moved(cx.id));
    }
    let parts = cx.db.read_snapshot_parts(id).ok_or(Stop::Retry)?;
    require(!parts.is_empty(), Errno::Io)?;
    let mut host =
        SnapshotHost { parts, rank: cx.id, map: &cx.map, turn: cx.now.wall.nanos.count_ones() as usize };
    let drains_here = |rank| cx.map.service(rank) == Some(Service::Draining { heir: cx.id });
    match operation(&mut View::new((cx.id, &cx.map), cx.now.wall, &mut host, &mut cx.budget, remote)) {
        // The client may have heard sooner that the inode's rank has retired.
        Err(Stop::Fail(Errno::Stale)) if cx.map.living().any(drains_here) => Err(Stop::Retry),
        result => result,
    }
}

/// Whether this rank is newer than the snapshot, and is not known to be the heir of any that is older.
fn answers_for_no_part(cx: &Context, id: SnapshotId) -> bool {
    let taken = cx.db.ledger().snapshots.taken.iter().find(|taken| taken.snapshot.id == id);
    // The entry that a restore makes does not say what ranks there were, but each of them has a part.
    let is_restored = id == cx.db.ledger().generation.first_version();
    taken.is_some_and(|taken| {
        (is_restored && cx.db.answers_for_no_part_of(id))
            || (0..taken.next_blocks.len()).all(|rank| cx.map.resolve(rank as RankId) != cx.id)
    })
}

/// It shows the parts of retired ranks as if they had been drained before the snapshot.
struct SnapshotHost<'a> {
    parts: Vec<SnapshotReader<'a>>,
    rank: RankId,
    map: &'a RankMap,
    /// Differs from one try to another.
    turn: usize,
}

impl<'a> SnapshotHost<'a> {
    /// The one that has this row, or the rows that follow it. An inode's rows and entries count only where it is.
    fn part_with(&mut self, key: &[u8]) -> Result<Option<&mut SnapshotReader<'a>>, Miss> {
        if self.parts.len() == 1 {
            return Ok(self.parts.first_mut());
        }
        let (inode, mut found) = (Key::inode_above(key).map(|ino| Key::Inode(ino).encode()), Vec::new());
        for (at, part) in self.parts.iter_mut().enumerate() {
            let Some(row) = part.get(inode.as_deref().unwrap_or(key), Wanted::Head)? else { continue };
            match inode.as_ref().and_then(|_| decode(row)) {
                Some(Place::Moved { to, .. }) => {
                    found.extend((self.map.resolve(to) != self.rank).then_some(at))
                }
                _ => {
                    found = vec![at];
                    break;
                }
            }
        }
        // Of two stubs, the older may lead back here. Nothing says which that is, so they take turns.
        Ok(self.turn.checked_rem(found.len()).map(|nth| &mut self.parts[found[nth]]))
    }
}

impl Host for SnapshotHost<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.part_with(key)?.map_or(Ok(None), |part| part.get(key, Wanted::Whole))
    }

    fn get_head(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.part_with(key)?.map_or(Ok(None), |part| part.get(key, Wanted::Head))
    }

    fn scan(
        &mut self,
        from: &[u8],
        to: &[u8],
        wanted: Wanted,
        visit: &mut Visitor,
    ) -> Result<Option<RawKey>, Miss> {
        self.part_with(from)?.map_or(Ok(None), |part| part.scan(wanted, from, to, visit))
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
