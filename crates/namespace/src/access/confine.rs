//! Keeps a credential inside its path. Handles are just numbers that anyone can guess, so each request is
//! judged by where its inodes are now, which shadows let a rank see without asking the ranks above it.
//! For one that squashes root, all that lies below a directory which only root may search is outside too.
//! A file that the credential has found inside stays open to it through its token, wherever it goes.

use std::sync::Arc;

use rankfs_proto::{
    Caller, Errno, Handle, Identity, Ino, Kind, Name,
    access::is_closed_under_squash,
    manage::Manage,
    ops::{Change, Query, UseStep},
    seal::Span,
};

use crate::{
    rows::Key,
    stop::{Step, Stop, require},
    view::{Node, Plan, View, shadows},
};

enum Position<'a> {
    Inside,
    /// Above the credential's directory. This name is the next step towards it.
    OnTheWay(&'a [u8]),
    Outside,
}

pub fn check_query(view: &mut View, identity: &Identity, caller: &Caller, query: &Query) -> Step<()> {
    if !identity.needs_tokens() {
        return Ok(());
    }
    let here = |ino| Handle { ino, rank: view.rank };
    match *query {
        Query::Lookup { dir, ref name, .. }
        | Query::Sealed { dir, span: Span::Only(ref name) }
        | Query::Shadow { dir, ref name } => {
            let dir = here(dir);
            if !matches!(query, Query::Shadow { .. }) {
                view.home(dir.ino)?;
            } else if !shadows::has(view, dir.ino)? {
                return Ok(());
            }
            match position(view, identity, dir, name.is_empty().then_some(dir.ino))? {
                Position::OnTheWay(next) if **name == *next => require_no_file(view, query),
                Position::OnTheWay(_) if matches!(query, Query::Sealed { .. }) => Err(Errno::Denied.into()),
                Position::OnTheWay(_) => require(name.is_empty(), Errno::Denied),
                position => require(matches!(position, Position::Inside), Errno::Denied),
            }
        }
        Query::GetAttr { node, .. } if view.home(node)?.is_directory() => {
            let position = position(view, identity, Handle { ino: node, rank: view.rank }, Some(node))?;
            require(!matches!(position, Position::Outside), Errno::Denied)
        }
        Query::GetAttr { node, .. }
        | Query::Parent { dir: node }
        | Query::OwnName { dir: node }
        | Query::ReachShadows { dir: node }
        | Query::Outermost { dir: node }
        | Query::Directory { dir: node, .. }
        | Query::List { dir: node, .. }
        | Query::Sealed { dir: node, .. }
        | Query::ReadLink { node }
        | Query::GetXattr { node, .. }
        | Query::ListXattrs { node }
        | Query::Quotas { node }
        | Query::IsSealed { node }
        | Query::ResumeProgram { file: node, .. }
        | Query::Extents { file: node, .. }
        | Query::Pages { file: node, .. }
        | Query::Turn { file: node, .. }
        | Query::RecallLog { file: node }
        | Query::AwaitLock { file: node, .. }
        | Query::QueueForLock { file: node, .. }
        | Query::TestOtherClients { file: node, .. }
        | Query::TestLock { file: node, .. } => {
            let node = view.home(node)?;
            view.plan.earns_no_tokens =
                identity.root_squash && node.is_directory() && is_closed_under_squash(node.core());
            let node = node.handle();
            if has_token(view, caller, node)? { Ok(()) } else { require_inside(view, identity, node) }
        }
        Query::LastParent(_) => match query.subject() {
            Some(dir) => check_query(view, identity, caller, &Query::Parent { dir }),
            None => Err(Errno::Invalid.into()),
        },
        Query::ManageQuotas(_) => Err(Errno::Denied.into()),
        Query::Writers { seal, .. } => require_inside(view, identity, seal.top),
        // Each of its files is judged like the `Extents` of that one.
        Query::Layouts { .. } | Query::NoteReads(_) | Query::Usage | Query::Snapshots(_) => Ok(()),
        Query::Manage(Manage::Dead { .. }) => Ok(()),
        Query::Expire(_) | Query::Limit(_) => Err(Errno::Denied.into()),
        Query::Rows { .. } | Query::Manage(_) | Query::Import(_) => Err(Errno::Denied.into()),
    }
}

/// Only a directory leads towards the path. Anything else that has the name would be shown with a token.
fn require_no_file(view: &mut View, query: &Query) -> Step<()> {
    let (Query::Lookup { dir, name, .. } | Query::Sealed { dir, span: Span::Only(name) }) = query else {
        return Ok(());
    };
    let dir = view.home(*dir)?;
    require(view.entry(&dir, name)?.is_none_or(|entry| entry.kind == Kind::Directory), Errno::Denied)
}

/// Returns the rows that the verdict rests on. They are not in the view's plan, because the directories above
/// would cost the change its early reply.
pub fn check_change(
    view: &mut View,
    identity: &Identity,
    caller: &Caller,
    change: &Change,
) -> Step<Option<Plan>> {
    if !identity.needs_tokens() {
        return Ok(None);
    }
    let by_token = judge_change(view, identity, caller, change)?;
    let fresh = Plan {
        earns_no_intent: by_token,
        safe_only: by_token,
        depends_on: view.plan.depends_on,
        ..Plan::default()
    };
    Ok(Some(std::mem::replace(&mut view.plan, fresh)).filter(|_| !by_token))
}

/// A credential must not be able to lock a directory outside its path, as it could by linking a file that lives there.
pub fn limit_intents(view: &mut View, identity: &Identity, change: &Change) {
    if identity.path.is_none() || matches!(change, Change::Make { .. }) {
        return;
    }
    let mut plan = std::mem::take(&mut view.plan);
    plan.earns_no_intent |= plan.remote.is_empty()
        && !plan.scopes().into_iter().skip(1).all(|ino| {
            let dir = Handle { ino, rank: view.rank };
            view.budget.spent_in_task() < view.budget.limits().task / 2
                && matches!(position(view, identity, dir, None), Ok(Position::Inside))
        });
    view.plan = plan;
}

/// A change at one rank is made in the turn in which it was judged. A transaction commits later, so it must keep
/// the directories above from leaving the path until then.
pub fn hold_to(grounds: Plan, plan: &mut Plan) {
    if !plan.remote.is_empty() {
        plan.claims.extend(grounds.claims);
        for (rank, part) in grounds.remote {
            plan.remote.entry(rank).or_default().reads.extend(part.reads);
        }
    }
}

/// Returns whether the change is to a file whose own directory is outside, where the credential gets no intent.
fn judge_change(view: &mut View, identity: &Identity, caller: &Caller, change: &Change) -> Step<bool> {
    let home = match *change {
        Change::ReserveBlocks { .. } | Change::ReleaseBlocks { .. } => return Ok(false),
        // It drops only the client's own lock, whose file may have left the path since.
        Change::UseProgram { step: UseStep::End, .. } => return Ok(false),
        Change::Write { file, .. } => file,
        _ => view.home(change.home().ino)?.handle(),
    };
    if let Some(other) = change.other()
        && !(matches!(change, Change::Link { .. }) && has_token(view, caller, other)?)
    {
        // If it is on another rank, one trip should bring it, the directories above it, and the name that is wanted there.
        view.remote.climbs = true;
        if let Change::Rename { to_name, .. } = change {
            view.prefetch(view.map.resolve(other.rank), Key::Entry(other.ino, to_name.clone()));
        }
        require_inside(view, identity, other)?;
    }
    if identity.path.is_none() && has_token(view, caller, home)? {
        return Ok(false);
    }
    match require_inside(view, identity, home) {
        Err(Stop::Fail(Errno::Denied)) if has_token(view, caller, home)? => Ok(true),
        inside => inside.map(|()| false),
    }
}

/// No directory is given one. But a file's number can go to a directory, if the file's making was lost.
fn has_token(view: &mut View, caller: &Caller, node: Handle) -> Step<bool> {
    Ok(caller.token.is_some_and(|token| token.file == node.ino) && !view.node(node)?.is_directory())
}

/// A file is inside if the directory where it was made, or last renamed to, is.
pub fn require_inside(view: &mut View, identity: &Identity, node: Handle) -> Step<()> {
    let node = view.node(node)?;
    let dir = if node.is_directory() { node.handle() } else { node.parent() };
    require(matches!(position(view, identity, dir, Some(node.ino))?, Position::Inside), Errno::Denied)
}

/// Whether any of these credentials could use the inode without a token. It reads the path once, for them all.
pub fn is_in_sight_of_any(view: &mut View, identities: &[Arc<Identity>], node: &Node) -> Step<bool> {
    let dir = if node.is_directory() { node.handle() } else { node.parent() };
    let (names, is_closed) = match shadows::path(view, dir, Some(node.ino)) {
        Err(Stop::Fail(_)) => return Ok(false),
        path => path?,
    };
    Ok(identities.iter().any(|identity| match position_of(identity, &names, is_closed) {
        Position::Inside => true,
        Position::OnTheWay(_) => node.is_directory(),
        Position::Outside => false,
    }))
}

/// `target` is the inode that the request is about, which need not be searched.
fn position<'a>(
    view: &mut View,
    identity: &'a Identity,
    dir: Handle,
    target: Option<Ino>,
) -> Step<Position<'a>> {
    match shadows::path(view, dir, target) {
        // Nothing says any more where it was, so it is as good as purged.
        Err(Stop::Fail(Errno::Stale)) if is_removed_directory(view, target.unwrap_or(dir.ino))? => {
            Err(Errno::Stale.into())
        }
        Err(Stop::Fail(_)) => Ok(Position::Outside),
        path => path.map(|(names, is_closed)| position_of(identity, &names, is_closed)),
    }
}

fn is_removed_directory(view: &mut View, ino: Ino) -> Step<bool> {
    Ok(view.local(ino)?.and_then(|node| node.inode.directory).is_some_and(|directory| directory.removed))
}

fn position_of<'a>(identity: &'a Identity, names: &[Name], is_closed: bool) -> Position<'a> {
    if is_closed && identity.root_squash {
        return Position::Outside;
    }
    let mut names = names.iter();
    let path = identity.path.as_deref().unwrap_or_default();
    for wanted in path.split('/').filter(|part| !part.is_empty()) {
        match names.next() {
            None => return Position::OnTheWay(wanted.as_bytes()),
            Some(name) if **name != *wanted.as_bytes() => return Position::Outside,
            Some(_) => {}
        }
    }
    Position::Inside
}
