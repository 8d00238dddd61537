//! Judging by access lists in the kernel's place, which saves [a trip at each step of a path](super::acls).
//!
//! The kernel goes by a [wide mode](crate::kernel_cache::names::wide_modes), and so refuses nobody whom a list lets in. Most calls
//! go on to a request, which is judged by the list. But the kernel alone answers `access`, `chdir`, a watch, `..`, the opening of a
//! pipe, and all that an overlay's users do. Its request for the attributes is the only chance to refuse those.
//!
//! That request does not say which rights are wanted, so `/proc` is read, unless the list gives the caller all that the mode does.
//! A check that cannot be made out needs all of that.

use std::{future::ready, sync::atomic::Ordering::Relaxed, time::Duration};

use rankfs_fuse::{FileAttr, INodeNo, ReplyAttr};
use rankfs_proto::{
    Caller, Core, Counts, Errno, Kind,
    access::{EXECUTE, READ, WRITE},
    attr::STICKY,
    powers::FOWNER,
};

use crate::{
    callers::{self, Check, Glance},
    convert,
    fuse::answer::Answer,
    groups::Groups,
    kernel_cache::names::wide_modes::wide_mode,
    serve::{Call, Result, Shared},
    snapshots::is_past,
};

const ALL: u16 = READ | WRITE | EXECUTE;

/// The answer to a request for attributes. None makes the kernel begin its walk again.
pub struct Told(pub Option<(FileAttr, Duration)>);

impl Shared {
    /// Whether the inode has a list of which the kernel knows nothing.
    pub fn hides_acl_from_kernel(&self, core: &Core) -> bool {
        !self.kernel_checks_acls && core.acl_in_force().is_some()
    }

    /// For any answer that the kernel may keep.
    pub fn attr_to_keep(&self, id: INodeNo, core: &Core, counts: &Counts) -> FileAttr {
        FileAttr { perm: self.mode_to_keep(core), ..convert::file_attr(id, core, counts) }
    }

    pub fn mode_to_keep(&self, core: &Core) -> u16 {
        if self.hides_acl_from_kernel(core) { wide_mode(core) } else { core.mode }
    }

    /// Whether the mode that the kernel or an overlay has may let in somebody whom the inode does not.
    pub fn needs_judging(&self, id: INodeNo, core: &Core) -> bool {
        self.hides_acl_from_kernel(core)
            || !self.kernel_checks_acls && self.may_be_a_layer() && self.kernel.has_had_a_wide_mode(id)
    }

    /// Whether the kernel may still go by a wide mode from before the inode's latest change, even if it has no list now. The
    /// notices for older requests can make it drop any number of newer answers, so no answer can be relied on to refuse.
    pub fn doubts_kept_mode(&self, id: INodeNo) -> bool {
        !self.kernel_checks_acls && !is_past(id) && self.kernel.may_keep_an_old_wide_mode(id)
    }

    pub fn may_be_a_layer(&self) -> bool {
        self.sealed.may_be_a_layer.load(Relaxed)
    }

    /// For a request that [needs judging](Self::needs_judging). True if it can be answered with the true mode at once.
    pub fn passes_unjudged(&self, caller: &Caller, glance: &Glance, id: INodeNo, core: &Core) -> bool {
        if self.may_be_a_layer() || !self.list_agrees(caller, glance, core) {
            return false;
        } else if wide_mode(core) == core.mode {
            return true;
        } else if is_past(id) {
            self.kernel.drop_pending_answers(id);
            return true;
        }
        self.kernel.try_to_show_true_mode(id, caller.thread.0)
    }

    /// Whether the list allows whatever the kernel could let this caller do with no further request.
    fn list_agrees(&self, caller: &Caller, glance: &Glance, core: &Core) -> bool {
        let thread = caller.thread.0;
        if caller.uid == core.uid || caller.is_root() {
            return caller.uid == core.uid || callers::overrides_every_mode(thread);
        }
        // Anything more on these takes a request that is judged by the list, but for `access`.
        let to_look = match core.kind {
            _ if self.sealed.kernel_decides => None,
            Kind::File => Some(READ),
            Kind::Directory => Some(READ | EXECUTE),
            _ => None,
        };
        let agrees = |caller: &Caller| {
            caller.has_rights(rights_by_mode(caller, core), core)
                || to_look.is_some_and(|rights| caller.has_rights(rights, core))
                    && glance.asks_about_no_rights()
        };
        agrees(caller)
            || self.recent_groups.caller(thread, caller.uid, caller.gid).is_ok_and(|it| agrees(&it))
    }
}

/// The most that the kernel may give one who is not the owner.
fn rights_by_mode(caller: &Caller, core: &Core) -> u16 {
    let (group, others) = (core.mode >> 3 & ALL, wide_mode(core) & ALL);
    match (caller.in_group(core.gid), caller.has_unknown_groups()) {
        (true, _) => group,
        (false, true) => group | others,
        (false, false) => others,
    }
}

impl Call {
    /// The last thing for a request for attributes that names no opening. It gives the mode to answer with.
    pub async fn judge(&self, id: INodeNo, core: &Core) -> Result<u16> {
        let (mount, thread) = (&*self.mount, self.pid);
        let passes = || {
            !mount.needs_judging(id, core)
                || mount.passes_unjudged(&self.caller, &Glance::at(thread), id, core)
        };
        if !mount.doubts_kept_mode(id) && passes() {
            return Ok(core.mode);
        }
        Box::pin(async {
            let (kernel, wide) = (&mount.kernel, wide_mode(core));
            if mount.doubts_kept_mode(id) {
                if self.caller.is_root() && kernel.is_the_helper(thread) {
                    kernel.note_helpers_check(id, core);
                    return Ok(wide);
                }
                kernel.make_keep_mode(id, core, thread).await;
            }
            let is_in_doubt = mount.doubts_kept_mode(id);
            if !is_in_doubt && !mount.needs_judging(id, core) {
                return Ok(core.mode);
            }
            let to_look = if core.kind == Kind::Directory { EXECUTE } else { READ };
            match Check::of(thread, core.kind).await {
                // No request follows there: names are kept, and the kernel opens directories and files by itself.
                Ok(Some(Check { is_an_overlays_own: true, wanted, .. })) if mount.sealed.kernel_decides => {
                    let judge =
                        |call: Call| ready(call.caller.may(wanted.unwrap_or(ALL), core).map(|()| wide));
                    return self.clone().with_groups(Groups::OnceRefused, judge).await;
                }
                Ok(Some(check)) => return self.judge_check(&check, core, is_in_doubt).map(|()| wide),
                Err(_)
                    if mount.may_be_a_layer()
                        || is_in_doubt && self.caller.may(to_look, core).is_err()
                        || !mount.list_agrees(&self.caller, &Glance::at(thread), core) =>
                {
                    return Err(Errno::Denied);
                }
                _ if wide == core.mode => {}
                _ if is_past(id) => kernel.drop_pending_answers(id),
                _ => kernel.show_true_mode(id, thread),
            }
            Ok(core.mode)
        })
        .await
    }

    fn judge_check(&self, check: &Check, core: &Core, is_in_doubt: bool) -> Result<()> {
        let by_kept_mode = |caller| if is_in_doubt { ALL } else { rights_by_mode(caller, core) };
        // A sealed tree's own mount judges no opening, and the ranks take any root for privileged.
        let is_judged_again = matches!(core.kind, Kind::File | Kind::Directory)
            && !(check.may_be_final || check.is_for_an_overlays_user)
            && !(self.caller.is_root() || self.mount.sealed.kernel_decides);
        if check.is_an_overlays_own || check.wanted.is_none() && is_judged_again {
            return Ok(());
        }
        let identity = check.identity_of(self.pid);
        let is_allowed = match identity.as_ref() {
            Ok(own) if check.is_for_an_overlays_user || own.user.uid == self.caller.uid => {
                let most = match check.is_for_an_overlays_user {
                    // The overlay's mode may be from when the inode had a list.
                    true if core.acl_in_force().is_none() => ALL,
                    _ => by_kept_mode(&own.user),
                };
                let is_the_owner = own.user.uid == core.uid;
                if check.is_for_an_overlays_user
                    && check.takes_a_name
                    && core.mode & !wide_mode(core) & STICKY != 0
                    && !(is_the_owner || own.has_capability(FOWNER, core))
                {
                    return Err(Errno::NotPermitted);
                }
                is_the_owner || check.is_passed_by(own, core, most)
            }
            _ if check.is_for_an_overlays_user => false,
            // The kernel acts with credentials that it keeps for somebody else.
            _ => self.caller.may(check.wanted.unwrap_or(by_kept_mode(&self.caller)), core).is_ok(),
        };
        if is_allowed { Ok(()) } else { Err(Errno::Denied) }
    }
}

impl Answer<Told> for ReplyAttr {
    fn answer(self, _: &Shared, Told(told): Told) {
        match told {
            Some((attr, kept_for)) => self.attr(&kept_for, &attr),
            None => self.error(rankfs_fuse::Errno::ESTALE),
        }
    }
}
