//! Reading ahead from file to file, for a program that lists a directory and then reads its files in turn.
//!
//! Programs go in the order of the listing, or in that of the inode numbers, as `cp -r` does. Each file that is read
//! in its turn earns the right to fetch two more. So whoever picks a few files from a listing, as Python does,
//! causes no reading ahead, and at most two files are fetched in vain for each one that is read.
//!
//! A scan may instead read the file of one name in each directory, such as a task's exit code. It gets those *namesakes* ahead.

use std::collections::{BTreeSet, VecDeque};

use rankfs_proto::{
    Caller, Handle, Ino, RankId, mark,
    ops::{Answer, Layout, MAX_LAYOUTS, Query},
};

use super::{Contents, outbox::Purpose, shares::Share};
use crate::{Error, Extents, Read, Value, machine::ClientMachine};

/// Each listing has two orders. In `find | xargs cat`, the listings run ahead of the reads by as many names as the pipe holds.
const MAX_ORDERS: usize = 1024;
/// In all of them together.
const MAX_FILES: usize = 1 << 17;
/// Empty files are never read, and a program may pass over some others.
const MAX_SKIPPED: usize = 3;

#[derive(Default)]
pub struct Neighbours {
    /// The one that was followed last comes first.
    orders: VecDeque<Order>,
    /// How many files may be fetched ahead.
    credit: usize,
    /// One query at a time for each rank, so that one which is down collects no more.
    asking: BTreeSet<RankId>,
}

/// The files of one listing that are still to come, in an order in which they might be read.
struct Order {
    rank: RankId,
    files: VecDeque<Ino>,
    /// How many of the first have been asked for.
    asked: usize,
}

impl Order {
    /// Moves past the file, if its turn has come.
    fn follow(&mut self, file: Ino) -> bool {
        let Some(skipped) = self.files.iter().take(MAX_SKIPPED + 1).position(|&next| next == file) else {
            return false;
        };
        self.files.drain(..=skipped);
        self.asked = self.asked.saturating_sub(skipped + 1);
        true
    }
}

impl Neighbours {
    fn note_listing(&mut self, rank: RankId, mut files: Vec<Ino>) {
        if files.len() < 2 {
            return;
        }
        let listed = files.clone();
        files.sort_unstable();
        for files in [files, listed] {
            self.orders.push_front(Order { rank, files: files.into(), asked: 0 });
        }
        let mut files = 0;
        let fits = |order: &&Order| {
            files += order.files.capacity();
            files <= MAX_FILES
        };
        let kept = self.orders.iter().take(MAX_ORDERS).take_while(fits).count();
        self.orders.truncate(kept.max(2));
    }

    /// Returns the files to ask for now, which are `batch` at most.
    fn note_read(&mut self, file: Ino, batch: usize) -> Option<(RankId, Vec<Ino>)> {
        let followed = self.orders.iter_mut().position(|order| order.follow(file))?;
        self.credit = (self.credit + 2).min(2 * batch);
        let order = self.orders.remove(followed).filter(|order| !order.files.is_empty())?;
        self.orders.push_front(order);
        let order = &mut self.orders[0];
        // Asking while half a batch is left lets the answer arrive in time.
        let count = (order.files.len() - order.asked).min(batch).min(self.credit);
        let is_due = count > 0 && order.asked <= batch / 2 && self.credit >= batch / 2;
        if !(is_due && self.asking.insert(order.rank)) {
            return None;
        }
        let files = order.files.range(order.asked..order.asked + count).copied().collect();
        (order.asked, self.credit) = (order.asked + count, self.credit - count);
        Some((order.rank, files))
    }
}

impl Contents {
    /// Tells of a page of a directory at `rank` that a program is about to see: its regular files, in its order.
    pub fn note_listing(&mut self, rank: RankId, files: impl Iterator<Item = Handle>) {
        self.neighbours
            .note_listing(rank, files.filter(|file| file.rank == rank).map(|file| file.ino).collect());
    }

    /// For a read that begins at the start of its file.
    pub(super) fn read_neighbours(&mut self, client: &mut ClientMachine, caller: &Caller, file: Handle) {
        let wanted = match client.note_scanned_file(file) {
            None => self.neighbours.note_read(file.ino, self.settings.files_ahead),
            Some(_) if self.layouts.get(file.ino, 0, 0..1).is_some() => None,
            Some(name) => (client.namesakes(file, &name, MAX_LAYOUTS))
                .filter(|_| self.neighbours.asking.insert(file.rank))
                .map(|files| (file.rank, files))
                .or_else(|| self.neighbours.note_read(file.ino, self.settings.files_ahead)),
        };
        if let Some((rank, files)) = wanted {
            let (share, query) = (Share { rank, uid: caller.uid }, Query::Layouts { files });
            self.outbox.read(Purpose::Neighbours(share), caller, Read::Raw { rank, query });
        }
    }

    pub(super) fn on_neighbours(&mut self, share: Share, answer: Result<Value, Error>) {
        self.neighbours.asking.remove(&share.rank);
        let Ok(Value::Raw(Answer::Layouts(layouts))) = answer else { return };
        for Layout { ino, core, extents } in layouts {
            mark!("contents: a file is read ahead of its opening");
            if core.size <= self.settings.fetch_step_bytes as u64 {
                self.fetcher.prefetch(&mut self.outbox, share, &extents, false);
            }
            self.layouts.insert(ino, 0, Extents { core, extents, next_chunk: None });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the files that are read had been asked for, and how many were asked for in all.
    fn outcome(listing: &[Ino], reads: impl Iterator<Item = Ino>) -> (usize, usize) {
        let (mut neighbours, mut asked, mut hits) = (Neighbours::default(), Vec::new(), 0);
        neighbours.note_listing(0, listing.to_vec());
        for file in reads {
            hits += usize::from(asked.contains(&file));
            asked.extend(neighbours.note_read(file, 16).into_iter().flat_map(|(_, files)| files));
            neighbours.asking.clear();
        }
        (hits, asked.len())
    }

    #[test]
    fn only_a_program_that_reads_the_files_in_turn_is_read_ahead_of() {
        let listing: Vec<_> = (0..200).map(|place| Ino(place * 77 % 200)).collect();
        assert_eq!(outcome(&listing, listing.iter().copied()), (196, 196));
        assert!(outcome(&listing, (0..200).map(Ino)).0 >= 190);
        assert_eq!(outcome(&listing, listing.iter().copied().step_by(9)), (0, 0));
    }

    #[test]
    fn listings_may_run_far_ahead_of_the_reads_within_a_bound() {
        let mut neighbours = Neighbours::default();
        let listing = |dir: u64, files: u64| (0..files).map(|file| Ino(dir * 10_000 + file)).collect();
        (0..400).for_each(|dir| neighbours.note_listing(0, listing(dir, 20)));
        assert!((0..4).any(|file| neighbours.note_read(Ino(file), 16).is_some()), "the first was forgotten");
        (0..400).for_each(|dir| neighbours.note_listing(0, listing(dir, 1000)));
        assert!(neighbours.orders.iter().map(|order| order.files.capacity()).sum::<usize>() <= MAX_FILES);
    }
}
