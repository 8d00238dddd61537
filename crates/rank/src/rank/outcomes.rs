//! Letting the author of a change cache what that has left, so that it need not ask at once.

use rankfs_namespace::{
    RemoteRows, View,
    rows::{SessionNo, scope_of_links},
};
use rankfs_proto::{
    Attr, Counts, Handle, Ino, Kind, Resource, mark,
    ops::{Change, Outcome},
    session::{LeasedInDirectory, Request},
};

use super::Rank;
use crate::host::Actor;

impl Rank {
    /// For a change that has just been applied. Returns whether its outcome may be cached, and what else may.
    pub(super) fn lease_outcome(
        &mut self,
        session: SessionNo,
        request: &Request,
        outcome: &Outcome,
        is_early: bool,
    ) -> (bool, LeasedInDirectory) {
        let attr = match outcome {
            Outcome::Node(attr) => Some(attr),
            Outcome::Done if !request.kept.is_empty() => None,
            _ => return <_>::default(),
        };
        let mut lessor = self.coherence.lessor(&self.cx, session);
        let (leased, _) =
            self.operate(Actor::Reader(session, &mut lessor), &mut RemoteRows::default(), |view| {
                let cacheable = attr.is_some_and(|attr| lease_node(view, request, attr).is_some());
                let name = is_early && cacheable && lease_name(view, &request.change).is_some();
                let counts = is_early.then(|| lease_directory_counts(view, request)).flatten();
                (cacheable, LeasedInDirectory { name, counts })
            });
        self.coherence.grant_reads(&mut self.cx, lessor);
        leased
    }
}

fn lease_node(view: &mut View, request: &Request, attr: &Attr) -> Option<()> {
    let (ino, is_directory) = (attr.handle.ino, attr.core.kind == Kind::Directory);
    let (scope, are_steady) = match &request.change {
        Change::Make { .. } if is_directory => lease(view, Resource::own_names(ino), ino, (ino, true))?,
        Change::Make { name, .. } if name.is_empty() => return None,
        Change::Make { dir, name, .. } => {
            lease(view, Resource::name(dir.ino, name), dir.ino, (dir.ino, true))?
        }
        _ => {
            let are_steady = view.stored_counts(attr.handle).ok()?.are_steady(is_directory);
            // If the author had the counts of a file with several names, nobody else has been linking it.
            if !(are_steady || request.released.contains(&Resource::counts(ino))) {
                return None;
            }
            (view.home(ino).ok()?.scope(), are_steady)
        }
    };
    lease(view, Resource::core(ino), scope, ())?;
    lease(view, Resource::counts(ino), if are_steady { scope } else { scope_of_links(scope) }, ())
}

/// A new file's name goes with its node.
fn lease_name(view: &mut View, change: &Change) -> Option<()> {
    match change {
        Change::Make { node, .. } if node.kind != Kind::Directory => None,
        Change::Make { dir, name, .. } | Change::Link { dir, name, .. } => {
            lease(view, Resource::name(dir.ino, name), dir.ino, ())
        }
        _ => None,
    }
}

fn lease_directory_counts(view: &mut View, request: &Request) -> Option<Counts> {
    let dir = request.change.only_directory()?;
    request.kept.iter().find(|kept| [Resource::counts(dir), Resource::directory(dir)].contains(kept))?;
    let counts = view.stored_counts(Handle { ino: dir, rank: view.rank }).ok()?;
    mark!("rank: offers a directory's counts with the reply that has changed them");
    lease(view, Resource::counts(dir), dir, counts.into())
}

fn lease<T>(view: &mut View, resource: Resource, scope: Ino, value: T) -> Option<T> {
    let leased = view.lease(resource, scope, value);
    leased.cacheable.then_some(leased.value)
}
