//! Leaving alone what users have done to a copy, by its directory's [record](super::records).
//!
//! | Since it arrived | The original is the same | The original has changed |
//! |---|---|---|
//! | The copy is the same | Nothing to do | It is brought up to date |
//! | It has been removed, renamed or given other attributes | [`Kept`] | It stays as it is, and the name fails |
//! | It has been written or replaced | It stays as it is, and the name fails | The same |

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use rankfs_proto::{Attr, Kind, Name, ops::SetAttr};
use tokio::task::spawn_blocking;

use super::{
    Importer, attributes,
    files::Place,
    origins,
    records::{LOOK, Look, State, UNFINISHED},
    source::{Original, Xattrs},
};

/// No failure: a user has changed the copy, and the source has nothing new for it. It has the original's state, if that
/// differs from the record all the same.
#[derive(Debug, thiserror::Error)]
#[error("it has been {0} in rankfs")]
pub struct Kept(pub &'static str, pub Option<State>);

/// To move the copy away is no remedy: that is a rename like any user's, and is kept too.
const REMEDY: &str = "make the two the same by hand, or use --overwrite";
const BOTH_HAVE_CHANGED: &str = "its source has changed, and so have its copy's attributes";

/// For a name that holds contents which no import has put there.
pub fn written(place: &Place) -> String {
    let remedy = if place.arrival.is_some() { REMEDY } else { "move that away, or use --overwrite" };
    format!("a file that was written in rankfs, or moved there, has its name: {remedy}")
}

pub struct Guarded {
    pub has_changed: bool,
    /// For [`Importer::note_look`], once the directory has been filled.
    unnoted: Option<Look>,
}

impl Importer {
    pub(super) fn look_of(&self, original: &Original) -> Result<Look> {
        Ok(Look::of(&original.core, &self.xattrs.wanted_of(original)?, original.mtime()))
    }

    pub(super) async fn look_at(&self, found: &Attr) -> Result<Look> {
        Ok(Look::of(
            &found.core,
            &self.xattrs.found_at(&self.client, found.handle).await?,
            found.counts.mtime,
        ))
    }

    /// Comes before anything is done to a name, and fails if users have changed what it held.
    pub(super) async fn spare_users_work(&self, original: &Arc<Original>, place: &Place) -> Result<()> {
        if self.options.overwrite {
            return Ok(());
        }
        let (arrival, found) = match (place.arrival, &place.found) {
            (None, None) => return Ok(()),
            (None, Some(found)) => return self.spare_unrecorded(original, place, found).await,
            (Some(arrival), None) => {
                ensure!(
                    state_of_all(&place.name, original).await? == arrival.state,
                    "its source has changed, and it has been removed or renamed in rankfs: copy by hand what is wanted of it, or use --overwrite"
                );
                bail!(Kept("removed or renamed", None));
            }
            (Some(arrival), Some(found)) => (arrival, found),
        };
        if found.core.kind == Kind::Directory {
            let is_its_copy = Look::of_directory(found.handle) == arrival.look
                || origins::is_copy_of(&self.client, original, found).await?;
            ensure!(
                is_its_copy,
                "another directory has its name: move its copy back there, or use --overwrite"
            );
            return Ok(());
        }
        let (look, wanted) = (self.look_at(found).await?, self.look_of(original)?);
        // Whether the contents are a user's is for the stamp to say, before they are replaced.
        if [arrival.look, wanted].contains(&look) || self.records.note(found, UNFINISHED).await?.is_some() {
            return Ok(());
        }
        let has_contents = matches!(found.core.kind, Kind::File | Kind::Symlink);
        ensure!(!has_contents || place.stamp.is_on(&self.client, found).await?, written(place));
        ensure!(wanted == arrival.look, "{BOTH_HAVE_CHANGED}: {REMEDY}");
        ensure!(found.core.kind == original.core.kind, written(place));
        // A new name at the source moves only its ctime. So does a write that sets its time back.
        let state = State::of(&place.name, original);
        if found.core.kind == Kind::File && (state != arrival.state || self.options.checksum) {
            ensure!(self.is_the_same(original, found).await?, "{BOTH_HAVE_CHANGED}: {REMEDY}");
        }
        bail!(Kept("given other attributes", Some(state)))
    }

    /// For a copy by a run that was killed before it had noted it, or that kept no records. Only the clocks are left to go by.
    async fn spare_unrecorded(&self, original: &Original, place: &Place, found: &Attr) -> Result<()> {
        ensure!(
            !has_left_its_listing(original, place, found),
            "a listing has brought it, and it has since been given another owner, mode or attribute in rankfs: {REMEDY}"
        );
        let may_be_a_users = original.core.kind == Kind::File
            && found.counts.ctime > original.ctime()
            && found.core.version == place.stamp.version()
            // A listing stamps what has no contents, and gives it fewer rights than its source has.
            && found.core.size > 0
            && (found.core.kind, found.core.size) == (Kind::File, original.core.size)
            && self.look_at(found).await? != self.look_of(original)?
            && self.records.note(found, UNFINISHED).await?.is_none();
        ensure!(
            !may_be_a_users,
            "its copy differs, and has been changed in rankfs later than its source: {REMEDY}"
        );
        Ok(())
    }

    /// Gives a directory its owner, mode and lists, unless users have given it others. That comes before anything is put in it,
    /// which they must guard.
    pub(super) async fn guard(&self, original: &Original, copy: &Attr) -> Result<Guarded> {
        let (xattrs, found_xattrs) =
            (self.xattrs.wanted_of(original)?, self.xattrs.found_at(&self.client, copy.handle).await?);
        let (wanted, found) =
            (self.look_of(original)?, Look::of(&copy.core, &found_xattrs, copy.counts.mtime));
        let given = self.records.note(copy, LOOK).await?.and_then(|it| it[..].try_into().ok()).map(Look);
        if let Some(given) =
            given.filter(|&given| !self.options.overwrite && ![given, wanted].contains(&found))
            && self.records.note(copy, UNFINISHED).await?.is_none()
        {
            ensure!(
                given == wanted,
                "its owner, mode or attributes have been changed both in rankfs and at its source: make them the same, or use --overwrite"
            );
            return Ok(Guarded { has_changed: false, unnoted: None });
        }
        origins::adopt(&self.client, &self.options, original, copy).await?;
        let has_changed = self.update((copy, &found_xattrs), (original, &xattrs), SetAttr::default()).await?;
        let mut guarded = Guarded { has_changed, unnoted: Some(wanted).filter(|&it| given != Some(it)) };
        // A directory's first attribute waits for every rank that has a subtree below it, and its other names need not.
        if copy.core.has_xattrs || copy.counts.entries == 0 {
            self.note_look(copy, &mut guarded).await?;
        }
        Ok(guarded)
    }

    pub(super) async fn note_look(&self, copy: &Attr, guarded: &mut Guarded) -> Result<()> {
        if let Some(Look(digest)) = guarded.unnoted.take() {
            self.records.set_note(copy.handle, LOOK, Some(digest.to_vec().into())).await?;
        }
        Ok(())
    }

    /// Like [`attributes::apply`], for an inode that has its name. What a kill leaves half done must not pass for a user's work.
    pub(super) async fn update(
        &self,
        found: (&Attr, &Xattrs),
        (original, xattrs): (&Original, &Xattrs),
        times: SetAttr,
    ) -> Result<bool> {
        let (node, wanted) = (found.0.handle, (&original.core, xattrs));
        let is_marked = self.records.note(found.0, UNFINISHED).await?.is_some()
            || attributes::takes_steps(found, wanted)
                && self.records.set_note(node, UNFINISHED, Some(<_>::default())).await?;
        let applied = attributes::apply(&self.client, found, wanted, times).await?;
        if is_marked {
            self.records.set_note(node, UNFINISHED, None).await?;
        }
        Ok(applied.is_some())
    }
}

/// A listing writes no record, so only the clocks are left to tell which side has given the file other rights.
fn has_left_its_listing(original: &Original, place: &Place, Attr { core, counts, .. }: &Attr) -> bool {
    let wanted = &original.core;
    // It takes from the group what the others lack.
    let modes = [wanted.mode, wanted.mode & !(0o070 & !(wanted.mode << 3))];
    let is_plain = core.acls.is_empty() && !core.has_xattrs;
    let is_as_listed =
        (core.uid, core.gid) == (wanted.uid, wanted.gid) && modes.contains(&core.mode) && is_plain;
    let is_an_empty_copy = (core.kind, core.size, core.version) == (Kind::File, 0, place.stamp.version());
    let is_from_a_listing = core.lacks_contents() || (is_an_empty_copy && is_plain);
    is_from_a_listing && counts.ctime > original.ctime() && !is_as_listed
}

/// As a walk would have summed it up.
async fn state_of_all(name: &Name, original: &Arc<Original>) -> Result<State> {
    let mut sum = State::of(name, original);
    if original.core.kind != Kind::Directory {
        return Ok(sum);
    }
    // A subdirectory is opened again in its turn, so that only those on one path are open at once.
    let mut unread = vec![(original.clone(), Name::new("."))];
    spawn_blocking(move || {
        while let Some((parent, name)) = unread.pop() {
            let Some(dir) = parent.child(&name)?.map(Arc::new) else { continue };
            for entry in dir.names()? {
                let name = Name::new(entry?.file_name().to_bytes());
                if !matches!(&*name, b"." | b"..")
                    && let Some(child) = dir.child(&name)?
                {
                    sum = sum.plus(State::of(&name, &child));
                    unread.extend((child.core.kind == Kind::Directory).then(|| (dir.clone(), name)));
                }
            }
        }
        Ok(sum)
    })
    .await?
}
