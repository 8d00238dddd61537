//! Finding and making names.

use std::time::Instant;

use bytes::Bytes;
use rankfs_fuse::INodeNo;
use rankfs_proto::{
    Core, Entry, Errno, Handle, Kind, Name,
    access::{READ, WRITE},
    ops::NewNode,
    probe::Breach,
};

use super::OpenFile;
use crate::{
    callers::{self, Stack},
    groups::Groups,
    kernel_cache::{Found, HelperLookup, Node, Place},
    serve::{Call, Result, Shared},
};

impl Call {
    /// Asks for no counts, so that it stays cached in a busy directory and works while ranks above are down.
    pub async fn lookup(self, dir: INodeNo, name: Name) -> Result<Found> {
        let (kernel, asked_at) = (&self.mount.kernel, Instant::now());
        if let Some(wanted) = kernel.helper_lookup(self.caller.uid, (dir, &name)) {
            return self.lookup_for_helper(wanted, dir, name).await;
        }
        let mut step =
            self.mount.client.step(&self.caller, self.handle(dir)?, &name).await.map_err(Errno::from);
        if let (Some(obstacle), Err(Errno::NotFound)) =
            (kernel.take_obstacle(self.pid, (dir, &name), asked_at), step.clone())
        {
            step = Ok(obstacle);
        }
        let mut entry = step.as_ref().map(|step| step.entry).map_err(|&errno| self.gone_if_stale(errno));
        let moved_from = match entry {
            Ok(entry) => self.moved_from((dir, &name), entry).await,
            Err(_) => None,
        };
        // The kernel would say EEXIST by itself, though the old name has gone. If it finds nothing, it asks the rank.
        if moved_from.is_some() && callers::renames_without_replacing(self.pid).await == Ok(true) {
            entry = Err(Errno::NotFound);
        }
        let node = kernel.answer_lookup(self.pid, (dir, &name), asked_at, entry, moved_from);
        if node == Err(Errno::NotFound)
            && let Some(found) = self.departed_from(dir, &name).await
        {
            kernel.note_misled(self.pid, &found, callers::waiting_call(self.pid).await);
            return Ok(found);
        }
        let mut node = node?;
        let (handle, mut core) = step.map(|step| (step.entry.handle, step.core))?;
        if self.mount.files.is_open(handle.ino)
            && kernel.renew_permissions(kernel.id(handle.ino), &core).await
        {
            // The kernel takes the size from this answer too, and it may have waited.
            core = self.mount.client.core(&self.caller, handle).await.unwrap_or(core);
        }
        match core.kind {
            Kind::File => {
                core = self.mount.files.core_with_own_writes(handle.ino, core);
            }
            Kind::Directory => {
                kernel.note_arrival(&(dir, name.clone()), asked_at);
                if node == Node::Shared {
                    node = self.node_for_directory((dir, &name), handle.ino).await;
                }
            }
            _ => {}
        }
        Ok(Found { dir, name, handle, core, counts: None, node })
    }

    /// What has just left this name, if the look-up is of the kernel's entry for it.
    pub(super) async fn asks_again_about(&self, dir: INodeNo, name: &Name) -> Option<(Found, Stack)> {
        let found = self.mount.kernel.departed_from(dir, name)?;
        let stack = callers::stack(self.pid).await.filter(|it| it.revalidates() && !it.holds_the_directory());
        Some((found, stack?))
    }

    /// The same, if the caller may be told that it is still there.
    async fn departed_from(&self, dir: INodeNo, name: &Name) -> Option<Found> {
        let (found, stack) = self.asks_again_about(dir, name).await?;
        let is_directory = found.core.kind == Kind::Directory;
        // Any other call would be done with the old name before it could be put right.
        if !(stack.sets_attributes_next(&self.caller, &found.core)
            || self.asks_for_attributes_next(Some(&stack), is_directory).await)
        {
            return None;
        }
        if is_directory {
            return Some(found);
        }
        if stack.walks() || callers::names_a_directory(self.pid).await {
            return None;
        }
        let core = self.core_with_own_writes(found.handle).await.ok()?;
        Some(Found { core, counts: None, ..found })
    }

    /// The directory in which the kernel has just found this inode, if that may have been for the same rename.
    async fn moved_from(&self, place: Place<'_>, found: Entry) -> Option<INodeNo> {
        let kernel = &self.mount.kernel;
        if Breach::KernelAnswersRenames.planted() {
            return None;
        }
        let (from, old) =
            kernel.same_inode_at(self.pid, place, found).or_else(|| self.lent_source(place, found))?;
        if self.are_links([(from, &old), place]).await {
            return None;
        }
        // The thread's last look-up may also have been for an earlier call, since which another has moved the file.
        if !callers::may_be_renaming(self.pid, &old, place.1).await {
            kernel.note_no_rename(self.pid);
            return None;
        }
        Some(from)
    }

    /// A rename in a directory that the caller may not change [is not noticed](crate::cached), and so may have used a lent name
    /// with no look-up. This is that name, if the kernel has the same directory beside this one.
    fn lent_source(&self, (dir, name): Place<'_>, found: Entry) -> Option<(INodeNo, Name)> {
        let loans = self.mount.loans.as_ref().filter(|_| found.kind == Kind::Directory)?;
        let old = self.mount.kernel.name_under(dir, found.handle.ino).filter(|old| **old != *name)?;
        (!loans.has_made_look_up(self.pid, dir, &old)).then_some((dir, old))
    }

    /// Whether one file has both names at once. A rename between the two looks would have changed its ctime.
    async fn are_links(&self, [one, other]: [Place<'_>; 2]) -> bool {
        let look = async |(dir, name): Place<'_>| {
            // The other name's directory may be open to the caller only through one of its groups.
            let lookup = |call: Call| async move {
                Ok(call.mount.client.lookup(&call.caller, call.handle(dir)?, name).await?)
            };
            let attr = self.clone().with_groups(Groups::OnceRefused, lookup).await.ok()?;
            (attr.core.kind != Kind::Directory && attr.counts.links > 1)
                .then_some((attr.handle.ino, attr.counts.ctime))
        };
        let first = look(one).await;
        first.is_some() && first == look(other).await
    }

    /// For the error of a request about a name. Only what has been removed is ever purged, and a disk finds nothing in
    /// a removed directory. Nothing is removed from a snapshot, so there the error means something else.
    pub(super) fn gone_if_stale(&self, error: impl Into<Errno>) -> Errno {
        match error.into() {
            Errno::Stale if self.mount.client.snapshot().is_none() => Errno::NotFound,
            errno => errno,
        }
    }

    async fn lookup_for_helper(&self, wanted: HelperLookup, dir: INodeNo, name: Name) -> Result<Found> {
        let (handle, core, node) = match wanted {
            HelperLookup::Directory => {
                (self.handle(dir)?, Core::new(Kind::Directory, 0o755), Node::HelperDirectory)
            }
            HelperLookup::File(id) if self.mount.kernel.is_look_up_in_vain(self.pid, id) => {
                return Err(Errno::NotFound);
            }
            HelperLookup::File(id) => {
                let handle = self.handle(id)?;
                let mut core = self.core_with_own_writes(handle).await?;
                core.anticipate_size(self.mount.kernel.size_for_helper(id, &name, core.size));
                (handle, core, Node::Shared)
            }
        };
        Ok(Found { dir, name, handle, core, counts: None, node })
    }

    pub async fn make(mut self, dir: INodeNo, name: Name, node: NewNode, umask: u16) -> Result<Found> {
        self.mount.kernel.pauses().note_change(dir, dir);
        self.mount.past.check_not_reserved(&name)?;
        self.caller.umask = umask;
        let made = self.mount.client.make(&self.caller, self.handle(dir)?, &name, node).await;
        Ok(Found::new(dir, name, made.map_err(|error| self.gone_if_stale(error))?.outcome))
    }

    /// A CREATE can be answered only with a file. If another client has given the name to something else since the
    /// kernel looked, the kernel must look again.
    pub async fn create_or_follow(
        mut self,
        dir: INodeNo,
        name: Name,
        mode: u16,
        umask: u16,
        flags: i32,
    ) -> Result<(Found, OpenFile)> {
        self.mount.kernel.pauses().note_change(dir, dir);
        self.mount.past.check_not_reserved(&name)?;
        self.caller.umask = umask;
        let Shared { client, kernel, .. } = &*self.mount;
        loop {
            match self.clone().create(dir, name.clone(), mode, flags).await {
                Err(Errno::Again) => {}
                created => return created.map_err(|errno| self.gone_if_stale(errno)),
            }
            if let Ok(step) = client.step(&self.caller, self.handle(dir)?, &name).await
                && step.entry.kind != Kind::File
            {
                kernel.note_obstacle(self.pid, (dir, name), step.clone(), client.hold(step.entry.handle.ino));
                return Err(Errno::Stale);
            }
        }
    }

    pub async fn link(self, id: INodeNo, dir: INodeNo, name: Name) -> Result<Found> {
        self.mount.kernel.pauses().note_change(dir, dir);
        self.mount.past.check_not_reserved(&name)?;
        let file = self.handle(id)?;
        self.check_lost_binds(id, true).await?;
        self.check_protected_link(file).await.map_err(|errno| self.gone_if_stale(errno))?;
        _ = self.mount.kernel.write_back(id).await;
        self.mount.files.commit_to_name(&self.caller, file.ino).await?;
        let linked = self.mount.client.link(&self.caller, file, self.handle(dir)?, &name).await;
        let attr = linked.map_err(|error| self.gone_if_stale(error))?.outcome;
        self.mount.kernel.note_no_rename_into(dir);
        let mut attr = self.mount.files.with_own_writes(attr).await;
        attr.core.anticipate_size(self.pages(id).size_to_set(self.pid, attr.core.size).await);
        Ok(Found::new(dir, name, attr))
    }

    /// With `fs.protected_hardlinks`, only those who may read and write a file can link to one that is not theirs.
    /// The kernel checks the rest of that rule, but leaves permissions to us.
    async fn check_protected_link(&self, file: Handle) -> Result<()> {
        if self.caller.is_root() {
            return Ok(());
        }
        let core = self.mount.client.core(&self.caller, file).await?;
        let is_allowed = self.caller.owns(&core)
            || self.caller.may(READ | WRITE, &core).is_ok()
            || callers::machine::lets_anybody_link();
        if is_allowed { Ok(()) } else { Err(Errno::NotPermitted) }
    }

    pub async fn readlink(self, id: INodeNo) -> Result<Bytes> {
        let link = self.handle(id)?;
        if self.mount.atimes.files && self.mount.kernel.sealed(id).is_none() {
            self.mount.files.note_read(link);
        }
        Ok(self.mount.client.readlink(&self.caller, link).await?)
    }
}
