//! What each thread last looked up. A removal or a rename names no inode, but comes right after its look-ups, and the
//! kernel acts on what those found.
//!
//! It even answers a rename by itself, with success, if it finds one inode at both names. It looks them up in turn, so
//! that is also what it finds if another client makes the same rename in between. Then both would be told that they
//! had made it. So the second name gets a [stand-in](super::stand_ins), and the rank decides.

use std::{
    mem,
    time::{Duration, Instant},
};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};
use rankfs_client::saving::ages;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Entry, Errno, Ino, Kind, Name};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::stale::NEXT_REQUEST_WITHIN;
use crate::parts::Parts;
use crate::{Found, Kernel, Node, Place, callers};

const SHARDS: usize = 64;
/// Threads that have gone are forgotten when a shard has this many more than twice what the last sweep left.
const SWEEP_AFTER: usize = 32;
/// The steps of its target may wait for a takeover.
const LINK_FOLLOWED_WITHIN: Duration = Duration::from_secs(10);

pub(crate) struct LastLookups([CachePadded<Mutex<Shard>>; SHARDS]);

#[derive(Default)]
struct Shard {
    by_thread: FxHashMap<u32, LastLookup>,
    left_by_sweep: usize,
}

impl Shard {
    fn sweep(&mut self) {
        if self.by_thread.len() > 2 * self.left_by_sweep + SWEEP_AFTER {
            self.by_thread.retain(|&pid, _| callers::exists(pid));
            self.left_by_sweep = self.by_thread.len();
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LastLookup {
    place: (INodeNo, Name),
    /// None if the kernel was given nothing, or a stand-in.
    found: Option<Entry>,
    #[serde(with = "ages")]
    asked_at: Instant,
    /// When its previous look-up came. This one may have waited in the kernel ever since.
    #[serde(with = "ages")]
    sent_after: Option<Instant>,
    since: Since,
    /// The node ids that the thread was given at its last two names, the later first.
    given: [Option<((INodeNo, Name), INodeNo)>; 2],
    #[serde(default, skip_serializing_if = "Option::is_none")]
    watch: Option<Box<Watch>>,
    /// When it last found a symbolic link.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "ages")]
    found_link_at: Option<Instant>,
}

/// What must be seen to if a thread's next request is about a directory, and is no look-up.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Watch {
    pub step: NextStep,
    /// The call in which it was. None if that is unknown.
    pub call: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum NextStep {
    /// It has passed the check of a directory that may have left its parent. A request about one of these has come by `..`.
    Climbs { from: INodeNo, parents: Vec<INodeNo> },
    /// Its look-up has had the kernel try to move this directory, or has found it by a name that it has left. It may walk again.
    Moves(INodeNo),
}

/// The old name of a rename, what it held, and when that was asked.
type Source = ((INodeNo, Name), Entry, Instant);

/// What a thread has asked since its last look-up.
#[derive(Clone, Serialize, Deserialize)]
enum Since {
    /// It may be in a rename. If that was the look-up of the new name, this is the old one, and what it held.
    Nothing(#[serde(with = "ages")] Option<Source>),
    Removal,
    /// Nothing, and it was given what has [left](super::departures) that name, in this call.
    Misled(INodeNo, Option<String>),
    /// Nothing, and it was told that this directory has left that name. So it drops the entry, wherever that is by then.
    Dropping(INodeNo),
    Other,
}

impl LastLookup {
    fn is_at(&self, place: Place) -> bool {
        (self.place.0, &*self.place.1) == place
    }

    /// The old name and its inode, if a look-up of `place` is the second half of a rename. The kernel looks a name up
    /// twice if the first answer is not what it had.
    fn source_for(&self, place: Place) -> Option<Source> {
        match &self.since {
            Since::Nothing(source) if self.is_at(place) => source.clone(),
            Since::Nothing(_) => Some((self.place.clone(), self.found?, self.asked_at)),
            Since::Removal | Since::Misled(..) | Since::Dropping(_) | Since::Other => None,
        }
    }
}

impl LastLookups {
    pub fn new() -> LastLookups {
        LastLookups(std::array::from_fn(|_| CachePadded::default()))
    }

    pub fn pass(&self, parts: &mut Parts) {
        let save = || self.0.iter().flat_map(|shard| shard.lock().by_thread.clone()).collect::<Vec<_>>();
        parts.pass("last look-ups", save, |all: Vec<(u32, LastLookup)>| {
            all.into_iter().for_each(|(thread, last)| _ = self.shard(thread).by_thread.insert(thread, last));
        });
    }

    fn shard(&self, pid: u32) -> MutexGuard<'_, Shard> {
        self.0[pid as usize % SHARDS].lock()
    }

    /// Returns what the thread removed after its previous look-up, if it did.
    fn set(
        &self,
        pid: u32,
        place: (INodeNo, &Name),
        found: Option<Entry>,
        asked_at: Instant,
    ) -> Option<Entry> {
        let mut shard = self.shard(pid);
        shard.sweep();
        let last = shard.by_thread.get_mut(&pid);
        let since = Since::Nothing(last.as_ref().and_then(|last| last.source_for((place.0, place.1))));
        let sent_after = last.as_ref().map(|last| last.asked_at);
        let is_a_link = found.is_some_and(|found| found.kind == Kind::Symlink);
        let found_link_at =
            if is_a_link { Some(asked_at) } else { last.as_ref().and_then(|last| last.found_link_at) };
        let given = last.map(|last| mem::take(&mut last.given)).unwrap_or_default();
        let lookup = LastLookup {
            place: (place.0, place.1.clone()),
            found,
            asked_at,
            sent_after,
            since,
            given,
            watch: None,
            found_link_at,
        };
        let previous = shard.by_thread.insert(pid, lookup)?;
        previous.found.filter(|_| matches!(previous.since, Since::Removal))
    }

    /// What the look-up before a removal found, and when it came.
    pub fn before_removal(&self, pid: u32, place: Place) -> Option<(Option<Entry>, Instant)> {
        let mut shard = self.shard(pid);
        let last = shard.by_thread.get_mut(&pid).filter(|last| last.is_at(place))?;
        last.since = Since::Removal;
        Some((last.found, last.asked_at))
    }

    /// The node id that the thread was last given at one of the two names of its rename.
    pub fn given_at(&self, pid: u32, place: &(INodeNo, Name)) -> Option<INodeNo> {
        let shard = self.shard(pid);
        shard.by_thread.get(&pid)?.given.iter().flatten().find(|(at, _)| at == place).map(|&(_, id)| id)
    }
}

impl Kernel {
    /// The name at which the thread has just found the same inode.
    pub fn same_inode_at(&self, pid: u32, place: Place, found: Entry) -> Option<(INodeNo, Name)> {
        let (source, there, asked_at) =
            self.last_lookups.shard(pid).by_thread.get(&pid)?.source_for(place)?;
        // A rename has its directories to itself. So if another call has had that one since, this is a later call.
        let has_ended = || self.inodes.with(source.0, |dir| dir.free_of_renames_at > Some(asked_at));
        (there.handle.ino == found.handle.ino && !has_ended()).then_some(source)
    }

    /// For a request under the directory's lock, which shows that no rename into it is between its look-ups.
    pub fn note_no_rename_into(&self, dir: INodeNo) {
        self.inodes.with(dir, |known| known.free_of_renames_at = Some(Instant::now()));
    }

    /// The file that the thread was last given at one of the two names of its rename.
    pub fn file_given_at(&self, pid: u32, place: &(INodeNo, Name)) -> Option<Ino> {
        let id = self.last_lookups.given_at(pid, place).filter(|&id| self.directory(id).is_none())?;
        Some(self.handle(id).ok()?.ino)
    }

    /// For the answer to a look-up, before the kernel has it.
    pub fn note_given(&self, pid: u32, place: (INodeNo, Name), id: INodeNo) {
        self.inodes.with(id, |known| known.permissions.note_told(pid));
        let mut shard = self.last_lookups.shard(pid);
        if let Some(LastLookup { given, .. }) = shard.by_thread.get_mut(&pid) {
            if given[0].as_ref().is_some_and(|(last, _)| *last != place) {
                given.swap(0, 1);
            }
            given[0] = Some((place, id));
        }
    }

    /// Notes the outcome of a look-up that came at `asked_at`, and says which inode the name is to lead to.
    /// `moved_from`: it has come here from the [name](Kernel::same_inode_at) that the thread looked up before, in that directory.
    pub fn answer_lookup(
        &self,
        pid: u32,
        place: (INodeNo, &Name),
        asked_at: Instant,
        found: Result<Entry, Errno>,
        moved_from: Option<INodeNo>,
    ) -> Result<Node, Errno> {
        // A directory has another node id under each parent.
        let is_at_both = |kind| moved_from.is_some_and(|dir| kind != Kind::Directory || dir == place.0);
        let node = found.map(|Entry { kind, .. }| match kind {
            _ if !self.stand_ins.is_due(pid, (place.0, place.1), kind, asked_at) && !is_at_both(kind) => {
                Node::Shared
            }
            Kind::Directory => Node::Private,
            _ => Node::StandIn,
        });
        let given = found.ok().filter(|_| node == Ok(Node::Shared));
        if let Some(removed) = self.last_lookups.set(pid, place, given, asked_at) {
            self.inodes.with(self.id(removed.handle.ino), |known| known.links.note_request(pid));
        }
        node
    }

    /// For a look-up that found nothing, and is answered with what has [departed](super::departures).
    pub fn note_misled(&self, pid: u32, found: &Found, call: Option<String>) {
        if let (Some(last), Node::Departed(id)) =
            (self.last_lookups.shard(pid).by_thread.get_mut(&pid), found.node)
        {
            last.since = Since::Misled(id, call);
        }
    }

    /// Whether the thread has asked nothing since a look-up. None if that has misled it, or if it is [watched](Watch).
    pub fn has_only_looked_up(&self, pid: u32) -> Option<bool> {
        match self.last_lookups.shard(pid).by_thread.get(&pid) {
            Some(LastLookup { since: Since::Misled(..), .. } | LastLookup { watch: Some(_), .. }) => None,
            last => Some(matches!(last, Some(LastLookup { since: Since::Nothing(_), .. }))),
        }
    }

    /// The thread must be waiting for its answer.
    pub async fn watch(&self, pid: u32, step: NextStep) {
        let watch = Watch { step, call: callers::waiting_call(pid).await };
        let blank = || LastLookup {
            place: (INodeNo::ROOT, Name::default()),
            found: None,
            asked_at: Instant::now(),
            sent_after: None,
            since: Since::Other,
            given: Default::default(),
            watch: None,
            found_link_at: None,
        };
        let mut shard = self.last_lookups.shard(pid);
        shard.sweep();
        shard.by_thread.entry(pid).or_insert_with(blank).watch = Some(watch.into());
    }

    /// Whether the thread's walk may have come by a symbolic link.
    pub fn has_just_found_a_link(&self, pid: u32) -> bool {
        let found_at = self.last_lookups.shard(pid).by_thread.get(&pid).and_then(|last| last.found_link_at);
        found_at.is_some_and(|at| at.elapsed() < LINK_FOLLOWED_WITHIN)
    }

    pub fn take_watch(&self, pid: u32) -> Option<Box<Watch>> {
        self.last_lookups.shard(pid).by_thread.get_mut(&pid)?.watch.take()
    }

    pub(crate) fn is_watched(&self, pid: u32) -> bool {
        self.last_lookups.shard(pid).by_thread.get(&pid).is_some_and(|last| last.watch.is_some())
    }

    /// Fails the request that follows such a look-up, and first makes the thread walk again. But its call may have ended
    /// with no other request, as an `open` with `O_PATH` does. Then the directory is rightly its own.
    pub async fn check_not_misled(&self, pid: u32, id: INodeNo) -> Result<(), Errno> {
        let since = match self.last_lookups.shard(pid).by_thread.get_mut(&pid) {
            Some(LastLookup { since: since @ Since::Misled(..), .. }) => mem::replace(since, Since::Other),
            _ => return Ok(()),
        };
        match since {
            Since::Misled(given, call) if given == id && call == callers::waiting_call(pid).await => {
                Err(if self.has_a_second_walk(pid).await { Errno::Stale } else { Errno::NotFound })
            }
            _ => Ok(()),
        }
    }

    /// For a look-up that found nothing, and is told so though this directory has only just departed.
    pub fn note_dropping(&self, pid: u32, id: INodeNo) {
        if let Some(last) = self.last_lookups.shard(pid).by_thread.get_mut(&pid) {
            last.since = Since::Dropping(id);
        }
    }

    /// The directory whose entry the thread's last look-up may have dropped. The kernel then looks the same name up again,
    /// under the parent's lock, so the rename is over too.
    pub fn take_dropped(&self, pid: u32, place: Place) -> Option<INodeNo> {
        let mut shard = self.last_lookups.shard(pid);
        let last = shard.by_thread.get_mut(&pid).filter(|last| last.is_at(place))?;
        match last.since {
            Since::Dropping(id) => {
                last.since = Since::Other;
                Some(id)
            }
            Since::Nothing(_) => self.last_occupants.of(&last.place, last.sent_after),
            _ => None,
        }
    }

    /// For a request for attributes. Says whether the thread's last request was a look-up that found this directory, which
    /// shows where the kernel has that. The look-up may have been for an earlier call.
    pub fn note_check(&self, pid: u32, id: INodeNo) -> bool {
        let ino = self.handle(id).map(|handle| handle.ino);
        let place = self.last_lookups.shard(pid).by_thread.get_mut(&pid).and_then(|last| {
            let is_next = matches!(last.since, Since::Nothing(_))
                && last.found.is_some_and(|found| Ok(found.handle.ino) == ino)
                && last.asked_at.elapsed() < NEXT_REQUEST_WITHIN;
            is_next.then(|| last.place.clone())
        });
        place.inspect(|place| self.note_reached(pid, id, place)).is_some()
    }

    /// For a request that never comes between the two look-ups of a rename.
    pub fn note_no_rename(&self, pid: u32) {
        let mut shard = self.last_lookups.shard(pid);
        if let Some(LastLookup { since: since @ Since::Nothing(_), .. }) = shard.by_thread.get_mut(&pid) {
            *since = Since::Other;
        }
    }
}

#[cfg(test)]
mod tests {
    use rankfs_proto::Handle;

    use super::*;
    use crate::callers::UNSEEN;

    const DIR: INodeNo = INodeNo::ROOT;
    const FILE: Entry = Entry { handle: Handle { ino: Ino(8), rank: 0 }, kind: Kind::File };

    #[test]
    fn a_lookup_is_not_taken_for_that_of_another_thread() {
        let (lookups, name, other) = (LastLookups::new(), Name::new("name"), 5 + SHARDS as u32);
        lookups.set(5, (DIR, &name), Some(FILE), Instant::now());
        assert!(lookups.before_removal(other, (DIR, &name)).is_none());
        assert_eq!(lookups.set(other, (DIR, &name), None, Instant::now()), None);
        assert_eq!(lookups.before_removal(5, (DIR, &name)).unwrap().0, Some(FILE));
    }

    #[tokio::test]
    async fn a_misled_thread_that_is_on_its_second_walk_is_told_that_the_name_has_gone() {
        let (kernel, name) = (Kernel::new(Handle::ROOT, "/".into()), Name::new("old"));
        let answer = async || {
            kernel.last_lookups.set(UNSEEN, (DIR, &name), None, Instant::now());
            kernel.last_lookups.shard(UNSEEN).by_thread.get_mut(&UNSEEN).unwrap().since =
                Since::Misled(DIR, None);
            kernel.check_not_misled(UNSEEN, DIR).await
        };
        assert_eq!(answer().await, Err(Errno::Stale));
        let on_second_walk = async || {
            kernel.note_second_walk(UNSEEN).await;
            answer().await == Err(Errno::NotFound)
        };
        // A walk is remembered for only a second, which a busy machine may take between two lines.
        assert!(on_second_walk().await || on_second_walk().await);
    }

    #[test]
    fn a_renames_old_name_is_remembered_through_two_lookups_of_the_new_and_through_nothing_else() {
        let kernel = Kernel::new(Handle::ROOT, "/".into());
        let look_up = |name: &str| {
            let moved_from = kernel.same_inode_at(5, (DIR, name.as_bytes()), FILE).map(|(dir, _)| dir);
            kernel.answer_lookup(5, (DIR, &Name::new(name)), Instant::now(), Ok(FILE), moved_from)
                == Ok(Node::StandIn)
        };
        assert_eq!(["old", "old", "new", "new"].map(look_up), [false, false, true, true]);
        kernel.note_no_rename(5);
        assert!(!look_up("new"));
    }
}
