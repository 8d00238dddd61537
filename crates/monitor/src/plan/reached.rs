//! How far each rank's journal has come, as servers have seen it. The next holder is told, and stops if it finds less.

use rankfs_proto::ids::Generation;

use super::Draft;

impl Draft<'_> {
    /// Journals move all the time, so that alone is no reason to write a record. That a rank has served at all is one.
    pub(super) fn note_reached(&mut self) {
        let is_written = self.record != *self.before;
        for (rank, reached) in self.survey.last_words().filter_map(|beacon| beacon.reached) {
            // A server may have outlived a restore from a backup.
            let slot = self.record.map.ranks.get(usize::from(rank));
            if slot.is_none_or(|slot| Generation::of(slot.epoch) != Generation::of(reached.epoch)) {
                continue;
            }
            let known = self.record.reached.entry(rank).or_insert(reached);
            if is_written {
                *known = reached.max(*known);
            }
        }
    }
}
