//! Attributes, plain and extended.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use bytes::Bytes;
use fuser::{INodeNo, XattrFlags};
use rankfs_client::{StatFs, contents::SizeFor, file::CAPABILITIES};
use rankfs_proto::{
    Attr, Core, Errno, Ino, Kind, Name,
    access::WRITE,
    acl::Which,
    attr::{SET_GID, SET_UID},
    ops::{SetAttr, XattrMode},
};

use super::{OpenFile, open_files::Group};
use crate::{
    kernel::PATIENCE_UNDER_A_LOCK,
    process::{self, UNSEEN},
    sealed::control,
    serve::{Call, Result, Shared},
};

/// An attribute of the mount's top directory, which no listing shows, with counts of the mount's work so far.
const COUNTERS: &[u8] = b"system.rankfs.counters";

/// A value or a list of names, and the room that the caller has for it. No room asks for the size.
pub struct Xattr {
    pub bytes: Bytes,
    pub room: u32,
}

impl Call {
    /// The kernel names an opening only when it wants the size for itself. It shows those attributes to
    /// nobody, and must keep them.
    pub async fn getattr(self, id: INodeNo, for_opening: bool) -> Result<Attr> {
        let (kernel, asked_at) = (&self.mount.kernel, Instant::now());
        let purpose = if kernel.has_readers(id) { SizeFor::Reading } else { SizeFor::Showing };
        let found = self.mount.files.getattr_for(&self.caller, self.handle(id)?, purpose).await;
        let found = found
            .map(|attr| self.with_mapped_stores(id, self.mount.files.with_own_read(attr, Some(self.pid))));
        if let Ok(attr) = &found
            && attr.core.kind == Kind::File
        {
            // A notice makes the kernel discard this answer, and unlike the helper's look-up it brings no owner or mode instead.
            let needs_more_than_a_notice = || {
                kernel.has_readers(id)
                    && kernel.may_end_before(id, attr.core.size)
                    && kernel.may_lack_permissions(id, &attr.core)
            };
            if for_opening || kernel.may_have_pages(id) || needs_more_than_a_notice() {
                kernel.show_size(id, attr.core.size).await;
            } else if kernel.has_readers(id) {
                self.show_reader(id, attr.handle, attr.core.size).await?;
            }
        }
        if found.as_ref().is_ok_and(|attr| self.mount.core_to_keep(attr.core.clone()) != attr.core) {
            kernel.drop_pending_answers(id);
        }
        match found {
            Ok(attr) if for_opening => Ok(kernel.answer_size(id, attr)),
            Ok(attr) => Ok(kernel.answer_stat(id, self.pid, attr)),
            Err(Errno::Stale) if !for_opening => kernel.last_attributes(id, asked_at).ok_or(Errno::Stale),
            Err(errno) => Err(errno),
        }
    }

    pub async fn setattr(mut self, id: INodeNo, set: SetAttr) -> Result<Attr> {
        // A program can itself make the look that marks a truncation as a caller's, and then write.
        if let Some(size) = set.size.filter(|_| set.opened && self.pid != UNSEEN)
            && self.mount.kernel.possible_sizes(id).contains(&size)
            && process::writes(self.pid).await
        {
            return self.refuse_truncation(id, size).await;
        }
        if set.size.is_some() || set.uid.is_some() {
            self.learn_groups_if_set_gid(id);
        }
        let (kernel, handle) = (&self.mount.kernel.clone(), self.handle(id)?);
        if kernel.is_touch(&set) {
            let has_pages = kernel.may_have_pages(id);
            let turn =
                if has_pages || kernel.has_readers(id) { Some(kernel.size_turn(id).await) } else { None };
            let core = self.core_with_own_writes(handle).await?;
            if let Some(turn) = turn.as_ref().filter(|_| !has_pages && kernel.is_mappable(id)) {
                kernel.grow_to(turn, id, core.size).await;
            }
            kernel.make_way_for(id, core.size).await?;
            turn.into_iter().for_each(|turn| kernel.keep_turn_for_touch(turn, self.pid));
            return kernel.answer_touch(id, core).ok_or(Errno::Stale);
        }
        kernel.check_not_misled(self.pid, id).await?;
        // A later write-back would move the time again, and take the set-id bits. During a truncation the kernel writes
        // nothing back.
        let sets_id = set.mode.is_some_and(|mode| mode & (SET_UID | SET_GID) != 0);
        if (set.mtime.is_some() || sets_id) && set.size.is_none() {
            kernel.write_back(id).await?;
        }
        // The kernel will put zeros from its own size on. Giving it the true one first may need a write-back, which this call holds up.
        if let Some(size) = set.size.filter(|_| kernel.may_have_pages(id))
            && let Ok(core) = self.core_with_own_writes(handle).await
            && core.size < size
            && kernel.may_end_before(id, core.size)
        {
            _ = tokio::time::timeout(PATIENCE_UNDER_A_LOCK, kernel.grow_before_change(id, core.size)).await;
        }
        // A truncation orders the writes of an `open` with `O_TRUNC` after all earlier ones, which saves them a request.
        let openings = if set.size.is_some() { self.own_writable_openings(handle.ino) } else { Vec::new() };
        let mut attr = self.mount.files.setattr(&self.caller, handle, set).await?;
        if set.size.is_some() {
            openings.iter().for_each(|open| open.file.note_begun());
            kernel.outwait_notices(id).await;
            return Ok(kernel.answer_truncation(id, self.pid, attr));
        }
        if kernel.may_have_pages(id) {
            attr.core.size = kernel.size_for_change(id, self.pid, attr.core.size).await;
        } else {
            kernel.grow_before_change(id, attr.core.size).await;
        }
        let attr = kernel.answer_setattr(id, attr);
        Ok(Attr { core: self.mount.core_to_keep(attr.core), ..attr })
    }

    fn own_writable_openings(&self, file: Ino) -> Vec<Arc<OpenFile>> {
        self.caller.job().map_or_else(Vec::new, |job| self.mount.open_files.all_in(Group::Writers(file, job)))
    }

    /// For what may be the kernel's own truncation, after a write that failed. If the file has that size, or had it
    /// when an unseen caller looked, a caller has what it asked for: whatever else is there was written afterwards.
    pub async fn refuse_truncation(self, id: INodeNo, size: u64) -> Result<Attr> {
        let attr = self.mount.files.getattr(&self.caller, self.handle(id)?).await?;
        if attr.core.size == size
            || (self.pid == UNSEEN && self.mount.kernel.size_at_unseen_look(id) == Some(size))
        {
            Ok(self.mount.kernel.answer_truncation(id, self.pid, attr))
        } else {
            Err(Errno::Invalid)
        }
    }

    pub async fn access(self, id: INodeNo, wanted: u16) -> Result<()> {
        if let Some(node) = self.mount.kernel.sealed(id) {
            return self.access_sealed(&node, wanted);
        }
        let (client, handle) = (&self.mount.client, self.handle(id)?);
        let core = client.core(&self.caller, handle).await?;
        client.may(&self.caller, wanted, &core)?;
        if wanted & WRITE == 0 { Ok(()) } else { self.check_not_sealed(handle, &core).await }
    }

    pub async fn statfs(self) -> Result<StatFs> {
        // This may connect to the data pool, which starts threads. So it goes on as a task, and not on a follower's thread.
        tokio::task::yield_now().await;
        Ok(self.mount.client.statfs(&self.caller).await?)
    }

    pub async fn getxattr(self, id: INodeNo, name: Name, room: u32) -> Result<Xattr> {
        if (id, &*name) == (INodeNo::ROOT, COUNTERS) {
            let (trips, group_reads) = (self.mount.trips.load(Relaxed), self.mount.recent_groups.reads());
            let requests = self.mount.client.stats().requests_sent;
            let followed = self.mount.readers.get().map_or(0, |readers| readers.followed_answers());
            let counters =
                format!("trips={trips} requests={requests} followed={followed} group_reads={group_reads}");
            return Ok(Xattr { bytes: counters.into(), room });
        }
        if *name == *control::SEAL.as_bytes() {
            return Ok(Xattr { bytes: self.seal_report(id)?, room });
        }
        let (handle, name) = (self.handle(id)?, supported(&name)?);
        if self.is_sealed_without_xattrs(id) {
            return Err(Errno::NoAttribute);
        }
        if (self.pid, &**name, room) == (UNSEEN, CAPABILITIES, 0) && self.mount.files.is_open(handle.ino) {
            self.mount.kernel.answer_unseen_look(id, self.core_with_own_writes(handle).await?.size).await;
        }
        match self.mount.files.getxattr(&self.caller, handle, name).await {
            Err(errno) if self.is_purged_without_xattrs(id, errno) => Err(Errno::NoAttribute),
            bytes => Ok(Xattr { bytes: bytes?, room }),
        }
    }

    pub async fn listxattrs(self, id: INodeNo, room: u32) -> Result<Xattr> {
        let acls = || self.mount.kernel.last_core(id).iter().flat_map(|core| core.acls.names()).collect();
        let names = if self.is_sealed_without_xattrs(id) {
            acls()
        } else {
            match self.mount.files.listxattrs(&self.caller, self.handle(id)?).await {
                Err(errno) if self.is_purged_without_xattrs(id, errno) => acls(),
                names => names?,
            }
        };
        Ok(Xattr { bytes: names.iter().flat_map(|name| name.iter().copied().chain([0])).collect(), room })
    }

    /// Nothing keeps a working directory from being purged, and no second walk would find another. It goes by its
    /// last attributes, as a `stat` does.
    fn is_purged_without_xattrs(&self, id: INodeNo, error: Errno) -> bool {
        error == Errno::Stale
            && self.mount.client.snapshot().is_none()
            && self.mount.kernel.directory(id).is_some_and(|attr| !attr.core.has_xattrs)
    }

    /// `ls -l` and `cp -a` ask this of every file, and the client caches a sealed file's attributes only by name.
    fn is_sealed_without_xattrs(&self, id: INodeNo) -> bool {
        self.mount.kernel.fixed(id).is_some_and(|node| !node.attr.core.has_xattrs)
    }

    pub async fn setxattr(
        self,
        id: INodeNo,
        name: Name,
        value: Option<Bytes>,
        flags: XattrFlags,
    ) -> Result<()> {
        if control::is_command(&name) {
            return self.run_command(id, name, value.ok_or(Errno::Unsupported)?).await;
        }
        let mode = match flags {
            XattrFlags::XATTR_CREATE => XattrMode::Create,
            XattrFlags::XATTR_REPLACE => XattrMode::Replace,
            _ => XattrMode::Any,
        };
        let handle = self.handle(id)?;
        // A later write-back would take them away.
        if value.is_some() && *name == *CAPABILITIES {
            self.mount.kernel.write_back(id).await?;
        }
        let takes_capabilities = value.is_none() && *name == *CAPABILITIES;
        let changed = self.mount.files.setxattr(&self.caller, handle, supported(&name)?, value, mode).await;
        match changed {
            // The kernel tries this in the caller's name before a write, a truncation or a chown, even one that will be
            // refused. The rank takes them with the change itself, and this is the only error that lets it go on.
            Err(Errno::NotPermitted) if takes_capabilities => Err(Errno::Unsupported),
            changed => changed,
        }
    }
}

impl Shared {
    /// For attributes that the kernel keeps and does not show. It takes the set-gid bit from a new program by what it last
    /// heard of the directory, which is old unless it checks permissions. So it must know of no set-gid directory.
    pub fn core_to_keep(&self, core: Core) -> Core {
        let is_hidden = core.kind == Kind::Directory && !self.kernel_checks_permissions;
        if is_hidden { Core { mode: core.mode & !SET_GID, ..core } } else { core }
    }
}

/// Programs that are told of no other kind of access list, such as that of NFSv4, fall back to POSIX's.
fn supported(name: &Name) -> Result<&Name> {
    if name.starts_with(b"system.") && Which::named(name).is_none() {
        Err(Errno::Unsupported)
    } else {
        Ok(name)
    }
}
