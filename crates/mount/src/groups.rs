//! A caller's supplementary groups, which are not in its request.
//!
//! Reading them from `/proc` costs more than the rest of a request, and a copy could outlive a thread's membership. So
//! they are read only when the answer depends on them. An operation first runs with
//! [unknown groups](rankfs_proto::Caller::with_unknown_groups), which allows only what members and others both may do.
//! If that is refused, it runs again with the real ones, and then with any [powers](crate::live::containers::powers).

use std::{
    mem,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rankfs_client::{Read, Value};
use rankfs_fuse::INodeNo;
use rankfs_proto::{
    Caller, Core, Errno,
    access::{EXECUTE, WRITE},
    acl,
    attr::SET_GID,
    ops::SetAttr,
};

use crate::{
    callers::{self, Known, LOOK_AGAIN_AFTER, Unknown},
    serve::{Call, Result},
};

/// In a tree that only a group opens, every step of every path depends on the groups. So they are kept for this long,
/// but only for a thread that cannot change them. To lose one in that time it must run a set-user-id program or enter
/// a user namespace, and it gains nothing by that which it could not have opened a moment before.
const KEPT_FOR: Duration = Duration::from_millis(1);
const SLOTS: usize = 256;

/// The groups that were last read, for a few threads.
pub struct RecentGroups {
    slots: Box<[Mutex<Option<Reading>>]>,
    reads: AtomicU64,
}

struct Reading {
    pid: u32,
    caller: Caller,
    expires_at: Instant,
}

impl RecentGroups {
    pub fn new() -> RecentGroups {
        RecentGroups { slots: (0..SLOTS).map(|_| Mutex::default()).collect(), reads: AtomicU64::new(0) }
    }

    /// How often `/proc` has been read.
    pub fn reads(&self) -> u64 {
        self.reads.load(Relaxed)
    }

    pub fn caller(&self, pid: u32, uid: u32, gid: u32) -> Known<Caller> {
        let (slot, now) = (&self.slots[pid as usize % SLOTS], Instant::now());
        if let Some(last) = &*slot.lock()
            && (last.pid, last.caller.uid, last.caller.gid) == (pid, uid, gid)
            && now < last.expires_at
        {
            return Ok(last.caller.clone());
        }
        self.reads.fetch_add(1, Relaxed);
        let membership = callers::membership(pid, uid, gid)?.ok_or(Unknown::Hidden)?;
        let caller = Caller { uid, gid, groups: membership.groups.into(), ..Caller::root() };
        *slot.lock() = (!membership.can_change).then(|| Reading {
            pid,
            caller: caller.clone(),
            expires_at: now + KEPT_FOR,
        });
        Ok(caller)
    }
}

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

    /// The same goes for an access list, which sets the mode.
    pub fn to_set_xattr(name: &[u8]) -> Groups {
        if name == acl::ACCESS { Groups::Always } else { Groups::OnceRefused }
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
            self.await_groups().await;
        }
        let mut knows_powers = matches!(groups, Groups::Always);
        if knows_powers {
            Box::pin(self.learn_powers()).await;
        }
        loop {
            let refusal = match operation(self.clone()).await {
                Err(refusal @ (Errno::Denied | Errno::NotPermitted)) => refusal,
                outcome => return outcome,
            };
            if !self.await_groups().await
                && (mem::replace(&mut knows_powers, true) || !Box::pin(self.learn_powers()).await)
            {
                return Err(refusal);
            }
        }
    }

    /// Says whether anything was learned.
    pub fn learn_groups(&mut self) -> bool {
        self.look_at_groups() == Ok(true)
    }

    /// The same, but it waits while the mount is short of descriptors. A member would be refused otherwise.
    async fn await_groups(&mut self) -> bool {
        loop {
            match self.look_at_groups() {
                Err(Unknown::Failed) => Box::pin(tokio::time::sleep(LOOK_AGAIN_AFTER)).await,
                learned => return learned == Ok(true),
            }
        }
    }

    fn look_at_groups(&mut self) -> Known<bool> {
        if !self.caller.has_unknown_groups() {
            return Ok(false);
        }
        self.caller.groups =
            self.mount.recent_groups.caller(self.pid, self.caller.uid, self.caller.gid)?.groups;
        Ok(!self.caller.has_unknown_groups())
    }

    fn needs(&self, groups: Groups) -> bool {
        let Groups::IfNeededIn(dir) = groups else { return matches!(groups, Groups::Always) };
        self.cached_core(dir).is_some_and(|core| self.caller.may(WRITE | EXECUTE, &core).is_err())
    }

    /// For a change to a file's contents or owner, after which its set-group-id bit may stay only for a member.
    pub fn learn_groups_if_set_gid(&mut self, file: INodeNo) {
        if self.caller.has_unknown_groups()
            && self.cached_core(file).is_none_or(|core| core.mode & SET_GID != 0)
        {
            self.learn_groups();
        }
    }

    fn cached_core(&self, id: INodeNo) -> Option<Core> {
        match self.mount.client.cached(&self.caller, &Read::Core { node: self.handle(id).ok()? })? {
            Ok(Value::Core(core)) => Some(core),
            _ => None,
        }
    }
}
