//! Importing one name that is not a directory's: keeping what an earlier run has made, or replacing it.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rankfs_client::{file::Access, placed::Placed};
use rankfs_proto::{
    Attr, Caller, Kind, Name,
    expiry::Successor,
    ops::{Change, Expected, NewNode, SetAttr},
};

use super::{
    Importer,
    attributes::{self, pass_on_read, settings_of, times_of},
    contents,
    links::Shared,
    merge::written,
    origins::may_let_more_in,
    records::Arrival,
    replacing::JUST_CHANGED,
    source::{Original, Xattrs},
    stamps::Stamp,
    tally::Done,
};

/// How far the source's clock may be behind the cluster's before a change that kept a file's size and time is missed.
const CLOCK_SLACK_SECONDS: i64 = 2;
const READING: Access = Access { read: true, write: false, execute: false, truncate: false };

/// A name in the file system, and what it held when the importer looked.
pub struct Place {
    pub dir: Arc<Placed>,
    pub stamp: Stamp,
    pub name: Name,
    pub found: Option<Attr>,
    /// A digest of that one's attributes, from before it was judged.
    pub settings: u64,
    /// What an earlier run has brought there.
    pub arrival: Option<Arrival>,
}

impl Importer {
    pub(super) async fn import_file(&self, original: &Arc<Original>, place: Place) -> Result<Done> {
        let (copy, mut done) = (self.links.copy_of(original), None);
        let first = async || {
            let (shared, how) = self.keep_or_copy(original, &place).await?;
            done = Some(how);
            anyhow::Ok(shared)
        };
        let &Shared { handle, ref stamped } = copy.get_or_try_init(first).await?;
        if let Some(done) = done {
            return Ok(done);
        }
        if place.found.as_ref().is_some_and(|found| found.handle.ino == handle.ino) {
            return Ok(Done::Unchanged);
        }
        self.spare_users_work(original, &place).await?;
        let (root, staged) = (&Caller::root(), self.stage.new_name());
        let replaced = self.make_way(&place).await?;
        if let Some(version) = stamped {
            let version = version.lock().await;
            place.stamp.add_to(&self.client, handle, *version).await?;
        }
        let Some(replaced) = replaced else {
            self.client.link(root, handle, place.dir.handle, &place.name).await?;
            return Ok(Done::Linked);
        };
        let linked = self.client.link(root, handle, self.stage.dir, &staged).await?.outcome;
        self.publish((staged, &linked), &place, Some(replaced)).await?;
        Ok(Done::Linked)
    }

    async fn keep_or_copy(&self, original: &Arc<Original>, place: &Place) -> Result<(Shared, Done)> {
        self.spare_users_work(original, place).await?;
        let xattrs = self.xattrs.wanted_of(original)?;
        if let Some(found) = &place.found
            && self.has_contents_of(original, found, place.stamp).await?
            && self.may_update(original, found).await?
            && self.links.may_keep(found, original)
        {
            if self.look_at(found).await? != self.look_of(original)? {
                self.confirm_unchanged(place, found).await?;
            }
            let times = if found.counts.mtime == original.mtime() {
                pass_on_read(&self.client, original, found).await?;
                SetAttr::default()
            } else {
                times_of(original, Some(found))
            };
            let found_xattrs = self.xattrs.found_at(&self.client, found.handle).await?;
            let done =
                Done::updated_if(self.update((found, &found_xattrs), (original, &xattrs), times).await?);
            let passes_on = original.links() > 1 && place.stamp.is_on(&self.client, found).await?;
            let stamped = passes_on.then(|| found.core.version.into());
            return Ok((Shared { handle: found.handle, stamped }, done));
        }
        let (replaced, staged) = (self.make_way(place).await?, self.stage.new_name());
        let copied = async {
            let whole = self.copy_to_stage(original, &xattrs, &staged, place).await?;
            self.publish((staged.clone(), &whole), place, replaced).await?;
            Ok((Shared { handle: whole.handle, stamped: Some(whole.core.version.into()) }, Done::Copied))
        };
        let copied = copied.await;
        if copied.is_err() {
            // The stage's removal takes it otherwise, but that may be days away.
            _ = self.client.unlink(&Caller::root(), self.stage.dir, &staged).await;
        }
        copied
    }

    /// New attributes would go to all of a copy's names, whose originals may since have been parted. So it is copied anew.
    async fn may_update(&self, original: &Original, found: &Attr) -> Result<bool> {
        Ok(found.counts.links <= 1 || self.look_at(found).await? == self.look_of(original)?)
    }

    /// A comparison of its contents may have taken hours.
    async fn confirm_unchanged(&self, place: &Place, found: &Attr) -> Result<()> {
        self.confirm_place(&place.dir).await?;
        let now = super::find(&self.client, place.dir.handle, &place.name).await?;
        let now = now.filter(|it| (it.handle.ino, it.core.version) == (found.handle.ino, found.core.version));
        let is_the_same = match now {
            Some(now) => settings_of(&self.client, &now).await? == place.settings,
            None => false,
        };
        ensure!(is_the_same, JUST_CHANGED);
        Ok(())
    }

    async fn publish(
        &self,
        (name, whole): (Name, &Attr),
        place: &Place,
        replaced: Option<&Attr>,
    ) -> Result<()> {
        let Some(old) = replaced.filter(|_| !self.options.overwrite) else {
            return self.stage.publish(&self.client, (name, whole), place, replaced).await;
        };
        let successor =
            Successor { file: whole.handle.ino, dir: self.stage.dir, name, version: old.core.version };
        self.replacer.replace(old, place, successor).await
    }

    /// For a file whose name a directory is to get. It first gives way to a socket, which nobody can write to.
    pub(super) async fn remove_file(&self, place: &Place, old: &Attr) -> Result<()> {
        let (root, name) = (&Caller::root(), self.stage.new_name());
        let node = NewNode { kind: Kind::Socket, mode: 0, rdev: 0, target: Default::default() };
        let socket = self.client.make(root, self.stage.dir, &name, node).await?.outcome;
        self.publish((name, &socket), place, Some(old)).await?;
        let expected = Expected::exactly(Some((socket.handle.ino, &socket.core)));
        let unlink = Change::Unlink { dir: place.dir.handle, name: place.name.clone(), expected };
        self.client.change(root, unlink).await?.done()?;
        Ok(())
    }

    async fn copy_to_stage(
        &self,
        original: &Arc<Original>,
        xattrs: &Xattrs,
        name: &[u8],
        place: &Place,
    ) -> Result<Attr> {
        let (root, stage, core) = (&Caller::root(), self.stage.dir, &original.core);
        let made = if core.size > 0 {
            let access = Access { write: true, ..READING };
            let (file, made) = self.files.create(root, (stage, name), 0, access, true).await?;
            contents::copy(&self.files, original, &file, &self.tally).await?;
            made
        } else {
            let node = NewNode { kind: core.kind, mode: 0, rdev: core.rdev, target: original.target.clone() };
            self.client.make(root, stage, name, node).await?.outcome
        };
        let times = times_of(original, place.found.as_ref().filter(|found| !found.core.lacks_contents()));
        let (none, last) = (Xattrs::new(), SetAttr { min_version: place.stamp.version(), ..times });
        let applied = attributes::apply(&self.client, (&made, &none), (core, xattrs), last);
        Ok(applied.await?.unwrap_or(made))
    }

    pub(super) async fn has_contents_of(
        &self,
        original: &Arc<Original>,
        found: &Attr,
        stamp: Stamp,
    ) -> Result<bool> {
        let (root, core) = (&Caller::root(), &original.core);
        match found.core.kind {
            kind if kind != core.kind => Ok(false),
            Kind::Symlink => Ok(self.client.readlink(root, found.handle).await? == original.target),
            Kind::File => {
                if (found.core.size, found.counts.mtime) != (core.size, original.mtime())
                    || found.core.lacks_contents()
                {
                    return Ok(false);
                }
                // A size and a time can be given to any file. So they must not be enough to open one to another user,
                // nor to pass over an original or a copy that has been touched since.
                let is_in_doubt = may_let_more_in(original, &found.core)
                    || original.ctime().seconds.saturating_add(CLOCK_SLACK_SECONDS)
                        >= found.counts.ctime.seconds
                    || stamp.is_broken_on(&self.client, found).await?;
                if !(is_in_doubt || self.options.checksum) {
                    return Ok(true);
                }
                self.is_the_same(original, found).await
            }
            _ => Ok(found.core.rdev == core.rdev),
        }
    }

    pub(super) async fn is_the_same(&self, original: &Arc<Original>, found: &Attr) -> Result<bool> {
        contents::is_the_same(original, &self.files.open(&Caller::root(), found.handle, READING).await?.0)
            .await
    }

    /// Returns what is left at the place, for a rename to replace.
    pub(super) async fn make_way<'a>(&self, place: &'a Place) -> Result<Option<&'a Attr>> {
        let Some(found) = &place.found else { return Ok(None) };
        if found.core.kind == Kind::Directory {
            let (dir, name) = (place.dir.handle, place.name.clone());
            let expected =
                place.dir.still_holds(&self.client, found.handle.ino, None).unwrap_or(Expected::Anything);
            let removed =
                self.client.change(&Caller::root(), Change::Rmdir { dir, name, expected }).await?.done();
            return removed
                .map(|_| None)
                .map_err(|error| anyhow::Error::new(error).context("a directory has its name"));
        }
        let holds_nothing =
            !matches!(found.core.kind, Kind::File | Kind::Symlink) || found.core.lacks_contents();
        ensure!(
            self.options.overwrite || holds_nothing || place.stamp.is_on(&self.client, found).await?,
            written(place)
        );
        Ok(Some(found))
    }
}
