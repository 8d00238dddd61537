//! Going through the source's directories, with a bounded number of names under way.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rankfs_client::placed::Placed;
use rankfs_namespace::import::STAGE_PREFIX;
use rankfs_proto::{Attr, Caller, Kind, Name, expiry::UNCHECKED};
use tokio::task::{JoinSet, spawn_blocking};

use super::{
    Importer,
    attributes::{pass_on_read, settings_of, times_of},
    files::Place,
    merge::Kept,
    records::{Arrival, Arrivals, Look, Record, State, digest_of},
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
const MOVED: &str = "its directory's copy has just been moved or removed in rankfs";
const TRIES_AT_A_CHANGING_FILE: usize = 3;

/// A directory of the source, with its copy.
pub struct Directory {
    pub original: Arc<Original>,
    pub copy: Arc<Placed>,
    /// This run has made the copy, so nothing in it needs looking up.
    pub is_new: bool,
    /// From the top, for messages.
    pub path: Vec<u8>,
    pub stamp: Stamp,
    record: Record,
    met: Mutex<Met>,
}

/// What this run has found in a directory so far.
#[derive(Default)]
struct Met {
    /// For its next record.
    arrivals: Arrivals,
    /// Of all below it that needs nothing more. So it is not its source's if anything has failed.
    state: State,
}

impl Directory {
    fn path_of(&self, name: &[u8]) -> Vec<u8> {
        [&self.path[..], b"/", name].concat()
    }

    fn arrival_of(&self, name: &[u8]) -> Option<Arrival> {
        self.record.arrivals.get(&digest_of(name)).copied()
    }

    fn note(&self, name: &[u8], look: Look, state: State) {
        let mut met = self.met.lock();
        met.arrivals.insert(digest_of(name), Arrival { look, state });
        met.state = met.state.plus(state);
    }
}

impl Importer {
    pub(super) async fn enter(
        &self,
        original: Arc<Original>,
        (copy, placed, is_new): (&Attr, Placed, bool),
        (path, stamp): (Vec<u8>, Stamp),
    ) -> Result<Arc<Directory>> {
        let record = match self.records.load(copy).await {
            Err(_) if self.options.overwrite => Record::default(),
            record => record
                .context("its record of earlier runs cannot be read, and only --overwrite can do without")?,
        };
        Ok(Arc::new(Directory {
            original,
            copy: placed.into(),
            is_new,
            path,
            stamp,
            record,
            met: Mutex::default(),
        }))
    }

    /// For a directory that has been filled. Returns whether they were wrong.
    pub(super) async fn restore_times(&self, dir: &Directory) -> Result<bool> {
        let root = &Caller::root();
        let found = if dir.is_new { None } else { Some(self.client.getattr(root, dir.copy.handle).await?) };
        let are_wrong = found.as_ref().is_none_or(|found| found.counts.mtime != dir.original.mtime());
        if are_wrong {
            self.client.setattr(root, dir.copy.handle, times_of(&dir.original, None)).await?;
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
        let mut arrivals = std::mem::take(&mut dir.met.lock().arrivals);
        // A name that the source lacks may be back at the next run, as when a file system there was not mounted.
        dir.record.arrivals.iter().for_each(|(name, old)| _ = arrivals.entry(*name).or_insert(*old));
        listed.and(self.records.replace(dir.copy.handle, &dir.record, arrivals).await)?;
        self.confirm_place(&dir.copy).await
    }

    pub(super) async fn confirm_place(&self, dir: &Placed) -> Result<()> {
        ensure!(dir.is_still_there(&self.client.paths(Caller::root())).await?, MOVED);
        Ok(())
    }

    fn fail(&self, dir: &Directory, name: &[u8], error: &anyhow::Error) {
        self.tally.fail(&dir.path_of(name), error);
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
                    Err(error) => self.fail(dir, &name, &error),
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
            match (self.import_latest(&dir, &name, original).await, dir.arrival_of(&name)) {
                (Ok(done), _) => done.into_iter().for_each(|done| self.tally.count(done)),
                (Err(why), Some(Arrival { look, state })) if why.is::<Kept>() => {
                    self.tally.keep(&dir.path_of(&name), &why);
                    dir.note(&name, look, why.downcast_ref().and_then(|Kept(_, now)| *now).unwrap_or(state));
                }
                (Err(error), _) => self.fail(&dir, &name, &error),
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
        if dir.copy.handle == self.stage.top && name.starts_with(STAGE_PREFIX.as_bytes()) {
            bail!("its name is kept for what an import has not finished");
        }
        if original.core.kind == Kind::Directory {
            return self.import_directory(dir, original, self.look_up(dir, name).await?).await.map(Some);
        }
        for _ in 0..TRIES_AT_A_CHANGING_FILE {
            match self.import_file(&original, self.look_up(dir, name).await?).await {
                Err(error) if error.is::<Changed>() => {}
                Err(error) => return Err(error),
                Ok(done) => {
                    dir.note(name, self.look_of(&original)?, State::of(name, &original));
                    return Ok(Some(done));
                }
            }
            let (parent, name) = (dir.original.clone(), name.clone());
            let Some(latest) = spawn_blocking(move || parent.child(&name)).await?? else { return Ok(None) };
            ensure!(latest.core.kind != Kind::Directory, Changed);
            original = Arc::new(latest);
        }
        bail!(Changed)
    }

    async fn look_up(&self, dir: &Directory, name: &Name) -> Result<Place> {
        let found = if dir.is_new { None } else { super::find(&self.client, dir.copy.handle, name).await? };
        let settings = match &found {
            Some(file) if file.core.kind != Kind::Directory => settings_of(&self.client, file).await?,
            _ => UNCHECKED,
        };
        Ok(Place {
            dir: dir.copy.clone(),
            settings,
            stamp: dir.stamp.child(name),
            name: name.clone(),
            found,
            arrival: dir.arrival_of(name),
        })
    }

    async fn import_directory(
        self: &Arc<Self>,
        parent: &Directory,
        original: Arc<Original>,
        place: Place,
    ) -> Result<Done> {
        self.spare_users_work(&original, &place).await?;
        let root = &Caller::root();
        let (copy, is_new) = match place.found.clone().filter(|found| found.core.kind == Kind::Directory) {
            Some(found) => (found, false),
            None => {
                if let Some(found) = self.make_way(&place).await? {
                    self.remove_file(&place, found).await?;
                }
                (self.client.mkdir(root, place.dir.handle, &place.name, 0).await?.outcome, true)
            }
        };
        let placed = place.dir.child(&place.name, copy.handle);
        if !is_new {
            self.confirm_place(&placed).await?;
        }
        let mut guarded = self.guard(&original, &copy).await?;
        let dir =
            self.enter(original, (&copy, placed, is_new), (parent.path_of(&place.name), place.stamp)).await?;
        self.fill(&dir).await?;
        self.note_look(&copy, &mut guarded).await?;
        let state = State::of(&place.name, &dir.original).plus(dir.met.lock().state);
        parent.note(&place.name, Look::of_directory(copy.handle), state);
        let has_changed = self.restore_times(&dir).await? || guarded.has_changed;
        Ok(if is_new { Done::Copied } else { Done::updated_if(has_changed) })
    }
}
