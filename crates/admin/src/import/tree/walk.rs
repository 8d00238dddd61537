//! Going through the source's directories, with a bounded number of names under way.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, future::BoxFuture};
use rankfs_namespace::import::STAGE_PREFIX;
use rankfs_proto::{Attr, Caller, Handle, Kind, Name, ops::SetAttr};
use tokio::task::{JoinSet, spawn_blocking};

use super::{
    Importer,
    attributes::{self, pass_on_read, times_of},
    files::Place,
    origins,
    review::Names,
    source::{Changed, Original},
    stamps::Stamp,
    tally::Done,
};

/// Enough to hide the time that the store and a remote source take. Each has two descriptors open at most.
pub const NAMES_AT_ONCE: usize = 512;
/// How many are walked side by side.
pub const DIRECTORIES_AT_ONCE: usize = 32;
/// A file counts as one more name for each so many bytes that it may have in memory.
const BYTES_LIKE_A_NAME: u64 = 256 << 10;
const MOST_BYTES_OF_A_FILE: u64 = 8 << 20;
/// How many names of one directory are opened by one thread, in one go.
const BATCH: usize = 32;
const TRIES_AT_A_CHANGING_FILE: usize = 3;

/// A directory of the source, with its copy.
pub struct Directory {
    pub original: Arc<Original>,
    pub copy: Handle,
    /// This run has made the copy, so nothing in it needs looking up.
    pub is_new: bool,
    /// From the top, for messages.
    pub path: Vec<u8>,
    pub stamp: Stamp,
}

impl Directory {
    fn path_of(&self, name: &[u8]) -> Vec<u8> {
        [&self.path[..], b"/", name].concat()
    }
}

impl Importer {
    /// Gives a directory its owner, mode and lists. That comes before anything is put in it, which they must guard.
    pub(super) async fn guard(&self, original: &Original, copy: &Attr) -> Result<bool> {
        let (xattrs, found_xattrs) =
            (self.xattrs.wanted_of(original)?, self.xattrs.found_at(&self.client, copy.handle).await?);
        let applied = attributes::apply(
            &self.client,
            (copy, &found_xattrs),
            (&original.core, &xattrs),
            SetAttr::default(),
        );
        Ok(applied.await?.is_some())
    }

    /// For a directory that has been filled. Returns whether they were wrong.
    pub(super) async fn restore_times(&self, dir: &Directory) -> Result<bool> {
        let root = &Caller::root();
        let found = if dir.is_new { None } else { Some(self.client.getattr(root, dir.copy).await?) };
        let are_wrong = found.as_ref().is_none_or(|found| found.counts.mtime != dir.original.mtime());
        if are_wrong {
            self.client.setattr(root, dir.copy, times_of(&dir.original, None)).await?;
        } else if let Some(found) = &found {
            pass_on_read(&self.client, &dir.original, found).await?;
        }
        Ok(are_wrong)
    }

    /// Imports all that is in a directory. A name that fails is reported, and the others go on.
    pub(super) async fn fill(self: &Arc<Self>, dir: &Arc<Directory>) -> Result<()> {
        let mut tasks = JoinSet::new();
        let listed = self.start_all_in(dir, &mut tasks).await;
        tasks.join_all().await;
        listed
    }

    async fn start_all_in(self: &Arc<Self>, dir: &Arc<Directory>, tasks: &mut JoinSet<()>) -> Result<()> {
        let (mut names, mut has_more, mut met) = (None, true, Names::default());
        while has_more && !self.tally.has_given_up() {
            let (original, stage) = (dir.original.clone(), self.stage.name.clone());
            let next = spawn_blocking(move || {
                ensure!(
                    names.is_some() || !original.holds(&stage),
                    "it is the directory that is being imported to"
                );
                let mut names = names.map_or_else(|| original.names(), Ok)?;
                let mut batch = Vec::new();
                while batch.len() < BATCH
                    && let Some(entry) = names.read()
                {
                    let name = Name::new(entry?.file_name().to_bytes());
                    batch.extend((!matches!(&*name, b"." | b"..")).then(|| (original.child(&name), name)));
                }
                Ok((names, batch))
            });
            let (rest, batch) = next.await?.context("cannot list it")?;
            (names, has_more) = (Some(rest), batch.len() == BATCH);
            for (child, name) in batch {
                if !matches!(child, Ok(None)) {
                    met.add(&name);
                }
                match child {
                    Ok(Some(child)) => self.start(dir, name, Arc::new(child), tasks).await?,
                    Ok(None) => {}
                    Err(error) => self.tally.fail(&dir.path_of(&name), &error),
                }
                while let Some(ended) = tasks.try_join_next() {
                    ended?;
                }
            }
        }
        self.listed.note(dir, met);
        Ok(())
    }

    async fn start(
        self: &Arc<Self>,
        dir: &Arc<Directory>,
        name: Name,
        original: Arc<Original>,
        tasks: &mut JoinSet<()>,
    ) -> Result<()> {
        let (kind, size) = (original.core.kind, original.core.size);
        let import = self.clone().import(dir.clone(), name, original);
        let turn = if kind == Kind::Directory {
            self.directory_turns.clone().try_acquire_owned().ok()
        } else {
            let weight = 1 + size.min(MOST_BYTES_OF_A_FILE) / BYTES_LIKE_A_NAME;
            Some(self.name_turns.clone().acquire_many_owned(weight as u32).await?)
        };
        match turn {
            Some(turn) => _ = tasks.spawn(import.map(|()| drop(turn))),
            // This walk goes down in its stead. It is a task all the same, since a tree may be deeper than a stack.
            None => tokio::spawn(import).await?,
        }
        Ok(())
    }

    fn import(
        self: Arc<Self>,
        dir: Arc<Directory>,
        name: Name,
        original: Arc<Original>,
    ) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            match self.import_latest(&dir, &name, original).await {
                Ok(done) => done.into_iter().for_each(|done| self.tally.count(done)),
                Err(error) => self.tally.fail(&dir.path_of(&name), &error),
            }
        })
    }

    /// None if the name has gone from the source.
    async fn import_latest(
        self: &Arc<Self>,
        dir: &Directory,
        name: &Name,
        mut original: Arc<Original>,
    ) -> Result<Option<Done>> {
        if dir.copy == self.stage.top && name.starts_with(STAGE_PREFIX.as_bytes()) {
            bail!("its name is kept for what an import has not finished");
        }
        if original.core.kind == Kind::Directory {
            return self
                .import_directory(original, self.look_up(dir, name).await?, dir.path_of(name))
                .await
                .map(Some);
        }
        for _ in 0..TRIES_AT_A_CHANGING_FILE {
            match self.import_file(&original, self.look_up(dir, name).await?).await {
                Err(error) if error.is::<Changed>() => {}
                done => return done.map(Some),
            }
            let (parent, name) = (dir.original.clone(), name.clone());
            let Some(latest) = spawn_blocking(move || parent.child(&name)).await?? else { return Ok(None) };
            ensure!(latest.core.kind != Kind::Directory, Changed);
            original = Arc::new(latest);
        }
        bail!(Changed)
    }

    async fn look_up(&self, dir: &Directory, name: &Name) -> Result<Place> {
        let found = if dir.is_new { None } else { super::find(&self.client, dir.copy, name).await? };
        Ok(Place { dir: dir.copy, stamp: dir.stamp.child(name), name: name.clone(), found })
    }

    async fn import_directory(
        self: &Arc<Self>,
        original: Arc<Original>,
        place: Place,
        path: Vec<u8>,
    ) -> Result<Done> {
        let root = &Caller::root();
        let (copy, is_new) = match place.found.clone().filter(|found| found.core.kind == Kind::Directory) {
            Some(found) => (found, false),
            None => {
                if let Some(found) = self.make_way(&place).await? {
                    self.remove_file(&place, found).await?;
                }
                (self.client.mkdir(root, place.dir, &place.name, 0).await?.outcome, true)
            }
        };
        origins::adopt(&self.client, &self.options, &original, &copy).await?;
        let was_guarded_anew = self.guard(&original, &copy).await?;
        let dir = Arc::new(Directory { original, copy: copy.handle, is_new, path, stamp: place.stamp });
        self.fill(&dir).await?;
        let has_changed = self.restore_times(&dir).await? || was_guarded_anew;
        Ok(if is_new { Done::Copied } else { Done::updated_if(has_changed) })
    }
}
