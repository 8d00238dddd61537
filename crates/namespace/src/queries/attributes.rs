//! getattr and extended attributes.

use rankfs_proto::{
    Caller, Counts, Entry, Errno, Ino, Kind, Name, Resource,
    access::READ,
    acl::Which,
    ops::{self, Answer, Leased, RankMask},
};

use super::directory::is_quiet;
use crate::{
    changes::{Xattrs, check_namespace},
    rows::{Key, ORIGIN_XATTR, StoredCounts, scope_of_links},
    stop::{Obstacle, Step, Stop},
    view::{Node, View},
};

/// An inode's attributes, read and not yet leased.
pub struct Stat {
    node: Node,
    counts: Option<StoredCounts>,
    /// A link or an unlink is about to replace those.
    are_former: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wanted {
    NoCounts,
    LatestCounts,
    /// For the last thing that a query reads. See [`View::former_counts`].
    CountsAtHand,
}

impl Wanted {
    pub fn counts_if(is_wanted: bool) -> Wanted {
        if is_wanted { Wanted::CountsAtHand } else { Wanted::NoCounts }
    }
}

impl Stat {
    fn of(view: &mut View, node: Node, wanted: Wanted) -> Step<Stat> {
        let former = if wanted == Wanted::CountsAtHand { view.former_counts(&node)? } else { None };
        let counts = match former {
            None if wanted != Wanted::NoCounts => Some(view.stored_counts(node.handle())?),
            former => former,
        };
        Ok(Stat { counts, node, are_former: former.is_some() })
    }

    pub fn if_local(view: &mut View, entry: Entry, wanted: Wanted) -> Step<Option<Stat>> {
        if view.map.resolve(entry.handle.rank) != view.rank {
            return Ok(None);
        }
        view.local(entry.handle.ino)?.map(|node| Stat::of(view, node, wanted)).transpose()
    }

    /// For a step along a path. A file is about to be opened or looked at, so its counts come too if they
    /// can be had at once and kept.
    pub fn for_step(view: &mut View, entry: Entry) -> Step<Option<Stat>> {
        match Stat::if_local(view, entry, Wanted::counts_if(entry.kind != Kind::Directory)) {
            Ok(Some(stat)) => {
                let can_be_kept = |&counts: &StoredCounts| {
                    !stat.are_former && (counts.are_steady(false) || are_resting(view, counts))
                };
                Ok(Some(Stat { counts: stat.counts.filter(can_be_kept), ..stat }))
            }
            Err(Stop::Wait(Obstacle::Lock(_) | Obstacle::Writer(_))) => {
                Stat::if_local(view, entry, Wanted::NoCounts)
            }
            other => other,
        }
    }

    pub fn acl_bytes(&self) -> usize {
        self.node.core().acls.bytes()
    }

    pub fn lease(self, view: &mut View, worth_a_grant: bool) -> ops::Node {
        let (ino, scope, core) = (self.node.ino, self.node.scope(), self.node.core().clone());
        let core = view.lease_if(worth_a_grant, Resource::core(ino), scope, core);
        let counts = self.counts.map(|stored| {
            let value = stored.into();
            match stored.are_steady(self.node.is_directory()) {
                true => view.lease_if(worth_a_grant, Resource::counts(ino), scope, value),
                false if core.cacheable && !self.are_former && are_resting(view, stored) => {
                    view.lease_if(worth_a_grant, Resource::counts(ino), scope_of_links(scope), value)
                }
                false => Leased { value, cacheable: false },
            }
        });
        let keepers = self.node.inode.directory.iter().flat_map(|directory| &directory.shadows);
        ops::Node { core, counts, shadows: keepers.copied().fold(RankMask::default(), RankMask::with) }
    }
}

fn are_resting(view: &View, counts: StoredCounts) -> bool {
    is_quiet(view, Counts::from(counts).ctime)
}

pub fn getattr(view: &mut View, ino: Ino, counts: bool) -> Step<Answer> {
    let node = view.home(ino)?;
    Ok(Answer::Node(Stat::of(view, node, Wanted::counts_if(counts))?.lease(view, true)))
}

pub fn get_xattr(view: &mut View, caller: &Caller, ino: Ino, name: &Name) -> Step<Answer> {
    let node = view.home(ino)?;
    if let Some(which) = Which::named(name) {
        let value = node.core().acl_attribute(which)?;
        return Ok(Answer::Bytes(view.lease(Resource::core(ino), node.scope(), value)));
    }
    // First, so that a client can say the same from `has_xattrs` alone.
    let mut xattrs: Xattrs = view.get(node.rank, Key::Xattrs(ino))?.ok_or(Errno::NoAttribute)?;
    check_namespace(caller, node.core(), name, READ)?;
    let value = xattrs.remove(name).ok_or(Errno::NoAttribute)?;
    Ok(Answer::Bytes(view.lease(Resource::core(ino), node.scope(), value)))
}

pub fn list_xattrs(view: &mut View, caller: &Caller, ino: Ino) -> Step<Answer> {
    let node = view.home(ino)?;
    let xattrs: Xattrs = view.get(node.rank, Key::Xattrs(ino))?.unwrap_or_default();
    let shown = xattrs
        .into_keys()
        .filter(|name| !name.starts_with(ORIGIN_XATTR))
        .filter(|name| caller.is_root() || !name.starts_with(b"trusted."));
    Ok(Answer::Names(node.core().acls.names().chain(shown).collect()))
}
