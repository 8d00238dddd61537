//! What differs between two snapshots, without walking either.
//!
//! Tables never change, so only a row in a table that one of the two lacks can differ. Those rows are looked up in both, and
//! the names and inodes that do differ are given their paths. Its memory grows with what it reports.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::executor::block_on;
use itertools::{EitherOrBoth, Itertools};
use rankfs_client::Client;
use rankfs_database::inspect::{Inspector, RankImage};
use rankfs_monitor::backup::stored_map;
use rankfs_namespace::rows::{Key, Table};
use rankfs_proto::{Ino, Kind, snapshot::SnapshotId};
use rankfs_store::SharedStore;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::task::spawn_blocking;

use crate::{
    frozen::{Frozen, Keys, Link, Node, entries_of, entry, own_tables, whole, with_threads},
    repair::silence::{self, Then},
    snapshots,
};

pub type Path = Vec<u8>;

/// Each list is sorted. All below a renamed directory counts as renamed.
#[derive(Default)]
pub struct Diff {
    pub made: Vec<Path>,
    /// The second snapshot's paths of the inodes that both have, and whose contents or attributes differ.
    pub changed: Vec<Path>,
    pub removed: Vec<Path>,
    pub renamed: Vec<(Path, Path)>,
    /// The other names of renamed files. A copier that is not shown those would split their hard links.
    pub linked: Vec<Path>,
}

/// Needs an administrator's client.
pub async fn diff(client: &Client, from: &str, to: &str) -> Result<Diff> {
    let find =
        async || anyhow::Ok([snapshots::find(client, from).await?.id, snapshots::find(client, to).await?.id]);
    let (ids, pools) = (find().await?, client.pools().clone());
    let found = spawn_blocking(move || {
        let store = silence::open_metadata(&pools, Then::Wait)?;
        let [from, to] = ids.map(|id| images(&store, id));
        with_threads(|| between(&from?, &to?, &store))
    });
    let found = found.await?;
    // A rank that had dropped its part would have been taken for one that had none.
    ensure!(find().await? == ids, "a snapshot has been replaced meanwhile");
    found
}

/// Retired ranks' parts too.
fn images(store: &SharedStore, snapshot: SnapshotId) -> Result<Vec<RankImage>> {
    let map = block_on(stored_map(store)).map_err(anyhow::Error::msg)?;
    let ranks = (0..).take(map.ranks.len()).map(|rank| {
        let opened = block_on(Inspector::open(store.clone(), rank));
        Ok(opened
            .with_context(|| format!("cannot read the manifest of rank {rank}"))?
            .and_then(|it| it.image(snapshot)))
    });
    ranks.flatten_ok().collect()
}

/// What one piece of the rows shows.
#[derive(Default)]
struct Differences {
    gone: Vec<Link>,
    come: Vec<Link>,
    changed: Vec<(Ino, Node)>,
}

fn between(from: &[RankImage], to: &[RankImage], store: &SharedStore) -> Result<Diff> {
    let (old, new) = (Frozen::open(from, store)?, Frozen::open(to, store)?);
    let unshared = Frozen::open(&[own_tables(from, to), own_tables(to, from)].concat(), store)?;
    let pieces = unshared.map([Table::Entries.start()..Table::Inodes.end()], |rows| {
        let (mut names, mut inos) = (Vec::new(), Vec::new());
        rows.visit_stored(|row| match Key::decode(row.key) {
            Some(Key::Entry(dir, name)) => names.push(entry(dir, &name)),
            Some(Key::Inode(ino) | Key::Counts(ino) | Key::Xattrs(ino)) => inos.push(ino),
            _ => {}
        });
        names.dedup();
        let mut found = Differences::default();
        for link in old
            .links(names.clone(), |_| true)?
            .into_iter()
            .merge_join_by(new.links(names, |_| true)?, Link::cmp)
        {
            match link {
                EitherOrBoth::Left(link) => found.gone.push(link),
                EitherOrBoth::Right(link) => found.come.push(link),
                EitherOrBoth::Both(..) => {}
            }
        }
        let (before, after) = (old.nodes(inos.iter().copied())?, new.nodes(inos)?);
        found.changed.extend(
            after.into_iter().filter(|(ino, node)| before.get(ino).is_some_and(|it| differ(it, node))),
        );
        Ok(found)
    })?;
    let mut all = Differences::default();
    for Differences { gone, come, changed } in pieces {
        all.gone.extend(gone);
        all.come.extend(come);
        all.changed.extend(changed);
    }

    let (mut old, mut new) = (Namer::new(&old), Namer::new(&new));
    let (gone, come) = (old.name_with_all_below(all.gone)?, new.name_with_all_below(all.come)?);
    let (mut diff, mut left) = (Diff::default(), BTreeMap::<Ino, Vec<&Path>>::new());
    gone.difference(&come).for_each(|(path, ino)| left.entry(*ino).or_default().push(path));
    let mut moved = Vec::new();
    for (path, ino) in come.difference(&gone) {
        match left.get_mut(ino).and_then(Vec::pop) {
            Some(from) => {
                diff.renamed.push((from.clone(), path.clone()));
                moved.push(*ino);
            }
            None => diff.made.push(path.clone()),
        }
    }
    diff.renamed.sort_unstable();
    diff.removed = left.into_values().flatten().cloned().sorted_unstable().collect();
    diff.changed = new.paths_of(all.changed)?;
    diff.changed.retain(|path| diff.made.binary_search(path).is_err());
    let mut moved = new.rows.nodes(moved)?;
    moved.retain(|_, node| node.inode.core.kind != Kind::Directory && node.counts.links > 1);
    let listed: FxHashSet<_> =
        diff.made.iter().chain(&diff.changed).chain(diff.renamed.iter().map(|(_, to)| to)).collect();
    let linked = new
        .paths_of(moved.into_iter().collect())?
        .into_iter()
        .filter(|path| !listed.contains(path))
        .collect();
    Ok(Diff { linked, ..diff })
}

/// In anything that a copy keeps. That is not the time of access, nor the ctime, which a rename moves.
fn differ(one: &Node, other: &Node) -> bool {
    let essence = |Node { inode, counts, .. }: &Node| {
        let core = &inode.core;
        (
            core.version,
            core.size,
            counts.mtime,
            counts.links,
            (core.mode, core.uid, core.gid),
            core.acls.clone(),
        )
    };
    essence(one) != essence(other) || one.xattrs != other.xattrs
}

/// Finds paths in one snapshot.
struct Namer<'a> {
    rows: &'a Frozen,
    /// None for one that no path leads to, as in a tree that is being imported or removed.
    directories: FxHashMap<Ino, Option<Path>>,
    /// The directories of the names that were read last, since their paths are wanted next.
    last_read: BTreeMap<Ino, Node>,
}

impl Namer<'_> {
    fn new(rows: &Frozen) -> Namer<'_> {
        let directories = FxHashMap::from_iter([(Ino::ROOT, Some(Path::new()))]);
        Namer { rows, directories, last_read: BTreeMap::new() }
    }

    fn links(
        &mut self,
        ranges: impl IntoIterator<Item = Keys>,
        is_wanted: impl Fn(Ino) -> bool + Sync,
    ) -> Result<Vec<Link>> {
        let links;
        (links, self.last_read) = self.rows.links_and_their_directories(ranges, is_wanted)?;
        Ok(links)
    }

    fn path(&self, link: &Link) -> Option<Path> {
        Some([self.directories.get(&link.dir)?.as_deref()?, b"/", &link.name].concat())
    }

    /// Goes up a level at a time. A directory knows its parent and its name, and that entry must agree.
    fn learn(&mut self, dirs: impl Iterator<Item = Ino>) -> Result<()> {
        let (mut wanted, mut above) = (dirs.collect_vec(), FxHashMap::<Ino, Option<Link>>::default());
        loop {
            wanted.retain(|dir| !self.directories.contains_key(dir) && above.insert(*dir, None).is_none());
            if wanted.is_empty() {
                break;
            }
            let mut nodes =
                self.rows.nodes(wanted.iter().copied().filter(|dir| !self.last_read.contains_key(dir)))?;
            nodes.extend(wanted.iter().filter_map(|dir| self.last_read.remove_entry(dir)));
            let claims = nodes
                .values()
                .filter_map(|it| Some(entry(it.inode.parent, &it.inode.directory.as_ref()?.name)));
            let claims = claims.sorted_unstable_by(|a, b| a.start.cmp(&b.start)).dedup();
            let links = self.links(claims, |ino| nodes.contains_key(&ino))?;
            wanted = links.iter().map(|link| link.dir).dedup().collect();
            above.extend(links.into_iter().map(|link| (link.ino, Some(link))));
            wanted.retain(|dir| !above.contains_key(dir));
        }
        for dir in above.keys().copied().collect_vec() {
            let upwards = std::iter::successors(Some(dir), |dir| Some(above.get(dir)?.as_ref()?.dir));
            let unknown =
                upwards.take_while(|dir| !self.directories.contains_key(dir)).take(above.len()).collect_vec();
            for dir in unknown.into_iter().rev() {
                self.directories.insert(dir, above[&dir].as_ref().and_then(|link| self.path(link)));
            }
        }
        Ok(())
    }

    fn name(&mut self, links: &[Link]) -> Result<Vec<(Path, Ino)>> {
        self.learn(links.iter().map(|link| link.dir).sorted_unstable().dedup())?;
        Ok(links.iter().filter_map(|link| Some((self.path(link)?, link.ino))).collect())
    }

    fn name_with_all_below(&mut self, links: Vec<Link>) -> Result<BTreeSet<(Path, Ino)>> {
        let mut named = BTreeSet::from_iter(self.name(&links)?);
        let tops = links.iter().filter(|link| link.is_directory && self.path(link).is_some());
        self.rows.walk(tops.map(|link| link.ino).collect(), |links| {
            self.name(&links).map(|more| named.extend(more))
        })?;
        Ok(named)
    }

    /// All their paths, sorted.
    fn paths_of(&mut self, nodes: Vec<(Ino, Node)>) -> Result<Vec<Path>> {
        let (dirs, files): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|(_, it)| it.inode.core.kind == Kind::Directory);
        let wanted: FxHashSet<_> = files.iter().map(|(ino, _)| *ino).collect();
        let likely = files.iter().map(|(_, node)| node.inode.parent).sorted_unstable().dedup();
        let mut links = self.links(likely.map(entries_of), |ino| wanted.contains(&ino))?;
        // A file knows only one of its directories, and that may no longer have it. Nothing else leads back to a name.
        let found = links.iter().counts_by(|link| link.ino);
        if files
            .iter()
            .any(|(ino, node)| found.get(ino).copied().unwrap_or_default() < node.counts.links as usize)
        {
            links = self.links([whole(Table::Entries)], |ino| wanted.contains(&ino))?;
        }
        let mut paths = self.name(&links)?.into_iter().map(|(path, _)| path).collect_vec();
        self.learn(dirs.iter().map(|(ino, _)| *ino))?;
        let dirs = dirs.iter().filter_map(|(ino, _)| self.directories[ino].clone());
        paths.extend(dirs.map(|path| if path.is_empty() { b"/".into() } else { path }));
        paths.sort_unstable();
        Ok(paths)
    }
}
