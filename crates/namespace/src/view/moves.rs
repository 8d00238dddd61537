//! Moving an inode's rows to another rank.
//!
//! A small file moves in one transaction. A large one moves only when its rank is drained, and then in steps:
//! it is marked as leaving, its bulk rows are copied in order, and the inode follows the last of them.
//! Meanwhile every change to those rows is made on both ranks, so nobody waits for the copy.

use rankfs_database::{Key as RawKey, Value};
use rankfs_proto::{Ino, RankId, content::CHUNK_BYTES, mark};

use super::{Node, View};
use crate::{
    rows::{Key, Place},
    stop::Step,
};

/// A large file's rows are read for this part of a step. Writing and sending them takes the rest.
const READING_PER_STEP: usize = 4;

type Rows = Vec<(Key, Value)>;

impl View<'_> {
    /// Moves a file along with its name, if it is local, has no other name, and is small.
    pub fn move_with_name(&mut self, file: &mut Node, to: RankId) -> Step<()> {
        if file.rank != self.rank || to == self.rank || self.rough_counts(file)?.links != 1 {
            return Ok(());
        }
        self.move_if_small(file, to).map(drop)
    }

    /// A file with several names follows the directory where it was made. The jobs that link it are likely to be near there,
    /// and would otherwise keep the old rank busy.
    pub fn move_with_directory(&mut self, file: &mut Node, dir: Ino, to: RankId) -> Step<()> {
        if file.inode.parent == dir && !self.stored_counts(file.handle())?.are_steady(file.is_directory()) {
            mark!("rank: moves a popular file with its directory");
            return self.move_if_small(file, to).map(drop);
        }
        self.move_with_name(file, to)
    }

    /// Moves a local inode whole, and says whether it did.
    pub fn move_if_small(&mut self, node: &mut Node, to: RankId) -> Step<bool> {
        let most = self.budget.limits().small_file;
        // Going by its size spares reading thousands of cold rows, only to find that they are too many.
        if node.inode.leaving_for.is_some() || node.core().size / CHUNK_BYTES > most as u64 {
            return Ok(false);
        }
        let (rows, None) = self.bulk_rows(node.ino, Key::bulk_of(node.ino).start, most)? else {
            return Ok(false);
        };
        self.relocate(node, rows, to).map(|()| true)
    }

    /// Moves a local directory's own rows, but not its entries.
    pub fn move_directory(&mut self, dir: &mut Node, to: RankId) -> Step<()> {
        let (locks, _) = self.bulk_rows(dir.ino, Key::bulk_of(dir.ino).start, usize::MAX)?;
        self.relocate(dir, locks, to)
    }

    /// Takes one step of a large file's move, from `cursor` on. Returns the next cursor, unless that was the last.
    pub fn move_in_steps(
        &mut self,
        file: &mut Node,
        to: RankId,
        cursor: Option<RawKey>,
    ) -> Step<Option<RawKey>> {
        let start = Key::bulk_of(file.ino).start;
        let most = self.budget.limits().step / READING_PER_STEP;
        let (rows, next) = self.bulk_rows(file.ino, cursor.unwrap_or(start.clone()), most)?;
        for (key, value) in rows {
            self.write_one(to, key, Some(value))?;
        }
        if next.is_some() {
            mark!("rank: copies part of a large file");
            if file.inode.leaving_for.replace(to).is_none() {
                self.save(file)?;
            }
            return Ok(next);
        }
        file.inode.leaving_for = None;
        self.write(self.rank, Key::Sweep(file.ino), Some(start))?;
        self.relocate(file, Rows::new(), to).map(|()| None)
    }

    /// Where a change to this row must be made as well, because its file is on its way there.
    pub(super) fn mirror_of(&mut self, rank: RankId, key: &Key) -> Step<Option<RankId>> {
        let Some(ino) = key.bulk_owner() else { return Ok(None) };
        if rank == self.rank {
            return Ok(self.whereabouts(ino)?.and_then(|found| found.leaving_for));
        }
        Ok(match self.get(rank, Key::Inode(ino))? {
            Some(Place::Here(inode)) => inode.leaving_for,
            _ => None,
        })
    }

    /// A local inode's bulk rows from `from` on, as many as cost about `most`, and where the rest begin.
    fn bulk_rows(&mut self, ino: Ino, from: RawKey, most: usize) -> Step<(Rows, Option<RawKey>)> {
        // Whoever adds a lock or a chunk claims one of these.
        self.rely_on(self.rank, Key::Locks(ino))?;
        self.rely_on(self.rank, Key::ProgramUsers(ino))?;
        self.rely_on(self.rank, Key::Inode(ino))?;
        let (mut rows, mut next, end) = (Rows::new(), Some(from), Key::bulk_of(ino).end);
        let limit = self.budget.spent_in_task().saturating_add(most);
        while let Some(from) = next.take_if(|_| self.budget.spent_in_task() < limit) {
            let scanned = self.scan_within(&from, &end, usize::MAX, limit)?;
            rows.extend(scanned.rows);
            next = scanned.resume;
        }
        Ok((rows, next))
    }

    /// Moves a local inode with its other rows, these bulk ones among them, and leaves a stub.
    fn relocate(&mut self, node: &mut Node, bulk: Rows, to: RankId) -> Step<()> {
        for (key, value) in self.side_rows(node)?.into_iter().chain(bulk) {
            self.write_one(self.rank, key.clone(), None)?;
            self.write_one(to, key, Some(value))?;
        }
        self.put(self.rank, Key::Inode(node.ino), &Place::Moved { to, expires: None })?;
        self.plan.local.inodes_added -= 1;
        self.part(to).inodes_added += 1;
        node.inode.came_from.retain(|rank| ![self.rank, to].contains(rank));
        node.inode.came_from.push(self.rank);
        node.rank = to;
        self.save(node)
    }

    /// A local inode's rows, apart from the inode itself and its bulk rows.
    fn side_rows(&mut self, node: &Node) -> Step<Vec<(Key, Value)>> {
        let mut found = Vec::new();
        for key in [Key::Counts(node.ino)].into_iter().chain(node.side_keys()) {
            found.extend(self.get_raw(self.rank, key.clone())?.map(|value| (key, value)));
        }
        Ok(found)
    }
}
