//! Makes what is mounted on a file follow another client's rename of it.
//!
//! Only a rename moves a file's entry in the kernel. So the helper makes one, which this mount answers without a rank.
//!
//! - A look-up of the old name does not know the new one. The entry is *parked* beside it, under an alias.
//! - A look-up of the new name holds the directory's lock, which the rename needs. It is told to walk again, and that walk waits.
//!
//! Where that fails the mounts are detached, and only the [refusals](super::bound_files) are left. See journal 412.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use rankfs_client::saving::ages;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Errno, Name};
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, time::timeout};

use crate::succession::{Chore, Parts};
use crate::{
    callers::{self, Stack},
    kernel_cache::{Found, Node, alias_of},
    live::OldName,
    serve::{Call, Result, Shared},
};

/// After this a caller gets EINTR, and the move goes on.
const PATIENCE: Duration = Duration::from_secs(5);
/// For so long, a move that has failed is not tried again.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

type Place = (INodeNo, Name);

/// The kernel's entries that have mounts on them, and whose files have left their names.
#[derive(Default)]
pub struct BoundEntries {
    all: RwLock<Vec<BoundEntry>>,
    /// Every check of a path asks about these. Most mounts never have one, and their readers need not contend for the lock.
    has_had_any: AtomicBool,
    moved: Notify,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BoundEntry {
    file: INodeNo,
    left: Place,
    /// Where the kernel has it.
    at: Place,
    /// What is mounted there is not the file itself, so a call that gets so far makes no further request.
    is_covered: bool,
    state: State,
    #[serde(with = "ages")]
    changed_at: Instant,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum State {
    /// At its old name, or parked.
    Stranded,
    Moving {
        to: Place,
        awaited_by: Vec<u32>,
    },
    Arrived,
    Lost,
}

impl BoundEntries {
    pub fn pass(&self, parts: &mut Parts) {
        let BoundEntries { all, has_had_any, moved: _ } = self;
        parts.pass(
            "bound entries",
            || all.read().clone(),
            |saved: Vec<_>| {
                has_had_any.fetch_or(!saved.is_empty(), SeqCst);
                *all.write() = saved;
            },
        );
    }

    pub fn is_awaited_by(&self, thread: u32) -> bool {
        self.find(|it| matches!(&it.state, State::Moving { awaited_by, .. } if awaited_by.contains(&thread)))
            .is_some()
    }

    /// For a check in the walk that a thread has been told to repeat.
    pub(in crate::live) async fn await_move_for(&self, thread: u32) {
        if !self.is_awaited_by(thread) {
            return;
        }
        let moved = async {
            while let (moved, true) = (self.moved.notified(), self.is_awaited_by(thread)) {
                moved.await;
            }
        };
        _ = timeout(PATIENCE, moved).await;
        for entry in self.all.write().iter_mut() {
            if let State::Moving { awaited_by, .. } = &mut entry.state {
                awaited_by.retain(|&other| other != thread);
            }
        }
    }

    /// The file has been found at this name, so an entry that is there is right again.
    pub(in crate::live) fn note_found(&self, file: INodeNo, place: &Place) {
        let is_back = |it: &BoundEntry| (it.file, &it.at, &it.state) == (file, place, &State::Stranded);
        if self.find(is_back).is_some() {
            self.all.write().retain(|it| !is_back(it));
        }
    }

    /// The latest that fits.
    fn find(&self, fits: impl Fn(&BoundEntry) -> bool) -> Option<BoundEntry> {
        self.has_had_any.load(SeqCst).then(|| self.all.read())?.iter().rfind(|it| fits(it)).cloned()
    }
}

impl Shared {
    /// For an entry with mounts on it, whose file has left that name for one that the kernel has not had.
    pub(in crate::live) fn note_stranded(&self, file: INodeNo, place: &Place, is_covered: bool) {
        if self.kernel.sealed(place.0).is_some() {
            return;
        }
        let mut all = self.bound_entries.all.write();
        all.retain(|it| match it.state {
            State::Arrived => it.changed_at.elapsed() < REMEMBERED_FOR && it.left != *place,
            State::Lost => it.changed_at.elapsed() < REMEMBERED_FOR,
            _ => self.kernel.handle(it.file).is_ok(),
        });
        if !all.iter().any(|it| (it.file, &it.left) == (file, place)) {
            self.bound_entries.has_had_any.store(true, SeqCst);
            all.push(BoundEntry {
                file,
                left: place.clone(),
                at: place.clone(),
                is_covered,
                state: State::Stranded,
                changed_at: Instant::now(),
            });
        }
    }

    /// If another move is under way, `waiter` waits for that instead.
    fn begin_move(self: &Arc<Self>, entry: &BoundEntry, to: Place, waiter: u32) {
        let (file, left) = (entry.file, entry.left.clone());
        let is_it = move |it: &&mut BoundEntry| (it.file, &it.left) == (file, &left);
        let mut all = self.bound_entries.all.write();
        let Some(entry) = all.iter_mut().rfind(&is_it) else { return };
        match &mut entry.state {
            State::Stranded if entry.at != to => {}
            State::Moving { awaited_by, .. } => return awaited_by.push(waiter),
            _ => return,
        }
        entry.state = State::Moving { to: to.clone(), awaited_by: vec![waiter] };
        let (mount, from) = (self.clone(), entry.at.clone());
        Chore::spawn(async move {
            let has_moved = mount.rename_entry(&from, &to).await;
            if let Some(entry) = mount.bound_entries.all.write().iter_mut().rfind(is_it) {
                entry.changed_at = Instant::now();
                (entry.state, entry.at) = match has_moved {
                    true if to == parking_place(entry) => (State::Stranded, to),
                    true => (State::Arrived, to),
                    false => (State::Lost, from),
                };
            }
            mount.bound_entries.moved.notify_waiters();
        });
    }

    async fn rename_entry(&self, from: &Place, to: &Place) -> bool {
        let Some((old, new)) = self.kernel.path_of(from).zip(self.kernel.path_of(to)) else { return false };
        // The old directory's rank may be down, and whoever waits for this move does not need that.
        let has_a_way =
            timeout(PATIENCE, async { self.is_way_to(from.0).await && self.is_way_to(to.0).await });
        let has_moved = has_a_way.await == Ok(true) && self.kernel.rename_entry(&old, &new).await.is_ok();
        if !has_moved {
            tracing::warn!("what is mounted on {old:?} cannot follow its file");
        }
        has_moved
    }
}

impl Call {
    /// For a look-up that has found something else than the kernel may have asked about.
    pub(in crate::live) async fn spare_bound_entry(&self, place: &Place) -> OldName {
        let entries = &self.mount.bound_entries;
        // A look-up of the old name that was sent before the move comes soon after it. A later one is of another entry.
        let may_be_meant = |it: &BoundEntry| match it.state {
            State::Stranded | State::Moving { .. } if it.at == *place => true,
            _ => it.at != *place && it.changed_at.elapsed() < PATIENCE,
        };
        let latest = || entries.find(|it| it.left == *place).filter(may_be_meant);
        let Some(entry) = latest() else { return OldName::Truth };
        let kernel = &self.mount.kernel;
        let has_a_successor = kernel.file_at(place).is_some_and(|(there, _)| there != entry.file)
            || kernel.directory_at(place.0, &place.1).is_some();
        let stack = callers::stack(self.pid).await;
        if entry.at == *place {
            self.mount.begin_move(&entry, parking_place(&entry), self.pid);
            if stack.as_ref().is_none_or(Stack::holds_the_directory) {
                return OldName::Interrupt;
            }
            entries.await_move_for(self.pid).await;
            match latest() {
                None => return OldName::Truth,
                Some(now) if now.at == *place => return OldName::Interrupt,
                Some(_) => {}
            }
        } else if has_a_successor || !stack.as_ref().is_some_and(Stack::revalidates) {
            return OldName::Truth;
        }
        // The truth would have the kernel drop the entry where it now is.
        let can_be_put_right = !entry.is_covered
            && kernel.has_a_second_walk(self.pid).await
            && stack.as_ref().is_some_and(|stack| !stack.walks())
            && self.asks_for_attributes_next(stack.as_ref(), false).await;
        match self.as_the_kernel_has_it(entry.file, place).await {
            Ok(found) if can_be_put_right => {
                kernel.note_misled(self.pid, &found, callers::waiting_call(self.pid).await);
                OldName::Mislead(found.into())
            }
            _ => OldName::Interrupt,
        }
    }

    /// For a look-up that has found a file at a name for which the kernel has no entry of it.
    pub(in crate::live) async fn fetch_bound_entry(&self, file: INodeNo, place: &Place) -> Result<OldName> {
        let is_away =
            |it: &BoundEntry| it.file == file && matches!(it.state, State::Stranded | State::Moving { .. });
        let Some(entry) = self.mount.bound_entries.find(is_away) else { return Ok(OldName::Truth) };
        let stack = callers::stack(self.pid).await;
        // The kernel first drops its entry of the file that had this name, and then asks again.
        if stack.as_ref().is_some_and(Stack::revalidates) {
            return if entry.state == State::Stranded {
                Err(Errno::NotFound)
            } else {
                Ok(OldName::Interrupt)
            };
        }
        self.mount.begin_move(&entry, place.clone(), self.pid);
        let walks_again = stack.is_some_and(|stack| !stack.makes_the_name())
            && self.mount.kernel.has_a_second_walk(self.pid).await;
        if walks_again { Err(Errno::Stale) } else { Ok(OldName::Interrupt) }
    }

    /// None unless the look-up is for the helper's rename, or of a parked entry's alias.
    pub async fn find_bound_entry(&self, dir: INodeNo, name: &Name) -> Option<Result<OldName>> {
        let is_here = |place: &Place| (place.0, &place.1) == (dir, name);
        let entry = self.mount.bound_entries.find(|it| match &it.state {
            State::Moving { to, .. } => is_here(&it.at) || is_here(to),
            state => *state == State::Stranded && is_here(&it.at),
        })?;
        let place = (dir, name.clone());
        if self.mount.kernel.is_renaming_an_entry(self.pid) {
            if entry.at != place {
                return Some(Err(Errno::NotFound));
            }
        } else if place != parking_place(&entry)
            || !self.mount.may_be_mounted_on(&place, Instant::now()).await
        {
            return None;
        } else if !self.has_a_mount_under(name).await {
            return Some(Ok(OldName::Interrupt));
        }
        Some(self.as_the_kernel_has_it(entry.file, &place).await.map(|found| OldName::Mislead(found.into())))
    }

    /// For any rename by the helper. None may reach a rank: its paths can have led to other files than it meant.
    pub(in crate::live) fn answer_helpers_rename(&self, from: &Place, to: &Place) -> Result<()> {
        let is_meant = |it: &BoundEntry| {
            it.at == *from && matches!(&it.state, State::Moving { to: goal, .. } if goal == to)
        };
        let entry = self.mount.bound_entries.find(is_meant).ok_or(Errno::NotPermitted)?;
        self.mount.kernel.note_no_file_at(from);
        if *to != parking_place(&entry) {
            self.mount.kernel.note_file_at(to, entry.file);
        }
        Ok(())
    }

    /// Its table of mounts shows the alias, so it must be able to use that, as `df` and `umount` do. To anyone else the alias would
    /// be a way round the permissions of the new directory.
    pub(in crate::live) async fn has_a_mount_under(&self, alias: &Name) -> bool {
        let (thread, alias) = (self.pid, String::from_utf8_lossy(alias).into_owned());
        callers::aside(move || callers::mount_points::table_of(thread))
            .await
            .is_ok_and(|table| table.contains(&alias))
    }

    async fn as_the_kernel_has_it(&self, file: INodeNo, (dir, name): &Place) -> Result<Found> {
        let handle = self.handle(file)?;
        let core = self.core_with_own_writes(handle).await?;
        Ok(Found { dir: *dir, name: name.clone(), handle, core, counts: None, node: Node::Departed(file) })
    }
}

fn parking_place(entry: &BoundEntry) -> Place {
    (entry.left.0, Name::new(alias_of(entry.file)))
}
