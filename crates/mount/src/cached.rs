//! The fast path: requests for attributes or an access list that are as the kernel was last told.
//!
//! Four fifths of a busy program's requests are checks of a directory on its path. Each reader stores its answers to those, and
//! repeats one with no lock of the client's for as long as three things stand:
//!
//! - The client's [`Receipt`] for the attributes, and for any names above the directory that are not lent.
//! - Its receipt for the last review of the [loans](crate::kernel_cache::names::loans).
//! - The [`Epoch`](crate::kernel_cache::Epoch), which ends when a workaround gets business with any directory.
//!
//! Receipts go by the true clock, read after the request, so a mount that has been paused repeats nothing old. Every function
//! here gives None if a request needs anything more: a rank, a wait, or a workaround. It then goes the ordinary way.
//! See journals 252 and 456.

use std::{
    cell::{Cell, RefCell},
    os::unix::ffi::OsStrExt,
    time::Duration,
};

use rankfs_client::{Read, Receipt, Value};
use rankfs_fuse::{Encoded, FileAttr, FileHandle, INodeNo, Opcode, Request};
use rankfs_net::clock;
use rankfs_proto::{Attr, Caller, Core, Kind, access::EXECUTE, acl::Which, load::Thread, seal::Seal};

use crate::{
    callers::{self, Glance},
    convert,
    fuse::answer::NO_CACHING,
    kernel_cache::names::groupless::{Hiding, without_group},
    serve::Shared,
    snapshots::is_past,
};

/// For each reader. A Python environment's busy directories are a few hundred.
const SLOTS: usize = 1024;
const MAX_UNLENT_LEVELS: usize = 64;
/// With a list, the group's bit is its mask.
const WRITABLE_BY_OTHERS: u16 = 0o022;
/// The workarounds for new rights must know how lately the kernel was told the old ones.
const NOTE_REPEATS_EVERY: Duration = Duration::from_millis(50);

thread_local! {
    /// A reader serves one mount. Sharing these would make all readers contend for the top directories'.
    static OWN: RefCell<Store> = const { RefCell::new(Store { reviewed: None, answers: Vec::new() }) };
}

struct Store {
    reviewed: Option<Receipt>,
    answers: Vec<Option<Box<Stored>>>,
}

/// The answer to a check of a directory.
struct Stored {
    id: INodeNo,
    epoch: u64,
    receipt: Receipt,
    /// It lies in a sealed tree, and has no lent names.
    is_fixed: bool,
    attr: Attr,
    hiding: Hiding,
    noted_at: Cell<rankfs_proto::Instant>,
}

fn slot_of(id: INodeNo) -> usize {
    (id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % SLOTS
}

impl Shared {
    /// It runs on the reader, before the request is decoded.
    pub fn answer_from_cache(&self, request: &Request) -> Option<Encoded> {
        let id = Some(request.node()).filter(|&id| !is_past(id))?;
        let caller = || {
            let caller = Caller { thread: Thread(request.pid()), ..self.identity_of(request) };
            (!self.must_go_the_ordinary_way(&caller)).then_some(caller)
        };
        match request.opcode() {
            Opcode::Getattr => {
                let attr = self.repeat_attributes(&caller()?, id, request.file_of_getattr())?;
                Some(Encoded::attr(&NO_CACHING, &attr))
            }
            Opcode::Getxattr => {
                let which = Which::named(request.name()?.as_bytes())?;
                self.repeat_acl(&caller()?, id, which, request.room_of_getxattr()?)
            }
            _ => None,
        }
    }

    /// Stands for [`tell_attributes`](crate::serve::Call::tell_attributes).
    fn repeat_attributes(&self, caller: &Caller, id: INodeNo, file: Option<FileHandle>) -> Option<FileAttr> {
        let (kernel, thread) = (&self.kernel, caller.thread.0);
        let has_looked_up = kernel.has_only_looked_up(thread)?;
        let answer = OWN.with_borrow_mut(|own| {
            let follows_its_look_up = has_looked_up && file.is_none() && kernel.note_check(thread, id);
            if file.is_some() || !own.has(self, id) {
                let (epoch, (last, is_fixed)) = (kernel.epoch.now(), self.last_told(thread, id)?);
                if last.core.kind != Kind::Directory {
                    return self.repeat_for_file(caller, id, last, is_fixed, file);
                }
                let mut stored = Stored {
                    id,
                    epoch,
                    receipt: Receipt::default(),
                    is_fixed,
                    attr: last,
                    hiding: Hiding::default(),
                    noted_at: clock::instant().into(),
                };
                if !is_fixed {
                    self.vouch_for(&mut stored, caller)?;
                }
                own.answers.resize_with(SLOTS, || None);
                own.answers[slot_of(id)] = Some(stored.into());
            } else if follows_its_look_up {
                self.loans.iter().for_each(|loans| loans.note_request(thread));
            }
            let stored = own.answers[slot_of(id)].as_mut()?;
            let glance = &Glance::at(thread);
            let passes = self.only_passes(caller, glance, stored)
                && self.needs_no_judging(caller, glance, id, &stored.attr.core);
            passes.then(|| self.with_or_without_group(thread, stored))?
        })?;
        if has_looked_up {
            kernel.note_no_rename(thread);
        }
        Some(answer)
    }

    /// It may send a notice. See [`groupless`](crate::kernel_cache::names::groupless).
    fn with_or_without_group(&self, thread: u32, stored: &mut Stored) -> Option<FileAttr> {
        let attr = shown(&stored.attr);
        // An overlay would copy it for good.
        if !self.hides_groups || self.may_be_a_layer() || stored.is_fixed {
            Some(attr)
        } else if stored.hiding.hides_from(thread, &stored.attr.core) {
            Some(without_group(attr))
        } else {
            (!stored.hiding.has_hidden() || self.kernel.try_to_forbid_keeping_acl(stored.id, thread))
                .then_some(attr)
        }
    }

    /// Stands for [`get_acl`](crate::serve::Call::get_acl), unless the list is long.
    fn repeat_acl(&self, caller: &Caller, id: INodeNo, which: Which, room: u32) -> Option<Encoded> {
        let answer = |core: &Core| match core.acl(which) {
            None => Some(Encoded::error(rankfs_fuse::Errno::ENODATA)),
            Some(list) => Encoded::data(&Some(list.encode()).filter(|bytes| bytes.len() <= room as usize)?),
        };
        let stored = OWN.with_borrow_mut(|own| {
            own.stored(self, id, clock::instant())?;
            let stored = own.answers[slot_of(id)].as_mut()?;
            if self.kernel_checks_acls {
                stored.hiding.note_second_trip();
            }
            Some((answer(&stored.attr.core)?, stored.is_fixed))
        });
        let cached = || {
            let node = self.kernel.steady_attributes(id)?.handle;
            match self.client.cached(caller, &Read::Core { node })? {
                Ok(Value::Core(core)) => Some((answer(&core)?, false)),
                _ => None,
            }
        };
        let (answer, is_fixed) = stored.or_else(cached)?;
        (is_fixed || !self.kernel_checks_acls || self.kernel.try_to_forbid_keeping_acl(id, caller.thread.0))
            .then_some(answer)
    }

    /// Whatever the request is about.
    fn must_go_the_ordinary_way(&self, caller: &Caller) -> bool {
        self.is_an_outsider(caller.thread.0)
            || self.client.check_not_stopped().is_err()
            || self.is_root_squashed && caller.is_root()
            || self.client.knows_of_limits() && self.client.is_over_its_limit(caller)
            || self.kernel.pauses().has_any()
            || self.bound_entries.is_awaited_by(caller.thread.0)
            || self.may_have_locked_a_directory(caller)
    }

    /// What the kernel has surely taken in, and whether that lies in a sealed tree.
    fn last_told(&self, thread: u32, id: INodeNo) -> Option<(Attr, bool)> {
        let (attr, is_fixed) = match self.kernel.steady_attributes(id) {
            // Such a doubt begins only with new rights, which end the epoch.
            Some(_) if self.doubts_kept_mode(id) => return None,
            Some(attr) => (attr, false),
            None => {
                (self.kernel.fixed(id).filter(|node| !self.keeps_attributes_of(node))?.attr.clone(), true)
            }
        };
        let is_recalling = || self.loans.as_ref().is_some_and(|loans| loans.is_recalling(thread));
        (attr.core.kind != Kind::Directory || !is_recalling()).then_some((attr, is_fixed))
    }

    /// It may send a notice, so it comes after all else that could rule an answer out.
    fn needs_no_judging(&self, caller: &Caller, glance: &Glance, id: INodeNo, core: &Core) -> bool {
        !self.needs_judging(id, core) || self.passes_unjudged(caller, glance, id, core)
    }

    /// Brings a directory's answer up to date, and gets its receipts.
    fn vouch_for(&self, stored: &mut Stored, caller: &Caller) -> Option<()> {
        let (id, node, thread) = (stored.id, stored.attr.handle, caller.thread.0);
        let (Ok(Value::Attr(attr)), receipt) =
            self.client.cached_with_receipt(caller, &Read::GetAttr { node })?
        else {
            return None;
        };
        if attr.core != stored.attr.core || self.files.awaits_an_openers_look(node.ino) {
            return None;
        }
        let _runtime = self.enter_runtime();
        let has_a_lent_way = match &self.loans {
            Some(loans) => loans.settle_without_waiting(thread, id)?,
            None => false,
        };
        stored.receipt = receipt;
        if !has_a_lent_way {
            self.vouch_for_way_to(id, &mut stored.receipt)?;
        }
        stored.attr = self.kernel.answer_stat(id, thread, self.files.with_own_read(attr, None));
        Some(())
    }

    /// Stands for `follow_moves_above`, if each name above the directory is still good. That a thread has just looked the
    /// directory up proves nothing, since that may have been for its last call (bug C2841).
    pub fn vouch_for_way_to(&self, mut id: INodeNo, receipt: &mut Receipt) -> Option<()> {
        for _ in 0..MAX_UNLENT_LEVELS {
            if id == INodeNo::ROOT
                || self.loans.as_ref().is_some_and(|loans| loans.vouches_for_way_to(id))
                || self.kernel.last_core(id)?.seal == Seal::Permanent
            {
                return Some(());
            }
            let position = self.kernel.settled_position(id)?;
            let step = Read::Step { dir: self.kernel.handle(position.parent).ok()?, name: position.name };
            match self.client.cached_with_receipt(&Caller::root(), &step)? {
                (Ok(Value::Step(step)), own) if step.entry.handle.ino == position.ino => receipt.join(own),
                _ => return None,
            }
            id = position.parent;
        }
        None
    }

    /// Whether the caller's call needs nothing of this directory but its attributes.
    ///
    /// A rename or an `rmdir` does need more, and only a look in `/proc` shows one. But that is left out for a caller who could
    /// change nothing here, since its call can only fail.
    fn only_passes(&self, caller: &Caller, glance: &Glance, stored: &Stored) -> bool {
        let (thread, dir) = (caller.thread.0, &stored.attr.core);
        let is_open = caller.may(EXECUTE, dir).is_ok();
        let may_write = caller.is_root() || caller.uid == dir.uid || dir.mode & WRITABLE_BY_OTHERS != 0;
        let could_gain_by_privilege = !(caller.is_root() || is_open && may_write);
        let is_privileged = could_gain_by_privilege && callers::may_override_modes(thread);
        if is_privileged && !is_open {
            return false;
        }
        match may_write || is_privileged {
            // The kernel would tell `access` that a sealed directory can be written to.
            true if stored.is_fixed || dir.seal.has_marks() => glance.asks_about_no_rights(),
            true => glance.only_passes(),
            false => true,
        }
    }

    fn repeat_for_file(
        &self,
        caller: &Caller,
        id: INodeNo,
        last: Attr,
        is_fixed: bool,
        file: Option<FileHandle>,
    ) -> Option<FileAttr> {
        let (kernel, thread) = (&self.kernel, caller.thread.0);
        let glance = &Glance::at(thread);
        let to_keep =
            |attr: &Attr| self.attr_to_keep(convert::shown(attr.handle.ino), &attr.core, &attr.counts);
        if last.core.kind != Kind::File {
            return None;
        } else if is_fixed && file.is_some() {
            return Some(to_keep(&last));
        } else if is_fixed {
            let may_write = caller.owns(&last.core) || last.core.mode & WRITABLE_BY_OTHERS != 0;
            let passes = !may_write || glance.asks_about_no_rights();
            return (passes && self.needs_no_judging(caller, glance, id, &last.core)).then(|| shown(&last));
        }
        let pages = self.page_cache.of(id);
        let _reading = file.map(|_| pages.note_reader_at_the_end(thread));
        let attr = self.client.cached_if_unwritten(caller, last.handle)?;
        let core = &attr.core;
        if *core != last.core || core.seal.has_marks() || core.holes > 0 || !pages.is_shown(thread, core.size)
        {
            return None;
        }
        let passes = match file {
            Some(file) => core.size > 0 && !self.open_files.get(file).ok()?.file.is_unreadable(),
            None => self.needs_no_judging(caller, glance, id, core),
        };
        let attr = passes.then(|| self.files.with_own_read(attr, Some(thread)))?;
        Some(match file {
            Some(_) => to_keep(&kernel.answer_size(id, attr)),
            None => shown(&kernel.answer_stat(id, thread, attr)),
        })
    }
}

fn shown(attr: &Attr) -> FileAttr {
    convert::file_attr(convert::shown(attr.handle.ino), &attr.core, &attr.counts)
}

impl Store {
    fn stored(&self, mount: &Shared, id: INodeNo, now: rankfs_proto::Instant) -> Option<&Stored> {
        let stored = self.answers.get(slot_of(id))?.as_deref()?;
        (stored.id == id && stored.epoch == mount.kernel.epoch.now() && stored.receipt.holds(now))
            .then_some(stored)
    }

    /// Whether it has an answer that may be repeated now.
    fn has(&mut self, mount: &Shared, id: INodeNo) -> bool {
        if self.answers.get(slot_of(id)).and_then(Option::as_ref).is_none_or(|it| it.id != id) {
            return false;
        }
        let now = clock::instant();
        // First, since a review that ends a loan ends the epoch.
        if let Some(loans) = &mount.loans
            && !self.reviewed.as_ref().is_some_and(|receipt| receipt.holds(now))
        {
            let _runtime = mount.enter_runtime();
            self.reviewed = Some(loans.review());
        }
        let stored = self.stored(mount, id, now);
        if let Some(stored) = stored.filter(|it| now > it.noted_at.get() + NOTE_REPEATS_EVERY) {
            stored.noted_at.set(now);
            mount.kernel.note_repeated_permissions(id);
        }
        if cfg!(debug_assertions) {
            stored.inspect(|stored| self.compare_with_the_ordinary_way(mount, stored));
        }
        stored.is_some()
    }

    /// Whatever that finds counts only if the answer could still be repeated afterwards.
    fn compare_with_the_ordinary_way(&self, mount: &Shared, stored: &Stored) {
        let (_runtime, id) = (mount.enter_runtime(), stored.id);
        let attr = match mount.client.cached(&Caller::root(), &Read::GetAttr { node: stored.attr.handle }) {
            Some(Ok(Value::Attr(attr))) if !stored.is_fixed => mount.files.with_own_read(attr, None),
            _ => stored.attr.clone(),
        };
        let is_settled = mount.loans.as_ref().is_none_or(|loans| !loans.doubts_a_name_in(id));
        if self.stored(mount, id, clock::instant()).is_some() {
            assert_eq!(shown(&stored.attr), shown(&attr), "a stored answer for {id:?} is out of date");
            assert!(
                is_settled || stored.is_fixed,
                "a stored answer for {id:?} would let an old name be used"
            );
        }
    }
}
