//! The limits of a credential's role, of reading only, and of root squash.

use rankfs_proto::{
    Caller, Errno, Handle, Identity, Role,
    control::RankMap,
    manage::Manage,
    ops::{Change, ProgramUse, Query, SetAttr, UseStep},
    probe::Breach,
    seal::SealStep,
    snapshot::SnapshotRequest,
    token::{Access, ClusterKey},
};

use crate::{
    stop::{Step, require},
    view::View,
};

/// Why this credential can have no session, if so.
pub fn refusal(identity: &Identity, map: &RankMap) -> Option<&'static str> {
    if !matches!(identity.role, Role::Client | Role::Admin) {
        Some("only a client's or an administrator's credential can open a session")
    } else if map.revoked.contains(&identity.name) {
        Some("this credential has been revoked: ask the administrator for a new one")
    } else {
        None
    }
}

/// Leaves of a caller only what the credential may claim. From here on its token can be believed.
pub fn vet(identity: &Identity, key: &ClusterKey, caller: &mut Caller) {
    if identity.root_squash {
        *caller = caller.squashed();
    }
    caller
        .token
        .take_if(|token| !key.has_signed(&identity.name, token) && !Breach::UncheckedTokens.planted());
}

/// The file that a change needs to be open, and for what.
pub fn needs(change: &Change) -> Option<(Handle, Access)> {
    match *change {
        Change::Seal { node: file, step: SealStep::OpenForWriting }
        | Change::Write { file, .. }
        | Change::SetAttr { node: file, set: SetAttr { opened: true, .. } } => Some((file, Access::Write)),
        Change::UseProgram { step: UseStep::End, .. } => None,
        Change::UseProgram { file, how: ProgramUse::Write, .. } => Some((file, Access::Write)),
        Change::Lock { file, .. } | Change::UseProgram { file, .. } => Some((file, Access::Read)),
        _ => None,
    }
}

/// Whether the credential could open the file when it was given its token, or can now.
pub fn check_opened(
    view: &mut View,
    identity: &Identity,
    caller: &Caller,
    file: Handle,
    wanted: Access,
) -> Step<()> {
    let proven = caller.token.is_some_and(|token| token.file == file.ino && token.access >= wanted);
    if proven || !identity.root_squash {
        return Ok(());
    }
    require(Access::to(Some(view.node(file)?.core()), true) >= wanted, Errno::Denied)
}

pub fn check_query(identity: &Identity, query: &Query) -> Step<()> {
    require(!(identity.read_only && matches!(query, Query::Writers { .. })), Errno::NotPermitted)?;
    let administers = match query {
        Query::Snapshots(request) => *request != SnapshotRequest::List,
        Query::ManageQuotas(_) => true,
        Query::Manage(Manage::Dead { .. }) => false,
        Query::Expire(_) | Query::Limit(_) => true,
        _ => matches!(query, Query::Rows { .. } | Query::Manage(_) | Query::Import(_)),
    };
    require(identity.role == Role::Admin || !administers, Errno::NotPermitted)
}

pub fn check_change(identity: &Identity, change: &Change) -> Step<()> {
    match change {
        Change::Move { .. }
        | Change::QuotaTop { .. }
        | Change::Spread { .. }
        | Change::Seal { step: SealStep::MakePermanent, .. } => {
            require(identity.role == Role::Admin, Errno::NotPermitted)
        }
        Change::Lock { .. } | Change::UseProgram { how: ProgramUse::Run, .. } => Ok(()),
        _ => require(!identity.read_only, Errno::ReadOnly),
    }
}
