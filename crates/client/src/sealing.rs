//! Sealing a tree: the walk that marks it, the search for its writers, and the one change that publishes it.
//!
//! Ranks check every step, and nothing shows until the last. So the walk may stop anywhere, and leaves nothing to undo.

use std::{
    sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::future::try_join_all;
use rankfs_proto::{
    Caller, Core, Errno, Handle, Ino, Kind, Name, RankId,
    ops::{Answer, Change, MAX_PAGE_ENTRIES, Outcome, Query},
    seal::{Seal, SealId, SealStep, Writers},
};

use crate::{Error, PageEntry, Read, Result, Value, machine::Call};

const DIRECTORIES_AT_ONCE: usize = 32;
/// The kernel tells a mount of a file's last close only after that has returned, so a writer gets time to go.
const CENSUSES: usize = 3;
const CENSUS_POLL: Duration = Duration::from_millis(20);

/// What the walk needs of a client. The simulator has its own.
pub trait Calls {
    fn call(&self, call: Call) -> impl Future<Output = Result<Value>>;
    fn sleep(&self, duration: Duration) -> impl Future<Output = ()>;
    /// All that have not retired.
    fn ranks(&self) -> Vec<RankId>;
}

/// For another task to watch.
#[derive(Debug, Default)]
pub struct SealProgress {
    inodes: AtomicU64,
    stage: AtomicU8,
}

#[derive(Clone, Copy)]
enum Stage {
    Listing,
    Marking,
    Writers,
}

impl SealProgress {
    /// How many names the present stage has dealt with.
    pub fn inodes(&self) -> u64 {
        self.inodes.load(Relaxed)
    }

    pub fn stage(&self) -> &'static str {
        ["listing", "sealing", "asking every client what it is writing"]
            [usize::from(self.stage.load(Relaxed))]
    }

    fn begin(&self, stage: Stage) {
        self.stage.store(stage as u8, Relaxed);
    }
}

/// Nothing has been sealed, unless the cause is a [`Lost::Unknown`](crate::Lost::Unknown). Paths start at the top.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("{0} belongs to another user: copy it, or seal the tree as root")]
    NotOwned(String),
    #[error("{0} is sealed already, and sealed trees cannot overlap")]
    Sealed(String),
    #[error("{0} has a permanent name, so it cannot be part of a sealed tree")]
    Permanent(String),
    #[error("a file in {0} is in too many sealed trees already: copy it, or remove some of those")]
    InTooManyTrees(String),
    #[error("{0} was imported without its contents")]
    LacksContents(String),
    #[error("{0} is open for writing: close it, and seal the tree again")]
    OpenForWriting(String),
    #[error("the tree changed while it was being sealed: stop what writes to it, and seal it again")]
    Changed,
    #[error("the root cannot be sealed: seal a directory in it")]
    Root,
    #[error("{0}: {1}")]
    Failed(String, Error),
}

impl SealError {
    /// What a POSIX caller should see.
    pub fn errno(&self) -> Errno {
        match self {
            SealError::LacksContents(_) => Errno::Io,
            SealError::InTooManyTrees(_) => Errno::TooManyLinks,
            SealError::OpenForWriting(_) | SealError::Changed => Errno::Busy,
            SealError::Failed(_, error) => error.errno(),
            _ => Errno::NotPermitted,
        }
    }
}

#[derive(Clone)]
struct Directory {
    handle: Handle,
    path: String,
}

struct Walk<'a, C> {
    calls: &'a C,
    caller: &'a Caller,
    progress: &'a SealProgress,
}

/// Returns once the tree is sealed, which it may have been before.
pub async fn seal(
    calls: &impl Calls,
    caller: &Caller,
    top: Handle,
    progress: &SealProgress,
) -> Result<(), SealError> {
    if top.ino == Ino::ROOT {
        return Err(SealError::Root);
    }
    let (walk, top) = (Walk { calls, caller, progress }, Directory { handle: top, path: ".".to_owned() });
    if walk.core(top.handle).await.is_ok_and(|core| core.seal == Seal::Top) {
        return Ok(());
    }
    let Outcome::Sealing { seal, .. } = walk.step(&top, SealStep::Begin).await? else {
        return Err(SealError::Failed(top.path, Errno::Io.into()));
    };

    progress.begin(Stage::Listing);
    progress.inodes.store(0, Relaxed);
    let mut levels = vec![vec![top.clone()]];
    while let Some(level) = levels.last().filter(|level| !level.is_empty()) {
        let mut below = Vec::new();
        for dirs in level.chunks(DIRECTORIES_AT_ONCE) {
            let entering: Vec<_> = dirs.iter().map(|dir| walk.enter(seal, dir)).collect();
            below.extend(try_join_all(entering).await?.into_iter().flatten());
        }
        levels.push(below);
    }

    progress.begin(Stage::Marking);
    progress.inodes.store(0, Relaxed);
    for level in levels.iter().rev() {
        for dirs in level.chunks(DIRECTORIES_AT_ONCE) {
            let marking: Vec<_> = dirs.iter().map(|dir| walk.mark(seal, dir)).collect();
            try_join_all(marking).await?;
        }
    }

    progress.begin(Stage::Writers);
    let searches: Vec<_> = calls.ranks().into_iter().map(|rank| walk.find_writer(seal, rank)).collect();
    let found = try_join_all(searches).await.map_err(|error| failure(&top, error))?;
    if let Some(file) = found.into_iter().flatten().next() {
        return Err(SealError::OpenForWriting(walk.path_of(file, levels.concat()).await));
    }
    walk.step(&top, SealStep::Publish(seal)).await.map(drop)
}

impl<C: Calls> Walk<'_, C> {
    /// Marks a directory, and returns those in it.
    async fn enter(&self, seal: SealId, dir: &Directory) -> Result<Vec<Directory>, SealError> {
        if dir.handle.ino != seal.top.ino {
            self.step(dir, SealStep::Enter(seal)).await?;
        }
        let entries = self.list(dir).await.map_err(|error| failure(dir, error))?;
        self.progress.inodes.fetch_add(entries.len() as u64, Relaxed);
        let below = entries.into_iter().filter(|it| it.entry.kind == Kind::Directory);
        Ok(below.map(|it| Directory { handle: it.entry.handle, path: path_in(dir, &it.name) }).collect())
    }

    async fn mark(&self, seal: SealId, dir: &Directory) -> Result<(), SealError> {
        while let Outcome::Sealing { marked, complete, .. } = self.step(dir, SealStep::Mark(seal)).await? {
            self.progress.inodes.fetch_add(marked.into(), Relaxed);
            if complete {
                break;
            }
        }
        Ok(())
    }

    async fn find_writer(&self, seal: SealId, rank: RankId) -> Result<Option<Ino>> {
        let (mut search, mut censuses) = (None, 1);
        loop {
            match self.read(Read::Raw { rank, query: Query::Writers { seal, search } }).await? {
                Value::Raw(Answer::Writers(Writers::None)) => return Ok(None),
                Value::Raw(Answer::Writers(Writers::Found(_))) if censuses < CENSUSES => {
                    (search, censuses) = (None, censuses + 1)
                }
                Value::Raw(Answer::Writers(Writers::Found(file))) => return Ok(Some(file)),
                Value::Raw(Answer::Writers(Writers::Searching(next))) => search = Some(next),
                Value::Raw(Answer::Error(errno)) => return Err(errno.into()),
                _ => return Err(Errno::Io.into()),
            }
            self.calls.sleep(CENSUS_POLL).await;
        }
    }

    async fn step(&self, dir: &Directory, step: SealStep) -> Result<Outcome, SealError> {
        let marks_files = matches!(step, SealStep::Mark(_));
        let change = Change::Seal { node: dir.handle, step };
        let error = match self
            .calls
            .call(Call::Change { caller: self.caller.clone(), change, session: None })
            .await
        {
            Ok(Value::Changed { outcome: Outcome::Error(errno), .. }) => errno.into(),
            Ok(Value::Changed { outcome, .. }) => return Ok(outcome),
            Ok(_) => Errno::Io.into(),
            Err(error) => error,
        };
        let explained = match error {
            Error::Errno(Errno::NotPermitted | Errno::Io) if marks_files => self.blame_a_file(dir).await,
            Error::Errno(Errno::NotPermitted) => self.blame_directory(dir).await,
            Error::Errno(Errno::TooManyLinks) => Some(SealError::InTooManyTrees(dir.path.clone())),
            Error::Errno(Errno::Busy) => Some(SealError::Sealed(dir.path.clone())),
            _ => None,
        };
        Err(explained.unwrap_or_else(|| failure(dir, error)))
    }

    async fn blame_directory(&self, dir: &Directory) -> Option<SealError> {
        let is_permanent = self.core(dir.handle).await.ok()?.seal == Seal::Permanent;
        Some(if is_permanent { SealError::Permanent } else { SealError::NotOwned }(dir.path.clone()))
    }

    async fn blame_a_file(&self, dir: &Directory) -> Option<SealError> {
        for PageEntry { name, entry, .. } in self.list(dir).await.ok()? {
            let core = self.core(entry.handle).await.ok()?;
            if !self.caller.owns(&core) {
                return Some(SealError::NotOwned(path_in(dir, &name)));
            } else if core.lacks_contents() {
                return Some(SealError::LacksContents(path_in(dir, &name)));
            }
        }
        None
    }

    /// The walk keeps no list of files, which only a failure would need.
    async fn path_of(&self, file: Ino, dirs: Vec<Directory>) -> String {
        for dir in dirs {
            let entries = self.list(&dir).await.unwrap_or_default();
            if let Some(found) = entries.iter().find(|it| it.entry.handle.ino == file) {
                return path_in(&dir, &found.name);
            }
        }
        format!("inode {}", file.0)
    }

    async fn list(&self, dir: &Directory) -> Result<Vec<PageEntry>> {
        let (mut all, mut next) = (Vec::new(), Some(Name::default()));
        while let Some(after) = next {
            let list = Read::List { dir: dir.handle, after, limit: MAX_PAGE_ENTRIES, attrs: false };
            let Value::Page(page) = self.read(list).await? else { return Err(Errno::Io.into()) };
            all.extend(page.entries);
            next = page.next;
        }
        Ok(all)
    }

    async fn core(&self, node: Handle) -> Result<Core> {
        match self.read(Read::Core { node }).await? {
            Value::Core(core) => Ok(core),
            _ => Err(Errno::Io.into()),
        }
    }

    async fn read(&self, read: Read) -> Result<Value> {
        self.calls.call(Call::Read { caller: self.caller.clone(), read }).await
    }
}

fn path_in(dir: &Directory, name: &Name) -> String {
    format!("{}/{}", dir.path, String::from_utf8_lossy(name))
}

fn failure(dir: &Directory, error: Error) -> SealError {
    match error {
        Error::Errno(Errno::Again | Errno::NotFound | Errno::Stale) => SealError::Changed,
        error => SealError::Failed(dir.path.clone(), error),
    }
}
