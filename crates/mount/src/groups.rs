//! A caller's supplementary groups, which are not in its request.
//!
//! Reading them from `/proc` costs about as much as a request, and a copy could outlive a thread's membership. So none
//! is kept, and they are read only when the answer depends on them. An operation first runs with
//! [unknown groups](rankfs_proto::Caller::with_unknown_groups), which allows only what members and others both may do.
//! If that is refused, it runs again with the real ones.

use std::sync::atomic::Ordering::Relaxed;

use fuser::INodeNo;
use rankfs_client::{Read, Value};
use rankfs_proto::{
    Errno,
    access::{EXECUTE, WRITE},
    attr::SET_GID,
    ops::SetAttr,
};

use crate::{
    process,
    serve::{Call, Result},
};

/// When an operation should have the groups from the start.
#[derive(Clone, Copy)]
pub enum Groups {
    /// It reads, so a refusal comes from the cache and costs next to nothing.
    OnceRefused,
    /// If changing this directory would be refused without them, since that refusal would be a trip to the rank.
    IfNeededIn(INodeNo),
    /// Its outcome depends on them even if it is allowed.
    Always,
}

impl Groups {
    /// Only a member of a new file's group may give it the set-group-id bit. Others lose that silently.
    pub fn to_make(dir: INodeNo, mode: u16) -> Groups {
        if mode & SET_GID != 0 { Groups::Always } else { Groups::IfNeededIn(dir) }
    }

    pub fn to_set(set: &SetAttr) -> Groups {
        let names_a_group = set.gid.is_some() || set.mode.is_some_and(|mode| mode & SET_GID != 0);
        if names_a_group { Groups::Always } else { Groups::OnceRefused }
    }
}

impl Call {
    /// The operation must have no effect if it is refused.
    pub async fn with_groups<T, F>(mut self, groups: Groups, operation: impl Fn(Call) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        if self.caller.has_unknown_groups() && self.needs(groups) {
            self.learn_groups();
        }
        loop {
            match operation(self.clone()).await {
                Err(Errno::Denied | Errno::NotPermitted) if self.learn_groups() => {}
                outcome => return outcome,
            }
        }
    }

    /// Says whether anything was learned.
    pub fn learn_groups(&mut self) -> bool {
        if !self.caller.has_unknown_groups() {
            return false;
        }
        self.mount.group_reads.fetch_add(1, Relaxed);
        let Some(groups) = process::groups(self.pid, self.caller.uid, self.caller.gid) else { return false };
        self.caller.groups = groups.into();
        !self.caller.has_unknown_groups()
    }

    fn needs(&self, groups: Groups) -> bool {
        let Groups::IfNeededIn(dir) = groups else { return matches!(groups, Groups::Always) };
        match self
            .handle(dir)
            .ok()
            .and_then(|node| self.mount.client.cached(&self.caller, &Read::Core { node }))
        {
            Some(Ok(Value::Core(core))) => self.caller.may(WRITE | EXECUTE, &core).is_err(),
            _ => false,
        }
    }
}
