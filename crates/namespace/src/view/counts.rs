//! An inode's counts and times. Operations adjust them rather than write them, so that many can do so at once.

use rankfs_proto::{Attr, Counts, Handle, Ino, RankId, Resource, mark, ops::SetTime};

use super::{Adjust, Claim, Mode, Node, Part, Pending, View};
use crate::{
    rows::{self, Key, StoredCounts},
    stop::{Obstacle, Step, Stop},
};

impl View<'_> {
    pub fn stored_counts(&mut self, Handle { ino, rank }: Handle) -> Step<StoredCounts> {
        if rank == self.rank {
            self.require_current_counts(ino)?;
        }
        self.peek_counts(Handle { ino, rank })
    }

    /// For a query that reads nothing afterwards. If it can do without waiting for a popular file's latest counts, these are
    /// the ones that go with all else that it has read. Nobody may cache them.
    pub fn former_counts(&mut self, file: &Node) -> Step<Option<StoredCounts>> {
        let series = if file.is_directory() { &[] } else { self.host.former_counts(file.ino) };
        let Some(&former) = series.iter().find(|former| former.replaced_by > self.plan.depends_on) else {
            return Ok(None);
        };
        let seen = self.plan.depends_on.max(former.written_by);
        // It still waits for whatever else would keep a reader from them.
        self.stored_counts(file.handle())?;
        mark!("rank: shows a popular file's counts from before its undurable links");
        self.plan.depends_on = seen;
        Ok(Some(former.counts))
    }

    /// For another rank's share, before it is staged. If that links or unlinks a popular file which keeps a name whichever of
    /// the unfinished changes come true, and in whatever order, then it rests on none of them.
    /// `models/src/popular_links.rs` checks that.
    pub fn overlook_other_links(&mut self, share: &Part) -> Step<()> {
        let Some(&Adjust { ino, .. }) = share.adjusts.iter().find(|it| it.links != 0 && it.entries == 0)
        else {
            return Ok(());
        };
        let (key, series) = (Key::Counts(ino), self.host.former_counts(ino));
        let Some(&oldest) = series.first() else { return Ok(()) };
        let lost: usize = series.iter().map(|former| former.lost_links).sum();
        let losses = lost + self.pending(Pending::Unlink, ino) + share.lost_links(ino);
        let only_counts = !share.reads.contains_key(&key) && !share.writes.contains_key(&key);
        if only_counts
            && Counts::from(oldest.counts).links as usize > losses
            && self.scope(&key)? != Some(ino)
        {
            mark!("rank: a share does not rest on a popular file's undurable links");
            self.plan.depends_on = self.plan.depends_on.max(oldest.written_by);
            self.overlooked = Some(key.resource());
        }
        Ok(())
    }

    /// For a caller that has no use for the link count or the ctime.
    pub fn peek_counts(&mut self, Handle { ino, rank }: Handle) -> Step<StoredCounts> {
        self.peek(rank, &Key::Counts(ino))?.ok_or(Stop::Retry)
    }

    /// How many unfinished operations may yet do this to a local inode's counts.
    fn pending(&self, what: Pending, ino: Ino) -> usize {
        let (resource, mode) = what.lock(ino);
        self.host.lock_holders(resource).count(mode)
    }

    /// Waits if a local inode's counts may lack a change whose client has had its reply.
    pub fn require_current_counts(&self, ino: Ino) -> Step<()> {
        if self.pending(Pending::MaybeAnswered, ino) > 0 {
            mark!("rank: a reader waits to learn what a predecessor may have acknowledged");
            return Err(Obstacle::Lock(Pending::MaybeAnswered.lock(ino).0).into());
        }
        Ok(())
    }

    /// The counts as they were a moment ago, with this operation's own adjustments.
    pub fn rough_counts(&mut self, node: &Node) -> Step<Counts> {
        self.plan.glanced_at.push(Resource::counts(node.ino));
        let mut counts = Counts::from(self.stored_counts(node.handle())?);
        let adjusts = self.planned(node.rank).into_iter().flat_map(|part| &part.adjusts);
        adjusts.filter(|adjust| adjust.ino == node.ino).for_each(|adjust| adjust.apply(&mut counts));
        Ok(counts)
    }

    /// The counts, which no other operation adjusts until this one has committed.
    pub fn exact_counts(&mut self, node: &Node) -> Step<Counts> {
        let counts = self.rough_counts(node)?;
        self.rely_on(node.rank, Key::Counts(node.ino))?;
        Ok(counts)
    }

    pub fn attr(&mut self, node: &Node) -> Step<Attr> {
        let counts = self.rough_counts(node)?;
        Ok(Attr { handle: node.handle(), core: node.core().clone(), counts })
    }

    pub fn adjust(&mut self, rank: RankId, adjust: Adjust) -> Step<()> {
        let (key, handle) = (Key::Counts(adjust.ino), Handle { ino: adjust.ino, rank });
        if self.planned(rank).is_some_and(|part| part.writes.contains_key(&key)) {
            let counts = self.stored_counts(handle)?.changed(|counts| adjust.apply(counts));
            return self.put(rank, key, &counts);
        }
        if rank == self.rank {
            let scope = self.scope(&key)?;
            let is_directory = scope == Some(adjust.ino);
            if adjust.links != 0 && !is_directory {
                self.require_a_sure_link(adjust)?;
            }
            let revokes = is_directory || self.has_steady_counts(handle)?;
            self.claim(Claim::new(key.resource(), Mode::Adjusting, scope, revokes))?;
        }
        self.part(rank).adjusts.push(adjust);
        Ok(())
    }

    /// Whether a client could have a local file's counts along with its directory.
    fn has_steady_counts(&mut self, file: Handle) -> Step<bool> {
        let stored = if !self.host.awaits_writers() {
            // The answer decides nothing that the client is told, so the change need not depend on the row.
            self.host.get(&Key::Counts(file.ino).encode())?.and_then(rows::decode)
        } else {
            Some(self.stored_counts(file)?)
        };
        Ok(stored.is_none_or(|counts| counts.are_steady(false)))
    }

    /// A local file may gain a link only while it keeps one that no open transaction can take away.
    /// So its count never comes back from zero, whichever of them commit and in whatever order.
    fn require_a_sure_link(&mut self, Adjust { ino, links, .. }: Adjust) -> Step<()> {
        let gains = usize::from(links > 0) + self.pending(Pending::Link, ino);
        let losses = usize::from(links < 0) + self.pending(Pending::Unlink, ino);
        if gains == 0 || losses == 0 {
            return Ok(());
        }
        let stored: StoredCounts = self.peek(self.rank, &Key::Counts(ino))?.ok_or(Stop::Retry)?;
        if Counts::from(stored).links as usize <= losses {
            mark!("rank: a change waits to learn whether a file keeps a name");
            return Err(Obstacle::Lock(Resource::counts(ino)).into());
        }
        Ok(())
    }

    /// Notes that a directory has gained or lost names, and subdirectories among them. It fails if the directory is sealed.
    pub fn count_entries(&mut self, dir: &Node, entries: i32, links: i32) -> Step<()> {
        if dir.core().seal.has_marks() {
            // Read again, since the operation may have cast shadows of it.
            let mut dir = self.node(dir.handle())?;
            self.unmark(&mut dir)?;
        }
        let touch = Adjust::touch(dir.ino, self.time);
        self.adjust(dir.rank, Adjust { entries, links, mtime: Some(SetTime::Now), ..touch })
    }

    pub fn count_links(&mut self, node: &Node, links: i32) -> Step<()> {
        if links != 0 && node.rank != self.rank && !node.is_directory() {
            self.plan.counts_links_on = Some(node.rank);
        }
        self.adjust(node.rank, Adjust { links, ..Adjust::touch(node.ino, self.time) })
    }

    pub fn prefetch_remote_counts(&mut self, Handle { ino, rank }: Handle) {
        if rank != self.rank {
            self.prefetch(self.map.resolve(rank), Key::Counts(ino));
        }
    }
}
