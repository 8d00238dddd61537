//! Sealing a tree: the walk that marks it, the search for its writers, and the one change that publishes it.
//!
//! Ranks check every step, and nothing shows until the last. So the walk may stop anywhere, and leaves nothing to undo.

use std::{
    iter::successors,
    ops::Range,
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
    fn is_any_draining(&self) -> bool;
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

/// It has no path, since those of a deep tree would take far more memory than its names.
struct Listed {
    handle: Handle,
    name: Name,
    /// Its place among all that have been listed.
    parent: usize,
}

#[derive(Clone, Copy)]
struct Directory<'a> {
    /// The top comes first, and each level follows the one above it.
    all: &'a [Listed],
    place: usize,
}

impl Directory<'_> {
    fn handle(self) -> Handle {
        self.all[self.place].handle
    }

    fn path(self) -> String {
        let places = successors(Some(self.place), |&place| (place > 0).then(|| self.all[place].parent));
        let mut names: Vec<_> = places.map(|place| String::from_utf8_lossy(&self.all[place].name)).collect();
        names.reverse();
        names.join("/")
    }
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
    let walk = Walk { calls, caller, progress };
    if walk.core(top).await.is_ok_and(|core| core.seal == Seal::Top) {
        return Ok(());
    }
    let mut all = vec![Listed { handle: top, name: Name::new("."), parent: 0 }];
    let Outcome::Sealing { seal, .. } = walk.step(Directory { all: &all, place: 0 }, SealStep::Begin).await?
    else {
        return Err(SealError::Failed(".".to_owned(), Errno::Io.into()));
    };

    progress.begin(Stage::Listing);
    progress.inodes.store(0, Relaxed);
    let (mut levels, mut level) = (Vec::new(), 0..1);
    while !level.is_empty() {
        for places in batches(level.clone()) {
            let entering: Vec<_> =
                places.map(|place| walk.enter(seal, Directory { all: &all, place })).collect();
            let below = try_join_all(entering).await?;
            all.extend(below.into_iter().flatten());
        }
        let next = level.end..all.len();
        levels.push(std::mem::replace(&mut level, next));
    }

    progress.begin(Stage::Marking);
    progress.inodes.store(0, Relaxed);
    for level in levels.into_iter().rev() {
        for places in batches(level) {
            let marking: Vec<_> =
                places.map(|place| walk.mark(seal, Directory { all: &all, place })).collect();
            try_join_all(marking).await?;
        }
    }

    progress.begin(Stage::Writers);
    let top = Directory { all: &all, place: 0 };
    let ranks = calls.ranks();
    let mut writer = walk.find_writer_anywhere(seal).await;
    // A writer may have come to an heir after its census, and left the drained rank before that one's.
    if writer == Ok(None) && (calls.is_any_draining() || calls.ranks() != ranks) {
        writer = walk.find_writer_anywhere(seal).await;
    }
    if let Some(file) = writer.map_err(|error| failure(top, error))? {
        return Err(SealError::OpenForWriting(walk.path_of(file, &all).await));
    }
    walk.step(top, SealStep::Publish(seal)).await.map(drop)
}

fn batches(level: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    level
        .clone()
        .step_by(DIRECTORIES_AT_ONCE)
        .map(move |first| first..level.end.min(first + DIRECTORIES_AT_ONCE))
}

impl<C: Calls> Walk<'_, C> {
    /// Marks a directory, and returns those in it.
    async fn enter(&self, seal: SealId, dir: Directory<'_>) -> Result<Vec<Listed>, SealError> {
        if dir.place > 0 {
            self.step(dir, SealStep::Enter(seal)).await?;
        }
        let is_directory = |it: &PageEntry| {
            self.progress.inodes.fetch_add(1, Relaxed);
            it.entry.kind == Kind::Directory
        };
        let below = self.list(dir, is_directory).await.map_err(|error| failure(dir, error))?;
        Ok(below
            .into_iter()
            .map(|it| Listed { handle: it.entry.handle, name: it.name, parent: dir.place })
            .collect())
    }

    async fn mark(&self, seal: SealId, dir: Directory<'_>) -> Result<(), SealError> {
        while let Outcome::Sealing { marked, complete, .. } = self.step(dir, SealStep::Mark(seal)).await? {
            self.progress.inodes.fetch_add(marked.into(), Relaxed);
            if complete {
                break;
            }
        }
        Ok(())
    }

    async fn find_writer_anywhere(&self, seal: SealId) -> Result<Option<Ino>> {
        let searches: Vec<_> =
            self.calls.ranks().into_iter().map(|rank| self.find_writer(seal, rank)).collect();
        Ok(try_join_all(searches).await?.into_iter().flatten().next())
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

    async fn step(&self, dir: Directory<'_>, step: SealStep) -> Result<Outcome, SealError> {
        let marks_files = matches!(step, SealStep::Mark(_));
        let change = Change::Seal { node: dir.handle(), step };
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
            Error::Errno(Errno::TooManyLinks) => Some(SealError::InTooManyTrees(dir.path())),
            Error::Errno(Errno::Busy) => Some(SealError::Sealed(dir.path())),
            _ => None,
        };
        Err(explained.unwrap_or_else(|| failure(dir, error)))
    }

    async fn blame_directory(&self, dir: Directory<'_>) -> Option<SealError> {
        let is_permanent = self.core(dir.handle()).await.ok()?.seal == Seal::Permanent;
        Some(if is_permanent { SealError::Permanent } else { SealError::NotOwned }(dir.path()))
    }

    async fn blame_a_file(&self, dir: Directory<'_>) -> Option<SealError> {
        for PageEntry { name, entry, .. } in self.list(dir, |_| true).await.ok()? {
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
    async fn path_of(&self, file: Ino, all: &[Listed]) -> String {
        for place in 0..all.len() {
            let dir = Directory { all, place };
            let names = self.list(dir, |it| it.entry.handle.ino == file).await.unwrap_or_default();
            if let Some(found) = names.first() {
                return path_in(dir, &found.name);
            }
        }
        format!("inode {}", file.0)
    }

    async fn list(
        &self,
        dir: Directory<'_>,
        is_wanted: impl Fn(&PageEntry) -> bool,
    ) -> Result<Vec<PageEntry>> {
        let (mut all, mut next) = (Vec::new(), Some(Name::default()));
        while let Some(after) = next {
            let list = Read::List { dir: dir.handle(), after, limit: MAX_PAGE_ENTRIES, attrs: false };
            let Value::Page(page) = self.read(list).await? else { return Err(Errno::Io.into()) };
            all.extend(page.entries.into_iter().filter(&is_wanted));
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

fn path_in(dir: Directory<'_>, name: &Name) -> String {
    format!("{}/{}", dir.path(), String::from_utf8_lossy(name))
}

fn failure(dir: Directory<'_>, error: Error) -> SealError {
    match error {
        Error::Errno(Errno::Again | Errno::NotFound | Errno::Stale) => SealError::Changed,
        error => SealError::Failed(dir.path(), error),
    }
}
