//! Look-ups and attributes, and how long the kernel may keep each.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::TryFutureExt;
use rankfs_client::{Read, Step, Value};
use rankfs_fuse::{FileAttr, INodeNo, ReplyEntry};
use rankfs_proto::{
    Attr, Caller, Core, Counts, Entry, Errno, Handle, Kind, Name,
    access::{EXECUTE, WRITE, is_searchable_by_all},
    seal::Seal,
};

use crate::{
    callers::{self, Glance},
    convert,
    fuse::answer::{Answer, FOR_GOOD, GENERATION, NO_CACHING, remember},
    kernel_cache::{Found, HELPER_DIRECTORY, Node, Role, SealedNode},
    live::OldName,
    serve::{Call, Result, Shared},
};

const WRITABLE_BY_OTHERS: u16 = 0o022;

pub enum Lookup {
    Ordinary(Found),
    /// The same, with true counts, which the caller is shown.
    Shown(Found),
    /// A rank makes a name permanent only in a permanent directory that everyone may search.
    Permanent(Found),
    Sealed(INodeNo, Name, Arc<SealedNode>),
    AbsentForGood,
    /// This and the next are the [errors](OldName) that leave the kernel's entry alone.
    Interrupted,
    Refused,
}

impl Call {
    /// A look-up in any directory.
    pub async fn find(self, dir: INodeNo, name: Name) -> Result<Lookup> {
        let is_squashed = self.mount.is_root_squashed && self.caller.is_root();
        match self.clone().find_as_caller(dir, name.clone()).await {
            Err(Errno::Denied)
                if is_squashed && self.mount.kernel.is_the_helper(self.pid)
                    || self.revalidates_for_an_overlay().await =>
            {
                Box::pin(self.find_for_the_mount(dir, name)).await
            }
            found => found,
        }
    }

    /// The helper's walks are the mount's own, and an overlay has judged its user by itself.
    async fn find_for_the_mount(&self, dir: INodeNo, name: Name) -> Result<Lookup> {
        let find = |caller| Call { caller, ..self.clone() }.find_as_caller(dir, name.clone()).err_into();
        Ok(self.mount.client.for_itself(self.handle(dir)?, EXECUTE, find).await?)
    }

    async fn find_as_caller(self, dir: INodeNo, name: Name) -> Result<Lookup> {
        if let Some(loans) = self.recall() {
            return Ok(loans
                .answer_recalls_look_up(self.pid, (dir, name))
                .await
                .map_or(Lookup::Interrupted, Lookup::Ordinary));
        }
        if let Some(answer) = self.find_bound_entry(dir, &name).await.transpose()?.and_then(instead) {
            return Ok(answer);
        }
        self.restore_what_it_dropped((dir, &name));
        if let Some(found) = self.find_by_alias(dir, &name).await? {
            return Ok(Lookup::Ordinary(found));
        }
        if let Some(parent) = self.mount.kernel.sealed(dir) {
            return self.find_sealed(dir, &parent, name).await;
        }
        if let Some(tree) = self.mount.kernel.tree_of(dir) {
            tree.note_loose_name(dir, &name);
        }
        let mut had = self.mount.kernel.possible_directory_at(dir, &name);
        let found = self.clone().lookup(dir, name.clone()).await;
        if matches!(found, Err(Errno::NotFound)) && self.would_detach_mounts(dir, &name).await {
            return Ok(Lookup::Interrupted);
        }
        // The kernel may have sent this before it moved the entry, which it would drop at its new place.
        if had.is_none()
            && found.is_ok()
            && let Some(gone) = self.mount.kernel.just_gone_from(&(dir, name.clone()))
            && Box::pin(callers::stack(self.pid)).await.is_some_and(|stack| stack.revalidates())
        {
            had = Some(gone);
        }
        if let Some((id, ino)) = had
            && found.as_ref().map_or_else(|errno| *errno == Errno::NotFound, |found| found.handle.ino != ino)
        {
            match instead(self.answer_old_name(id, (dir, &name), found.is_err()).await) {
                None => self.mount.kernel.note_dropped(id, (dir, &name)),
                Some(answer) => return Ok(answer),
            }
        }
        let for_binds = match &found {
            Ok(Found { node: Node::Departed(_), .. }) => OldName::Truth,
            Ok(found) if dir != HELPER_DIRECTORY => {
                self.mind_binds(&(dir, name), Some(found.handle.ino)).await?
            }
            Err(Errno::NotFound) => self.mind_binds(&(dir, name), None).await?,
            _ => OldName::Truth,
        };
        if let Some(answer) = instead(for_binds) {
            return Ok(answer);
        }
        let found = found?;
        Ok(match found.core.seal {
            _ if matches!(found.node, Node::Shared | Node::Moved(_))
                && !matches!(found.core.seal, Seal::Permanent | Seal::Top)
                && dir != HELPER_DIRECTORY
                && self.mount.may_show_wrong_counts(&self.caller, &found)
                && Glance::at(self.pid).shows_kept_counts() =>
            {
                Box::pin(self.with_true_counts(found)).await?
            }
            _ if found.node != Node::Shared => Lookup::Ordinary(found),
            Seal::Permanent => Lookup::Permanent(found),
            Seal::Top => Lookup::Sealed(dir, found.name, self.top_node(found.handle, found.core).await?),
            _ => Lookup::Ordinary(found),
        })
    }

    /// For a `statx` that takes all from its last look-up, as each of `fuse-overlayfs` does. A lent name would have none,
    /// so none is lent for a while.
    async fn with_true_counts(&self, found: Found) -> Result<Lookup> {
        if self.mount.kernel.is_the_helper(self.pid)
            || callers::stack(self.pid).await.is_some_and(|stack| stack.walks())
        {
            return Ok(Lookup::Ordinary(found));
        }
        if self.mount.kernel.note_statx_from_memory() {
            self.mount.loans.iter().for_each(|loans| loans.doubt_all());
        }
        match self.mount.files.getattr(&self.caller, found.handle).await {
            Ok(Attr { core, counts, .. }) => Ok(Lookup::Shown(Found { core, counts: Some(counts), ..found })),
            // It has just been removed and purged, and the look-up has come before that.
            Err(Errno::Stale) => Ok(Lookup::Ordinary(found)),
            Err(errno) => Err(errno),
        }
    }

    async fn find_sealed(self, dir: INodeNo, parent: &SealedNode, name: Name) -> Result<Lookup> {
        let Attr { handle, ref core, .. } = parent.attr;
        parent.tree.check_not_lost()?;
        let is_name_kept = self.mount.sealed.kernel_decides || is_searchable_by_all(core);
        let found = self.mount.client.sealed_lookup(&self.caller, handle, &name).await.map_err(Errno::from);
        let place = (dir, name.clone());
        if matches!(found, Ok(_) | Err(Errno::NotFound))
            && let Some(answer) =
                instead(self.mind_binds(&place, found.as_ref().ok().map(|attr| attr.handle.ino)).await?)
        {
            return Ok(answer);
        }
        match found {
            Ok(attr)
                if matches!(attr.core.kind, Kind::File | Kind::Directory | Kind::Symlink)
                    && !self.mount.must_keep_entry(&place).await =>
            {
                let role = Role::Fixed { parent: handle.ino, is_name_kept };
                let token = self.mount.client.token(attr.handle.ino);
                Ok(Lookup::Sealed(dir, name, SealedNode::new(parent.tree.clone(), attr, role, token)))
            }
            // These stay ordinary.
            Ok(_) => {
                parent.tree.note_loose_name(dir, &name);
                self.lookup(dir, name).await.map(Lookup::Ordinary)
            }
            Err(Errno::NotFound) => {
                parent.tree.note_loose_name(dir, &name);
                if is_name_kept { Ok(Lookup::AbsentForGood) } else { Err(Errno::NotFound) }
            }
            Err(errno) => Err(errno),
        }
    }

    /// Must come before the rank is asked about a sealed file. If that was made outside a confined credential's
    /// path, and linked into the tree, only its token shows that the credential may read it.
    pub fn restore_token(&self, node: &SealedNode) {
        if let Some(token) = node.token {
            self.mount.client.learn_token(token);
        }
    }

    /// For a request for its attributes.
    pub async fn check_sealed(&self, node: &SealedNode, for_opening: bool) -> Result<()> {
        if for_opening {
            return Ok(());
        } else if self.is_asked_to_write(&node.attr.core).await {
            return Err(Errno::NotPermitted);
        }
        self.check_squashed(&node.attr.core).await?;
        if self.mount.sealed.kernel_decides {
            Ok(())
        } else {
            self.check_privileged_walk(&node.attr.core).await
        }
    }

    /// For what was not reached through a sealed tree. It may still be in one, by another name or since it was reached.
    pub async fn check_not_sealed(&self, handle: Handle, core: &Core) -> Result<()> {
        let is_sealed = may_be_sealed(core)
            && (core.seal.is_top() || self.mount.client.is_sealed(&self.caller, handle).await?);
        if is_sealed { Err(Errno::NotPermitted) } else { Ok(()) }
    }

    /// For the attributes of such an inode.
    pub async fn check_not_asked_to_write(&self, attr: &Attr) -> Result<()> {
        if may_be_sealed(&attr.core) && self.is_asked_to_write(&attr.core).await {
            self.check_not_sealed(attr.handle, &attr.core).await?;
        }
        Ok(())
    }

    /// Whether the kernel wants these attributes to answer `access` for writing. Then this is our only chance to refuse.
    pub async fn is_asked_to_write(&self, core: &Core) -> bool {
        let caller = &self.caller;
        let may_be_allowed = caller.may(WRITE, core).is_ok()
            || caller.has_unknown_groups() && core.mode & WRITABLE_BY_OTHERS != 0;
        self.mount.sealed.guards_access
            && may_be_allowed
            && callers::may_ask_about_rights(self.pid)
            && callers::rights_asked_about(self.pid).await.is_some_and(|wanted| wanted & WRITE != 0)
    }
}

/// What a look-up is told in place of the truth.
fn instead(answer: OldName) -> Option<Lookup> {
    match answer {
        OldName::Truth => None,
        OldName::Mislead(found) => Some(Lookup::Ordinary(*found)),
        OldName::Interrupt => Some(Lookup::Interrupted),
        OldName::Refuse => Some(Lookup::Refused),
    }
}

/// A pipe, a socket or a device can be written to even if it is.
fn may_be_sealed(core: &Core) -> bool {
    core.seal.has_marks() && matches!(core.kind, Kind::File | Kind::Directory)
}

impl Shared {
    /// Whether to find out if a look-up is for a `statx` from memory. That takes a look in `/proc`. While nobody makes such
    /// calls it is spared, unless the answer would have no times at all, or a directory's old ones.
    fn may_show_wrong_counts(&self, caller: &Caller, found: &Found) -> bool {
        let kept = self.kernel.last_counts(self.kernel.id(found.handle.ino));
        let is_current = || {
            let cached = self.client.cached(caller, &Read::GetAttr { node: found.handle });
            matches!(cached, Some(Ok(Value::Attr(attr))) if attr.counts.ctime == kept.ctime)
        };
        self.kernel.has_statx_from_memory()
            || kept.ctime == Counts::default().ctime
            || found.core.kind == Kind::Directory && !is_current()
    }

    /// Whether the kernel has a file here from before the seal, on which a mount or an overlay may rest. A sealed file's own
    /// node id would have it drop that entry.
    async fn must_keep_entry(&self, place: &(INodeNo, Name)) -> bool {
        let Some((id, found_at)) = self.kernel.file_at(place) else { return false };
        self.kernel.sealed(id).is_none()
            && (self.sealed.may_be_a_layer.load(Relaxed)
                || Box::pin(self.may_be_mounted_on(place, found_at)).await)
    }

    /// Only with the name, since every look-up would spoil the inode number again. And only if no check of them needs our word.
    pub fn keeps_attributes_of(&self, node: &SealedNode) -> bool {
        let core = &node.attr.core;
        let needs_our_word = self.sealed.guards_access || self.hides_acl_from_kernel(core);
        node.is_name_kept() && (!needs_our_word || core.kind == Kind::Symlink)
    }
}

/// With the thread that asked.
impl Answer<(u32, Lookup)> for ReplyEntry {
    fn answer(self, mount: &Shared, (pid, lookup): (u32, Lookup)) {
        if !matches!(&lookup, Lookup::Ordinary(found) if found.core.kind == Kind::File) {
            mount.loans.iter().for_each(|loans| _ = loans.review());
        }
        match lookup {
            Lookup::Ordinary(found) => {
                let Found { handle, ref core, node, .. } = found;
                let lendable =
                    (core.kind == Kind::Directory && node == Node::Shared && core.seal == Seal::None)
                        .then(|| Step { entry: Entry { handle, kind: core.kind }, core: core.clone() });
                let (place, attr) = ((found.dir, found.name.clone()), remember(mount, found));
                mount.kernel.note_given(pid, place.clone(), attr.ino);
                let answer =
                    |is_lent| self.entry_with_ttls(&NO_CACHING, &kept_if(is_lent), &attr, GENERATION);
                match mount.loans.as_ref().zip(lendable) {
                    Some((loans, step)) => loans.answer_look_up(pid, place, (attr.ino, step), answer),
                    None => answer(false),
                }
            }
            Lookup::Shown(found) => {
                let (place, links) = ((found.dir, found.name.clone()), found.counts.map_or(0, |it| it.links));
                let attr = FileAttr { nlink: links.max(1), ..remember(mount, found) };
                if attr.nlink == 1 {
                    mount.kernel.note_one_link(attr.ino, pid);
                }
                mount.kernel.note_given(pid, place, attr.ino);
                self.entry(&NO_CACHING, &attr, GENERATION)
            }
            Lookup::Permanent(found) => {
                self.entry_with_ttls(&NO_CACHING, &FOR_GOOD, &remember(mount, found), GENERATION)
            }
            Lookup::Sealed(dir, name, node) => {
                let (attr, is_name_kept) = (node.attr.clone(), node.is_name_kept());
                let keeps_attributes = mount.keeps_attributes_of(&node);
                let id = mount.kernel.remember_sealed(dir, name.clone(), node);
                mount.kernel.note_given(pid, (dir, name), id);
                // This answer gives the node id as the inode number. If they differ, `stat` must ask once.
                let is_exact = keeps_attributes && id == mount.kernel.id(attr.handle.ino);
                let counts = Counts { links: attr.counts.links.max(1), ..attr.counts };
                let attr = mount.attr_to_keep(id, &attr.core, &counts);
                self.entry_with_ttls(&kept_if(is_exact), &kept_if(is_name_kept), &attr, GENERATION);
            }
            Lookup::Interrupted => self.error(rankfs_fuse::Errno::EINTR),
            Lookup::Refused => self.error(rankfs_fuse::Errno::from_i32(libc::ENOMEM)),
            Lookup::AbsentForGood => {
                let nothing = convert::file_attr(INodeNo(0), &Core::new(Kind::File, 0), &Counts::default());
                self.entry_with_ttls(&NO_CACHING, &FOR_GOOD, &nothing, GENERATION);
            }
        }
    }
}

fn kept_if(is_kept: bool) -> Duration {
    if is_kept { FOR_GOOD } else { NO_CACHING }
}
