//! Choosing a tree's files by their attributes, for `rankfs find`.

use std::time::Duration;

use anyhow::{Result, ensure};
use rankfs_client::Client;
use rankfs_namespace::maintenance::Sighting;
use rankfs_proto::{Caller, Core, Counts, Handle, Kind, Name, RankId, Timestamp};

use super::{
    Scan, Top, Unapplied,
    tree::{File, Named, Tree},
    with_scan,
};

/// A file must pass every test that is given. Directories never do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    /// Neither read nor written.
    pub unused_for: Option<Duration>,
    pub unmodified_for: Option<Duration>,
    /// By the ctime and by the moves of the directories above it, none of which a program can set back.
    pub unchanged_for: Option<Duration>,
    pub larger_than: Option<u64>,
    pub smaller_than: Option<u64>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub kind: Option<Kind>,
}

impl Filter {
    fn passes(&self, now: Timestamp, core: &Core, counts: &Counts) -> bool {
        let nanos = |time: Timestamp| i128::from(time.seconds) * 1_000_000_000 + i128::from(time.nanos);
        let is_old = |age: Option<Duration>, time| {
            age.is_none_or(|age| nanos(now) - nanos(time) >= age.as_nanos() as i128)
        };
        is_old(self.unused_for, counts.atime.max(counts.mtime))
            && is_old(self.unmodified_for, counts.mtime)
            && is_old(self.unchanged_for, counts.ctime)
            && self.larger_than.is_none_or(|size| core.size > size)
            && self.smaller_than.is_none_or(|size| core.size < size)
            && self.uid.is_none_or(|uid| core.uid == uid)
            && self.gid.is_none_or(|gid| core.gid == gid)
            && self.kind.is_none_or(|kind| core.kind == kind)
    }
}

pub struct Search {
    pub top: Top,
    pub filter: Filter,
    /// Ages count from here. It is before the scan.
    pub began: Timestamp,
}

/// Hands every path that matches to `emit`, some at a time and in no order.
pub async fn find(
    client: &Client,
    search: Search,
    emit: impl Fn(Vec<Vec<u8>>) -> Result<()> + Send + Sync + 'static,
) -> Result<()> {
    with_scan(client, Unapplied::Apply, move |scan| {
        search.run(
            scan,
            |paths: &mut Vec<_>, _, _, places| paths.extend(places.iter().map(|it| search.path_of(it))),
            emit,
        )
    })
    .await
}

/// A purge is refused if this machine's clock is out by more than one part in so many of an age.
const CLOCK_ERROR_ONE_IN: u32 = 100;

impl Search {
    /// It goes by the ranks' clock.
    pub async fn begin(client: &Client, top: Top, filter: Filter) -> Result<Search> {
        // A rank tells the time to whoever says hello, and nothing may have been asked yet.
        client.getattr(&Caller::root(), Handle::ROOT).await?;
        Ok(Search { top, filter, began: client.wall_time() })
    }

    /// Either side may be the one that is wrong, so neither is trusted with a removal.
    pub(super) fn refuse_a_wrong_clock(&self, client: &Client) -> Result<()> {
        let Filter { unused_for, unmodified_for, unchanged_for, .. } = self.filter;
        let ages =
            [unused_for, unmodified_for, unchanged_for].into_iter().flatten().filter(|age| !age.is_zero());
        let Some((error, age)) = client.clock_error().zip(ages.min()) else { return Ok(()) };
        ensure!(
            error <= age / CLOCK_ERROR_ONE_IN,
            "this machine's clock and the ranks' differ by {:.1} s, so no file's age is certain: set the one that is wrong",
            error.as_secs_f64()
        );
        Ok(())
    }

    /// As it is printed.
    pub(super) fn path_of(&self, place: &Sighting) -> Vec<u8> {
        [&self.top.show(&place.path)[..], b"/", &place.name].concat()
    }

    pub(super) fn unused_since(&self) -> Option<Timestamp> {
        let age = self.filter.unused_for?;
        let seconds = self.began.seconds.saturating_sub_unsigned(age.as_secs());
        Some(Timestamp { seconds, ..self.began }.earlier_by(age.subsec_nanos()))
    }

    /// Like [`Tree::files`], for those that match.
    pub(super) fn run<S: Default>(
        &self,
        scan: &Scan,
        visit: impl Fn(&mut S, &File<(RankId, Name)>, Counts, &[Sighting]) + Sync,
        finish: impl Fn(S) -> Result<()> + Sync,
    ) -> Result<()> {
        let tree = Tree::below(scan, self.top.clone())?;
        let sighting = |Named { dir, kept: (rank, name), .. }: &Named<(RankId, Name)>| Sighting {
            dir: Handle { ino: tree.directories[*dir as usize].ino, rank: *rank },
            path: tree.path(*dir),
            name: name.clone(),
        };
        let unchanged_for = self.filter.unchanged_for.filter(|age| !age.is_zero());
        let moves = unchanged_for.map(|_| tree.last_moves()).transpose()?;
        let has_just_arrived = |name: &Named<_>| {
            let moved_at = moves.as_ref().and_then(|moves| moves[name.dir as usize]);
            moved_at
                .zip(unchanged_for)
                .is_some_and(|(at, age)| self.began.seconds < at.saturating_add_unsigned(age.as_secs()))
        };
        tree.files(
            |dir, name| (dir.rank, Name::new(name)),
            |state, file| {
                let counts = file.counts()?;
                if self.filter.passes(self.began, &file.inode.core, &counts)
                    && !file.names.iter().any(has_just_arrived)
                {
                    visit(state, &file, counts, &Vec::from_iter(file.names.iter().map(sighting)));
                }
                Ok(())
            },
            finish,
        )
    }
}
