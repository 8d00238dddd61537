//! What a credential allows, whatever user its client claims to act for.

use rankfs_proto::{
    Caller, Errno, Handle, Identity, Role,
    access::{EXECUTE, READ, WRITE},
    control::RankMap,
    ops::{Change, Query},
};

use crate::namespace::{Step, View, require};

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

pub fn squash(identity: &Identity, caller: &mut Caller) {
    if identity.root_squash {
        *caller = caller.squashed();
    }
}

/// A rank takes a client's word that it has a file open. A squashed client can claim to be anyone but root,
/// so for root's files that word is not enough: their mode must allow one of the bits of `wanted`.
pub fn check_opened(
    view: &mut View,
    identity: &Identity,
    caller: &Caller,
    file: Handle,
    wanted: u16,
) -> Step<()> {
    if identity.root_squash {
        let core = *view.node(file)?.core();
        let allowed = |bit: u16| wanted & bit != 0 && caller.may(bit, &core).is_ok();
        require(core.uid != 0 || [READ, WRITE, EXECUTE].into_iter().any(allowed), Errno::Denied)?;
    }
    Ok(())
}

pub fn check_query(identity: &Identity, query: &Query) -> Step<()> {
    require(
        identity.role == Role::Admin
            || !matches!(query, Query::Rows { .. } | Query::Manage(_) | Query::Import(_)),
        Errno::NotPermitted,
    )
}

pub fn check_change(identity: &Identity, change: &Change) -> Step<()> {
    match change {
        Change::Move { .. } | Change::Spread { .. } => {
            require(identity.role == Role::Admin, Errno::NotPermitted)
        }
        Change::Lock { .. } => Ok(()),
        _ => require(!identity.read_only, Errno::ReadOnly),
    }
}
