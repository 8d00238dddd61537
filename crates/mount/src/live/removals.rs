//! Removing and replacing names.

use std::time::Instant;

use rankfs_client::{Read, Step, Value};
use rankfs_fuse::{INodeNo, RenameFlags};
use rankfs_proto::{
    Errno, Handle, Ino, Kind, Name,
    access::WRITE,
    ops::{Change, Expected, RenameMode},
};
use tokio::time::timeout;

use crate::{
    kernel_cache::{PATIENCE_UNDER_A_LOCK, Place},
    serve::{Call, Result, Shared},
};

#[derive(PartialEq, Eq)]
pub enum Unlinked {
    Yes,
    /// Nothing was done. The kernel is to come again, and be given a stand-in.
    NotYet,
}

impl Call {
    pub async fn unlink(self, dir: INodeNo, name: Name) -> Result<Unlinked> {
        self.mount.kernel.pauses().note_change(dir, dir);
        let (handle, place) = (self.handle(dir)?, (dir, name.clone()));
        self.check_lost_binds_at(&place).await?;
        let _region = self.lock_region_at(handle, &name).await?;
        let unlink = |expected| Change::Unlink { dir: handle, name: name.clone(), expected };
        let unlinked = self.unlinking((dir, &name), unlink).await?;
        if unlinked == Unlinked::Yes {
            self.mount.kernel.note_no_file_at(&place);
        }
        Ok(unlinked)
    }

    pub async fn rmdir(self, dir: INodeNo, name: Name) -> Result<Unlinked> {
        self.mount.kernel.pauses().note_change(dir, dir);
        if let Some(loans) = &self.mount.loans {
            loans.check_not_lent(&(dir, name.clone()))?;
        }
        let (handle, name) = (self.handle(dir)?, self.behind_alias(dir, &name).await?);
        let found = self.mount.client.own_step(handle, &name).await;
        let rmdir = |expected| Change::Rmdir { dir: handle, name: name.clone(), expected };
        let unlinked = self.unlinking((dir, &name), rmdir).await?;
        let (Unlinked::Yes, Ok(found)) = (&unlinked, found) else { return Ok(unlinked) };
        // The removal does not know this if its look-up was given a stand-in.
        self.mount.kernel.note_removed_from(dir, found.entry.handle.ino);
        // The kernel may have it under an earlier parent too, where a job's `getcwd` would still find it.
        if let Some(id) = self.mount.kernel.movable_to(dir, found.entry.handle.ino) {
            let dropping = tokio::spawn(async move { self.mount.drop_entry_if_removed(id).await });
            // The helper may need a lock that this call holds. Then only `getcwd` is old, until just after the answer.
            _ = timeout(PATIENCE_UNDER_A_LOCK, dropping).await;
        }
        Ok(unlinked)
    }

    pub async fn rename(
        self,
        from: (INodeNo, Name),
        to: (INodeNo, Name),
        flags: RenameFlags,
    ) -> Result<Unlinked> {
        self.mount.kernel.pauses().note_change(from.0, to.0);
        if self.mount.kernel.is_the_helper(self.pid) {
            return self.answer_helpers_rename(&from, &to).map(|()| Unlinked::Yes);
        }
        self.mount.rehearsals.end(self.pid);
        let mode = match flags {
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            RenameFlags::RENAME_WHITEOUT => return Err(self.refuse_whiteout().await),
            _ if flags.is_empty() => RenameMode::Replace,
            _ => return Err(Errno::Invalid),
        };
        self.mount.past.check_not_reserved(&to.1)?;
        if let Some(loans) = &self.mount.loans {
            loans.check_not_lent(&from).and(loans.check_not_lent(&to))?;
        }
        self.check_lost_binds_at(&from).await?;
        self.check_lost_binds_at(&to).await?;
        self.mount.kernel.note_no_rename_into(from.0);
        self.mount.kernel.note_no_rename_into(to.0);
        let (from_name, to_name) =
            (self.behind_alias(from.0, &from.1).await?, self.behind_alias(to.0, &to.1).await?);
        // The kernel has the directory under its alias too, and would take one of the two for dead.
        if (from.0, &from_name) == (to.0, &to_name) && from.1 != to.1 {
            return Err(Errno::Busy);
        }
        let (source, target) = ((self.handle(from.0)?, &*from_name), (self.handle(to.0)?, &*to_name));
        let _region = self.lock_region_at(source.0, source.1).await?;
        self.commit_named(source).await?;
        if mode == RenameMode::Exchange {
            self.commit_named(target).await?;
        }
        let leaves = mode != RenameMode::Exchange;
        let kept_file = self.open_file_at(&from, source);
        let departure = leaves.then(|| self.mount.kernel.begin_departure(from.clone(), kept_file)).flatten();
        let rename = |replaced| Change::Rename {
            from_dir: source.0,
            from_name: from_name.clone(),
            to_dir: target.0,
            to_name: to_name.clone(),
            mode,
            expected: [Expected::Anything, replaced],
        };
        let unlinked = match mode {
            RenameMode::Replace => self.unlinking((to.0, &to_name), rename).await?,
            _ => {
                self.mount.kernel.note_no_rename(self.pid);
                self.change_names(rename(Expected::Anything)).await.map(|()| Unlinked::Yes)?
            }
        };
        if unlinked == Unlinked::Yes {
            if let Some(departure) = departure {
                departure.note_end();
            }
            self.mount.kernel.note_arrival(&to, Instant::now());
            self.mount.kernel.note_rename(self.pid, from, to, mode == RenameMode::Exchange);
        }
        Ok(unlinked)
    }

    /// For a name that the kernel has just looked up.
    fn file_at(&self, (dir, name): (Handle, &[u8])) -> Option<Ino> {
        match self.mount.client.cached(&self.caller, &Read::Step { dir, name: Name::new(name) })? {
            Ok(Value::Step(Step { entry, .. })) if entry.kind != Kind::Directory => Some(entry.handle.ino),
            _ => None,
        }
    }

    fn open_file_at(&self, asked: &(INodeNo, Name), place: (Handle, &[u8])) -> Option<INodeNo> {
        let Shared { files, kernel, .. } = &*self.mount;
        // The cache may have lost what the rename's own look-up found.
        let file = kernel.file_given_at(self.pid, asked).or_else(|| self.file_at(place))?;
        files.is_open(file).then(|| kernel.id(file))
    }

    /// So that the file is whole when it appears under another name. It fails while a full store keeps it from that.
    async fn commit_named(&self, (dir, name): (Handle, &[u8])) -> Result<()> {
        let kernel = &self.mount.kernel;
        if kernel.may_have_any_stores()
            && let Ok(step) = self.mount.client.step(&self.caller, dir, name).await
        {
            _ = kernel.write_back(kernel.id(step.entry.handle.ino)).await;
        }
        self.mount.files.commit_named(&self.caller, (dir, name)).await
    }

    async fn change_names(&self, change: Change) -> Result<()> {
        let changed = self.mount.client.change_as_found(&self.caller, change).await;
        changed.map(drop).map_err(|error| self.gone_if_stale(error))
    }

    /// Runs a change that takes this name from whatever has it. `change` is told what that must be.
    async fn unlinking(&self, place: Place<'_>, change: impl FnOnce(Expected) -> Change) -> Result<Unlinked> {
        let kernel = &self.mount.kernel;
        kernel.note_no_rename_into(place.0);
        let look_up = async {
            Some(self.mount.client.step(&self.caller, self.handle(place.0).ok()?, place.1).await.ok()?.entry)
        };
        let removal = kernel.begin_removal(self.pid, place, look_up).await;
        if let Some(victim) = removal.victim_in_doubt().await
            && self.check_remove(place.0, victim).await.is_ok()
        {
            removal.repeat_with_stand_in();
            return Ok(Unlinked::NotYet);
        }
        // A directory has no contents, so its version never rises.
        let expected = removal.directory.map_or(Expected::Anything, |ino| Expected::Node(ino, 0));
        let change = change(expected);
        // The kernel would take the directory for dead, though it stays.
        if removal.directory.is_some() && renames_to_the_same_name(&change) {
            removal.repeat_with_stand_in();
            return Ok(Unlinked::NotYet);
        }
        let file =
            removal.victim.or_else(|| Some(kernel.id(self.file_at((self.handle(place.0).ok()?, place.1))?)));
        let removing = async {
            self.change_names(change).await?;
            if let Some(victim) = removal.victim_with_one_link() {
                // The removal is made, so it can neither fail nor wait for a lock that it holds. At worst a `link` by descriptor
                // is refused, until the file is next looked up.
                _ = timeout(PATIENCE_UNDER_A_LOCK, self.renew_links(victim)).await;
            }
            Ok(())
        };
        match removal.run(removing).await {
            Err(Errno::Again) => {
                removal.repeat_with_stand_in();
                return Ok(Unlinked::NotYet);
            }
            outcome => outcome?,
        }
        if let Some(dir) = removal.directory {
            kernel.note_removed_from(place.0, dir);
        }
        if let Some(file) = file {
            kernel.note_lost_name(file);
            self.end_watches_if_deleted(file);
        }
        Ok(Unlinked::Yes)
    }

    /// For a removal that has been made with no stand-in, and that the kernel has yet to count.
    async fn renew_links(&self, file: INodeNo) {
        if self.links_of(file).await.is_ok_and(|links| links > 0) {
            // While a write may be changing the kernel's size, it is made to discard each look-up's answer.
            self.pages(file).note_earlier_calls_have_ended();
            self.mount.kernel.give_spare_link(file).await;
        }
    }

    async fn links_of(&self, file: INodeNo) -> Result<u32> {
        Ok(self.mount.client.getattr(&self.caller, self.handle(file)?).await?.counts.links)
    }

    /// For a file that has lost a name here, or has been closed. The watches end in the background.
    pub(super) fn end_watches_if_deleted(&self, file: INodeNo) {
        if self.mount.kernel.may_be_kept_for_a_watch(file) {
            let call = self.clone();
            tokio::spawn(async move {
                let is_deleted = async { call.links_of(file).await == Ok(0) };
                call.mount.kernel.end_watches(file, is_deleted).await;
            });
        }
    }

    /// A stand-in makes the kernel drop the file's own entry, and whatever is mounted on it. Not everyone may do that.
    async fn check_remove(&self, dir: INodeNo, file: INodeNo) -> Result<()> {
        let client = &self.mount.client;
        let dir = client.core(&self.caller, self.handle(dir)?).await?;
        client.may(&self.caller, WRITE, &dir)?;
        self.caller.check_sticky(&dir, &client.core(&self.caller, self.handle(file)?).await?)
    }
}

/// The kernel sends such a rename only if its two look-ups of the name found different nodes.
fn renames_to_the_same_name(change: &Change) -> bool {
    matches!(change, Change::Rename { from_dir, from_name, to_dir, to_name, .. }
        if (from_dir.ino, from_name) == (to_dir.ino, to_name))
}
