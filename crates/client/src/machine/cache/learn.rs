//! Taking the capabilities that answers and replies bring.

use bytes::Bytes;
use rankfs_proto::{
    Core, Counts, Entry, Ino, Kind, Name, Resource, mark,
    ops::{Answer, Change, Leased, Listed, Node, Outcome, Query, WholeDirectory},
    session::LeasedInDirectory,
};

use super::{Cached, Extras, Listing, Slot, Stamp, Table, Touched, directories::Whole};

/// One listing may fill this fraction of the cache.
const LISTING_SHARE: usize = 4;
const MAX_XATTRS: usize = 16;

/// One answer's way into the table.
struct Intake<'a> {
    table: &'a mut Table,
    stamp: Stamp,
    wanted: bool,
}

impl Table {
    pub fn learn_answer(&mut self, stamp: Stamp, query: &Query, answer: &Answer) {
        let mut intake = self.intake(stamp);
        match (query, answer) {
            (
                Query::Lookup { dir, name, .. } | Query::Shadow { dir, name },
                Answer::Lookup { dir: core, entry, node },
            ) => {
                intake.leased_core(*dir, core);
                if entry.cacheable {
                    intake.name(*dir, name, entry.value);
                }
                if let (Some(entry), Some(node)) = (entry.value, node) {
                    intake.node(entry.handle.ino, node);
                }
            }
            (Query::GetAttr { node: ino, .. } | Query::Pages { file: ino, .. }, Answer::Node(node)) => {
                intake.node(*ino, node)
            }
            (Query::Extents { file, .. }, Answer::Extents { core, .. }) => intake.leased_core(*file, core),
            (Query::List { dir, after, .. }, Answer::Page { entries, next }) => {
                if after.is_empty() && next.is_none() {
                    intake.table.directories.note_listing(*dir, entries.value.len());
                }
                intake.page(*dir, after, entries, next)
            }
            (Query::Directory { dir, .. }, Answer::Page { entries, next }) => {
                intake.page(*dir, &Name::default(), entries, next)
            }
            (Query::Directory { dir, .. } | Query::List { dir, .. }, Answer::Directory(Some(whole))) => {
                intake.directory(*dir, whole)
            }
            // Copied, because a decoded value may keep a whole receive buffer alive.
            (Query::ReadLink { node }, Answer::Bytes(target)) if target.cacheable => {
                intake.extras(*node, |extras| extras.target = Some(Bytes::copy_from_slice(&target.value)));
            }
            (Query::GetXattr { node, name }, Answer::Bytes(value)) if value.cacheable => {
                intake.extras(*node, |extras| {
                    if extras.xattrs.len() < MAX_XATTRS && extras.xattr(name).is_none() {
                        extras.xattrs.push((name.clone(), Bytes::copy_from_slice(&value.value)));
                    }
                })
            }
            _ => {}
        }
    }

    /// For a change's first reply. `leased` is its outcome, if that is cacheable.
    pub fn learn_reply(
        &mut self,
        stamp: Stamp,
        change: &Change,
        touched: &Touched,
        leased: Option<&Outcome>,
        directory: LeasedInDirectory,
    ) {
        touched.all().for_each(|resource| self.invalidations.change_answered(resource));
        if let Some(Outcome::Node(attr)) = leased {
            let mut intake = self.intake(stamp);
            intake.core(attr.handle.ino, attr.core.clone());
            intake.counts(attr.handle.ino, attr.counts);
            let (is_new, is_directory) =
                (matches!(change, Change::Make { .. }), attr.core.kind == Kind::Directory);
            if is_new && is_directory {
                intake.own_names(attr.handle.ino);
            }
            if let Change::Make { dir, name, .. } | Change::Link { dir, name, .. } = change
                && (directory.name || (is_new && !is_directory))
            {
                intake.name(dir.ino, name, Some(Entry { handle: attr.handle, kind: attr.core.kind }));
            }
        }
        if let Some((dir, counts)) = change.only_directory().zip(directory.counts) {
            self.intake(stamp).counts(dir, counts);
        }
        touched.all().for_each(|resource| self.invalidations.invalidate(resource));
    }

    fn intake(&mut self, stamp: Stamp) -> Intake<'_> {
        let wanted = self.capacity > 0;
        Intake { table: self, stamp, wanted }
    }
}

impl Intake<'_> {
    /// Notes the capability, and lets `fill` have its value unless that may already be out of date.
    fn take(&mut self, resource: Resource, fill: impl FnOnce(&mut Cached)) {
        let table = &mut *self.table;
        let slot = table.slots.entry(resource).or_insert_with(|| {
            table.weight += 1;
            Slot { value: Cached::Unused, used: false }
        });
        if !table.invalidations.allows(resource, self.stamp) {
            mark!("client: declined a capability from an overtaken answer");
        } else if self.wanted {
            if !matches!(slot.value, Cached::Unused) {
                table.losses.note(resource);
            }
            table.weight -= slot.value.weight();
            fill(&mut slot.value);
            table.weight += slot.value.weight();
        }
    }

    fn name(&mut self, dir: Ino, name: &Name, entry: Option<Entry>) {
        self.take(Resource::name(dir, name), |value| {
            *value = Cached::Name { dir, name: name.clone(), entry }
        });
    }

    fn own_names(&mut self, dir: Ino) {
        self.take(Resource::own_names(dir), |value| {
            *value = Cached::OwnNames { dir, hashes: Default::default() }
        });
    }

    fn directory(&mut self, dir: Ino, directory: &WholeDirectory) {
        let whole = Whole::new(dir, directory);
        self.wanted &= directory.entries.len() <= self.table.most_in_a_whole();
        self.table.prune_homes();
        self.table.directories.note_leased(&whole);
        self.take(Resource::directory(dir), |value| *value = Cached::Directory(Box::new(whole)));
    }

    fn node(&mut self, ino: Ino, node: &Node) {
        self.leased_core(ino, &node.core);
        if let Some(Leased { value, cacheable: true }) = node.counts {
            self.counts(ino, value);
        }
    }

    fn leased_core(&mut self, ino: Ino, core: &Leased<Core>) {
        if core.cacheable {
            self.core(ino, core.value.clone());
        }
    }

    fn core(&mut self, ino: Ino, core: Core) {
        self.take(Resource::core(ino), |value| match value {
            Cached::Core { ino: of, core: known, .. } if *of == ino && *known == core => {}
            _ => *value = Cached::Core { ino, core, extras: None },
        });
    }

    /// Extras are of use only beside the core.
    fn extras(&mut self, ino: Ino, add: impl FnOnce(&mut Extras)) {
        if let Some((core, _)) = self.table.covered(ino) {
            self.core(ino, core);
        }
        self.take(Resource::core(ino), |value| match value {
            Cached::Core { ino: of, extras, .. } if *of == ino => add(extras.get_or_insert_default()),
            _ => {}
        });
    }

    fn counts(&mut self, ino: Ino, counts: Counts) {
        self.counts_slot(ino, |known, _| *known = Some(counts));
    }

    fn counts_slot(&mut self, ino: Ino, fill: impl FnOnce(&mut Option<Counts>, &mut Option<Box<Listing>>)) {
        self.take(Resource::counts(ino), |value| {
            if !matches!(value, Cached::Counts { ino: of, .. } if *of == ino) {
                *value = Cached::Counts { ino, counts: None, listing: None };
            }
            if let Cached::Counts { counts, listing, .. } = value {
                fill(counts, listing);
            }
        });
    }

    /// A page extends the listing only if it follows on from pages under the same capability.
    fn page(&mut self, dir: Ino, after: &Name, page: &Leased<Vec<Listed>>, next: &Option<Name>) {
        for listed in &page.value {
            if let Some(node) = &listed.node {
                self.node(listed.entry.handle.ino, node);
            }
        }
        if !page.cacheable {
            return;
        }
        let most = self.table.capacity / LISTING_SHARE;
        self.counts_slot(dir, |_, listing| {
            listing.take_if(|listing| after.is_empty() && !listing.is_intact());
            let nothing_yet = || Box::new(Listing::new(Vec::new(), Some(Name::default())));
            let listing = listing.get_or_insert_with(nothing_yet);
            if listing.next.as_ref() == Some(after) && listing.entries.len() + page.value.len() <= most {
                listing.entries.extend(page.value.iter().map(|listed| (listed.name.clone(), listed.entry)));
                listing.next = next.clone();
            }
        });
    }
}
