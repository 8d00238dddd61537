//! Attributes, plain and extended.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rankfs_client::{StatFs, contents::SizeFor, file::CAPABILITIES};
use rankfs_fuse::{INodeNo, XattrFlags};
use rankfs_proto::{
    Attr, Core, Errno, Handle, Ino, Kind, Name,
    acl::Which,
    attr::{SET_GID, SET_UID},
    ops::{SetAttr, XattrMode},
};

use super::{OpenFile, open_files::Group};
use crate::{
    callers::{self, CHECK},
    quotas::QUOTAS,
    sealed::control,
    serve::{Call, Result},
};

/// An attribute of the mount's top directory, which no listing shows, with counts of the mount's work so far.
const COUNTERS: &[u8] = b"system.rankfs.counters";

const PATIENCE_WITH_A_CHECK: Duration = Duration::from_millis(20);

/// A value or a list of names, and the room that the caller has for it. No room asks for the size.
pub struct Xattr {
    pub bytes: Bytes,
    pub room: u32,
}

impl Xattr {
    pub fn list(names: &[Name], room: u32) -> Xattr {
        Xattr { bytes: names.iter().flat_map(|name| name.iter().copied().chain([0])).collect(), room }
    }
}

impl Call {
    /// The kernel names an opening only when it wants the size for itself. It shows those attributes to
    /// nobody, and must keep them.
    pub async fn getattr(self, id: INodeNo, for_opening: bool) -> Result<Attr> {
        let (kernel, asked_at) = (&self.mount.kernel, Instant::now());
        let _reading = for_opening.then(|| self.pages(id).note_reader_at_the_end(self.pid));
        let purpose = if kernel.has_readers(id) { SizeFor::Reading } else { SizeFor::Showing };
        let found = self.mount.files.getattr_for(&self.caller, self.handle(id)?, purpose).await;
        let found = found
            .map(|attr| self.with_mapped_stores(id, self.mount.files.with_own_read(attr, Some(self.pid))));
        if let Ok(attr) = &found
            && attr.core.kind == Kind::File
        {
            let showing = self.show_size(id, &attr.core);
            if for_opening {
                self.pages(id).guard_a_seek(self.pid, attr.core.size, showing).await?;
            } else {
                showing.await;
            }
        }
        match found {
            Ok(attr) if for_opening => Ok(kernel.answer_size(id, attr)),
            Ok(attr) => Ok(kernel.answer_stat(id, self.pid, attr)),
            Err(Errno::Stale) if !for_opening => kernel.last_attributes(id, asked_at).ok_or(Errno::Stale),
            Err(errno) => Err(errno),
        }
    }

    async fn show_size(&self, id: INodeNo, core: &Core) {
        let showing = async {
            // The helper's touch brings the owner and mode that the discarded answer had.
            if self.pages(id).show(self.pid, core.size).await {
                // A seek needs no permission, and holds the lock for which that touch waits.
                let seeks = async {
                    tokio::time::sleep(PATIENCE_WITH_A_CHECK).await;
                    callers::seeks(self.pid).await == Ok(true)
                };
                tokio::select! {
                    biased;
                    _ = self.mount.kernel.renew_permissions(id, core) => {}
                    true = seeks => {}
                }
            }
        };
        // A check of permissions needs no size, and may hold the lock for which the helper waits.
        let is_only_a_check = async {
            tokio::time::sleep(PATIENCE_WITH_A_CHECK).await;
            callers::waits_in(self.pid, CHECK).await == Ok(true)
        };
        tokio::select! {
            biased;
            () = showing => {}
            true = is_only_a_check => {}
        }
    }

    /// For the helper's request under the file's lock, which removes nothing.
    pub async fn fence(self, id: INodeNo) -> Result<()> {
        self.pages(id).fence().await.and(Err(Errno::Unsupported))
    }

    pub(super) async fn core_with_own_writes(&self, file: Handle) -> Result<Core> {
        Ok(self.mount.files.core_with_own_writes(file.ino, self.mount.client.core(&self.caller, file).await?))
    }

    pub async fn setattr(mut self, id: INodeNo, mut set: SetAttr) -> Result<Attr> {
        self.mount.kernel.pauses().note_change(id, id);
        // A program can itself make the look that marks a truncation as a caller's, and then write.
        if let Some(size) = set.size.filter(|_| set.opened)
            && self.mount.kernel.possible_sizes(id).contains(&size)
            && callers::truncates_to(self.pid, size).await != Ok(true)
        {
            return self.refuse_truncation(id, size).await;
        }
        if set.size.is_some() || set.uid.is_some() {
            self.learn_groups_if_set_gid(id);
        }
        let (kernel, handle) = (&self.mount.kernel.clone(), self.handle(id)?);
        if kernel.is_touch(&set) {
            let (pages, core) = (self.pages(id), self.core_with_own_writes(handle));
            let core = pages.answer_touch(self.pid, core).await?;
            return kernel.answer_touch(id, core).ok_or(Errno::Stale);
        }
        kernel.check_not_misled(self.pid, id).await?;
        self.check_next_step(id, true).await?;
        if !set.opened {
            self.check_lost_binds(id, true).await?;
        }
        self.clear_set_id_before_setattr(id, &set).await?;
        self.restore_set_gid(id, &mut set).await;
        if set.atime.is_some() {
            kernel.set_last_read(id, None);
        }
        // A later write-back would move the time again, and take the set-id bits. During a truncation the kernel writes
        // nothing back.
        let sets_id = set.mode.is_some_and(|mode| mode & (SET_UID | SET_GID) != 0);
        if (set.mtime.is_some() || sets_id) && set.size.is_none() {
            kernel.write_back(id).await?;
        }
        let (pages, is_file) = (self.pages(id), kernel.directory(id).is_none());
        let truncation = set.size.map(|_| pages.begin_truncation(self.pid));
        // A truncation orders the writes of an `open` with `O_TRUNC` after all earlier ones, which saves them a request.
        let openings = if set.size.is_some() { self.own_writable_openings(handle.ino) } else { Vec::new() };
        let mut attr = self.mount.files.setattr(&self.caller, handle, set).await?;
        if let Some(truncation) = truncation {
            openings.iter().for_each(|open| open.file.note_begun());
            pages.answer_truncation(truncation, self.pid, attr.core.size).await;
        } else if is_file {
            attr.core.anticipate_size(pages.size_to_set(self.pid, attr.core.size).await);
        }
        Ok(kernel.answer_setattr(id, attr))
    }

    fn own_writable_openings(&self, file: Ino) -> Vec<Arc<OpenFile>> {
        self.caller.job().map_or_else(Vec::new, |job| self.mount.open_files.all_in(Group::Writers(file, job)))
    }

    /// For what may be the kernel's own truncation, after a write that failed. If the file has that size, a caller has what it
    /// asked for.
    pub async fn refuse_truncation(self, id: INodeNo, size: u64) -> Result<Attr> {
        let attr = self.mount.files.getattr(&self.caller, self.handle(id)?).await?;
        if attr.core.size == size {
            let pages = self.pages(id);
            pages.answer_truncation(pages.begin_truncation(self.pid), self.pid, attr.core.size).await;
            Ok(self.mount.kernel.answer_setattr(id, attr))
        } else {
            // The kernel ignores the error of its own truncation, and most programs repeat theirs after this one.
            Err(Errno::Interrupted)
        }
    }

    pub async fn statfs(self, id: INodeNo) -> Result<StatFs> {
        // This may connect to the data pool, which starts threads. So it goes on as a task, and not on a poller's thread.
        tokio::task::yield_now().await;
        self.note_possible_layer().await;
        if let Some(loans) = &self.mount.loans {
            loans.note_statfs(self.pid).await;
        }
        Ok(match self.handle(id) {
            Ok(node) if self.may_have_quotas(id, node).await => {
                self.mount.client.statfs_at(&self.caller, node).await?
            }
            _ => self.mount.client.statfs(&self.caller).await?,
        })
    }

    pub async fn getxattr(self, id: INodeNo, name: Name, room: u32) -> Result<Xattr> {
        if (id, &*name) == (INodeNo::ROOT, COUNTERS) {
            let group_reads = self.mount.recent_groups.reads();
            let requests = self.mount.client.stats().requests_sent;
            let (trips, followed) = self
                .mount
                .intake
                .get()
                .map_or((0, 0), |it| (it.readers.requests(), it.readers.local_requests()));
            let counters =
                format!("trips={trips} requests={requests} followed={followed} group_reads={group_reads}");
            return Ok(Xattr { bytes: counters.into(), room });
        }
        if *name == *QUOTAS.as_bytes() {
            return Ok(Xattr { bytes: self.quota_report(id).await?, room });
        }
        if *name == *crate::whereabouts::WHEREABOUTS.as_bytes() {
            return Ok(Xattr { bytes: self.whereabouts(id)?, room });
        }
        if *name == *control::SEAL.as_bytes() {
            return Ok(Xattr { bytes: self.seal_report(id)?, room });
        }
        let (handle, name) = (self.handle(id)?, supported(&name)?);
        if self.is_sealed_without_xattrs(id) {
            return Err(Errno::NoAttribute);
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
        Ok(Xattr::list(&names, room))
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
        self.check_lost_binds(id, true).await?;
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

/// Programs that are told of no other kind of access list, such as that of NFSv4, fall back to POSIX's.
fn supported(name: &Name) -> Result<&Name> {
    if name.starts_with(b"system.") && Which::named(name).is_none() {
        Err(Errno::Unsupported)
    } else {
        Ok(name)
    }
}
