//! Reading the whole namespace without walking it, for `du`, `find` and `check`.
//!
//! The rows come straight from the store, so the ranks' threads and caches are left to the jobs. The keys are divided
//! into **pieces**, and a thread reads one piece of all ranks at a time. Names are stored by directory and inodes by number,
//! so a [join](Scan::join) brings the two together, in rounds that each fit in memory.

mod cut;
pub mod find;
pub mod removal;
mod tree;
pub mod usage;

use std::{mem, ops::Range, sync::Arc};

use anyhow::Result;
use futures::executor::block_on;
use indicatif::ProgressBar;
use itertools::Itertools;
use parking_lot::Mutex;
use rankfs_client::Client;
use rankfs_database::{Key as RawKey, inspect::LoadedRange};
use rankfs_namespace::rows::Table;
use rankfs_proto::Ino;
use rayon::prelude::*;
use tokio::task::spawn_blocking;

pub(crate) use self::cut::Unapplied;
use self::cut::{Cut, Origin, Setbacks};
pub use self::tree::Top;
use crate::{output::progress, repair::silence};

/// About 6 MB, and far more than is read in vain at a piece's two ends.
pub(crate) const ROWS_PER_PIECE: u64 = 128 << 10;
/// What a join keeps in memory at once.
const ROUND_BYTES: usize = 512 << 20;
/// A key's table, and its inode or directory.
pub(crate) const HEAD_BYTES: usize = 9;

/// A place in [`Scan::bounds`].
pub(crate) type Piece = usize;

/// How many bytes a piece gives to the join, for each piece of inodes that it gives any.
pub(crate) type Reach = Vec<(Piece, usize)>;

pub(crate) struct Scan {
    origin: Origin,
    /// It is replaced by a later one when a holder has deleted one of its tables.
    cut: Mutex<Arc<Cut>>,
    /// Where each piece begins, and where the last ends. None spans two tables, or divides an inode's rows.
    bounds: Vec<RawKey>,
    inode_pieces: Range<Piece>,
    /// The lowest inode number of each of those.
    first_inodes: Vec<u64>,
    round_bytes: usize,
    pub progress: ProgressBar,
}

/// What one piece gives to a round of a join.
pub(crate) struct Buckets<'a, T> {
    scan: &'a Scan,
    round: Range<Piece>,
    last: Piece,
    items: Vec<Vec<T>>,
}

impl<T> Buckets<'_, T> {
    /// None if the inode's turn is in another round.
    pub fn of(&mut self, ino: Ino) -> Option<&mut Vec<T>> {
        self.last = self.scan.piece_near(self.last, ino);
        self.items.get_mut(self.last.checked_sub(self.round.start)?)
    }
}

/// Runs `work` off the runtime's thread, which must go on renewing the sessions. It needs an administrator's client.
pub(crate) async fn with_scan<T: Send + 'static>(
    client: &Client,
    unapplied: Unapplied,
    work: impl FnOnce(&Scan) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (client, runtime) = (client.clone(), tokio::runtime::Handle::current());
    spawn_blocking(move || {
        let scan = Scan::new(Origin {
            store: silence::open_metadata(client.pools(), silence::Then::Wait)?,
            client,
            runtime,
            unapplied,
        })?;
        let outcome = work(&scan);
        scan.progress.finish_and_clear();
        outcome
    })
    .await?
}

/// The inode or directory that a key begins with.
fn number_in(key: &[u8]) -> u64 {
    key.get(1..).and_then(<[u8]>::first_chunk).map_or(0, |number| u64::from_be_bytes(*number))
}

impl Scan {
    fn new(origin: Origin) -> Result<Scan> {
        // Off by default, and absent from release builds, since it only slows a scan. Tests turn it on to give a small tree
        // the many pieces and rounds of a large one. See journal 280.
        let is_tiny = cfg!(debug_assertions) && std::env::var_os("RANKFS_TINY_SCAN").is_some();
        let (rows_per_piece, round_bytes) =
            if is_tiny { (1, 16 << 10) } else { (ROWS_PER_PIECE, ROUND_BYTES) };
        let cut = origin.cut(None)?;
        let inodes = Table::Inodes.start()..Table::Inodes.end();
        let mut bounds =
            vec![RawKey::new(), inodes.start.clone(), inodes.end.clone(), RawKey::from_slice(&[u8::MAX])];
        let mut rows = 0;
        for (key, following) in cut.ranks.iter().flat_map(|rows| rows.marks()).sorted_unstable() {
            if rows >= rows_per_piece {
                let length =
                    if key.starts_with(&inodes.start) { HEAD_BYTES.min(key.len()) } else { key.len() };
                bounds.push(RawKey::from_slice(&key[..length]));
                rows = 0;
            }
            rows += following;
        }
        bounds.sort_unstable();
        bounds.dedup();
        let place = |key| bounds.partition_point(|bound| bound < key);
        let inode_pieces = place(&inodes.start)..place(&inodes.end);
        Ok(Scan {
            origin,
            cut: Mutex::new(Arc::new(cut)),
            first_inodes: bounds[inode_pieces.clone()].iter().map(|key| number_in(key)).collect(),
            bounds,
            inode_pieces,
            round_bytes,
            progress: progress("names", 0),
        })
    }

    pub fn cut(&self) -> Arc<Cut> {
        self.cut.lock().clone()
    }

    /// For a future that needs the client's runtime.
    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.origin.runtime.block_on(work)
    }

    pub fn inode_pieces(&self) -> Range<Piece> {
        self.inode_pieces.clone()
    }

    pub fn other_pieces(&self) -> impl Iterator<Item = Piece> {
        (0..self.bounds.len() - 1).filter(|piece| !self.inode_pieces.contains(piece))
    }

    /// The one that has the inode's own rows.
    pub fn piece_of(&self, ino: Ino) -> Piece {
        self.inode_pieces.start + self.first_inodes.partition_point(|&first| first <= ino.0) - 1
    }

    /// The same, and quicker if it is the `likely` one.
    #[inline]
    fn piece_near(&self, likely: Piece, ino: Ino) -> Piece {
        match self.first_inodes[likely - self.inode_pieces.start..] {
            [first, next, ..] if (first..next).contains(&ino.0) => likely,
            _ => self.piece_of(ino),
        }
    }

    pub fn read<T>(&self, piece: Piece, look: impl FnOnce(&Cut, &LoadedRange) -> T) -> Result<T> {
        let mut setbacks = Setbacks::default();
        loop {
            let cut = self.cut();
            match block_on(LoadedRange::load(&cut.ranks, &self.bounds[piece]..&self.bounds[piece + 1])) {
                Ok(rows) => {
                    self.progress.inc(1);
                    return Ok(look(&cut, &rows));
                }
                Err(failure) => {
                    setbacks.note(failure)?;
                    let mut latest = self.cut.lock();
                    if Arc::ptr_eq(&latest, &cut) {
                        *latest = Arc::new(self.origin.cut(Some(&cut))?);
                    }
                }
            }
        }
    }

    /// Begins a stage in which so many pieces will be read.
    pub fn announce(&self, doing: &'static str, pieces: usize) {
        self.progress.reset();
        self.progress.set_length(pieces as u64);
        self.progress.set_message(doing);
    }

    /// Calls `meet` for each of the `targets`, which are pieces of inodes in order, with all that `gather` makes of the
    /// `sources` for those inodes. A round reads only the sources that reach into it. Files are mostly numbered close to
    /// their directories, so most sources are read once.
    pub fn join<T: Send>(
        &self,
        sources: &[(Piece, Reach)],
        targets: &[Piece],
        gather: impl Fn(Piece, &mut Buckets<T>) -> Result<()> + Sync,
        meet: impl Fn(Piece, Vec<Vec<T>>) -> Result<()> + Sync,
    ) -> Result<()> {
        let rounds = self.rounds(sources, targets);
        self.announce("inodes", rounds.iter().map(|(targets, sources)| targets.len() + sources.len()).sum());
        for (targets, sources) in rounds {
            let round = targets[0]..targets[targets.len() - 1] + 1;
            let gathered: Vec<_> = round.clone().map(|_| Mutex::new(Vec::new())).collect();
            sources.par_iter().with_max_len(1).try_for_each(|&source| {
                let items = round.clone().map(|_| Vec::new()).collect();
                let mut buckets = Buckets { scan: self, round: round.clone(), last: round.start, items };
                gather(source, &mut buckets)?;
                for (mut items, all) in
                    buckets.items.into_iter().zip(&gathered).filter(|(it, _)| !it.is_empty())
                {
                    items.shrink_to_fit();
                    all.lock().push(items);
                }
                anyhow::Ok(())
            })?;
            targets.par_iter().with_max_len(1).try_for_each(|&target| {
                let items = mem::take(&mut *gathered[target - round.start].lock());
                meet(target, items)
            })?;
        }
        Ok(())
    }

    /// The targets of each, and the sources that it needs.
    fn rounds<'a>(
        &self,
        sources: &[(Piece, Reach)],
        mut targets: &'a [Piece],
    ) -> Vec<(&'a [Piece], Vec<Piece>)> {
        let mut bytes = vec![0; self.inode_pieces.end];
        sources.iter().flat_map(|(_, reach)| reach).for_each(|&(target, given)| bytes[target] += given);
        let mut rounds = Vec::new();
        while !targets.is_empty() {
            let sums = targets.iter().scan(0, |sum, &target| {
                *sum += bytes[target];
                Some(*sum)
            });
            let round;
            (round, targets) =
                targets.split_at(sums.take_while(|&sum| sum <= self.round_bytes).count().max(1));
            let reaches = |reach: &Reach| reach.iter().any(|(target, _)| round.binary_search(target).is_ok());
            rounds.push((
                round,
                sources.iter().filter(|(_, it)| reaches(it)).map(|(source, _)| *source).collect(),
            ));
        }
        rounds
    }

    /// `measure` is given a function, to call with each inode that the piece has something for, and the size of that.
    pub fn reach(&self, measure: impl FnOnce(&mut dyn FnMut(Ino, usize)) -> Result<()>) -> Result<Reach> {
        let mut bytes = vec![0; self.inode_pieces.len()];
        let mut last = self.inode_pieces.start;
        measure(&mut |ino, size| {
            last = self.piece_near(last, ino);
            bytes[last - self.inode_pieces.start] += size;
        })?;
        Ok(self.inode_pieces().zip(bytes).filter(|&(_, bytes)| bytes > 0).collect())
    }
}
