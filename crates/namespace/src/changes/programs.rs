//! Running a program and writing one are two hidden locks, each shared, which exclude each other between clients. A node's own
//! kernel sees to its own processes.
//!
//! They are rows, so they outlast a takeover and move with their file. A lock is taken from its client only once that has said
//! that it is idle, or its session has ended. No timer passes one.
//!
//! Making an executable file, or changing its contents, takes the writer's lock in the same record. So an installation costs no
//! request that its caller waits for, and no half of a program is ever durable without that lock.

use rankfs_proto::{
    Core, Errno, Ino, RankId,
    attr::WAS_RUNNING,
    level::Level,
    mark,
    ops::{Outcome, ProgramUse, UseStep},
    probe::Breach,
};

use super::Author;
use crate::{
    rows::{self, Key, ProgramUser, ProgramUsers, SessionNo},
    stop::{Step, Stop, require},
    view::{Node, View},
};

/// The most locks of the other kind that one request deals with.
const RIVALS_PER_REQUEST: usize = 48;
/// Each new lock looks at this many of its own kind, so those of ended sessions go faster than new ones can come.
const SWEPT_PER_LOCK: usize = 2;

const MARKS_FROM: Level = Level(3);

/// A client with one of the two locks.
pub type Rival = (u64, ProgramUser);

/// What a request for a lock needs of the rank's memory, and leaves for the rank.
pub struct Contest<'a> {
    /// Whether this session has said that it does not use its lock of the other kind.
    pub is_idle: &'a dyn Fn(SessionNo) -> bool,
    /// Those in the way, if it was refused with `TextBusy`.
    pub rivals: Vec<Rival>,
}

impl Contest<'_> {
    pub fn new(is_idle: &dyn Fn(SessionNo) -> bool) -> Contest<'_> {
        Contest { is_idle, rivals: Vec::new() }
    }
}

pub fn use_program(
    view: &mut View,
    author: &Author,
    (file, how, step): (Ino, ProgramUse, UseStep),
    contest: &mut Contest,
) -> Step<Outcome> {
    // With an intent, a dead runner could hold up its program's whole directory.
    (view.plan.safe_only, view.plan.earns_no_intent) = (true, true);
    let file = match view.home(file) {
        Err(Stop::Fail(Errno::Stale)) if step == UseStep::End => return Ok(Outcome::Done),
        file => file?,
    };
    let mut locks = Locks::open(view, &file)?;
    if step == UseStep::End {
        locks.remove(how, author.client)?;
        return locks.save().map(|()| Outcome::Done);
    }
    file.check_regular()?;
    match (step, how) {
        // A writer that has its lock by now has changed nothing yet, and will be refused.
        (UseStep::GoOn { version }, ProgramUse::Run) => {
            let is_unchanged = version == file.core().version || Breach::RunGoesOnAtAnyVersion.planted();
            require(is_unchanged || locks.has_always_had(how, author.client)?, Errno::TextBusy)?;
        }
        (UseStep::GoOn { .. }, ProgramUse::Write) if locks.get(how, author.client)?.is_some() => {}
        _ if locks.clear_way(how.opposite(), author.client, contest)? => {}
        // The refusal keeps this change, and the next request goes on from there.
        _ => return locks.save().map(|()| Outcome::Error(Errno::Again)),
    }
    locks.sweep_a_little(how)?;
    locks.put(how, author)?;
    locks.save()?;
    Ok(Outcome::Node(view.attr(&file)?))
}

/// The file's version, if the client's lock is still there, and was taken through this session.
pub fn resumable(
    view: &mut View,
    (file, how): (Ino, ProgramUse),
    client: u64,
    session: SessionNo,
) -> Step<Option<u64>> {
    let file = view.home(file)?;
    let (own, mut locks) = (ProgramUser { rank: view.rank, session }, Locks::open(view, &file)?);
    // A replayed commit can have come in beside it, if the record that took it away was lost.
    let stands = locks.get(how, client)? == Some(own) && locks.others(how.opposite(), client)? == 0;
    Ok(stands.then_some(file.core().version))
}

/// For a change of a file's contents, which may be on another rank. It is refused beside any other client's lock to run it,
/// whatever the file's mode is by now. Its client then asks for the writer's lock, which clears the way or finds out that it cannot.
pub(super) fn guard_change(view: &mut View, author: &Author, file: &Node) -> Step<()> {
    let mut locks = Locks::open(view, file)?;
    // A replay has been promised its outcome.
    if locks.others(ProgramUse::Run, author.client)? > 0 && !locks.view.budget.is_repeating() {
        mark!("rank: refuses a change beside a program's lock");
        view.plan.safe_only = true;
        return Err(Errno::TextBusy.into());
    }
    locks.take_for_change(author, file)
}

/// For a change of attributes. An opening for writing goes by the core, which must go on showing that a program may be running.
pub(super) fn mark_if_running(view: &mut View, old: &Core, file: &mut Node) -> Step<()> {
    if file.core().is_executable_file() && file.core().rdev == WAS_RUNNING {
        file.inode.core.rdev = 0;
    } else if old.is_executable_file()
        && !file.core().is_executable_file()
        && file.core().rdev == 0
        && view.map.level >= MARKS_FROM
        && Locks::open(view, file)?.head.runners > 0
    {
        (file.inode.core.rdev, view.plan.safe_only) = (WAS_RUNNING, true);
    }
    Ok(())
}

/// For a file that has just been made.
pub(super) fn lock_if_executable(view: &mut View, author: &Author, file: &Node) -> Step<()> {
    let (rank, head) = (file.rank, ProgramUsers::default());
    Locks { view, file: file.ino, rank, stored: head, head }.take_for_change(author, file)
}

/// One file's locks of both kinds.
struct Locks<'v, 'a> {
    view: &'v mut View<'a>,
    file: Ino,
    rank: RankId,
    stored: ProgramUsers,
    head: ProgramUsers,
}

impl<'v, 'a> Locks<'v, 'a> {
    fn open(view: &'v mut View<'a>, file: &Node) -> Step<Self> {
        let head = view.get(file.rank, Key::ProgramUsers(file.ino))?.unwrap_or_default();
        Ok(Locks { view, file: file.ino, rank: file.rank, stored: head, head })
    }

    fn take_for_change(mut self, author: &Author, file: &Node) -> Step<()> {
        if file.core().is_executable_file() && !Breach::CommitTakesNoLock.planted() {
            self.put(ProgramUse::Write, author)?;
        }
        self.save()
    }

    fn get(&mut self, how: ProgramUse, client: u64) -> Step<Option<ProgramUser>> {
        if *self.head.count(how) == 0 {
            return Ok(None);
        }
        self.view.get(self.rank, Key::ProgramUser(self.file, how, client))
    }

    fn others(&mut self, how: ProgramUse, client: u64) -> Step<u32> {
        let own = u32::from(self.get(how, client)?.is_some());
        Ok(self.head.count(how).saturating_sub(own))
    }

    /// The row of an ended session proves nothing, since a replay does not look at it.
    fn has_always_had(&mut self, how: ProgramUse, client: u64) -> Step<bool> {
        match self.get(how, client)? {
            Some(user) => Ok(!self.view.has_session_ended(user.rank, user.session)?),
            None => Ok(false),
        }
    }

    fn put(&mut self, how: ProgramUse, author: &Author) -> Step<()> {
        let (old, new) =
            (self.get(how, author.client)?, ProgramUser { rank: self.view.rank, session: author.session });
        *self.head.count(how) += u32::from(old.is_none());
        if old == Some(new) {
            return Ok(());
        }
        self.view.put(self.rank, Key::ProgramUser(self.file, how, author.client), &new)
    }

    fn remove(&mut self, how: ProgramUse, client: u64) -> Step<()> {
        if self.get(how, client)?.is_none() {
            return Ok(());
        }
        *self.head.count(how) -= 1;
        self.view.delete(self.rank, Key::ProgramUser(self.file, how, client))
    }

    /// Takes away other clients' locks of this kind, and says whether that was all of them. It fails if any is in use.
    fn clear_way(&mut self, how: ProgramUse, own: u64, contest: &mut Contest) -> Step<bool> {
        if self.others(how, own)? == 0 {
            return Ok(true);
        }
        let mut fetch = None;
        for (client, user) in self.scan(how, 0, RIVALS_PER_REQUEST)? {
            let is_free = match user {
                _ if client == own => continue,
                ProgramUser { rank, session } if rank == self.view.rank && (contest.is_idle)(session) => {
                    Ok(true)
                }
                ProgramUser { rank, session } => self.view.has_session_ended(rank, session),
            };
            match is_free {
                Ok(true) => {
                    mark!("rank: takes away a program's lock that is not in use");
                    self.remove(how, client)?;
                }
                Ok(false) => contest.rivals.push((client, user)),
                // It goes on, so that one message asks about many sessions.
                Err(stop @ Stop::Fetch(_)) => fetch = Some(stop),
                Err(stop) => return Err(stop),
            }
        }
        fetch.map_or(Ok(()), Err)?;
        require(contest.rivals.is_empty(), Errno::TextBusy)?;
        Ok(self.others(how, own)? == 0)
    }

    /// It leaves other ranks' sessions alone, since those ranks may be down.
    fn sweep_a_little(&mut self, how: ProgramUse) -> Step<()> {
        if *self.stored.count(how) == 0 {
            return Ok(());
        }
        let next = self.scan(how, self.head.sweep_from, SWEPT_PER_LOCK)?;
        self.head.sweep_from = next.get(SWEPT_PER_LOCK - 1).map_or(0, |(client, _)| client.wrapping_add(1));
        for (client, ProgramUser { rank, session }) in next {
            if self.view.map.resolve(rank) == self.view.rank && self.view.has_session_ended(rank, session)? {
                self.remove(how, client)?;
            }
        }
        Ok(())
    }

    fn scan(&mut self, how: ProgramUse, from: u64, limit: usize) -> Step<Vec<Rival>> {
        let [from, mut to] = [from, u64::MAX].map(|client| Key::ProgramUser(self.file, how, client).encode());
        to.push(0);
        let rows = self.view.scan_fully(&from, &to, limit)?.rows.into_iter();
        rows.map(|(key, value)| match (key, rows::decode(&value)) {
            (Key::ProgramUser(.., client), Some(user)) => Ok((client, user)),
            _ => Err(Errno::Io.into()),
        })
        .collect()
    }

    fn save(self) -> Step<()> {
        if self.head == self.stored {
            return Ok(());
        }
        let has_any = self.head.runners > 0 || self.head.writers > 0;
        self.view.write(self.rank, Key::ProgramUsers(self.file), has_any.then(|| rows::encode(&self.head)))
    }
}
