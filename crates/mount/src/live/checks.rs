//! A directory's attributes.
//!
//! The kernel asks for them at each step of a path, in the same words as for a `stat`. A `stat` needs the counts and times,
//! which only the directory's own rank has. A check needs only what other ranks keep shadows of, and must not wait for
//! rank 0. Only the thread's call or its stack in the kernel tells the two apart, so those are read if
//! the rank is slow, or if the directory changes so often that each step would be a request.

use std::{pin::pin, time::Duration};

use rankfs_client::{Read, Receipt};
use rankfs_fuse::{FileHandle, INodeNo};
use rankfs_proto::{Attr, Caller, Core, Errno, Kind, access::EXECUTE};
use tokio::time::timeout;

use super::judging::Told;
use crate::{
    callers::{self, CHECK, Glance},
    convert,
    fuse::answer::{FOR_GOOD, NO_CACHING},
    kernel_cache::{HELPER_DIRECTORY, names::loans::Loans},
    serve::{Call, Result, Shared},
    snapshots::is_past,
};

const PATIENCE: Duration = Duration::from_millis(25);
/// A function of the kernel.
const WALK: &str = "link_path_walk";

impl Call {
    /// The mount's loans, if this request is the helper's, for a recall.
    pub fn recall(&self) -> Option<&Loans> {
        self.mount.loans.as_deref().filter(|loans| loans.is_recalling(self.pid))
    }

    /// For any GETATTR.
    pub async fn tell_attributes(self, id: INodeNo, file: Option<FileHandle>) -> Result<Told> {
        let (call, mount) = (self.clone(), &self.mount);
        let as_told = |attr: &Attr| (convert::shown(attr.handle.ino), attr.core.clone(), attr.counts);
        let ((shown, core, counts), kept_for) = match mount.kernel.fixed(id) {
            _ if is_past(id) => (call.past_attributes(id).await?, NO_CACHING),
            _ if mount.is_an_outsider(self.pid) => (as_told(&call.getattr(id, false).await?), NO_CACHING),
            Some(node) => {
                call.check_sealed(&node, file.is_some()).await?;
                (as_told(&node.attr), if mount.keeps_attributes_of(&node) { FOR_GOOD } else { NO_CACHING })
            }
            None => match call.answer_getattr(id, file).await? {
                Some(attr) => (as_told(&attr), NO_CACHING),
                None => return Ok(Told(None)),
            },
        };
        let mut attr = mount.attr_to_keep(shown, &core, &counts);
        if file.is_none() {
            attr.perm = self.judge(id, &core).await?;
        }
        Ok(Told(Some((attr, kept_for))))
    }

    /// None makes the kernel begin its walk again.
    async fn answer_getattr(self, id: INodeNo, file: Option<FileHandle>) -> Result<Option<Attr>> {
        let Shared { kernel, loans, .. } = &*self.mount;
        let Some(loans) = loans.as_ref().filter(|_| id != HELPER_DIRECTORY && kernel.directory(id).is_some())
        else {
            return self.getattr_or_check(id, file).await;
        };
        if loans.is_recalling(self.pid) {
            return Ok(loans.answer_recalls_check(self.pid, id));
        }
        loans.begin_check(self.pid, self.privileged(), id).await;
        let Some(attr) = self.getattr_or_check(id, file).await? else { return Ok(None) };
        loans.end_check(self.pid, id, &attr.core).await;
        Ok(Some(attr))
    }

    /// The caller with its groups, if the kernel lets it through directories that the ranks do not.
    fn privileged(&self) -> Option<Caller> {
        let is_privileged = if self.caller.is_root() {
            self.mount.is_root_squashed
        } else {
            callers::may_override_modes(self.pid)
        };
        is_privileged.then(|| {
            let mut call = self.clone();
            call.learn_groups();
            call.caller
        })
    }

    async fn getattr_or_check(&self, id: INodeNo, file: Option<FileHandle>) -> Result<Option<Attr>> {
        let (kernel, pid) = (&self.mount.kernel, self.pid);
        kernel.check_not_misled(pid, id).await?;
        let Some(known) = kernel.directory(id) else {
            let attr = self.clone().getattr(id, file.is_some()).await?;
            if let Some(open) = file.and_then(|file| self.mount.open_files.get(file).ok()) {
                // A read through the cache that begins beyond this size would find the end, and never reach us.
                if open.file.is_unreadable() {
                    return Err(Errno::Io);
                }
                self.note_size_asked(&open, &attr).await;
            }
            if file.is_none() {
                self.check_not_asked_to_write(&attr).await?;
            }
            self.check_squashed(&attr.core).await?;
            // A file that is reached through `/proc/self/fd` has had no look-up.
            if kernel.has_new_permissions(id) {
                let is_open = self.mount.files.is_open(attr.handle.ino);
                if (is_open || self.needs_the_helpers_check(id) && !kernel.is_the_helper(pid))
                    && callers::waits_in(pid, CHECK).await == Ok(true)
                {
                    if is_open {
                        kernel.renew_permissions(id, &attr.core).await;
                    } else {
                        kernel.make_keep_mode(id, &attr.core, pid).await;
                    }
                }
            }
            return Ok(Some(attr));
        };
        if id == HELPER_DIRECTORY {
            return Ok(Some(known));
        }
        self.check_next_step(id, false).await?;
        self.rehearse_if_renaming().await;
        kernel.await_pauses(pid, id).await;
        self.mount.bound_entries.await_move_for(pid).await;
        if self.mount.vouch_for_way_to(id, &mut Receipt::default()).is_none() {
            self.follow_moves_above(id).await?;
        }
        let attr = self.directory_attr(id).await?;
        self.check_not_asked_to_write(&attr).await?;
        self.check_squashed(&attr.core).await?;
        self.check_privileged_walk(&attr.core).await?;
        if self.needs_the_helpers_check(id) {
            if kernel.is_the_helper(pid) {
                kernel.note_helpers_check(id, &attr.core);
                return Ok(Some(attr));
            }
            kernel.make_keep_mode(id, &attr.core, pid).await;
        }
        if kernel.may_judge_by_old_permissions(id, pid).await
            && callers::waits_in(pid, WALK).await == Ok(true)
        {
            kernel.note_second_walk(pid).await;
            return Ok(None);
        }
        if kernel.may_take_old_permissions(id) && self.surely_fails_check(&attr.core).await {
            return Err(Errno::Denied);
        }
        Ok(Some(attr))
    }

    /// Whether the kernel may judge by old rights unless the helper asks first. That is refused its list, so it needs capabilities.
    fn needs_the_helpers_check(&self, id: INodeNo) -> bool {
        self.mount.kernel.may_take_old_permissions(id) && callers::overrides_every_mode(std::process::id())
    }

    /// Whether the thread is in a check of this directory, which the kernel would fail if it took these attributes in.
    async fn surely_fails_check(&self, dir: &Core) -> bool {
        let Ok(Some(check)) = callers::Check::of(self.pid, dir.kind).await else { return false };
        // Under an overlay the kernel may go by other ids than the thread's own.
        !(check.is_for_an_overlays_user || check.is_an_overlays_own)
            && check.wanted == Some(EXECUTE)
            && check.identity_of(self.pid).is_ok_and(|it| {
                (it.user.uid, it.user.gid) == (self.caller.uid, self.caller.gid)
                    && !check.is_passed_by(&it, dir, EXECUTE)
            })
    }

    /// The kernel answers `access` and `chdir` by itself, and lets root do anything. Its check is our only chance to refuse.
    pub async fn check_squashed(&self, core: &Core) -> Result<()> {
        let client = &self.mount.client;
        if self.caller.is_root()
            && self.mount.is_root_squashed
            && let Some(wanted) = callers::rights_asked_about(self.pid).await
            && client.may(&self.caller, wanted, core) == Err(Errno::Denied)
        {
            return Err(Errno::Denied);
        }
        Ok(())
    }

    /// A [privileged](Self::privileged) caller's look-up would be refused, and an old kernel then drops the entry, with all that
    /// is mounted inside. To refuse the check before it drops nothing.
    pub async fn check_privileged_walk(&self, dir: &Core) -> Result<()> {
        let is_closed_to =
            |caller: &Caller| self.mount.client.may(caller, EXECUTE, dir) == Err(Errno::Denied);
        if dir.kind != Kind::Directory || !is_closed_to(&self.caller) {
            return Ok(());
        }
        let Some(caller) = self.privileged().filter(is_closed_to) else { return Ok(()) };
        let mut call = Call { caller, ..self.clone() };
        let is_refused = !self.mount.kernel.is_the_helper(self.pid)
            && callers::stack(self.pid)
                .await
                .is_some_and(|stack| stack.walks() && !stack.is_under_an_overlay())
            && (!Box::pin(call.learn_powers()).await || is_closed_to(&call.caller));
        // Its groups may yet be found out by the look-up.
        if is_refused && !call.caller.has_unknown_groups() { Err(Errno::Denied) } else { Ok(()) }
    }

    async fn directory_attr(&self, id: INodeNo) -> Result<Attr> {
        let (client, kernel, node) = (&self.mount.client, &self.mount.kernel, self.handle(id)?);
        let mut whole = pin!(self.clone().getattr(id, false));
        let mut is_damaged = false;
        if client.cached(&self.caller, &Read::GetAttr { node }).is_some() || kernel.is_time_to_ask(id) {
            match timeout(PATIENCE, &mut whole).await {
                // Damage may have taken only the counts, which a check does without.
                Ok(Err(Errno::Io)) => is_damaged = true,
                Ok(attr) => return attr,
                Err(_) => kernel.note_wait_in_vain(),
            }
        }
        let is_a_check = match self.mount.loans {
            // The call is far cheaper to read than the stack.
            _ if !self.mount.may_be_a_layer() && Glance::at(self.pid).shows_no_attributes() => Ok(true),
            Some(_) => callers::checker_waits_in(self.pid, CHECK).await,
            None => callers::waits_in(self.pid, CHECK).await,
        };
        if is_a_check == Ok(true)
            && let Ok(core) = client.core(&self.caller, node).await
            && let Some(attr) = kernel.answer_check(id, self.pid, core)
        {
            return Ok(attr);
        }
        if is_damaged { Err(Errno::Io) } else { whole.await }
    }
}
